//! The gateway: where clients' requests meet whichever replica is running.
//!
//! A replica is replaced at every state sync, and there is none while the node restores. The
//! gateway lasts as long as the process, and so do its tickets and metrics.

mod allowance;
mod checkpoints;
mod clocks;
mod groups;
mod leaving;
mod listening;
mod outputs;
mod posting;
mod posts;
mod stored;
mod tickets;
mod window;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_api::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::NodeConfig;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Input, Report};
use ledgerline_kafka_server::Broker;
use ledgerline_mesh::Mesh;
use ledgerline_protocol::{
    Decision, Epoch, Found, NodeId, Page, Proposal, Read, ReadAnswer, Scan, Ticket,
};
use ledgerline_state::StateStore;
use ledgerline_support::{Bulletins, Inputs};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{sleep, timeout};

pub use self::allowance::Allowance;
pub use self::checkpoints::LONGEST_CHECKPOINT_WAIT;
use self::clocks::Clocks;
use self::groups::Groups;
pub(crate) use self::listening::Standing;
pub use self::posting::{Moment, Submission};
pub use self::posts::WaitingClients;
use self::stored::StoredAnswers;
use self::tickets::Tickets;
pub use self::window::{Permit, Window, WindowReport};
use crate::listener::idempotence;
use crate::log::Log;
use crate::metrics::Metrics;
use crate::poison::{Quarantine, Reach, Testimony};
use crate::samples::Samples;
use crate::status::{
    DiskTroubles, Phase, Preparation, Status, cut_off, rollout_alert, stall, topic_offsets,
};
use crate::topics::{Logs, Producers};

/// A request that finds no replica waits this long for one, which rides out a short restore.
const REPLICA_PATIENCE: Duration = Duration::from_secs(2);
const RESULT_PATIENCE: Duration = Duration::from_secs(30);
const REPORT_PATIENCE: Duration = Duration::from_secs(1);
const DRAIN_POLL: Duration = Duration::from_millis(2);
const WANT_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// How long to wait after each try of a read. An answer to any of the tries will do.
const READ_WAITS_MS: [u64; 6] = [80, 500, 1000, 2000, 4000, 8000];
/// A read of more keys than this skips the first, shortest wait, as it is too expensive to hedge so
/// early.
const SMALL_READ_KEYS: usize = 32;
const NO_ROOM_FOR_READS: &str = "too many large reads are waiting; send fewer at once";

/// Why a request got no answer from the ledger.
#[derive(Clone, Debug)]
pub enum Failure {
    /// It had no effect, and may succeed later.
    Unavailable(String),
    /// It had no effect, since its lane has more than it can take.
    Busy,
    /// It had no effect, since its key belongs to another request.
    KeyReused,
    /// It had no effect, since its `Idempotency-Time` is so far in the future.
    Ahead(String),
    /// It is too old to be answered. By the time that a client hears this, whatever will ever run
    /// of it has run.
    Expired,
    /// Its events may or may not take effect.
    OutcomeUnknown(String),
}

/// The way to a running replica. It ends when this is dropped.
pub(crate) struct Running {
    pub configuration: u32,
    pub node: NodeId,
    /// The current configuration's nodes, which the file may not have caught up with.
    pub members: Vec<NodeConfig>,
    pub identity: Arc<Identity>,
    pub bulletins: Bulletins,
    /// A change feed that this process is about to turn on.
    pub awaited_feed: Option<String>,
    /// The version that it runs.
    pub application: Arc<Application>,
    pub inputs: Inputs,
    pub questions: crossbeam_channel::Sender<oneshot::Sender<Report>>,
    pub log: Arc<Log>,
    pub mesh: Option<Arc<Mesh>>,
    pub state_store: Arc<StateStore>,
    pub checkpoint_store: CheckpointStore,
}

enum State {
    Waiting(Phase),
    Running(Running),
    /// Its configuration is ending, and new requests wait for the next replica.
    Draining(Running),
}

/// Takes clients' requests to whichever replica is running, and brings their answers back.
pub struct Gateway {
    /// The newest version in this binary.
    /// The binary's newest version, or the one in SQL that runs.
    application: Mutex<Arc<Application>>,
    pub(crate) tickets: Tickets,
    pub(crate) posts: WaitingClients,
    single_posts: posting::SinglePosts,
    point_reads: Groups<(), Vec<u8>, Result<ReadAnswer, Failure>>,
    pub(crate) producers: Producers,
    pub(crate) topics: Arc<Logs>,
    /// Every posted request needs a place here before its body is read.
    pub window: Arc<Window>,
    pub(crate) disk: Arc<DiskTroubles>,
    pub(crate) schemas: crate::schemas::SchemaTroubles,
    pub(crate) backups: Arc<crate::backup::Backups>,
    pub(crate) sinks: crate::status::SinkWatch,
    stored: StoredAnswers,
    pub(crate) clocks: Clocks,
    /// The ledger's settings, as the node last saw them.
    pub(crate) settings: Mutex<Option<ledgerline_config::LedgerSettings>>,
    /// How the node's file differs from the ledger's settings, if it does.
    pub(crate) settings_alert: Mutex<Option<ledgerline_support::Alert>>,
    pub(crate) calendar: Arc<crate::calendar::Calendar>,
    /// The newest epoch that every lane is known to have logged.
    logged: AtomicU64,
    /// Whether the running replica has caught up since its start.
    has_caught_up: watch::Sender<bool>,
    /// The node's metrics, which outlast its replicas.
    pub metrics: Metrics,
    /// What the node knows of events that hang or crash the application.
    pub quarantine: Arc<Quarantine>,
    /// Some of the events that the node has run, on which a new version is tried.
    pub samples: Arc<Samples>,
    /// The ledger's id, once the node has read it from the checkpoint store.
    pub ledger: Arc<OnceLock<u64>>,
    /// The node's side of Kafka's protocol, if it serves topics.
    pub(crate) broker: OnceLock<Weak<Broker>>,
    name: String,
    /// Its part according to the configuration file, which is shown while it has no replica.
    node: NodeId,
    started: Instant,
    state: watch::Sender<State>,
    newest_complete: watch::Sender<Epoch>,
    preparation: Mutex<Option<Preparation>>,
    successor: Mutex<Option<Arc<Identity>>>,
    checkpoint_store_error: Mutex<Option<String>>,
    prompt: Notify,
}

impl Gateway {
    pub(crate) fn new(
        application: Arc<Application>,
        name: &str,
        node: NodeId,
        idempotency_window: Duration,
    ) -> Gateway {
        Gateway {
            metrics: Metrics::new(&application),
            samples: Arc::new(Samples::of_node(name, &application)),
            application: Mutex::new(application),
            tickets: Tickets::new(),
            posts: WaitingClients::default(),
            single_posts: Groups::new(posting::MOST_SINGLE_POSTS),
            point_reads: Groups::new(SMALL_READ_KEYS),
            producers: Producers::default(),
            topics: Arc::default(),
            window: Arc::default(),
            disk: Arc::default(),
            backups: Arc::default(),
            sinks: Default::default(),
            stored: StoredAnswers::new(),
            clocks: Clocks::new(idempotency_window),
            settings: Mutex::default(),
            settings_alert: Mutex::default(),
            calendar: Arc::default(),
            schemas: Default::default(),
            logged: AtomicU64::new(0),
            has_caught_up: watch::Sender::new(false),
            quarantine: Arc::default(),
            ledger: Arc::default(),
            broker: OnceLock::new(),
            name: name.into(),
            node,
            started: Instant::now(),
            state: watch::Sender::new(State::Waiting(Phase::Starting)),
            newest_complete: watch::Sender::default(),
            preparation: Mutex::default(),
            successor: Mutex::default(),
            checkpoint_store_error: Mutex::default(),
            prompt: Notify::new(),
        }
    }

    /// Sends requests to this replica from now on.
    pub(crate) fn open(&self, running: Running) {
        self.has_caught_up.send_replace(false);
        self.posts.hand_over(running.node, &running.inputs);
        self.producers.hand_over(running.node, &running.inputs);
        self.state.send_replace(State::Running(running));
    }

    /// Lets go of the replica, if there is one.
    pub(crate) fn close(&self, phase: Phase) {
        self.state.send_replace(State::Waiting(phase));
    }

    /// Whether the latest replica has caught up, even if it has ended since.
    pub(crate) fn has_caught_up(&self) -> bool {
        *self.has_caught_up.borrow()
    }

    /// Keeps new requests from the running replica, and returns once it has answered all others.
    pub(crate) async fn drain(&self) {
        self.state.send_modify(|state| {
            *state = match std::mem::replace(state, State::Waiting(Phase::Restoring)) {
                State::Running(running) => State::Draining(running),
                other => other,
            }
        });
        self.producers.hold();
        while !self.tickets.are_all_settled()
            || !self.posts.are_all_settled()
            || !self.producers.are_all_settled()
        {
            sleep(DRAIN_POLL).await;
        }
    }

    /// Has the node look for a proposed reconfiguration or its verdict now, and for a new backup or sink.
    pub fn prompt(&self) {
        self.backups.prompt();
        self.sinks.prompt();
        self.prompt.notify_one();
    }

    pub(crate) async fn prompted(&self) {
        self.prompt.notified().await;
    }

    pub(crate) fn note_preparation(&self, preparation: Option<Preparation>) {
        *self.preparation.lock() = preparation;
    }

    pub(crate) fn note_checkpoint_store_error(&self, error: Option<String>) {
        *self.checkpoint_store_error.lock() = error;
    }

    /// The version that runs now. A later one has all its tables and streams, and reads its rows.
    pub async fn application(&self) -> Result<Arc<Application>, Failure> {
        self.with_replica(|running| running.application.clone()).await
    }

    /// The ledger's nodes as the running replica knows them, if there is one.
    pub fn members(&self) -> Option<Vec<NodeConfig>> {
        match &*self.state.borrow() {
            State::Running(running) | State::Draining(running) => Some(running.members.clone()),
            State::Waiting(_) => None,
        }
    }

    pub(crate) fn mesh(&self) -> Option<Arc<Mesh>> {
        match &*self.state.borrow() {
            State::Running(running) | State::Draining(running) => running.mesh.clone(),
            State::Waiting(_) => None,
        }
    }

    /// The newest epoch that every lane is known to have logged.
    pub(crate) fn logged(&self) -> Epoch {
        Epoch(self.logged.load(Relaxed))
    }

    /// Follows the newest checkpoint that is known to be complete.
    pub(crate) fn completions(&self) -> watch::Receiver<Epoch> {
        self.newest_complete.subscribe()
    }

    pub(crate) fn note_complete(&self, epoch: Epoch) {
        self.note_logged(epoch);
        let raise = |newest: &mut Epoch| std::mem::replace(newest, epoch.max(*newest)) < epoch;
        if self.newest_complete.send_if_modified(raise) {
            self.metrics.record_checkpoint();
        }
    }

    /// Reads stored keys at one point of the serial order, later than any result already seen.
    pub async fn read(&self, keys: &[Vec<u8>]) -> Result<ReadAnswer, Failure> {
        let waits_ms = &READ_WAITS_MS[usize::from(keys.len() > SMALL_READ_KEYS)..];
        let reply = self.ask_until_room(waits_ms, |it| Read::of_keys(it, keys.to_vec())).await?;
        answer_to(keys, &reply)
    }

    /// As [`Self::read`] of one key. It may go together with others.
    pub async fn read_one(&self, key: &[u8]) -> Result<ReadAnswer, Failure> {
        let send = async |keys: Vec<Vec<u8>>| {
            let read = |ticket| Input::Read(Read::of_keys(ticket, keys.clone()));
            let reply = self.ask(&READ_WAITS_MS, read).await;
            if reply.as_ref().is_ok_and(|reply| ReadAnswer::is_deferred(reply)) {
                return Vec::new();
            }
            let answer = reply.and_then(|reply| answer_to(&keys, &reply));
            let share = |index: usize| {
                let ReadAnswer { epoch, position, ref rows } =
                    *answer.as_ref().map_err(Failure::clone)?;
                Ok(ReadAnswer { epoch, position, rows: vec![rows[index].clone()] })
            };
            (0..keys.len()).map(share).collect()
        };
        match self.point_reads.run(((), key.to_vec()), send).await {
            Some(answer) => answer,
            // Its group's first client has hung up, or the rows were too large together.
            None => Box::pin(self.read(&[key.to_vec()])).await,
        }
    }

    /// Reads a page of an ordered table, with the same promise.
    pub async fn scan(&self, scan: &Scan) -> Result<Page, Failure> {
        let request = |ticket| Input::Read(Read::of_page(ticket, scan.clone()));
        let page = Page::decode(&self.ask(&READ_WAITS_MS[1..], request).await?);
        page.map_err(|_| Failure::Unavailable("the answer to a scan was malformed".into()))
    }

    /// Reads the rows that a page of an index's entries names, with the same promise.
    pub async fn search(&self, scan: &Scan) -> Result<Found, Failure> {
        let read = |ticket| Read::of_search(ticket, scan.clone());
        let found = Found::decode(&self.ask_until_room(&READ_WAITS_MS[1..], read).await?);
        found.map_err(|_| Failure::Unavailable("the answer to a search was malformed".into()))
    }

    /// Repeats a read for as long as it is deferred.
    async fn ask_until_room(
        &self,
        waits_ms: &[u64],
        read: impl Fn(Ticket) -> Read,
    ) -> Result<Bytes, Failure> {
        let deadline = Instant::now() + RESULT_PATIENCE;
        while Instant::now() <= deadline {
            let reply = self.ask(waits_ms, |ticket| Input::Read(read(ticket))).await?;
            if !ReadAnswer::is_deferred(&reply) {
                return Ok(reply);
            }
        }
        Err(Failure::Unavailable(NO_ROOM_FOR_READS.into()))
    }

    /// Returns once the order log holds the decision.
    pub async fn decide(&self, decision: Decision) -> Result<(), Failure> {
        let propose = |ticket| Input::Propose(Proposal { ticket, decision: decision.clone() });
        self.ask(&READ_WAITS_MS[1..], propose).await.map(drop).map_err(|failure| match failure {
            Failure::Unavailable(reason) => Failure::OutcomeUnknown(reason),
            other => other,
        })
    }

    /// Gives the replica a request that is safe to repeat, with a new ticket each time, until any
    /// of them is answered.
    async fn ask(
        &self,
        waits_ms: &[u64],
        request: impl Fn(Ticket) -> Input,
    ) -> Result<Bytes, Failure> {
        let mut tries = FuturesUnordered::new();
        for &wait_ms in waits_ms {
            let ask = |running: &Running| {
                let claim = self.tickets.claim(running.node);
                running.inputs.send(request(claim.ticket));
                claim
            };
            tries.push(self.with_replica(ask).await?.reply());
            let reply = timeout(Duration::from_millis(wait_ms), tries.next()).await;
            if let Ok(Some(Some(reply))) = reply {
                return Ok(reply);
            }
        }
        Err(Failure::Unavailable("the ledger is stalled; `status` says what it waits for".into()))
    }

    /// Returns once the ledger waits because no build runs in every shard.
    pub(crate) async fn until_rollout_is_awaited(&self) {
        while !self.status().await.engine.is_some_and(|report| report.awaits_rollout) {
            sleep(WANT_CHECKPOINT_INTERVAL).await;
        }
    }

    /// Has this node write new bases of its shard's tables, after the next checkpoint.
    pub async fn ask_for_bases(&self) -> Result<(), Failure> {
        self.with_replica(|running| running.checkpoint_store.ask_for_bases()).await
    }

    /// Takes the clocks' time on an operator's word, and returns it.
    pub async fn confirm_clocks(&self) -> Result<ledgerline_api::Timestamp, Failure> {
        let no_time = || Failure::Unavailable("it hears no majority of clocks that agree".into());
        let time_ms = self.calendar.confirm().await.ok_or_else(no_time)?.0;
        let time = ledgerline_backup::shown(time_ms);
        tracing::info!("an operator has confirmed that the time is {time}");
        Ok(time)
    }

    /// What this node knows about poison events. The replica's progress is read last, so that it
    /// comes from a replica that started after the reported fence.
    pub async fn testify(&self) -> Testimony {
        let testimony = self.quarantine.testify();
        let Status { name, engine, .. } = self.status().await;
        Testimony { name, now: engine.as_ref().map(Reach::of), ..testimony }
    }

    /// Takes in the version that is about to run, which no binary holds if it is written in SQL.
    pub(crate) fn note_version(&self, version: &Arc<Application>) {
        if version.sql().is_some() {
            self.samples.make_room_for(version);
            *self.application.lock() = version.clone();
        }
    }

    /// The node's state at this moment.
    pub async fn status(&self) -> Status {
        let application = self.application.lock().clone();
        let mut status = Status::new(&self.name, self.node, &application);
        status.release = crate::status::own_release().await;
        status.preparation = self.preparation.lock().clone();
        status.checkpoint_store_error = self.checkpoint_store_error.lock().clone();
        status.uptime_ms = self.started.elapsed().as_millis() as u64;
        (status.events, status.rejected_events) = self.metrics.events();
        status.admission = self.window.report();
        if let Some(broker) = self.broker.get().and_then(Weak::upgrade) {
            status.listener = Some(broker.usage().into());
            status.topic_ends = topic_offsets(broker.ledger(), |extent| extent.end);
            status.topic_starts = topic_offsets(broker.ledger(), |extent| extent.start);
        }
        status.activity = self.metrics.activity(&application);
        status.alerts = self.quarantine.alerts(*self.newest_complete.borrow());
        status.alerts.extend(crate::status::credentials::alerts());
        status.alerts.extend(self.settings_alert.lock().clone());
        self.disk.describe(&mut status);
        self.backups.describe(&mut status);
        self.sinks.describe(&mut status);
        let (asker, report) = oneshot::channel();
        match &*self.state.borrow() {
            State::Waiting(phase) => {
                status.phase = *phase;
                return status;
            }
            State::Running(running) | State::Draining(running) => {
                let Running {
                    configuration,
                    node,
                    application,
                    questions,
                    log,
                    mesh,
                    state_store,
                    checkpoint_store,
                    ..
                } = running;
                (status.shard, status.replica) = (node.shard.0, node.replica);
                (status.configuration, status.version) =
                    (Some(*configuration), Some(application.version()));
                status.format = Some(checkpoint_store.format());
                let _ = questions.try_send(asker);
                log.report(&mut status);
                // A store that is full still answers every look.
                let error = &mut status.checkpoint_store_error;
                *error = error.take().or_else(|| checkpoint_store.upload_failure());
                status.alerts.extend(crate::checkpoint::damage_alert(checkpoint_store));
                status.alerts.extend(self.clocks.alerts(&self.name, &*log.order));
                status.alerts.extend(self.schemas.alert(&self.name));
                status.alerts.extend(self.metrics.misfit_alert());
                self.calendar.report(&self.name, &mut status);
                status.problems.extend(running.awaited_feed.iter().map(|feed| {
                    format!(
                        "the change feed `{feed}` is not on yet; if that lasts, run `layout apply`"
                    )
                }));
                status.mesh = mesh.as_ref().map(|mesh| mesh.report());
                let mesh = status.mesh.as_ref();
                status
                    .problems
                    .extend(mesh.and_then(|it| cut_off(it, node.shard.0, &running.members)));
                status.state_store = Some(state_store.report());
            }
        }
        status.engine = timeout(REPORT_PATIENCE, report).await.ok().and_then(Result::ok);
        if let Some((engine, standing)) = status.engine.as_ref().zip(self.standing()) {
            for output in standing.identity.layout.live_outputs() {
                let count = engine.emitted.get(&output.id).copied().unwrap_or(0);
                status.output_records.insert(output.name.clone(), count);
            }
            if let Some(settings) = &*self.settings.lock() {
                let Standing { application, format, .. } = &standing;
                status.alerts.extend(idempotence::alerts(engine, application, settings, *format));
            }
        }
        status.problems.extend(status.engine.as_ref().and_then(stall));
        status.alerts.extend(status.engine.as_ref().and_then(rollout_alert));
        status.alerts.extend(status.engine.as_ref().and_then(crate::status::groups_alert));
        if status.engine.as_ref().is_some_and(|report| report.lacks_keys) {
            status.alerts.push(crate::checkpoint::lost_keys_alert(&self.name));
        }
        status.phase = match &status.engine {
            Some(report) if report.caught_up => Phase::Serving,
            Some(_) => Phase::CatchingUp,
            None => Phase::Unresponsive,
        };
        status
    }

    /// `act` must not block, and must not keep any part of the replica alive.
    async fn with_replica<T>(&self, act: impl FnOnce(&Running) -> T) -> Result<T, Failure> {
        if let State::Running(running) = &*self.state.borrow() {
            return Ok(act(running));
        }
        let mut changes = self.state.subscribe();
        let settled = changes.wait_for(|state| {
            matches!(state, State::Running(_) | State::Waiting(Phase::Stopping | Phase::Standby))
        });
        drop(timeout(REPLICA_PATIENCE, settled).await);
        match &*self.state.borrow() {
            State::Running(running) => Ok(act(running)),
            State::Draining(_) => Err(Failure::Unavailable(
                "the ledger is changing its layout, version or topics".into(),
            )),
            State::Waiting(phase) => Err(Failure::Unavailable(format!("the node is {phase}"))),
        }
    }
}

fn answer_to(keys: &[Vec<u8>], reply: &Bytes) -> Result<ReadAnswer, Failure> {
    let answer = ReadAnswer::decode(reply).ok().filter(|answer| answer.rows.len() == keys.len());
    answer.ok_or_else(|| Failure::Unavailable("the answer to a read was malformed".into()))
}
