//! The `ledgerline` binary: the engine's commands with Tallyway built in, and Tallyway's trials.

mod aged;
mod bench;
mod chaos;
mod demo;
mod floor;
mod generate;
mod new;
mod progress;
mod reports;
mod verify;

use std::process::ExitCode;
use std::sync::Arc;

use clap::{Parser, Subcommand, value_parser};

/// Serializable multi-key transactions over parallel event streams, with the Tallyway payments
/// network built in.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
struct Arguments {
    /// Holds Tallyway as versions 1 to N, all with the same rules, to try `version activate`
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..100))]
    versions: u32,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a throwaway ledger with live traffic, and shows its rate, its latency and its money
    Demo(demo::Demo),
    /// Makes a Rust crate with a small application and its tests, to start your own from
    New(new::New),
    #[command(flatten)]
    Engine(ledgerline::Command),
    /// Writes the starting tables that `bench` expects
    Generate(generate::Generate),
    /// Sends Tallyway's load on a fixed schedule, and measures the latency of its results
    Bench(Box<bench::BenchCommand>),
    /// Only copies sources to results, so that `bench --floor` measures what Kafka alone costs
    Floor(floor::Floor),
    /// Joins the reports of a `bench` run that was split over several machines
    MergeReports(reports::MergeReports),
    /// Checks a quiet ledger's inputs, results and snapshots against a serial run
    Verify(verify::Verify),
    /// Records what clients send and see under faults, and checks it against every promise
    Chaos(chaos::Chaos),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    ledgerline::run(async {
        let application = tallyway::in_versions(arguments.versions);
        let application = Arc::new(application.generating(tallyway::ENTRIES, aged::entries));
        match arguments.command {
            Command::Demo(command) => command.run(application).await,
            Command::New(command) => command.run(),
            Command::Engine(command) => command.run(application).await,
            Command::Generate(command) => tokio::task::block_in_place(|| command.run(&application)),
            Command::Bench(command) => command.run().await,
            Command::Floor(command) => command.run(application).await,
            Command::MergeReports(command) => command.run(),
            Command::Verify(command) => command.run(application).await,
            Command::Chaos(command) => command.run().await,
        }
    })
}
