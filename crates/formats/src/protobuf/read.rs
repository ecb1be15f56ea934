//! From Protobuf's bytes to tokens.
//!
//! Fields may come in any order and more than once, and those that are zero do not come at all. So a
//! message is first scanned into entries, and then written out in the order of its type.

use std::ops::Range;

use ledgerline_api::erased::{without_exponent, write_single};
use ledgerline_api::{Fields, Timestamp, Token};

use super::{DELIMITED, FIXED_32, FIXED_64, Field, Kind, Meaning, Message, Schema, Shape, VARINT};
use crate::wire::{Budget, Input, OUT_OF_RANGE, unzigzag};
use crate::{Rules, Unreadable, decimal};

const NO_DECIMAL: Unreadable = "a decimal is not text";
pub(super) const NO_MESSAGE: Unreadable = "it names a message that its schema lacks";

/// One value as it was sent.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    /// An index into its message's fields.
    field: u32,
    /// Whether it has another wire type than its field: it is a packed list, or an undefined enum.
    is_packed: bool,
    /// The number. For a delimited value, where it begins in the record, above 32 bits of length.
    bits: u64,
}

/// How a record fits a message that it can be read as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fit {
    Exact,
    WithUnknownFields,
}

impl Schema {
    #[inline]
    pub(super) fn read_as(
        &self,
        message: &Message,
        record: &[u8],
        (budget, rules): (Budget, Rules),
        entries: &mut Vec<Entry>,
        out: &mut Vec<u8>,
    ) -> Result<Fit, Unreadable> {
        entries.clear();
        entries.push(Entry { field: 0, is_packed: false, bits: record.len() as u64 });
        let mut reader =
            Reader { schema: self, record, entries, budget, rules, out, fit: Fit::Exact };
        reader.message(message, 0..1, 0).map(|()| reader.fit)
    }
}

struct Reader<'a> {
    schema: &'a Schema,
    record: &'a [u8],
    /// Those of each message that is being read, outermost first.
    entries: &'a mut Vec<Entry>,
    budget: Budget,
    rules: Rules,
    out: &'a mut Vec<u8>,
    fit: Fit,
}

impl<'a> Reader<'a> {
    /// Appends the message that these entries come to when they are merged.
    fn message(
        &mut self,
        message: &Message,
        parts: Range<usize>,
        depth: usize,
    ) -> Result<(), Unreadable> {
        self.budget.spend(message.fields.len(), depth, self.out)?;
        let first = self.entries.len();
        for part in parts {
            self.scan(&message.fields, self.entries[part].bits, first)?;
        }
        if !self.entries[first..].is_sorted_by_key(|entry| entry.field) {
            self.entries[first..].sort_by_key(|entry| entry.field);
        }
        let last = |field| {
            self.entries[first..].iter().rfind(|it| it.field == field).map_or(0, |it| it.bits)
        };
        match message.meaning {
            Meaning::Timestamp => self.timestamp(last(0).cast_signed(), last(1) as i32),
            Meaning::Decimal => {
                let is_first = self.rules == Rules::First;
                let places = if is_first { last(2).cast_signed() } else { (last(2) as i32).into() };
                decimal::read(self.bytes(last(0)), places, self.rules, self.out)?;
            }
            Meaning::DecimalText => {
                // In JSON, a positive exponent is refused as a spreadsheet's rounding.
                let text = Some(self.bytes(last(0))).filter(|text| !text.is_empty());
                let text = str::from_utf8(text.unwrap_or(b"0")).map_err(|_| NO_DECIMAL)?;
                let plain = text.contains(['e', 'E']).then(|| without_exponent(text)).flatten();
                Token::Text(plain.as_deref().unwrap_or(text).as_bytes()).write(self.out);
            }
            Meaning::Object => {
                let mut next = first;
                Token::Object.write(self.out);
                for (index, field) in (0..).zip(&message.fields) {
                    let sent = self.take_sent(&mut next, index);
                    self.field(field, sent, depth + 1)?;
                }
                Token::End.write(self.out);
            }
            Meaning::MapEntry | Meaning::Wrapper => {
                let (mut next, start) = (first, self.out.len());
                for (index, field) in (0..).zip(&message.fields) {
                    let sent = self.take_sent(&mut next, index);
                    self.value(field.kind, sent, depth + 1)?;
                    if index == 0 && message.meaning == Meaning::MapEntry {
                        self.turn_into_text(start);
                    }
                }
            }
        }
        self.entries.truncate(first);
        Ok(())
    }

    /// What is no time is given as its milliseconds, or failing that as text that no type takes for one.
    fn timestamp(&mut self, seconds: i64, nanos: i32) {
        let micros = seconds.saturating_mul(1_000_000).saturating_add((nanos / 1000).into());
        let (time, has_valid_nanos) =
            (Timestamp::from_unix_micros(micros), nanos.unsigned_abs() < 1_000_000_000);
        if time.unix_micros() == micros && has_valid_nanos || self.rules == Rules::First {
            return Token::Time(micros.div_euclid(1000), time).write(self.out);
        }
        let millis = i128::from(seconds) * 1000 + i128::from(nanos.div_euclid(1_000_000));
        match has_valid_nanos && i64::try_from(millis).is_ok() {
            true => Token::Integer(millis).write(self.out),
            false => Token::Text(format!("{seconds} s and {nanos} ns").as_bytes()).write(self.out),
        }
    }

    /// Adds an entry for each known field in the delimited value with these `bits`.
    #[inline(always)]
    fn scan(&mut self, fields: &[Field], bits: u64, first: usize) -> Result<(), Unreadable> {
        let mut input = Input(self.bytes(bits));
        let end = (bits >> 32) + input.0.len() as u64;
        while !input.0.is_empty() {
            let tag = input.varint()?;
            let (number, wire_type) = (tag >> 3, tag as u8 & 7);
            let mut bits = raw(&mut input, wire_type)?;
            if wire_type == DELIMITED {
                let start = end - input.0.len() as u64;
                input.take(bits.try_into().map_err(|_| OUT_OF_RANGE)?)?;
                bits |= start << 32;
            }
            let usual = number.checked_sub(1).ok_or("a field has the number 0")? as usize;
            let found = match fields.get(usual) {
                Some(field) if u64::from(field.number) == number => Ok(usual),
                _ => fields.binary_search_by_key(&number, |field| field.number.into()),
            };
            let Ok(index) = found else {
                self.fit = Fit::WithUnknownFields;
                continue;
            };
            let Field { kind, shape, .. } = fields[index];
            let is_packed = wire_type != kind.wire_type();
            if is_packed && (wire_type, shape) != (DELIMITED, Shape::List) {
                match (kind, self.rules, wire_type) {
                    (Kind::Undefined, Rules::First, _) => continue,
                    (Kind::Undefined, _, VARINT) => {}
                    _ => return Err("a field has another type than its schema says"),
                }
            }
            if let Shape::OneOf(_) = shape {
                self.clear_rivals(fields, index, first)?;
            }
            self.entries.push(Entry { field: index as u32, is_packed, bits });
        }
        Ok(())
    }

    fn clear_rivals(&mut self, all: &[Field], kept: usize, first: usize) -> Result<(), Unreadable> {
        self.budget.spend(self.entries.len() - first, 0, self.out)?;
        let is_rival = |index: usize| index != kept && all[index].shape == all[kept].shape;
        self.entries.extract_if(first.., |it| is_rival(it.field as usize)).for_each(drop);
        Ok(())
    }

    /// The entries from `next` on that are of this field.
    #[inline(always)]
    fn take_sent(&self, next: &mut usize, field: u32) -> Range<usize> {
        let start = *next;
        while self.entries.get(*next).is_some_and(|entry| entry.field == field) {
            *next += 1;
        }
        start..*next
    }

    #[inline(always)]
    fn field(&mut self, field: &Field, sent: Range<usize>, depth: usize) -> Result<(), Unreadable> {
        if sent.is_empty()
            && matches!(field.shape, Shape::Optional | Shape::Required | Shape::OneOf(_))
        {
            return Ok(());
        }
        field.name.write(self.out);
        match field.shape {
            Shape::List => self.repeated(Token::List, field.kind, sent, depth),
            Shape::Map => self.repeated(Token::Object, field.kind, sent, depth),
            _ => self.value(field.kind, sent, depth),
        }
    }

    fn repeated(
        &mut self,
        opening: Token,
        kind: Kind,
        sent: Range<usize>,
        depth: usize,
    ) -> Result<(), Unreadable> {
        opening.write(self.out);
        for index in sent {
            let Entry { is_packed, bits, .. } = self.entries[index];
            if is_packed && kind != Kind::Undefined {
                let mut input = Input(self.bytes(bits));
                while !input.0.is_empty() {
                    self.budget.spend(1, depth, self.out)?;
                    self.scalar(kind, raw(&mut input, kind.wire_type())?);
                }
            } else {
                self.budget.spend(1, depth, self.out)?;
                self.value(kind, index..index + 1, depth + 1)?;
            }
        }
        Token::End.write(self.out);
        Ok(())
    }

    /// Appends the last of these entries, or their merged message, or else the type's zero.
    #[inline(always)]
    fn value(&mut self, kind: Kind, sent: Range<usize>, depth: usize) -> Result<(), Unreadable> {
        if let Kind::Message(id) = kind {
            return self.message(self.schema.messages.get(id).ok_or(NO_MESSAGE)?, sent, depth);
        }
        match sent.last().map(|index| self.entries[index]) {
            Some(Entry { is_packed: true, bits, .. }) if kind == Kind::Undefined => {
                self.scalar(Kind::Int32, bits)
            }
            entry => self.scalar(kind, entry.map_or(0, |entry| entry.bits)),
        }
        Ok(())
    }

    #[inline(always)]
    fn scalar(&mut self, kind: Kind, bits: u64) {
        let integer = match kind {
            Kind::Int32 | Kind::Sfixed32 => (bits as i32).into(),
            Kind::Int64 | Kind::Sfixed64 => bits.cast_signed().into(),
            Kind::Uint32 | Kind::Fixed32 => (bits as u32).into(),
            Kind::Uint64 | Kind::Fixed64 => bits.into(),
            Kind::Sint32 => unzigzag((bits as u32).into()).into(),
            Kind::Sint64 => unzigzag(bits).into(),
            Kind::String => return Token::Text(self.bytes(bits)).write(self.out),
            _ => return self.rarer_scalar(kind, bits),
        };
        Token::Integer(integer).write(self.out);
    }

    fn rarer_scalar(&mut self, kind: Kind, bits: u64) {
        let token = match kind {
            Kind::Double => Token::Float(f64::from_bits(bits)),
            Kind::Float => return write_single(f32::from_bits(bits as u32), self.rules, self.out),
            Kind::Bool => Token::Bool(bits != 0),
            Kind::Enum(id) => {
                let values = self.schema.enums.get(id).map_or(&[][..], Vec::as_slice);
                match values.binary_search_by_key(&(bits as i32), |value| value.0) {
                    Ok(index) => Token::Text(values[index].1.as_bytes()),
                    Err(_) => Token::Integer((bits as i32).into()),
                }
            }
            _ => Token::Bytes(self.bytes(bits)),
        };
        token.write(self.out);
    }

    /// Makes a name of the map's key that was appended at `start`.
    fn turn_into_text(&mut self, start: usize) {
        let mut digits = itoa::Buffer::new();
        let text = match Fields::of_tokens(&self.out[start..]).token() {
            Some(Token::Integer(number)) => digits.format(number),
            Some(Token::Bool(value)) => ["false", "true"][usize::from(value)],
            _ => return,
        };
        self.out.truncate(start);
        Token::Text(text.as_bytes()).write(self.out);
    }

    /// `bits` are those of a delimited value that was scanned, or zero.
    #[inline(always)]
    fn bytes(&self, bits: u64) -> &'a [u8] {
        &self.record[(bits >> 32) as usize..][..bits as u32 as usize]
    }
}

/// A number, or the length of a delimited value.
#[inline(always)]
fn raw(input: &mut Input, wire_type: u8) -> Result<u64, Unreadable> {
    match wire_type {
        VARINT | DELIMITED => input.varint(),
        FIXED_64 => input.fixed().map(u64::from_le_bytes),
        FIXED_32 => input.fixed().map(|bytes| u32::from_le_bytes(bytes).into()),
        _ => Err("a field is a group, or of no known type"),
    }
}
