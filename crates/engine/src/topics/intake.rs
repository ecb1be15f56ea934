//! The intake for produced batches, with the tables by which one lane judges them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::batch::{Batch, Run};
use ledgerline_protocol::topics::{
    Moment, PartitionId, ProduceReply, Produced, ProducerRoom, Sequences, TopicBatch,
    TopicsSection, Verdict,
};
use ledgerline_protocol::{Epoch, LaneId, LaneState, NodeId, Partition, Position, Ticket};

use super::held::Held;
use super::queues::{Queued, Queues};
use super::unsequenced::Unsequenced;
use crate::context::Context;
use crate::schemas::gate::SchemaGate;
use crate::sequencer::head::Head;
use crate::sequencer::intake::{Draft, Flow, Intake, Ordered, Room, Shares, Turn};

/// A copy is dropped once it has waited between one and two of these. That is far less than the time
/// after which its producer may be forgotten, and its first batch taken a second time.
const QUEUE_PATIENCE: Duration = Duration::from_secs(30);
/// A gateway cannot withdraw a copy that was [adopted](ProducedIntake::adopt), so that must not outwait a
/// stall. It is dropped after this long, and comes again if it is still wanted.
pub(crate) const ADOPTED_PATIENCE: Duration = Duration::from_secs(1);
/// How many verdicts are remembered, for copies that come after the log has brought them, and for
/// gateways that have missed a reply. A forgotten one costs only a repeat in the log.
const REMEMBERED_VERDICTS: usize = 16_384;
/// A replica takes over for a gateway that is left out, after this many times the allowed silence.
const LEFT_OUT_AFTER: u32 = 4;
/// A smaller record of the order log may be part of a large buffer.
const LEAST_SHARED_BYTES: usize = 4096;

#[derive(Default)]
pub(crate) struct ProducedIntake {
    /// Each table with the epoch that it was made or restored in.
    pub sequences: BTreeMap<Partition, (Epoch, Sequences)>,
    pub unsequenced: Unsequenced,
    /// For the gateways, until the replica sends them.
    pub replies: BTreeMap<NodeId, Vec<ProduceReply>>,
    queues: Queues,
    held: Held,
    /// Whether a sibling has put off a batch whose schemas this replica has, since this one last cut.
    can_serve_better: bool,
    /// The copies in each batch under way, oldest first.
    under_way: VecDeque<Vec<Queued>>,
    /// The copies that were lately [adopted](Self::adopt), each with its attempt and time, oldest first.
    adopted: VecDeque<(Ticket, u32, Duration)>,
    /// The batches that are judged and not yet final, oldest first.
    unsure: VecDeque<Judged>,
    verdicts: BTreeMap<(Ticket, u32), (Epoch, Verdict)>,
    verdicts_by_age: VecDeque<(Ticket, u32)>,
    swept_at: Duration,
}

#[derive(Default)]
struct Judged {
    epoch: Epoch,
    replies: Vec<(NodeId, ProduceReply)>,
    shown: Vec<(PartitionId, TopicBatch)>,
}

impl ProducedIntake {
    /// Queues a copy if there is room. Its gateway inquires after one that is dropped.
    pub fn push(&mut self, copy: Produced, shares: &mut Shares, context: &Context) {
        let is_judged = self.verdicts.contains_key(&(copy.ticket, copy.attempt));
        let is_held = self.held.queues.has(copy.ticket, copy.attempt);
        let flow = Flow::Producer(copy.stamp.producer);
        let buffer_bytes = context.settings().post_buffer_bytes;
        let has_room = self.bytes() < shares.room_of(flow, buffer_bytes);
        if !is_judged && !is_held && !self.answer_repeat(&copy) && has_room {
            shares.note_arrival(flow, copy.stamp.count as usize, context.now);
            shares.note_partition(flow, copy.partition);
            self.queues.push(Queued { copy, arrived_at: context.now }, context.now);
        }
    }

    /// Queues the copies in a sibling's batch that did not count, as if their gateways had sent them here.
    pub fn adopt(
        &mut self,
        lane: LaneId,
        copies: &[Produced],
        shares: &mut Shares,
        context: &Context,
    ) {
        let under_way = self.copies_under_way();
        for copy @ &Produced { ticket, attempt, partition, .. } in copies {
            let layout = context.layout();
            // The log leaves out the schema ids that the gate needs. And if this node's own copy is
            // missing here, it has been withdrawn.
            let is_fit = copy.is_sound(layout)
                && layout.lane_of(partition) == lane
                && !layout.uses_registry(partition.stream)
                && ticket.node != context.setup.node;
            let is_here =
                self.queues.has(ticket, attempt) || under_way.contains(&(ticket, attempt));
            if is_fit && !is_here {
                self.push(copy.clone(), shares, context);
                let is_queued = self.queues.has(ticket, attempt);
                self.adopted.extend(is_queued.then_some((ticket, attempt, context.now)));
            }
        }
    }

    /// Drops a gateway's copies. One that is under way may still count, but is not queued again.
    pub fn withdraw(&mut self, node: NodeId, numbers: Vec<u64>) {
        let tickets =
            BTreeSet::from_iter(numbers.into_iter().map(|number| Ticket { node, number }));
        for &ticket in &tickets {
            self.queues.remove(ticket);
            self.held.queues.remove(ticket);
        }
        for batch in &mut self.under_way {
            batch.retain(|queued| !tickets.contains(&queued.copy.ticket));
        }
    }

    /// Looks up the schemas of the batches that a sibling has put off. That sibling may be cut off from
    /// the registry, so this replica takes the lane once it has them.
    pub fn review_put_off(
        &mut self,
        logged: &[Produced],
        gate: &mut SchemaGate,
        context: &mut Context,
    ) {
        let put_off = logged.iter().filter(|batch| batch.is_put_off());
        for Queued { copy, arrived_at } in put_off.filter_map(|batch| self.queues.get(batch.ticket))
        {
            self.can_serve_better |= copy.schema_ids.iter().all(|&id| gate.has(id));
            for &id in &copy.schema_ids {
                if gate.may_ask() {
                    gate.ask(id, *arrived_at, context);
                }
            }
        }
    }

    /// Lets the batches that wait for schemas try again.
    pub fn wake(&mut self, now: Duration) {
        self.held.release(&mut self.queues, now);
    }

    /// Repeats the verdicts that are final, and asks for the copies that it lacks.
    pub fn handle_inquiry(
        &mut self,
        node: NodeId,
        copies: Vec<(u64, u32)>,
        last_final: Epoch,
        context: &Context,
    ) {
        let under_way = self.copies_under_way();
        let has_room = self.bytes() < Shares::room_of_any(context.settings().post_buffer_bytes);
        for (number, attempt) in copies {
            let copy = (Ticket { node, number }, attempt);
            let verdict = match self.verdicts.get(&copy) {
                Some(&(epoch, verdict)) if epoch <= last_final => Some(verdict),
                None if has_room
                    && !under_way.contains(&copy)
                    && !self.queues.has(copy.0, attempt)
                    && !self.held.queues.has(copy.0, attempt) =>
                {
                    None
                }
                _ => continue,
            };
            self.replies.entry(node).or_default().push(ProduceReply { number, attempt, verdict });
        }
    }

    /// Judges the copies in a batch that counts, and gives it a run for each partition that takes any.
    pub fn judge(&mut self, batch: &mut Batch, state: &mut LaneState, context: &Context) {
        let now = Moment { epoch: batch.header.epoch, time: batch.header.time };
        let mut judged = Judged { epoch: now.epoch, ..Judged::default() };
        let claimed = batch.topics.as_ref().map(|section| section.history);
        // Without Kafka, outputs need topics from their first epoch on, though no node may serve them to
        // Kafka clients. That epoch's batch may have been cut before the outputs existed.
        let has_outputs = !context.settings().publishes && !context.layout().outputs.is_empty();
        let Some(history) = claimed.max(state.topics_history).max(has_outputs.then_some(0)) else {
            return;
        };
        let at = |first| TopicBatch {
            first,
            count: 0,
            epoch: now.epoch,
            history,
            newest_timestamp_ms: -1,
            bytes: Bytes::new(),
        };
        if state.topics_history.replace(history).is_none() {
            for (partition, count) in state.result_counts() {
                judged.shown.extend(PartitionId::all_of(partition).map(|id| (id, at(count))));
            }
        }
        let mut taken = Vec::new();
        let TopicsSection { produced, room, shift, .. } = &*batch.topics.get_or_insert_default();
        state.topics_shift = state.topics_shift.max(*shift);
        let limits = room.map(ProducerRoom::limits).unwrap_or_default();
        // The room may be taken up by partitions to which nobody writes any more.
        if matches!(room, Some(ProducerRoom::Short | ProducerRoom::Full)) {
            self.sequences.values_mut().for_each(|(_, table)| table.expire(now, &limits));
        }
        for copy in produced {
            let mut inherited = || match state.source_mut(copy.partition).results {
                0 => Sequences::default(),
                results => Sequences::inherited(results, now.epoch),
            };
            let (_, table) =
                self.sequences.entry(copy.partition).or_insert_with(|| (now.epoch, inherited()));
            if state.topics_shift > 0 && !planted!("events-use-their-offsets-again") {
                let source = state.sources.iter().find(|source| source.partition == copy.partition);
                let first = source.map_or(0, |source| source.results) + state.topics_shift;
                table.leap_to(first, copy.stamp.producer, now.epoch);
            }
            if copy.stamp.producer.is_connection() {
                self.unsequenced.note(copy.partition.stream, Duration::ZERO, context.now);
            }
            let verdict = match copy.is_put_off() {
                true => Verdict::PutOff,
                false => table.admit_batch((&copy.stamp, &copy.bytes), now, &limits),
            };
            if let Verdict::Taken(first) = verdict {
                taken.push((copy, first));
            }
            self.remember(copy, now.epoch, verdict);
            let (number, attempt) = (copy.ticket.number, copy.attempt);
            let reply = ProduceReply { number, attempt, verdict: Some(verdict) };
            judged.replies.push((copy.ticket.node, reply));
        }
        // Shown records stay until a checkpoint, and must not keep much more alive than themselves.
        let taken_bytes: usize = taken.iter().map(|(copy, _)| copy.bytes.len()).sum();
        let shares_record = taken_bytes >= LEAST_SHARED_BYTES.max(batch.bytes / 2);
        taken.sort_by_key(|(copy, _)| copy.partition);
        for run in taken.chunk_by(|a, b| a.0.partition == b.0.partition) {
            let (partition, first) = (run[0].0.partition, run[0].1);
            let count = run.iter().map(|(copy, _)| copy.stamp.count).sum();
            let to = Position::new(history.cast_signed(), (first + u64::from(count)).cast_signed());
            state.source_mut(partition).position = to;
            let produced = run.iter().map(|(it, _)| (it.stamp.count, it.bytes.clone())).collect();
            batch.runs.push(Run { partition, to, count, records: Bytes::new(), produced });
        }
        judged.shown.extend(taken.into_iter().map(|(copy, first)| {
            let Produced { partition, stamp, newest_timestamp_ms, ref bytes, .. } = *copy;
            let bytes = if shares_record { bytes.clone() } else { Bytes::copy_from_slice(bytes) };
            let records =
                TopicBatch { count: stamp.count, newest_timestamp_ms, bytes, ..at(first) };
            (PartitionId::of_events(partition), records)
        }));
        if planted!("a-producer-is-acknowledged-at-the-raft-commit") {
            self.send(std::mem::take(&mut judged.replies));
        }
        self.unsure.push_back(judged);
    }

    /// Lets out the verdicts and the records up to this epoch.
    pub fn release(&mut self, last_final: Epoch, context: &mut Context) {
        if planted!("an-offset-is-shown-before-it-is-final") {
            for judged in self.unsure.iter_mut() {
                if context.open.contains_key(&judged.epoch) {
                    context.show(judged.epoch, std::mem::take(&mut judged.shown));
                }
            }
        }
        while let Some(judged) = self.unsure.pop_front_if(|it| it.epoch <= last_final) {
            context.show(judged.epoch, judged.shown);
            self.send(judged.replies);
        }
    }

    /// The tables for a checkpoint at this epoch. One whose first batch came later is left out, as
    /// another replica may not have read that far.
    pub fn sequences_at(&self, epoch: Epoch) -> impl Iterator<Item = (Partition, Sequences)> {
        let tables = self.sequences.iter().filter(move |(_, (made, _))| *made <= epoch);
        tables.map(move |(&partition, (_, table))| (partition, table.as_of(epoch)))
    }

    /// Notes that no checkpoint will be taken at this epoch or before it.
    pub fn settle(&mut self, epoch: Epoch) {
        self.sequences.values_mut().for_each(|(_, table)| table.settle(epoch));
    }

    /// Answers a copy whose sequence is taken already, and says whether it is one. If those waited
    /// for the log, clients that time out and retry could fill a slow lane with nothing else.
    fn answer_repeat(&mut self, copy: &Produced) -> bool {
        let verdict =
            self.sequences.get(&copy.partition).and_then(|it| it.1.repeat_of(&copy.stamp));
        let reply = ProduceReply { number: copy.ticket.number, attempt: copy.attempt, verdict };
        match self.unsure.back_mut().filter(|_| !planted!("a-repeat-is-acknowledged-at-once")) {
            _ if verdict.is_none() => return false,
            Some(newest) => newest.replies.push((copy.ticket.node, reply)),
            None => self.replies.entry(copy.ticket.node).or_default().push(reply),
        }
        true
    }

    fn send(&mut self, replies: Vec<(NodeId, ProduceReply)>) {
        replies.into_iter().for_each(|(node, it)| self.replies.entry(node).or_default().push(it));
    }

    fn remember(&mut self, copy: &Produced, epoch: Epoch, verdict: Verdict) {
        self.verdicts.entry((copy.ticket, copy.attempt)).or_insert((epoch, verdict));
        self.verdicts_by_age.push_back((copy.ticket, copy.attempt));
        let is_full = self.verdicts_by_age.len() > REMEMBERED_VERDICTS;
        if let Some(oldest) = self.verdicts_by_age.pop_front_if(|_| is_full) {
            self.verdicts.remove(&oldest);
        }
    }

    fn producer_room(&self, context: &Context) -> ProducerRoom {
        let used_bytes = self.sequences.values().map(|(_, table)| table.memory_bytes()).sum();
        ProducerRoom::of(used_bytes, context.settings().producers_bytes)
    }

    /// Their tickets and attempts.
    fn copies_under_way(&self) -> BTreeSet<(Ticket, u32)> {
        let copies = self.under_way.iter().flatten().map(|queued| &queued.copy);
        copies.map(|copy| (copy.ticket, copy.attempt)).collect()
    }

    fn bytes(&self) -> usize {
        self.queues.size.bytes + self.held.queues.size.bytes
    }
}

impl Intake for ProducedIntake {
    fn is_due(&self, turn: &Turn, _: &Context) -> bool {
        turn.takes_sources && (self.queues.size.bytes > 0 || self.can_serve_better)
    }

    /// A producer's batch is never split, so the last may take more than the room that is left.
    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context) {
        self.can_serve_better = false;
        let (mut taken, room) = (Vec::new(), &mut draft.room);
        let (mut places, mut retries) = (BTreeSet::new(), Vec::new());
        while turn.takes_sources
            && (taken.is_empty() || room.events > 0 && room.bytes > 0)
            && let Some(queued) =
                self.queues.pop(|producer| draft.shares.may_take(Flow::Producer(producer)))
        {
            if self.answer_repeat(&queued.copy) {
                continue;
            }
            let Some(queued) = self.held.filter(queued, &mut draft.gate, context) else { continue };
            // A retry of a batch that is being cut stays behind, to be answered as a repeat.
            let Produced { partition, stamp, .. } = queued.copy;
            if !places.insert((partition, stamp.producer, stamp.producer_epoch, stamp.sequence)) {
                retries.push(queued);
                continue;
            }
            let bytes = queued.copy.sent_bytes().max(queued.copy.expanded_bytes as usize);
            room.events = room.events.saturating_sub(queued.copy.stamp.count as usize);
            room.bytes = room.bytes.saturating_sub(bytes);
            draft.shares.note_taken(queued.copy.stamp.count as usize);
            taken.push(queued);
        }
        retries.into_iter().for_each(|queued| self.queues.push(queued, context.now));
        if context.settings().serves_topics
            || turn.head.state.topics_history.is_some()
            || !taken.is_empty()
        {
            let produced = taken.iter().map(|it| it.copy.clone()).collect();
            let histories = &context.setup.issuer.histories;
            let room = (!taken.is_empty()).then(|| self.producer_room(context));
            draft.topics = Some(TopicsSection {
                history: histories.current,
                shift: histories.shift(),
                produced,
                room,
            });
        }
        self.under_way.push_back(taken);
    }

    fn handle_ordered(&mut self, ordered: Ordered, _: &mut Head, context: &mut Context) {
        self.under_way.pop_front_if(|_| ordered.is_ours);
        self.queues.handle_ordered(ordered.batch.produced(), ordered.had_room, context.now);
        self.held.queues.handle_ordered(ordered.batch.produced(), false, context.now);
        let mut queues = std::mem::take(&mut self.queues);
        queues.drop_first(|copy| self.answer_repeat(copy));
        self.queues = queues;
    }

    fn give_up_under_way(&mut self, now: Duration) {
        let lost = std::mem::take(&mut self.under_way).into_iter().flatten();
        let recent = lost.filter(|it| now < it.arrived_at + QUEUE_PATIENCE);
        recent.for_each(|queued| self.queues.push(queued, now));
    }

    fn advance(&mut self, context: &mut Context) {
        // The gateways' inquiries wake the replica for this.
        if self.held.until.is_some_and(|until| until <= context.now) {
            self.wake(context.now);
        }
        while let Some((ticket, attempt, _)) =
            self.adopted.pop_front_if(|(_, _, at)| *at + ADOPTED_PATIENCE <= context.now)
        {
            if !self.verdicts.contains_key(&(ticket, attempt)) {
                self.withdraw(ticket.node, vec![ticket.number]);
            }
        }
        if self.swept_at + QUEUE_PATIENCE <= context.now {
            self.swept_at = context.now;
            self.queues.drop_arrivals_before(context.now - QUEUE_PATIENCE);
        }
    }

    fn backlog(&self) -> Room {
        self.queues.size
    }

    /// A leading replica that does not hear a gateway leaves its batches out for `patience`, or from
    /// more batches than can have been under way.
    fn is_neglected(&self, patience: Duration, turn: &Turn, context: &Context) -> bool {
        let settings = context.settings();
        let is_left_out = |(served_at, passed_over)| {
            let waited = context.now - served_at;
            waited >= patience
                || passed_over > settings.epochs_in_flight
                    && waited >= settings.takeover_after * LEFT_OUT_AFTER
        };
        turn.takes_sources && (self.can_serve_better || self.queues.waits().any(is_left_out))
    }
}
