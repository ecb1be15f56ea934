//! A rolling upgrade under load: forward, back, forward again, and finished, as the guide has it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hashbrown::HashMap;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;

use super::clients::Clients;
use super::play::Play;
use super::stage::{Act, Stage};
use super::{Fault, Record, Shape, Sources, Trial, Verdict};

/// A fault strikes up to this long after a step has begun, and lasts up to as long.
const FAULT_SPAN_MS: u64 = 800;
/// `upgrade finish` writes within about this time.
const FINISH_SPAN_MS: u64 = 300;
const TOO_OLD: &str = "a later release has used this ledger";

struct Upgrade<'a> {
    play: Play<'a>,
    old: &'a Path,
    new: &'a Path,
    faults: &'a [Fault],
    random: Xoshiro256PlusPlus,
    /// What was done, by when it began.
    steps: BTreeMap<Duration, String>,
}

impl Trial {
    /// Starts a cluster with the `old` binary, and upgrades it to the trial's. One of `faults`, if there
    /// are any, strikes during each restart and during `upgrade finish`.
    pub fn upgrade(
        &self,
        (old, shape): (&Path, &Shape),
        faults: &[Fault],
        runtime: &Handle,
        news: &dyn Fn(String),
    ) -> Result<Verdict> {
        let first = Trial { binary: old.into(), ..self.clone() };
        let mut stage = Stage::start(&first, shape, runtime).context("cannot start the cluster")?;
        let ledger = stage.ledger()?;
        let mut clients = Clients::start(self, &ledger, runtime)?;
        let play = Play { shape, stage: &mut stage, clients: &mut clients, news };
        let random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut upgrade =
            Upgrade { play, old, new: &self.binary, faults, random, steps: BTreeMap::new() };
        if let Err(error) = upgrade.all() {
            return stage.save_statuses().and(Err(error));
        }
        let steps = upgrade.steps;
        for (step, wait) in longest_waits(&clients.record(), &steps) {
            news(format!("the longest wait was {:4} ms from: {step}", wait.as_millis()));
        }
        let verdict = self.judge(clients, &ledger, Sources::Whole, false, news);
        stage.supervise().and(verdict)
    }
}

impl Upgrade<'_> {
    fn all(&mut self) -> Result<()> {
        let stage = &mut *self.play.stage;
        stage.launcher.binary = self.new.into();
        for process in stage.nodes.iter_mut().chain(&mut stage.log_servers) {
            process.binary = Some(self.old.into());
        }
        self.play.recover()?;
        let order = order_of_restarts(self.play.stage);
        for (binary, direction) in
            [(self.new, "forward"), (self.old, "back"), (self.new, "forward")]
        {
            for name in &order {
                if binary == self.new {
                    self.expect_advice(&format!(" {name} with the new release"))?;
                    self.expect_refusal_to_finish()?;
                }
                self.begin(format!("{name} goes {direction}"));
                self.play.stage.act(Act::Stop, &[name])?;
                self.play.stage.process(name)?.binary = Some(binary.into());
                self.play.stage.act(Act::Start, &[name])?;
                self.strike_within(FAULT_SPAN_MS)?;
                self.mend()?;
            }
        }
        self.finish()?;
        self.begin("old binaries start, and then every process is killed".into());
        for name in [&order[0], &order[order.len() - 1]] {
            self.turn_away_old_binary(name)?;
        }
        // The whole ledger must now come back from what it has stored in the new format.
        self.play.stage.strike(Fault::PowerLoss, &mut self.random)?;
        self.mend()?;
        self.play.end()
    }

    fn finish(&mut self) -> Result<()> {
        self.expect_advice("Run `upgrade finish`")?;
        self.begin("`upgrade finish`".into());
        if !self.faults.is_empty() {
            let interrupted = self.play.stage.begin_command(&["upgrade", "finish"])?;
            self.strike_within(FINISH_SPAN_MS)?;
            drop(interrupted);
            self.mend()?;
            self.expect_advice("finish")?;
        }
        let pids = |stage: &Stage| Vec::from_iter(stage.processes().map(|process| process.pid()));
        let before = pids(self.play.stage);
        self.play.stage.command(&["upgrade", "finish"])?;
        self.expect_advice("There is nothing to finish")?;
        ensure!(pids(self.play.stage) == before, "a process was restarted");
        self.play.recover()?;
        self.play.clients.export()
    }

    /// It must exit by itself, say why, and leave its folder as it was.
    fn turn_away_old_binary(&mut self, name: &str) -> Result<()> {
        let stage = &mut *self.play.stage;
        let patience = stage.trial.patience;
        stage.act(Act::Stop, &[name])?;
        let process = stage.process(name)?;
        let (files, logged) = (files_in(&process.dir)?, fs::read(process.log_file())?.len());
        process.binary = Some(self.old.into());
        stage.act(Act::Start, &[name])?;
        let process = stage.process(name)?;
        process.binary = Some(self.new.into());
        let status = process.await_exit(patience)?;
        let said = String::from_utf8_lossy(&fs::read(process.log_file())?[logged..]).into_owned();
        ensure!(
            status.code() == Some(1) && said.contains(TOO_OLD),
            "the old {name} ended with {status}: {said}"
        );
        ensure!(files_in(&process.dir)? == files, "the old {name} has changed its folder");
        self.mend()
    }

    fn begin(&mut self, step: String) {
        self.play.tell(step.clone());
        self.steps.insert(self.play.clients.elapsed(), step);
    }

    fn strike_within(&mut self, span_ms: u64) -> Result<()> {
        let Some(&fault) = self.faults.choose(&mut self.random) else { return Ok(()) };
        self.play.wait(Duration::from_millis(self.random.random_range(0..span_ms)))?;
        let victim = self.play.stage.strike(fault, &mut self.random)?;
        self.play.tell(format!("{fault}: {victim}"));
        self.play.wait(Duration::from_millis(self.random.random_range(0..FAULT_SPAN_MS)))
    }

    fn mend(&mut self) -> Result<()> {
        self.play.stage.repair()?;
        self.play.recover()
    }

    /// Waits until the last line of `upgrade status` has these words.
    fn expect_advice(&mut self, words: &str) -> Result<()> {
        self.play.stage.wait_while(|stage| {
            let said = stage.command(&["upgrade", "status"])?;
            let is_it = said.lines().next_back().is_some_and(|line| line.contains(words));
            Ok((!is_it).then(|| format!("`upgrade status` does not say `{words}`:\n{said}")))
        })
    }

    fn expect_refusal_to_finish(&mut self) -> Result<()> {
        let mut finish = self.play.stage.begin_command(&["upgrade", "finish"])?;
        let is_refused = finish.child.wait()?.code() == Some(1);
        let said = fs::read_to_string(&finish.output)?;
        ensure!(
            is_refused && said.contains("nothing was changed"),
            "beside an old process: {said}"
        );
        Ok(())
    }
}

/// The log servers, one replica of every shard, and then the others.
fn order_of_restarts(stage: &Stage) -> Vec<String> {
    let replicas = usize::from(stage.shape.replicas);
    let nodes = stage.nodes.iter();
    let (first, others) = (nodes.clone().step_by(replicas), nodes.enumerate());
    let others = others.filter(|(index, _)| index % replicas > 0).map(|(_, node)| node);
    let all = stage.log_servers.iter().chain(first).chain(others);
    all.map(|process| process.name().into()).collect()
}

fn files_in(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        match path.is_dir() {
            true => files.extend(files_in(&path)?),
            false => _ = files.insert(path.clone(), fs::read(path)?),
        }
    }
    Ok(files)
}

/// For each step, the longest time from a producer's first try to the result, of the events that it was
/// sent during. An event that is sent twice counts until its first result.
fn longest_waits<'a>(
    record: &Record,
    steps: &'a BTreeMap<Duration, String>,
) -> Vec<(&'a str, Duration)> {
    let mut first_tries = HashMap::new();
    for sent in &record.sent {
        let first = first_tries.entry(sent.event.id).or_insert(sent.at);
        *first = sent.at.min(*first);
    }
    let mut longest = BTreeMap::from_iter(steps.keys().map(|&began| (began, Duration::ZERO)));
    for seen in &record.seen {
        if let Some(sent_at) = seen.answer.id.and_then(|id| first_tries.remove(&id))
            && let Some((_, wait)) = longest.range_mut(..=sent_at).next_back()
        {
            *wait = seen.at.saturating_sub(sent_at).max(*wait);
        }
    }
    steps.values().map(String::as_str).zip(longest.into_values()).collect()
}
