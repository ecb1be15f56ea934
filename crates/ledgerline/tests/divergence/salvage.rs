//! A running ledger mends its checkpoint store from a table whose rows are too large to be resident.

use std::fs;

use ledgerline::{Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::Mark;
use crate::replay::{Embedded, value_in, wait_until};

pub(crate) const NOTES: Table<u32, Note> = Table::new("notes", &["id"]);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Note {
    steps: u32,
    text: String,
}

/// Takes some notes a step further, and gives the steps that they have in all.
#[derive(Deserialize)]
pub(crate) struct Append {
    ids: Vec<u32>,
}

impl Event for Append {
    type Output = Mark;

    fn declare(&self, keys: &mut Keys) {
        self.ids.iter().for_each(|id| _ = keys.read_write(NOTES, id));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Mark, Rejection> {
        let mut value = 0;
        for id in &self.ids {
            let steps = transaction.get_or_default(NOTES, id).steps + 1;
            transaction.put(NOTES, id, &Note { steps, text: "x".repeat(2000) });
            value += steps;
        }
        Ok(Mark { value })
    }
}

fn append(site: &Embedded, ids: impl IntoIterator<Item = u32>) -> u64 {
    let event = json!({"ids": Vec::from_iter(ids)}).to_string();
    value_in(&site.post("/v1/streams/appends/events", event))
}

pub fn a_table_in_rocksdb_is_written_back_to_a_store_that_has_lost_it() {
    let mut site = Embedded::new();
    assert_eq!(append(&site, 0..50), 50);
    site.checkpoint();
    // A table that is restored with such rows begins in RocksDB.
    site.kill();
    fs::remove_dir_all(site.path("ledger/store")).unwrap();
    site.restart().unwrap();
    let store = site.path("ledger/checkpoints");
    let files = |folder: &str| {
        let entries = fs::read_dir(store.join(folder)).into_iter().flatten().flatten();
        Vec::from_iter(entries.map(|it| it.path()))
    };
    let mut lost = files("data/0000-4096");
    lost.retain(|file| file.extension().is_some_and(|it| it == "rows"));
    lost.iter().for_each(|file| fs::remove_file(file).unwrap());

    let mut steps = 50;
    wait_until("the store is mended", || {
        append(&site, [steps % 5]);
        steps += 1;
        site.checkpoint();
        fs::read_to_string(site.path("log"))
            .unwrap()
            .contains("the checkpoint store is whole again")
    });
    site.kill();
    fs::remove_dir_all(site.path("ledger/store")).unwrap();
    site.restart().unwrap();
    assert_eq!(append(&site, 0..50), u64::from(steps) + 50);
}
