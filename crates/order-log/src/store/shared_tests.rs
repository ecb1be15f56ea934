//! What a copy has acknowledged from the shared log is there after a crash.

use std::fs;
use std::path::PathBuf;

use futures::executor::block_on;
use tempfile::TempDir;

use super::tests::close;
use super::*;
use crate::raft::LeaderId;

const SEGMENT_BYTES: usize = 4 << 20;
/// Enough appends for the server to count as busy.
const BUSY: u64 = 400;

fn id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: 1 }, index)
}

/// A server's two lanes.
struct Lanes(Arc<SharedLog>, [Arc<Store>; 2], TempDir);

impl Lanes {
    fn open(dir: TempDir) -> Lanes {
        let log = SharedLog::new(dir.path().join("shared"), SEGMENT_BYTES, &[0, 1]);
        let open = |lane: Lane| {
            // A trim before every lane has been opened must take nothing.
            log.tend(false).unwrap();
            let path = dir.path().join(lane.to_string());
            Store::open_with(&path, SEGMENT_BYTES, Some((log.clone(), lane))).unwrap()
        };
        Lanes(log.clone(), [0, 1].map(open), dir)
    }

    /// Each has [`BUSY`] entries in its own log, and sends further ones to the shared log.
    fn busy() -> Lanes {
        let lanes = Lanes::open(tempfile::tempdir_in("/dev/shm").unwrap());
        (0..2).for_each(|lane| lanes.append(lane, 1, 0..BUSY));
        lanes.0.tend(false).unwrap();
        lanes
    }

    /// Returns once all are acknowledged.
    fn append(&self, lane: usize, term: u64, indexes: Range<u64>) {
        let (done, acknowledged) = mpsc::channel();
        for index in indexes.clone() {
            let payload = EntryPayload::Normal(Command::Record(vec![7; 100].into(), 1));
            let (entry, done) = (Entry { log_id: id(term, index), payload }, done.clone());
            // However slowly this test runs, the server stays busy.
            (0..BUSY).for_each(|_| _ = self.0.wants(0));
            self.1[lane].append(vec![entry], move || done.send(index).unwrap());
        }
        drop(done);
        assert!(acknowledged.iter().eq(indexes));
    }

    /// The files as a kill would leave them.
    fn killed(&self) -> TempDir {
        let copy = tempfile::tempdir_in("/dev/shm").unwrap();
        let paths = [self.2.path().join("."), copy.path().to_owned()];
        assert!(std::process::Command::new("cp").arg("-r").args(paths).status().unwrap().success());
        copy
    }

    fn ends(&self) -> [LogId; 2] {
        self.1.each_ref().map(|store| store.last().unwrap())
    }
}

impl Drop for Lanes {
    fn drop(&mut self) {
        self.1.iter().for_each(|store| close(store));
        self.0.close();
    }
}

fn shared_segment(dir: &TempDir) -> PathBuf {
    let files = fs::read_dir(dir.path().join("shared/wal")).unwrap();
    files.map(|file| file.unwrap().path()).find(|path| path.extension().is_some()).unwrap()
}

#[test]
fn each_lane_gets_back_the_entries_that_only_the_shared_log_had() {
    let lanes = Lanes::busy();
    lanes.append(0, 1, BUSY..BUSY + 5);
    lanes.0.tend(false).unwrap();
    lanes.append(1, 1, BUSY..BUSY + 9);
    assert_eq!(Lanes::open(lanes.killed()).ends(), [id(1, BUSY + 4), id(1, BUSY + 8)]);

    let without = lanes.killed();
    fs::remove_dir_all(without.path().join("shared")).unwrap();
    assert_eq!(Lanes::open(without).ends(), [id(1, BUSY - 1); 2]);
}

#[test]
fn entries_that_were_replaced_do_not_come_back() {
    let lanes = Lanes::busy();
    lanes.append(0, 1, BUSY..BUSY + 9);
    lanes.1[0].truncate(BUSY + 2);
    block_on(lanes.1[0].synced()).unwrap();
    lanes.append(0, 2, BUSY + 2..BUSY + 4);
    let reopened = Lanes::open(lanes.killed());
    assert_eq!(reopened.ends()[0], id(2, BUSY + 3));
    assert_eq!(reopened.1[0].id_at(BUSY + 2), Some(id(2, BUSY + 2)));
}

#[test]
fn damage_to_the_shared_log_costs_every_lane_its_identity() {
    let lanes = Lanes::busy();
    (0..2).for_each(|lane| lanes.append(lane, 1, BUSY..BUSY + 9));
    let damaged = lanes.killed();
    let mut bytes = fs::read(shared_segment(&damaged)).unwrap();
    bytes[700] ^= 1;
    fs::write(shared_segment(&damaged), bytes).unwrap();
    for (before, after) in lanes.1.iter().zip(&Lanes::open(damaged).1) {
        assert!(after.damage.is_some() && after.disk != before.disk);
    }
}

#[test]
fn a_write_to_the_reopened_shared_log_does_not_acknowledge_one_that_failed() {
    let lanes = Lanes::busy();
    let (done, acknowledged) = mpsc::channel();
    let stay_busy = || (0..BUSY).for_each(|_| _ = lanes.0.wants(0));
    let append = |index| {
        let payload = EntryPayload::Normal(Command::Record(vec![7; 100].into(), 1));
        let (entry, done) = (Entry { log_id: id(1, index), payload }, done.clone());
        stay_busy();
        lanes.1[0].append(vec![entry], move || _ = done.send(index));
    };
    let own_log_stalled = lanes.1[0].wal.write();
    let failing = lanes.0.open().unwrap();
    let still_open = failing.wal.write();
    failing.fail(io::ErrorKind::StorageFull.into());
    append(BUSY);
    drop(still_open);
    block_on(failing.closed.cancelled());
    assert!(lanes.0.open().is_err());

    let reopened = lanes.0.open().unwrap();
    append(BUSY + 1);
    block_on(reopened.synced()).unwrap();
    assert_eq!(acknowledged.try_recv().ok(), None, "the first entry is on no disk");
    drop(own_log_stalled);
    assert!(acknowledged.iter().take(2).eq([BUSY, BUSY + 1]));
}
