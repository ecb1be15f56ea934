//! Fuzzing of the decoders behind the checksums: files are changed, and then sealed again.

use std::fs;
use std::path::Path;

use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::Result;
use ledgerline_protocol::ShardId;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value, json};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ledger::*;

const INDEX_ENTRY_BYTES: usize = 20;
const MAGIC_BYTES: usize = 8;

type Edits = Vec<(Index, u8)>;

fn edits() -> impl Strategy<Value = Edits> {
    let byte = prop_oneof![any::<u8>(), select(vec![0, 1, 0x7f, 0x80, 0xff])];
    prop::collection::vec((any::<Index>(), byte), 1..4)
}

fn garble(bytes: &mut [u8], edits: &Edits) {
    edits.iter().for_each(|(at, byte)| *at.get_mut(bytes) = *byte);
}

/// The JSON pointer of everything in `value` that `wanted` picks.
fn find(value: &Value, at: String, wanted: fn(&Value) -> bool) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(members) => members.iter().map(|(name, it)| (name.clone(), it)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().map(|(n, it)| (n.to_string(), it)).collect()
        }
        _ => Vec::new(),
    };
    let within =
        children.into_iter().flat_map(|(name, it)| find(it, format!("{at}/{name}"), wanted));
    wanted(value).then(|| at.clone()).into_iter().chain(within).collect()
}

/// Changes one of the things that `wanted` picks among all documents, and then uses the checkpoint
/// store.
fn forge_and_use(which: Index, wanted: fn(&Value) -> bool, change: impl FnOnce(&mut Value, &Path)) {
    let mut ledger = Ledger::in_folder(1, 1);
    ledger.run(2);
    let mut places = Vec::new();
    for file in files_under(ledger.folder()) {
        if let Ok(document) = serde_json::from_slice::<Value>(&fs::read(&file).unwrap()) {
            let found = find(&document["content"], "/content".into(), wanted);
            places.extend(found.into_iter().map(|at| (file.clone(), document.clone(), at)));
        }
    }
    let (file, mut document, at) = which.get(&places).clone();
    change(document.pointer_mut(&at).unwrap(), ledger.folder());
    let (content, version) = (document["content"].to_string(), document["version"].as_u64());
    document["checksum"] = json!(xxh3_64_with_seed(content.as_bytes(), version.unwrap() - 2));
    fs::write(file, document.to_string()).unwrap();

    for outcome in [read_rows(&ledger), read_results(&ledger), compact_and_collect(&ledger)] {
        let error = outcome.err().map(|error| error.to_string()).unwrap_or_default();
        assert!(!error.contains("it fails its checksum"), "the forgery was not sealed: {error}");
    }
}

fn read_rows(ledger: &Ledger) -> Result<()> {
    wait(ledger.checkpoint_store.identity())?;
    for &epoch in ledger.history.keys() {
        for piece in &ledger.plan(0..SLOTS, None, epoch)?.pieces {
            let mut rows = ledger.checkpoint_store.read(piece);
            while rows.next_row()?.is_some() {}
        }
    }
    Ok(())
}

fn read_results(ledger: &Ledger) -> Result<()> {
    let read = |count| wait(ledger.checkpoint_store.results_from(PARTITION, count)).map(drop);
    (0..ledger.result_count()).step_by(RESULTS_PER_CHECKPOINT as usize).try_for_each(read)
}

fn compact_and_collect(ledger: &Ledger) -> Result<()> {
    wait(ledger.checkpoint_store.collect_garbage(ShardId(0), IMPATIENT)).map(drop)
}

proptest! {
    #[test]
    fn no_number_in_a_document_panics(
        which: Index,
        number in prop_oneof![0..40u64, select(vec![255, 4096, 65_535, (1 << 32) - 1, 1 << 62, u64::MAX])],
    ) {
        forge_and_use(which, Value::is_number, |value, _| *value = json!(number));
    }

    #[test]
    fn no_missing_or_repeated_item_in_a_document_panics(which: Index, copies in select(vec![0, 2])) {
        forge_and_use(which, Value::is_array, |value, _| {
            *value = Value::Array(vec![value.as_array().unwrap().clone(); copies].concat());
        });
    }

    #[test]
    fn no_block_or_index_of_a_row_file_panics(which: Index, in_index: bool, edits in edits()) {
        forge_and_use(which, |it| it["blocks"] == 1, |row_file, folder| {
            let path = folder.join(row_file["path"].as_str().unwrap());
            let mut bytes = fs::read(&path).unwrap();
            let block_bytes = bytes.len() - INDEX_ENTRY_BYTES - MAGIC_BYTES;
            let (block, index) = bytes.split_at_mut(block_bytes);
            garble(if in_index { &mut index[..12] } else { block }, &edits);
            index[12..20].copy_from_slice(&xxh3_64(block).to_le_bytes());
            row_file["index_checksum"] = json!(xxh3_64(index));
            fs::write(path, bytes).unwrap();
        });
    }

    #[test]
    fn no_segment_of_results_panics(which: Index, compressed: bool, edits in edits()) {
        forge_and_use(which, |it| it["raw_bytes"].is_number(), |segment, folder| {
            let path = folder.join(segment["path"].as_str().unwrap());
            let mut stored = fs::read(&path).unwrap();
            if compressed {
                garble(&mut stored, &edits);
            } else {
                let raw_bytes = segment["raw_bytes"].as_u64().unwrap() as usize;
                let mut raw = zstd::bulk::decompress(&stored, raw_bytes).unwrap();
                garble(&mut raw, &edits);
                stored = zstd::bulk::compress(&raw, 1).unwrap();
            }
            segment["range"]["end"] = json!(stored.len());
            segment["checksum"] = json!(xxh3_64(&stored));
            fs::write(path, stored).unwrap();
        });
    }
}
