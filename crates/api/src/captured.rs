//! What a [`Harness`](crate::Harness) keeps in place of publishing it.

use serde_json::Value;

use crate::Record;
use crate::erased::{Emit, TableSchema, table_of};

/// A record that a transaction has emitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Emitted {
    /// Its key.
    pub key: String,
    /// Its value, as a consumer gets it.
    pub value: Vec<u8>,
    /// Each header's name and value.
    pub headers: Vec<(String, Vec<u8>)>,
}

impl Emitted {
    /// Its value, parsed. This panics unless that is JSON.
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.value).expect("the record is JSON")
    }
}

/// What one transaction, or an expiry, did to one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change<K, R> {
    /// The row's key.
    pub key: K,
    /// `None` if the row was inserted.
    pub before: Option<R>,
    /// `None` if the row was deleted, or expired.
    pub after: Option<R>,
}

#[derive(Default)]
pub(crate) struct Captured {
    emitted: Vec<(usize, Emitted)>,
    changes: Vec<Change<Vec<u8>, Vec<u8>>>,
}

impl Captured {
    /// Takes an outcome's records.
    pub fn note_emitted(&mut self, mut emitted: &[u8]) {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        while let Some(emit) = Emit::take(&mut emitted) {
            let headers = emit.headers().map(|(name, value)| (text(name), value.into())).collect();
            let record = Emitted { key: text(emit.key), value: emit.value.into(), headers };
            self.emitted.push((emit.output.into(), record));
        }
    }

    pub fn note_write(&mut self, key: &[u8], before: Option<&Vec<u8>>, after: Option<&Vec<u8>>) {
        if before != after {
            let (before, after) = (before.cloned(), after.cloned());
            self.changes.push(Change { key: key.into(), before, after });
        }
    }

    pub fn take_emitted(&mut self, output: usize) -> Vec<Emitted> {
        self.emitted.extract_if(.., |it| it.0 == output).map(|it| it.1).collect()
    }

    pub fn take_changes<K: Record, R: Record>(&mut self, table: &TableSchema) -> Vec<Change<K, R>> {
        let row = |row: Vec<u8>| table.read_as::<K, R>(&row).expect("the row's type can read it");
        let own = self.changes.extract_if(.., |it| table_of(&it.key) == table.id());
        own.map(|Change { key, before, after }| Change {
            key: table.read_key(&key).expect("the key's type can read it"),
            before: before.map(row),
            after: after.map(row),
        })
        .collect()
    }
}
