//! Finds the SQL of the ledger that a command line is about, before the command runs.
//!
//! Nothing here fails. Whatever is missing, damaged or out of reach, the command itself reports. If it
//! then finds SQL after all, it fails with [`OtherSql`](ledgerline_config::identity::OtherSql), which has
//! the text.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::{ArgMatches, FromArgMatches};
use ledgerline_backup::Backup;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::SqlFile;
use ledgerline_runtime::backup::Restore;
use ledgerline_runtime::creation::{StartingPoint, open_store};
use ledgerline_tables::Snapshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::backup::location;
use super::local;
use super::origin::FromStores;
use crate::Application;

/// A node must soon answer its probes, even while its store is down.
const PATIENCE: Duration = Duration::from_secs(2);

/// If the ledger that the command works on exists, its SQL, if it has any.
pub async fn own_sql(matches: &ArgMatches) -> Option<Option<SqlFile>> {
    match matches.subcommand_name()? {
        "local" => local::sql_in(argument(matches, "dir")?.as_ref()),
        "serve" => {
            let file = PathBuf::from(argument(matches, "dir")?).join("ledgerline.toml");
            in_store(&CheckpointsConfig::load(&file).ok()?).await
        }
        "checkpoints" => in_store(&location(argument(matches, "store")?, None).ok()?).await,
        "snapshot" if argument(matches, "from_backup").is_some() => None,
        "backup" if matches.subcommand()?.1.subcommand_name() == Some("verify") => None,
        _ => in_store(&configured_store(matches)?).await,
    }
}

/// The SQL of the backup, store or export that the command reads.
pub async fn sql_of_origin(matches: &ArgMatches) -> Option<SqlFile> {
    let usual = configured_store(matches);
    let is_about_backup = matches.subcommand_name() == Some("backup");
    if let Some(named) = argument(matches, if is_about_backup { "from" } else { "from_backup" }) {
        let backup = location(named, usual.as_ref()).ok()?;
        return timeout(PATIENCE, Backup::open(&backup)).await.ok()?.ok()?.sql();
    }
    if let Some(named) = argument(matches, "from_store") {
        return in_store(&location(named, usual.as_ref()).ok()?).await?;
    }
    let export = Snapshot::of_folder(argument(matches, "from")?.as_ref()).ok()??;
    SqlFile::named(&export.application, export.sql.as_ref())
}

/// If the command creates a ledger that continues one in SQL, the version that it will run: that of the
/// very moment which is restored. Unlike the looks above, it waits for the answer.
pub async fn sql_to_continue(
    matches: &ArgMatches,
    compile: impl Fn(&SqlFile) -> Result<Arc<Application>>,
) -> Result<Option<SqlFile>> {
    let command = innermost(matches);
    if !matches!(command.try_get_one("tables_only"), Ok(Some(false))) {
        return Ok(None);
    }
    let (stores, usual) = (FromStores::from_arg_matches(command)?, configured_store(matches));
    Ok(match stores.or_folder(argument(matches, "from").map(Path::new), usual.as_ref())? {
        StartingPoint::Nothing => None,
        StartingPoint::Folder(folder) => Snapshot::of_folder(&folder)?
            .and_then(|export| SqlFile::named(&export.application, export.sql.as_ref())),
        StartingPoint::Store(named, epoch) => {
            let store = open_store(&named, &usual.unwrap_or_default())?.for_a_long_command();
            let manifest = match epoch {
                Some(epoch) => store.manifest(epoch).await?,
                None => store.newest_manifest().await?,
            };
            store.identity_in(manifest.configuration).await?.sql()
        }
        StartingPoint::Backup(location, moment) => {
            let backup = Backup::open(&location).await?;
            let Some(first) = backup.sql() else { return Ok(None) };
            Restore::find(&compile(&first)?, backup, moment).await?.identity().await?.sql()
        }
    })
}

fn innermost(matches: &ArgMatches) -> &ArgMatches {
    matches.subcommand().map_or(matches, |(_, inner)| innermost(inner))
}

/// An argument of the innermost command.
fn argument<'m>(matches: &'m ArgMatches, id: &str) -> Option<&'m str> {
    innermost(matches).try_get_raw(id).ok()??.next()?.to_str()
}

fn configured_store(matches: &ArgMatches) -> Option<CheckpointsConfig> {
    CheckpointsConfig::load(argument(matches, "config")?.as_ref()).ok()
}

async fn in_store(store: &CheckpointsConfig) -> Option<Option<SqlFile>> {
    // Opening a folder that is missing would create it.
    if store.locations().any(|each| !each.url.contains("://") && !Path::new(&each.url).is_dir()) {
        return None;
    }
    let store = CheckpointStore::open(store).ok()?;
    let deadline = Instant::now() + PATIENCE;
    let Some(first) = timeout_at(deadline, store.identity()).await.ok()?.ok()??.sql() else {
        return Some(None);
    };
    // Any version leads to the others.
    let current = timeout_at(deadline, store.current_identity()).await.ok().and_then(Result::ok);
    Some(current.map_or(Some(first), |current| current.sql()))
}
