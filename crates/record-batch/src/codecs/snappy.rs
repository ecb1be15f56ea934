//! Snappy. librdkafka writes one raw block. Java writes a header and then blocks with their lengths,
//! and reads any number of such streams in a row.

use super::{Buffer, Flaw, GARBLED, Input};

/// A stream starts with this, and then two versions of four bytes each.
const MAGIC: &[u8] = b"\x82SNAPPY\0";
const HEADER_BYTES: usize = 16;
/// Snappy's best is to copy 64 bytes with three, so a block that claims more is invalid.
const MOST_EXPANSION: usize = 22;

#[derive(Default)]
pub(super) struct Snappy {
    pub block: Buffer,
}

impl Snappy {
    pub fn begin(&mut self, input: &mut Input) -> Result<(), Flaw> {
        self.block.room(0);
        if input.bytes.len() >= HEADER_BYTES && input.bytes.starts_with(MAGIC) {
            input.take(HEADER_BYTES).map(drop)
        } else {
            self.decompress(input, input.bytes.len())
        }
    }

    pub fn read(&mut self, input: &mut Input, out: &mut [u8]) -> Result<Option<usize>, Flaw> {
        let mut count = self.block.read(out);
        while count < out.len() && self.read_block(input)? {
            count += self.block.read(&mut out[count..]);
        }
        Ok((count > 0).then_some(count))
    }

    /// Returns false at the end, which Java also sees in a second header that is not quite right.
    fn read_block(&mut self, input: &mut Input) -> Result<bool, Flaw> {
        while input.rest().starts_with(&MAGIC[..4]) {
            input.progress.is_unusual = true;
            let header = input.array::<HEADER_BYTES>()?;
            if !header.starts_with(MAGIC) {
                return Ok(false);
            } else if i32::from_be_bytes([header[8], header[9], header[10], header[11]]) < 1 {
                return Err(GARBLED);
            }
        }
        let Ok(length) = input.array() else { return Ok(false) };
        self.decompress(input, u32::from_be_bytes(length) as usize).map(|()| true)
    }

    fn decompress(&mut self, input: &mut Input, length: usize) -> Result<(), Flaw> {
        let block = input.take(length)?;
        let (size_bytes, elements) = split_size(block).ok_or(GARBLED)?;
        if size_bytes > block.len() * MOST_EXPANSION {
            return Err(GARBLED);
        }
        let room = self.block.room(size_bytes);
        if snap::raw::Decoder::new().decompress(block, room).is_err() {
            input.progress.is_unusual = true;
            decompress_leniently(elements, room).ok_or(GARBLED)?;
        }
        self.block.end = size_bytes;
        Ok(())
    }
}

/// A block starts with the size of its content, in 32 bits at most.
fn split_size(block: &[u8]) -> Option<(usize, &[u8])> {
    let (size, elements) = block.split_at(block.iter().take(5).position(|it| *it < 0x80)? + 1);
    let size = size.iter().rev().fold(0, |size, byte| size << 7 | u64::from(byte & 0x7f));
    Some((u32::try_from(size).ok()? as usize, elements))
}

/// The `snap` crate refuses two literals that Java's library reads: one at the very end whose length
/// is written with more bytes than it needs, and one whose length wraps around to zero.
#[cold]
fn decompress_leniently(mut elements: &[u8], out: &mut [u8]) -> Option<()> {
    let mut end = 0;
    while let Some(&tag) = elements.split_off_first() {
        let upper = usize::from(tag >> 2);
        let mut number = |size_bytes| {
            let bytes = elements.split_off(..size_bytes)?.iter().rev();
            Some(bytes.fold(0, |number, byte| number << 8 | usize::from(*byte)))
        };
        let (length, distance) = match tag & 3 {
            0 if upper < 60 => (upper + 1, None),
            0 => ((number(upper - 59)? + 1) as u32 as usize, None),
            1 => (4 + (upper & 7), Some((upper >> 3) << 8 | number(1)?)),
            2 => (upper + 1, Some(number(2)?)),
            _ => (upper + 1, Some(number(4)?)),
        };
        let target = out.get_mut(end..end + length)?;
        match distance {
            None => target.copy_from_slice(elements.split_off(..length)?),
            Some(distance) if distance == 0 || distance > end => return None,
            Some(distance) => (end..end + length).for_each(|at| out[at] = out[at - distance]),
        }
        end += length;
    }
    (end == out.len()).then_some(())
}
