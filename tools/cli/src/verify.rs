//! `verify`: a ledger's inputs, results and snapshots against the serial model.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ledgerline::Application;
use ledgerline::snapshot::{self, CsvStream, Format};
use ledgerline_checkpoints::{CheckpointStore, Finding};
use ledgerline_config::security::Role;
use ledgerline_config::{Config, TopicsAccess};
use ledgerline_trials::Stream;
use ledgerline_trials::model::{Lines, Model, SerialPosition};
use ledgerline_trials::verify::kafka::{ResultCounts, Topics};
use ledgerline_trials::verify::{SerialRun, Snapshot, recording};

use crate::progress::ProgressLine;

#[derive(clap::Args)]
pub struct Verify {
    /// The ledger's configuration file
    #[arg(long, value_name = "FILE", required_unless_present = "recording")]
    config: Option<PathBuf>,
    /// The starting tables, in any form that `init` takes
    #[arg(long, value_name = "TABLES")]
    from: PathBuf,
    /// What `bench --record` wrote of all posted events; a ledger without topics needs it
    #[arg(long, value_name = "DIR")]
    recording: Option<PathBuf>,
    /// A CSV snapshot to check; may be repeated
    #[arg(long = "snapshot", value_name = "DIR")]
    snapshots: Vec<PathBuf>,
    /// Afterwards, exports a snapshot of the running ledger to this folder, and checks it
    #[arg(long, value_name = "DIR", requires = "config")]
    final_snapshot: Option<PathBuf>,
    /// Afterwards, checks a snapshot as it is read from the checkpoint store, which needs no disk.
    /// With --config, this is the default unless another snapshot includes the last result
    #[arg(long, requires = "config")]
    stream_snapshot: bool,
    /// Streams only about one in N of the entries; one that is missing then goes unnoticed
    #[arg(long, value_name = "N", requires = "stream_snapshot", default_value = "1")]
    sample_entries: NonZeroUsize,
    /// Leaves out what other writers put into the results topics, which otherwise fails the check
    #[arg(long, requires = "config")]
    skip_foreign_records: bool,
    /// How many seconds to wait for a missing result or a silent broker. A broker gets at least 30
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    patience: u32,
}

impl Verify {
    pub async fn run(self, application: Arc<Application>) -> Result<()> {
        let started = Instant::now();
        let config = self.config.as_deref().map(Config::load).transpose()?;
        let counts = match config.as_ref().filter(|it| it.kafka.is_some() || it.serves_topics()) {
            Some(config) => result_counts(config).await?,
            None => ResultCounts::new(),
        };
        let verdicts = match &config {
            Some(config) => poison_verdicts(config).await?,
            None => Vec::new(),
        };
        let replay = || self.replay(&application, config.as_ref(), counts, verdicts);
        let mut run = tokio::task::block_in_place(replay)?;
        ensure!(
            run.checked().events > 0,
            "there is no event to check. If any were sent, they are lost, or this is not their \
             ledger or their recording"
        );
        // Neither results nor an older snapshot say what the ledger still holds.
        let has_snapshot = run.has_compared_the_end() || self.final_snapshot.is_some();
        if let Some(config) = config.as_ref().filter(|_| self.stream_snapshot || !has_snapshot) {
            eprintln!("Streaming and checking a final snapshot");
            let stream = snapshot::stream(&application, config).await.context(
                "the results are right, but the tables cannot be checked. Start the ledger, or \
                 give a --snapshot that includes the last result",
            )?;
            let (epoch, one_entry_in) = (stream.epoch().0, self.sample_entries.get());
            let tables = Streamed { application: &application, stream, one_entry_in };
            tokio::task::block_in_place(|| run.check_final_lines(&"the snapshot", epoch, &tables))?;
        }
        if let Some((config, folder)) = config.zip(self.final_snapshot) {
            eprintln!("Exporting and checking a final snapshot");
            snapshot::export(application, &config, &folder, Format::Csv).await?;
            tokio::task::block_in_place(|| run.check_final(&Snapshot::open(&folder)?))?;
        }
        let (checked, seconds) = (run.checked(), started.elapsed().as_secs());
        match self.sample_entries.get() {
            _ if !run.has_compared_the_end() => println!(
                "verify passed: {checked}, in {seconds} s. The ledger's final tables were NOT \
                 checked; give --config, or a --snapshot that includes the last result"
            ),
            1 => println!("verify passed: {checked}, in {seconds} s"),
            n => println!("verify passed: {checked} (1 in {n} of the entries), in {seconds} s"),
        }
        Ok(())
    }

    fn replay(
        &self,
        application: &Application,
        config: Option<&Config>,
        counts: ResultCounts,
        verdicts: Vec<SerialPosition>,
    ) -> Result<SerialRun> {
        let snapshots = self.snapshots.iter().map(|folder| Snapshot::open(folder));
        let snapshots = snapshots.collect::<Result<_>>()?;
        let open = |TopicsAccess { brokers, security, prefix }| {
            let patience = Duration::from_secs(self.patience.into());
            let mut topics = Topics::open(&brokers, &security, &prefix, patience)?;
            topics.skip_foreign_records(self.skip_foreign_records);
            topics.await_posted(&counts)?;
            topics.require_results(counts);
            anyhow::Ok(topics)
        };
        let access = config.map(|config| config.topics_access(Role::Read)).transpose()?;
        let topics = access.flatten().map(open).transpose()?;
        let mut histories = match (&self.recording, &topics) {
            (Some(folder), _) => recording::histories(folder)?,
            (None, Some(topics)) => topics.posted_histories(),
            (None, None) => {
                bail!("the ledger has no topics; give the --recording of `bench --record`")
            }
        };
        histories.extend(topics.iter().flat_map(Topics::source_histories));
        eprintln!("Reading the starting tables");
        // The model's own reader comes first, since it also checks the ledger's.
        let model = Model::load(&self.from).or_else(|error| {
            eprintln!("Reading them as `init` does, which leaves its reader unchecked: {error:#}");
            Model::load_with(&self.from, &StartingFiles { application, folder: &self.from })
        })?;
        let mut run = SerialRun::new(model);
        run.allow_poison_at(verdicts);
        eprintln!("Running every event serially");
        let mut line = ProgressLine::new();
        let mut verdict = run.replay(histories, snapshots, |checked| line.show(checked));
        if let (Ok(()), Some(folder), Some(topics)) = (&verdict, &self.recording, &topics) {
            eprintln!("Comparing the posted events in the topics with the recording");
            verdict = recording::ensure_published(folder, topics.posted_histories());
        }
        topics.as_ref().map(Topics::ensure_quiet).transpose()?;
        verdict.map(|()| run)
    }
}

/// How many results the newest checkpoint counts, by topic and partition.
async fn result_counts(config: &Config) -> Result<ResultCounts> {
    let lanes =
        CheckpointStore::open(&config.checkpoints)?.newest_manifest().await?.checkpoint.lanes;
    if lanes.iter().any(|state| !state.replacements.is_empty()) {
        eprintln!(
            "Warning: a topic has been replaced. If events or results went with the old one, this \
             check fails even though the ledger is right."
        );
    }
    let all = lanes.iter().flat_map(|state| state.result_counts());
    let counts = all.filter_map(|(it, count)| {
        let stream = *Stream::ALL.get(usize::from(it.stream.0))?;
        let topic = if it.is_posted() { stream.posted_topic() } else { stream.results_topic() };
        Some(((topic, it.index as i32), count))
    });
    Ok(counts.collect())
}

/// The events that an operator has rejected with `poison reject`.
async fn poison_verdicts(config: &Config) -> Result<Vec<SerialPosition>> {
    let cases = CheckpointStore::open(&config.checkpoints)?.cases(&[]).await?.into_iter();
    let calls = cases.filter(|case| case.finding == Some(Finding::Poison)).map(|case| case.call);
    Ok(calls.map(|call| SerialPosition { epoch: call.epoch.0, position: call.position }).collect())
}

/// Starting tables in any form, as the ledger reads them.
struct StartingFiles<'a> {
    application: &'a Application,
    folder: &'a Path,
}

impl Lines for StartingFiles<'_> {
    fn scan(
        &self,
        table: &str,
        _: &str,
        visit: &(dyn Fn(&[u8]) -> Result<()> + Sync),
    ) -> Result<()> {
        snapshot::scan_starting_table(self.application, self.folder, table, visit)
    }
}

/// A snapshot that is read straight from the checkpoint store.
struct Streamed<'a> {
    application: &'a Application,
    stream: CsvStream,
    one_entry_in: usize,
}

impl Lines for Streamed<'_> {
    fn scan(
        &self,
        table: &str,
        _: &str,
        visit: &(dyn Fn(&[u8]) -> Result<()> + Sync),
    ) -> Result<()> {
        let schema = self.application.table_named(table).expect("the model has Tallyway's tables");
        self.stream.scan(schema, if self.is_sampled(table) { self.one_entry_in } else { 1 }, visit)
    }

    fn is_sampled(&self, table: &str) -> bool {
        self.one_entry_in > 1 && table == tallyway::ENTRIES.name()
    }
}
