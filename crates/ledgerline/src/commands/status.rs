//! `status`: the progress, lag and health of every node, as each of them tells it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::ensure;
use ledgerline_config::Config;
use ledgerline_runtime::status::{Flow, LaneOverview, NodeOverview, Overview, Phase, Surveyor};
use ledgerline_support::{BrokerTimes, KafkaTimes, TimeSplit, TripleTimes};

const HEADINGS: [&str; 10] =
    ["NODE", "SHARD", "PHASE", "EPOCH", "LAG", "CHECKPOINT", "QUEUED", "WAITING", "EVENTS", "UP"];
const LANE_HEADINGS: [&str; 6] = ["LANE", "LEADER", "MEMBERS", "COUNTING", "LAG", "ELECTIONS"];
const BROKER_HEADINGS: [&str; 7] =
    ["BROKER", "BEFORE", "INSIDE", "PUBLISHING", "ROUND TRIP", "DISK WAIT", "SLOW"];
const PORT_HEADINGS: [&str; 5] = ["NODE", "KAFKA PORT", "CONNECTIONS", "GROUPS", "PRODUCERS' ROOM"];
const TRIPLE_HEADINGS: [&str; 4] = ["TRIPLE", "BEFORE", "INSIDE", "PUBLISHING"];
const TIMES_LEGEND: &str = "Times are in ms, as p50/p99: before the ledger saw an event, inside the \
                            ledger, and until Kafka had the result.\n\n";

/// Which ledger to describe, and how.
#[derive(Debug, clap::Args)]
pub struct Status {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Prints everything that the nodes report, as JSON.
    #[arg(long)]
    json: bool,
}

impl Status {
    /// Fails only if no node answers, so that a script can read about a ledger that is in trouble.
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let config = Config::load(&self.config)?;
        let overview = Surveyor::survey_ledger(&config).await?;
        let accepted_risks = config.kafka.as_ref().map_or_else(Vec::new, |it| it.accepted_risks());
        if self.json {
            println!(
                "{}",
                serde_json::to_string_pretty(&Report { overview: &overview, accepted_risks })?
            );
        } else {
            print!("{}", describe(&overview, &accepted_risks));
        }
        let answered = overview.nodes.iter().any(|node| node.status.is_some());
        ensure!(answered, "no node of {} answers; is the ledger running?", self.config.display());
        Ok(())
    }
}

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    overview: &'a Overview,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    accepted_risks: Vec<String>,
}

fn describe(overview: &Overview, accepted_risks: &[String]) -> String {
    let mut text = table(HEADINGS, overview.nodes.iter().map(row));
    if !overview.lanes.is_empty() {
        text += "\n";
        text += &table(LANE_HEADINGS, overview.lanes.iter().map(lane_row));
    }
    if overview.nodes.iter().any(|node| port_row(node).is_some()) {
        text += "\n";
        text += &table(PORT_HEADINGS, overview.nodes.iter().filter_map(port_row));
    }
    let KafkaTimes { brokers, triples } = &overview.kafka;
    if !brokers.is_empty() {
        text += "\n";
        text += &table(BROKER_HEADINGS, brokers.iter().map(broker_row));
    }
    if !triples.is_empty() {
        text += "\n";
        text += &table(TRIPLE_HEADINGS, triples.iter().map(triple_row));
        text += TIMES_LEGEND;
    }
    text.extend(overview.zones.iter().map(|zone| format!("{zone}.\n")));
    text.extend(release_lines(overview));
    text.extend(backup_lines(overview));
    text.extend(sink_lines(overview));
    let nodes = overview.nodes.iter().filter(|it| it.safe_to_restart).map(|it| &*it.name);
    let servers = overview.log_servers.iter().filter(|it| it.safe_to_restart).map(|it| &*it.name);
    text += &match nodes.chain(servers).collect::<Vec<_>>().join(", ").as_str() {
        "" => "No restart is safe now: the ledger needs every process that runs.\n".into(),
        safe => format!("Safe to restart now, one at a time: {safe}.\n"),
    };
    text.extend(accepted_risks.iter().map(|risk| format!("Accepted risk: {risk}.\n")));
    text.extend(overview.findings.iter().map(|finding| format!("{finding}\n")));
    let are_nodes_ready = overview.nodes.iter().all(|node| node.ready);
    text + &match &overview.results {
        Flow::Flowing if overview.healthy => "Results flow. Every node is ready.\n".into(),
        Flow::Flowing if are_nodes_ready => {
            "Results flow, but some log server is not ready.\n".into()
        }
        Flow::Flowing => "Results flow, but some nodes are not ready.\n".into(),
        Flow::Partial(reason) => format!("Results do not all flow: {reason}.\n"),
        Flow::Stopped(reason) => format!("Results do not flow: {reason}.\n"),
    }
}

/// Each build that some process runs. They are named only if they differ.
fn release_lines(overview: &Overview) -> impl Iterator<Item = String> {
    let nodes = overview.nodes.iter().flat_map(|node| &node.status);
    let nodes = nodes.map(|status| (&status.name, &status.release));
    let servers = overview.log_servers.iter().map(|server| (&server.name, &server.release));
    let mut releases = BTreeMap::<_, Vec<&str>>::new();
    for (name, release) in nodes.chain(servers) {
        if let Some(release) = release {
            releases.entry(release.to_string()).or_default().push(name);
        }
    }
    let are_alike = releases.len() == 1;
    releases.into_iter().map(move |(release, names)| match are_alike {
        true => format!("The release is {release}.\n"),
        false => format!("The release is {release} on {}.\n", names.join(", ")),
    })
}

/// Each backup, as the node with the newest report of it tells it.
fn backup_lines(overview: &Overview) -> impl Iterator<Item = String> {
    let statuses = overview.nodes.iter().flat_map(|node| &node.status);
    let mut backups = Vec::from_iter(statuses.flat_map(|status| &status.backups));
    backups.sort_by_key(|it| (&it.url, std::cmp::Reverse(it.epoch), it.lag_ms));
    backups.dedup_by_key(|it| &it.url);
    backups.into_iter().map(|it| {
        let lag = it.lag_ms as f64 / 1000.0;
        format!("The backup {} lags {lag:.1} s, and has epoch {}.\n", it.url, it.epoch)
    })
}

/// Each sink, as the node with the newest report of it tells it.
fn sink_lines(overview: &Overview) -> impl Iterator<Item = String> {
    let statuses = overview.nodes.iter().flat_map(|node| &node.status);
    let mut sinks = Vec::from_iter(statuses.flat_map(|status| &status.sinks));
    sinks.sort_by_key(|sink| (&sink.name, std::cmp::Reverse(sink.epoch), sink.lag_ms));
    sinks.dedup_by_key(|sink| &sink.name);
    sinks.into_iter().map(|sink| {
        let lag = sink.lag_ms as f64 / 1000.0;
        format!("The sink {} lags {lag:.1} s, and has epoch {}.\n", sink.name, sink.epoch)
    })
}

pub(super) fn table<const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let mut text = String::new();
    for row in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        text += cells.collect::<String>().trim_end();
        text += "\n";
    }
    text
}

fn port_row(node: &NodeOverview) -> Option<[String; PORT_HEADINGS.len()]> {
    let port = node.status.as_ref()?.listener?;
    Some([
        node.name.clone(),
        if port.is_open { "open" } else { "closed" }.into(),
        port.connections.to_string(),
        port.groups.to_string(),
        format!("{}% used", 100 * port.produce_bytes / port.most_produce_bytes.max(1)),
    ])
}

fn broker_row(it: &BrokerTimes) -> [String; BROKER_HEADINGS.len()] {
    let [before, inside, after] = split_cells(&it.split);
    let [round_trip, disk_wait] = [it.round_trip_ms, it.disk_wait_ms]
        .map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.1}")));
    let slow = it.slow.as_ref().map_or("-".into(), |cause| cause.replace('_', " "));
    [it.broker.to_string(), before, inside, after, round_trip, disk_wait, slow]
}

fn triple_row(triple: &TripleTimes) -> [String; TRIPLE_HEADINGS.len()] {
    let [before, inside, after] = split_cells(&triple.split);
    [triple.name(), before, inside, after]
}

fn split_cells(split: &TimeSplit) -> [String; 3] {
    (split.parts())
        .map(|(_, it)| it.map_or("-".into(), |it| format!("{:.0}/{:.0}", it.p50_ms, it.p99_ms)))
}

fn lane_row(lane: &LaneOverview) -> [String; LANE_HEADINGS.len()] {
    [
        lane.lane.to_string(),
        lane.leader.clone().unwrap_or("-".into()),
        if lane.members.is_empty() { "-".into() } else { lane.members.join(",") },
        lane.counting.len().to_string(),
        lane.lag.to_string(),
        lane.elections.to_string(),
    ]
}

fn row(node: &NodeOverview) -> [String; HEADINGS.len()] {
    let status = node.status.as_ref();
    let engine = status.and_then(|status| status.engine.as_ref());
    let sources = status.map(|status| &status.sources).filter(|sources| !sources.is_empty());
    let number = |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
    [
        node.name.clone(),
        node.shard.to_string(),
        match status {
            None => "unreachable".into(),
            Some(status) if status.phase == Phase::Serving && !node.ready => "stalled".into(),
            Some(status) => status.phase.to_string(),
        },
        number(engine.map(|engine| engine.done.0)),
        number(node.lag_epochs),
        number(engine.map(|engine| engine.complete.0)),
        number(engine.map(|engine| engine.queued_events)),
        number(sources.map(|sources| sources.iter().map(|source| source.lag_events).sum())),
        number(status.map(|status| status.events)),
        status.map_or("-".into(), |status| format!("{} s", status.uptime_ms / 1000)),
    ]
}
