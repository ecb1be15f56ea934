//! Holding new events back while a shard's last node takes the checkpoint of its clean stop.
//!
//! The ledger is about to stall anyway. If it stalls at that checkpoint, a hotfix has nothing to replay.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Hold, NodeId};

/// A node repeats its word for as long as it waits for its checkpoint.
const WORD_LASTS: Duration = Duration::from_secs(1);

/// The nodes that are stopping, with what each has asked for, and when.
#[derive(Default)]
pub(super) struct Leavers(BTreeMap<NodeId, (Hold, Duration)>);

impl Leavers {
    pub fn note(&mut self, node: NodeId, hold: Hold, now: Duration) {
        self.0.insert(node, (hold, now));
    }

    /// A node that connects anew has started again.
    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub fn forget_silent(&mut self, now: Duration) {
        self.0.retain(|_, (_, heard_at)| now < *heard_at + WORD_LASTS);
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn hold(&self) -> Hold {
        self.0.values().map(|(hold, _)| *hold).max().unwrap_or(Hold::Nothing)
    }
}
