//! The store of topics' records, checked against a model that keeps every batch.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_checkpoints::topics::{Catalog, Shelf, TopicLog, TopicRetention};
use ledgerline_checkpoints::{CheckpointStore, block_on};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::topics::{LEAST_LEAP, PartitionId, TopicBatch};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tempfile::TempDir;

const NEVER_NEEDED: Epoch = Epoch(u64::MAX);

/// One replica with three partitions. Checkpoint number *e* is at epoch *e*, and at *e* seconds.
struct Replica {
    folder: TempDir,
    shelf: Shelf,
    logs: Vec<TopicLog>,
    model: Vec<Vec<TopicBatch>>,
    epoch: u64,
    /// Whether some batches follow a gap.
    leaps: bool,
    /// Where each partition's dropped batches end.
    starts: Vec<u64>,
    random: StdRng,
}

impl Replica {
    fn new(seed: u64, cache_bytes: usize) -> Replica {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().display().to_string();
        let store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() });
        let shelf = store.unwrap().shelf("records", cache_bytes);
        let log = |index| Catalog::new(PartitionId { topic: 9, index }, 1000 * u64::from(index));
        let logs = (0..3).map(|index| TopicLog::new(shelf.clone(), log(index))).collect();
        let (model, random) = (vec![Vec::new(); 3], StdRng::seed_from_u64(seed));
        Replica {
            folder,
            shelf,
            logs,
            model,
            epoch: 0,
            leaps: false,
            starts: vec![0, 1000, 2000],
            random,
        }
    }

    /// The last partition is mostly idle. Producers' clocks are off by up to half a minute.
    fn run_epoch(&mut self, most_batch_bytes: usize) {
        self.epoch += 1;
        for (index, (log, model)) in self.logs.iter_mut().zip(&mut self.model).enumerate() {
            let is_idle = index == 2 && self.random.random_ratio(19, 20);
            for _ in 0..if is_idle { 0 } else { self.random.random_range(1..4) } {
                let mut bytes = vec![0; self.random.random_range(1..most_batch_bytes)];
                self.random.fill_bytes(&mut bytes);
                let clock_error_ms = self.random.random_range(-30_000..30_000);
                let leaps = self.leaps && self.random.random_ratio(1, 3);
                model.push(TopicBatch {
                    first: log.extent().end + u64::from(leaps) * LEAST_LEAP,
                    count: self.random.random_range(1..50),
                    epoch: Epoch(self.epoch),
                    history: self.epoch as u32 / 100,
                    newest_timestamp_ms: 1000 * self.epoch as i64 + clock_error_ms,
                    bytes: bytes.into(),
                });
                log.append(model[model.len() - 1].clone());
            }
        }
    }

    /// Catalogs pass through their stored form, as they would in a checkpoint.
    fn save(&mut self, epoch: u64) -> Vec<Catalog> {
        let additions = self.logs.iter().map(|log| log.unsaved(Epoch(epoch))).collect();
        let catalogs = block_on(self.shelf.save(Epoch(epoch), 1000 * epoch, additions)).unwrap();
        for (log, catalog) in self.logs.iter_mut().zip(&catalogs) {
            let mut bytes = Vec::new();
            catalog.encode(&mut bytes);
            assert!(bytes.len() < 2000, "a catalog stays small");
            log.adopt(Catalog::read(&mut Reader(&bytes)).unwrap());
        }
        catalogs
    }

    fn run(&mut self, checkpoints: u64, most_batch_bytes: usize) {
        for _ in 0..checkpoints {
            self.run_epoch(most_batch_bytes);
            self.save(self.epoch);
        }
        self.logs.iter_mut().for_each(|log| log.shrink_to(0));
    }

    fn retain(&mut self, retention: TopicRetention, needed: Epoch) -> Epoch {
        let now = (1000 * self.epoch, self.epoch.checked_sub(retention.age.as_secs()).map(Epoch));
        let cut = block_on(self.shelf.find_cut(retention, now, needed)).unwrap();
        for ((log, model), start) in self.logs.iter_mut().zip(&mut self.model).zip(&mut self.starts)
        {
            let (catalog, _) = log.unsaved(Epoch(0));
            log.adopt(block_on(self.shelf.trim(&catalog, cut)).unwrap());
            let dropped = model.extract_if(.., |batch| batch.epoch < cut);
            *start = dropped.last().map_or(*start, |batch| batch.end());
        }
        block_on(self.shelf.delete_before(cut)).unwrap();
        cut
    }

    fn check(&mut self) {
        for ((log, model), &start) in self.logs.iter().zip(&self.model).zip(&self.starts) {
            let (extent, mut read) = (log.extent(), Vec::<TopicBatch>::new());
            assert_eq!(extent.start, start);
            while let Some(next) = model.get(read.len()) {
                let after = read.last().map_or(start, TopicBatch::end);
                let anywhere = self.random.random_range(after..next.end());
                let within = self.random.random_range(next.first..next.end());
                let offset = [after, anywhere, within][self.random.random_range(0..3)];
                let most_bytes = 1 << self.random.random_range(0..22);
                let batches = block_on(log.read(offset, most_bytes)).unwrap();
                let bytes: usize = batches.iter().map(|batch| batch.bytes.len()).sum();
                assert!(batches.len() == 1 || (!batches.is_empty() && bytes <= most_bytes));
                read.extend(batches);
            }
            assert!(read == *model);
            assert_eq!(block_on(log.read(extent.end, 1 << 20)).unwrap(), []);
            for _ in 0..50 {
                let time_ms = self.random.random_range(-40_000..1000 * self.epoch as i64 + 40_000);
                let expected = model.iter().find(|batch| batch.newest_timestamp_ms >= time_ms);
                assert!(block_on(log.first_since(time_ms)).unwrap().as_ref() == expected);
            }
        }
    }

    fn segments(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = fs::read_dir(self.folder.path().join("topics/records")).unwrap();
        let paths = files.map(|file| file.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn stored_bytes(&self) -> u64 {
        self.segments().values().map(|bytes| bytes.len() as u64).sum()
    }
}

#[test]
fn every_offset_and_time_is_found_in_memory_and_through_three_heights_of_index() {
    let mut replica = Replica::new(1, 0);
    for checkpoints in [0, 1, 15, 260] {
        replica.run(checkpoints, 300);
        replica.check();
        // A checkpoint is saved while later epochs are already in memory.
        (0..3).for_each(|_| replica.run_epoch(300));
        replica.save(replica.epoch - 1);
        replica.check();
    }
}

#[test]
fn an_offset_in_a_gap_leads_to_the_next_record_and_outlasts_the_records_before_it() {
    let mut replica = Replica { leaps: true, ..Replica::new(6, 0) };
    for checkpoints in [1, 15, 40, 3, 3] {
        replica.run(checkpoints, 300);
        (0..2).for_each(|_| replica.run_epoch(300));
        replica.check();
        replica.save(replica.epoch);
        replica
            .retain(TopicRetention { age: Duration::from_secs(30), bytes: u64::MAX }, NEVER_NEEDED);
        replica.check();
    }
}

#[test]
fn a_large_checkpoint_takes_several_segments_whose_indexes_link_across_them() {
    let mut replica = Replica::new(2, 8 << 20);
    (0..25).for_each(|_| replica.run_epoch(900_000));
    replica.run(1, 900_000);
    assert!(replica.segments().len() >= 3);
    replica.check();
}

#[test]
fn replicas_write_the_same_objects_whatever_they_hold_in_memory() {
    let (mut first, mut second) = (Replica::new(3, 0), Replica::new(3, 1 << 20));
    first.run(40, 300);
    (0..40).for_each(|_| second.run_epoch(300));
    (1..=40).for_each(|epoch| _ = second.save(epoch));
    let by_name = |replica: &Replica| {
        let named = |(path, bytes): (PathBuf, _)| (path.file_name().unwrap().to_owned(), bytes);
        Vec::from_iter(replica.segments().into_iter().map(named))
    };
    assert!(by_name(&first).len() == 40 && by_name(&first) == by_name(&second));
}

#[test]
fn a_replica_that_lags_takes_a_siblings_catalog_and_ignores_its_own_replay() {
    let mut replica = Replica::new(4, 0);
    replica.run(20, 300);
    let (catalog, _) = replica.logs[0].unsaved(Epoch(0));
    let mut log = TopicLog::new(replica.shelf.clone(), Catalog::new(catalog.partition(), 0));
    log.append(replica.model[0][0].clone());
    log.adopt(catalog);
    replica.model[0].iter().for_each(|batch| log.append(batch.clone()));
    assert_eq!(log.memory_bytes(), 0);
    replica.logs[0] = log;
    replica.run(3, 300);
    replica.check();
}

#[test]
fn retention_drops_the_oldest_by_age_and_by_size_and_never_what_is_needed() {
    let mut replica = Replica::new(5, 0);
    let by_age = |seconds| TopicRetention { age: Duration::from_secs(seconds), bytes: u64::MAX };
    replica.run(70, 300);
    let foreign = replica.folder.path().join("topics/records/1-2-3.segment");
    fs::write(&foreign, "").unwrap();
    assert_eq!(replica.retain(TopicRetention::default(), NEVER_NEEDED), Epoch(0));
    assert_eq!(replica.retain(by_age(50), Epoch(7)), Epoch(7));
    replica.check();
    assert_eq!(replica.retain(by_age(50), NEVER_NEEDED), Epoch(20));
    replica.check();
    replica.run(30, 300);
    let bytes = replica.stored_bytes() / 3;
    replica.retain(TopicRetention { bytes, ..by_age(1000) }, NEVER_NEEDED);
    assert!((bytes * 4 / 5..=bytes).contains(&replica.stored_bytes()));
    replica.check();
    replica.retain(TopicRetention { bytes: 0, ..by_age(1000) }, NEVER_NEEDED);
    assert_eq!(Vec::from_iter(replica.segments().into_keys()), [foreign]);
    replica.check();
    replica.run(20, 300);
    replica.check();
}

#[test]
fn damage_to_any_byte_is_an_error_and_never_other_records() {
    let mut replica = Replica::new(6, 0);
    replica.run(16, 20);
    let read_all = || {
        let batches = replica.logs.iter().zip(&replica.model);
        let mut all = batches.flat_map(|(log, model)| model.iter().map(move |it| (log, it)));
        all.try_for_each(|(log, batch)| {
            block_on(log.read(batch.first, 0)).map(|read| assert_eq!(read[0], *batch))
        })
    };
    // The newest segment has indexes too, whose spares would stand in for them.
    fs::remove_dir_all(replica.folder.path().join("topics/spare-indexes")).unwrap();
    let (path, bytes) = replica.segments().pop_last().unwrap();
    for place in (0..bytes.len()).step_by(7) {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        fs::write(&path, if place % 2 == 0 { &damaged } else { &bytes[..place] }).unwrap();
        assert!(read_all().unwrap_err().is_damage(), "byte {place}");
    }
    fs::remove_file(&path).unwrap();
    assert!(read_all().unwrap_err().is_missing());
    fs::write(&path, bytes).unwrap();
    read_all().unwrap();
}
