//! Three listeners over a ledger in memory, which commits by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_kafka_server::{Broker, Settings, TokioClock, serve};
use ledgerline_local::Ports;
use ledgerline_security::Acceptor;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use crate::memory_ledger::{MemoryLedger, NODES};
use crate::port::{connect, exchange};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(180);
const EPOCH: Duration = Duration::from_millis(40);

pub struct Stage {
    pub ledger: Arc<MemoryLedger>,
    /// Whether the ledger has stopped committing.
    pub is_stalled: Arc<AtomicBool>,
    pub brokers: Vec<Arc<Broker>>,
    closings: Vec<CancellationToken>,
    _runtime: Runtime,
    /// Held to the end, so that a stopped node's port goes to no other test.
    ports: Ports,
}

impl Stage {
    pub fn start() -> Stage {
        Stage::with(Acceptor::default(), |_| {})
    }

    pub fn with(acceptor: Acceptor, edit: impl Fn(&mut Settings)) -> Stage {
        let ports = Ports::reserve(NODES).unwrap();
        let ledger = MemoryLedger::new([0, 1, 2].map(|node| ports.port(node)));
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().unwrap();
        let start_node = |node| {
            let listener = runtime.block_on(TcpListener::bind(("127.0.0.1", ports.port(node))));
            let (mut settings, closing) =
                (Settings::new(u64::from(node) << 32), CancellationToken::new());
            edit(&mut settings);
            let broker = Broker::new(ledger.node(node), Arc::new(TokioClock::default()), settings);
            runtime.spawn(serve(
                listener.unwrap(),
                acceptor.clone(),
                broker.clone(),
                closing.clone(),
            ));
            (broker, closing)
        };
        let ((brokers, closings), committing) =
            ((0..NODES).map(start_node).unzip(), ledger.clone());
        let is_stalled = Arc::<AtomicBool>::default();
        let stalls = is_stalled.clone();
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(EPOCH).await;
                if !stalls.load(Relaxed) {
                    committing.commit();
                }
            }
        });
        Stage { ledger, is_stalled, brokers, closings, _runtime: runtime, ports }
    }

    /// The first node that is up.
    pub fn address(&self) -> String {
        let node = self.closings.iter().position(|closing| !closing.is_cancelled()).unwrap();
        format!("127.0.0.1:{}", self.ports.port(node as u16))
    }

    pub fn coordinator(&self, group: &str) -> usize {
        let request = [b"\0\x0a\0\0\0\0\0\x01\0\0\0", &[group.len() as u8][..], group.as_bytes()];
        let response = exchange(&connect(self), &request.concat()).unwrap();
        usize::from(response[9] / 10)
    }

    /// Drops its connections, with their unanswered requests.
    pub fn stop(&self, node: usize) {
        self.ledger.edit_cluster(|cluster| cluster.nodes[node].is_up = false);
        self.closings[node].cancel();
    }
}

#[track_caller]
pub fn wait_until(what: &str, is_so: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, is_so);
}
