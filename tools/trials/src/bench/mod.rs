//! An open-loop benchmark: events fall due on a schedule, whether or not the ledger keeps up.
//!
//! A pacer thread draws the events that are due, and queues each on its *route*: a Kafka partition,
//! or a stream of the HTTP API. A link sends them and hands their results to the meter. Latency
//! runs from the scheduled time, so a slow generator or producer can only make it look worse.
//!
//! From 2,000,000 events a second on, several crews share that work.
//!
//! Split over machines, every part draws the whole load from the same seed and keeps the events of
//! its own partitions. Together they send exactly what one machine would, and each latency is still
//! measured on one clock.

mod brokers;
mod floor;
mod hedge;
mod http;
mod kafka;
mod meter;
mod pacer;
mod plan;
mod producer;
mod queued;
mod report;
mod search;
mod stock;
mod usage;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use tokio::task::JoinSet;

pub use self::brokers::{BrokerFigures, Figures};
pub use self::floor::run_floor;
pub(crate) use self::hedge::is_expired;
pub use self::http::HttpTarget;
pub use self::kafka::{KafkaClient, KafkaTarget};
pub use self::meter::Progress;
use self::pacer::{Drawer, Traffic};
pub use self::plan::{Burst, Part, Plan};
pub use self::queued::QueuedProducer;
pub use self::report::{Report, Summary};
pub use self::search::Search;
use self::usage::UsageMeter;

/// A rate is held if 99% of events get their result within this time.
pub const LATENCY_BOUND: Duration = Duration::from_millis(150);

/// Where events go.
#[derive(Clone, Debug)]
pub enum Target {
    /// A cluster's topics.
    Kafka(KafkaTarget),
    /// The HTTP batch API.
    Http(HttpTarget),
}

/// How runs are carried out.
#[derive(Clone, Debug)]
pub struct Bench {
    /// Where events go.
    pub target: Target,
    /// Events are sent in batches, this often.
    pub batch_interval: Duration,
    /// Sending stops once an event has waited this long. That bounds the backlog.
    pub max_wait: Duration,
    /// After sending, the run ends once no result has come for this long. Before sending, brokers
    /// that have answered once may be silent for as long.
    pub patience: Duration,
    /// Sending stops as soon as the rate can no longer be held.
    pub stop_early: bool,
    /// When to start, so that parts start together.
    pub start_at: Option<SystemTime>,
    /// A `cluster.json` that names processes on this machine, whose CPU and memory to measure.
    pub processes: Option<PathBuf>,
}

impl Bench {
    /// The usual settings for this target.
    pub fn new(target: Target) -> Bench {
        // A broker's cost goes by the batch, and every tick makes one for each of 64 partitions.
        // A stock client makes its own batches.
        let batch_interval_ms = match &target {
            Target::Kafka(KafkaTarget { client: KafkaClient::Own { .. }, .. }) => 10,
            Target::Kafka(_) => 1,
            Target::Http(_) => 5,
        };
        Bench {
            target,
            batch_interval: Duration::from_millis(batch_interval_ms),
            max_wait: Duration::from_secs(10),
            patience: Duration::from_secs(30),
            stop_early: false,
            start_at: None,
            processes: None,
        }
    }

    /// Sends the planned load and waits for its results. `progress` is called every second.
    pub async fn run(&self, plan: Plan, progress: impl FnMut(Progress)) -> Result<Report> {
        plan.check()?;
        let drawers = Drawer::all_of(&plan)?;
        let mut tasks = JoinSet::new();
        let traffic = match &self.target {
            Target::Kafka(target) => {
                let mut link = target.connect(plan.part, self.patience).await?;
                link.prepare(self.patience).await?;
                let traffic = self.traffic(&plan, kafka::route)?;
                link.start(&traffic, &mut tasks)?;
                traffic
            }
            Target::Http(target) => {
                let link = target.connect().await?;
                let traffic = self.traffic(&plan, http::route)?;
                link.start(&traffic, &mut tasks);
                traffic
            }
        };
        let pacing = traffic.pace(drawers, self.batch_interval)?;
        let watched = self.watch(&traffic, &mut tasks, progress).await;
        drop(pacing);
        tasks.shutdown().await;
        let (stopped, usage) = watched?;
        let tally = traffic.meter.lock().finish(traffic.elapsed());
        let measured_from = traffic.start_ms as f64 / 1e3 + plan.warmup_seconds as f64;
        Ok(Report::new(plan, measured_from, stopped, tally, usage.finish()))
    }

    fn traffic(&self, plan: &Plan, route: pacer::Router) -> Result<Arc<Traffic>> {
        let (now, wall_now) = (Instant::now(), SystemTime::now());
        let wall_start = self.start_at.unwrap_or(wall_now);
        let delay = wall_start.duration_since(wall_now).context("the start time has passed")?;
        Ok(Arc::new(Traffic::new(plan.clone(), route, now + delay, wall_start)))
    }

    /// Follows the run to its end. Returns why sending stopped early, if it did.
    async fn watch(
        &self,
        traffic: &Traffic,
        tasks: &mut JoinSet<Result<()>>,
        mut show: impl FnMut(Progress),
    ) -> Result<(Option<String>, UsageMeter)> {
        const LOOKS_PER_SECOND: u32 = 10;
        let mut usage = UsageMeter::new(self.processes.clone());
        let mut stopped = None;
        for look in 0.. {
            let at = Duration::from_secs(1) * look / LOOKS_PER_SECOND;
            tokio::select! {
                () = tokio::time::sleep_until((traffic.start + at).into()) => {}
                Some(ended) = tasks.join_next() => ended??,
            }
            let (sending, now) = (traffic.is_sending(), traffic.elapsed());
            if look % LOOKS_PER_SECOND == 0 {
                let answered = traffic.meter.lock().answered();
                if stopped.is_none() && traffic.plan.is_measured_boundary(at.as_secs()) {
                    usage.sample(answered)?;
                }
                let progress = traffic.meter.lock().progress(now);
                show(progress);
            }
            let meter = traffic.meter.lock();
            if sending && stopped.is_none() {
                stopped = self.reason_to_stop(&traffic.plan, &meter, now);
                if stopped.is_some() {
                    traffic.stop_sending();
                }
            }
            if !sending && (meter.waiting() == 0 || meter.silence(now) > self.patience) {
                break;
            }
        }
        Ok((stopped, usage))
    }

    fn reason_to_stop(&self, plan: &Plan, meter: &meter::Meter, now: Duration) -> Option<String> {
        // Even a ledger that just holds the rate makes a burst's last event wait this much longer.
        let burst_wait = plan.burst.map_or(0.0, |burst| burst.factor * burst.seconds as f64);
        let max_wait = self.max_wait + Duration::from_secs_f64(burst_wait);
        let reason = if meter.oldest_wait(now) > max_wait {
            format!("events waited over {max_wait:?}")
        } else if self.stop_early && meter.late() > plan.rate * plan.seconds / 100 {
            "over 1% of the planned events were late".to_owned()
        } else {
            return None;
        };
        Some(format!("sending stopped after {} s, as {reason}", now.as_secs()))
    }
}
