//! Native topics, from part to part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_checkpoints::topics::TopicRetention;
use ledgerline_checkpoints::{CheckpointStore, Files, Verdict};
use ledgerline_engine::TopicsPart;
use ledgerline_protocol::topics::{PartitionId, Sequences, TopicBatch};
use ledgerline_protocol::{Epoch, LaneId, LaneState, ShardId};

use crate::configurations::{TABLES, proposal};
use crate::ledger::{Changes, IMPATIENT, Ledger, PARTITION, files_under, open_folder, wait};

const HOUR_MS: u64 = 3_600_000;

/// A checkpoint at this calendar time, with one batch whose bytes are its first offset.
fn checkpoint_at(ledger: &mut Ledger, time_ms: u64) {
    let (first, holder) = (ledger.result_count(), holder(ledger));
    for (shard, mut part) in ledger.parts(&Changes::new()) {
        let (epoch, bytes) = (part.epoch, first.to_string().into());
        let batch =
            TopicBatch { first, count: 5, epoch, history: 0, newest_timestamp_ms: 0, bytes };
        let mut topics = TopicsPart { time_ms, ..TopicsPart::default() };
        if shard == holder {
            topics.shown.push([(PartitionId::of_events(PARTITION), batch)].into());
            topics.sequences.insert(PARTITION, Sequences::inherited(first + 5, epoch));
        } else {
            part.lanes = part.lanes.iter().map(|it| LaneState::empty(it.lane)).collect();
        }
        part.topics = Some(Arc::new(topics));
        // A node that has never shown a record applies no retention.
        let store = if shard == holder {
            ledger.checkpoint_store.clone()
        } else {
            open_folder(ledger.folder())
        };
        wait(store.upload_part(shard, &part)).unwrap();
        ledger.history.insert(epoch, BTreeMap::new());
    }
}

fn holder(ledger: &Ledger) -> ShardId {
    ledger.layout.sequencer_of(ledger.layout.lane_of(PARTITION))
}

/// The offsets that a checkpoint holds, each of which must be readable.
fn offsets_at(store: &CheckpointStore, epoch: Epoch, shard: ShardId) -> Option<Range<u64>> {
    let manifest = wait(store.manifest(epoch)).unwrap();
    let catalog = wait(store.catalogs_at(&manifest, shard)).unwrap().pop()?;
    for offset in catalog.offsets().step_by(5) {
        let read = wait(store.topics_shelf(0).read(&catalog, offset, 0)).unwrap();
        assert_eq!(read[0].bytes, offset.to_string());
    }
    Some(catalog.offsets())
}

#[test]
fn a_partition_takes_its_records_and_producers_to_the_shard_that_a_new_layout_gives_it() {
    let mut ledger = Ledger::in_folder(1, 1);
    let (store, mut next) = (ledger.checkpoint_store.clone(), proposal(2, TABLES));
    (next.identity.layout.lanes, next.identity.layout.moved) = (2, vec![(PARTITION, LaneId(1))]);
    checkpoint_at(&mut ledger, 1);
    let next = wait(store.propose(0, next)).unwrap();
    wait(store.decide(1, Verdict::Approved)).unwrap();
    ledger.ends_configuration = true;
    checkpoint_at(&mut ledger, 2);
    (ledger.ends_configuration, ledger.layout) = (false, next.identity.layout);

    let manifest = wait(store.newest_manifest()).unwrap();
    let tables = [0, 1].map(|shard| wait(store.sequences_at(&manifest, ShardId(shard))).unwrap());
    assert_eq!(tables, [[].into(), [(PARTITION, Sequences::inherited(10, Epoch(20)))].into()]);
    for time_ms in 3..40 {
        checkpoint_at(&mut ledger, time_ms);
        ledger.compact_and_collect(IMPATIENT);
    }
    let restarted = open_folder(ledger.folder());
    let held = [0, 1].map(|shard| offsets_at(&restarted, ledger.newest(), ShardId(shard)));
    assert_eq!(held, [None, Some(0..195)]);
}

/// As if the ledger had run for a year since its newest checkpoint.
fn outlive_every_checkpoint(ledger: &Ledger) {
    let ages = Files::encode(&[(ledger.newest(), 365 * 24 * HOUR_MS)]);
    wait(ledger.checkpoint_store.files().put("ages.json", ages)).unwrap();
}

#[test]
fn a_leap_of_the_calendar_deletes_no_record_and_keeps_none_for_ever() {
    let mut ledger = Ledger::in_folder(1, 1);
    let (store, leapt_ms) = (ledger.checkpoint_store.clone(), 100_000 * HOUR_MS);
    for time_ms in [HOUR_MS, 2 * HOUR_MS, leapt_ms, leapt_ms, leapt_ms] {
        checkpoint_at(&mut ledger, time_ms);
        wait(store.retain_topics(TopicRetention::default())).unwrap();
    }
    assert_eq!(offsets_at(&store, ledger.newest(), ShardId(0)), Some(0..25));
    outlive_every_checkpoint(&ledger);
    wait(store.retain_topics(TopicRetention::default())).unwrap();
    checkpoint_at(&mut ledger, leapt_ms);
    assert_eq!(offsets_at(&store, ledger.newest(), ShardId(0)), Some(20..30));
}

#[test]
fn a_leap_of_the_stores_clock_makes_no_source_due_for_trimming() {
    let mut ledger = Ledger::in_folder(1, 1);
    checkpoint_at(&mut ledger, HOUR_MS);
    let due = || wait(ledger.checkpoint_store.ordered_for(Duration::from_millis(HOUR_MS))).unwrap();
    assert!(due().is_empty());
    let note = std::fs::File::open(&files_under(&ledger.folder().join("ordered"))[0]).unwrap();
    note.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(due().is_empty());
    outlive_every_checkpoint(&ledger);
    assert!(due().contains_key(&PARTITION));
}

#[test]
fn retention_goes_by_the_ledgers_calendar_and_deletes_nothing_that_a_kept_checkpoint_has() {
    let mut ledger = Ledger::in_folder(2, 1);
    let store = ledger.checkpoint_store.clone();
    let retention = TopicRetention { age: Duration::from_millis(3 * HOUR_MS), bytes: u64::MAX };
    // The calendar of the last checkpoint but one is unknown.
    for hour in (1..=38).chain([0, 40]) {
        checkpoint_at(&mut ledger, hour * HOUR_MS);
        ledger.compact_and_collect(IMPATIENT);
        outlive_every_checkpoint(&ledger);
        wait(store.retain_topics(retention)).unwrap();
        for kept in wait(store.checkpoints()).unwrap() {
            offsets_at(&store, kept, ShardId(0));
        }
    }
    checkpoint_at(&mut ledger, 41 * HOUR_MS);
    assert_eq!(offsets_at(&store, ledger.newest(), ShardId(0)), Some(36 * 5..41 * 5));
    assert!(files_under(&ledger.folder().join("topics")).len() <= 8);
}

#[test]
fn a_running_node_makes_the_next_checkpoint_though_the_store_has_lost_the_catalogs() {
    let mut ledger = Ledger::in_folder(1, 1);
    checkpoint_at(&mut ledger, 1);
    offsets_at(&ledger.checkpoint_store, ledger.newest(), ShardId(0));
    let mut files = files_under(ledger.folder());
    files.retain(|file| file.extension().is_some_and(|it| it == "topics"));
    std::fs::remove_file(&files[0]).unwrap();
    checkpoint_at(&mut ledger, 2);
    let restarted = open_folder(ledger.folder());
    assert_eq!(offsets_at(&restarted, ledger.newest(), ShardId(0)), Some(0..10));
}

#[test]
fn a_ledger_that_is_down_restores_though_its_file_of_catalogs_is_lost_or_corrupt() {
    let mut ledger = Ledger::in_folder(1, 1);
    checkpoint_at(&mut ledger, 1);
    let mut files = files_under(ledger.folder());
    files.retain(|file| file.extension().is_some_and(|it| it == "topics"));
    let restored = || offsets_at(&open_folder(ledger.folder()), ledger.newest(), ShardId(0));
    std::fs::write(&files[0], "garbled").unwrap();
    assert_eq!(restored(), Some(0..5));
    std::fs::remove_file(&files[0]).unwrap();
    assert_eq!(restored(), Some(0..5));
}

#[test]
fn a_lost_segment_is_reported_from_when_a_sample_meets_it_until_it_is_back() {
    let mut ledger = Ledger::in_folder(1, 1);
    (1..4).for_each(|time_ms| checkpoint_at(&mut ledger, time_ms));
    let store = &ledger.checkpoint_store;
    let manifest = wait(store.newest_manifest()).unwrap();
    let catalogs = wait(store.catalogs_at(&manifest, ShardId(0))).unwrap();
    let sample = |_| wait(store.sample_records(&catalogs)).map(|()| store.lost_records()).unwrap();
    assert_eq!((0..10).find_map(sample), None);

    let file = files_under(&ledger.folder().join("topics")).remove(1);
    let content = std::fs::read(&file).unwrap();
    std::fs::remove_file(&file).unwrap();
    let problem = (0..200).find_map(sample).unwrap();
    assert!(problem.contains(file.file_name().unwrap().to_str().unwrap()), "{problem}");
    assert_eq!((0..10).filter_map(sample).count(), 10);
    std::fs::write(&file, content).unwrap();
    assert_eq!(sample(0), None);
}

#[test]
fn a_lost_segment_hides_none_of_the_records_before_it() {
    let mut ledger = Ledger::in_folder(1, 1);
    (1..35).for_each(|time_ms| checkpoint_at(&mut ledger, time_ms));
    let store = &ledger.checkpoint_store;
    let manifest = wait(store.newest_manifest()).unwrap();
    let catalog = wait(store.catalogs_at(&manifest, ShardId(0))).unwrap().remove(0);
    let mut segments = files_under(&ledger.folder().join("topics"));
    segments.retain(|file| file.extension().is_some_and(|extension| extension == "segment"));
    for (lost, file) in (0..).zip(segments) {
        let content = std::fs::read(&file).unwrap();
        std::fs::remove_file(&file).unwrap();
        let read_on = |mut offset| {
            while let Ok(read) = wait(store.topics_shelf(0).read(&catalog, offset, 1 << 20))
                && let Some(last) = read.last()
            {
                assert_eq!(read[0].first, offset);
                assert!(read.is_sorted_by(|earlier, later| earlier.end() == later.first));
                offset = last.end();
            }
            offset
        };
        assert_eq!([read_on(0), read_on(5 * lost + 5)], [5 * lost, 5 * 34], "segment {lost}");
        std::fs::write(&file, content).unwrap();
    }
}

#[test]
fn segments_of_an_earlier_release_or_a_restore_get_the_same_spare_indexes_as_new_ones() {
    let mut ledger = Ledger::in_folder(1, 1);
    (1..35).for_each(|time_ms| checkpoint_at(&mut ledger, time_ms));
    let (store, folder) = (&ledger.checkpoint_store, ledger.folder().join("topics/spare-indexes"));
    let spares = || {
        let files = files_under(&folder).into_iter();
        Vec::from_iter(files.map(|file| (std::fs::read(&file).unwrap(), file)))
    };
    let written = spares();
    std::fs::remove_dir_all(&folder).unwrap();
    let catalogs = wait(store.catalogs_at(&wait(store.newest_manifest()).unwrap(), ShardId(0)));
    wait(store.topics_shelf(0).spare_all_indexes(&catalogs.unwrap())).unwrap();
    assert_eq!((written.len(), spares()), (2, written));
}

#[test]
fn a_part_that_was_set_aside_is_saved_though_an_old_segment_is_lost() {
    let mut ledger = Ledger::in_folder(1, 1);
    (1..20).for_each(|time_ms| checkpoint_at(&mut ledger, time_ms));
    // The sixteenth holds the index of the first sixteen blocks.
    std::fs::remove_file(&files_under(&ledger.folder().join("topics"))[15]).unwrap();
    let (shard, mut part) = ledger.parts(&Changes::new()).remove(0);
    part.topics = Some(Arc::default());
    let (store, disk) = (&ledger.checkpoint_store, tempfile::tempdir().unwrap());
    let catalogs = || wait(store.catalogs_at(&wait(store.newest_manifest()).unwrap(), shard));
    let (before, slots) = (catalogs().unwrap(), ledger.layout.slots_of(shard));
    let part = wait(store.set_aside(&part, slots, before.clone(), disk.path().into())).unwrap();
    assert!(wait(store.upload_part(shard, &part)).unwrap());
    assert_eq!(catalogs().unwrap(), before);
}
