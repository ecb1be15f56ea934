//! What a node does ahead of a reconfiguration's switch, so that events do not wait for it then.
//!
//! All of it only saves time. The next replica's start does whatever has not been done, or has failed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Haste, PlacementsChecked};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NodeConfig, SettingsRecord};
use ledgerline_protocol::Epoch;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::log::order::depose_ahead;
use crate::stored_rows::{check_placements, placed_tables};

/// What a node remembers of the checkpoint store during a switch takes one part in so many of its memory.
const MEMORY_PARTS: u64 = 64;
/// A running replica goes by settings that are about this old too.
const SETTINGS_LAST: Duration = Duration::from_secs(2);
const ENROLLING_PATIENCE: Duration = Duration::from_secs(2);

/// What one configuration's watch leaves for the start of the next one's replica.
#[derive(Default)]
pub(crate) struct Switch(Mutex<Groundwork>);

#[derive(Default)]
pub(crate) struct Groundwork {
    /// From the approval on.
    pub haste: Option<Haste>,
    /// The configuration's last checkpoint, once the watch has seen it.
    pub ended_at: Epoch,
    /// Whether this node has told the store that it reads the order log, while it stood by.
    pub has_deposed: bool,
    settings: Option<(SettingsRecord, Instant)>,
}

impl Groundwork {
    /// The ledger's settings, if they were read a moment ago.
    pub fn settings(&self) -> Option<SettingsRecord> {
        let (record, read_at) = self.settings.as_ref()?;
        (read_at.elapsed() < SETTINGS_LAST).then(|| record.clone())
    }
}

pub(crate) fn hasten(store: &CheckpointStore, config: &Config) -> Haste {
    store.hasten((config.memory_bytes() / MEMORY_PARTS) as usize)
}

impl Switch {
    pub fn take(&self) -> Groundwork {
        std::mem::take(&mut self.0.lock())
    }

    pub fn note_end(&self, epoch: Epoch) {
        self.0.lock().ended_at = epoch;
    }

    pub fn hasten(&self, store: &CheckpointStore, config: &Config) {
        self.0.lock().haste = Some(hasten(store, config));
    }

    /// Keeps at hand what the last checkpoint and the next start will ask for.
    pub async fn keep_reading_ahead(&self, next: &Identity, store: &CheckpointStore) -> Infallible {
        let number = next.configuration.number;
        loop {
            let read_at = Instant::now();
            let (settings, ..) =
                tokio::join!(store.settings(), store.identity_in(number), store.verdict(number));
            self.0.lock().settings = settings.ok().flatten().map(|record| (record, read_at));
            sleep(SETTINGS_LAST / 4).await;
        }
    }

    /// Writes what a node must before it first runs an epoch. It is for one that stands by.
    pub async fn enroll(
        &self,
        (own, next): (&NodeConfig, &Identity),
        store: &CheckpointStore,
        config: &Config,
    ) {
        let enroll = async {
            let (build, newest) = (crate::poison::build().await?, store.newest_manifest().await?);
            store.note_build(&own.name, build, newest.epoch()).await?;
            self.0.lock().has_deposed = depose_ahead((own, next), store, config).await?;
            anyhow::Ok(())
        };
        if let Ok(Err(error)) = timeout(ENROLLING_PATIENCE, enroll).await {
            tracing::debug!("this node enrolls only at the switch: {error:#}");
        }
    }
}

/// Tries this build's later versions on the keys that have been stored since it last did. Otherwise their
/// activation would read all that has changed since the process started. `runs` is the running version.
pub(crate) async fn check_placements_ahead(
    (application, runs): (&Arc<Application>, u32),
    store: &CheckpointStore,
) -> Result<()> {
    if placed_tables(application).is_empty() {
        return Ok(());
    }
    let build = crate::poison::build().await?;
    let Some(checked) = store.placements_of(build).await? else { return Ok(()) };
    let versions = application.versions().filter(|version| version.version() >= runs);
    let through =
        check_placements(store, versions.cloned().collect(), Some(checked.through)).await?;
    if through > checked.through {
        store.note_placements(build, PlacementsChecked { through, alone_in: None }).await?;
    }
    Ok(())
}
