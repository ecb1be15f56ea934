//! Doing without one of the user's foreign keys for part of a transaction.
//!
//! A key has to hold only once all tables have their rows. It must never delete one of the ledger's rows, or
//! change one of the ledger's columns. So a key that is in the way is deferred, or else dropped and added
//! again. What a dropped key would have done to the user's own data is made up for, from a copy of the columns
//! that it refers to. Where that cannot be done, the commit fails.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::{Row, Transaction};

use super::session::alter;
use super::statements::{Statements, names_of, quoted};

/// The foreign keys with the ids `$1`, and their duplicates. `child_place` and `parent_place` are the places of
/// a key's tables among the tables `$2`, from 1.
const KEYS: &str = "SELECT conname::text AS name, confupdtype::text, confdeltype::text, convalidated,
    concat((SELECT 'ONLY ' FROM pg_catalog.pg_class WHERE oid = confrelid AND relkind = 'r'),
        confrelid::regclass) AS parent,
    concat((SELECT 'ONLY ' FROM pg_catalog.pg_class WHERE oid = conrelid AND relkind = 'r'),
        conrelid::regclass) AS child,
    array_position($2::text[]::regclass[], conrelid::regclass) AS child_place,
    array_position($2::text[]::regclass[], confrelid::regclass) AS parent_place,
    format('%s %s %s', conrelid, conkey, conindid) AS identity,
    format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) AS dropping,
    format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
        conrelid::regclass, conname, pg_get_constraintdef(key.oid),
        obj_description(key.oid, 'pg_constraint')) AS adding,
    pairs.*
    FROM pg_catalog.pg_constraint AS key,
    LATERAL (SELECT array_agg(child.attname::text) AS columns, array_agg(parent.attname::text) AS targets,
            array_agg(child.attname::text)
                FILTER (WHERE to_jsonb(key) -> 'confdelsetcols' @> to_jsonb(child.attnum)) AS cleared
        FROM unnest(conkey, confkey) AS pair (source, target)
        JOIN pg_catalog.pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, source)
        JOIN pg_catalog.pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, target)
    ) AS pairs
    WHERE contype = 'f' AND conislocal AND (conrelid, conkey, conindid) IN
        (SELECT conrelid, conkey, conindid FROM pg_catalog.pg_constraint WHERE oid = ANY ($1))
    ORDER BY key.oid";

/// The foreign key `$3` of the table `$1.$2`. It `is_near` if it is from or to one of the tables `$4`.
const VIOLATED: &str = "SELECT oid, NOT condeferrable AS may_defer,
    'r' IN (confupdtype, confdeltype) AS restricts,
    ARRAY[conrelid, confrelid]::regclass[] && $4::text[]::regclass[] AS is_near,
    format('ALTER TABLE %s ALTER CONSTRAINT %I', conrelid::regclass, conname) AS altering
    FROM pg_catalog.pg_constraint
    WHERE conrelid = to_regclass(format('%I.%I', $1::text, $2::text)) AND conname::text = $3
        AND contype = 'f' AND conislocal";

/// The keys that a transaction does without.
pub(super) struct SuspendedKeys<'a> {
    /// The tables that it writes to.
    tables: &'a [&'a Statements<'a>],
    /// For each deferred key, the beginning of a statement that alters it.
    deferred: Vec<String>,
    dropped: Vec<DroppedKey<'a>>,
}

struct DroppedKey<'a> {
    /// A row of [`KEYS`].
    key: Row,
    /// The table that has the key, if it is the sink's.
    child: Option<&'a Statements<'a>>,
    /// If the key may act on the user's data: its parent, and a copy of that one's primary key and targets.
    parent: Option<(&'a Statements<'a>, String)>,
    /// If adding the key again could miss harm: a copy of what must remain of the parent's rows while they are
    /// referred to, and the query that filled it.
    witness: Option<(String, String)>,
}

/// One thing that a key does. They are made up for in this order, so that a row which a cascade deletes
/// restricts nothing, and neither does one that it has only just updated.
#[derive(Clone, Copy)]
enum Step {
    ActOnDelete,
    RestrictDelete,
    RestrictUpdate,
    ActOnUpdate,
}

impl<'a> SuspendedKeys<'a> {
    pub fn new(tables: &'a [&'a Statements<'a>]) -> SuspendedKeys<'a> {
        SuspendedKeys { tables, deferred: Vec::new(), dropped: Vec::new() }
    }

    /// Suspends the key whose violation `error` reports. Returns false if there is none that it can.
    pub async fn suspend_violated(
        &mut self,
        transaction: &Transaction<'_>,
        error: &DbError,
    ) -> Result<bool> {
        if *error.code() != SqlState::FOREIGN_KEY_VIOLATION {
            return Ok(false);
        }
        let (schema, table, name) = (error.schema(), error.table(), error.constraint());
        let names = names_of(self.tables);
        let found = transaction.query_opt(VIOLATED, &[&schema, &table, &name, &names]).await?;
        let Some(key) = found else { return Ok(false) };
        let [may_defer, restricts, is_near] =
            ["may_defer", "restricts", "is_near"].map(|flag| key.get::<_, bool>(flag));
        let context = || format!("cannot put off this check: {}", error.message());
        // PostgreSQL checks `RESTRICT` at once, even in a deferred key.
        if is_near && (restricts || !may_defer) {
            self.drop(transaction, &[key.get("oid")]).await.with_context(context)?;
        } else if may_defer {
            let altering: String = key.get("altering");
            tracing::warn!("a foreign key that is not DEFERRABLE makes queries wait: {altering}");
            alter(transaction, &format!("{altering} DEFERRABLE")).await.with_context(context)?;
            self.deferred.push(altering);
        }
        Ok(is_near || may_defer)
    }

    /// Drops the keys with these ids. No table may have been written to yet.
    pub async fn drop(&mut self, transaction: &Transaction<'_>, ids: &[u32]) -> Result<()> {
        for key in transaction.query(KEYS, &[&ids, &names_of(self.tables)]).await? {
            let [child, parent] = ["child_place", "parent_place"].map(|place| {
                key.get::<_, Option<i32>>(place).map(|place| self.tables[place as usize - 1])
            });
            let mut dropped = DroppedKey { key, child, parent: None, witness: None };
            let acts = ["confdeltype", "confupdtype"].map(|on| dropped.key.get::<_, &str>(on));
            let acts_for_user = acts != ["a", "a"]
                && dropped.names("columns").any(|column| dropped.is_users(column));
            let targets = dropped.names("targets").map(quoted).zip(0..);
            let targets = targets.map(|(target, place)| format!("{target} AS \"old.{place}\""));
            let targets = Vec::from_iter(targets).join(", ");
            if let Some(parent) = parent.filter(|_| acts_for_user) {
                let copy = parent.scratch_name();
                let (wanted, name) = (format!("{}, {targets}", parent.key()), &parent.name);
                let keep =
                    format!("CREATE UNLOGGED TABLE {copy} AS SELECT {wanted} FROM ONLY {name}");
                transaction.batch_execute(&keep).await?;
                dropped.parent = Some((parent, copy));
            }
            let dropping: &str = dropped.key.get("dropping");
            tracing::warn!("a foreign key is in the way of a commit, so queries wait: {dropping}");
            alter(transaction, dropping).await?;
            // The rows of the user's table cannot be followed through a change, so they must stay in place.
            let is_unfollowed = acts_for_user && parent.is_none();
            if is_unfollowed || !dropped.key.get::<_, bool>("convalidated") {
                let place = r#", tableoid AS "old.table", ctid AS "old.place""#;
                let place = if is_unfollowed { place } else { "" };
                let (copy, name): (_, &str) =
                    (self.tables[0].scratch_name(), dropped.key.get("parent"));
                let query = format!("SELECT {targets}{place} FROM {name}");
                transaction
                    .batch_execute(&format!("CREATE UNLOGGED TABLE {copy} AS {query}"))
                    .await?;
                dropped.witness = Some((copy, query));
            }
            self.dropped.push(dropped);
        }
        Ok(())
    }

    /// Does to the user's data what the dropped keys would have done since.
    pub async fn act(&self, transaction: &Transaction<'_>) -> Result<()> {
        use Step::*;
        for step in [ActOnDelete, RestrictDelete, RestrictUpdate, ActOnUpdate] {
            // A duplicate would undo a trade of values.
            let mut done = HashSet::new();
            for dropped in &self.dropped {
                if let Some(statement) = dropped.statement(step)
                    && done.insert(dropped.key.get::<_, &str>("identity"))
                {
                    let rows = transaction.execute(&statement, &[]).await?;
                    ensure!(
                        rows == 0 || matches!(step, ActOnDelete | ActOnUpdate),
                        "the foreign key {} restricts a change that the ledger has made; \
                         drop that key, or the rows that refer to the changed ones",
                        dropped.key.get::<_, &str>("name")
                    );
                }
            }
        }
        Ok(())
    }

    /// Puts the keys back, which checks them.
    pub async fn restore(self, transaction: &Transaction<'_>) -> Result<()> {
        for dropped in self.dropped {
            dropped.check_witness(transaction).await?;
            let DroppedKey { key, parent, .. } = dropped;
            if let Some((_, copy)) = parent {
                transaction.batch_execute(&format!("DROP TABLE {copy}")).await?;
            }
            alter(transaction, key.get("adding")).await.with_context(|| {
                format!(
                    "cannot keep the foreign key {}; drop it if the ledger's rows break it",
                    key.get::<_, &str>("name")
                )
            })?;
        }
        for altering in self.deferred {
            let statements = format!("SET CONSTRAINTS ALL IMMEDIATE; {altering} NOT DEFERRABLE");
            transaction.batch_execute(&statements).await?;
        }
        Ok(())
    }
}

impl DroppedKey<'_> {
    /// One of the key's lists of columns.
    fn names(&self, list: &str) -> impl Iterator<Item = &str> {
        self.key.get::<_, Option<Vec<&str>>>(list).into_iter().flatten()
    }

    fn is_users(&self, column: &str) -> bool {
        self.child.is_none_or(|child| !child.has_column(column))
    }

    /// Fails if a child refers to something that has gone since the key was dropped.
    async fn check_witness(&self, transaction: &Transaction<'_>) -> Result<()> {
        let Some((copy, query)) = &self.witness else { return Ok(()) };
        let pairs = self.names("columns").zip(0..);
        let pairs = pairs.map(|(column, place)| format!("{} = \"old.{place}\"", quoted(column)));
        let (child, joined): (&str, _) =
            (self.key.get("child"), Vec::from_iter(pairs).join(" AND "));
        let find = format!(
            "SELECT FROM {child} AS child, (TABLE {copy} EXCEPT {query}) AS parent WHERE {joined} LIMIT 1"
        );
        ensure!(
            transaction.execute(&find, &[]).await? == 0,
            "the foreign key {} is in the way, and refers to a row that this commit changes; \
             drop that key, or the rows that refer to the changed ones",
            self.key.get::<_, &str>("name")
        );
        Ok(transaction.batch_execute(&format!("DROP TABLE {copy}")).await?)
    }

    /// The statement that takes this step, if the key has it. One that restricts selects an offending row.
    fn statement(&self, step: Step) -> Option<String> {
        let is_delete = matches!(step, Step::ActOnDelete | Step::RestrictDelete);
        let action: &str = self.key.get(if is_delete { "confdeltype" } else { "confupdtype" });
        if (action == "r") != matches!(step, Step::RestrictDelete | Step::RestrictUpdate) {
            return None;
        }
        let (child, rows): (&str, _) = (self.key.get("child"), self.referring_rows(is_delete)?);
        let cleared = Vec::from_iter(self.names("cleared").filter(|_| is_delete));
        let set = |value: fn(usize) -> String| {
            let changed = self.names("columns").enumerate().filter(|(_, column)| {
                self.is_users(column) && (cleared.is_empty() || cleared.contains(column))
            });
            let changed =
                changed.map(|(place, column)| format!("{} = {}", quoted(column), value(place)));
            let changed = Some(Vec::from_iter(changed).join(", ")).filter(|all| !all.is_empty())?;
            Some(format!("UPDATE {child} AS child SET {changed} FROM {rows}"))
        };
        match action {
            "c" if is_delete => {
                self.child.is_none().then(|| format!("DELETE FROM {child} AS child USING {rows}"))
            }
            "c" => set(|place| format!("\"new.{place}\"")),
            "n" => set(|_| "NULL".into()),
            "d" => set(|_| "DEFAULT".into()),
            "r" => Some(format!("SELECT FROM {child} AS child, {rows} LIMIT 1")),
            _ => None,
        }
    }

    /// The parents that were deleted, or else updated, and the condition that joins their children to them.
    fn referring_rows(&self, is_delete: bool) -> Option<String> {
        let (parent, copy) = self.parent.as_ref()?;
        let (name, primary) = (&parent.name, parent.key());
        let [sources, targets] = ["columns", "targets"]
            .map(|list| Vec::from_iter(self.names(list).map(quoted)).join(", "));
        let places = 0..self.names("columns").count();
        let numbered = |age| places.clone().map(move |place| format!("\"{age}.{place}\""));
        let [old, new] = ["old", "new"].map(|age| Vec::from_iter(numbered(age)).join(", "));
        let parents = if is_delete {
            format!(
                "(SELECT {old} FROM {copy} LEFT JOIN ONLY {name} AS kept USING ({primary}) \
                 WHERE kept.ctid IS NULL) AS parent"
            )
        } else {
            format!(
                "(SELECT {old}, {targets} FROM {copy} JOIN ONLY {name} USING ({primary}) \
                 WHERE ({old}) IS DISTINCT FROM ({targets})) AS parent ({old}, {new})"
            )
        };
        Some(format!("{parents} WHERE ({sources}) = ({old})"))
    }
}
