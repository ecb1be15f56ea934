//! Makes it safe to start a broker on an empty disk.
//!
//! Kafka waits for the last in-sync replica of a partition, and elects it even if it returns with
//! nothing. The others then cut their logs to match. So the partition must get another leader first.

use std::collections::BTreeSet;
use std::slice;
use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_kafka::{
    BrokerId, Client, Connection, Partition, ReplicaOrders, TRANSACTION_STATE_TOPIC, TopicId,
    TopicPartition,
};
use tokio::time::{Instant, sleep};

use super::link::Link;
use super::orders::{PATIENCE, PAUSE, may_pass, start};
use super::{Goal, Sideliner};
use crate::TopicNames;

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
    let mut rescue = Rescue {
        sideliner: start(client, names).await?,
        lost,
        elected: BTreeSet::new(),
        earlier_orders: ReplicaOrders::new(),
    };
    let began = Instant::now();
    loop {
        let (obstacle, patience) = match rescue.step().await {
            Ok(Step::Done) => break,
            Ok(Step::Acted) => ("Kafka has not elected new leaders".to_owned(), PATIENCE),
            Ok(Step::Blocked(obstacle)) => (obstacle, FENCING),
            Err(error) if may_pass(&error) => (format!("{error:#}"), PATIENCE),
            Err(error) => return Err(error),
        };
        if began.elapsed() > patience {
            bail!("it is not yet safe to start a broker on an empty disk: {obstacle}");
        }
        sleep(PAUSE).await;
    }
    let Rescue { mut sideliner, elected, earlier_orders, .. } = rescue;
    let mut report = String::new();
    if !elected.is_empty() {
        sideliner.link.ask_reader(async |it| it.reassign(&earlier_orders).await).await?;
        report = format!(
            "{} partitions waited for a lost disk, and are now led by the replica that had the most.\n",
            elected.len()
        );
    }
    let lines = lost.iter().map(|it| match sideliner.view.held_by(*it).next() {
        Some(_) => format!("Broker {it} may start on an empty disk."),
        None => format!(
            "Broker {it} holds none of the ledger's partitions, and may start on an empty disk."
        ),
    });
    Ok(report + &Vec::from_iter(lines).join("\n"))
}

struct Rescue<'a> {
    sideliner: Sideliner,
    lost: &'a BTreeSet<BrokerId>,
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
        self.sideliner.look(Goal::Restore(None)).await?;
        let Sideliner { view, link, .. } = &mut self.sideliner;
        if let Some(broker) = self.lost.intersection(&view.live).next() {
            return Ok(Step::Blocked(format!("broker {broker} is running. Stop it first")));
        }
        let survivors = |partition: &Partition| {
            Vec::from_iter(partition.replicas.iter().copied().filter(|it| !self.lost.contains(it)))
        };
        // If Kafka forgets an open transaction, that holds its source partitions for ever.
        let topics = Vec::from_iter(view.topics().chain([TRANSACTION_STATE_TOPIC]));
        let metadata = link.client.describe(&topics).await?;
        let mut partitions = view.partitions.clone();
        if let Ok(topic) = metadata.topic(TRANSACTION_STATE_TOPIC) {
            let names = (0..).map(|index| TopicPartition::new(TRANSACTION_STATE_TOPIC, index));
            partitions.extend(names.zip(topic.partitions.iter().cloned()));
        }
        let stranded = partitions.iter().filter(|(_, it)| {
            it.leader.is_none() && (1..it.replicas.len()).contains(&survivors(it).len())
        });
        let (mut orders, mut ready) = (ReplicaOrders::new(), ReplicaOrders::new());
        for (name, partition) in stranded {
            let survivors = &survivors(partition);
            if let Some(absent) = survivors.iter().find(|it| !view.live.contains(it)) {
                return Ok(Step::Blocked(format!(
                    "{name} has no leader, and broker {absent} may hold records that no other does. \
                     Start that broker, or name it too if its disk is lost as well"
                )));
            }
            let (topic_id, epoch) = (metadata.topic(&name.topic)?.id, partition.leader_epoch);
            let best = best_copy(link, name, topic_id, epoch, survivors).await?;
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
            return Ok(Step::Done);
        }
        self.elected.extend(ready.keys().cloned());
        link.ask_reader(async |it| it.reassign(&orders).await).await?;
        link.ask_reader(async |it| it.elect_uncleanly(&ready).await).await?;
        Ok(Step::Acted)
    }
}

/// The survivor whose log ends in the latest leader epoch, and there at the greatest offset. But one that
/// was out of sync may have led for a moment, and lack records that a later leader committed without
/// writing any of its own. So it must also have all that the best of the complete replicas has.
async fn best_copy(
    link: &mut Link,
    name: &TopicPartition,
    topic_id: TopicId,
    epoch: i32,
    survivors: &[BrokerId],
) -> Result<BrokerId> {
    let tips = link.ask_each(survivors.iter().copied(), |broker| async move {
        broker.log_tip(name, topic_id, epoch).await
    });
    let mut ranked = Vec::new();
    for (broker, tip) in tips.await {
        ranked.push((tip?, broker == survivors[0], broker));
    }
    ranked.sort_by(|a, b| b.cmp(a));
    let complete = link.ask_reader(async |it| it.last_complete(name).await).await?;
    // No checksum covers a leader epoch. A log that ends in one that has not begun is damaged, and
    // counts only for its length.
    let tips = || ranked.iter().filter_map(|&(tip, _, broker)| Some((tip?, broker)));
    let is_unknown = !survivors.iter().any(|it| complete.contains(it));
    let sound = tips().filter(|(tip, it)| tip.0 < epoch && (is_unknown || complete.contains(it)));
    if let Some(sound_end) = sound.map(|(tip, _)| tip.1).max() {
        let damaged = Vec::from_iter(tips().filter(|(tip, _)| tip.0 >= epoch).map(|it| it.1));
        let ask = |broker: Connection| async move { broker.log_ends(slice::from_ref(name)).await };
        for (broker, ends) in link.ask_each(damaged, ask).await {
            if ends?.get(name).is_some_and(|end| *end <= sound_end) {
                ranked.retain(|it| it.2 != broker);
            }
        }
    }
    let known = ranked.iter().find(|(.., broker)| complete.contains(broker));
    let Some(&(Some(known_tip), _, known)) = known else { return Ok(ranked[0].2) };
    for &(.., broker) in ranked.iter().take_while(|it| it.2 != known) {
        let answers = link.ask_each([broker], |broker| async move {
            broker.log_contains(name, topic_id, known_tip).await
        });
        if answers.await.remove(&broker).transpose()? == Some(true) {
            return Ok(broker);
        }
    }
    Ok(known)
}
