//! `generate`: the starting tables that `bench` expects.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline::Application;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_tables as tables;
use ledgerline_trials::bench::Part;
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
    /// How many entries of earlier events they have
    #[arg(long, default_value_t = 0)]
    entries: u64,
}

impl Size {
    pub fn accounts(&self) -> Result<Accounts> {
        match self.merchants {
            Some(merchants) => Accounts::with_merchants(self.wallets, merchants),
            None => Accounts::new(self.wallets),
        }?
        .aged(self.entries)
    }
}

#[derive(clap::Args)]
pub struct Generate {
    #[command(flatten)]
    size: Size,
    /// The folder for the accounts as CSV, and for a recipe that stands for the entries
    #[arg(long, value_name = "DIR", required_unless_present = "into_config")]
    out: Option<PathBuf>,
    /// Writes the entries to this ledger's checkpoint store now, which spares `init` that work
    #[arg(long, value_name = "FILE", requires = "entries")]
    into_config: Option<PathBuf>,
    /// Writes only this share of them, from 0/N, so that N machines can work at once
    #[arg(long, value_name = "INDEX/COUNT", requires = "into_config")]
    part: Option<Part>,
}

impl Generate {
    pub fn run(self, application: &Application) -> Result<()> {
        let accounts = self.size.accounts()?;
        let (wallets, merchants) = (accounts.wallets(), accounts.merchants());
        if let Some(out) = &self.out {
            let draft = tables::Draft::begin(out)?;
            accounts.write_tables(&draft.dir())?;
            let recipe = format!("{}.recipe", tallyway::ENTRIES.name());
            tables::commit_generated(draft, out, &[&recipe])?;
            println!("Wrote {wallets} wallets and {merchants} merchants to {}", out.display());
        }
        if let Some(config) = &self.into_config {
            let config = Config::load(config)?;
            let layout = config.layout(application);
            let checkpoint_store = CheckpointStore::open(&config.checkpoints)?.for_a_long_command();
            let table = application.table_named(tallyway::ENTRIES.name()).expect("it is Tallyway");
            let Part { index, count } = self.part.unwrap_or(Part::WHOLE);
            let recipe = accounts.recipe();
            tables::generate_share(
                application,
                &layout,
                &checkpoint_store,
                table,
                &recipe,
                (index, count),
            )?;
            let (entries, url) = (accounts.aged_entries(), checkpoint_store.url());
            println!("Wrote part {index}/{count} of {entries} entries to {url}");
        }
        Ok(())
    }
}
