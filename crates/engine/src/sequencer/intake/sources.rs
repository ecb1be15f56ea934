//! The intake for records of source partitions.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_protocol::{Chunk, LaneState, Partition, Position, StreamTopic};

use super::queue::Queue;
use super::{Draft, Intake, Ordered, Room, Turn};
use crate::context::Context;
use crate::sequencer::head::Head;

pub(crate) struct Sources {
    queues: BTreeMap<Partition, Queue>,
    /// The runs of each batch under way, oldest first.
    under_way: VecDeque<Vec<Vec<Chunk>>>,
}

impl Sources {
    pub fn new(state: &LaneState) -> Sources {
        let outside = state.sources.iter().filter(|_| state.topics_history.is_none());
        let queues = outside.map(|it| (it.partition, Queue::new(it.partition, it.position)));
        Sources { queues: queues.collect(), under_way: VecDeque::new() }
    }

    /// A partition's queue, which is added if it is missing.
    pub fn queue(&mut self, partition: Partition) -> &mut Queue {
        self.queues.entry(partition).or_insert_with(|| Queue::new(partition, Position::START))
    }

    /// Lets the partitions go on that wait for this schema.
    pub fn wake(&mut self, id: u32, now: Duration) {
        self.queues.values_mut().for_each(|queue| queue.wake(id, now));
    }

    /// The queues that a batch could take from. One that waits for a schema crowds out no other.
    fn ready(&self) -> impl Iterator<Item = &Queue> {
        self.queues.values().filter(|queue| queue.is_ready())
    }

    /// Shares the room fairly: short queues go first, and leave what they don't need to the rest.
    /// One large event can use it all up, so queues that were left out go before even those.
    fn take_runs(&mut self, draft: &mut Draft, context: &mut Context) -> Vec<Vec<Chunk>> {
        let Draft { room, gate, .. } = draft;
        let mut queues: Vec<_> = self.queues.values_mut().filter(|q| q.is_ready()).collect();
        queues.sort_by_key(|queue| (queue.times_left_out, Reverse(queue.bytes)));
        let mut runs = Vec::new();
        while let Some(queue) = queues.pop() {
            let sharing = queues.len() + 1;
            let events = (room.events / sharing).max(1);
            let share = Room { events, bytes: room.bytes.div_ceil(sharing) };
            let chunks = queue.take(share, gate, context);
            queue.times_left_out = if chunks.is_empty() { queue.times_left_out + 1 } else { 0 };
            for chunk in &chunks {
                room.events = room.events.saturating_sub(chunk.count);
                room.bytes = room.bytes.saturating_sub(chunk.bytes());
            }
            runs.extend((!chunks.is_empty()).then_some(chunks));
        }
        runs
    }
}

impl Intake for Sources {
    fn is_due(&self, turn: &Turn, _: &Context) -> bool {
        turn.takes_sources && self.ready().next().is_some()
    }

    fn cut(&mut self, draft: &mut Draft, turn: &Turn, context: &mut Context) {
        let runs = if turn.takes_sources { self.take_runs(draft, context) } else { Vec::new() };
        draft.runs.splice(..0, runs.iter().cloned());
        self.under_way.push_back(runs);
    }

    fn handle_ordered(&mut self, ordered: Ordered, head: &mut Head, context: &mut Context) {
        let (Ordered { batch, is_ours, .. }, state) = (ordered, &mut head.state);
        self.under_way.pop_front_if(|_| is_ours);
        for (id, _) in batch.schemas.iter().filter(|_| !is_ours) {
            self.wake(*id, context.now);
        }
        for run in
            batch.runs.iter().filter(|run| !run.partition.is_posted() && run.produced.is_empty())
        {
            // A batch may be cut just before a topic is replaced, and run after that. Its events count,
            // but its offsets mean nothing in the new topic.
            let since = state.topic_since(StreamTopic::Source(run.partition.stream));
            let position = &mut state.source_mut(run.partition).position;
            let to = if batch.header.configuration < since { *position } else { run.to };
            position.trail.extend(to.trail.iter().copied());
            *position = Position { trail: position.trail, ..to };
            self.queue(run.partition).handle_ordered(*position, is_ours, context.now);
        }
    }

    fn give_up_under_way(&mut self, _: Duration) {
        for chunks in std::mem::take(&mut self.under_way).into_iter().rev().flatten() {
            if !planted!("a-losing-batch-drops-its-events") {
                self.queue(chunks[0].partition).put_back(chunks);
            }
        }
    }

    fn steer(&mut self, head: &Head, context: &mut Context) {
        let is_crowded = self.backlog().bytes >= context.settings().lane_buffer_bytes;
        self.queues.values_mut().for_each(|queue| queue.steer_reader(head, is_crowded, context));
    }

    fn backlog(&self) -> Room {
        let add = |sum: Room, it: &Queue| Room {
            events: sum.events + it.events,
            bytes: sum.bytes + it.bytes,
        };
        self.ready().fold(Room::default(), add)
    }

    fn is_neglected(&self, patience: Duration, turn: &Turn, context: &Context) -> bool {
        let unserved_since = self.ready().filter_map(|queue| queue.unserved_since).min();
        turn.takes_sources && unserved_since.is_some_and(|since| since + patience <= context.now)
    }
}
