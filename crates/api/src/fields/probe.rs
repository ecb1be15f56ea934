//! Watching how a type reads fields, to learn which of them it ignores.
//!
//! Serde names no field that it skips. Under `flatten`, `tag` and `untagged` it buffers them all, and may
//! recover from an error. But each error is made by the deserializer's own type, so those can be counted.

use std::cell::Cell;
use std::fmt::{self, Display};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{NONSENSE, Token};

thread_local! {
    /// A digest of the errors that have been made, while anybody watches.
    static TRAIL: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Why fields do not fit a type.
#[derive(Debug)]
pub(super) struct Error(Box<str>);

impl serde::de::Error for Error {
    #[cold]
    fn custom<T: Display>(message: T) -> Error {
        let message = message.to_string();
        TRAIL.set(TRAIL.get().map(|trail| xxh3_64_with_seed(message.as_bytes(), trail)));
        Error(message.into())
    }
}

impl Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Error {}

/// A digest of the errors that a reader of fields has recovered from, if it `accepts` them. It must not panic.
pub(crate) fn trail_of(accepts: impl FnOnce() -> bool) -> Option<u64> {
    TRAIL.set(Some(0));
    let is_accepted = accepts();
    TRAIL.take().filter(|_| is_accepted)
}

/// Writes a member twice, which no struct takes for a field. No map takes both values either: the first is
/// bytes that are not text, which even a `serde_json::Value` refuses.
pub(crate) fn write_nonsense(name: &str, out: &mut Vec<u8>) {
    Token::Text(name.as_bytes()).write(out);
    out.push(NONSENSE);
    Token::Text(name.as_bytes()).write(out);
    Token::Bool(true).write(out);
}
