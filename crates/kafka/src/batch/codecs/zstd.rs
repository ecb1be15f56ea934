//! Zstandard: any number of frames, with windows of up to 128 MiB, which is Java's limit too.

use ::zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode as Code;
use ::zstd::zstd_safe::{DCtx, InBuffer, OutBuffer, ResetDirective, get_frame_content_size};

use super::{Flaw, GARBLED, Input, TRUNCATED};

/// Java hands the library its input in pieces of this size: a block and its header.
const PIECE_BYTES: usize = (128 << 10) + 3;
/// The frames of Zstandard's versions before 1.0, some of which Java's library still reads.
const EARLY_MAGICS: std::ops::RangeInclusive<u32> = 0xfd2f_b51e..=0xfd2f_b527;
/// A flag of a frame's header.
const HAS_NO_WINDOW: u8 = 0x20;
/// 128 KiB, as a frame's header writes it.
const WINDOW_OF_A_BLOCK: u8 = 7 << 3;

#[derive(Default)]
pub(super) struct Zstd {
    context: DCtx<'static>,
    piece_end: usize,
    /// Whether the library has given all that it can without more input.
    is_drained: bool,
    is_between_frames: bool,
    /// Once a frame has ended in the last piece, Java takes a truncated frame after it for the end.
    may_end: bool,
}

impl Zstd {
    pub fn begin(&mut self) -> Result<(), Flaw> {
        (self.piece_end, self.is_drained, self.is_between_frames) = (0, true, true);
        self.may_end = true;
        self.context.reset(ResetDirective::SessionOnly).map(drop).map_err(flaw)
    }

    /// Reads until `out` is full, or a frame with some content ends.
    pub fn read(&mut self, input: &mut Input, out: &mut [u8]) -> Result<Option<usize>, Flaw> {
        let mut out = OutBuffer::around(out);
        while out.pos() < out.capacity() {
            if self.is_drained && input.progress.at == self.piece_end {
                match input.rest().len() {
                    0 if out.pos() > 0 => break,
                    0 if self.may_end => return Ok(None),
                    0 => return Err(TRUNCATED),
                    rest_bytes => self.piece_end += rest_bytes.min(PIECE_BYTES),
                }
                self.may_end = false;
            }
            if self.is_between_frames {
                input.progress.is_unusual |= input.progress.at > 0;
                let magic = input.rest().first_chunk().map(|magic| u32::from_le_bytes(*magic));
                if magic.is_some_and(|magic| EARLY_MAGICS.contains(&magic)) {
                    return Err(Flaw::Beyond("it is in a format of Zstandard from before 1.0"));
                }
            }
            let piece = &input.bytes[input.progress.at..self.piece_end];
            let (used_bytes, wanted_bytes) = match self.decompress(piece, &mut out) {
                Err(GARBLED) if self.is_between_frames => {
                    input.progress.is_unusual = true;
                    self.decompress_small_frame(piece, &mut out)?
                }
                outcome => outcome?,
            };
            input.progress.at += used_bytes;
            self.is_between_frames = wanted_bytes == 0;
            self.may_end |= self.is_between_frames;
            self.is_drained = self.is_between_frames || out.pos() < out.capacity();
            if self.is_between_frames && out.pos() > 0 {
                break;
            }
        }
        Ok(Some(out.pos()))
    }

    /// Returns how much of `piece` was used, and how much more input the frame wants.
    fn decompress(
        &mut self,
        piece: &[u8],
        out: &mut OutBuffer<[u8]>,
    ) -> Result<(usize, usize), Flaw> {
        let mut piece = InBuffer::around(piece);
        let wanted_bytes = self.context.decompress_stream(out, &mut piece).map_err(flaw)?;
        Ok((piece.pos(), wanted_bytes))
    }

    /// Java's version of the library lets a stored block be larger than the window, if its frame
    /// fits into one read. Ours does not, so such a frame is tried again with a wider window.
    #[cold]
    fn decompress_small_frame(
        &mut self,
        piece: &[u8],
        out: &mut OutBuffer<[u8]>,
    ) -> Result<(usize, usize), Flaw> {
        let mut piece = piece.to_vec();
        let size_bytes = get_frame_content_size(&piece).ok().flatten().ok_or(GARBLED)?;
        let [_, _, _, _, flags, window, ..] = &mut piece[..] else { return Err(GARBLED) };
        if *flags & HAS_NO_WINDOW != 0 || size_bytes > out.capacity() as u64 {
            return Err(GARBLED);
        }
        *window = WINDOW_OF_A_BLOCK.max(*window);
        self.context.reset(ResetDirective::SessionOnly).map_err(flaw)?;
        self.decompress(&piece, out)
            .ok()
            .filter(|(_, wanted_bytes)| *wanted_bytes == 0)
            .ok_or(GARBLED)
    }
}

fn flaw(error: usize) -> Flaw {
    let is = |code: Code| error.wrapping_neg() == code as usize;
    if is(Code::ZSTD_error_memory_allocation) {
        Flaw::Beyond("there is too little memory to decompress it")
    } else if is(Code::ZSTD_error_frameParameter_windowTooLarge) {
        Flaw::Beyond("its Zstandard window is larger than 128 MiB")
    } else {
        GARBLED
    }
}
