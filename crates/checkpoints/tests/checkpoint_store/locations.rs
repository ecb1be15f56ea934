//! A checkpoint store of several locations.

use std::path::Path;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;

use crate::ledger::{IMPATIENT, Ledger, PARTITION, create, files_under, identity, wait};

fn open(root: &Path, names: &[&str]) -> CheckpointStore {
    let mut all = names.iter().map(|name| root.join(name).display().to_string());
    let url = all.next().unwrap();
    let more = all.map(|url| CheckpointsConfig { url, ..Default::default() }).collect();
    CheckpointStore::open(&CheckpointsConfig { url, more, ..Default::default() }).unwrap()
}

#[test]
fn files_are_spread_over_all_locations_and_collected_from_all() {
    let (root, names) = (tempfile::tempdir().unwrap(), ["a", "b", "c"]);
    let mut ledger = Ledger::new(open(root.path(), &names), 2, 1);
    let counts = || names.map(|name| files_under(&root.path().join(name).join("data")).len());
    ledger.run(40);
    let before = counts();
    assert!(before.iter().all(|&files| files > 30), "{before:?}");
    assert!(!wait(ledger.checkpoint_store.results_from(PARTITION, 7)).unwrap().is_empty());
    for _ in 0..4 {
        ledger.compact_and_collect(IMPATIENT);
        ledger.run(1);
    }
    assert!(counts().iter().zip(before).all(|(&now, before)| now < before / 2), "{:?}", counts());
    ledger.assert_kept_checkpoints_restore();
}

#[test]
fn any_other_list_of_locations_is_refused() {
    let root = tempfile::tempdir().unwrap();
    create(&open(root.path(), &["a", "b", "c"]), &identity(1, 1)).unwrap();
    assert!(wait(open(root.path(), &["a", "b", "c"]).identity()).unwrap().is_some());
    for names in [&["a"][..], &["a", "c", "b"], &["a", "b", "d"], &["a", "b", "c", "d"]] {
        let error = wait(open(root.path(), names).identity()).unwrap_err().to_string();
        assert!(error.contains("[[checkpoints.more]]"), "{names:?}: {error}");
    }
    for names in [&["e", "a"][..], &["f", "b"], &["g", "h", "h"], &["i", "i"]] {
        let error = create(&open(root.path(), names), &identity(2, 1)).unwrap_err().to_string();
        assert!(error.contains("name an empty location"), "{names:?}: {error}");
    }
}

#[test]
fn a_token_is_found_only_by_those_who_share_every_location() {
    let root = tempfile::tempdir().unwrap();
    let finds = |names, token| wait(open(root.path(), names).has_token("node", token)).unwrap();
    for token in [1, 2] {
        wait(open(root.path(), &["a", "b"]).leave_token("node", token)).unwrap();
        assert!(finds(&["a", "b"], token));
        assert!(!finds(&["copy-of-a", "b"], token) && !finds(&["a", "copy-of-b"], token));
    }
    assert_eq!(files_under(&root.path().join("b")).len(), 1);
}
