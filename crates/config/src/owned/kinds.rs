//! Sorts every setting by who owns it. No pattern here has a `..`, so a new setting does not compile
//! until it has a kind.

use super::LedgerSettings;
use crate::security::SecurityConfig;
use crate::{
    ChangeFeedConfig, CheckpointsConfig, Config, KafkaConfig, LogServerConfig, NodeConfig,
    OrderLogConfig, SchemaConfig, SchemaRegistryConfig, StreamConfig, TopicsConfig, Tuning,
};

const WEEK_SECONDS: u64 = 7 * 24 * 3600;

/// - `machine`: it changes only how one process reaches others, how fast it is, or what it checks.
/// - `layout`: the ledger's identity or its record of log servers has it. A command changes it.
/// - `settings`: [`LedgerSettings`] has it.
/// - `unused`: it is accepted, so that files written for the last release still load.
macro_rules! kinds {
    ($($section:ident { $($kind:ident: [$($field:ident),*],)* })*) => {
        $(const _: fn($section) = |$section { $($($field: _,)*)* }| {};)*
    };
}

kinds! {
    Config {
        sections: [checkpoints, kafka, change_feed, streams, schema_registry, schemas, order_log,
            topics, security, tuning, log_servers, nodes],
    }
    CheckpointsConfig {
        machine: [url, endpoint, region, anonymous, credentials],
        layout: [more],
    }
    KafkaConfig {
        machine: [brokers, fetch_interval_ms, tls, sasl, oauth, msk_iam_region, replication,
            let_kafka_place_partitions, allow_event_loss_by_retention,
            allow_result_loss_on_power_cut, allow_event_loss_by_unmended_brokers,
            allow_loss_by_unchecked_settings, allow_unclaimed_topics],
        layout: [topic_prefix, lanes],
        settings: [trim_sources_after_seconds, allow_event_loss_on_power_cut,
            allow_event_loss_by_skipped_markers],
    }
    ChangeFeedConfig {
        layout: [tables, schemas, partitions],
    }
    StreamConfig {
        layout: [topic, results, posted, dead_letters, copy_headers, registry],
    }
    SchemaRegistryConfig {
        machine: [username, password, tls],
        settings: [url],
    }
    SchemaConfig {
        layout: [file, subject, id, message, leave_out],
    }
    OrderLogConfig {
        machine: [tmpfs],
        layout: [lanes, replication],
    }
    TopicsConfig {
        settings: [retention_seconds, retention_mib, allow_repeated_events],
    }
    SecurityConfig {
        machine: [allow_insecure_network, mesh, http, tokens],
    }
    Tuning {
        machine: [memory_mib, allow_exceeding_memory, cores, epoch_interval_ms, epoch_events,
            epochs_in_flight, offer_from_bytes, checkpoint_mib, checkpoint_interval_ms,
            posted_backlog_events, scaled_down],
        layout: [lent_epochs],
        unused: [events_per_executor, relay_above_shards],
        settings: [idempotency_window_s],
    }
    LogServerConfig {
        machine: [dir, http],
        layout: [name, zone, address],
    }
    NodeConfig {
        machine: [dir, mesh, http, kafka],
        layout: [name, shard, zone],
    }
}

impl Config {
    /// What this file says of the settings that the ledger owns.
    pub fn ledger_settings(&self) -> LedgerSettings {
        let (kafka, registry) = (self.kafka.as_ref(), self.schema_registry.as_ref());
        LedgerSettings {
            retention_seconds: self.topics.retention_seconds.unwrap_or(WEEK_SECONDS),
            retention_mib: self.topics.retention_mib,
            idempotency_window_s: self.idempotency_window().as_secs(),
            trim_sources_after_seconds: kafka
                .map(|kafka| kafka.trim_sources_after_seconds.unwrap_or(WEEK_SECONDS)),
            allow_event_loss_on_power_cut: kafka
                .is_some_and(|kafka| kafka.allow_event_loss_on_power_cut),
            allow_event_loss_by_skipped_markers: kafka
                .is_some_and(|kafka| kafka.allow_event_loss_by_skipped_markers),
            schema_registry: registry.map(|registry| registry.url.trim_end_matches('/').into()),
            allow_repeated_events: self.topics.allow_repeated_events.clone(),
        }
    }
}
