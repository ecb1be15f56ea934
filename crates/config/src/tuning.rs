//! The `[tuning]` section, and the memory, cores and pacing that follow from it and the machine.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use ledgerline_protocol::Settings;
use serde::{Deserialize, Serialize};

use super::{Budget, Config, NodeConfig, ScaledDown};

/// Past this size an epoch gains nothing, and its messages and buffers get in each other's way.
const EPOCH_EVENTS: usize = 131_072;
/// Epochs overlap, so more of them may be in flight if the memory has room.
const EXTRA_EPOCHS_IN_FLIGHT: u64 = 12;
const POSTED_BACKLOG_EVENTS: u64 = 100_000_000;
const IDEMPOTENCY_WINDOW_S: u64 = 120;
const EMBEDDED_EPOCH_INTERVAL: Duration = Duration::from_millis(2);

/// A process that stands still for longer drops the requests that waited for it.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// The longest time from a request's receipt until it is given to a replica.
pub const LONGEST_RECEIPT: Duration = Duration::from_secs(10);
/// Lanes keep keys for this much longer than the idempotency window, to cover both.
const WINDOW_SLACK: Duration = LONGEST_PAUSE.saturating_add(LONGEST_RECEIPT);

/// A node with this much memory stays within a quarter more while it runs the largest legal event.
pub const LEAST_MEMORY_MIB: u64 = 512;
/// That is enough for this many tables.
const INCLUDED_TABLES: usize = 16;
/// What each further table takes for its slots and its open files, however few rows it has.
const TABLE_MIB: u64 = 2;

/// Numbers that most users leave alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// The memory of each node, at least 512. By default, the nodes with one host in their addresses
    /// share half of the machine's.
    pub memory_mib: Option<u64>,
    /// For tests: accepts a `memory_mib` from 64, though a large event can then take a node far past
    /// it, at every replay.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_exceeding_memory: bool,
    /// The cores that each node should count on. By default, all that it may use.
    pub cores: Option<usize>,
    /// The least time between two epochs. By default 10, and up to 30 on many shards. It is 2 on an
    /// embedded ledger, if epochs are full, or if the last has run and there is no outside Kafka.
    pub epoch_interval_ms: Option<u64>,
    /// About the most events in an epoch, shared among the lanes by their load.
    /// By default 131,072, and never over 16,384 a lane.
    pub epoch_events: Option<usize>,
    /// How many epochs may be begun and not yet done. By default 8, and up to 20 if the memory has room.
    pub epochs_in_flight: Option<u64>,
    /// A payload of this size or more goes to one replica of a shard, and is only offered to the
    /// rest. By default 8,192. While epochs have under 5,000 events, it counts eightfold.
    pub offer_from_bytes: Option<usize>,
    /// A checkpoint is begun early once a node has this much to save. By default a 64th of its memory,
    /// from 256 to 1,024.
    pub checkpoint_mib: Option<u64>,
    /// The time between checkpoints while events arrive. By default 10,000.
    pub checkpoint_interval_ms: Option<u64>,
    /// For how long a request with an `Idempotency-Key` may be sent again. By default 120.
    /// After a change, run `settings apply`.
    pub idempotency_window_s: Option<u64>,
    /// How many posted events may wait in the checkpoint store for Kafka to take them. New ones are
    /// then turned away. By default 100,000,000.
    pub posted_backlog_events: Option<u64>,
    /// Has no effect. Remove it.
    pub events_per_executor: Option<u32>,
    /// Has no effect. Remove it.
    pub relay_above_shards: Option<u16>,
    /// How many epochs' rows may be lent at once. It is part of the layout.
    #[doc(hidden)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lent_epochs: Option<u8>,
    /// No file can set this. The simulation of real nodes does.
    #[serde(skip)]
    pub scaled_down: Option<ScaledDown>,
}

impl Tuning {
    /// The same, with the values of some lines such as `epoch_events = 8192`.
    pub fn with_lines(&self, lines: &[String]) -> anyhow::Result<Tuning> {
        let mut values = toml::Table::try_from(self)?;
        values.extend(
            toml::from_str::<toml::Table>(&lines.join("\n")).context("can't understand --tune")?,
        );
        let tuning: Tuning = values.try_into().context("can't understand --tune")?;
        Ok(Tuning { scaled_down: self.scaled_down, ..tuning })
    }
}

impl Config {
    /// The memory that one node may use, if it has its machine to itself or the file says.
    pub fn memory_bytes(&self) -> u64 {
        let usual = |machine: u64| (machine / 2).max((machine / 5 * 4).min(LEAST_MEMORY_MIB << 20));
        self.tuning.memory_mib.map_or_else(|| usual(machine_memory_bytes()), |mib| mib << 20)
    }

    /// The memory that this node may use, with the others that the file puts on its machine.
    pub fn memory_bytes_of(&self, own: &NodeConfig) -> u64 {
        let neighbours = self.nodes.iter().filter(|node| host_of(node) == host_of(own)).count();
        let share_bytes = physical_memory_bytes() / 2 / neighbours.max(1) as u64;
        let share_bytes = share_bytes.max(LEAST_MEMORY_MIB << 20);
        self.memory_bytes().min(self.tuning.memory_mib.map_or(share_bytes, |_| u64::MAX))
    }

    /// Refuses a memory that is too small for the largest legal event, whose result may not depend
    /// on it, in an application with this many tables.
    pub fn check_memory(&self, tables: usize) -> anyhow::Result<()> {
        let least = LEAST_MEMORY_MIB + tables.saturating_sub(INCLUDED_TABLES) as u64 * TABLE_MIB;
        let mib = self.memory_bytes() >> 20;
        anyhow::ensure!(
            mib >= least || self.tuning.allow_exceeding_memory,
            "{mib} MiB of memory is too little for this application's tables and the largest \
             legal event. Set `memory_mib` under [tuning], or --memory-mib, to at least {least}, \
             on a machine or container that has a quarter more"
        );
        Ok(())
    }

    /// The share of that memory for the state store's caches.
    pub fn state_store_memory_bytes(&self) -> u64 {
        self.memory_bytes() / 2
    }

    /// The share of that memory for HTTP requests in progress. The largest request fits even on the
    /// smallest node.
    pub fn request_memory_bytes(&self) -> usize {
        (self.memory_bytes() / 64).clamp(32 << 20, 1 << 30) as usize
    }

    /// The cores that one node should count on.
    pub fn cores(&self) -> usize {
        let available = || std::thread::available_parallelism().map_or(1, usize::from);
        self.tuning.cores.unwrap_or_else(available)
    }

    /// For how long a request with a key may be sent again.
    pub fn idempotency_window(&self) -> Duration {
        Duration::from_secs(self.tuning.idempotency_window_s.unwrap_or(IDEMPOTENCY_WINDOW_S))
    }

    /// The engine's pacing and bounds.
    pub fn settings(&self, budget: Budget) -> Settings {
        let (tuning, usual) = (&self.tuning, Settings::default());
        let lanes = budget.all_lanes;
        let usual_interval =
            if self.is_cluster() { usual.epoch_interval } else { EMBEDDED_EPOCH_INTERVAL };
        let epoch_events = tuning.epoch_events.unwrap_or(EPOCH_EVENTS);
        let epoch_interval = tuning.epoch_interval_ms.map(Duration::from_millis);
        let checkpoint_interval = tuning.checkpoint_interval_ms.map(Duration::from_millis);
        let checkpoint_bytes = tuning.checkpoint_mib.map(|mib| mib.saturating_mul(1 << 20));
        let posted_backlog = tuning.posted_backlog_events.unwrap_or(POSTED_BACKLOG_EVENTS);
        let extra_epochs = tuning.epochs_in_flight.map_or(EXTRA_EPOCHS_IN_FLIGHT, |_| 0);
        let wanted = Settings {
            publishes: self.kafka.is_some(),
            serves_topics: self.serves_topics(),
            batch_events: (epoch_events / lanes).clamp(1, usual.busy_batch_events),
            epoch_interval: epoch_interval.unwrap_or(usual_interval),
            epochs_in_flight: tuning.epochs_in_flight.unwrap_or(usual.epochs_in_flight),
            hurries_full_batches: epoch_interval.is_none(),
            offer_from_bytes: tuning.offer_from_bytes.unwrap_or(usual.offer_from_bytes),
            checkpoint_interval: checkpoint_interval.unwrap_or(usual.checkpoint_interval),
            checkpoint_bytes: checkpoint_bytes
                .unwrap_or(budget.checkpoint_bytes(usual.checkpoint_bytes)),
            most_unpublished: posted_backlog.div_ceil(lanes as u64),
            most_traces: usual.most_traces.div_ceil(lanes as u32),
            // A lane that has the whole load needs room for 50 ms of it from one gateway.
            post_buffer_bytes: usual.post_buffer_bytes.max(4 * usual.post_buffer_bytes / lanes),
            key_window: self.idempotency_window() + WINDOW_SLACK,
            ..usual
        };
        budget.fit(wanted, extra_epochs)
    }
}

/// All loopback addresses are one machine's.
fn host_of(node: &NodeConfig) -> &str {
    let address = node.mesh.as_ref().unwrap_or(&node.http);
    let host = address.rsplit_once(':').map_or("", |(host, _)| host).trim_matches(['[', ']']);
    if host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()) { "localhost" } else { host }
}

/// The machine's memory, or the limit of this process's container or service if that is less.
pub fn machine_memory_bytes() -> u64 {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit_of =
        |group| first_number(&Path::new("/sys/fs/cgroup").join(group).join("memory.max"));
    Path::new(own).ancestors().filter_map(limit_of).fold(physical_memory_bytes(), u64::min)
}

fn physical_memory_bytes() -> u64 {
    first_number(Path::new("/proc/meminfo")).map_or(8 << 30, |kib| kib << 10)
}

fn first_number(file: &Path) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.split_whitespace().find_map(|word| word.parse().ok())
}
