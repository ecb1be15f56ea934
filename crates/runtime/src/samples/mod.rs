//! Keeping some events of each stream, with their rows, so that a new version or build can be tried on them.
//!
//! A stream has a fixed number of samples. Every event is a candidate for one by its place, and
//! for one by its length, which lets a rare kind of event stay among common ones. In each period of
//! epochs the earliest candidate wins. So the node that declares an event and the node that applies
//! it choose alike, without talking.
//!
//! Beside those, the first event of each kind is kept, however rare that is.

mod adoption;
mod conduct;
mod events;
mod kinds;
mod patterns;
mod quotes;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::{PackedKeys, StreamId};
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, Conduct, Sample, SampleBytes, patiently,
};
use ledgerline_engine::{Call, CallKind};
use ledgerline_protocol::{Build, Epoch};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use self::conduct::Trials;
pub(crate) use self::conduct::change_of_logic;
pub use self::events::KeptEvent;
use self::kinds::{Kinds, Member};

const BY_PLACE: usize = 32;
const BY_LENGTH: usize = 128;
const OF_EACH_CALL: usize = BY_PLACE + BY_LENGTH;
/// The number of every sample that is kept for its kind.
const BY_KIND: usize = 2 * OF_EACH_CALL;
/// A period is 2,048 epochs, which is up to a minute under load.
const PERIOD_BITS: u32 = 11;
/// Enough for every position of an epoch.
const POSITION_BITS: u32 = 32;
/// The streams share this equally, and as much again for samples by kind.
const MAX_BYTES: usize = 4 << 20;
/// About what a sample, or one of its rows, takes beside its bytes.
const OVERHEAD_BYTES: usize = 64;
/// How long a checkpoint waits for samples to be saved. In an outage it must go on to report that.
const SAVE_PATIENCE: Duration = Duration::from_secs(3);

/// A node's samples. They outlast its replicas, and by way of the checkpoint store its process.
pub struct Samples {
    node: String,
    streams: Vec<OnceLock<Box<OfStream>>>,
    /// How many of those the application has so far.
    sharers: AtomicUsize,
    is_unsaved: AtomicBool,
    /// Whether a sample of a new kind or length has come since the last checkpoint began.
    has_novelty: AtomicBool,
    wanted: Notify,
    saver: tokio::sync::Mutex<Option<Saver>>,
    /// This build, and the version that its latest replica runs.
    running: Mutex<Option<(Build, Arc<Application>)>>,
    trials: Trials,
    /// The newest checkpoint that it knows to be complete.
    checkpoint: Mutex<Epoch>,
    /// The ledger's members, while the samples of all others are yet to be [adopted](adoption).
    adopts_all_but: Mutex<Option<Vec<String>>>,
}

struct OfStream {
    /// The [`rank`] of each sample's best candidate so far, even if that was too large to keep.
    ranks: [AtomicU64; 2 * OF_EACH_CALL],
    /// Of the events that were declared, and of those that were applied. `kept` guards additions.
    kinds: [Kinds; 2],
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    samples: BTreeMap<usize, Sample>,
    bytes: usize,
    /// Each with the members for whose values it is kept.
    by_kind: Vec<(Sample, Vec<Member>)>,
    bytes_by_kind: usize,
}

struct Saver {
    store: CheckpointStore,
    /// Whether the samples of the node's earlier processes have been taken in.
    has_loaded: bool,
    /// What this process has saved of its build's conduct.
    conduct: Option<Conduct>,
}

/// The highest is that of the earliest event in the latest period.
#[inline]
fn rank(epoch: Epoch, position: u64) -> u64 {
    (epoch.0 << POSITION_BITS | position) ^ ((1 << (PERIOD_BITS + POSITION_BITS)) - 1)
}

fn bytes_of(Sample { event, metadata, rows, .. }: &Sample) -> usize {
    let rows = rows.iter().flatten();
    let each = rows.map(|(key, row)| key.0.len() + row.as_ref().map_or(0, |row| row.0.len()));
    each.chain([event.0.len() + metadata.as_ref().map_or(0, |it| it.0.len())])
        .map(|bytes| bytes + OVERHEAD_BYTES)
        .sum()
}

impl Samples {
    /// None yet, for an application with so many streams.
    pub fn new(node: &str, streams: usize) -> Samples {
        let sharers = AtomicUsize::new(streams);
        let streams = (0..streams).map(|_| OnceLock::new()).collect();
        let (is_unsaved, has_novelty, wanted, saver, running, trials) = Default::default();
        Samples {
            node: node.into(),
            streams,
            sharers,
            is_unsaved,
            has_novelty,
            wanted,
            saver,
            running,
            trials,
            checkpoint: Mutex::default(),
            adopts_all_but: Mutex::default(),
        }
    }

    /// Likewise, with room for whatever streams a later version in SQL may add.
    pub(crate) fn of_node(node: &str, application: &Application) -> Samples {
        let mut samples = Samples::new(node, application.streams().len());
        if application.sql().is_some() {
            samples.streams.resize_with(usize::from(u16::MAX), OnceLock::new);
        }
        samples
    }

    pub(crate) fn make_room_for(&self, version: &Application) {
        self.sharers.fetch_max(version.streams().len(), Relaxed);
    }

    /// Adds to `taken` what a call of the application is given, if it is the best candidate so far.
    /// It is [kept](Self::keep) only if the call returns, or a poison event would hang the trial.
    #[inline]
    pub(crate) fn consider(&self, call: &Call, taken: &mut Vec<Sample>) {
        let Some(stream) = self.of(call.partition.stream) else { return };
        let is_applied = usize::from(call.id.kind == CallKind::Apply);
        let first = is_applied * OF_EACH_CALL;
        let place = call.id.epoch.0.wrapping_add(call.id.position) as usize;
        let rank = rank(call.id.epoch, call.id.position);
        for number in [place % BY_PLACE, BY_PLACE + call.event.len() % BY_LENGTH] {
            if stream.ranks[first + number].load(Relaxed) < rank {
                stream.ranks[first + number].fetch_max(rank, Relaxed);
                taken.extend(self.take(first + number, call));
            }
        }
        let (kinds, event) = (&stream.kinds[is_applied], call.payload);
        if kinds.is_new(event) {
            match self.take(BY_KIND, call) {
                Some(sample) => taken.push(sample),
                None => {
                    let _turn = stream.kept.lock();
                    kinds.learn(event);
                }
            }
        }
    }

    #[inline]
    fn of(&self, stream: StreamId) -> Option<&OfStream> {
        let new = || OfStream {
            ranks: [const { AtomicU64::new(0) }; _],
            kinds: [Kinds::new(), Kinds::new()],
            kept: Mutex::default(),
        };
        Some(self.streams.get(usize::from(stream.0))?.get_or_init(|| Box::new(new())))
    }

    #[cold]
    fn take(&self, number: usize, call: &Call) -> Option<Sample> {
        let (epoch, position) = (call.id.epoch, call.id.position);
        // An event's rows may take 64 MiB, which must not be copied in vain.
        if (0..call.keys).filter_map(call.row).map(<[u8]>::len).sum::<usize>() > self.share() {
            return None;
        }
        let copy = |bytes: &[u8]| SampleBytes(bytes.into());
        let rows = (call.id.kind == CallKind::Apply).then(|| {
            let keys = PackedKeys(call.event).zip(0..call.keys);
            keys.map(|((key, _), index)| (copy(key), (call.row)(index).map(copy))).collect()
        });
        let event = copy(call.payload);
        let metadata = rows.is_none().then(|| {
            let mut packed = Vec::new();
            call.metadata.pack(&mut packed);
            SampleBytes(packed)
        });
        Some(Sample {
            stream: call.partition.stream,
            number,
            epoch,
            position,
            event,
            metadata,
            calendar_ms: rows.is_some().then_some(call.calendar.0),
            rows,
        })
    }

    fn share(&self) -> usize {
        MAX_BYTES / self.sharers.load(Relaxed)
    }

    /// Takes in a sample, unless it has a better one with that number, or no room.
    pub(crate) fn keep(&self, sample: Sample) {
        let Some(stream) = self.of(sample.stream) else { return };
        let Some(best) = stream.ranks.get(sample.number) else {
            return self.keep_by_kind(stream, sample);
        };
        let (own, mut kept) = (rank(sample.epoch, sample.position), stream.kept.lock());
        best.fetch_max(own, Relaxed);
        let old = kept.samples.get(&sample.number);
        let bytes = kept.bytes - old.map_or(0, bytes_of) + bytes_of(&sample);
        if old.is_none_or(|old| rank(old.epoch, old.position) < own) && bytes <= self.share() {
            kept.bytes = bytes;
            let is_by_length = sample.number % OF_EACH_CALL >= BY_PLACE;
            let is_first = kept.samples.insert(sample.number, sample).is_none();
            self.is_unsaved.store(true, Relaxed);
            self.has_novelty.fetch_or(is_first && is_by_length, Relaxed);
        }
    }

    /// If room is short, the samples go first that differ from others only in what looks like text.
    fn keep_by_kind(&self, stream: &OfStream, sample: Sample) {
        let kinds_of = |sample: &Sample| &stream.kinds[usize::from(sample.rows.is_some())];
        let Kept { by_kind, bytes_by_kind, .. } = &mut *stream.kept.lock();
        let members = kinds_of(&sample).learn(&sample.event.0);
        if members.is_empty() || bytes_of(&sample) > self.share() {
            return;
        }
        *bytes_by_kind += bytes_of(&sample);
        by_kind.push((sample, members));
        if *bytes_by_kind > self.share() {
            by_kind.sort_by_cached_key(|(sample, members)| kinds_of(sample).fewest_values(members));
        }
        while let Some((dropped, _)) = by_kind.pop_if(|_| *bytes_by_kind > self.share()) {
            *bytes_by_kind -= bytes_of(&dropped);
        }
        self.is_unsaved.store(true, Relaxed);
        self.has_novelty.store(true, Relaxed);
    }

    fn all(&self) -> Vec<Sample> {
        let copy = |Kept { samples, by_kind, .. }: &Kept| {
            Vec::from_iter(
                samples.values().chain(by_kind.iter().map(|(sample, _)| sample)).cloned(),
            )
        };
        let streams =
            self.streams.iter().take(self.sharers.load(Relaxed)).filter_map(OnceLock::get);
        streams.flat_map(|stream| copy(&stream.kept.lock())).collect()
    }

    /// The best of the samples that these nodes have saved, for an application with so many streams.
    pub async fn gather(
        store: &CheckpointStore,
        nodes: impl IntoIterator<Item = &str>,
        streams: usize,
    ) -> anyhow::Result<Vec<Sample>> {
        let best = Samples::new("", streams);
        for node in nodes {
            patiently(|| store.samples_of(node)).await?.into_iter().for_each(|it| best.keep(it));
        }
        Ok(best.all())
    }

    /// A checkpoint is about to be saved, after which no restart sees the events before it. So it
    /// waits for any sample that has no like in the store.
    pub(crate) async fn save_novelties(self: &Arc<Self>) {
        if self.has_novelty.swap(false, Relaxed) {
            let samples = self.clone();
            let save =
                async move { samples.has_novelty.fetch_or(samples.save().await.is_err(), Relaxed) };
            let _ = timeout(SAVE_PATIENCE, tokio::spawn(save)).await;
        }
    }

    /// A checkpoint is complete.
    pub(crate) fn save_soon(&self, checkpoint: Epoch) {
        *self.checkpoint.lock() = checkpoint;
        self.wanted.notify_one();
    }

    /// Saves them in `store` whenever that is wanted.
    pub(crate) async fn keep_in(&self, store: &CheckpointStore) -> Infallible {
        *self.saver.lock().await =
            Some(Saver { store: store.clone(), has_loaded: false, conduct: None });
        loop {
            self.wanted.notified().await;
            if let Err(error) = self.save_with_conduct().await {
                tracing::debug!("the samples are saved after the next checkpoint: {error}");
            }
        }
    }

    /// A replica is starting, and its build has not been refused.
    pub(crate) fn note_running(
        &self,
        build: Build,
        application: Arc<Application>,
        checkpoint: Epoch,
    ) {
        *self.running.lock() = Some((build, application));
        self.save_soon(checkpoint);
    }

    /// This build has disagreed with the ledger, so its conduct must count for nothing.
    pub(crate) fn note_disagreement(&self) {
        *self.running.lock() = None;
    }

    /// As [`Self::save`], and with this build's [conduct] once it has made a checkpoint. Until then a
    /// successor is compared with the build before it.
    pub(crate) async fn save_with_conduct(&self) -> anyhow::Result<()> {
        self.adopt().await?;
        self.save().await?;
        let Some((build, application)) = self.running.lock().clone() else { return Ok(()) };
        {
            let mut saver = self.saver.lock().await;
            let Some(saver) = saver.as_mut() else { return Ok(()) };
            if saver.conduct.is_none() {
                // A ledger's first checkpoint may lie before its first claim in the order log.
                let claim = saver.store.newest_manifest().await?.checkpoint.lanes[0].claim;
                if claim.build != build && !claim.is_first() {
                    return Ok(());
                }
            }
            self.load(saver).await?;
        }
        let samples = conduct::to_try(self.all(), &application, *self.checkpoint.lock());
        let digests = self.trials.run(&application, samples).await?;
        let conduct = Conduct { build: build.0, version: application.version(), digests };
        let mut saver = self.saver.lock().await;
        let is_new = |saver: &&mut Saver| saver.conduct.as_ref() != Some(&conduct);
        if let Some(saver) = saver.as_mut().filter(is_new) {
            saver.store.save_conduct(&self.node, &conduct).await?;
            saver.conduct = Some(conduct);
        }
        Ok(())
    }

    async fn load(&self, saver: &mut Saver) -> Result<(), CheckpointStoreError> {
        if !saver.has_loaded {
            let earlier = saver.store.samples_of(&self.node).await?;
            earlier.into_iter().for_each(|sample| self.keep(sample));
            saver.has_loaded = true;
        }
        Ok(())
    }

    /// Saves them if they have changed, and the node has a checkpoint store.
    pub async fn save(&self) -> Result<(), CheckpointStoreError> {
        let mut saver = self.saver.lock().await;
        let Some(saver) = saver.as_mut().filter(|_| self.is_unsaved.load(Relaxed)) else {
            return Ok(());
        };
        self.load(saver).await?;
        let attempt = Attempt::begin(&self.is_unsaved);
        saver.store.save_samples(&self.node, &self.all()).await?;
        std::mem::forget(attempt);
        Ok(())
    }
}

/// Marks the samples as unsaved again, if a save fails or is dropped half-way.
struct Attempt<'a>(&'a AtomicBool);

impl<'a> Attempt<'a> {
    fn begin(is_unsaved: &'a AtomicBool) -> Self {
        is_unsaved.store(false, Relaxed);
        Self(is_unsaved)
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_variant_is_kept_though_large_events_with_new_ids_have_filled_the_room() {
        let (samples, padding) = (Samples::new("node", 1), " ".repeat(MAX_BYTES / 20));
        for position in 0..100 {
            let kind = if position == 40 { "rare" } else { "usual" };
            let event = format!(r#"{{"kind":"{kind}","id":"t{position}"}}{padding}"#);
            samples.keep(Sample {
                stream: StreamId(0),
                number: BY_KIND,
                epoch: Epoch(1),
                position,
                event: SampleBytes(event.into()),
                metadata: None,
                rows: None,
                calendar_ms: None,
            });
        }
        let kept = samples.all();
        assert!(kept.iter().any(|sample| sample.position == 40));
        assert!(kept.iter().map(bytes_of).sum::<usize>() <= MAX_BYTES);
    }
}
