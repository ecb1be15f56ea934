//! Has a replica [archive](ledgerline_backup::archive) what a backup lacks, before it trims its lanes.

use std::sync::Weak;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline_backup::{Report, archive, now_ms};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_protocol::{Checkpoint, LaneId, Layout, ShardId};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{RETRY_AFTER, source};
use crate::checkpoint::Retire;
use crate::log::Log;

/// The log grows meanwhile, so it is trimmed anyway once a later checkpoint has waited this long.
const PATIENCE: Duration = Duration::from_secs(300);

pub(crate) struct Archiver {
    pub config: Config,
    pub ledger: u64,
    pub layout: Layout,
    pub shard: ShardId,
    pub store: CheckpointStore,
    /// The checkpointer's tasks end a moment after the replica, and the log must not linger.
    pub log: Weak<Log>,
}

/// What the store may hold for backups.
struct Holds {
    /// Pieces of this replica's lanes.
    pieces: bool,
    /// Checkpoints at which the build changed.
    handovers: bool,
    /// The last reports of the backups for which nothing more is archived.
    given_up: Vec<Report>,
    /// Whether the archive had no room for the last trim.
    is_full: bool,
}

impl Archiver {
    /// It works until what it returns is dropped.
    pub fn start(self) -> Retire {
        let (wanted, mut wishes) = watch::channel(None::<Checkpoint>);
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut holds =
                Holds { pieces: true, handovers: true, given_up: Vec::new(), is_full: false };
            while wishes.changed().await.is_ok() {
                let Some(oldest_kept) = wishes.borrow_and_update().clone() else { continue };
                let tries = async {
                    while let Err(error) = self.archive(&oldest_kept, &mut holds).await {
                        tracing::warn!("cannot archive the order log for a backup: {error:#}");
                        sleep(RETRY_AFTER).await;
                    }
                };
                // An outage of the store costs no patience, as no checkpoint is completed meanwhile.
                let mut later = wishes.clone();
                let patience = async {
                    _ = later.changed().await;
                    sleep(PATIENCE).await;
                };
                tokio::select! {
                    () = tries => {}
                    () = patience => tracing::warn!("a backup may get a gap, as archiving took too long"),
                }
                self.log.upgrade().inspect(|log| log.order.retire(&oldest_kept));
            }
        }));
        Box::new(move |oldest_kept| {
            let _runs_meanwhile = &task;
            wanted.send_replace(Some(oldest_kept.clone()));
        })
    }

    async fn archive(&self, oldest_kept: &Checkpoint, holds: &mut Holds) -> Result<()> {
        let own =
            oldest_kept.lanes.iter().filter(|it| self.layout.sequencer_of(it.lane) == self.shard);
        let ends: Vec<(LaneId, i64)> = Vec::from_iter(own.flat_map(|state| {
            let retired = state.retired.iter().map(|it| (it.lane, it.log_offset));
            retired.chain([(state.lane, state.log_offset)])
        }));
        // Any replica may trim, so each must know of a backup that has only just begun.
        let (files, reports) = (&self.store.files(), &Report::all(&self.store).await?);
        let is_due =
            |report: &Report| ends.iter().any(|&(lane, end)| archive::is_due(report, lane, end));
        holds.given_up.retain(|report| reports.contains(report));
        let mut awaited = Vec::new();
        for report in reports {
            if holds.given_up.contains(report) {
                continue;
            }
            match is_due(report) && self.has_lagged_too_long(report, oldest_kept).await? {
                true => holds.given_up.push(report.clone()),
                false => awaited.push(report.clone()),
            }
        }
        if holds.pieces {
            let shed = |&(lane, _)| archive::shed(files, reports, lane);
            holds.pieces =
                try_join_all(Vec::from_iter(ends.iter().map(shed))).await?.contains(&true);
        }
        if self.shard == ShardId(0) && (holds.handovers || !reports.is_empty()) {
            holds.handovers = archive::shed_handovers(&self.store, &awaited).await?;
        }
        if awaited.iter().any(is_due) && !planted!("the-log-is-trimmed-unarchived") {
            holds.pieces = true;
            let log = source::open(&self.config, self.ledger, &self.store).await?;
            let room = &archive::Room::left(files, &awaited).await?;
            let add = |&(lane, end)| archive::add((&*log, files), (&awaited, room), lane, end);
            let is_full =
                try_join_all(Vec::from_iter(ends.iter().map(add))).await?.contains(&false);
            if is_full && !holds.is_full {
                tracing::warn!(
                    "a backup gets a gap, as the archive is full; start `backup follow`"
                );
            }
            holds.is_full = is_full;
        }
        Ok(())
    }

    /// It must have lagged for that long by this node's clock, by the ledger's calendar and in running
    /// time, so that no wrong clock gives a backup up.
    async fn has_lagged_too_long(&self, report: &Report, oldest_kept: &Checkpoint) -> Result<bool> {
        let limit = Duration::from_secs(report.archive_seconds);
        let newest = self.store.checkpoints().await?.pop().unwrap_or(oldest_kept.epoch);
        let aged = self.store.complete_for(limit, newest).await?;
        let times = oldest_kept.lanes.iter().map(|lane| lane.calendar);
        let calendar_ms = times.filter(|time| !time.is_unknown()).map(|time| time.0).max();
        let now_ms = now_ms().min(calendar_ms.unwrap_or(u64::MAX));
        let lag = Duration::from_millis(now_ms.saturating_sub(report.current_to_ms));
        Ok(lag >= limit && aged > Some(report.epoch))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[tokio::test]
    async fn a_clock_that_is_a_year_ahead_gives_no_backup_up() {
        let folder = tempfile::tempdir().unwrap();
        let config: Config =
            from_value(json!({"checkpoints": {"url": folder.path()}, "nodes": []})).unwrap();
        let (store, layout) =
            (CheckpointStore::open(&config.checkpoints).unwrap(), Layout::default());
        let mut oldest_kept = Checkpoint::genesis(&layout, []);
        oldest_kept.epoch.0 = 10;
        let archiver =
            Archiver { config, ledger: 1, layout, shard: ShardId(0), store, log: Weak::new() };
        let true_ms = now_ms() - 365 * 24 * 3_600_000;
        for (archive_seconds, is_given_up) in [(24 * 3600, false), (0, true)] {
            let report = json!({
                "url": "backup", "epoch": 1, "offsets": [0], "current_to_ms": true_ms,
                "written_ms": true_ms, "archive_seconds": archive_seconds, "archive_bytes": 1 << 30,
            });
            let report = from_value(report).unwrap();
            assert_eq!(
                archiver.has_lagged_too_long(&report, &oldest_kept).await.unwrap(),
                is_given_up
            );
        }
    }
}
