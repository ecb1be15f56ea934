//! `doctor`: measures a deployment's servers, checks its rights and settings, and says what p99 to
//! expect and what to change first.
//!
//! Every check writes into one [`Exam`] as it goes, so whatever is known at a deadline is reported.
//! Each run names its own scratch topic and objects. At its end it deletes them, and those that it
//! found at its start, so it cleans up after a killed run and does not disturb one that is running.

mod brokers;
mod judge;
mod listeners;
mod processes;
mod report;
mod stores;
mod zones;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use ledgerline_config::{Config, NO_LOG_SERVERS};
use ledgerline_runtime::status::credentials;
use tokio::time::{sleep, timeout};

use self::report::{Report, Severity};
use crate::{Application, shutdown_signal};

/// How long one server is measured for, in one way.
const SAMPLING_TIME: Duration = Duration::from_secs(2);
const SAMPLING_PAUSE: Duration = Duration::from_millis(5);
/// How long a server gets for one answer.
const PATIENCE: Duration = Duration::from_secs(8);
/// With one [`PATIENCE`] before it and one after, the command ends within a minute.
const CHECKING_TIME: Duration = Duration::from_secs(38);

/// Which deployment to check.
#[derive(Debug, clap::Args)]
pub struct Doctor {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Prints the measurements, the estimate and the findings as JSON.
    #[arg(long)]
    json: bool,
    /// Fails on any finding, such as a slow server, and not only on problems.
    #[arg(long)]
    strict: bool,
}

/// One run of `doctor`.
struct Exam {
    config: Config,
    /// Tells this run's scratch topic and objects from those of other runs.
    id: u64,
    report: Mutex<Report>,
    /// Deletions, each noted before the thing that it deletes is made.
    cleanups: Mutex<Vec<BoxFuture<'static, Result<()>>>>,
}

impl Doctor {
    pub(super) async fn run(self, application: Arc<Application>) -> Result<()> {
        let (config, id) = (Config::load(&self.config)?, rand::random());
        let exam = Exam { config, id, report: Mutex::default(), cleanups: Mutex::default() };
        let is_interrupted = tokio::select! {
            () = exam.check_all(&application) => false,
            () = shutdown_signal() => true,
        };
        exam.check_certificates();
        let cleanups = std::mem::take(&mut *exam.cleanups.lock().expect("no holder panics"));
        for error in
            join_all(cleanups.into_iter().map(patiently)).await.into_iter().flat_map(Result::err)
        {
            let advice = "The next run deletes it";
            exam.find(Severity::Warning, format!("scratch data may be left: {error:#}. {advice}"));
        }
        ensure!(!is_interrupted, "`doctor` was interrupted");

        let mut report = exam.report();
        judge::conclude(&mut report, &exam.config);
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(&*report)?),
            false => print!("{report}"),
        }
        if !report.ready || (self.strict && !report.findings.is_empty()) {
            bail!("the deployment is not ready; see the findings");
        }
        Ok(())
    }
}

impl Exam {
    /// Looks at those that are on this machine. `status` knows which each process uses.
    fn check_certificates(&self) {
        let security = &self.config.security;
        security.mesh.iter().for_each(|files| drop(files.mutual_acceptor()));
        security.http.iter().for_each(|files| drop(files.acceptor()));
        for alert in credentials::alerts() {
            let has_expired = alert.kind == credentials::EXPIRED;
            self.find(
                if has_expired { Severity::Problem } else { Severity::Warning },
                alert.message,
            );
        }
    }

    async fn check_all(&self, application: &Arc<Application>) {
        self.check_configuration();
        let identity = patiently(stores::identity(self, application)).await;
        let identity = identity.inspect_err(|error| self.fail("the checkpoint store", error));
        let ledger = identity.as_ref().ok().and_then(|it| Some(it.as_ref()?.ledger));
        let kafka = async {
            let Some(kafka) = &self.config.kafka else { return Ok(()) };
            brokers::check(self, kafka, application, identity.as_ref().ok()).await
        };
        let stores = self.config.checkpoints.locations().map(|it| stores::check(self, it));
        // A first location that has just failed would only fail again.
        let stores = stores.skip(usize::from(identity.is_err()));
        tokio::join!(
            self.attempt("Kafka", kafka),
            self.attempt("a node or log server", processes::check(self, ledger).map(Ok)),
            zones::check(self),
            self.attempt("a node's Kafka port", listeners::check(self, ledger)),
            join_all(stores.map(|check| self.attempt("the checkpoint store", check))),
        );
    }

    /// Finds what loads, but keeps a cluster from starting or from outliving a machine.
    fn check_configuration(&self) {
        let (config, kafka) = (&self.config, self.config.kafka.as_ref());
        if !config.is_cluster() {
            return;
        }
        if config.log_servers.is_empty() {
            self.find(Severity::Problem, NO_LOG_SERVERS);
        }
        let addresses = config.nodes.iter().flat_map(|it| &it.mesh);
        let mut addresses = addresses.chain(config.log_servers.iter().map(|it| &it.address));
        if let Err(error) = addresses.try_for_each(|it| ledgerline_mesh::check_exposure(config, it))
        {
            self.find(Severity::Problem, error.to_string());
        }
        let risks = [
            (
                config.log_replication() < 3,
                "the order log has one copy. Fix: run three log servers",
            ),
            (
                kafka.is_some_and(|it| it.replication < 3),
                "Kafka keeps under three copies. Fix: set `replication = 3` under [kafka]",
            ),
            (
                config.members().all(|(id, _)| id.replica == 0),
                "the ledger stalls while any node is down. Fix: give each shard two nodes",
            ),
            (
                kafka.is_some_and(|it| it.allow_event_loss_on_power_cut),
                "sources are not fsynced, so a power cut can lose acknowledged events. Fix: remove `allow_event_loss_on_power_cut`, unless you accept that",
            ),
        ];
        for (_, risk) in risks.into_iter().filter(|(is_run, _)| *is_run) {
            self.find(Severity::Warning, risk);
        }
    }

    /// Runs a check, whose failure or lateness is a problem.
    async fn attempt(&self, subject: &str, check: impl Future<Output = Result<()>>) {
        let outcome = timeout(CHECKING_TIME, check).await.context("it answers too slowly");
        if let Err(error) = outcome.flatten() {
            self.fail(subject, &error);
        }
    }

    fn fail(&self, subject: &str, error: &anyhow::Error) {
        self.find(Severity::Problem, format!("{subject} failed its check: {error:#}"));
    }

    fn find(&self, severity: Severity, message: impl Into<String>) {
        self.report().find(severity, message.into());
    }

    fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().expect("no holder panics")
    }

    fn at_end(&self, cleanup: impl Future<Output = Result<()>> + Send + 'static) {
        self.cleanups.lock().expect("no holder panics").push(Box::pin(cleanup));
    }
}

async fn patiently<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = timeout(PATIENCE, request).await.ok();
    answer.with_context(|| format!("no answer came within {} s", PATIENCE.as_secs()))?
}

/// One timed request.
struct Sample<T> {
    sent: SystemTime,
    ms: f64,
    answer: T,
}

impl<T> Sample<T> {
    /// The least by which a clock must be ahead of ours, if it read `stamp_ms` during this request.
    /// It may have rounded down by `tick_ms`.
    fn clock_ms(&self, stamp_ms: i64, tick_ms: i64) -> i64 {
        let ahead_ms = stamp_ms - millis_since_1970(self.sent);
        0.clamp(ahead_ms - self.ms as i64 - 2, ahead_ms + tick_ms)
    }
}

fn millis_since_1970(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

/// Repeats a request for [`SAMPLING_TIME`], after one that makes the connection and does not count.
/// Returns at least one sample.
async fn sample<T, F>(request: impl Fn() -> F) -> Result<Vec<Sample<T>>>
where
    F: Future<Output = Result<T>>,
{
    patiently(request()).await?;
    let (began, mut samples) = (Instant::now(), Vec::new());
    while samples.is_empty() || began.elapsed() < SAMPLING_TIME {
        sleep(SAMPLING_PAUSE).await;
        let (sent, started) = (SystemTime::now(), Instant::now());
        let answer = patiently(request()).await?;
        samples.push(Sample { sent, ms: started.elapsed().as_secs_f64() * 1e3, answer });
    }
    Ok(samples)
}
