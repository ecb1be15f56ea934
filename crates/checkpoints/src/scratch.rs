//! Objects that `doctor` and a ledger's creator write to try a location. The ledger never looks at them.

use std::time::{Duration, SystemTime};

use bytes::Bytes;

use super::objects::{Objects, is_number};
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
        let left = self.objects.once().list(SCRATCH).await?.into_iter().map(|it| it.path);
        let to_delete = left.filter(|it| is_scratch(it)).chain([path.clone()]).collect();
        Ok(Scratch { store: self.clone(), to_delete, path, began: SystemTime::now() })
    }

    /// Fails unless each S3 server does all that a ledger relies on.
    pub async fn check_servers(&self) -> Result<()> {
        for location in self.objects.apart().filter(|it| !it.are_folders()) {
            check_abilities(&location).await?;
        }
        Ok(())
    }
}

/// Tries each ability on an object of its own, and deletes that.
async fn check_abilities(location: &Objects) -> Result<()> {
    let location = location.once();
    let path = format!("{SCRATCH}/{:016x}", rand::random::<u64>());
    let lacks = |fault: &str, cure: &str| {
        let location = location.locate("");
        Err(CheckpointStoreError::Refused(format!(
            "{location} {fault}. Fix: use a store with {cure}"
        )))
    };
    let is_listed = async || Ok(location.list(SCRATCH).await?.iter().any(|it| it.path == path));
    let try_writes = async {
        location.create(&path, "first".into()).await?;
        let kept = location.create(&path, "second".into()).await?;
        if kept != "first" || location.get(&path).await? != Some(kept) {
            let fault = "ignores `If-None-Match: *` on a write, so racing nodes could overwrite each \
                         other's checkpoints";
            return lacks(fault, "conditional writes");
        }
        let folders = location.list_folders("").await?;
        if !is_listed().await? || !folders.iter().any(|it| it == SCRATCH) {
            return lacks("does not list an object that was just written", "consistent listings");
        }
        location.put(&path, "0123456789".into()).await?;
        if location.get(&path).await?.is_none_or(|it| it != "0123456789") {
            return lacks("does not return what was just written", "consistent reads");
        }
        if location.get_range(&path, 2..5).await? != "234" {
            return lacks("returns other bytes than a read's `Range` names", "reads of ranges");
        }
        Ok(())
    };
    let tried = try_writes.await;
    let deleted = location.delete(vec![path.clone()]).await;
    tried.and(deleted)?;
    if location.get(&path).await?.is_some() || is_listed().await? {
        return lacks("still shows an object that was just deleted", "consistent deletes");
    }
    Ok(())
}

impl Scratch {
    /// Fails unless its location does all that a ledger relies on.
    pub async fn check_abilities(&self) -> Result<()> {
        check_abilities(&self.store.objects).await
    }

    /// Writes the object durably.
    pub async fn write(&self, bytes: Vec<u8>) -> Result<()> {
        self.store.objects.once().put(&self.path, Bytes::from(bytes)).await
    }

    /// Reads its first byte.
    pub async fn read(&self) -> Result<()> {
        self.store.objects.get_range(&self.path, 0..1).await.map(drop)
    }

    /// When it was last written, by the store's clock. S3 rounds that down to a second.
    pub async fn written(&self) -> Result<SystemTime> {
        let listed = self.store.objects.once().list(SCRATCH).await?;
        let own = listed.iter().find(|it| it.path == self.path);
        own.map(|it| it.written).ok_or_else(|| self.store.objects.missing(&self.path))
    }

    /// Deletes it, and whatever interrupted runs have left.
    pub async fn delete(&self) -> Result<()> {
        let objects = self.store.objects.once();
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
