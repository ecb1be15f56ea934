//! Refusing a newly activated version that would misread a row.
//!
//! `version activate` compares the stored rows under both versions, but events go on until the
//! switch. So the rows that they have written meanwhile are compared before the new version runs.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, patiently};
use ledgerline_config::identity::Identity;

use crate::stored_rows::compare_versions;

/// `later` is the version of `identity`.
pub(super) async fn check(
    (identity, later): (&Identity, &Arc<Application>),
    slots: Range<u16>,
    checkpoint_store: &CheckpointStore,
) -> Result<()> {
    let Some((version, compared)) = identity.configuration.rows_compared else { return Ok(()) };
    let has_just_begun = patiently(|| async {
        let kept = checkpoint_store.checkpoints().await?;
        let [.., previous, _] = kept[..] else { return Ok(false) };
        match checkpoint_store.manifest(previous).await {
            Err(error) if error.is_missing() => Ok(false),
            found => {
                let before = checkpoint_store.identity_in(found?.configuration).await?;
                Ok(before.configuration.version == version)
            }
        }
    });
    if !has_just_begun.await? {
        return Ok(());
    }
    let earlier = later.versions().find(|it| it.version() == version).with_context(|| {
        format!(
            "version {} has only just been activated, and this build lacks version {version}, with \
             which the latest rows must be compared. Start a build that holds both, and leave the \
             older one out only after the next checkpoint",
            later.version()
        )
    })?;
    let compared = compare_versions(checkpoint_store, (earlier, later), slots, Some(compared));
    compared.await.map(drop).context(
        "the version that has just been activated cannot begin. If it misreads a row, start a \
         build in which it reads that row as before. No event has run in it",
    )
}
