//! `certificates`: an authority, certificates and tokens for trying out security.

use std::collections::BTreeMap;
use std::path::PathBuf;

use ledgerline_config::security::SecurityConfig;
use ledgerline_security::TestFiles;

/// What to make, and where.
#[derive(Debug, clap::Args)]
pub struct Certificates {
    /// A new folder for the files. Copy it to the same place on every machine.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Every name or IP address in the nodes' `mesh` and `http`.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    #[arg(default_value = "localhost,127.0.0.1")]
    hosts: Vec<String>,
}

impl Certificates {
    /// Only the section goes to standard output, so that it can be appended to a configuration.
    pub(super) fn run(self) -> anyhow::Result<()> {
        let files = TestFiles::create(&std::path::absolute(&self.out)?, &self.hosts)?;
        eprintln!("Wrote {}. Add this to the ledger's configuration:", self.out.display());
        let section = BTreeMap::from([("security", SecurityConfig::for_trials(&files))]);
        print!("\n{}", toml::to_string(&section)?);
        Ok(())
    }
}
