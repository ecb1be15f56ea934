//! Connecting a new replica to its log, mesh, checkpointer and workers. They last until it jumps.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_checkpoints::{Archive, Retention};
use ledgerline_config::Budget;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Checkpoint, Layout, NodeId, Partition, Replica, Setup};
use ledgerline_mesh::Mesh;
use ledgerline_state::Store;
use ledgerline_support::Inputs;
use tokio::task::spawn_blocking;

use super::{KEPT_DATA_FOLDER, Node, ORDER_LOG_FOLDER};
use crate::checkpoint::{self, Checkpointer};
use crate::desk::Running;
use crate::driver::{Driver, Shell, Workers};
use crate::log::Log;
use crate::log::cluster::ClusterLog;
use crate::log::embedded::EmbeddedLog;
use crate::poison::{Sentry, Tenure};
use crate::spill::spill_into;

/// How many requests for a report may wait for the engine's thread.
const MAX_QUESTIONS: usize = 256;

/// This node's part in one era.
pub(super) struct Role<'a> {
    pub identity: &'a Identity,
    pub id: NodeId,
    /// The era's version.
    pub application: &'a Arc<Application>,
    pub store: Arc<Store>,
}

impl Node {
    /// Restores the store, and connects a new replica to everything around it. `None` if the era
    /// has ended meanwhile, or the checkpoint is no longer kept.
    pub(super) async fn start_replica(
        &self,
        role: &Role<'_>,
        archive: &Archive,
    ) -> Result<Option<(Driver, Inputs, Arc<Sentry>)>> {
        let Role { identity, id: node, application, ref store } = *role;
        let era = identity.era.number;
        let Some(checkpoint) = checkpoint::restore(store, archive, era).await? else {
            return Ok(None);
        };
        let keys = checkpoint::restore_keys(archive, &checkpoint, &identity.layout, node.shard);
        let Some(keys) = keys.await? else { return Ok(None) };
        self.desk.note_complete(checkpoint.epoch);
        let (ledger, application) = (identity.ledger, application.clone());
        let tenure =
            Tenure { ledger, era, application: application.clone(), archive: archive.clone() };
        let own = (&*self.own.name, &*self.own.dir);
        let sentry = self.desk.quarantine.sentry(own, tenure, checkpoint.epoch).await?;

        let (inputs, input_queue) = Inputs::new();
        let log = self.start_log(role, archive, &checkpoint, &inputs).await?;
        let mesh = self.start_mesh(role, sentry.cases, &inputs)?;
        let shell = Shell {
            desk: self.desk.clone(),
            log: log.clone(),
            mesh: mesh.clone(),
            memory: self.memory(),
            checkpointer: start_checkpointer(role, archive, &log, &inputs),
            workers: Workers::start(
                self.config.cores(),
                store.clone(),
                self.memory(),
                sentry.clone(),
                &inputs,
            )?,
        };
        let setup = Setup {
            application: application.clone(),
            ledger,
            era,
            layout: identity.layout.clone(),
            node,
            settings: self.config.settings(self.budget(role)),
            spill: spill_into(
                self.own.dir.join(KEPT_DATA_FOLDER),
                self.budget(role).spill_bytes(),
                self.memory(),
            ),
        };
        if !setup.settings.publishes {
            release_posted_results(archive, &identity.layout);
        }
        let (questions, question_queue) = crossbeam_channel::bounded(MAX_QUESTIONS);
        let (store, own_inputs) = (store.clone(), inputs.clone());
        let members = identity.configure(&self.config).nodes;
        self.desk.open(Running {
            era,
            node,
            members,
            application,
            inputs,
            questions,
            log,
            mesh,
            store,
            archive: archive.clone(),
        });
        tracing::info!(node = self.own.name, epoch = %checkpoint.epoch, "running from a checkpoint");
        let replica = Replica::resume(setup, &checkpoint, keys, Duration::ZERO);
        Ok(Some((Driver::new(replica, input_queue, question_queue, shell), own_inputs, sentry)))
    }

    fn budget(&self, role: &Role) -> Budget {
        Budget::new(self.config.memory_bytes(), role.application, &role.identity.layout)
    }

    async fn start_log(
        &self,
        role @ Role { identity, id, application, .. }: &Role<'_>,
        archive: &Archive,
        checkpoint: &Checkpoint,
        inputs: &Inputs,
    ) -> Result<Arc<dyn Log>> {
        let application = Arc::clone(application);
        if self.config.is_cluster() {
            let (config, shard) = ((&self.config, self.budget(role)), id.shard);
            let log = ClusterLog::start(
                config,
                &application,
                identity,
                shard,
                checkpoint,
                archive,
                inputs,
            );
            return Ok(Arc::new(log.await?));
        }
        let (folder, ledger, inputs) =
            (self.own.dir.join(ORDER_LOG_FOLDER), identity.ledger, inputs.clone());
        let start = move || EmbeddedLog::start(&folder, ledger, &inputs);
        Ok(Arc::new(spawn_blocking(start).await??))
    }

    fn start_mesh(&self, role: &Role, cases: usize, inputs: &Inputs) -> Result<Option<Arc<Mesh>>> {
        let folder = self.own.dir.join(KEPT_DATA_FOLDER);
        let config = role.identity.configure(&self.config);
        let start =
            || Mesh::start(&config, (role.identity, cases), role.id, &folder, inputs.clone());
        Ok(self.config.is_cluster().then(start).transpose()?.map(Arc::new))
    }
}

/// With no Kafka to wait for, results are kept only for as long as their requests' keys.
fn release_posted_results(archive: &Archive, layout: &Layout) {
    for stream in (0..).map(StreamId).take(layout.first_lanes.len()) {
        for lane in layout.all_lanes() {
            archive.release_results(Partition::posted(stream, lane), u64::MAX);
        }
    }
}

fn start_checkpointer(
    role: &Role,
    archive: &Archive,
    log: &Arc<dyn Log>,
    inputs: &Inputs,
) -> Checkpointer {
    // The checkpointer's tasks end a moment after the replica, and the log must not linger.
    let log = Arc::downgrade(log);
    Checkpointer::start(checkpoint::Setup {
        store: role.store.clone(),
        archive: archive.clone(),
        layout: role.identity.layout.clone(),
        node: role.id,
        retention: Retention::default(),
        inputs: inputs.clone(),
        retire: Box::new(move |oldest_kept| {
            if let Some(log) = log.upgrade() {
                log.retire(oldest_kept);
            }
        }),
    })
}
