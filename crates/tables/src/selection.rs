//! Which tables an export has, and in which form.

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::TableSchema;

use super::Format;

/// What to export. A [`Format`] converts into the selection of every table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Selection {
    /// The form of the table files.
    pub format: Format,
    /// The names of the tables. If there are none, all tables are exported.
    pub tables: Vec<String>,
}

impl From<Format> for Selection {
    fn from(format: Format) -> Selection {
        Selection { format, tables: Vec::new() }
    }
}

impl Selection {
    /// Fails if it names anything but tables of this version of the application.
    pub fn check(&self, application: &Application) -> Result<()> {
        let known = Vec::from_iter(application.primary_tables().map(TableSchema::name));
        for name in &self.tables {
            let all = known.join(", ");
            ensure!(
                known.contains(&name.as_str()),
                "the ledger has no table `{name}`. It has {all}"
            );
        }
        Ok(())
    }

    pub(super) fn left_out(&self, application: &Application) -> Vec<String> {
        let names = application.primary_tables().map(TableSchema::name);
        names.filter(|name| !self.includes(name)).map(String::from).collect()
    }

    pub(super) fn includes(&self, table: &str) -> bool {
        self.tables.is_empty() || self.tables.iter().any(|name| name == table)
    }
}
