//! The ordinary document functions store whatever they are given twice, under any name.

use std::fs;
use std::path::PathBuf;

use futures::future::join_all;
use ledgerline_checkpoints::{Files, block_on};

use crate::ledger::*;

const PATH: &str = "unheard-of/decision.json";

struct Pair {
    ledger: Ledger,
    files: Files,
    original: PathBuf,
    copy: PathBuf,
}

impl Pair {
    fn new() -> Pair {
        let ledger = Ledger::in_folder(1, 1);
        let files = ledger.checkpoint_store.files();
        let original = ledger.folder().join(PATH);
        let copy = ledger.folder().join("copies").join(PATH);
        Pair { ledger, files, original, copy }
    }

    fn put(&self, value: u32) {
        wait(self.files.put(PATH, Files::encode(&value))).unwrap();
    }

    fn create(&self, value: u32) -> Option<u32> {
        let stored = wait(self.files.create(PATH, Files::encode(&value))).unwrap();
        self.files.decode(PATH, &stored).ok()
    }

    /// What a reader finds. A listing must agree.
    fn found(&self) -> Option<u32> {
        let found = wait(self.files.find(PATH)).unwrap();
        let listed = wait(self.files.list("unheard-of")).unwrap();
        let paths = Vec::from_iter(listed.iter().map(|object| object.path.as_str()));
        assert_eq!(paths, Vec::from_iter(found.map(|_| PATH)));
        found
    }

    fn are_equal(&self) -> bool {
        fs::read(&self.original).unwrap() == fs::read(&self.copy).unwrap()
    }
}

#[test]
fn a_rewritten_decision_outlasts_the_loss_or_damage_of_either_copy_and_is_mended() {
    let pair = Pair::new();
    wait(pair.files.put("unheard-of/sibling.json", Files::encode(&0))).unwrap();
    pair.put(1);
    pair.put(2);
    for file in [&pair.original, &pair.copy] {
        for left in [None, Some(""), Some("{\"version\":2,\"checksum\":1,\"content\":3}")] {
            left.map_or_else(|| fs::remove_file(file), |left| fs::write(file, left)).unwrap();
            assert_eq!(wait(pair.files.find(PATH)).unwrap(), Some(2));
            assert_eq!(wait(pair.files.list("unheard-of")).unwrap()[0].path, PATH);
            assert_eq!(pair.create(9), Some(2));
            wait(pair.ledger.checkpoint_store.put_back_lost_documents()).unwrap();
            assert!(pair.are_equal());
        }
    }
}

#[test]
fn a_write_that_fails_halfway_never_leaves_the_copy_older_than_what_was_read() {
    for blocked in ["unheard-of", "copies/unheard-of"] {
        let pair = Pair::new();
        pair.put(1);
        let folder = pair.ledger.folder().join(blocked);
        let aside = pair.ledger.folder().join("aside");
        fs::rename(&folder, &aside).unwrap();
        fs::write(&folder, "no folder").unwrap();
        assert!(wait(pair.files.put(PATH, Files::encode(&2))).is_err());
        fs::remove_file(&folder).unwrap();
        fs::rename(&aside, &folder).unwrap();

        let read = pair.found();
        fs::remove_file(&pair.original).unwrap();
        assert!(pair.found() >= read);
    }
}

#[test]
fn a_rival_finishes_a_creation_that_ended_after_its_copy() {
    let pair = Pair::new();
    pair.create(1);
    fs::remove_file(&pair.original).unwrap();
    assert_eq!((pair.found(), pair.create(2)), (Some(1), Some(1)));
    assert!(pair.are_equal());
}

#[test]
fn a_rivals_proposal_does_not_pass_for_the_copy_of_a_damaged_decision() {
    let pair = Pair::new();
    pair.create(1);
    fs::remove_file(&pair.copy).unwrap();
    fs::write(&pair.original, "damaged").unwrap();
    assert_eq!(pair.create(2), None);
    assert!(wait(pair.files.find::<u32>(PATH)).unwrap_err().is_damage());
}

#[test]
fn rivals_leave_two_equal_copies_and_a_deletion_leaves_none() {
    let pair = Pair::new();
    for _ in 0..20 {
        let creations = (0..8).map(|value| pair.files.create(PATH, Files::encode(&value)));
        let stored = Vec::from_iter(block_on(join_all(creations)).into_iter().map(Result::unwrap));
        assert!(stored.iter().all(|each| *each == stored[0]) && pair.are_equal());

        let puts = (0..8).map(|value| pair.files.put(PATH, Files::encode(&value)));
        block_on(join_all(puts)).into_iter().for_each(Result::unwrap);
        assert!(pair.are_equal());

        wait(pair.files.delete(vec![PATH.into()])).unwrap();
        assert_eq!(pair.found(), None);
    }
}

#[test]
fn what_is_stored_once_stays_deleted() {
    let pair = Pair::new();
    wait(pair.files.once().put(PATH, Files::encode(&1))).unwrap();
    wait(pair.files.mend_copies()).unwrap();
    fs::remove_file(&pair.original).unwrap();
    assert_eq!(pair.found(), None);
}
