//! Decides whether Kafka's word on a producer's transaction can be believed.
//!
//! Only a marker in the source says whether a transaction's records count. If its coordinator skips
//! the marker, the producer's next one decides for both transactions, and the log need show no trace
//! of that. So records of transactions are read only while no broker can have done so, and while a
//! power cut cannot change a coordinator's decision. Other records never wait for any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_checkpoints::{CheckpointStore, SeenCoordinators};
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{
    self as kafka, BrokerId, Client, Connection, OffsetOf, TRANSACTION_STATE_TOPIC, TopicPartition,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::topics::{Topics, is_lost, unsynced_transactions};

/// The time between two rounds of questions, until a source is found to hold a transaction.
const IDLE_PACE: Duration = Duration::from_secs(5);
/// The same from then on. It is less than a broker takes to restart.
const PACE: Duration = Duration::from_millis(500);
/// The same while a partition waits for an answer.
const HURRIED_PACE: Duration = Duration::from_millis(100);
/// How long a round waits for each of its steps. What was known before then stands.
const PATIENCE: Duration = Duration::from_secs(2);
/// A node that wakes from a pause must ask again, as the brokers may have been upgraded meanwhile.
const TRUSTED_FOR: Duration = Duration::from_secs(15);

const SKIPS_MARKERS: &str = "Kafka 4.3 or newer, which can skip a transaction's marker, so that \
    aborted events run and committed ones do not. docs/reference/outside-kafka.md says under \"Transactions\" how to \
    check whether it has. To read on and accept that risk, set \
    `allow_event_loss_by_skipped_markers = true` under [kafka], and run `settings apply`";

/// Why a transaction's records may not be read.
#[derive(Clone)]
pub enum Doubt {
    /// An answer is missing, which usually comes in a moment.
    Pending(String),
    /// A person must act.
    Lasting(String),
}

pub struct Coordinators {
    client: Client,
    config: KafkaConfig,
    topics: Arc<Topics>,
    is_needed: AtomicBool,
    hurry: Notify,
    view: Mutex<View>,
}

#[derive(Clone, Default)]
struct View {
    asked_at: Option<Instant>,
    turn: usize,
    /// The brokers that have answered since they were last seen to be fenced.
    answered: BTreeSet<BrokerId>,
    seen: SeenCoordinators,
    /// Whether `seen` includes what other nodes saw before this one started.
    recalled: Option<Result<(), Doubt>>,
    /// The replicas of Kafka's log of transactions, which are the possible coordinators.
    replicas: Option<Result<BTreeSet<BrokerId>, Doubt>>,
    synced: Option<Result<(), Doubt>>,
}

impl View {
    /// Whether transactions wait for a description of Kafka's log of them.
    fn lacks_state(&self) -> bool {
        known(&self.replicas).and(known(&self.synced)).is_err()
    }
}

impl Coordinators {
    pub fn new(client: &Client, config: &KafkaConfig, topics: Arc<Topics>) -> Coordinators {
        let (client, config, (is_needed, hurry, view)) =
            (client.clone(), config.clone(), Default::default());
        Coordinators { client, config, topics, is_needed, hurry, view }
    }

    /// Whether the record of a transaction at this offset may be read now.
    pub fn check(&self, name: &TopicPartition, offset: i64) -> Result<(), Doubt> {
        self.is_needed.store(true, Ordering::Relaxed);
        let view = self.view.lock();
        let markers = || match self.config.allow_event_loss_by_skipped_markers {
            true => Ok(()),
            false => self.check_markers(&view, name, offset),
        };
        let fsync = || match self.config.allow_event_loss_on_power_cut {
            true => Ok(()),
            false => known(&view.synced).copied(),
        };
        let verdict = markers().and_then(|()| fsync());
        if matches!(verdict, Err(Doubt::Pending(_))) {
            self.hurry.notify_one();
        }
        verdict
    }

    pub fn accepts_skipped_markers(&self) -> bool {
        self.config.allow_event_loss_by_skipped_markers
    }

    fn check_markers(&self, view: &View, name: &TopicPartition, offset: i64) -> Result<(), Doubt> {
        let SeenCoordinators { known: ever_seen, suspect, doubted_before } = &view.seen;
        if !suspect.is_empty() {
            return Err(Doubt::Lasting(format!("the brokers {suspect:?} run {SKIPS_MARKERS}")));
        }
        if let Some(end) = doubted_before.get(&self.key(name)).filter(|end| offset < **end) {
            return Err(Doubt::Lasting(format!(
                "the offsets before {end} were there while a broker ran {SKIPS_MARKERS}"
            )));
        }
        known(&view.recalled)?;
        known(&view.asked_at.filter(|at| at.elapsed() < TRUSTED_FOR).map(Ok))?;
        let metadata = self.client.metadata();
        let silent = metadata.brokers().map(|(id, _)| id).find(|id| !view.answered.contains(id));
        match silent.or(known(&view.replicas)?.difference(ever_seen).next().copied()) {
            None => Ok(()),
            Some(broker) => Err(Doubt::Pending(format!(
                "broker {broker} has not said which Kafka it runs. Start it, or make it reachable, \
                 and reading goes on by itself. It may run {SKIPS_MARKERS}"
            ))),
        }
    }

    fn key(&self, name: &TopicPartition) -> String {
        format!("{}-{}", self.topics.id(&name.topic), name.index)
    }

    /// Never ends. It also watches brokers that no transaction needs yet, as they may be down by then.
    pub async fn run(self: Arc<Self>, store: CheckpointStore) -> anyhow::Result<()> {
        let (mut view, mut connections) = (View::default(), BTreeMap::new());
        // The checkpoint store's count of notes and its newest, unless they must be read again.
        let mut stored = None;
        loop {
            let is_needed = self.is_needed.load(Ordering::Relaxed);
            view.asked_at = Some(Instant::now());
            let answered_before = view.answered.clone();
            let sound = self.ask_brokers(&mut view, &mut connections).await;
            // Another node may have heard from a broker that this one has not.
            if stored.is_none() || view.answered != answered_before {
                stored = recall(&store, &mut view).await;
            }
            if is_needed {
                self.describe_state(&mut view, &connections).await;
            }
            self.clear_suspects(&mut view, &sound).await;
            self.view.lock().clone_from(&view);

            if let Some((count, _)) = stored.take_if(|(_, newest)| *newest != view.seen) {
                let noted = timeout(PATIENCE, store.note_coordinators(count, &view.seen)).await;
                stored = matches!(noted, Ok(Ok(true))).then(|| (count + 1, view.seen.clone()));
            }
            sleep(HURRIED_PACE).await;
            let pace = if self.is_needed.load(Ordering::Relaxed) { PACE } else { IDLE_PACE };
            let _ = timeout(pace - HURRIED_PACE, self.hurry.notified()).await;
        }
    }

    /// Asks every live broker, and returns those that have just said that they skip no marker.
    async fn ask_brokers(
        &self,
        view: &mut View,
        connections: &mut BTreeMap<BrokerId, Connection>,
    ) -> BTreeSet<BrokerId> {
        let metadata = self.client.metadata();
        view.answered.retain(|broker| metadata.is_alive(*broker));
        connections.retain(|broker, it| metadata.is_alive(*broker) && !it.is_broken());
        for (broker, _) in metadata.brokers() {
            if !connections.contains_key(&broker) {
                connections.extend(self.client.connect(broker).ok().map(|it| (broker, it)));
            }
        }
        // A broker that is late here loses its connection, and so is not asked about that log.
        let lacks_state = self.is_needed.load(Ordering::Relaxed) && view.lacks_state();
        let is_cleared =
            |broker| view.answered.contains(broker) && !view.seen.suspect.contains(broker);
        let answers = connections.iter().map(|(broker, connection)| {
            let patience = patience(lacks_state || !is_cleared(broker));
            let (broker, connection) = (*broker, connection.clone());
            async move { (broker, timeout(patience, connection.may_skip_markers()).await) }
        });
        let mut sound = BTreeSet::new();
        for (broker, answer) in join_all(Vec::from_iter(answers)).await {
            let Ok(Ok(may_skip)) = answer else {
                connections.remove(&broker);
                continue;
            };
            view.answered.insert(broker);
            view.seen.known.insert(broker);
            if may_skip { &mut view.seen.suspect } else { &mut sound }.insert(broker);
        }
        sound
    }

    /// Looks up where Kafka keeps its log of transactions, and whether it fsyncs that.
    async fn describe_state(&self, view: &mut View, connections: &BTreeMap<BrokerId, Connection>) {
        const TOPIC: &str = TRANSACTION_STATE_TOPIC;
        // The brokers take turns, so that one with an old view is soon corrected.
        view.turn += 1;
        let turn = view.turn % connections.len().max(1);
        let Some(connection) = connections.values().nth(turn) else { return };
        let replicas = async {
            let metadata = connection.metadata(Some(&[TOPIC])).await?;
            Ok(metadata
                .topic(TOPIC)?
                .partitions
                .iter()
                .flat_map(|it| it.replicas.clone())
                .collect())
        };
        let problems = async {
            let settings = connection.topic_settings(&[TOPIC], &[]).await?.remove(TOPIC);
            Ok(unsynced_transactions(&self.config, &settings.transpose()?.unwrap_or_default()))
        };
        let patience = patience(view.lacks_state());
        let Ok((replicas, problems)) = timeout(patience, join(replicas, problems)).await else {
            return;
        };
        learn(&mut view.replicas, replicas.map(Ok));
        let synced = |problem: Option<String>| problem.map(Doubt::Lasting).map_or(Ok(()), Err);
        learn(&mut view.synced, problems.map(synced));
    }

    /// Forgets the suspects that were downgraded or removed. The markers that they skipped stay
    /// missing, so what the sources hold by now stays in doubt.
    async fn clear_suspects(&self, view: &mut View, sound: &BTreeSet<BrokerId>) {
        let metadata = self.client.metadata();
        let is_removed = |broker: &BrokerId| {
            !metadata.is_alive(*broker)
                && known(&view.replicas).is_ok_and(|it| !it.contains(broker))
        };
        let cleared = view.seen.suspect.iter().filter(|it| sound.contains(it) || is_removed(it));
        let cleared: BTreeSet<_> = cleared.copied().collect();
        if cleared.is_empty() {
            return;
        }
        let (names, mut ends) = (&self.topics.names, SeenCoordinators::default());
        for source in names.streams().map(|stream| names.source(stream)) {
            if is_lost(&metadata, source, self.topics.id(source)) {
                continue;
            }
            let offsets = timeout(patience(true), self.client.offsets(source, OffsetOf::End)).await;
            let Ok(Ok(offsets)) = offsets else { return };
            let keys = (0..).map(|index| self.key(&TopicPartition::new(source, index)));
            ends.doubted_before.extend(keys.zip(offsets));
        }
        view.seen.merge(&ends);
        view.seen.suspect.retain(|broker| !cleared.contains(broker));
    }
}

/// An answer that transactions wait for is needed, however slow its giver is.
fn patience(is_awaited: bool) -> Duration {
    if is_awaited { TRUSTED_FOR } else { PATIENCE }
}

async fn recall(store: &CheckpointStore, view: &mut View) -> Option<(u64, SeenCoordinators)> {
    let patience = patience(!matches!(view.recalled, Some(Ok(()))));
    match timeout(patience, store.seen_coordinators()).await.ok()? {
        Ok((count, newest)) => {
            view.seen.merge(&newest);
            view.recalled = Some(Ok(()));
            Some((count, newest))
        }
        Err(error) => {
            let why = format!("what the nodes have seen of the brokers cannot be read: {error}");
            view.recalled.get_or_insert(Err(Doubt::Pending(why)));
            None
        }
    }
}

fn known<T>(fact: &Option<Result<T, Doubt>>) -> Result<&T, Doubt> {
    let unasked =
        || Doubt::Pending("the brokers have not answered yet; check that they run".into());
    fact.as_ref().ok_or_else(unasked)?.as_ref().map_err(Doubt::clone)
}

/// Takes an answer about Kafka's log of transactions. A failure that may pass changes nothing known.
fn learn<T>(fact: &mut Option<Result<T, Doubt>>, answer: kafka::Result<Result<T, Doubt>>) {
    *fact = Some(match answer {
        Ok(learnt) => learnt,
        Err(error) if error.is_retriable() && fact.is_some() => return,
        Err(error) => Err(Doubt::Pending(format!(
            "topic `{TRANSACTION_STATE_TOPIC}` cannot be checked. Allow the nodes' user to \
             `Describe` and `DescribeConfigs` on it, and reading goes on by itself. Where a service \
             hides it, set `allow_event_loss_on_power_cut` and `allow_event_loss_by_skipped_markers` \
             under [kafka]: {error}"
        ))),
    });
}
