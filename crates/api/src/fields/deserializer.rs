//! Gives [`Fields`] to serde as `serde_json` would give the same fields.

use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer, SeqDeserializer};
use serde::de::{DeserializeSeed, Deserializer, Error as _, MapAccess, SeqAccess, Visitor};
use serde::forward_to_deserialize_any;

use super::probe::Error;
use super::unions::alone_has;
use super::{
    BRANCH, BYTES, END, Fields, MAX_FIELDS_DEPTH, NONSENSE, NONSENSE_BYTES, NULL, ONLY_RECORD,
    Token, damaged, finite, utf8,
};
use crate::rules::Rules;

pub(super) struct Reader<'a> {
    fields: Fields<'a>,
    depth: usize,
    /// A record's name, which is read next as if it were a member's.
    variant: Option<&'a [u8]>,
}

impl<'a> Reader<'a> {
    pub fn new(fields: Fields<'a>) -> Reader<'a> {
        Reader { fields, depth: 0, variant: None }
    }

    #[inline(always)]
    fn visit<V: Visitor<'a>>(&mut self, token: Token<'a>, visitor: V) -> Result<V::Value, Error> {
        match token {
            Token::Null => visitor.visit_unit(),
            Token::Bool(value) => visitor.visit_bool(value),
            Token::Integer(value) => visit_integer(value, visitor),
            Token::Float(value) => visitor.visit_f64(finite(value)?),
            Token::Text(text) => visitor.visit_borrowed_str(utf8(text)?),
            Token::Bytes(it) => SeqDeserializer::new(it.iter().copied()).deserialize_any(visitor),
            Token::Time(_, time) => visitor.visit_string(time.to_string()),
            Token::List | Token::Object if self.depth < MAX_FIELDS_DEPTH => {
                self.depth += 1;
                let value = match token {
                    Token::List => visitor.visit_seq(&mut *self),
                    _ => visitor.visit_map(&mut *self),
                };
                self.depth -= 1;
                if value.is_ok() && !self.fields.take_end() { Err(damaged()) } else { value }
            }
            _ => Err(damaged()),
        }
    }

    /// Moves into the record of a union's branch if a struct stands for that record, and says whether it
    /// has. A struct may instead have a field for each branch.
    fn enter_branch(&mut self, name: &str, fields: &[&str]) -> Result<bool, Error> {
        let mut inner = self.fields;
        inner.take(BRANCH);
        let (marks, record) = inner.string().zip(inner.take_text()).ok_or_else(damaged)?;
        let record = utf8(record)?;
        if fields.is_empty() || fields.contains(&record) {
            return Ok(false);
        }
        if !is_named_like(name, record) && !alone_has(marks, fields) {
            return Err(Error::custom(format!(
                "expected struct {name}, found `{record}`, which is one of several records in a union"
            )));
        }
        self.fields = inner;
        Ok(true)
    }

    #[inline]
    fn is_at_end(&self) -> bool {
        self.fields.0.first() == Some(&END)
    }
}

/// SQL spells `OpenAccount` as `open_account`.
fn is_named_like(name: &str, record: &str) -> bool {
    let letters = |name: &str| name.replace('_', "").to_ascii_lowercase();
    name.eq_ignore_ascii_case(record)
        || Rules::current() >= Rules::Fourth && letters(name) == letters(record)
}

#[inline(always)]
fn visit_integer<'a, V: Visitor<'a>>(value: i128, visitor: V) -> Result<V::Value, Error> {
    match (u64::try_from(value), i64::try_from(value)) {
        (Ok(value), _) => visitor.visit_u64(value),
        (_, Ok(value)) => visitor.visit_i64(value),
        _ => visitor.visit_i128(value),
    }
}

/// Has every other type of integer read as an `i64` is.
macro_rules! forward_integers {
    () => {
        forward_integers!(deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i128);
        forward_integers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128);
    };
    ($($method:ident)+) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.deserialize_i64(visitor)
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.fields.note_blind_read();
        if self.fields.take(NONSENSE) {
            return visitor.visit_borrowed_bytes(NONSENSE_BYTES);
        }
        let token = self.fields.token().ok_or_else(damaged)?;
        self.visit(token, visitor)
    }

    #[inline]
    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.fields.token().ok_or_else(damaged)? {
            Token::Time(number, _) => visit_integer(number.into(), visitor),
            token => self.visit(token, visitor),
        }
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.fields.take(NULL) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    /// An empty record is the only way that Avro and Protobuf have to write a variant without data.
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut rest = self.fields;
        if rest.token() != Some(Token::Object) || !rest.take_end() {
            return self.deserialize_any(visitor);
        }
        self.fields = rest;
        visitor.visit_unit()
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.fields.take(BYTES) {
            true => visitor.visit_borrowed_bytes(self.fields.string().ok_or_else(damaged)?),
            false => self.deserialize_any(visitor),
        }
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let is_wrapped =
            self.fields.0.first() == Some(&BRANCH) && self.enter_branch(name, fields)?;
        let value = match self.fields.token().ok_or_else(damaged)? {
            // Serde would fill the fields with one byte each.
            Token::Bytes(_) if !Rules::are_first() => {
                return Err(Error::custom(format!("expected struct {name}, found bytes")));
            }
            token => self.visit(token, visitor)?,
        };
        if is_wrapped && !self.fields.take_end() { Err(damaged()) } else { Ok(value) }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if let mut ahead = self.fields
            && ahead.take(ONLY_RECORD)
            && let Some(name) = ahead.string()
            && variants.contains(&utf8(name)?)
            && self.depth < MAX_FIELDS_DEPTH
        {
            (self.variant, self.depth) = (Some(name), self.depth + 1);
            let value = visitor.visit_enum(MapAccessDeserializer::new(&mut *self));
            self.depth -= 1;
            return value;
        }
        match self.fields.token().ok_or_else(damaged)? {
            Token::Text(name) => visitor.visit_enum(BorrowedStrDeserializer::new(utf8(name)?)),
            Token::Object if self.depth < MAX_FIELDS_DEPTH => {
                self.depth += 1;
                let value = visitor.visit_enum(MapAccessDeserializer::new(&mut *self))?;
                self.depth -= 1;
                if self.fields.take_end() { Ok(value) } else { Err(damaged()) }
            }
            token => self.visit(token, visitor),
        }
    }

    #[inline]
    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.fields.skip().ok_or_else(damaged)?;
        visitor.visit_unit()
    }

    forward_integers!();
    forward_to_deserialize_any! {
        bool f32 f64 char str string unit_struct seq tuple tuple_struct map identifier
    }
}

impl<'de> SeqAccess<'de> for Reader<'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.is_at_end() { Ok(None) } else { seed.deserialize(self).map(Some) }
    }
}

impl<'de> MapAccess<'de> for Reader<'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let name = self.variant.take().or_else(|| self.fields.take_text());
        name.map(|name| seed.deserialize(Name(utf8(name)?))).transpose()
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }
}

/// A field's name or a map's key. As in JSON, it can stand for a number or a boolean.
struct Name<'a>(&'a str);

impl<'de> Deserializer<'de> for Name<'de> {
    type Error = Error;

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(self.0)
    }

    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.0.parse() {
            Ok(number) => visit_integer(number, visitor),
            Err(_) => self.deserialize_any(visitor),
        }
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.0.parse() {
            Ok(value) => visitor.visit_bool(value),
            Err(_) => self.deserialize_any(visitor),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(BorrowedStrDeserializer::new(self.0))
    }

    forward_integers!();
    forward_to_deserialize_any! {
        f32 f64 char str string bytes byte_buf option unit unit_struct seq tuple tuple_struct map
        struct identifier ignored_any
    }
}
