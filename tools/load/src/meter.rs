//! A schedule of requests, and how late their answers were.

use std::fmt::{self, Display};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use parking_lot::Mutex;

use crate::Options;

/// A rate is held if 99% of the requests take less than this.
const HELD: Duration = Duration::from_millis(150);

/// Its time runs from when it is made.
pub struct Meter {
    pub(crate) rate: u64,
    began: Instant,
    warmup: Duration,
    pub(crate) end: Duration,
    /// The latencies in microseconds of those that were due after the warm-up, and how many of all
    /// were answered between that and the end.
    counts: Mutex<(Histogram<u64>, u64)>,
}

/// What a meter has measured. It displays as one line.
pub struct Figures {
    offered: u64,
    finished: f64,
    unsent: u64,
    /// The median, the 99th percentile and the longest.
    latencies: [Duration; 3],
}

impl Meter {
    /// A schedule of so many requests a second.
    pub fn start(rate: u64, options: &Options) -> Arc<Meter> {
        let warmup = Duration::from_secs(options.warmup);
        let counts = Mutex::new((Histogram::new(3).expect("three digits are possible"), 0));
        let end = warmup + Duration::from_secs(options.seconds);
        Arc::new(Meter { rate, began: Instant::now(), warmup, end, counts })
    }

    /// When the request with this number is due, unless that is after the end.
    pub fn time_of(&self, number: u64) -> Option<Duration> {
        let time = Duration::try_from_secs_f64(number as f64 / self.rate as f64).ok()?;
        (time < self.end).then_some(time)
    }

    /// The time now.
    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// Notes that the requests that were due at these times have just been answered.
    pub fn record(&self, times: &[Duration]) {
        let now = self.elapsed();
        let (latencies, finished) = &mut *self.counts.lock();
        for time in times.iter().filter(|&&time| time >= self.warmup) {
            *latencies += now.saturating_sub(*time).as_micros() as u64;
        }
        *finished += if (self.warmup..self.end).contains(&now) { times.len() as u64 } else { 0 };
    }

    /// What it has measured so far.
    pub fn figures(&self) -> Figures {
        let ((latencies, finished), span) = (&*self.counts.lock(), self.end - self.warmup);
        Figures {
            offered: self.rate,
            finished: *finished as f64 / span.as_secs_f64(),
            unsent: (self.rate * span.as_secs()).saturating_sub(latencies.len()),
            latencies: [0.5, 0.99, 1.0]
                .map(|it| Duration::from_micros(latencies.value_at_quantile(it))),
        }
    }
}

impl Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Figures { offered, finished, unsent, latencies } = self;
        let [p50, p99, longest] = latencies.map(|it| it.as_secs_f64() * 1e3);
        write!(formatter, "offered {offered}/s, finished {finished:.0}/s, ")?;
        if *unsent > 0 {
            return write!(formatter, "NOT held, as {unsent} were never sent");
        }
        write!(formatter, "p50 {p50:.1} ms, p99 {p99:.1} ms, longest {longest:.0} ms: ")?;
        formatter.write_str(if latencies[1] < HELD { "held" } else { "NOT held" })
    }
}
