//! Deciding where a follower goes on.
//!
//! The backup is a witness of the order log. If that log lacks epochs which the backup holds, the
//! follower adds nothing until they are back, or an operator has accepted their loss.
//!
//! Once the log is trimmed, it can no longer be compared with the backup. A ledger that was put back
//! from an older copy then shows only by its report of the backup, which is older too, or missing.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use ledgerline_checkpoints::{CheckpointStoreError, Files, Manifest};

use super::{Break, Cause, Follower, Session};
use crate::chunk::Cursor;
use crate::stretches::{Reach, Stretch, reach_path, stretch_path};
use crate::{Damage, Report, millis, now_ms, shown};

impl Follower {
    /// Goes on where the backup ends, or else begins a stretch at the ledger's newest checkpoint.
    pub(super) async fn resume(self: &Arc<Self>, broken: Option<&Break>) -> Result<Arc<Session>> {
        self.clearance().await;
        self.check_is_no_copy().await?;
        self.settle_keep().await?;
        let (stretches, points) = tokio::try_join!(self.backup.stretches(), self.backup.points())?;
        let last = points.last().copied();
        let Some(newest) = stretches.last().copied().max(last.map(|point| point.stretch)) else {
            return self.begin_stretch(0, None).await;
        };
        let point = last.filter(|point| point.stretch == newest);
        self.correct_noted_end(newest).await?;
        let mut reach = match self.backup.end_of(newest).await {
            Ok((reach, damage)) => {
                damage.inspect(|damage| tracing::warn!("copying the last epochs again: {damage}"));
                Reach { point, ..reach }
            }
            Err(error) => {
                let cause = error.downcast::<Damage>()?.to_string();
                // The stretch is known to go at least as far as its last checkpoint.
                if let Some(name) = point
                    && let Ok(document) = self.backup.point(name).await
                {
                    let mut reach =
                        Reach::at(Cursor::at(&document.contents.manifest, name.time_ms));
                    (reach.point, reach.is_disputed) = (point, self.is_forgotten(&reach).await?);
                    self.check_may_leave((newest, &reach), Cause::Dropped).await?;
                }
                return self.begin_stretch(newest + 1, Some((cause, None))).await;
            }
        };
        if let Some((_, cause)) = broken.filter(|(end, _)| *end == (newest, reach.cursor.epoch())) {
            self.check_may_leave((newest, &reach), *cause).await?;
            return self.begin_stretch(newest + 1, Some((cause.to_string(), Some(reach)))).await;
        }
        // The next report would hide this, so the backup records it first.
        if last.is_some() && !reach.is_disputed && self.is_forgotten(&reach).await? {
            reach.is_disputed = true;
            self.note_reach(newest, &reach).await?;
        }
        let last_chunk = self.path_of(newest, reach.cursor.epoch()).await?;
        let stretch = match self.backup.stretch(newest).await {
            Err(error) if error.is::<Damage>() => {
                tracing::warn!("writing a file of the backup again: {error}");
                let stretch = Stretch { number: newest, start: reach.cursor.clone(), cause: None };
                self.clearance().await;
                self.backup.files.put(&stretch_path(newest), Files::encode(&stretch)).await?;
                stretch
            }
            stretch => stretch?,
        };
        self.session(stretch, reach, last_chunk).await
    }

    /// `before` says why the stretch before it has ended, and where, if that is known.
    async fn begin_stretch(
        self: &Arc<Self>,
        number: u32,
        before: Option<(String, Option<Reach>)>,
    ) -> Result<Arc<Session>> {
        // The halt is no lasting error of the backup's.
        self.store
            .read(|store| store.check_not_halted())
            .await
            .map_err(|halt| anyhow!("{halt}"))?;
        let losses = Some(self.store.read(|store| store.log_losses()).await?.accepted);
        let manifest = self.store.read(|store| store.newest_manifest()).await?;
        let mut start = Cursor { losses, ..Cursor::at(&manifest, self.time_of(&manifest).await?) };
        start.dating.note(0, start.time_ms, None, Some(self.now_ms()));
        if let Some((cause, end)) = &before {
            let is_elsewhere = |end: &Reach| end.cursor.checkpoint != start.checkpoint;
            ensure!(end.as_ref().is_none_or(is_elsewhere), "{cause}");
            let (epoch, time) = (start.epoch(), shown(start.time_ms));
            tracing::warn!(
                "the backup may lack some moments before epoch {epoch}, at {time}: {cause}"
            );
        }
        self.clearance().await;
        let cause = before.map(|(cause, _)| cause);
        let stretch = self.backup.begin_stretch(&Stretch { number, start, cause }).await?;
        let reach = Reach::at(stretch.start.clone());
        self.session(stretch, reach, None).await
    }

    /// Whether the ledger's store lacks a report that it has had.
    pub(super) async fn is_forgotten(&self, reach: &Reach) -> Result<bool> {
        for path in self.backup.report_paths() {
            let path = &path;
            let found =
                self.store.read(|store| async move { store.files().find::<Report>(path).await });
            match found.await {
                Err(error) if error.downcast_ref().is_some_and(CheckpointStoreError::is_damage) => {
                    return Ok(false);
                }
                Ok(Some(report)) if report.is_of(&self.backup) => {
                    return Ok(report.epoch < reach.reported);
                }
                found => _ = found?,
            }
        }
        Ok(true)
    }

    /// A later stretch outranks an earlier one in a restore. So this refuses to begin one on a log that
    /// has gone back, unless an operator has accepted a loss since the backup's last epoch.
    async fn check_may_leave(&self, (stretch, reach): (u32, &Reach), cause: Cause) -> Result<()> {
        let (end, newest) =
            (reach.cursor.epoch(), self.store.read(|store| store.newest_manifest()).await?);
        let has_gone_back = match cause {
            Cause::OtherHistory(_) => true,
            Cause::Dropped => {
                newest.epoch() < end || reach.is_disputed && !self.leads_to(reach, &newest).await?
            }
        };
        if !has_gone_back
            || self.store.read(|store| store.log_losses()).await?.accepted
                > self.losses_by(stretch, reach).await?
        {
            return Ok(());
        }
        let objection = format!(
            "the ledger has lost epochs that its backup holds, or its own record of that backup, so the \
             backup stays at epoch {end}. Put the ledger's newer disks back, or fail over to the \
             backup. To go on without those epochs, give `backup follow` an empty location"
        );
        if !reach.is_disputed {
            self.note_reach(stretch, &Reach { is_disputed: true, ..reach.clone() }).await?;
        }
        *self.objection.lock() = Some(objection.clone());
        self.report(reach.clone(), None).await?;
        bail!(objection)
    }

    /// Whether a stretch ends in a checkpoint from which the ledger's `newest` descends.
    async fn leads_to(&self, reach: &Reach, newest: &Manifest) -> Result<bool> {
        let Some(name) = reach.point.filter(|point| point.epoch >= reach.cursor.epoch()) else {
            return Ok(false);
        };
        let own = self.backup.point(name).await?.contents.manifest.lineage;
        Ok(newest.lineage.includes(own.stamp(name.epoch)))
    }

    /// How many losses had been accepted by the end of a stretch. Earlier releases noted that only in
    /// their copies of the ledger's documents.
    async fn losses_by(&self, stretch: u32, reach: &Reach) -> Result<u64> {
        let end = reach.cursor.epoch();
        let bundle = match (reach.cursor.losses, reach.point) {
            (Some(losses), _) => return Ok(losses),
            (None, Some(name)) if name.epoch >= end => self.backup.point(name).await?.documents,
            (None, _) => self.backup.log(stretch).chunk_with(end, end).await?.head.documents,
        };
        Ok(self.backup.files.losses_in(&self.backup.documents(bundle).await?)?.accepted)
    }

    /// A ledger that has had no epoch has no calendar time yet.
    async fn time_of(&self, manifest: &Manifest) -> Result<u64> {
        Ok(match manifest.checkpoint.calendar().0 {
            0 => millis(self.store.read(|store| store.completed_at(manifest.epoch())).await?)
                .min(now_ms()),
            time_ms => time_ms,
        })
    }

    async fn session(
        self: &Arc<Self>,
        stretch: Stretch,
        reach: Reach,
        last_chunk: Option<String>,
    ) -> Result<Arc<Session>> {
        let (url, epoch) = (self.backup.url(), reach.cursor.epoch());
        tracing::info!("following the ledger into {url}, after epoch {epoch}");
        self.clearance().await;
        // A point is written only once both of these exist, so that the loss of either shows.
        self.backup.files.create(&reach_path(stretch.number), Files::encode(&reach)).await?;
        // A backup that has begun goes on even while the ledger's store takes no writes.
        if stretch.number == 0 && reach.point.is_none() {
            self.report(reach.clone(), None).await?;
        }
        Ok(Arc::new(Session {
            follower: self.clone(),
            stretch: stretch.number,
            began_empty: reach.cursor == stretch.start && reach.point.is_none(),
            start: stretch.start,
            reach: tokio::sync::watch::Sender::new(reach),
            unshown: Vec::from_iter(last_chunk).into(),
            awaited_handover: Default::default(),
            problem: Default::default(),
            confirmed: Default::default(),
        }))
    }
}
