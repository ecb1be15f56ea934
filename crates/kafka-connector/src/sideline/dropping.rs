//! The other way to sideline a broker: a reassignment that takes its replicas away. It is here to be
//! measured. The broker deletes its copies, and must fetch every record again when it returns.

use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_kafka::{BrokerId, Client, ReplicaOrders, TopicPartition};
use tokio::time::sleep;

use super::orders::start;
use super::{Change, Entry, Fact, Goal, leaders};
use crate::TopicNames;

const PAUSE: Duration = Duration::from_millis(20);

/// Demotes a broker, records its partitions, and removes its replicas.
pub async fn drop_replicas(
    client: &Client,
    names: &TopicNames,
    broker: BrokerId,
) -> Result<String> {
    let mut it = start(client, names).await?;
    if let Some(reason) = it.view.need_for(broker) {
        bail!("cannot sideline broker {broker}: {reason}");
    }
    while let Some(change) = leaders::demote(&it.view, broker) {
        it.apply(&change).await?;
        sleep(PAUSE).await;
        it.look(Goal::Sideline(broker)).await?;
    }
    let (mut records, mut orders) = (Vec::new(), ReplicaOrders::new());
    for (name, partition) in it.view.held_by(broker) {
        records.push(Entry::new(&name.topic, broker, Fact::Dropped(name.index)));
        orders.insert(
            name.clone(),
            partition.replicas.iter().copied().filter(|it| *it != broker).collect(),
        );
    }
    it.apply(&Change::Add(records)).await?;
    it.link.ask_reader(async |reader| reader.reassign(&orders).await).await?;
    Ok(format!("Broker {broker} no longer holds {} partitions.", orders.len()))
}

/// Gives every broker its replicas back, and waits until they are in sync.
pub async fn add_replicas(client: &Client, names: &TopicNames) -> Result<String> {
    let mut it = start(client, names).await?;
    loop {
        let (mut records, mut orders, mut is_done) = (Vec::new(), ReplicaOrders::new(), true);
        for entry in &it.view.entries {
            let Fact::Dropped(index) = entry.fact else { continue };
            let name = TopicPartition::new(&*entry.topic, index);
            let partition = &it.view.partitions[&name];
            is_done &= partition.in_sync.contains(&entry.broker);
            if !partition.replicas.contains(&entry.broker) {
                orders.insert(name, [&partition.replicas[..], &[entry.broker]].concat());
            }
            records.push(entry.clone());
        }
        if is_done {
            it.apply(&Change::Remove(records)).await?;
            return Ok("Every replica is back in sync.".to_owned());
        }
        if !orders.is_empty() {
            it.link.ask_reader(async |reader| reader.reassign(&orders).await).await?;
        }
        sleep(PAUSE).await;
        it.look(Goal::Guard).await?;
    }
}
