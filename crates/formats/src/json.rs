//! From JSON to tokens, with no tree in between.

use ledgerline_api::Token;
use ledgerline_api::erased::{Rules, json_numbers};
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

/// Appends the tokens of a JSON value. `None` if it is none. JSON has no bytes, so that token stands
/// for the digits of an integer beyond 64 bits.
pub fn tokens_of_json(json: &[u8], rules: Rules, out: &mut Vec<u8>) -> Option<()> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    let texts = &mut json_numbers(if rules == Rules::First { &[] } else { json });
    Tokens { out, texts, passed: 0 }.deserialize(&mut reader).and_then(|()| reader.end()).ok()
}

struct Tokens<'a, 'j> {
    out: &'a mut Vec<u8>,
    /// The texts of the numbers, the first `passed` of which have been visited.
    texts: &'a mut dyn Iterator<Item = &'j str>,
    passed: usize,
}

impl Tokens<'_, '_> {
    #[inline(always)]
    fn put<E>(&mut self, token: Token) -> Result<(), E> {
        token.write(self.out);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for &mut Tokens<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Tokens<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.put(Token::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.put(Token::Bool(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.passed += 1;
        self.put(Token::Integer(value.into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.passed += 1;
        self.put(Token::Integer(value.into()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        // `serde_json` may miss the nearest double, and makes one of any integer beyond 64 bits.
        match self.texts.nth(std::mem::take(&mut self.passed)) {
            Some(text) if !text.contains(['.', 'e', 'E']) => {
                self.put(Token::Bytes(text.as_bytes()))
            }
            text => {
                self.put(Token::Float(text.and_then(|text| text.parse().ok()).unwrap_or(value)))
            }
        }
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        self.put(Token::Text(text.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        Token::List.write(self.out);
        while items.next_element_seed(&mut *self)?.is_some() {}
        self.put(Token::End)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        Token::Object.write(self.out);
        while members.next_key_seed(&mut *self)?.is_some() {
            members.next_value_seed(&mut *self)?;
        }
        self.put(Token::End)
    }
}
