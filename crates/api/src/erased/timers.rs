//! Timers as the engine sees them: rows of a table, and events that delete those rows.
//!
//! A timer is a row of `<stream>_timers`, so whatever holds for rows holds for timers. Once it is due,
//! a [`Firing`] with a copy of the row enters the order log. That runs the row's event only if the row
//! is still the same, and deletes it whatever the event comes to. So a second firing does nothing.
//!
//! An enqueued event is a timer that is due at once. Its name is `~`, the [`Serial`] of the event that
//! enqueued it, a number and its key. So the names of one key sort in serial order, and share a slot.

use std::fmt::{self, Display};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    KEY_PREFIX_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES, RowError, StreamId, TableId, TableSchema,
};
use crate::key_set::{Access, KeySet};
use crate::{Placement, Rejection, Table, Timestamp, stored};

const FORMAT: u8 = 1;
/// The most events that one event may enqueue under one key. Their numbers have two hex digits.
pub(crate) const MOST_ENQUEUED: usize = 256;
/// How long a [`Serial`] is in a name.
const TURN_BYTES: usize = 36;

/// Milliseconds since 1970, as the order log says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CalendarTime(pub u64);

impl CalendarTime {
    /// That of a ledger whose order log holds no time yet.
    pub const UNKNOWN: CalendarTime = CalendarTime(0);

    /// Whether it is [`CalendarTime::UNKNOWN`].
    pub fn is_unknown(&self) -> bool {
        *self == Self::UNKNOWN
    }

    pub(crate) fn not_before(time: Timestamp) -> CalendarTime {
        CalendarTime(u64::try_from(time.unix_micros()).unwrap_or(0).div_ceil(1000))
    }
}

impl From<CalendarTime> for Timestamp {
    fn from(time: CalendarTime) -> Timestamp {
        Timestamp::from_unix_millis(time.0.try_into().unwrap_or(i64::MAX))
    }
}

/// An event's place in the serial order, which names the events that it enqueues.
#[derive(Clone, Copy, Debug, Default)]
pub struct Serial {
    /// The `epoch` of its result.
    pub epoch: u64,
    /// Its `position`.
    pub position: u32,
    /// The ledger's id. A ledger that starts from an export counts its epochs anew.
    pub ledger: u64,
}

impl Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Serial { epoch, position, ledger } = self;
        write!(formatter, "{epoch:012x}{position:08x}{ledger:016x}")
    }
}

/// The name under which a timer is stored. A leading `~` is doubled.
pub(crate) fn timer_name(name: &dyn Display) -> String {
    let name = name.to_string();
    if name.starts_with('~') { format!("~{name}") } else { name }
}

pub(crate) fn enqueued_name(turn: &str, number: usize, key: &dyn Display) -> String {
    format!("~{turn}{number:02x}:{key}")
}

/// The serial and the key in an enqueued event's name.
fn split_enqueued(name: &str) -> Option<(&str, &str)> {
    let (head, key) = name.strip_prefix('~').filter(|it| !it.starts_with('~'))?.split_once(':')?;
    Some((head.get(..TURN_BYTES)?, key))
}

fn name_in(key: &[u8]) -> Option<&str> {
    postcard::from_bytes(key.get(KEY_PREFIX_BYTES..)?).ok()
}

/// The serial in a stored key, if that is an enqueued event's in this table.
pub(crate) fn turn_of(table: TableId, key: &[u8]) -> Option<&str> {
    Some(split_enqueued(name_in(Some(key).filter(|key| key[0] == table.0)?)?)?.0)
}

#[derive(Serialize, Deserialize)]
struct Row<Text> {
    format: u8,
    due_ms: u64,
    event: Text,
}

/// The type of such a row in files, which anybody may have edited.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Row<String>")]
struct CheckedRow(Row<String>);

impl TryFrom<Row<String>> for CheckedRow {
    type Error = &'static str;

    fn try_from(row: Row<String>) -> Result<Self, Self::Error> {
        (row.format == FORMAT)
            .then_some(Self(row))
            .ok_or("this release reads only timers of format 1")
    }
}

/// Says why a stream's codec refuses an event, if it does.
pub(crate) type Parser = Arc<dyn Fn(&[u8]) -> Result<(), Rejection> + Send + Sync>;

/// What makes a table that of a stream's timers.
#[derive(Clone)]
pub(crate) struct TimerTable {
    pub stream: StreamId,
    pub stream_name: &'static str,
    pub parser: Parser,
}

impl TimerTable {
    pub fn into_schema(self, id: TableId) -> Result<TableSchema, String> {
        // A table's name is a constant, and an application is defined once.
        let name = format!("{}_timers", self.stream_name).leak();
        let table = Table::<String, CheckedRow>::new(name, &["name"]).placed_by(|name| {
            let enqueued = split_enqueued(name).filter(|_| !planted!("enqueued-events-scatter"));
            Placement::of(enqueued.map_or(name.as_str(), |(_, key)| key))
        });
        let mut schema = TableSchema::new(id, table)?;
        (schema.is_system, schema.timers) = (true, Some(self));
        Ok(schema)
    }

    pub fn declare(
        &self,
        schema: &TableSchema,
        name: &String,
        access: Access,
        keys: &mut KeySet,
    ) -> Result<(), Rejection> {
        let table = Table::<String, CheckedRow>::new(schema.name(), &[]);
        keys.add(std::slice::from_ref(schema), (table, name), access)
    }

    /// The row of a timer. An event that could never run is refused now, while its author can tell.
    pub fn row(&self, due: CalendarTime, event: &impl Serialize) -> Result<Vec<u8>, Rejection> {
        let stream = self.stream_name;
        let event = serde_json::to_string(event).map_err(|error| {
            Rejection::encoding_failed(format!("an event for {stream} is not JSON: {error}"))
        })?;
        let mut row = Vec::with_capacity(event.len() + 16);
        stored::append(&Row { format: FORMAT, due_ms: due.0, event: &event }, &mut row)
            .expect("a row can be written to memory");
        if row.len() > MAX_ROW_BYTES {
            let what = format!("a scheduled event of {stream}");
            return Err(Rejection::too_large(&what, row.len() as u64, MAX_ROW_BYTES));
        }
        (self.parser)(event.as_bytes()).map_err(|Rejection { reason, detail, .. }| {
            let cause = detail.unwrap_or(reason.into());
            Rejection::encoding_failed(format!("{stream} can't parse a scheduled event: {cause}"))
        })?;
        Ok(row)
    }
}

impl TableSchema {
    /// If this row is an enqueued event, the same one for a new ledger. It is due decades ago, so it
    /// runs at once, and first, however far any clock was ahead.
    ///
    /// Times keep their order, since names order only the events of one ledger. None becomes 0, which
    /// would be due before the ledger knows the time.
    #[inline]
    pub fn bring_forward(&self, key: &[u8], row: &[u8]) -> Option<Vec<u8>> {
        self.timers.as_ref()?;
        let firing = Firing::of(key, row)?;
        split_enqueued(firing.name())?;
        let event = str::from_utf8(firing.event).ok()?;
        let (due_ms, mut earlier) = ((firing.due.0 / 1000).max(1), Vec::new());
        stored::append(&Row { format: FORMAT, due_ms, event }, &mut earlier)
            .expect("a row can be written to memory");
        Some(earlier)
    }

    /// Refuses a row if it is a timer whose event its stream cannot parse.
    pub fn check_timer(&self, key: &[u8], row: &[u8]) -> Result<(), RowError> {
        let Some(TimerTable { stream_name, parser, .. }) = &self.timers else { return Ok(()) };
        let event = Firing::of(key, row).map(|timer| timer.event).unwrap_or_default();
        let parsed = crate::panics::contain(|| parser(event)).flatten();
        parsed.map_err(|Rejection { reason, detail, .. }| RowError {
            column: Some("event"),
            problem: format!("{stream_name} can't parse it: {}", detail.unwrap_or(reason.into())),
        })
    }
}

/// A timer's key and row, on their way through the order log.
///
/// ```text
/// u16 length, big-endian | stored key | stored row
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Firing<'a> {
    /// The timer's stored key.
    pub key: &'a [u8],
    /// When it is due.
    pub due: CalendarTime,
    /// The event that it runs.
    pub event: &'a [u8],
    row: &'a [u8],
}

impl<'a> Firing<'a> {
    /// That of a row of a table of timers; `None` if it is no such row.
    #[inline]
    pub fn of(key: &'a [u8], row: &'a [u8]) -> Option<Firing<'a>> {
        let Row { format, due_ms, event } = postcard::from_bytes(row).ok()?;
        let is_sound = format == FORMAT && (KEY_PREFIX_BYTES..=MAX_KEY_BYTES).contains(&key.len());
        is_sound.then_some(Firing { key, due: CalendarTime(due_ms), event, row })
    }

    /// Reads what [`Firing::to_bytes`] gave.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<Firing<'a>> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (key, row) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
        Firing::of(key, row)
    }

    /// Its bytes. Those of events that were enqueued under one key sort in serial order.
    pub fn to_bytes(self) -> Vec<u8> {
        [&(self.key.len() as u16).to_be_bytes(), self.key, self.row].concat()
    }

    /// The timer's name in its table.
    pub fn name(self) -> &'a str {
        name_in(self.key).unwrap_or_default()
    }

    /// Whether it is of an enqueued event, which waits for no time.
    pub fn is_enqueued(self) -> bool {
        split_enqueued(self.name()).is_some()
    }

    pub(crate) fn digest(self) -> u64 {
        xxh3_64(self.row)
    }
}

/// What a packed event says if a timer has fired it. It follows the last key, and begins with a
/// byte that neither begins a key nor ends the keys.
#[derive(Clone, Copy)]
pub(crate) struct Trigger {
    /// The timer's place among the event's keys.
    pub index: usize,
    /// Of the row that it must still have.
    pub digest: u64,
    /// Whether the event could not be declared, so that its outcome is packed in its place.
    pub is_rejected: bool,
}

impl Trigger {
    pub fn write(self, out: &mut Vec<u8>) {
        out.push(2 + u8::from(self.is_rejected));
        out.extend((self.index as u16).to_le_bytes());
        out.extend(self.digest.to_le_bytes());
    }

    /// Reads one from the front of `bytes`, and returns the rest too.
    #[inline]
    pub fn read(bytes: &[u8]) -> Option<(Trigger, &[u8])> {
        let [kind @ (2 | 3), low, high, ref rest @ ..] = *bytes else { return None };
        let (digest, rest) = rest.split_first_chunk()?;
        let (index, digest) = (u16::from_le_bytes([low, high]).into(), u64::from_le_bytes(*digest));
        Some((Trigger { index, digest, is_rejected: kind == 3 }, rest))
    }

    /// Whether the timer, which has this key and row now, is due and is the one that was fired.
    pub fn holds(self, key: &[u8], row: Option<&[u8]>, now: CalendarTime) -> bool {
        let Some(timer) = row.and_then(|row| Firing::of(key, row)) else {
            return planted!("a-cancelled-timer-fires");
        };
        timer.due <= now && timer.digest() == self.digest || planted!("a-moved-timer-fires")
    }
}
