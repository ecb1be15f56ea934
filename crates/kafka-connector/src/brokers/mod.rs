//! Finds the brokers that are slow but alive, and says where an event's time goes.
//!
//! The first three nodes that can reach Kafka [probe](Prober) the brokers, [judge](Judge) them, and
//! send their opinions to all nodes. Each node counts those as votes, so all come to the same
//! [`Verdicts`]. When one of the three falls silent, the next node takes its place.

mod judge;
mod probe;
mod timings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Client};
use ledgerline_protocol::Layout;
use ledgerline_support::{Alert, BrokerTimes, Bulletins, KafkaTimes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

pub use self::judge::{Judge, Opinion};
pub use self::probe::{Prober, Reading, SLICE, Standing};
pub(crate) use self::timings::Timings;
use crate::TopicNames;

/// What an operator can do at once about a slow broker.
pub const SLOW_BROKER_ADVICE: &str = "If the other brokers of its partitions are in sync, stop it \
    with `kafka-server-stop.sh` until it is repaired, and writes no longer wait for it";

/// How many nodes probe. A request costs a broker as much as hundreds of records do.
const PROBERS: usize = 3;
/// A prober's opinions lapse when it has been silent for this long.
const SILENCE: Duration = Duration::from_secs(1);
/// A prober is slow itself if the typical broker seems this much slower to it than to another.
const SLOW_PROBER_TIMES: f64 = 4.0;
const SLOW_PROBER_MARGIN_MS: f64 = 10.0;

/// One node's opinion of each broker that it can reach.
pub type Opinions = BTreeMap<BrokerId, Opinion>;

/// What the nodes have agreed about the brokers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdicts {
    /// The brokers that delay the partitions that they hold. One that is out of sync delays none.
    pub slow: BTreeMap<BrokerId, Slowness>,
}

/// How a broker is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// The likely cause.
    pub cause: Cause,
    /// How much longer it takes than its peers.
    pub delay: Duration,
}

/// Why a broker is slow, as far as that can be told from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Every answer is late.
    Network,
    /// Some answers are prompt, and many are late.
    BusyHost,
    /// Only the answers that wait for the disk are late.
    Disk,
}

impl Cause {
    /// Its name in `status` and the metrics, and what an alert says about it.
    fn describe(self) -> (&'static str, &'static str) {
        match self {
            Cause::Network => ("network", "a slow network, since all its answers are late"),
            Cause::BusyHost => ("busy_host", "a busy host, since it stalls again and again"),
            Cause::Disk => ("disk", "a slow disk, since its fsyncs take long"),
        }
    }
}

impl Verdicts {
    /// What two of these probers agree on, or what one says if no other is fit to.
    pub fn of(probers: &[Opinions]) -> Verdicts {
        let probers = fit_probers(probers);
        let needed = probers.len().min(2);
        let mut verdicts = Verdicts::default();
        for &broker in probers.iter().flat_map(|opinions| opinions.keys()) {
            let opinions = || probers.iter().filter_map(|opinions| opinions.get(&broker));
            let votes: Vec<_> = opinions().filter_map(|opinion| opinion.slow).collect();
            if votes.len() >= needed {
                let seconded =
                    |vote: &&Slowness| votes.iter().filter(|it| it.cause == vote.cause).count();
                verdicts.slow.extend(votes.iter().max_by_key(seconded).map(|vote| (broker, *vote)));
            }
        }
        verdicts
    }
}

/// Leaves out the probers that are so slow themselves that they would overlook a slow broker.
fn fit_probers(probers: &[Opinions]) -> Vec<&Opinions> {
    let typical_ms = |opinions: &Opinions| median(opinions.values().map(|it| it.ping_ms));
    let best_ms = probers.iter().filter_map(typical_ms).fold(f64::INFINITY, f64::min);
    let most_ms = best_ms * SLOW_PROBER_TIMES + SLOW_PROBER_MARGIN_MS;
    probers.iter().filter(|it| typical_ms(it).is_some_and(|ms| ms <= most_ms)).collect()
}

/// Of an even number of values, it is the lower of the middle two.
fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

/// One node's part in judging the brokers.
pub(crate) struct Brokers {
    client: Client,
    names: TopicNames,
    bulletins: Bulletins,
    verdicts: Mutex<Verdicts>,
}

impl Brokers {
    pub fn new(client: &Client, names: &TopicNames, bulletins: Bulletins) -> Brokers {
        let (client, names) = (client.clone(), names.clone());
        Brokers { client, names, bulletins, verdicts: Default::default() }
    }

    /// Never ends.
    pub async fn run(self: Arc<Self>, layout: Layout) -> anyhow::Result<()> {
        let rank = layout.all_nodes().take_while(|node| *node < self.bulletins.own).count();
        tokio::join!(self.probe_when_needed(rank), self.count_votes());
        Ok(())
    }

    async fn probe_when_needed(&self, rank: usize) {
        let is_needed = || {
            let heard = self.bulletins.heard_within(SILENCE);
            heard.iter().filter(|(node, _)| *node < self.bulletins.own).count() < PROBERS
        };
        // Each node leaves the one before it time to step in, so that they do not all begin at once.
        let (patience, mut waited) = (2 * rank.saturating_sub(PROBERS - 1), 0);
        loop {
            if is_needed() && waited >= patience {
                let (mut prober, mut judge) =
                    (Prober::new(&self.client, &self.names), Judge::default());
                while is_needed() {
                    let readings = prober.next().await;
                    tracing::trace!(readings = %serde_json::json!(readings));
                    let opinions = judge.add(&readings);
                    if !opinions.is_empty() {
                        self.bulletins.send(serde_json::json!(opinions).to_string().into());
                    }
                }
            }
            waited = if is_needed() { waited + 1 } else { 0 };
            sleep(SLICE).await;
        }
    }

    async fn count_votes(&self) {
        loop {
            let _ = timeout(SLICE, self.bulletins.arrival()).await;
            let (new, old) = (Verdicts::of(&self.opinions()), self.verdicts.lock().clone());
            let cause = |it: &Verdicts, broker| it.slow.get(broker).map(|it| it.cause);
            for (broker, slowness) in
                new.slow.iter().filter(|(it, _)| cause(&old, *it) != cause(&new, *it))
            {
                tracing::warn!("{}", alert(*broker, slowness).message);
            }
            for broker in old.slow.keys().filter(|it| !new.slow.contains_key(it)) {
                tracing::info!("broker {broker} no longer delays its partitions");
            }
            *self.verdicts.lock() = new;
        }
    }

    fn opinions(&self) -> Vec<Opinions> {
        let heard = self.bulletins.heard_within(SILENCE).into_iter().take(PROBERS);
        heard.filter_map(|(_, bulletin)| serde_json::from_slice(&bulletin).ok()).collect()
    }

    pub fn alerts(&self) -> Vec<Alert> {
        self.verdicts.lock().slow.iter().map(|(broker, it)| alert(*broker, it)).collect()
    }

    /// This node's timings, and what the probers have found.
    pub fn report(&self, timings: &Timings) -> KafkaTimes {
        let (probers, Verdicts { slow, .. }) = (self.opinions(), self.verdicts.lock().clone());
        let probed: BTreeSet<_> = probers.iter().flat_map(|opinions| opinions.keys()).collect();
        let probed = probed.into_iter().map(|broker| {
            let opinions = || probers.iter().filter_map(|opinions| opinions.get(broker));
            let rounded = |ms: f64| (ms * 1000.0).round() / 1000.0;
            BrokerTimes {
                broker: *broker,
                split: Default::default(),
                round_trip_ms: median(opinions().map(|it| it.ping_ms)).map(rounded),
                disk_wait_ms: median(opinions().filter_map(|it| it.disk_ms)).map(rounded),
                slow: slow.get(broker).map(|it| it.cause.describe().0.into()),
            }
        });
        let probed = KafkaTimes { brokers: probed.collect(), triples: Vec::new() };
        KafkaTimes::merged(
            [&probed, &timings.report(&self.client.metadata(), &self.names)].into_iter(),
        )
    }
}

fn alert(broker: BrokerId, Slowness { cause, delay }: &Slowness) -> Alert {
    let message = format!(
        "broker {broker} is slow: it takes about {} ms longer than its peers, and every write to its \
         partitions waits for it. The likely cause is {}. {SLOW_BROKER_ADVICE}",
        delay.as_millis(),
        cause.describe().1
    );
    Alert { kind: "slow_broker".into(), subject: format!("broker {broker}"), message }
}
