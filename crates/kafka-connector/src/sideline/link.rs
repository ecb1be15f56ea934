//! The requests that sidelining makes. None is retried here, as the next reading shows what is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline_kafka::{
    BrokerId, BrokerSettings, Client, Connection, Edit, Edits, Error, ErrorCode, LeaderChanges,
    Result,
};
use tokio::time::{Instant, timeout};

use super::entries::{Entry, FETCHERS, FOLLOWER_LIST, FOLLOWER_RATE, LEADER_LIST, LEADER_RATE};
use super::view::{self, View};

/// A silent broker must not keep us from noticing that a sidelined one is needed.
const READ_PATIENCE: Duration = Duration::from_millis(700);
const WRITE_PATIENCE: Duration = Duration::from_secs(2);
/// TLS and SASL take up to five round trips, which to a slow broker is longer than one call may wait.
/// So a connection is kept this long even if calls on it time out.
const LOGIN_TIME: Duration = Duration::from_secs(5);
/// A reader that has not shown a change this long after it was accepted is given up for another.
const STALE_AFTER: Duration = Duration::from_secs(2);
const TOPIC_KEYS: [&str; 3] = [LEADER_LIST, FOLLOWER_LIST, view::MIN_IN_SYNC];
const BROKER_KEYS: [&str; 7] = [
    LEADER_RATE,
    FOLLOWER_RATE,
    FETCHERS,
    view::LAG_TIME,
    view::FETCH_BYTES,
    view::WINDOWS,
    view::WINDOW_SECONDS,
];

/// One change to the cluster. It is harmless if it is repeated, or if it comes late.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Appends these entries to their topics' lists.
    Add(Vec<Entry>),
    /// Removes these entries.
    Remove(Vec<Entry>),
    /// Puts partitions' replicas in these orders, and has the first lead.
    Lead(LeaderChanges),
    /// Puts partitions' replicas in these orders, with no election.
    Order(LeaderChanges),
    /// Puts this broker last wherever these topics record it as second, if it is still claimed.
    StepBack(BrokerId, Vec<String>),
    /// Swaps two replicas other than this one in these partitions' lists, and swaps them back.
    Nudge(BrokerId, LeaderChanges),
    /// Edits these brokers' settings.
    Configure(BTreeMap<BrokerId, Edits>),
}

pub struct Link {
    pub client: Client,
    /// The broker that we read from and that passes our changes on to the controller. If it is cut
    /// off from the controller, its view is old, but then no change that follows from it is made.
    reader: Option<Connection>,
    /// The last change that Kafka accepted, and when it first did so through this reader.
    accepted: Option<(Change, Instant)>,
    /// Each with the time at which it was opened.
    connections: BTreeMap<BrokerId, (Connection, Instant)>,
    /// The brokers that lacked records which another had, and that we therefore do not read from.
    pub behind: BTreeSet<BrokerId>,
    /// Decides whom we read from next.
    turn: usize,
    /// The command, unlike a node, can afford to wait for a very slow broker.
    pub patience: u32,
}

impl Link {
    pub fn new(client: Client, turn: usize) -> Link {
        Link {
            client,
            reader: None,
            accepted: None,
            connections: BTreeMap::new(),
            behind: BTreeSet::new(),
            turn,
            patience: 1,
        }
    }

    /// Reads these topics, from a broker that is not among `slow` if there is one.
    pub async fn view(&mut self, topics: &[&str], slow: &BTreeSet<BrokerId>) -> Result<View> {
        let mut metadata = self.client.metadata();
        if metadata.brokers().len() == 0 {
            metadata = self.client.describe(&[""; 0]).await?;
        }
        let mut fit: Vec<_> = metadata.brokers().map(|(broker, _)| broker).collect();
        for avoided in [&self.behind, slow] {
            if fit.iter().any(|it| !avoided.contains(it)) {
                fit.retain(|it| !avoided.contains(it));
            }
        }
        let reader = match self.reader.take() {
            Some(reader) if !reader.is_broken() && fit.contains(&reader.broker()) => reader,
            _ => {
                self.turn = self.turn.wrapping_add(1);
                self.client.connect(fit[self.turn % fit.len()])?
            }
        };
        // The in-sync replicas are read last, so that they are at least as new as the claims.
        let read = async {
            let settings = reader.topic_settings(topics, &TOPIC_KEYS).await?;
            Ok((settings, reader.metadata(Some(topics)).await?))
        };
        let (settings, metadata) = within(READ_PATIENCE * self.patience, &reader, read).await?;
        let mut known = BTreeMap::new();
        for (topic, settings) in settings {
            match settings {
                Err(error) if error.code() == Some(ErrorCode::UnknownTopicOrPartition) => {}
                settings => drop(known.insert(topic, settings?)),
            }
        }
        self.reader = Some(reader);
        Ok(View::new(&metadata, known))
    }

    /// Those of a view's live brokers that lack a record of a sideline which another has.
    pub async fn lacking_records(&mut self, view: &View) -> BTreeSet<BrokerId> {
        let topics = &Vec::from_iter(view.topics());
        let lists = self.ask_each(view.live.clone(), |it| async move {
            let lists = it.topic_settings(topics, &[FOLLOWER_LIST]).await?;
            let entries = lists.iter().flat_map(|(topic, settings)| {
                let list = settings.as_ref().ok().and_then(|it| it.get(FOLLOWER_LIST));
                let items = list.into_iter().flat_map(|it| it.split(','));
                items.filter_map(|item| Entry::parse(topic, FOLLOWER_LIST, item))
            });
            Ok(BTreeSet::from_iter(entries))
        });
        let known =
            Vec::from_iter(lists.await.into_iter().flat_map(|(id, it)| Some((id, it.ok()?))));
        let all = BTreeSet::from_iter(known.iter().flat_map(|(_, entries)| entries));
        known.iter().filter(|(_, entries)| entries.len() < all.len()).map(|it| it.0).collect()
    }

    /// Makes a call to the broker that the last view came from.
    pub async fn ask_reader<T>(
        &mut self,
        call: impl AsyncFnOnce(&Connection) -> Result<T>,
    ) -> Result<T> {
        let reader = match self.reader.take() {
            Some(reader) => reader,
            None => self.client.connect_to_any().await?,
        };
        let answer = within(WRITE_PATIENCE * self.patience, &reader, call(&reader)).await?;
        self.reader = Some(reader);
        Ok(answer)
    }

    /// Makes a call to each of these brokers at once.
    pub async fn ask_each<T, F: Future<Output = Result<T>>>(
        &mut self,
        brokers: impl IntoIterator<Item = BrokerId>,
        call: impl Fn(Connection) -> F,
    ) -> BTreeMap<BrokerId, Result<T>> {
        let (patience, call) = (READ_PATIENCE * self.patience, &call);
        let brokers: Vec<_> = brokers.into_iter().map(|it| (it, self.connect(it))).collect();
        let ask = |(broker, connection): (_, Result<Connection>)| async move {
            let answer = async {
                let connection = connection?;
                within(patience, &connection, call(connection.clone())).await
            };
            (broker, answer.await)
        };
        let answers: BTreeMap<_, _> =
            join_all(brokers.into_iter().map(ask)).await.into_iter().collect();
        self.connections.retain(|broker, (_, opened)| {
            opened.elapsed() < LOGIN_TIME || !matches!(answers.get(broker), Some(Err(_)))
        });
        answers
    }

    /// The settings that matter to sidelining, of each of these brokers.
    pub async fn settings(
        &mut self,
        brokers: impl IntoIterator<Item = BrokerId>,
    ) -> BTreeMap<BrokerId, Result<BrokerSettings>> {
        self.ask_each(brokers, |it| async move { it.broker_settings(&BROKER_KEYS).await }).await
    }

    /// Makes a change. With `dry_run`, Kafka only says whether it would.
    pub async fn apply(&mut self, change: &Change, dry_run: bool) -> Result<()> {
        let edits = match change {
            Change::Add(entries) => list_edits(entries, Edit::Append),
            Change::Remove(entries) => list_edits(entries, Edit::Subtract),
            Change::Lead(orders) => {
                let orders = if dry_run { LeaderChanges::new() } else { orders.clone() };
                return self.ask_reader(async |it| it.prefer_leaders(orders).await).await;
            }
            Change::Order(orders) => {
                return self.ask_reader(async |it| it.reorder(orders.clone()).await).await;
            }
            Change::StepBack(broker, topics) => {
                let (topics, slow) =
                    (Vec::from_iter(topics.iter().map(String::as_str)), [*broker].into());
                let orders = super::line::orders(&self.view(&topics, &slow).await?, *broker);
                return self.ask_reader(async |it| it.reorder(orders).await).await;
            }
            Change::Nudge(spared, partitions) => {
                return self
                    .ask_reader(async |it| it.nudge(partitions.clone(), *spared).await)
                    .await;
            }
            Change::Configure(edits) => {
                let patience = WRITE_PATIENCE * self.patience;
                let alter = |(broker, edits)| {
                    let connection = self.connect(broker);
                    async move {
                        let connection = connection?;
                        within(patience, &connection, connection.alter_broker(edits, dry_run)).await
                    }
                };
                let all: Vec<_> = edits.iter().map(|(it, edits)| (*it, edits)).map(alter).collect();
                return try_join_all(all).await.map(drop);
            }
        };
        self.ask_reader(async |it| it.alter_topics(&edits, dry_run).await).await
    }

    /// Notes that Kafka has accepted a change. If we keep making the same one, the reader is behind
    /// with the cluster's metadata, as a broker with a busy disk can be for minutes.
    pub fn note_accepted(&mut self, change: &Change) {
        match &self.accepted {
            Some((last, since)) if last == change => {
                if since.elapsed() > STALE_AFTER {
                    (self.reader, self.accepted) = (None, None);
                    self.behind.clear();
                }
            }
            _ => self.accepted = Some((change.clone(), Instant::now())),
        }
    }

    fn connect(&mut self, broker: BrokerId) -> Result<Connection> {
        if let Some((connection, _)) = self.connections.get(&broker).filter(|it| !it.0.is_broken())
        {
            return Ok(connection.clone());
        }
        let connection = self.client.connect(broker)?;
        self.connections.insert(broker, (connection.clone(), Instant::now()));
        Ok(connection)
    }

    /// Closes the connections that only a sideline needs.
    pub fn rest(&mut self) {
        self.connections.clear();
    }
}

async fn within<T>(
    patience: Duration,
    connection: &Connection,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(patience, call).await.unwrap_or_else(|_| {
        let address = format!("broker {}", connection.broker());
        Err(Error::Unreachable { address, reason: "the request timed out".to_owned() })
    })
}

fn list_edits(entries: &[Entry], edit: fn(Vec<String>) -> Edit) -> BTreeMap<String, Edits> {
    let mut items: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for entry in entries {
        items.entry((&entry.topic, entry.list())).or_default().push(entry.to_string());
    }
    let mut edits: BTreeMap<String, Edits> = BTreeMap::new();
    for ((topic, list), items) in items {
        edits.entry(topic.clone()).or_default().insert(list.to_owned(), edit(items));
    }
    edits
}
