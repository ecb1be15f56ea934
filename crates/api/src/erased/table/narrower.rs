//! Letting a handler use a table through types that lack the columns which were added later.
//!
//! Such types are recognised by their columns, and not by the earlier version that registered them,
//! because a later release may leave that version out and still use its handlers.

use std::any::TypeId;
use std::sync::OnceLock;

use super::TableSchema;
use crate::columns;
use crate::{Record, Table};

/// What has been found out about other types than the table's own. It is a list that only grows, so
/// that all threads read it without a lock.
#[derive(Clone, Default)]
pub(super) struct KnownTypes(OnceLock<Box<(TypeId, Option<usize>, KnownTypes)>>);

impl TableSchema {
    /// How many columns the row type `R` has, if `K` is this table's key type, and `R` is stored as
    /// its first columns are.
    #[inline(never)]
    pub(crate) fn columns_known_to<K: Record, R: Record>(&self) -> Option<usize> {
        let (types, mut list) = (TypeId::of::<Table<K, R>>(), &self.known_types);
        loop {
            let compare = || Box::new((types, self.compare::<K, R>(), KnownTypes::default()));
            match &**list.0.get_or_init(compare) {
                (known, count, _) if *known == types => return *count,
                (_, _, rest) => list = rest,
            }
        }
    }

    fn compare<K: Record, R: Record>(&self) -> Option<usize> {
        let key_names = Vec::from_iter(self.key_columns().iter().map(|column| column.name));
        let columns = columns::trace::<K, R>(&key_names).ok()?;
        let count = columns.len() - key_names.len();
        let forms = super::forms::of::<K, R>(&columns, key_names.len());
        let fits = !self.is_system
            && self.key_type == TypeId::of::<K>()
            && columns.len() <= self.columns.len()
            && self.columns.iter().zip(&columns).all(|(own, other)| own.follows(other))
            && self.stored_forms.iter().zip(forms).all(|(own, other)| own.follows(&other));
        fits.then_some(count)
    }

    /// Reads a stored row through the table's own types, or through narrower ones.
    pub(crate) fn read_as<K: Record, R: Record>(&self, row: &[u8]) -> Option<R> {
        match self.has_types::<K, R>() {
            true => columns::read_row(row),
            false => columns::read_first_columns(row),
        }
    }

    /// The whole row whose first `count` columns are `first`. The others are those of the `current`
    /// row, or else their defaults. `None` if the table's own type refuses it.
    pub(crate) fn widen(
        &self,
        (first, count): (&[u8], usize),
        current: Option<&[u8]>,
    ) -> Option<Vec<u8>> {
        self.typed.widen((first, count), current)
    }
}

pub(super) fn widen<R: Record>(
    (first, count): (&[u8], usize),
    current: Option<&[u8]>,
) -> Option<Vec<u8>> {
    let kept = current.map_or(Some(&[][..]), |row| columns::columns_after::<R>(row, count))?;
    let (joined, mut whole) = ([first, kept].concat(), Vec::new());
    columns::append_row(&columns::read_row::<R>(&joined)?, &mut whole).ok()?;
    whole.starts_with(&joined).then_some(whole)
}
