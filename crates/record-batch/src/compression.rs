//! Compressing a batch. This client writes only LZ4, the cheapest of Kafka's codecs.

use std::io::Write;

use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};

/// How a [`BatchWriter`](crate::BatchWriter) compresses a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    /// Not at all.
    None = 0,
    /// With LZ4.
    Lz4 = 3,
}

pub fn compress_lz4(records: &[u8], out: &mut Vec<u8>) {
    let frame = FrameInfo::new().block_size(BlockSize::Max64KB);
    let mut encoder = FrameEncoder::with_frame_info(frame, out);
    encoder.write_all(records).expect("writing to memory cannot fail");
    encoder.finish().expect("writing to memory cannot fail");
}
