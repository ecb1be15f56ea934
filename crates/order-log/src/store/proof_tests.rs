//! Which disks a note proves, and where notes can be kept.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use futures::executor::block_on;
use tempfile::{TempDir, tempdir, tempdir_in};

use super::replaced_tail_tests::{entry, id, snapshot_at};
use super::tests::{SEGMENT_BYTES, close};
use super::*;
use crate::Lane;
use crate::notes::{Note, Notebook};
use crate::raft::LeaderId;

const ID: u64 = 9;

fn vote(term: u64) -> Vote {
    Vote { leader_id: LeaderId { term, node_id: term }, committed: true }
}

/// A copy with two entries of term 1 and one of term 3, which has followed the leader of term 4.
struct Copy {
    dir: TempDir,
    notebook: Arc<Notebook>,
    store: Arc<Store>,
}

impl Copy {
    fn new() -> Copy {
        let (dir, notebook) = (tempdir().unwrap(), Arc::<Notebook>::default());
        let store = Store::open(&dir.path().join("lane"), SEGMENT_BYTES).unwrap();
        store.begin_notes(notebook.clone(), 0, ID).unwrap();
        store.save_vote(vote(4)).unwrap();
        store.append(vec![entry(1, 0, 10), entry(1, 1, 10), entry(3, 2, 10)], || {});
        block_on(store.synced()).unwrap();
        Copy { dir, notebook, store }
    }

    fn note(&self) -> Note {
        self.notebook.get(0).unwrap()
    }

    fn reopened(&self) -> Arc<Store> {
        close(&self.store);
        let again = Store::open(&self.dir.path().join("lane"), SEGMENT_BYTES).unwrap();
        close(&again);
        again
    }
}

#[test]
fn an_entry_is_noted_before_it_is_acknowledged() {
    let (copy, (told, noted)) = (Copy::new(), mpsc::channel());
    let notebook = copy.notebook.clone();
    copy.store.append(vec![entry(4, 3, 10)], move || _ = told.send(notebook.get(0).unwrap().last));
    assert_eq!(noted.recv().unwrap(), Some(id(4, 3)));
    close(&copy.store);
}

#[test]
fn a_note_proves_only_its_own_disk_with_its_last_entry_and_no_later_vote() {
    let copy = Copy::new();
    let (note, disk) = (copy.note(), copy.reopened());
    for (note, proves) in [
        (note, true),
        (Note { last: Some(id(1, 1)), ..note }, true),
        (Note { vote: Some(vote(5).leader_id), ..note }, true),
        (Note { last: Some(id(4, 3)), ..note }, false),
        (Note { last: Some(id(2, 2)), ..note }, false),
        (Note { last: None, ..note }, false),
        (Note { vote: Some(vote(3).leader_id), ..note }, false),
        (Note { disk: !note.disk, ..note }, false),
    ] {
        assert_eq!(disk.is_proven_by(&note), proves, "{note:?}");
    }
}

#[test]
fn a_vote_that_never_reached_the_disk_is_kept() {
    let copy = Copy::new();
    close(&copy.store);
    copy.store.save_vote(vote(7)).unwrap();
    let again = copy.reopened();
    assert_eq!(again.vote().0.unwrap().leader_id.term, 4);
    again.begin_notes(copy.notebook.clone(), 0, ID).unwrap();
    assert_eq!(again.vote().0, Some(Vote { committed: false, ..vote(7) }));
}

#[test]
fn a_kill_between_a_write_and_its_note_costs_no_proof() {
    let last = id(4, 8);
    for change in
        [Change::Truncate(Some(id(1, 0))), Change::Snapshot(snapshot_at(last).into(), None)]
    {
        let copy = Copy::new();
        copy.store.announce(&change).unwrap();
        let announced = copy.note();
        assert!(copy.store.is_proven_by(&announced));
        copy.store.state.lock().queue(change);
        assert!(copy.reopened().is_proven_by(&announced), "{announced:?}");
    }
}

#[test]
fn a_snapshot_is_noted_before_its_purge() {
    let copy = Copy::new();
    copy.store.save_snapshot(snapshot_at(id(4, 8)));
    close(&copy.store);
    assert_eq!(copy.note().last, Some(id(4, 8)));
}

#[test]
fn notes_outlive_their_process_and_one_process_has_them_at_a_time() {
    let (tmpfs, copy) = (tempdir_in("/dev/shm").unwrap(), Copy::new());
    let (path, large) = (tmpfs.path().join("notes"), Some(id(u64::MAX, u64::MAX)));
    let vote = large.map(|it| it.leader_id);
    let largest = Note { id: u64::MAX, disk: u64::MAX, vote, last: large, snapshot: large };
    let first = Notebook::open(&path).unwrap();
    for (lane, note) in [(1, copy.note()), (0, largest), (Lane::MAX, largest), (2, largest)] {
        first.set(lane, Some(note)).unwrap();
    }
    first.set(2, None).unwrap();
    assert_eq!(Notebook::open(&path).err().map(|it| it.kind()), Some(io::ErrorKind::WouldBlock));
    drop(first);
    let second = Notebook::open(&path).unwrap();
    let notes = [0, 1, 2, Lane::MAX].map(|lane| second.get(lane));
    assert_eq!(notes, [Some(largest), Some(copy.note()), None, Some(largest)]);
    close(&copy.store);
}

#[test]
fn notes_are_not_kept_where_a_backup_or_another_user_could_change_them() {
    let tmpfs = tempdir_in("/dev/shm").unwrap();
    let [shared, target, link] = ["shared", "target", "link"].map(|it| tmpfs.path().join(it));
    fs::write(&shared, "").unwrap();
    fs::set_permissions(&shared, fs::Permissions::from_mode(0o666)).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    for (path, why) in [(shared, "another user"), (link, ""), ("/proc/notes".into(), "tmpfs")] {
        let refusal = Notebook::open(&path).err().map(|it| it.to_string());
        assert!(refusal.as_ref().is_some_and(|it| it.contains(why)), "{path:?}: {refusal:?}");
    }
    assert!(!target.exists());
}
