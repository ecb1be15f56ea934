//! A node's life. It is the same for an embedded ledger and in a cluster:
//!
//! ```text
//! listen -> check the identity -> restore -> drive a replica -> stop
//!                                    ^----------- jump ---'
//! ```

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_api::Application;
use ledgerline_engine::{Checkpoint, NodeId, Setup, Stop};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::archive::{Archive, Retention};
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
use crate::{Inputs, http};

/// The folders within a node's own.
pub(crate) const STORE_FOLDER: &str = "store";
pub(crate) const ORDER_LOG_FOLDER: &str = "order-log";
const KEPT_DATA_FOLDER: &str = "kept";

/// How long each step of a shutdown may take. Cutting one short loses nothing that had a result.
const SHUTDOWN_STEP: Duration = Duration::from_secs(3);
const WARMING_PATIENCE: Duration = Duration::from_secs(8);
const STORE_POLL: Duration = Duration::from_millis(10);
const ARCHIVE_RETRY: Duration = Duration::from_secs(1);
/// How many requests for a report may wait for the engine's thread.
const MAX_QUESTIONS: usize = 256;

/// A node whose HTTP API is up. It answers 503 until it runs.
pub struct Node {
    config: Config,
    id: NodeId,
    own: NodeConfig,
    desk: Arc<Desk>,
    http: TaskTracker,
    http_closing: CancellationToken,
    _http_task: AbortOnDropHandle<()>,
}

/// What outlasts a jump.
struct Ledger {
    identity: Identity,
    archive: Archive,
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
        let desk = Arc::new(Desk::new(application, name, id));
        let (http, http_closing) = (TaskTracker::new(), CancellationToken::new());
        let serve = http::serve(listener, desk.clone(), &config, http_closing.clone())?;
        let _http_task = AbortOnDropHandle::new(http.spawn(serve));
        http.close();
        Ok(Node { config, id, own, desk, http, http_closing, _http_task })
    }

    /// Runs until `shutdown`, or an error that waiting does not cure.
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
        tokio::join!(self.close_http(), close_store(ledger.store));
        outcome
    }

    async fn open(&self) -> Result<Ledger> {
        let archive = Archive::open(&self.config.store)?;
        let identity = find_identity(&archive).await?;
        let application = self.desk.application.clone();
        identity.check(&application, &self.config)?;
        let resources = Resources {
            memory_bytes: self.config.store_memory_bytes(),
            cores: self.config.cores(),
        };
        let (folder, shard, owner) =
            (self.own.dir.join(STORE_FOLDER), self.id.shard, identity.clone());
        let open = move || Store::open(&folder, &owner, shard, &application, resources);
        Ok(Ledger { identity, archive, store: spawn_blocking(open).await?? })
    }

    async fn run_replicas(&self, ledger: &Ledger, stopping: &CancellationToken) -> Result<()> {
        stopping.run_until_cancelled(self.warm_up(ledger)).await.transpose()?;
        while let Some(driver) = stopping.run_until_cancelled(self.start_replica(ledger)).await {
            match driver?.run().await? {
                Ending::Dismissed => break,
                Ending::Jump => {
                    tracing::warn!("too far behind; jumping to the newest checkpoint");
                    self.desk.metrics.record_jump();
                }
                Ending::Stop(stop) => {
                    if let Stop::Diverged(_) = stop {
                        checkpoint::halt(&ledger.archive, &stop.to_string()).await;
                    }
                    return Err(stop.into());
                }
            }
        }
        Ok(())
    }

    /// A replay on a cold cache reads rows from RocksDB one by one, and starves the scans that load
    /// them far more cheaply. The smallest tables are loaded first, so a short wait gains most.
    async fn warm_up(&self, Ledger { archive, store, .. }: &Ledger) -> Result<()> {
        self.desk.close(Phase::Restoring);
        checkpoint::restore(store, archive).await?;
        let warm = async {
            while store.is_worth_waiting_for() {
                sleep(STORE_POLL).await;
            }
        };
        let _ = timeout(WARMING_PATIENCE, warm).await;
        Ok(())
    }

    /// Restores the store, and connects a new replica to everything around it.
    async fn start_replica(&self, ledger: &Ledger) -> Result<Driver> {
        let Ledger { identity, archive, store } = ledger;
        self.desk.close(Phase::Restoring);
        let checkpoint = checkpoint::restore(store, archive).await?;
        self.desk.note_complete(checkpoint.epoch);

        let (inputs, input_queue) = Inputs::new();
        let log = self.start_log(ledger, &checkpoint, &inputs).await?;
        let mesh = self.start_mesh(identity, &inputs)?;
        let shell = Shell {
            desk: self.desk.clone(),
            log: log.clone(),
            mesh: mesh.clone(),
            checkpointer: self.start_checkpointer(ledger, &log, &inputs),
            workers: Workers::start(self.config.cores(), store.clone(), &inputs)?,
        };
        let setup = Setup {
            application: self.desk.application.clone(),
            ledger: identity.ledger,
            layout: identity.layout.clone(),
            node: self.id,
            settings: self.config.settings(),
        };
        let (questions, question_queue) = crossbeam_channel::bounded(MAX_QUESTIONS);
        self.desk.open(Running { inputs, questions, log, mesh, store: store.clone() });
        tracing::info!(node = self.own.name, epoch = %checkpoint.epoch, "running from a checkpoint");
        Ok(Driver::new(setup, &checkpoint, input_queue, question_queue, shell))
    }

    async fn start_log(
        &self,
        Ledger { identity, archive, .. }: &Ledger,
        checkpoint: &Checkpoint,
        inputs: &Inputs,
    ) -> Result<Arc<dyn Log>> {
        let application = self.desk.application.clone();
        if let Some(kafka) = &self.config.kafka {
            let shard = self.id.shard;
            let log =
                KafkaLog::start(kafka, &application, identity, shard, checkpoint, archive, inputs);
            return Ok(Arc::new(log.await?));
        }
        let (folder, ledger, inputs) =
            (self.own.dir.join(ORDER_LOG_FOLDER), identity.ledger, inputs.clone());
        let start = move || EmbeddedLog::start(&folder, ledger, &application, &inputs);
        Ok(Arc::new(spawn_blocking(start).await??))
    }

    fn start_mesh(&self, identity: &Identity, inputs: &Inputs) -> Result<Option<Arc<Mesh>>> {
        let folder = self.own.dir.join(KEPT_DATA_FOLDER);
        let start = |_| Mesh::start(&self.config, identity, self.id, &folder, inputs.clone());
        Ok(self.config.kafka.as_ref().map(start).transpose()?.map(Arc::new))
    }

    fn start_checkpointer(
        &self,
        ledger: &Ledger,
        log: &Arc<dyn Log>,
        inputs: &Inputs,
    ) -> Checkpointer {
        // The checkpointer's tasks end a moment after the replica, and the log must not linger.
        let log = Arc::downgrade(log);
        Checkpointer::start(checkpoint::Setup {
            store: ledger.store.clone(),
            archive: ledger.archive.clone(),
            layout: ledger.identity.layout.clone(),
            node: self.id,
            retention: Retention::default(),
            inputs: inputs.clone(),
            retire: Box::new(move |oldest_kept| {
                if let Some(log) = log.upgrade() {
                    log.retire(oldest_kept);
                }
            }),
        })
    }

    /// Takes no more requests, and gives those in progress time to be answered.
    async fn close_http(&self) {
        self.http_closing.cancel();
        let _ = timeout(SHUTDOWN_STEP, self.http.wait()).await;
    }
}

async fn find_identity(archive: &Archive) -> Result<Identity> {
    loop {
        match archive.identity().await {
            Err(error) if error.is_retryable() => tracing::warn!("waiting for the store: {error}"),
            found => {
                let url = archive.url();
                return found?.with_context(|| format!("{url} holds no ledger; run `init` first"));
            }
        }
        sleep(ARCHIVE_RETRY).await;
    }
}

/// Waits for the threads that still use the store, so that RocksDB is not running when the process
/// exits and tears down its globals.
async fn close_store(store: Arc<Store>) {
    let close = async {
        while Arc::strong_count(&store) > 1 {
            sleep(STORE_POLL).await;
        }
        spawn_blocking(move || drop(store)).await
    };
    let _ = timeout(SHUTDOWN_STEP, close).await;
}
