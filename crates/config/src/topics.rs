//! The topics that a ledger serves itself, and how a client reaches a ledger's topics of either kind.

use std::collections::BTreeSet;

use anyhow::Result;
use ledgerline_kafka::{Login, Mechanism, Security};
use ledgerline_security::{Renewed, TlsFiles};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::security::Role;

/// What those topics take, and how long the checkpoint store keeps their records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopicsConfig {
    /// How long a record is kept, by default 604800, which is a week. After a change, run
    /// `settings apply`.
    pub retention_seconds: Option<u64>,
    /// Once all topics together take more than this in the checkpoint store, the oldest records go
    /// sooner. By default there is no such limit. After a change, run `settings apply`.
    pub retention_mib: Option<u64>,
    /// Streams that take events from producers without idempotence, though those can run twice.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub allow_repeated_events: BTreeSet<String>,
}

/// What a Kafka client needs in order to use a ledger's topics.
#[derive(Clone, Debug, Default)]
pub struct TopicsAccess {
    /// Some brokers, or the nodes, as `host:port,host:port`.
    pub brokers: String,
    /// What they ask of a client.
    pub security: Security,
    /// What the names of the topics start with.
    pub prefix: String,
}

impl TopicsConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == TopicsConfig::default()
    }
}

impl Config {
    /// Whether the nodes themselves serve the ledger's topics to Kafka clients.
    pub fn serves_topics(&self) -> bool {
        self.kafka.is_none() && self.nodes.iter().any(|node| node.kafka.is_some())
    }

    /// The most that a node's Kafka clients can take of its memory, with all their requests.
    pub fn listener_memory_bytes(&self) -> usize {
        (self.memory_bytes() / 8).clamp(128 << 20, 4 << 30) as usize
    }

    /// The way to the ledger's topics, in an outside Kafka or at the nodes, if it has any. At the
    /// nodes the client may do what `role` allows.
    pub fn topics_access(&self, role: Role) -> Result<Option<TopicsAccess>> {
        if let Some(kafka) = &self.kafka {
            let (brokers, prefix) = (kafka.brokers.join(","), kafka.topic_prefix.clone());
            return Ok(Some(TopicsAccess { brokers, security: kafka.security()?, prefix }));
        } else if !self.serves_topics() {
            return Ok(None);
        }
        let login = self.security.tokens.as_ref().map(|tokens| {
            let token = tokens.least(role)?;
            let purpose = format!("the {role:?} token of {tokens:?}");
            let password = Renewed::secret(&purpose, Vec::new(), move || Ok(token.clone()))?;
            anyhow::Ok(Login { mechanism: Mechanism::Plain, username: "token".into(), password })
        });
        let tls = self.security.http.as_ref().map(|files| TlsFiles::trusting(files.ca.clone()));
        let brokers = Vec::from_iter(self.nodes.iter().filter_map(|node| node.kafka.as_deref()));
        let security = Security { bearer: None, tls, login: login.transpose()? };
        Ok(Some(TopicsAccess { brokers: brokers.join(","), security, prefix: String::new() }))
    }
}
