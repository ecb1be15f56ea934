//! The defaults with which each version reads rows that lack columns, in `forms/VERSION.defaults.json`.
//!
//! If one is lost, the next node to start records its own.

use std::collections::BTreeMap;

use ledgerline_api::Application;
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, SampleBytes, document};

/// By the table's name. `None` if no row of the table can lack a column.
pub type Defaults = BTreeMap<String, Option<CutRow>>;

/// A row that a table has held, and what the version reads if it is cut short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutRow {
    /// Its stored key.
    pub key: SampleBytes,
    /// Its stored columns.
    pub row: SampleBytes,
    /// See [`readings_when_cut`](ledgerline_api::erased::TableSchema::readings_when_cut).
    pub readings: Vec<Option<u64>>,
}

fn path(version: &Application) -> String {
    format!("forms/{}.defaults.json", version.version())
}

impl CheckpointStore {
    /// What was last noted for this version.
    pub async fn defaults_of(&self, version: &Application) -> Result<Defaults> {
        Ok(self.objects.find_whole(&path(version)).await?.unwrap_or_default())
    }

    /// Replaces a version's defaults.
    pub async fn note_defaults(&self, version: &Application, defaults: &Defaults) -> Result<()> {
        self.objects.put(&path(version), document::encode(defaults)).await
    }
}
