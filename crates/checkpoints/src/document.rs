//! Everything in the checkpoint store but rows and results is JSON, wrapped with a version and a
//! checksum.
//!
//! The version of the identity is the [ledger's format](super::format), and every process reads that first.

use bytes::Bytes;
use ledgerline_release::rehearsal::Medium;
use ledgerline_release::{Format, Formats};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::objects::Objects;
use super::{CheckpointStoreError, IDENTITY, Result};

/// The oldest ledger's format, and the version of all other documents up to [`Format::FIRST`]. Names and
/// digests are made of their bytes.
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
        let mut json = serde_json::to_vec(content).expect("documents are plain data");
        Format(version).encode(Medium::Document, &mut json);
        let content = serde_json::from_slice(&json).expect("documents are JSON");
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
pub(super) fn encode_identity(format: Format, content: &impl Serialize) -> Bytes {
    Envelope::wrap(format.0, content)
}

/// Whether a document is as it was written, by whichever release.
pub(super) fn is_whole(bytes: &[u8]) -> bool {
    serde_json::from_slice(bytes).is_ok_and(|envelope: Envelope| envelope.is_whole())
}

impl Objects {
    pub fn decode<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Result<T> {
        self.decode_with_version(path, bytes).map(|(content, _)| content)
    }

    pub fn decode_with_version<T: DeserializeOwned>(
        &self,
        path: &str,
        bytes: &[u8],
    ) -> Result<(T, Format)> {
        let Envelope { version, content, .. } = self.unwrap(path, bytes)?;
        let (format, json) = (Format(version), Bytes::copy_from_slice(content.get().as_bytes()));
        let json = format.decode(Medium::Document, json, 0..content.get().len());
        let content = serde_json::from_slice(&json).map_err(|error| self.corrupt(path, error))?;
        // Nobody writes a document in a format before the ledger records it.
        self.note_format(format);
        Ok((content, format))
    }

    /// As [`encode`], in the ledger's format. Nothing may depend on these bytes, as two processes can
    /// differ in what they know of that.
    pub fn encode(&self, content: &impl Serialize) -> Bytes {
        match self.format() {
            Format::FIRST => encode(content),
            later => Envelope::wrap(later.0, content),
        }
    }

    fn unwrap<'a>(&self, path: &str, bytes: &'a [u8]) -> Result<Envelope<'a>> {
        let envelope: Envelope =
            serde_json::from_slice(bytes).map_err(|error| self.corrupt(path, error))?;
        let (version, is_whole) = (envelope.version, envelope.is_whole());
        let (object, newest) = (|| self.locate(path), Formats::own().newest);
        match version {
            ..VERSION if path == IDENTITY => Err(CheckpointStoreError::Refused(format!(
                "{} is in format {version}, but this binary reads formats {VERSION} to {newest}; run \
                 the binary that wrote it, or export the tables with that binary and start a new ledger \
                 from them",
                object()
            ))),
            _ if !is_whole => Err(self.corrupt(path, "it fails its checksum")),
            _ if (VERSION..=newest.0).contains(&version) => Ok(envelope),
            _ => {
                Err(CheckpointStoreError::LaterFormat { object: object(), format: Format(version) })
            }
        }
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
