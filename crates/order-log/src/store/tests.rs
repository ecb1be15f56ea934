//! Fuzzes what reads from the disk. `PROPTEST_CASES` sets how long.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use futures::executor::block_on;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::raft::{LeaderId, record_of};

pub(super) const SEGMENT_BYTES: usize = 32 << 10;
const RECORDS: u64 = 40;

fn record(index: u64) -> Bytes {
    vec![index as u8 + 1; 1500].into()
}

/// A closed copy, with its identity and its segments.
fn written(dir: &Path) -> (u64, Vec<PathBuf>) {
    let store = Store::open(dir, SEGMENT_BYTES).unwrap();
    let entry = |index| Entry {
        log_id: LogId::new(LeaderId { term: 1, node_id: 1 }, index),
        payload: EntryPayload::Normal(Command::Record(record(index), 1)),
    };
    store.append((0..RECORDS).map(entry).collect(), || {});
    close(&store);
    let files = fs::read_dir(dir.join("wal")).unwrap().map(|file| file.unwrap().path());
    let mut segments: Vec<_> = files.filter(|path| path.extension().is_some()).collect();
    segments.sort();
    (store.disk, segments)
}

pub(super) fn close(store: &Store) {
    store.close();
    block_on(store.closed.cancelled());
}

/// Opens the copy, whose records must be the first of those written. Gives its identity, and how
/// many there are.
fn reopened(dir: &Path) -> (u64, u64) {
    let store = Store::open(dir, SEGMENT_BYTES).unwrap();
    let entries = block_on(store.read(0..RECORDS)).unwrap();
    for (index, entry) in (0..).zip(&entries) {
        assert_eq!((entry.log_id.index, record_of(&entry.payload)), (index, Some(&record(index))));
    }
    close(&store);
    (store.disk, entries.len() as u64)
}

#[test]
fn a_shortage_is_taken_neither_for_damage_nor_for_a_bad_disk() {
    use rustix::io::Errno;
    for code in [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN] {
        // That is how raft-log passes some errors on.
        let wrapped = io::Error::other(format!("{}; when:(open)", io::Error::from(code)));
        for error in [code.into(), wrapped] {
            assert!(!files::is_damage(&error));
            let advice = crate::Error::of_folder(Path::new("lanes"), error).to_string();
            assert!(advice.contains("ulimit") && !advice.contains("empty folder"), "{advice}");
        }
    }
}

fn cases() -> ProptestConfig {
    // Each case makes a dozen fsyncs.
    ProptestConfig::with_cases(ProptestConfig::default().cases / 8)
}

proptest! {
    #![proptest_config(cases())]

    #[test]
    fn a_copy_that_loses_records_to_a_flipped_bit_loses_its_identity(
        segment: Index, at: Index, is_in_header: bool, bit in 0..8,
    ) {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().join("lane-0");
        let (disk, segments) = written(&dir);
        let path = segment.get(&segments);
        let mut bytes = fs::read(path).unwrap();
        let at = at.index(if is_in_header { bytes.len().min(80) } else { bytes.len() });
        bytes[at] ^= 1u8 << bit;
        fs::write(path, bytes).unwrap();
        let (now, records) = reopened(&dir);
        prop_assert!(now != disk || records == RECORDS);
        prop_assert_eq!(reopened(&dir).1, records);
    }

    #[test]
    fn a_torn_write_costs_only_the_tail_and_not_the_identity(at: Index, is_cut: bool) {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().join("lane-0");
        let (disk, segments) = written(&dir);
        let path = segments.last().unwrap();
        let mut bytes = fs::read(path).unwrap();
        let (at, length) = (at.index(bytes.len()), bytes.len());
        if is_cut {
            bytes.truncate(at);
        } else {
            bytes[at / 512 * 512..length.min(at / 512 * 512 + 512)].fill(0);
        }
        fs::write(path, bytes).unwrap();
        let (now, records) = reopened(&dir);
        prop_assert_eq!(now, disk);
        prop_assert!(records + (length - at) as u64 / 1500 + 2 >= RECORDS);
    }
}

#[test]
fn a_copy_that_lacks_a_segment_loses_its_identity() {
    for missing in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().join("lane-0");
        let (disk, segments) = loop {
            _ = fs::remove_dir_all(&dir);
            let found = written(&dir);
            if found.1.len() > 2 {
                break found;
            }
        };
        fs::remove_file(&segments[missing]).unwrap();
        assert_ne!(reopened(&dir).0, disk);
    }
}

#[test]
fn a_snapshot_of_format_3_is_read_with_no_label() {
    let snapshot = Snapshot { first: 7, lanes: 2, label: 9, ..Snapshot::default() };
    let committed = Some(LogId::new(LeaderId { term: 1, node_id: 1 }, 8));
    let read = |bytes: Vec<u8>| postcard::from_bytes::<Summary>(&bytes).unwrap().into_parts();
    let new = postcard::to_stdvec(&Summary::new(snapshot.clone(), committed)).unwrap();
    assert_eq!(read(new), (snapshot.clone(), committed));
    let Snapshot { meta, first, assigned, lanes, history, .. } = snapshot.clone();
    let old = postcard::to_stdvec(&(meta, first, assigned, lanes, history, committed)).unwrap();
    assert_eq!(read(old), (Snapshot { label: 0, ..snapshot }, committed));
}
