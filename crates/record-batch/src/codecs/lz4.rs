//! LZ4: one frame of independent blocks. A wrong size or checksum of its content is only unusual,
//! and whatever follows it is ignored.

use std::hash::Hasher;

use twox_hash::XxHash32;

use super::{Buffer, Flaw, GARBLED, Input};

const MAGIC: u32 = 0x184d_2204;
/// The version, the flag for independent blocks, and the reserved bits, with their only valid values.
const FIXED_FLAGS: (u8, u8) = (0b1110_0011, 0b0110_0000);
const HAS_CONTENT_CHECKSUM: u8 = 4;
const HAS_CONTENT_SIZE: u8 = 8;
const HAS_BLOCK_CHECKSUMS: u8 = 16;
const IS_STORED: u32 = 1 << 31;

#[derive(Default)]
pub(super) struct Lz4 {
    flags: u8,
    most_block_bytes: usize,
    /// What the header's size of the content leaves for later blocks.
    due_bytes: u64,
    checksum: XxHash32,
    block: Buffer,
    has_ended: bool,
}

impl Lz4 {
    pub fn begin(&mut self, input: &mut Input, checks_header: bool) -> Result<(), Flaw> {
        let (magic, [flags, sizes]) = (u32::from_le_bytes(input.array()?), input.array()?);
        let has_valid_sizes = matches!(sizes, 0x40 | 0x50 | 0x60 | 0x70);
        if magic != MAGIC || flags & FIXED_FLAGS.0 != FIXED_FLAGS.1 || !has_valid_sizes {
            return Err(GARBLED);
        }
        if flags & HAS_CONTENT_SIZE != 0 {
            self.due_bytes = u64::from_le_bytes(input.array()?);
        }
        let checksum = XxHash32::oneshot(0, &input.bytes[4..input.progress.at]);
        if input.array()? != [(checksum >> 8) as u8] && checks_header {
            return Err(GARBLED);
        }
        self.block.room(0);
        (self.flags, self.checksum, self.has_ended) = (flags, XxHash32::with_seed(0), false);
        self.most_block_bytes = 1 << (8 + 2 * (sizes >> 4));
        Ok(())
    }

    pub fn read(&mut self, input: &mut Input, out: &mut [u8]) -> Result<Option<usize>, Flaw> {
        if self.block.is_empty() && !self.has_ended {
            self.read_block(input)?;
        }
        Ok((!self.has_ended).then(|| self.block.read(out)))
    }

    fn read_block(&mut self, input: &mut Input) -> Result<(), Flaw> {
        let header = u32::from_le_bytes(input.array()?);
        let size_bytes = (header & !IS_STORED) as usize;
        if size_bytes == 0 {
            self.has_ended = true;
            input.progress.is_unusual |= header != 0;
            input.progress.is_unusual |= self.flags & HAS_CONTENT_SIZE != 0 && self.due_bytes != 0;
            if self.flags & HAS_CONTENT_CHECKSUM != 0 {
                let checksum = u32::from_le_bytes(input.array()?);
                input.progress.is_unusual |= checksum != self.checksum.finish_32();
            }
            return Ok(());
        } else if size_bytes > self.most_block_bytes {
            return Err(GARBLED);
        }
        let (block, room) = (input.take(size_bytes)?, self.block.room(self.most_block_bytes));
        self.block.end = if header & IS_STORED != 0 {
            room[..size_bytes].copy_from_slice(block);
            size_bytes
        } else {
            // This is the C library, as in Java. Others differ from it on blocks that bend the rules.
            let capacity = Some(room.len() as i32);
            ::lz4::block::decompress_to_buffer(block, capacity, room).map_err(|_| GARBLED)?
        };
        // To Java an empty block can look like the end.
        input.progress.is_unusual |= self.block.is_empty();
        self.due_bytes = self.due_bytes.wrapping_sub(self.block.end as u64);
        if self.flags & HAS_CONTENT_CHECKSUM != 0 {
            self.checksum.write(&self.block.bytes[..self.block.end]);
        }
        let is_intact = self.flags & HAS_BLOCK_CHECKSUMS == 0
            || u32::from_le_bytes(input.array()?) == XxHash32::oneshot(0, block);
        if is_intact { Ok(()) } else { Err(GARBLED) }
    }
}
