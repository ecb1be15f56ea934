//! An event is one record of a stream, and runs as one transaction.

use std::convert::Infallible;
use std::fmt::Display;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Fields, Keys, Rejection, SourceRecord, Transaction};

/// The events of one stream, and what they do.
///
/// Every method must be a pure function of its arguments: no clock, randomness, I/O or global
/// state, and no result or row that depends on a hash map's order. They run on several replicas
/// and again in recovery, and must always agree.
pub trait Event: 'static {
    /// What an applied event reports. The fields of a struct become fields of the result, and `()`
    /// adds none. Any other value, or a struct that uses one of the result's own names (`offset`,
    /// `epoch`, `position`, `id`, `status`), appears whole under `output`.
    type Output: Serialize;

    /// Copies into the event what it needs of its record's key, time and headers. It is called once
    /// the record's value is parsed, before any other method.
    fn receive(&mut self, record: &SourceRecord) -> Result<(), Rejection> {
        let _ = record;
        Ok(())
    }

    /// The `id` of the result, and its key in Kafka. Two events with the same id both run, unless
    /// their stream runs each id [once](crate::ApplicationBuilder::once_per_id).
    fn id(&self) -> Option<impl Display> {
        None::<Infallible>
    }

    /// Names every key that [`apply`](Self::apply) may touch, in any order.
    fn declare(&self, keys: &mut Keys);

    /// Runs the event on the rows it declared. All of its writes take effect, or none.
    fn apply(&self, transaction: &mut Transaction) -> Result<Self::Output, Rejection>;
}

/// Whether `id`, an event's method, can return one. The default's result has no room for any.
pub(crate) fn can_have_id<'a, E: 'a, Id>(_id: impl Fn(&'a E) -> Option<Id>) -> bool {
    size_of::<Option<Id>>() > 0
}

/// How a stream's events are read, and how they travel between nodes.
///
/// [`stream`](crate::ApplicationBuilder::stream) parses with `serde_json` and ships the JSON itself.
/// A codec is for other formats, stricter checks or more speed. Like an [`Event`], it must be pure.
pub trait Codec<E>: Send + Sync + 'static {
    /// Reads a record's value, which may be any bytes.
    fn parse(&self, value: &[u8]) -> Result<E, Rejection>;

    /// Whether [`parse`](Self::parse) looks for [`Fields::of`] its value. If not, it gets an event that
    /// came through a schema registry as JSON, which costs more.
    fn reads_fields(&self) -> bool {
        false
    }

    /// Whether it refuses every record that is not UTF-8 text. If so, such a line in a posted batch is
    /// rejected alone. If not, the whole batch is refused, as its line feeds may lie within binary events.
    fn reads_only_text(&self) -> bool {
        false
    }

    /// Appends the form in which `event`, parsed from `value`, travels to where it is applied.
    fn pack(&self, event: &E, value: &[u8], packed: &mut Vec<u8>) {
        let _ = event;
        packed.extend_from_slice(value);
    }

    /// Undoes [`pack`](Self::pack).
    fn unpack(&self, packed: &[u8]) -> Option<E> {
        self.parse(packed).ok()
    }
}

pub(crate) struct Json;

impl<E: DeserializeOwned> Codec<E> for Json {
    fn reads_only_text(&self) -> bool {
        true
    }

    fn reads_fields(&self) -> bool {
        true
    }

    fn parse(&self, value: &[u8]) -> Result<E, Rejection> {
        if let Some(fields) = Fields::of(value) {
            return fields.deserialize();
        }
        crate::numbers::from_json(value)
            .map_err(|error| Rejection::new(Rejection::MALFORMED).with_detail(error.to_string()))
    }
}
