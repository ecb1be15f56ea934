//! Running each id of a stream once, by an expiring table of outcomes.
//!
//! An event with an id also declares that id's row. If the row exists, it is the event's outcome, and
//! the application is not called. Otherwise the event runs, and the row is written whatever it came
//! to. To the engine this is a table like any other, so the promises about rows hold for ids too.

use std::borrow::Cow;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::likeness::{Likeness, Probe, ReadMembers, Resemblance};
use super::{
    IdType, KEY_PREFIX_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES, Outcome, OutcomeFrame, Status, TableId,
    TableSchema,
};
use crate::rules::Rules;
use crate::{Placement, Rejection, Table, outcome, short, stored};

/// The format of a row whose digest is of its event's packed bytes. Batches before version 9 write it.
const OF_BYTES: u8 = 1;
/// That of a row with its event's [likeness](super::likeness), which has no members or no room for them.
const OF_VALUES: u8 = 2;
/// That of a row whose `fields` begin with one more member: the rest of that likeness, in base64.
const WITH_MEMBERS: u8 = 3;
/// The same, with a dot and then its event's [outline](super::outline) in that member.
const WITH_OUTLINE: u8 = 4;
const MEMBERS_NAME: &str = r#""~":""#;
/// What a repeat adds if its event is not the same as the first one.
const BODY_DIFFERS: &[u8] = br#""body_differs":true"#;

/// A row of a table of outcomes. It fits the limit on a row if the result fits its own.
#[derive(Serialize, Deserialize)]
struct Row<Text> {
    format: u8,
    /// Of the first event.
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
        if !(OF_BYTES..=WITH_OUTLINE).contains(&row.format) {
            Err("this release reads only outcomes of formats 1 to 4")
        } else if split_fields(row.format, &row.fields).is_none() {
            Err("the fields of an outcome of format 3 or 4 must begin with the member `~`")
        } else if !is_json || is_blank || row.fields.contains(['\n', '\r']) {
            Err("fields must be one line with the members of a JSON object, without its braces")
        } else {
            Ok(Self(row))
        }
    }
}

/// The digests of the first event's members in base64, and its result's members.
fn split_fields(format: u8, fields: &str) -> Option<(&str, &str)> {
    match format {
        OF_BYTES | OF_VALUES => Some(("", fields)),
        WITH_MEMBERS | WITH_OUTLINE => {
            let (members, rest) = fields.strip_prefix(MEMBERS_NAME)?.split_once('"')?;
            Some((members, rest.strip_prefix(',').or(rest.is_empty().then_some(rest))?))
        }
        _ => None,
    }
}

impl<'a> Row<&'a str> {
    /// The row with only its result's `fields`, and the digests of its event's members in base64.
    fn read(bytes: &'a [u8]) -> Option<(Self, &'a str)> {
        let row: Self = postcard::from_bytes(bytes).ok()?;
        let (members, fields) = split_fields(row.format, row.fields)?;
        Some((Row { fields, ..row }, members))
    }

    /// What became of the first event, for a sender who may be about to pay again.
    fn fate(&self) -> Cow<'static, str> {
        match self.applied {
            true => "was applied".into(),
            false => format!("was rejected as {}", self.reason).into(),
        }
    }

    fn outcome(&self) -> Outcome<'a> {
        let status =
            if self.applied { Status::Applied } else { Status::Rejected { reason: self.reason } };
        Outcome { status, is_repeat: false, body: self.fields.as_bytes(), emitted: &[] }
    }
}

/// The table in which a stream [remembers](crate::ApplicationBuilder::once_per_id) each id's outcome.
#[derive(Clone, Copy, Debug)]
pub struct Outcomes(pub(crate) TableId, pub(crate) IdType);

impl Outcomes {
    pub(crate) fn table(self, stream: &str, window: Duration) -> Result<TableSchema, String> {
        // A table's name is a constant, and an application is defined once.
        let table = Table::<String, CheckedRow>::new(format!("{stream}_outcomes").leak(), &["id"]);
        let mut schema = TableSchema::new(self.0, table.expires_after(window))?;
        schema.is_system = true;
        schema.id_type = Some(self.1);
        Ok(schema)
    }

    /// Each way in which an id that a client has spelled like this may be stored, with its key. The
    /// first that has a row counts.
    pub fn keys_for(self, id: &str) -> Vec<(String, Vec<u8>)> {
        let with_key = |id: String| {
            let mut key = Vec::new();
            self.append_key(&id, &mut key).ok().map(|()| (id, key))
        };
        self.1.spellings(id).into_iter().filter_map(with_key).collect()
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
        Row::read(row).is_some_and(|(row, _)| row.reason == "poison")
    }

    /// The result that an id's row stands for, without `offset`, `epoch` and `position`.
    pub fn to_json(self, id: &str, row: &[u8]) -> Option<String> {
        let members = Row::read(row)?.0.outcome().members();
        Some(format!(r#"{{"id":{},{members}}}"#, serde_json::Value::from(id)))
    }
}

/// Of an event, as its codec packed it.
#[inline]
pub(super) fn digest(event: &[u8]) -> u64 {
    xxh3_64(&crate::Fields::without_notes(event))
}

/// As [`STANDARD`] has six bytes, which takes it ten times as long.
#[inline]
fn in_base64([a, b, c, d, e, f]: [u8; 6]) -> [u8; 8] {
    const DIGITS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let bits = u64::from_be_bytes([0, 0, a, b, c, d, e, f]);
    std::array::from_fn(|digit| DIGITS[(bits >> (42 - 6 * digit)) as usize % 64])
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

/// What is known of an event when it meets its id's row.
pub(super) struct Arrival<'a> {
    /// A row [of bytes](OF_BYTES) that has either of these is of the same event.
    pub byte_digests: &'a dyn Fn() -> [u64; 2],
    /// An event of a batch before version 9 has none.
    pub likeness: Option<Likeness<'a>>,
    /// Whether it has looked at its record's key.
    pub reads_key: bool,
    pub rules: Rules,
    pub probe: Option<Probe<'a>>,
}

impl Arrival<'_> {
    /// Appends the row that remembers its outcome.
    #[inline]
    pub fn append_row(&self, frame: OutcomeFrame, out: &mut Vec<u8>) {
        let Outcome { status, body, .. } = frame.read().expect("it was just written");
        let (applied, reason) = match status {
            Status::Applied => (true, ""),
            Status::Rejected { reason } => (false, reason),
        };
        let fields = short::text(body).map_or_else(|| String::from_utf8_lossy(body), Cow::from);
        let append = |format, digest, fields: &str, out: &mut Vec<u8>| {
            let row = Row { format, digest, applied, reason, fields };
            stored::append(&row, out).expect("a row can be written to memory");
        };
        let Some(Likeness { digest, members, outline }) = self.likeness else {
            return append(OF_BYTES, (self.byte_digests)()[0], &fields, out);
        };
        let start = out.len();
        if !outline.is_empty() {
            let [members, outline] =
                [members.as_flattened(), outline].map(|part| STANDARD.encode(part));
            let comma = if fields.is_empty() { "" } else { "," };
            let fields = format!("{MEMBERS_NAME}{members}.{outline}\"{comma}{fields}");
            append(WITH_OUTLINE, digest, &fields, out);
            if out.len() - start <= MAX_ROW_BYTES {
                return;
            }
            out.truncate(start);
        }
        if !members.is_empty() {
            // The stored form of a `Row`, whose last text is written in pieces after its length.
            let end = if fields.is_empty() { "\"" } else { "\"," };
            let bytes = MEMBERS_NAME.len() + 8 * members.len() + end.len() + fields.len();
            let head = (WITH_MEMBERS, digest, applied, reason, bytes);
            stored::append(&head, out).expect("a row can be written to memory");
            short::append(out, MEMBERS_NAME.as_bytes());
            members.iter().for_each(|member| short::append_array(out, in_base64(*member)));
            short::append(out, end.as_bytes());
            short::append(out, fields.as_bytes());
        }
        if members.is_empty() || out.len() - start > MAX_ROW_BYTES {
            out.truncate(start);
            append(OF_VALUES, digest, &fields, out);
        }
    }

    /// Replaces `frame` with its outcome, when its id has this row.
    pub fn write_repeat(&self, row: &[u8], read: &ReadMembers, frame: &mut Vec<u8>) {
        let Some((first, members)) = Row::read(row) else {
            let rejection = Rejection::encoding_failed("the outcome of this id can't be read");
            return outcome::write_rejected(&rejection, frame);
        };
        let resemblance = match self.compare(&first, members, read) {
            Some(resemblance) => resemblance,
            None if (self.byte_digests)().contains(&first.digest) => Resemblance::Same,
            // Other bytes may spell the same values, and an honest retry must not hear that it failed.
            None => Resemblance::Alike,
        };
        self.write_as(resemblance, &first, frame);
    }

    /// Takes `frame` for the rejection of an event that does not parse. It becomes the first outcome of one of
    /// these ids, given by their keys and rows, if the event is that one's retry.
    #[cold]
    pub fn write_unparsed<'r>(
        &self,
        used_ids: impl Iterator<Item = (&'r [u8], &'r [u8])>,
        read: &ReadMembers,
        frame: &mut Vec<u8>,
    ) {
        let mut note = None;
        for (key, row) in used_ids {
            let id = postcard::from_bytes::<&str>(&key[KEY_PREFIX_BYTES..]).ok();
            let Some((id, (first, members))) = id.zip(Row::read(row)) else { continue };
            match self.compare(&first, members, read) {
                None | Some(Resemblance::Other) => {
                    note = note
                        .or(Some(format!("an earlier event with the id {id} {}", first.fate())));
                }
                Some(resemblance) => {
                    self.write_as(resemblance, &first, frame);
                    return outcome::add_id(id, frame);
                }
            }
        }
        if let Some(note) = note {
            outcome::extend_detail(&note, frame);
        }
    }

    /// `None` unless both events have a likeness.
    fn compare(&self, first: &Row<&str>, members: &str, read: &ReadMembers) -> Option<Resemblance> {
        let own = self.likeness.filter(|_| first.format != OF_BYTES)?;
        let (members, outline) = members.split_once('.').unwrap_or((members, ""));
        let [members, outline] =
            [members, outline].map(|part| STANDARD.decode(part).unwrap_or_default());
        let first =
            Likeness { digest: first.digest, members: members.as_chunks().0, outline: &outline };
        Some(own.compare(first, read, self.reads_key, self.probe))
    }

    fn write_as(&self, resemblance: Resemblance, first: &Row<&str>, frame: &mut Vec<u8>) {
        let marked = |members: &str| {
            let comma = if members.is_empty() { "" } else { "," };
            [BODY_DIFFERS, comma.as_bytes(), members.as_bytes()].concat()
        };
        let body;
        let repeat = match resemblance {
            Resemblance::Same => first.outcome(),
            Resemblance::Alike => {
                body = marked(first.fields);
                Outcome { body: &body, ..first.outcome() }
            }
            Resemblance::Other if self.rules < Rules::Fourth => {
                Outcome::rejected(Rejection::ID_REUSED, BODY_DIFFERS)
            }
            Resemblance::Other => {
                let detail = format!("the first event with this id {}", first.fate());
                body = marked(&format!(r#""detail":{}"#, serde_json::Value::from(detail)));
                Outcome::rejected(Rejection::ID_REUSED, &body)
            }
        };
        frame.clear();
        Outcome { is_repeat: true, ..repeat }.write(frame);
    }
}
