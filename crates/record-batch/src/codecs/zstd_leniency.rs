//! Frames that break Zstandard's rules, and that Java's version of the library (1.5) still reads.
//!
//! Brokers accept them, and our version (1.6) does not. So they are mended before it sees them.
//! Both versions read a small frame in a single pass, and any other as a stream, by other rules.

use std::io::{self, Read};

use ::zstd::zstd_safe::get_frame_content_size;

const MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const FLAGS_AT: usize = 4;
const HAS_CHECKSUM: u8 = 4;
const HAS_NO_WINDOW: u8 = 0x20;
const BLOCK_HEADER_BYTES: usize = 3;
const BLOCK_TYPE: u8 = 0b110;
const STORED: u8 = 0b000;
const REPEATED: u8 = 0b010;
const COMPRESSED: u8 = 0b100;
/// No block is larger than 2 to this power.
const BLOCK_LOG: u32 = 17;

/// Bytes to write at an offset of the frame, and how many bytes to skip at its start.
#[derive(Default)]
pub(super) struct Mending {
    patches: Vec<(usize, Vec<u8>)>,
    pub skipped_bytes: usize,
}

impl Mending {
    pub fn apply(&self, frame: &mut [u8]) {
        for (at, patch) in &self.patches {
            frame[*at..][..patch.len()].copy_from_slice(patch);
        }
    }

    fn applied_to(&self, frame: &[u8]) -> Vec<u8> {
        let mut frame = frame.to_vec();
        self.apply(&mut frame);
        frame
    }
}

/// What the frame at the start of `bytes` needs. The library will get its first `piece_bytes` at
/// once, and `room_bytes` to decompress them into.
pub(super) fn mending(bytes: &[u8], piece_bytes: usize, room_bytes: usize) -> Option<Mending> {
    let (flags, window) = (*bytes.strip_prefix(&MAGIC)?.first()?, *bytes.get(FLAGS_AT + 1)?);
    let window = (flags & HAS_NO_WINDOW == 0).then_some(window);
    let content_bytes = get_frame_content_size(bytes).ok()?;
    let dictionary_bytes = [0, 1, 2, 4][usize::from(flags & 3)];
    let size_bytes = [usize::from(window.is_none()), 2, 4, 8][usize::from(flags >> 6)];
    let dictionary_at = FLAGS_AT + 1 + usize::from(window.is_some());
    let header_bytes = dictionary_at + dictionary_bytes + size_bytes;

    let (mut mending, mut at) = (Mending::default(), header_bytes);
    let (mut largest_stored_bytes, mut largest_compressed_bytes) = (0, 0);
    let mut ends_empty = None;
    while let (None, Some(&[first, second, third])) =
        (ends_empty, bytes.get(at..).and_then(<[u8]>::first_chunk))
    {
        let (kind, size_bytes) =
            (first & BLOCK_TYPE, u32::from_le_bytes([first, second, third, 0]) as usize >> 3);
        if kind == COMPRESSED && size_bytes == 0 {
            mending.patches.push((at, vec![first & !BLOCK_TYPE | STORED]));
        }
        let largest = if kind == COMPRESSED {
            &mut largest_compressed_bytes
        } else {
            &mut largest_stored_bytes
        };
        *largest = size_bytes.max(*largest);
        let stored_bytes = if kind == REPEATED { 1 } else { size_bytes };
        at += BLOCK_HEADER_BYTES + stored_bytes;
        ends_empty = (first & 1 == 1).then_some(stored_bytes == 0);
    }

    let is_whole = ends_empty.is_some() && at + usize::from(flags & HAS_CHECKSUM) <= piece_bytes;
    if is_whole && content_bytes.is_some_and(|bytes| bytes <= room_bytes as u64) {
        // In a single pass, only compressed blocks must fit into the window.
        let window_bytes = window_bytes(window?);
        let is_too_small = largest_stored_bytes as u64 > window_bytes
            && largest_compressed_bytes as u64 <= window_bytes;
        let patches = vec![(FLAGS_AT + 1, vec![window_of(BLOCK_LOG).max(window?)])];
        return is_too_small.then_some(Mending { patches, skipped_bytes: 0 });
    }
    // In a stream, an empty block may be of any type, and as the last it ends the frame before the
    // size of its content is checked. So such a frame gets a header that states no size.
    let has_dictionary =
        bytes.get(dictionary_at..dictionary_at + dictionary_bytes)?.iter().any(|byte| *byte != 0);
    if let (Some(true), Some(content_bytes), false) = (ends_empty, content_bytes, has_dictionary)
        && !overflows(
            &mending.applied_to(&bytes[..at])[..at - BLOCK_HEADER_BYTES],
            content_bytes,
            window,
        )
    {
        let fitting = window_of(content_bytes.saturating_sub(1).max(1).ilog2() + 1);
        let header = [&MAGIC[..], &[flags & HAS_CHECKSUM, window.unwrap_or(fitting)]].concat();
        mending.skipped_bytes = header_bytes - header.len();
        mending.patches.push((mending.skipped_bytes, header));
    }
    (!mending.patches.is_empty()).then_some(mending)
}

/// A stream's buffer is no larger than its content claims to be, so a small frame that holds more
/// fails in both versions, and needs its stated size in order to fail at the same place.
fn overflows(blocks: &[u8], content_bytes: u64, window: Option<u8>) -> bool {
    let ring_bytes = window.map(|window| window_bytes(window) + (2 << BLOCK_LOG));
    let decompress = || {
        let decoder = ::zstd::Decoder::with_buffer(blocks)?;
        io::copy(&mut decoder.take(content_bytes.saturating_add(1)), &mut io::sink())
    };
    ring_bytes.is_none_or(|ring_bytes| content_bytes <= ring_bytes)
        && decompress().is_err_and(|error| error.kind() != io::ErrorKind::UnexpectedEof)
}

/// A header writes a window as a power of 2 from 1 KiB up, and some eighths more.
fn window_bytes(window: u8) -> u64 {
    (1 << (7 + (window >> 3))) * u64::from(8 + (window & 7))
}

fn window_of(log: u32) -> u8 {
    (log.clamp(10, 41) as u8 - 10) << 3
}
