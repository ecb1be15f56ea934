//! Brokers that fail, are slow, or are sidelined, and what must hold once they are well again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_kafka::{BrokerId, Client, Partition};
use ledgerline_local::{Service, Slowness, find};
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};

use super::faults::stop_server;
use super::{POLL_INTERVAL, SERVER_PATIENCE, Stage, disks};
use crate::Stream;
use crate::chaos::Fault;

/// The nodes call a broker slow for about this long after it was.
const VERDICT_LASTS: Duration = Duration::from_secs(5);

/// A broker that is alive, and that may be out of sync until all is mended.
#[derive(Clone, Copy)]
pub(super) struct Straggler {
    id: usize,
    was_sidelined_by_command: bool,
}

impl Stage {
    pub(super) fn strike_broker(&mut self, fault: Fault, random: &mut impl Rng) -> Result<String> {
        let id = match self.straggler {
            None => random.random_range(0..self.servers.brokers.len()),
            Some(straggler) => {
                let others = (0..self.servers.brokers.len()).filter(|id| *id != straggler.id);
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
        let id = self.choose_straggler(false, random)?;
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

    pub(super) fn sideline_broker(&mut self, random: &mut impl Rng) -> Result<String> {
        let id = self.choose_straggler(true, random)?;
        let deadline = Instant::now() + self.trial.patience;
        loop {
            // The nodes may have found another broker slow by themselves.
            self.restore(&["kafka", "restore"])?;
            self.await_partitions(is_whole)?;
            match self.command(&["kafka", "sideline", &id.to_string()]) {
                Err(error) if is_short_of_a_copy(&error) && Instant::now() < deadline => {}
                outcome => return outcome.map(|_| format!("broker-{id}")),
            }
        }
    }

    fn choose_straggler(&mut self, by_command: bool, random: &mut impl Rng) -> Result<usize> {
        ensure!(self.straggler.is_none(), "a broker is slow or sidelined already; mend first");
        let id = random.random_range(0..self.servers.brokers.len());
        self.straggler = Some(Straggler { id, was_sidelined_by_command: by_command });
        Ok(id)
    }

    /// Undoes what was done to a slow or sidelined broker. The first slow one is left to the nodes.
    pub(super) fn release_straggler(&mut self) -> Result<()> {
        let Some(Straggler { id, was_sidelined_by_command }) = self.straggler.take() else {
            return Ok(());
        };
        if was_sidelined_by_command {
            return self.restore(&["kafka", "restore", &id.to_string()]);
        }
        self.brakes.iter().try_for_each(|brakes| brakes.release(id))?;
        // The nodes wait twice as long each time before they try a broker again.
        if std::mem::replace(&mut self.has_had_a_slow_broker, true) {
            std::thread::sleep(VERDICT_LASTS);
            self.restore(&["kafka", "restore"])?;
        }
        Ok(())
    }

    /// The command waits only a minute for a broker to catch up, and then says to repeat it.
    fn restore(&mut self, words: &[&str]) -> Result<()> {
        let deadline = Instant::now() + self.trial.patience;
        let is_unfinished =
            |error: &anyhow::Error| error.to_string().contains("it is not done after");
        loop {
            match self.command(words) {
                Err(error) if is_unfinished(&error) && Instant::now() < deadline => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Waits until every broker that is not slow or sidelined on purpose holds all that it should.
    pub(super) fn await_brokers(&self) -> Result<()> {
        let excused = self.straggler.map(|straggler| straggler.id as BrokerId);
        self.await_partitions(|partition| {
            partition
                .replicas
                .iter()
                .all(|it| partition.in_sync.contains(it) || Some(*it) == excused)
        })
    }

    /// The replicas of every partition in order, and every setting that sidelining may change.
    pub fn sidelining_traces(&self) -> Result<BTreeSet<String>> {
        self.runtime.block_on(async {
            let (client, mut traces) = (Client::new([self.servers.bootstrap()]), BTreeSet::new());
            for topic in topics() {
                let partitions = client.topic(topic).await?.partitions.into_iter().enumerate();
                traces
                    .extend(partitions.map(|(n, it)| format!("{topic}-{n} on {:?}", it.replicas)));
                let settings = client.topic_settings(topic).await?;
                let items = settings.iter().filter(|(key, _)| key.contains("throttled"));
                let items =
                    items.flat_map(|(_, list)| list.split(',')).filter(|it| it.starts_with("00"));
                traces.extend(items.map(|item| format!("{item} in {topic}")));
            }
            for id in 0..self.shape.brokers {
                let settings = client.connect(id.into())?.broker_settings(&[]).await?.overrides;
                traces
                    .extend(settings.iter().map(|(key, it)| format!("{key}={it} on broker {id}")));
            }
            Ok(traces)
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

/// On a busy machine a broker can drop out at any moment, and a sideline must then be refused.
fn is_short_of_a_copy(error: &anyhow::Error) -> bool {
    let said = error.to_string();
    ["already lacks a copy", "already lack a copy", "which shares its partitions, is sidelined"]
        .iter()
        .any(|refusal| said.contains(refusal))
}

fn is_whole(partition: &Partition) -> bool {
    partition.in_sync.len() == partition.replicas.len()
}

fn topics() -> impl Iterator<Item = &'static str> {
    Stream::ALL.into_iter().flat_map(|it| [it.name(), it.results_topic(), it.posted_topic()])
}
