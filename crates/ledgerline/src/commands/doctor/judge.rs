//! From measurements to findings, and to an estimate of the p99. tools/trials/README.md states the model,
//! and journal/estimating-the-p99.md has the runs that its numbers come from.

use ledgerline_config::Config;

use ledgerline_kafka_connector::brokers::SLOW_BROKER_ADVICE;

use super::report::{Estimate, Kind, Report, Server, Severity, Timing};

/// An outlier takes twice as long as its peers, and this much more, so that noise names nobody.
const OUTLIER_MARGIN_MS: f64 = 5.0;
const OUTLIER_MARGIN_PERCENT: f64 = 20.0;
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
const MEDIAN: fn(&Timing) -> f64 = |it| it.median_ms;
const P95: fn(&Timing) -> f64 = |it| it.p95_ms;

pub(super) fn conclude(report: &mut Report, config: &Config) {
    report.servers.sort_by_key(|it| (it.kind, it.name.len(), it.name.clone()));
    // The disks that an event waits for on its way into the order log.
    let log: &[Kind] = match config.is_cluster() {
        true => &[Kind::LogServer, Kind::LocalDisk],
        false => &[Kind::Node, Kind::LocalDisk],
    };
    // One slow server comes first, then settings, and then what takes new hardware.
    let found = std::mem::take(&mut report.findings);
    name_outliers(report);
    report.findings.extend(found);
    name_slow_groups(report, log);
    name_wrong_clocks(report);
    let posted = posted_p99(report, log, config.is_cluster());
    report.posted_p99 = posted.map(rounded);
    report.kafka_p99 = posted.and_then(|posted| kafka_p99(report, posted)).map(rounded);
    report.findings.sort_by_key(|it| it.severity);
    report.ready = report.findings.iter().all(|it| it.severity != Severity::Problem);
}

fn timings(report: &Report, kinds: &[Kind], measure: Measure) -> Vec<Timing> {
    report.servers.iter().filter(|it| kinds.contains(&it.kind)).filter_map(measure).collect()
}

/// The median of these values, or the lower one of two.
fn usual(timings: &[Timing], value: fn(&Timing) -> f64) -> Option<f64> {
    let mut values: Vec<_> = timings.iter().map(value).collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

fn worst(timings: &[Timing], value: fn(&Timing) -> f64) -> Option<f64> {
    timings.iter().map(value).reduce(f64::max)
}

/// A way in which a server is far slower than its peers.
struct Slowness {
    delay_ms: f64,
    how: String,
    /// What is likely to blame.
    cause: &'static str,
}

/// The way that costs the most, if there is any.
fn slowness(report: &Report, server: &Server) -> Option<Slowness> {
    let compared = |measure: Measure, value: fn(&Timing) -> f64| {
        Some((value(&measure(server)?), usual(&timings(report, &[server.kind], measure), value)?))
    };
    let beyond_peers = |measure, value| {
        compared(measure, value).filter(|(own, peers)| *own > 2.0 * peers + OUTLIER_MARGIN_MS)
    };
    let takes = |measure, what, cause| {
        let (own, peers) = beyond_peers(measure, MEDIAN)?;
        let how = format!("takes {own:.1} ms for {what}, and its peers {peers:.1} ms");
        Some(Slowness { delay_ms: own, how, cause })
    };
    // Distance delays every answer, and a busy host only some.
    let is_far = beyond_peers(ROUND_TRIP, |it| it.quickest_ms).is_some();
    let cause = if is_far { "network" } else { "host's load, and then its network" };
    let trips = takes(ROUND_TRIP, "a round trip", cause);
    // No event waits for the disk of a cluster's node.
    let disk = takes(FSYNC, "an fsync", "disk").filter(|_| server.kind != Kind::Node);
    let is_disk_always_slow = beyond_peers(FSYNC, |it| it.quickest_ms).is_some();
    // A large share cannot double, but the stalls can still be far longer than the peers'.
    let are_long = beyond_peers(ROUND_TRIP, |it| it.stall_wait_ms).is_some();
    let stalls = compared(ROUND_TRIP, |it| it.stalled_percent.into())
        .filter(|(own, peers)| {
            *own > OUTLIER_MARGIN_PERCENT + if are_long { 0.0 } else { 2.0 * peers }
        })
        .zip(server.round_trip)
        .map(|((own, peers), timing)| Slowness {
            delay_ms: timing.stall_wait_ms,
            how: format!("stalls for {own}% of the time, and its peers for {peers}%"),
            cause: "host's load",
        });
    // A stall also delays whatever is being timed, and so may raise a median of few samples.
    let trips = trips.filter(|_| stalls.is_none() || is_far);
    let disk = disk.filter(|_| stalls.is_none() || is_disk_always_slow);
    [trips, disk, stalls].into_iter().flatten().max_by(|a, b| a.delay_ms.total_cmp(&b.delay_ms))
}

/// Brokers come first, from the slowest on. Kafka waits for every one of them, while replicas hide
/// other slow servers.
fn name_outliers(report: &mut Report) {
    let slow = |(index, server)| Some((index, slowness(report, server)?));
    let mut outliers: Vec<_> = report.servers.iter().enumerate().filter_map(slow).collect();
    outliers.sort_by(|(_, one), (_, other)| other.delay_ms.total_cmp(&one.delay_ms));
    outliers.sort_by_key(|(index, _)| report.servers[*index].kind != Kind::Broker);
    for (index, Slowness { how, cause, .. }) in outliers {
        let server = &report.servers[index];
        let mut message = format!("{server} {how}. Fix: look at its {cause}, or replace it");
        if server.kind == Kind::Broker && report.initialized {
            message += &format!(". {SLOW_BROKER_ADVICE}");
        }
        report.servers[index].outlier = true;
        report.find(Severity::Slow, message);
    }
}

fn name_slow_groups(report: &mut Report, log: &[Kind]) {
    let fast_disks =
        "use local NVMe, or another disk that fsyncs in about 1 ms, and share it with nothing";
    let closer = "put all servers in one region, and run `doctor` from there";
    let more_brokers = "add brokers, three at a time, or give them faster disks. \"Which brokers \
                        hold what\" in docs/how-to/outside-kafka.md says why";
    let all = &[Kind::Node, Kind::LogServer, Kind::Broker][..];
    let mut rules = vec![
        (&[Kind::Broker][..], FSYNC, SLOW_FSYNC_MS, "a broker's fsync", fast_disks),
        (all, ROUND_TRIP, SLOW_ROUND_TRIP_MS, "a round trip", closer),
        (log, FSYNC, SLOW_FSYNC_MS, "the order log's fsync", fast_disks),
        (&[Kind::Store], FSYNC, SLOW_STORE_MS, "a small write to the store", "use a faster store"),
    ];
    // One slow broker delays the acknowledgements of its whole group, and is named already.
    if !report.servers.iter().any(|it| it.kind == Kind::Broker && it.outlier) {
        rules.insert(
            1,
            (&[Kind::Broker], ACK, SLOW_ACK_MS, "Kafka's acknowledgement", more_brokers),
        );
    }
    for (kinds, measure, limit_ms, what, fix) in rules {
        let usual_ms = usual(&timings(report, kinds, measure), MEDIAN);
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

fn posted_p99(report: &Report, log: &[Kind], is_cluster: bool) -> Option<(f64, f64)> {
    let fsyncs = timings(report, log, FSYNC);
    let mut trips = timings(report, &[Kind::Node, Kind::LogServer], ROUND_TRIP);
    if trips.is_empty() {
        // Brokers stand in for the network while the ledger's own processes are down.
        trips = timings(report, &[Kind::Broker], |it| it.round_trip.filter(|_| !it.outlier));
    }
    let (own_ms, trip_count) = if is_cluster { (20.0, 6.0) } else { (15.0, 1.0) };
    let trips_ms = |trip_ms: Option<f64>| trip_count * trip_ms.unwrap_or(0.0);
    Some((
        own_ms + trips_ms(usual(&trips, MEDIAN)) + 2.0 * usual(&fsyncs, MEDIAN)?,
        2.0 * own_ms + trips_ms(worst(&trips, P95)) + 4.0 * worst(&fsyncs, P95)?,
    ))
}

/// Each broker has far more than a hundredth of the events, so the slowest sets the p99.
fn kafka_p99(report: &Report, (low_ms, high_ms): (f64, f64)) -> Option<(f64, f64)> {
    let acks = timings(report, &[Kind::Broker], ACK);
    // The producer's linger, two fetches, and the pauses that brokers have only under load.
    let (low_ms, high_ms) = (low_ms + 15.0, high_ms + 50.0);
    Some((low_ms + 2.0 * worst(&acks, MEDIAN)?, high_ms + 3.0 * worst(&acks, P95)?))
}

fn rounded((low_ms, high_ms): (f64, f64)) -> Estimate {
    Estimate { low_ms: low_ms as u64 / 5 * 5, high_ms: (high_ms as u64).next_multiple_of(5) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three brokers, whose round trips took these times in turn.
    fn report(round_trips_ms: [&[f64]; 3]) -> Report {
        let broker = |(id, ms): (usize, &[f64])| Server {
            round_trip: Timing::of(ms.iter().copied()),
            ..Server::new(Kind::Broker, id)
        };
        let servers = round_trips_ms.into_iter().enumerate().map(broker).collect();
        Report { servers, ..Report::default() }
    }

    fn messages(mut report: Report) -> Vec<String> {
        name_outliers(&mut report);
        report.findings.into_iter().map(|it| it.message).collect()
    }

    fn findings(round_trips_ms: [&[f64]; 3]) -> Vec<String> {
        messages(report(round_trips_ms))
    }

    const WELL: &[f64] = &[0.5, 1.0, 1.0, 2.0, 3.0];

    #[test]
    fn the_network_is_blamed_only_if_even_the_quickest_answer_is_slow() {
        let far = findings([WELL, &[150.0, 151.0, 153.0], WELL]);
        assert!(far[0].contains("a round trip") && far[0].contains("network"), "{far:?}");
        // A host that wakes from a stall has a backlog, which slows most of its answers.
        let busy = findings([&[0.7, 9.0, 12.0, 14.0, 310.0], WELL, WELL]);
        assert!(busy[0].contains("stalls for") && !busy[0].contains("network"), "{busy:?}");
    }

    #[test]
    fn long_stalls_are_named_though_the_peers_stall_as_much_of_the_time() {
        let peer = &[[0.5, 1.0, 1.0, 25.0]; 20].concat();
        let frozen = &[&[[0.5, 1.0, 1.0].as_slice(); 20].concat(), [300.0; 2].as_slice()].concat();
        let found = findings([frozen, peer, peer]);
        assert!(found.len() == 1 && found[0].starts_with("broker 0 stalls for"), "{found:?}");
    }

    #[test]
    fn a_host_that_stalls_is_not_taken_for_a_slow_disk() {
        let frozen = &[&[[0.5, 1.0, 1.0].as_slice(); 20].concat(), [300.0; 2].as_slice()].concat();
        let with_fsyncs = |own_ms: &[f64]| {
            let mut report = report([frozen, WELL, WELL]);
            for (server, ms) in report.servers.iter_mut().zip([own_ms, &[90.0], &[90.0]]) {
                server.fsync = Timing::of(ms.iter().copied());
            }
            messages(report).remove(0)
        };
        // On a busy disk so few fsyncs fit between two stalls that most of them meet one.
        assert!(with_fsyncs(&[90.0, 95.0, 390.0, 400.0, 410.0]).contains("stalls for"));
        assert!(with_fsyncs(&[390.0, 400.0, 700.0]).contains("for an fsync"));
    }

    #[test]
    fn the_slowest_broker_is_named_first() {
        let both = findings([&[0.5, 1.0, 1.0, 2.0, 40.0], WELL, &[150.0, 151.0, 153.0]]);
        assert!(both.len() == 2 && both[0].starts_with("broker 2"), "{both:?}");
    }
}
