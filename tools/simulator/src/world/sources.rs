//! Source partitions, and each process's readers of them.

use std::sync::LazyLock;

use bytes::Bytes;
use ledgerline_api::erased::MAX_EVENT_BYTES;
use ledgerline_engine::Input;
use ledgerline_protocol::{ChunkBuilder, Partition, Position};

use super::World;
use super::process::ProcessId;
use crate::dice::millis;
use crate::script::Content;
use crate::verdict::Verdict;

static OVERSIZED: LazyLock<Bytes> = LazyLock::new(|| vec![b' '; MAX_EVENT_BYTES + 1].into());

pub struct Source {
    entries: Vec<Entry>,
    /// Where the ledger starts to read it.
    pub start: Position,
    /// Where the next record goes.
    end: Position,
    /// Offsets below this have been used before.
    highest_offset: i64,
    /// Readers that have read it all.
    waiting: Vec<ProcessId>,
}

/// A record, or else a stretch of markers and aborted records.
struct Entry {
    after: Position,
    record: Option<Record>,
}

struct Record {
    id: usize,
    value: Option<Bytes>,
}

#[derive(Default)]
pub struct Reader {
    position: Position,
    follows: bool,
    /// It has one request under way at most, so chunks arrive in order.
    is_busy: bool,
}

pub fn value_of(content: &Content) -> Option<Bytes> {
    match content {
        Content::Script(script) => Some(serde_json::to_vec(script).expect("it is plain").into()),
        Content::Garbage => Some(Bytes::from_static(b"{\"id\":\xff")),
        Content::Null => None,
        Content::Oversized => Some(OVERSIZED.clone()),
    }
}

impl World<'_> {
    /// A partition whose older records are gone has a start other than [`Position::START`].
    pub(super) fn create_partition(&mut self, partition: Partition, start: Position) {
        let end = Position { leader_epoch: start.leader_epoch.max(0), ..start };
        let source =
            Source { entries: Vec::new(), start, end, highest_offset: 0, waiting: Vec::new() };
        self.sources.insert(partition, source);
        self.results.create(partition, &mut self.dice);
        self.live_processes().into_iter().for_each(|id| self.announce(id, partition));
    }

    pub(super) fn announce(&mut self, id: ProcessId, partition: Partition) {
        if !self.knows(id, partition) || self.scenario.has_native_topics {
            return;
        }
        let delay = self.delay(self.scenario.latencies.kafka * 4);
        self.give_later(id, delay, Input::Partition(partition));
    }

    pub(super) fn any_partition(&mut self) -> Partition {
        let index = self.dice.index(self.sources.len());
        *self.sources.keys().nth(index).expect("the index is in range")
    }

    /// Whether the partition's next offset was used before, so that only an id tells results apart.
    pub(super) fn reuses_offset(&self, partition: Partition) -> bool {
        self.sources[&partition].end.offset < self.sources[&partition].highest_offset
    }

    pub(super) fn produce(&mut self, partition: Partition, content: Content) {
        let record = Record { id: self.history.next_id(), value: value_of(&content) };
        self.sizes.note_event(&content);
        if self.scenario.has_native_topics {
            return self.produce_to_ledger(partition, content);
        }
        self.history.sent(partition, self.sources[&partition].end.offset, content, self.now);
        self.extend(partition, 1, Some(record));
        if self.dice.one_in(15) {
            let gap = self.dice.pick(&[1, 2, 1_000]);
            self.extend(partition, gap, None);
        }
    }

    fn extend(&mut self, partition: Partition, offsets: i64, record: Option<Record>) {
        let source = self.sources.get_mut(&partition).expect("the partition exists");
        source.end.offset += offsets;
        source.highest_offset = source.highest_offset.max(source.end.offset);
        source.entries.push(Entry { after: source.end, record });
        for id in std::mem::take(&mut source.waiting) {
            self.request_chunk(id, partition);
        }
    }

    /// A new leader takes over, and lacks the last `count` entries.
    pub(super) fn lose_source_tail(&mut self, partition: Partition, count: usize) {
        let source = self.sources.get_mut(&partition).expect("the partition exists");
        let kept = source.entries.len().saturating_sub(count);
        for record in source.entries.drain(kept..).filter_map(|entry| entry.record) {
            self.coverage.note("source records lost");
            self.history.lost(record.id);
        }
        source.end.offset = source.entries.last().map_or(source.start, |entry| entry.after).offset;
        source.end.leader_epoch += 1;
    }

    pub(super) fn follow(&mut self, id: ProcessId, partition: Partition, from: Position) {
        let reader = self.process(id).readers.entry(partition).or_default();
        (reader.position, reader.follows) = (reader.position.max(from), true);
        if !std::mem::replace(&mut reader.is_busy, true) {
            self.request_chunk(id, partition);
        }
    }

    pub(super) fn rewind(&mut self, id: ProcessId, partition: Partition, from: Position) {
        self.coverage.note("sources rewound");
        let waiting = &mut self.sources.get_mut(&partition).expect("it was followed").waiting;
        let was_waiting = waiting.extract_if(.., |it| *it == id).count() > 0;
        let reader = self.process(id).readers.entry(partition).or_default();
        (reader.position, reader.is_busy) = (from, reader.is_busy && !was_waiting);
        self.follow(id, partition, from);
    }

    pub(super) fn stop_following(&mut self, id: ProcessId, partition: Partition) {
        self.coverage.note("sources paused");
        self.process(id).readers.entry(partition).or_default().follows = false;
    }

    fn request_chunk(&mut self, id: ProcessId, partition: Partition) {
        let delay = if self.reaches_kafka(id) { self.kafka_delay() } else { millis(100) };
        self.later(id, delay, move |world| world.read_chunk(id, partition));
    }

    fn read_chunk(&mut self, id: ProcessId, partition: Partition) -> Verdict {
        let reader = self.process(id).readers.entry(partition).or_default();
        let from = reader.position;
        reader.is_busy = reader.follows;
        if !reader.follows {
            return Ok(());
        }
        if !self.reaches_kafka(id) {
            self.request_chunk(id, partition);
            return Ok(());
        }
        let source = self.sources.get_mut(&partition).expect("only announced ones are followed");
        let unread = &source.entries[source.entries.partition_point(|entry| entry.after <= from)..];
        let Some(mut to) = unread.first().map(|entry| entry.after) else {
            source.waiting.push(id);
            return Ok(());
        };
        let (mut chunk, leader_epoch) = (ChunkBuilder::default(), to.leader_epoch);
        let entries = unread.iter().take(self.dice.pick(&[1, 3, 10, 1_000, 1_000]));
        for entry in entries.take_while(|entry| entry.after.leader_epoch == leader_epoch) {
            to = entry.after;
            if let Some(record) = &entry.record {
                chunk.push(to.offset - 1, record.value.as_deref());
            }
        }
        self.process(id).readers.entry(partition).or_default().position = to;
        let delay = self.kafka_delay();
        self.later(id, delay, move |world| {
            world.request_chunk(id, partition);
            world.give(id, Input::Source(chunk.finish(partition, from, to)))
        });
        Ok(())
    }
}
