//! A node's port for Kafka clients, if the ledger serves its own topics.
//!
//! The protocol is in `ledgerline_kafka_server`. This connects it to the node: `ledger` answers its
//! calls, `presence` decides which nodes are up, and `view` turns that into metadata. It has threads
//! of its own, so that checking clients' batches never delays the mesh or the order log.

pub(crate) mod idempotence;
mod ledger;
mod presence;
mod view;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_config::Config;
use ledgerline_config::security::Tokens;
use ledgerline_kafka_server::{Broker, Gatekeeper, Openness, Settings, TokioClock, Usage, serve};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use utoipa::ToSchema;

use self::ledger::NodeLedger;
use self::view::View;
use crate::gateway::Gateway;

const CORES_PER_THREAD: usize = 2;
const MOST_THREADS: usize = 8;
const DRAIN_POLL: Duration = Duration::from_millis(5);

/// How busy a node's Kafka port is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListenerReport {
    /// Whether it takes clients. It does not while the node restores, lags or is cut off.
    pub is_open: bool,
    /// The clients' connections.
    pub connections: u64,
    /// The memory of produce requests that wait for their answers.
    pub produce_bytes: u64,
    /// Once they take this much, producers are held back.
    pub most_produce_bytes: u64,
    /// The consumer groups that it coordinates.
    pub groups: u64,
}

impl From<Usage> for ListenerReport {
    fn from(usage: Usage) -> ListenerReport {
        let Usage { is_open, connections, produce_bytes, most_produce_bytes, groups } = usage;
        ListenerReport { is_open, connections, produce_bytes, most_produce_bytes, groups }
    }
}

/// Serves Kafka clients until it is dropped.
pub struct Listener {
    broker: Arc<Broker>,
    stopping: CancellationToken,
    threads: Option<Runtime>,
    _view: AbortOnDropHandle<()>,
}

impl Listener {
    /// Serves on `socket` as the node `name`, whenever that is fit to. Fails if the socket lacks
    /// protections that it needs.
    pub fn start(
        socket: TcpListener,
        gateway: Arc<Gateway>,
        (config, name): (&Config, &str),
    ) -> Result<Listener> {
        let security = &config.security;
        security.check_client_port("the Kafka port", socket.local_addr()?)?;
        let acceptor = security.client_acceptor()?;
        let keys = security.tokens.as_ref().map(Tokens::renewed).transpose()?;
        let settings = Settings {
            tokens: keys
                .map(|it| Arc::new(move |token: &[u8]| it.grant_of(token).cloned()) as Gatekeeper),
            memory_bytes: config.listener_memory_bytes(),
            is_alone: config.nodes.len() == 1,
            has_tls: security.http.is_some(),
            ..Settings::new(rand::random())
        };
        let ledger = Arc::new(NodeLedger::new(gateway.clone()));
        let broker = Broker::new(ledger.clone(), Arc::new(TokioClock::default()), settings);
        broker.set_openness(Openness::Closed);
        let _ = gateway.broker.set(Arc::downgrade(&broker));

        let threads = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(config.cores().div_ceil(CORES_PER_THREAD).min(MOST_THREADS))
            .thread_name("listener")
            .enable_all()
            .build()
            .context("could not start the threads for Kafka clients")?;
        let (stopping, handle) = (CancellationToken::new(), threads.handle().clone());
        let (config, name) = (config.clone(), name.into());
        let view = View {
            config,
            name,
            gateway,
            ledger,
            broker: broker.clone(),
            stopping: stopping.clone(),
        };
        // Beats share the mesh's threads, so busy clients do not make the node seem dead.
        let _view = AbortOnDropHandle::new(ledgerline_support::wire(0).spawn(view.keep()));
        let listener = Listener { broker: broker.clone(), stopping, threads: Some(threads), _view };
        let _entered = handle.enter();
        let socket = TcpListener::from_std(socket.into_std()?)?;
        handle.spawn(serve(socket, acceptor, broker, CancellationToken::new()));
        Ok(listener)
    }

    /// Has the peers stop naming this node, and returns once its clients have been sent to them.
    pub async fn drain(&self) {
        self.stopping.cancel();
        while matches!(
            self.broker.usage(),
            Usage { is_open: true, .. } | Usage { connections: 1.., .. }
        ) {
            sleep(DRAIN_POLL).await;
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.threads.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
