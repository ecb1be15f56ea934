//! The order log holds batches compressed, so a short stretch of it can be huge.

use ledgerline_runtime::log::order::{Packer, Unpacker};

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
