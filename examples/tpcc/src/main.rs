//! The five transactions of TPC-C, with a generator of its tables and of its load.

mod bench;
mod generate;
mod random;
mod tables;
#[cfg(test)]
mod tests;
mod text;
mod transactions;

use std::sync::Arc;

use clap::{Parser, Subcommand};
use ledgerline::{Application, BuildError};

use self::tables::*;

const STREAM: &str = "transactions";

/// The five transactions of TPC-C on Ledgerline.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes the starting tables
    Generate(generate::Generate),
    /// Sends the standard mix on a fixed schedule, and measures the latency of its results
    Bench(bench::Bench),
    #[command(flatten)]
    Engine(ledgerline::Command),
}

fn application() -> Result<Application, BuildError> {
    Application::builder("tpcc", 1)
        .table(WAREHOUSE)
        .table(DISTRICT)
        .table(CUSTOMER)
        .table(HISTORY)
        .table(NEW_ORDER)
        .table(ORDERS)
        .table(ORDER_LINE)
        .table(ITEM)
        .table(STOCK)
        .index(CUSTOMER_BY_NAME)
        .table(LAST_ORDER)
        .stream::<transactions::Request>(STREAM, 32)
        .parse_ahead::<transactions::Request>()
        .build()
}

fn main() {
    let arguments = Arguments::parse();
    ledgerline::run(async {
        let application = Arc::new(application()?);
        match arguments.command {
            Command::Generate(command) => tokio::task::block_in_place(|| command.run(&application)),
            Command::Bench(command) => command.run().await,
            Command::Engine(command) => command.run(application).await,
        }
    })
}
