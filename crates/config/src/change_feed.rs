//! `[change_feed]`: the tables whose changes are published.

use anyhow::{Result, bail};
use ledgerline_api::Application;
use ledgerline_protocol::Layout;
use serde::{Deserialize, Serialize};

use crate::check::{Mistake, require};

const USUAL_PARTITIONS: u32 = 8;

/// The change feed. After a change, run `layout apply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFeedConfig {
    /// The tables whose changes are published, each to the topic `TABLE.changes`.
    pub tables: Vec<String>,
    /// Wraps each key and value in its schema, as Kafka Connect's JSON converter expects. By default it is off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schemas: Option<bool>,
    /// How many partitions a table's topic gets when it is first turned on, by default 8.
    pub partitions: Option<u32>,
}

impl ChangeFeedConfig {
    /// A feed of these tables, with the default settings.
    pub fn of(tables: Vec<String>) -> Self {
        Self { tables, ..Self::default() }
    }

    /// Refuses a table that this version of the application lacks.
    pub fn check_tables(&self, application: &Application) -> Result<()> {
        let Some(name) = self.tables.iter().find(|it| application.table_named(it).is_none()) else {
            return Ok(());
        };
        let known = Vec::from_iter(application.primary_tables().map(|it| it.name())).join(", ");
        bail!(
            "the change feed names the table `{name}`, but version {} of `{}` has only {known}; \
             correct `tables` under [change_feed], or `--change-feed`",
            application.version(),
            application.name()
        )
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn check(&self) -> Result<(), Mistake> {
        let is_in_range = self.partitions.is_none_or(|it| (1..=4096).contains(&it));
        require(is_in_range, "partitions", 0, || "give 1 to 4096".into())
    }

    pub(crate) fn add_to(&self, layout: Layout, application: &Application) -> Layout {
        let tables = self.tables.iter().filter_map(|name| application.table_named(name));
        let partitions = self.partitions.unwrap_or(USUAL_PARTITIONS);
        layout.with_change_feed((application, tables), partitions, self.schemas == Some(true))
    }
}
