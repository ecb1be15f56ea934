//! The order log's client, for nodes and for an operator's commands.

mod admin;
mod append;
mod clocks;
mod directory;
mod hedge;
mod known;
mod placement;
mod read;
mod source;
mod status;

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use ledgerline_security::Connector;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::admin::{Plan, Recovered};
use self::append::Queue;
pub use self::clocks::{ClockReading, ClockReadings};
use self::directory::Directory;
use self::known::{Author, Known};
pub use self::placement::Zones;
pub use self::read::{Reader, Records};
use crate::wire::{Errand, Failure, Peers, Request, Response};
use crate::{Error, History, Label, Lane, Member};

/// For a request that may wait for a commit.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);
/// A later answer may have waited out a pause of this process.
const FENCE_HOLDS_FOR: Duration = Duration::from_secs(2);
const TRIM_PATIENCE: Duration = Duration::from_secs(10);
const FULL: &str = "the order log is full, so new events wait; look at the log servers' status for \
                    a full disk, and see \"A full disk\" in docs/how-to/recover-order-log.md";

/// How a client finds the log.
#[derive(Clone)]
pub struct ClientConfig {
    /// The ledger's id.
    pub ledger: u64,
    /// Some of the log servers. Any one that answers names the rest of its groups.
    pub servers: Vec<Member>,
    /// How connections are secured.
    pub connector: Connector,
}

/// A client of all lanes. Its tasks end with its last clone and its last [`Reader`].
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    fence: Option<Arc<Fence>>,
    zones: Arc<Zones>,
    _stop: Arc<DropGuard>,
}

/// Says why the caller may not give lanes to servers just now, if it may not.
type Fence = dyn Fn() -> BoxFuture<'static, Result<(), String>> + Send + Sync;

struct Shared {
    peers: Peers,
    directory: watch::Sender<Directory>,
    queues: Mutex<HashMap<Lane, Arc<Queue>>>,
    known: Mutex<HashMap<Lane, Weak<Known>>>,
    may_use_reserve: AtomicBool,
    runtime: Handle,
    stopped: CancellationToken,
}

impl Client {
    /// Begins to look for the servers. It must be called inside a tokio runtime.
    pub fn new(config: ClientConfig) -> Client {
        let shared = Arc::new(Shared {
            peers: Peers::new(config.ledger, config.connector, &config.servers),
            directory: watch::Sender::default(),
            queues: Mutex::default(),
            known: Mutex::default(),
            may_use_reserve: AtomicBool::new(false),
            runtime: Handle::current(),
            stopped: CancellationToken::new(),
        });
        config.servers.iter().for_each(|server| shared.discover(server));
        let _stop = Arc::new(shared.stopped.clone().drop_guard());
        Client { _stop, shared, fence: None, zones: Arc::default() }
    }

    /// A client that creates and moves lanes so that each bears the loss of any one of these zones.
    pub fn in_zones(&self, zones: Zones) -> Client {
        Client { zones: Arc::new(zones), ..self.clone() }
    }

    /// A client that asks `fence` just before it creates or reassigns a lane, and waits while that
    /// objects. A command that was paused then does not act on a list of servers that is out of date.
    pub fn fenced<F: Future<Output = Result<(), String>> + Send + 'static>(
        &self,
        fence: impl Fn() -> F + Send + Sync + 'static,
    ) -> Client {
        Client { fence: Some(Arc::new(move || Box::pin(fence()))), ..self.clone() }
    }

    async fn pass_fence(&self) -> Result<(), String> {
        let Some(fence) = &self.fence else { return Ok(()) };
        let asked_at = Instant::now();
        fence().await?;
        match asked_at.elapsed() < FENCE_HOLDS_FOR {
            true => Ok(()),
            false => Err("the check of the list of servers took too long to count".to_owned()),
        }
    }

    /// Replaces [`ClientConfig::servers`].
    pub fn configure(&self, servers: &[Member]) {
        self.shared.peers.configure(servers);
        servers.iter().for_each(|server| self.shared.discover(server));
    }

    /// Whether this client has lately heard from a leader of the lane that has its majority, or
    /// from a follower that relays to one.
    pub fn reaches_leader(&self, lane: Lane) -> bool {
        self.shared.directory.borrow().was_led_lately(lane)
    }

    /// The names of the servers that do not answer this client. It notices a cut within 3 s.
    pub fn silent_servers(&self) -> Vec<String> {
        self.shared.directory.borrow().silent()
    }

    /// The name of the server that this client takes for the lane's leader.
    pub fn leader_of(&self, lane: Lane) -> Option<String> {
        self.shared.directory.borrow().leader(lane).map(|(name, _)| name)
    }

    /// Offers a record to the lane's leader, after those offered before, until it is committed.
    ///
    /// It never blocks. After a change of leader the record may be committed twice, or after a
    /// later one. It is dropped if it is larger than [`crate::MAX_RECORD_BYTES`], if an equal one
    /// still waits, or if 64 MiB are waiting for the lane already.
    pub fn append(&self, lane: Lane, record: Bytes) {
        let known = self.shared.known(lane);
        self.queue(lane).push(record, |record| {
            known.inspect(|known| known.add(record.clone(), Author::ThisClient));
        });
    }

    /// Whether appending this record again would be of no use just now. It still waits to be
    /// committed, or it is large, and an open reader has yet to reach it.
    pub fn is_under_way(&self, lane: Lane, record: &Bytes) -> bool {
        self.queue(lane).holds(record)
            || self.shared.known(lane).is_some_and(|known| known.is_unread(record))
    }

    /// Gives the lane's open readers a record that another client is appending, so that no server
    /// need send it. They hand it out only if it is committed.
    pub fn expect(&self, lane: Lane, record: Bytes) {
        self.shared.known(lane).inspect(|known| known.add(record, Author::Another));
    }

    /// Has the lane's records, also those that wait, committed in this timeline and in no other.
    /// Once the lane has resumed, they wait for the next call.
    pub fn confine(&self, lane: Lane, timeline: u64) {
        self.queue(lane).confine(timeline);
    }

    fn queue(&self, lane: Lane) -> Arc<Queue> {
        let mut queues = self.shared.queues.lock();
        let queue = queues.entry(lane).or_insert_with(|| {
            let queue = Arc::new(Queue::new());
            self.shared.spawn(append::deliver(self.shared.clone(), lane, queue.clone()));
            queue
        });
        queue.clone()
    }

    /// Waits until one of the first `lanes` lacks a majority of disks with room, or until none does.
    pub async fn await_fullness(&self, lanes: u16, is_full: bool) {
        let holds = |now: &Directory| now.full.range(..lanes).next().is_some() == is_full;
        _ = self.shared.directory.subscribe().wait_for(holds).await;
    }

    /// Says whether records, also those that wait, may use the reserve of a disk that is full. The
    /// caller must then append no more than it takes to have the log trimmed.
    pub fn use_reserve(&self, may_use_reserve: bool) {
        self.shared.may_use_reserve.store(may_use_reserve, Relaxed);
    }

    /// Reads the lane's committed records, from the first at or after this offset.
    pub fn read(&self, lane: Lane, from: i64) -> Reader {
        Reader::start(self.clone(), lane, from.max(0) as u64)
    }

    /// The lane's history, with every record that was committed before this call. It waits through
    /// any outage.
    pub async fn history(&self, lane: Lane) -> History {
        let mut directory = self.shared.directory.subscribe();
        loop {
            match self.shared.run_errand(lane, Errand::History).await {
                Ok(Response::History(history)) => return history,
                _ => _ = timeout(RETRY_PAUSE, directory.changed()).await,
            }
        }
    }

    /// The lane's label. It waits through any outage.
    pub async fn label(&self, lane: Lane) -> Label {
        self.ask_label(lane, None).await
    }

    /// Changes the lane's label if it is still `from`, and gives what it is then. It waits through any outage.
    pub async fn relabel(&self, lane: Lane, from: Label, to: Label) -> Label {
        self.ask_label(lane, Some((from, to))).await
    }

    async fn ask_label(&self, lane: Lane, change: Option<(Label, Label)>) -> Label {
        let mut directory = self.shared.directory.subscribe();
        loop {
            match self.shared.run_errand(lane, Errand::Label(change)).await {
                Ok(Response::Label(label)) => return label,
                _ => _ = timeout(RETRY_PAUSE, directory.changed()).await,
            }
        }
    }

    /// Waits until the lane is in a timeline that is not among these.
    pub async fn await_new_timeline(&self, lane: Lane, known: &BTreeSet<u64>) {
        let mut directory = self.shared.directory.subscribe();
        loop {
            let route = directory.borrow().route(lane);
            if !known.contains(&self.history(lane).await.timeline()) {
                return;
            }
            _ = directory.wait_for(|now| now.route(lane) != route).await;
        }
    }

    /// Returns once the lane is not in this timeline, which the caller knows to have ended.
    ///
    /// A server that has gone on elsewhere leaves notes behind, which still prove its old folder. A
    /// majority of those brings their timeline back. This voids their proofs, so that the lane resumes
    /// as after a power cut.
    pub async fn end_timeline(&self, lane: Lane, ended: u64) {
        let is_current = async || self.history(lane).await.timeline() == ended;
        while is_current().await {
            let holders = self.shared.directory.borrow().holders(lane);
            let id_on = async |name| match self
                .shared
                .ask(name, Request::Report { lane, open: false })
                .await
            {
                Ok(Response::Report(Some(report))) => Some((name, report.id)),
                _ => None,
            };
            let ids = join_all(holders.iter().map(|name| id_on(name.as_str()))).await;
            // Another client may have been quicker, and those ids may be the next timeline's.
            if is_current().await {
                let retire = |(name, id)| {
                    self.shared.ask(name, Request::Retire { lane, id, set_aside: false })
                };
                join_all(ids.into_iter().flatten().map(retire).collect::<Vec<_>>()).await;
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Lets the servers drop the lane's records below this offset, which must be committed.
    pub async fn trim(&self, lane: Lane, before: i64) -> Result<(), Error> {
        let trim = Errand::Trim(before.max(0) as u64);
        let what = format!("trim lane {lane} of the order log");
        persist(&what, TRIM_PATIENCE, || self.shared.run_errand(lane, trim.clone())).await?;
        Ok(())
    }

    /// The servers that have answered lately, each with what its wall clock shows now, in
    /// milliseconds since 1970.
    pub fn clocks(&self) -> Vec<(String, u64)> {
        self.shared.directory.borrow().clocks()
    }

    /// What keeps this client from working just now, each with its remedy.
    pub fn problems(&self) -> Vec<String> {
        let mut problems = self.shared.directory.borrow().problems();
        if self.shared.may_use_reserve.load(Relaxed) {
            problems.push(FULL.to_owned());
        }
        let queues = self.shared.queues.lock();
        problems.extend(queues.iter().filter_map(|(&lane, queue)| queue.problem(lane)));
        problems.sort();
        problems
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    /// `None` while the lane has no reader.
    fn known(&self, lane: Lane) -> Option<Arc<Known>> {
        self.known.lock().get(&lane)?.upgrade()
    }

    fn known_to_a_new_reader(&self, lane: Lane) -> Arc<Known> {
        let known = self.known(lane).unwrap_or_default();
        self.known.lock().insert(lane, Arc::downgrade(&known));
        known
    }

    async fn ask(&self, name: &str, request: Request) -> Result<Response, String> {
        self.peers.call(name, request, CALL_TIMEOUT).await.map_err(|failure| failure.to_string())
    }

    /// Asks the leader, through a follower if need be. Gives up as soon as the route changes.
    async fn run_errand(&self, lane: Lane, errand: Errand) -> Result<Response, String> {
        let mut directory = self.directory.subscribe();
        let route = directory.borrow().route(lane).ok_or_else(|| no_leader(lane))?;
        tokio::select! {
            answer = self.ask(&route.server, route.request(lane, errand)) => answer,
            _ = directory.wait_for(|now| now.route(lane).as_ref() != Some(&route)) => {
                Err(format!("the leader of lane {lane} changed"))
            }
        }
    }

    /// Gives up as soon as another server leads.
    async fn ask_leader(&self, lane: Lane, request: Request) -> Result<Response, String> {
        let mut directory = self.directory.subscribe();
        let leader = directory.borrow().leader(lane).ok_or_else(|| no_leader(lane))?;
        tokio::select! {
            answer = self.ask(&leader.0, request) => answer,
            _ = directory.wait_for(|now| now.leader(lane).as_ref() != Some(&leader)) => {
                Err(format!("the leader of lane {lane} changed"))
            }
        }
    }
}

fn no_leader(lane: Lane) -> String {
    format!(
        "lane {lane} of the order log has no leader; start its log servers, of which it needs a \
         majority, and all after a majority has lost power"
    )
}

fn unexpected() -> String {
    Failure::unexpected().to_string()
}

/// Repeats an attempt until it succeeds or the time is up. The error gives the last obstacle.
async fn persist<T, F: Future<Output = Result<T, String>>>(
    what: &str,
    wait: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T, Error> {
    let mut obstacle = "the log servers did not answer".to_owned();
    let mut said_at = Instant::now();
    let attempts = async {
        loop {
            match attempt().await {
                Ok(done) => return done,
                Err(why) => obstacle = why,
            }
            if said_at.elapsed() > EXPLAIN_EVERY {
                tracing::warn!("waiting to {what}: {obstacle}");
                said_at = Instant::now();
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let done = timeout(wait, attempts).await;
    done.map_err(|_| {
        Error::Unavailable(format!(
            "could not {what} in {wait:?}: {obstacle}. It is safe to repeat"
        ))
    })
}

/// Refuses a list that is empty, or has a name or an address twice.
pub(crate) fn check_servers(servers: &[Member]) -> Result<(), Error> {
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    let complaint = servers.iter().find_map(|Member { name, address }| {
        if !names.insert(name) {
            Some(format!("two log servers are named {name}; give each a name of its own"))
        } else if !addresses.insert(address) {
            Some(format!("two log servers have the address {address}; give each its own"))
        } else {
            None
        }
    });
    let empty = servers.is_empty().then(|| "name at least one log server".to_owned());
    complaint.or(empty).map_or(Ok(()), |complaint| Err(Error::Invalid(complaint)))
}
