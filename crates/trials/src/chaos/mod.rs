//! A ledger under load and faults, held to its promises from outside.
//!
//! Clients use the ledger through every door that it has, and keep a [`Record`] of what they send
//! and see. Meanwhile faults strike: those of a seeded [`schedule`] on a cluster that the trial
//! starts, or anybody's on a cluster elsewhere. When all is mended, the topics are read back and
//! the record is [checked](check) against them and against a serial run.

mod check;
mod clients;
mod record;
mod schedule;
mod stage;
mod topics;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ledgerline_kafka::{Security, TopicPartition};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::runtime::Handle;

pub use self::check::{Sources, Verdict, check};
use self::clients::Clients;
pub use self::record::{Export, Fate, Key, Partition, Read, Record, Seen, Sent};
pub use self::schedule::{Fault, Round, schedule};
pub use self::stage::Shape;
use self::stage::Stage;
use crate::Stream;
use crate::load::{Accounts, Load};
use crate::model::Model;
use crate::verify::Promise;

const WARMUP: Duration = Duration::from_secs(3);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);
const NEWS_INTERVAL: Duration = Duration::from_secs(5);
/// The disks are copied every so many rounds, so an old disk may be of any age up to that.
const ROUNDS_PER_DISK_COPY: usize = 8;
/// About how long an undisturbed change of small tables takes.
const LATEST_FAULT_IN_CHANGE_MS: u64 = 3_000;

/// The load of a trial, and its bounds. Its methods block, and tell their progress to `news`.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The `ledgerline` executable.
    pub binary: PathBuf,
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
        while let Some(left) = time.checked_sub(clients.elapsed()) {
            std::thread::sleep(left.min(NEWS_INTERVAL));
            clients.check()?;
            news(format!("{:6.1} s  {clients}", clients.elapsed().as_secs_f64()));
        }
        clients.end_load()?;
        self.expect_results(&mut clients, "after the load", || Ok(()))?;
        self.judge(clients, ledger, sources, news)
    }

    /// Starts a cluster on this machine, and loads it through these rounds of faults.
    pub fn stage(
        &self,
        shape: &Shape,
        rounds: &[Round],
        runtime: &Handle,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        let mut stage = Stage::start(self, shape, runtime).context("cannot start the cluster")?;
        let ledger = stage.ledger()?;
        let mut clients = Clients::start(self, &ledger, runtime)?;
        let mut play = Play { trial: self, shape, stage: &mut stage, clients: &mut clients, news };
        if let Err(error) = play.all(rounds) {
            return stage.save_statuses().and(Err(error));
        }
        let loses_power =
            rounds.iter().flat_map(|round| &round.faults).any(|fault| fault.cuts_power());
        let may_lose = loses_power && !shape.sync_inputs;
        let sources = if may_lose { Sources::MayLoseTails } else { Sources::Whole };
        let verdict = self.judge(clients, &ledger, sources, news);
        stage.supervise().and(verdict)
    }

    fn snapshots_dir(&self) -> PathBuf {
        self.dir.join("snapshots")
    }

    fn expect_results(
        &self,
        clients: &mut Clients,
        when: &str,
        meanwhile: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        let Some(silent) = clients.probe(meanwhile)? else { return Ok(()) };
        Promise::Progress.broken(format!("{silent} gave no result for {:?} {when}", self.patience))
    }

    fn judge(
        &self,
        clients: Clients,
        ledger: &Ledger,
        sources: Sources,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        news("Exporting a final snapshot, reading the topics back, and checking".into());
        let record = clients.finish()?;
        let partitions = topics::read(ledger, self.patience)?;
        check(&record, &partitions, sources, Model::load(&self.tables)?)
    }
}

/// The rounds of a trial on its own cluster.
struct Play<'a> {
    trial: &'a Trial,
    shape: &'a Shape,
    stage: &'a mut Stage,
    clients: &'a mut Clients,
    news: &'a dyn Fn(String),
}

impl Play<'_> {
    fn all(&mut self, rounds: &[Round]) -> Result<()> {
        self.wait(WARMUP)?;
        let mut recovered = true;
        for (number, round) in rounds.iter().enumerate() {
            if number % ROUNDS_PER_DISK_COPY == 0 {
                self.stage.copy_disks()?;
            }
            self.round(round, recovered).with_context(|| format!("in round {}", number + 1))?;
            recovered = round.respite.is_none();
        }
        self.recover()?;
        self.clients.end_load()?;
        self.expect_results("after the load")
    }

    /// A fault need be masked only if it is alone, and finds the cluster `recovered`.
    fn round(&mut self, round: &Round, recovered: bool) -> Result<()> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(round.seed);
        if self.shape.changes {
            self.stage.begin_change()?;
            self.tell("changing the layout".into());
            self.wait(Duration::from_millis(round.seed % LATEST_FAULT_IN_CHANGE_MS))?;
        }
        for (index, &fault) in round.faults.iter().enumerate() {
            let victim = self.stage.strike(fault, &mut random)?;
            self.tell(format!("{fault}: {victim}"));
            self.wait(round.hold)?;
            if recovered && index == 0 && fault.is_masked(self.shape) {
                self.expect_results(&format!("during {fault} of {victim}"))?;
            }
        }
        self.tell("mending".into());
        self.stage.repair()?;
        match round.respite {
            Some(respite) => self.wait(respite),
            None => self.recover(),
        }
    }

    fn recover(&mut self) -> Result<()> {
        self.expect_results("after all was mended")?;
        self.stage.finish_change()?;
        self.stage.await_recovery()?;
        self.tell(format!("recovered; {}", self.clients));
        Ok(())
    }

    fn expect_results(&mut self, when: &str) -> Result<()> {
        self.trial.expect_results(self.clients, when, || self.stage.supervise())
    }

    fn wait(&mut self, time: Duration) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < time {
            std::thread::sleep(SUPERVISION_INTERVAL);
            self.stage.supervise()?;
        }
        self.clients.check()
    }

    fn tell(&self, what: String) {
        (self.news)(format!("{:6.1} s  {what}", self.clients.elapsed().as_secs_f64()));
    }
}
