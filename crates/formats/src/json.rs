//! From JSON to tokens, with no tree in between.

use ledgerline_api::Token;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

/// Appends the tokens of a JSON value. `None` if it is none.
pub fn tokens_of_json(json: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    Tokens(out).deserialize(&mut reader).and_then(|()| reader.end()).ok()
}

struct Tokens<'a>(&'a mut Vec<u8>);

impl Tokens<'_> {
    #[inline(always)]
    fn put<E>(self, token: Token) -> Result<(), E> {
        token.write(self.0);
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Tokens<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Tokens<'_> {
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
        self.put(Token::Integer(value.into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.put(Token::Integer(value.into()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.put(Token::Float(value))
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        self.put(Token::Text(text.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        Token::List.write(self.0);
        while items.next_element_seed(Tokens(self.0))?.is_some() {}
        self.put(Token::End)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        Token::Object.write(self.0);
        while members.next_key_seed(Tokens(self.0))?.is_some() {
            members.next_value_seed(Tokens(self.0))?;
        }
        self.put(Token::End)
    }
}
