//! What operators are told about foreign records, and about held or refused results partitions.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::time::{Duration, Instant};

use ledgerline_protocol::Partition;
use ledgerline_publisher::{Hold, Mark};
use ledgerline_support::{Alert, HeldResults};

/// Foreign records stay for as long as retention says, so their alert ends once no more come.
const FOREIGN_ALERT_TIME: Duration = Duration::from_secs(3600);
const FOREIGN_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// A refused request is repeated every second, so its alert ends soon after the refusals do.
const REFUSAL_ALERT_TIME: Duration = Duration::from_secs(10);
/// A high watermark that stands below the log's end for this long raises an alert.
const STUCK_ALERT_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Troubles {
    foreign: BTreeMap<Partition, Foreign>,
    held: BTreeMap<Partition, HeldResults>,
    refusals: BTreeMap<Partition, (Instant, Alert)>,
    /// The high watermarks that were below their log's end when last read, and since when.
    standing: BTreeMap<Partition, (u64, Instant)>,
}

struct Foreign {
    name: String,
    mark: Mark,
    seen_at: Instant,
    logged_at: Instant,
}

impl Troubles {
    pub fn note_foreign(&mut self, partition: Partition, name: String, mark: Mark) {
        let now = Instant::now();
        let logged_at = self.foreign.get(&partition).map(|known| known.logged_at);
        let logged_at = logged_at.filter(|at| now < *at + FOREIGN_LOG_INTERVAL);
        let foreign = Foreign { name, mark, seen_at: now, logged_at: logged_at.unwrap_or(now) };
        if logged_at.is_none() {
            tracing::warn!("{}", foreign.alert().message);
        }
        self.foreign.insert(partition, foreign);
    }

    pub fn note_hold(&mut self, partition: Partition, name: String, hold: Option<Hold>) {
        let Some(hold) = hold else {
            self.held.remove(&partition);
            return tracing::info!("results partition {name} is no longer held");
        };
        let held = HeldResults { name, partition, hold };
        if self.held.insert(partition, held.clone()).is_none() {
            tracing::error!("{}", alert_of_hold(&held).message);
        }
    }

    pub fn note_refusal(&mut self, partition: Partition, name: String, error: &impl Display) {
        let message = format!(
            "results partition {name} gets no results, until its topic's settings and ACLs allow \
             them again. They are kept, and then published by themselves: {error}"
        );
        self.raise_refusal(partition, name, message);
    }

    /// Takes the offsets from a partition's high watermark to the end of its leader's log.
    pub fn note_ends(
        &mut self,
        partition: Partition,
        name: impl FnOnce() -> String,
        unreplicated: Range<u64>,
        now: Instant,
    ) {
        let earlier = self.standing.remove(&partition).filter(|it| it.0 == unreplicated.start);
        if unreplicated.is_empty() {
            return;
        }
        let (offset, since) = earlier.unwrap_or((unreplicated.start, now));
        self.standing.insert(partition, (offset, since));
        if now > since + STUCK_ALERT_AFTER {
            self.note_stuck(partition, name(), offset);
        }
    }

    fn note_stuck(&mut self, partition: Partition, name: String, offset: u64) {
        let message = format!(
            "results partition {name} gets no results, because its high watermark has stood at \
             offset {offset}, below the end of its leader's log, for over a minute. They are kept. \
             Start its brokers that are down, or else move its leadership to another replica"
        );
        self.raise_refusal(partition, name, message);
    }

    fn raise_refusal(&mut self, partition: Partition, name: String, message: String) {
        let earlier = self.refusals.get(&partition);
        if earlier.is_none_or(|(at, _)| at.elapsed() >= REFUSAL_ALERT_TIME) {
            tracing::error!("{message}");
        }
        let alert = Alert { kind: "results_refused".into(), subject: name, message };
        self.refusals.insert(partition, (Instant::now(), alert));
    }

    pub fn held(&self) -> Vec<HeldResults> {
        self.held.values().cloned().collect()
    }

    pub fn alerts(&self) -> Vec<Alert> {
        let recent = self.foreign.values().filter(|it| it.seen_at.elapsed() < FOREIGN_ALERT_TIME);
        let refusals = self.refusals.values().filter(|(at, _)| at.elapsed() < REFUSAL_ALERT_TIME);
        let stuck = self.held.values().map(alert_of_hold).chain(refusals.map(|it| it.1.clone()));
        stuck.chain(recent.map(Foreign::alert)).collect()
    }
}

impl Foreign {
    fn alert(&self) -> Alert {
        let Foreign { name, mark, .. } = self;
        let message = format!(
            "results partition {name} holds {} foreign records before offset {}. The ledger steps \
             over them and loses no result, but consumers meet them. Find the other writer, and \
             deny it by ACL",
            mark.foreign_records(),
            mark.place.offset,
        );
        Alert { kind: "foreign_results".into(), subject: name.clone(), message }
    }
}

fn alert_of_hold(HeldResults { name, hold, .. }: &HeldResults) -> Alert {
    let Hold { doubt, resume, least, most, likely, .. } = hold;
    let likely = likely.map(|count| format!(", most likely {count}")).unwrap_or_default();
    let message = format!(
        "results partition {name} is held, because {doubt}. Its events still run, and their \
         results wait in the checkpoint store. From {least} to {most} results were published before \
         offset {}{likely}. Find out how many, and run `results release --partition {name} --count N`",
        resume.place.offset,
    );
    Alert { kind: "results_held".into(), subject: name.clone(), message }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;

    use super::*;

    #[test]
    fn only_a_high_watermark_that_stands_below_the_end_for_a_minute_raises_an_alert() {
        let (mut troubles, began) = (Troubles::default(), Instant::now());
        let partition = Partition::of_source(StreamId(0), 0);
        let mut is_raised = |unreplicated, seconds| {
            let now = began + Duration::from_secs(seconds);
            troubles.note_ends(partition, String::new, unreplicated, now);
            troubles.refusals.contains_key(&partition)
        };
        for (unreplicated, seconds) in
            [(4..4, 0), (4..4, 100), (4..5, 200), (5..6, 300), (5..7, 350)]
        {
            assert!(!is_raised(unreplicated, seconds), "after {seconds} s");
        }
        assert!(is_raised(5..7, 361));
    }
}
