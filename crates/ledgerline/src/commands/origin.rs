//! Where `init` takes a ledger's starting tables from, and which events those include.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::{CheckpointStore, Manifest, StartingTables};
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka_connector::Start;
use ledgerline_protocol::{Epoch, Layout};
use ledgerline_tables::{self as tables, Snapshot, SourcePositions, TopicPositions};
use tokio::task::spawn_blocking;

use crate::Application;

pub(super) enum Origin {
    /// Without a folder, every table is empty.
    Folder(Option<PathBuf>),
    /// Another ledger's checkpoint, by default its newest.
    Store(CheckpointStore, Option<u64>),
}

/// Which events some tables include. Tables that were written by hand have the default.
#[derive(Default, PartialEq)]
pub(super) struct Past {
    pub positions: SourcePositions,
    pub ledger: tables::Origin,
}

impl Past {
    /// Whether a new ledger takes the old one's place, and is no mere copy beside it. With Kafka the
    /// sources tell. Without it nothing does, and the cautious answer is yes.
    pub fn is_continued_by(&self, kafka: Option<&KafkaIdentity>, start: Option<Start>) -> bool {
        let mut topic_ids = kafka.iter().flat_map(|kafka| kafka.topic_ids.values());
        let takes_sources = matches!(start, Some(Start::Export | Start::ExportSkippingLost))
            || topic_ids.any(|id| self.positions.values().any(|old| old.topic_id == *id));
        self.ledger.is_final
            || self.ledger.is_embedded
            || self.ledger.has_log_servers && (self.positions.is_empty() || takes_sources)
    }
}

/// Has a new ledger trim those of its sources that the old one trimmed. The old one no longer uses
/// them, as the new one has just claimed their results topics.
pub(super) fn bequeath_sources(
    positions: &SourcePositions,
    start: Option<Start>,
    heir: &mut KafkaIdentity,
) {
    // The records that `latest` passes over have not run, so they are not ours to delete.
    if start != Some(Start::Latest) {
        let is_kept = |old: &&TopicPositions| heir.topic_ids.get(&old.topic) == Some(&old.topic_id);
        let inherited = positions.values().filter(is_kept).filter(|old| old.is_trimmed);
        heir.created_sources.extend(inherited.map(|old| old.topic.clone()));
    }
}

impl Origin {
    /// What the tables include at present.
    pub async fn past(&self, application: &Arc<Application>) -> Result<Past> {
        match self {
            Origin::Folder(folder) => past_in(folder.as_deref()),
            Origin::Store(source, epoch) => {
                let (store, epoch) = (source.clone(), epoch.map(Epoch));
                let manifest = spawn_blocking(move || tables::checkpoint_to_copy(&store, epoch));
                past_at(application, source, &manifest.await??).await
            }
        }
    }

    /// Writes the tables to `checkpoint_store`. It also returns the past of the tables that it
    /// wrote, since a running ledger may have made a newer checkpoint or export by now.
    pub async fn load(
        self,
        application: &Arc<Application>,
        layout: &Layout,
        checkpoint_store: &CheckpointStore,
    ) -> Result<(StartingTables, Past)> {
        let (own, layout, checkpoint_store) =
            (application.clone(), layout.clone(), checkpoint_store.clone());
        match self {
            Origin::Folder(folder) => {
                let import = move || {
                    let past = past_in(folder.as_deref())?;
                    let tables =
                        tables::import(&own, &layout, folder.as_deref(), &checkpoint_store)?;
                    ensure!(
                        past == past_in(folder.as_deref())?,
                        "the export was replaced while it was loaded; run `init` again"
                    );
                    Ok((tables, past))
                };
                spawn_blocking(import).await?
            }
            Origin::Store(source, epoch) => {
                let (store, epoch) = (source.clone(), epoch.map(Epoch));
                let copy = move || {
                    tables::copy_checkpoint(&own, &layout, &store, epoch, &checkpoint_store)
                };
                let (tables, manifest) = spawn_blocking(copy).await??;
                println!("Copied the tables of {} as of epoch {}", source.url(), manifest.epoch());
                Ok((tables, past_at(application, &source, &manifest).await?))
            }
        }
    }
}

fn past_in(folder: Option<&Path>) -> Result<Past> {
    let Some(export) = folder.map(Snapshot::of_folder).transpose()?.flatten() else {
        return Ok(Past::default());
    };
    // An export in the older format does not say, so it may be of a cluster that has run on.
    let unknown = || tables::Origin { has_log_servers: true, ..Default::default() };
    Ok(Past { positions: export.sources, ledger: export.origin.unwrap_or_else(unknown) })
}

async fn past_at(
    application: &Arc<Application>,
    source: &CheckpointStore,
    manifest: &Manifest,
) -> Result<Past> {
    let identity = source.identity_in(manifest.configuration).await?;
    let version = identity.version_in(application)?;
    let positions = tables::source_positions(version, &identity, &manifest.checkpoint);
    Ok(Past { positions, ledger: tables::Origin::of((source, false), manifest, version).await? })
}
