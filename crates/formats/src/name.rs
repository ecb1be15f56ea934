//! A field's name, ready to be copied into every record's fields.

use ledgerline_api::Token;
use serde::{Deserialize, Serialize};

const SHORT_BYTES: usize = 32;

/// The name of a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct Name {
    text: String,
    /// Its token and that token's length, if it is short. A copy of a fixed size needs no call.
    short: Option<([u8; SHORT_BYTES], usize)>,
}

impl Name {
    #[inline(always)]
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let Some((padded, bytes)) = &self.short else {
            return Token::Text(self.as_bytes()).write(out);
        };
        let end = out.len() + bytes;
        out.extend_from_slice(padded);
        out.truncate(end);
    }
}

impl From<String> for Name {
    fn from(text: String) -> Name {
        let mut token = Vec::new();
        Token::Text(text.as_bytes()).write(&mut token);
        let bytes = token.len();
        token.resize(bytes.max(SHORT_BYTES), 0);
        Name { text, short: token.try_into().ok().zip(Some(bytes)) }
    }
}

impl From<Name> for String {
    fn from(name: Name) -> String {
        name.text
    }
}

impl std::ops::Deref for Name {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        &self.text
    }
}
