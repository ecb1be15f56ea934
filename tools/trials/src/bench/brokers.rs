//! Latency by broker: that of the partitions which it holds, beside that of all others.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use ledgerline_kafka::BrokerId;
use serde::{Deserialize, Serialize};

use super::meter::Durations;

/// What was measured of the partitions whose sources and results lie on exactly these brokers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Share {
    pub brokers: BTreeSet<BrokerId>,
    /// Latencies by the measured second in which the events were due.
    pub seconds: Vec<Durations>,
    pub longest_wait: Duration,
}

impl Share {
    pub fn second(&mut self, second: usize) -> &mut Durations {
        self.seconds.resize_with(self.seconds.len().max(second + 1), Durations::default);
        &mut self.seconds[second]
    }
}

/// The figures of some brokers that all hold the same partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BrokerFigures {
    /// Their ids.
    pub brokers: Vec<BrokerId>,
    /// The partitions that have a copy of their source or results there.
    pub held: Figures,
    /// All other partitions.
    pub others: Figures,
}

/// The latencies of some partitions' answered events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The highest latency.
    pub max_ms: f64,
    /// The longest time that one with events outstanding went without a result.
    pub longest_wait_ms: f64,
    /// The 99th percentile of each measured second.
    pub p99_ms_by_second: Vec<f64>,
}

/// Nothing if every broker holds every partition.
pub(super) fn by_broker(shares: &[Share]) -> Vec<BrokerFigures> {
    let all: BTreeSet<_> = shares.iter().flat_map(|share| share.brokers.iter().copied()).collect();
    let holds = |broker| shares.iter().map(move |share| share.brokers.contains(&broker));
    let mut figures: Vec<BrokerFigures> = Vec::new();
    for broker in all.into_iter().filter(|broker| !holds(*broker).all(|holds| holds)) {
        if let Some(alike) = figures.iter_mut().find(|it| holds(it.brokers[0]).eq(holds(broker))) {
            alike.brokers.push(broker);
            continue;
        }
        let [held, others] = [true, false].map(|held| {
            Figures::of(shares.iter().filter(|share| share.brokers.contains(&broker) == held))
        });
        figures.push(BrokerFigures { brokers: vec![broker], held, others });
    }
    figures
}

impl Figures {
    fn of<'a>(shares: impl Iterator<Item = &'a Share>) -> Figures {
        let (mut sum, mut all) = (Share::default(), Durations::default());
        for share in shares {
            sum.longest_wait = sum.longest_wait.max(share.longest_wait);
            for (index, second) in share.seconds.iter().enumerate() {
                sum.second(index).add(second);
                all.add(second);
            }
        }
        Figures {
            p99_ms: all.quantile_ms(0.99),
            max_ms: all.quantile_ms(1.0),
            longest_wait_ms: sum.longest_wait.as_micros() as f64 / 1e3,
            p99_ms_by_second: sum.seconds.iter().map(|it| it.quantile_ms(0.99)).collect(),
        }
    }

    fn write(&self, name: &str, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { p99_ms, max_ms, longest_wait_ms, p99_ms_by_second } = self;
        let worst = p99_ms_by_second.iter().copied().fold(0.0, f64::max);
        write!(out, " {name}: p99_ms={p99_ms:.0} worst_second_ms={worst:.0} max_ms={max_ms:.0}")?;
        write!(out, " longest_wait_ms={longest_wait_ms:.0}")
    }
}

impl fmt::Display for BrokerFigures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ids: Vec<_> = self.brokers.iter().map(ToString::to_string).collect();
        write!(out, "brokers {}", ids.join(","))?;
        self.held.write("held", out)?;
        self.others.write("others", out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_for_the_brokers_of_its_partition_and_among_the_others_of_the_rest() {
        let share = |brokers: [BrokerId; 3], ms| {
            let longest_wait = Duration::from_millis(ms);
            let mut share = Share { brokers: brokers.into(), seconds: Vec::new(), longest_wait };
            share.second(1).record(longest_wait, 100);
            share
        };
        let figures = by_broker(&[share([0, 1, 2], 600), share([2, 3, 4], 50)]);
        let waits = |it: &BrokerFigures| {
            (it.brokers.clone(), it.held.longest_wait_ms, it.others.longest_wait_ms)
        };
        let expected = [(vec![0, 1], 600.0, 50.0), (vec![3, 4], 50.0, 600.0)];
        assert_eq!(figures.iter().map(waits).collect::<Vec<_>>(), expected);
        assert!(figures[0].held.p99_ms_by_second[1] >= 600.0 && figures[0].others.p99_ms < 51.0);
    }
}
