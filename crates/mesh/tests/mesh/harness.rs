//! Meshes on loopback, and a relay that can go silent or damage what passes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Input, MeshCommand};
use ledgerline_mesh::{Limits, Mesh, MeshReport, answer_probes, probe};
use ledgerline_protocol::{Epoch, Layout, Message, Name, NodeId, Payload, ShardId, Step};
use ledgerline_security::TlsFiles;
use ledgerline_support::{Bulletins, Inputs};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;

const PATIENCE: Duration = Duration::from_secs(60);

pub fn id(shard: u16) -> NodeId {
    NodeId { shard: ShardId(shard), replica: 0 }
}

pub fn name(epoch: u64) -> Name {
    Name { epoch: Epoch(epoch), slice: 0, step: Step::Loan, from: 0, to: 1 }
}

pub fn payload(epoch: u64, bytes: usize) -> Payload {
    let body: Vec<u8> = (0..bytes as u64).map(|index| ((index + epoch) % 251) as u8).collect();
    Payload::new(name(epoch), body)
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// What the next node is started with. A test changes a field to set one node up differently.
pub struct Site {
    pub addresses: Vec<SocketAddr>,
    pub identity: Identity,
    pub limits: Limits,
    pub tls: Option<TlsFiles>,
    /// Bound and never listening: they hold the ports against other tests while nodes are down.
    reservations: Vec<TcpSocket>,
    runtime: Runtime,
}

impl Site {
    pub fn new(shards: u16) -> Site {
        let layout = Layout { shards, ..Layout::default() };
        let identity = Identity {
            ledger: 7,
            application: "test".into(),
            fingerprint: 11,
            layout,
            kafka: None,
            configuration: Default::default(),
        };
        let mut site = Site {
            addresses: Vec::new(),
            identity,
            // No test but the one about silence may lose a connection to a busy machine.
            limits: Limits { heartbeat_interval: PATIENCE, ..Limits::for_memory(1 << 30) },
            tls: None,
            reservations: Vec::new(),
            runtime: Runtime::new().unwrap(),
        };
        site.addresses = (0..shards).map(|_| site.free_address()).collect();
        site
    }

    pub fn free_address(&mut self) -> SocketAddr {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        self.reservations.push(socket);
        address
    }

    pub fn start(&self, shard: u16) -> Node {
        self.try_start(shard).unwrap()
    }

    fn config(&self) -> Config {
        let mut text = "[checkpoints]\nurl = 'unused'\n".to_owned();
        for (shard, address) in self.addresses.iter().enumerate() {
            let port = address.port();
            text += &format!("[[nodes]]\nname = 'n{shard}'\nshard = {shard}\ndir = '.'\n");
            text += &format!("http = 'unused:1'\nmesh = 'localhost:{port}'\n");
        }
        let mut config: Config = toml::from_str(&text).unwrap();
        config.security.mesh.clone_from(&self.tls);
        config
    }

    /// Has a node without a mesh answer probes, for as long as the site lasts.
    pub fn stand_by(&self, shard: u16) {
        let _runtime = self.runtime.enter();
        self.runtime.spawn(answer_probes(&self.config(), &self.identity, id(shard)).unwrap());
    }

    /// Why the first node cannot reach the second, if it cannot.
    pub fn probe(&self, from: u16, to: u16) -> Option<String> {
        let probed = self.runtime.block_on(probe(&self.config(), &self.identity, id(from), id(to)));
        probed.err().map(|error| format!("{error:#}"))
    }

    pub fn try_start(&self, shard: u16) -> anyhow::Result<Node> {
        let config = self.config();
        let (dir, (sender, inputs)) = (TempDir::new().unwrap(), Inputs::new());
        let _runtime = self.runtime.enter();
        let (limits, kept) = (self.limits.clone(), dir.path().join("kept"));
        let mesh = Mesh::start_with(
            limits,
            &config,
            (&self.identity, 0, Default::default()),
            Bulletins::new(id(shard)),
            &kept,
            sender,
        )?;
        Ok(Node { mesh, inputs, dir })
    }

    /// Nodes 0 and 1, with the first able to send to the second.
    pub fn pair(&self) -> (Node, Node) {
        let pair = (self.start(0), self.start(1));
        pair.0.wait_to_reach(1);
        pair
    }

    /// Makes nodes that start from now on dial this shard through a relay.
    pub fn relay_to(&mut self, shard: usize) -> Arc<Relay> {
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let target = std::mem::replace(&mut self.addresses[shard], listener.local_addr().unwrap());
        let relay = Arc::new(Relay::default());
        relay.damage_byte.store(u64::MAX, Ordering::SeqCst);
        self.runtime.spawn(relay.clone().serve(listener, target));
        relay
    }
}

pub struct Node {
    pub mesh: Mesh,
    pub inputs: Receiver<anyhow::Result<Input>>,
    pub dir: TempDir,
}

impl Node {
    pub fn send(&self, shard: u16, message: Message) {
        self.mesh.handle(MeshCommand::Send(id(shard), message));
    }

    pub fn next_input(&self) -> anyhow::Result<Input> {
        self.inputs.recv_timeout(PATIENCE).expect("no input came")
    }

    pub fn next_message(&self) -> (NodeId, Message) {
        loop {
            if let Input::Peer(peer, _, message) = self.next_input().unwrap() {
                return (peer, message);
            }
        }
    }

    pub fn wait_for_connection(&self, shard: u16) {
        while !matches!(self.next_input().unwrap(), Input::Connected(peer) if peer == id(shard)) {}
    }

    pub fn problem_with(&self, shard: u16) -> Option<String> {
        let mut unreachable = self.mesh.report().unreachable.into_iter();
        unreachable.find(|(peer, _)| *peer == id(shard)).map(|(_, problem)| problem)
    }

    pub fn wait_to_reach(&self, shard: u16) {
        eventually("the peer is reachable", || self.problem_with(shard).is_none());
    }

    pub fn wait_for_report(&self, what: &str, holds: impl Fn(MeshReport) -> bool) {
        eventually(what, || holds(self.mesh.report()));
    }
}

#[derive(Default)]
pub struct Relay {
    /// How many connections it has taken.
    pub connections: AtomicU64,
    /// Connections with a lower number pass nothing on, not even their end.
    pub silence_below: AtomicU64,
    /// Flips a bit this many bytes further on in what diallers send.
    pub damage_byte: AtomicU64,
    /// How many connections either end has closed.
    pub closed: AtomicU64,
}

impl Relay {
    async fn serve(self: Arc<Self>, listener: TcpListener, target: SocketAddr) {
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(target).await else { continue };
            let number = self.connections.fetch_add(1, Ordering::SeqCst);
            let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
            tokio::spawn(self.clone().pass(number, near_in, far_out, true));
            tokio::spawn(self.clone().pass(number, far_in, near_out, false));
        }
    }

    async fn pass(
        self: Arc<Self>,
        number: u64,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        damages: bool,
    ) {
        let is_silent = || number < self.silence_below.load(Ordering::SeqCst);
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            for byte in buffer[..length].iter_mut().filter(|_| damages) {
                *byte ^= u8::from(self.damage_byte.fetch_sub(1, Ordering::SeqCst) == 0);
            }
            if !is_silent() && to.write_all(&buffer[..length]).await.is_err() {
                break;
            }
        }
        self.closed.fetch_add(1, Ordering::SeqCst);
        if is_silent() {
            std::future::pending::<()>().await;
        }
    }
}
