//! A variant of Tallyway that keeps each account's statement, and whose refunds name only their payment.

mod bench;
mod events;
mod history;
mod model;
mod rules;
mod tables;
#[cfg(test)]
mod tests;
mod verify;

use std::sync::Arc;

use clap::{Parser, Subcommand};
use ledgerline::{Application, BuildError};
use tallyway::{ENTRIES, FX_POSITIONS, Kind, LIMITS, MovementCodec};

use self::events::{Direct, DirectCodec, Refund};
use self::tables::{MERCHANTS, STATEMENTS, WALLETS};

const STREAMS: [&str; 3] = ["transfers", "payments", "refunds"];

/// Tallyway with statements, and with refunds that name only their payment.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes the starting tables
    Generate(history::Generate),
    /// Sends Tallyway's standard load to a new ledger, reads pages meanwhile, and verifies it all
    Bench(bench::Bench),
    #[command(flatten)]
    Engine(ledgerline::Command),
}

fn application() -> Result<Application, BuildError> {
    let application = Application::builder("statements", 1)
        .table(WALLETS)
        .table(MERCHANTS)
        .table(LIMITS)
        .table(FX_POSITIONS)
        .table(ENTRIES)
        .table(STATEMENTS)
        .stream_with(STREAMS[0], 24, DirectCodec(MovementCodec(Kind::Transfer)))
        .stream_with(STREAMS[1], 36, DirectCodec(MovementCodec(Kind::Payment)))
        .stream::<Refund>(STREAMS[2], 4)
        .parse_ahead::<Direct>()
        .parse_ahead::<Refund>();
    Ok(application.build()?.generating(STATEMENTS, history::from_recipe))
}

fn main() {
    let arguments = Arguments::parse();
    ledgerline::run(async {
        let application = Arc::new(application()?);
        match arguments.command {
            Command::Generate(command) => tokio::task::block_in_place(|| command.run()),
            Command::Bench(command) => command.run(&application).await,
            Command::Engine(command) => command.run(application).await,
        }
    })
}
