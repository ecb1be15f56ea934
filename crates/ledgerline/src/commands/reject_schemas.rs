//! `reject-schemas`: ends the wait for schema ids that the registry will not have.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, UnknownSchemas};
use ledgerline_config::Config;

/// Long enough to pass a backlog. The registry may give the ids out later.
const LASTS: Duration = Duration::from_secs(3600);

/// The arguments of `reject-schemas`.
#[derive(Debug, clap::Args)]
pub struct RejectSchemas {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// One id, or the first and the last of many. Those that the registry has are still used.
    #[arg(long, value_name = "ID[-LAST]", value_parser = parse_ids)]
    ids: RangeInclusive<u32>,
}

impl RejectSchemas {
    pub(super) async fn run(self) -> Result<()> {
        let store = CheckpointStore::open(&Config::load(&self.config)?.checkpoints)?;
        store.current_identity().await?;
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let unknown = UnknownSchemas {
            ids: *self.ids.start()..self.ids.end().saturating_add(1),
            until_ms: (now + LASTS).as_millis().try_into()?,
        };
        store.add_unknown_schemas(unknown, now.as_millis().try_into()?).await?;
        println!(
            "For the next hour, an event with such a schema id is rejected as `malformed` if the \
             registry says that it has no such schema."
        );
        Ok(())
    }
}

fn parse_ids(text: &str) -> Result<RangeInclusive<u32>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let ids = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
    ids.filter(|ids| !ids.is_empty()).ok_or("write an id, such as 312, or a range, such as 300-400")
}
