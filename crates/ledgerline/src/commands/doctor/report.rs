//! What `doctor` has found, as JSON or as text.

use std::fmt::{self, Display, Formatter};

use ledgerline_kafka::BrokerId;
use ledgerline_runtime::status::ZoneOverview;
use serde::Serialize;

use super::SAMPLING_PAUSE;
use crate::commands::status::table;

const STALL_MS: f64 = 10.0;
const HEADINGS: [&str; 6] = ["SERVER", "ROUND TRIP", "FSYNC", "ACKS=ALL", "CLOCK", ""];

#[derive(Default, Serialize)]
pub(super) struct Report {
    /// Whether no finding is a problem.
    pub ready: bool,
    /// Whether the checkpoint store was found to hold a ledger.
    pub initialized: bool,
    pub posted_p99: Option<Estimate>,
    pub kafka_p99: Option<Estimate>,
    /// What to change, the most urgent first.
    pub findings: Vec<Finding>,
    /// What the ledger relies on, and no client can see.
    pub unchecked: Vec<String>,
    pub servers: Vec<Server>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unmended_brokers: Vec<BrokerId>,
    /// The zones of a ledger that runs, and whether it would bear the loss of each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub zones: Vec<ZoneOverview>,
    /// The file's zones, if no node runs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub planned_zones: Vec<String>,
}

#[derive(Clone, Copy, Serialize)]
pub(super) struct Estimate {
    pub low_ms: u64,
    pub high_ms: u64,
}

#[derive(PartialEq, Serialize)]
pub(super) struct Finding {
    pub severity: Severity,
    pub message: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Severity {
    /// The ledger cannot run, is unsafe, or has lost its slack.
    Problem,
    /// It raises the p99.
    Slow,
    Warning,
}

#[derive(Serialize)]
pub(super) struct Server {
    pub kind: Kind,
    pub name: String,
    pub round_trip: Option<Timing>,
    /// For a store, a whole durable write.
    pub fsync: Option<Timing>,
    /// Until a broker acknowledges a write with `acks=all`, while all partitions are written to.
    pub ack: Option<Timing>,
    /// How far its clock is ahead of this machine's, at least.
    pub clock_ms: Option<i64>,
    /// Whether it is far slower than its peers.
    pub outlier: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    Node,
    LogServer,
    /// A folder of this machine, which stands in for the order log's disks.
    LocalDisk,
    Broker,
    Store,
}

#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Timing {
    pub median_ms: f64,
    pub p95_ms: f64,
    /// The share of the time that went to answers far slower than the quickest. A request that waits
    /// holds back the next, so the percentiles hardly show a server that stops now and then.
    pub stalled_percent: u8,
    /// How long a request that comes at any moment waits, on average, for such a stall to end.
    #[serde(skip)]
    pub stall_wait_ms: f64,
    #[serde(skip)]
    pub quickest_ms: f64,
}

impl Report {
    /// Brokers that are set alike give the same finding, which is kept once.
    pub fn find(&mut self, severity: Severity, message: String) {
        let finding = Finding { severity, message };
        if !self.findings.contains(&finding) {
            self.findings.push(finding);
        }
    }

    pub fn broker(&mut self, id: BrokerId) -> &mut Server {
        let is_it = |it: &&mut Server| it.kind == Kind::Broker && it.name == id.to_string();
        self.servers.iter_mut().find(is_it).expect("a broker is listed before its writes are timed")
    }
}

impl Server {
    pub fn new(kind: Kind, name: impl ToString) -> Server {
        let (round_trip, fsync, ack, clock_ms, outlier) = Default::default();
        Server { kind, name: name.to_string(), round_trip, fsync, ack, clock_ms, outlier }
    }

    fn row(&self) -> [String; HEADINGS.len()] {
        let cell = |timing: Option<Timing>| {
            timing.map_or("-".into(), |it| format!("{:.1} / {:.1}", it.median_ms, it.p95_ms))
        };
        let clock = self.clock_ms.map_or("-".into(), |ms| ms.to_string());
        let mark = if self.outlier { "<- slow" } else { "" };
        [
            self.to_string(),
            cell(self.round_trip),
            cell(self.fsync),
            cell(self.ack),
            clock,
            mark.into(),
        ]
    }
}

impl Timing {
    pub fn of(samples_ms: impl Iterator<Item = f64>) -> Option<Timing> {
        let mut sorted: Vec<_> =
            samples_ms.map(|ms| (ms.max(0.0) * 100.0).round() / 100.0).collect();
        sorted.sort_by(f64::total_cmp);
        let at = |percent| sorted.get(sorted.len() * percent / 100).copied();
        let (quickest_ms, median_ms, p95_ms) = (at(0)?, at(50)?, at(95)?);
        let stalls = || sorted.iter().filter(|ms| **ms > 2.0 * quickest_ms + STALL_MS);
        let all_ms: f64 = sorted.iter().map(|ms| ms + SAMPLING_PAUSE.as_secs_f64() * 1e3).sum();
        let stalled_percent = (100.0 * stalls().sum::<f64>() / all_ms) as u8;
        let stall_wait_ms = stalls().map(|ms| ms * ms / 2.0).sum::<f64>() / all_ms;
        Some(Timing { median_ms, p95_ms, stalled_percent, stall_wait_ms, quickest_ms })
    }
}

impl Display for Kind {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str(match self {
            Kind::Node => "node",
            Kind::LogServer => "log server",
            Kind::LocalDisk => "local folder",
            Kind::Broker => "broker",
            Kind::Store => "store",
        })
    }
}

impl Display for Server {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{} {}", self.kind, self.name)
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "Times are from this machine, in ms, as median / 95th percentile.")?;
        writeln!(f, "{}", table(HEADINGS, self.servers.iter().map(Server::row)))?;
        self.zones.iter().try_for_each(|zone| writeln!(f, "{zone}."))?;
        for zone in &self.planned_zones {
            writeln!(f, "The loss of zone {zone} would be borne, once the file's processes run.")?;
        }
        let paths = [(self.posted_p99, "posted events"), (self.kafka_p99, "events through Kafka")];
        for (estimate, path) in paths {
            let Some(Estimate { low_ms, high_ms }) = estimate else { continue };
            writeln!(f, "Expect a p99 of {low_ms} to {high_ms} ms for {path}.")?;
        }
        if self.posted_p99.is_some() {
            writeln!(
                f,
                "That is a model, for about 250,000 events/s, spare CPU and the documented client \
                 settings (tools/trials/README.md).\n"
            )?;
        }
        if !self.findings.is_empty() {
            writeln!(f, "Change these, in this order:")?;
        }
        for (Finding { severity, message }, number) in self.findings.iter().zip(1..) {
            let label = ["PROBLEM", "slow", "warning"][*severity as usize];
            writeln!(f, "{number:2}. {label}: {message}.")?;
        }
        for what in &self.unchecked {
            writeln!(f, "`doctor` cannot see {what}.")?;
        }
        f.write_str(match (self.ready, self.initialized) {
            (false, _) => "Not ready: fix each PROBLEM first.\n",
            (true, true) => "Ready: nothing that was checked stands in the way of traffic.\n",
            (true, false) => {
                "Ready to create the ledger: nothing that was checked stands in the way.\n"
            }
        })
    }
}
