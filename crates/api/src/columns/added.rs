//! Reading a row that has fewer or more columns than its type.
//!
//! A stored row is its fields one after the other, each at least a byte long. An older row simply
//! ends early, and serde fills in the remaining fields from their `#[serde(default)]`.

use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, SeqAccess, Visitor};
use serde::forward_to_deserialize_any;

use super::RowError;
use super::sample::Sample;
use crate::{Record, stored};

/// Reads a stored row of this or any earlier version of its table.
#[inline]
pub(crate) fn read_row<R: DeserializeOwned>(bytes: &[u8]) -> Option<R> {
    stored::read(bytes).or_else(|| read_shorter(bytes))
}

#[inline(never)]
fn read_shorter<R: DeserializeOwned>(bytes: &[u8]) -> Option<R> {
    let mut fields = StoredFields::new(bytes, 0);
    let row = R::deserialize(Row(&mut fields)).ok()?;
    (!bytes.is_empty() && fields.unread.is_empty()).then_some(row)
}

/// Reads as many of a stored row's columns as `R` has.
pub(crate) fn read_first_columns<R: DeserializeOwned>(bytes: &[u8]) -> Option<R> {
    R::deserialize(Row(&mut StoredFields::new(bytes, 0))).ok()
}

/// What follows the first `count` columns of a stored `R`.
pub(crate) fn columns_after<R: DeserializeOwned>(bytes: &[u8], count: usize) -> Option<&[u8]> {
    let mut fields = StoredFields::new(bytes, count);
    R::deserialize(Row(&mut fields)).ok().map(|_| fields.after_count)
}

/// Whether `R` is certain to refuse a row of only its first `count` fields.
pub(crate) fn lacks_defaults<R: DeserializeOwned>(count: usize) -> bool {
    let mut fields = SampleFields { left: count, ended: false };
    R::deserialize(Row(&mut fields)).is_err() && fields.ended
}

/// The stored forms of some columns, end to end.
#[derive(Default)]
pub(crate) struct Fields {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Fields {
    pub fn get(&self, column: usize) -> &[u8] {
        &self.bytes[column.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[column]]
    }

    /// Adds the `count` columns of a compact key.
    pub fn add_key<K: Record>(&mut self, key: &[u8], count: usize) -> Option<()> {
        if count > 1 {
            return self.add::<K>(key, count);
        }
        self.push(key);
        Some(())
    }

    /// Adds one column.
    pub fn push(&mut self, field: &[u8]) {
        self.bytes.extend_from_slice(field);
        self.ends.push(self.bytes.len());
    }

    /// Adds the first `count` columns of a row. Those that an older row lacks have their defaults.
    pub fn add_row<R: Record>(&mut self, row: &[u8], count: usize) -> Option<()> {
        let whole = || postcard::to_stdvec(&read_row::<R>(row)?).ok();
        self.add::<R>(row, count).or_else(|| self.add::<R>(&whole()?, count))
    }

    fn add<T: Record>(&mut self, bytes: &[u8], count: usize) -> Option<()> {
        let (before, end) = (self.ends.len(), self.bytes.len() + bytes.len());
        let fields = StoredFields::new(bytes, 0);
        let mut cutter = Cutter { fields, end, ends: &mut self.ends, left: count };
        // It fails on purpose once it has enough, so that the rest is not read.
        _ = T::deserialize(Row(&mut cutter));
        if cutter.left > 0 {
            self.ends.truncate(before);
            return None;
        }
        self.bytes.extend_from_slice(&bytes[..bytes.len() - cutter.fields.unread.len()]);
        Some(())
    }
}

/// Notes where each of the next `left` fields ends, given where the last of all does.
struct Cutter<'a, 'de> {
    fields: StoredFields<'de>,
    end: usize,
    ends: &'a mut Vec<usize>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Cutter<'_, 'de> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> postcard::Result<Option<S::Value>> {
        if self.left == 0 || self.fields.unread.is_empty() {
            return Err(postcard::Error::DeserializeUnexpectedEnd);
        }
        let value = self.fields.next_element_seed(seed)?;
        self.ends.push(self.end - self.fields.unread.len());
        self.left -= 1;
        Ok(value)
    }
}

struct Row<Fields>(Fields);

impl<'de, Fields: SeqAccess<'de>> Deserializer<'de> for Row<Fields> {
    type Error = Fields::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        visitor.visit_seq(self.0)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        visitor.visit_newtype_struct(self)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        unit unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

struct StoredFields<'de> {
    unread: &'de [u8],
    /// How many more fields `after_count` is to pass over.
    count: usize,
    after_count: &'de [u8],
}

impl<'de> StoredFields<'de> {
    fn new(bytes: &'de [u8], count: usize) -> Self {
        Self { unread: bytes, count, after_count: bytes }
    }
}

impl<'de> SeqAccess<'de> for StoredFields<'de> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> postcard::Result<Option<S::Value>> {
        if self.unread.is_empty() {
            return Ok(None);
        }
        let mut field = postcard::Deserializer::from_bytes(self.unread);
        let value = seed.deserialize(&mut field)?;
        self.unread = field.finalize()?;
        if self.count > 0 {
            (self.count, self.after_count) = (self.count - 1, self.unread);
        }
        Ok(Some(value))
    }
}

struct SampleFields {
    left: usize,
    /// Whether every sample was accepted, and a further field asked for.
    ended: bool,
}

impl<'de> SeqAccess<'de> for SampleFields {
    type Error = RowError;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, RowError> {
        self.ended = self.left == 0;
        self.left = self.left.saturating_sub(1);
        if self.ended { Ok(None) } else { seed.deserialize(Sample).map(Some) }
    }
}
