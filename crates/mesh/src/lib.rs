//! The mesh: TCP between all nodes, and the payloads that a node keeps for its peers.
//!
//! Each node dials every other and sends only on the connections that it dialled. So there is no
//! race to settle when two nodes dial at once, and a second process under one name takes no
//! connection from the first.
//!
//! The engine asks again for whatever it misses. That lets the mesh drop a message whenever the
//! alternative is to wait or to grow, and [`Mesh::handle`] never blocks.
//!
//! With `[security.mesh]`, mutual TLS comes before the first byte of the mesh's own: both ends need
//! a certificate from the ledger's authority, and the listener's must name the host that was
//! dialled.

mod frame;
mod handshake;
mod inbound;
mod intake;
mod kept;
mod link;
mod losses;
#[cfg(test)]
mod pins;
mod probe;
mod pulse;
mod spill;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_engine::MeshCommand;
use ledgerline_protocol::{LaneId, Message, NodeId, Pedigree};
use ledgerline_security::{Acceptor, Connector};
use ledgerline_support::{Bulletins, Inputs, MOST_WIRES, wire};
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;

use self::handshake::Credentials;
use self::inbound::Listener;
pub use self::inbound::bind;
use self::intake::Intake;
use self::kept::Kept;
use self::link::Link;
pub use self::probe::{answer_probes, probe};

/// The fewer threads there are, the more messages each handles when it wakes.
const CORES_PER_WIRE: usize = 4;

/// The mesh's bounds in memory and time.
#[derive(Clone, Debug)]
pub struct Limits {
    /// What may wait to be sent to one peer. The message that crosses the bound still goes.
    pub queue_bytes: usize,
    /// What may wait for the engine's thread before the mesh stops reading its sockets.
    pub intake_bytes: usize,
    /// Kept payloads beyond this go to disk.
    pub kept_memory_bytes: u64,
    /// How long a payload outlives its retirement, so that a node that is nearly caught up can
    /// finish.
    pub retire_after: Duration,
    /// The time between signs of life. A connection that misses three in a row is closed.
    pub heartbeat_interval: Duration,
}

impl Limits {
    /// The bounds for a node that may use this much memory in all.
    pub fn for_memory(memory_bytes: u64) -> Limits {
        let share = (memory_bytes / 16).min(64 << 20) as usize;
        // With little memory, the disk is a better place for what is seldom asked for.
        let kept_parts = if memory_bytes < 4 << 30 { 16 } else { 8 };
        Limits {
            queue_bytes: share,
            intake_bytes: share,
            kept_memory_bytes: memory_bytes / kept_parts,
            // Longer than a checkpoint interval, which is how far behind a restored node may start.
            retire_after: Duration::from_secs(12),
            heartbeat_interval: Duration::from_secs(1),
        }
    }
}

/// The mesh's state at one moment, for `status` and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct MeshReport {
    /// The peers that this node cannot send to, each with the reason and its cure.
    pub unreachable: Vec<(NodeId, String)>,
    /// What waits to be sent, over all peers.
    pub queued_bytes: u64,
    /// Messages dropped because a peer was down or slow.
    pub dropped_messages: u64,
    /// Kept payloads in memory.
    pub kept_bytes: u64,
    /// Kept payloads on disk.
    pub spilled_bytes: u64,
}

/// One node's end of the mesh. Dropping it frees the port at once and ends all its work.
pub struct Mesh {
    shared: Arc<Shared>,
    kept: Kept,
    listener: Arc<Listener>,
    _tasks: JoinSet<()>,
}

/// What all of the mesh's tasks use.
struct Shared {
    credentials: Credentials,
    connector: Connector,
    acceptor: Acceptor,
    limits: Limits,
    links: BTreeMap<NodeId, Link>,
    intake: Intake,
    bulletins: Bulletins,
    inputs: Inputs,
}

impl Mesh {
    /// Listens at the address of the node that owns `bulletins`, and starts to dial its peers. It
    /// needs a tokio runtime. Kept payloads spill into `dir`, which is made when it is first
    /// needed. Peers must have the same identity, and know of as many cases of poison events.
    /// They get each message with the pedigree.
    pub fn start(
        config: &Config,
        identity: (&Identity, usize, Pedigree),
        bulletins: Bulletins,
        dir: &Path,
        inputs: Inputs,
    ) -> anyhow::Result<Mesh> {
        let mut limits = Limits::for_memory(config.memory_bytes());
        if let Some(scaled_down) = config.tuning.scaled_down {
            limits.kept_memory_bytes = scaled_down.kept_bytes;
        }
        Mesh::start_with(limits, config, identity, bulletins, dir, inputs)
    }

    /// Like [`Mesh::start`], with other bounds.
    pub fn start_with(
        limits: Limits,
        config: &Config,
        identity: (&Identity, usize, Pedigree),
        bulletins: Bulletins,
        dir: &Path,
        inputs: Inputs,
    ) -> anyhow::Result<Mesh> {
        let (node, mut addresses) = (bulletins.own, mesh_addresses(config)?);
        let own = addresses.remove(&node).with_context(|| format!("{node} is not configured"))?;
        let (connector, acceptor) = protections(config, &own)?;
        let listener = Arc::new(Listener::bind(&own)?);
        let link = |(peer, address)| (peer, Link::new(peer, address, limits.queue_bytes));
        let shared = Arc::new(Shared {
            credentials: Credentials::new(identity, node),
            connector,
            acceptor,
            links: addresses.into_iter().map(link).collect(),
            intake: Intake::new(inputs.clone(), limits.intake_bytes),
            bulletins,
            limits,
            inputs,
        });
        let kept = Kept::start(shared.clone(), dir)?;
        let mut tasks = JoinSet::new();
        // A step's messages leave together, and so do those that arrive, but not both at once.
        let wires = config.cores().div_ceil(CORES_PER_WIRE).min(MOST_WIRES);
        let (readers, writers) = (0..wires.div_ceil(2), wires / 2..wires);
        tasks.spawn(listener.clone().serve(shared.clone(), readers));
        for outgoing in [shared.bulletins.outgoing(), shared.bulletins.outgoing_beats()] {
            tasks.spawn_on(shared.clone().carry_bulletins(outgoing), wire(0));
        }
        let records = shared.bulletins.own_records.subscribe();
        tasks.spawn_on(shared.clone().carry_records(records), wire(0));
        for (&peer, thread) in shared.links.keys().zip(writers.cycle().map(wire)) {
            let shared = shared.clone();
            tasks.spawn_on(async move { shared.links[&peer].run(&shared).await }, thread);
        }
        Ok(Mesh { shared, kept, listener, _tasks: tasks })
    }

    /// Does what the engine asks, without waiting for any socket or disk.
    pub fn handle(&self, command: MeshCommand) {
        self.handle_all([command]);
    }

    /// Likewise for several commands. The messages for one peer share a packet.
    pub fn handle_all(&self, commands: impl IntoIterator<Item = MeshCommand>) {
        let links = Vec::from_iter(commands.into_iter().filter_map(|it| self.carry_out(it)));
        links.into_iter().for_each(Link::wake);
    }

    /// Gives the link that has to be woken, if any.
    fn carry_out(&self, command: MeshCommand) -> Option<&Link> {
        match command {
            MeshCommand::Send(peer, message) => return self.shared.queue(peer, &message),
            MeshCommand::Keep(payload) => self.kept.keep(payload),
            MeshCommand::Resend(peer, names) => self.kept.resend(peer, names),
            MeshCommand::Retire(epoch) => self.kept.retire(epoch),
        }
        None
    }

    /// Whether the engine may go on, which it may not while the disk is far behind the payloads
    /// that it keeps. This blocks for up to `patience`.
    pub fn has_room_within(&self, patience: Duration) -> bool {
        self.kept.has_room_within(patience)
    }

    /// Whether kept payloads are past their share of the memory because the disk refuses them.
    pub fn is_disk_failing(&self) -> bool {
        self.kept.is_disk_failing()
    }

    /// Describes the mesh's state.
    pub fn report(&self) -> MeshReport {
        let mut report = MeshReport::default();
        self.shared.links.values().for_each(|link| link.describe(&mut report));
        self.kept.describe(&mut report);
        report
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.listener.close();
    }
}

impl Shared {
    async fn carry_bulletins(self: Arc<Self>, mut outgoing: watch::Receiver<Bytes>) {
        while outgoing.changed().await.is_ok() {
            let message = Message::Bulletin(outgoing.borrow_and_update().clone());
            self.links.keys().for_each(|&peer| self.send(peer, &message));
        }
    }

    async fn carry_records(self: Arc<Self>, mut records: broadcast::Receiver<(LaneId, Bytes)>) {
        loop {
            let Ok((lane, record)) = records.recv().await else { continue };
            let message = Message::Record(lane, record);
            let siblings = self.links.keys().filter(|peer| peer.shard == self.bulletins.own.shard);
            siblings.for_each(|&sibling| self.send(sibling, &message));
        }
    }

    fn send(&self, peer: NodeId, message: &Message) {
        self.queue(peer, message).into_iter().for_each(Link::wake);
    }

    /// Gives the link, if it has to be woken.
    fn queue(&self, peer: NodeId, message: &Message) -> Option<&Link> {
        let link = self.links.get(&peer)?;
        let fail = |error: anyhow::Error| {
            self.inputs.fail(error.context(format!("cannot send to {peer}")))
        };
        link.queue(message).map_err(fail).ok()?.then_some(link)
    }
}

/// The TLS of the node at `address`. Fails if its files are unusable, or it needs TLS and has none.
pub fn protections(config: &Config, address: &str) -> anyhow::Result<(Connector, Acceptor)> {
    check_exposure(config, address)?;
    let Some(files) = &config.security.mesh else { return Ok(Default::default()) };
    let acceptor = files.mutual_acceptor().context("in [security.mesh]")?;
    Ok((files.mutual_connector().context("in [security.mesh]")?, acceptor))
}

/// Fails if a process would listen for its peers beyond loopback, unprotected.
pub fn check_exposure(config: &Config, address: &str) -> anyhow::Result<()> {
    config.security.check_mesh(address, Listener::stays_on_loopback(address))
}

fn mesh_addresses(config: &Config) -> anyhow::Result<BTreeMap<NodeId, String>> {
    let addresses = config.members().map(|(id, node)| {
        let missing = || format!("node `{}` has no `mesh` address; give it one", node.name);
        Ok((id, node.mesh.clone().with_context(missing)?))
    });
    addresses.collect()
}
