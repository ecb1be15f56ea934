//! Writing changed rows, without harm to what the user has added to their table.
//!
//! PostgreSQL checks a unique index after each row. So rows that trade values cannot just be updated,
//! though the index fits both before and after.

use anyhow::Result;
use tokio_postgres::Transaction;
use tokio_postgres::error::{DbError, SqlState};

use super::STATEMENT_BYTES;
use super::feed::LastChange;
use super::foreign_keys::DeferredKey;
use super::indexes::DroppedIndex;
use super::statements::{Statements, array_of};

/// Whether the table `$1` has just `$2` columns, and no trigger. A foreign key to it counts as one.
const IS_PLAIN: &str = "SELECT NOT relhastriggers AND relnatts = $2::bigint
    FROM pg_catalog.pg_class WHERE oid = to_regclass($1)";

/// What one table is to get.
pub(super) enum Rows {
    /// Arrays of rows.
    Changed { deleted: Vec<String>, written: Vec<String> },
    /// All its rows, which wait in so many arrays in a scratch table.
    All { scratch: String, arrays: i64 },
}

impl Rows {
    pub fn of_changes(changes: impl Iterator<Item = LastChange>) -> Rows {
        let (deleted, written) = changes.partition(|row| row.is_deleted);
        Rows::Changed { deleted: arrays_of(deleted), written: arrays_of(written) }
    }

    /// Rows that are gone go first, as others may have taken their unique values.
    async fn write(
        &self,
        transaction: &mut Transaction<'_>,
        statements: &Statements<'_>,
    ) -> Result<Option<Collision>> {
        match self {
            Rows::Changed { deleted, written } => {
                execute(transaction, &statements.delete(), deleted).await?;
                upsert(transaction, statements, written).await
            }
            Rows::All { scratch, arrays } => {
                transaction.batch_execute(&statements.sweep(scratch)).await?;
                let read = format!("SELECT json_rows FROM {scratch} WHERE number = $1");
                for number in 1..=*arrays {
                    let array = transaction.query_one(&read, &[&number]).await?.get(0);
                    if let Some(collision) = upsert(transaction, statements, &[array]).await? {
                        return Ok(Some(collision));
                    }
                }
                transaction.batch_execute(&format!("DROP TABLE {scratch}")).await?;
                Ok(None)
            }
        }
    }
}

/// The error that names an index in which two rows have met.
type Collision = DbError;

/// Writes to all these tables.
///
/// If an index or a foreign key is in the way, it begins again without that. No table can be altered while
/// deferred checks are due, and those may pass only once every table has its rows.
pub(super) async fn apply(
    transaction: &mut Transaction<'_>,
    tables: &[(Statements<'_>, Rows)],
) -> Result<()> {
    let (all, mut dropped) = (Vec::from_iter(tables.iter().map(|table| &table.0)), Vec::new());
    let mut deferred = Vec::new();
    'attempts: loop {
        let mut attempt = transaction.transaction().await?;
        attempt.batch_execute("SET CONSTRAINTS ALL DEFERRED").await?;
        for (statements, rows) in tables {
            let Some(obstacle) = rows.write(&mut attempt, statements).await.transpose() else {
                continue;
            };
            attempt.rollback().await?;
            match obstacle {
                Ok(collision) => {
                    dropped.push(DroppedIndex::of(transaction, collision, statements, &all).await?)
                }
                Err(error) => deferred.push(DeferredKey::of(transaction, error, &all).await?),
            }
            continue 'attempts;
        }
        attempt.commit().await?;
        break;
    }
    for index in &dropped {
        index.act_for_keys(transaction).await?;
    }
    for index in &dropped {
        index.restore(transaction).await?;
    }
    for key in &deferred {
        key.restore(transaction).await?;
    }
    Ok(())
}

/// Whether nothing of the user's is lost if rows are deleted from a table with so many of our columns.
pub(super) async fn is_plain(
    transaction: &Transaction<'_>,
    table: &str,
    columns: usize,
) -> Result<bool> {
    // No column or foreign key may be added after the answer.
    transaction.batch_execute(&format!("LOCK ONLY {table} IN ROW EXCLUSIVE MODE")).await?;
    Ok(transaction.query_one(IS_PLAIN, &[&table, &(columns as i64)]).await?.get(0))
}

async fn upsert(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    arrays: &[String],
) -> Result<Option<Collision>> {
    let Some(collision) = update(transaction, statements, arrays).await? else { return Ok(None) };
    // Deleting a row would lose the user's columns, or cascade into the user's tables.
    if !is_plain(transaction, &statements.name, statements.table.columns().len()).await? {
        return Ok(Some(collision));
    }
    execute(transaction, &statements.delete(), arrays).await?;
    execute(transaction, &statements.insert(), arrays).await?;
    Ok(None)
}

/// Changes nothing if two rows collide in an index, and returns that error.
async fn update(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    rows: &[String],
) -> Result<Option<Collision>> {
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
