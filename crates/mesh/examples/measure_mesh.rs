//! Measures the mesh on loopback: `measure_mesh NODES MESSAGE_BYTES FIRST_PORT`.
//!
//! A hundred times a second, node 0 sends two messages to every other node and waits for their
//! echoes, as the hub does with its owners. Each node has a runtime and an engine's thread.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::Receiver;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Input, MeshCommand};
use ledgerline_mesh::Mesh;
use ledgerline_protocol::{Epoch, Layout, Message, Name, NodeId, Payload, Step};
use ledgerline_support::{Bulletins, Inputs};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const ROUNDS: u32 = 400;
const ROUND: Duration = Duration::from_millis(10);
const IDLE: Duration = Duration::from_secs(3);

struct Node {
    mesh: Mesh,
    inputs: Receiver<Result<Input>>,
    _runtime: Runtime,
}

fn main() -> Result<()> {
    let numbers: Result<Vec<u32>, _> = std::env::args().skip(1).map(|text| text.parse()).collect();
    let [nodes, bytes, port] = numbers?.try_into().ok().context("give NODES BYTES FIRST_PORT")?;
    let mut text = "[checkpoints]\nurl = 'unused'\n".to_owned();
    for n in 0..nodes {
        text += &format!("[[nodes]]\nname = 'n{n}'\nshard = {n}\ndir = '.'\nhttp = 'unused:1'\n");
        text += &format!("mesh = '127.0.0.1:{}'\n", port + n);
    }
    let config: Config = toml::from_str(&text)?;
    let peers: Vec<_> = config.members().map(|(id, _)| id).collect();
    let mut all = peers.iter().map(|&id| start(&config, id)).collect::<Result<Vec<_>>>()?;
    while all.iter().any(|node| !node.mesh.report().unreachable.is_empty()) {
        std::thread::sleep(ROUND);
    }
    let first = all.remove(0);
    all.into_iter().for_each(|node| drop(std::thread::spawn(move || echo(&node))));

    let before = cpu();
    std::thread::sleep(IDLE);
    let idle_percent = 100.0 * (cpu() - before).div_duration_f64(IDLE * nodes);
    let (before, body) = (cpu(), bytes::Bytes::from(vec![7; bytes as usize]));
    let mut times: Vec<_> = (0..ROUNDS).map(|n| round(&first, &peers[1..], n, &body)).collect();
    let per_message = (cpu() - before) / (ROUNDS * 4 * (nodes - 1));
    let mut median = |of: fn(&(Duration, Duration)) -> Duration| {
        times.sort_by_key(of);
        of(&times[times.len() / 2])
    };
    println!(
        "{nodes} nodes, {bytes} B: median {:.0?} to send and {:.0?} for all echoes; \
         {per_message:.1?} of CPU a message; idle, {idle_percent:.2}% of a core a node",
        median(|times| times.0),
        median(|times| times.1),
    );
    std::process::exit(0)
}

fn start(config: &Config, node: NodeId) -> Result<Node> {
    let shards = config.nodes.len() as u16;
    let identity = Identity {
        ledger: 1,
        application: "echo".into(),
        fingerprint: 1,
        layout: Layout { shards, ..Layout::default() },
        kafka: None,
        configuration: Default::default(),
    };
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let (sender, inputs) = Inputs::new();
    let dir = std::env::temp_dir();
    let mesh = runtime.block_on(async {
        Mesh::start(config, (&identity, 0, Default::default()), Bulletins::new(node), &dir, sender)
    })?;
    Ok(Node { mesh, inputs, _runtime: runtime })
}

fn echo(node: &Node) {
    for input in &node.inputs {
        if let Ok(Input::Peer(peer, _, message)) = input {
            node.mesh.handle(MeshCommand::Send(peer, message));
        }
    }
}

/// Returns how long the sending took, and how long it took for all echoes to come.
fn round(node: &Node, peers: &[NodeId], number: u32, body: &bytes::Bytes) -> (Duration, Duration) {
    let epoch = Epoch(number.into());
    let payload = Payload::new(
        Name { epoch, slice: 0, step: Step::LateReturn, from: 0, to: 0 },
        body.clone(),
    );
    let started = Instant::now();
    for &peer in peers {
        node.mesh.handle(MeshCommand::Send(peer, Message::Payload(payload.clone())));
        node.mesh.handle(MeshCommand::Send(peer, Message::Begun(epoch)));
    }
    let sent = started.elapsed();
    let echoes = node.inputs.iter().filter(|input| matches!(input, Ok(Input::Peer(..))));
    echoes.take(2 * peers.len()).for_each(drop);
    let echoed = started.elapsed();
    std::thread::sleep(ROUND.saturating_sub(echoed));
    (sent, echoed)
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
