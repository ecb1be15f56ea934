//! The foreign keys that the user has given the sink's tables: the order of writes that suits them, and
//! whether one has acted on the ledger's rows.

use anyhow::Result;
use tokio_postgres::Transaction;

use super::statements::{Statements, names_of};

/// The foreign keys of the tables `$1`. `child` and `parent` are places among those, from 0.
const REFERENCES: &str = "SELECT oid, confdeltype = 'c' AS deletes,
    confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd') AS sets,
    array_position($1::text[]::regclass[], conrelid::regclass) - 1 AS child,
    array_position($1::text[]::regclass[], confrelid::regclass) - 1 AS parent,
    ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
        WHERE attrelid = conrelid AND attnum = ANY (conkey)) AS columns
    FROM pg_catalog.pg_constraint
    WHERE conrelid = ANY ($1::text[]::regclass[]) AND contype = 'f' AND conislocal";

/// For each of the tables `$1`, a count that rises with each row that this session writes or deletes, by
/// whatever means. It is null if the server does not count.
const COUNT_WRITES: &str = "SELECT CASE WHEN current_setting('track_counts')::boolean
        THEN pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
            + pg_stat_get_xact_tuples_deleted(id) END
    FROM unnest($1::text[]::regclass[]) WITH ORDINALITY AS own (id, place) ORDER BY place";

/// A table is known by its place among those that the transaction writes to.
pub(super) struct References<'a> {
    names: Vec<&'a str>,
    /// The child and the parent of each key between these tables.
    links: Vec<(usize, usize)>,
    /// The child and the id of each key that can delete the ledger's rows, or change its columns.
    acting: Vec<(usize, u32)>,
    /// What [`COUNT_WRITES`] gave before the writes.
    counts: Vec<Option<i64>>,
}

impl<'a> References<'a> {
    /// The tables must be locked against new keys, and not have been written to yet.
    pub async fn of(
        transaction: &Transaction<'_>,
        tables: &[&'a Statements<'_>],
    ) -> Result<References<'a>> {
        let mut found =
            References { names: names_of(tables), links: vec![], acting: vec![], counts: vec![] };
        for key in transaction.query(REFERENCES, &[&found.names]).await? {
            let child = key.get::<_, i32>("child") as usize;
            let parent: Option<i32> = key.get("parent");
            found.links.extend(parent.map(|parent| (child, parent as usize)));
            let columns: Vec<&str> = key.get("columns");
            let is_ledgers = columns.iter().any(|column| tables[child].has_column(column));
            if key.get("deletes") || (key.get("sets") && is_ledgers) {
                found.acting.push((child, key.get("oid")));
            }
        }
        found.counts = found.count_writes(transaction).await?;
        Ok(found)
    }

    /// All tables, each after those that it refers to, as far as cycles allow.
    pub fn parents_first(&self) -> Vec<usize> {
        let mut depths = vec![0; self.names.len()];
        for _ in &self.names {
            for &(child, parent) in self.links.iter().filter(|(child, parent)| child != parent) {
                depths[child] = depths[child].max(depths[parent] + 1);
            }
        }
        let mut order = Vec::from_iter(0..self.names.len());
        order.sort_by_key(|table| depths[*table]);
        order
    }

    pub fn is_parent(&self, table: usize) -> bool {
        self.links.iter().any(|(_, parent)| *parent == table)
    }

    /// The ids of the keys that can act on the ledger's rows.
    pub fn acting(&self) -> Vec<u32> {
        self.acting.iter().map(|(_, id)| *id).collect()
    }

    /// Those that may have done so, since their table has had more writes than the sink's `own`.
    pub async fn suspects(&self, transaction: &Transaction<'_>, own: &[u64]) -> Result<Vec<u32>> {
        if own.iter().all(|count| *count == 0) {
            return Ok(Vec::new());
        }
        let counts = self.count_writes(transaction).await?;
        let writes = |table: usize| u64::try_from(counts[table]? - self.counts[table]?).ok();
        let suspects = self.acting.iter().filter(|(child, _)| writes(*child) != Some(own[*child]));
        Ok(suspects.map(|(_, id)| *id).collect())
    }

    async fn count_writes(&self, transaction: &Transaction<'_>) -> Result<Vec<Option<i64>>> {
        if self.acting.is_empty() {
            return Ok(Vec::new());
        }
        let rows = transaction.query(COUNT_WRITES, &[&self.names]).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }
}
