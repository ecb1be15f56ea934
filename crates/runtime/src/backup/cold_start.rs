//! A *cold start* is one at which no node of the ledger has run for a minute. That is time enough for a
//! failover, so the node then runs nothing until each backup was seen without a fence.
//!
//! Nodes that run keep a note of that in the ledger's store. It is all that an ordinary restart needs,
//! and an operator can write it too.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use ledgerline_backup::now_ms;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Files};
use ledgerline_release::Format;

/// It holds a time, in milliseconds since 1970.
const RUNNING: &str = "backups/running.json";
const LONGEST_RESTART: Duration = Duration::from_secs(60);
/// All nodes share the note, so each leaves it alone while it is younger than this.
const RENEW_AFTER: Duration = Duration::from_secs(4);

/// When a node last said that it runs, by its own clock.
pub(super) async fn last_run(store: &CheckpointStore) -> Result<Option<u64>, CheckpointStoreError> {
    match store.files().once().find(RUNNING).await {
        Err(error) if error.is_damage() => Ok(None),
        found => found,
    }
}

fn is_within(time_ms: u64, limit: Duration) -> bool {
    Duration::from_millis(now_ms().abs_diff(time_ms)) <= limit
}

/// Whether the ledger has only just run, if its note says `last_run`.
pub(super) async fn is_restart(
    store: &CheckpointStore,
    last_run: Option<u64>,
) -> Result<bool, CheckpointStoreError> {
    // Nodes of the previous release may be running, and they renew no note.
    if store.format() < Format::NINTH {
        return Ok(true);
    }
    let time_ms = match last_run {
        Some(time_ms) => time_ms,
        None => {
            let completed = store.completed_at(store.newest_manifest().await?.epoch()).await?;
            completed.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
        }
    };
    Ok(is_within(time_ms, LONGEST_RESTART))
}

/// Notes that this node runs, unless another has just done so.
pub(super) async fn note_run(store: &CheckpointStore) -> Result<()> {
    if last_run(store).await?.is_some_and(|time_ms| is_within(time_ms, RENEW_AFTER)) {
        return Ok(());
    }
    confirm_unfenced(store).await
}

/// Lets nodes run that wait at a cold start, or start within a minute.
pub async fn confirm_unfenced(store: &CheckpointStore) -> Result<()> {
    Ok(store.files().once().put(RUNNING, Files::encode(&now_ms())).await?)
}

/// Why a node answers nothing, and what to do.
pub(super) fn waiting_for(url: &str) -> String {
    format!(
        "no node has run for a minute, and the backup {url} cannot be seen, so another ledger may have \
         taken over. Make it readable, or start `backup follow`. If nobody has failed over, run `backup \
         confirm-unfenced`"
    )
}

#[cfg(test)]
mod tests {
    use ledgerline_config::CheckpointsConfig;

    use super::*;

    #[tokio::test]
    async fn an_old_note_shows_no_outage_while_the_previous_release_may_run() {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().to_str().unwrap().into();
        let store =
            CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
        assert!(store.format() < Format::NINTH);
        assert!(is_restart(&store, Some(now_ms() - 120_000)).await.unwrap());
    }
}
