//! Reading everything that some moment needs, against its checksums.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, stream};
use ledgerline_checkpoints::topics::FollowedLinks;
use ledgerline_checkpoints::{CheckpointStoreError, DataFile};
use ledgerline_protocol::{Build, Epoch};
use serde::de::IgnoredAny;

use crate::follow::keep::KEEP;
use crate::follow::samples::SAMPLES;
use crate::log::chunk_path;
use crate::points::{INDEXES_AT_ONCE, POINTS, PointName, documents_paths};
use crate::settings::SETTINGS;
use crate::standing::STANDING;
use crate::stretches::{REACHES, Reach, STRETCHES, reach_path, stretch_path};
use crate::{Backup, Damage, FILES_AT_ONCE, ROOT, Root, SPARE_ROOT, Span, of_backup};

/// So many points may be written while one follower copies a checkpoint.
const RIVAL_POINTS: usize = 4;
/// A follower takes less than this from one copy of a document to the other.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(300);
/// How the paths begin of the documents that a follower writes before a point or a chunk names them.
const WRITTEN_BEFORE_NAMED: [&str; 9] =
    [ROOT, POINTS, "documents/", STRETCHES, REACHES, SETTINGS, STANDING, KEEP, SAMPLES];

/// What reading a whole backup has shown.
#[derive(Default)]
pub struct Findings {
    /// The moments that it should have.
    pub spans: Vec<Span>,
    /// Each file that is missing or damaged, with what is wrong.
    pub problems: BTreeSet<String>,
    /// The builds that gave the receipts, each with the first and the last epoch of its turn.
    pub builds: Vec<(RangeInclusive<Epoch>, Build)>,
    /// How many checkpoints it holds.
    pub points: usize,
    /// How many files of checkpoints and chunks of the order log are whole.
    pub files: u64,
    /// About how large those are.
    pub bytes: u64,
}

struct Check<'a> {
    backup: &'a Backup,
    findings: Findings,
    files: HashSet<String>,
    documents: HashSet<u64>,
    /// What is missing of documents that may be half written, by path. It counts once something names them.
    halves: HashMap<String, CheckpointStoreError>,
    indexes: HashMap<u64, Bytes>,
    links: FollowedLinks,
}

impl Backup {
    /// Reads every file that some moment needs. It fails only if the store does.
    pub async fn verify(&self) -> Result<Findings> {
        let (findings, files, documents, halves, indexes, links) = Default::default();
        let mut check = Check { backup: self, findings, files, documents, halves, indexes, links };
        check.catalog().await?;
        let spans = check.note(self.spans().await)?.unwrap_or_default();
        for span in &spans {
            check.span(span).await?;
        }
        Ok(Findings { spans, ..check.findings })
    }
}

impl Check<'_> {
    fn note<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        match read.map_err(of_backup) {
            Err(error) if error.is::<Damage>() => {
                self.findings.problems.insert(error.root_cause().to_string());
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Looks for the small documents whose loss would only make the backup seem to have less.
    async fn catalog(&mut self) -> Result<()> {
        let (backup, points) = (self.backup, self.backup.points().await?);
        let has_spare = backup.root.has_spares && !points.is_empty();
        for path in [ROOT].into_iter().chain(has_spare.then_some(SPARE_ROOT)) {
            self.note(backup.files.read::<Root>(path).await.map_err(Into::into))?;
        }
        self.copies().await?;
        if !points.is_empty() {
            self.demand_both(ROOT)?;
            self.demand_both(SPARE_ROOT)?;
        }
        let mut expected = Vec::new();
        if let Some(&newest) = points.last() {
            let point = self.note(backup.point(newest).await)?;
            let mut documents = Vec::new();
            if let Some(point) = &point {
                documents.extend(point.has_settings.then_some(SETTINGS));
                documents
                    .extend(point.has_standing.then_some([STANDING, KEEP]).into_iter().flatten());
            }
            for path in documents {
                self.demand_both(path)?;
                self.note(backup.files.read::<IgnoredAny>(path).await.map_err(Into::into))?;
            }
            expected = point.map_or_else(Vec::new, |point| point.kept);
        }
        let used = BTreeSet::from_iter(points.iter().map(|point| point.stretch));
        for number in &used | &backup.stretches().await?.into_iter().collect() {
            self.note(backup.stretch(number).await)?;
            if used.contains(&number) {
                self.demand_both(&stretch_path(number))?;
                self.demand_both(&reach_path(number))?;
            }
            let reach = backup.files.read::<Reach>(&reach_path(number)).await;
            if reach.as_ref().is_ok_and(|reach| reach.has_samples) {
                self.demand_both(SAMPLES)?;
                self.note(backup.files.read::<IgnoredAny>(SAMPLES).await.map_err(Into::into))?;
            }
            if used.contains(&number) || reach.is_ok() {
                let named = self.note(reach.map_err(Into::into))?.and_then(|reach| reach.point);
                let named = backup.fence().map(|fence| fence.point).or(named);
                expected.extend(named.filter(|name| Some(name) >= points.last()));
            }
        }
        for name in &expected {
            self.demand_both(&name.path())?;
        }
        // A follower may have written one since they were listed.
        let now = backup.points().await?;
        for lost in expected.iter().filter(|it| !points.contains(it) && !now.contains(it)) {
            if !self.was_let_go(*lost, &points).await {
                self.note::<()>(Err(backup.files.missing(&lost.path()).into()))?;
            }
        }
        Ok(())
    }

    /// Looks at both copies of each document.
    async fn copies(&mut self) -> Result<()> {
        let files = &self.backup.files;
        // A backup that only earlier releases have followed has no copies.
        if !files.has_copy(ROOT).await? && !files.has_copy(SPARE_ROOT).await? {
            return Ok(());
        }
        let mut flaws = files.flawed_copies().await?;
        if !flaws.is_empty() {
            // A follower may be between the two writes of one.
            let first = HashSet::<_>::from_iter(flaws.into_iter().map(|(path, _)| path));
            tokio::time::sleep(SECOND_LOOK_AFTER).await;
            flaws = files.flawed_copies().await?;
            flaws.retain(|(path, _)| first.contains(path));
        }
        for (path, error) in flaws {
            // A follower that was killed may have half written or half deleted what nothing names.
            let is_followers = WRITTEN_BEFORE_NAMED.iter().any(|start| path.starts_with(start));
            if is_followers && error.is_missing() {
                self.halves.insert(path, error);
            } else {
                self.note::<()>(Err(error.into()))?;
            }
        }
        Ok(())
    }

    /// Something names this document, so it was once written whole.
    fn demand_both(&mut self, path: &str) -> Result<()> {
        let half = self.halves.remove(path);
        self.note(half.map_or(Ok(()), |error| Err(error.into()))).map(drop)
    }

    /// Whether the writer of a recent point has kept a newer one, but not this one. A second follower may
    /// have listed it just before, and kept it in a later point.
    async fn was_let_go(&self, name: PointName, points: &[PointName]) -> bool {
        for &later in points.iter().rev().take(RIVAL_POINTS).filter(|&&later| later > name) {
            if self
                .backup
                .point(later)
                .await
                .is_ok_and(|point| point.kept.last() > Some(&name) && !point.kept.contains(&name))
            {
                return true;
            }
        }
        false
    }

    async fn span(&mut self, span: &Span) -> Result<()> {
        self.findings.problems.extend(span.damage.as_ref().map(ToString::to_string));
        let mut digests = BTreeMap::new();
        for &name in &span.points {
            let before = self.findings.problems.clone();
            digests.extend(self.point(name).await?.map(|digest| (name.epoch, (name, digest))));
            self.findings.points += 1;
            // A follower may have let it go meanwhile.
            if self.findings.problems != before && !self.backup.points().await?.contains(&name) {
                self.findings.problems = before;
            }
        }
        self.log(span, &digests).await
    }

    /// Returns the digest of lane 0's last batch.
    async fn point(&mut self, name: PointName) -> Result<Option<u64>> {
        let backup = self.backup;
        let Some(point) = self.note(backup.point(name).await)? else { return Ok(None) };
        self.bundle(point.documents).await?;
        let (mut contents, mut reads) = (point.contents, Vec::new());
        for index in &mut contents.indexes {
            match self.indexes.get(&index.checksum) {
                Some(bytes) => index.bytes = bytes.clone(),
                None => reads.push(backup.read_index(index)),
            }
        }
        for read in stream::iter(reads).buffered(INDEXES_AT_ONCE).collect::<Vec<_>>().await {
            self.note(read)?;
        }
        contents.indexes.retain(|index| !index.bytes.is_empty());
        self.indexes = contents.indexes.iter().map(|it| (it.checksum, it.bytes.clone())).collect();

        let files = self.note(contents.files(&backup.files).map_err(Into::into))?;
        self.read(files.unwrap_or_default()).await?;
        let segments = backup.store.linked_segments(&contents.manifest, &mut self.links).await;
        let mut segments = self.note(segments.map_err(Into::into))?.unwrap_or_default();
        if let Some(documents) = self.note(backup.documents(point.documents).await)? {
            let holes = backup.files.holes_in(&documents)?;
            segments.retain(|segment| !holes.contains(&segment.path));
        }
        self.read(segments).await?;
        Ok(contents.manifest.checkpoint.lanes.first().map(|lane| lane.digest))
    }

    async fn read(&mut self, mut files: Vec<DataFile>) -> Result<()> {
        files.retain(|file| !self.files.contains(&file.path));
        let from = &self.backup.files;
        let reads = stream::iter(files).map(|file| async move {
            file.read(from).await.map(|bytes| (file.path, bytes.len() as u64))
        });
        let mut reads = reads.buffer_unordered(FILES_AT_ONCE);
        while let Some(read) = reads.next().await {
            if let Some((path, bytes)) = self.note(read.map_err(Into::into))? {
                self.files.insert(path);
                self.count(bytes);
            }
        }
        Ok(())
    }

    /// The lanes may change to another build at different epochs, so two turns can overlap.
    fn note_build(&mut self, epoch: Epoch, build: Build) {
        let mut turns = self.findings.builds.iter_mut().rev().enumerate();
        let own = turns.find(|(_, turn)| turn.1 == build);
        match own.filter(|(later, (epochs, _))| *later == 0 || epochs.end().next() >= epoch) {
            Some((_, (epochs, _))) => *epochs = *epochs.start()..=epoch.max(*epochs.end()),
            None => self.findings.builds.push((epoch..=epoch, build)),
        }
    }

    fn count(&mut self, bytes: u64) {
        self.findings.files += 1;
        self.findings.bytes += bytes;
    }

    async fn bundle(&mut self, checksum: u64) -> Result<()> {
        if self.documents.insert(checksum) {
            let copies = 1 + usize::from(self.backup.root.has_spares);
            for path in &documents_paths(checksum)[..copies] {
                self.demand_both(path)?;
                self.note(self.backup.checked(path, checksum).await)?;
            }
        }
        Ok(())
    }

    /// Each epoch must follow the one before, and each point must lie on that chain.
    async fn log(&mut self, span: &Span, points: &BTreeMap<Epoch, (PointName, u64)>) -> Result<()> {
        let (backup, stretch, last) = (self.backup, span.points[0].stretch, *span.epochs.end());
        let (log, mut next) = (backup.log(stretch), span.epochs.start().next());
        let mut digest = points.get(span.epochs.start()).map(|(_, digest)| *digest);
        let reruns = self.note(backup.reruns(stretch).await)?.unwrap_or_default();
        while next <= last {
            let read = log.chunk_with(next, last).await;
            let is_needed = |it: &PointName| it.stretch == stretch && it.epoch < next;
            let has_expired = read.is_err() && !backup.points().await?.iter().any(is_needed);
            let Some(chunk) = (if has_expired { None } else { self.note(read)? }) else {
                (next, digest) = (log.next_name(next, last).await?.unwrap_or(last.next()), None);
                continue;
            };
            self.bundle(chunk.head.documents).await?;
            let batches = chunk.epochs.iter().flat_map(|epoch| &epoch.batches);
            self.count(batches.map(|batch| batch.record.len() as u64).sum());
            while let Some(epoch) = chunk.get(next) {
                let mut strays = Vec::new();
                if digest.replace(epoch.digest).is_some_and(|before| before != epoch.follows) {
                    strays.push(chunk_path(stretch, chunk.head.first));
                }
                let point = points.get(&next).filter(|(_, digest)| *digest != epoch.digest);
                for path in strays.into_iter().chain(point.map(|(name, _)| name.path())) {
                    let stray = backup.files.corrupt(&path, "it is of another history");
                    self.note::<()>(Err(stray.into()))?;
                }
                let mut epoch = epoch.clone();
                reruns.amend(next, &mut epoch);
                for (_, build) in epoch.batches.iter().filter_map(|batch| batch.receipt) {
                    self.note_build(next, build);
                }
                next = next.next();
            }
        }
        Ok(())
    }
}
