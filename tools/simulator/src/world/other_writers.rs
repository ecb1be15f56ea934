//! What others do to results partitions, and the operator who releases a partition that is held.

use std::time::Duration;

use ledgerline_engine::Input;
use ledgerline_protocol::{Decision, Partition, Proposal};
use ledgerline_publisher::{Author, Hold, Sequence};

use super::World;
use super::clients::Purpose;
use super::process::ProcessId;
use super::results_log::Admission;
use crate::dice::millis;
use crate::verdict::{Verdict, check};

const OPERATOR_INTERVAL: Duration = millis(700);

impl World<'_> {
    /// Starts a writer, which may never stop. It keeps the log's end ahead of the high watermark.
    pub(super) fn start_foreign_writer(&mut self, span: Duration) {
        let partition = self.any_partition();
        let never_stops = !self.results.has_endless_writer && self.dice.one_in(3);
        self.results.has_endless_writer |= never_stops;
        let gap = millis(self.dice.pick(&[20, 300])) + self.scenario.latencies.kafka;
        let until = if never_stops { Duration::MAX } else { self.now + span };
        self.write_foreign_batch(partition, gap, until);
    }

    fn write_foreign_batch(&mut self, partition: Partition, gap: Duration, until: Duration) {
        self.commit_results(partition, self.results.partitions[&partition].end());
        if self.now <= until {
            self.coverage.note("foreign batches");
            let (records, now) = (self.dice.pick(&[1, 1, 3, 100]), self.now);
            self.results.log(partition).append(Author::Foreign, records, now);
            self.after(gap, move |world| {
                world.write_foreign_batch(partition, gap, until);
                Ok(())
            });
        }
    }

    /// Appends a batch under the ledger's producer id, with the next sequence or a higher epoch.
    pub(super) fn impersonate_ledger(&mut self) {
        let (partition, now) = (self.any_partition(), self.now);
        let (records, raises_epoch) = (self.dice.within(1..=2), self.dice.one_in(3));
        let log = self.results.log(partition);
        let next = log.next_sequence().unwrap_or_default();
        let sequence =
            if raises_epoch { Sequence { epoch: next.epoch + 1, number: 0 } } else { next };
        if let Admission::Next = log.admit(sequence, records, now) {
            log.may_be_held = true;
            let end =
                log.append(Author::Ledger { sequence, first: None }, records, now).offsets.end;
            self.commit_results(partition, end);
        }
    }

    pub(super) fn delete_results(&mut self) {
        let (now, partitions) = (self.now, self.results.partitions.values_mut());
        partitions.for_each(|log| log.delete(now, &mut self.dice));
    }

    pub(super) fn note_hold(
        &mut self,
        id: ProcessId,
        partition: Partition,
        hold: Option<Hold>,
    ) -> Verdict {
        let Some(hold) = hold else {
            self.process(id).holds.remove(&partition);
            return Ok(());
        };
        let may_be_held = self.results.partitions[&partition].may_be_held;
        check!(may_be_held, Progress, "{partition:?} is held for no reason: {hold:?}");
        if self.process(id).holds.insert(partition, hold).is_none() {
            self.coverage.note("results partitions held");
            self.release_later(id, partition);
        }
        Ok(())
    }

    /// The operator knows the true count, and gives it once the node's range includes it.
    fn release_later(&mut self, id: ProcessId, partition: Partition) {
        self.later(id, OPERATOR_INTERVAL, move |world| {
            let Some(&hold) = world.process(id).holds.get(&partition) else { return Ok(()) };
            let Hold { resume, least, most, .. } = hold;
            world.release_later(id, partition);
            let count = world.results.partitions[&partition].results_before(resume.place);
            let Some(count) = count.filter(|count| (least..=most).contains(count)) else {
                return Ok(());
            };
            world.coverage.note("results partitions released");
            let node = world.process(id).node;
            let decision = Decision::ReleaseResults { partition, mark: hold.release(count) };
            let ticket = world.ticket(node, Purpose::Decision);
            world.give(id, Input::Propose(Proposal { ticket, decision }))
        });
    }
}
