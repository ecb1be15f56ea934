//! A ledger under load and faults, held to its promises from outside.
//!
//! Clients use the ledger in every way that it offers, and keep a [`Record`] of what they send
//! and see. Meanwhile faults strike: those of a seeded [`schedule`] on a cluster that the trial
//! starts, with an operator's [work](Operation) in between, or anybody's on a cluster elsewhere.
//! When all is mended, the topics are read back and
//! the record is [checked](check) against them and against a serial run.

mod check;
mod clients;
mod driven;
mod operator;
mod play;
mod record;
mod schedule;
mod stage;
mod topics;
mod upgrade;

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_kafka::{Error as KafkaError, Security, TopicPartition};
use tokio::runtime::Handle;

pub use self::check::{Sources, Verdict, check};
use self::clients::Clients;
pub use self::operator::Operation;
use self::play::Play;
pub use self::record::{
    Export, Fate, Input, Key, Keyed, KeyedCopy, Partition, Read, Record, Reply, Seen, Sent,
};
pub use self::schedule::{Fault, Round, Step, interleave, schedule};
pub use self::stage::Shape;
use self::stage::Stage;
use crate::Stream;
use crate::load::{Accounts, Load};
use crate::model::Model;

const NEWS_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The load of a trial, and its bounds. Its methods block, and tell their progress to `news`.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The `ledgerline` executable.
    pub binary: PathBuf,
    /// Tallyway in SQL, if a ledger of its own is to run that.
    pub app: Option<PathBuf>,
    /// An empty folder for everything that the trial writes, as an absolute path.
    pub dir: PathBuf,
    /// The folder of the ledger's starting tables.
    pub tables: PathBuf,
    /// The accounts in those tables.
    pub accounts: Accounts,
    /// The shape of the traffic.
    pub load: Load,
    /// Decides the events.
    pub seed: u64,
    /// Events a second through Kafka.
    pub rate: u64,
    /// The time between two snapshots.
    pub snapshot_interval: Duration,
    /// How long a ledger that ought to work may take to show it.
    pub patience: Duration,
}

/// How clients reach a cluster.
#[derive(Clone, Debug)]
pub struct Ledger {
    /// Its configuration file.
    pub config: PathBuf,
    /// Some of the brokers, as `host:port,host:port`.
    pub brokers: String,
    /// What they ask of a client.
    pub security: Security,
    /// What the names of its topics start with.
    pub topic_prefix: String,
    /// Whether those brokers are its own nodes, which refuse odd batches.
    pub serves_topics: bool,
    /// The URL of each node's HTTP API.
    pub nodes: Vec<String>,
    /// From [`Ledger::http_client`].
    pub http: reqwest::Client,
}

impl Ledger {
    /// Adds a trial's time limits to a client that has whatever credentials the nodes ask for.
    pub fn http_client(builder: reqwest::ClientBuilder) -> Result<reqwest::Client> {
        let timeout = clients::HTTP_TIMEOUT;
        Ok(builder.no_proxy().connect_timeout(timeout / 5).timeout(timeout).build()?)
    }

    fn source(&self, (stream, index): (Stream, u32)) -> TopicPartition {
        TopicPartition::new(format!("{}{}", self.topic_prefix, stream.name()), index as i32)
    }
}

impl Trial {
    /// Loads a running cluster for some time, while somebody else breaks and mends it.
    pub fn observe(
        &self,
        ledger: &Ledger,
        sources: Sources,
        time: Duration,
        runtime: &Handle,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        let mut clients = Clients::start(self, ledger, runtime)?;
        news(format!("Recording for {time:?}. Faults may begin."));
        let end = clients.elapsed() + time;
        while let Some(left) = end.checked_sub(clients.elapsed()) {
            std::thread::sleep(left.min(NEWS_INTERVAL));
            clients.check()?;
            news(format!("{:6.1} s  {clients}", clients.elapsed().as_secs_f64()));
        }
        clients.expect_http("at the end of the load", || Ok(()))?;
        clients.expect_answers("at the end of the load", || Ok(()))?;
        clients.end_load()?;
        clients.expect_results("after the load", |_| true, || Ok(()))?;
        self.judge(clients, ledger, sources, false, news)
    }

    /// Starts a cluster on this machine, and loads it through these steps.
    pub fn stage(
        &self,
        shape: &Shape,
        steps: &[Step],
        runtime: &Handle,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        let mut stage = Stage::start(self, shape, runtime).context("cannot start the cluster")?;
        let ledger = stage.ledger()?;
        let mut clients = Clients::start(self, &ledger, runtime)?;
        let mut play = Play { shape, stage: &mut stage, clients: &mut clients, news };
        if let Err(error) = play.all(steps) {
            return stage.save_statuses().and(Err(error));
        }
        let mut faults = steps.iter().flat_map(Step::faults);
        let loses_power = faults.clone().any(|fault| fault.cuts_power());
        let may_lose = loses_power && shape.unsynced_sources;
        let sources = if may_lose { Sources::MayLoseTails } else { Sources::Whole };
        let has_stranger = faults.any(|fault| *fault == Fault::ForeignWriter);
        let verdict = self.judge(clients, &ledger, sources, has_stranger, news);
        stage.supervise().and(verdict)
    }

    /// Makes a request of the trial's own, and repeats it while Kafka fails it in a way that may
    /// pass. On a busy machine, Kafka can fence a healthy broker at any moment.
    fn patiently<T>(&self, mut ask: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + self.patience;
        loop {
            match ask() {
                Err(error) if may_pass(&error) && Instant::now() < deadline => {
                    std::thread::sleep(RETRY_INTERVAL);
                }
                outcome => return outcome,
            }
        }
    }

    fn snapshots_dir(&self) -> PathBuf {
        self.dir.join("snapshots")
    }

    /// The binary, with every version of the application that an operator may have activated.
    fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(["--versions", "99"]);
        command
    }

    fn judge(
        &self,
        clients: Clients,
        ledger: &Ledger,
        sources: Sources,
        has_stranger: bool,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        news("Exporting a final snapshot, reading the topics back, and checking".into());
        let mut record = clients.finish()?;
        // A consumer that resumes in mid-batch after a lost tail also meets records without a signature.
        record.disturbed.retain(|_| has_stranger);
        let partitions = topics::read(ledger, self, &record, has_stranger)?;
        check(&record, &partitions, sources, Model::load(&self.tables)?)
    }
}

fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(KafkaError::is_retriable)
}
