//! Refusing a newly activated version that would misread a row.
//!
//! `version activate` compares the stored rows under both versions, but events go on until the
//! switch. So the rows that they have written meanwhile are compared before the new version runs.
//! Another build than the one which the command has checked compares all of its rows.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, patiently};
use ledgerline_config::identity::{Configuration, Identity};

use crate::stored_rows::compare_versions;

/// `later` is the version of `identity`.
pub(super) async fn check(
    (identity, later): (&Identity, &Arc<Application>),
    slots: Range<u16>,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    // No other build could mend a stored text. Its compiler has refused whatever would misread a row.
    if later.sql().is_some() {
        return Ok(());
    }
    let Configuration { number, rows_compared, .. } = identity.configuration;
    let checked = match number {
        0 => None,
        _ => patiently(|| checkpoint_store.checked_for(number)).await?,
    };
    let build = crate::poison::build().await?;
    let is_checked = checked.is_none_or(|checked| checked.build == build);
    if is_checked && rows_compared.is_none() {
        return Ok(());
    }
    let previous = patiently(|| identity_of_previous_checkpoint(checkpoint_store)).await?;
    let previous = previous.filter(|previous| previous.configuration.version < later.version());
    let Some(previous) = previous else { return Ok(()) };
    let version = previous.configuration.version;
    let earlier = later.versions().find(|held| held.version() == version);
    if earlier.is_none() && rows_compared.is_none() {
        return Ok(());
    }
    let earlier = earlier.with_context(|| {
        format!(
            "version {} has only just been activated, and this build lacks version {version}, with \
             which the latest rows must be compared. Start a build that holds both, and leave the \
             older one out only after the next checkpoint",
            later.version()
        )
    })?;
    let since = rows_compared.filter(|_| is_checked).map(|(_, epoch)| epoch);
    let compared = compare_versions(checkpoint_store, (earlier, later), slots, since);
    compared.await.map(drop).context(
        "the version that has just been activated cannot begin. If it misreads a row, start a \
         build in which it reads that row as before. No event has run in it",
    )
}

/// The configuration that ran after the checkpoint before the newest, if that is kept.
async fn identity_of_previous_checkpoint(
    store: &CheckpointStore,
) -> Result<Option<Identity>, CheckpointStoreError> {
    let [.., previous, _] = store.checkpoints().await?[..] else { return Ok(None) };
    match store.manifest(previous).await {
        Err(error) if error.is_missing() => Ok(None),
        found => Ok(Some(store.identity_in(found?.configuration).await?)),
    }
}
