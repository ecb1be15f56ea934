//! Serializable multi-key transactions over parallel event streams.
//!
//! Describe tables and streams as an [`Application`], and hand it to [`main`]. The resulting binary
//! has every engine command: `serve` runs a durable ledger in one process, and `init` and `node`
//! run the same application as a cluster on Kafka.

mod commands;
mod decisions;
mod ending;
mod inherited;
#[cfg(feature = "mimalloc")]
mod memory;
mod poison;
mod postgres_sink;
mod process;
pub mod reconfiguration;
mod replay;
pub mod snapshot;

use std::process::ExitCode;
use std::sync::Arc;

use clap::Parser;
use ledgerline_config::identity::OtherTables;

pub use commands::Command;
#[doc(hidden)]
pub use commands::{Deployment, own_sql, sql_of_origin, sql_to_continue};
pub use ledgerline_api::*;
pub use ledgerline_server::embedded;
pub use process::{run, shutdown_signal, version};

/// Runs a ledger: serializable multi-key transactions over parallel event streams.
#[derive(Parser)]
#[command(version = version())]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

/// Reads the command line and carries out the [`Command`] that it names, for `application`.
pub fn main(application: Application) -> ExitCode {
    main_among([application])
}

/// As [`main`], for an application that was released with different tables under one version number.
/// A ledger gets the first whose tables it has, so a new one gets the very first.
pub fn main_among<const N: usize>(applications: [Application; N]) -> ExitCode {
    let tries = applications.map(|application| (Arguments::parse().command, Arc::new(application)));
    run(async {
        let mut outcome = Ok(());
        for (command, application) in tries {
            outcome = command.run(application).await;
            if !outcome.as_ref().is_err_and(|error| error.is::<OtherTables>()) {
                break;
            }
        }
        outcome
    })
}
