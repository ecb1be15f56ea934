//! What a replica last heard from each other node. All of it is a hint, and may be out of date.

use std::time::Duration;

use ledgerline_protocol::{Epoch, Layout, NodeId, Progress, ShardId};

use crate::builds::Builds;
use crate::context::Context;

/// Progress is told to this many peers at a time, so that its cost does not grow with the cluster.
pub(crate) const TOLD_AT_ONCE: usize = 32;

/// A peer that has missed this many turns may be dead, and its last word no longer counts.
const TURNS_TRUSTED: u32 = 3;

/// A peer that is missed for this long is more than late.
const GONE_AFTER: Duration = Duration::from_millis(100);

/// For how long one request to stand in for a sibling holds.
const COVERED_FOR: Duration = Duration::from_millis(500);

pub(crate) struct Peers {
    /// By shard, and then by replica.
    peers: Vec<Peer>,
    replicas: usize,
    /// How long it takes to tell them all once.
    interval: Duration,
    next_to_tell: usize,
    /// The result of the last look over all peers' `unsaved_bytes`.
    most_unsaved_bytes: u64,
    /// The smallest limit that any of them has on that.
    least_limit_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    progress: Progress,
    heard_at: Option<Duration>,
    /// It has sent its payloads up to about this epoch, so what is missing will not come unasked.
    sent: Epoch,
    /// When a payload from it did not come in time, if it has sent nothing of use since.
    missed_since: Option<Duration>,
    /// Until then it gets large payloads from this node too, and not only offers.
    covered_until: Duration,
}

impl Peers {
    pub fn new(layout: &Layout, progress_interval: Duration) -> Peers {
        let peers = vec![Peer::default(); layout.all_nodes().count()];
        let interval = progress_interval * peers.len().div_ceil(TOLD_AT_ONCE) as u32;
        Peers {
            peers,
            replicas: layout.replicas.into(),
            interval,
            next_to_tell: 0,
            most_unsaved_bytes: 0,
            least_limit_bytes: u64::MAX,
        }
    }

    /// The nodes whose turn it is to be told of this one's progress.
    pub fn next_to_tell(&mut self) -> impl Iterator<Item = NodeId> + use<> {
        let turn = self.next_to_tell..self.peers.len().min(self.next_to_tell + TOLD_AT_ONCE);
        self.next_to_tell = turn.end % self.peers.len();
        let replicas = self.replicas;
        turn.map(move |index| NodeId {
            shard: ShardId((index / replicas) as u16),
            replica: (index % replicas) as u8,
        })
    }

    /// Notes a peer's progress. It may step back, as when the peer has restarted.
    pub fn note_progress(&mut self, node: NodeId, progress: Progress, context: &Context) {
        let index = self.index(node);
        let has_made_room = progress.set_aside > self.peers[index].progress.set_aside;
        self.peers[index] = Peer {
            progress,
            heard_at: Some(context.now),
            sent: progress.done,
            ..self.peers[index]
        };
        self.least_limit_bytes = self.least_limit_bytes.min(progress.unsaved_limit_bytes);
        if progress.complete >= context.complete {
            self.most_unsaved_bytes = self.most_unsaved_bytes.max(progress.unsaved_bytes);
        }
        if has_made_room {
            self.forget_stale(context);
        }
    }

    /// Notes that a peer's payload came before there was room for it.
    pub fn note_dropped(&mut self, node: NodeId, epoch: Epoch) {
        let index = self.index(node);
        self.peers[index].sent = self.peers[index].sent.max(epoch);
    }

    pub fn note_missed(&mut self, node: NodeId, now: Duration) {
        let index = self.index(node);
        self.peers[index].missed_since.get_or_insert(now);
    }

    pub fn note_useful(&mut self, node: NodeId) {
        let index = self.index(node);
        self.peers[index].missed_since = None;
    }

    pub fn is_missed(&self, node: NodeId) -> bool {
        self.peers[self.index(node)].missed_since.is_some()
    }

    pub fn is_gone(&self, node: NodeId, now: Duration) -> bool {
        self.peers[self.index(node)].missed_since.is_some_and(|since| since + GONE_AFTER <= now)
    }

    pub fn cover(&mut self, node: NodeId, now: Duration) {
        let index = self.index(node);
        self.peers[index].covered_until = now + COVERED_FOR;
    }

    pub fn is_covered(&self, node: NodeId, now: Duration) -> bool {
        now < self.peers[self.index(node)].covered_until
    }

    pub fn is_done_with(&self, node: NodeId, epoch: Epoch) -> bool {
        self.peers[self.index(node)].progress.done >= epoch
    }

    /// The best replica of `shard` to ask, if any is past sending its payloads for `epoch`.
    pub fn best_to_ask(&self, shard: ShardId, epoch: Epoch, builds: &Builds) -> Option<NodeId> {
        let peer = |node: &NodeId| self.peers[self.index(*node)];
        let nodes = (0..self.replicas as u8).map(|replica| NodeId { shard, replica });
        let past = nodes.filter(|node| peer(node).sent >= epoch && builds.is_source(*node));
        past.max_by_key(|node| (peer(node).missed_since.is_none(), peer(node).sent))
    }

    pub fn has_heard_from(&self, shard: ShardId) -> bool {
        let first = self.index(NodeId { shard, replica: 0 });
        self.peers[first..][..self.replicas].iter().any(|peer| peer.heard_at.is_some())
    }

    /// This shard's other replicas that have missed their last turn to tell of their progress, or
    /// run another build.
    pub fn silent_siblings(&self, context: &Context) -> Vec<u8> {
        let own = context.setup.node;
        let is_silent = |&replica: &u8| {
            let heard_at = self.peers[self.index(NodeId { replica, ..own })].heard_at;
            replica != own.replica
                && (heard_at.is_none_or(|at| at + self.interval * 2 <= context.now)
                    || context.builds.is_stranger(NodeId { replica, ..own }))
        };
        (0..self.replicas as u8).filter(is_silent).collect()
    }

    /// Until when some sibling may be taken for alive. One that has not spoken counts from `start`.
    pub fn has_sibling_until(&self, start: Duration, context: &Context) -> Duration {
        let heard_at = |node| self.peers[self.index(node)].heard_at.unwrap_or(start);
        let last = context.siblings().map(heard_at).max();
        last.map_or(Duration::ZERO, |at| at + self.interval * TURNS_TRUSTED)
    }

    /// The most that any live peer must keep until another checkpoint is complete, and the least
    /// that any has room for.
    pub fn unsaved_bytes_and_limit(&self) -> (u64, u64) {
        (self.most_unsaved_bytes, self.least_limit_bytes)
    }

    /// Stops counting peers that are silent, or that spoke before the last complete checkpoint.
    pub fn forget_stale(&mut self, context: &Context) {
        self.least_limit_bytes =
            self.live(context.now).map(|it| it.unsaved_limit_bytes).min().unwrap_or(u64::MAX);
        let current = self.live(context.now).filter(|it| it.complete >= context.complete);
        self.most_unsaved_bytes = current.map(|it| it.unsaved_bytes).max().unwrap_or(0);
    }

    /// The newest checkpoint whose part some live peer has set aside.
    pub fn newest_set_aside(&self, context: &Context) -> Epoch {
        self.live(context.now).map(|it| it.set_aside).max().unwrap_or_default()
    }

    /// The newest checkpoint that is complete, or set aside here and by every live peer that has passed it.
    pub fn saved_everywhere(&self, context: &Context) -> Epoch {
        let own = context.set_aside;
        let lacks = |it: &Progress| it.done >= own && it.set_aside < own;
        match own <= context.complete || self.live(context.now).any(lacks) {
            true => context.complete,
            false => own,
        }
    }

    fn live(&self, now: Duration) -> impl Iterator<Item = &Progress> {
        let is_recent = move |at| now < at + self.interval * TURNS_TRUSTED;
        self.peers
            .iter()
            .filter(move |it| it.heard_at.is_some_and(is_recent))
            .map(|it| &it.progress)
    }

    fn index(&self, node: NodeId) -> usize {
        usize::from(node.shard.0) * self.replicas + usize::from(node.replica)
    }
}
