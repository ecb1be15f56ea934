//! The numbers that pace and bound a replica.

use std::time::Duration;

use ledgerline_api::erased::SLOTS;

use crate::posted::TRACES_PER_SLOT;

/// How a replica paces itself. Results never depend on these, and nodes may differ in them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The least time between two epochs.
    pub epoch_interval: Duration,
    /// Whether a full batch is spared that wait, while epochs are at least half full. So is any batch
    /// once the last epoch has run, unless results go to Kafka.
    pub hurries_full_batches: bool,
    /// How many epochs may be begun and not yet done.
    pub epochs_in_flight: u64,
    /// How far beyond its last done epoch a replica takes payloads. More than may be in flight.
    pub window_epochs: u64,
    /// The most events in a batch while all lanes are equally busy.
    pub batch_events: usize,
    /// The most that a busy lane's batch grows to, in the room that other lanes leave in an epoch.
    pub busy_batch_events: usize,
    /// A batch is closed once it holds this many bytes. Its last event may take it over.
    pub batch_bytes: usize,
    /// About the most keys that a batch declares, judged from the batches before it.
    pub batch_keys: usize,
    /// About the most bytes of rows and outcomes that a batch comes to, judged likewise. If a batch
    /// has more of anything all the same, that is spilled.
    pub batch_work_bytes: usize,
    /// A job takes several of an owner's ranges, until they have about this many rows to work on.
    pub rows_per_job: usize,
    /// Payloads that come before they are needed are dropped, and asked for later, while this many
    /// bytes of them wait. Batches of later epochs likewise wait to be declared.
    pub ahead_bytes: usize,
    /// What the hub, and likewise an owner, may hold of the epochs that it works on, beside the newest. What
    /// each keeps of finished epochs for the window gets as much again. It is all lanes' together.
    pub window_bytes: usize,
    /// A source partition is paused once this many of its bytes wait to be ordered.
    pub source_buffer_bytes: usize,
    /// All of a lane's partitions are paused once they have this many, as each may overshoot.
    /// Its order log is not read on while this much of it waits to run.
    pub lane_buffer_bytes: usize,
    /// A lane drops its oldest reads once those that wait take this much. Their clients ask again.
    pub read_buffer_bytes: usize,
    /// A lane takes no more posted requests while those that wait take this much.
    pub post_buffer_bytes: usize,
    /// A lane takes no new producer of native topics while those that it remembers take this much.
    pub producers_bytes: usize,
    /// The least time for which a lane remembers a client's key, from when it orders the request.
    pub key_window: Duration,
    /// How much longer it keeps any key, for copies that are still on their way to it. Very slow
    /// epochs lengthen this.
    pub key_grace: Duration,
    /// About how many requests, those with the latest times, a lane can still tell from new ones with
    /// the same times after it has forgotten their keys.
    pub most_traces: u32,
    /// About the most keys that a lane remembers. New requests then wait, or are turned away.
    pub most_keys: u64,
    /// About the most posted events of one lane that may wait to be published. It turns new
    /// ones away then.
    pub most_unpublished: u64,
    /// How long a gateway waits for a posted request's answer before it asks what has become of it.
    pub inquire_after: Duration,
    /// How long a lane's leading replica may be silent before a sibling appends in its place.
    pub takeover_after: Duration,
    /// How long an appended batch may take to show in the log before it is appended again. The
    /// wait doubles with each repeat.
    pub append_again_after: Duration,
    /// A payload of this size or more goes to one replica of its receiver, and is only offered to
    /// the rest. While epochs are small, it must be several times as large.
    pub offer_from_bytes: usize,
    /// How long an offered payload may take to come unasked.
    pub hedge_after: Duration,
    /// How long a payload may be overdue before it is asked for. Most losses are noticed sooner.
    pub ask_after: Duration,
    /// How often an undisturbed node tells its peers of its progress.
    pub progress_interval: Duration,
    /// How long a replica behind a complete checkpoint may be stuck before it does a state sync to
    /// it.
    pub state_sync_after: Duration,
    /// The time between checkpoints while events arrive.
    pub checkpoint_interval: Duration,
    /// New events wait while any node must keep more than this for want of a checkpoint.
    pub unsaved_bytes: u64,
    /// A checkpoint is begun early once any node must keep this much, or a quarter of
    /// `unsaved_bytes`. So a node's memory, and its replay, don't grow with the rate.
    pub checkpoint_bytes: u64,
    /// The memory for a shard's earliest timers, or an eighth of `unsaved_bytes` if that is less.
    pub timer_bytes: u64,
    /// Whether results go to Kafka, and not only to clients. All nodes must agree on this one.
    pub publishes: bool,
    /// Whether this node makes the ledger serve native topics. Its batches say so, and a lane that
    /// has had one of those keeps its records from then on.
    pub serves_topics: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            epoch_interval: Duration::from_millis(10),
            hurries_full_batches: false,
            epochs_in_flight: 8,
            window_epochs: 32,
            batch_events: 4096,
            busy_batch_events: 16_384,
            batch_bytes: 3 << 20,
            batch_keys: 100_000,
            batch_work_bytes: 16 << 20,
            rows_per_job: 2048,
            ahead_bytes: 256 << 20,
            window_bytes: 2 << 30,
            source_buffer_bytes: 2 << 20,
            lane_buffer_bytes: 256 << 20,
            read_buffer_bytes: 32 << 20,
            post_buffer_bytes: 32 << 20,
            producers_bytes: 1 << 30,
            key_window: Duration::from_secs(135),
            key_grace: Duration::from_secs(30),
            most_traces: u32::from(SLOTS) * TRACES_PER_SLOT as u32,
            most_keys: 32 << 20,
            most_unpublished: 12_500_000,
            inquire_after: Duration::from_millis(20),
            takeover_after: Duration::from_millis(25),
            append_again_after: Duration::from_millis(400),
            offer_from_bytes: 8 << 10,
            hedge_after: Duration::from_millis(6),
            ask_after: Duration::from_millis(400),
            progress_interval: Duration::from_secs(1),
            state_sync_after: Duration::from_secs(2),
            checkpoint_interval: Duration::from_secs(10),
            unsaved_bytes: 4 << 30,
            checkpoint_bytes: 256 << 20,
            timer_bytes: 128 << 20,
            publishes: true,
            serves_topics: false,
        }
    }
}
