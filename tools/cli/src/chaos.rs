//! `chaos`: load under faults, and the check of what clients sent and saw.

use std::fs;
use std::io::{stdin, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use ledgerline_config::Config;
use ledgerline_config::security::Role;
use ledgerline_trials::chaos::{
    Fault, Ledger, Operation, Shape, Sources, Trial, Verdict, interleave, schedule,
};
use ledgerline_trials::load::{Accounts, Preset, fresh_seed};
use tokio::runtime::Handle;

#[derive(clap::Args)]
pub struct Chaos {
    /// A new folder for snapshots, data and logs; deleted if the trial passes
    #[arg(long)]
    dir: PathBuf,
    /// Keeps that folder in any case
    #[arg(long)]
    keep: bool,
    /// Decides the events and the faults [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// How many wallets the starting tables have
    #[arg(long, default_value_t = 100_000)]
    wallets: u64,
    /// The starting tables [default: what `generate` writes for --wallets]
    #[arg(long, value_name = "TABLES")]
    from: Option<PathBuf>,
    /// Events a second through Kafka; every node also gets events and reads over HTTP
    #[arg(long, default_value_t = 5_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    rate: u64,
    /// The shape of the traffic
    #[arg(long, value_enum, default_value = "standard")]
    load: Preset,
    /// The time between snapshots
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    snapshot_every: u32,
    /// How long a ledger that ought to work may take to show it
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    patience: u32,
    #[command(flatten)]
    own: OwnCluster,
    #[command(flatten)]
    existing: ExistingCluster,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A cluster of its own, on this machine")]
#[group(conflicts_with = "config")]
struct OwnCluster {
    /// Runs Tallyway from this file, such as examples/sql/tallyway.sql
    #[arg(long, value_name = "FILE.sql")]
    app: Option<PathBuf>,
    /// How many shards it has
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=32))]
    shards: u16,
    /// How many nodes hold each shard
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..=3))]
    replicas: u16,
    /// Deals its nodes and log servers out to so many zones [default: 3 if a zone's fault is named]
    #[arg(long, value_parser = value_parser!(u16).range(3..=8))]
    zones: Option<u16>,
    /// How many Kafka brokers it has; 0 means --native, or with --driven no topics at all
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(0..=8))]
    brokers: u16,
    /// Has no brokers, and its nodes serve the topics themselves
    #[arg(long, conflicts_with_all = ["brokers", "unsynced_sources"])]
    native: bool,
    /// Does not fsync the sources, so a power loss takes their tails
    #[arg(long)]
    unsynced_sources: bool,
    /// A line for the [tuning] section; may be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    tune: Vec<String>,
    /// The faults to draw from [default: all, unless --operations is given]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How many rounds of faults there are [default: one for each fault]
    #[arg(long)]
    rounds: Option<u16>,
    /// What an operator does, at random places among the rounds [default: all, unless --faults is given]
    #[arg(long, value_enum, value_delimiter = ',')]
    operations: Vec<Operation>,
    /// Sends no load and judges nothing, but breaks the cluster as standard input says; keeps the folder
    #[arg(long, conflicts_with_all = ["faults", "rounds", "operations", "reconfigure"])]
    driven: bool,
    /// Begins a reconfiguration before each round, which moves every node to another shard
    #[arg(long, alias = "changes")]
    reconfigure: bool,
    /// Makes those reconfigurations, and every resize, also change the number of lanes
    #[arg(long)]
    change_lanes: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "An existing cluster, which somebody else breaks and mends")]
struct ExistingCluster {
    /// Its configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// How long the load lasts
    #[arg(long, default_value_t = 60, requires = "config")]
    seconds: u32,
}

impl Chaos {
    pub async fn run(self) -> Result<()> {
        let runtime = Handle::current();
        tokio::task::spawn_blocking(move || self.run_trial(&runtime)).await?
    }

    fn run_trial(&self, runtime: &Handle) -> Result<()> {
        let trial = self.prepare()?;
        let (seed, dir) = (trial.seed, trial.dir.display());
        if self.own.driven {
            return trial.drive(&self.own.shape(), runtime, stdin().lock(), stdout());
        }
        eprintln!("The seed is {seed}.");
        let verdict = match &self.existing.config {
            Some(config) => self.existing.run(config, &trial, runtime),
            None => self.own.run(&trial, runtime),
        };
        let verdict = verdict.with_context(|| format!("chaos failed: seed {seed}; see {dir}"))?;
        println!("chaos passed: seed {seed}, {verdict}");
        if !self.keep {
            fs::remove_dir_all(&trial.dir).with_context(|| format!("cannot delete {dir}"))?;
        }
        Ok(())
    }

    fn prepare(&self) -> Result<Trial> {
        let (accounts, shown) = (Accounts::new(self.wallets)?, self.dir.display());
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot create {shown}"))?;
        ensure!(self.dir.read_dir()?.next().is_none(), "{shown} is not empty; name a new --dir");
        let dir = self.dir.canonicalize()?;
        let tables = self.from.clone().unwrap_or_else(|| dir.join("tables"));
        if self.from.is_none() {
            accounts.write_tables(&tables)?;
        }
        ensure!(tables.is_dir(), "--from {} is not a folder of tables", tables.display());
        Ok(Trial {
            binary: std::env::current_exe().context("cannot find this program's own file")?,
            app: self.own.app.clone(),
            dir,
            tables,
            accounts,
            load: self.load.load(),
            seed: self.seed.unwrap_or_else(fresh_seed),
            rate: self.rate,
            snapshot_interval: Duration::from_secs(self.snapshot_every.into()),
            patience: Duration::from_secs(self.patience.into()),
        })
    }
}

impl OwnCluster {
    fn shape(&self) -> Shape {
        let OwnCluster { shards, replicas, unsynced_sources, reconfigure, .. } = *self;
        let brokers = if self.native { 0 } else { self.brokers };
        Shape {
            shards,
            replicas,
            zones: self.zones.or(self.faults.iter().any(|it| it.strikes_a_zone()).then_some(3)),
            brokers,
            serves_topics: self.native || (brokers == 0 && !self.driven),
            unsynced_sources: unsynced_sources && brokers > 0,
            tuning: self.tune.clone(),
            reconfigure,
            change_lanes: self.change_lanes,
            slowable: brokers >= 3
                && (self.faults.is_empty() || self.faults.iter().any(|it| it.slows_a_broker())),
        }
    }

    fn run(&self, trial: &Trial, runtime: &Handle) -> Result<Verdict> {
        let shape = self.shape();
        let has_one_version =
            |operation: &Operation| self.app.is_some() && *operation == Operation::ActivateVersion;
        ensure!(
            !self.operations.iter().any(has_one_version),
            "an application in SQL has only one version"
        );
        let is_possible = |operation: &&Operation| {
            (shape.brokers > 0 || !operation.needs_brokers()) && !has_one_version(operation)
        };
        if let Some(operation) = self.operations.iter().find(|it| !is_possible(it)) {
            anyhow::bail!("{operation} needs an outside Kafka; give --brokers 1 or more");
        }
        if let Some(fault) = self.faults.iter().find(|fault| !fault.suits(&shape)) {
            anyhow::bail!("no ledger of this shape survives {fault}; give --brokers 3");
        }
        let (wanted, operations) = match (&self.faults[..], &self.operations[..]) {
            ([], []) => (Fault::value_variants(), Operation::value_variants()),
            named => named,
        };
        ensure!(self.rounds.is_none() || !wanted.is_empty(), "--rounds needs --faults");
        let faults: Vec<_> = wanted.iter().copied().filter(|fault| fault.suits(&shape)).collect();
        let rounds = schedule(trial.seed, &faults, self.rounds.map_or(faults.len(), usize::from));
        let operations = Vec::from_iter(operations.iter().filter(is_possible).copied());
        trial.stage(&shape, &interleave(trial.seed, rounds, &operations), runtime, &tell)
    }
}

impl ExistingCluster {
    fn run(&self, file: &Path, trial: &Trial, runtime: &Handle) -> Result<Verdict> {
        let config = Config::load(file)?;
        let topics = config.topics_access(Role::Write)?.context(
            "`chaos` needs topics; that ledger has neither [kafka] nor a `kafka` under [[nodes]]",
        )?;
        let ledger = Ledger {
            config: file.to_owned(),
            brokers: topics.brokers,
            security: topics.security,
            topic_prefix: topics.prefix,
            serves_topics: config.serves_topics(),
            nodes: config.nodes.iter().map(|node| config.security.url(&node.http)).collect(),
            http: Ledger::http_client(config.security.client(Role::Write)?)?,
        };
        let sources = if config.kafka.is_some_and(|kafka| kafka.allow_event_loss_on_power_cut) {
            Sources::MayLoseTails
        } else {
            Sources::Whole
        };
        trial.observe(&ledger, sources, Duration::from_secs(self.seconds.into()), runtime, &tell)
    }
}

fn tell(news: String) {
    eprintln!("{news}");
}
