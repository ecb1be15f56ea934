//! What comes before a replica: checking that this build may run, and restoring the tables.
//!
//! That takes about a hundred requests to the checkpoint store. A process that starts makes them in
//! turn, so that a build which is refused has changed nothing. In a reconfiguration every event waits
//! for them, and the change cannot be taken back. So the nodes make them side by side.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use ledgerline_checkpoints::patiently;
use ledgerline_config::identity::Identity;
use ledgerline_config::{Budget, SettingsRecord};
use ledgerline_protocol::NodeId;
use ledgerline_state::StateStore;
use ledgerline_support::Inputs;

use super::start::Role;
use super::warm_up::warm_up_or_start_over;
use super::{Ledger, Node, array_keys, upgrade};
use crate::driver::Driver;
use crate::poison::Sentry;
use crate::settings::SettingsWatch;
use crate::status::Phase;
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
    /// Does two steps of a start, in this order unless events wait for them.
    pub async fn both<A, B>(
        self,
        first: impl Future<Output = Result<A>>,
        second: impl Future<Output = Result<B>>,
    ) -> Result<(A, B)> {
        match self {
            Occasion::Reconfiguration | Occasion::Joining => tokio::try_join!(first, second),
            Occasion::ColdStart | Occasion::StateSync => Ok((first.await?, second.await?)),
        }
    }
}

type Prepared = ((Driver, Inputs, Arc<Sentry>), Arc<StateStore>, SettingsRecord);

impl Node {
    /// It is `None` if the node must look again at what it is to run.
    pub(super) async fn prepare_replica(
        &self,
        ledger: &Ledger,
        (identity, id): (&Identity, NodeId),
        occasion: Occasion,
        settings: &SettingsWatch<'_>,
    ) -> Result<Option<Prepared>> {
        let (store, configuration) = (&ledger.checkpoint_store, identity.configuration.number);
        let application = identity.version_in(&self.application)?;
        self.gateway.note_version(application);
        self.gateway.close(Phase::Restoring);
        // In a reconfiguration its deposition stands, as it is back at once.
        if matches!(occasion, Occasion::ColdStart | Occasion::StateSync) {
            self.stand_down(ledger).await;
        }
        let check_keys = async {
            patiently(|| store.check_forms(identity, application)).await?;
            array_keys::check_widths_at_a_start(application, identity, store).await
        };
        let slots = identity.layout.slots_of(id.shard);
        let check_rows = upgrade::check((identity, application), slots, store);
        let raise_format = patiently(|| store.raise_format(configuration));
        let check = occasion.both(
            occasion.both(check_keys, check_rows),
            occasion.both(raise_format, defaults::adopt(store, application)),
        );
        let join = async {
            // A replay only borrows this node's name, and its file may be anybody's.
            let record = match self.only_replays {
                true => patiently(|| store.settings()).await?,
                false => Some(settings.join().await?),
            };
            Ok(record.unwrap_or_else(|| SettingsRecord::provisional(settings.file.clone())))
        };
        let budget = Budget::new(self.config.memory_bytes(), application, &identity.layout)
            .scaled_down(self.config.tuning.scaled_down);
        let restore = async {
            if occasion == Occasion::ColdStart {
                warm_up_or_start_over(ledger, &self.config, identity, id).await?;
            }
            let state_store = ledger.state_stores.of(identity, id.shard).await?;
            let (key_bytes, result_bytes) = budget.spare_bytes();
            store.keep_spares(key_bytes, result_bytes);
            let place = (&identity.layout, id.shard);
            let restored =
                checkpoint::restore_with_keys(&state_store, store, configuration, place).await?;
            Ok((state_store, restored))
        };
        let ((((has_right_widths, ()), _), record), (state_store, restored)) =
            Box::pin(occasion.both(occasion.both(check, join), restore)).await?;
        let Some(restored) = restored else { return Ok(None) };
        if has_right_widths && !self.only_replays && !self.has_asked_for_rebuild.load(Relaxed) {
            let has_asked = array_keys::rebuild_indexes(&self.application, identity, store);
            self.has_asked_for_rebuild.store(has_asked.await?, Relaxed);
        }
        let settings = &record;
        let role = Role { identity, id, application, state_store, settings, budget, occasion };
        let started = self.start_replica(&role, restored, store).await?;
        let Role { state_store, .. } = role;
        Ok(started.map(|started| (started, state_store, record)))
    }
}
