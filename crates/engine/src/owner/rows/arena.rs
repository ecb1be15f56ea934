//! Bytes in blocks that never move, and that can be spilled once they are full.

use std::collections::BTreeMap;

use ledgerline_protocol::Spillable;

use super::prefetch::Loads;
use crate::Spill;

const FIRST_BLOCK_BYTES: usize = 4 << 10;
const LARGEST_BLOCK_BYTES: usize = 1 << 20;

pub(super) struct Arena {
    /// One that is spilled is empty here, and is never written again. The first is always empty.
    blocks: Vec<Vec<u8>>,
    spilled: BTreeMap<u32, Spillable>,
    /// What has been pushed, and how much of that is spilled.
    pub bytes: usize,
    pub spilled_bytes: usize,
    spill: Spill,
}

/// The default is a place for no bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct ArenaAddress {
    block: u32,
    offset: u32,
}

impl Arena {
    pub fn new(spill: Spill) -> Arena {
        let spilled = BTreeMap::new();
        Arena { blocks: vec![Vec::new()], spilled, bytes: 0, spilled_bytes: 0, spill }
    }

    /// What is not spilled.
    #[inline]
    pub fn memory_bytes(&self) -> u64 {
        (self.bytes - self.spilled_bytes) as u64
    }

    /// Adds bytes that may grow to `reserved_bytes`. A full block is spilled if the arena then has
    /// over `room_bytes` in memory.
    #[inline]
    pub fn push(&mut self, bytes: &[u8], reserved_bytes: usize, room_bytes: u64) -> ArenaAddress {
        if self.blocks.last().is_none_or(|block| block.capacity() - block.len() < reserved_bytes) {
            self.add_block(reserved_bytes, room_bytes);
        }
        let last = self.blocks.len() - 1;
        let block = &mut self.blocks[last];
        let offset = block.len();
        block.extend_from_slice(bytes);
        block.resize(offset + reserved_bytes, 0);
        self.bytes += reserved_bytes;
        ArenaAddress { block: last as u32, offset: offset as u32 }
    }

    #[cold]
    fn add_block(&mut self, least_bytes: usize, room_bytes: u64) {
        if self.memory_bytes() > room_bytes
            && let Some(full) = self.blocks.last_mut()
        {
            self.spilled_bytes += full.len();
            let spilled = self.spill.keep(std::mem::take(full));
            self.spilled.insert(self.blocks.len() as u32 - 1, spilled);
        }
        let block_bytes = self.bytes.clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES);
        self.blocks.push(Vec::with_capacity(block_bytes.max(least_bytes)));
    }

    #[inline]
    pub fn get(&self, place: ArenaAddress, length: usize) -> &[u8] {
        let range = place.offset as usize..place.offset as usize + length;
        let in_memory = self.blocks[place.block as usize].get(range.clone());
        in_memory.unwrap_or_else(|| self.spilled[&place.block].part(range))
    }

    /// `None` if its block is spilled.
    #[inline]
    pub fn get_mut(&mut self, place: ArenaAddress, length: usize) -> Option<&mut [u8]> {
        let start = place.offset as usize;
        self.blocks[place.block as usize].get_mut(start..start + length)
    }

    #[inline]
    pub fn aim(&self, place: ArenaAddress, length: usize, loads: &mut Loads) {
        let start = place.offset as usize;
        loads.add(&self.blocks[place.block as usize], [start, start + length.min(64)]);
    }

    /// Checks the blocks that are spilled.
    pub fn check(&self) {
        self.spilled.values().for_each(|block| block.read(|_| ()));
    }
}
