//! Taking over tables whose key is an array from release 0.2.0, which saw only its first element.
//!
//! That release gave many rows of such a table one entry in an index. Its events replay on those entries,
//! and the nodes then end its configuration by themselves, for one in which the index is built anew.

use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Proposal, Verdict, patiently};
use ledgerline_config::identity::Identity;

use crate::stored_rows::{Scope, search};

/// Refuses a build whose keys have another width than the stored ones, if the ledger has not recorded it.
pub(crate) async fn check_widths(
    version: &Arc<Application>,
    running: &Identity,
    store: &CheckpointStore,
) -> Result<()> {
    if running.configuration.stored_forms.is_some_and(|forms| forms != version.partial_forms()) {
        return Ok(());
    }
    for table in version.tables().iter().filter(|table| table.had_partial_key_form()) {
        let schema = table.clone();
        // All of a table's keys have one width, so the first tells.
        let is_read = move |_, key: &[u8], _: &[u8]| Some(schema.key_to_text(key).is_ok());
        ensure!(
            search(store, &Scope::whole(table.id()), is_read).await?.0 != Some(false),
            "this build cannot read the stored keys of table {}, and so would not find its rows. Run a \
             build in which that key has its earlier type and width",
            table.name()
        );
    }
    Ok(())
}

/// As [`check_widths`], but it only says `false` if files are lost. This node may be able to put them back.
pub(super) async fn check_widths_at_a_start(
    version: &Arc<Application>,
    running: &Identity,
    store: &CheckpointStore,
) -> Result<bool> {
    match check_widths(version, running, store).await {
        Err(error) if error.downcast_ref().is_some_and(CheckpointStoreError::is_damage) => {
            tracing::warn!("the widths of stored keys cannot be checked: {error:#}");
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

/// Approves a configuration with whole indexes, if the running one has partial entries, and says whether it
/// has.
pub(super) async fn rebuild_indexes(
    application: &Arc<Application>,
    running: &Identity,
    store: &CheckpointStore,
) -> Result<bool> {
    let number = running.configuration.version;
    let whole = application.versions().find(|version| version.version() == number);
    let whole = whole.filter(|whole| whole.with_partial_entries().is_some());
    let Some(whole) = whole.filter(|whole| !running.is_of(whole)) else { return Ok(false) };
    let mut configuration = running.configuration.with_version(whole);
    configuration.rows_compared = None;
    let wanted = Proposal {
        identity: Identity { configuration, ..running.clone() },
        tables: whole.tables().iter().map(|table| table.name().into()).collect(),
        expiring: whole.expiring_tables().collect(),
        starts: Vec::new(),
        replacements: Vec::new(),
        indexes: whole.indexes_to_rebuild(),
        checked: None,
    };
    patiently(|| async {
        let found = store.propose(running.configuration.number, wanted.clone()).await?;
        let is_wanted = found.identity.is_of(whole) && found.indexes == wanted.indexes;
        if is_wanted {
            tracing::warn!("indexes that release 0.2.0 kept lack rows, so they are built again");
            store.decide(found.configuration(), Verdict::Approved).await?;
        } else {
            tracing::error!(
                "indexes that release 0.2.0 kept lack rows, but another reconfiguration is under \
                 way. Finish or cancel that, and restart a node"
            );
        }
        Ok::<_, CheckpointStoreError>(is_wanted)
    })
    .await
}
