//! Batches that our own writer would not make.

use std::io::Write;

pub const HEADER_BYTES: usize = 61;
pub const GZIP: u8 = 1;
pub const SNAPPY: u8 = 2;
pub const ZSTD: u8 = 4;

/// The batch's header over another body, with a length and a checksum to match.
pub fn with_body(batch: &[u8], codec: u8, body: &[u8]) -> Vec<u8> {
    let mut batch = [&batch[..HEADER_BYTES], body].concat();
    let length = batch.len() as u32 - 12;
    batch[8..12].copy_from_slice(&length.to_be_bytes());
    batch[22] = codec;
    let checksum = crc_fast::crc32_iscsi(&batch[21..]);
    batch[17..21].copy_from_slice(&checksum.to_be_bytes());
    batch
}

pub fn gzip(body: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(body).unwrap();
    encoder.finish().unwrap()
}

pub fn snappy(body: &[u8]) -> Vec<u8> {
    snap::raw::Encoder::new().compress_vec(body).unwrap()
}

pub fn xerial(body: &[u8]) -> Vec<u8> {
    let mut framed = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec();
    for block in body.chunks(body.len() / 7 + 1).map(snappy) {
        framed.extend((block.len() as u32).to_be_bytes());
        framed.extend(block);
    }
    framed
}
