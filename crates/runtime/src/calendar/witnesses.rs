//! What the other nodes say of the time, and how long to wait for them.
//!
//! A node that believes wrong clocks then confirms them to all the others. So it does that only once no
//! node that may know better is to be expected.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::NodeId;
use ledgerline_support::{Bulletins, CountedTime, TimeBasis};

use super::IDLE_POLL;
use super::reckoning::{Count, TimeBounds};

/// Nodes repeat their counts twice a second. One is waited for this long, and holds for as long.
const PEER_PATIENCE: Duration = Duration::from_secs(2);
/// A node that knows more may first use up its own patience.
const DEFERENCE: Duration = Duration::from_secs(5);
pub(super) const FOR_EVER: Duration = Duration::MAX;

pub(super) struct Witnesses {
    own: NodeId,
    others: Vec<NodeId>,
    heard: BTreeMap<NodeId, TimeBasis>,
    /// The uptime since which it has heard every other shard.
    complete_since: Option<Duration>,
}

impl Witnesses {
    pub fn new(own: NodeId, nodes: impl Iterator<Item = NodeId>) -> Witnesses {
        let others = nodes.filter(|&node| node != own).collect();
        Witnesses { own, others, heard: BTreeMap::new(), complete_since: None }
    }

    /// Notes which nodes it hears, and returns their counts.
    pub fn hear(&mut self, bulletins: &Bulletins) -> Vec<Count> {
        self.heard.clear();
        let counts = bulletins.notices().into_iter().filter_map(|(node, (heard_at, notice))| {
            let age = Some(heard_at.elapsed()).filter(|age| *age < PEER_PATIENCE)?;
            self.heard.insert(node, notice.time_basis);
            let CountedTime { time, unconfirmed } = notice.counted?;
            let earliest = time + age;
            Some(Count { time: TimeBounds { earliest, latest: earliest + IDLE_POLL }, unconfirmed })
        });
        counts.collect()
    }

    fn misses_a_shard(&self) -> bool {
        let shards =
            BTreeSet::from_iter(self.heard.keys().chain([&self.own]).map(|node| node.shard));
        self.others.iter().any(|node| !shards.contains(&node.shard))
    }

    /// How long a node with this basis must have looked in vain for others' counts, to decide alone.
    pub fn patience(&mut self, basis: TimeBasis, uptime: Duration) -> Duration {
        if basis == TimeBasis::ThisBoot {
            return if self.others.is_empty() { Duration::ZERO } else { PEER_PATIENCE };
        }
        // Results need every shard, so this wait delays none that is promised.
        if self.misses_a_shard() {
            self.complete_since = None;
            return FOR_EVER;
        }
        let patience = if self.heard.values().any(|&other| other > basis) {
            DEFERENCE
        } else if self.others.iter().all(|node| self.heard.contains_key(node)) {
            Duration::ZERO
        } else {
            PEER_PATIENCE
        };
        let since = *self.complete_since.get_or_insert(uptime);
        if uptime < since + patience { FOR_EVER } else { patience }
    }
}
