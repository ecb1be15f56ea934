//! A run's figures, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::brokers::{BrokerFigures, by_broker};
use super::meter::{Durations, Tally};
use super::usage::Usage;
use super::{LATENCY_BOUND, Part, Plan};
use crate::model::Reason;

/// The contract calls a rate held only over a run of this length.
const CONTRACT_SECONDS: u64 = 60;

/// A generator that hands over 1% of its events this late is a large part of the latency.
const GENERATOR_BEHIND_MS: f64 = 30.0;

/// One run, or the parts of one run merged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// What was to be sent.
    pub plan: Plan,
    /// Why sending stopped early, if it did.
    pub stopped: Option<String>,
    /// The figures.
    pub summary: Summary,
    /// When the first measured second began, in seconds since 1970.
    #[serde(default)]
    pub measured_from: f64,
    /// The figures of each broker's partitions and of the others, unless all hold everything.
    #[serde(default)]
    pub by_broker: Vec<BrokerFigures>,
    /// What the processes on this machine used, by role.
    usage: BTreeMap<String, Usage>,
    series: Vec<Point>,
    /// What the rest is computed from.
    tally: Tally,
}

/// The figures of the measured seconds. Latencies are rounded up, by 1% at most.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// Whether every event was sent and answered, 99% of them within the latency bound.
    pub held: bool,
    /// The events that fell due.
    pub events: u64,
    /// Those that missed the latency bound.
    pub late: u64,
    /// Events that never got a result, in the warm-up too.
    pub unanswered: u64,
    /// The results that arrived in a second, on average, while events were being sent.
    pub results_per_second: u64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The 99.99th percentile.
    #[serde(default)]
    pub p9999_ms: f64,
    /// The highest latency.
    pub max_ms: f64,
    /// The highest 99th percentile of any one second's events.
    pub worst_second_p99_ms: f64,
    /// The measured seconds, from 0, whose own events' 99th percentile missed the latency bound.
    pub slow_seconds: Vec<u64>,
    /// The longest time that a partition with events outstanding went without a result.
    pub longest_wait_ms: f64,
    /// How many events were rejected, by reason.
    pub rejections: BTreeMap<String, u64>,
    /// The 99th percentile of how late the generator itself was. It is part of the latency.
    pub generator_lag_p99_ms: f64,
    /// Whether that lag is so large that the run says little about the ledger.
    pub generator_behind: bool,
    /// The 99th percentile from the scheduled time until Kafka acknowledged the event.
    pub input_p99_ms: f64,
    /// The median of the same.
    pub input_p50_ms: f64,
}

/// One second, counted from the end of the warm-up.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Point {
    second: i64,
    scheduled: u64,
    results: u64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// The longest wait of a partition that ended in this second.
    longest_wait_ms: f64,
}

impl Report {
    pub(super) fn new(
        plan: Plan,
        measured_from: f64,
        stopped: Option<String>,
        tally: Tally,
        usage: BTreeMap<String, Usage>,
    ) -> Report {
        let seconds = (-(plan.warmup_seconds as i64)..).zip(&tally.seconds);
        let series = seconds.map(|(index, second)| Point {
            second: index,
            scheduled: second.scheduled,
            results: second.arrived,
            p50_ms: second.latency.quantile_ms(0.5),
            p99_ms: second.latency.quantile_ms(0.99),
            max_ms: second.latency.quantile_ms(1.0),
            longest_wait_ms: second.longest_wait.as_micros() as f64 / 1e3,
        });
        let summary = Summary::new(&plan, stopped.is_some(), &tally);
        let by_broker = by_broker(&tally.shares);
        Report {
            series: series.collect(),
            measured_from,
            by_broker,
            plan,
            stopped,
            summary,
            usage,
            tally,
        }
    }

    /// The report of a whole run, from those of all its parts.
    pub fn merge(parts: &[Report]) -> Result<Report> {
        let whole = |report: &Report| Plan { part: Part::WHOLE, ..report.plan.clone() };
        let plan = whole(parts.first().context("there is no report to merge")?);
        ensure!(parts.iter().all(|part| whole(part) == plan), "the reports are of different runs");
        let count = parts.len();
        let present = |index| parts.iter().any(|part| part.plan.part == Part { index, count });
        ensure!((0..count).all(present), "give the report of each part exactly once");
        let mut tally = Tally::default();
        parts.iter().for_each(|part| tally.add(&part.tally));
        let stopped = parts.iter().find_map(|part| part.stopped.clone());
        Ok(Report::new(plan, parts[0].measured_from, stopped, tally, BTreeMap::new()))
    }

    /// Fails if the run shows something worse than a missed rate.
    pub fn check(&self) -> Result<()> {
        let Summary { events, unanswered, rejections, .. } = &self.summary;
        ensure!(*unanswered == 0, "{unanswered} events got no result; see `status` and the logs");
        let unknown = rejections.get(Reason::UnknownAccount.name()).copied().unwrap_or(0);
        // The load itself names an unknown account in under 1% of its events.
        ensure!(
            unknown <= 10 + events / 50,
            "{unknown} events name unknown accounts; give the sizes that `generate` was given"
        );
        Ok(())
    }

    /// The main figures on one line, as `name=value`.
    pub fn line(&self) -> String {
        let (Plan { name, rate, seconds, .. }, summary) = (&self.plan, &self.summary);
        let mut line = format!(
            "load={name} rate={rate} seconds={seconds} held={} results_per_s={} p50_ms={:.1} \
             p99_ms={:.1} p999_ms={:.1} worst_second_ms={:.1} slow_seconds={} \
             longest_wait_ms={:.0} max_ms={:.0}",
            if summary.held { "yes" } else { "no" },
            summary.results_per_second,
            summary.p50_ms,
            summary.p99_ms,
            summary.p999_ms,
            summary.worst_second_p99_ms,
            summary.slow_seconds.len(),
            summary.longest_wait_ms,
            summary.max_ms,
        );
        if summary.input_p99_ms > 0.0 {
            line += &format!(" input_p50_ms={:.1}", summary.input_p50_ms);
            line += &format!(" input_p99_ms={:.1}", summary.input_p99_ms);
        }
        line += &format!(" from={:.0}", self.measured_from);
        for role in ["node", "broker", "load"] {
            let Some(usage) = self.usage.get(role) else { continue };
            line += &format!(" {role}_cpu_us={:.2}", usage.cpu_us_per_event);
            line += &format!(" {role}_peak_mib={}", usage.peak_memory_mib);
        }
        if self.tally.hedged > 0 {
            line += &format!(" hedged_percent={:.2}", percent(self.tally.hedged, summary.events));
        }
        if self.tally.turned_away > 0 {
            let share = percent(self.tally.turned_away, summary.events);
            line += &format!(" turned_away_percent={share:.2}");
        }
        if self.stopped.is_some() {
            line += " sending=cut-short";
        }
        if summary.generator_behind {
            line += " generator=behind";
        }
        line
    }

    fn verdict(&self) -> String {
        let Summary { held, events, late, unanswered, .. } = self.summary;
        if held && self.plan.seconds < CONTRACT_SECONDS {
            format!("held, though for less than the contract's {CONTRACT_SECONDS} s")
        } else if held {
            "held".to_owned()
        } else if unanswered > 0 {
            format!("NOT held: {unanswered} events got no result")
        } else {
            let percent = percent(late, events);
            format!("NOT held: {percent:.2}% of results took over {LATENCY_BOUND:?}")
        }
    }
}

impl Summary {
    fn new(plan: &Plan, stopped: bool, tally: &Tally) -> Summary {
        let measured = || {
            let seconds = tally.seconds.iter().skip(plan.warmup_seconds as usize);
            seconds.filter(|second| second.scheduled > 0)
        };
        let mut latency = Durations::default();
        measured().for_each(|second| latency.add(&second.latency));
        let events = measured().map(|second| second.scheduled).sum();
        let late = measured().map(|second| second.late).sum();
        let arrived: u64 = measured().map(|second| second.arrived).sum();
        let unanswered =
            tally.seconds.iter().map(|second| second.scheduled - second.answered).sum();
        let second_p99s = measured().map(|second| second.latency.quantile_ms(0.99));
        let slow = (0..).zip(measured()).filter(|(_, it)| it.late * 100 > it.scheduled);
        let generator_lag_p99_ms = tally.generator_lag.quantile_ms(0.99);
        Summary {
            held: !stopped && unanswered == 0 && late * 100 <= events,
            events,
            late,
            unanswered,
            results_per_second: arrived / measured().count().max(1) as u64,
            p50_ms: latency.quantile_ms(0.5),
            p99_ms: latency.quantile_ms(0.99),
            p999_ms: latency.quantile_ms(0.999),
            p9999_ms: latency.quantile_ms(0.9999),
            max_ms: latency.quantile_ms(1.0),
            worst_second_p99_ms: second_p99s.fold(0.0, f64::max),
            slow_seconds: slow.map(|(second, _)| second).collect(),
            longest_wait_ms: tally.longest_wait.as_micros() as f64 / 1e3,
            rejections: tally.rejections.clone(),
            generator_lag_p99_ms,
            generator_behind: generator_lag_p99_ms > GENERATOR_BEHIND_MS,
            input_p50_ms: tally.input_latency.quantile_ms(0.5),
            input_p99_ms: tally.input_latency.quantile_ms(0.99),
        }
    }

    fn write_figures(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { events, results_per_second, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        writeln!(out, "  events     {events}, with {results_per_second} results/s")?;
        write!(out, "  latency    p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, ")?;
        writeln!(out, "p99.9 {p999_ms:.1} ms, highest {max_ms:.1} ms")?;
        write!(out, "  of which   generator p99 {:.1} ms", self.generator_lag_p99_ms)?;
        if self.input_p99_ms > 0.0 {
            write!(out, ", until Kafka had the event p99 {:.1} ms", self.input_p99_ms)?;
        }
        write!(out, "\n  worst      second's p99 {:.1} ms, ", self.worst_second_p99_ms)?;
        writeln!(out, "longest wait of a partition {:.1} ms", self.longest_wait_ms)?;
        if !self.slow_seconds.is_empty() {
            let stretches = self.slow_seconds.chunk_by(|a, b| a + 1 == *b).map(|it| match it {
                [first, .., last] => format!("{first}-{last}"),
                _ => it[0].to_string(),
            });
            let seconds = Vec::from_iter(stretches).join(", ");
            write!(out, "  slow       {} s with a p99 over ", self.slow_seconds.len())?;
            writeln!(out, "{LATENCY_BOUND:?}, at second {seconds}")?;
        }
        write!(out, "  rejected   {:.2}%", percent(self.rejections.values().sum(), *events))?;
        for (reason, count) in &self.rejections {
            write!(out, ", {reason} {:.2}", percent(*count, *events))?;
        }
        writeln!(out)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { name, rate, seconds, accounts, seed, part, .. } = &self.plan;
        write!(out, "{name} load at {rate} events/s for {seconds} s, ")?;
        write!(out, "{} wallets, {} merchants", accounts.wallets(), accounts.merchants())?;
        if *part != Part::WHOLE {
            write!(out, ", part {}/{}", part.index, part.count)?;
        }
        writeln!(out, ", seed {seed}\n  verdict    {}", self.verdict())?;
        if let Some(reason) = &self.stopped {
            writeln!(out, "  cut short  {reason}")?;
        }
        if self.summary.generator_behind {
            writeln!(out, "  WARNING    the generator fell behind; give it more CPU or machines")?;
        }
        if self.tally.hedged > 0 {
            writeln!(out, "  hedged     {} events went to a further node", self.tally.hedged)?;
        }
        if self.tally.in_doubt > 0 {
            writeln!(out, "  resent     {} events whose answer was lost", self.tally.in_doubt)?;
        }
        self.summary.write_figures(out)?;
        self.by_broker.iter().try_for_each(|figures| writeln!(out, "  {figures}"))?;
        for (role, Usage { processes, cores, cpu_us_per_event, peak_memory_mib }) in &self.usage {
            write!(out, "  {role:10} {processes} in all use {cores:.2} cores, ")?;
            writeln!(out, "{cpu_us_per_event:.2} µs an event, {peak_memory_mib} MiB at most")?;
        }
        Ok(())
    }
}

fn percent(count: u64, total: u64) -> f64 {
    100.0 * count as f64 / total.max(1) as f64
}
