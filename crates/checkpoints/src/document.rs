//! Everything in the checkpoint store but rows and results is JSON, wrapped with a version and a
//! checksum.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::objects::Objects;
use super::{CheckpointStoreError, IDENTITY, Result};

const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    version: u32,
    checksum: u64,
    #[serde(borrow)]
    content: &'a RawValue,
}

pub(super) fn encode(content: &impl Serialize) -> Bytes {
    let content = &*serde_json::value::to_raw_value(content).expect("documents are plain data");
    let checksum = xxh3_64(content.get().as_bytes());
    let envelope = Envelope { version: VERSION, checksum, content };
    serde_json::to_vec(&envelope).expect("documents are plain data").into()
}

impl Objects {
    pub fn decode<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Result<T> {
        let Envelope { version, checksum, content } =
            serde_json::from_slice(bytes).map_err(|error| self.corrupt(path, error))?;
        // No checksum covers the version, and all of a ledger's documents have that of its identity.
        if version != VERSION && path != IDENTITY {
            return Err(self.corrupt(path, format!("it claims format {version}, not {VERSION}")));
        }
        if version != VERSION {
            return Err(CheckpointStoreError::Refused(format!(
                "{} is in format {version}, but this binary reads format {VERSION}; \
                 run the binary that wrote it, or export the tables with that binary and start a \
                 new ledger from them",
                self.locate(path)
            )));
        }
        if checksum != xxh3_64(content.get().as_bytes()) {
            return Err(self.corrupt(path, "it fails its checksum"));
        }
        serde_json::from_str(content.get()).map_err(|error| self.corrupt(path, error))
    }

    /// A document that may not be there.
    pub async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.get(path).await?.map(|bytes| self.decode(path, &bytes)).transpose()
    }

    /// As [`Self::find`], for a caller that can do without a corrupt one too.
    pub async fn find_whole<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        match self.find(path).await {
            Err(error) if error.is_damage() => {
                tracing::warn!("{error}");
                Ok(None)
            }
            found => found,
        }
    }

    /// A document that should be there.
    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.find(path).await?.ok_or_else(|| self.missing(path))
    }
}
