//! One measured run, on any database.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use ledgerline_load::{Meter, Options};
use ledgerline_trials::load::{Accounts, Draft, Generator, Load, fresh_seed};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::audit::{Audit, Verdict};

/// Events that are still unsent this long after the schedule's end stay so.
const GRACE: Duration = Duration::from_millis(500);

/// One connection to a database.
pub trait Client: Send + 'static {
    /// Returns once the events are durable.
    fn run(&mut self, events: &[Draft]) -> impl Future<Output = Result<Vec<Verdict>>> + Send;

    /// Reads every balance, which also warms the database's cache.
    async fn audit(&mut self, accounts: Accounts) -> Result<Audit>;
}

#[derive(Clone, Copy, clap::Args)]
pub struct Run {
    /// Events a second. One that the database cannot reach shows its top rate
    #[arg(long)]
    rate: NonZeroU64,
    /// How many connections send
    #[arg(long)]
    clients: NonZeroUsize,
    /// The most events in one request
    #[arg(long)]
    batch: NonZeroUsize,
    /// Gives events ids that rise with time, in place of random ones
    #[arg(long)]
    ordered_ids: bool,
    /// How long to measure
    #[arg(long)]
    seconds: NonZeroU64,
    /// How many seconds to send before that
    #[arg(long)]
    warmup: u64,
}

struct Traffic {
    meter: Arc<Meter>,
    began_ms: u64,
    /// With the number of its next event.
    generator: Mutex<(Generator, u64)>,
    /// What the answers add up to, and how many of them were rejections.
    expected: Mutex<(Audit, u64)>,
}

impl Run {
    pub async fn measure<C: Client>(
        self,
        accounts: Accounts,
        connect: impl AsyncFn() -> Result<C>,
    ) -> Result<()> {
        let (rate, seconds, seed) = (self.rate.get(), self.seconds.get(), fresh_seed());
        let mut generator = Generator::new(accounts, Load::STANDARD, seed)?;
        if self.ordered_ids {
            generator.order_ids();
        }
        let (mut auditor, mut clients) = (connect().await?, Vec::new());
        for _ in 0..self.clients.get() {
            clients.push(connect().await?);
        }
        let before = auditor.audit(accounts).await?;
        let totals = before.totals;
        let options = Options { config: "".into(), rate, seconds, warmup: self.warmup, seed };
        let traffic = Arc::new(Traffic {
            meter: Meter::start(rate, &options),
            began_ms: UNIX_EPOCH.elapsed()?.as_millis() as u64,
            generator: Mutex::new((generator, 0)),
            expected: Mutex::new((before, 0)),
        });
        let senders = clients.into_iter().map(|client| self.send(client, traffic.clone()));
        ledgerline_load::finish(JoinSet::from_iter(senders)).await?;

        let found = auditor.audit(accounts).await?;
        let ((expected, rejected), sent) = (&*traffic.expected.lock(), traffic.generator.lock().1);
        ensure!(found.totals == totals, "the money was {totals:?}, and is {:?}", found.totals);
        ensure!(found == *expected, "the answers come to {expected:?}, but the rows to {found:?}");
        let percent = 100.0 * *rejected as f64 / sent as f64;
        println!("{}; {percent:.1}% rejected, balances agree", traffic.meter.figures());
        Ok(())
    }

    async fn send(self, mut client: impl Client, traffic: Arc<Traffic>) -> Result<()> {
        let end = Duration::from_secs(self.warmup + self.seconds.get()) + GRACE;
        while traffic.meter.elapsed() < end {
            let (times, events) = traffic.take_due(self.batch.get());
            if events.is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
                continue;
            }
            let verdicts = client.run(&events).await?;
            traffic.meter.record(&times);
            ensure!(verdicts.len() == events.len(), "a batch lacks an answer for each event");
            let (expected, rejected) = &mut *traffic.expected.lock();
            for (event, verdict) in events.iter().zip(verdicts) {
                expected.book(event, verdict);
                *rejected += u64::from(verdict != Verdict::Applied);
            }
        }
        Ok(())
    }
}

impl Traffic {
    /// The oldest events that are due, and when each was.
    fn take_due(&self, most: usize) -> (Vec<Duration>, Vec<Draft>) {
        let ((generator, next), now) = (&mut *self.generator.lock(), self.meter.elapsed());
        let schedule = (*next..).map_while(|number| self.meter.time_of(number));
        let times = Vec::from_iter(schedule.take_while(|&time| time <= now).take(most));
        *next += times.len() as u64;
        let draw = |time: &Duration| generator.next(self.began_ms + time.as_millis() as u64);
        let events = times.iter().map(draw).collect();
        (times, events)
    }
}
