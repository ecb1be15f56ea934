//! What one node's connections share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_kafka::ProducedLimits;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::groups::{ConnectionNumber, Groups};
use crate::memory::Memory;
use crate::produce::Numbering;
use crate::{Clock, Gatekeeper, Ledger};

const WARN_EVERY: Duration = Duration::from_secs(60);

/// One node's settings.
#[derive(Clone)]
pub struct Settings {
    /// Random, and new at each start. Connections and group members get their names from it.
    pub seed: u64,
    /// Who may log in. Without it, nobody has to.
    pub tokens: Option<Gatekeeper>,
    /// What the listener may use. A quarter is for batches in flight. A request that is larger than
    /// that, up to 100 MiB, is taken alone.
    pub memory_bytes: usize,
    /// How large a batch may be. It must fit into one epoch.
    pub batch: ProducedLimits,
    /// How many brokers each node poses as to librdkafka, from 1 to 10. With idempotence it has only
    /// five requests in flight for each broker, and each holds one partition's batch.
    pub librdkafka_ids: u8,
    /// Whether clients have no other node to go to. They then wait while this one is not open.
    pub is_alone: bool,
    /// Whether connections also need memory for TLS.
    pub has_tls: bool,
}

impl Settings {
    /// No tokens, 512 MiB, and Kafka's limit on a batch.
    pub fn new(seed: u64) -> Settings {
        let batch = ProducedLimits { bytes: 1_048_588, expanded_bytes: 16 << 20, records: 200_000 };
        Settings {
            seed,
            tokens: None,
            memory_bytes: 512 << 20,
            batch,
            librdkafka_ids: 4,
            is_alone: false,
            has_tls: false,
        }
    }
}

/// One node's side of the protocol. Somebody must [run](Broker::run) it.
pub struct Broker {
    pub(crate) ledger: Arc<dyn Ledger>,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) settings: Settings,
    pub(crate) memory: Memory,
    pub(crate) groups: Groups,
    pub(crate) openness: watch::Sender<Openness>,
    pub(crate) connections: AtomicU64,
    /// What connections have left. The last to end is the first to be used again.
    pub(crate) spare_numberings: Mutex<Vec<Numbering>>,
    next_serial: AtomicU64,
    next_connection: AtomicU64,
    /// When each may next be logged.
    warnings_due: Mutex<BTreeMap<Misuse, Duration>>,
}

/// What a node logs, as the client's own error does not say what to do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Misuse {
    ClosedGroup,
    ReusedSequence,
    NoSequence,
}

/// Which clients a broker serves. It sends the others to other nodes: it reads no more of their requests,
/// and ends each connection once the batches that it has taken from it are answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Openness {
    /// All.
    Open,
    /// Only the connected producers without idempotence. The whole ledger may be stalled, and their
    /// unanswered batches would run twice if they were sent away.
    Doubtful,
    /// None, but the ledger is in reach. So a producer without idempotence hears what became of its batches,
    /// however long that takes.
    Behind,
    /// None, and what is unanswered may never be answered here.
    Closed,
}

/// How busy a broker is at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Whether it takes clients.
    pub is_open: bool,
    /// Connections of clients that have logged in.
    pub connections: u64,
    /// The memory of produce requests that have not been answered.
    pub produce_bytes: u64,
    /// Once they take this much, producers' sockets are not read.
    pub most_produce_bytes: u64,
    /// The consumer groups that it coordinates, and has in memory.
    pub groups: u64,
}

impl Broker {
    /// A broker with no connections, and no groups in memory.
    pub fn new(ledger: Arc<dyn Ledger>, clock: Arc<dyn Clock>, settings: Settings) -> Arc<Broker> {
        let memory = Memory::new(settings.memory_bytes);
        let (groups, next_serial) = (Groups::new(memory.groups_bytes), settings.seed.into());
        let (openness, connections) = (watch::Sender::new(Openness::Open), AtomicU64::new(0));
        Arc::new(Broker {
            ledger,
            clock,
            settings,
            memory,
            groups,
            openness,
            connections,
            spare_numberings: Mutex::default(),
            next_serial,
            next_connection: AtomicU64::new(0),
            warnings_due: Mutex::default(),
        })
    }

    /// Says which clients it serves from now on.
    pub fn set_openness(&self, openness: Openness) {
        self.openness.send_if_modified(|before| std::mem::replace(before, openness) != openness);
    }

    /// The ledger whose topics it serves.
    pub fn ledger(&self) -> &dyn Ledger {
        &*self.ledger
    }

    /// How busy it is.
    pub fn usage(&self) -> Usage {
        Usage {
            is_open: *self.openness.borrow() == Openness::Open,
            connections: self.connections.load(Relaxed),
            produce_bytes: self.memory.produce.used_bytes() as u64,
            most_produce_bytes: self.memory.produce.bytes() as u64,
            groups: self.groups.count() as u64,
        }
    }

    /// Keeps the consumer groups going. It never ends.
    pub async fn run(&self) {
        self.groups.run(self).await;
    }

    /// Whether to log this now. Clients retry, so it is so only once a minute.
    pub(crate) fn may_warn(&self, misuse: Misuse) -> bool {
        let mut all = self.warnings_due.lock();
        let due = all.entry(misuse).or_default();
        let is_due = *due <= self.clock.now();
        if is_due {
            *due = self.clock.now() + WARN_EVERY;
        }
        is_due
    }

    pub(crate) fn number_connection(&self) -> ConnectionNumber {
        ConnectionNumber(self.ledger.epoch(), self.next_connection.fetch_add(1, Relaxed))
    }

    /// Every connection so far has a lower number.
    pub(crate) fn next_connection(&self) -> ConnectionNumber {
        ConnectionNumber(self.ledger.epoch(), self.next_connection.load(Relaxed))
    }

    /// A number that no process of the ledger has drawn, unless two seeds fell close together.
    pub(crate) fn serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Relaxed)
    }
}
