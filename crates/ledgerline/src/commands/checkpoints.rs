//! `checkpoints`: what a checkpoint store alone can be restored to.

use anyhow::{Result, ensure};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{LaneState, Partition, SourceState};
use ledgerline_runtime::creation::open_store;
use serde_json::json;

use crate::Application;

/// The arguments of `checkpoints`.
#[derive(Debug, clap::Args)]
pub struct Checkpoints {
    /// The checkpoint store's URL or folder, or a configuration file, of which only [checkpoints]
    /// is read.
    #[arg(long, visible_alias = "config", value_name = "STORE")]
    store: String,
    /// Prints a line of JSON for each, with the offset of every source's first event that it lacks.
    #[arg(long)]
    json: bool,
}

impl Checkpoints {
    pub(super) async fn run(self, application: &Application) -> Result<()> {
        let checkpoint_store = open_store(&self.store, &CheckpointsConfig::default())?;
        ensure!(
            checkpoint_store.identity().await?.is_some(),
            "{} holds no ledger",
            checkpoint_store.url()
        );
        let name =
            |of: Partition| application.streams().get(usize::from(of.stream.0)).map(|it| &it.name);
        let describe = |&SourceState { partition, position, .. }: &SourceState| json!({"stream": name(partition), "partition": partition.index, "offset": position.offset});
        let describe_posted = |(partition, events): (Partition, u64)| json!({"stream": name(partition), "partition": partition.index, "events": events});
        for epoch in checkpoint_store.checkpoints().await? {
            let manifest = match checkpoint_store.manifest(epoch).await {
                Err(collected) if collected.is_missing() => continue,
                manifest => manifest?,
            };
            let sources = manifest.checkpoint.lanes.iter().flat_map(|lane| &lane.sources);
            let counts = manifest.checkpoint.lanes.iter().flat_map(LaneState::result_counts);
            let events: u64 = counts.clone().map(|(_, count)| count).sum();
            if self.json {
                let sources: Vec<_> = sources.map(describe).collect();
                let posted = counts.filter(|(partition, _)| partition.is_posted());
                let posted: Vec<_> = posted.map(describe_posted).collect();
                let line =
                    json!({"epoch": epoch, "events": events, "sources": sources, "posted": posted});
                println!("{line}");
            } else {
                println!("epoch {epoch}, after {events} events");
            }
        }
        Ok(())
    }
}
