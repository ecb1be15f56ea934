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

/// The statements that drop the index `$2` of the table `$1`, and that make it again.
const REBUILD: &str = "SELECT
    CASE WHEN own.oid IS NULL THEN format('DROP INDEX %s', indexrelid::regclass)
        ELSE format('ALTER TABLE %s DROP CONSTRAINT %I', indrelid::regclass, relname) END,
    CASE WHEN own.oid IS NULL THEN pg_get_indexdef(indexrelid)
        ELSE format('ALTER TABLE %s ADD CONSTRAINT %I %s',
            indrelid::regclass, relname, pg_get_constraintdef(own.oid)) END
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON pg_class.oid = indexrelid
    LEFT JOIN pg_catalog.pg_constraint AS own ON conindid = indexrelid AND contype IN ('u', 'x')
    WHERE indrelid = to_regclass($1) AND relname::text = $2";

/// Writes the last change of each of some rows of one table.
pub(super) async fn apply(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    changes: Vec<LastChange>,
) -> Result<()> {
    let (deleted, written): (Vec<_>, Vec<_>) = changes.into_iter().partition(|row| row.is_deleted);
    execute(transaction, &statements.delete(), &deleted).await?;
    let (table, mut dropped) = (&statements.name, Vec::<String>::new());
    while let Some(collision) = update(transaction, statements, &written).await? {
        let columns = statements.table.columns().len() as i64;
        if transaction.query_one(IS_PLAIN, &[table, &columns]).await?.get(0) {
            execute(transaction, &statements.delete(), &written).await?;
            return Ok(execute(transaction, &statements.insert(), &written).await?);
        }
        // Deleting a row would lose the user's columns, or cascade into the user's tables.
        let found = transaction.query_opt(REBUILD, &[table, &collision.constraint()]).await?;
        let rebuild = found.ok_or(collision)?;
        transaction.batch_execute(rebuild.get(0)).await?;
        dropped.push(rebuild.get(1));
    }
    for index in dropped {
        tracing::warn!(
            "rows have traded values, which a DEFERRABLE constraint would allow: {index}"
        );
        transaction.batch_execute(&index).await?;
    }
    Ok(())
}

/// Changes nothing if two rows collide in an index, and returns that error.
async fn update(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    rows: &[LastChange],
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
    changes: &[LastChange],
) -> Result<(), tokio_postgres::Error> {
    let mut rows = changes.iter().map(|change| change.row.get()).peekable();
    while rows.peek().is_some() {
        transaction.execute(statement, &[&array_of(&mut rows, STATEMENT_BYTES)]).await?;
    }
    Ok(())
}
