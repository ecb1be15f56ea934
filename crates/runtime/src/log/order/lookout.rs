//! Watching the checkpoint store for a halt and for new documents, with one node doing it for all.
//!
//! A node looks for itself, unless a node with a lower id, which is known to share its store, has just
//! *vouched* that it sees no halt. So whatever befalls that lookout or the mesh, a halt stops every node
//! within seconds: silence has each look again. Only a node that has looked itself vouches.

use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, Survey, patience_of};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::store_copies::Sharers;
use crate::log::cluster::Setup;

const TICK: Duration = Duration::from_millis(250);
const HALT_POLL: Duration = Duration::from_secs(1);
/// For so long after it has asked the store does a node vouch that there is no halt.
const LOOK_LASTS: Duration = Duration::from_millis(1_750);
/// For so long after it has come does another node's word count. Notices come twice a second.
const WORD_LASTS: Duration = Duration::from_millis(1_250);
/// A dispute follows a halt. So a node that has looked without a break lists the disputes only this often.
const DISPUTE_POLL: Duration = Duration::from_secs(60);
/// Time for the mesh to carry a node's last notice.
const LAST_NOTICE: Duration = Duration::from_millis(50);

struct Lookout<'a> {
    setup: &'a Setup,
    sharers: watch::Receiver<Sharers>,
    /// When this node last asked the store, and found no halt.
    clear_at: Mutex<Option<Instant>>,
    survey: Mutex<Survey>,
}

/// Fails soon after any node has halted the ledger, and never ends otherwise.
pub(super) async fn keep(setup: &Setup, sharers: watch::Receiver<Sharers>) -> Result<()> {
    let lookout = Lookout { setup, sharers, clear_at: Mutex::default(), survey: Mutex::default() };
    tokio::select! {
        biased;
        halted = lookout.until_halted() => {
            setup.bulletins.amend(|notice| notice.sighting = None);
            setup.bulletins.send_notice();
            sleep(LAST_NOTICE).await;
            halted
        }
        // A replay has no notices, and few nodes.
        () = async { tokio::join!(lookout.survey(), lookout.report()).0 }, if !setup.only_replays => Ok(()),
    }
}

impl Lookout<'_> {
    fn store(&self) -> &CheckpointStore {
        &self.setup.checkpoint_store
    }

    /// What a lookout before this node has seen, if one vouches just now.
    fn vouched(&self) -> Option<u64> {
        let (bulletins, sharers) = (&self.setup.bulletins, self.sharers.borrow());
        let notices = bulletins.notices().into_iter();
        let mut trusted = notices.filter(|(node, (at, notice))| {
            *node < bulletins.own
                && at.elapsed() < WORD_LASTS
                && sharers.get(node) == Some(&notice.token)
        });
        trusted.find_map(|(_, (_, notice))| notice.sighting)
    }

    fn is_clear(&self) -> bool {
        self.clear_at.lock().is_some_and(|at| at.elapsed() < LOOK_LASTS)
    }

    async fn until_halted(&self) -> Result<()> {
        let (mut asked_at, mut listed_at) = (Instant::now(), Instant::now());
        loop {
            sleep(HALT_POLL.saturating_sub(asked_at.elapsed())).await;
            while self.vouched().is_some() {
                sleep(TICK).await;
            }
            asked_at = Instant::now();
            let looked = if self.is_clear() && listed_at.elapsed() < DISPUTE_POLL {
                self.store().check_no_halt_marker().await
            } else {
                listed_at = asked_at;
                self.store().check_not_halted().await
            };
            *self.clear_at.lock() = looked.is_ok().then_some(asked_at);
            match looked {
                Err(halted) if !halted.is_retryable() => return Err(halted.into()),
                _ => {}
            }
        }
    }

    /// Surveys the store while no node before this one does, and none of them has stepped in.
    async fn survey(&self) {
        let Setup { identity, bulletins, .. } = self.setup;
        let rank = identity.layout.all_nodes().filter(|&node| node < bulletins.own).count();
        let mut vouched_at = Instant::now();
        loop {
            sleep(TICK).await;
            if self.vouched().is_some() {
                vouched_at = Instant::now();
            } else if self.is_clear() && vouched_at.elapsed() >= patience_of(rank) {
                let mut survey = self.survey.lock().clone();
                if let Err(error) = survey.refresh(self.store()).await {
                    tracing::debug!(%error, "cannot survey the checkpoint store");
                    sleep(HALT_POLL).await;
                }
                *self.survey.lock() = survey;
            }
        }
    }

    /// Passes the sighting on to this node's tasks, and its own one to its peers.
    async fn report(&self) {
        let _unwatched = Unwatched(self.store());
        loop {
            let vouched = self.vouched();
            let own =
                self.survey.lock().sighting().filter(|_| vouched.is_none() && self.is_clear());
            self.setup.bulletins.amend(|notice| notice.sighting = own);
            self.store().note_sighting(vouched.or(own));
            sleep(TICK).await;
        }
    }
}

/// Some of the store's pollers outlast a replica, and must not rely on its last sighting.
struct Unwatched<'a>(&'a CheckpointStore);

impl Drop for Unwatched<'_> {
    fn drop(&mut self) {
        self.0.note_sighting(None);
    }
}
