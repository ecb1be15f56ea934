//! Sends Tallyway's standard load to PostgreSQL or TigerBeetle. `scripts/compare.sh` starts them.
//!
//! Events fall due on a fixed schedule, as they do in `ledgerline bench`. Each client takes all that
//! are due, up to a batch, and waits for their answers. Afterwards the database's balances must have
//! moved by exactly the events that it said were applied.

mod audit;
mod drive;
mod postgres;
mod tigerbeetle;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use ledgerline_trials::load::Accounts;

use crate::drive::Run;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// How many wallets there are, with a merchant for every 20
    #[arg(long)]
    wallets: u64,
    /// PostgreSQL's connection string
    #[arg(long, required_unless_present = "tigerbeetle", conflicts_with = "tigerbeetle")]
    postgres: Option<String>,
    /// TigerBeetle's address
    #[arg(long, requires = "library")]
    tigerbeetle: Option<String>,
    /// TigerBeetle's client library, libtb_client.so
    #[arg(long, value_name = "FILE")]
    library: Option<PathBuf>,
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Creates the accounts
    Load,
    /// Sends the load, checks the balances, and prints one line of figures
    Run(Run),
    /// Compares a newly loaded PostgreSQL's answers with those of Tallyway's serial model
    CheckRules,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments { wallets, postgres, tigerbeetle, library, step } = Arguments::parse();
    let accounts = Accounts::new(wallets)?;
    if let Some(server) = postgres {
        let connect = async || postgres::Connection::open(&server).await;
        return match step {
            Step::Load => postgres::load(&server, accounts).await,
            Step::Run(run) => run.measure(accounts, connect).await,
            Step::CheckRules => connect().await?.check_rules(accounts).await,
        };
    }
    let (address, library) = tigerbeetle.zip(library).expect("clap requires them");
    let connect = async || tigerbeetle::Session::open(&library, &address);
    match step {
        Step::Load => tigerbeetle::load(&mut connect().await?, accounts).await,
        Step::Run(run) => run.measure(accounts, connect).await,
        Step::CheckRules => anyhow::bail!("TigerBeetle runs only some of Tallyway's rules"),
    }
}
