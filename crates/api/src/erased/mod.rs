//! An application as the engine sees it: numbered tables and streams, and bytes.
//!
//! A stored key is `[table: u8][slot: u16, big-endian][the key's own bytes]`. The slot depends on
//! the key's [`Placement`](crate::Placement) alone, and not on its table.

mod emits;
mod expiry;
mod generated;
mod ids;
mod json_parts;
pub(crate) mod likeness;
mod metadata;
mod once;
mod outline;
mod scope;
pub(crate) mod stream;
mod table;
pub(crate) mod timers;

use serde::{Deserialize, Serialize};

pub(crate) use self::emits::Emits;
pub use self::emits::{
    Emit, MAX_EMIT_BYTES, MAX_EMITS, MAX_EMITTED_BYTES, OutputSchema, RESERVED_HEADERS,
};
pub use self::expiry::LedgerTime;
pub use self::generated::{GeneratedRows, Generator, default_slot};
pub use self::ids::IdType;
pub use self::metadata::{MAX_METADATA_BYTES, Metadata, read_headers, write_headers};
pub use self::once::Outcomes;
pub use self::scope::{LookUps, Span, end_of, table_scope};
pub use self::stream::{
    Declaration, Declaring, Effects, Ending, EventRows, PackedEvent, PreparedEvent, StreamLogic,
    StreamRunner, StreamSchema,
};
pub use self::table::TableSchema;
pub use self::table::dynamic::{NO_COLUMNS, RowCheck, TableDefinition, append_stored};
pub use self::table::index::IndexSchema;
pub use self::timers::{CalendarTime, Firing, Serial};
pub use crate::application::{SqlCompiler, SqlLineage, SqlSource};
pub use crate::columns::{Cell, Column, ColumnKind, OwnedCell, RowError};
pub use crate::decimal::{
    format as format_decimal, of_float as decimal_of_float, parse as parse_decimal,
};
pub use crate::fields::unions::{field_mark, open_branch, open_only_record};
pub use crate::fields::{FIELDS_MAGIC, MAX_FIELDS_DEPTH, write_single};
pub use crate::frame::{
    EventHead, Frame, FrameCall, FrameGuard, FrameSettings, Misfit, POISON, Progress, RowWrite,
    Ruling, Shelf, Slot, TableSet, Unguarded, capacity_bytes,
};
pub use crate::keys::StoredKeys;
pub use crate::numbers::{json_numbers, without_exponent};
pub use crate::outcome::{Outcome, OutcomeFrame, Status};
pub use crate::packed::PackedKeys;
pub use crate::panics::quietly;
pub use crate::prefetch::{prefetch, prefetch_address, prefetch_after, prefetch_all};
pub use crate::rules::Rules;
pub use crate::short::{Front, append_array, append_short, are_equal, copy_short};
pub use crate::stored::{PADDING_BYTES, Padded};

/// How many slots keys are spread over.
pub const SLOTS: u16 = 4096;
/// The limit on a record's value, and on an event's packed form.
pub const MAX_EVENT_BYTES: usize = 1 << 20;
/// The limit on a stored key, with its table and slot.
pub const MAX_KEY_BYTES: usize = 1024;
/// The limit on an event's id.
pub const MAX_ID_BYTES: usize = 1024;
/// The limit on the distinct keys of one event.
pub const MAX_KEYS: usize = 10_000;
/// The limit on one event's scans, and gets of keys that it has not named. So no chain is longer.
pub const MAX_LOOK_UPS: usize = 100;
/// The limit on the rows of one scan.
pub const MAX_SCANNED_ROWS: usize = 1000;
/// The limit on a stored row, not counting its deadline. A stored row is never empty.
pub const MAX_ROW_BYTES: usize = 64 << 10;
/// The limit on the rows that one event declares, in all. It also limits all that the event looks
/// up, and all that it puts.
pub const MAX_TRANSACTION_BYTES: usize = 64 << 20;
/// The limit on an outcome.
pub const MAX_RESULT_BYTES: usize = 64 << 10;
/// The table and slot with which every stored key starts.
pub const KEY_PREFIX_BYTES: usize = 3;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// An index into [`Application::tables`](crate::Application::tables).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u8);

/// An index into [`Application::streams`](crate::Application::streams).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u16);

/// The value of a source record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventPayload<'a> {
    /// Bytes that should be an event.
    Value(&'a [u8]),
    /// The record has no value.
    Null,
    /// The value is over [`MAX_EVENT_BYTES`], and was not kept.
    Oversized {
        /// How long it was.
        bytes: u64,
    },
    /// The record lies at or after a fault in its Kafka batch, so no consumer can read it.
    Unreadable,
    /// The bytes of a [`Firing`]. Only the engine makes such records.
    Firing(&'a [u8]),
}

impl<'a> EventPayload<'a> {
    /// The bytes that its stream's codec is given, if any.
    #[inline]
    pub fn value(self) -> Option<&'a [u8]> {
        match self {
            EventPayload::Value(value) => Some(value),
            _ => self.firing().map(|firing| firing.event),
        }
    }

    /// The timer that has fired it, if one has.
    #[inline]
    pub fn firing(self) -> Option<Firing<'a>> {
        if let EventPayload::Firing(bytes) = self { Firing::read(bytes) } else { None }
    }
}

/// The table of a stored key, which has at least [`KEY_PREFIX_BYTES`].
#[inline]
pub fn table_of(key: &[u8]) -> TableId {
    TableId(key[0])
}

/// The slot of a stored key, which has at least [`KEY_PREFIX_BYTES`].
#[inline]
pub fn slot_of(key: &[u8]) -> u16 {
    u16::from_be_bytes([key[1], key[2]])
}
