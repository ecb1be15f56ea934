//! What comes before a replica: checking that this build may run, restoring the tables, and reading
//! what else the ledger has recorded.
//!
//! That takes about a hundred requests to the checkpoint store. A process that starts makes them in
//! turn, so that a build which is refused has changed nothing. In a reconfiguration every event waits
//! for them, and the change cannot be taken back. So the nodes make them side by side, for the
//! checkpoint that they have seen end the configuration, and begin again if they restore another.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use futures::FutureExt;
use ledgerline_api::Application;
use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, Manifest, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Budget, SettingsRecord};
use ledgerline_protocol::{Epoch, NodeId};
use ledgerline_state::StateStore;
use ledgerline_support::Inputs;
use tokio::task::spawn_blocking;

use super::start::Role;
use super::warm_up::warm_up_or_start_over;
use super::{Ledger, Node, array_keys, upgrade};
use crate::driver::Driver;
use crate::poison::Sentry;
use crate::settings::SettingsWatch;
use crate::status::Phase;
use crate::stored_rows::placed_tables;
use crate::switch::{Groundwork, hasten};
use crate::{checkpoint, defaults};

/// Why a node starts a replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// It is the process's first, or the state store has been opened again.
    ColdStart,
    StateSync,
    /// The last one had caught up, and its configuration has ended.
    Reconfiguration,
    /// It has stood by for the configuration that has now begun.
    Joining,
}

impl Occasion {
    /// Whether every event waits for this start.
    pub fn is_switch(self) -> bool {
        matches!(self, Occasion::Reconfiguration | Occasion::Joining)
    }

    /// Does two steps of a start, in this order unless events wait for them.
    ///
    /// They are boxed, as each nesting would treble their size, until that outgrew a thread's stack.
    pub fn both<A, B>(
        self,
        first: impl Future<Output = Result<A>>,
        second: impl Future<Output = Result<B>>,
    ) -> impl Future<Output = Result<(A, B)>> {
        let (first, second) = (Box::pin(first), Box::pin(second));
        async move {
            match self.is_switch() {
                true => tokio::try_join!(first, second),
                false => Ok((first.await?, second.await?)),
            }
        }
    }
}

/// Where a node is to start a replica.
pub(super) struct Outset {
    pub occasion: Occasion,
    /// The newest checkpoint, as far as the node has seen.
    pub newest: Manifest,
    pub groundwork: Groundwork,
}

type Prepared = ((Driver, Inputs, Arc<Sentry>), Arc<StateStore>, SettingsRecord);

impl Node {
    /// It is `None` if the node must look again at what it is to run.
    pub(super) async fn prepare_replica(
        &self,
        ledger: &Ledger,
        (identity, id): (&Identity, NodeId),
        Outset { occasion, newest, groundwork }: Outset,
        watch: &SettingsWatch<'_>,
    ) -> Result<Option<Prepared>> {
        let (store, configuration) = (&ledger.checkpoint_store, identity.configuration.number);
        let application = identity.version_in(&self.application)?;
        self.gateway.note_version(application);
        self.gateway.close(Phase::Restoring);
        let _haste = occasion.is_switch().then(|| hasten(store, &self.config));
        let has_deposed = occasion == Occasion::Reconfiguration
            || occasion == Occasion::Joining && groundwork.has_deposed;
        let settings_at_hand = groundwork.settings();
        drop(groundwork);
        let check = self.check_build((identity, application), id, occasion, store).boxed();
        let (check, settings) = match occasion.is_switch() {
            true => (check, watch.at_a_switch(settings_at_hand).await?),
            false => {
                // In a reconfiguration its deposition stands, as it is back at once.
                self.stand_down(ledger).await;
                (futures::future::ok(check.await?).boxed(), self.join_settings(watch).await?)
            }
        };
        // Nobody is going to make room in a command's temporary folder.
        if self.only_replays {
            let state_store = ledger.state_stores.of(identity, id.shard).await?;
            let room = checkpoint::Room::whole(self.own.dir.clone());
            Box::pin(checkpoint::restore_within(&state_store, store, configuration, room)).await?;
        }
        if occasion == Occasion::ColdStart {
            warm_up_or_start_over(ledger, &self.config, identity, id).await?;
        }
        let budget = Budget::new(self.config.memory_bytes(), application, &identity.layout)
            .scaled_down(self.config.tuning.scaled_down);
        let (key_bytes, result_bytes) = budget.spare_bytes();
        store.keep_spares(key_bytes, result_bytes);
        let state_store = ledger.state_stores.of(identity, id.shard).await?;
        let role = Role {
            identity,
            id,
            application,
            state_store,
            settings: &settings,
            budget,
            occasion,
            has_deposed,
        };
        let place = (&identity.layout, id.shard);
        let restore = checkpoint::restore_with_keys(&role.state_store, store, configuration, place);
        let restore = Box::pin(restore);
        let (has_right_widths, restored, links) = match occasion.is_switch() {
            true => {
                // A new version is tried on every shard's keys.
                let slots = match placed_tables(&self.application).is_empty() {
                    true => role.state_store.slots(),
                    false => 0..SLOTS,
                };
                let read_ahead = store.read_last_delta(&newest, id.shard, slots).map(Ok);
                let link = Box::pin(self.link(&role, &newest.checkpoint, store));
                let (checked, (), restored, links) =
                    Box::pin(async { tokio::try_join!(check, read_ahead, restore, link) }).await?;
                (checked, restored.filter(|(it, _)| it.epoch == newest.epoch()), links)
            }
            false => {
                let Some(restored) = restore.await? else { return Ok(None) };
                let links = Box::pin(self.link(&role, &restored.0, store)).await?;
                (check.await?, Some(restored), links)
            }
        };
        // A replica that was not fenced in time may have run an event that has been rejected since.
        let fence = self.gateway.quarantine.fence();
        if fence != self.cleared_fence.load(Relaxed) {
            let tables = role.state_store.clone();
            let forget = spawn_blocking(move || tables.writer().forget_rows_after(Epoch(0)));
            let has_forgotten_any = forget.await??;
            self.cleared_fence.store(fence, Relaxed);
            if has_forgotten_any {
                return Ok(None);
            }
        }
        let Some((restored, links)) = restored.zip(links) else { return Ok(None) };
        if has_right_widths && !self.only_replays && !self.has_asked_for_rebuild.load(Relaxed) {
            let has_asked = array_keys::rebuild_indexes(&self.application, identity, store);
            self.has_asked_for_rebuild.store(has_asked.await?, Relaxed);
        }
        let started = self.start_replica(&role, restored, links, store)?;
        let Role { state_store, .. } = role;
        Ok(Some((started, state_store, settings)))
    }

    /// Fails unless this build may run the version. Says whether it could check the widths of keys.
    async fn check_build(
        &self,
        (identity, application): (&Identity, &Arc<Application>),
        id: NodeId,
        occasion: Occasion,
        store: &CheckpointStore,
    ) -> Result<bool> {
        let check_keys = async {
            patiently(|| store.check_forms(identity, application)).await?;
            array_keys::check_widths_at_a_start(application, identity, store).await
        };
        let slots = identity.layout.slots_of(id.shard);
        let check_rows = upgrade::check((identity, application), slots, store);
        // That is this release's oldest format at least, so a ledger that it could not run on is raised.
        let raise_format =
            patiently(|| store.raise_format(identity.configuration.number, store.format()));
        let check = occasion.both(
            occasion.both(check_keys, check_rows),
            occasion.both(raise_format, defaults::adopt(store, application)),
        );
        let ((has_right_widths, ()), _) = check.await?;
        Ok(has_right_widths)
    }

    async fn join_settings(&self, watch: &SettingsWatch<'_>) -> Result<SettingsRecord> {
        // A replay only borrows this node's name, and its file may be anybody's.
        let record = match self.only_replays {
            true => patiently(|| watch.store.settings()).await?,
            false => Some(watch.join().await?),
        };
        Ok(record.unwrap_or_else(|| SettingsRecord::provisional(watch.file.clone())))
    }
}
