//! Copying the ledger's checkpoints as they come, and letting old points go.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryFutureExt, stream};
use ledgerline_checkpoints::{
    CheckpointStoreError, Contents, DataFile, Files, KnownIndexes, Manifest,
};
use ledgerline_protocol::Epoch;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Ending, RETRY_AFTER, Session};
use crate::points::{INDEXES, PointDocument, PointName, index_path};
use crate::retention::{self, DATA};
use crate::{Damage, FILES_AT_ONCE, now_ms};

/// A busy ledger has a checkpoint every few seconds. A replay of this long costs a restore little.
const POINT_INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
/// After an outage of the ledger's store, replicas upload segments of some checkpoints ago.
const POINTS_WITH_LATE_SEGMENTS: usize = 32;
/// A collection may take a file away now and then. So only this many failures in a row are a problem.
const PASSING_FAILURES: u32 = 10;

struct Copier<'a> {
    session: &'a Session,
    /// The paths of the backup's files and indexes, once they have been listed.
    held: Option<HashSet<String>>,
    indexes: KnownIndexes,
    /// The last bundle that was copied, after the configuration and the waivers that it was copied for.
    documents: Option<((u32, u64), u64)>,
    swept_at: Option<Instant>,
    ages: ledgerline_checkpoints::Ages,
    /// What the backup kept when the last checkpoint came.
    keep: Duration,
}

/// Returns only if another follower has begun a later stretch.
pub(super) async fn copy(
    session: &Session,
    mut checkpoints: watch::Receiver<Option<Arc<Manifest>>>,
) -> Ending {
    session.until_trusted().await;
    let (held, indexes, documents, swept_at, ages, keep) = Default::default();
    let (mut copier, mut failures) =
        (Copier { session, held, indexes, documents, swept_at, ages, keep }, 0);
    loop {
        let (newest, began) = (checkpoints.borrow_and_update().clone(), Instant::now());
        if let Some(manifest) = newest {
            match copier.add_up_to(Manifest::clone(&manifest)).await {
                Ok(true) => (failures, *session.problem.lock()) = (0, None),
                Ok(false) => return Ending::Overtaken,
                Err(error) => {
                    failures += 1;
                    let problem =
                        format!("checkpoint {} is not copied: {error:#}", manifest.epoch());
                    tracing::warn!("{problem}");
                    *session.problem.lock() = (failures >= PASSING_FAILURES).then_some(problem);
                    sleep(RETRY_AFTER).await;
                    continue;
                }
            }
            copier.sweep().await;
            let mut handover = session.awaited_handover.subscribe();
            let is_awaited = handover.wait_for(|&epoch| epoch > manifest.epoch());
            _ = timeout_at(began + POINT_INTERVAL.min(copier.keep / 4), is_awaited).await;
        }
        _ = checkpoints.changed().await;
    }
}

impl Copier<'_> {
    /// As [`Self::add`], after the earlier checkpoints after which the logic may have changed.
    async fn add_up_to(&mut self, newest: Manifest) -> Result<bool> {
        self.keep = self.session.follower.settle_keep().await?;
        let store = &self.session.follower.store;
        let mut handovers = store.read(|store| store.handovers()).await?;
        handovers.retain(|&epoch| epoch <= newest.epoch());
        let is_handover = handovers.pop_if(|epoch| *epoch == newest.epoch()).is_some();
        if !handovers.is_empty() {
            // A point that the ledger has discarded must not pass for a later one than these.
            let mut points = self.session.follower.backup.points().await?;
            let copied = self.last_sound_point(&mut points, &newest).await?;
            handovers.retain(|&epoch| copied.as_ref().is_none_or(|(name, _)| name.epoch < epoch));
        }
        for epoch in handovers {
            let manifest = store.read(move |store| store.manifest(epoch));
            match async { self.add(manifest.await?, true).await }.await {
                Err(error) if error.downcast_ref().is_some_and(CheckpointStoreError::is_damage) => {
                    tracing::warn!("checkpoint {epoch}, where the logic changed, is gone: {error}");
                }
                added => _ = added?,
            }
        }
        self.add(newest, is_handover).await
    }

    /// Makes a point of a checkpoint. `false` if the stretch is no longer the newest.
    async fn add(&mut self, manifest: Manifest, is_handover: bool) -> Result<bool> {
        let Session { follower, stretch, start, .. } = self.session;
        let (backup, store, epoch) = (&follower.backup, &follower.store, manifest.epoch());
        let (stretches, mut points) = tokio::try_join!(backup.stretches(), backup.points())?;
        if stretches.last() > Some(stretch) {
            return Ok(false);
        }
        let previous = self.last_sound_point(&mut points, &manifest).await?;
        if epoch < start.epoch() || previous.as_ref().is_some_and(|(it, _)| it.epoch >= epoch) {
            return Ok(true);
        }
        store.read(|store| store.check_not_halted()).await?;

        let counted = match (&previous, points.last()) {
            (Some((_, document)), _) => document.ages.clone(),
            (None, Some(&last)) => backup.point(last).await.map_or(Vec::new(), |point| point.ages),
            (None, None) => Vec::new(),
        };
        let waivers = store.read(|store| store.accepted_changes()).await?;
        let era = |it: &Manifest| (it.configuration, it.checkpoint.lanes[0].claim.build);
        let is_first = is_handover
            || previous.is_none_or(|(_, before)| {
                (era(&before.contents.manifest), before.waivers) != (era(&manifest), waivers)
            });
        let time_ms = manifest.checkpoint.calendar().0.max(start.time_ms);
        let name = PointName { stretch: *stretch, epoch, time_ms, is_first };
        let documents = match self.documents {
            Some((rules, documents)) if rules == (manifest.configuration, waivers) => documents,
            _ => follower.copy_documents().await?,
        };
        self.documents = Some(((manifest.configuration, waivers), documents));

        let own = points.iter().filter(|point| point.stretch == *stretch);
        let copied = own.rev().take(POINTS_WITH_LATE_SEGMENTS).last().map(|point| point.epoch);
        let known = &mut self.indexes;
        let (contents, hold) =
            store.read(move |store| store.contents(manifest, follower.publishes, known)).await?;
        self.copy_files(&contents, copied.unwrap_or_default()).await?;
        drop(hold);

        points.push(name);
        // One clock that is far ahead must not empty the backup.
        let keep = self.keep;
        let (aged, ages) = self.ages.count(counted, epoch, keep);
        let (has_settings, ()) =
            tokio::try_join!(self.session.copy_settings(), follower.note_standing())?;
        let mut kept = retention::kept(&points, (now_ms().min(time_ms), aged), keep);
        points.retain(|point| !kept.contains(point));
        kept.pop();
        let document = Files::encode(&PointDocument {
            contents,
            documents,
            waivers,
            kept,
            ages,
            has_settings,
            has_standing: true,
        });
        follower.totals.lock().checkpoints.add(document.len());
        // An older copy of the backup would lack some of the files that count as held.
        self.session.shown_reach().await?;
        follower.clearance().await;
        backup.files.create(&name.path(), document).await?;
        // A fence includes this point if it comes after here, and only then may others go.
        follower.clearance().await;
        self.session.reach.send_modify(|reach| reach.point = Some(name));
        if copied.is_none() {
            tracing::info!(
                "the backup has checkpoint {epoch}, and can restore any moment from there"
            );
        }
        backup.files.delete(points.iter().map(PointName::path).collect()).await?;
        Ok(true)
    }

    /// The stretch's newest point, after deleting any that the ledger has discarded in a dispute.
    async fn last_sound_point(
        &self,
        points: &mut Vec<PointName>,
        newest: &Manifest,
    ) -> Result<Option<(PointName, PointDocument)>> {
        let Session { follower, stretch, reach, .. } = self.session;
        while let Some(&name) = points.last().filter(|point| point.stretch == *stretch) {
            match follower.backup.point(name).await {
                Err(error) if error.is::<Damage>() => tracing::warn!("deleting a point: {error}"),
                point => {
                    let (point, stamp) = (point?, newest.lineage.stamp(name.epoch));
                    let own = point.contents.manifest.lineage.stamp(name.epoch);
                    if stamp == own || !newest.lineage.includes(stamp) {
                        reach.send_if_modified(|reach| reach.point.replace(name) != Some(name));
                        return Ok(Some((name, point)));
                    }
                    tracing::warn!("the ledger has made checkpoint {} anew", name.epoch);
                }
            }
            reach.send_modify(|reach| reach.point = None);
            follower.clearance().await;
            follower.backup.files.delete(vec![name.path()]).await?;
            points.pop();
        }
        Ok(None)
    }

    /// Copies what the backup lacks. It has the segments of the checkpoints before `segments_from`.
    async fn copy_files(&mut self, contents: &Contents, segments_from: Epoch) -> Result<()> {
        let follower = &self.session.follower;
        let (backup, from) = (&follower.backup, &follower.store.unchecked_files());
        // Whenever the backup's files are listed anew, so are all segments. That mends any hole.
        let segments_from = if self.held.is_some() { segments_from } else { Epoch(0) };
        if self.held.is_none() {
            let bulk = backup.files.once();
            let (data, indexes) = tokio::try_join!(bulk.list(DATA), bulk.list(INDEXES))?;
            self.held = Some(data.into_iter().chain(indexes).map(|object| object.path).collect());
        }
        let held = self.held.get_or_insert_default();
        let mut files = contents.files(from)?;
        files.retain(|file| !held.contains(&file.path));

        let mut epochs = contents.manifest.segment_epochs();
        epochs.start = epochs.start.max(segments_from);
        let (segments, copied) = tokio::try_join!(
            follower.store.read(|store| store.segments_of(epochs.clone())),
            backup.store.segments_of(epochs.clone()).err_into()
        )?;
        let copied = HashSet::<String>::from_iter(copied.into_iter().map(|file| file.path));
        files.extend(segments.into_iter().filter(|file| !copied.contains(&file.path)));

        let copies = stream::iter(files).map(|file: DataFile| async move {
            let bytes = match file.read(from).await {
                // Nothing else depends on it, so it must not cost the backup every later moment.
                Err(error @ CheckpointStoreError::Corrupt { .. })
                    if file.segment_epoch().is_some() =>
                {
                    tracing::warn!("the backup goes without some records of topics: {error}");
                    return Ok(file.path);
                }
                read => read?,
            };
            follower.upload(&file.path, bytes).await.map(|()| file.path)
        });
        let mut copies = pin!(copies.buffer_unordered(FILES_AT_ONCE));
        while let Some(path) = copies.next().await {
            held.extend(Some(path?).filter(|path| path.starts_with(DATA)));
        }
        let indexes = contents.indexes.iter().map(|index| (index_path(index), index.bytes.clone()));
        let indexes = Vec::from_iter(indexes.filter(|(path, _)| !held.contains(path)));
        let copies = stream::iter(indexes)
            .map(|(path, bytes)| async move { follower.upload(&path, bytes).await.map(|()| path) });
        let mut copies = copies.buffer_unordered(FILES_AT_ONCE);
        while let Some(path) = copies.next().await {
            held.insert(path?);
        }
        Ok(())
    }

    async fn sweep(&mut self) {
        let follower = &self.session.follower;
        let interval = LONGEST_SWEEP_INTERVAL.min(self.keep / 2);
        if self.swept_at.is_some_and(|at| at.elapsed() < interval) {
            return;
        }
        follower.clearance().await;
        if let Err(error) = follower.backup.sweep(interval).await {
            tracing::warn!("the backup's old files stay for now: {error:#}");
        }
        (self.swept_at, self.held) = (Some(Instant::now()), None);
    }
}
