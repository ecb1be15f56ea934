//! Connections to log servers, by name. Each carries many requests at once, in order.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_release::Format;
use ledgerline_security::{Connector, Socket, split};
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::handshake::Welcome;
use super::{Request, Response, frame, handshake};
use crate::{Lane, Member};

const MAX_ADDRESSES: usize = 4;

/// Why a request has no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// The connection failed.
    #[error("{0}")]
    Unreachable(String),
    /// The handshake showed that one of the two ends is set up wrongly.
    #[error("{0}")]
    Misconfigured(String),
    /// The server said no.
    #[error("{0}")]
    Refused(String),
}

impl Failure {
    pub fn unreachable(server: &Member, error: &io::Error) -> Failure {
        let Member { name, address } = server;
        let hint = match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => {
                "; if it is running, check that both machines have the same [security.mesh]"
            }
            _ => "",
        };
        Failure::Unreachable(format!("cannot reach log server {name} at {address}: {error}{hint}"))
    }

    pub fn unexpected() -> Failure {
        Failure::Refused("a log server gave an answer that does not fit the request".to_owned())
    }
}

/// Which of the connections to a server. Small messages never queue behind records.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Channel {
    Heartbeats,
    Control,
    Status,
    Records(Lane),
}

/// The servers that this process has heard of. Dropping it closes their connections.
pub(crate) struct Peers {
    ledger: u64,
    connector: Connector,
    /// These are dialled at their configured addresses, whatever the groups say.
    configured: Mutex<Vec<Member>>,
    /// Another server may have moved, so it has a few addresses. The first is tried next.
    addresses: Arc<Mutex<BTreeMap<String, Vec<String>>>>,
    links: Mutex<HashMap<(String, Channel), Link>>,
}

impl Peers {
    pub fn new(ledger: u64, connector: Connector, servers: &[Member]) -> Peers {
        let (configured, addresses, links) = Default::default();
        let peers = Peers { ledger, connector, configured, addresses, links };
        peers.configure(servers);
        peers
    }

    pub fn configured(&self) -> Vec<Member> {
        self.configured.lock().clone()
    }

    /// Replaces the configured servers, and hangs up on those that have moved.
    pub fn configure(&self, servers: &[Member]) {
        *self.configured.lock() = servers.to_vec();
        for Member { name, address } in servers {
            let before = self.addresses.lock().insert(name.clone(), vec![address.clone()]);
            if before.is_some_and(|known| known[0] != *address) {
                self.disconnect(name);
            }
        }
    }

    pub fn learn(&self, server: &Member) {
        if self.configured.lock().iter().any(|configured| configured.name == server.name) {
            return;
        }
        let mut addresses = self.addresses.lock();
        let known = addresses.entry(server.name.clone()).or_default();
        if !known.contains(&server.address) {
            known.truncate(MAX_ADDRESSES - 1);
            known.push(server.address.clone());
        }
    }

    /// Every server, at the address that will be tried next.
    pub fn all(&self) -> Vec<Member> {
        let addresses = self.addresses.lock();
        let member = |(name, known): (&String, &Vec<String>)| Member {
            name: name.clone(),
            address: known[0].clone(),
        };
        addresses.iter().map(member).collect()
    }

    pub fn member(&self, name: &str) -> Member {
        let address = self.addresses.lock().get(name).map(|known| known[0].clone());
        Member { name: name.to_owned(), address: address.unwrap_or_default() }
    }

    /// Opens a connection that the caller keeps to itself.
    pub fn dial(
        &self,
        server: Member,
        purpose: u8,
    ) -> impl Future<Output = Result<(Socket, Welcome), Failure>> + use<> {
        let (connector, ledger) = (self.connector.clone(), self.ledger);
        let addresses = self.addresses.clone();
        async move {
            let dialled = handshake::dial(&connector, ledger, &server, purpose).await;
            if dialled.is_err()
                && let Some(known) = addresses.lock().get_mut(&server.name)
                && known[0] == server.address
            {
                known.rotate_left(1);
            }
            dialled
        }
    }

    /// The open connection, or a new one that runs on the caller's runtime.
    pub fn link(&self, name: &str, channel: Channel) -> Link {
        let (mut links, key) = (self.links.lock(), (name.to_owned(), channel));
        if let Some(link) = links.get(&key).filter(|link| !link.0.closed.is_cancelled()) {
            return link.clone();
        }
        let purpose = match channel {
            Channel::Heartbeats => handshake::FOR_HEARTBEATS,
            _ => handshake::FOR_REQUESTS,
        };
        let server = self.member(name);
        let link = Link::open(server.clone(), channel, self.dial(server, purpose));
        links.insert(key, link.clone());
        link
    }

    /// Sends a small request.
    pub fn call(
        &self,
        name: &str,
        request: Request,
        limit: Duration,
    ) -> impl Future<Output = Result<Response, Failure>> + use<> {
        self.link(name, Channel::Control).call(request, limit)
    }

    /// Closes every connection to a silent server. After a split, TCP would take long to retry.
    pub fn disconnect(&self, name: &str) {
        self.links.lock().extract_if(|(to, _), _| to == name).for_each(|(_, link)| link.close());
    }
}

impl Drop for Peers {
    fn drop(&mut self) {
        self.links.get_mut().values().for_each(Link::close);
    }
}

/// One connection. Its queue is bounded by its callers: each limits its requests in flight, and a
/// request that is not answered in time closes the connection.
#[derive(Clone)]
pub(crate) struct Link(Arc<Connection>);

struct Connection {
    server: Member,
    channel: Channel,
    queue: mpsc::UnboundedSender<(u64, Request)>,
    calls: Mutex<Calls>,
    closed: CancellationToken,
}

#[derive(Default)]
struct Calls {
    next: u64,
    waiting: HashMap<u64, oneshot::Sender<Response>>,
    answered_at: Option<Instant>,
    has_timed_out: bool,
    failure: Option<Failure>,
}

impl Link {
    fn open(
        server: Member,
        channel: Channel,
        dial: impl Future<Output = Result<(Socket, Welcome), Failure>> + Send + 'static,
    ) -> Link {
        let (queue, requests) = mpsc::unbounded_channel();
        let (calls, closed) = (Mutex::default(), CancellationToken::new());
        let link = Link(Arc::new(Connection { server, channel, queue, calls, closed }));
        let running = link.clone();
        tokio::spawn(async move {
            let run = async {
                match dial.await {
                    Ok((socket, Welcome { format, .. })) => {
                        running.fail_with(&running.carry(socket, format, requests).await)
                    }
                    Err(failure) => running.fail(failure),
                }
            };
            running.0.closed.run_until_cancelled(run).await
        });
        link
    }

    async fn carry(
        &self,
        socket: Socket,
        format: Format,
        mut requests: mpsc::UnboundedReceiver<(u64, Request)>,
    ) -> io::Error {
        let (reader, mut writer) = split(socket);
        let mut reader = BufReader::new(reader);
        let receive = async {
            loop {
                let (number, response): (u64, Response) = frame::read(&mut reader, format).await?;
                let mut calls = self.0.calls.lock();
                calls.answered_at = Some(Instant::now());
                if let Some(caller) = calls.waiting.remove(&number) {
                    _ = caller.send(response);
                }
            }
        };
        let ended: io::Result<()> = tokio::select! {
            ended = receive => ended,
            ended = frame::write_queue(&mut writer, format, &mut requests, |request| request) => ended,
        };
        ended.err().unwrap_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }

    /// Queues the request at once, so requests leave in the order of the calls.
    ///
    /// Records wait behind one another, so their time runs from the connection's last answer.
    /// Otherwise a slow connection would be closed, and all that it carries sent again.
    pub fn call(
        &self,
        request: Request,
        limit: Duration,
    ) -> impl Future<Output = Result<Response, Failure>> + use<> {
        let (caller, mut answer) = oneshot::channel();
        let (link, mut deadline) = (self.clone(), Instant::now() + limit);
        let mut calls = self.0.calls.lock();
        if calls.failure.is_none() {
            calls.next += 1;
            let number = calls.next;
            calls.waiting.insert(number, caller);
            _ = self.0.queue.send((number, request));
        }
        async move {
            loop {
                match timeout_at(deadline, &mut answer).await {
                    Ok(Ok(Response::Refused(why))) => return Err(Failure::Refused(why)),
                    Ok(Ok(response)) => return Ok(response),
                    Ok(Err(_closed)) => break,
                    Err(_elapsed) => {}
                }
                let mut calls = link.0.calls.lock();
                let is_pipelined = matches!(link.0.channel, Channel::Records(_));
                match calls.answered_at.filter(|&at| is_pipelined && at + limit > deadline) {
                    Some(at) => deadline = at + limit,
                    None => {
                        calls.has_timed_out = true;
                        break;
                    }
                }
            }
            Err(link.fail_with(&io::ErrorKind::TimedOut.into()))
        }
    }

    /// Whether it was closed because an answer took too long.
    pub fn has_timed_out(&self) -> bool {
        self.0.calls.lock().has_timed_out
    }

    pub fn close(&self) {
        self.fail_with(&io::ErrorKind::ConnectionAborted.into());
    }

    fn fail_with(&self, error: &io::Error) -> Failure {
        self.fail(Failure::unreachable(&self.0.server, error))
    }

    /// Fails every call, and gives the first failure.
    fn fail(&self, failure: Failure) -> Failure {
        self.0.closed.cancel();
        let mut calls = self.0.calls.lock();
        calls.waiting.clear();
        calls.failure.get_or_insert(failure).clone()
    }
}
