//! A proxy beside the clients, whose addresses keep serving when a node falls silent.
//!
//! Stock clients wait 20 to 60 s for a silent broker. So each node has a port here, its *home*, and
//! metadata names those ports. `probe` watches the nodes, `routes` says which one should serve a port,
//! and `session` moves a connection there, if `requests` allows that.

mod link;
mod probe;
mod requests;
mod routes;
mod session;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_config::LONGEST_PAUSE;
use ledgerline_security::pauses::Pauses;
use ledgerline_security::resources::share_of_files;
use ledgerline_security::{Acceptor, Connector, Secret};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use self::routes::Routes;
use crate::listener::accept;

const CROWDED_PAUSE: Duration = Duration::from_millis(100);

/// Reads the proxy's own token as it is now.
pub type TokenSource = Arc<dyn Fn() -> io::Result<Secret> + Send + Sync>;

/// How a proxy reaches the ledger, and how clients reach it.
pub struct ProxySettings {
    /// Where to ask for the nodes, while it knows none that answers.
    pub seeds: Vec<String>,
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
    places: Arc<Semaphore>,
    pauses: Pauses,
}

/// Serves clients at `bootstrap`, and at a further port for each node. It returns only with an error.
pub async fn proxy(bootstrap: TcpListener, settings: ProxySettings) -> io::Result<()> {
    let proxy = Arc::new(Proxy {
        settings,
        bootstrap: bootstrap.local_addr()?,
        routes: watch::Sender::default(),
        ports: Mutex::default(),
        places: Arc::new(Semaphore::new(share_of_files(3))),
        pauses: Pauses::new(LONGEST_PAUSE),
    });
    tokio::join!(proxy.clone().serve_port(bootstrap, None), probe::find_nodes(proxy));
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
        tokio::spawn(self.clone().serve_port(listener, Some(node)));
        Ok(port)
    }

    async fn serve_port(self: Arc<Self>, listener: TcpListener, home: Option<u16>) {
        let mut pauses = self.pauses.count();
        loop {
            let (socket, from) = accept(&listener, &self.pauses, &mut pauses).await;
            let Ok(place) = self.places.clone().try_acquire_owned() else {
                tracing::warn!(%from, "refusing a client; raise this proxy's limit on open files");
                sleep(CROWDED_PAUSE).await;
                continue;
            };
            let proxy = self.clone();
            tokio::spawn(async move {
                if let Err(error) = session::serve(proxy, socket, home, pauses).await {
                    tracing::debug!(%from, "a Kafka client's connection has ended: {error}");
                }
                drop(place);
            });
        }
    }
}
