//! Work that one node does for many.

use std::fs;
use std::time::Duration;

use ledgerline_checkpoints::{Deposition, KnownDepositions, block_on};
use ledgerline_protocol::Epoch;

use crate::ledger::*;

#[test]
fn gathered_depositions_spare_a_wait_and_never_hide_a_later_one() {
    let ledger = Ledger::in_folder(1, 1);
    let store = &ledger.checkpoint_store;
    let names = Vec::from_iter((0..20).map(|number| format!("node #{number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let depose = |node: usize, timeline| {
        let said = (Deposition::Reading(vec![timeline]), Epoch(timeline));
        wait(store.depose(names[node], 0, &said)).unwrap();
    };
    let agrees = |known: &mut KnownDepositions, accepted, patience| {
        let singly = names.iter().map(|name| wait(store.deposition(name, accepted)).unwrap());
        let all = block_on(store.depositions(&names, accepted, known, patience)).unwrap();
        assert_eq!(all, Vec::from_iter(singly));
    };
    (1..20).for_each(|node| depose(node, 1));
    let (gatherer, follower) = &mut Default::default();
    agrees(gatherer, 0, Duration::ZERO);
    // These would wait for ever, if they could not use what was gathered.
    agrees(follower, 0, Duration::MAX);
    depose(3, 2);
    agrees(follower, 0, Duration::MAX);
    agrees(&mut KnownDepositions::default(), 0, Duration::MAX);
    agrees(follower, 1, Duration::MAX);

    (0..20).for_each(|node| depose(node, 3));
    let folder = ledger.folder().join("depositions");
    fs::write(&files_under(&folder)[1], "garbled").unwrap();
    fs::write(folder.join("gathered.json"), "garbled").unwrap();
    agrees(follower, 0, Duration::from_millis(1));
}

#[test]
fn one_node_joins_the_parts_of_many_shards_and_another_takes_over_if_it_dies() {
    let mut ledger = Ledger::in_folder(12, 1);
    ledger.run(2);
    let claims = ledger.folder().join("joining");
    assert!(files_under(&claims).is_empty());

    let changes = ledger.random_changes(30, 20);
    let (store, parts) = (&ledger.checkpoint_store, ledger.parts(&changes));
    fs::create_dir_all(&claims).unwrap();
    fs::write(claims.join(format!("{:020}.0", parts[0].1.epoch.0)), "a dead node").unwrap();
    let is_complete = |at: usize| wait(store.upload_part(parts[at].0, &parts[at].1)).unwrap();
    assert!(!(0..parts.len()).any(is_complete));
    assert!((0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        is_complete(0)
    }));
    assert!(files_under(&claims).is_empty());
}

#[test]
fn a_restore_does_not_list_the_parts_of_all_shards() {
    let mut ledger = Ledger::in_folder(3, 1);
    ledger.run(12);
    ledger.compact_and_collect(PATIENT);
    ledger.run(2);
    let parts = ledger.folder().join("parts");
    std::os::unix::fs::symlink(&parts, parts.join("endless")).unwrap();
    assert!(wait(ledger.checkpoint_store.oldest_results()).is_err(), "a listing still works");
    for from in ledger.history.keys().copied().map(Some).chain([None]) {
        ledger.assert_restores(1000..2000, from, ledger.newest());
    }
}
