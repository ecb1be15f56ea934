//! The embedded order log keeps what it synced, drops what was torn, and refuses what is damaged.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_engine::{Input, LogCommand};
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::topics::{PartitionId, Produced, ProducerId, Stamp, TopicsSection};
use ledgerline_protocol::{Epoch, LaneId, Ticket};
use ledgerline_runtime::log::Log;
use ledgerline_runtime::log::embedded::{EmbeddedLog, Segments};
use ledgerline_support::Inputs;
use ledgerline_support::lenders::{BatchKey, Lenders};
use proptest::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

const LEDGER: u64 = 7;
/// What follows the last batch of a synced segment.
const SYNC_MARKER_BYTES: usize = 32;

fn new_log() -> (TempDir, Segments) {
    let folder = TempDir::new().unwrap();
    fs::remove_dir(folder.path()).unwrap();
    Segments::create(folder.path(), LEDGER).unwrap();
    let log = Segments::open(folder.path(), LEDGER).unwrap();
    (folder, log)
}

fn batch(number: u8, bytes: usize) -> Bytes {
    vec![number; bytes].into()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    files
}

fn replay(folder: &Path, from: u64) -> anyhow::Result<Vec<Bytes>> {
    let log = Segments::open(folder, LEDGER)?;
    let mut batches = Vec::new();
    loop {
        match log.read_from(from + batches.len() as u64)? {
            more if more.is_empty() => return Ok(batches),
            more => batches.extend(more),
        }
    }
}

/// Five batches in three segments.
fn long_log() -> (TempDir, Segments, Vec<Bytes>) {
    let (folder, mut log) = new_log();
    let batches: Vec<_> = (0..5).map(|number| batch(number, 17 << 20)).collect();
    batches.chunks(1).for_each(|one| log.append(one).unwrap());
    assert_eq!(files(folder.path()).len(), 3);
    (folder, log, batches)
}

#[test]
fn retiring_keeps_every_batch_from_the_given_offset_on() {
    let (folder, mut log, batches) = long_log();
    assert!(replay(folder.path(), 0).unwrap() == batches);
    log.retire(3).iter().for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(files(folder.path()).len(), 2);
    assert!(replay(folder.path(), 3).unwrap() == batches[3..]);
    assert!(replay(folder.path(), 1).is_err());
}

#[test]
fn a_missing_segment_is_refused() {
    let (folder, _, _) = long_log();
    fs::remove_file(&files(folder.path())[1]).unwrap();
    let error = replay(folder.path(), 0).unwrap_err().to_string();
    assert!(error.contains("missing"), "{error}");
}

#[test]
fn a_log_that_ends_before_the_checkpoint_is_refused() {
    let (folder, mut log) = new_log();
    log.append(&[batch(0, 10)]).unwrap();
    assert!(replay(folder.path(), 1).unwrap().is_empty());
    assert!(replay(folder.path(), 2).is_err());
}

#[test]
fn a_change_to_any_byte_of_an_acknowledged_batch_is_refused() {
    let (folder, mut log) = new_log();
    let path = &files(folder.path())[0];
    log.append(&[batch(0, 40)]).unwrap();
    log.append(&[batch(1, 9), batch(2, 50)]).unwrap();
    let intact = fs::read(path).unwrap();
    for position in 0..intact.len() - SYNC_MARKER_BYTES {
        let mut damaged = intact.clone();
        damaged[position] ^= 0x10;
        fs::write(path, &damaged).unwrap();
        let error = replay(folder.path(), 0).unwrap_err().to_string();
        assert!(error.contains("corrupt"), "byte {position}: {error}");
        assert_eq!(fs::read(path).unwrap(), damaged, "a refused log is left as it was found");
    }
}

#[test]
fn a_log_that_has_lost_its_end_or_its_newest_segment_is_refused() {
    let parent = TempDir::new().unwrap();
    let (folder, (inputs, received)) = (parent.path().join("order-log"), Inputs::new());
    Segments::create(&folder, LEDGER).unwrap();
    let (log, lane) = (Log::of(EmbeddedLog::start(&folder, LEDGER, &inputs).unwrap()), LaneId(0));
    for (number, bytes) in [(0, 33 << 20), (1, 300)] {
        log.handle(LogCommand::Append { lane, batch: batch(number, bytes) });
        loop {
            log.handle(LogCommand::ReadLog { lane, offset: number.into(), only_receipts: false });
            if matches!(received.recv(), Ok(Ok(Input::Log { records, .. })) if !records.is_empty())
            {
                break;
            }
        }
    }
    drop(log);
    let [_, newest] = &files(&folder)[..] else { panic!("there are two segments") };
    let start = || EmbeddedLog::start(&folder, LEDGER, &inputs).map(drop);
    start().unwrap();

    let intact = fs::read(newest).unwrap();
    let cut = &intact[..intact.len() - SYNC_MARKER_BYTES - 1];
    for damaged in [cut, &[&intact[..20], &[0; 500]].concat()] {
        fs::write(newest, damaged).unwrap();
        assert!(start().unwrap_err().to_string().contains("has lost its end"));
        assert_eq!(fs::read(newest).unwrap(), damaged, "a refused log is left as it was found");
    }
    fs::remove_file(newest).unwrap();
    let refusal = start().unwrap_err().to_string();
    fs::remove_file(refusal.rsplit_once("delete ").unwrap().1).unwrap();
    start().unwrap();
}

/// A record with one producer's batch of 9 MiB, which does not compress.
fn produced_record(number: u64) -> (Bytes, Bytes) {
    let words = (0..9 << 17).map(|word: u64| xxh3_64(&(number << 32 | word).to_le_bytes()));
    let bytes = Bytes::from_iter(words.flat_map(u64::to_le_bytes));
    let stamp = Stamp {
        producer: ProducerId::of_connection(Epoch(0), 1),
        producer_epoch: 0,
        sequence: 0,
        count: 1,
        unanswered: 0,
        is_oldest: true,
        sample: None,
        checksum: None,
    };
    let produced = Produced {
        ticket: Ticket::FIRST,
        attempt: 0,
        partition: PartitionId { topic: 0, index: 0 }.partition().unwrap(),
        stamp,
        newest_timestamp_ms: 0,
        expanded_bytes: 0,
        schema_ids: Vec::new(),
        is_sent_once: false,
        bytes: bytes.clone(),
    };
    let topics = TopicsSection { produced: vec![produced], ..TopicsSection::default() };
    let sections = Sections { topics: Some(&topics), ..Sections::default() };
    (Batch::encode(LEDGER, Header::default(), sections).0, bytes)
}

#[test]
fn a_finished_segment_lends_its_producers_batches() {
    let (parent, lenders) = (TempDir::new().unwrap(), Arc::<Lenders>::default());
    let (folder, (inputs, received)) = (parent.path().join("order-log"), Inputs::new());
    Segments::create(&folder, LEDGER).unwrap();
    let log = EmbeddedLog::start_lending(&folder, LEDGER, &inputs, lenders.clone()).unwrap();
    let (log, lane) = (Log::of(log), LaneId(0));
    let (records, produced): (Vec<_>, Vec<_>) = (0..8).map(produced_record).unzip();
    let with_receipts = records.into_iter().flat_map(|record| [record, batch(1, 40)]);
    for (offset, batch) in (0..).zip(with_receipts) {
        log.handle(LogCommand::Append { lane, batch });
        loop {
            log.handle(LogCommand::ReadLog { lane, offset, only_receipts: false });
            if matches!(received.recv(), Ok(Ok(Input::Log { records, .. })) if !records.is_empty())
            {
                break;
            }
        }
    }
    let [lender] = &lenders.all()[..] else { panic!("only the second segment lends") };
    let bytes = fs::read(&lender.path).unwrap();
    assert_eq!((lender.bytes, lender.checksum), (bytes.len() as u64, xxh3_64(&bytes)));
    for batch in &produced[4..] {
        let position = lender.positions[&BatchKey::of(batch).unwrap()] as usize;
        assert!(bytes[position..].starts_with(batch));
    }
    drop(log);
    assert!(lenders.all().is_empty());
}

#[test]
fn a_segment_with_a_second_name_is_not_written_again() {
    let ((folder, mut log), elsewhere) = (new_log(), TempDir::new().unwrap());
    log.append(&[batch(0, 100)]).unwrap();
    let lent = elsewhere.path().join("lent");
    fs::hard_link(&files(folder.path())[0], &lent).unwrap();
    let before = fs::read(&lent).unwrap();
    Segments::open(folder.path(), LEDGER).unwrap().append(&[batch(1, 100)]).unwrap();
    assert_eq!(fs::read(&lent).unwrap(), before);
    assert_eq!(replay(folder.path(), 0).unwrap(), [batch(0, 100), batch(1, 100)]);
}

#[test]
fn the_log_of_another_ledger_is_refused() {
    let (folder, _) = new_log();
    assert!(Segments::open(folder.path(), LEDGER + 1).is_err());
}

proptest! {
    /// A power cut may keep any part of an unsynced write, in any order.
    #[test]
    fn a_torn_append_loses_nothing_synced_and_the_log_goes_on(
        kept_fraction in 0.0..=1.0,
        holes in prop::collection::vec((any::<prop::sample::Index>(), 1..64usize), 0..3),
    ) {
        let (folder, mut log) = new_log();
        let path = &files(folder.path())[0];
            let batches = [batch(1, 70), batch(2, 30), batch(3, 90), batch(4, 5)];
        log.append(&batches[..1]).unwrap();
        let synced_bytes = fs::read(path).unwrap().len() - SYNC_MARKER_BYTES;
        log.append(&batches[1..]).unwrap();

        let mut bytes = fs::read(path).unwrap();
        let unsynced_bytes = bytes.len() - SYNC_MARKER_BYTES - synced_bytes;
        for (start, length) in holes {
            let start = synced_bytes + start.index(unsynced_bytes);
            bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = 0);
        }
        bytes.truncate(synced_bytes + (unsynced_bytes as f64 * kept_fraction) as usize);
        fs::write(path, bytes).unwrap();

        let mut expected = replay(folder.path(), 0).unwrap();
        prop_assert!(!expected.is_empty() && batches.starts_with(&expected));
        expected.push(batch(9, 3));
        Segments::open(folder.path(), LEDGER).unwrap().append(&[batch(9, 3)]).unwrap();
        prop_assert_eq!(replay(folder.path(), 0).unwrap(), expected);
    }
}

/// The limit holds for a whole process, so the test runs itself again in one of its own.
#[test]
fn a_lack_of_open_files_is_taken_neither_for_a_bad_disk_nor_for_a_lost_log() {
    const ALONE: &str = "ORDER_LOG_TEST_IS_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let name = "a_lack_of_open_files_is_taken_neither_for_a_bad_disk_nor_for_a_lost_log";
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again.args(["--exact", name]).env(ALONE, "").output().unwrap();
        return assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    }
    let (folder, mut log) = new_log();
    log.append(&[batch(1, 32 << 20)]).unwrap();
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    let refusal = log.append(&[batch(2, 10)]).unwrap_err().to_string();
    let unopened = Segments::open(folder.path(), LEDGER).err().unwrap().to_string();
    let may_hold_events = Segments::was_opened(folder.path());
    setrlimit(Resource::Nofile, usual).unwrap();

    assert!(refusal.contains("ulimit") && unopened.contains("ulimit"), "{refusal}\n{unopened}");
    assert!(may_hold_events);
    log.append(&[batch(2, 10)]).unwrap();
    assert_eq!(replay(folder.path(), 1).unwrap(), [batch(2, 10)]);
}
