//! Folders that are locked, somebody else's, unfinished or corrupt.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ledgerline_api::erased::TableId;
use ledgerline_config::identity::Identity;
use ledgerline_engine::Fetch;
use ledgerline_protocol::{Epoch, ShardId};
use ledgerline_state::{Resources, StateStore, StateStoreError};
use tempfile::{TempDir, tempdir};

use crate::fixture::*;

const NUMBERS: u64 = 4000;
/// At about how many places a manifest is damaged.
pub const STEPS: usize = 40;

fn filled() -> TempDir {
    let folder = tempdir().unwrap();
    let writer = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap().writer();
    (1..=3).for_each(|epoch| write(&writer, epoch, &random_changes(epoch, NUMBERS, 5000)));
    folder
}

fn refusal(folder: &Path, identity: &Identity) -> String {
    let message = open(folder, identity, AMPLE_BYTES).err().expect("a refusal").to_string();
    assert!(message.contains(folder.to_str().unwrap()), "{message}");
    message
}

/// The largest of RocksDB's files whose name holds `part`.
pub fn file_named(folder: &Path, part: &str) -> PathBuf {
    let entries = fs::read_dir(folder.join("tables")).unwrap().flatten();
    let named = entries.filter(|entry| entry.file_name().to_str().unwrap().contains(part));
    named.max_by_key(|entry| entry.metadata().unwrap().len()).unwrap().path()
}

pub fn edit(path: PathBuf, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_folder_in_use_is_refused_until_it_is_closed() {
    let folder = filled();
    let store = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap();
    assert!(refusal(folder.path(), &narrow_identity()).contains("in use by another process"));
    drop(store);
    assert_eq!(open(folder.path(), &narrow_identity(), 0).unwrap().epoch(), Some(Epoch(3)));
}

#[test]
fn a_foreign_folder_is_refused_and_left_alone_even_in_a_cluster() {
    let (folder, ours) = (filled(), in_cluster(narrow_identity()));
    assert!(
        refusal(folder.path(), &Identity { ledger: 8, ..ours.clone() }).contains("another ledger")
    );
    let resources = Resources { memory_bytes: 0, cores: 1 };
    for (shard, name, expected) in [(1, "sample", "another shard"), (0, "other", "`sample`")] {
        let opened =
            StateStore::open(folder.path(), &ours, ShardId(shard), &application(name), resources);
        assert!(opened.err().unwrap().to_string().contains(expected));
    }
    assert_eq!(open(folder.path(), &ours, 0).unwrap().epoch(), Some(Epoch(3)));

    let documents = tempdir().unwrap();
    fs::write(documents.path().join("thesis.txt"), "").unwrap();
    assert!(refusal(documents.path(), &ours).contains("thesis.txt"));
    assert_eq!(fs::read_dir(documents.path()).unwrap().count(), 1);
}

#[test]
fn a_corrupt_folder_is_refused_when_embedded_and_set_aside_in_a_cluster() {
    let damages: [fn(&Path); 7] = [
        |folder| fs::remove_file(folder.join("label")).unwrap(),
        |folder| edit(folder.join("label"), |bytes| bytes[20] ^= 1),
        |folder| fs::remove_dir_all(folder.join("tables")).unwrap(),
        |folder| fs::remove_file(file_named(folder, "CURRENT")).unwrap(),
        |folder| fs::remove_file(file_named(folder, ".sst")).unwrap(),
        |folder| edit(file_named(folder, ".sst"), |bytes| bytes.truncate(100)),
        |folder| edit(file_named(folder, "MANIFEST"), |bytes| bytes.truncate(bytes.len() * 2 / 3)),
    ];
    for damage in damages {
        let folder = filled();
        damage(folder.path());
        let message = refusal(folder.path(), &narrow_identity());
        assert!(message.contains("are corrupt"), "{message}");
        let store = open(folder.path(), &in_cluster(narrow_identity()), AMPLE_BYTES).unwrap();
        assert!(is_blank(&store));
        assert!(fs::read_dir(folder.path().join("set-aside")).unwrap().count() > 0);
    }
}

#[test]
fn a_flipped_bit_in_a_row_fails_fetches_and_is_remembered_at_the_next_start() {
    let folder = filled();
    edit(file_named(folder.path(), ".sst"), |bytes| bytes[5000] ^= 1);
    let store = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap();
    let fetched = store.fetch(&Fetch::of(all_keys(NUMBERS).iter().map(Vec::as_slice)));
    assert!(matches!(fetched, Err(StateStoreError::Corrupt { .. })));
    drop(store);
    assert!(refusal(folder.path(), &narrow_identity()).contains("checksum"));
    assert_eq!(open(folder.path(), &in_cluster(narrow_identity()), 0).unwrap().epoch(), None);
}

#[test]
fn a_flipped_bit_that_only_a_compaction_reads_is_found() {
    let folder = filled();
    edit(file_named(folder.path(), ".sst"), |bytes| bytes[5000] ^= 1);
    // Without a commit or a fetch, nothing else reads the rows.
    let writer = open(folder.path(), &narrow_identity(), 0).unwrap().writer();
    let deadline = Instant::now() + Duration::from_secs(60);
    let failure = (4..).find_map(|seed| {
        assert!(Instant::now() < deadline, "the corruption went unnoticed");
        let changes = random_changes(seed, NUMBERS, 5000);
        (0..TABLES).find_map(|table| {
            writer.change(TableId(table), || rows(&changes).filter(|row| row.0[0] == table)).err()
        })
    });
    assert!(matches!(failure, Some(StateStoreError::Corrupt { .. })), "{failure:?}");
    drop(writer);
    assert!(refusal(folder.path(), &narrow_identity()).contains("checksum"));
}

#[test]
fn rows_of_an_unfinished_first_restore_are_gone_at_the_next_start() {
    let folder = tempdir().unwrap();
    let writer = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap().writer();
    let changes = Changes::from([(key(0, 1), Some(vec![1]))]);
    writer.change(TableId(0), || rows(&changes)).unwrap();
    drop(writer);
    let store = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap();
    assert!(is_blank(&store));
}

/// RocksDB takes a manifest that is cut short, or has a garbled length, for an unfinished write, and
/// opens as it was earlier.
#[test]
fn no_damage_to_the_manifest_passes_older_rows_for_the_labelled_ones() {
    // A first restore overlaps no rows, and neither does a checkpoint that only adds later keys.
    let added =
        |number| (0..TABLES).map(move |table| (key_in_slot(table, 0, number), Some(vec![1])));
    for (checkpoints, is_reopened) in [(1, false), (1, true), (3, false)] {
        let (folder, identity, mut model) = (tempdir().unwrap(), narrow_identity(), Model::new());
        let writer = open(folder.path(), &identity, 0).unwrap().writer();
        for epoch in 1..=checkpoints {
            write(&writer, epoch, &added(epoch).collect());
            apply(&mut model, &added(epoch).collect());
        }
        drop(writer);
        if is_reopened {
            open(folder.path(), &identity, 0).unwrap();
        }
        let manifest_bytes = fs::metadata(file_named(folder.path(), "MANIFEST")).unwrap().len();
        let damages: [fn(&mut Vec<u8>, usize); 2] = [Vec::truncate, |bytes, at| bytes[at] ^= 0x40];
        for at in (0..manifest_bytes as usize).step_by(manifest_bytes as usize / STEPS) {
            for damage in damages {
                let copy = copy_of(folder.path());
                edit(file_named(copy.path(), "MANIFEST"), |bytes| damage(bytes, at));
                match open(copy.path(), &identity, 0) {
                    Ok(store) => _ = check(&store, &model, &Vec::from_iter(model.keys().cloned())),
                    Err(error) => {
                        assert!(matches!(error, StateStoreError::Corrupt { .. }), "{error}")
                    }
                }
            }
        }
    }
}

#[test]
fn a_manifest_with_a_record_of_any_other_type_is_refused_and_hangs_nothing() {
    let folder = filled();
    for kind in [5, 8, 9, 11, 128, 131, 255] {
        let copy = copy_of(folder.path());
        edit(file_named(copy.path(), "MANIFEST"), |bytes| {
            // A record's header ends in its length and its type. This is the second record's.
            let second = 7 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]]));
            bytes[second + 6] = kind;
        });
        let (sender, refused) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(refusal(copy.path(), &narrow_identity())));
        assert!(refused.recv_timeout(Duration::from_secs(60)).unwrap().contains("are corrupt"));
    }
}

pub fn copy_of(folder: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    fs::copy(folder.join("label"), copy.path().join("label")).unwrap();
    fs::create_dir(copy.path().join("tables")).unwrap();
    for file in fs::read_dir(folder.join("tables")).unwrap().flatten() {
        fs::copy(file.path(), copy.path().join("tables").join(file.file_name())).unwrap();
    }
    copy
}

#[test]
fn tables_in_another_format_are_never_read_and_are_discarded_only_by_their_own_ledger() {
    for format in [2, 5] {
        let folder = filled();
        let label = folder.path().join("label");
        let own = fs::read_to_string(&label).unwrap();
        let (owner, _) = own.split_once(r#""mark":"#).unwrap();
        let owner = owner.replace(r#""format":3"#, &format!(r#""format":{format}"#));
        assert!(!own.starts_with(&owner));
        let json = format!(r#"{owner}"mark":"of another shape"}}"#);
        let other = format!("{json}\n{:016x}\n", xxhash_rust::xxh3::xxh3_64(json.as_bytes()));
        fs::write(&label, &other).unwrap();
        refusal(folder.path(), &Identity { ledger: 8, ..narrow_identity() });
        assert_eq!(fs::read_to_string(&label).unwrap(), other);

        let table_file = file_named(folder.path(), ".sst");
        assert_eq!(open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap().epoch(), None);
        assert!(!table_file.exists());
    }
}
