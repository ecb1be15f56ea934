//! Segments that borrow their batches from the order log's files.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_checkpoints::Result;
use ledgerline_engine::TopicsPart;
use ledgerline_protocol::ShardId;
use ledgerline_protocol::topics::{PartitionId, TopicBatch};
use ledgerline_support::lenders::{BatchKey, Lender};
use xxhash_rust::xxh3::xxh3_64;

use crate::ledger::{Changes, Ledger, PARTITION, files_under, open_folder, wait};

const BATCH_BYTES: usize = 100_000;

/// Every fifth is too small to be lent.
fn batch(number: u64) -> Bytes {
    let words = if number % 5 == 4 { 10 } else { BATCH_BYTES as u64 / 8 };
    (0..words)
        .flat_map(|word| xxh3_64(&(number << 32 | word).to_le_bytes()).to_le_bytes())
        .collect()
}

fn lend(ledger: &Ledger, name: &str, numbers: impl Iterator<Item = u64>) -> PathBuf {
    let (path, mut file, mut positions) = (ledger.folder().join(name), Vec::new(), Vec::new());
    for batch in numbers.map(batch) {
        file.extend_from_slice(b"a header");
        positions.extend(BatchKey::of(&batch).map(|key| (key, file.len() as u64)));
        file.extend_from_slice(&batch);
    }
    std::fs::write(&path, &file).unwrap();
    let (bytes, checksum, positions) =
        (file.len() as u64, xxh3_64(&file), positions.into_iter().collect());
    ledger.checkpoint_store.lenders().add(Lender {
        path: path.clone(),
        bytes,
        checksum,
        positions,
    });
    path
}

/// One checkpoint of the batches 0 to 39, each of one record.
fn save(ledger: &Ledger) {
    let (shard, mut part) = ledger.parts(&Changes::new()).remove(0);
    let shown = (0..40).map(|first| {
        let (epoch, bytes) = (part.epoch, batch(first));
        let batch =
            TopicBatch { first, count: 1, epoch, history: 0, newest_timestamp_ms: 0, bytes };
        (PartitionId::of_events(PARTITION), batch)
    });
    part.topics = Some(Arc::new(TopicsPart {
        time_ms: 1,
        shown: vec![shown.collect()],
        ..Default::default()
    }));
    assert!(wait(ledger.checkpoint_store.upload_part(shard, &part)).unwrap());
}

fn read(ledger: &Ledger, offset: u64) -> Result<Bytes> {
    let store = open_folder(ledger.folder());
    let catalogs = wait(store.catalogs_at(&wait(store.newest_manifest())?, ShardId(0)))?;
    Ok(wait(store.topics_shelf(0).read(&catalogs[0], offset, 0))?.remove(0).bytes)
}

fn segments(ledger: &Ledger) -> Vec<(Vec<u8>, PathBuf)> {
    let files = files_under(&ledger.folder().join("topics/records")).into_iter();
    files.map(|file| (std::fs::read(&file).unwrap(), file)).collect()
}

#[test]
fn lent_batches_are_not_copied_and_outlast_their_log_and_belong_to_the_checkpoint() {
    let ledger = Ledger::in_folder(1, 1);
    let logs = [lend(&ledger, "first", 0..13), lend(&ledger, "second", 13..30)];
    let mostly_later = lend(&ledger, "third", 30..60);
    let lent = logs.each_ref().map(|log| std::fs::read(log).unwrap());
    save(&ledger);
    logs.iter().chain([&mostly_later]).for_each(|log| std::fs::remove_file(log).unwrap());

    let mut own = segments(&ledger);
    own.retain(|(bytes, _)| !lent.contains(bytes));
    assert_eq!((own.len(), own[0].0.len() / BATCH_BYTES), (1, 8));
    assert!((0..40).all(|offset| read(&ledger, offset).unwrap() == batch(offset)));
    let store = &ledger.checkpoint_store;
    let manifest = wait(store.newest_manifest()).unwrap();
    let linked = wait(store.linked_segments(&manifest, &mut Default::default())).unwrap();
    let listed = wait(store.segments_of(manifest.segment_epochs())).unwrap();
    assert_eq!((linked.len(), listed.len()), (3, 3));
    linked.iter().for_each(|file| drop(wait(file.read(&store.files())).unwrap()));
}

#[test]
fn a_lender_that_is_gone_or_has_changed_its_length_lends_nothing() {
    let ledger = Ledger::in_folder(1, 1);
    std::fs::remove_file(lend(&ledger, "first", 0..20)).unwrap();
    std::fs::write(lend(&ledger, "second", 20..40), "cut short").unwrap();
    save(&ledger);
    assert_eq!(segments(&ledger).len(), 1);
    assert!((0..40).all(|offset| read(&ledger, offset).unwrap() == batch(offset)));
}

#[test]
fn damage_to_a_lent_batch_is_an_error_that_names_its_segment() {
    let ledger = Ledger::in_folder(1, 1);
    let log = lend(&ledger, "only", 0..40);
    save(&ledger);
    let mut bytes = std::fs::read(&log).unwrap();
    let (_, segment) = segments(&ledger).into_iter().find(|(own, _)| *own == bytes).unwrap();
    bytes[100] ^= 1;
    std::fs::write(&log, bytes).unwrap();
    let error = read(&ledger, 0).unwrap_err();
    let name = segment.file_name().unwrap().to_str().unwrap();
    assert!(error.is_damage() && error.to_string().contains(name), "{error}");
    assert!(read(&ledger, 39).unwrap() == batch(39));
}
