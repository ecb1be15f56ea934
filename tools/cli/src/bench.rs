//! `bench`: runs of Tallyway's load, and their figures.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use ledgerline_config::security::Role;
use ledgerline_config::{Config, TopicsAccess};
use ledgerline_trials::bench::{
    Bench, Burst, HttpTarget, KafkaClient, KafkaTarget, Part, Plan, Report, Search, Target,
};
use ledgerline_trials::load::{Load, Preset, fresh_seed};

use crate::floor::FLOOR_PREFIX;
use crate::generate::Size;
use crate::progress::ProgressLine;
use crate::reports;

/// After the first run, brokers and nodes are warm.
const LATER_WARMUP_SECONDS: u64 = 3;

#[derive(clap::Args)]
pub struct BenchCommand {
    #[command(flatten)]
    size: Size,
    /// Events a second; several are run in turn
    #[arg(long, value_delimiter = ',', default_value = "250000")]
    rate: Vec<u64>,
    /// How many seconds to measure
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How many seconds to send before measuring; runs after the first take 3 at most
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    warmup: u64,
    /// Searches for the highest held rate, from --rate: probes of 10 s, then a run of --seconds
    #[arg(long)]
    search: bool,
    /// Multiplies the rate by FACTOR for SECONDS, from AT seconds after the warm-up
    #[arg(long, value_name = "FACTOR:SECONDS:AT")]
    burst: Option<Burst>,
    /// Sending stops once an event has waited this long
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    max_wait: u32,
    /// After sending, the run ends once no result has come for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    patience: u32,
    /// Writes every run's report to this file, with a series by the second
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The cluster.json of a local cluster, whose CPU time and memory to measure
    #[arg(long, value_name = "FILE")]
    processes: Option<PathBuf>,
    #[command(flatten)]
    destination: Destination,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    split: Split,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Where events go")]
struct Destination {
    /// The ledger's configuration file; a ledger that has topics is reached through them
    #[arg(long, value_name = "FILE", required_unless_present_any = ["brokers", "url"])]
    config: Option<PathBuf>,
    /// Kafka's brokers, or the nodes' `kafka` addresses, in place of --config
    #[arg(long, value_name = "HOST:PORT,...", conflicts_with_all = ["config", "url"])]
    brokers: Option<String>,
    /// Addresses of the HTTP API; a --config then gives only its `ca` and token
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    url: Vec<String>,
    /// Posts events to the nodes of --config over HTTP, even if the ledger has topics
    #[arg(long, conflicts_with_all = ["brokers", "librdkafka", "client_program", "floor"])]
    posted: bool,
    /// Also posts a batch to another node after this long, or 1.5 medians if longer; 0 never does
    #[arg(long, value_name = "MS", default_value_t = 25)]
    hedge_ms: u64,
    /// Hedges every batch after --hedge-ms, and ignores Retry-After, as a careless client would
    #[arg(long)]
    no_budget: bool,
    /// How many posted batches of each stream may be under way
    #[arg(long, default_value_t = NonZeroUsize::new(HttpTarget::USUAL_CLIENTS).unwrap())]
    clients: NonZeroUsize,
    /// Records what is sent and answered over HTTP in this folder, for `verify`
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Events are sent in batches this often [default: 10 to Kafka, 1 to a stock client, 5 over HTTP]
    #[arg(long, value_name = "MS")]
    batch_ms: Option<u64>,
    /// How Ledgerline's own Kafka client compresses events
    #[arg(long, value_parser = ["lz4", "none"], default_value = "lz4")]
    compression: String,
    /// How many Kafka producers share each broker's partitions
    #[arg(long, default_value = "1")]
    producers: NonZeroUsize,
    /// Uses librdkafka as the Kafka client, with the settings in examples/clients/kafka
    #[arg(long, group = "stock", conflicts_with = "url")]
    librdkafka: bool,
    /// Changes a setting of librdkafka's producers; may be repeated
    #[arg(long, value_name = "NAME=VALUE", requires = "librdkafka")]
    producer_setting: Vec<String>,
    /// Uses a program as the Kafka client, such as those in examples/clients/kafka
    #[arg(long, value_name = "'WORDS'", group = "stock", conflicts_with = "url")]
    client_program: Option<String>,
    /// Leaves a stock client with its own defaults; a program gets the last argument `--untuned`
    #[arg(long, requires = "stock")]
    untuned: bool,
    /// Has a stock client read each results topic in a consumer group of two members
    #[arg(long, requires = "stock")]
    groups: bool,
    /// Sends to the topics of `floor`, in place of the ledger's
    #[arg(long, conflicts_with = "url")]
    floor: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The load")]
struct Shape {
    /// The load that the options below change; several are run in turn
    #[arg(long, value_enum, value_delimiter = ',', default_value = "standard")]
    load: Vec<Preset>,
    /// The Zipf exponent of wallets; 0 is uniform
    #[arg(long)]
    wallet_skew: Option<f64>,
    /// The Zipf exponent of merchants, apart from the hot one
    #[arg(long)]
    merchant_skew: Option<f64>,
    /// The share of payments that go to one merchant, from 0 to 1
    #[arg(long)]
    hot_merchant_share: Option<f64>,
    /// The share of events that cross currencies
    #[arg(long)]
    fx_share: Option<f64>,
    /// The share of events that are transfers
    #[arg(long)]
    transfer_share: Option<f64>,
    /// The share of events that are refunds; the rest are payments
    #[arg(long)]
    refund_share: Option<f64>,
    /// With --entries, the share of retries and of refunds that name one of them [default: 0.1]
    #[arg(long)]
    aged_share: Option<f64>,
    /// 0 is even; at 3, one partition has about 40% of its stream
    #[arg(long)]
    partition_skew: Option<f64>,
    /// Other accounts become the busy ones this often
    #[arg(long, value_name = "MS")]
    move_every_ms: Option<u64>,
    /// Repeats an earlier run's events, which are all duplicates to the ledger that had them
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines")]
struct Split {
    /// Sends only this share of --rate, from 0/N; join the --json files with `merge-reports`
    #[arg(long, value_name = "INDEX/COUNT", requires = "start_at")]
    part: Option<Part>,
    /// When to start, in seconds since 1970; it is also the seed, unless one is given
    #[arg(long, value_name = "TIME", conflicts_with = "search")]
    start_at: Option<u32>,
}

impl Destination {
    fn target(&self) -> Result<Target> {
        let config = self.config.as_deref().map(Config::load).transpose()?;
        // Only posted events can be recorded.
        let posts = |config: &Config| {
            self.posted || !self.url.is_empty() || (self.record.is_some() && config.kafka.is_none())
        };
        let access = match (&self.brokers, &config) {
            (Some(brokers), _) => {
                Some(TopicsAccess { brokers: brokers.clone(), ..Default::default() })
            }
            (None, Some(config)) if !posts(config) => config.topics_access(Role::Write)?,
            (None, _) => None,
        };
        let Some(TopicsAccess { brokers, security, prefix }) = access else {
            return self.http_target(config).map(Target::Http);
        };
        ensure!(self.record.is_none(), "leave --record out: `verify` reads Kafka's topics");
        let topic_prefix = prefix + if self.floor { FLOOR_PREFIX } else { "" };
        let is_native = config.is_some_and(|config| config.kafka.is_none());
        let client = match (&self.client_program, self.librdkafka) {
            (Some(words), _) => {
                let words = words.split_whitespace().chain(is_native.then_some("--native"));
                let words = words.chain(self.untuned.then_some("--untuned"));
                KafkaClient::Program(words.map(String::from).collect())
            }
            (None, true) => KafkaClient::Librdkafka {
                tuned: !self.untuned,
                settings: self.producer_setting.clone(),
            },
            (None, false) => KafkaClient::Own { compress: self.compression == "lz4" },
        };
        Ok(Target::Kafka(KafkaTarget {
            brokers,
            security,
            topic_prefix,
            client,
            producers: self.producers,
            is_native,
            uses_groups: self.groups,
        }))
    }

    fn http_target(&self, config: Option<Config>) -> Result<HttpTarget> {
        let (security, nodes) = config.map(|it| (it.security, it.nodes)).unwrap_or_default();
        let mut urls = self.url.clone();
        if urls.is_empty() {
            urls.extend(nodes.iter().map(|node| security.url(&node.http)));
        }
        let most_idle = HttpTarget::most_connections().div_ceil(urls.len().max(1));
        let client = security.client(Role::Write)?.pool_max_idle_per_host(most_idle).build()?;
        let hedge_after = (self.hedge_ms > 0).then(|| Duration::from_millis(self.hedge_ms));
        let (keeps_budget, clients) = (!self.no_budget, self.clients.get());
        let recording = self.record.clone();
        Ok(HttpTarget { urls, client, recording, hedge_after, keeps_budget, clients })
    }
}

impl Shape {
    /// A preset with the options applied, and a name that says if they changed it.
    fn adjust(&self, preset: Preset) -> (String, Load) {
        let base = preset.load();
        let load = Load {
            wallet_skew: self.wallet_skew.unwrap_or(base.wallet_skew),
            merchant_skew: self.merchant_skew.unwrap_or(base.merchant_skew),
            hot_merchant_share: self.hot_merchant_share.unwrap_or(base.hot_merchant_share),
            fx_share: self.fx_share.unwrap_or(base.fx_share),
            transfer_share: self.transfer_share.unwrap_or(base.transfer_share),
            refund_share: self.refund_share.unwrap_or(base.refund_share),
            aged_share: self.aged_share.unwrap_or(base.aged_share),
            partition_skew: self.partition_skew.unwrap_or(base.partition_skew),
            move_every_ms: self.move_every_ms.or(base.move_every_ms),
            ..base
        };
        let value = preset.to_possible_value().expect("no preset is hidden");
        (format!("{}{}", value.get_name(), if load == base { "" } else { "-altered" }), load)
    }
}

impl BenchCommand {
    pub async fn run(self) -> Result<()> {
        let single = self.rate.len() == 1 && self.shape.load.len() == 1;
        ensure!(single || self.split.start_at.is_none(), "--start-at takes one rate and one load");
        let usual = Bench::new(self.destination.target()?);
        let batch_interval = self.destination.batch_ms.map(Duration::from_millis);
        let bench = Bench {
            target: usual.target,
            batch_interval: batch_interval.unwrap_or(usual.batch_interval),
            max_wait: Duration::from_secs(self.max_wait.into()),
            patience: Duration::from_secs(self.patience.into()),
            stop_early: self.search,
            start_at: self.split.start_at.map(|at| UNIX_EPOCH + Duration::from_secs(at.into())),
            processes: self.processes.clone(),
        };
        let mut runs = Runs { command: &self, bench, reports: Vec::new(), figures: Vec::new() };
        let outcome = runs.run_all().await;
        runs.figures.iter().for_each(|line| println!("{line}"));
        outcome
    }
}

/// The runs of one command, one after another.
struct Runs<'a> {
    command: &'a BenchCommand,
    bench: Bench,
    reports: Vec<Report>,
    /// The lines to print last.
    figures: Vec<String>,
}

impl Runs<'_> {
    async fn run_all(&mut self) -> Result<()> {
        let command = self.command;
        for &preset in &command.shape.load {
            for &rate in &command.rate {
                if command.search {
                    self.search(preset, rate).await?;
                } else {
                    let line = self.run(preset, rate, command.seconds).await?.line();
                    self.figures.push(format!("run {line}"));
                }
            }
        }
        Ok(())
    }

    async fn search(&mut self, preset: Preset, first_rate: u64) -> Result<()> {
        let mut search = Search::new(first_rate, self.command.seconds);
        let (mut tried, mut last_held) = (String::new(), None);
        while let Some((rate, seconds)) = search.next_run() {
            let report = self.run(preset, rate, seconds).await?;
            let summary = &report.summary;
            search.record(summary.held);
            last_held = summary.held.then(|| format!("run {}", report.line())).or(last_held);
            tried += &format!(" {rate}:{:.0}", summary.p99_ms);
            if summary.generator_behind {
                tried += "(generator behind)";
            }
        }
        let (name, _) = self.command.shape.adjust(preset);
        let highest = search.highest_held();
        self.figures.extend(highest.and(last_held));
        let highest = highest.unwrap_or(0);
        self.figures.push(format!("search load={name} highest_held={highest} rate:p99_ms{tried}"));
        Ok(())
    }

    /// One run, which has drained when this returns.
    async fn run(&mut self, preset: Preset, rate: u64, seconds: u64) -> Result<Report> {
        let BenchCommand { size, shape, split, warmup, burst, json, .. } = self.command;
        let (name, load) = shape.adjust(preset);
        let earlier_runs = self.reports.len() as u64;
        let given_seed = shape.seed.or(split.start_at.map(u64::from));
        let plan = Plan {
            name,
            load,
            accounts: size.accounts()?,
            seed: given_seed.map_or_else(fresh_seed, |seed| seed.wrapping_add(earlier_runs)),
            rate,
            warmup_seconds: if earlier_runs == 0 {
                *warmup
            } else {
                LATER_WARMUP_SECONDS.min(*warmup)
            },
            seconds,
            burst: *burst,
            part: split.part.unwrap_or(Part::WHOLE),
        };
        let mut line = ProgressLine::new();
        let report = self.bench.run(plan, move |progress| line.show(progress)).await?;
        println!("{report}");
        self.reports.push(report.clone());
        json.as_deref().map(|path| reports::save(path, &self.reports)).transpose()?;
        report.check()?;
        Ok(report)
    }
}
