//! Running many seeds, each in a process of its own, and summing up what they report.
//!
//! This program cannot start real threads, so it polls its children.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::Arguments;

/// In the run's folder.
pub const REPORT_FILE: &str = "report.json";
/// It is 1 if the run is to print a trace.
pub const TRACE_VARIABLE: &str = "TRACE";
const ERRORS_FILE: &str = "errors.txt";
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Disks are far faster here than in the usual temporary folder.
const MEMORY_FOLDER: &str = "/dev/shm";

/// How one run ended.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The promise that was broken and what was seen, if any was.
    pub failure: Option<String>,
    /// A hash of when each thread ran, and of every byte that was sent.
    pub digest: u64,
    pub simulated: Duration,
    /// How often each thing of note happened.
    pub coverage: BTreeMap<String, u64>,
    /// How long events waited, if that was timed.
    pub waits: Option<String>,
}

impl Report {
    fn differences(&self, second: &Report) -> String {
        let facts = |report: &Report| {
            let counts =
                report.coverage.iter().map(|(what, count)| (what.clone(), count.to_string()));
            let mut facts = BTreeMap::from_iter(counts);
            facts.insert("the digest".into(), report.digest.to_string());
            facts.insert("the simulated time".into(), format!("{:?}", report.simulated));
            facts.insert("the failure".into(), format!("{:?}", report.failure));
            facts
        };
        let (first, second) = (facts(self), facts(second));
        let names = BTreeSet::from_iter(first.keys().chain(second.keys()));
        let differences = names.into_iter().filter_map(|name| {
            let [first, second] = [&first, &second].map(|it| it.get(name).map_or("0", |it| it));
            (first != second).then(|| format!("{name} was {first}, then {second}"))
        });
        Vec::from_iter(differences).join("; ")
    }
}

struct Run {
    seed: u64,
    /// The report of the run that this one repeats.
    first: Option<Report>,
    child: Child,
    folder: TempDir,
}

impl Run {
    fn start(seed: u64, first: Option<Report>, arguments: &Arguments) -> Result<Run> {
        let folder = TempDir::with_prefix_in("seed-", MEMORY_FOLDER).or_else(|_| TempDir::new())?;
        let mut command = Command::new(std::env::current_exe()?);
        // A run must allocate the same memory with a trace as without, and wherever the program is.
        command.arg0("simulate-cluster").args([&seed.to_string(), "--here"]).current_dir(&folder);
        command.args(arguments.without_faults.then_some("--without-faults")).env_clear();
        command.envs(std::env::vars_os().filter(|(name, _)| name == "LEDGERLINE_PLANTED_BUG"));
        command.args(arguments.native.then_some("--native"));
        command.args(arguments.backup.then_some("--backup"));
        command.args(arguments.flawed.then_some("--flawed"));
        command.args(arguments.liveness.then_some("--liveness"));
        command.args(arguments.change_lanes.then_some("--change-lanes"));
        command.args(arguments.pages.then_some("--pages"));
        command.args(arguments.indexes.then_some("--indexes"));
        command.args(arguments.scopes.then_some("--scopes"));
        command.args(arguments.small_limits.then_some("--small-limits"));
        command.args(arguments.change_log.then_some("--change-log"));
        command.args(arguments.slow_clocks.then_some("--slow-clocks"));
        command.args(arguments.zones.then_some("--zones"));
        command.args(arguments.waits.then_some("--waits"));
        command.args(arguments.busy_split.then_some("--busy-split"));
        command.args(arguments.upgrade.then_some("--upgrade"));
        command.env(TRACE_VARIABLE, if arguments.trace || first.is_some() { "1" } else { "0" });
        command.envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
        command.envs(arguments.backup.then_some(("TMPDIR", ".")));
        // With a larger cache in glibc's allocator, runs are faster.
        command.env("GLIBC_TUNABLES", "glibc.malloc.tcache_count=256");
        if !arguments.trace {
            command.stdout(Stdio::null()).stderr(File::create(folder.path().join(ERRORS_FILE))?);
        }
        Ok(Run { seed, first, child: command.spawn().context("cannot start a run")?, folder })
    }

    fn report(&mut self) -> Result<Report> {
        let (status, folder) = (self.child.wait()?, self.folder.path());
        let Ok(text) = fs::read(folder.join(REPORT_FILE)) else {
            let errors = fs::read_to_string(folder.join(ERRORS_FILE)).unwrap_or_default();
            let failure = format!("broke Agreement: the run ended with {status}. {errors}");
            return Ok(Report { failure: Some(failure), ..Report::default() });
        };
        let mut report: Report = serde_json::from_slice(&text)?;
        if let Some(first) = self.first.take().filter(|first| *first != report) {
            report.failure = Some(format!("broke Replay: {}", first.differences(&report)));
        }
        Ok(report)
    }
}

pub fn run_all(arguments: &Arguments) -> Result<ExitCode> {
    let jobs = arguments.jobs.unwrap_or(std::thread::available_parallelism()?.get());
    let (started, mut seeds, mut running) = (Instant::now(), arguments.seeds.clone(), Vec::new());
    let (mut passed, mut failed, mut total) = (0, 0, Report::default());
    let is_alone = seeds.end.saturating_sub(seeds.start) == 1;
    loop {
        while running.len() < jobs
            && failed < arguments.most_failures
            && arguments.stop_after.is_none_or(|seconds| started.elapsed().as_secs() < seconds)
            && let Some(seed) = seeds.next()
        {
            running.push(Run::start(seed, None, arguments)?);
        }
        if running.is_empty() {
            break;
        }
        let has_ended = |run: &mut Run| !matches!(run.child.try_wait(), Ok(None));
        let Some(mut run) = running.extract_if(.., has_ended).next() else {
            std::thread::sleep(POLL_INTERVAL);
            continue;
        };
        let (is_first, report) = (run.first.is_none(), run.report()?);
        report.waits.iter().for_each(|waits| println!("seed {} {waits}", run.seed));
        if arguments.twice && is_first {
            running.push(Run::start(run.seed, Some(report), arguments)?);
        } else if let Some(text) = report.failure {
            let shown = if is_alone { &text } else { text.lines().next().unwrap_or_default() };
            println!("seed {} {shown}", run.seed);
            failed += 1;
        } else {
            (passed, total.simulated) = (passed + 1, total.simulated + report.simulated);
            for (what, count) in report.coverage {
                *total.coverage.entry(what).or_default() += count;
            }
        }
    }
    total.coverage.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let (simulated, took) = (total.simulated, started.elapsed());
    println!("{passed} passed and {failed} failed; {simulated:.0?} simulated in {took:.1?}");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
