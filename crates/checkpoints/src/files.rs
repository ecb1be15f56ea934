//! A store's objects as plain files, for a backup, which has folders and documents of its own.

use std::time::SystemTime;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::copies::{Copies, copy_of};
use super::objects::{Listed, Objects};
use super::{CheckpointStore, CheckpointStoreError, Result, document, scratch};

/// Every write is durable when it returns, and all or nothing. Cloning is cheap.
///
/// What is written by [`Files::put`] or [`Files::create`] is stored twice. Reads and listings use the
/// second copy if the first is lost or damaged, and write nothing.
#[derive(Clone)]
pub struct Files(pub(super) Objects);

impl CheckpointStore {
    /// Its objects.
    pub fn files(&self) -> Files {
        Files(self.objects.with_copies(Copies::Kept))
    }
}

impl Files {
    /// The same store, in which each file is stored once. That is only for bulk data, and for hints
    /// that decide nothing.
    pub fn once(&self) -> Files {
        Files(self.0.once())
    }

    /// A document's bytes: JSON with a version and a checksum.
    pub fn encode(content: &impl Serialize) -> Bytes {
        document::encode(content)
    }

    /// The document in these bytes of the file at `path`.
    pub fn decode<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Result<T> {
        self.0.decode(path, bytes)
    }

    /// A document that may not be there.
    pub async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.0.find(path).await
    }

    /// A document that should be there.
    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.0.read(path).await
    }

    /// A whole file that should be there.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        self.0.get(path).await?.ok_or_else(|| self.missing(path))
    }

    /// Whether a file that is stored once is there. It is not read.
    pub async fn has(&self, path: &str) -> Result<bool> {
        self.0.has_one(path).await
    }

    /// Whether a read has found only the copy of this file. A write may have been cut short, so one who
    /// writes only what has changed must write it all the same.
    pub fn lacks_original(&self, path: &str) -> bool {
        self.0.lone_copies.lock().contains(path)
    }

    /// Writes a small file.
    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.0.put(path, bytes).await
    }

    /// Writes a large file once, taking turns with others.
    pub async fn upload(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.0.upload(path, bytes).await
    }

    /// Writes a file unless there is one, and returns what it then holds.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Result<Bytes> {
        self.0.create(path, bytes).await
    }

    /// The files under `folder`, in order of their paths.
    pub async fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        self.0.list(folder).await
    }

    /// The paths of the folders directly under `folder`, in order.
    pub async fn list_folders(&self, folder: &str) -> Result<Vec<String>> {
        self.0.list_folders(folder).await
    }

    /// The paths of the files that lie in no folder.
    pub async fn list_top(&self) -> Result<Vec<String>> {
        self.0.list_top().await
    }

    /// The path of some file, unless the store is empty.
    pub async fn any(&self) -> Result<Option<String>> {
        self.0.any_object(scratch::is_scratch).await
    }

    /// Deletes those of these files that are there.
    pub async fn delete(&self, paths: Vec<String>) -> Result<()> {
        self.0.delete(paths).await
    }

    /// Deletes what writers that died before `before` left half written in a folder on disk, and
    /// then the folder itself if it is empty.
    pub async fn tidy(&self, folder: &str, before: SystemTime) -> Result<()> {
        self.0.sweep(folder, before).await?;
        for folder in [folder, &copy_of(folder)] {
            _ = self.0.in_folder("delete", folder, std::fs::remove_dir).await;
        }
        Ok(())
    }

    /// A file's full address, for people.
    pub fn locate(&self, path: &str) -> String {
        self.0.locate(path)
    }

    /// The full addresses of a file's two copies, for somebody who is to delete it.
    pub fn locate_both(&self, path: &str) -> String {
        self.0.locate_both(path)
    }

    /// The error for a file that is not what was written.
    pub fn corrupt(&self, path: &str, problem: impl ToString) -> CheckpointStoreError {
        self.0.corrupt(path, problem)
    }

    /// The error for a file that is not there.
    pub fn missing(&self, path: &str) -> CheckpointStoreError {
        self.0.missing(path)
    }
}
