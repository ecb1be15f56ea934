//! Text of a bounded length, as SQL's `varchar(N)`. Reading a row of them allocates nothing.

use std::fmt::{self, Formatter};
use std::ops::Deref;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// At most `N` bytes of text.
#[derive(Clone, Copy)]
pub struct Text<const N: usize> {
    length: u16,
    bytes: [u8; N],
}

impl<const N: usize> Text<N> {
    /// As much of `text` as fits.
    pub fn cut(text: &str) -> Self {
        let (length, mut bytes) = (text.floor_char_boundary(N), [0; N]);
        bytes[..length].copy_from_slice(&text.as_bytes()[..length]);
        Self { length: length as u16, bytes }
    }
}

impl<const N: usize> Deref for Text<N> {
    type Target = str;

    fn deref(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length.into()]).expect("it was cut from text")
    }
}

impl<const N: usize> Serialize for Text<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Text<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Bounded)
    }
}

struct Bounded<const N: usize>;

impl<const N: usize> Visitor<'_> for Bounded<N> {
    type Value = Text<N>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "text of at most {N} bytes")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Text<N>, E> {
        match text.len() <= N {
            true => Ok(Text::cut(text)),
            false => Err(E::invalid_value(Unexpected::Str(text), &self)),
        }
    }
}
