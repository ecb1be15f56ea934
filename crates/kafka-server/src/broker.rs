//! What one node's connections share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_kafka::ProducedLimits;
use ledgerline_security::Secret;

use crate::groups::Groups;
use crate::memory::Memory;
use crate::{Clock, Grant, Ledger};

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The node's [number](crate::Node::number).
    pub node: u16,
    /// Random, and new at each start. Connections and group members get their names from it.
    pub seed: u64,
    /// Who may log in. If there are none, nobody has to.
    pub tokens: Vec<(Secret, Grant)>,
    /// What the listener may use. A quarter is for batches in flight, and no request is larger than
    /// that, or than 100 MiB.
    pub memory_bytes: usize,
    /// How large a batch may be. It must fit into one epoch.
    pub batch: ProducedLimits,
    /// How many brokers each node poses as to librdkafka, from 1 to 10. With idempotence it has only
    /// five requests in flight for each broker, and each holds one partition's batch.
    pub librdkafka_ids: u8,
}

impl Settings {
    /// No tokens, 512 MiB, and Kafka's limit on a batch.
    pub fn new(node: u16, seed: u64) -> Settings {
        let batch = ProducedLimits { bytes: 1_048_588, expanded_bytes: 16 << 20, records: 200_000 };
        Settings {
            node,
            seed,
            tokens: Vec::new(),
            memory_bytes: 512 << 20,
            batch,
            librdkafka_ids: 4,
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
    next_serial: AtomicU64,
}

impl Broker {
    /// A broker with no connections, and no groups in memory.
    pub fn new(ledger: Arc<dyn Ledger>, clock: Arc<dyn Clock>, settings: Settings) -> Arc<Broker> {
        let memory = Memory::new(settings.memory_bytes);
        let (groups, next_serial) = (Groups::new(memory.groups_bytes), settings.seed.into());
        Arc::new(Broker { ledger, clock, settings, memory, groups, next_serial })
    }

    /// Keeps the consumer groups going. It never ends.
    pub async fn run(&self) {
        self.groups.run(self).await;
    }

    /// A number that no process of the ledger has drawn, unless two seeds fell close together.
    pub(crate) fn serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Relaxed)
    }

    pub(crate) fn coordinates(&self, cluster: &crate::Cluster, group: &str) -> bool {
        cluster.coordinator(group).is_some_and(|node| node.number == self.settings.node)
    }
}
