//! The `ledgerline` binary: the engine's commands for a SQL file or the built-in Tallyway, and Tallyway's trials.

mod aged;
mod bench;
mod chaos;
mod demo;
mod deploy;
mod floor;
mod generate;
mod new;
mod progress;
mod reports;
mod sql;
mod verify;

use std::process::ExitCode;
use std::sync::Arc;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand, value_parser};
use ledgerline::Application;

/// Serializable multi-key transactions over parallel event streams, with the Tallyway payments
/// network built in.
#[derive(Parser)]
#[command(name = "ledgerline", version = ledgerline::version())]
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
    /// Compiles an application in SQL, and prints the keys and scopes of each stream
    Check(sql::Check),
    /// Prints what PostgreSQL must load before it can load an application in SQL
    Prelude,
    /// Switches a running ledger to another version of its SQL, with no restart. Repeat it to resume
    Deploy(deploy::Deploy),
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

impl Command {
    fn uses_application(&self) -> bool {
        match self {
            Command::Engine(command) => command.uses_application(),
            Command::Floor(_) | Command::Verify(_) => true,
            _ => false,
        }
    }

    async fn run(self, application: Arc<Application>) -> anyhow::Result<()> {
        match self {
            Command::Demo(command) => command.run(application).await,
            Command::New(command) => command.run(),
            Command::Check(command) => command.run(),
            Command::Deploy(command) => command.run().await,
            Command::Prelude => sql::print_prelude(),
            Command::Engine(command) => command.run(application).await,
            Command::Generate(command) => tokio::task::block_in_place(|| command.run(&application)),
            Command::Bench(command) => command.run().await,
            Command::Floor(command) => command.run(application).await,
            Command::MergeReports(command) => command.run(),
            Command::Verify(command) => command.run(application).await,
            Command::Chaos(command) => command.run().await,
        }
    }
}

fn main() -> ExitCode {
    let matches = sql::with_file_arguments(Arguments::command()).get_matches();
    let parse = || Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let Arguments { versions, command } = parse();
    ledgerline::run(async {
        let tallyway = tallyway::in_versions(versions).generating(tallyway::ENTRIES, aged::entries);
        if !command.uses_application() {
            return command.run(tallyway.into()).await;
        }
        sql::run_on_application(&matches, tallyway, |application| parse().command.run(application))
            .await
    })
}
