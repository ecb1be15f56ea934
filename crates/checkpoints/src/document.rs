//! Everything in the checkpoint store but rows and results is JSON, wrapped with a version and a
//! checksum.
//!
//! The version of the identity is the *ledger's format*. It covers all that the ledger stores, here
//! and on its machines' disks. Every process reads the identity first, and a node raises its version
//! before it writes anything that an earlier release would misread.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::objects::Objects;
use super::{CheckpointStoreError, IDENTITY, Result};

/// Raise it in each release that stores anything which the one before would misread or ignore.
const LEDGER_FORMAT: u32 = 8;
/// The version of all other documents, and the oldest ledger's format. Names and digests are made
/// of their bytes.
const VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    version: u32,
    checksum: u64,
    #[serde(borrow)]
    content: &'a RawValue,
}

impl Envelope<'_> {
    fn wrap(version: u32, content: &impl Serialize) -> Bytes {
        let content = &*serde_json::value::to_raw_value(content).expect("documents are plain data");
        let envelope = Envelope { version, checksum: checksum(version, content), content };
        serde_json::to_vec(&envelope).expect("documents are plain data").into()
    }

    fn is_whole(&self) -> bool {
        self.checksum == checksum(self.version, self.content)
    }
}

/// It covers the version too, so that a damaged digit never passes for another release.
fn checksum(version: u32, content: &RawValue) -> u64 {
    xxh3_64_with_seed(content.get().as_bytes(), version.wrapping_sub(VERSION).into())
}

pub(super) fn encode(content: &impl Serialize) -> Bytes {
    Envelope::wrap(VERSION, content)
}

/// For a document that holds the ledger's identity in some configuration.
pub(super) fn encode_identity(content: &impl Serialize) -> Bytes {
    Envelope::wrap(LEDGER_FORMAT, content)
}

/// Whether a document is as it was written, by whichever release.
pub(super) fn is_whole(bytes: &[u8]) -> bool {
    serde_json::from_slice(bytes).is_ok_and(|envelope: Envelope| envelope.is_whole())
}

impl Objects {
    pub fn decode<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Result<T> {
        let content = self.unwrap(path, bytes)?.content;
        serde_json::from_str(content.get()).map_err(|error| self.corrupt(path, error))
    }

    fn unwrap<'a>(&self, path: &str, bytes: &'a [u8]) -> Result<Envelope<'a>> {
        let envelope: Envelope =
            serde_json::from_slice(bytes).map_err(|error| self.corrupt(path, error))?;
        let (version, is_whole) = (envelope.version, envelope.is_whole());
        let advice = match version {
            ..VERSION if path == IDENTITY => {
                "run the binary that wrote it, or export the tables with that binary and start a \
                 new ledger from them"
            }
            _ if !is_whole => return Err(self.corrupt(path, "it fails its checksum")),
            VERSION..=LEDGER_FORMAT => return Ok(envelope),
            _ => "a later release has used this ledger, so run that release or a newer one",
        };
        Err(CheckpointStoreError::Refused(format!(
            "{} is in format {version}, but this binary reads formats {VERSION} to \
             {LEDGER_FORMAT}; {advice}",
            self.locate(path)
        )))
    }

    /// Gives a document that holds an identity this release's format, and leaves its content as it is.
    pub async fn raise_format(&self, path: &str) -> Result<()> {
        let bytes = self.get(path).await?.ok_or_else(|| self.missing(path))?;
        let Envelope { version, content, .. } = self.unwrap(path, &bytes)?;
        if version < LEDGER_FORMAT {
            tracing::info!("raising {} to format {LEDGER_FORMAT}", self.locate(path));
            // This comes first, so that it is repeated if it is interrupted.
            if path == IDENTITY {
                self.mend_all_copies().await?;
            }
            self.put(path, encode_identity(&content)).await?;
        }
        Ok(())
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
