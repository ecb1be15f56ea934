//! Beginning a ledger with bare tables.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_backup::now_ms;
use ledgerline_checkpoints::{CheckpointStore, Manifest, StartingTables, block_on};
use ledgerline_config::identity::Identity;
use ledgerline_kafka_connector::Start;
use ledgerline_protocol::topics::EarlierProducers;
use ledgerline_protocol::{Checkpoint, Epoch, Layout};
use ledgerline_registry::{Derivation, derive_layout};
use ledgerline_tables::{self as tables, Origin, Snapshot, SourcePositions};
use tokio::task::spawn_blocking;

use super::NewLedger;
use super::topics::OutsideTopics;

/// Where the tables to [load] are.
#[derive(Clone)]
pub enum BareTables {
    /// Without a folder, every table is empty.
    Folder(Option<PathBuf>),
    /// Another ledger's checkpoint, by default its newest.
    Store(Box<CheckpointStore>, Option<Epoch>),
}

/// Which events some tables include. Tables that no ledger made have the default.
#[derive(Default, PartialEq)]
struct Past {
    positions: SourcePositions,
    origin: Origin,
}

/// Creates a ledger that has these tables, and nothing else of any ledger that made them.
pub async fn load(new: NewLedger<'_>, from: BareTables) -> Result<()> {
    let NewLedger { application, config, store, .. } = new;
    store.claim().await?;
    let (own_from, own_application) = (from.clone(), application.clone());
    let first_seen = spawn_blocking(move || own_from.past(&own_application)).await??;
    let version = first_version(application, &first_seen.origin);
    let layout = derive_layout(config, (application, version), Derivation::New).await?;
    let mut topics = OutsideTopics::check(new, version, &layout).await?;
    if let Some(topics) = &mut topics {
        topics.begin_after(first_seen.positions.clone()).await?;
    }

    let writing = (version.clone(), layout.clone(), store.clone());
    let (tables, past) =
        spawn_blocking(move || from.write(&writing.0, &writing.1, &writing.2)).await??;

    let mut created = None;
    if let Some(mut topics) = topics {
        if past.positions != first_seen.positions && new.start != Some(Start::Latest) {
            topics.begin_after(past.positions).await?;
        }
        created = Some(topics.create(past.origin.topics_in_use.as_deref()).await?);
    }
    let (kafka, starts) = created.unzip();
    let identity = Identity { ledger: new.id, layout, ..Identity::draw(version, config, kafka) };
    let mut genesis = Checkpoint::genesis(&identity.layout, starts.unwrap_or_default());
    let producers = past.origin.producers.max(EarlierProducers::at(now_ms()));
    genesis.lanes.iter_mut().for_each(|lane| lane.earlier_producers = producers);
    store.begin_settings(config.ledger_settings(), config).await?;
    Ok(store.create_ledger(&identity, &genesis, &tables).await?)
}

/// A later version than the old ledger's has not passed the checks of an activation, so it is taken
/// only if the binary lacks that one.
fn first_version<'a>(application: &'a Arc<Application>, origin: &Origin) -> &'a Arc<Application> {
    let same = application.versions().find(|held| Some(held.version()) == origin.version);
    let first = same.unwrap_or(application);
    if application.earlier().is_some() {
        let newest = application.version();
        let first = first.version();
        tracing::info!("the new ledger runs version {first}; this binary's newest is {newest}");
    }
    first
}

impl BareTables {
    /// What the tables include at present. It blocks.
    fn past(&self, application: &Arc<Application>) -> Result<Past> {
        match self {
            BareTables::Folder(folder) => {
                let export = folder.as_deref().map(Snapshot::of_folder).transpose()?.flatten();
                Ok(export.map_or_else(Past::default, |export| Past {
                    positions: export.sources,
                    origin: export.origin.unwrap_or_default(),
                }))
            }
            BareTables::Store(source, epoch) => {
                past_at(application, source, &tables::checkpoint_to_copy(source, *epoch)?)
            }
        }
    }

    /// Writes the tables to `target`. It also returns the past of those that it wrote, since a running
    /// ledger may have made a newer checkpoint or export by now. It blocks.
    fn write(
        &self,
        version: &Arc<Application>,
        layout: &Layout,
        target: &CheckpointStore,
    ) -> Result<(StartingTables, Past)> {
        match self {
            BareTables::Folder(folder) => {
                let past = self.past(version)?;
                let tables = tables::import(version, layout, folder.as_deref(), target)?;
                ensure!(
                    past == self.past(version)?,
                    "the export was replaced while it was loaded; run this command again"
                );
                Ok((tables, past))
            }
            BareTables::Store(source, epoch) => {
                let (tables, manifest) =
                    tables::copy_checkpoint(version, layout, source, *epoch, target)?;
                println!("Copied the tables of {} as of epoch {}", source.url(), manifest.epoch());
                Ok((tables, past_at(version, source, &manifest)?))
            }
        }
    }
}

fn past_at(
    application: &Arc<Application>,
    source: &CheckpointStore,
    manifest: &Manifest,
) -> Result<Past> {
    let identity = block_on(source.identity_in(manifest.configuration))?;
    let version = identity.version_in(application)?;
    ensure!(
        version.version() <= application.version(),
        "the tables are of version {} of the ledger's SQL; name no file",
        version.version()
    );
    let positions = tables::source_positions(version, &identity, &manifest.checkpoint);
    Ok(Past { positions, origin: Origin::of(&identity, &manifest.checkpoint, &[]) })
}
