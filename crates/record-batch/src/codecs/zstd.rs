//! Zstandard: any number of frames, with windows of up to 128 MiB, which is Java's limit too.

use ::zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode as Code;
use ::zstd::zstd_safe::{DCtx, InBuffer, OutBuffer, ResetDirective};

use super::zstd_leniency::mending;
use super::{Flaw, GARBLED, Input, TRUNCATED};

/// Java hands the library its input in pieces of this size: a block and its header.
const PIECE_BYTES: usize = (128 << 10) + 3;
/// The frames of Zstandard's versions before 1.0, some of which some builds of Java's library read.
const EARLY_MAGICS: std::ops::RangeInclusive<u32> = 0xfd2f_b51e..=0xfd2f_b527;

#[derive(Default)]
pub(super) struct Zstd {
    context: DCtx<'static>,
    /// A copy of the input, once a frame has had to be mended.
    mended: Vec<u8>,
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
        (self.may_end, self.mended) = (true, Vec::new());
        self.context.reset(ResetDirective::SessionOnly).map(drop).map_err(flaw)
    }

    pub fn memory_bytes(&self) -> usize {
        self.context.sizeof()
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
                self.begin_frame(input, out.capacity())?;
            }
            let bytes = if self.mended.is_empty() { input.bytes } else { &self.mended };
            let mut piece = InBuffer::around(&bytes[input.progress.at..self.piece_end]);
            let wanted_bytes =
                self.context.decompress_stream(&mut out, &mut piece).map_err(flaw)?;
            input.progress.at += piece.pos();
            self.is_between_frames = wanted_bytes == 0;
            self.may_end |= self.is_between_frames;
            self.is_drained = self.is_between_frames || out.pos() < out.capacity();
            if self.is_between_frames && out.pos() > 0 {
                break;
            }
        }
        Ok(Some(out.pos()))
    }

    fn begin_frame(&mut self, input: &mut Input, room_bytes: usize) -> Result<(), Flaw> {
        let start = input.progress.at;
        let magic = input.rest().first_chunk().map(|magic| u32::from_le_bytes(*magic));
        if magic.is_some_and(|magic| EARLY_MAGICS.contains(&magic)) {
            return Err(Flaw::Beyond("it is in a format of Zstandard from before 1.0"));
        }
        let mending = mending(input.rest(), self.piece_end - start, room_bytes);
        input.progress.is_unusual |= start > 0 || mending.is_some();
        let Some(mending) = mending else { return Ok(()) };
        if self.mended.is_empty() {
            self.mended = input.bytes.to_vec();
        }
        mending.apply(&mut self.mended[start..]);
        input.progress.at += mending.skipped_bytes;
        self.piece_end = self.piece_end.max(input.progress.at);
        Ok(())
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
