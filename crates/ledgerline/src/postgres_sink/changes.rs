//! Writing changed rows, without harm to what the user has added to their table.
//!
//! PostgreSQL checks a unique index after each row. So rows that trade values cannot just be updated,
//! though the index fits both before and after.

use anyhow::Result;
use tokio_postgres::Transaction;
use tokio_postgres::error::{DbError, SqlState};

use super::STATEMENT_BYTES;
use super::feed::LastChange;
use super::statements::{Statements, array_of};

/// Whether the table `$1` has just `$2` columns, and no trigger. A foreign key to it counts as one.
const IS_PLAIN: &str = "SELECT NOT relhastriggers AND relnatts = $2::bigint
    FROM pg_catalog.pg_class WHERE oid = to_regclass($1)";

/// The statements that drop the index `$2` of the table `$1`, and that make it again. They keep it the
/// table's replica identity, and keep the foreign keys to it, unless those act on an update.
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
        WHERE key.conindid = indexrelid AND key.contype = 'f' AND key.confupdtype = 'a' AND key.conislocal
    ) AS keys (dropping, adding)
    WHERE indrelid = to_regclass($1) AND relname::text = $2";

/// Writes the last change of each of some rows of one table.
pub(super) async fn apply(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    changes: Vec<LastChange>,
) -> Result<()> {
    let (deleted, written): (Vec<_>, Vec<_>) = changes.into_iter().partition(|row| row.is_deleted);
    execute(transaction, &statements.delete(), &arrays_of(deleted)).await?;
    let mut dropped = DroppedIndexes::default();
    dropped.upsert(transaction, statements, &arrays_of(written)).await?;
    dropped.restore(transaction).await
}

/// Whether nothing of the user's is lost if rows are deleted from a table with so many of our columns.
pub(super) async fn is_plain(
    transaction: &Transaction<'_>,
    table: &str,
    columns: usize,
) -> Result<bool> {
    Ok(transaction.query_one(IS_PLAIN, &[&table, &(columns as i64)]).await?.get(0))
}

/// The statements that make again the user's indexes that were in the way.
#[derive(Default)]
pub(super) struct DroppedIndexes(Vec<String>);

impl DroppedIndexes {
    pub async fn upsert(
        &mut self,
        transaction: &mut Transaction<'_>,
        statements: &Statements<'_>,
        arrays: &[String],
    ) -> Result<()> {
        let table = &statements.name;
        while let Some(collision) = update(transaction, statements, arrays).await? {
            if is_plain(transaction, table, statements.table.columns().len()).await? {
                execute(transaction, &statements.delete(), arrays).await?;
                return Ok(execute(transaction, &statements.insert(), arrays).await?);
            }
            // Deleting a row would lose the user's columns, or cascade into the user's tables.
            let found = transaction.query_opt(REBUILD, &[table, &collision.constraint()]).await?;
            let rebuild = found.ok_or(collision)?;
            transaction.batch_execute(rebuild.get(0)).await?;
            self.0.push(rebuild.get(1));
        }
        Ok(())
    }

    pub async fn restore(self, transaction: &Transaction<'_>) -> Result<()> {
        for index in self.0 {
            tracing::warn!(
                "rows have traded values, which a DEFERRABLE constraint would allow: {index}"
            );
            transaction.batch_execute(&index).await?;
        }
        Ok(())
    }
}

/// Changes nothing if two rows collide in an index, and returns that error.
async fn update(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    rows: &[String],
) -> Result<Option<DbError>> {
    if rows.is_empty() {
        return Ok(None);
    }
    let attempt = transaction.transaction().await?;
    let Err(error) = execute(&attempt, &statements.upsert(), rows).await else {
        attempt.commit().await?;
        return Ok(None);
    };
    let collisions = [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION];
    let collision = error.as_db_error().filter(|cause| collisions.contains(cause.code()));
    let collision = collision.cloned().ok_or(error)?;
    attempt.rollback().await?;
    Ok(Some(collision))
}

async fn execute(
    transaction: &Transaction<'_>,
    statement: &str,
    arrays: &[String],
) -> Result<(), tokio_postgres::Error> {
    for array in arrays {
        transaction.execute(statement, &[array]).await?;
    }
    Ok(())
}

fn arrays_of(changes: Vec<LastChange>) -> Vec<String> {
    let mut rows = changes.into_iter().map(|change| Box::<str>::from(change.row)).peekable();
    let next = || rows.peek().is_some().then(|| array_of(&mut rows, STATEMENT_BYTES));
    std::iter::from_fn(next).collect()
}
