//! Doing without one of the user's indexes for part of a transaction.
//!
//! The foreign keys to it must go with it. So what they would have done on an update or a delete is made
//! up for, from a copy of the columns that they refer to.

use anyhow::{Result, ensure};
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::{Row, Transaction};

use super::statements::{Statements, quoted};

/// The statements that drop the index `$2` of the table `$1`, and that make it again. They keep it the
/// table's replica identity, and keep the foreign keys to it.
const REBUILD: &str = "SELECT
    concat_ws('; ', keys.dropping,
        CASE WHEN indisreplident THEN format('ALTER TABLE %s REPLICA IDENTITY FULL', indrelid::regclass) END,
        CASE WHEN own.oid IS NULL THEN format('DROP INDEX %s', indexrelid::regclass)
            ELSE format('ALTER TABLE %s DROP CONSTRAINT %I', indrelid::regclass, relname) END),
    concat_ws('; ',
        CASE WHEN own.oid IS NULL THEN pg_get_indexdef(indexrelid)
            ELSE format('ALTER TABLE %s ADD CONSTRAINT %I %s',
                indrelid::regclass, relname, pg_get_constraintdef(own.oid)) END,
        CASE WHEN indisreplident
            THEN format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I', indrelid::regclass, relname) END,
        keys.adding)
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON pg_class.oid = indexrelid
    LEFT JOIN pg_catalog.pg_constraint AS own ON conindid = indexrelid AND contype IN ('u', 'x'),
    LATERAL (SELECT
        string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I', key.conrelid::regclass, key.conname), '; '),
        string_agg(format('ALTER TABLE %s ADD CONSTRAINT %I %s',
            key.conrelid::regclass, key.conname, pg_get_constraintdef(key.oid)), '; ')
        FROM pg_catalog.pg_constraint AS key
        WHERE key.conindid = indexrelid AND key.contype = 'f' AND key.conislocal
    ) AS keys (dropping, adding)
    WHERE indrelid = to_regclass($1) AND relname::text = $2";

/// The foreign keys to that index that act on an update or a delete, but for duplicates. `own` is the place
/// of a key's table among the tables `$3`, from 1.
const ACTING_KEYS: &str = "SELECT DISTINCT ON (conrelid, conkey)
    conname::text AS name, confupdtype::text, confdeltype::text,
    concat((SELECT 'ONLY ' FROM pg_catalog.pg_class WHERE oid = conrelid AND relkind = 'r'),
        conrelid::regclass) AS child,
    array_position($3::text[]::regclass[], conrelid::regclass) AS own, pairs.*
    FROM pg_catalog.pg_constraint AS key JOIN pg_catalog.pg_class ON pg_class.oid = conindid,
    LATERAL (SELECT array_agg(child.attname::text) AS columns, array_agg(parent.attname::text) AS targets,
            array_agg(child.attname::text)
                FILTER (WHERE to_jsonb(key) -> 'confdelsetcols' @> to_jsonb(child.attnum)) AS cleared
        FROM unnest(conkey, confkey) AS pair (source, target)
        JOIN pg_catalog.pg_attribute AS child ON (child.attrelid, child.attnum) = (conrelid, source)
        JOIN pg_catalog.pg_attribute AS parent ON (parent.attrelid, parent.attnum) = (confrelid, target)
    ) AS pairs
    WHERE confrelid = to_regclass($1) AND relname::text = $2 AND conislocal
        AND (confupdtype <> 'a' OR confdeltype <> 'a')
    ORDER BY conrelid, conkey, key.oid";

pub(super) struct DroppedIndex<'a> {
    table: &'a Statements<'a>,
    /// The statements that make it again.
    making: String,
    /// Rows of [`ACTING_KEYS`], each with the name of a copy of the primary key and its targets.
    keys: Vec<(Row, String)>,
}

impl<'a> DroppedIndex<'a> {
    /// Drops the index of `table` in which rows have collided. The transaction writes to `all` tables.
    pub async fn of(
        transaction: &Transaction<'_>,
        collision: DbError,
        table: &'a Statements<'a>,
        all: &[&Statements<'_>],
    ) -> Result<DroppedIndex<'a>> {
        let (name, index) = (&table.name, collision.constraint().map(String::from));
        let rebuild = transaction.query_opt(REBUILD, &[name, &index]).await?.ok_or(collision)?;
        let (names, mut keys) = (Vec::from_iter(all.iter().map(|own| &own.name)), Vec::new());
        for key in transaction.query(ACTING_KEYS, &[name, &index, &names]).await? {
            let own = key.get::<_, Option<i32>>("own").map(|place| all[place as usize - 1]);
            let sources: Vec<String> = key.get("columns");
            // The ledger says what its own columns hold.
            if own.is_some_and(|own| own.namesake(&sources, 0).is_some()) {
                continue;
            }
            let (copy, targets) = (table.scratch_name(), columns(&key, "targets"));
            let targets = targets.iter().enumerate();
            let targets = targets.map(|(place, target)| format!(", {target} AS \"old.{place}\""));
            let wanted = table.key() + &String::from_iter(targets);
            let keep = format!("CREATE UNLOGGED TABLE {copy} AS SELECT {wanted} FROM ONLY {name}");
            transaction.batch_execute(&keep).await?;
            keys.push((key, copy));
        }
        alter(transaction, rebuild.get(0)).await?;
        Ok(DroppedIndex { table, making: rebuild.get(1), keys })
    }

    /// Does what the foreign keys would have done since.
    pub async fn act_for_keys(&self, transaction: &Transaction<'_>) -> Result<()> {
        let (name, primary) = (&self.table.name, self.table.key());
        for (key, copy) in &self.keys {
            let [sources, targets] = ["columns", "targets"].map(|list| columns(key, list));
            let numbered = |age| (0..sources.len()).map(move |place| format!("\"{age}.{place}\""));
            let [old, new] = ["old", "new"].map(|age| Vec::from_iter(numbered(age)).join(", "));
            let (child, targets): (&str, _) = (key.get("child"), targets.join(", "));
            let deleted = format!(
                "(SELECT {old} FROM {copy} LEFT JOIN ONLY {name} AS kept USING ({primary}) \
                 WHERE kept.ctid IS NULL) AS parent"
            );
            let updated = format!(
                "(SELECT {old}, {targets} FROM {copy} JOIN ONLY {name} USING ({primary}) \
                 WHERE ({old}) IS DISTINCT FROM ({targets})) AS parent ({old}, {new})"
            );
            for (is_delete, parents) in [(true, deleted), (false, updated)] {
                let rows = format!("{parents} WHERE ({}) = ({old})", sources.join(", "));
                let cleared = columns(key, "cleared");
                let changed = if is_delete && !cleared.is_empty() { &cleared } else { &sources };
                let set = |values: &str| {
                    let changed = changed.join(", ");
                    format!("UPDATE {child} AS child SET ({changed}) = ROW({values}) FROM {rows}")
                };
                let action: &str = key.get(if is_delete { "confdeltype" } else { "confupdtype" });
                let statement = match action {
                    "c" if is_delete => format!("DELETE FROM {child} AS child USING {rows}"),
                    "c" => set(&new),
                    "n" => set(&vec!["NULL"; changed.len()].join(", ")),
                    "d" => set(&vec!["DEFAULT"; changed.len()].join(", ")),
                    "r" => format!("SELECT FROM {child} AS child, {rows} LIMIT 1"),
                    _ => continue,
                };
                ensure!(
                    transaction.execute(&statement, &[]).await? == 0 || action != "r",
                    "the foreign key {} restricts a change that the ledger has made to \
                     {name}; drop that key, or the rows that refer to the changed ones",
                    key.get::<_, &str>("name")
                );
            }
            transaction.batch_execute(&format!("DROP TABLE {copy}")).await?;
        }
        Ok(())
    }

    pub async fn restore(&self, transaction: &Transaction<'_>) -> Result<()> {
        let making = &self.making;
        tracing::warn!(
            "rows have traded values, which a DEFERRABLE constraint would allow: {making}"
        );
        alter(transaction, making).await
    }
}

/// One of a foreign key's lists of columns, quoted.
fn columns(key: &Row, list: &str) -> Vec<String> {
    key.get::<_, Option<Vec<&str>>>(list).into_iter().flatten().map(quoted).collect()
}

/// Alters tables. PostgreSQL refuses that while one has deferred checks, which are then made first.
pub(super) async fn alter(transaction: &Transaction<'_>, statements: &str) -> Result<()> {
    let attempt = format!("SAVEPOINT altering; {statements}; RELEASE altering");
    let again = format!("ROLLBACK TO altering; SET CONSTRAINTS ALL IMMEDIATE; {statements}");
    Ok(match transaction.batch_execute(&attempt).await {
        Err(error) if error.code() == Some(&SqlState::OBJECT_IN_USE) => {
            transaction.batch_execute(&again).await
        }
        outcome => outcome,
    }?)
}
