//! Taking a stored row apart into cells that load again as the same row.

use super::{TableSchema, Visit};
use crate::columns::{self, Cell, Column, OwnedCell, Purpose, RowError, StoredForm};
use crate::{Record, stored};

impl TableSchema {
    /// As [`decode`](Self::decode), for a file. It fails unless [`encode`](Self::encode) would make
    /// the same key and row of the cells.
    pub fn export(
        &self,
        key: &[u8],
        row: &[u8],
        mut visit: impl FnMut(usize, Cell),
    ) -> Result<(), RowError> {
        let mut index = 0;
        self.typed.export(self, key, row, &mut |cell| {
            visit(index, cell);
            index += 1;
        })
    }
}

pub(super) fn write<T: Record>(
    value: &T,
    (columns, forms): (&[Column], &[StoredForm]),
    visit: Visit,
) -> Result<(), RowError> {
    let target = (columns, Purpose::File(forms));
    // Other types write and read a file as they do their stored form, which was read back.
    if !columns::write(value, target, visit)? && !forms.iter().any(|form| form.is_twofold) {
        return Ok(());
    }
    let (mut values, mut bytes) = (Vec::<OwnedCell>::new(), Vec::new());
    columns::write(value, target, &mut |cell| values.push(cell.into()))?;
    stored::append(value, &mut bytes).map_err(RowError::new)?;
    let again = columns::read::<T>(columns, &mut values.iter().map(OwnedCell::cell));
    bytes.extend([0; stored::PADDING_BYTES]);
    if again.is_ok_and(|again| stored::equals(&again, stored::Padded::of(&bytes))) {
        return Ok(());
    }
    Err(RowError::new(format!(
        "the values {:.200} would not load again as they are stored. Make the Deserialize of \
         their types read what Serialize writes to a human-readable format",
        Cell::List(&values)
    )))
}
