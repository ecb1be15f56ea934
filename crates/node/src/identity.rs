//! What makes a ledger this ledger. It is written once, last of all, when the ledger is created.

use std::collections::BTreeMap;

use anyhow::ensure;
use ledgerline_api::Application;
use ledgerline_engine::Layout;
use serde::{Deserialize, Serialize};

use crate::config::Config;

/// The facts that every node, disk and peer must agree on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random when the ledger is created.
    pub ledger: u64,
    /// The application's name.
    pub application: String,
    /// The application's fingerprint.
    pub fingerprint: u64,
    /// The ledger's shape.
    pub layout: Layout,
    /// `None` for an embedded ledger.
    pub kafka: Option<KafkaIdentity>,
}

/// The things in Kafka that belong to a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KafkaIdentity {
    /// Each topic's id by its name, so that a recreated topic is noticed.
    pub topic_ids: BTreeMap<String, String>,
    /// The producer id that all publishers share.
    pub producer_id: i64,
    /// Its epoch, which must never be raised.
    pub producer_epoch: i16,
}

impl Identity {
    /// Refuses a binary or a configuration that is not this ledger's.
    pub fn check(&self, application: &Application, config: &Config) -> anyhow::Result<()> {
        ensure!(
            self.application == application.name(),
            "the ledger at {} belongs to the application `{}`, but this binary holds `{}`; \
             run that application's binary, or name another store",
            config.store.url,
            self.application,
            application.name(),
        );
        ensure!(
            self.fingerprint == application.fingerprint(),
            "this binary's `{}` differs from the ledger's in its version, tables or streams; \
             run the binary that created the ledger",
            self.application,
        );
        let (ours, theirs) = (config.layout(application), &self.layout);
        let shape = |layout: &Layout| {
            let Layout { shards, replicas, lanes, .. } = layout;
            format!("{shards} shards, {replicas} replicas and {lanes} lanes")
        };
        ensure!(
            shape(&ours) == shape(theirs),
            "the ledger's layout is {}, but the configuration describes {}; \
             use the configuration that the ledger was created with",
            shape(theirs),
            shape(&ours),
        );
        ensure!(
            self.kafka.is_some() == config.kafka.is_some(),
            "an embedded ledger is run with `serve`, and a cluster's with `node` and a [kafka] \
             section; the ledger at {} is of the other kind",
            config.store.url,
        );
        Ok(())
    }
}
