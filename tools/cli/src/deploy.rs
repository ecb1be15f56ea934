//! `deploy`: the next version of an application in SQL.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ledgerline::Deployment;

use crate::sql::{compile_stored, exit_with, read};

#[derive(clap::Args)]
pub struct Deploy {
    /// The whole application, as it is to be
    #[arg(value_name = "FILE.sql")]
    file: PathBuf,
    /// Confirms that no client has sent these members yet, which the file adds to streams with once_per_id
    #[arg(long, value_name = "STREAM.INPUT", value_delimiter = ',')]
    unsent_inputs: Vec<String>,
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
            let mut added = ledgerline_sql::inputs_added_to_ids(&text, &running.source.text)?;
            added.retain(|input| !self.unsent_inputs.contains(input));
            let added = added.join(",");
            ensure!(
                added.is_empty(),
                "nothing is deployed, because the file adds {added}, and once_per_id compares retries \
                 by their inputs. If clients send such a member already, a retry of an applied event \
                 could be rejected as id_reused, so give the input another name. If no remembered \
                 event had it, and none will before the switch, pass --unsent-inputs {added}"
            );
        }
        self.deployment.run(version).await
    }
}
