//! `deploy`: the next version of an application in SQL.

use std::path::PathBuf;

use anyhow::Result;
use ledgerline::Deployment;

use crate::sql::{compile_stored, exit_with, read};

#[derive(clap::Args)]
pub struct Deploy {
    /// The whole application, as it is to be
    #[arg(value_name = "FILE.sql")]
    file: PathBuf,
    #[command(flatten)]
    deployment: Deployment,
}

impl Deploy {
    pub async fn run(self) -> Result<()> {
        let text = read(&self.file)?.source.text;
        let running = self.deployment.running().await?;
        let mut version = compile_stored(&running)?;
        if running.source.text != text {
            let next = ledgerline_sql::next_version(&version, &text);
            version = next.unwrap_or_else(|mistake| exit_with(&self.file, mistake)).into();
        }
        self.deployment.run(version).await
    }
}
