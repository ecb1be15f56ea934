//! The client: one shared view of the cluster, and the task that keeps it fresh.
//!
//! The task asks the brokers in turn, and never waits for an answer before asking the next. So a
//! paused broker delays a refresh by one tick, and a broker with an old view is soon outvoted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::DropGuard;

use crate::error::{NOT_LIVE, TIMED_OUT};
use crate::metadata::topic_name;
use crate::security::{Handshake, Security};
use crate::transport::Transport;
use crate::versions::Served;
use crate::{BrokerId, Connection, Error, ErrorCode, Metadata, Result, Topic, TopicPartition};

/// The least time between two refreshes, however many callers ask for one.
const BUSY_REFRESH: Duration = Duration::from_millis(50);
const IDLE_REFRESH: Duration = Duration::from_secs(1);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
const THROTTLE_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// How long a call that retries by itself goes on trying.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// A Kafka cluster. Clones share their metadata.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    _stop_refreshing: Arc<DropGuard>,
}

struct Shared {
    bootstrap: Vec<String>,
    handshake: Arc<Handshake>,
    /// What the broker at each address has said that it serves.
    served: Mutex<BTreeMap<String, Arc<Served>>>,
    tracked: Mutex<BTreeSet<String>>,
    metadata: watch::Sender<Arc<Metadata>>,
    hurry: Notify,
    /// When a broker last answered, or when the silence ends that it then asked for.
    answered_at: Mutex<Instant>,
    throttle_logged_at: Mutex<Option<Instant>>,
    last_failure: Mutex<Option<String>>,
}

impl Client {
    /// A client for the cluster with these brokers (`host:port`, or several joined by commas).
    /// It connects in the background, and must be made inside a tokio runtime.
    pub fn new(bootstrap: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self::start(bootstrap, Handshake::default())
    }

    /// Like [`new`](Self::new), with TLS or SASL on every connection. Fails if a file is unusable.
    pub fn secured(
        bootstrap: impl IntoIterator<Item = impl AsRef<str>>,
        security: &Security,
    ) -> anyhow::Result<Self> {
        Ok(Self::start(bootstrap, Handshake::new(security)?))
    }

    fn start(bootstrap: impl IntoIterator<Item = impl AsRef<str>>, handshake: Handshake) -> Self {
        let mut addresses = Vec::new();
        for list in bootstrap {
            addresses.extend(list.as_ref().split(',').map(|address| address.trim().to_owned()));
        }
        let shared = Arc::new(Shared {
            bootstrap: addresses,
            handshake: Arc::new(handshake),
            served: Mutex::default(),
            tracked: Mutex::default(),
            metadata: watch::Sender::default(),
            hurry: Notify::new(),
            answered_at: Mutex::new(Instant::now()),
            throttle_logged_at: Mutex::default(),
            last_failure: Mutex::default(),
        });
        let stop = tokio_util::sync::CancellationToken::new();
        tokio::spawn(stop.clone().run_until_cancelled_owned(keep_fresh(shared.clone())));
        Self { shared, _stop_refreshing: Arc::new(stop.drop_guard()) }
    }

    /// The newest view of the cluster. It is empty until a broker has answered.
    pub fn metadata(&self) -> Arc<Metadata> {
        self.shared.metadata.borrow().clone()
    }

    /// Signals after every refresh: once a second, or more often while something is wrong.
    pub fn watch_metadata(&self) -> watch::Receiver<Arc<Metadata>> {
        self.shared.metadata.subscribe()
    }

    /// Why no broker has answered for the last few seconds, if none has.
    pub fn outage(&self) -> Option<Error> {
        (self.shared.answered_at.lock().elapsed() > REFRESH_TIMEOUT).then(|| self.unreachable())
    }

    /// Includes a topic in the metadata from now on.
    pub fn track(&self, topic: &str) {
        let mut tracked = self.shared.tracked.lock();
        if !tracked.contains(topic) {
            tracked.insert(topic.to_owned());
            self.refresh_soon();
        }
    }

    /// Says that the metadata looks out of date. Calling it often does no harm.
    pub fn refresh_soon(&self) {
        self.shared.hurry.notify_one();
    }

    /// Asks for a refresh and returns the next view, for however long no broker answers.
    pub async fn refreshed(&self) -> Arc<Metadata> {
        let mut updates = self.watch_metadata();
        loop {
            self.refresh_soon();
            if timeout(BUSY_REFRESH, updates.changed()).await.is_ok() {
                return self.metadata();
            }
        }
    }

    /// Tracks these topics, and returns a new view that says of each whether it exists.
    pub async fn describe(&self, topics: &[impl AsRef<str>]) -> Result<Arc<Metadata>> {
        topics.iter().for_each(|topic| self.track(topic.as_ref()));
        let described = async {
            loop {
                let metadata = self.refreshed().await;
                if topics.iter().all(|topic| metadata.topics.contains_key(topic.as_ref())) {
                    return metadata;
                }
            }
        };
        timeout(REFRESH_TIMEOUT, described).await.map_err(|_| self.unreachable())
    }

    /// Tracks a topic, and returns it as it is now.
    pub async fn topic(&self, name: &str) -> Result<Topic> {
        self.describe(&[name]).await?.topic(name).cloned()
    }

    /// Opens a new connection to a live broker. Requests may be sent on it at once.
    pub fn connect(&self, broker: BrokerId) -> Result<Connection> {
        let address = self.metadata().brokers.get(&broker).cloned().ok_or_else(|| {
            self.refresh_soon();
            let reason = NOT_LIVE.to_owned();
            Error::Unreachable { address: format!("broker {broker}"), reason }
        })?;
        Ok(Connection::open(self.clone(), broker, self.shared.open(address)))
    }

    /// Opens a new connection to a partition's leader, if it has one now.
    pub async fn connect_to_leader(&self, partition: &TopicPartition) -> Result<Connection> {
        if let Some(leader) = self.metadata().leader(partition) {
            return self.connect(leader.broker);
        }
        let metadata = self.describe(&[&partition.topic]).await?;
        metadata.topic(&partition.topic)?;
        let leaderless = || Error::refused(partition, ErrorCode::LeaderNotAvailable);
        self.connect(metadata.leader(partition).ok_or_else(leaderless)?.broker)
    }

    /// Opens a new connection to a broker that has just answered, if there is any.
    pub async fn connect_to_any(&self) -> Result<Connection> {
        let mut metadata = self.metadata();
        if metadata.brokers.is_empty() {
            metadata = self.describe(&[""; 0]).await?;
        }
        self.connect(metadata.answered_by.ok_or_else(|| self.unreachable())?)
    }

    /// Tells the operator now and then that a quota slows this client down.
    pub(crate) fn note_throttle(&self, broker: BrokerId, throttle: Duration) {
        if throttle.is_zero() {
            return;
        }
        let mut logged_at = self.shared.throttle_logged_at.lock();
        if logged_at.is_none_or(|at| at.elapsed() > THROTTLE_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(
                "broker {broker} asks for a pause of {} ms, as a quota of Kafka's is used up. \
                 Nothing is lost. To go faster, raise the quota of the ledger's user, or of the \
                 client id `ledgerline`",
                throttle.as_millis()
            );
        }
    }

    /// Repeats a call while it fails in a way that may pass, for a limited time. A quota is waited
    /// out however long it takes.
    pub(crate) async fn retry<T, F>(&self, call: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.retry_for(PATIENCE, call).await
    }

    pub(crate) async fn retry_for<T, F>(
        &self,
        patience: Duration,
        mut call: impl FnMut() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = Instant::now() + patience;
        let is_quota = |error: &Error| error.code() == Some(ErrorCode::ThrottlingQuotaExceeded);
        loop {
            match call().await {
                Err(error)
                    if is_quota(&error) || error.is_retriable() && Instant::now() < deadline =>
                {
                    self.refresh_soon();
                    sleep(BUSY_REFRESH).await;
                }
                outcome => return outcome,
            }
        }
    }

    fn unreachable(&self) -> Error {
        let reason = self.shared.last_failure.lock().clone();
        let reason = reason.unwrap_or_else(|| TIMED_OUT.to_owned());
        Error::Unreachable { address: self.shared.bootstrap.join(","), reason }
    }
}

async fn keep_fresh(shared: Arc<Shared>) {
    // `None` stands for a broker that has not answered its last request yet.
    let mut transports: BTreeMap<String, Option<Transport>> = BTreeMap::new();
    let mut asking = FuturesUnordered::new();
    let mut turn = 0;
    let mut asked_at = Instant::now() - IDLE_REFRESH;
    let mut hurried = false;
    loop {
        let due = asked_at + if hurried { BUSY_REFRESH } else { IDLE_REFRESH };
        tokio::select! {
            () = shared.hurry.notified(), if !hurried => hurried = true,
            Some((address, transport)) = asking.next() => match transport {
                Some(transport) => drop(transports.insert(address, Some(transport))),
                None => drop(transports.remove(&address)),
            },
            () = sleep_until(due) => {
                (asked_at, hurried) = (Instant::now(), false);
                let mut addresses = shared.addresses();
                addresses.retain(|address| !matches!(transports.get(address), Some(None)));
                turn += 1;
                if let Some(address) = addresses.iter().nth(turn % addresses.len().max(1)) {
                    let transport = transports.insert(address.clone(), None).flatten();
                    asking.push(shared.ask(address.clone(), transport));
                }
            }
        }
    }
}

impl Shared {
    /// A broker that has not been asked yet is taken to be like another.
    fn open(&self, address: String) -> Transport {
        let all = self.served.lock();
        let served = all.get(&address).or(all.values().next()).cloned().unwrap_or_default();
        Transport::open(address, self.handshake.clone(), served)
    }

    /// The bootstrap addresses stay candidates, in case every broker we know of is gone.
    fn addresses(&self) -> BTreeSet<String> {
        self.metadata.borrow().brokers.values().chain(&self.bootstrap).cloned().collect()
    }

    /// Refreshes the metadata from one broker. Returns its transport if that still works.
    async fn ask(&self, address: String, open: Option<Transport>) -> (String, Option<Transport>) {
        let open = open.filter(|transport| !transport.broken().is_cancelled());
        let is_new = open.is_none();
        let transport = open.unwrap_or_else(|| {
            Transport::open(address.clone(), self.handshake.clone(), Arc::default())
        });
        let named =
            |name: &String| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let request = MetadataRequest::default()
            .with_topics(Some(self.tracked.lock().iter().map(named).collect()))
            .with_allow_auto_topic_creation(false);
        // A broker that has been upgraded has closed its connections, so each new one asks again.
        let versions = is_new.then(|| transport.send(&Served::question()));
        let answer = transport.send(&request);
        let answers = async {
            if let Some(versions) = versions {
                let served = Arc::new(Served::from_answer(&versions.await?));
                self.served.lock().insert(address.clone(), served.clone());
                served.choose::<MetadataRequest>(&address)?;
            }
            answer.await
        };
        match timeout(REFRESH_TIMEOUT, answers).await {
            Ok(Ok(response)) if !response.brokers.is_empty() => {
                let update =
                    |view: &mut Arc<Metadata>| *view = view.updated(response, &address).into();
                self.metadata.send_modify(update);
                *self.last_failure.lock() = None;
                let heard_until =
                    transport.quiet_until().into_iter().fold(Instant::now(), Ord::max);
                let earlier = *self.answered_at.lock();
                *self.answered_at.lock() = earlier.max(heard_until);
                transport.unthrottled().await;
                return (address, Some(transport));
            }
            Ok(Err(Error::Unreachable { reason, .. })) => *self.last_failure.lock() = Some(reason),
            Ok(Err(error)) => *self.last_failure.lock() = Some(error.to_string()),
            _ => {}
        }
        (address, None)
    }
}
