//! Taking an event's JSON apart one level at a time, so that a value which no type could hold hides no other.

use std::fmt;

use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use super::BYTE_ORDER_MARK;
use crate::Fields;

/// Each level scans its text once more, so callers go no deeper.
pub(super) const MOST_DEPTH: usize = 16;

/// A JSON, Avro or Protobuf event as JSON, with a replacement character for whatever is not UTF-8.
pub(super) fn of_event(value: &[u8]) -> Option<String> {
    match Fields::of(&Fields::without_notes(value)) {
        Some(fields) => String::from_utf8(fields.to_lossy_json()?).ok(),
        None => {
            let json = value.strip_prefix(BYTE_ORDER_MARK).unwrap_or(value);
            Some(String::from_utf8_lossy(json.trim_ascii()).into())
        }
    }
}

/// A JSON value, whose own values are still text.
pub(super) enum Part<'j> {
    Object(Vec<(String, &'j str)>),
    List(Vec<&'j str>),
    /// Also whatever is not JSON.
    Scalar,
}

impl<'j> Part<'j> {
    pub fn of(json: &'j str) -> Part<'j> {
        let part = match json.as_bytes().first() {
            Some(b'{') => serde_json::Deserializer::from_str(json).deserialize_map(Members),
            Some(b'[') => serde_json::from_str(json).map(|items: Vec<&RawValue>| {
                Part::List(items.into_iter().map(RawValue::get).collect())
            }),
            _ => Ok(Part::Scalar),
        };
        part.unwrap_or(Part::Scalar)
    }
}

struct Members;

impl<'j> Visitor<'j> for Members {
    type Value = Part<'j>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'j>>(self, mut object: A) -> Result<Part<'j>, A::Error> {
        let mut members = Vec::new();
        while let Some((name, value)) = object.next_entry::<String, &RawValue>()? {
            members.push((name, value.get()));
        }
        Ok(Part::Object(members))
    }
}
