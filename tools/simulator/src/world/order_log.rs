//! The order log. What it has taken is safe, but an append may fail, come late or count twice.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::Input;
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::{Claim, Epoch, LaneId, Receipt, Receipts, Results};

use super::World;
use super::builds::number_of;
use super::process::{LEDGER, ProcessId};
use crate::dice::millis;
use crate::verdict::{Verdict, check};

#[derive(Default)]
pub struct Lane {
    /// Each record's offset is its index.
    pub records: Vec<Bytes>,
    /// The epochs that those hold receipts for, and their highest claim.
    receipts: BTreeSet<Epoch>,
    claim: Claim,
    /// Appends wait until then, as for a paused broker.
    pub stalled_until: Duration,
    /// Readers at the end, with the offsets that they want.
    waiting: Vec<(ProcessId, i64)>,
    /// When the last append that is on time will land. Such appends keep their order.
    last_lands_at: Duration,
}

impl World<'_> {
    /// An append that has left its process lands even if the process dies.
    pub(super) fn append(&mut self, id: ProcessId, lane: LaneId, batch: &Bytes) {
        let index = usize::from(lane.0);
        for _ in 0..if self.reaches_kafka(id) { self.copies() } else { 0 } {
            let delay = self.kafka_delay();
            let state = &mut self.lanes[index];
            let mut lands_at = self.now.max(state.stalled_until) + delay;
            if delay <= self.scenario.latencies.kafka {
                lands_at = lands_at.max(state.last_lands_at);
                state.last_lands_at = lands_at;
            }
            let batch = self.maybe_forge_batch(batch);
            self.after(lands_at - self.now, move |world| {
                if world.processes[id].is_some() || world.dice.one_in(2) {
                    world.land(lane, batch);
                }
                Ok(())
            });
        }
    }

    /// A batch comes to the same on every replica and in every replay.
    pub(super) fn check_receipts(&mut self, lane: LaneId, record: &Bytes) -> Verdict {
        let receipts = Receipts::decode(LEDGER, lane, record).unwrap();
        for Receipt { epoch, digest, .. } in receipts.into_iter().flat_map(|it| it.list) {
            let first = *self.history.digests.entry((lane, epoch)).or_insert(digest);
            let may_differ = self.scenario.flaw.is_some() || self.scenario.has_hotfix();
            check!(first == digest || may_differ, Durable, "lane {lane} changed epoch {epoch}");
        }
        Ok(())
    }

    pub(super) fn check_have_receipts(&self, id: ProcessId, results: &[Results]) -> Verdict {
        for &Results { partition, epoch, .. } in results {
            let layout = self.layout_of(id);
            let has_a_part = |&lane: &LaneId| match partition.output_id() {
                Some(_) => self.history.digests.contains_key(&(lane, epoch)),
                None => lane == layout.lane_of(partition),
            };
            for lane in layout.all_lanes().filter(has_a_part) {
                let is_logged = self.lanes[usize::from(lane.0)].receipts.contains(&epoch);
                check!(is_logged, Durable, "lane {lane} answered epoch {epoch} before its receipt");
            }
        }
        Ok(())
    }

    /// Somebody else writes to a lane: text, or a copy of any record of any lane.
    pub(super) fn append_stray_record(&mut self) {
        let [from, to] = [(); 2].map(|()| self.dice.index(self.lanes.len()));
        let records = &self.lanes[from].records;
        let copy = records.get(self.dice.index(records.len() + 1)).cloned();
        self.land(LaneId(to as u16), copy.unwrap_or(Bytes::from_static(b"hello, is this on?")));
    }

    fn land(&mut self, lane: LaneId, record: Bytes) {
        let state = &mut self.lanes[usize::from(lane.0)];
        if let Ok(Some(Receipts { claim, list })) = Receipts::decode(LEDGER, lane, &record) {
            state.claim = state.claim.max(claim);
            let counting = list.iter().filter(|_| claim == state.claim);
            for Receipt { epoch, .. } in counting.filter(|it| state.receipts.insert(it.epoch)) {
                self.last_to_answer = self.last_to_answer.max(claim);
                let hotfix = self.scenario.builds.get(number_of(claim.build)).copied().flatten();
                self.history.hotfixes.extend(hotfix.map(|it| ((lane, *epoch), it)));
            }
        } else if let Ok(Some(batch)) = Batch::decode(LEDGER, &record) {
            self.sizes.note_searches(batch.header.epoch, &batch.reads);
            let produced = batch.produced().iter().map(|it| it.stamp.count as usize);
            let calls = batch.reads.len() + batch.group_calls.len();
            let most = self.most_transactions.entry((batch.header.epoch, lane)).or_default();
            *most = (*most).max(batch.events() + calls + produced.sum::<usize>());
        }
        state.records.push(record);
        for (reader, offset) in std::mem::take(&mut state.waiting) {
            self.read_log(reader, lane, offset);
        }
    }

    pub(super) fn read_log(&mut self, id: ProcessId, lane: LaneId, offset: i64) {
        let delay = if self.reaches_kafka(id) { self.kafka_delay() / 4 } else { millis(100) };
        self.later(id, delay, move |world| {
            if world.reaches_kafka(id) {
                world.answer_log(id, lane, offset);
            } else {
                world.read_log(id, lane, offset);
            }
            Ok(())
        });
    }

    fn answer_log(&mut self, id: ProcessId, lane: LaneId, offset: i64) {
        let index = usize::from(lane.0);
        if self.is_trimmed(lane, offset) {
            self.coverage.note("reads of a trimmed order log");
            return self.later(id, millis(500), move |world| {
                world.read_log(id, lane, offset);
                Ok(())
            });
        }
        let unread = &self.lanes[index].records[offset as usize..];
        let taken = unread.iter().take(self.dice.pick(&[1, 4, 1_000])).cloned();
        let records: Vec<_> = (offset..).zip(taken).collect();
        let at_end = records.len() == unread.len();
        let was_at_end = std::mem::replace(&mut self.process(id).lanes_at_end[index], at_end);
        if records.is_empty() && was_at_end {
            self.lanes[index].waiting.push((id, offset));
        } else {
            let delay = self.kafka_delay() / 2;
            self.give_later(id, delay, Input::Log { lane, records, at_end });
        }
    }
}
