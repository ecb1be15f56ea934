//! What a ledger stores of a version that is written in SQL. No binary holds such versions. A process
//! compiles each when it first meets it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Application;

/// All that it takes to compile one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlSource {
    /// The file's text.
    pub text: String,
    /// Version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lineage: Option<SqlLineage>,
}

/// What a deployed version has from those before it. Ledgers store tables, streams and outputs by their
/// numbers, so these keep theirs wherever the file lists them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlLineage {
    /// This version's number.
    pub version: u32,
    /// A hash of version 1's text.
    pub first_digest: u64,
    /// The names of the previous version's tables and indexes, by number.
    pub tables: Vec<String>,
    /// Likewise for its streams.
    pub streams: Vec<String>,
    /// Likewise for its outputs.
    pub outputs: Vec<String>,
}

/// Compiles a version of the application with this name, or says why it cannot.
pub type SqlCompiler = fn(&str, &SqlSource) -> Result<&'static Arc<Application>, String>;

impl SqlSource {
    /// Whether both come from the same version 1.
    pub fn is_related_to(&self, other: &SqlSource) -> bool {
        self.first_digest() == other.first_digest()
    }

    fn first_digest(&self) -> u64 {
        let deployed = self.lineage.as_ref().map(|lineage| lineage.first_digest);
        deployed.unwrap_or_else(|| xxh3_64(self.text.as_bytes()))
    }
}

impl Application {
    /// Its source, if it is written in SQL. Its ledgers store that.
    pub fn sql(&self) -> Option<&SqlSource> {
        self.sql.as_ref().map(|(source, _)| &**source)
    }

    /// The version that is compiled from `source`, if that is a version of this application.
    pub fn related_sql(&self, source: &SqlSource) -> Option<Result<&Arc<Application>, String>> {
        let (own, compile) = self.sql.as_ref()?;
        own.is_related_to(source).then(|| compile(&self.name, source))
    }

    /// Compiles any SQL, if this application is written in SQL too.
    pub fn compile_other(&self, source: &SqlSource) -> Option<&'static Arc<Application>> {
        self.sql.as_ref().and_then(|(_, compile)| compile(&self.name, source).ok())
    }

    /// The source of the next version, if this one is written in SQL.
    pub fn next_sql(&self, text: &str) -> Option<SqlSource> {
        let lineage = SqlLineage {
            version: self.version + 1,
            first_digest: self.sql()?.first_digest(),
            tables: self.tables.iter().map(|table| table.name().into()).collect(),
            streams: self.streams.iter().map(|stream| stream.name.clone()).collect(),
            outputs: self.outputs.iter().map(|output| output.name.into()).collect(),
        };
        Some(SqlSource { text: text.into(), lineage: Some(lineage) })
    }
}
