//! Brokers that fail or are slow, and what must hold once they are well again.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_kafka::{BrokerId, Client, Partition};
use ledgerline_local::{Service, Slowness, find};
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};

use super::faults::stop_server;
use super::{POLL_INTERVAL, SERVER_PATIENCE, Stage, disks};
use crate::Stream;
use crate::chaos::Fault;

impl Stage {
    pub(super) fn strike_broker(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        let id = match self.straggler {
            None => random.random_range(0..self.servers.brokers.len()),
            Some(straggler) => {
                let others = (0..self.servers.brokers.len()).filter(|id| *id != straggler);
                others.choose(random).context("there is no other broker")?
            }
        };
        let broker = &self.servers.brokers[id];
        if fault == Fault::WipeBroker {
            self.await_brokers()?;
            find(broker).inspect(|process| process.kill());
            return disks::remove(&broker.data_dir()).map(|()| broker.name());
        }
        Ok(stop_server(broker, fault == Fault::PauseBroker))
    }

    /// The delays range from barely enough to be named to nearly enough to be fenced.
    pub(super) fn slow_broker(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        ensure!(self.straggler.is_none(), "a broker is slow already; mend first");
        let id = *self.straggler.insert(random.random_range(0..self.servers.brokers.len()));
        let delay = Duration::from_millis(random.random_range(40..200));
        let slowness = match fault {
            Fault::SlowBrokerNetwork => Slowness::Network(delay),
            Fault::SlowBrokerHost => Slowness::Host(delay),
            // A broker fsyncs some dozens of partitions in turn.
            _ => Slowness::Disk(delay / 5),
        };
        self.brakes
            .as_ref()
            .context("slowing a broker needs three of them")?
            .apply(id, slowness)?;
        Ok(format!("broker-{id}, {slowness:?}"))
    }

    /// Undoes what was done to a slow broker.
    pub(super) fn release_straggler(&mut self) -> Result<()> {
        let Some(id) = self.straggler.take() else { return Ok(()) };
        self.brakes.iter().try_for_each(|brakes| brakes.release(id))
    }

    /// Waits until every broker that is not slow on purpose holds all that it should.
    pub(super) fn await_brokers(&self) -> Result<()> {
        let excused = self.straggler.map(|id| id as BrokerId);
        self.await_partitions(|partition| {
            partition
                .replicas
                .iter()
                .all(|it| partition.in_sync.contains(it) || Some(*it) == excused)
        })
    }

    fn await_partitions(&self, is_well: impl Fn(&Partition) -> bool) -> Result<()> {
        if self.shape.brokers == 0 {
            return Ok(());
        }
        let wait = async {
            let client = Client::new([self.servers.bootstrap()]);
            for topic in topics() {
                while !client.topic(topic).await.is_ok_and(|it| it.partitions.iter().all(&is_well))
                {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
        };
        let waited =
            self.runtime.block_on(async { tokio::time::timeout(SERVER_PATIENCE, wait).await });
        waited.context("Kafka's replicas did not get back in sync; see the brokers' logs")
    }
}

fn topics() -> impl Iterator<Item = &'static str> {
    Stream::ALL.into_iter().flat_map(|it| [it.name(), it.results_topic(), it.posted_topic()])
}
