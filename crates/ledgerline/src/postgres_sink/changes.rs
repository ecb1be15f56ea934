//! Writing changed rows, without harm to what the user has added to their table.
//!
//! PostgreSQL checks a unique index after each row. So rows that trade values cannot just be updated,
//! though the index fits both before and after. Likewise, a foreign key is checked and acts after each statement.

use anyhow::{Error, Result};
use tokio_postgres::Transaction;
use tokio_postgres::error::{DbError, SqlState};

use super::STATEMENT_BYTES;
use super::failures::may_pass;
use super::feed::LastChange;
use super::foreign_keys::SuspendedKeys;
use super::indexes::DroppedIndex;
use super::references::{OwnWrites, References};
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

    /// Deletes the rows that are gone, and returns how many there were.
    async fn delete(
        &self,
        transaction: &Transaction<'_>,
        statements: &Statements<'_>,
    ) -> Result<u64> {
        Ok(match self {
            Rows::Changed { deleted, .. } => {
                execute(transaction, &statements.delete(), deleted).await?
            }
            Rows::All { scratch, .. } => {
                transaction.execute(&statements.sweep(scratch), &[]).await?
            }
        })
    }

    /// Writes the other rows, and returns how many there were.
    async fn write(
        &self,
        transaction: &mut Transaction<'_>,
        statements: &Statements<'_>,
    ) -> Result<Result<u64, Collision>> {
        match self {
            Rows::Changed { written, .. } => upsert(transaction, statements, written).await,
            Rows::All { scratch, arrays } => {
                let read = format!("SELECT json_rows FROM {scratch} WHERE number = $1");
                let mut count = 0;
                for number in 1..=*arrays {
                    let array = transaction.query_one(&read, &[&number]).await?.get(0);
                    match upsert(transaction, statements, &[array]).await? {
                        Ok(written) => count += written,
                        collided => return Ok(collided),
                    }
                }
                Ok(Ok(count))
            }
        }
    }
}

/// The error that names an index in which two rows have met.
type Collision = Box<DbError>;

/// Why an attempt to write all tables has to be undone.
enum Obstacle {
    /// In the table at this place.
    Collision(usize, Collision),
    /// The foreign keys with these ids may have acted on the ledger's rows.
    Actions(Vec<u32>),
    Failure(Error),
}

/// Writes to all these tables.
///
/// If an index or a foreign key is in the way, it begins again without that. No table can be altered while
/// deferred checks are due, and those may pass only once every table has its rows.
pub(super) async fn apply(
    transaction: &mut Transaction<'_>,
    tables: &[(Statements<'_>, Rows)],
) -> Result<()> {
    let all = Vec::from_iter(tables.iter().map(|table| &table.0));
    let (mut keys, mut indexes) = (SuspendedKeys::new(&all), Vec::new());
    let (mut has_collided, mut keeps_parents) = (vec![false; tables.len()], false);
    loop {
        let references = References::of(transaction, &all).await?;
        // Deletes go first, as a trigger may count on that. If a key objects, a parent goes once its children
        // have left it, unless another row may need its unique value.
        let deletes_last =
            |table: usize| keeps_parents && references.is_parent(table) && !has_collided[table];
        let mut attempt = transaction.transaction().await?;
        let outcome = write_all(&mut attempt, tables, (&references, &keys), deletes_last).await;
        let Some(obstacle) = outcome.unwrap_or_else(|error| Some(Obstacle::Failure(error))) else {
            attempt.commit().await?;
            break;
        };
        attempt.rollback().await?;
        let error = match obstacle {
            Obstacle::Failure(error) if may_pass(&error, true) => return Err(error),
            Obstacle::Actions(_) | Obstacle::Failure(_) if !keeps_parents => {
                keeps_parents = true;
                continue;
            }
            Obstacle::Collision(table, _) if deletes_last(table) => {
                has_collided[table] = true;
                continue;
            }
            Obstacle::Collision(table, collision) => {
                let dropped = DroppedIndex::of(transaction, &collision, all[table], &mut keys);
                if let Some(index) = dropped.await? {
                    indexes.push(index);
                    continue;
                }
                Error::from(*collision)
            }
            Obstacle::Actions(suspects) => {
                keys.drop(transaction, &suspects).await?;
                continue;
            }
            Obstacle::Failure(error) => {
                if let Some(cause) =
                    error.downcast_ref().and_then(tokio_postgres::Error::as_db_error)
                    && keys.suspend_violated(transaction, cause).await?
                {
                    continue;
                }
                error
            }
        };
        // An action may have caused it, as by setting a column to null that must not be.
        let acting = references.acting();
        if acting.is_empty() {
            return Err(error);
        }
        keys.drop(transaction, &acting).await?;
    }
    for index in &indexes {
        index.restore(transaction).await?;
    }
    keys.restore(transaction).await
}

/// Writes parents before their children, and deletes them after those.
async fn write_all(
    attempt: &mut Transaction<'_>,
    tables: &[(Statements<'_>, Rows)],
    (references, keys): (&References<'_>, &SuspendedKeys<'_>),
    deletes_last: impl Fn(usize) -> bool,
) -> Result<Option<Obstacle>> {
    attempt.batch_execute("SET CONSTRAINTS ALL DEFERRED").await?;
    let [order, deleting] = references.parents_first_and_last();
    let mut counts = vec![OwnWrites::default(); tables.len()];
    let (last, first): (Vec<usize>, _) = deleting.iter().partition(|table| deletes_last(**table));
    for table in first {
        let (statements, rows) = &tables[table];
        counts[table].deleted += rows.delete(attempt, statements).await?;
    }
    for table in order {
        let (statements, rows) = &tables[table];
        match rows.write(attempt, statements).await? {
            Ok(count) => counts[table].written += count,
            Err(collision) => return Ok(Some(Obstacle::Collision(table, collision))),
        }
    }
    for table in last {
        let (statements, rows) = &tables[table];
        counts[table].deleted += rows.delete(attempt, statements).await?;
    }
    keys.act(attempt).await?;
    let suspects = references.suspects(attempt, &counts).await?;
    Ok((!suspects.is_empty()).then_some(Obstacle::Actions(suspects)))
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
) -> Result<Result<u64, Collision>> {
    let updated = update(transaction, statements, arrays).await?;
    // Deleting a row would lose the user's columns, or cascade into the user's tables.
    let columns = statements.table.columns().len();
    if updated.is_ok() || !is_plain(transaction, &statements.name, columns).await? {
        return Ok(updated);
    }
    execute(transaction, &statements.delete(), arrays).await?;
    Ok(Ok(execute(transaction, &statements.insert(), arrays).await?))
}

/// Changes nothing if two rows collide in an index, and returns that error.
async fn update(
    transaction: &mut Transaction<'_>,
    statements: &Statements<'_>,
    rows: &[String],
) -> Result<Result<u64, Collision>> {
    if rows.is_empty() {
        return Ok(Ok(0));
    }
    let attempt = transaction.transaction().await?;
    let error = match execute(&attempt, &statements.upsert(), rows).await {
        Ok(count) => return Ok(attempt.commit().await.map(|()| Ok(count))?),
        Err(error) => error,
    };
    let collisions = [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION];
    let collision = error.as_db_error().filter(|cause| collisions.contains(cause.code()));
    let collision = collision.cloned().ok_or(error)?;
    attempt.rollback().await?;
    Ok(Err(collision.into()))
}

async fn execute(
    transaction: &Transaction<'_>,
    statement: &str,
    arrays: &[String],
) -> Result<u64, tokio_postgres::Error> {
    let mut count = 0;
    for array in arrays {
        count += transaction.execute(statement, &[array]).await?;
    }
    Ok(count)
}

fn arrays_of(changes: Vec<LastChange>) -> Vec<String> {
    let mut rows = changes.into_iter().map(|change| Box::<str>::from(change.row)).peekable();
    let next = || rows.peek().is_some().then(|| array_of(&mut rows, STATEMENT_BYTES));
    std::iter::from_fn(next).collect()
}
