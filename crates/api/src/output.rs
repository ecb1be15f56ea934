//! An output is a name plus the type of its records. Like a table, it is a `const`.

use serde::Serialize;

/// A topic to which transactions [emit](crate::Transaction::emit) records of type `V`.
///
/// ```
/// # use ledgerline_api::Output;
/// #[derive(serde::Serialize)]
/// struct Notice { amount: u64 }
///
/// const NOTICES: Output<Notice> = Output::new("notices");
/// ```
pub struct Output<V> {
    pub(crate) name: &'static str,
    encoding: Encoding<V>,
}

enum Encoding<V> {
    Json(fn(&V, &mut Vec<u8>) -> serde_json::Result<()>),
    Custom(fn(&V, &mut Vec<u8>)),
}

impl<V: Serialize> Output<V> {
    /// An output whose records are written as JSON.
    pub const fn new(name: &'static str) -> Self {
        Self { name, encoding: Encoding::Json(|value, out| serde_json::to_writer(out, value)) }
    }
}

impl<V> Output<V> {
    /// An output in any other format. `encode` fills an empty buffer, and must be pure.
    pub const fn encoded_by(name: &'static str, encode: fn(&V, &mut Vec<u8>)) -> Self {
        Self { name, encoding: Encoding::Custom(encode) }
    }

    /// The output's name, which is also that of its topic.
    pub const fn name(&self) -> &'static str {
        self.name
    }

    pub(crate) fn encode(&self, value: &V, out: &mut Vec<u8>) -> serde_json::Result<()> {
        match self.encoding {
            Encoding::Json(encode) => encode(value, out)?,
            Encoding::Custom(encode) => encode(value, out),
        }
        Ok(())
    }
}

impl<V> Clone for Output<V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<V> Copy for Output<V> {}

impl<V> Clone for Encoding<V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<V> Copy for Encoding<V> {}
