//! Compressing the order log's batches with Zstandard. Each batch is fsynced on three log servers,
//! and crosses the network five times, so even what its producers have compressed is worth another pass.

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::get_frame_content_size;

const LEVEL: i32 = 1;
/// It only leaves out repeats, which takes 60% of the time and leaves 60% more bytes.
const QUICK_LEVEL: i32 = -1;
const PACK_FROM_BYTES: usize = 1024;
/// No batch is this large.
const MOST_UNPACKED_BYTES: u64 = 16 << 20;
/// A few MiB of records can unpack to gigabytes, so a replica gets about this much at a time.
const PIECE_BYTES: usize = 1 << 20;

/// How many stretches of its input a [`Probe`] tries, and the length of each.
const PROBES: usize = 4;
const PROBE_BYTES: usize = 1 << 10;

/// Tells bytes that are worth compressing from those that are compressed already.
///
/// Zstandard still takes 30% off events in LZ4, by coding their letters, but for 165 ns each. It must
/// then be undone at every replica. See `journal/results.md`.
pub struct Probe(Compressor<'static>);

impl Default for Probe {
    fn default() -> Probe {
        Probe(Compressor::new(QUICK_LEVEL).expect("the level is valid"))
    }
}

impl Probe {
    /// Whether leaving out repeats would save a fifth. Bytes that are too few to sample are said to.
    pub fn finds_repeats(&mut self, bytes: &[u8]) -> bool {
        if bytes.len() < 4 * PROBES * PROBE_BYTES {
            return true;
        }
        let shares = bytes.chunks_exact(bytes.len() / PROBES);
        let sample =
            Vec::from_iter(shares.map(|share| &share[share.len() / 2..][..PROBE_BYTES])).concat();
        let packed = self.0.compress(&sample).expect("compressing into memory cannot fail");
        packed.len() <= sample.len() * 4 / 5
    }
}

/// Makes records of batches.
pub struct Packer(Compressor<'static>, Option<Probe>);

impl Default for Packer {
    fn default() -> Packer {
        Packer(Compressor::new(LEVEL).expect("the level is valid"), None)
    }
}

impl Packer {
    /// For a log that has only one copy of each batch. It leaves one that is compressed already as it is.
    pub fn quick() -> Packer {
        Packer(Compressor::new(QUICK_LEVEL).expect("the level is valid"), Some(Probe::default()))
    }

    /// A small batch is left as it is.
    pub fn pack(&mut self, batch: &Bytes) -> Bytes {
        if batch.len() < PACK_FROM_BYTES
            || self.1.as_mut().is_some_and(|it| !it.finds_repeats(batch))
        {
            return batch.clone();
        }
        self.0.compress(batch).expect("compressing into memory cannot fail").into()
    }
}

/// Makes batches of records.
#[derive(Default)]
pub struct Unpacker(Decompressor<'static>);

impl Unpacker {
    /// Unpacks the next few records, which come with their offsets.
    pub fn unpack_some(
        &mut self,
        records: &mut impl Iterator<Item = (i64, Bytes)>,
    ) -> Vec<(i64, Bytes)> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES
            && let Some((offset, record)) = records.next()
        {
            let batch = self.unpack(record);
            bytes += batch.len();
            batches.push((offset, batch));
        }
        batches
    }

    /// What is not a sound zstd frame is left as it is, for the engine to use or skip.
    pub fn unpack(&mut self, record: Bytes) -> Bytes {
        let size = get_frame_content_size(&record).ok().flatten();
        let size = size.filter(|&size| size <= MOST_UNPACKED_BYTES);
        let unpacked = size.and_then(|size| self.0.decompress(&record, size as usize).ok());
        unpacked.map_or(record, Bytes::from)
    }
}
