//! A node together with its HTTP API, and its port for Kafka clients if it has one.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::FutureExt;
use futures::future::{OptionFuture, join};
use ledgerline_api::Application;
use ledgerline_config::Config;
use ledgerline_runtime::listener::Listener;
use ledgerline_runtime::{MemoryGauge, Node};
use ledgerline_support::folders::create_durably;
use rustix::net::sockopt::set_ipv6_v6only;
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::http;

/// How many connections may wait to be accepted, if `net.core.somaxconn` allows as many. The kernel
/// drops any more, and their clients try again only after a second. Clients open many at once
/// whenever answers are late, so the usual 128 would turn a short delay into a long one.
pub(crate) const BACKLOG: u32 = 4096;

/// A node whose HTTP API is up. It answers 503 until it runs.
pub struct Server {
    pub(crate) node: Node,
    name: String,
    kafka: Option<Listener>,
    http: TaskTracker,
    http_closing: CancellationToken,
    _http_task: AbortOnDropHandle<()>,
}

impl Server {
    /// Starts to answer on `listener` as the node that `config` calls `name`.
    pub fn new(
        application: Arc<Application>,
        config: Config,
        name: &str,
        listener: TcpListener,
    ) -> Result<Server> {
        let node = Node::new(application, config, name)?;
        remember_tokens(node.config(), &node.config().member(name)?.1.dir)?;
        let (http, http_closing) = (TaskTracker::new(), CancellationToken::new());
        let serve =
            http::serve(listener, node.gateway(), (node.config(), name), http_closing.clone())?;
        let _http_task = AbortOnDropHandle::new(http.spawn(serve));
        http.close();
        Ok(Server { node, name: name.into(), kafka: None, http, http_closing, _http_task })
    }

    /// Also serves the ledger's topics to Kafka clients on `listener`, once the node runs.
    pub fn serve_topics(&mut self, listener: TcpListener) -> Result<()> {
        let own = (self.node.config(), &*self.name);
        self.kafka = Some(Listener::start(listener, self.node.gateway(), own)?);
        Ok(())
    }

    /// Where to report the process's size, if it holds nothing but this node.
    pub fn memory(&self) -> MemoryGauge {
        self.node.memory()
    }

    /// Runs until `shutdown`, its removal from the layout, or an error that waiting does not cure.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let drain = || {
            self.http_closing.cancel();
            let kafka = OptionFuture::from(self.kafka.as_ref().map(Listener::drain));
            join(self.http.wait(), kafka).map(drop)
        };
        self.node.run(shutdown, drain).await
    }
}

/// Fails if a token file seems cut short since the process that owns `folder` last ran.
pub(crate) fn remember_tokens(config: &Config, folder: &Path) -> Result<()> {
    let Some(tokens) = &config.security.tokens else { return Ok(()) };
    let _reported_by_its_next_user = create_durably(folder);
    tokens.remember_in(folder)
}

/// A killed process keeps its ports until its memory is freed, which is slow if it was large or the
/// machine is busy.
const PORT_PATIENCE: Duration = Duration::from_secs(60);
const PORT_RETRY: Duration = Duration::from_millis(50);

/// Binds the address of a port for clients.
pub async fn listen(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').unwrap_or(("", address));
    let mistake = match port.parse::<u16>() {
        _ if address.contains('/') => {
            Some("it is a URL; write HOST:PORT, such as 127.0.0.1:7070".into())
        }
        Ok(_) if host.is_empty() => Some(format!(
            "the host is missing; write 127.0.0.1:{port}, or 0.0.0.0:{port} for every interface"
        )),
        Ok(_) => None,
        Err(_) => {
            Some("it lacks a port up to 65535; write HOST:PORT, such as 127.0.0.1:7070".into())
        }
    };
    if let Some(mistake) = mistake {
        bail!("cannot listen on {address}: {mistake}");
    }
    let is_taken = |error: &std::io::Error| error.kind() == std::io::ErrorKind::AddrInUse;
    let deadline = Instant::now() + PORT_PATIENCE;
    let mut bound = bind(address).await;
    if bound.as_ref().is_err_and(is_taken) {
        let seconds = PORT_PATIENCE.as_secs();
        tracing::warn!("{address} is in use; waiting up to {seconds} s for its process to exit");
    }
    while bound.as_ref().is_err_and(is_taken) && Instant::now() < deadline {
        sleep(PORT_RETRY).await;
        bound = bind(address).await;
    }
    bound.map_err(|error| {
        let advice = match error.kind() {
            std::io::ErrorKind::AddrInUse => "stop what uses that port, or name another address",
            std::io::ErrorKind::PermissionDenied => "name a port that this user may open",
            _ => "give a name or an IP address of this machine as the host",
        };
        anyhow::Error::new(error).context(format!("cannot listen on {address}; {advice}"))
    })
}

/// Listens on the first of the name's addresses that can be bound. `[::]` means every interface, so
/// it takes IPv4 too, and only that on a machine without IPv6.
async fn bind(address: &str) -> std::io::Result<TcpListener> {
    let mut bound = Err(std::io::ErrorKind::AddrNotAvailable.into());
    for mut address in lookup_host(address).await? {
        bound = bound.or_else(|_: std::io::Error| {
            let is_everywhere = address.ip() == Ipv6Addr::UNSPECIFIED;
            let socket =
                match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
                    Ok(socket) if is_everywhere => {
                        set_ipv6_v6only(&socket, false).map(|()| socket)?
                    }
                    Err(_) if is_everywhere => {
                        address.set_ip(Ipv4Addr::UNSPECIFIED.into());
                        TcpSocket::new_v4()?
                    }
                    socket => socket?,
                };
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        });
    }
    bound
}
