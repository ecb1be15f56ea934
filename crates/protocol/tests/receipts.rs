//! Receipts of every format are read, and count only under their lane's highest claim.

use ledgerline_protocol::receipt::Round;
use ledgerline_protocol::{Build, Claim, Digest, Epoch, LaneId, Receipt, Receipts};
use xxhash_rust::xxh3::xxh3_64;

fn claim(term: u64, build: u64) -> Claim {
    Claim { term, build: Build(build) }
}

#[test]
fn a_receipt_of_the_first_format_holds_a_replay_to_the_values_alone() {
    // Lane 3, one receipt: epoch 5, round 0 and 0, its digest and its build.
    let content = [&[3, 1, 5, 0, 0][..], &11u64.to_le_bytes(), &22u64.to_le_bytes()].concat();
    let record = [&b"LLR\x01"[..], &7u64.to_le_bytes(), &xxh3_64(&content).to_le_bytes(), &content];
    let receipts = Receipts::decode(7, LaneId(3), &record.concat()).unwrap().unwrap();
    let [Receipt { epoch, digest, .. }] = receipts.list[..] else { panic!("it has one") };
    assert_eq!((receipts.claim, epoch), (claim(0, 22), Epoch(5)));
    let replay = |values| Digest { values, names: Some(9) };
    assert!(replay(11).matches(digest) && !replay(12).matches(digest));
    assert!(!replay(11).matches(Digest { values: 11, names: Some(8) }));
}

#[test]
fn receipts_count_only_under_the_highest_claim_before_them() {
    let (round, digest) = (Round { waivers: 1, verdicts: 2 }, Digest { values: 3, names: Some(4) });
    let mut lane = Claim::default();
    for (term, build, counts) in [
        (0, 5, true),
        (0, 4, true),
        (1, 5, true),
        (0, 5, false),
        (1, 4, false),
        (2, 4, true),
        (1, 5, false),
    ] {
        let list = vec![Receipt { epoch: Epoch(1), round, digest }];
        let receipts = Receipts { claim: claim(term, build), list };
        let record = receipts.encode(7, LaneId(3));
        assert_eq!(Receipts::decode(7, LaneId(3), &record), Ok(Some(receipts.clone())));
        assert_eq!(receipts.enter(&mut lane), counts, "term {term} of build {build}");
    }
}
