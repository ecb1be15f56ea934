//! The records of one source partition that have been read and are not yet in the order log.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::schemas::schema_id;
use ledgerline_protocol::source::Record;
use ledgerline_protocol::{Chunk, Partition, Position};

use super::Room;
use crate::context::Context;
use crate::schemas::gate::SchemaGate;
use crate::sequencer::head::Head;
use crate::{LogCommand, Stop};

/// How many schema ids a partition asks about at once.
const IDS_AHEAD: usize = 32;

pub(crate) struct Queue {
    partition: Partition,
    chunks: VecDeque<Chunk>,
    /// Everything before this is ordered, in a batch under way, or in `chunks`.
    tail: Position,
    pub events: usize,
    pub bytes: usize,
    /// Since when it has held something of which nothing was ordered.
    pub unserved_since: Option<Duration>,
    /// How many batches in a row have had no room left for it.
    pub times_left_out: u64,
    /// The schema that its first record waits for.
    awaited: Option<u32>,
    /// The records before this position were here by this time.
    arrived: Option<(Position, Duration)>,
    reader: ReaderState,
    /// Whether the reader must be told to go back to `tail`.
    must_rewind: bool,
    /// Whether it ever had to. What it had sent by then may begin beyond `tail`.
    has_rewound: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReaderState {
    Paused,
    Following,
    /// Following, but a sibling has ordered records that it has yet to read.
    Overtaken,
}

impl Queue {
    pub fn new(partition: Partition, ordered: Position) -> Queue {
        Queue {
            partition,
            chunks: VecDeque::new(),
            tail: ordered,
            events: 0,
            bytes: 0,
            unserved_since: None,
            times_left_out: 0,
            awaited: None,
            arrived: None,
            reader: ReaderState::Paused,
            must_rewind: false,
            has_rewound: false,
        }
    }

    /// Whether a batch could take from it.
    pub fn is_ready(&self) -> bool {
        !self.chunks.is_empty() && self.awaited.is_none()
    }

    pub fn wake(&mut self, id: u32, now: Duration) {
        if self.awaited.take_if(|awaited| *awaited == id).is_some() {
            self.unserved_since = Some(now);
        }
    }

    pub fn push(&mut self, mut chunk: Chunk, now: Duration) -> Result<(), Stop> {
        if departs(&chunk, self.tail) || (self.has_rewound && chunk.from > self.tail) {
            self.rewind_reader();
            return Ok(());
        }
        if chunk.from > self.tail {
            let (partition, tail, from) = (self.partition, self.tail, chunk.from);
            return Err(Stop::Corrupt(format!("{partition:?} skipped from {tail:?} to {from:?}")));
        }
        let seems_old =
            planted!("positions-ignore-leader-epochs") && chunk.to.offset <= self.tail.offset;
        if chunk.to > self.tail && !seems_old {
            drop_before(&mut chunk, self.tail);
            self.tail = chunk.to;
            self.unserved_since.get_or_insert(now);
            self.add(&chunk);
            self.chunks.push_back(chunk);
        }
        Ok(())
    }

    /// Removes records from the front until `room` is used up; the last one may overfill it.
    pub fn take(
        &mut self,
        mut room: Room,
        gate: &mut SchemaGate,
        context: &mut Context,
    ) -> Vec<Chunk> {
        let mut taken = Vec::new();
        while room.events > 0 && room.bytes > 0 {
            let Some(mut chunk) = self.pop() else { break };
            if chunk.count > room.events || chunk.bytes() > room.bytes {
                let fits = |count, bytes, _| count < room.events && bytes < room.bytes;
                if let Some(rest) = split_off(&mut chunk, fits) {
                    self.put_back(vec![rest]);
                }
            }
            if let Some((admitted, awaited)) = self.first_refused(&chunk, gate, context) {
                let rest = match admitted {
                    0 => Some(chunk),
                    _ => split_off(taken.push_mut(chunk), |count, _, _| count < admitted),
                };
                self.put_back(Vec::from_iter(rest));
                self.awaited = awaited;
                self.ask_ahead(gate, context);
                break;
            }
            room.events -= chunk.count;
            room.bytes = room.bytes.saturating_sub(chunk.bytes());
            taken.push(chunk);
        }
        taken
    }

    /// The index of a chunk's first record that the gate keeps out, with its id unless only the
    /// batch is too full for that.
    fn first_refused(
        &mut self,
        chunk: &Chunk,
        gate: &mut SchemaGate,
        context: &Context,
    ) -> Option<(usize, Option<u32>)> {
        if !context.layout().uses_registry(self.partition.stream) {
            return None;
        }
        self.arrived.take_if(|(end, _)| *end < chunk.to);
        let (_, arrived_by) = *self.arrived.get_or_insert((self.tail, context.now));
        schema_ids(chunk).find_map(|(index, id)| match gate.knows(id, arrived_by) {
            true => (!gate.admit(&[id])).then_some((index, None)),
            false => Some((index, Some(id))),
        })
    }

    /// Asks about the awaited schema, and meanwhile about the next ones.
    fn ask_ahead(&self, gate: &mut SchemaGate, context: &mut Context) {
        let Some((awaited, (end, arrived_by))) = self.awaited.zip(self.arrived) else { return };
        gate.ask(awaited, arrived_by, context);
        let chunks = self.chunks.iter().take_while(|chunk| chunk.to <= end);
        for (_, id) in chunks.flat_map(schema_ids).take(IDS_AHEAD) {
            if gate.may_ask() {
                gate.ask(id, arrived_by, context);
            }
        }
    }

    /// Undoes the latest [`Queue::take`], whose batch will not count.
    pub fn put_back(&mut self, chunks: Vec<Chunk>) {
        self.awaited = None;
        for chunk in chunks.into_iter().rev() {
            self.add(&chunk);
            self.chunks.push_front(chunk);
        }
    }

    /// Drops what the order log now holds.
    pub fn handle_ordered(&mut self, ordered: Position, is_ours: bool, now: Duration) {
        // What was read from another log says nothing of what follows `ordered`. After a batch of
        // our own the tail must not step back, as the batches under way hold records before it.
        let is_other_log = !is_ours && self.chunks.iter().any(|it| departs(it, ordered));
        let awaited = self.awaited.filter(|_| is_ours);
        while let Some(mut chunk) = self.pop() {
            if chunk.to > ordered && !is_other_log {
                drop_before(&mut chunk, ordered);
                self.put_back(vec![chunk]);
                break;
            }
        }
        self.awaited = awaited;
        self.unserved_since = (!self.chunks.is_empty()).then_some(now);
        if is_other_log {
            self.arrived = None;
            self.tail = ordered;
            self.rewind_reader();
        } else if ordered > self.tail {
            self.tail = ordered;
            self.recall_reader();
        }
    }

    fn rewind_reader(&mut self) {
        (self.must_rewind, self.has_rewound) = (true, true);
        self.recall_reader();
    }

    /// Has the reader told once more where to follow from.
    fn recall_reader(&mut self) {
        if self.reader == ReaderState::Following {
            self.reader = ReaderState::Overtaken;
        }
    }

    /// Pauses the reader when the queue or its lane is full, or a sibling has taken the lane far ahead. It
    /// follows only from the log's end, as what lies before that is ordered already, and may have
    /// been deleted from the source.
    pub fn steer_reader(&mut self, head: &Head, is_crowded: bool, context: &mut Context) {
        let is_left_behind = head.epoch > context.window_end();
        if is_left_behind || is_crowded || self.bytes >= context.settings().source_buffer_bytes {
            if self.reader != ReaderState::Paused {
                self.reader = ReaderState::Paused;
                context.log(LogCommand::Pause(self.partition));
            }
        } else if head.at_end && self.reader != ReaderState::Following {
            self.reader = ReaderState::Following;
            let (partition, from) = (self.partition, self.tail);
            context.log(match std::mem::take(&mut self.must_rewind) {
                true => LogCommand::Rewind { partition, from },
                false => LogCommand::Follow { partition, from },
            });
        }
    }

    fn add(&mut self, chunk: &Chunk) {
        self.events += chunk.count;
        self.bytes += chunk.bytes();
    }

    fn pop(&mut self) -> Option<Chunk> {
        let chunk = self.chunks.pop_front()?;
        self.events -= chunk.count;
        self.bytes -= chunk.bytes();
        Some(chunk)
    }
}

/// Each schema id in a chunk that differs from the one before, after the index of its record.
fn schema_ids(chunk: &Chunk) -> impl Iterator<Item = (usize, u32)> {
    let records = chunk.records().enumerate();
    let ids = records.filter_map(|(index, (_, it))| Some((index, schema_id(it.value()?)?)));
    let mut last = None;
    ids.filter(move |&(_, id)| last.replace(id) != Some(id))
}

/// Whether a chunk was read from another log than the one in which `position` was reached.
///
/// Within one log, leader epochs and offsets put records in the same order. Where they do not, a tail
/// was lost or a leader epoch is damaged, and only a reader that starts at `position` can tell which.
fn departs(chunk: &Chunk, position: Position) -> bool {
    let Chunk { from, to, .. } = chunk;
    let may_repeat = || {
        to.leader_epoch > position.leader_epoch
            && chunk.records().next().map_or(to.offset - 1, |(first, _)| first) < position.offset
    };
    let may_skip = || from.leader_epoch < position.leader_epoch && from.offset > position.offset;
    to.trail.contradicts(&position.trail)
        || (*from != position && *to > position && (may_repeat() || may_skip()))
}

/// Drops the records before `position`, which is before the chunk's end.
fn drop_before(chunk: &mut Chunk, position: Position) {
    if chunk.from < position {
        let to = chunk.to;
        let keeps_last = planted!("a-takeover-repeats-a-record");
        let rest =
            split_off(chunk, |_, _, after| after <= position && !(keeps_last && after == position));
        let (count, records) = rest.map(|rest| (rest.count, rest.records)).unwrap_or_default();
        *chunk = Chunk { partition: chunk.partition, from: position, to, count, records };
    }
}

/// Keeps records while `keep` says so, given the count and bytes kept so far and the position
/// after the record. Returns the others, if there are any.
fn split_off(chunk: &mut Chunk, keep: impl Fn(usize, usize, Position) -> bool) -> Option<Chunk> {
    let (mut count, mut bytes, mut end) = (0, 0, chunk.from);
    let mut reader = Reader(&chunk.records);
    while count < chunk.count {
        let record = Record::read(&mut reader).expect("a chunk holds what was pushed");
        let after = Position::new(chunk.to.leader_epoch, record.offset + 1);
        if !keep(count, bytes, after) {
            let (records, end) =
                (chunk.records.split_off(bytes), Position { trail: chunk.to.trail, ..end });
            let rest = Chunk { from: end, count: chunk.count - count, records, ..*chunk };
            (chunk.to, chunk.count) = (end, count);
            return Some(rest);
        }
        (count, bytes, end) = (count + 1, chunk.bytes() - reader.0.len(), after);
    }
    None
}
