//! A node's life. It is the same for an embedded ledger and in a cluster:
//!
//! ```text
//! listen -> check the identity -> restore -> drive a replica -> stop
//!                   ^-------------- jump ------------------'
//! ```
//!
//! The identity is that of the newest checkpoint's era, so a jump is also how a node takes up its
//! part in a new layout or version. One that has no part stands by, or retires if it had one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_api::Application;
use ledgerline_engine::{Checkpoint, Epoch, NodeId, Setup, Stop};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::archive::{Archive, ArchiveError, Retention};
use crate::changes::Watch;
use crate::checkpoint::{self, Checkpointer};
use crate::config::{Config, NodeConfig};
use crate::desk::{Desk, Running};
use crate::driver::{Driver, Ending, Shell, Workers};
use crate::identity::Identity;
use crate::log::Log;
use crate::log::embedded::EmbeddedLog;
use crate::log::kafka::KafkaLog;
use crate::mesh::{self, Mesh};
use crate::status::Phase;
use crate::store::{Resources, Store};
use crate::stores::Stores;
use crate::{Inputs, http};

/// The folders within a node's own.
pub(crate) const ORDER_LOG_FOLDER: &str = "order-log";
const KEPT_DATA_FOLDER: &str = "kept";

/// How long each step of a shutdown may take. Cutting one short loses nothing that had a result.
const SHUTDOWN_STEP: Duration = Duration::from_secs(3);
const WARMING_PATIENCE: Duration = Duration::from_secs(8);
/// A new ledger has no clients to keep waiting, and its first ones should find it at full speed.
const FIRST_WARMING_PATIENCE: Duration = Duration::from_secs(40);
const STORE_POLL: Duration = Duration::from_millis(10);
const ARCHIVE_RETRY: Duration = Duration::from_secs(1);
/// How many requests for a report may wait for the engine's thread.
const MAX_QUESTIONS: usize = 256;

/// A node whose HTTP API is up. It answers 503 until it runs.
pub struct Node {
    /// The newest version in this binary.
    application: Arc<Application>,
    config: Config,
    own: NodeConfig,
    desk: Arc<Desk>,
    http: TaskTracker,
    http_closing: CancellationToken,
    _http_task: AbortOnDropHandle<()>,
}

/// What outlasts a jump.
struct Ledger {
    archive: Archive,
    stores: Arc<Stores>,
}

/// This node's part in one era.
struct Role<'a> {
    identity: &'a Identity,
    id: NodeId,
    /// The era's version.
    application: &'a Arc<Application>,
    store: Arc<Store>,
}

/// Binds the address of an HTTP API.
pub async fn listen(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| {
        format!("cannot listen on {address}; stop what uses that port, or name another address")
    })
}

impl Node {
    /// Starts to answer on `listener` as the node that `config` calls `name`.
    pub fn new(
        application: Arc<Application>,
        config: Config,
        name: &str,
        listener: TcpListener,
    ) -> Result<Node> {
        let (id, own) = config.member(name).map(|(id, own)| (id, own.clone()))?;
        // The mesh starts only after a restore, which is late to learn of a mistake.
        own.mesh.as_ref().map(|address| mesh::protections(&config, address)).transpose()?;
        let desk = Arc::new(Desk::new(application.clone(), name, id));
        let (http, http_closing) = (TaskTracker::new(), CancellationToken::new());
        let serve = http::serve(listener, desk.clone(), &config, http_closing.clone())?;
        let _http_task = AbortOnDropHandle::new(http.spawn(serve));
        http.close();
        Ok(Node { application, config, own, desk, http, http_closing, _http_task })
    }

    /// Runs until `shutdown`, its removal from the layout, or an error that waiting does not cure.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let stopping = CancellationToken::new();
        let stop_when_asked = async {
            shutdown.await;
            tracing::info!("shutting down");
            self.close_http().await;
            stopping.cancel();
            self.desk.close(Phase::Stopping);
            std::future::pending().await
        };
        tokio::select! {
            outcome = self.live(&stopping) => outcome,
            never = stop_when_asked => never,
        }
    }

    async fn live(&self, stopping: &CancellationToken) -> Result<()> {
        let Some(ledger) = stopping.run_until_cancelled(self.open()).await.transpose()? else {
            return Ok(());
        };
        let outcome = self.run_replicas(&ledger, stopping).await;
        self.desk.close(Phase::Stopping);
        self.desk.tickets.abandon_all();
        let _ = tokio::join!(self.close_http(), timeout(SHUTDOWN_STEP, ledger.stores.close()));
        outcome
    }

    async fn open(&self) -> Result<Ledger> {
        let archive = Archive::open(&self.config.store)?;
        let first = patiently(|| archive.identity_in(0)).await?;
        first.check(&self.application, &self.config)?;
        let first_slots = first.slots_of(&self.own.name);
        // Once a change has been proposed, a file of another layout may just be old or early.
        if first_slots.is_some() && !patiently(|| archive.has_proposals()).await? {
            first.check_layout(&self.application, &self.config)?;
        }
        let resources = Resources {
            memory_bytes: self.config.store_memory_bytes(),
            cores: self.config.cores(),
        };
        let (dir, application) = (self.own.dir.clone(), self.application.clone());
        let stores = Stores::new(dir, first.ledger, first_slots, application, resources);
        Ok(Ledger { archive, stores })
    }

    async fn run_replicas(&self, ledger: &Ledger, stopping: &CancellationToken) -> Result<()> {
        // The era and the part that this process had last.
        let mut before: Option<(u32, Option<NodeId>)> = None;
        loop {
            let find = patiently(|| ledger.archive.current_identity());
            let Some(identity) = stopping.run_until_cancelled(find).await.transpose()? else {
                return Ok(());
            };
            let (era, id) = (identity.era.number, identity.era.id_of(&self.own.name));
            let before = before.replace((era, id));
            self.note_era(&identity, before);
            match id {
                Some(id) => {
                    self.take_part(ledger, &identity, id, before.is_none(), stopping).await?
                }
                None if before.is_some_and(|(_, id)| id.is_some()) => {
                    let folder = self.own.dir.display();
                    tracing::info!(
                        "this node was removed from the layout; {folder} may be deleted"
                    );
                    return Ok(());
                }
                None => _ = stopping.run_until_cancelled(self.stand_by(ledger, &identity)).await,
            }
        }
    }

    fn note_era(&self, identity: &Identity, before: Option<(u32, Option<NodeId>)>) {
        let era = &identity.era;
        if before.is_some_and(|(number, _)| number == era.number) {
            return self.desk.metrics.record_jump();
        }
        if before.is_some_and(|(_, id)| id != era.id_of(&self.own.name)) {
            // Their replies would go to whoever has this node's old id now.
            self.desk.tickets.abandon_all();
        }
        if era.number > 0 {
            let (shards, replicas) = (identity.layout.shards, identity.layout.replicas);
            tracing::info!(
                era = era.number,
                shards,
                replicas,
                era.version,
                "the ledger has changed"
            );
        }
        if before.is_none() && !era.with_members(&self.config).has_members_of(era) {
            tracing::warn!(
                "the configuration lists other nodes than the ledger has; following the ledger"
            );
        }
    }

    async fn stand_by(&self, ledger: &Ledger, identity: &Identity) {
        let name = &self.own.name;
        tracing::info!("the ledger has no node `{name}`; standing by until `layout apply` adds it");
        self.desk.close(Phase::Standby);
        self.watch(ledger, identity, None).until_era_ends().await;
    }

    /// Runs one replica, until it jumps, its era ends or the node is stopping.
    async fn take_part(
        &self,
        ledger: &Ledger,
        identity: &Identity,
        id: NodeId,
        is_cold: bool,
        stopping: &CancellationToken,
    ) -> Result<()> {
        let start = async {
            let application = identity.version_in(&self.application)?;
            self.desk.close(Phase::Restoring);
            if is_cold {
                warm_up_or_start_over(ledger, identity, id).await?;
            }
            let store = ledger.stores.of(identity, id.shard).await?;
            let role = Role { identity, id, application, store };
            self.start_replica(&role, &ledger.archive).await
        };
        let started = stopping.run_until_cancelled(start).await.transpose()?;
        let Some((driver, inputs)) = started.flatten() else { return Ok(()) };
        let (mut driving, watch) = (pin!(driver.run()), self.watch(ledger, identity, Some(inputs)));
        let ending = tokio::select! {
            ending = &mut driving => ending,
            () = watch.until_era_ends() => {
                self.desk.close(Phase::Restoring);
                driving.await
            }
        };
        self.desk.close(Phase::Restoring);
        match ending? {
            Ending::Dismissed => {}
            Ending::Jump => tracing::info!("jumping to the newest checkpoint"),
            Ending::Stop(stop) => {
                if let Stop::Diverged(_) = stop {
                    checkpoint::halt(&ledger.archive, &stop.to_string()).await;
                }
                return Err(stop.into());
            }
        }
        Ok(())
    }

    fn watch<'a>(
        &'a self,
        Ledger { archive, stores }: &'a Ledger,
        identity: &'a Identity,
        inputs: Option<Inputs>,
    ) -> Watch<'a> {
        let Node { application, config, desk, own, .. } = self;
        Watch { name: &own.name, config, application, identity, archive, stores, desk, inputs }
    }

    /// Restores the store, and connects a new replica to everything around it. `None` if the era
    /// has ended meanwhile.
    async fn start_replica(
        &self,
        role: &Role<'_>,
        archive: &Archive,
    ) -> Result<Option<(Driver, Inputs)>> {
        let Role { identity, id: node, application, ref store } = *role;
        let era = identity.era.number;
        let Some(checkpoint) = checkpoint::restore(store, archive, era).await? else {
            return Ok(None);
        };
        self.desk.note_complete(checkpoint.epoch);

        let (inputs, input_queue) = Inputs::new();
        let log = self.start_log(role, archive, &checkpoint, &inputs).await?;
        let mesh = self.start_mesh(role, &inputs)?;
        let shell = Shell {
            desk: self.desk.clone(),
            log: log.clone(),
            mesh: mesh.clone(),
            checkpointer: start_checkpointer(role, archive, &log, &inputs),
            workers: Workers::start(self.config.cores(), store.clone(), &inputs)?,
        };
        let setup = Setup {
            application: application.clone(),
            ledger: identity.ledger,
            era,
            layout: identity.layout.clone(),
            node,
            settings: self.config.settings(),
        };
        let (questions, question_queue) = crossbeam_channel::bounded(MAX_QUESTIONS);
        let (application, store, own_inputs) = (application.clone(), store.clone(), inputs.clone());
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
        });
        tracing::info!(node = self.own.name, epoch = %checkpoint.epoch, "running from a checkpoint");
        Ok(Some((Driver::new(setup, &checkpoint, input_queue, question_queue, shell), own_inputs)))
    }

    async fn start_log(
        &self,
        Role { identity, id, application, .. }: &Role<'_>,
        archive: &Archive,
        checkpoint: &Checkpoint,
        inputs: &Inputs,
    ) -> Result<Arc<dyn Log>> {
        let application = Arc::clone(application);
        if let Some(kafka) = &self.config.kafka {
            let shard = id.shard;
            let log =
                KafkaLog::start(kafka, &application, identity, shard, checkpoint, archive, inputs);
            return Ok(Arc::new(log.await?));
        }
        let (folder, ledger, inputs) =
            (self.own.dir.join(ORDER_LOG_FOLDER), identity.ledger, inputs.clone());
        let start = move || EmbeddedLog::start(&folder, ledger, &application, &inputs);
        Ok(Arc::new(spawn_blocking(start).await??))
    }

    fn start_mesh(&self, role: &Role, inputs: &Inputs) -> Result<Option<Arc<Mesh>>> {
        let folder = self.own.dir.join(KEPT_DATA_FOLDER);
        let config = role.identity.configure(&self.config);
        let start = |_| Mesh::start(&config, role.identity, role.id, &folder, inputs.clone());
        Ok(self.config.kafka.as_ref().map(start).transpose()?.map(Arc::new))
    }

    /// Takes no more requests, and gives those in progress time to be answered.
    async fn close_http(&self) {
        self.http_closing.cancel();
        let _ = timeout(SHUTDOWN_STEP, self.http.wait()).await;
    }
}

/// Most corruption shows only once the tables are read. Opening them again sets them aside.
async fn warm_up_or_start_over(ledger: &Ledger, identity: &Identity, id: NodeId) -> Result<()> {
    let Ledger { archive, stores } = ledger;
    let store = stores.of(identity, id.shard).await?;
    let warmed = warm_up(&store, identity, archive).await;
    if !store.is_corrupt() || identity.kafka.is_none() {
        return warmed;
    }
    drop(store);
    stores.clone().close().await;
    warm_up(&stores.of(identity, id.shard).await?, identity, archive).await
}

/// A replay on a cold cache reads rows from RocksDB one by one, and starves the scans that load
/// them far more cheaply. The smallest tables are loaded first, so a short wait gains most.
async fn warm_up(store: &Arc<Store>, identity: &Identity, archive: &Archive) -> Result<()> {
    checkpoint::restore(store, archive, identity.era.number).await?;
    let warm = async {
        while store.is_worth_waiting_for() {
            sleep(STORE_POLL).await;
        }
    };
    let is_new = store.epoch() == Some(Epoch(0));
    let _ = timeout(if is_new { FIRST_WARMING_PATIENCE } else { WARMING_PATIENCE }, warm).await;
    Ok(())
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

async fn patiently<T, F: Future<Output = Result<T, ArchiveError>>>(
    ask: impl Fn() -> F,
) -> Result<T> {
    loop {
        match ask().await {
            Err(error) if error.is_retryable() => tracing::warn!("waiting for the store: {error}"),
            answer => return Ok(answer?),
        }
        sleep(ARCHIVE_RETRY).await;
    }
}
