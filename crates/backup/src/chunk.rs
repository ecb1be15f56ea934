//! A chunk of the order log: some whole epochs of one configuration, each batch with its receipt.
//!
//! ```text
//! chunk = "LLK" version | checksum of the rest | head, as JSON | epoch*
//! epoch = time | lane 0's digest before, and after | ends_configuration | (batch receipt?)*
//! ```
//!
//! Batches stay as the log stores them, which is compressed. Those that did not count are left out.

use bytes::Bytes;
use ledgerline_checkpoints::Manifest;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::receipt::Round;
use ledgerline_protocol::{Build, Checkpoint, Digest, Epoch, LaneState, Receipt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::dating::Dating;

const MAGIC: &[u8] = b"LLK\x01";
const CONTENT_AT: usize = MAGIC.len() + 8;
/// So the chunk that holds an epoch begins fewer than this many before it.
pub(crate) const MOST_EPOCHS: u64 = 256;

/// Where the order log goes on after some epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Its lanes have only what following their chains takes.
    pub checkpoint: Checkpoint,
    /// That of the next epoch.
    pub configuration: u32,
    /// The epoch's calendar time.
    pub time_ms: u64,
    #[serde(default)]
    pub dating: Dating,
    /// How many verdicts on poison events its receipts name.
    pub verdicts: u64,
    /// How many losses of the order log operators had accepted when the epoch was copied, if known.
    #[serde(default)]
    pub losses: Option<u64>,
    /// Whether the epoch has ended its configuration, and the next was still open while its indexes were
    /// built. The lanes and the configuration are then those that have ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_indexes: bool,
}

impl Cursor {
    pub fn at(manifest: &Manifest, time_ms: u64) -> Cursor {
        let lanes = manifest.checkpoint.lanes.iter().map(|state| {
            let LaneState { lane, dealt_in, log_offset, digest, claim, .. } = *state;
            let retired = state.retired.clone();
            LaneState { lane, dealt_in, log_offset, digest, claim, retired, ..LaneState::default() }
        });
        let checkpoint = Checkpoint { epoch: manifest.epoch(), lanes: lanes.collect() };
        Cursor {
            checkpoint,
            configuration: manifest.configuration,
            time_ms,
            dating: Dating::default(),
            verdicts: 0,
            losses: None,
            awaits_indexes: false,
        }
    }

    /// No later epoch was answered before this time.
    pub fn true_to_ms(&self) -> u64 {
        self.dating.true_to_ms.unwrap_or(self.time_ms)
    }

    pub fn epoch(&self) -> Epoch {
        self.checkpoint.epoch
    }
}

/// One epoch of a backup.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedEpoch {
    /// Its calendar time, which never falls.
    pub time_ms: u64,
    /// The digest of lane 0's batch before it.
    pub follows: u64,
    /// The digest of its own.
    pub digest: u64,
    /// Whether it is the last of its configuration.
    pub ends_configuration: bool,
    /// One for each lane.
    pub batches: Vec<LoggedBatch>,
}

/// One lane's share of an epoch.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedBatch {
    /// The record as the order log stores it.
    pub record: Bytes,
    /// The receipt that counted, and the build that gave it. A batch without events has none.
    pub receipt: Option<(Receipt, Build)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub ledger: u64,
    pub stretch: u32,
    pub first: Epoch,
    /// That of all its epochs.
    pub configuration: u32,
    /// The bundle of documents that covers its epochs and all before them.
    pub documents: u64,
    pub after: Cursor,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Chunk {
    pub head: Head,
    pub epochs: Vec<LoggedEpoch>,
}

impl Chunk {
    pub fn get(&self, epoch: Epoch) -> Option<&LoggedEpoch> {
        self.epochs.get(usize::try_from(epoch.0.checked_sub(self.head.first.0)?).ok()?)
    }

    pub fn encode(&self) -> Bytes {
        let batches = self.epochs.iter().flat_map(|epoch| &epoch.batches);
        let head = serde_json::to_vec(&self.head).expect("a head is plain data");
        let bytes: usize = batches.map(|batch| batch.record.len() + 100).sum();
        let mut out = Vec::with_capacity(bytes + head.len() + 100);
        out.extend(MAGIC);
        out.put_fixed(0);
        out.put_bytes(&head);
        out.put_list(&self.epochs, |out, epoch| {
            out.put_number(epoch.time_ms);
            out.put_fixed(epoch.follows);
            out.put_fixed(epoch.digest);
            out.push(epoch.ends_configuration.into());
            out.put_list(&epoch.batches, |out, batch| batch.encode(out));
        });
        let checksum = xxh3_64(&out[CONTENT_AT..]);
        out[MAGIC.len()..CONTENT_AT].copy_from_slice(&checksum.to_le_bytes());
        out.into()
    }

    pub fn decode(bytes: &Bytes) -> Result<Chunk, Malformed> {
        let unknown = Malformed("it is in a format that this binary does not read");
        let reader = &mut Reader(bytes.strip_prefix(MAGIC).ok_or(unknown)?);
        if reader.fixed()? != xxh3_64(reader.0) {
            return Err(Malformed("it fails its checksum"));
        }
        let head: Head = serde_json::from_slice(reader.bytes()?)
            .map_err(|_| Malformed("its head cannot be read"))?;
        let mut next = head.first;
        let epochs = reader.list(|reader| {
            let epoch = next;
            next = next.next();
            Ok(LoggedEpoch {
                time_ms: reader.number()?,
                follows: reader.fixed()?,
                digest: reader.fixed()?,
                ends_configuration: reader.flag()?,
                batches: reader.list(|reader| LoggedBatch::read(epoch, reader, bytes))?,
            })
        })?;
        if epochs.is_empty() || next != head.after.epoch().next() {
            return Err(Malformed("it holds other epochs than its head says"));
        }
        Ok(Chunk { head, epochs })
    }
}

impl LoggedBatch {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.record);
        // Receipts of the first version lack their names, and cannot be given to a replica again.
        let receipt = self.receipt.and_then(|it| Some((it, it.0.digest.names?)));
        out.push(receipt.is_some().into());
        if let Some(((Receipt { round, digest, .. }, build), names)) = receipt {
            out.put_number(round.waivers);
            out.put_number(round.verdicts);
            [digest.values, names, build.0].into_iter().for_each(|it| out.put_fixed(it));
        }
    }

    fn read(epoch: Epoch, reader: &mut Reader, whole: &Bytes) -> Result<LoggedBatch, Malformed> {
        let (record, mut receipt) = (whole.slice_ref(reader.bytes()?), None);
        if reader.flag()? {
            let round = Round { waivers: reader.number()?, verdicts: reader.number()? };
            let digest = Digest { values: reader.fixed()?, names: Some(reader.fixed()?) };
            receipt = Some((Receipt { epoch, round, digest }, Build(reader.fixed()?)));
        }
        Ok(LoggedBatch { record, receipt })
    }
}
