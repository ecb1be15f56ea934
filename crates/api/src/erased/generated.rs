//! Starting rows that are computed instead of read, for tables too large to write as a file first.

use super::{RowError, TableSchema};
use crate::Placement;

/// A table's starting rows, each a pure function of its number. No two have the same key.
pub trait GeneratedRows: Sync {
    /// How many rows there are.
    fn count(&self) -> u64;

    /// The slot of a row's key. Every loader asks this of every row, so it should be very quick.
    fn slot(&self, number: u64) -> u16;

    /// Replaces `key` and `row` with a row's stored form, as [`TableSchema::encode`] does.
    fn encode(
        &self,
        number: u64,
        table: &TableSchema,
        key: &mut Vec<u8>,
        row: &mut Vec<u8>,
    ) -> Result<(), RowError>;
}

/// Turns the text of a `TABLE.recipe` file into rows, or says what is wrong with it.
pub type Generator = fn(recipe: &str) -> Result<Box<dyn GeneratedRows>, String>;

/// The slot of a key that is placed by default, given the key's own stored bytes.
#[inline]
pub fn default_slot(key_bytes: &[u8]) -> u16 {
    Placement::of_stored(key_bytes).slot
}
