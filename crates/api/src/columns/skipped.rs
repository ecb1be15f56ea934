//! Notices a field that `skip_serializing_if` leaves out, at any depth.
//!
//! A stored row has no names, so the fields after it would move up, and might even read back as
//! other values. For a type that skips nothing, the check compiles to nothing.

use serde::Serialize;

use super::RowError;
use crate::stored::{Sink, Writer};

/// Fails if a row leaves out a field.
#[inline]
pub(crate) fn check_fields(row: &impl Serialize) -> Result<(), RowError> {
    row.serialize(Writer(&mut Check))
}

struct Check;

impl Sink for Check {
    type Error = RowError;

    const WANTS_BYTES: bool = false;

    fn error(error: postcard::Error) -> RowError {
        RowError::new(error)
    }

    fn skip(field: &'static str) -> Result<(), RowError> {
        let problem = "a field can't be left out; remove skip_serializing_if".to_owned();
        Err(RowError { column: Some(field), problem })
    }

    #[inline(always)]
    fn put(&mut self, _: &[u8]) -> Result<(), RowError> {
        Ok(())
    }

    #[inline(always)]
    fn put_word(&mut self, _: u32, _: usize) -> Result<(), RowError> {
        Ok(())
    }
}
