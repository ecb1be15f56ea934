//! From measurements to findings, and to an estimate of the p99. docs/doctor.md states the model,
//! and journal/estimating-the-p99.md has the runs that its numbers come from.

use std::path::Path;

use ledgerline_config::Config;

use super::report::{Estimate, Kind, Report, Server, Severity, Timing};

/// An outlier takes twice as long as its peers, and this much more, so that noise names nobody.
const OUTLIER_MARGIN_MS: f64 = 5.0;
/// A peer group's usual times above these are worth improving.
const SLOW_ROUND_TRIP_MS: f64 = 5.0;
const SLOW_FSYNC_MS: f64 = 5.0;
const SLOW_ACK_MS: f64 = 25.0;
const SLOW_STORE_MS: f64 = 1000.0;
const ODD_CLOCK_MS: i64 = 1000;
/// The nodes raise `wrong_clock` beyond this.
const WRONG_CLOCK_MS: i64 = 5000;

type Measure = fn(&Server) -> Option<Timing>;
const ROUND_TRIP: Measure = |it| it.round_trip;
const FSYNC: Measure = |it| it.fsync;
const ACK: Measure = |it| it.ack;

pub(super) fn conclude(report: &mut Report, config: &Config, file: &Path) {
    report.servers.sort_by_key(|it| (it.kind, it.name.len(), it.name.clone()));
    // The disks that an event waits for on its way into the order log.
    let log: &[Kind] = match config.is_cluster() {
        true => &[Kind::LogServer, Kind::LocalDisk],
        false => &[Kind::Node, Kind::LocalDisk],
    };
    name_outliers(report, file);
    name_slow_groups(report, log);
    name_wrong_clocks(report);
    estimate(report, log, config.is_cluster());
    report.findings.sort_by_key(|it| it.severity);
    report.ready = report.findings.iter().all(|it| it.severity != Severity::Problem);
}

/// Of these servers' times: the median of their medians, and the worst 95th percentile.
fn across<'a>(servers: impl Iterator<Item = &'a Server>, measure: Measure) -> Option<Timing> {
    let timings: Vec<_> = servers.filter_map(measure).collect();
    let p95_ms = timings.iter().map(|it| it.p95_ms).reduce(f64::max)?;
    let mut medians: Vec<_> = timings.iter().map(|it| it.median_ms).collect();
    medians.sort_by(f64::total_cmp);
    Some(Timing { median_ms: medians[(medians.len() - 1) / 2], p95_ms })
}

fn of<'a>(report: &'a Report, kinds: &'a [Kind]) -> impl Iterator<Item = &'a Server> {
    report.servers.iter().filter(|it| kinds.contains(&it.kind))
}

fn name_outliers(report: &mut Report, file: &Path) {
    let mut outliers = Vec::new();
    for (index, server) in report.servers.iter().enumerate() {
        let measures = [(ROUND_TRIP, "a round trip", "network"), (FSYNC, "an fsync", "disk")];
        // No event waits for the disk of a cluster's node.
        let measures = &measures[..if server.kind == Kind::Node { 1 } else { 2 }];
        outliers.extend(measures.iter().find_map(|&(measure, what, part)| {
            let own_ms = measure(server)?.median_ms;
            let usual_ms = across(of(report, &[server.kind]), measure)?.median_ms;
            let mut message = format!(
                "{server} takes {own_ms:.1} ms for {what}, and its peers {usual_ms:.1} ms. Fix: \
                 look at its {part} and its host's load, or replace it"
            );
            if server.kind == Kind::Broker && report.initialized {
                let (id, file) = (&server.name, file.display());
                message += &format!(". Until then, run `kafka sideline {id} --config {file}`");
            }
            // Replicas and quorums hide other slow servers in part, but Kafka waits for every broker.
            let urgency = (server.kind == Kind::Broker, (own_ms - usual_ms) as u64);
            (own_ms > 2.0 * usual_ms + OUTLIER_MARGIN_MS).then_some((urgency, index, message))
        }));
    }
    outliers.sort();
    for (_, index, message) in outliers.into_iter().rev() {
        report.servers[index].outlier = true;
        report.find(Severity::Slow, message);
    }
}

fn name_slow_groups(report: &mut Report, log: &[Kind]) {
    let fast_disks =
        "use local NVMe, or another disk that fsyncs in about 1 ms, and share it with nothing";
    let closer = "put all servers in one region, and run `doctor` from there";
    let more_brokers = "add brokers, three at a time, or give them faster disks. \"Which brokers \
                        hold what\" in docs/kafka.md says why";
    let all = &[Kind::Node, Kind::LogServer, Kind::Broker][..];
    let mut rules = vec![
        (&[Kind::Broker][..], FSYNC, SLOW_FSYNC_MS, "a broker's fsync", fast_disks),
        (all, ROUND_TRIP, SLOW_ROUND_TRIP_MS, "a round trip", closer),
        (log, FSYNC, SLOW_FSYNC_MS, "the order log's fsync", fast_disks),
        (&[Kind::Store], FSYNC, SLOW_STORE_MS, "a small write to the store", "use a faster store"),
    ];
    // One slow broker delays the acknowledgements of its whole group, and is named already.
    if !of(report, &[Kind::Broker]).any(|it| it.outlier) {
        rules.insert(
            1,
            (&[Kind::Broker], ACK, SLOW_ACK_MS, "Kafka's acknowledgement", more_brokers),
        );
    }
    for (kinds, measure, limit_ms, what, fix) in rules {
        let usual_ms = across(of(report, kinds), measure).map(|it| it.median_ms);
        if let Some(ms) = usual_ms.filter(|ms| *ms > limit_ms) {
            report.find(Severity::Slow, format!("{what} usually takes {ms:.1} ms. Fix: {fix}"));
        }
    }
}

/// Compares each clock with the median of all, since the wrong one may be this machine's.
fn name_wrong_clocks(report: &mut Report) {
    let clocks = report.servers.iter().filter_map(|it| Some((it.clock_ms?, it.to_string())));
    let mut clocks: Vec<_> = clocks.chain([(0, "this machine".into())]).collect();
    clocks.sort();
    let agreed_ms = clocks[clocks.len() / 2].0;
    for (clock_ms, name) in clocks {
        let (off_ms, side) = (
            (clock_ms - agreed_ms).abs(),
            if clock_ms > agreed_ms { "ahead of" } else { "behind" },
        );
        if off_ms > ODD_CLOCK_MS {
            let severity =
                if off_ms > WRONG_CLOCK_MS { Severity::Problem } else { Severity::Warning };
            let seconds = off_ms as f64 / 1e3;
            let message = format!(
                "the clock of {name} is {seconds:.1} s {side} the others. Fix: repair NTP there"
            );
            report.find(severity, message);
        }
    }
}

fn estimate(report: &mut Report, log: &[Kind], is_cluster: bool) {
    let Some(fsync) = across(of(report, log), FSYNC) else { return };
    // Brokers stand in for the network while the ledger's own processes are down.
    let round_trip = across(of(report, &[Kind::Node, Kind::LogServer]), ROUND_TRIP);
    let round_trip =
        round_trip.or(across(of(report, &[Kind::Broker]), ROUND_TRIP)).unwrap_or_default();
    let (own_ms, round_trips) = if is_cluster { (25.0, 6.0) } else { (15.0, 1.0) };
    let low_ms = own_ms + round_trips * round_trip.median_ms + 2.0 * fsync.median_ms;
    let high_ms = 2.0 * own_ms + round_trips * round_trip.p95_ms + 4.0 * fsync.p95_ms;
    let range = |low_ms: f64, high_ms: f64| Estimate {
        low_ms: (low_ms / 5.0).floor() as u64 * 5,
        high_ms: (high_ms / 5.0).ceil() as u64 * 5,
    };
    report.posted_p99 = Some(range(low_ms, high_ms));
    // Each broker has far more than a hundredth of the events, so the slowest sets the p99.
    let worst =
        |time: fn(Timing) -> f64| report.servers.iter().filter_map(ACK).map(time).reduce(f64::max);
    let acks = worst(|it| it.median_ms).zip(worst(|it| it.p95_ms));
    report.kafka_p99 =
        acks.map(|(median_ms, p95_ms)| range(low_ms + 2.0 * median_ms, high_ms + 3.0 * p95_ms));
}
