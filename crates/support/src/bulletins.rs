//! How the shells of all nodes tell each other things that are no business of the engine.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::NodeId;
use tokio::sync::watch;
use tokio::time::Instant;

/// Begins a bulletin that holds a token of the checkpoint store. Any other is text.
const TOKEN: u8 = 0;

/// Each node's latest bulletin. The mesh carries them, and may lose any, so a node repeats its own
/// for as long as it holds.
#[derive(Clone)]
pub struct Bulletins {
    /// This node.
    pub own: NodeId,
    outgoing: watch::Sender<Bytes>,
    latest: watch::Sender<BTreeMap<NodeId, (Instant, Bytes)>>,
    tokens: watch::Sender<BTreeMap<NodeId, (Instant, u64)>>,
}

impl Bulletins {
    /// None has been sent or heard at first.
    pub fn new(own: NodeId) -> Bulletins {
        let (outgoing, latest, tokens) = Default::default();
        Bulletins { own, outgoing, latest, tokens }
    }

    /// Sends a bulletin to every node, this one included.
    pub fn send(&self, bulletin: Bytes) {
        self.outgoing.send_replace(bulletin.clone());
        self.receive(self.own, bulletin);
    }

    /// Tells the other nodes which token this one has left in its checkpoint store.
    pub fn send_token(&self, token: u64) {
        self.outgoing.send_replace([&[TOKEN][..], &token.to_le_bytes()].concat().into());
    }

    /// Each other node's latest token, and when it was last heard.
    pub fn tokens(&self) -> BTreeMap<NodeId, (Instant, u64)> {
        self.tokens.borrow().clone()
    }

    /// The bulletins that the mesh should carry to the other nodes.
    pub fn outgoing(&self) -> watch::Receiver<Bytes> {
        self.outgoing.subscribe()
    }

    /// Takes a bulletin that has arrived.
    pub fn receive(&self, from: NodeId, bulletin: Bytes) {
        if let Some((&TOKEN, token)) = bulletin.split_first()
            && let Ok(token) = token.try_into().map(u64::from_le_bytes)
        {
            return self.tokens.send_modify(|all| _ = all.insert(from, (Instant::now(), token)));
        }
        self.latest.send_modify(|latest| drop(latest.insert(from, (Instant::now(), bulletin))));
    }

    /// Returns when the next bulletin arrives.
    pub async fn arrival(&self) {
        let _ = self.latest.subscribe().changed().await;
    }

    /// The latest bulletin of each node that was heard within this long, in the nodes' order.
    pub fn heard_within(&self, age: Duration) -> Vec<(NodeId, Bytes)> {
        let latest = self.latest.borrow();
        let fresh = latest.iter().filter(|(_, (at, _))| at.elapsed() < age);
        fresh.map(|(node, (_, bulletin))| (*node, bulletin.clone())).collect()
    }
}
