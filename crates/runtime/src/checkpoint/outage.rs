//! Deciding when a part stops waiting in memory for the checkpoint store, and is set aside on disk.
//!
//! Its rows then enter the state store unconfirmed, so a restart must fetch all tables again. That
//! is only worth it if the store is down and the engine is short of memory.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_checkpoints::topics::Catalog;
use ledgerline_checkpoints::{CheckpointStore, SortedPart};
use ledgerline_engine::SetAside;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const LOOK_AGAIN: Duration = Duration::from_millis(250);
/// A store that leaves a small request unanswered for this long counts as down.
const SILENCE: Duration = Duration::from_secs(2);
const TRY_DISK_AGAIN: Duration = Duration::from_secs(2);

pub(super) struct Outage {
    pub dir: PathBuf,
    /// The topics' catalogs as of the last part. They are unknown if that checkpoint is no longer kept.
    pub catalogs: Option<Vec<Catalog>>,
    pub wishes: watch::Receiver<SetAside>,
}

impl Outage {
    /// Returns the part once it is set aside, which may be never. It may be cancelled.
    pub async fn set_aside(
        &mut self,
        store: &CheckpointStore,
        part: &SortedPart,
        slots: Range<u16>,
    ) -> SortedPart {
        let is_wanted = self.wishes.wait_for(|wish| wish.up_to >= part.epoch).await.is_ok();
        let catalogs = if part.topics.is_some() { self.catalogs.clone() } else { Some(Vec::new()) };
        let Some(catalogs) = catalogs.filter(|_| is_wanted) else {
            return std::future::pending().await;
        };
        while !self.is_known() && !is_down(store).await {
            sleep(LOOK_AGAIN).await;
        }
        loop {
            match store.set_aside(part, slots.clone(), catalogs.clone(), self.dir.clone()).await {
                Ok(part) => return part,
                Err(error) => tracing::warn!("{error}"),
            }
            sleep(TRY_DISK_AGAIN).await;
        }
    }

    fn is_known(&self) -> bool {
        self.wishes.borrow().outage_is_known
    }
}

async fn is_down(store: &CheckpointStore) -> bool {
    store.upload_failure().is_some()
        || timeout(SILENCE, store.check_not_halted())
            .await
            .map_or(true, |answer| answer.is_err_and(|error| error.is_retryable()))
}
