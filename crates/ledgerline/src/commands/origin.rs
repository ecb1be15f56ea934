//! Where `init` takes a ledger's starting tables from, and which events those include.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::{CheckpointStore, Manifest, StartingTables};
use ledgerline_engine::{Epoch, Layout};
use ledgerline_tables::{self as tables, Snapshot, SourcePositions};
use tokio::task::spawn_blocking;

use crate::Application;

pub(super) enum Origin {
    /// Without a folder, every table is empty.
    Folder(Option<PathBuf>),
    /// Another ledger's checkpoint, by default its newest.
    Store(CheckpointStore, Option<u64>),
}

impl Origin {
    /// How far the tables have applied their sources at present.
    pub async fn positions(&self, application: &Arc<Application>) -> Result<SourcePositions> {
        match self {
            Origin::Folder(folder) => positions_in(folder.as_deref()),
            Origin::Store(source, epoch) => {
                let (store, epoch) = (source.clone(), epoch.map(Epoch));
                let manifest = spawn_blocking(move || tables::checkpoint_to_copy(&store, epoch));
                positions_at(application, source, &manifest.await??).await
            }
        }
    }

    /// Writes the tables to `checkpoint_store`. It also returns the positions of the tables that it
    /// wrote, since a running ledger may have made a newer checkpoint or export by now.
    pub async fn load(
        self,
        application: &Arc<Application>,
        layout: &Layout,
        checkpoint_store: &CheckpointStore,
    ) -> Result<(StartingTables, SourcePositions)> {
        let (own, layout, checkpoint_store) =
            (application.clone(), layout.clone(), checkpoint_store.clone());
        match self {
            Origin::Folder(folder) => {
                let import = move || {
                    let positions = positions_in(folder.as_deref())?;
                    let tables =
                        tables::import(&own, &layout, folder.as_deref(), &checkpoint_store)?;
                    ensure!(
                        positions == positions_in(folder.as_deref())?,
                        "the export was replaced while it was loaded; run `init` again"
                    );
                    Ok((tables, positions))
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
                Ok((tables, positions_at(application, &source, &manifest).await?))
            }
        }
    }
}

fn positions_in(folder: Option<&Path>) -> Result<SourcePositions> {
    let snapshot = folder.map(Snapshot::of_folder).transpose()?.flatten();
    Ok(snapshot.map(|snapshot| snapshot.sources).unwrap_or_default())
}

async fn positions_at(
    application: &Arc<Application>,
    source: &CheckpointStore,
    manifest: &Manifest,
) -> Result<SourcePositions> {
    let identity = source.identity_in(manifest.configuration).await?;
    Ok(tables::source_positions(identity.version_in(application)?, &identity, &manifest.checkpoint))
}
