//! Objects that `doctor` writes to try a location. The ledger never looks at them.

use std::time::{Duration, SystemTime};

use bytes::Bytes;

use super::objects::is_number;
use super::{CheckpointStore, CheckpointStoreError, Result};

const SCRATCH: &str = "doctor";
/// A run that began just before this one gets this much longer to finish with its object.
const HEAD_START: Duration = Duration::from_secs(2);

/// One scratch object in a checkpoint store's first location.
pub struct Scratch {
    store: CheckpointStore,
    path: String,
    /// Its own path, and those that earlier runs had left when this one began.
    to_delete: Vec<String>,
    began: SystemTime,
}

/// Whether some run of `doctor` wrote the object at this path.
pub(super) fn is_scratch(path: &str) -> bool {
    path.split_once('/').is_some_and(|(folder, id)| folder == SCRATCH && is_number(id, 16, 16))
}

impl CheckpointStore {
    /// Names a scratch object, and writes nothing yet.
    pub async fn scratch(&self, id: u64) -> Result<Scratch> {
        let path = format!("{SCRATCH}/{id:016x}");
        let left = self.objects.list(SCRATCH).await?.into_iter().map(|it| it.path);
        let to_delete = left.filter(|it| is_scratch(it)).chain([path.clone()]).collect();
        Ok(Scratch { store: self.clone(), to_delete, path, began: SystemTime::now() })
    }
}

impl Scratch {
    /// Creates the object twice, and fails unless the first write wins.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        let objects = &self.store.objects;
        objects.create(&self.path, "first".into()).await?;
        if objects.create(&self.path, "second".into()).await? == "first" {
            return Ok(());
        }
        Err(CheckpointStoreError::Refused(format!(
            "{} ignores `If-None-Match: *` on a write, so racing nodes could overwrite each other's \
             checkpoints. Fix: use a store that has conditional writes",
            self.store.url()
        )))
    }

    /// Writes the object durably.
    pub async fn write(&self, bytes: Vec<u8>) -> Result<()> {
        self.store.objects.put(&self.path, Bytes::from(bytes)).await
    }

    /// Reads its first byte.
    pub async fn read(&self) -> Result<()> {
        self.store.objects.get_range(&self.path, 0..1).await.map(drop)
    }

    /// When it was last written, by the store's clock. S3 rounds that down to a second.
    pub async fn written(&self) -> Result<SystemTime> {
        let listed = self.store.objects.list(SCRATCH).await?;
        let own = listed.iter().find(|it| it.path == self.path);
        own.map(|it| it.written).ok_or_else(|| {
            CheckpointStoreError::Refused(format!(
                "{} does not list an object that was just written. Fix: use a store with \
                 consistent listings",
                self.store.url()
            ))
        })
    }

    /// Deletes it, and whatever interrupted runs have left.
    pub async fn delete(&self) -> Result<()> {
        let objects = &self.store.objects;
        if self.to_delete.len() > 1 {
            tokio::time::sleep(HEAD_START).await;
        }
        objects.delete(self.to_delete.clone()).await?;
        objects.sweep(SCRATCH, self.began).await?;
        // The folder stays if another run is using it.
        _ = objects.in_folder("delete", SCRATCH, std::fs::remove_dir).await;
        Ok(())
    }
}
