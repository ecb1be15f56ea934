//! Requests, replies and pieces as bytes.

use bytes::Bytes;
use ledgerline_api::erased::StreamId;

use super::{
    Inquiry, LineResults, Piece, Pieces, Post, PostOutcome, PostReply, Request, RequestKey,
    Retention, Seal,
};
use crate::Epoch;
use crate::codec::{Malformed, Put, Reader};
use crate::source::Record;

const TEXT: u8 = 0;
const STORED: u8 = 1;
const KEY_REUSED: u8 = 2;
const EXPIRED: u8 = 3;
const BUSY: u8 = 4;
const WANTED: u8 = 5;
const STALE: u8 = 6;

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
    if count == 0 || usize::from(first_line) + usize::from(count) > Request::MAX_LINES {
        return Err(Malformed("a request has no lines, or too many"));
    }
    Ok((first_line, count))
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
    }

    /// Decodes one from all that is left in `reader`. Older builds wrote less at the end.
    pub fn read(reader: &mut Reader) -> Result<Pieces, Malformed> {
        let (window_ms, grace_ms) = (reader.number()?, reader.number()?);
        let pieces = reader.list(Piece::read)?;
        let seals = if reader.is_empty() { Vec::new() } else { reader.list(Seal::read)? };
        let most_traces = if reader.is_empty() { 0 } else { reader.number()? };
        Ok(Pieces { retention: Retention { window_ms, grace_ms, most_traces }, pieces, seals })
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
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ticket.to_bytes());
        out.put_number(self.after.0);
        Piece::whole(self).write(out);
    }

    fn read(reader: &mut Reader) -> Result<Request, Malformed> {
        let (ticket, after) = (reader.ticket()?, Epoch(reader.number()?));
        let Piece { key, is_keyed, fingerprint, stream, sent_ms, count, .. } = Piece::read(reader)?;
        Ok(Request { ticket, key, is_keyed, fingerprint, stream, lines: count, sent_ms, after })
    }
}

impl Post {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.request.write(out);
        out.put_bytes(&self.records);
    }

    /// Checks every record, as whatever enters the order log is replayed. The events are copied,
    /// so that a request that waits keeps no more memory alive than it is charged for.
    pub fn read(reader: &mut Reader) -> Result<Post, Malformed> {
        let (request, records) = (Request::read(reader)?, reader.bytes()?);
        let mut rest = Reader(records);
        (0..request.lines).try_for_each(|_| Record::read(&mut rest).map(drop))?;
        if !rest.is_empty() {
            return Err(Malformed("a request holds more events than it says"));
        }
        Ok(Post { request, records: Bytes::copy_from_slice(records) })
    }
}

impl Inquiry {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        self.request.write(out);
        out.put_number(self.answered_lines.into());
        out.push(self.was_sent.into());
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Inquiry, Malformed> {
        let request = Request::read(reader)?;
        Ok(Inquiry { request, answered_lines: reader.number()?, was_sent: reader.flag()? })
    }
}

impl PostReply {
    /// Appends its encoding to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_fixed(self.number);
        match &self.outcome {
            PostOutcome::Ran { first_line, count, results } => {
                out.push(if matches!(results, LineResults::Text(_)) { TEXT } else { STORED });
                out.put_number((*first_line).into());
                out.put_number((*count).into());
                match results {
                    LineResults::Text(text) => {
                        out.put_bytes(text);
                        crate::spilled::check(text);
                    }
                    LineResults::Stored { partition, first } => {
                        out.put_partition(*partition);
                        out.put_number(*first);
                    }
                }
            }
            PostOutcome::KeyReused => out.push(KEY_REUSED),
            PostOutcome::Expired => out.push(EXPIRED),
            PostOutcome::Stale => out.push(STALE),
            PostOutcome::Busy => out.push(BUSY),
            PostOutcome::Wanted => out.push(WANTED),
        }
    }

    /// `reader` reads a part of `message`.
    pub fn read(reader: &mut Reader, message: &Bytes) -> Result<PostReply, Malformed> {
        let number = reader.fixed()?;
        let outcome = match reader.byte()? {
            kind @ (TEXT | STORED) => {
                let (first_line, count) = read_lines(reader)?;
                let results = match kind {
                    TEXT => LineResults::Text(message.slice_ref(reader.bytes()?)),
                    _ => LineResults::Stored {
                        partition: reader.partition()?,
                        first: reader.number::<i64>()?.cast_unsigned(),
                    },
                };
                PostOutcome::Ran { first_line, count, results }
            }
            KEY_REUSED => PostOutcome::KeyReused,
            EXPIRED => PostOutcome::Expired,
            STALE => PostOutcome::Stale,
            BUSY => PostOutcome::Busy,
            WANTED => PostOutcome::Wanted,
            _ => return Err(Malformed("a reply is of an unknown kind")),
        };
        Ok(PostReply { number, outcome })
    }
}
