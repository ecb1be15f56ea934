//! Gzip: one or more members. What follows the last is ignored, unless it has a valid header.

use flate2::{Crc, Decompress, FlushDecompress, Status};

use super::{Flaw, GARBLED, Input, TRUNCATED};

/// Java hands the inflater its input in pieces of this size.
const PIECE_BYTES: usize = 8 << 10;
/// Within a piece, Java looks for another member only if more than this follows the last.
const IGNORED_TAIL_BYTES: usize = 18;

const HAS_CHECKSUM: u8 = 2;
const HAS_EXTRA: u8 = 4;
const HAS_NAME: u8 = 8;
const HAS_COMMENT: u8 = 16;

pub(super) struct Gzip {
    inflater: Decompress,
    checksum: Crc,
    piece_end: usize,
    member_has_ended: bool,
    has_ended: bool,
}

impl Default for Gzip {
    fn default() -> Gzip {
        let (inflater, checksum) = (Decompress::new(false), Crc::new());
        Gzip { inflater, checksum, piece_end: 0, member_has_ended: false, has_ended: false }
    }
}

impl Gzip {
    pub fn begin(&mut self, input: &mut Input) -> Result<(), Flaw> {
        (self.piece_end, self.has_ended) = (0, false);
        self.begin_member(input)
    }

    pub fn read(&mut self, input: &mut Input, out: &mut [u8]) -> Result<Option<usize>, Flaw> {
        while !self.has_ended {
            if self.member_has_ended {
                self.end_member(input)?;
                continue;
            }
            let before = (self.inflater.total_in(), self.inflater.total_out());
            let piece = &input.bytes[input.progress.at..self.piece_end];
            let status = self.inflater.decompress(piece, out, FlushDecompress::Sync);
            self.member_has_ended = status.map_err(|_| GARBLED)? == Status::StreamEnd;
            input.progress.at += (self.inflater.total_in() - before.0) as usize;
            let count = (self.inflater.total_out() - before.1) as usize;
            if count > 0 {
                self.checksum.update(&out[..count]);
                return Ok(Some(count));
            } else if !self.member_has_ended {
                if self.piece_end == input.bytes.len() {
                    return Err(TRUNCATED);
                }
                self.piece_end = input.bytes.len().min(self.piece_end + PIECE_BYTES);
            }
        }
        Ok(None)
    }

    fn begin_member(&mut self, input: &mut Input) -> Result<(), Flaw> {
        let start = input.progress.at;
        let [0x1f, 0x8b, 8, flags, ..] = input.array::<10>()? else { return Err(GARBLED) };
        if flags & HAS_EXTRA != 0 {
            let size_bytes = u16::from_le_bytes(input.array()?);
            input.take(size_bytes.into())?;
        }
        for text in [HAS_NAME, HAS_COMMENT] {
            while flags & text != 0 && input.array()? != [0] {}
        }
        if flags & HAS_CHECKSUM != 0 {
            self.checksum.reset();
            self.checksum.update(&input.bytes[start..input.progress.at]);
            if u16::from_le_bytes(input.array()?) != self.checksum.sum() as u16 {
                return Err(GARBLED);
            }
        }
        input.progress.is_unusual |= start > 0 || flags != 0;
        self.checksum.reset();
        self.inflater.reset(false);
        (self.piece_end, self.member_has_ended) = (self.piece_end.max(input.progress.at), false);
        Ok(())
    }

    fn end_member(&mut self, input: &mut Input) -> Result<(), Flaw> {
        let trailer = [input.array()?, input.array()?].map(u32::from_le_bytes);
        if trailer != [self.checksum.sum(), self.inflater.total_out() as u32] {
            return Err(GARBLED);
        }
        let tail_bytes = input.rest().len();
        input.progress.is_unusual |= tail_bytes > 0;
        let may_go_on = self.piece_end < input.bytes.len() || tail_bytes > IGNORED_TAIL_BYTES;
        self.has_ended = !may_go_on || self.begin_member(input).is_err();
        Ok(())
    }
}
