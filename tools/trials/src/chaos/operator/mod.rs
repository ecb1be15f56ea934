//! What an operator does to a ledger under load, by the probes and the runbooks.
//!
//! An operation begins and ends with every process well. It learns what to do next only as an
//! operator would: from `/readyz`, from `status`, and from what a command prints.

mod clock;
mod log_servers;
mod nodes;
mod topics;

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use serde_json::Value;

use super::clients::Clients;
use super::stage::{Act, Condition, Process, Stage};
use crate::Stream;
use crate::verify::Promise;

/// For how long a new machine's name may still lead to the old one.
const LONGEST_STALE_NAME_MS: u64 = 3_000;

/// A piece of routine work, or a mishap with its runbook.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Operation {
    /// Each node is restarted as soon as the one before it is ready.
    RestartNodes,
    /// The same, and each starts on an empty disk.
    ReplaceNodeDisks,
    /// Each log server is restarted as soon as the one before it is ready.
    RestartLogServers,
    /// The same, and each starts on an empty disk.
    ReplaceLogDisks,
    /// The nodes restart with a new version of the application, which is then activated.
    ActivateVersion,
    /// A node, dead or alive, gives way to one with a new name.
    ReplaceNode,
    /// The ledger moves to another number of shards.
    Resize,
    /// The same, but the command and every node are killed at some point of it.
    InterruptedResize,
    /// A reconfiguration waits for a node that never starts, and is cancelled.
    CancelledResize,
    /// All log servers give way to ones with new names, and a resize follows.
    ReplaceLogServers,
    /// The order log grows to five servers, does without two, and shrinks to any three.
    FiveLogServers,
    /// One log server is gone for good, another restarts, and the log goes on without the first.
    GoOnWithoutLogServer,
    /// Two log servers lose their disks, and the log is recovered from the third.
    RecoverFromSurvivor,
    /// Every node stops, and the tables are exported as for starting over.
    ExportWithoutNodes,
    /// A topic gets an unsafe setting, which `init --fix-topics` puts right.
    FixTopics,
    /// Unread events are deleted from a source, and given up with `skip-input`.
    SkipInput,
    /// Results are deleted before the ledger has counted them, and `results release` gives the count.
    ReleaseResults,
    /// A source topic is deleted, and replaced.
    DeleteSource,
    /// A `.results` topic is deleted, and replaced.
    DeleteResults,
    /// A `.posted` topic is deleted, and replaced.
    DeletePosted,
    /// One machine, with a node, a log server and a client, has a clock that is hours ahead.
    ClockAhead,
    /// The same, with a clock that is hours behind.
    ClockBehind,
}

impl Operation {
    /// Whether it is work on topics in an outside Kafka.
    pub fn needs_brokers(self) -> bool {
        use Operation::*;
        matches!(
            self,
            FixTopics | SkipInput | ReleaseResults | DeleteSource | DeleteResults | DeletePosted
        )
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

pub(super) struct Operator<'a> {
    pub stage: &'a mut Stage,
    pub random: &'a mut Xoshiro256PlusPlus,
    /// The trial's own clients. A program that drives the stage watches its clients itself.
    pub clients: Option<&'a mut Clients>,
}

impl Operator<'_> {
    /// Carries an operation through, and says what it chose and what it gave up.
    pub fn operate(&mut self, operation: Operation) -> Result<String> {
        use Operation::*;
        let done = match operation {
            RestartNodes | ReplaceNodeDisks => {
                self.roll(names(&self.stage.nodes), operation == ReplaceNodeDisks)
            }
            RestartLogServers | ReplaceLogDisks => {
                self.roll(names(&self.stage.log_servers), operation == ReplaceLogDisks)
            }
            ActivateVersion => self.activate_version(),
            ReplaceNode => self.replace_node(),
            Resize | InterruptedResize => self.resize(operation == InterruptedResize),
            CancelledResize => self.cancel_resize(),
            ReplaceLogServers => self.replace_log_servers(),
            FiveLogServers => self.try_five_log_servers(),
            GoOnWithoutLogServer => self.go_on_without_log_server(),
            RecoverFromSurvivor => self.recover_from_survivor(),
            ExportWithoutNodes => self.export_without_nodes(),
            FixTopics => self.fix_topics(),
            SkipInput => self.skip_input(),
            ReleaseResults => self.release_results(),
            DeleteSource => self.delete_topic(Stream::name),
            DeleteResults => self.delete_topic(Stream::results_topic),
            DeletePosted => self.delete_topic(Stream::posted_topic),
            ClockAhead | ClockBehind => self.set_wrong_clock(operation == ClockAhead),
        }?;
        self.stage.repair()?;
        self.expect_service("afterwards")?;
        self.stage.await_recovery()?;
        Ok(done)
    }

    /// Restarts processes in a random order, each as soon as the one before it says that it is ready.
    fn roll(&mut self, mut names: Vec<String>, wipes: bool) -> Result<String> {
        names.shuffle(self.random);
        let ending = if self.random.random() { Act::Stop } else { Act::Kill };
        let goes_by_status = self.random.random_bool(0.3);
        for name in &names {
            let is_node = self.stage.process(name)?.shard.is_some();
            let is_masked = !is_node || self.stage.shape.replicas >= 2;
            if goes_by_status && is_masked {
                self.await_safe_restart(name)?;
            }
            self.stage.act(ending, &[name])?;
            if wipes {
                self.stage.act(Act::Wipe, &[name])?;
            }
            if self.random.random_bool(0.3) && is_masked {
                self.expect_service(&format!("while only {name} was down"))?;
            }
            let stale_ms =
                if wipes { self.random.random_range(0..LONGEST_STALE_NAME_MS) } else { 0 };
            self.start_and_probe(name, Duration::from_millis(stale_ms))?;
        }
        Ok(format!("{ending:?} {}", names.join(", ")).to_lowercase())
    }

    /// Starts a process that nobody can call at first, and returns when it says that it is ready.
    fn start_and_probe(&mut self, name: &str, unreachable_for: Duration) -> Result<()> {
        let (port, started) = (self.stage.process(name)?.mesh_port, Instant::now());
        let set_links = |stage: &Stage, is_cut| {
            let condition = if is_cut { Condition::Cut } else { Condition::Sound };
            stage.processes().for_each(|peer| peer.links[&port].set(condition));
        };
        set_links(self.stage, !unreachable_for.is_zero());
        self.stage.act(Act::Start, &[name])?;
        self.stage.wait_while(|stage| {
            set_links(stage, started.elapsed() < unreachable_for);
            Ok((!stage.process(name)?.is_ready()).then(|| format!("{name} is not ready")))
        })?;
        let (lanes, process) = (self.stage.lanes_ever(), self.stage.process(name)?);
        if process.shard.is_none()
            && let Some(count) = process.lanes_counted_in().filter(|&count| count < lanes)
        {
            let problem =
                format!("{name} says that it is ready, and counts in {count} lanes of {lanes}");
            return Promise::Progress.broken(problem);
        }
        set_links(self.stage, false);
        Ok(())
    }

    fn await_safe_restart(&mut self, name: &str) -> Result<()> {
        self.stage.wait_while(|stage| {
            let status = status(stage)?;
            let mut all = list(&status["nodes"]).chain(list(&status["log_servers"]));
            let is_safe = all.any(|it| it["name"] == name && it["safe_to_restart"] == true);
            Ok((!is_safe).then(|| format!("`status` does not say that {name} may be restarted")))
        })
    }

    /// Waits until `status` shows an alert that passes the test, and returns its message.
    fn await_alert(&mut self, what: &str, is_it: impl Fn(&Value) -> bool) -> Result<String> {
        let mut found = None;
        self.stage.wait_while(|stage| {
            found = alerts(stage)?.into_iter().find(&is_it);
            Ok(found.is_none().then(|| format!("`status` has no alert for {what}")))
        })?;
        Ok(found.unwrap_or_default()["message"].as_str().unwrap_or_default().into())
    }

    /// Every partition must give results, and new requests must get answers.
    fn expect_service(&mut self, when: &str) -> Result<()> {
        self.expect_service_where(when, |_| true)
    }

    fn expect_service_where(
        &mut self,
        when: &str,
        flows: impl Fn((Stream, u32)) -> bool,
    ) -> Result<()> {
        let Some(clients) = &mut self.clients else { return Ok(()) };
        clients.follow(self.stage.nodes.iter().map(Process::url).collect());
        clients.expect_results(when, flows, || self.stage.supervise())?;
        clients.expect_answers(when, || self.stage.supervise())
    }

    fn clients(&mut self) -> Result<&mut Clients> {
        self.clients.as_deref_mut().context("this operation needs the clients of `chaos` itself")
    }
}

fn names(processes: &[Process]) -> Vec<String> {
    processes.iter().map(|process| process.name().into()).collect()
}

fn list(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

/// What `status --json` prints, whatever it makes of the ledger's health.
fn status(stage: &Stage) -> Result<Value> {
    let mut command = stage.launcher.command();
    let output =
        command.args(["status", "--json", "--config"]).arg(stage.config_file()).output()?;
    serde_json::from_slice(&output.stdout)
        .with_context(|| format!("`status` failed: {}", String::from_utf8_lossy(&output.stderr)))
}

fn alerts(stage: &Stage) -> Result<Vec<Value>> {
    let status = status(stage)?;
    Ok(list(&status["nodes"]).flat_map(|node| list(&node["status"]["alerts"])).cloned().collect())
}
