//! What a table makes of rows that were stored before some of its columns were added.

use xxhash_rust::xxh3::xxh3_64;

use super::TableSchema;
use crate::erased::MAX_ROW_BYTES;
use crate::panics;

impl TableSchema {
    /// Whether it may be able to read a row that lacks its last column.
    pub fn may_have_defaults(&self) -> bool {
        let count = self.row_columns().len();
        // No build can change the defaults of a table that its ledger defines.
        !self.is_system && !self.is_dynamic() && count > 1 && !self.typed.lacks_defaults(count - 1)
    }

    /// For 1, 2 and so on, a digest of the columns that this build reads from a stored row that is
    /// cut after so many. It is `None` where a column has no default.
    pub fn readings_when_cut(&self, key: &[u8], row: &[u8]) -> Vec<Option<u64>> {
        let columns = self.stored_columns(key, row).unwrap_or_default();
        let read = |count| self.stored_columns(key, &columns[..count].concat());
        (1..columns.len()).map(|count| Some(xxh3_64(&read(count)?.concat()))).collect()
    }

    /// How many columns a row was stored with, apart from its key's.
    pub fn stored_width(&self, key: &[u8], row: &[u8]) -> Option<usize> {
        let mut bytes = 0;
        let is_last = |column: &Vec<u8>| {
            bytes += column.len();
            bytes >= row.len()
        };
        Some(self.stored_columns(key, row)?.iter().position(is_last)? + 1)
    }

    /// A row that is over the limit, without as many of its last columns as it takes to fit, if those hold their
    /// defaults. A row that fitted before a version added columns thus still does.
    #[cold]
    pub(crate) fn shortened<'r>(&self, key: &[u8], row: &'r [u8]) -> Option<&'r [u8]> {
        let columns = self.stored_columns(key, row)?;
        let ends = columns.iter().scan(0, |end, column| {
            *end += column.len();
            Some(*end)
        });
        let short = row.get(..ends.take_while(|&end| end <= MAX_ROW_BYTES).last()?)?;
        (self.stored_columns(key, short)? == columns).then_some(short)
    }

    /// The stored form of each column after the key's, with defaults for those that the row lacks.
    fn stored_columns(&self, key: &[u8], row: &[u8]) -> Option<Vec<Vec<u8>>> {
        let count = self.columns.len();
        let fields = panics::contain(|| self.typed.split(self, (key, row), count)).ok()??;
        Some((self.key_column_count..count).map(|column| fields.get(column).into()).collect())
    }
}
