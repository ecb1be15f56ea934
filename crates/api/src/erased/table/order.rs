//! The keys of an [ordered](crate::Table::ordered_under) table, whose bytes sort as their values do.
//!
//! A key is written in its usual compact form, and then recoded column by column. No column's bytes
//! begin another value's, so the keys under a prefix of columns are those under a prefix of bytes.
//!
//! | column | bytes |
//! | --- | --- |
//! | a number from 0, `bool`, or enum's position | `0x80` plus its length, then big-endian without leading zeros |
//! | a negative number | the same for its complement, with every bit flipped |
//! | text or bytes | each zero followed by `0xff`, then two zeros |
//! | UUID or `[u8; N]` | as they are |
//!
//! Ledgers store these bytes, so they must never change.

use serde::Serialize;

use super::TableSchema;
use crate::columns::{Cell, Column, ColumnKind, RowError, StoredForm, convert};
use crate::erased::{KEY_PREFIX_BYTES, MAX_KEY_BYTES, table_scope};
use crate::{Placement, Rejection, short, stored};

const FROM_ZERO: u8 = 0x80;
const UUID_BYTES: usize = 16;
/// A key of up to this size is recoded without an allocation.
const SHORT_KEY_BYTES: usize = 64;

/// How a table's keys are recoded.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct KeyOrder {
    /// How many of the first columns place a row.
    pub parent_columns: usize,
    codings: Vec<Coding>,
}

/// A column's compact form.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Coding {
    U8,
    I8,
    Unsigned,
    Signed,
    Bytes,
    Uuid,
    Array(usize),
}

impl KeyOrder {
    pub(super) fn new(
        parent_columns: usize,
        columns: &[Column],
        forms: &[StoredForm],
    ) -> Result<KeyOrder, String> {
        if !(1..columns.len()).contains(&parent_columns) {
            return Err(format!(
                "ordered_under({parent_columns}) must leave at least one of its key's {} columns \
                 for the parent, and one to order by",
                columns.len()
            ));
        }
        let coding = |(column, form): (&Column, _)| {
            Coding::of(column, form).ok_or(format!(
                "key column {} has no order; use an integer, a string, bytes, a bool, an enum \
                 without aliases, a Decimal, a Timestamp or a Uuid",
                column.name
            ))
        };
        let codings = columns.iter().zip(forms).map(coding).collect::<Result<_, _>>()?;
        Ok(KeyOrder { parent_columns, codings })
    }

    /// Recodes the compact key, or first columns of one, that `out` holds from `start` on. Returns
    /// the placement of its parent.
    pub fn recode(&self, out: &mut Vec<u8>, start: usize) -> Option<Placement> {
        let (copy, long): ([u8; SHORT_KEY_BYTES], _);
        let compact = match out.len() - start {
            length @ ..=SHORT_KEY_BYTES => {
                short::append_array(out, [0; SHORT_KEY_BYTES]);
                copy = *out[start..].first_chunk()?;
                &copy[..length]
            }
            _ => {
                long = out[start..].to_vec();
                &long[..]
            }
        };
        out.truncate(start);
        let (parent, others) = self.codings.split_at(self.parent_columns);
        let mut rest = parent.iter().try_fold(compact, |rest, it| it.to_sorting(rest, out))?;
        let placement = Placement::of_stored(&compact[..compact.len() - rest.len()]);
        let mut others = others.iter();
        while !rest.is_empty() {
            rest = others.next()?.to_sorting(rest, out)?;
        }
        Some(placement)
    }

    /// How many bytes the parent takes at the front of a compact key.
    pub(super) fn compact_parent_bytes(&self, compact: &[u8]) -> Option<usize> {
        let (mut parent, unused) = (self.codings[..self.parent_columns].iter(), &mut Vec::new());
        Some(
            compact.len() - parent.try_fold(compact, |rest, it| it.to_sorting(rest, unused))?.len(),
        )
    }

    /// The compact form of the parent at the front of a recoded key.
    pub(super) fn compact_parent(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (mut parent, mut out) = (self.codings[..self.parent_columns].iter(), Vec::new());
        parent.try_fold(key, |rest, it| it.to_compact(rest, &mut out)).map(|_| out)
    }

    /// The compact form of a recoded key.
    pub(super) fn compact(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut out = Vec::with_capacity(key.len());
        let rest = self.codings.iter().try_fold(key, |rest, it| it.to_compact(rest, &mut out))?;
        rest.is_empty().then_some(out)
    }
}

impl Coding {
    pub fn of(column: &Column, form: &StoredForm) -> Option<Coding> {
        Some(match (column.kind, form.first_steps()) {
            (ColumnKind::Uuid, ["bytes"]) => Self::Uuid,
            (ColumnKind::Timestamp, ["i64"]) | (ColumnKind::Decimal(_), ["i128"]) => Self::Signed,
            // Nothing says how its text, which a prefix is given as, relates to its bytes.
            _ if form.is_twofold || form.aliases > 0 => return None,
            (ColumnKind::Bytes, ["u8", ..]) => Self::Array(column.length?),
            (_, ["bool" | "u8"]) => Self::U8,
            (_, ["i8"]) => Self::I8,
            (_, ["u16" | "u32" | "u64" | "u128"] | ["enum", _]) => Self::Unsigned,
            (_, ["i16" | "i32" | "i64" | "i128"]) => Self::Signed,
            (_, ["text" | "bytes"] | ["list", "u8"]) => Self::Bytes,
            _ => return None,
        })
    }

    /// Appends the column at the front of `compact`, and returns what follows it.
    #[inline(always)]
    pub fn to_sorting<'a>(self, compact: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
        // Nearly all numbers take these few steps.
        if let (Self::Unsigned, Some((number, rest))) = (self, take_small(compact)) {
            let (zeros, digits) = (number.leading_zeros() / 8, 8 - number.leading_zeros() / 8);
            short::append_array(out, [FROM_ZERO + digits as u8]);
            short::append_first(out, number.wrapping_shl(8 * zeros).to_be_bytes(), digits as usize);
            return Some(rest);
        }
        self.any_to_sorting(compact, out)
    }

    fn any_to_sorting<'a>(self, compact: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
        match self {
            Self::U8 => take(compact, |it: u8| put_number(it.into(), 0, out)),
            Self::I8 => take(compact, |it: i8| put_signed(it.into(), out)),
            Self::Unsigned => take(compact, |it| put_number(it, 0, out)),
            Self::Signed => take(compact, |it| put_signed(it, out)),
            Self::Uuid => take(compact, |it| out.extend_from_slice(it)),
            Self::Bytes => take(compact, |bytes| put_escaped(bytes, out)),
            Self::Array(length) => copy(compact, length, out),
        }
    }

    /// What follows the recoded column at the front of `key`.
    #[inline]
    fn skip(self, mut key: &[u8]) -> Option<&[u8]> {
        match self {
            Self::U8 | Self::I8 | Self::Unsigned | Self::Signed => {
                let head = *key.first()?;
                key.get(1 + usize::from(head.max(!head) - FROM_ZERO)..)
            }
            Self::Bytes => loop {
                if *key.split_off_first()? == 0 && *key.split_off_first()? == 0 {
                    break Some(key);
                }
            },
            Self::Uuid => key.get(UUID_BYTES..),
            Self::Array(length) => key.get(length..),
        }
    }

    /// Undoes [`Coding::to_sorting`].
    fn to_compact<'a>(self, mut key: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
        let written = match self {
            Self::U8 | Self::I8 => stored::append(&(take_number(&mut key)? as u8), out),
            Self::Unsigned => stored::append(&take_number(&mut key)?, out),
            Self::Signed => stored::append(&take_number(&mut key)?.cast_signed(), out),
            Self::Bytes => stored::append(&take_escaped(&mut key)?, out),
            Self::Uuid => stored::append(key.split_off(..UUID_BYTES)?, out),
            Self::Array(length) => return copy(key, length, out),
        };
        written.ok().map(|()| key)
    }
}

/// A compact number of up to 63 bits, and what follows it.
#[inline(always)]
fn take_small(mut compact: &[u8]) -> Option<(u64, &[u8])> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = *compact.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((number, compact));
        }
    }
    None
}

fn take<'a, T: serde::Deserialize<'a>>(compact: &'a [u8], put: impl FnOnce(T)) -> Option<&'a [u8]> {
    let (value, rest) = postcard::take_from_bytes(compact).ok()?;
    put(value);
    Some(rest)
}

fn copy<'a>(mut bytes: &'a [u8], length: usize, out: &mut Vec<u8>) -> Option<&'a [u8]> {
    out.extend_from_slice(bytes.split_off(..length)?);
    Some(bytes)
}

fn put_signed(number: i128, out: &mut Vec<u8>) {
    match number {
        0.. => put_number(number.cast_unsigned(), 0, out),
        _ => put_number(!number.cast_unsigned(), u8::MAX, out),
    }
}

fn put_number(number: u128, flip: u8, out: &mut Vec<u8>) {
    let digits = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
    out.push((FROM_ZERO + digits.len() as u8) ^ flip);
    out.extend(digits.iter().map(|digit| digit ^ flip));
}

/// A negative number comes in two's complement.
fn take_number(key: &mut &[u8]) -> Option<u128> {
    let head = *key.split_off_first()?;
    let (head, sign) = if head < FROM_ZERO { (!head, u128::MAX) } else { (head, 0) };
    let digits = key.split_off(..usize::from(head - FROM_ZERO))?;
    Some(digits.iter().fold(sign, |number, &digit| number << 8 | u128::from(digit)))
}

pub(super) fn put_escaped(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        out.push(byte);
        out.extend((byte == 0).then_some(u8::MAX));
    }
    out.extend([0, 0]);
}

pub(super) fn take_escaped(key: &mut &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let byte = *key.split_off_first()?;
        if byte == 0 && *key.split_off_first()? == 0 {
            return Some(bytes);
        }
        bytes.push(byte);
    }
}

impl TableSchema {
    /// How many of its key's columns are the parent, if the table is ordered.
    #[inline]
    pub fn parent_columns(&self) -> Option<usize> {
        self.order.as_ref().map(|order| order.parent_columns)
    }

    /// Whether it keeps its keys [in order](crate::Table::ordered_under).
    #[inline]
    pub fn is_ordered(&self) -> bool {
        self.order.is_some()
    }

    /// The bytes that a stored key or prefix shares with all under its parent, if the table is ordered.
    #[inline]
    pub fn parent_of<'k>(&self, key: &'k [u8]) -> Option<&'k [u8]> {
        let KeyOrder { parent_columns, codings } = self.order.as_ref()?;
        let own = key.get(KEY_PREFIX_BYTES..)?;
        let rest = codings[..*parent_columns].iter().try_fold(own, |rest, it| it.skip(rest))?;
        Some(&key[..key.len() - rest.len()])
    }

    /// Whether one of its declared keys stands for the whole table, or for a parent.
    #[inline]
    pub fn is_scope(&self, key: &[u8]) -> bool {
        <[u8; KEY_PREFIX_BYTES]>::try_from(key).is_ok_and(|key| key == table_scope(self.id))
            || self.parent_of(key).is_some_and(|it| it.len() == key.len())
    }

    /// Writes into the empty `out` the bytes with which the keys that have these first columns begin.
    pub(crate) fn append_prefix(
        &self,
        prefix: &impl Serialize,
        out: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        short::append_array(out, [self.id.0, 0, 0]);
        stored::append(prefix, out).map_err(|error| {
            Rejection::encoding_failed(format!("a key of {} can't be stored: {error}", self.name))
        })?;
        let placement = self.order.as_ref().and_then(|it| it.recode(out, KEY_PREFIX_BYTES));
        let slot = placement.ok_or_else(|| self.needs_parent("declares or scans"))?.slot;
        out[1..KEY_PREFIX_BYTES].copy_from_slice(&slot.to_be_bytes());
        if out.len() > MAX_KEY_BYTES {
            let what = format!("a key of {}", self.name);
            return Err(Rejection::too_large(&what, out.len() as u64, MAX_KEY_BYTES));
        }
        Ok(())
    }

    #[cold]
    pub(crate) fn needs_parent(&self, verb: &str) -> Rejection {
        let name = self.name;
        let detail = match self.parent_columns() {
            Some(count) => {
                let columns = Vec::from_iter(self.columns[..count].iter().map(|it| it.name));
                format!(
                    "an event {verb} {name} under one parent, which is ({})",
                    columns.join(", ")
                )
            }
            None => format!("table {name} has no parents, as it is not ordered_under any"),
        };
        Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(detail)
    }

    /// The bytes with which every stored key begins that has these first columns, and no other does.
    pub fn prefix_from_text(&self, values: &[String]) -> Result<Vec<u8>, RowError> {
        let order = self.order.as_ref().ok_or_else(|| RowError::new("the table is not ordered"))?;
        if !(order.parent_columns..=self.key_column_count).contains(&values.len()) {
            let names = Vec::from_iter(self.key_columns().iter().map(|column| column.name));
            let (least, most) = (names[..order.parent_columns].join(","), names.join(","));
            return Err(RowError::new(format!("expected at least {least}, and at most {most}")));
        }
        let mut prefix = vec![self.id.0, 0, 0];
        for ((column, &coding), value) in self.columns.iter().zip(&order.codings).zip(values) {
            let mut append = || {
                let cell = convert::any(column.kind, Cell::Text(value))?;
                let refusal = || RowError::new(format!("it cannot hold \"{:.80}\"", cell.cell()));
                append_compact(column, coding, cell.cell(), &mut prefix).ok_or_else(refusal)
            };
            append().map_err(|error| error.in_column(column))?;
        }
        let placement = order.recode(&mut prefix, KEY_PREFIX_BYTES);
        let placement = placement.filter(|_| prefix.len() <= MAX_KEY_BYTES);
        let slot = placement.ok_or_else(|| RowError::new("it is longer than any key"))?.slot;
        prefix[1..KEY_PREFIX_BYTES].copy_from_slice(&slot.to_be_bytes());
        Ok(prefix)
    }
}

/// Writes a cell as the key's own type would, which cannot be built from only some of its columns.
fn append_compact(column: &Column, coding: Coding, cell: Cell, out: &mut Vec<u8>) -> Option<()> {
    let written = match (coding, Some(cell).filter(|&it| column.holds(it))?) {
        (_, Cell::Bool(value)) => stored::append(&value, out),
        (Coding::U8, Cell::U64(value)) => stored::append(&u8::try_from(value).ok()?, out),
        (Coding::I8, Cell::I64(value)) => stored::append(&i8::try_from(value).ok()?, out),
        (_, Cell::U64(value)) => stored::append(&value, out),
        (_, Cell::I64(value)) => stored::append(&value, out),
        (_, Cell::U128(value)) => stored::append(&value, out),
        (_, Cell::I128(value) | Cell::Decimal(value, _)) => stored::append(&value, out),
        (_, Cell::Timestamp(time)) => stored::append(&time, out),
        (_, Cell::Uuid(uuid)) => stored::append(&uuid, out),
        (Coding::Unsigned, Cell::Text(name)) => stored::append(&column.position_of(name)?, out),
        (_, Cell::Text(text)) => stored::append(text, out),
        (Coding::Array(length), Cell::Bytes(bytes)) => {
            return copy(bytes, length, out)?.is_empty().then_some(());
        }
        (_, Cell::Bytes(bytes)) => stored::append(bytes, out),
        (_, Cell::Null | Cell::List(_) | Cell::Struct(_)) => return None,
    };
    written.ok()
}
