//! An Avro or Protobuf event, as the JSON of a procedure's inputs.
//!
//! The inputs are asked for as a Rust struct would ask for its fields, from the same deserializer. So the
//! rules for unions and times are the same in both languages, and other fields are skipped unread.

use std::fmt;

use ledgerline_api::erased::without_exponent;
use ledgerline_api::{Fields, Rejection};
use serde::Serialize;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::{Column, Kind, Stream, Type};

/// What a type asks the deserializer for.
pub(super) enum Shape {
    Record { name: &'static str, names: &'static [&'static str], fields: Vec<Shape> },
    List(Box<Shape>),
    Integer,
    Numeric,
    Scalar,
}

impl Shape {
    /// It leaks its lists of names, as serde wants constants.
    pub fn of_event(stream: &'static Stream) -> Shape {
        Shape::of_record(&stream.name, &stream.inputs)
    }

    fn of_record(name: &'static str, fields: &'static [Column]) -> Shape {
        Shape::Record {
            name,
            names: Vec::from_iter(fields.iter().map(|field| &*field.name)).leak(),
            fields: fields.iter().map(|field| Shape::of(&field.ty)).collect(),
        }
    }

    fn of(ty: &'static Type) -> Shape {
        match &ty.kind {
            Kind::Row(composite) => Shape::of_record(&composite.name, &composite.fields),
            Kind::Array(element) => Shape::List(Shape::of(element).into()),
            Kind::Integer | Kind::Bigint => Shape::Integer,
            Kind::Numeric(_) => Shape::Numeric,
            _ => Shape::Scalar,
        }
    }

    pub fn json_of(&self, event: Fields) -> Result<Vec<u8>, Rejection> {
        let mut json = Vec::new();
        event.deserialize_seed(Writer { shape: self, json: &mut json }).map(|()| json)
    }
}

/// A decimal in the spelling that `numeric` takes, with its scale. Protobuf also allows `+2.5`, `.5` and `5.`.
fn plain_decimal(text: &str) -> Option<String> {
    let sign = if text.starts_with('-') { "-" } else { "" };
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let point = if fraction.is_empty() { "" } else { "." };
    (whole.len() + fraction.len() > 0).then(|| format!("{sign}0{whole}{point}{fraction}"))
}

/// Writes one value. One of the wrong type is left for the reader of JSON to refuse, which names its input.
struct Writer<'a> {
    shape: &'a Shape,
    json: &'a mut Vec<u8>,
}

impl Writer<'_> {
    fn write<E>(self, value: impl Serialize) -> Result<(), E> {
        serde_json::to_writer(self.json, &value).expect("a vector takes any scalar");
        Ok(())
    }

    /// Begins the next item of an open list or object.
    fn next(&mut self) {
        self.json.extend((!matches!(self.json.last(), Some(b'[' | b'{'))).then_some(b','));
    }
}

impl<'de> DeserializeSeed<'de> for Writer<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<(), D::Error> {
        match *self.shape {
            Shape::Record { name, names, .. } => value.deserialize_struct(name, names, self),
            Shape::Integer => value.deserialize_i64(self),
            Shape::List(_) | Shape::Numeric | Shape::Scalar => value.deserialize_any(self),
        }
    }
}

impl<'de> Visitor<'de> for Writer<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an input")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.write(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.write(value)
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.write(value)
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.write(value)
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        let plain = matches!(self.shape, Shape::Numeric).then(|| plain_decimal(value)).flatten();
        self.write(plain.as_deref().unwrap_or(value))
    }

    /// A `numeric` takes no exponent.
    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        let text = serde_json::Value::from(value).to_string();
        let plain = text.contains('e').then(|| without_exponent(&text)).flatten();
        self.json.extend(plain.unwrap_or(text).bytes());
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        let shape = if let Shape::List(element) = self.shape { element } else { &Shape::Scalar };
        self.json.push(b'[');
        loop {
            let end = self.json.len();
            self.next();
            if items.next_element_seed(Writer { shape, json: self.json })?.is_none() {
                self.json.truncate(end);
                self.json.push(b']');
                return Ok(());
            }
        }
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        let (names, fields) = match self.shape {
            Shape::Record { names, fields, .. } => (*names, &fields[..]),
            _ => Default::default(),
        };
        self.json.push(b'{');
        while let Some(name) = members.next_key::<&str>()? {
            let Some(position) = names.iter().position(|own| *own == name) else {
                members.next_value::<IgnoredAny>()?;
                continue;
            };
            self.next();
            Writer { shape: &Shape::Scalar, json: self.json }.write(name)?;
            self.json.push(b':');
            members.next_value_seed(Writer { shape: &fields[position], json: self.json })?;
        }
        self.json.push(b'}');
        Ok(())
    }
}
