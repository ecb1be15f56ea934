//! Which build each peer runs, and what it last said of it.

use std::time::Duration;

use ledgerline_protocol::{Build, Candidacy, Epoch, NodeId, Pedigree};

use super::BEAT;
use crate::Setup;
use crate::exchange::TOLD_AT_ONCE;

/// A peer of a contested ledger is gone once it has missed this many beats in a row.
const BEATS_MISSED: u32 = 10;
/// Other peers speak only at the usual interval, and may miss this many turns.
const TURNS_MISSED: u32 = 3;

pub(super) struct Roster {
    /// By shard, and then by replica. `None` for one that is not heard from yet, and for this node.
    peers: Vec<Option<Peer>>,
    own: NodeId,
    replicas: usize,
    /// How many beats or turns it takes to tell every peer once.
    rounds: u32,
    progress_interval: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub pedigree: Pedigree,
    pub candidacy: Candidacy,
    pub done: Epoch,
    pub heard_at: Duration,
}

impl Roster {
    pub fn new(Setup { layout, node, settings, .. }: &Setup) -> Roster {
        let peers = vec![None; layout.all_nodes().count()];
        Roster {
            rounds: peers.len().div_ceil(TOLD_AT_ONCE) as u32,
            peers,
            own: *node,
            replicas: layout.replicas.into(),
            progress_interval: settings.progress_interval,
        }
    }

    pub fn note(&mut self, node: NodeId, peer: Peer) {
        let index = self.index(node);
        self.peers[index] = Some(peer);
    }

    pub fn get(&self, node: NodeId) -> Option<&Peer> {
        self.peers[self.index(node)].as_ref()
    }

    pub fn all(&self) -> &[Option<Peer>] {
        &self.peers
    }

    pub fn siblings(&self) -> impl Iterator<Item = &Option<Peer>> {
        let replicas = (0..self.replicas as u8).filter(|&replica| replica != self.own.replica);
        replicas.map(|replica| &self.peers[self.index(NodeId { replica, ..self.own })])
    }

    /// The replicas of each other shard.
    pub fn other_shards(&self) -> impl Iterator<Item = &[Option<Peer>]> {
        let shards = (0..).zip(self.peers.chunks(self.replicas));
        shards.filter(|(shard, _)| *shard != self.own.shard.0).map(|(_, peers)| peers)
    }

    /// One that is leaving counts as gone, so that the name changes hands while it still works.
    pub fn is_live(&self, peer: &Peer, now: Duration) -> bool {
        let patience = if peer.candidacy.is_contested {
            BEAT * BEATS_MISSED
        } else {
            self.progress_interval * TURNS_MISSED
        };
        now < peer.heard_at + patience * self.rounds && !peer.candidacy.is_leaving
    }

    pub fn live(&self, now: Duration) -> impl Iterator<Item = &Peer> {
        self.peers.iter().flatten().filter(move |peer| self.is_live(peer, now))
    }

    pub fn has_other_than(&self, build: Build, now: Duration) -> bool {
        self.live(now).any(|peer| peer.pedigree.build != build)
    }

    pub fn is_in_every_other_shard(&self, now: Duration, fits: impl Fn(&Peer) -> bool) -> bool {
        let fits = |peer: &Peer| self.is_live(peer, now) && fits(peer);
        self.other_shards().all(|peers| peers.iter().flatten().any(fits))
    }

    fn index(&self, node: NodeId) -> usize {
        usize::from(node.shard.0) * self.replicas + usize::from(node.replica)
    }
}
