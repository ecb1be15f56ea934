//! A copy has an uncommitted tail of term 3, and the leader of term 4 replaces it with entries of
//! term 2, as in figure 8 of the Raft paper. Log ids then go down while the files grow, which the
//! pinned versions of openraft and raft-log do not expect.

use futures::executor::block_on;

use super::tests::{SEGMENT_BYTES, close};
use super::*;
use crate::raft::{LeaderId, record_of};

pub(super) fn id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: term }, index)
}

pub(super) fn entry(term: u64, index: u64, bytes: usize) -> Entry {
    let record = Command::Record(vec![7; bytes].into(), 1);
    Entry { log_id: id(term, index), payload: EntryPayload::Normal(record) }
}

pub(super) fn snapshot_at(last: LogId) -> Snapshot {
    let mut snapshot = Snapshot { first: last.index + 1, ..Snapshot::default() };
    snapshot.meta.last_log_id = Some(last);
    snapshot
}

/// A copy whose tail of term 3 ended a segment, and has been truncated.
fn truncated(dir: &Path, segment_bytes: usize) -> Arc<Store> {
    let store = Store::open(dir, segment_bytes).unwrap();
    store.append(vec![entry(1, 0, 10), entry(3, 1, segment_bytes)], || {});
    block_on(store.synced()).unwrap();
    store.truncate(1);
    store
}

#[test]
fn a_copy_opens_after_its_tail_gave_way_to_an_earlier_term() {
    // The second is more entries than raft-log caches by default, and its segments then shrink.
    for (segment_bytes, count) in [(SEGMENT_BYTES, 2), (15 << 20, 110_000)] {
        let dir = tempfile::tempdir().unwrap();
        let store = truncated(&dir.path().join("lane"), segment_bytes);
        store.append((1..=count).map(|index| entry(2, index, 10)).collect(), || {});
        close(&store);

        let again = Store::open(&dir.path().join("lane"), SEGMENT_BYTES).unwrap();
        assert_eq!((again.last(), again.disk), (Some(id(2, count)), store.disk));
        close(&again);
    }
}

#[tokio::test]
async fn records_that_replaced_a_later_term_are_read_back_from_the_open_segment() {
    let dir = tempfile::tempdir().unwrap();
    let store = truncated(&dir.path().join("lane"), 24 << 20);
    // More than the store keeps in memory, and less than a segment.
    store.append((1..=10).map(|index| entry(2, index, 1 << 20)).collect(), || {});
    // Memory is given up only after a write's callbacks, so this takes two.
    store.synced().await.unwrap();
    store.synced().await.unwrap();
    let read = store.read(1..2).await.unwrap();
    let lengths = Vec::from_iter(read.iter().map(|it| record_of(&it.payload).map(|it| it.len())));
    assert_eq!(lengths, [Some(1 << 20)], "{:?}", store.take_failure());
    close(&store);
}

#[test]
fn a_snapshot_replaces_a_shorter_tail_of_a_later_term_wherever_the_server_stops() {
    #[derive(Debug)]
    enum Stop {
        BeforeThePurge,
        AfterAnEarlierReleasesPurge,
        AfterTheNextAppend,
    }
    for stop in [Stop::BeforeThePurge, Stop::AfterAnEarlierReleasesPurge, Stop::AfterTheNextAppend]
    {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().join("lane");
        let store = Store::open(&dir, SEGMENT_BYTES).unwrap();
        store.append(vec![entry(1, 0, 10), entry(3, 1, 10)], || {});
        let mut last = id(2, 6);
        store.save_snapshot(snapshot_at(last));
        if let Stop::AfterTheNextAppend = stop {
            store.purge(last);
            store.append(vec![entry(4, 7, 10)], || {});
            last = id(4, 7);
        }
        close(&store);
        if let Stop::AfterAnEarlierReleasesPurge = stop {
            let mut wal = files::open_wal(&dir, SEGMENT_BYTES).unwrap();
            wal.purge(Stored(last)).unwrap();
            files::sync(&mut wal).unwrap()().unwrap();
        }

        let again = Store::open(&dir, SEGMENT_BYTES).unwrap();
        let found = (&again.damage, again.last(), again.disk);
        assert_eq!(found, (&None, Some(last), store.disk), "{stop:?}");
        close(&again);
    }
}
