//! An Avro or Protobuf event as its codec gets it: names and values that need no schema.
//!
//! ```text
//! MAGIC | value        value = tag | 8 bytes, or a u32 length and bytes, or items and END
//! ```
//!
//! An object's items are its names and values in turn. Numbers are little-endian. Kept samples and
//! poison cases hold these bytes, so the magic ends in a version.

mod deserializer;
pub(crate) mod probe;
pub(crate) mod unions;

use serde::Deserialize;
use serde::de::{DeserializeSeed, Error as _};

use self::deserializer::Reader;
use self::probe::Error;
use crate::rules::Rules;
use crate::{Rejection, Timestamp};

/// How the form begins. No text does.
pub const FIELDS_MAGIC: &[u8; 8] = b"\xffLLfld\xfe\x01";
/// Lists and objects may nest this deep.
pub const MAX_FIELDS_DEPTH: usize = 64;

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const SIGNED: u8 = 3;
const UNSIGNED: u8 = 4;
const FLOAT: u8 = 5;
const TEXT: u8 = 6;
const BYTES: u8 = 7;
const TIME: u8 = 8;
const LIST: u8 = 9;
const OBJECT: u8 = 10;
const END: u8 = 11;
/// These open an object too, with a note about its [union](unions).
const ONLY_RECORD: u8 = 12;
const BRANCH: u8 = 13;
/// Only a [probe] has this. It is these bytes, even to a reader that would be given others as a list.
const NONSENSE: u8 = 14;
const NONSENSE_BYTES: &[u8] = b"\xff";
/// A `FLOAT`, with a note that it was sent in 32 bits.
const SINGLE: u8 = 15;

/// The fields of an Avro or Protobuf event, for a codec that [reads them](crate::Codec::reads_fields).
#[derive(Clone, Copy, Debug)]
pub struct Fields<'a>(&'a [u8]);

/// One step through [`Fields`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Token<'a> {
    /// A null item of a list or map. A field that is null is left out.
    Null,
    /// True or false.
    Bool(bool),
    /// A number that an `i64` or a `u64` holds.
    Integer(i128),
    /// A floating-point number.
    Float(f64),
    /// A name, a string, an enum's symbol or a decimal. Its UTF-8 has not been checked.
    Text(&'a [u8]),
    /// Any bytes.
    Bytes(&'a [u8]),
    /// A timestamp, after the number that stands for it in its schema's unit.
    Time(i64, Timestamp),
    /// Values follow, up to an `End`.
    List,
    /// Names and values follow in turn, up to an `End`.
    Object,
    /// The end of a list or an object.
    End,
}

impl Token<'_> {
    /// Appends what [`Fields::token`] reads.
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Token::Null => out.push(NULL),
            Token::Bool(value) => out.push(if value { TRUE } else { FALSE }),
            Token::Integer(it) => put_word(if it < 0 { SIGNED } else { UNSIGNED }, it as u64, out),
            Token::Float(value) => put_word(FLOAT, value.to_bits(), out),
            Token::Text(text) => put_string(TEXT, text, out),
            Token::Bytes(bytes) => put_string(BYTES, bytes, out),
            Token::Time(number, time) => {
                put_word(TIME, number.cast_unsigned(), out);
                out.extend_from_slice(&time.unix_micros().to_le_bytes());
            }
            Token::List => out.push(LIST),
            Token::Object => out.push(OBJECT),
            Token::End => out.push(END),
        }
    }
}

/// Appends a float of 32 bits. It is read as the number that it prints as, so 19.99 stays 19.99.
pub fn write_single(value: f32, rules: Rules, out: &mut Vec<u8>) {
    put_word(if rules < Rules::Fourth { FLOAT } else { SINGLE }, f64::from(value).to_bits(), out);
}

/// The double with the digits of a float. Narrowing it must give that float again.
#[inline(never)]
fn as_printed(single: f32) -> f64 {
    let printed = format!("{single:e}").parse().ok();
    printed.filter(|&double: &f64| double as f32 == single).unwrap_or(single.into())
}

#[inline(always)]
fn put_word(tag: u8, word: u64, out: &mut Vec<u8>) {
    let mut token = [tag; 9];
    token[1..].copy_from_slice(&word.to_le_bytes());
    out.extend_from_slice(&token);
}

#[inline(always)]
fn put_string(tag: u8, bytes: &[u8], out: &mut Vec<u8>) {
    let mut head = [tag; 5];
    head[1..].copy_from_slice(&(bytes.len() as u32).to_le_bytes());
    out.extend_from_slice(&head);
    out.extend_from_slice(bytes);
}

impl<'a> Fields<'a> {
    /// The fields in what a codec is given, unless that is a record's own bytes.
    #[inline]
    pub fn of(value: &'a [u8]) -> Option<Fields<'a>> {
        value.strip_prefix(FIELDS_MAGIC).map(Fields)
    }

    /// Reads what [`Token::write`] has made.
    #[inline]
    pub const fn of_tokens(tokens: &'a [u8]) -> Fields<'a> {
        Fields(tokens)
    }

    /// Reads them as a type that could be read from the same fields in JSON.
    pub fn deserialize<T: Deserialize<'a>>(self) -> Result<T, Rejection> {
        T::deserialize(&mut Reader::new(self)).map_err(malformed)
    }

    /// The same, for a type that is known only at run time.
    #[doc(hidden)]
    pub fn deserialize_seed<S: DeserializeSeed<'a>>(self, seed: S) -> Result<S::Value, Rejection> {
        seed.deserialize(&mut Reader::new(self)).map_err(malformed)
    }

    /// Takes the next token, if there is one.
    #[inline(always)]
    pub fn token(&mut self) -> Option<Token<'a>> {
        Some(match *self.0.split_off_first()? {
            NULL => Token::Null,
            FALSE => Token::Bool(false),
            TRUE => Token::Bool(true),
            SIGNED => Token::Integer(self.word()?.into()),
            UNSIGNED => Token::Integer(self.word()?.cast_unsigned().into()),
            FLOAT => Token::Float(f64::from_bits(self.word()?.cast_unsigned())),
            SINGLE => Token::Float(as_printed(f64::from_bits(self.word()?.cast_unsigned()) as f32)),
            TEXT => Token::Text(self.string()?),
            BYTES => Token::Bytes(self.string()?),
            TIME => Token::Time(self.word()?, Timestamp::from_unix_micros(self.word()?)),
            LIST => Token::List,
            OBJECT => Token::Object,
            END => Token::End,
            ONLY_RECORD | BRANCH => self.string().map(|_| Token::Object)?,
            NONSENSE => Token::Bytes(NONSENSE_BYTES),
            _ => return None,
        })
    }

    /// Takes the next token only if it is [`Token::End`].
    #[inline(always)]
    pub fn take_end(&mut self) -> bool {
        self.take(END)
    }

    /// Takes the next token only if it is [`Token::Text`], as every name is.
    #[inline(always)]
    pub fn take_text(&mut self) -> Option<&'a [u8]> {
        if self.take(TEXT) { self.string() } else { None }
    }

    /// Passes over the next value, with all that it holds.
    #[inline]
    pub fn skip(&mut self) -> Option<()> {
        let mut depth = 0_usize;
        loop {
            match self.token()? {
                Token::List | Token::Object => depth += 1,
                Token::End => depth = depth.checked_sub(1)?,
                _ => {}
            }
            if depth == 0 {
                return Some(());
            }
        }
    }

    /// The same as JSON. A time is RFC 3339 text there, and bytes are a list of numbers.
    pub fn to_json(mut self) -> Result<Vec<u8>, Rejection> {
        let mut json = Vec::with_capacity(self.0.len());
        self.write_json(0, false, &mut json).map(|()| json).map_err(malformed)
    }

    /// The same, with a text for each value that JSON cannot hold.
    pub(crate) fn to_lossy_json(mut self) -> Option<Vec<u8>> {
        let mut json = Vec::with_capacity(self.0.len());
        self.write_json(0, true, &mut json).ok().map(|()| json)
    }

    fn write_json(
        &mut self,
        depth: usize,
        is_lossy: bool,
        json: &mut Vec<u8>,
    ) -> Result<(), Error> {
        self.note_blind_read();
        let written = match self.token().filter(|_| depth <= MAX_FIELDS_DEPTH) {
            None | Some(Token::End) => return Err(damaged()),
            Some(Token::Null) => serde_json::to_writer(json, &()),
            Some(Token::Bool(value)) => serde_json::to_writer(json, &value),
            Some(Token::Integer(value)) => serde_json::to_writer(json, &value),
            Some(Token::Float(value)) if is_lossy && !value.is_finite() => {
                serde_json::to_writer(json, &value.to_string())
            }
            Some(Token::Text(text)) if is_lossy => {
                serde_json::to_writer(json, &String::from_utf8_lossy(text))
            }
            Some(Token::Float(value)) => serde_json::to_writer(json, &finite(value)?),
            Some(Token::Text(text)) => serde_json::to_writer(json, utf8(text)?),
            Some(Token::Bytes(bytes)) => serde_json::to_writer(json, bytes),
            Some(Token::Time(_, time)) => serde_json::to_writer(json, &time),
            Some(token @ (Token::List | Token::Object)) => {
                let [open, colon, close] = if token == Token::List { *b"[,]" } else { *b"{:}" };
                let mut items = 0;
                json.push(open);
                while !self.take_end() {
                    json.extend((items > 0).then_some([b',', colon][items % 2]));
                    self.write_json(depth + 1, is_lossy, json)?;
                    items += 1;
                }
                json.push(close);
                Ok(())
            }
        };
        written.map_err(Error::custom)
    }

    #[inline(always)]
    fn take(&mut self, tag: u8) -> bool {
        let is_next = self.0.first() == Some(&tag);
        if is_next {
            self.0 = &self.0[1..];
        }
        is_next
    }

    #[inline(always)]
    fn word(&mut self) -> Option<i64> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk()?;
        Some(i64::from_le_bytes(*bytes))
    }

    #[inline(always)]
    fn string(&mut self) -> Option<&'a [u8]> {
        let length;
        (length, self.0) = self.0.split_first_chunk()?;
        self.0.split_off(..u32::from_le_bytes(*length) as usize)
    }
}

#[inline]
fn utf8(text: &[u8]) -> Result<&str, Error> {
    str::from_utf8(text).map_err(|_| Error::custom("a string is not UTF-8"))
}

/// JSON has no other floats, so no handler expects them.
fn finite(value: f64) -> Result<f64, Error> {
    if value.is_finite() { Ok(value) } else { Err(Error::custom("a number is not finite")) }
}

#[cold]
fn damaged() -> Error {
    Error::custom("the event's fields do not fit its type")
}

#[cold]
fn malformed(error: Error) -> Rejection {
    Rejection::new(Rejection::MALFORMED).with_detail(error.to_string())
}
