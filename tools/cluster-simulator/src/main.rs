//! Deterministic simulation of the real runtime.
//!
//! Nodes and log servers run here as they do in production, with their HTTP API, mesh, RocksDB, Raft,
//! Kafka client and S3 client, each as a process of `ledgerline-simulated-os`. Only what they talk to
//! is played: clients, an operator, Kafka's brokers and the object store. A seed decides the cluster,
//! the traffic, the faults and the order in which all threads run, so a failure replays exactly.
//!
//! Each seed gets a real process of its own, which `seeds.rs` starts and `run/` is the inside of.
//! `README.md` describes a run.

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
mod run;
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
mod seeds;

use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;

/// Simulates real Ledgerline nodes and log servers under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// One seed, such as `17`, or a range without its end, such as `0..2000`.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Prints each scenario, its faults, and what the processes log. Meant for one seed.
    #[arg(long)]
    trace: bool,
    /// Leaves out the faults, to see whether a failure needs them.
    #[arg(long)]
    without_faults: bool,
    /// Gives one replica of each shard another application, so that the ledger must halt.
    #[arg(long)]
    flawed: bool,
    /// After the storm, heals only one replica of each shard and a bare majority of the log servers.
    #[arg(long, conflicts_with = "flawed")]
    liveness: bool,
    /// Reconfigures the ledger more often, and changes its lanes and which partitions each has.
    #[arg(long, conflicts_with = "flawed", conflicts_with = "liveness")]
    change_lanes: bool,
    /// Keeps one table in order, and has clients read pages of it.
    #[arg(long)]
    pages: bool,
    /// As --pages, and has scripts scan, append and look rows up in scopes that they declare.
    #[arg(long)]
    scopes: bool,
    /// As --pages, and gives some tables indexes, by which scripts find rows.
    #[arg(long)]
    indexes: bool,
    /// Has the nodes serve the topics, and Kafka clients produce to them and consume from them.
    #[arg(long, conflicts_with = "flawed")]
    native: bool,
    /// Scales the nodes' limits down, so that they reach slices, spills and backpressure.
    #[arg(long)]
    small_limits: bool,
    /// Puts the machines in three zones, which the storm cuts off and crashes. One is then done without.
    #[arg(long, conflicts_with = "flawed", conflicts_with = "liveness")]
    zones: bool,
    /// Keeps a backup, and restores new ledgers from what it holds at random moments of the storm.
    #[arg(long, conflicts_with = "flawed", conflicts_with = "liveness")]
    backup: bool,
    /// After the storm, changes the log servers and moves the store, also beside a dropped voter.
    #[arg(long, conflicts_with_all = ["flawed", "liveness", "zones", "backup"])]
    change_log: bool,
    /// Sets all wall clocks back in the storm, at once or by fast drift. It needs --without-faults, as
    /// a ledger whose nodes all lose their disks must believe the clocks.
    #[arg(long, requires_all = ["native", "without_faults"])]
    slow_clocks: bool,
    /// Times a steady load of Kafka clients through one partial failure or planned change, which the
    /// seed picks. No event may wait longer than 500 ms.
    #[arg(long, conflicts_with_all = ["flawed", "liveness", "backup", "change_log", "change_lanes"])]
    waits: bool,
    /// With --waits, parts two zones under a load at which every lane always has batches under way.
    #[arg(long, requires = "waits", conflicts_with = "upgrade")]
    busy_split: bool,
    /// Rolls the machines to a made-up next release, back and forward again, and finishes the upgrade.
    /// With --waits, that is the planned change.
    #[arg(long, conflicts_with_all = ["flawed", "liveness", "change_log"])]
    upgrade: bool,
    /// Runs each seed twice, the second time with a trace, and fails it unless the runs are the same.
    #[arg(long)]
    twice: bool,
    /// Starts no more seeds once this many have failed.
    #[arg(long, default_value_t = 10)]
    most_failures: usize,
    /// Starts no more seeds after this many seconds.
    #[arg(long, value_name = "SECONDS")]
    stop_after: Option<u64>,
    /// How many seeds run at once. By default, one for each core.
    #[arg(long)]
    jobs: Option<usize>,
    /// Runs the first seed in this process, with its disks in the current folder.
    #[arg(long, hide = true)]
    here: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    if arguments.here {
        let prints_trace = std::env::var(seeds::TRACE_VARIABLE).is_ok_and(|it| it == "1");
        run::run(arguments, prints_trace);
    }
    ledgerline_simulated_os::fix_childrens_addresses();
    seeds::run_all(&arguments)
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu")))]
fn main() -> anyhow::Result<ExitCode> {
    anyhow::bail!("this simulator runs only on x86-64 Linux with glibc")
}
