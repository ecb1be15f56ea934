//! Values. They are `Copy`, and borrow from the event, the program, the rows or an arena.

use std::cell::Cell;
use std::cmp::Ordering;
use std::fmt;
use std::ops::RangeInclusive;

use ledgerline_api::erased::{PADDING_BYTES, Padded, copy_short};
use ledgerline_api::{Timestamp, Uuid};

use crate::growth::Heap;
use crate::numeric::Numeric;
use crate::outcome::{Ran, Stop};

pub(crate) const MAX_VALUE_BYTES: usize = 1 << 20;
/// What one step of one event may take from its arena.
const MAX_STEP_BYTES: usize = 256 << 20;
/// Up to this many bytes are copied into room of a fixed size, which is quicker to clear.
const SHORT_BYTES: usize = 120;
/// The years 1 to 9999, in microseconds since 1970.
pub(crate) const YEARS: RangeInclusive<i64> = -62_135_596_800_000_000..=253_402_300_799_999_999;
/// PostgreSQL's limit on the columns of a table or a composite.
pub(crate) const MAX_COLUMNS: usize = 1600;
pub(crate) static NULLS: [Value<'static>; MAX_COLUMNS] = [Value::Null; MAX_COLUMNS];

/// A value for each column, in the table's order.
pub type Row<'a> = &'a [Value<'a>];

/// Any value. `==` compares representations, which for stored values of one column is SQL's `=`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Value<'a> {
    /// SQL's NULL.
    Null,
    /// Depends on rows or on `now()`. It occurs only while keys are being declared.
    Unknown,
    /// A `boolean`.
    Bool(bool),
    /// An `integer` or a `bigint`.
    Int(i64),
    /// A `numeric`: the little-endian bytes of an `i128`, and how many of its digits are decimals.
    /// A stored one has its column's scale.
    Numeric([u8; 16], u16),
    /// A `numeric` that is too long for an `i128`, and so is never stored.
    LongNumeric(&'a [u8], u16),
    /// A `text`.
    Text(&'a str),
    /// A `uuid`.
    Uuid(Uuid),
    /// A `timestamptz`, in microseconds since 1970.
    Time(i64),
    /// A composite's fields.
    Row(Row<'a>),
    /// An array's elements.
    Array(&'a [Value<'a>]),
}

impl Value<'_> {
    /// Whether it is NULL itself, unlike a composite whose fields are.
    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    #[inline]
    pub(crate) fn is_unknown(&self) -> bool {
        matches!(self, Value::Unknown)
    }

    /// The order of two scalars of one type, or of two numbers. `None` if either is NULL.
    #[inline]
    pub fn compare(&self, other: &Value) -> Option<Ordering> {
        match (self, other) {
            (Value::Int(left), Value::Int(right)) => Some(left.cmp(right)),
            (Value::Text(left), Value::Text(right)) => Some(left.cmp(right)),
            _ => self.compare_others(other),
        }
    }

    fn compare_others(&self, other: &Value) -> Option<Ordering> {
        Some(match (self, other) {
            (Value::Time(left), Value::Time(right)) => left.cmp(right),
            (Value::Bool(left), Value::Bool(right)) => left.cmp(right),
            (Value::Uuid(left), Value::Uuid(right)) => left.cmp(right),
            _ => Numeric::of(self)?.compare(&Numeric::of(other)?),
        })
    }

    /// Its size, as the limit on a value counts it.
    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            Value::Text(text) => text.len(),
            Value::LongNumeric(bytes, _) => bytes.len(),
            Value::Numeric(..) | Value::Uuid(_) => 16,
            Value::Row(items) | Value::Array(items) => items.iter().map(Value::size_bytes).sum(),
            _ => 8,
        }
    }
}

/// As `==`, for keys.
#[inline(always)]
pub(crate) fn are_same(left: &[Value], right: &[Value]) -> bool {
    match (left, right) {
        ([Value::Int(left)], [Value::Int(right)]) => left == right,
        _ => left == right,
    }
}

/// A scalar as text, such as an event's id or a record's key. Anything else prints nothing.
impl fmt::Display for Value<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Value::Bool(value) => value.fmt(out),
            Value::Int(value) => value.fmt(out),
            Value::Text(text) => text.fmt(out),
            Value::Uuid(uuid) => uuid.fmt(out),
            Value::Time(micros) => Timestamp::from_unix_micros(*micros).fmt(out),
            _ => Numeric::of(self).map_or(Ok(()), |number| number.fmt(out)),
        }
    }
}

/// Holds the values that events make. Reset it between events or batches, and it stops allocating.
#[derive(Debug, Default)]
pub struct Arena {
    bump: Heap,
    /// Counted here, because what the allocator holds depends on earlier events.
    step_bytes: Cell<usize>,
}

impl Arena {
    /// Drops every value, and keeps the memory, unless a rare event has taken much.
    #[inline]
    pub fn reset(&mut self) {
        if self.bump.allocated_bytes() > MAX_VALUE_BYTES {
            self.bump = Heap::default();
        }
        self.bump.reset();
        self.begin_step();
    }

    /// Lends it for one step of an event. What a rare event has taken is freed at once, since the next may never come.
    #[inline]
    pub(crate) fn lend<T>(&mut self, step: impl FnOnce(&Arena) -> T) -> T {
        self.reset();
        let result = step(self);
        if self.step_bytes.get() > MAX_VALUE_BYTES {
            self.reset();
        }
        result
    }

    /// Copies values in, such as those of a row that has been decoded.
    #[inline]
    pub fn row<'a>(&'a self, values: &[Value<'a>]) -> &'a mut [Value<'a>] {
        self.bump.alloc_slice_copy(values)
    }

    /// Copies text in.
    pub fn text(&self, text: &str) -> &str {
        self.bump.alloc_str(text)
    }

    #[inline(always)]
    pub(crate) fn filled<T: Copy>(&self, count: usize, value: T) -> &mut [T] {
        self.bump.alloc_slice_fill_copy(count, value)
    }

    /// Copies an event in.
    pub(crate) fn keep(&self, bytes: &[u8]) -> &[u8] {
        self.bump.alloc_slice_copy(bytes)
    }

    /// Copies an event or a row in, so that it can be read a word at a time.
    #[inline(always)]
    pub(crate) fn padded(&self, bytes: &[u8]) -> Padded<'_> {
        self.step_bytes.set(self.step_bytes.get() + bytes.len());
        let copy = match bytes.len() {
            ..=SHORT_BYTES => self.bump.alloc([0; SHORT_BYTES + PADDING_BYTES]),
            length => self.filled(length + PADDING_BYTES, 0),
        };
        copy_short(&mut copy[..bytes.len()], bytes);
        Padded::of(&copy[..bytes.len() + PADDING_BYTES])
    }

    #[inline]
    pub(crate) fn begin_step(&self) {
        self.step_bytes.set(0);
    }

    #[inline]
    pub(crate) fn is_exhausted(&self) -> bool {
        self.step_bytes.get() > MAX_STEP_BYTES
    }

    #[inline]
    fn charge(&self, bytes: usize) -> Ran<'static, ()> {
        self.step_bytes.set(self.step_bytes.get() + bytes);
        if self.is_exhausted() { Err(Stop::TOO_LARGE) } else { Ok(()) }
    }

    #[inline]
    pub(crate) fn copy<'a>(&'a self, values: &[Value<'a>]) -> Ran<'static, &'a mut [Value<'a>]> {
        self.charge(values.len() * 24)?;
        Ok(self.row(values))
    }

    #[inline(always)]
    pub(crate) fn one<'a>(&'a self, value: &Value<'a>) -> Ran<'static, Row<'a>> {
        self.charge(24)?;
        Ok(std::slice::from_ref(self.bump.alloc(*value)))
    }

    #[inline]
    pub(crate) fn nulls<'a>(&'a self, count: usize) -> Ran<'static, &'a mut [Value<'a>]> {
        self.charge(count * 24)?;
        Ok(self.bump.alloc_slice_fill_copy(count, Value::Null))
    }

    pub(crate) fn bytes(&self, bytes: &[u8]) -> Ran<'static, &[u8]> {
        self.charge(bytes.len())?;
        Ok(self.bump.alloc_slice_copy(bytes))
    }

    pub(crate) fn join(&self, left: &str, right: &str) -> Ran<'static, &str> {
        let length = left.len() + right.len();
        if length > MAX_VALUE_BYTES {
            return Err(Stop::TOO_LARGE);
        }
        self.charge(length)?;
        Ok(self.bump.join_texts(left, right))
    }

    /// It is charged as a copy, though it is mostly none.
    pub(crate) fn append<'a>(
        &'a self,
        elements: Row<'a>,
        last: Value<'a>,
    ) -> Ran<'static, Row<'a>> {
        self.charge((elements.len() + 1) * 24)?;
        Ok(self.bump.join(elements, &[last]))
    }

    pub(crate) fn print(&self, value: &Value) -> Ran<'static, &str> {
        let text = bumpalo::format!(in &*self.bump, "{}", value).into_bump_str();
        self.charge(text.len())?;
        Ok(text)
    }
}
