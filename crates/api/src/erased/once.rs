//! Running each id of a stream once, by an expiring table of outcomes.
//!
//! An event with an id also declares that id's row. If the row exists, it is the event's outcome, and
//! the application is not called. Otherwise the event runs, and the row is written whatever it came
//! to. To the engine this is a table like any other, so the promises about rows hold for ids too.

use std::time::Duration;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{KEY_PREFIX_BYTES, MAX_KEY_BYTES, Outcome, OutcomeFrame, Status, TableId, TableSchema};
use crate::{Placement, Rejection, Table, stored};

const FORMAT: u8 = 1;
/// What a repeat adds if its event is not the first one's, byte for byte.
const BODY_DIFFERS: &[u8] = br#""body_differs":true"#;

/// A row of a table of outcomes. It fits the limit on a row if the result fits its own.
#[derive(Serialize, Deserialize)]
struct Row<Text> {
    format: u8,
    /// Of the first event, as its codec packed it.
    digest: u64,
    applied: bool,
    reason: Text,
    /// The result's other members, as JSON without braces.
    fields: Text,
}

/// The type of such a row in files, which anybody may have edited.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Row<String>")]
struct CheckedRow(Row<String>);

impl TryFrom<Row<String>> for CheckedRow {
    type Error = &'static str;

    fn try_from(row: Row<String>) -> Result<Self, Self::Error> {
        let is_json = serde_json::from_str::<IgnoredAny>(&format!("{{{}}}", row.fields)).is_ok();
        let is_blank = row.fields.trim_ascii().is_empty() && !row.fields.is_empty();
        if row.format != FORMAT {
            Err("this release reads only outcomes of format 1")
        } else if !is_json || is_blank || row.fields.contains(['\n', '\r']) {
            Err("fields must be one line with the members of a JSON object, without its braces")
        } else {
            Ok(Self(row))
        }
    }
}

impl<'a> Row<&'a str> {
    fn read(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|row: &Self| row.format == FORMAT)
    }

    fn outcome(&self) -> Outcome<'a> {
        let status =
            if self.applied { Status::Applied } else { Status::Rejected { reason: self.reason } };
        Outcome { status, is_repeat: false, body: self.fields.as_bytes(), emitted: &[] }
    }
}

/// The table in which a stream [remembers](crate::ApplicationBuilder::once_per_id) each id's outcome.
#[derive(Clone, Copy, Debug)]
pub struct Outcomes(pub(crate) TableId);

impl Outcomes {
    pub(crate) fn table(self, stream: &str, window: Duration) -> Result<TableSchema, String> {
        // A table's name is a constant, and an application is defined once.
        let table = Table::<String, CheckedRow>::new(format!("{stream}_outcomes").leak(), &["id"]);
        let mut schema = TableSchema::new(self.0, table.expires_after(window))?;
        schema.is_system = true;
        Ok(schema)
    }

    /// The stored key of an id, unless no event can have run under it.
    pub fn key(self, id: &str) -> Option<Vec<u8>> {
        let mut key = Vec::new();
        self.append_key(id, &mut key).ok().map(|()| key)
    }

    #[inline]
    pub(crate) fn append_key(self, id: &str, out: &mut Vec<u8>) -> Result<(), Rejection> {
        // Many producers write an id that was never set as empty text, and each such event would
        // pass for a repeat of the first.
        if id.is_empty() {
            return Err(Rejection::new(Rejection::MALFORMED).with_detail("the id is empty"));
        }
        let start = out.len();
        out.extend_from_slice(&[self.0.0, 0, 0]);
        stored::append(id, out).expect("text can be written to memory");
        let key = &mut out[start..];
        if key.len() > MAX_KEY_BYTES {
            let limit = MAX_KEY_BYTES - (key.len() - id.len());
            return Err(Rejection::too_large("the id", id.len() as u64, limit));
        }
        let slot = Placement::of_stored(&key[KEY_PREFIX_BYTES..]).slot;
        key[1..KEY_PREFIX_BYTES].copy_from_slice(&slot.to_be_bytes());
        Ok(())
    }

    pub(crate) fn is_poison(row: &[u8]) -> bool {
        Row::read(row).is_some_and(|row| row.reason == "poison")
    }

    /// The result that an id's row stands for, without `offset`, `epoch` and `position`.
    pub fn to_json(self, id: &str, row: &[u8]) -> Option<String> {
        let members = Row::read(row)?.outcome().members();
        Some(format!(r#"{{"id":{},{members}}}"#, serde_json::Value::from(id)))
    }
}

/// Of an event, as its codec packed it.
#[inline]
pub(super) fn digest(event: &[u8]) -> u64 {
    xxh3_64(&crate::Fields::without_notes(event))
}

/// What is packed in the place of an event that cannot be declared.
///
/// ```text
/// if it has a digest: 0xff, u64 digest | the frame of its rejection
/// ```
#[derive(Clone, Copy)]
pub(super) struct Undeclarable<'a> {
    pub digest: Option<u64>,
    pub rejection: &'a [u8],
}

impl<'a> Undeclarable<'a> {
    /// No frame begins with this.
    const HAS_DIGEST: u8 = 0xff;

    pub fn write(self, out: &mut Vec<u8>) {
        if let Some(digest) = self.digest {
            out.push(Self::HAS_DIGEST);
            out.extend(digest.to_le_bytes());
        }
        out.extend_from_slice(self.rejection);
    }

    pub fn read(packed: &'a [u8]) -> Self {
        match packed.strip_prefix(&[Self::HAS_DIGEST]).and_then(<[u8]>::split_first_chunk) {
            Some((bytes, rejection)) => {
                Self { digest: Some(u64::from_le_bytes(*bytes)), rejection }
            }
            None => Self { digest: None, rejection: packed },
        }
    }

    /// The digest that its id keeps, and the one that a batch of a version before 6 has left there.
    pub fn digests(self) -> [u64; 2] {
        let of_rejection = digest(self.rejection);
        [self.digest.unwrap_or(of_rejection), of_rejection]
    }
}

/// Appends the row that remembers an event's outcome.
#[inline]
pub(super) fn append_row(digest: u64, frame: OutcomeFrame, out: &mut Vec<u8>) {
    let Outcome { status, body, .. } = frame.read().expect("it was just written");
    let (applied, reason) = match status {
        Status::Applied => (true, ""),
        Status::Rejected { reason } => (false, reason),
    };
    let fields = String::from_utf8_lossy(body);
    let row = Row { format: FORMAT, digest, applied, reason, fields: &*fields };
    stored::append(&row, out).expect("a row can be written to memory");
}

/// Replaces `frame` with the outcome of an event whose id has this row. Its body is the first one's if
/// the row has either of its digests.
pub(super) fn write_repeat(digests: [u64; 2], row: &[u8], frame: &mut Vec<u8>) {
    let Some(first) = Row::read(row) else {
        let rejection = Rejection::encoding_failed("the outcome of this id can't be read");
        return crate::outcome::write_rejected(&rejection, frame);
    };
    let mut repeat = Outcome { is_repeat: true, ..first.outcome() };
    let marked;
    if !digests.contains(&first.digest) {
        let comma: &[u8] = if repeat.body.is_empty() { b"" } else { b"," };
        marked = [BODY_DIFFERS, comma, repeat.body].concat();
        repeat.body = &marked;
    }
    frame.clear();
    repeat.write(frame);
}
