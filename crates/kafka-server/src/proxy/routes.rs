//! The nodes that the proxy knows, and which of them should serve each of its ports. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kafka_protocol::messages::{BrokerId, MetadataResponse};
use tokio::time::Instant;

use crate::cluster::ID_STRIDE;
use crate::line::address_of;

/// A node has left once the others have not named it for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

/// What a node's probes show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    /// It has answered in time for long enough to get its connections back.
    Settled,
    Up,
    /// It answers late or not at all, and may only be paused.
    Silent,
    /// It ends or refuses connections.
    Closed,
    /// It has been silent for so long that it would drop the requests that wait for it.
    Lost,
}

impl Health {
    pub fn is_up(self) -> bool {
        matches!(self, Health::Settled | Health::Up)
    }
}

struct Known {
    address: String,
    /// The nodes that serve the same records.
    replicas: BTreeSet<u16>,
    health: Health,
    named_at: Instant,
}

/// How well a node would serve a port. The best comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    Home,
    Replica,
    /// Waiting for a shard's last replica beats being told to go elsewhere.
    PausedReplica,
    /// It takes any batch, and says where the records are.
    Stranger,
    Unfit,
}

#[derive(Default)]
pub(super) struct Routes(BTreeMap<u16, Known>);

pub(super) fn number_of(broker: BrokerId) -> Option<u16> {
    u16::try_from(broker.0.div_euclid(ID_STRIDE.into())).ok()
}

impl Routes {
    /// Takes in a node's metadata, and returns the nodes that are new.
    pub fn learn(&mut self, metadata: &MetadataResponse, now: Instant) -> Vec<u16> {
        let mut newcomers = Vec::new();
        for broker in &metadata.brokers {
            let Some(number) = number_of(broker.node_id) else { continue };
            let address = address_of(&broker.host, broker.port);
            let known = self.0.entry(number).or_insert_with(|| {
                newcomers.push(number);
                let (address, replicas) = Default::default();
                Known { address, replicas, health: Health::Settled, named_at: now }
            });
            (known.address, known.named_at) = (address, now);
        }
        let partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
        let shards = partitions.map(|partition| {
            BTreeSet::from_iter(partition.replica_nodes.iter().copied().filter_map(number_of))
        });
        for replicas in BTreeSet::from_iter(shards) {
            for number in &replicas {
                if let Some(known) = self.0.get_mut(number) {
                    (known.replicas, known.named_at) = (replicas.clone(), now);
                }
            }
        }
        newcomers
    }

    /// Forgets a node if it has left, and says whether it has. While none answers, none has.
    pub fn forget_if_gone(&mut self, node: u16, now: Instant) -> bool {
        let Some(named_at) = self.0.get(&node).map(|known| known.named_at) else { return true };
        let is_outdated = |other: &Known| other.named_at > named_at + FORGOTTEN_AFTER;
        let has_left = now > named_at + FORGOTTEN_AFTER && self.0.values().any(is_outdated);
        has_left && self.0.remove(&node).is_some()
    }

    /// Returns whether that is news.
    pub fn set_health(&mut self, node: u16, health: Health) -> bool {
        self.0.get_mut(&node).is_some_and(|it| std::mem::replace(&mut it.health, health) != health)
    }

    pub fn health(&self, node: u16) -> Health {
        self.0.get(&node).map_or(Health::Lost, |known| known.health)
    }

    pub fn address(&self, node: u16) -> Option<String> {
        Some(self.0.get(&node)?.address.clone())
    }

    pub fn has_a_node_up(&self) -> bool {
        self.0.values().any(|known| known.health.is_up())
    }

    /// How well `node` would serve the port of `home`. All are alike for the bootstrap port, which has none.
    pub fn fit(&self, home: Option<u16>, node: u16) -> Fit {
        let replicas = home.and_then(|home| self.0.get(&home)).map(|known| &known.replicas);
        let is_replica = home == Some(node) || replicas.is_none_or(|all| all.contains(&node));
        match self.health(node) {
            Health::Settled if home == Some(node) => Fit::Home,
            Health::Settled | Health::Up if is_replica => Fit::Replica,
            Health::Silent if is_replica => Fit::PausedReplica,
            Health::Settled | Health::Up => Fit::Stranger,
            Health::Silent | Health::Closed | Health::Lost => Fit::Unfit,
        }
    }

    /// The node that fits best, and among equals `home`. One that has just `failed` comes last.
    pub fn best(&self, home: Option<u16>, failed: Option<u16>) -> Option<(Fit, u16)> {
        let fit = |node| if failed == Some(node) { Fit::Unfit } else { self.fit(home, node) };
        let all = self.0.keys().map(|&node| (fit(node), node));
        all.min_by_key(|&(fit, node)| (fit, home != Some(node)))
    }
}

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::metadata_response::{
        MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
    };

    use super::*;
    use crate::wire::text;

    fn metadata(shards: &[[i32; 2]]) -> MetadataResponse {
        let id = |number: &i32| BrokerId(number * 10);
        let broker = |number| {
            MetadataResponseBroker::default().with_node_id(id(number)).with_host(text("::1"))
        };
        let partition = |shard: &[i32; 2]| {
            MetadataResponsePartition::default().with_replica_nodes(shard.iter().map(id).collect())
        };
        let topic = MetadataResponseTopic::default()
            .with_partitions(shards.iter().map(partition).collect());
        MetadataResponse::default()
            .with_brokers(shards.as_flattened().iter().map(broker).collect())
            .with_topics(vec![topic])
    }

    #[test]
    fn a_port_goes_to_a_sibling_waits_for_a_paused_shard_and_returns_once_its_home_has_settled() {
        let mut routes = Routes::default();
        assert_eq!(routes.learn(&metadata(&[[0, 1], [2, 3]]), Instant::now()), [0, 1, 2, 3]);
        assert_eq!(routes.address(2).unwrap(), "[::1]:0");
        let mut after = |node, health| {
            routes.set_health(node, health);
            routes.best(Some(2), None).unwrap()
        };
        assert_eq!(after(2, Health::Silent), (Fit::Replica, 3));
        assert_eq!(after(2, Health::Lost), (Fit::Replica, 3));
        assert_eq!(after(3, Health::Silent), (Fit::PausedReplica, 3));
        assert_eq!(after(3, Health::Closed), (Fit::Stranger, 0));
        assert_eq!(after(2, Health::Up), (Fit::Replica, 2));
        assert_eq!(after(2, Health::Settled), (Fit::Home, 2));
        assert_eq!(routes.best(Some(2), Some(2)), Some((Fit::Stranger, 0)));
    }

    #[test]
    fn a_node_is_forgotten_only_once_the_others_have_stopped_naming_it() {
        let (mut routes, then) = (Routes::default(), Instant::now());
        routes.learn(&metadata(&[[0, 1]]), then);
        let later = then + 2 * FORGOTTEN_AFTER;
        assert!(!routes.forget_if_gone(0, later));
        assert_eq!(routes.learn(&metadata(&[[2, 1]]), later), [2]);
        assert!(routes.forget_if_gone(0, later) && !routes.forget_if_gone(1, later));
        assert_eq!(routes.best(Some(0), None), Some((Fit::Replica, 1)));
    }
}
