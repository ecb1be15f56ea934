//! `generate`: the starting tables that `bench` expects.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline_trials::load::Accounts;

/// The size of Tallyway's starting tables. `generate` and `bench` must be given the same.
#[derive(clap::Args)]
pub struct Size {
    /// How many wallets the starting tables have
    #[arg(long)]
    wallets: u64,
    /// How many merchants they have [default: one for every 20 wallets]
    #[arg(long)]
    merchants: Option<u64>,
}

impl Size {
    pub fn accounts(&self) -> Result<Accounts> {
        match self.merchants {
            Some(merchants) => Accounts::with_merchants(self.wallets, merchants),
            None => Accounts::new(self.wallets),
        }
    }
}

#[derive(clap::Args)]
pub struct Generate {
    #[command(flatten)]
    size: Size,
    /// The folder for the CSV files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Generate {
    pub fn run(self) -> Result<()> {
        let accounts = self.size.accounts()?;
        accounts.write_tables(&self.out)?;
        let (wallets, merchants) = (accounts.wallets(), accounts.merchants());
        println!("Wrote {wallets} wallets and {merchants} merchants to {}", self.out.display());
        Ok(())
    }
}
