//! Keeping a backup's epochs from running ahead of a change of logic.
//!
//! A restore runs one build, which may be unable to replay the epochs before such a change. So the
//! *handover*, the checkpoint from which the new logic started, is copied before any epoch that it ran.

use std::time::Duration;

use anyhow::Result;
use ledgerline_protocol::Claim;
use tokio::time::timeout;

use super::Session;

/// A build that was checked against its predecessor can almost always replay that one's epochs. So an
/// ordinary deploy adds no more than this to the lag, however large the checkpoint is.
const ORDINARY_PATIENCE: Duration = Duration::from_secs(2);

/// What may change the results of events. Both parts only rise.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Logic {
    /// The highest bid of a build.
    pub claim: Claim,
    /// How often an operator has accepted changed results.
    pub waivers: u64,
}

impl Logic {
    pub fn raised_to(self, other: Logic) -> Logic {
        Logic { claim: self.claim.max(other.claim), waivers: self.waivers.max(other.waivers) }
    }
}

impl Session {
    /// Waits until the backup has the checkpoint at which the logic changed. The ledger has marked
    /// that before it logged anything under the new logic.
    pub(super) async fn await_handover(&self, before: Logic, after: Logic) -> Result<()> {
        let store = &self.follower.store;
        let newest = store.read(|store| store.handovers()).await?.pop();
        let Some(handover) = newest.filter(|&epoch| epoch >= self.start.epoch()) else {
            return Ok(());
        };
        let builds = store.read(|store| store.known_builds()).await?;
        self.awaited_handover.send_replace(handover);
        let mut reach = self.reach.subscribe();
        let copied =
            reach.wait_for(|reach| reach.point.is_some_and(|point| point.epoch >= handover));
        if after.waivers > before.waivers || builds.may_differ(after.claim.build) {
            copied.await?;
        } else {
            _ = timeout(ORDINARY_PATIENCE, copied).await;
        }
        Ok(())
    }
}
