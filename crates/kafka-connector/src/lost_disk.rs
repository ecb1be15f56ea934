//! Makes it safe to start a broker on an empty disk.
//!
//! Kafka waits for the last in-sync replica of a partition, and elects it even if it returns with
//! nothing. The others then cut their logs to match. So the partition must get another leader first.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use ledgerline_kafka::{
    BrokerId, Client, Connection, Error, ErrorCode, Metadata, Operation, Partition, ReplicaOrders,
    TRANSACTION_STATE_TOPIC, TopicId, TopicPartition,
};
use tokio::time::{Instant, sleep, timeout};

use crate::TopicNames;
use crate::topics::UNREACHABLE;

const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(100);
/// For one call, which may have to log in first. A broker that takes longer is asked again.
const CALL_PATIENCE: Duration = Duration::from_secs(8);
/// A silent broker must not hold up the command for the sake of the check of its rights.
const RIGHTS_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than Kafka takes by default to fence a broker that has stopped.
const FENCING: Duration = Duration::from_secs(15);

/// Returns once no partition of the ledger, or of Kafka's log of transactions, relies on these brokers,
/// which must be down. One that waits for them is given to the other replica that has the most.
/// Says what came of it.
pub async fn give_up_disks(
    client: &Client,
    names: &TopicNames,
    lost: &BTreeSet<BrokerId>,
) -> Result<String> {
    client.describe(&[""; 0]).await.context(UNREACHABLE)?;
    if let Ok(Ok(rights)) = timeout(RIGHTS_PATIENCE, client.cluster_rights()).await {
        ensure!(
            rights.allow(Operation::Alter),
            "nothing was changed, because Kafka denies `Alter` on the cluster. Fix: allow it with \
             kafka-acls.sh (docs/reference/outside-kafka.md)"
        );
    }
    let mut rescue = Rescue {
        client,
        topics: names.topics().map(|topic| names.of(topic)).collect(),
        lost,
        reader: None,
        turn: 0,
        holders: BTreeSet::new(),
        elected: BTreeSet::new(),
        earlier_orders: ReplicaOrders::new(),
    };
    let began = Instant::now();
    loop {
        let (obstacle, patience) = match rescue.step().await {
            Ok(Step::Done) => break,
            Ok(Step::Acted) => ("Kafka has not elected new leaders".to_owned(), PATIENCE),
            Ok(Step::Blocked(obstacle)) => (obstacle, FENCING),
            Err(error) if error.downcast_ref().is_some_and(Error::is_retriable) => {
                (format!("{error:#}"), PATIENCE)
            }
            Err(error) => return Err(error),
        };
        if began.elapsed() > patience {
            bail!("it is not yet safe to start a broker on an empty disk: {obstacle}");
        }
        sleep(PAUSE).await;
    }
    let Rescue { holders, elected, .. } = rescue;
    let mut report = String::new();
    if !elected.is_empty() {
        report = format!(
            "{} partitions waited for a lost disk, and are now led by the replica that had the most.\n",
            elected.len()
        );
    }
    let lines = lost.iter().map(|it| match holders.contains(it) {
        true => format!("Broker {it} may start on an empty disk."),
        false => format!(
            "Broker {it} holds none of the ledger's partitions, and may start on an empty disk."
        ),
    });
    Ok(report + &Vec::from_iter(lines).join("\n"))
}

struct Rescue<'a> {
    client: &'a Client,
    topics: Vec<&'a str>,
    lost: &'a BTreeSet<BrokerId>,
    /// The broker that we read from, and that passes our changes on to the controller. On one
    /// connection the cluster never seems to go back in time.
    reader: Option<Connection>,
    /// Decides whom we read from next.
    turn: usize,
    /// The brokers that hold any of the ledger's partitions.
    holders: BTreeSet<BrokerId>,
    elected: BTreeSet<TopicPartition>,
    /// The orders of replicas that we have changed, and must put back.
    earlier_orders: ReplicaOrders,
}

enum Step {
    Done,
    Acted,
    /// Only an operator, or Kafka's fencing of a broker, can remove this obstacle.
    Blocked(String),
}

impl Rescue<'_> {
    async fn step(&mut self) -> Result<Step> {
        let reader = match self.reader.take() {
            Some(reader) => reader,
            None => self.next_reader().await?,
        };
        let step = self.step_through(&reader).await?;
        self.reader = Some(reader);
        Ok(step)
    }

    async fn next_reader(&mut self) -> Result<Connection> {
        let metadata = self.client.describe(&[""; 0]).await?;
        let mut brokers = Vec::from_iter(metadata.brokers().map(|(broker, _)| broker));
        if brokers.iter().any(|it| !self.lost.contains(it)) {
            brokers.retain(|it| !self.lost.contains(it));
        }
        self.turn += 1;
        let broker = brokers.get(self.turn % brokers.len().max(1)).context(UNREACHABLE)?;
        Ok(self.client.connect(*broker)?)
    }

    async fn step_through(&mut self, reader: &Connection) -> Result<Step> {
        // If Kafka forgets an open transaction, that holds its source partitions for ever.
        let topics = [&self.topics[..], &[TRANSACTION_STATE_TOPIC]].concat();
        let metadata = within(reader, reader.metadata(Some(&topics))).await?;
        for topic in &self.topics {
            // A topic that we may not see could wait for the lost disk.
            metadata.topic(topic).map(drop).or_else(|error| match error.code() {
                Some(ErrorCode::TopicAuthorizationFailed) => Err(error),
                _ => Ok(()),
            })?;
        }
        let ours = partitions_of(&metadata, &self.topics);
        self.holders = ours.into_values().flat_map(|it| it.replicas).collect();
        ensure!(
            !self.holders.is_empty(),
            "the ledger's topics, such as `{}`, do not exist; check `brokers` and `topic_prefix` under [kafka]",
            self.topics[0]
        );
        if let Some(broker) = self.lost.iter().find(|it| metadata.is_alive(**it)) {
            return Ok(Step::Blocked(format!("broker {broker} is running. Stop it first")));
        }
        let survivors = |partition: &Partition| {
            Vec::from_iter(partition.replicas.iter().copied().filter(|it| !self.lost.contains(it)))
        };
        let partitions = partitions_of(&metadata, &topics);
        let stranded = partitions.iter().filter(|(_, it)| {
            it.leader.is_none() && (1..it.replicas.len()).contains(&survivors(it).len())
        });
        let (mut orders, mut ready) = (ReplicaOrders::new(), ReplicaOrders::new());
        for (name, partition) in stranded {
            let survivors = &survivors(partition);
            if let Some(absent) = survivors.iter().find(|it| !metadata.is_alive(**it)) {
                return Ok(Step::Blocked(format!(
                    "{name} has no leader, and broker {absent} may hold records that no other does. \
                     Start that broker, or name it too if its disk is lost as well"
                )));
            }
            let (topic_id, epoch) = (metadata.topic(&name.topic)?.id, partition.leader_epoch);
            let best = best_copy(self.client, reader, name, topic_id, epoch, survivors).await?;
            // Kafka elects the first replica that is alive.
            if best == survivors[0] {
                ready.insert(name.clone(), partition.replicas.clone());
            } else {
                let mut order = partition.replicas.clone();
                order.sort_by_key(|it| *it != best);
                orders.insert(name.clone(), order);
                self.earlier_orders.entry(name.clone()).or_insert(partition.replicas.clone());
            }
        }
        if orders.is_empty() && ready.is_empty() {
            if !self.elected.is_empty() {
                within(reader, reader.reassign(&self.earlier_orders)).await?;
            }
            return Ok(Step::Done);
        }
        self.elected.extend(ready.keys().cloned());
        within(reader, reader.reassign(&orders)).await?;
        within(reader, reader.elect_uncleanly(&ready)).await?;
        Ok(Step::Acted)
    }
}

/// The survivor whose log ends in the latest leader epoch, and there at the greatest offset. But one that
/// was out of sync may have led for a moment, and lack records that a later leader committed without
/// writing any of its own. So it must also have all that the best of the complete replicas has.
async fn best_copy(
    client: &Client,
    reader: &Connection,
    name: &TopicPartition,
    topic_id: TopicId,
    epoch: i32,
    survivors: &[BrokerId],
) -> Result<BrokerId> {
    let tips = survivors.iter().map(async |&broker| {
        let tip = ask(client, broker, async |it| it.log_tip(name, topic_id, epoch).await).await?;
        anyhow::Ok((tip, broker == survivors[0], broker))
    });
    let mut ranked = try_join_all(tips).await?;
    ranked.sort_by(|a, b| b.cmp(a));
    let complete = within(reader, reader.last_complete(name)).await?;
    // No checksum covers a leader epoch. A log that ends in one that has not begun is damaged, and
    // counts only for its length.
    let tips = || ranked.iter().filter_map(|&(tip, _, broker)| Some((tip?, broker)));
    let is_unknown = !survivors.iter().any(|it| complete.contains(it));
    let sound = tips().filter(|(tip, it)| tip.0 < epoch && (is_unknown || complete.contains(it)));
    if let Some(sound_end) = sound.map(|(tip, _)| tip.1).max() {
        let damaged = Vec::from_iter(tips().filter(|(tip, _)| tip.0 >= epoch).map(|it| it.1));
        for broker in damaged {
            let ends = ask(client, broker, async |it| it.log_ends(slice::from_ref(name)).await);
            if ends.await?.get(name).is_some_and(|end| *end <= sound_end) {
                ranked.retain(|it| it.2 != broker);
            }
        }
    }
    let known = ranked.iter().find(|(.., broker)| complete.contains(broker));
    let Some(&(Some(known_tip), _, known)) = known else { return Ok(ranked[0].2) };
    for &(.., broker) in ranked.iter().take_while(|it| it.2 != known) {
        if ask(client, broker, async |it| it.log_contains(name, topic_id, known_tip).await).await? {
            return Ok(broker);
        }
    }
    Ok(known)
}

/// The partitions of those of these topics that exist.
fn partitions_of(metadata: &Metadata, topics: &[&str]) -> BTreeMap<TopicPartition, Partition> {
    let of_topic = |topic: &&str| {
        let partitions = metadata.topic(topic).into_iter().flat_map(|it| it.partitions.clone());
        Vec::from_iter((0..).map(|index| TopicPartition::new(*topic, index)).zip(partitions))
    };
    topics.iter().flat_map(of_topic).collect()
}

async fn ask<T>(
    client: &Client,
    broker: BrokerId,
    call: impl AsyncFnOnce(&Connection) -> ledgerline_kafka::Result<T>,
) -> ledgerline_kafka::Result<T> {
    let connection = client.connect(broker)?;
    within(&connection, call(&connection)).await
}

async fn within<T>(
    connection: &Connection,
    call: impl Future<Output = ledgerline_kafka::Result<T>>,
) -> ledgerline_kafka::Result<T> {
    timeout(CALL_PATIENCE, call).await.unwrap_or_else(|_| {
        let address = format!("broker {}", connection.broker());
        Err(Error::Unreachable { address, reason: "the request timed out".to_owned() })
    })
}
