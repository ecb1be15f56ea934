//! The batch reader and writer, against each other and against damaged bytes.

mod forgery;

use std::ops::ControlFlow::{Break, Continue};

use ledgerline_kafka::{BatchWriter, Batches, Compression, ProducerSequence, Result, Scratch};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use self::forgery::{GZIP, HEADER_BYTES, SNAPPY, ZSTD, gzip, snappy, with_body, xerial};

/// A key, a value, and the value of the header `h`.
type Fields = [Option<Vec<u8>>; 3];

fn records() -> impl Strategy<Value = Vec<Fields>> {
    vec(proptest::array::uniform3(option::of(vec(any::<u8>(), 0..200))), 1..80)
}

fn write(records: &[Fields], compression: Compression) -> Vec<u8> {
    let mut writer = BatchWriter::default();
    for [key, value, header] in records {
        let mut headers = vec![("other", &b"x"[..])];
        headers.extend(header.as_deref().map(|value| ("h", value)));
        writer.push(key.as_deref(), value.as_deref(), &headers);
    }
    writer.finish(None, compression).to_vec()
}

fn read(bytes: &[u8]) -> Result<Vec<Fields>> {
    let mut scratch = Scratch::default();
    let mut records = Vec::new();
    for batch in Batches::new(bytes) {
        let _ = batch?.read(&mut scratch, 0, |record| {
            records
                .push([record.key, record.value, record.header("h")].map(|it| it.map(Vec::from)));
            Continue(())
        })?;
    }
    Ok(records)
}

fn in_every_codec(records: &[Fields]) -> [Vec<u8>; 6] {
    let plain = write(records, Compression::None);
    let body = &plain[HEADER_BYTES..];
    [
        with_body(&plain, GZIP, &gzip(body)),
        with_body(&plain, SNAPPY, &snappy(body)),
        with_body(&plain, SNAPPY, &xerial(body)),
        with_body(&plain, ZSTD, &zstd::encode_all(body, 1).unwrap()),
        write(records, Compression::Lz4),
        plain,
    ]
}

proptest! {
    #[test]
    fn records_come_back_as_written_in_every_codec(records in records()) {
        for batch in in_every_codec(&records) {
            prop_assert_eq!(&read(&batch).unwrap(), &records);
        }
    }

    #[test]
    fn a_batch_cut_short_is_left_out(records in records(), cut: prop::sample::Index) {
        let batch = write(&records, Compression::None);
        let bytes = [&batch[..], &batch[..cut.index(batch.len())]].concat();
        prop_assert_eq!(read(&bytes).unwrap(), records);
    }

    #[test]
    fn a_flipped_bit_is_noticed(records in records(), at: prop::sample::Index, bit in 0..8u8) {
        let mut batch = write(&records, Compression::None);
        let checked = &mut batch[16..];
        checked[at.index(checked.len())] ^= 1u8 << bit;
        prop_assert!(read(&batch).is_err());
    }

    #[test]
    fn damage_under_a_valid_checksum_never_panics(
        records in records(),
        damage in vec(any::<(prop::sample::Index, u8)>(), 1..6),
    ) {
        for mut batch in in_every_codec(&records) {
            for (at, byte) in &damage {
                let at = at.index(batch.len());
                batch[at] = *byte;
            }
            let _ = read(&with_body(&batch, batch[22], &batch[HEADER_BYTES..]));
        }
    }

    #[test]
    fn noise_never_panics(mut noise in vec(any::<u8>(), HEADER_BYTES..300), codec in 0..8u8) {
        let _ = read(&noise);
        noise[16] = 2;
        let _ = read(&with_body(&noise, codec, &noise[HEADER_BYTES..]));
    }
}

#[test]
fn a_batch_that_compaction_emptied_still_moves_the_offset_on() {
    let mut batch = write(&vec![Fields::default(); 3], Compression::None);
    batch[57..HEADER_BYTES].fill(0);
    let batch = with_body(&batch, 0, &[]);
    assert!(read(&batch).unwrap().is_empty());
    assert_eq!(Batches::new(&batch).next().unwrap().unwrap().end_offset(), 3);
}

#[test]
fn a_record_keeps_its_offset_when_compaction_removes_those_before_it() {
    let batch = write(&vec![Fields::default(); 3], Compression::None);
    let record_bytes = (batch.len() - HEADER_BYTES) / 3;
    let mut header = batch[..HEADER_BYTES].to_vec();
    header[57..].copy_from_slice(&1_i32.to_be_bytes());
    let bytes = with_body(&header, 0, &batch[batch.len() - record_bytes..]);
    let (batch, mut offsets) = (Batches::new(&bytes).next().unwrap().unwrap(), Vec::new());
    let flow = batch.read(&mut Scratch::default(), 0, |record| {
        offsets.push(record.offset);
        Continue(())
    });
    assert!(flow.unwrap().is_continue());
    assert_eq!(offsets, [2]);
}

#[test]
fn a_batch_that_lacks_a_part_of_its_records_is_refused_in_every_codec() {
    let records: Vec<_> = (0..50).map(|fill| [None, Some(vec![fill; 30]), None]).collect();
    for batch in in_every_codec(&records) {
        let body = &batch[HEADER_BYTES..];
        assert!(read(&with_body(&batch, batch[22], &body[..body.len() / 2])).is_err());
    }
}

#[test]
fn a_batch_that_only_claims_to_be_huge_is_refused() {
    let batch = write(&[Fields::default()], Compression::None);
    let megabyte = zstd::encode_all(&vec![0; 1 << 20][..], 1).unwrap();
    let claims_four_gigabytes = [0xff, 0xff, 0xff, 0xff, 0x0f];
    assert!(read(&with_body(&batch, ZSTD, &megabyte.repeat(300))).is_err());
    assert!(read(&with_body(&batch, SNAPPY, &claims_four_gigabytes)).is_err());
}

#[test]
fn giant_keys_values_and_headers_are_skipped_in_every_codec_and_their_neighbours_are_read() {
    let (giant, small) = (Some(vec![7; 17 << 20]), Some(vec![1, 2, 3]));
    let usual = [small.clone(), small.clone(), small.clone()];
    let mut records = vec![usual.clone(); 5];
    (1..4).for_each(|index| records[index][index - 1] = giant.clone());
    let expected = [
        usual.clone(),
        [None, small.clone(), None],
        [small.clone(), None, None],
        [small.clone(), small, None],
        usual,
    ];
    let [compressed @ .., _plain] = in_every_codec(&records);
    for bytes in compressed {
        assert!(read(&bytes).unwrap() == expected);
        let (batch, mut skipped) = (Batches::new(&bytes).next().unwrap().unwrap(), Vec::new());
        let flow = batch.read(&mut Scratch::default(), 1, |record| {
            skipped.push(record.skipped_value_bytes);
            Continue(())
        });
        assert!(flow.unwrap().is_continue());
        assert_eq!(skipped, [None, Some(17 << 20), None, None]);
    }
}

#[test]
fn huge_batches_can_be_read_in_pieces_in_any_order() {
    let record =
        |fill, number: u32| [Some(number.to_be_bytes().into()), Some(vec![fill; 999]), None];
    let batches = [1, 2].map(|fill| {
        write(&(0..20_000).map(|number| record(fill, number)).collect::<Vec<_>>(), Compression::Lz4)
    });
    let mut scratch = Scratch::default();
    for (which, from) in [(0, 0), (1, 0), (0, 100), (1, 19_000), (0, 50), (1, 19_900), (0, 200)] {
        let (batch, mut next) = (Batches::new(&batches[which]).next().unwrap().unwrap(), from);
        let flow = batch.read(&mut scratch, from.into(), |found| {
            let [key, value, _] = record(which as u8 + 1, next);
            assert_eq!((found.key, found.value), (key.as_deref(), value.as_deref()));
            next += 1;
            if next == from + 100 { Break(()) } else { Continue(()) }
        });
        assert!(flow.unwrap().is_break());
    }
}

#[test]
fn a_batch_carries_its_producer_and_sequence() {
    let mut writer = BatchWriter::default();
    writer.push(None, None, &[]);
    let sequence = ProducerSequence { producer_id: 7, producer_epoch: 0, base_sequence: 41 };
    let bytes = writer.finish(Some(sequence), Compression::None);
    let batch = Batches::new(&bytes).next().unwrap().unwrap();
    assert_eq!((batch.producer_id(), batch.base_sequence()), (7, 41));
    assert!(writer.is_empty());
}
