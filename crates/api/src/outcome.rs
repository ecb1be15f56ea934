//! What an event came to, and the frame in which that travels to its sequencer.
//!
//! ```text
//! flags | if it has an id: u16 length, id | if rejected: u16 length, reason | if it emitted: u32 length, records | body
//! ```
//!
//! Rows may hold frames, so a later release only adds flags. Lengths are little-endian.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

use crate::Rejection;
use crate::erased::MAX_RESULT_BYTES;

const MAX_TEXT_BYTES: usize = 1024;
const APPLIED: &[u8] = br#""status":"applied""#;
/// The names of a result's own members.
pub(crate) type Reserved = &'static [&'static [u8]];
pub(crate) const RESERVED_NAMES: Reserved = RESERVED_WITH_REPEATS.split_at(5).0;
/// The same, in a stream that runs each id once.
pub(crate) const RESERVED_WITH_REPEATS: Reserved =
    &[b"offset", b"epoch", b"position", b"id", b"status", b"repeat", b"body_differs"];

pub(crate) const IS_REJECTED: u8 = 1;
const IS_REPEAT: u8 = 2;
const HAS_EMITTED: u8 = 4;
const HAS_ID: u8 = 8;
/// The application has given one of the [`FAULTS`] as its own reason, for an event whose writes stand.
const HAS_RUN: u8 = 16;

/// The reasons that say that an event could not be run, and not that its rules refused it.
const FAULTS: [&str; 8] = [
    Rejection::MALFORMED,
    Rejection::TOO_LARGE,
    Rejection::TOO_MANY_KEYS,
    Rejection::TOO_MANY_LOOK_UPS,
    Rejection::UNDECLARED_ACCESS,
    Rejection::ENCODING_FAILED,
    Rejection::PANICKED,
    "poison",
];

/// Whether an event took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status<'a> {
    /// It did.
    Applied,
    /// The application or the engine rejected it.
    Rejected {
        /// The result's `reason`, of at most 1,024 bytes.
        reason: &'a str,
    },
}

/// The application's part of a result. The engine adds the offset, epoch, position and id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome<'a> {
    /// Whether the event took effect.
    pub status: Status<'a>,
    /// Whether this is the outcome of an earlier event with the same id.
    pub is_repeat: bool,
    /// The result's other members as JSON without braces, such as `"balance":8`. It may be empty.
    pub body: &'a [u8],
    /// The records that the event emitted.
    pub emitted: &'a [u8],
}

/// An [`Outcome`] as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeFrame<'a>(pub &'a [u8]);

impl<'a> OutcomeFrame<'a> {
    /// The outcome, or `None` if the frame is cut short or has a flag of a later release.
    #[inline]
    pub fn read(self) -> Option<Outcome<'a>> {
        let (&flags, mut body) = self.0.split_first()?;
        let (mut status, mut emitted) = (Status::Applied, &[][..]);
        if flags & HAS_ID != 0 {
            body = &body[size_of::<u16>() + self.id()?.len()..];
        }
        if flags & IS_REJECTED != 0 {
            let (length, rest) = body.split_first_chunk()?;
            let reason;
            (reason, body) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
            status = Status::Rejected { reason: crate::short::text(reason)? };
        }
        if flags & HAS_EMITTED != 0 {
            let (length, rest) = body.split_first_chunk()?;
            (emitted, body) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        }
        let outcome = Outcome { status, is_repeat: flags & IS_REPEAT != 0, body, emitted };
        (flags & !(IS_REJECTED | IS_REPEAT | HAS_EMITTED | HAS_ID | HAS_RUN) == 0)
            .then_some(outcome)
    }

    /// Whether its event could not be run, and so has written nothing.
    pub fn is_fault(self) -> bool {
        let status = self.read().map(|outcome| outcome.status);
        matches!(status, Some(Status::Rejected { reason }) if FAULTS.contains(&reason))
            && self.0[0] & HAS_RUN == 0
    }

    /// The result's id, if the event could not be parsed, and has turned out to be that id's retry.
    #[inline]
    pub fn id(self) -> Option<&'a [u8]> {
        let (_, rest) = self.0.split_first().filter(|(flags, _)| *flags & HAS_ID != 0)?;
        let (length, rest) = rest.split_first_chunk()?;
        rest.get(..u16::from_le_bytes(*length).into())
    }
}

/// Notes in the finished frame of a rejection that its event's writes stand, if its reason would say otherwise.
#[cold]
pub(crate) fn note_kept_writes(frame: &mut [u8]) {
    if OutcomeFrame(frame).is_fault() {
        frame[0] |= HAS_RUN;
    }
}

/// Gives a frame its [id](OutcomeFrame::id).
pub(crate) fn add_id(id: &str, frame: &mut Vec<u8>) {
    let length = u16::try_from(id.len()).expect("an id fits a key");
    frame[0] |= HAS_ID;
    frame.splice(1..1, length.to_le_bytes().into_iter().chain(id.bytes()));
}

impl<'a> Outcome<'a> {
    /// That of a rejected event.
    pub const fn rejected(reason: &'a str, body: &'a [u8]) -> Outcome<'a> {
        Outcome { status: Status::Rejected { reason }, is_repeat: false, body, emitted: &[] }
    }

    /// Appends its frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        let flags = out.len();
        out.push(if self.is_repeat { IS_REPEAT } else { 0 });
        if let Status::Rejected { reason } = self.status {
            let reason = shortened(reason);
            out[flags] |= IS_REJECTED;
            out.extend_from_slice(&(reason.len() as u16).to_le_bytes());
            out.extend_from_slice(reason.as_bytes());
        }
        if !self.emitted.is_empty() {
            let length = u32::try_from(self.emitted.len()).expect("an event emits under 4 GiB");
            out[flags] |= HAS_EMITTED;
            out.extend_from_slice(&length.to_le_bytes());
            out.extend_from_slice(self.emitted);
        }
        out.extend_from_slice(self.body);
    }

    /// Its frame.
    pub fn to_frame(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        self.write(&mut frame);
        frame
    }

    /// Appends its members of a JSON result. Receipts hash these bytes, so they never change.
    #[inline]
    pub fn write_members(&self, json: &mut Vec<u8>) {
        match self.status {
            Status::Applied => json.extend_from_slice(APPLIED),
            Status::Rejected { reason } => {
                json.extend_from_slice(br#""status":"rejected","reason":"#);
                append_text(reason, json);
            }
        }
        if self.is_repeat {
            json.extend_from_slice(br#","repeat":true"#);
        }
        if !self.body.is_empty() {
            json.push(b',');
            json.extend_from_slice(self.body);
        }
    }

    /// Its members of a JSON result, as text.
    pub fn members(&self) -> String {
        let mut json = Vec::new();
        self.write_members(&mut json);
        String::from_utf8_lossy(&json).into()
    }
}

/// Replaces `frame` with that of an applied event.
pub(crate) fn write_applied(
    output: &impl Serialize,
    reserved: Reserved,
    frame: &mut Vec<u8>,
) -> Result<(), Rejection> {
    frame.clear();
    let mut is_plain = true;
    let watch = Watch { is_plain: &mut is_plain, is_within_text: false };
    (output.serialize(&mut Serializer::with_formatter(&mut *frame, watch)))
        .map_err(|error| Rejection::encoding_failed(format!("the output is not JSON: {error}")))?;
    // A `RawValue` keeps its white space, and results are told apart by their lines. JSON has no
    // line break within a string, so this changes no value.
    if !is_plain {
        for byte in &mut *frame {
            *byte = if matches!(*byte, b'\n' | b'\r') { b' ' } else { *byte };
        }
    }
    turn_into_applied(frame, if is_plain { &[] } else { reserved })
}

/// Turns an output, as one line of JSON, into the frame of an applied event.
#[inline]
pub(crate) fn turn_into_applied(frame: &mut Vec<u8>, reserved: Reserved) -> Result<(), Rejection> {
    open_object(frame, reserved);
    // The flags take the place of the opening brace, so that the body is not moved.
    frame[0] = 0;
    let bytes = APPLIED.len() + frame.len();
    if bytes > MAX_RESULT_BYTES {
        return Err(Rejection::too_large("the result", bytes as u64, MAX_RESULT_BYTES));
    }
    Ok(())
}

/// Writes compact JSON, and notes whether it is sure to have no line break and no reserved name. Names
/// are mostly constants, so this costs far less than searching the text.
struct Watch<'a> {
    is_plain: &'a mut bool,
    is_within_text: bool,
}

impl Formatter for Watch<'_> {
    #[inline]
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        out: &mut W,
        text: &str,
    ) -> io::Result<()> {
        let is_pieced = std::mem::replace(&mut self.is_within_text, true);
        *self.is_plain &=
            !is_pieced && RESERVED_WITH_REPEATS.iter().all(|&it| it != text.as_bytes());
        out.write_all(text.as_bytes())
    }

    #[inline]
    fn end_string<W: Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
        self.is_within_text = false;
        out.write_all(b"\"")
    }

    fn write_raw_fragment<W: Write + ?Sized>(&mut self, out: &mut W, json: &str) -> io::Result<()> {
        *self.is_plain = false;
        out.write_all(json.as_bytes())
    }
}

/// Turns a JSON value into an opening brace and the members that stand for it in a result.
fn open_object(json: &mut Vec<u8>, reserved: Reserved) {
    match &json[..] {
        b"null" => json.truncate(1),
        [b'{', members @ .., b'}'] if members.trim_ascii_start().is_empty() => json.truncate(1),
        [b'{', members @ .., b'}']
            if reserved.is_empty() || !has_reserved_name(members, reserved) =>
        {
            _ = json.pop()
        }
        _ => drop(json.splice(..0, *br#"{"output":"#)),
    }
}

/// Scans members that are valid JSON. Those of a `RawValue` may be spaced, or have escaped letters.
fn has_reserved_name(members: &[u8], reserved: Reserved) -> bool {
    let mut depth = 0_usize;
    let mut bytes = members.iter().enumerate();
    while let Some((start, byte)) = bytes.next() {
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            b'"' => {
                let end = loop {
                    match bytes.next() {
                        Some((_, b'\\')) => _ = bytes.next(),
                        Some((end, b'"')) => break end,
                        Some(_) => {}
                        None => return false,
                    }
                };
                let is_name = depth == 0 && members[end + 1..].trim_ascii_start().starts_with(b":");
                if is_name && is_reserved(&members[start..=end], reserved) {
                    return true;
                }
            }
            _ => {}
        }
    }
    false
}

fn is_reserved(quoted: &[u8], reserved: Reserved) -> bool {
    if !quoted.contains(&b'\\') {
        return reserved.contains(&&quoted[1..quoted.len() - 1]);
    }
    serde_json::from_slice(quoted).is_ok_and(|name: String| reserved.contains(&name.as_bytes()))
}

/// Replaces `frame` with that of a rejected event.
pub(crate) fn write_rejected(rejection: &Rejection, frame: &mut Vec<u8>) {
    write_refused(rejection.reason, rejection.detail.as_deref(), frame);
}

/// The same, given its parts.
pub(crate) fn write_refused(reason: &str, detail: Option<&str>, frame: &mut Vec<u8>) {
    frame.clear();
    Outcome::rejected(reason, &[]).write(frame);
    if let Some(detail) = detail {
        frame.extend_from_slice(br#""detail":"#);
        append_text(shortened(detail), frame);
    }
}

/// Adds a clause to the detail of a frame that [`write_rejected`] has made. It is never cut off.
#[cold]
pub(crate) fn extend_detail(clause: &str, frame: &mut Vec<u8>) {
    let has_detail = OutcomeFrame(frame).read().is_some_and(|outcome| !outcome.body.is_empty());
    if !has_detail {
        frame.extend_from_slice(br#""detail":"#);
        return append_text(clause, frame);
    }
    frame.pop();
    frame.extend_from_slice(b"; ");
    let opening_quote = frame.len();
    append_text(clause, frame);
    frame.remove(opening_quote);
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

fn append_text(text: &str, json: &mut Vec<u8>) {
    serde_json::to_writer(json, text).expect("a string can be written to memory");
}
