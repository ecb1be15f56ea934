//! Finding values that parse and still make no sense.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ledgerline_api::erased::SLOTS;

use ledgerline_protocol::MOST_LENT_EPOCHS;

use super::{Config, LogServerConfig, Mechanism, TopicsConfig, Tuning};
use crate::security::OR_ALLOW;

/// What is wrong with one field.
pub(super) struct Mistake {
    pub field: &'static str,
    /// Which of the fields of that name it is, from 0.
    pub occurrence: usize,
    pub problem: String,
}

impl Config {
    pub(super) fn check(&self) -> Result<(), Mistake> {
        self.check_nodes()?;
        let is_flat = self.checkpoints.more.iter().all(|location| location.more.is_empty());
        require(is_flat, "more", 0, || "list every location as [[checkpoints.more]]".into())?;
        self.check_streams()?;
        self.check_schemas()?;
        self.tuning.check()?;
        self.change_feed.check()?;
        self.check_order_log()?;
        self.find_zone_mistake()?;
        let TopicsConfig { retention_seconds, retention_mib, .. } = self.topics;
        for (field, value) in
            [("retention_seconds", retention_seconds), ("retention_mib", retention_mib)]
        {
            require(value != Some(0), field, 0, || "give at least 1, or leave it out".into())?;
        }
        let Some(kafka) = &self.kafka else { return Ok(()) };
        require(self.nodes.iter().all(|node| node.kafka.is_none()), "kafka", 0, || {
            "a ledger with a [kafka] section has its topics there, so its nodes serve none".into()
        })?;
        let reachable = !kafka.brokers.is_empty() && kafka.brokers.iter().all(|at| is_address(at));
        require(reachable, "brokers", 0, || "list at least one broker, as host:port".into())?;
        let is_plain = kafka.sasl.as_ref().is_some_and(|sasl| sasl.mechanism == Mechanism::Plain);
        let guarded = !is_plain || kafka.tls.is_some() || self.security.allow_insecure_network;
        require(guarded, "mechanism", 0, || {
            format!("PLAIN would send the password unencrypted; add [kafka.tls], {OR_ALLOW}")
        })?;
        kafka.check_tokens(self.security.allow_insecure_network)?;
        require(kafka.replication > 0, "replication", 0, || "give at least 1".into())
    }

    fn check_order_log(&self) -> Result<(), Mistake> {
        if !self.is_cluster() {
            return require(self.nodes.len() == 1, "name", 1, || {
                "an embedded ledger has one node; add [[log_servers]] for a cluster".into()
            });
        }
        require((1..=1024).contains(&self.lanes()), "lanes", 0, || "give 1 to 1024".into())?;
        let (replication, servers) = (self.log_replication(), self.log_servers.len());
        let is_sound = [1, 3, 5].contains(&replication) && (replication <= servers || servers == 0);
        require(is_sound, "log_servers", 0, || {
            format!(
                "{servers} log servers cannot keep {replication} copies of a lane; list at least as \
                 many as `replication` under [order_log], which is 3, 5, or 1 for trials"
            )
        })?;
        let mut taken = BTreeSet::new();
        for (index, server) in self.log_servers.iter().enumerate() {
            let LogServerConfig { name, address, http, .. } = server;
            require(taken.insert(name), "address", index, || format!("`{name}` is listed twice"))?;
            let is_own = is_address(address) && is_address(http) && taken.insert(address);
            require(is_own, "address", index, || {
                format!("give `{name}` an `address` and an `http` of its own, each as host:port")
            })?;
        }
        Ok(())
    }

    fn check_nodes(&self) -> Result<(), Mistake> {
        require(!self.nodes.is_empty(), "nodes", 0, || "list at least one node".into())?;
        let replicas_of = |shard| self.nodes.iter().filter(|node| node.shard == shard).count();
        let mut names = BTreeSet::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let name = &node.name;
            require(names.insert(name), "name", index, || format!("`{name}` is listed twice"))?;
            require(node.shard < SLOTS, "shard", index, || format!("give less than {SLOTS}"))?;
            require(is_address(&node.http), "http", index, || "write it as host:port".into())?;
            let reachable = node.mesh.as_deref().map_or(!self.is_cluster(), is_address);
            require(reachable, "mesh", index, || format!("give `{name}` one, as host:port"))?;
            let is_like_others = node.kafka.as_deref().map_or(!self.serves_topics(), is_address);
            require(is_like_others, "kafka", index, || {
                format!("give `{name}` one, as host:port; either every node serves topics or none")
            })?;
            let address = node.kafka.as_ref().and_then(|it| it.parse::<SocketAddr>().ok());
            let is_nowhere =
                self.is_cluster() && address.is_some_and(|it| it.ip().is_unspecified());
            require(!is_nowhere, "kafka", index, || {
                "give the address that clients use; `node --kafka-listen` binds another".into()
            })?;
            let replicas = replicas_of(node.shard);
            let even = replicas == replicas_of(node.shard.saturating_sub(1));
            require(even && replicas <= 3, "shard", index, || {
                "number the shards from 0, and give each the same 1, 2 or 3 nodes".into()
            })?;
        }
        Ok(())
    }
}

impl Tuning {
    fn check(&self) -> Result<(), Mistake> {
        let ranges = [
            ("memory_mib", self.memory_mib, 64..=(1 << 30) - 1, "at least 512, in MiB"),
            ("cores", self.cores.map(|cores| cores as u64), 1..=1024, "1 to 1024"),
            ("epochs_in_flight", self.epochs_in_flight, 1..=16, "1 to 16"),
            (
                "lent_epochs",
                self.lent_epochs.map(u64::from),
                1..=MOST_LENT_EPOCHS.into(),
                "1 to 32",
            ),
            ("posted_backlog_events", self.posted_backlog_events, 1..=u64::MAX, "at least 1"),
            ("idempotency_window_s", self.idempotency_window_s, 1..=86_400, "1 to 86400 seconds"),
        ];
        ranges.into_iter().try_for_each(|(field, value, range, advice)| {
            let is_in_range = value.is_none_or(|value| range.contains(&value));
            require(is_in_range, field, 0, || format!("give {advice}"))
        })
    }
}

pub(super) fn require(
    holds: bool,
    field: &'static str,
    occurrence: usize,
    problem: impl FnOnce() -> String,
) -> Result<(), Mistake> {
    if holds { Ok(()) } else { Err(Mistake { field, occurrence, problem: problem() }) }
}

fn is_address(text: &str) -> bool {
    text.rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}
