//! A node's part in sidelining.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_kafka::{BrokerId, Client, Metadata};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Change, Claim, Fact, Goal, Sideliner, missing_right};
use crate::TopicNames;
use crate::brokers::Verdicts;

/// How often each of up to [`NODES_A_PAUSE`] nodes looks, while a broker is demoted and otherwise.
const BUSY_PAUSE: Duration = Duration::from_millis(400);
const IDLE_PAUSE: Duration = Duration::from_secs(1);
const NODES_A_PAUSE: usize = 8;
const RIGHTS_PAUSE: Duration = Duration::from_secs(3);
const SIDELINED: &str = "broker_sidelined";
/// A change takes about this long to reach every broker.
pub(super) const SPREADING: Duration = Duration::from_millis(15);

/// Keeps the sidelines that exist, whoever began them. On dedicated brokers it begins them too.
#[derive(Default)]
pub struct Keeper {
    alerts: Mutex<Vec<Alert>>,
    missing_right: Mutex<Option<Alert>>,
}

impl Keeper {
    /// Runs for ever. Whatever fails is tried again.
    pub async fn run(
        self: Arc<Self>,
        mut sideliner: Sideliner,
        mut verdicts: watch::Receiver<Verdicts>,
        (is_dedicated, nodes): (bool, usize),
    ) -> Result<()> {
        sideliner.is_dedicated = is_dedicated;
        let mut metadata = sideliner.link.client.watch_metadata();
        let (mut last, mut retry) = (Vec::new(), SPREADING);
        loop {
            let mut judged = verdicts.borrow_and_update().clone();
            judged.slow.retain(|_, _| is_dedicated);
            let mut changes = Vec::new();
            let step = async {
                changes = sideliner.next(Goal::Keep(&judged)).await?;
                for change in &changes {
                    sideliner.apply(change).await?;
                    report(change, &judged);
                }
                anyhow::Ok(changes.is_empty())
            };
            let is_done = step
                .await
                .inspect_err(|error| tracing::debug!("cannot sideline for now: {error:#}"));
            *self.alerts.lock() = alerts(&sideliner);
            let pause = if is_done.unwrap_or(false) {
                retry = SPREADING;
                let pause = if sideliner.doubted_at.is_empty() { IDLE_PAUSE } else { BUSY_PAUSE };
                pause * nodes.div_ceil(NODES_A_PAUSE) as u32
            } else {
                retry = if changes == last { (retry * 2).min(BUSY_PAUSE) } else { SPREADING };
                retry
            };
            last = changes;
            let news = async {
                loop {
                    tokio::select! {
                        Ok(()) = verdicts.changed() => {
                            if is_dedicated && verdicts.borrow().slow.keys().ne(judged.slow.keys()) {
                                break;
                            }
                        }
                        Ok(()) = metadata.changed() => {
                            if needs_a_sidelined_broker(&sideliner, &metadata.borrow()) {
                                break;
                            }
                        }
                    }
                }
            };
            sleep(SPREADING).await;
            _ = timeout(pause - SPREADING, news).await;
        }
    }

    /// Notices if somebody with more rights than this node has sidelined a broker. It runs for ever,
    /// apart from [`Self::run`], which must never wait for it.
    pub async fn watch_rights(self: Arc<Self>, client: Client, names: TopicNames) -> Result<()> {
        loop {
            sleep(RIGHTS_PAUSE).await;
            let sidelined = self.alerts.lock().iter().find(|it| it.kind == SIDELINED).cloned();
            let Some(Alert { subject, .. }) = sidelined else {
                *self.missing_right.lock() = None;
                continue;
            };
            let Ok(missing) = missing_right(&client, &names).await else { continue };
            *self.missing_right.lock() = missing.map(|missing| Alert {
                kind: "cannot_sideline".into(),
                message: format!(
                    "{subject} is sidelined, but this node can neither limit its lag nor bring it back \
                     when it is needed, because {missing}"
                ),
                subject,
            });
        }
    }

    pub fn alerts(&self) -> Vec<Alert> {
        let alerts = self.alerts.lock().clone();
        alerts.into_iter().chain(self.missing_right.lock().clone()).collect()
    }
}

/// Brings back a sidelined broker that is needed, and does nothing else. The rest of a node's part begins once the
/// node has read a checkpoint, and this must not wait for the checkpoint store. It never ends.
pub async fn guard(client: Client, names: TopicNames, nodes: usize) {
    let (mut sideliner, goal) = (Sideliner::new(&client, &names), Goal::Guard);
    loop {
        sleep(IDLE_PAUSE * nodes.div_ceil(NODES_A_PAUSE) as u32).await;
        for change in sideliner.next(goal).await.unwrap_or_default() {
            _ = sideliner.apply(&change).await;
        }
    }
}

/// The node's other requests refresh this metadata as soon as a broker falls silent.
fn needs_a_sidelined_broker(sideliner: &Sideliner, metadata: &Metadata) -> bool {
    let topics = sideliner.topics.iter().filter_map(|name| metadata.topic(name).ok());
    topics.flat_map(|topic| &topic.partitions).any(|partition| {
        let is_held = |it: &BrokerId| sideliner.holds.contains_key(it);
        let is_missing = |it: &BrokerId| !is_held(it) && !partition.in_sync.contains(it);
        partition.replicas.iter().any(is_held) && partition.replicas.iter().any(is_missing)
    })
}

fn report(change: &Change, verdicts: &Verdicts) {
    match change {
        Change::Add(entries) if matches!(entries[0].fact, Fact::Claim(_)) => {
            let broker = entries[0].broker;
            let reason = match verdicts.slow.contains_key(&broker) {
                true => "is slow",
                false => "does not stay in sync",
            };
            tracing::warn!("sidelining broker {broker}, which {reason}");
        }
        Change::Lead(partitions) => {
            tracing::info!("changed the leaders of {} partitions", partitions.len())
        }
        Change::Nudge(broker, partitions) => {
            tracing::info!(
                "freed {} high watermarks that waited for broker {broker}",
                partitions.len()
            )
        }
        _ => tracing::debug!(?change, "changed Kafka's settings"),
    }
}

fn alerts(sideliner: &Sideliner) -> Vec<Alert> {
    let alert = |kind: &str, broker: &BrokerId, message| Alert {
        kind: kind.into(),
        subject: format!("broker {broker}"),
        message,
    };
    let sidelined = sideliner.holds.iter().map(|(broker, hold)| {
        let cause = match hold.claim {
            Claim::Ordered => "by an operator",
            Claim::Judged(_) => "because it is slow, and the nodes will try it again",
        };
        let state = match sideliner.view.live.contains(broker) {
            true => format!("it lags by {} MiB", hold.lag_bytes >> 20),
            false => "it is down, so it cannot stand in if another broker fails".to_owned(),
        };
        let message = format!(
            "broker {broker} is sidelined {cause}. Its partitions have one copy fewer in sync, and \
             {state}. To bring it back now, run `kafka restore {broker} --config FILE`"
        );
        alert(SIDELINED, broker, message)
    });
    let refused = sideliner.refusals.iter().map(|(broker, reason)| {
        alert(
            "cannot_sideline",
            broker,
            format!("broker {broker} is slow, but cannot be sidelined: {reason}"),
        )
    });
    sidelined.chain(refused).collect()
}
