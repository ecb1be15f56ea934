//! Reads events in one pass, guided by their types, and writes results. A general parser would
//! lose what the rules depend on: repeated members, `-0`, and the digits of a number.

use std::io::Write;

use ledgerline_api::erased::{append_short, are_equal};
use ledgerline_api::{Timestamp, Uuid};
use smallvec::SmallVec;

use crate::numeric::Numeric;
use crate::outcome::Stop;
use crate::value::{MAX_VALUE_BYTES, YEARS};
use crate::{Arena, Column, Kind, Refusal, Row, Type, Value, run};

const MAX_DEPTH: usize = 64;

type Parsed<'a, T> = Result<T, Box<Refusal<'a>>>;

pub(crate) fn read_event<'a>(
    json: &'a [u8],
    inputs: &'a [Column],
    arena: &'a Arena,
) -> Result<Row<'a>, Refusal<'a>> {
    read(json, inputs, arena, true)
}

/// The same, whatever the inputs' domains say.
pub(crate) fn read_unchecked<'a>(
    json: &'a [u8],
    inputs: &'a [Column],
    arena: &'a Arena,
) -> Option<Row<'a>> {
    read(json, inputs, arena, false).ok()
}

fn read<'a>(
    json: &'a [u8],
    inputs: &'a [Column],
    arena: &'a Arena,
    checks_domains: bool,
) -> Result<Row<'a>, Refusal<'a>> {
    if json.len() > MAX_VALUE_BYTES {
        return Err(Stop::TOO_LARGE.into());
    }
    let text = str::from_utf8(json).map_err(|_| Refusal::malformed("the event is not UTF-8"))?;
    if text.starts_with('\u{feff}') {
        return Err(Refusal::malformed("the event begins with a UTF-8 byte-order mark"));
    }
    let mut reader = JsonReader { text, at: 0, arena, checks_domains };
    let values = reader.object(inputs, 1).map_err(|refusal| *refusal)?;
    if reader.peek().is_some() { Err(*reader.unexpected()) } else { Ok(values) }
}

/// A UUID with hyphens.
pub(crate) fn read_uuid(text: &str) -> Option<Value<'static>> {
    Uuid::try_parse(text).ok().filter(|_| text.len() == 36).map(Value::Uuid)
}

#[cold]
fn malformed<'a>(name: &str, problem: impl std::fmt::Display) -> Box<Refusal<'a>> {
    Box::new(Refusal::malformed(format!("{name} {problem}")))
}

#[cold]
fn stopped(stop: Stop) -> Box<Refusal> {
    Box::new(stop.into())
}

struct JsonReader<'a> {
    text: &'a str,
    at: usize,
    arena: &'a Arena,
    checks_domains: bool,
}

impl<'a> JsonReader<'a> {
    #[cold]
    fn unexpected(&self) -> Box<Refusal<'a>> {
        malformed("the event", format_args!("is not the expected JSON at byte {}", self.at))
    }

    #[inline]
    fn rest(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.at..]
    }

    /// The next byte that is not white space.
    #[inline]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match self.text.as_bytes().get(self.at) {
                Some(b' ' | b'\t' | b'\n' | b'\r') => self.at += 1,
                next => return next.copied(),
            }
        }
    }

    #[inline]
    fn take(&mut self, byte: u8) -> bool {
        let is_next = self.peek() == Some(byte);
        self.at += usize::from(is_next);
        is_next
    }

    #[inline]
    fn expect(&mut self, byte: u8) -> Parsed<'a, ()> {
        if self.take(byte) { Ok(()) } else { Err(self.unexpected()) }
    }

    #[inline]
    fn take_word(&mut self, word: &[u8]) -> bool {
        let is_next = self.rest().starts_with(word);
        self.at += if is_next { word.len() } else { 0 };
        is_next
    }

    /// Calls `item` for each item between brackets or braces.
    #[inline]
    fn items(
        &mut self,
        [open, close]: [u8; 2],
        depth: usize,
        mut item: impl FnMut(&mut Self) -> Parsed<'a, ()>,
    ) -> Parsed<'a, ()> {
        if depth > MAX_DEPTH {
            return Err(malformed("the event", "is nested more than 64 deep"));
        }
        self.expect(open)?;
        if self.take(close) {
            return Ok(());
        }
        loop {
            item(self)?;
            if !self.take(b',') {
                return self.expect(close);
            }
        }
    }

    fn object(&mut self, fields: &'a [Column], depth: usize) -> Parsed<'a, Row<'a>> {
        let values = self.arena.nulls(fields.len()).map_err(stopped)?;
        // Until its member has been seen.
        values.fill(Value::Unknown);
        let mut likely = 0;
        self.items(*b"{}", depth, |reader| {
            let position = if fields.get(likely).is_some_and(|field| reader.take_name(field)) {
                Some(likely)
            } else {
                let name = reader.string()?;
                fields.iter().position(|field| Some(&*field.name) == name)
            };
            reader.expect(b':')?;
            let Some(position) = position else { return reader.skip(depth + 1) };
            let field = &fields[position];
            if !values[position].is_unknown() {
                return Err(malformed(&field.name, "appears twice"));
            }
            values[position] = reader.value(&field.name, &field.ty, depth + 1)?;
            likely = position + 1;
            Ok(())
        })?;
        for (value, field) in values.iter_mut().zip(fields) {
            if matches!(value, Value::Null | Value::Unknown) {
                let default = field.default.as_ref().filter(|_| depth == 1);
                let default = default.ok_or_else(|| malformed(&field.name, "is missing"))?;
                *value = run::evaluate(default, &mut [], self.arena)
                    .map_err(|stop| malformed(&field.name, format_args!("breaks {}", stop.0)))?;
            }
        }
        Ok(values)
    }

    /// Takes a member's name if it is this one, written plainly.
    #[inline]
    fn take_name(&mut self, Column { name, is_plain, .. }: &Column) -> bool {
        let is_next = matches!(self.rest().get(..name.len() + 2), Some([b'"', written @ .., b'"'])
            if *is_plain && are_equal(written, name.as_bytes()));
        self.at += if is_next { name.len() + 2 } else { 0 };
        is_next
    }

    #[inline(always)]
    fn value(&mut self, name: &str, ty: &'a Type, depth: usize) -> Parsed<'a, Value<'a>> {
        let value = match (&ty.kind, self.peek()) {
            (Kind::Text, Some(b'"')) => self.string()?.map(Value::Text),
            (Kind::Bigint, Some(b'-' | b'0'..=b'9')) => self.integer()?.map(Value::Int),
            (_, Some(b'n')) if self.take_word(b"null") => return Ok(Value::Null),
            _ => self.rarer_value(name, ty, depth)?,
        };
        let value = value.ok_or_else(|| malformed(name, format_args!("is not a valid {ty}")))?;
        if let Some(domain) = &ty.domain
            && self.checks_domains
            && !domain.checks.iter().all(|check| check.by_shortcut(&value) == Some(true))
        {
            run::check(&domain.checks, value, self.arena)
                .map_err(|stop| malformed(name, format_args!("breaks {}", stop.0)))?;
        }
        Ok(value)
    }

    #[inline(never)]
    fn rarer_value(
        &mut self,
        name: &str,
        ty: &'a Type,
        depth: usize,
    ) -> Parsed<'a, Option<Value<'a>>> {
        Ok(match (&ty.kind, self.peek()) {
            (Kind::Boolean, _) if self.take_word(b"true") => Some(Value::Bool(true)),
            (Kind::Boolean, _) if self.take_word(b"false") => Some(Value::Bool(false)),
            (Kind::Integer, Some(b'-' | b'0'..=b'9')) => {
                self.integer()?.filter(|&integer| i32::try_from(integer).is_ok()).map(Value::Int)
            }
            (Kind::Numeric(size), Some(first @ (b'"' | b'-' | b'0'..=b'9'))) => {
                let digits = if first == b'"' { self.string()? } else { Some(self.number()?) };
                let number = match (digits.and_then(Numeric::parse), *size) {
                    (Some(number), None) => Some(number.map_err(stopped)?),
                    (Some(Ok(number)), Some((precision, scale))) => {
                        let fitted = number.fitted(precision, scale).ok();
                        fitted.filter(|fitted| fitted.compare(&number).is_eq())
                    }
                    _ => None,
                };
                number.map(|number| number.value(self.arena)).transpose().map_err(stopped)?
            }
            (Kind::Uuid, Some(b'"')) => self.string()?.and_then(read_uuid),
            (Kind::Time, Some(b'"')) => {
                let time = self.string()?.and_then(|text| text.parse::<Timestamp>().ok());
                time.map(Timestamp::unix_micros)
                    .filter(|time| YEARS.contains(time))
                    .map(Value::Time)
            }
            (Kind::Row(row), Some(b'{')) => Some(Value::Row(self.object(&row.fields, depth)?)),
            (Kind::Array(element), Some(b'[')) => {
                let mut elements = SmallVec::<[Value; 32]>::new();
                self.items(*b"[]", depth, |reader| {
                    match reader.value(name, element, depth + 1)? {
                        Value::Null => return Err(malformed(name, "has a null element")),
                        value => elements.push(value),
                    }
                    Ok(())
                })?;
                Some(Value::Array(self.arena.copy(&elements).map_err(stopped)?))
            }
            _ => None,
        })
    }

    fn skip(&mut self, depth: usize) -> Parsed<'a, ()> {
        match self.peek() {
            Some(b'"') => self.string().map(drop),
            Some(b'[') => self.items(*b"[]", depth, |reader| reader.skip(depth + 1)),
            Some(b'{') => self.items(*b"{}", depth, |reader| {
                reader.string()?;
                reader.expect(b':')?;
                reader.skip(depth + 1)
            }),
            _ if self.take_word(b"true") || self.take_word(b"false") || self.take_word(b"null") => {
                Ok(())
            }
            _ => self.number().map(drop),
        }
    }

    #[inline]
    fn integer(&mut self) -> Parsed<'a, Option<i64>> {
        // Up to 18 plain digits cannot overflow.
        let mut count = 0;
        let mut value = 0_i64;
        let rest = self.rest();
        while let Some(digit @ b'0'..=b'9') = rest.get(count) {
            value = value.wrapping_mul(10).wrapping_add(i64::from(digit & 15));
            count += 1;
        }
        if (1..=18).contains(&count)
            && rest[0] != b'0'
            && matches!(rest.get(count), Some(b',' | b'}'))
        {
            self.at += count;
            return Ok(Some(value));
        }
        let digits = self.number()?;
        Ok(digits.parse().ok().filter(|_| digits != "-0"))
    }

    #[inline]
    fn digits(&mut self) -> Parsed<'a, ()> {
        let count = self.rest().iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.at += count;
        if count == 0 { Err(self.unexpected()) } else { Ok(()) }
    }

    #[inline]
    fn number(&mut self) -> Parsed<'a, &'a str> {
        let start = self.at;
        self.take_word(b"-");
        if !self.take_word(b"0") {
            self.digits()?;
        }
        if self.take_word(b".") {
            self.digits()?;
        }
        if self.take_word(b"e") || self.take_word(b"E") {
            self.at += usize::from(matches!(self.rest(), [b'+' | b'-', ..]));
            self.digits()?;
        }
        Ok(&self.text[start..self.at])
    }

    /// `None` for a string that is valid JSON but no `text`: it has U+0000 or an unpaired surrogate.
    #[inline(always)]
    fn string(&mut self) -> Parsed<'a, Option<&'a str>> {
        self.expect(b'"')?;
        let start = self.at;
        self.skip_plain_characters();
        if self.take_word(b"\"") {
            return Ok(Some(&self.text[start..self.at - 1]));
        }
        self.escaped_string(start)
    }

    #[inline]
    fn skip_plain_characters(&mut self) {
        let is_plain = |byte: &&u8| **byte >= b' ' && **byte != b'"' && **byte != b'\\';
        while let Some(chunk) = self.rest().first_chunk::<8>() {
            // The lowest set bit is in the first byte that is a control character, `"` or `\`.
            let word = u64::from_le_bytes(*chunk);
            let each = |byte: u8| u64::from_le_bytes([byte; 8]);
            let below = |word: u64, limit: u8| word.wrapping_sub(each(limit)) & !word & each(0x80);
            let special =
                below(word, b' ') | below(word ^ each(b'"'), 1) | below(word ^ each(b'\\'), 1);
            self.at += special.trailing_zeros() as usize / 8;
            if special != 0 {
                return;
            }
        }
        self.at += self.rest().iter().take_while(is_plain).count();
    }

    #[cold]
    fn escaped_string(&mut self, start: usize) -> Parsed<'a, Option<&'a str>> {
        while !self.take_word(b"\"") {
            self.at += match self.rest() {
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', hex @ ..]
                    if hex.get(..4).is_some_and(|hex| hex.iter().all(u8::is_ascii_hexdigit)) =>
                {
                    6
                }
                _ => return Err(self.unexpected()),
            };
            self.skip_plain_characters();
        }
        let decoded = serde_json::from_str::<String>(&self.text[start - 1..self.at]).ok();
        Ok(decoded.filter(|text| !text.contains('\0')).map(|text| self.arena.text(&text)))
    }
}

pub(crate) fn write_object(fields: &[Column], values: &[Value], out: &mut Vec<u8>) {
    out.push(b'{');
    for (position, (field, value)) in fields.iter().zip(values).enumerate() {
        out.extend((position > 0).then_some(b','));
        if field.is_plain {
            out.push(b'"');
            append_short(out, field.name.as_bytes());
            out.push(b'"');
        } else {
            write_value(&field.ty, &Value::Text(&field.name), out);
        }
        out.push(b':');
        write_value(&field.ty, value, out);
    }
    out.push(b'}');
}

fn write_value(ty: &Type, value: &Value, out: &mut Vec<u8>) {
    match (value, &ty.kind) {
        (Value::Null, _) => out.extend(b"null"),
        (Value::Bool(value), _) => out.extend(if *value { "true" } else { "false" }.bytes()),
        (Value::Int(value), _) => append_short(out, itoa::Buffer::new().format(*value).as_bytes()),
        (Value::Text(text), _) => {
            serde_json::to_writer(out, text).expect("a vector takes any text")
        }
        (Value::Row(values), Kind::Row(row)) => write_object(&row.fields, values, out),
        (Value::Array(elements), Kind::Array(ty)) => {
            out.push(b'[');
            for (position, element) in elements.iter().enumerate() {
                out.extend((position > 0).then_some(b','));
                write_value(ty, element, out);
            }
            out.push(b']');
        }
        _ => write!(out, "\"{value}\"").expect("a vector takes any text"),
    }
}
