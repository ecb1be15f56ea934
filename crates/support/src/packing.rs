//! Compressing the order log's batches with Zstandard. Each batch is fsynced on three log servers,
//! so a byte saved here is saved three times.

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

/// Makes records of batches.
pub struct Packer(Compressor<'static>);

impl Default for Packer {
    fn default() -> Packer {
        Packer(Compressor::new(LEVEL).expect("the level is valid"))
    }
}

impl Packer {
    /// For a log that has only one copy of each batch.
    pub fn quick() -> Packer {
        Packer(Compressor::new(QUICK_LEVEL).expect("the level is valid"))
    }

    /// A small batch is left as it is.
    pub fn pack(&mut self, batch: &Bytes) -> Bytes {
        if batch.len() < PACK_FROM_BYTES {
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
