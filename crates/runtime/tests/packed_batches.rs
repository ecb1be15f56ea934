//! Replaying the order log. It holds batches compressed, so a short stretch of it can be huge.

use bytes::Bytes;
use futures::{StreamExt, stream};
use ledgerline_engine::Input;
use ledgerline_kafka::{BatchWriter, Compression};
use ledgerline_order_log::Records;
use ledgerline_protocol::LaneId;
use ledgerline_runtime::log::order::{Packer, Unpacker, read_halted_lane};
use ledgerline_support::Inputs;
use tokio::sync::{mpsc, watch};

#[test]
fn a_replay_unpacks_only_a_few_mib_at_a_time_and_leaves_out_no_batch() {
    let record = Packer::default().pack(&vec![b' '; 900_000].into());
    let (mut left, mut offsets) = ((0..100).map(|offset| (offset, record.clone())), Vec::new());
    while offsets.len() < 100 {
        let batches = Unpacker::default().unpack_some(&mut left);
        let bytes: usize = batches.iter().map(|(_, batch)| batch.len()).sum();
        assert!((900_000..4 << 20).contains(&bytes), "{bytes}");
        offsets.extend(batches.into_iter().map(|(offset, _)| offset));
    }
    assert!(offsets.into_iter().eq(0..100));
}

#[tokio::test]
async fn the_replay_of_a_halted_lane_reads_on_though_a_follower_claims_its_end_too_early() {
    let answer = |offset: i64| {
        let records = vec![(offset, Bytes::from("logged"))];
        Ok(Records { records, at_end: true, ..Records::default() })
    };
    let read = move |from: i64| stream::iter(from..2).map(answer).boxed();
    let ((inputs, given), (ask, offsets)) = (Inputs::new(), mpsc::unbounded_channel());
    (0..3).for_each(move |offset| ask.send(offset).unwrap());
    let (_, added) = watch::channel(vec![Bytes::from("added")]);
    read_halted_lane(LaneId(0), (2, read), (offsets, added), inputs).await.unwrap();

    let given = given.try_iter().map(|input| match input {
        Ok(Input::Log { records, at_end, .. }) => (records, at_end),
        _ => panic!("it gives only records"),
    });
    let wanted = [(0, "logged", false), (1, "logged", true), (2, "added", true)];
    let wanted = wanted.map(|(offset, text, at_end)| (vec![(offset, Bytes::from(text))], at_end));
    assert_eq!(Vec::from_iter(given), wanted);
}

#[test]
fn a_compressed_batch_is_compressed_again_only_for_the_log_servers() {
    let event = |number: u64| {
        let id = xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes());
        format!(r#"{{"id":"{id:x}","time":1798761600000,"wallet":{number},"currency":"USD"}}"#)
    };
    for (compression, is_packed) in [(Compression::None, true), (Compression::Lz4, false)] {
        let mut writer = BatchWriter::default();
        (0..2_000).for_each(|number| writer.push(None, Some(event(number).as_bytes()), &[]));
        let batch = writer.finish(None, compression);
        let record = Packer::quick().pack(&batch);
        assert_eq!(record != batch, is_packed);
        assert_eq!(Unpacker::default().unpack(record), batch);
        let record = Packer::default().pack(&batch);
        assert!(record.len() < batch.len());
        assert_eq!(Unpacker::default().unpack(record), batch);
    }
}
