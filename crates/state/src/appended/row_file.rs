//! A *row file*: one table's changes, in the order in which they came.
//!
//! ```text
//! file  = magic, salt u64, block*
//! block = length u32, checksum u32, rows, zeros up to a multiple of 16 bytes
//! ```
//!
//! Rows are in the form of saved changes, without their keys' first byte, which names the table. If the
//! length's top bit is set, they are compressed with LZ4. Integers are little-endian. The checksum is
//! XXH3, seeded with the salt, the block's place and its length, so a block counts only where it was
//! written. The state store's label has the salt, and says how much of the file counts.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledgerline_protocol::saved::{Row, put_row, row_bytes};
use ledgerline_support::disk::{self, BackgroundFile};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: [u8; 8] = *b"LLROWS\x01\x00";
/// The first block begins here.
pub(super) const START: u64 = 16;
const BLOCK_HEADER_BYTES: usize = 8;
const COMPRESSED: u32 = 1 << 31;
/// Blocks begin at multiples of this.
const UNIT_BYTES: usize = 16;
pub(super) const PLACE_BITS: u32 = 24;
/// No block begins after this.
pub(super) const MOST_BYTES: u64 = (UNIT_BYTES as u64) << PLACE_BITS;
/// A look-up reads and checks a whole block. Only a single row makes a larger one.
const BLOCK_BYTES: usize = 1 << 10;
/// Compression needs larger ones.
const COMPRESSED_BLOCK_BYTES: usize = 4 << 10;
/// After a block that would not shrink by a fifth, so many are left as they are.
const UNTRIED_BLOCKS: u32 = 255;
/// A pass over a file reads so much at a time.
const STRIDE_BYTES: u64 = 256 << 10;

/// Where a block begins, in units.
pub(super) type Place = u32;

pub(super) fn place_of(offset: u64) -> Place {
    (offset / UNIT_BYTES as u64) as Place
}

pub(super) fn offset_of(place: Place) -> u64 {
    u64::from(place) * UNIT_BYTES as u64
}

/// Blocks that have no checksums yet.
#[derive(Default)]
pub(super) struct Blocks {
    bytes: Vec<u8>,
    /// The rows of the next block.
    rows: Vec<u8>,
    untried_blocks: u32,
}

impl Blocks {
    /// Adds a row, and returns its block's place among these.
    #[inline]
    pub fn push(&mut self, (key, row): Row) -> Place {
        let is_tried = self.untried_blocks == 0;
        let most_bytes = if is_tried { COMPRESSED_BLOCK_BYTES } else { BLOCK_BYTES };
        if BLOCK_HEADER_BYTES + self.rows.len() + row_bytes(&key[1..], row) > most_bytes {
            self.end_block();
        }
        put_row(&mut self.rows, &key[1..], row);
        place_of(self.bytes.len() as u64)
    }

    pub fn end_block(&mut self) {
        if self.rows.is_empty() {
            return;
        }
        let packed =
            (self.untried_blocks == 0).then(|| lz4_flex::block::compress_prepend_size(&self.rows));
        let packed = packed.filter(|packed| packed.len() <= self.rows.len() / 5 * 4);
        if packed.is_none() {
            self.untried_blocks = self.untried_blocks.checked_sub(1).unwrap_or(UNTRIED_BLOCKS);
        }
        let (body, flag) = packed.as_ref().map_or((&self.rows, 0), |packed| (packed, COMPRESSED));
        self.bytes.extend_from_slice(&u64::from(body.len() as u32 | flag).to_le_bytes());
        self.bytes.extend_from_slice(body);
        self.bytes.resize(self.bytes.len().next_multiple_of(UNIT_BYTES), 0);
        self.rows.clear();
    }

    /// The size of the blocks that have ended.
    pub fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
    }
}

/// A block's first eight bytes.
#[derive(Clone, Copy)]
struct Header {
    length: u32,
    checksum: u32,
}

impl Header {
    fn of(block: &[u8]) -> Header {
        let header = u64::from_le_bytes(*block.first_chunk().expect("it is at least a unit"));
        Header { length: header as u32, checksum: (header >> 32) as u32 }
    }

    fn body(self) -> Range<usize> {
        BLOCK_HEADER_BYTES..BLOCK_HEADER_BYTES + (self.length & !COMPRESSED) as usize
    }

    fn block_bytes(self) -> usize {
        self.body().end.next_multiple_of(UNIT_BYTES)
    }
}

/// An open row file. Damage is reported as [`ErrorKind::InvalidData`].
pub(super) struct RowFile {
    file: File,
    path: PathBuf,
    pub salt: u64,
}

/// What reading keeps between calls: a stretch of one file, and a decompressed block.
#[derive(Default)]
pub(super) struct Buffers {
    salt: u64,
    offset: u64,
    read: Vec<u8>,
    unpacked: Vec<u8>,
}

impl RowFile {
    /// Makes a file without blocks, durably.
    pub fn create(path: &Path) -> io::Result<RowFile> {
        let salt: u64 = rand::random();
        let mut file =
            File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        file.write_all([MAGIC, salt.to_le_bytes()].as_flattened())?;
        let folder = File::open(path.parent().expect("it is in a folder"))?;
        disk::measured(|| file.sync_data().and_then(|()| folder.sync_all()))?;
        Ok(RowFile { file, path: path.into(), salt })
    }

    /// Opens the file with this salt, and cuts off what follows its first `bytes`.
    pub fn open(path: &Path, salt: u64, bytes: u64) -> io::Result<RowFile> {
        let file = File::options().read(true).write(true).open(path).map_err(|error| {
            if error.kind() == ErrorKind::NotFound { damage(path, "is missing") } else { error }
        })?;
        let (file, mut header) = (RowFile { file, path: path.into(), salt }, [[0; 8]; 2]);
        match file.file.metadata()?.len() {
            found if found < bytes => return Err(damage(path, "is cut short")),
            found if found > bytes => file.file.set_len(bytes)?,
            _ => {}
        }
        file.read_at(header.as_flattened_mut(), 0)?;
        if header != [MAGIC, salt.to_le_bytes()] {
            return Err(damage(path, "is not the one that the label names"));
        }
        Ok(file)
    }

    /// Writes blocks at the end of those that count, durably. Only one thread may do so at a time.
    pub fn append(&self, offset: u64, blocks: &mut Blocks) -> io::Result<()> {
        let mut start = 0;
        while let block @ [_, ..] = &mut blocks.bytes[start..] {
            let header = Header::of(block);
            let checksum = self.checksum(offset + start as u64, header, block);
            block[4..BLOCK_HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
            start += header.block_bytes();
        }
        let write = || {
            let mut file = self.file.try_clone()?;
            file.seek(SeekFrom::Start(offset))?;
            let mut file = BackgroundFile::new(file);
            file.write_all(&blocks.bytes).and_then(|()| file.sync())
        };
        // A full disk must get no fuller.
        write().inspect_err(|_| _ = self.file.set_len(offset))
    }

    /// The rows of the block at the start of `within`, which ends where the file's blocks do.
    pub fn block<'a>(&self, within: Range<u64>, buffers: &'a mut Buffers) -> io::Result<&'a [u8]> {
        Ok(self.read_block(within, BLOCK_BYTES as u64, buffers)?.0)
    }

    /// As [`RowFile::block`], for a pass over the file. It also says where the next block begins.
    pub fn next_block<'a>(
        &self,
        within: Range<u64>,
        buffers: &'a mut Buffers,
    ) -> io::Result<(&'a [u8], u64)> {
        self.read_block(within, STRIDE_BYTES, buffers)
    }

    fn read_block<'a>(
        &self,
        Range { start, end }: Range<u64>,
        stride_bytes: u64,
        buffers: &'a mut Buffers,
    ) -> io::Result<(&'a [u8], u64)> {
        let fails = || damage(&self.path, &format!("fails its checksum at byte {start}"));
        let mut reach = |bytes: usize| {
            let held = buffers.offset..buffers.offset + buffers.read.len() as u64;
            let needed_end = start + bytes as u64;
            if needed_end > end {
                return Err(fails());
            }
            if buffers.salt != self.salt || start < held.start || needed_end > held.end {
                let bytes = ((start + stride_bytes).clamp(needed_end, end) - start) as usize;
                buffers.read.resize(bytes, 0);
                self.read_at(&mut buffers.read, start).inspect_err(|_| buffers.read.clear())?;
                (buffers.salt, buffers.offset) = (self.salt, start);
            }
            Ok(Header::of(&buffers.read[(start - buffers.offset) as usize..]))
        };
        let header = reach(BLOCK_HEADER_BYTES)?;
        reach(header.block_bytes())?;
        let block = &buffers.read[(start - buffers.offset) as usize..];
        if self.checksum(start, header, block) != header.checksum
            && !planted!("a-damaged-row-file-is-trusted")
        {
            return Err(fails());
        }
        let mut rows = &block[header.body()];
        if header.length & COMPRESSED != 0 {
            buffers.unpacked =
                lz4_flex::block::decompress_size_prepended(rows).map_err(|_| fails())?;
            rows = &buffers.unpacked;
        }
        Ok((rows, start + header.block_bytes() as u64))
    }

    fn checksum(&self, offset: u64, header: Header, block: &[u8]) -> u32 {
        let seed = self.salt ^ (offset << 32 | u64::from(header.length));
        xxh3_64_with_seed(&block[header.body()], seed) as u32
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => damage(&self.path, "is cut short"),
            _ => error,
        })
    }
}

fn damage(path: &Path, problem: &str) -> io::Error {
    let name = path.file_name().unwrap_or_default().display();
    io::Error::new(ErrorKind::InvalidData, format!("the row file {name} {problem}"))
}
