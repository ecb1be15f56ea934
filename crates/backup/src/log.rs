//! Reading one stretch's epochs.
//!
//! A chunk is named by its first epoch, and is written only if that name is free. So the chunks that
//! each begin where another ends form one chain, whoever wrote them. A follower that is killed or
//! overtaken may leave others beside that chain. They hold true epochs too, and do no harm.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use ledgerline_checkpoints::CheckpointStoreError;
use ledgerline_protocol::Epoch;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use crate::chunk::{Chunk, MOST_EPOCHS};
use crate::reruns::Reruns;
use crate::{Backup, Damage, LoggedEpoch, of_backup};

/// A folder holds the chunks of some minutes, so that no listing grows with the backup's age.
const EPOCHS_PER_FOLDER: u64 = 16_384;
const CHUNKS_AHEAD: usize = 8;
/// Lanes are read at different speeds, but not very different ones.
const CHUNKS_KEPT: usize = 4 * CHUNKS_AHEAD;
const LISTINGS_KEPT: usize = 4;

pub(crate) fn log_folder(stretch: u32) -> String {
    format!("log/{stretch:06}")
}

pub(crate) fn chunk_folder(stretch: u32, first: Epoch) -> String {
    format!("{}/{:016}", log_folder(stretch), first.0 / EPOCHS_PER_FOLDER)
}

pub(crate) fn chunk_path(stretch: u32, first: Epoch) -> String {
    format!("{}/{:020}.log", chunk_folder(stretch, first), first.0)
}

impl Backup {
    pub(crate) async fn chunk(
        &self,
        stretch: u32,
        first: Epoch,
    ) -> Result<Chunk, CheckpointStoreError> {
        let path = chunk_path(stretch, first);
        let chunk = Chunk::decode(&self.files.once().get(&path).await?);
        let chunk = chunk.map_err(|error| self.files.corrupt(&path, error))?;
        let head = &chunk.head;
        match (head.ledger, head.stretch, head.first) == (self.ledger(), stretch, first) {
            true => Ok(chunk),
            false => Err(self.files.corrupt(&path, "it belongs elsewhere")),
        }
    }

    /// The first epochs of the chunks under a folder, in order.
    pub(crate) async fn chunks_in(&self, folder: &str) -> Result<Vec<Epoch>> {
        let listed = self.files.once().list(folder).await?;
        Ok(listed.iter().filter_map(|object| object.stem().parse().ok()).map(Epoch).collect())
    }

    pub(crate) fn log(&self, stretch: u32) -> LogReader {
        LogReader {
            backup: self.clone(),
            stretch,
            listings: Arc::default(),
            chunks: Arc::default(),
            reruns: Arc::default(),
        }
    }
}

type Fetch = Shared<BoxFuture<'static, Result<Arc<Chunk>, Arc<anyhow::Error>>>>;
type Listings = BTreeMap<u64, Arc<[Epoch]>>;

/// Reads a stretch's epochs. Its clones share what they fetch.
#[derive(Clone)]
pub struct LogReader {
    backup: Backup,
    stretch: u32,
    listings: Arc<tokio::sync::Mutex<Listings>>,
    chunks: Arc<Mutex<BTreeMap<Epoch, Fetch>>>,
    reruns: Arc<OnceCell<Reruns>>,
}

impl LogReader {
    /// One epoch. It fetches some of those after it too, up to `last`.
    pub async fn epoch(&self, epoch: Epoch, last: Epoch) -> Result<LoggedEpoch> {
        let chunk = self.chunk_with(epoch, last).await?;
        let mut logged = chunk.get(epoch).expect("the chunk holds it").clone();
        self.reruns().await?.amend(epoch, &mut logged);
        Ok(logged)
    }

    /// The bundle of documents that a replay up to this epoch needs.
    pub(crate) async fn documents_of(&self, epoch: Epoch) -> Result<u64> {
        let own = self.chunk_with(epoch, epoch).await?.head.documents;
        Ok(self.reruns().await?.documents_of(epoch).unwrap_or(own))
    }

    pub(crate) async fn reruns(&self) -> Result<&Reruns> {
        self.reruns.get_or_try_init(|| self.backup.reruns(self.stretch)).await
    }

    pub(crate) async fn chunk_with(&self, epoch: Epoch, last: Epoch) -> Result<Arc<Chunk>> {
        let names = self.names_near(epoch).await?;
        let (earlier, later) = names.split_at(names.partition_point(|&first| first <= epoch));
        let ahead = later.iter().take(CHUNKS_AHEAD).filter(|&&first| first <= last);
        ahead.for_each(|&first| drop(self.fetch(first)));
        let (mut damage, mut expected) = (None, None);
        for &first in earlier.iter().rev().take_while(|first| first.0 + MOST_EPOCHS > epoch.0) {
            match self.fetch(first).await {
                Ok(chunk) if chunk.get(epoch).is_some() => return Ok(chunk),
                Ok(chunk) => expected = expected.max(Some(chunk.head.after.epoch().next())),
                Err(error) => match error.downcast_ref::<Damage>() {
                    Some(found) if expected.is_none() => _ = damage.get_or_insert(found.clone()),
                    Some(_) => {}
                    None => return Err(anyhow!("{error:#}")),
                },
            }
        }
        let path = chunk_path(self.stretch, expected.unwrap_or(epoch));
        Err(damage.map_or_else(|| of_backup(self.backup.files.missing(&path)), Into::into))
    }

    /// The first chunk that begins after `epoch`, and no later than `last`.
    pub(crate) async fn next_name(&self, epoch: Epoch, last: Epoch) -> Result<Option<Epoch>> {
        for folder in epoch.0 / EPOCHS_PER_FOLDER..=last.0 / EPOCHS_PER_FOLDER {
            if let Some(&first) = self.listing(folder).await?.iter().find(|&&first| first > epoch) {
                return Ok((first <= last).then_some(first));
            }
        }
        Ok(None)
    }

    async fn names_near(&self, epoch: Epoch) -> Result<Arc<[Epoch]>> {
        let own = self.listing(epoch.0 / EPOCHS_PER_FOLDER).await?;
        if epoch.0 < EPOCHS_PER_FOLDER || epoch.0 % EPOCHS_PER_FOLDER >= MOST_EPOCHS {
            return Ok(own);
        }
        Ok([self.listing(epoch.0 / EPOCHS_PER_FOLDER - 1).await?, own].concat().into())
    }

    async fn listing(&self, folder: u64) -> Result<Arc<[Epoch]>> {
        let mut listings = self.listings.lock().await;
        if let Some(known) = listings.get(&folder) {
            return Ok(known.clone());
        }
        let path = chunk_folder(self.stretch, Epoch(folder * EPOCHS_PER_FOLDER));
        let names = self.backup.chunks_in(&path).await?;
        if listings.len() >= LISTINGS_KEPT {
            listings.pop_first();
        }
        Ok(listings.entry(folder).or_insert(names.into()).clone())
    }

    fn fetch(&self, first: Epoch) -> Fetch {
        let mut chunks = self.chunks.lock();
        if chunks.len() >= CHUNKS_KEPT && !chunks.contains_key(&first) {
            chunks.pop_first();
        }
        let start = || {
            let (backup, stretch) = (self.backup.clone(), self.stretch);
            let task = tokio::spawn(async move { backup.chunk(stretch, first).await });
            let task = AbortOnDropHandle::new(task);
            let fetched = async move { task.await?.map(Arc::new).map_err(of_backup) };
            fetched.map(|fetched| fetched.map_err(Arc::new)).boxed().shared()
        };
        chunks.entry(first).or_insert_with(start).clone()
    }
}
