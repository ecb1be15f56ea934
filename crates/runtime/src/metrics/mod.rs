//! A node's Prometheus metrics. They are recorded per epoch or per request, never per event.
//!
//! Labels come from the program and its configuration, and never from a row, a key or an event.

mod hot_keys;
mod readings;
mod recent;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_api::Application;
use ledgerline_engine::Trace;
use ledgerline_support::Alert;
use parking_lot::Mutex;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use self::hot_keys::HotKeys;
pub use self::readings::add_common;
use self::readings::readings;
pub(crate) use self::recent::Passage;
use self::recent::Recent;
use crate::status::{Activity, Status};

const PREFIX: &str = "ledgerline";
/// Each reason is a time series, so those beyond this many are counted together.
const MAX_REASONS: usize = 64;
const OTHER_REASONS: &str = "other";
const MISFIT_ALERT_LASTS: Duration = Duration::from_secs(300);

type Durations<Labels> = Family<Labels, Histogram, fn() -> Histogram>;

/// What a node counts and times.
pub struct Metrics {
    registry: Registry,
    tallies: Mutex<Tallies>,
    events: Family<[(&'static str, String); 1], Counter>,
    rejections: Family<[(&'static str, String); 2], Counter>,
    rejected_events: Counter,
    state_syncs: Counter,
    repeated_log_bytes: Counter,
    later_slices: Counter,
    look_up_rounds: Counter,
    unplanned_epochs: Counter,
    epoch_events: Histogram,
    largest_group_events: Histogram,
    epoch_seconds: Histogram,
    stage_seconds: Durations<[(&'static str, &'static str); 1]>,
    request_seconds: Durations<[(&'static str, String); 2]>,
}

/// What `status` shows too.
struct Tallies {
    events: u64,
    rejections: BTreeMap<String, u64>,
    hot_keys: HotKeys,
    recent: Recent,
    checkpoint_at: Instant,
    /// With the stream of its event.
    last_misfit: Option<(Instant, String)>,
}

/// From 0.1 ms to 13 s.
fn durations() -> Histogram {
    Histogram::new(exponential_buckets(0.0001, 2.0, 18))
}

fn sizes() -> Histogram {
    Histogram::new(exponential_buckets(1.0, 4.0, 10))
}

impl Metrics {
    pub(crate) fn new(application: &Application) -> Metrics {
        let none_yet = Family::<_, Counter>::default();
        for stream in application.streams() {
            none_yet.get_or_create(&[("stream", stream.name.clone())]).inc_by(0);
        }
        let mut registry = Registry::with_prefix(PREFIX);
        let tallies = Mutex::new(Tallies {
            events: 0,
            rejections: BTreeMap::new(),
            hot_keys: HotKeys::new(),
            recent: Recent::default(),
            checkpoint_at: Instant::now(),
            last_misfit: None,
        });
        macro_rules! register {
            ($($name:ident: $metric:expr, $help:literal;)*) => {{
                $(let $name = $metric;
                registry.register(stringify!($name), $help, $name.clone());)*
                Metrics { registry, tallies, $($name),* }
            }};
        }
        register! {
            rejections: Family::default(), "Rejected events of this shard's lanes";
            events: none_yet, "Events of this shard's lanes that got a result";
            rejected_events: Counter::<u64>::default(), "Those of them that were rejected";
            state_syncs: Counter::<u64>::default(), "Restarts from a checkpoint, for being too far behind";
            repeated_log_bytes: Counter::<u64>::default(),
                "Bytes of batches, before compression, that this shard's lanes hold in vain, as second copies or rivals";
            later_slices: Counter::<u64>::default(),
                "Times that this shard lent rows again within an epoch, which was too large for one slice";
            look_up_rounds: Counter::<u64>::default(),
                "Times that the hub waited for rows that events had looked up, or that were too large to send ahead";
            unplanned_epochs: Counter::<u64>::default(),
                "Epochs that declared too many keys, so that the hub ran them slice by slice";
            epoch_events: sizes(), "Events in an epoch, over all lanes";
            largest_group_events: sizes(), "Events of an epoch that ran on the hub, which only shard 0 counts";
            epoch_seconds: durations(), "Time from an epoch's first stage here to its last";
            stage_seconds: Durations::new_with_constructor(durations as _),
                "Time that an epoch took to reach a stage from the stages before it";
            request_seconds: Durations::new_with_constructor(durations as _),
                "Time to answer an HTTP request";
        }
    }

    pub(crate) fn record_epoch(&self, trace: &Trace) {
        self.repeated_log_bytes.inc_by(trace.skipped_bytes);
        self.later_slices.inc_by(trace.later_slices.into());
        self.look_up_rounds.inc_by(trace.rounds.into());
        self.unplanned_epochs.inc_by(trace.has_undeclared.into());
        self.epoch_events.observe(trace.all_events.into());
        self.largest_group_events.observe(trace.largest_group.into());
        let passage = Passage::of(trace);
        for (stage, took) in passage.stages() {
            self.stage_seconds.get_or_create(&[("stage", stage)]).observe(took.as_secs_f64());
        }
        self.epoch_seconds.observe(passage.took().as_secs_f64());

        let Tallies { events, rejections, recent, last_misfit, .. } = &mut *self.tallies.lock();
        *events += u64::from(trace.events);
        recent.add(passage);
        for (stream, counts) in &trace.streams {
            let stream = || ("stream", stream.clone());
            self.events.get_or_create(&[stream()]).inc_by(counts.events.into());
            if counts.misfits > 0 {
                *last_misfit = Some((Instant::now(), stream().1));
            }
            for (reason, &count) in &counts.rejections {
                let mut reason = label(reason);
                if rejections.len() >= MAX_REASONS && !rejections.contains_key(&reason) {
                    reason = OTHER_REASONS.into();
                }
                *rejections.entry(reason.clone()).or_default() += u64::from(count);
                self.rejections.get_or_create(&[stream(), ("reason", reason)]).inc_by(count.into());
                self.rejected_events.inc_by(count.into());
            }
        }
    }

    pub(crate) fn misfit_alert(&self) -> Option<Alert> {
        let (at, stream) = self.tallies.lock().last_misfit.clone()?;
        (at.elapsed() < MISFIT_ALERT_LASTS).then(|| Alert {
            kind: "schema_misfit".into(),
            message: format!(
                "a result or an emitted record of an event of `{stream}` did not fit its topic's \
                 schema. Either it is plain JSON, and its header `ledgerline-misfit` says why, or it \
                 lacks the member that its header `ledgerline-left-out` names"
            ),
            subject: stream,
        })
    }

    pub(crate) fn record_sample(&self, sample: Vec<Vec<Vec<u8>>>) {
        self.tallies.lock().hot_keys.add(sample);
    }

    /// Counts and times an HTTP request that has been answered.
    pub fn record_request(&self, route: &str, status: u16, took: Duration) {
        let labels = [("route", route.to_owned()), ("status", status.to_string())];
        self.request_seconds.get_or_create(&labels).observe(took.as_secs_f64());
    }

    pub(crate) fn record_state_sync(&self) {
        self.state_syncs.inc();
    }

    pub(crate) fn record_checkpoint(&self) {
        self.tallies.lock().checkpoint_at = Instant::now();
    }

    pub(crate) fn activity(&self, application: &Application) -> Activity {
        let mut tallies = self.tallies.lock();
        let (sampled_events, hot_keys) = tallies.hot_keys.report(application);
        Activity {
            rejections: tallies.rejections.clone(),
            recent_epochs: tallies.recent.report(),
            hot_keys,
            sampled_events,
            checkpoint_age_ms: tallies.checkpoint_at.elapsed().as_millis() as u64,
        }
    }

    /// All events, and the rejected ones.
    pub(crate) fn events(&self) -> (u64, u64) {
        (self.tallies.lock().events, self.rejected_events.get())
    }

    /// Everything in the OpenMetrics text format, with gauges taken from `status`.
    pub fn encode(&self, status: &Status) -> String {
        let mut out = String::new();
        text::encode_registry(&mut out, &self.registry)
            .and_then(|()| text::encode(&mut out, &readings(status)))
            .expect("a string can be written to");
        out
    }
}

/// Any text as a label's value: short, and with nothing that the format would need escaped.
fn label(text: &str) -> String {
    let plain = |c: char| if c.is_control() || c == '"' || c == '\\' { '_' } else { c };
    text.chars().take(200).map(plain).collect()
}
