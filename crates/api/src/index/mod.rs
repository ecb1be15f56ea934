//! A secondary index finds a table's rows by other columns than their key.

mod declare;
mod upkeep;

use std::marker::PhantomData;

use xxhash_rust::const_xxh3;

use crate::erased::TableSchema;
use crate::{Record, Rejection, Table};

/// Finds the rows of a `Table<K, R>` by a value of type `V`, which is one of their columns or a tuple
/// of several. Every transaction that writes the table keeps it up to date.
///
/// ```
/// # use ledgerline_api::{Index, Table};
/// struct Customer { email: String, city: Option<String>, name: String }
///
/// const CUSTOMERS: Table<u64, Customer> = Table::new("customers", &["id"]);
/// const BY_EMAIL: Index<u64, Customer, String> =
///     Index::new("customers_by_email", CUSTOMERS, &["email"]).unique();
/// const BY_CITY: Index<u64, Customer, String> =
///     Index::new("customers_by_city", CUSTOMERS, &["city"]).sorted_by(&["name"]);
/// ```
pub struct Index<K, R, V> {
    pub(crate) name: &'static str,
    pub(crate) name_hash: u64,
    pub(crate) table: Table<K, R>,
    pub(crate) columns: &'static [&'static str],
    pub(crate) sorted_by: &'static [&'static str],
    pub(crate) is_unique: bool,
    value: PhantomData<fn() -> V>,
}

impl<K, R, V> Index<K, R, V> {
    /// Names an index, its table, and the columns of the key or the row that make up its value. A row
    /// in which one of those is `None` is left out, so `V` has no `Option`.
    pub const fn new(
        name: &'static str,
        table: Table<K, R>,
        columns: &'static [&'static str],
    ) -> Self {
        let (name_hash, value) = (const_xxh3::xxh3_64(name.as_bytes()), PhantomData);
        Self { name, name_hash, table, columns, sorted_by: &[], is_unique: false, value }
    }

    /// Rejects as [`NOT_UNIQUE`](crate::Rejection::NOT_UNIQUE) any event that would leave two rows
    /// with one value.
    pub const fn unique(mut self) -> Self {
        self.is_unique = true;
        self
    }

    /// Orders the rows of one value by these columns, and only then by their keys.
    pub const fn sorted_by(mut self, columns: &'static [&'static str]) -> Self {
        self.sorted_by = columns;
        self
    }

    /// The table whose rows it finds.
    pub const fn table(&self) -> Table<K, R> {
        self.table
    }

    /// The index's name.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

impl<K: Record, R: Record, V: Record> Index<K, R, V> {
    /// The application's table of this index's entries, and that of their rows.
    pub(crate) fn schemas(self, tables: &[TableSchema]) -> Result<Schemas<'_>, Rejection> {
        let table = TableSchema::of(tables, self.table)?;
        let mut indexes = table.indexes.iter().map(|id| &tables[usize::from(id.0)]);
        let named = indexes.find(|entries| entries.name_hash() == self.name_hash);
        let entries = named.filter(|it| it.index().is_some_and(|index| index.has_values::<V>()));
        entries.map(|entries| (entries, table)).ok_or_else(|| {
            Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(format!(
                "the application has no index {} with this table and type of value",
                self.name
            ))
        })
    }

    /// The bytes with which the entries of a value begin, unless it is too long to have any.
    pub(crate) fn prefix_of(
        self,
        (entries, table): Schemas,
        value: &V,
    ) -> Result<Option<Vec<u8>>, Rejection> {
        let value = postcard::to_stdvec(value).map_err(|error| {
            Rejection::encoding_failed(format!("a value of {} can't be stored: {error}", self.name))
        })?;
        Ok(entries.prefix_of_stored(table, value))
    }
}

type Schemas<'a> = (&'a TableSchema, &'a TableSchema);

impl<K, R, V> Clone for Index<K, R, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, R, V> Copy for Index<K, R, V> {}
