//! A stream's two steps, from bytes to bytes: a sequencer declares an event, and an executor
//! applies it.
//!
//! Both steps fill buffers that the caller reuses, so neither allocates once those have grown.

use std::fmt::Write;
use std::marker::PhantomData;

use super::{EventPayload, MAX_EVENT_BYTES, MAX_ID_BYTES, OutcomeFrame, TableSchema};
use crate::key_set::KeySet;
use crate::transaction::Writes;
use crate::{Codec, Event, Keys, Rejection, Transaction, outcome, panics};

/// What a sequencer learns from an event.
#[derive(Default)]
pub struct Declaration {
    keys: KeySet,
    packed: Vec<u8>,
    id: String,
    has_id: bool,
    rejection: Vec<u8>,
}

impl Declaration {
    /// The distinct stored keys by table, each with whether it may be written. Their order does
    /// not depend on that in which they were declared.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = (&[u8], bool)> {
        self.keys.iter().map(|(key, access)| (key, access.writes))
    }

    /// The event as its executor needs it: its [keys](super::PackedKeys), and then what its codec packed.
    pub fn packed(&self) -> &[u8] {
        &self.packed
    }

    /// The result's `id` and Kafka key. It is any text, so it needs escaping to go into JSON.
    pub fn id(&self) -> Option<&str> {
        self.has_id.then_some(&self.id)
    }

    /// The outcome of an event that is rejected already. It has no keys, and must not be applied.
    pub fn rejection(&self) -> Option<OutcomeFrame<'_>> {
        (!self.rejection.is_empty()).then_some(OutcomeFrame(&self.rejection))
    }
}

/// What applying an event did.
#[derive(Default)]
pub struct Effects {
    keys: KeySet,
    writes: Writes,
    outcome: Vec<u8>,
}

impl Effects {
    /// The index of each declared key that changed, rising, with its new row or `None` if deleted.
    pub fn writes(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.writes.iter()
    }

    /// The declared key with this index, as it is stored.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        self.keys.stored(index)
    }

    /// The event's outcome.
    pub fn outcome(&self) -> OutcomeFrame<'_> {
        OutcomeFrame(&self.outcome)
    }
}

/// One of an application's streams.
pub struct StreamSchema {
    /// Also the name of its Kafka topic.
    pub name: String,
    /// How many partitions that topic has.
    pub partitions: u32,
    logic: Box<dyn Logic>,
}

impl StreamSchema {
    pub(crate) fn new<E: Event>(name: &str, partitions: u32, codec: impl Codec<E>) -> Self {
        let logic = Box::new(TypedLogic { codec, event: PhantomData });
        Self { name: name.to_owned(), partitions, logic }
    }

    pub(crate) fn declare(
        &self,
        tables: &[TableSchema],
        event: EventPayload,
        out: &mut Declaration,
    ) {
        out.packed.clear();
        out.has_id = false;
        out.rejection.clear();
        let too_large = |bytes| Rejection::too_large("the event", bytes, MAX_EVENT_BYTES);
        let declared = match event {
            EventPayload::Value(value) if value.len() <= MAX_EVENT_BYTES => {
                panics::contain(|| self.logic.declare(tables, value, out)).flatten()
            }
            EventPayload::Value(value) => Err(too_large(value.len() as u64)),
            EventPayload::Oversized { bytes } => Err(too_large(bytes)),
            EventPayload::Unreadable => Err(Rejection::new(Rejection::MALFORMED)
                .with_detail("the record cannot be decoded from its Kafka batch")),
            EventPayload::Null => {
                Err(Rejection::new(Rejection::MALFORMED).with_detail("the record has no value"))
            }
        };
        if let Err(rejection) = declared {
            out.keys.clear();
            out.packed.clear();
            outcome::write_rejected(&rejection, &mut out.rejection);
        }
    }

    pub(crate) fn apply<'r>(
        &self,
        tables: &[TableSchema],
        packed: &[u8],
        keys: usize,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
    ) {
        out.writes.clear();
        let mut fault = None;
        let applied =
            panics::contain(|| self.logic.apply(tables, packed, keys, row, out, &mut fault));
        // A fault comes first, as it may be why the application panicked or gave up.
        if let Some(rejection) = fault.or(applied.flatten().err()) {
            if !rejection.keeps_writes {
                out.writes.clear();
            }
            outcome::write_rejected(&rejection, &mut out.outcome);
        }
    }
}

/// Hides a stream's event type.
trait Logic: Send + Sync {
    fn declare(
        &self,
        tables: &[TableSchema],
        value: &[u8],
        out: &mut Declaration,
    ) -> Result<(), Rejection>;

    fn apply<'r>(
        &self,
        tables: &[TableSchema],
        packed: &[u8],
        keys: usize,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
        fault: &mut Option<Rejection>,
    ) -> Result<(), Rejection>;
}

struct TypedLogic<E, C> {
    codec: C,
    event: PhantomData<fn() -> E>,
}

impl<E: Event, C: Codec<E>> Logic for TypedLogic<E, C> {
    fn declare(
        &self,
        tables: &[TableSchema],
        value: &[u8],
        out: &mut Declaration,
    ) -> Result<(), Rejection> {
        let event = self.codec.parse(value)?;
        if let Some(id) = event.id() {
            out.id.clear();
            write!(out.id, "{id}")
                .map_err(|_| Rejection::encoding_failed("the id can't be shown"))?;
            if out.id.len() > MAX_ID_BYTES {
                return Err(Rejection::too_large("the id", out.id.len() as u64, MAX_ID_BYTES));
            }
            out.has_id = true;
        }
        Keys::collect(tables, &event, &mut out.keys)?;
        out.keys.pack(&mut out.packed);
        let start = out.packed.len();
        self.codec.pack(&event, value, &mut out.packed);
        let bytes = out.packed.len() - start;
        if bytes > MAX_EVENT_BYTES {
            return Err(Rejection::too_large("the packed event", bytes as u64, MAX_EVENT_BYTES));
        }
        Ok(())
    }

    fn apply<'r>(
        &self,
        tables: &[TableSchema],
        packed: &[u8],
        keys: usize,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
        fault: &mut Option<Rejection>,
    ) -> Result<(), Rejection> {
        let Some(event) = &out.keys.unpack(packed).and_then(|event| self.codec.unpack(event))
        else {
            return Err(Rejection::encoding_failed("the event can't be unpacked"));
        };
        if out.keys.len() != keys {
            let detail = "the event has been given another number of rows than it has keys";
            return Err(Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(detail));
        }
        let row = |index| row(index);
        let mut transaction = Transaction::new(tables, &mut out.keys, &row, &mut out.writes, fault);
        outcome::write_applied(&event.apply(&mut transaction)?, &mut out.outcome)
    }
}
