//! Runs a range of seeds on all cores, or replays one.

use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use ledgerline_simulator::{Coverage, Failure, Scenario, Summary};
use rayon::prelude::*;

/// Simulates a Ledgerline cluster under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// One seed, such as `17`, or a range without its end, such as `0..2000`.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Prints each scenario and all that happens in it. Meant for one seed.
    #[arg(long)]
    trace: bool,
    /// Leaves out the faults, to see whether a failure needs them.
    #[arg(long)]
    without_faults: bool,
    /// Runs 4 shards of 2 replicas under steady traffic, and loses one replica for a while.
    #[arg(long)]
    failover: bool,
    /// Changes the layout and the version a few times during the storm.
    #[arg(long, conflicts_with = "failover", alias = "changes")]
    reconfigure: bool,
    /// Does the same more often, and also changes the lanes and which partitions each has.
    #[arg(long, conflicts_with_all = ["failover", "reconfigure"])]
    change_lanes: bool,
    /// Lets two of the three tables expire, and makes clocks leap.
    #[arg(long, conflicts_with = "failover")]
    expiry: bool,
    /// As --expiry, and sends events again to streams that run each id once.
    #[arg(long, conflicts_with = "failover")]
    resends: bool,
    /// Has scripts emit records, and gives some tables a change feed.
    #[arg(long)]
    outputs: bool,
    /// Has scripts set, move and cancel timers, and enqueue events.
    #[arg(long, conflicts_with = "failover")]
    timers: bool,
    /// Keeps one table in order, and has clients read pages of it.
    #[arg(long, conflicts_with = "failover")]
    pages: bool,
    /// As --pages, and has scripts scan, append and look rows up in scopes that they declare.
    #[arg(long, conflicts_with = "failover")]
    scopes: bool,
    /// As --scopes, with long runs of scripts that name no row, and only look up or only write.
    #[arg(long, conflicts_with = "failover")]
    spells: bool,
    /// As --pages, and gives some tables indexes, by which scripts find rows.
    #[arg(long, conflicts_with = "failover")]
    indexes: bool,
    /// After the storm, heals only one replica of each shard.
    #[arg(long, conflicts_with = "failover")]
    liveness: bool,
    /// Sets one machine's wall clock wrong, with its node, log server and clients.
    #[arg(long, conflicts_with = "failover")]
    wrong_clock: bool,
    /// Deploys two or three builds in any order during the storm. They may disagree.
    #[arg(long, conflicts_with = "failover")]
    builds: bool,
    /// Rolls a second build out under steady traffic, on 1 to 4 shards, in one of three orders.
    #[arg(long, conflicts_with_all = ["failover", "builds"])]
    rollout: bool,
    /// Has clients produce to the ledger itself, and checks what its topics show.
    #[arg(long)]
    native: bool,
    /// Runs one shard of one replica.
    #[arg(long, conflicts_with_all = ["failover", "rollout"])]
    one_node: bool,
    /// Starts no more seeds once this many have failed.
    #[arg(long, default_value_t = 10)]
    most_failures: u64,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let (started, failures) = (Instant::now(), AtomicU64::new(0));
    let is_alone = arguments.seeds.end.saturating_sub(arguments.seeds.start) == 1;
    let goes_on = |_: &u64| failures.load(Ordering::Relaxed) < arguments.most_failures;
    let seeds = arguments.seeds.clone().take_while(goes_on).par_bridge();
    let passed: Vec<Summary> = seeds
        .filter_map(|seed| {
            let report = |failure: &Failure| {
                failures.fetch_add(1, Ordering::Relaxed);
                let text = failure.to_string();
                let shown = if is_alone { &text } else { text.lines().next().unwrap_or_default() };
                println!("seed {seed} {shown}");
            };
            run(seed, &arguments).inspect_err(report).ok()
        })
        .collect();

    let mut coverage = Coverage::default();
    passed.iter().for_each(|summary| coverage.add(&summary.coverage));
    coverage.0.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let simulated: Duration = passed.iter().map(|summary| summary.simulated).sum();
    let (passed, failed) = (passed.len(), failures.into_inner());
    println!(
        "{passed} passed and {failed} failed; {simulated:.0?} simulated in {:.1?}",
        started.elapsed()
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(seed: u64, arguments: &Arguments) -> Result<Summary, Failure> {
    let mut scenario =
        if arguments.failover { Scenario::failover(seed, 4, 2) } else { Scenario::from_seed(seed) };
    if arguments.one_node {
        scenario = Scenario::with_shape(seed, 1, 1);
    }
    if arguments.rollout {
        scenario = Scenario::any_rollout(seed);
    }
    if arguments.builds {
        scenario = scenario.with_builds();
    }
    if arguments.reconfigure {
        scenario = scenario.with_reconfigurations();
    }
    if arguments.change_lanes {
        scenario = scenario.with_lane_changes();
    }
    if arguments.pages {
        scenario = scenario.with_pages();
    }
    if arguments.scopes {
        scenario = scenario.with_scopes();
    }
    if arguments.spells {
        scenario = scenario.with_spells();
    }
    if arguments.indexes {
        scenario = scenario.with_indexes();
    }
    if arguments.expiry {
        scenario = scenario.with_expiry();
    }
    if arguments.resends {
        scenario = scenario.with_resends();
    }
    if arguments.outputs {
        scenario = scenario.with_outputs();
    }
    if arguments.timers {
        scenario = scenario.with_timers();
    }
    if arguments.liveness {
        scenario = scenario.with_lone_survivors();
    }
    if arguments.wrong_clock {
        scenario = scenario.with_wrong_clock();
    }
    if arguments.native {
        scenario = scenario.with_native_topics();
    }
    if arguments.without_faults {
        scenario = scenario.without_faults();
    }
    if arguments.trace {
        scenario.prints_trace = true;
        println!("{scenario:#?}");
    }
    scenario.run().inspect(|summary| {
        if arguments.failover || arguments.rollout {
            println!("seed {seed}: the longest wait was {} ms", summary.longest_wait.as_millis());
        }
    })
}
