//! A table is a name plus the types of its key and row.
//!
//! It holds no data, so it is a `const` that any number of streams share.

use std::marker::PhantomData;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::{const_xxh3, xxh3::xxh3_64};

use crate::erased::SLOTS;
use crate::stored;

/// A type that can be a key or a row. Deriving `Serialize` and `Deserialize` is enough.
///
/// A row is a struct with named fields, each of which is one column. A key is one column, or a
/// tuple or struct of them. A column is a `bool`, an integer, a string, an enum without data, a
/// [`Decimal`](crate::Decimal), a [`Timestamp`](crate::Timestamp), a [`Uuid`](crate::Uuid), bytes, or a
/// newtype of one of these. In a row it may also be an `Option`, a `Vec` or a struct of columns.
///
/// Table files and HTTP use a type's human-readable serde form, and storage uses its compact form.
/// Checks made in `Deserialize` therefore cover starting tables too. Each key and row is read back
/// before it is stored, and one that is refused or changed then rejects its event.
pub trait Record: Serialize + DeserializeOwned + 'static {}

impl<T: Serialize + DeserializeOwned + 'static> Record for T {}

/// A table whose rows of type `R` are found by keys of type `K`.
pub struct Table<K, R> {
    pub(crate) name: &'static str,
    pub(crate) name_hash: u64,
    pub(crate) key_columns: &'static [&'static str],
    pub(crate) placement: Option<fn(&K) -> Placement>,
    pub(crate) parent_columns: Option<usize>,
    pub(crate) lifetime: Option<Duration>,
    pub(crate) reads_back: bool,
    row: PhantomData<fn() -> R>,
}

impl<K, R> Table<K, R> {
    /// Names a table and the columns of its key. The row's columns are named by its fields.
    pub const fn new(name: &'static str, key_columns: &'static [&'static str]) -> Self {
        let name_hash = const_xxh3::xxh3_64(name.as_bytes());
        Self {
            name,
            name_hash,
            key_columns,
            placement: None,
            parent_columns: None,
            lifetime: None,
            reads_back: true,
            row: PhantomData,
        }
    }

    /// Keeps rows on the same shard as related rows. This affects speed, never results.
    ///
    /// A row is looked for where its placement says, so a table of an existing ledger can't gain,
    /// lose or change one.
    ///
    /// Rows with equal keys are together already, whatever their tables.
    ///
    /// ```
    /// # use ledgerline_api::{Placement, Table};
    /// # struct Line;
    /// // The lines of order 7 live with every row whose key is 7.
    /// const LINES: Table<(u64, u32), Line> =
    ///     Table::new("lines", &["order", "number"]).placed_by(|(order, _)| Placement::of(order));
    /// ```
    pub const fn placed_by(mut self, placement: fn(&K) -> Placement) -> Self {
        self.placement = Some(placement);
        self
    }

    /// Keeps the rows of each parent together and in key order, so that they can be read a page at a
    /// time. The parent is the first `columns` of the key, and its rows live with any row whose
    /// whole key that is.
    ///
    /// Numbers and times sort by value, text and bytes by their bytes, and an enum by the order of
    /// its variants. A table of an existing ledger can't gain, lose or change its order.
    ///
    /// ```
    /// # use ledgerline_api::Table;
    /// # struct Entry;
    /// // GET /v1/tables/entries/rows?prefix=7&order=desc gives the newest entries of account 7.
    /// const ENTRIES: Table<(u64, u64), Entry> =
    ///     Table::new("entries", &["account", "number"]).ordered_under(1);
    /// ```
    pub const fn ordered_under(mut self, columns: usize) -> Self {
        self.parent_columns = Some(columns);
        self
    }

    /// Makes each row vanish this long after it was last put. Reading a row does not renew it.
    ///
    /// The time is the ledger's own: the order log decides it, so it is the same on every replica
    /// and in every replay. It stands still while the ledger is down.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use ledgerline_api::Table;
    /// # struct Receipt;
    /// const SEEN: Table<String, Receipt> =
    ///     Table::new("seen", &["id"]).expires_after(Duration::from_secs(30 * 24 * 3600));
    /// ```
    pub const fn expires_after(mut self, lifetime: Duration) -> Self {
        self.lifetime = Some(lifetime);
        self
    }

    /// Stores keys and rows without first reading each back. That takes a quarter off applying Tallyway's
    /// events (`journal/frames.md`), so use it where a few hot rows limit a ledger.
    ///
    /// It is off by default, because a row that its own `Deserialize` refuses is then stored all the same.
    /// Every event that reads that row is rejected, and no export can hold it. So use it only for types
    /// whose every value reads back as it was written. A [`Harness`](crate::Harness) still checks.
    pub const fn unchecked(mut self) -> Self {
        self.reads_back = false;
        self
    }

    /// The table's name.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

impl<K, R> Clone for Table<K, R> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, R> Copy for Table<K, R> {}

/// Where a row lives. Rows with equal placements are always on the same shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    pub(crate) slot: u16,
}

impl Placement {
    /// The default placement of a row whose key is `key`.
    pub fn of(key: &(impl Serialize + ?Sized)) -> Self {
        // A value that can't be stored is no row's key, so any fixed slot will do for it.
        Self::of_hash(stored::hash(key).unwrap_or_default())
    }

    #[inline]
    pub(crate) fn of_stored(key_bytes: &[u8]) -> Self {
        Self::of_hash(xxh3_64(key_bytes))
    }

    #[inline]
    fn of_hash(hash: u64) -> Self {
        Self { slot: (hash % u64::from(SLOTS)) as u16 }
    }
}
