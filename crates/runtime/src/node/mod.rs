//! A node's life. It is the same for an embedded ledger and in a cluster:
//!
//! ```text
//! listen -> check the identity -> restore -> drive a replica -> stop
//!                   ^----------- state sync ---------------'
//! ```
//!
//! The identity is that of the newest checkpoint's configuration, so a state sync is also how a
//! node takes up its part in a new layout or version. One that has no part stands by, or retires if
//! it had one.

pub(crate) mod array_keys;
mod expiring;
mod placements;
mod prepare;
mod refusals;
mod start;
mod upgrade;
mod warm_up;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Manifest, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_engine::{Input, Stop};
use ledgerline_mesh as mesh;
use ledgerline_protocol::NodeId;
use ledgerline_state::{Resources, StateStoreError};
use ledgerline_support::Inputs;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::prepare::{Occasion, Outset};
use crate::backup::FenceWatch;
use crate::driver::Ending;
use crate::gateway::Gateway;
use crate::log::cluster::Replay;
use crate::log::order::{check_log_holds_newest, stand_down};
use crate::reconfiguration::{Watch, check_successor_exists};
use crate::settings::SettingsWatch;
use crate::state_stores::StateStores;
use crate::status::Phase;
use crate::switch::{Groundwork, Switch};
use crate::{MemoryGauge, checkpoint};

/// Where an embedded ledger keeps its order log, within the node's folder.
pub const ORDER_LOG_FOLDER: &str = "order-log";
const KEPT_PAYLOADS_FOLDER: &str = "kept";

/// How long each step of a shutdown may take. Cutting one short loses nothing that had a result.
const SHUTDOWN_STEP: Duration = Duration::from_secs(3);
const LAST_MESSAGE_WITHIN: Duration = Duration::from_millis(200);
const REOPEN_AFTER: Duration = Duration::from_millis(500);

/// A node without its HTTP API. Clients reach it through its [`Gateway`].
pub struct Node {
    /// The newest version in this binary.
    application: Arc<Application>,
    config: Config,
    own: NodeConfig,
    gateway: Arc<Gateway>,
    memory: MemoryGauge,
    only_replays: bool,
    replay: Replay,
    /// For the next replica's [`Issuer`](ledgerline_engine::Issuer).
    has_regrouped: AtomicBool,
    /// That of its latest replica, if the ledger remembers disagreements.
    last_start: parking_lot::Mutex<Option<ledgerline_checkpoints::BuildStart>>,
    /// The build and the version whose samples this process has matched.
    agrees_with: parking_lot::Mutex<Option<(ledgerline_protocol::Build, u32)>>,
    /// A rebuild of indexes that has failed would fail again, so a process asks for only one.
    has_asked_for_rebuild: AtomicBool,
    /// The quarantine's fence when rows from before it were last forgotten. A start may fail between the two.
    cleared_fence: AtomicUsize,
    /// Whether a replica has just ended that had caught up.
    had_caught_up: AtomicBool,
    /// Whether all of the file's change feeds have been on since the process started.
    has_had_feeds: AtomicBool,
    switch: Switch,
}

/// What outlasts a state sync.
struct Ledger {
    id: u64,
    checkpoint_store: CheckpointStore,
    state_stores: Arc<StateStores>,
}

impl Node {
    /// The node that `config` calls `name`. It turns requests away until it runs.
    pub fn new(application: Arc<Application>, mut config: Config, name: &str) -> Result<Node> {
        application.check_overflow()?;
        let (id, own) = config.member(name).map(|(id, own)| (id, own.clone()))?;
        config.tuning.memory_mib = Some(config.memory_bytes_of(&own) >> 20);
        config.check_memory(application.tables().len())?;
        let memory = MemoryGauge::new(config.memory_bytes());
        // Check the mesh's security settings now. The mesh itself starts only after a restore,
        // which may take long.
        own.mesh.as_ref().map(|address| mesh::protections(&config, address)).transpose()?;
        let gateway =
            Arc::new(Gateway::new(application.clone(), name, id, config.idempotency_window()));
        Ok(Node {
            application,
            config,
            own,
            gateway,
            memory,
            only_replays: false,
            replay: Replay::default(),
            has_regrouped: AtomicBool::new(false),
            last_start: None.into(),
            agrees_with: None.into(),
            has_asked_for_rebuild: AtomicBool::new(false),
            cleared_fence: AtomicUsize::new(0),
            had_caught_up: AtomicBool::new(false),
            has_had_feeds: AtomicBool::new(false),
            switch: Switch::default(),
        })
    }

    /// Makes it a node that reads no source, and whose peers are all in this process.
    pub fn only_replaying(self, replay: Replay) -> Node {
        Node { only_replays: true, replay, ..self }
    }

    /// Takes its file again before it runs, after a new ledger has added what it inherits.
    pub fn reread(&mut self, mut config: Config) {
        config.tuning.memory_mib = self.config.tuning.memory_mib;
        self.config = config;
    }

    /// Where clients' requests go.
    pub fn gateway(&self) -> Arc<Gateway> {
        self.gateway.clone()
    }

    /// The configuration file's settings, with this node's share of the memory filled in.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Where to report the process's size, if it holds nothing but this node.
    pub fn memory(&self) -> MemoryGauge {
        self.memory.clone()
    }

    /// Runs until `shutdown`, its removal from the layout, or an error that waiting does not cure.
    ///
    /// On its way out it calls `drain`, perhaps twice. That should take no more requests, and return
    /// once those in progress are answered.
    pub async fn run<F: Future<Output = ()> + Send>(
        self,
        shutdown: impl Future<Output = ()>,
        drain: impl Fn() -> F + Sync,
    ) -> Result<()> {
        let stopping = CancellationToken::new();
        let stop_when_asked = async {
            shutdown.await;
            tracing::info!("shutting down");
            let finish = async {
                let _ = timeout(SHUTDOWN_STEP, drain()).await;
                if !self.only_replays {
                    let _ = timeout(SHUTDOWN_STEP, self.gateway.checkpoint_before_leaving()).await;
                }
            };
            tokio::select! {
                () = finish => {}
                // No answer or checkpoint can come then, and the ledger may wait for this very stop.
                () = self.gateway.until_rollout_is_awaited() => {}
            }
            stopping.cancel();
            self.gateway.close(Phase::Stopping);
            std::future::pending().await
        };
        let boxed_drain = || Box::pin(drain()) as BoxFuture<()>;
        tokio::select! {
            outcome = self.live_boxed(&stopping, &boxed_drain) => outcome,
            never = stop_when_asked => never,
        }
    }

    /// An `async fn` is compiled in each crate that polls it. The box keeps a node's code in this one.
    #[inline(never)]
    fn live_boxed<'a, 'd>(
        &'a self,
        stopping: &'a CancellationToken,
        drain: &'a (dyn Fn() -> BoxFuture<'d, ()> + Sync),
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.live(stopping, drain))
    }

    async fn live<F: Future<Output = ()>>(
        &self,
        stopping: &CancellationToken,
        drain: impl Fn() -> F,
    ) -> Result<()> {
        let Some(ledger) = stopping.run_until_cancelled(self.open()).await.transpose()? else {
            return Ok(());
        };
        let (samples, store) = (&self.gateway.samples, &ledger.checkpoint_store);
        let outcome = tokio::select! {
            outcome = self.run_unless_replaced(&ledger, stopping) => outcome,
            never = samples.keep_in(store), if !self.only_replays => match never {},
            never = self.gateway.backups.watch(store), if !self.only_replays => match never {},
            never = self.gateway.sinks.watch(store), if !self.only_replays => match never {},
        };
        self.gateway.close(Phase::Stopping);
        self.gateway.tickets.abandon_all();
        self.gateway.posts.abandon_all();
        self.gateway.producers.abandon_all();
        let _ = tokio::join!(
            timeout(SHUTDOWN_STEP, drain()),
            timeout(SHUTDOWN_STEP, ledger.state_stores.clone().close()),
            timeout(SHUTDOWN_STEP, ledger.checkpoint_store.save_marks()),
            timeout(SHUTDOWN_STEP, samples.save_with_conduct()),
            self.stand_down(&ledger),
        );
        outcome
    }

    async fn run_unless_replaced(
        &self,
        ledger: &Ledger,
        stopping: &CancellationToken,
    ) -> Result<()> {
        let mut running = Box::pin(self.run_replicas(ledger, stopping));
        if self.only_replays {
            return running.await;
        }
        let (backups, store) = (&self.gateway.backups, &ledger.checkpoint_store);
        let fences = FenceWatch::new(backups, ledger.id, (store, &self.config.checkpoints));
        stopping.run_until_cancelled(fences.check_at_start()).await.transpose()?;
        let replaced = tokio::select! {
            outcome = &mut running => return outcome,
            replaced = fences.until_replaced() => Ok(replaced),
            too_old = store.follow_format() => Err(too_old),
        };
        // The answers stop first, as the ledger's store may be out of reach.
        stopping.cancel();
        self.gateway.close(Phase::Stopping);
        let replaced = match replaced {
            Ok(replaced) => replaced,
            Err(too_old) => return running.await.and(Err(too_old.into())),
        };
        _ = tokio::join!(running, timeout(SHUTDOWN_STEP, replaced.halt(store)));
        Err(anyhow::Error::new(replaced).context("the ledger is halted"))
    }

    /// Spares a lane that resumes the wait for this node, for as long as it has no replica. If that
    /// fails, only time is lost.
    async fn stand_down(&self, ledger: &Ledger) {
        if self.config.is_cluster() && !self.only_replays {
            let told = stand_down(&self.own, ledger.id, &ledger.checkpoint_store);
            let _ = timeout(SHUTDOWN_STEP, told).await;
        }
    }

    async fn open(&self) -> Result<Ledger> {
        let checkpoint_store = match &self.replay.backup {
            Some((scratch, _)) => scratch.for_another_node(),
            None => CheckpointStore::open(&self.config.checkpoints)?,
        };
        let indexer = ledgerline_tables::indexer(
            self.application.clone(),
            self.own.dir.clone(),
            self.config.memory_bytes() / 4,
        );
        let checkpoint_store = checkpoint_store
            .with_indexer(indexer)
            .with_timer_trial(crate::stored_rows::timer_trial(self.application.clone()));
        let first = patiently(|| checkpoint_store.identity_in(0)).await?;
        first.check(&self.application, &self.config)?;
        self.gateway.ledger.get_or_init(|| first.ledger);
        let first_slots = first.slots_of(&self.own.name);
        // A replay for an export borrows a node's name, and so cannot claim anything under it.
        if !self.only_replays {
            if self.config.is_cluster() && patiently(|| checkpoint_store.will_discard()).await? {
                check_log_holds_newest(&self.config, &checkpoint_store).await?;
            }
            patiently(|| checkpoint_store.settle_disputes(&self.own.name)).await?;
        }
        let resources = Resources {
            memory_bytes: self.config.state_store_memory_bytes(),
            cores: self.config.cores(),
        };
        let (dir, application) = (self.own.dir.clone(), self.application.clone());
        let troubles = self.gateway.disk.clone();
        let state_stores =
            StateStores::new(dir, first.ledger, first_slots, application, resources, troubles);
        self.memory.govern(&state_stores);
        Ok(Ledger { id: first.ledger, checkpoint_store, state_stores })
    }

    async fn run_replicas(&self, ledger: &Ledger, stopping: &CancellationToken) -> Result<()> {
        // The configuration and the part that this process had last.
        let mut before: Option<(u32, Option<NodeId>)> = None;
        let mut is_mending = false;
        loop {
            let groundwork = self.switch.take();
            let find = self.find_configuration(ledger, &groundwork, before.map(|(last, _)| last));
            let Some((identity, newest)) = stopping.run_until_cancelled(find).await.transpose()?
            else {
                return Ok(());
            };
            if !self.only_replays {
                identity.check_not_ended()?;
            }
            let (configuration, id) =
                (identity.configuration.number, identity.configuration.id_of(&self.own.name));
            let before = before.replace((configuration, id));
            // A replay starts new nodes for each configuration.
            if self.only_replays && before.is_some_and(|(number, _)| number != configuration) {
                return Ok(());
            }
            self.note_configuration(&identity, before);
            match id {
                Some(id) => {
                    let had_caught_up = self.had_caught_up.swap(false, Relaxed);
                    let occasion = match before.filter(|_| !is_mending) {
                        None => Occasion::ColdStart,
                        Some((_, None)) => Occasion::Joining,
                        Some((last, _)) if last != configuration && had_caught_up => {
                            Occasion::Reconfiguration
                        }
                        Some(_) => Occasion::StateSync,
                    };
                    let outset = Outset { occasion, newest, groundwork };
                    let outcome = self.take_part(ledger, &identity, id, outset, stopping).await;
                    is_mending = self.mend(ledger, outcome, is_mending).await?;
                }
                None if before.is_some_and(|(_, id)| id.is_some()) => {
                    let folder = self.own.dir.display();
                    tracing::info!(
                        "this node was removed from the layout; {folder} may be deleted"
                    );
                    return Ok(());
                }
                None => {
                    drop(groundwork);
                    stopping.run_until_cancelled(self.stand_by(ledger, &identity)).await;
                }
            }
        }
    }

    /// The configuration to run, and its newest checkpoint. A node that has just seen the `last` one end
    /// need not search the store.
    async fn find_configuration(
        &self,
        Ledger { checkpoint_store: store, .. }: &Ledger,
        groundwork: &Groundwork,
        last: Option<u32>,
    ) -> Result<(Identity, Manifest)> {
        let seen = groundwork.ended_at.max(*self.gateway.completions().borrow());
        let first = match groundwork.haste {
            Some(_) => store.manifest(seen).await.ok(),
            None => None,
        };
        let newest = match first.filter(|first| Some(first.configuration) > last) {
            Some(first) => first,
            // No replica can run in a configuration whose successor has batches in the order log.
            None => patiently(|| store.mend_manifests()).await?,
        };
        Ok((patiently(|| store.identity_in(newest.configuration)).await?, newest))
    }

    /// Closes a state store that has jammed, or a cluster's that is corrupt, so that the next
    /// replica starts as after a restart, and says whether it did. A disk that still fails then is
    /// waited out, and so is a cluster's disk that is full at the start. Other errors are passed on.
    async fn mend(&self, ledger: &Ledger, outcome: Result<()>, is_mending: bool) -> Result<bool> {
        let Err(error) = outcome else { return Ok(false) };
        match error.downcast_ref() {
            // Nobody is going to make room in a command's temporary folder.
            _ if self.only_replays => return Err(error),
            Some(StateStoreError::Jammed { .. })
                if !planted!("a-jammed-state-store-stops-its-node") => {}
            Some(StateStoreError::Disk { .. }) if is_mending => {}
            // Opening it again sets its tables aside.
            Some(StateStoreError::Corrupt { .. }) if self.config.is_cluster() => {}
            _ if planted!("a-full-disk-stops-a-starting-node") => return Err(error),
            Some(cause) if cause.is_full_disk() && self.config.is_cluster() => {}
            _ => return Err(error),
        }
        tracing::warn!("opening the state store again: {error:#}");
        self.gateway.close(Phase::Restoring);
        // In an embedded ledger, reads that were queued in the replica were lost with it.
        self.gateway.tickets.abandon_all();
        tokio::join!(ledger.state_stores.clone().close(), sleep(REOPEN_AFTER));
        Ok(true)
    }

    fn note_configuration(&self, identity: &Identity, before: Option<(u32, Option<NodeId>)>) {
        let configuration = &identity.configuration;
        if before.is_some_and(|(number, _)| number == configuration.number) {
            return self.gateway.metrics.record_state_sync();
        }
        if before.is_some_and(|(_, id)| id != configuration.id_of(&self.own.name)) {
            // Their replies would go to whoever has this node's old id now.
            self.gateway.tickets.abandon_all();
        }
        if configuration.number > 0 {
            let (shards, replicas) = (identity.layout.shards, identity.layout.replicas);
            tracing::info!(
                configuration = configuration.number,
                shards,
                replicas,
                configuration.version,
                "the ledger has changed"
            );
        }
        if before.is_none()
            && !configuration.with_members(&self.config).has_members_of(configuration)
        {
            tracing::warn!(
                "the configuration file lists other nodes than the ledger has; following the ledger"
            );
        }
    }

    async fn stand_by(&self, ledger: &Ledger, identity: &Identity) {
        let name = &self.own.name;
        tracing::info!("the ledger has no node `{name}`; standing by until `layout apply` adds it");
        self.gateway.close(Phase::Standby);
        self.watch(ledger, identity, None).until_configuration_ends().await;
    }

    /// Runs one replica, until it needs a state sync, its configuration ends or the node is
    /// stopping.
    async fn take_part(
        &self,
        ledger: &Ledger,
        identity: &Identity,
        id: NodeId,
        outset: Outset,
        stopping: &CancellationToken,
    ) -> Result<()> {
        let has_joined = !outset.occasion.is_switch();
        let settings = SettingsWatch {
            name: &self.own.name,
            file: self.config.ledger_settings(),
            configuration: &identity.configuration,
            store: &ledger.checkpoint_store,
            gateway: &self.gateway,
        };
        let start = async {
            tokio::select! {
                biased;
                never = ledger.state_stores.give_way_to(identity.layout.slots_of(id.shard)) => match never {},
                started = self.prepare_replica(ledger, (identity, id), outset, &settings) => started,
            }
        };
        let started = stopping.run_until_cancelled(start).await.transpose()?;
        let Some(((driver, inputs, sentry), state_store, record)) = started.flatten() else {
            return Ok(());
        };
        let tell_format = tell_format(&ledger.checkpoint_store, inputs.clone());
        let (mut driving, watch) = (pin!(driver.run()), self.watch(ledger, identity, Some(inputs)));
        let outdated = async {
            tokio::select! {
                // A backup's log says by itself where a configuration ends.
                () = watch.until_configuration_ends(), if self.replay.backup.is_none() => {}
                () = self.gateway.quarantine.until_outdated(&sentry) => {}
                never = tell_format => match never {},
                () = settings.until_outdated(&record, has_joined), if !self.only_replays => {
                    let _ = timeout(SHUTDOWN_STEP, self.gateway.drain()).await;
                }
            }
        };
        let ending = tokio::select! {
            ending = &mut driving => ending,
            () = outdated => {
                self.gateway.close(Phase::Restoring);
                driving.await
            }
        };
        // A replica's last message tells its peers that it has diverged, and the mesh must outlive
        // the replica to send it.
        let has_diverged = match &ending {
            // A backup's replay halts no ledger, and its command explains the error.
            _ if self.replay.backup.is_some() => false,
            Ok((Ending::Stop(Stop::Diverged(_), _), _)) => true,
            // The replica that gave the receipt may be the faulty one, and may have saved a checkpoint.
            Ok((Ending::Stop(Stop::Changed(_), _), _)) => {
                self.config.is_cluster() && !self.only_replays
            }
            _ => false,
        };
        self.had_caught_up.store(self.gateway.has_caught_up(), Relaxed);
        let _mesh = self.gateway.mesh().filter(|_| has_diverged);
        self.gateway.close(Phase::Restoring);
        let (ending, vouched) = ending?;
        match ending {
            Ending::Dismissed => {}
            Ending::StateSync { regroups } => {
                self.has_regrouped.store(regroups, Relaxed);
                let company = if regroups { ", along with this build's other nodes" } else { "" };
                tracing::info!("beginning a state sync to the newest checkpoint{company}");
            }
            Ending::Superseded => {
                let find = check_successor_exists(identity, &ledger.checkpoint_store);
                stopping.run_until_cancelled(find).await.transpose()?;
                tracing::info!("beginning a state sync to the newest checkpoint");
            }
            Ending::Stop(stop, trusted) => {
                if has_diverged {
                    let reason = stop.to_string();
                    let halt = checkpoint::halt(&ledger.checkpoint_store, &reason, trusted);
                    tokio::join!(halt, sleep(LAST_MESSAGE_WITHIN));
                }
                self.note_refusal(&stop, &ledger.checkpoint_store).await;
                return Err(stop.into());
            }
        }
        if !stopping.is_cancelled() {
            spawn_blocking(move || state_store.writer().forget_rows_after(vouched)).await??;
        }
        Ok(())
    }

    fn watch<'a>(
        &'a self,
        Ledger { checkpoint_store, state_stores, .. }: &'a Ledger,
        identity: &'a Identity,
        inputs: Option<Inputs>,
    ) -> Watch<'a> {
        let Node { application, config, gateway, own, switch, .. } = self;
        Watch {
            own,
            switch,
            config,
            application,
            identity,
            checkpoint_store,
            state_stores,
            gateway,
            inputs,
        }
    }
}

/// Tells a replica of the ledger's format, now and whenever that is raised.
async fn tell_format(store: &CheckpointStore, inputs: Inputs) -> Infallible {
    let mut formats = store.format_changes();
    loop {
        inputs.send(Input::Format(*formats.borrow_and_update()));
        formats.changed().await.expect("the store outlives this");
    }
}
