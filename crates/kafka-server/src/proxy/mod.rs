//! A proxy beside the clients, whose addresses keep serving when a node falls silent.
//!
//! Stock clients wait 20 to 60 s for a silent broker. So each node has a port here, its *home*, and
//! metadata names those ports. `probe` watches the nodes, `routes` says which one should serve a port,
//! and `session` moves a connection there, if `requests` allows that. `client` serves the client's end with
//! a node's own guards, and `ownership` keeps every `link` away from other ledgers.

mod client;
mod link;
mod ownership;
mod probe;
mod requests;
mod routes;
mod session;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_config::{Config, LONGEST_PAUSE};
use ledgerline_security::pauses::Pauses;
use ledgerline_security::resources::share_of_files;
use ledgerline_security::{Acceptor, Connector, Secret, Strangers};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::ownership::Ownership;
use self::routes::Routes;
use crate::Whereabouts;
use crate::memory::Memory;
use crate::newcomers::{Crowd, STRANGER_PATIENCE, accept, seats_for_strangers};

/// As many as the largest node takes.
const MOST_CONNECTIONS: usize = 32_768;
/// How long a stop waits for verdicts. Service managers commonly kill after 15 s or more.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Reads the configuration file as it is now.
pub type DirectionsSource = Arc<dyn Fn() -> io::Result<Directions> + Send + Sync>;

/// What a configuration file says of where its ledger is.
#[derive(Clone, Debug, Default)]
pub struct Directions {
    /// Where to ask for the nodes.
    pub seeds: Vec<String>,
    /// By what to know the ledger among those that answer.
    pub whereabouts: Whereabouts,
}

impl Directions {
    /// Those of this file.
    pub fn of(config: &Config) -> Directions {
        let seeds = config.nodes.iter().filter_map(|node| node.kafka.clone()).collect();
        Directions { seeds, whereabouts: Whereabouts::of(config) }
    }
}

/// Reads the proxy's own token as it is now.
pub type TokenSource = Arc<dyn Fn() -> io::Result<Secret> + Send + Sync>;

/// How a proxy reaches the ledger, and how clients reach it.
pub struct ProxySettings {
    /// It is asked while the proxy knows no node that answers.
    pub directions: DirectionsSource,
    /// What it may use, in the same shares as a node's port.
    pub memory_bytes: usize,
    /// The host that metadata names. Without it, each client gets the address that it connected to.
    pub host: Option<String>,
    /// For the clients' connections.
    pub acceptor: Acceptor,
    /// For those to the nodes.
    pub connector: Connector,
    /// With what it logs in to ask for metadata, if the nodes demand tokens. Clients use their own.
    pub token: Option<TokenSource>,
}

struct Proxy {
    settings: ProxySettings,
    bootstrap: SocketAddr,
    routes: watch::Sender<Routes>,
    /// By the nodes' numbers. A port outlasts its node, since clients remember it.
    ports: Mutex<BTreeMap<u16, u16>>,
    ownership: Mutex<Ownership>,
    memory: Memory,
    /// Those of all ports.
    strangers: tokio::sync::Mutex<Strangers>,
    places: Arc<Semaphore>,
    crowd: Crowd,
    pauses: Pauses,
    stopping: CancellationToken,
    clients: TaskTracker,
}

/// Serves clients at `bootstrap`, and at a further port for each node. After `shutdown` it takes no more
/// requests, and returns once the batches that it has passed on are answered.
pub async fn proxy(
    bootstrap: TcpListener,
    settings: ProxySettings,
    shutdown: impl Future<Output = ()>,
) -> io::Result<()> {
    let memory = Memory::new(settings.memory_bytes);
    let proxy = Arc::new(Proxy {
        settings,
        bootstrap: bootstrap.local_addr()?,
        routes: watch::Sender::default(),
        ports: Mutex::default(),
        ownership: Mutex::default(),
        strangers: seats_for_strangers(&memory).into(),
        memory,
        places: Arc::new(Semaphore::new(share_of_files(3).min(MOST_CONNECTIONS))),
        crowd: Crowd::new(),
        pauses: Pauses::new(LONGEST_PAUSE),
        stopping: CancellationToken::new(),
        clients: TaskTracker::new(),
    });
    proxy.open_port(bootstrap, None);
    tokio::select! {
        () = probe::find_nodes(proxy.clone()) => {}
        () = shutdown => {}
    }
    proxy.stopping.cancel();
    proxy.clients.close();
    if timeout(STOP_PATIENCE, proxy.clients.wait()).await.is_err() {
        tracing::warn!("stopping, though the ledger has yet to answer some batches");
    }
    Ok(())
}

impl Proxy {
    /// The port of the node with this number, which listens from now on.
    fn port_of(self: &Arc<Self>, node: u16) -> io::Result<u16> {
        let mut ports = self.ports.lock();
        if let Some(&port) = ports.get(&node) {
            return Ok(port);
        }
        let bind = |port| {
            let socket = std::net::TcpListener::bind((self.bootstrap.ip(), port))?;
            socket.set_nonblocking(true).and_then(|()| TcpListener::from_std(socket))
        };
        let usual = self.bootstrap.port().saturating_add(node).saturating_add(1);
        let listener = bind(usual).or_else(|error| {
            tracing::warn!(
                "cannot listen at port {usual} ({error}), so node number {node} gets another, which \
                 will change when this proxy restarts"
            );
            bind(0)
        })?;
        let port = listener.local_addr()?.port();
        ports.insert(node, port);
        self.open_port(listener, Some(node));
        Ok(port)
    }

    fn open_port(self: &Arc<Self>, listener: TcpListener, home: Option<u16>) {
        let serving = self.clone().serve_port(listener, home);
        self.clients.spawn(self.stopping.clone().run_until_cancelled_owned(serving));
    }

    async fn serve_port(self: Arc<Self>, listener: TcpListener, home: Option<u16>) {
        let mut pauses = self.pauses.count();
        loop {
            let (socket, from) = accept(&listener, &self.pauses, &mut pauses).await;
            let greeting = client::greet(self.clone(), (socket, from), home, pauses);
            let greeting = timeout(STRANGER_PATIENCE, greeting);
            let greeting = self.stopping.clone().run_until_cancelled_owned(greeting);
            let start = || self.clients.spawn(greeting).abort_handle();
            self.strangers.lock().await.seat(from.ip(), start).await;
        }
    }
}
