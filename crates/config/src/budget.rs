//! How a node's memory is shared out among everything that holds events, rows or results.
//!
//! Each share is a worst case, and they seldom come together. So the state store's cache is given
//! more than they leave, and gives way while they need it; see the runtime's `MemoryGauge`. With
//! ample memory the buffers have sizes beyond which they gain nothing.

use ledgerline_api::Application;
use ledgerline_kafka::ConsumerOptions;
use ledgerline_protocol::{Layout, Limits, Settings};
use ledgerline_publisher as publisher;

use crate::tuning::LEAST_MEMORY_MIB;

/// What does not shrink with the memory: code, stacks, and the files being uploaded and merged.
const FIXED_BYTES: usize = 320 << 20;
/// About what an event takes while its epoch is open, with its keys, rows and result.
const OPEN_EVENT_BYTES: usize = 1024;
/// How many copies of an event's bytes exist while its epoch is open, counting parsed and packed
/// forms.
const OPEN_COPIES: usize = 3;
/// The most that a remembered key takes, in a hash table that has just grown.
const KEY_BYTES: usize = 144;
/// The earliest timers can be there three times: those in use, a search's, and the ones being freed.
const TIMER_COPIES: u64 = 3;
const LEAST_BUFFER_BYTES: usize = 16 << 10;

/// Bounds of a few hundred bytes in place of megabytes, so that a small simulated ledger reaches
/// slices, spills and backpressure.
#[derive(Clone, Copy, Debug)]
pub struct ScaledDown {
    /// All nodes must have the same.
    pub limits: Limits,
    /// What no checkpoint holds yet.
    pub unsaved_bytes: u64,
    /// What oversized epochs may leave in memory.
    pub spill_bytes: usize,
    /// The payloads that the mesh keeps in memory.
    pub kept_bytes: u64,
    /// Results that Kafka has yet to take.
    pub backlog_bytes: u64,
}

/// One node's memory, and the input that it must buffer as a sequencer.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    memory_bytes: usize,
    /// The most lanes that any shard has. All nodes use this same number, so that they size batches
    /// alike.
    lanes: usize,
    /// How many lanes the ledger has. The configuration file may be older or newer than that.
    pub(super) all_lanes: usize,
    /// About how many source partitions those lanes have.
    partitions: usize,
    scaled_down: Option<ScaledDown>,
}

impl Budget {
    /// How many times its nominal size a fetch can take in memory: it arrives compressed, and
    /// several are in flight before a partition can be paused.
    pub const FETCH_GROWTH: usize = 8;

    /// The budget of a node with this much memory.
    pub fn new(memory_bytes: u64, application: &Application, layout: &Layout) -> Budget {
        let lanes = usize::from(layout.lanes.div_ceil(layout.shards));
        let all: usize = application.streams().iter().map(|it| it.partitions as usize).sum();
        Budget {
            memory_bytes: usize::try_from(memory_bytes).unwrap_or(usize::MAX),
            lanes,
            all_lanes: layout.lanes.into(),
            partitions: (all * lanes).div_ceil(layout.lanes.into()),
            scaled_down: None,
        }
    }

    /// The same budget, with these bounds if there are any.
    pub fn scaled_down(self, scaled_down: Option<ScaledDown>) -> Budget {
        Budget { scaled_down, ..self }
    }

    /// How much a node has to save when it begins a checkpoint early. Larger checkpoints hold fewer
    /// repeats and interrupt the epochs less often, but a restart replays more.
    pub(super) fn checkpoint_bytes(self, least_bytes: u64) -> u64 {
        (self.memory_bytes as u64 / 64).clamp(least_bytes, 4 * least_bytes)
    }

    /// Lowers the engine's bounds to fit: a sixteenth of the memory for the epochs in flight, and a
    /// sixty-fourth each for the events and the reads that wait for one. What no checkpoint holds
    /// yet gets a quarter, as the checkpoint before it and its sorted copy can take as much again
    /// until they are stored. Posted requests that wait get a sixteenth, and their keys an eighth.
    /// The earliest timers get a sixteenth. The hub and an owner take all lanes at once, so their room
    /// does not go by this node's lanes.
    pub(super) fn fit(self, wanted: Settings, extra_epochs: u64) -> Settings {
        let batch_room = self.memory_bytes / 16 / self.lanes / wanted.epochs_in_flight as usize;
        let source_room = self.buffer_bytes(self.partitions * 2);
        let read_room = self.buffer_bytes(self.lanes * 2);
        let free_bytes = self.memory_bytes - FIXED_BYTES.min(self.memory_bytes / 2);
        // Extra epochs get only the room that full batches leave, so they make no batch smaller.
        let full_batch = (wanted.busy_batch_events * OPEN_EVENT_BYTES)
            .max(wanted.batch_bytes * OPEN_COPIES)
            .max(wanted.batch_work_bytes);
        let epochs = (self.memory_bytes / 16 / self.lanes / full_batch) as u64;
        let spare_epochs = epochs.saturating_sub(wanted.epochs_in_flight);
        Settings {
            epochs_in_flight: wanted.epochs_in_flight + extra_epochs.min(spare_epochs),
            unsaved_bytes: self.scaled_down.map_or(free_bytes as u64 / 4, |it| it.unsaved_bytes),
            batch_events: wanted.batch_events.min(batch_room / OPEN_EVENT_BYTES).max(1),
            busy_batch_events: wanted.busy_batch_events.min(batch_room / OPEN_EVENT_BYTES),
            batch_bytes: wanted.batch_bytes.min(batch_room / OPEN_COPIES).max(LEAST_BUFFER_BYTES),
            batch_work_bytes: wanted.batch_work_bytes.min(batch_room),
            ahead_bytes: wanted.ahead_bytes.min(self.memory_bytes / 16),
            window_bytes: wanted.window_bytes.min(self.memory_bytes / 16),
            source_buffer_bytes: wanted.source_buffer_bytes.min(source_room),
            lane_buffer_bytes: self.memory_bytes / 16 / self.lanes,
            read_buffer_bytes: wanted.read_buffer_bytes.min(read_room),
            post_buffer_bytes: wanted.post_buffer_bytes.min(self.memory_bytes / 16 / self.lanes),
            timer_bytes: wanted.timer_bytes.min(self.memory_bytes as u64 / 16 / TIMER_COPIES),
            most_keys: (self.memory_bytes / 8 / self.lanes / KEY_BYTES) as u64,
            producers_bytes: wanted.producers_bytes.min(self.memory_bytes / 5 / self.lanes),
            ..wanted
        }
    }

    /// How many executors may run at a time. Each may come to the largest legal event.
    pub fn executors_at_once(self) -> usize {
        (self.memory_bytes / (LEAST_MEMORY_MIB << 20) as usize).clamp(1, 8)
    }

    /// How much to fetch from the sources at a time.
    pub fn sources(self) -> ConsumerOptions {
        let ample = ConsumerOptions::default();
        let partition_bytes = self.buffer_bytes(self.partitions * Budget::FETCH_GROWTH);
        ConsumerOptions {
            partition_bytes: ample.partition_bytes.min(partition_bytes),
            total_bytes: ample.total_bytes.min(self.buffer_bytes(Budget::FETCH_GROWTH)),
            ..ample
        }
    }

    /// How much of one fetch is decompressed at a time. Each lane may get that much before it pauses,
    /// and the rest is fetched again.
    pub fn expanded_fetch_bytes(self) -> u64 {
        (self.memory_bytes / 4 / self.lanes).clamp(2 << 20, 16 << 20) as u64
    }

    /// What oversized epochs leave behind gets a thirty-second, and beyond that goes to disk.
    pub fn spill_bytes(self) -> usize {
        self.scaled_down.map_or(self.buffer_bytes(1), |it| it.spill_bytes)
    }

    /// The change feed's copies of rows that expire get a thirty-second. The buffers and the cache of
    /// those that go to disk get as much again.
    pub fn expiring_bytes(self) -> usize {
        self.buffer_bytes(1)
    }

    /// Spare copies of the checkpoint store's files of keys, which take under a third of what their
    /// index may, and of the results that answer them.
    pub fn spare_bytes(self) -> (usize, usize) {
        (self.memory_bytes / 24, (self.memory_bytes / 64).min(64 << 20))
    }

    /// The newest records of native topics that checkpoints hold too, and likewise the old ones that
    /// were read last, get a sixty-fourth each.
    pub fn topics_bytes(self) -> usize {
        self.buffer_bytes(2).min(256 << 20)
    }

    /// Results that Kafka has yet to take get a sixteenth.
    pub fn publisher(self) -> publisher::Settings {
        let ample = publisher::Settings::default();
        let backlog_bytes = ample.backlog_bytes.min(self.memory_bytes as u64 / 16);
        let backlog_bytes = self.scaled_down.map_or(backlog_bytes, |it| it.backlog_bytes);
        publisher::Settings { backlog_bytes, ..ample }
    }

    /// The size of each of so many buffers, which share a thirty-second.
    fn buffer_bytes(self, buffers: usize) -> usize {
        (self.memory_bytes / 32 / buffers).max(LEAST_BUFFER_BYTES)
    }
}
