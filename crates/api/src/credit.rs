//! Rows that events can add to without waiting for each other.

use crate::{Record, stored};

/// A row with an amount, to which credits can be added in any order and in any grouping.
///
/// Add its table with [`credited_table`](crate::ApplicationBuilder::credited_table). Whatever the
/// amount, the row must be storable, since a credit may be added after its event has its result.
pub trait Credited: Record {
    /// What a crediting event may know of the row.
    type Terms;

    /// The part of the row that does not depend on its amount.
    fn terms(&self) -> Self::Terms;

    /// The amount. A credit can't depend on it, so one that overflows it wraps it around.
    fn amount(&mut self) -> &mut i64;
}

/// Appends a stored row with a credit added, or returns `None` if it does not fit its type.
pub(crate) type AddCredit = fn(&[u8], i64, &mut Vec<u8>) -> Option<()>;

pub(crate) fn add<R: Credited>(row: &[u8], credit: i64, out: &mut Vec<u8>) -> Option<()> {
    let mut row: R = crate::columns::read_row(row)?;
    let amount = row.amount();
    *amount = amount.wrapping_add(credit);
    stored::append(&row, out).ok()
}
