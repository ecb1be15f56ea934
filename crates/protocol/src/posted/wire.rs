//! Pieces and seals as the order log holds them, and the checks of what comes over the mesh.

use ledgerline_api::erased::StreamId;

use super::{LineResults, Piece, Pieces, Post, PostOutcome, Request, RequestKey, Retention, Seal};
use crate::codec::{Malformed, Put, Reader};
use crate::source::Record;

impl RequestKey {
    /// Appends its encoding to `out`.
    pub fn write(self, out: &mut Vec<u8>) {
        self.0.into_iter().for_each(|half| out.put_fixed(half));
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<RequestKey, Malformed> {
        Ok(RequestKey([reader.fixed()?, reader.fixed()?]))
    }
}

/// Reads a first line and a count of lines.
pub fn read_lines(reader: &mut Reader) -> Result<(u16, u16), Malformed> {
    let (first_line, count): (u16, u16) = (reader.number()?, reader.number()?);
    check_lines(first_line, count).map(|()| (first_line, count))
}

fn check_lines(first_line: u16, count: u16) -> Result<(), Malformed> {
    if count == 0 || usize::from(first_line) + usize::from(count) > Request::MAX_LINES {
        return Err(Malformed("a request has no lines, or too many"));
    }
    Ok(())
}

impl Piece {
    /// About the most bytes that a piece adds to a batch, beside its events.
    pub const BYTES: usize = 52;

    /// All of a request's lines.
    pub fn whole(request: &Request) -> Piece {
        let Request { key, is_keyed, fingerprint, stream, sent_ms, lines, .. } = *request;
        Piece { key, is_keyed, fingerprint, stream, sent_ms, first_line: 0, count: lines }
    }

    fn write(&self, out: &mut Vec<u8>) {
        self.key.write(out);
        out.extend_from_slice(&self.fingerprint.to_le_bytes());
        out.put_number(self.stream.0.into());
        out.put_number(self.first_line.into());
        out.put_number(self.count.into());
        out.extend([u8::from(self.is_keyed), u8::from(self.sent_ms.is_some())]);
        self.sent_ms.into_iter().for_each(|sent_ms| out.put_number(sent_ms));
    }

    fn read(reader: &mut Reader) -> Result<Piece, Malformed> {
        let (key, fingerprint) = (RequestKey::read(reader)?, reader.fixed_wide()?);
        let (stream, (first_line, count)) = (StreamId(reader.number()?), read_lines(reader)?);
        let is_keyed = reader.flag()?;
        let sent_ms = reader.flag()?.then(|| reader.number()).transpose()?;
        Ok(Piece { key, is_keyed, fingerprint, stream, sent_ms, first_line, count })
    }
}

impl Pieces {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.retention.window_ms.into());
        out.put_number(self.retention.grace_ms.into());
        out.put_list(&self.pieces, |out, piece| piece.write(out));
        out.put_list(&self.seals, |out, seal| seal.write(out));
        out.put_number(self.retention.most_traces.into());
        if !self.cohorts.is_empty() {
            out.put_list(&self.cohorts, |out, &(key, cohort)| {
                key.write(out);
                out.put_number(cohort.into());
            });
        }
    }

    /// Decodes one from all that is left in `reader`. Older builds wrote less at the end.
    pub fn read(reader: &mut Reader) -> Result<Pieces, Malformed> {
        let (window_ms, grace_ms) = (reader.number()?, reader.number()?);
        let pieces = reader.list(Piece::read)?;
        let seals = if reader.is_empty() { Vec::new() } else { reader.list(Seal::read)? };
        let most_traces = if reader.is_empty() { 0 } else { reader.number()? };
        let read_cohort = |reader: &mut Reader| Ok((RequestKey::read(reader)?, reader.number()?));
        let cohorts = if reader.is_empty() { Vec::new() } else { reader.list(read_cohort)? };
        let retention = Retention { window_ms, grace_ms, most_traces };
        Ok(Pieces { retention, pieces, seals, cohorts })
    }
}

impl Seal {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ticket.to_bytes());
        self.key.write(out);
        out.push(self.sent_ms.is_some().into());
        self.sent_ms.into_iter().for_each(|sent_ms| out.put_number(sent_ms));
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Seal, Malformed> {
        let (ticket, key) = (reader.ticket()?, RequestKey::read(reader)?);
        Ok(Seal { ticket, key, sent_ms: reader.flag()?.then(|| reader.number()).transpose()? })
    }
}

impl Request {
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        check_lines(0, self.lines)
    }
}

impl Post {
    /// Checks every record, as whatever enters the order log is replayed.
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        self.request.check()?;
        let mut rest = Reader(&self.records);
        (0..self.request.lines).try_for_each(|_| Record::read(&mut rest).map(drop))?;
        rest.is_empty().then_some(()).ok_or(Malformed("a request holds more events than it says"))
    }
}

impl PostOutcome {
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let PostOutcome::Ran { first_line, count, results } = self else { return Ok(()) };
        if let LineResults::Stored { first, .. } = results {
            crate::message::check_count(*first)?;
        }
        check_lines(*first_line, *count)
    }
}
