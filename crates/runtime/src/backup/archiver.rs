//! Has a replica [archive](ledgerline_backup::archive) what a backup lacks, before it trims its lanes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use ledgerline_backup::{Report, archive, now_ms};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_protocol::{Checkpoint, LaneId, Layout, ShardId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Backups, RETRY_AFTER, source};
use crate::checkpoint::Retire;
use crate::log::Log;

/// The log grows meanwhile, so after this long it is trimmed anyway.
const PATIENCE: Duration = Duration::from_secs(15);

pub(crate) struct Archiver {
    pub config: Config,
    pub ledger: u64,
    pub layout: Layout,
    pub shard: ShardId,
    pub store: CheckpointStore,
    pub backups: Arc<Backups>,
    /// The checkpointer's tasks end a moment after the replica, and the log must not linger.
    pub log: Weak<Log>,
}

/// What the store may hold for backups.
#[derive(Default)]
struct Holds {
    /// Pieces of this replica's lanes. It is unknown until there is a backup.
    pieces: Option<bool>,
    /// Checkpoints at which the build changed.
    handovers: bool,
}

impl Archiver {
    /// It works until what it returns is dropped.
    pub fn start(self) -> Retire {
        let (wanted, mut wishes) = watch::channel(None::<Checkpoint>);
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut holds = Holds::default();
            while wishes.changed().await.is_ok() {
                let Some(oldest_kept) = wishes.borrow_and_update().clone() else { continue };
                let tries = async {
                    while let Err(error) = self.archive(&oldest_kept, &mut holds).await {
                        tracing::warn!("cannot archive the order log for a backup: {error:#}");
                        sleep(RETRY_AFTER).await;
                    }
                };
                if timeout(PATIENCE, tries).await.is_err() {
                    tracing::warn!("a backup may get a gap, as archiving took too long");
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
        // This node's clock alone must not give a backup up, so the log servers' time bounds it.
        let times = oldest_kept.lanes.iter().map(|it| it.calendar).filter(|it| !it.is_unknown());
        let now_ms = now_ms().min(times.map(|time| time.0).max().unwrap_or(u64::MAX));
        let is_due = |all: &[Report]| {
            ends.iter().any(|&(lane, end)| archive::is_due((all, now_ms), lane, end))
        };
        let (files, mut reports) = (&self.store.files(), self.backups.reports(&self.store).await?);
        if is_due(&reports) {
            let paths = Vec::from_iter(reports.iter().map(Report::path));
            reports = Report::read(&self.store, &paths).await?;
        }
        let reports = &reports;
        if holds.pieces.unwrap_or(!reports.is_empty()) {
            let sheds = Vec::from_iter(ends.iter().map(|it| archive::shed(files, reports, it.0)));
            holds.pieces = Some(try_join_all(sheds).await?.contains(&true));
        }
        if self.shard == ShardId(0) && (holds.handovers || !reports.is_empty()) {
            holds.handovers = archive::shed_handovers(&self.store, (reports, now_ms)).await?;
        }
        if is_due(reports) && !planted!("the-log-is-trimmed-unarchived") {
            holds.pieces = Some(true);
            let log = source::open(&self.config, self.ledger, &self.store).await?;
            let lanes = self.layout.lanes;
            let add =
                |&(lane, end)| archive::add((&*log, files), (reports, now_ms), (lane, lanes), end);
            try_join_all(Vec::from_iter(ends.iter().map(add))).await?;
        }
        Ok(())
    }
}
