//! The last epochs' timings, kept exactly: a histogram's buckets are too coarse for a live plot.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ledgerline_engine::Trace;

use crate::status::RecentEpochs;

const WINDOW: Duration = Duration::from_secs(2);
const MAX_EPOCHS: usize = 1024;
const STAGES: [&str; 7] =
    ["logged", "declared", "planned", "fetched", "lent", "returned", "answered"];

/// One epoch's time in each stage that it had here.
pub(crate) struct Passage {
    ended: Instant,
    stages: [Option<Duration>; STAGES.len()],
    events: u32,
    largest_group: u32,
}

impl Passage {
    /// Stages may overlap. Counting only time beyond the earlier ones makes them add up.
    pub fn of(trace: &Trace) -> Passage {
        let Trace { logged, declared, gathered, fetched, lent, returned, answered, .. } = *trace;
        let mut latest = trace.begun;
        let stages = [logged, declared, gathered, fetched, lent, returned, answered].map(|time| {
            let took = time?.saturating_sub(latest?);
            latest = latest.max(time);
            Some(took)
        });
        let (events, largest_group) = (trace.all_events, trace.largest_group);
        Passage { ended: Instant::now(), stages, events, largest_group }
    }

    pub fn stages(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        STAGES.into_iter().zip(self.stages).filter_map(|(stage, took)| Some((stage, took?)))
    }

    pub fn took(&self) -> Duration {
        self.stages.iter().flatten().sum()
    }
}

#[derive(Default)]
pub(super) struct Recent(VecDeque<Passage>);

impl Recent {
    pub fn add(&mut self, passage: Passage) {
        self.0.truncate(MAX_EPOCHS - 1);
        self.0.push_front(passage);
    }

    pub fn report(&self) -> Option<RecentEpochs> {
        let now = Instant::now();
        let epochs: Vec<_> = self.0.iter().take_while(|it| now - it.ended < WINDOW).collect();
        let mut durations: Vec<_> = epochs.iter().map(|epoch| epoch.took()).collect();
        durations.sort_unstable();
        let percentile = |percent| durations.get(durations.len() * percent / 100).copied();
        let mean = |of: &dyn Fn(&Passage) -> f64| {
            epochs.iter().map(|epoch| of(epoch)).sum::<f64>() / epochs.len() as f64
        };
        let stage = |(index, name): (usize, &str)| {
            (name.into(), mean(&|epoch| epoch.stages[index].map_or(0.0, milliseconds)))
        };
        Some(RecentEpochs {
            p50_ms: milliseconds(percentile(50)?),
            p99_ms: milliseconds(percentile(99)?),
            stages_ms: STAGES.into_iter().enumerate().map(stage).collect(),
            events: mean(&|epoch| epoch.events.into()),
            largest_group: mean(&|epoch| epoch.largest_group.into()),
        })
    }
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
