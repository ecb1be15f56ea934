//! A node's Prometheus metrics. They are recorded per epoch or per request, never per event.

use std::time::Duration;

use ledgerline_engine::Trace;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::status::Status;

const PREFIX: &str = "ledgerline";

type Durations<Labels> = Family<Labels, Histogram, fn() -> Histogram>;

pub(crate) struct Metrics {
    registry: Registry,
    events: Counter,
    rejected_events: Counter,
    jumps: Counter,
    epoch_events: Histogram,
    largest_group_events: Histogram,
    epoch_seconds: Histogram,
    stage_seconds: Durations<[(&'static str, &'static str); 1]>,
    request_seconds: Durations<[(&'static str, String); 2]>,
}

/// From 0.1 ms to 13 s.
fn durations() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 18))
}

fn sizes() -> Histogram {
    Histogram::new(exponential_buckets(1.0, 4.0, 10))
}

impl Metrics {
    pub fn new() -> Metrics {
        let mut registry = Registry::with_prefix(PREFIX);
        macro_rules! register {
            ($($name:ident: $metric:expr, $help:literal;)*) => {{
                $(let $name = $metric;
                registry.register(stringify!($name), $help, $name.clone());)*
                Metrics { registry, $($name),* }
            }};
        }
        register! {
            events: Counter::<u64>::default(), "Events of this shard's lanes that got a result";
            rejected_events: Counter::<u64>::default(), "Those of them that were rejected";
            jumps: Counter::<u64>::default(), "Restarts from a checkpoint, for being too far behind";
            epoch_events: sizes(), "Events in an epoch, over all lanes";
            largest_group_events: sizes(), "Events in an epoch's largest group";
            epoch_seconds: durations(), "Time from an epoch's first stage here to its last";
            stage_seconds: Durations::new_with_constructor(durations as _),
                "Time that an epoch took to reach a stage from the stages before it";
            request_seconds: Durations::new_with_constructor(durations as _),
                "Time to answer an HTTP request";
        }
    }

    pub fn record_epoch(&self, trace: &Trace) {
        self.events.inc_by(trace.events.into());
        self.rejected_events.inc_by(trace.rejected.into());
        self.epoch_events.observe(trace.all_events.into());
        self.largest_group_events.observe(trace.largest_group.into());
        let stages = [
            ("begun", trace.begun),
            ("logged", trace.logged),
            ("declared", trace.declared),
            ("planned", trace.planned),
            ("fetched", trace.fetched),
            ("lent", trace.lent),
            ("returned", trace.returned),
            ("answered", trace.answered),
        ];
        let mut reached = stages.into_iter().filter_map(|(stage, time)| Some((stage, time?)));
        let Some((_, first)) = reached.next() else { return };
        // Stages may overlap. Counting only time beyond the earlier ones makes them add up.
        let mut latest = first;
        for (stage, time) in reached {
            let took = time.saturating_sub(latest);
            self.stage_seconds.get_or_create(&[("stage", stage)]).observe(took.as_secs_f64());
            latest += took;
        }
        self.epoch_seconds.observe((latest - first).as_secs_f64());
    }

    pub fn record_request(&self, route: &str, status: u16, took: Duration) {
        let labels = [("route", route.to_owned()), ("status", status.to_string())];
        self.request_seconds.get_or_create(&labels).observe(took.as_secs_f64());
    }

    pub fn record_jump(&self) {
        self.jumps.inc();
    }

    /// All events, and the rejected ones.
    pub fn events(&self) -> (u64, u64) {
        (self.events.get(), self.rejected_events.get())
    }

    /// Everything in the OpenMetrics text format, with gauges taken from `status`.
    pub fn encode(&self, status: &Status) -> String {
        let mut out = String::new();
        text::encode_registry(&mut out, &self.registry)
            .and_then(|()| text::encode(&mut out, &gauges(status)))
            .expect("a string can be written to");
        out
    }
}

fn gauges(status: &Status) -> Registry {
    let mut registry = Registry::with_prefix(PREFIX);
    let mut gauge = |name: &str, help: &str, value: u64| {
        registry.register(name, help, ConstGauge::new(value as i64));
    };
    gauge("ready", "Whether the node keeps up and has no problem", status.is_ready().into());
    if let Some(engine) = &status.engine {
        gauge("done_epoch", "All duties up to this epoch are done", engine.done.0);
        gauge("begun_epoch", "The newest epoch known to have begun", engine.begun.0);
        gauge("complete_epoch", "The newest complete checkpoint", engine.complete.0);
        gauge("stored_epoch", "The checkpoint that the local store holds", engine.stored.0);
        gauge("holding", "Whether new events are held back", engine.holding.into());
        gauge("unsaved_bytes", "What is kept for want of a checkpoint", engine.unsaved_bytes);
        gauge("queued_events", "Events read but not yet ordered", engine.queued_events);
    }
    if let Some(store) = &status.store {
        let tables = || store.tables.iter();
        gauge("store_disk_bytes", "The tables on disk", tables().map(|it| it.disk_bytes).sum());
        gauge("store_cache_bytes", "The read cache", tables().map(|it| it.cache_bytes).sum());
        gauge("store_fetched_keys", "Keys fetched since the start", store.fetched_keys);
        gauge("store_missed_keys", "Those of them that the cache lacked", store.missed_keys);
    }
    if let Some(mesh) = &status.mesh {
        gauge("unreachable_peers", "Peers with no connection", mesh.unreachable.len() as u64);
        gauge("mesh_queued_bytes", "What waits to be sent to peers", mesh.queued_bytes);
        gauge("mesh_kept_bytes", "Data kept in memory for peers", mesh.kept_bytes);
        gauge("mesh_spilled_bytes", "Data kept on disk for peers", mesh.spilled_bytes);
    }
    registry
}
