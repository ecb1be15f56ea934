//! The foreign keys that the user has given the sink's tables: the order of writes that suits them, and
//! whether one has acted on the ledger's rows.

use std::cmp::Reverse;
use std::collections::HashMap;

use anyhow::{Result, ensure};
use tokio_postgres::{Row, Transaction};

use super::statements::{Statements, names_of};

/// The foreign keys of the tables `$1`, without the copies that PostgreSQL makes for a parent's partitions.
/// `child` and `parent` are places among those tables, from 0.
const REFERENCES: &str = "SELECT oid, conrelid, confrelid, conislocal, confdeltype = 'c' AS deletes,
    confdeltype IN ('n', 'd') AS sets_on_delete, confupdtype IN ('c', 'n', 'd') AS sets_on_update,
    array_position($1::text[]::regclass[], conrelid::regclass) - 1 AS child,
    array_position($1::text[]::regclass[], confrelid::regclass) - 1 AS parent,
    ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute
        WHERE attrelid = conrelid AND attnum = ANY (conkey)) AS columns
    FROM pg_catalog.pg_constraint AS key
    WHERE conrelid = ANY ($1::text[]::regclass[]) AND contype = 'f' AND NOT EXISTS
        (SELECT FROM pg_catalog.pg_constraint WHERE (oid, conrelid) = (key.conparentid, key.conrelid))";

/// Counts that rise with each row that this session inserts, updates or deletes by whatever means, for those
/// of the tables `$1` that the server counts for.
const COUNT_WRITES: &str = "SELECT oid, pg_stat_get_xact_tuples_inserted(oid),
    pg_stat_get_xact_tuples_updated(oid), pg_stat_get_xact_tuples_deleted(oid)
    FROM pg_catalog.pg_class
    WHERE oid = ANY ($1) AND relkind = 'r' AND current_setting('track_counts')::boolean";

/// How many rows of a table the sink itself has written and deleted.
#[derive(Clone, Default, PartialEq)]
pub(super) struct OwnWrites {
    pub written: u64,
    pub deleted: u64,
}

/// A key that can delete the ledger's rows, or change its columns.
struct ActingKey {
    id: u32,
    child: usize,
    /// The ids of its child and its parent.
    tables: [u32; 2],
    /// It belongs to a table of which the child is a partition, so it cannot be dropped.
    is_inherited: bool,
    deletes: bool,
    sets_on_delete: bool,
    sets_on_update: bool,
}

/// A table is known by its place among those that the transaction writes to.
pub(super) struct References<'a> {
    names: Vec<&'a str>,
    /// The child and the parent of each key between these tables.
    links: Vec<(usize, usize)>,
    acting: Vec<ActingKey>,
    /// What [`COUNT_WRITES`] gave before the writes.
    counts: HashMap<u32, [u64; 3]>,
}

impl<'a> References<'a> {
    /// The tables must be locked against new keys, and not have been written to yet.
    pub async fn of(
        transaction: &Transaction<'_>,
        tables: &[&'a Statements<'_>],
    ) -> Result<References<'a>> {
        let (names, counts) = (names_of(tables), HashMap::new());
        let mut found = References { names, links: vec![], acting: vec![], counts };
        for key in transaction.query(REFERENCES, &[&found.names]).await? {
            let child = key.get::<_, i32>("child") as usize;
            let parent: Option<i32> = key.get("parent");
            found.links.extend(parent.map(|parent| (child, parent as usize)));
            let columns: Vec<&str> = key.get("columns");
            let is_ledgers = columns.iter().any(|column| tables[child].has_column(column));
            let key = ActingKey {
                id: key.get("oid"),
                child,
                tables: [key.get("conrelid"), key.get("confrelid")],
                is_inherited: !key.get::<_, bool>("conislocal"),
                deletes: key.get("deletes"),
                sets_on_delete: is_ledgers && key.get("sets_on_delete"),
                sets_on_update: is_ledgers && key.get("sets_on_update"),
            };
            if key.deletes || key.sets_on_delete || key.sets_on_update {
                found.acting.push(key);
            }
        }
        found.counts = found.count_writes(transaction).await?;
        Ok(found)
    }

    /// All tables, each after those that it refers to, and then each before those, as far as cycles allow.
    pub fn parents_first_and_last(&self) -> [Vec<usize>; 2] {
        let mut depths = vec![0; self.names.len()];
        for _ in &self.names {
            for &(child, parent) in self.links.iter().filter(|(child, parent)| child != parent) {
                depths[child] = depths[child].max(depths[parent] + 1);
            }
        }
        let mut orders = [(); 2].map(|()| Vec::from_iter(0..self.names.len()));
        orders[0].sort_by_key(|table| depths[*table]);
        orders[1].sort_by_key(|table| Reverse(depths[*table]));
        orders
    }

    pub fn is_parent(&self, table: usize) -> bool {
        self.links.iter().any(|(_, parent)| *parent == table)
    }

    /// The ids of the keys that can act on the ledger's rows, and can be dropped.
    pub fn acting(&self) -> Vec<u32> {
        self.acting.iter().filter(|key| !key.is_inherited).map(|key| key.id).collect()
    }

    /// Those that may have done so. Their parent has had the kind of change that they act on, and their child
    /// has had more of the kind that they make than the sink's `own`.
    pub async fn suspects(
        &self,
        transaction: &Transaction<'_>,
        own: &[OwnWrites],
    ) -> Result<Vec<u32>> {
        let mut suspects = Vec::new();
        if own.iter().all(|writes| *writes == OwnWrites::default()) {
            return Ok(suspects);
        }
        let counts = self.count_writes(transaction).await?;
        let since = |table: u32| {
            let (now, before) = (counts.get(&table)?, self.counts.get(&table)?);
            Some([0, 1, 2].map(|kind| now[kind].wrapping_sub(before[kind])))
        };
        for key in &self.acting {
            let ([child, parent], own) = (key.tables.map(since), &own[key.child]);
            let [_, is_parent_updated, is_parent_deleted] =
                parent.map_or([true; 3], |counts| counts.map(|count| count != 0));
            let [is_set, is_deleted] = child.map_or([true; 2], |[inserted, updated, deleted]| {
                [inserted.wrapping_add(updated) != own.written, deleted != own.deleted]
            });
            let has_deleted = key.deletes && is_parent_deleted && is_deleted;
            let may_set = (key.sets_on_delete && is_parent_deleted)
                || (key.sets_on_update && is_parent_updated);
            if key.is_inherited {
                ensure!(
                    !has_deleted || child.is_none(),
                    "a foreign key that {} inherits would delete the ledger's rows; drop that key",
                    self.names[key.child]
                );
            } else if has_deleted || (may_set && is_set) {
                suspects.push(key.id);
            }
        }
        Ok(suspects)
    }

    async fn count_writes(&self, transaction: &Transaction<'_>) -> Result<HashMap<u32, [u64; 3]>> {
        if self.acting.is_empty() {
            return Ok(HashMap::new());
        }
        let tables = Vec::from_iter(self.acting.iter().flat_map(|key| key.tables));
        let rows = transaction.query(COUNT_WRITES, &[&tables]).await?;
        let counts = |row: &Row| [1, 2, 3].map(|kind| row.get::<_, i64>(kind).cast_unsigned());
        Ok(rows.iter().map(|row| (row.get(0), counts(row))).collect())
    }
}
