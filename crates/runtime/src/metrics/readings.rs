//! The metrics that are read off a node's status when Prometheus asks.

use std::sync::atomic::AtomicU64;

use ledgerline_security::renewal;
use ledgerline_support::{Alert, KafkaTimes, SourceLag, TimeSplit};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::{PREFIX, label};
use crate::gateway::WindowReport;
use crate::listener::ListenerReport;
use crate::status::{Activity, Status};

type Labels = Vec<(&'static str, String)>;
type Gauges = Family<Labels, Gauge<f64, AtomicU64>>;

pub(super) fn readings(status: &Status) -> Registry {
    let mut registry = Registry::with_prefix(PREFIX);
    add_state(status, &mut registry);
    add_admission(&status.admission, &mut registry);
    status.listener.iter().for_each(|listener| add_listener(listener, &mut registry));
    add_activity(&status.activity, &mut registry);
    add_sources(&status.sources, &mut registry);
    add_kafka(&status.kafka, &mut registry);
    add_outputs(status, &mut registry);
    add_backups(status, &mut registry);
    add_sinks(status, &mut registry);
    add_common(&status.alerts, &mut registry);
    let node = Gauges::default();
    let labels = vec![("node", label(&status.name)), ("shard", status.shard.to_string())];
    node.get_or_create(&labels).set(1.0);
    registry.register("node", "Always 1; names the node and its shard", node);
    registry
}

fn add_state(status: &Status, registry: &mut Registry) {
    let mut gauge = |name: &str, help: &str, value: u64| {
        registry.register(name, help, ConstGauge::new(value as i64));
    };
    gauge("ready", "Whether the node keeps up and has no problem", status.is_ready().into());
    if let Some(engine) = &status.engine {
        let behind = engine.begun.0.saturating_sub(engine.done.0);
        let age_seconds = status.activity.checkpoint_age_ms / 1000;
        gauge("done_epoch", "All duties up to this epoch are done", engine.done.0);
        gauge("begun_epoch", "The newest epoch known to have begun", engine.begun.0);
        gauge("replica_lag_epochs", "Epochs that have begun and are not done here", behind);
        gauge("waiting_seconds", "How long the oldest of them is open", engine.waiting_ms / 1000);
        gauge("complete_epoch", "The newest complete checkpoint", engine.complete.0);
        gauge("checkpoint_age_seconds", "The time since the node learned of it", age_seconds);
        gauge("stored_epoch", "The checkpoint that the state store holds", engine.stored.0);
        gauge("backpressure", "Whether new events are held back", engine.backpressure.into());
        gauge("unsaved_bytes", "What is kept for want of a checkpoint", engine.unsaved_bytes);
        gauge("queued_events", "Events read but not yet ordered", engine.queued_events);
        gauge("remembered_keys", "Keys of posted requests in memory", engine.remembered_keys);
        gauge("unpublished_posted", "Posted events not yet in Kafka", engine.unpublished_posted);
        let overdue_ms = engine.timers.map_or(0, |timers| timers.overdue_ms);
        gauge(
            "timers_overdue_seconds",
            "How long the earliest timer has been due",
            overdue_ms / 1000,
        );
    }
    if let Some(state_store) = &status.state_store {
        let tables = || state_store.tables.iter();
        gauge(
            "state_store_disk_bytes",
            "The tables on disk",
            tables().map(|it| it.disk_bytes).sum(),
        );
        gauge("state_store_cache_bytes", "The read cache", tables().map(|it| it.cache_bytes).sum());
        gauge("state_store_fetched_keys", "Keys fetched since the start", state_store.fetched_keys);
        gauge(
            "state_store_missed_keys",
            "Those of them that the cache lacked",
            state_store.missed_keys,
        );
    }
    if let Some(mesh) = &status.mesh {
        gauge("unreachable_peers", "Peers with no connection", mesh.unreachable.len() as u64);
        gauge("mesh_queued_bytes", "What waits to be sent to peers", mesh.queued_bytes);
        gauge("mesh_kept_bytes", "Payloads kept in memory for peers", mesh.kept_bytes);
        gauge("mesh_spilled_bytes", "Payloads kept on disk for peers", mesh.spilled_bytes);
    }
}

fn add_admission(window: &WindowReport, registry: &mut Registry) {
    let gauges = [
        ("admission_limit_bytes", "How much posted work this node lets in", window.limit_bytes),
        ("admission_used_bytes", "How much it has let in", window.admitted_bytes),
        ("admission_waiting_requests", "Requests that wait to be let in", window.waiting_requests),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let refused = ConstCounter::new(window.refused_requests);
    registry.register("admission_refused_requests", "Those that waited too long", refused);
}

fn add_listener(listener: &ListenerReport, registry: &mut Registry) {
    let ListenerReport { is_open, connections, produce_bytes, most_produce_bytes, groups } =
        *listener;
    for (name, help, value) in [
        ("listener_open", "Whether the node takes Kafka clients", is_open.into()),
        ("listener_connections", "Connections of Kafka clients", connections),
        ("listener_produce_bytes", "Produce requests that wait for their answers", produce_bytes),
        ("listener_produce_limit_bytes", "At this much, producers wait", most_produce_bytes),
        ("listener_groups", "The consumer groups that the node coordinates", groups),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn add_activity(activity: &Activity, registry: &mut Registry) {
    let shares = Gauges::default();
    // A key is its user's data, so only `status` shows it.
    for (hot, rank) in activity.hot_keys.iter().zip(1..) {
        let labels = vec![("table", hot.table.clone()), ("rank", format!("{rank}"))];
        shares.get_or_create(&labels).set(hot.share);
    }
    registry.register("hot_key_share", "The share of recent events that write a hot key", shares);
}

fn add_outputs(status: &Status, registry: &mut Registry) {
    let records = Family::<Labels, Counter>::default();
    for (output, count) in &status.output_records {
        records.get_or_create(&vec![("output", label(output))]).inc_by(*count);
    }
    registry.register("output_records", "Records of this shard's partitions of an output", records);
}

fn add_backups(status: &Status, registry: &mut Registry) {
    let lags = Gauges::default();
    for backup in &status.backups {
        // Backups on two servers can have one URL.
        let lag = lags.get_or_create(&vec![("backup", label(&backup.url))]);
        lag.set(lag.get().max(backup.lag_ms as f64 / 1000.0));
    }
    registry.register(
        "backup_lag_seconds",
        "How much of the ledger's past a backup may lack",
        lags,
    );
}

fn add_sinks(status: &Status, registry: &mut Registry) {
    let lags = Gauges::default();
    for sink in &status.sinks {
        lags.get_or_create(&vec![("sink", label(&sink.name))]).set(sink.lag_ms as f64 / 1000.0);
    }
    registry.register(
        "sink_lag_seconds",
        "How much of the ledger's past a sink's copy may lack",
        lags,
    );
}

/// Adds what log servers report too: these alerts, and this process's certificates.
pub fn add_common(alerts: &[Alert], registry: &mut Registry) {
    let expiries = Gauges::default();
    for it in renewal::report().certificates {
        let file = label(&it.file.to_string_lossy());
        expiries.get_or_create(&vec![("file", file)]).set(it.not_after as f64);
    }
    let help = "When a certificate that this process uses expires";
    registry.register("certificate_expiry_timestamp_seconds", help, expiries);

    let raised = Gauges::default();
    for Alert { kind, subject, .. } in alerts {
        raised.get_or_create(&vec![("kind", kind.clone()), ("subject", label(subject))]).set(1.0);
    }
    registry.register("alert", "1 for each alert that `status` shows for this process", raised);
}

fn add_kafka(KafkaTimes { brokers, triples }: &KafkaTimes, registry: &mut Registry) {
    let [by_broker, by_triple, round_trips, disk_waits, slow] = [(); 5].map(|()| Gauges::default());
    let set = |gauges: &Gauges, labels: &[(&'static str, &str)], value: f64| {
        let labels = labels.iter().map(|(name, text)| (*name, (*text).to_owned())).collect();
        gauges.get_or_create(&labels).set(value);
    };
    let set_split = |gauges: &Gauges, subject: (&'static str, &str), split: &TimeSplit| {
        for (part, took) in split.parts() {
            // As in Prometheus's own summaries, the quantiles of no samples are NaN.
            let (p50_ms, p99_ms) = took.map_or((f64::NAN, f64::NAN), |it| (it.p50_ms, it.p99_ms));
            for (quantile, ms) in [("0.5", p50_ms), ("0.99", p99_ms)] {
                set(gauges, &[subject, ("part", part), ("quantile", quantile)], ms / 1000.0);
            }
        }
    };
    for it in brokers {
        let broker = ("broker", &*it.broker.to_string());
        set_split(&by_broker, broker, &it.split);
        it.round_trip_ms.inspect(|ms| set(&round_trips, &[broker], ms / 1000.0));
        it.disk_wait_ms.inspect(|ms| set(&disk_waits, &[broker], ms / 1000.0));
        let cause = ("cause", it.slow.as_deref().unwrap_or("none"));
        set(&slow, &[broker, cause], it.slow.is_some().into());
    }
    for it in triples {
        set_split(&by_triple, ("triple", &it.name()), &it.split);
    }
    for (name, help, gauges) in [
        (
            "broker_latency_seconds",
            "A part of recent events' latency, by partition leader",
            by_broker,
        ),
        ("triple_latency_seconds", "The same, by the brokers that hold the partition", by_triple),
        (
            "broker_round_trip_seconds",
            "The slowest quarter of the probes that need no disk",
            round_trips,
        ),
        (
            "broker_disk_wait_seconds",
            "How much longer probes that wait for fsyncs take",
            disk_waits,
        ),
        ("broker_slow", "Whether the nodes agree that a broker is slow", slow),
    ] {
        registry.register(name, help, gauges);
    }
}

fn add_sources(sources: &[SourceLag], registry: &mut Registry) {
    let mut gauges = |name: &str, help: &str, read: &dyn Fn(&SourceLag) -> Option<f64>| {
        let family = Gauges::default();
        for (topic, value) in sources.iter().filter_map(|it| Some((&it.topic, read(it)?))) {
            family.get_or_create(&vec![("topic", topic.clone())]).set(value);
        }
        registry.register(name, help, family);
    };
    let seconds = |ms: u64| ms as f64 / 1000.0;
    gauges("source_lag_events", "Events without a result", &|it| Some(it.lag_events as f64));
    gauges("source_lag_seconds", "The age of the oldest of them", &|it| Some(seconds(it.lag_ms)));
    gauges("source_retention_headroom_seconds", "The time until Kafka may delete it", &|it| {
        it.retention_headroom_ms.map(seconds)
    });
}
