//! Compresses records in every way that a codec's format allows, and in some that it does not.

use std::io::Write;

use twox_hash::XxHash32;
use zstd::zstd_safe::CParameter;

use super::Dice;
use super::forgery::{GZIP, SNAPPY, ZSTD, gzip, snappy, xerial};
use super::records::damage;

type Compress = fn(&mut Dice, &[u8]) -> Vec<u8>;

pub fn compress(dice: &mut Dice, codec: u8, records: &[u8]) -> Vec<u8> {
    let (name, compress): (_, Compress) = match codec {
        0 => return records.to_vec(),
        GZIP => ("gzip", gzip_member),
        SNAPPY => ("snappy", snappy_stream),
        ZSTD => ("zstd", zstd_frame),
        _ => ("lz4", lz4_frame),
    };
    dice.oddities.push(name);
    let parts = if dice.odd("several streams", 5) {
        pieces(dice, records, usize::MAX)
    } else {
        vec![records]
    };
    let mut bytes = parts.into_iter().flat_map(|part| compress(dice, part)).collect();
    damage(dice, &mut bytes, 8);
    bytes
}

/// Cuts bytes up at random. Some pieces are empty.
fn pieces<'a>(dice: &mut Dice, mut bytes: &'a [u8], most_bytes: usize) -> Vec<&'a [u8]> {
    let (mut pieces, usual_bytes) = (Vec::new(), bytes.len() / dice.pick(&[1, 2, 5]) + 2);
    while !bytes.is_empty() {
        let size_bytes = (1 + dice.below(2 * usual_bytes)).min(most_bytes).min(bytes.len());
        pieces.extend(bytes.split_off(..size_bytes));
    }
    if dice.odd("empty piece", 6) {
        pieces.insert(dice.below(pieces.len() + 1), &[]);
    }
    pieces
}

fn gzip_member(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let mut member = gzip(bytes);
    if dice.odd("gzip header", 3) {
        let (rest, flags) = (member.split_off(10), dice.below(256) as u8);
        member[3] = flags;
        for (flag, field) in [(4, &b"\x02\0xy"[..]), (8, b"name\0"), (16, b"comment\0")] {
            member.extend(if flags & flag == 0 { &[] } else { field });
        }
        let checksum = crc_fast::crc32_iso_hdlc(&member).to_le_bytes();
        member.extend(&checksum[..usize::from(flags & 2)]);
        member.extend(rest);
    }
    member
}

/// Literals only, with their lengths in more bytes than they need.
fn odd_snappy_block(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let size = (0..4).map(|index| (bytes.len() >> (7 * index)) as u8 | 0x80);
    let mut block: Vec<u8> = size.chain([dice.pick(&[0, 0, 0, 0, 0x10, 0x80])]).collect();
    let (most, last) = bytes.split_at(bytes.len().saturating_sub(dice.below(4)));
    for literal in [pieces(dice, most, 1 << 16), vec![last]].concat() {
        let length = (literal.len() as u32).wrapping_sub(1);
        let width = ((length | 1).ilog2() as usize / 8 + 1 + dice.below(2)).min(4);
        block.push((59 + width as u8) << 2);
        block.extend([&length.to_le_bytes()[..width], literal].concat());
    }
    block
}

fn snappy_stream(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let block = |dice: &mut Dice, bytes| match dice.odd("odd literals", 6) {
        true => odd_snappy_block(dice, bytes),
        false => snappy(bytes),
    };
    if dice.odd("raw snappy", 4) {
        return block(dice, bytes);
    }
    let mut stream = xerial(&[]);
    if dice.odd("snappy header", 8) {
        stream[dice.pick(&[5, 8, 11, 15])] = dice.pick(&[0, 2, 0xff]);
    }
    for piece in pieces(dice, bytes, usize::MAX) {
        let block = block(dice, piece);
        stream.extend([&(block.len() as u32).to_be_bytes()[..], &block].concat());
    }
    stream
}

/// A block that copies from a distance of 0, which the C library takes for a run of zeros.
fn lz4_block_with_null_distance(bytes: &[u8]) -> Option<Vec<u8>> {
    let at = bytes.windows(4).position(|four| four == [0; 4])?;
    let mut block = Vec::new();
    for (literal, distance) in [(&bytes[..at], &[0, 0][..]), (&bytes[at + 4..], &[])] {
        block.push((literal.len().min(15) << 4) as u8);
        if let Some(more) = literal.len().checked_sub(15) {
            block.extend(std::iter::repeat_n(255, more / 255).chain([(more % 255) as u8]));
        }
        block.extend([literal, distance].concat());
    }
    Some(block)
}

fn lz4_frame(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let mut flags = 0x60 | if dice.odd("lz4 options", 2) { dice.below(8) as u8 * 4 } else { 0 };
    flags ^= if dice.odd("lz4 flags", 20) { dice.pick(&[1, 2, 0x20, 0x80]) } else { 0 };
    let size_class = dice.pick(&[4, 4, 5, 7]);
    let mut frame = vec![0x04, 0x22, 0x4d, 0x18, flags, size_class << 4];
    frame.extend(&[7; 8][..usize::from(flags & 8)]);
    let error = u8::from(dice.odd("lz4 header checksum", 20));
    frame.push((XxHash32::oneshot(0, &frame[4..]) >> 8) as u8 ^ error);
    for piece in pieces(dice, bytes, 1 << (8 + 2 * size_class)) {
        let odd = dice.odd("null distance", 4).then(|| lz4_block_with_null_distance(piece));
        let block = odd.flatten().unwrap_or_else(|| lz4_flex::block::compress(piece));
        let is_stored = dice.below(4) == 0;
        let block = if is_stored { piece } else { &block };
        frame.extend((block.len() as u32 | u32::from(is_stored) << 31).to_le_bytes());
        frame.extend(block);
        frame.extend(&XxHash32::oneshot(0, block).to_le_bytes()[..usize::from(flags & 16) / 4]);
    }
    frame.extend(&[0, 0, 0, 0, 9, 9, 9, 9][..4 + usize::from(flags & 4)]);
    frame
}

/// A frame of stored blocks, which can claim any window, and any size of its content.
fn stored_zstd_frame(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let has_size = dice.below(2) == 0;
    let window = (dice.pick(&[10, 17, 17, 27, 27, 28, 31]) - 10) << 3 | dice.pick(&[0, 0, 0, 7]);
    let mut frame = vec![0x28, 0xb5, 0x2f, 0xfd, if has_size { 0x80 } else { 0 }, window];
    let size = bytes.len() as u32 + u32::from(dice.odd("wrong content size", 4));
    frame.extend(if has_size { size.to_le_bytes().to_vec() } else { Vec::new() });
    let mut blocks = pieces(dice, bytes, 128 << 10);
    blocks.extend(dice.odd("empty last block", 3).then_some(&[][..]));
    for (index, block) in blocks.iter().enumerate() {
        let kind = if block.is_empty() && dice.odd("empty compressed block", 3) { 4 } else { 0 };
        let header = (block.len() as u32) << 3 | kind | u32::from(index + 1 == blocks.len());
        frame.extend([&header.to_le_bytes()[..3], block].concat());
    }
    frame
}

/// A frame of stored blocks, as Zstandard's versions 0.1 to 0.7 wrote it.
fn early_zstd_frame(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let mut frame = match 1 + dice.below(7) as u8 {
        1 => vec![0xfd, 0x2f, 0xb5, 0x1e],
        version @ ..4 => vec![0x20 + version, 0xb5, 0x2f, 0xfd],
        version @ ..7 => vec![0x20 + version, 0xb5, 0x2f, 0xfd, 6],
        _ => vec![0x27, 0xb5, 0x2f, 0xfd, 0, 7 << 3],
    };
    for block in pieces(dice, bytes, 64 << 10) {
        frame.extend([&(block.len() as u32 | 1 << 22).to_be_bytes()[1..], block].concat());
    }
    frame.extend([3 << 6, 0, 0]);
    frame
}

fn zstd_frame(dice: &mut Dice, bytes: &[u8]) -> Vec<u8> {
    let skippable = b"\x53\x2a\x4d\x18\x03\0\0\0odd";
    let mut frame = if dice.odd("skippable frame", 8) { skippable.to_vec() } else { Vec::new() };
    if dice.odd("early zstd", 16) {
        return early_zstd_frame(dice, bytes);
    } else if dice.odd("stored frame", 4) {
        frame.extend(stored_zstd_frame(dice, bytes));
        return frame;
    }
    let mut encoder = zstd::Encoder::new(frame, 1).unwrap();
    encoder.set_parameter(CParameter::ChecksumFlag(dice.below(2) == 0)).unwrap();
    encoder.set_parameter(CParameter::WindowLog(dice.pick(&[10, 17, 21]))).unwrap();
    encoder.set_pledged_src_size((dice.below(2) == 0).then_some(bytes.len() as u64)).unwrap();
    for piece in pieces(dice, bytes, usize::MAX) {
        encoder.write_all(piece).and_then(|()| encoder.flush()).unwrap();
    }
    encoder.finish().unwrap()
}
