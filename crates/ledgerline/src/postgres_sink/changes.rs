//! Writing changed rows, without harm to what the user has added to their table.
//!
//! PostgreSQL checks a unique index after each row. So rows that trade values cannot just be updated,
//! though the index fits both before and after. They are taken out and put back instead.

use anyhow::{Context, Result};
use tokio_postgres::Transaction;
use tokio_postgres::error::SqlState;

use super::STATEMENT_BYTES;
use super::feed::LastChange;
use super::session::TRIGGER_FIRES;
use super::statements::{Statements, array_of};

/// The columns of the table `$1` that can be given a value.
const WRITABLE_COLUMNS: &str = "SELECT array_agg(attname::text) FROM pg_catalog.pg_attribute
    WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''";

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

    /// Deletes the rows that are gone.
    async fn delete(&self, transaction: &Transaction<'_>, table: &Statements<'_>) -> Result<()> {
        match self {
            Rows::Changed { deleted, .. } => execute(transaction, &table.delete(), deleted).await?,
            Rows::All { scratch, .. } => transaction.batch_execute(&table.sweep(scratch)).await?,
        }
        Ok(())
    }

    /// Runs a statement on each array of the other rows.
    async fn run(
        &self,
        transaction: &Transaction<'_>,
        statement: &str,
    ) -> Result<(), tokio_postgres::Error> {
        match self {
            Rows::Changed { written, .. } => execute(transaction, statement, written).await,
            Rows::All { scratch, arrays } => {
                let read = format!("SELECT json_rows FROM {scratch} WHERE number = $1");
                for number in 1..=*arrays {
                    let array = transaction.query_one(&read, &[&number]).await?.get(0);
                    execute(transaction, statement, &[array]).await?;
                }
                Ok(())
            }
        }
    }

    /// Inserts or updates the rows that are not gone.
    async fn write(&self, transaction: &mut Transaction<'_>, table: &Statements<'_>) -> Result<()> {
        if matches!(self, Rows::Changed { written, .. } if written.is_empty()) {
            return Ok(());
        }
        let attempt = transaction.transaction().await?;
        let Err(error) = self.run(&attempt, &table.upsert()).await else {
            return Ok(attempt.commit().await?);
        };
        let collisions = [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION];
        if !error.code().is_some_and(|state| collisions.contains(state)) {
            return Err(error.into());
        }
        attempt.rollback().await?;
        let find_trigger = format!(
            "SELECT tgname::text FROM pg_catalog.pg_trigger
            WHERE tgrelid = to_regclass($1) AND NOT tgisinternal AND {TRIGGER_FIRES} LIMIT 1"
        );
        if let Some(trigger) = transaction.query_opt(&find_trigger, &[&table.name]).await? {
            let trigger: &str = trigger.get(0);
            return Err(error).context(format!(
                "rows of {} collide in an index, and the trigger {trigger} would see them deleted if \
                 they were written anew. If they only trade values, make that a DEFERRABLE constraint",
                table.name
            ));
        }
        let replaced = self.replace(transaction, table).await;
        replaced.with_context(|| format!("cannot write the ledger's rows to {}", table.name))
    }

    /// Deletes the rows and inserts them again, with what the user's columns held.
    async fn replace(&self, transaction: &Transaction<'_>, table: &Statements<'_>) -> Result<()> {
        let name = &table.name;
        let mut users: Vec<String> = transaction.query_one(WRITABLE_COLUMNS, &[name]).await?.get(0);
        users.retain(|column| !table.has_column(column));
        if users.is_empty() {
            self.run(transaction, &table.delete()).await?;
            return Ok(self.run(transaction, &table.insert()).await?);
        }
        // Another session's update would miss a row that is replaced meanwhile. Queries pass this lock.
        let aside = table.scratch_name();
        let opening = format!(
            "LOCK ONLY {name} IN EXCLUSIVE MODE;
            CREATE UNLOGGED TABLE {aside} AS TABLE ONLY {name} WITH NO DATA;
            CREATE INDEX ON {aside} ({})",
            table.key()
        );
        transaction.batch_execute(&opening).await?;
        let set_aside =
            format!("WITH gone AS ({} RETURNING *) INSERT INTO {aside} TABLE gone", table.delete());
        for statement in [set_aside, table.put_back(&aside, &users), table.insert_missing()] {
            self.run(transaction, &statement).await?;
        }
        Ok(transaction.batch_execute(&format!("DROP TABLE {aside}")).await?)
    }
}

/// Writes to all these tables. Deletes go first, as another row may take a deleted one's unique value.
pub(super) async fn apply(
    transaction: &mut Transaction<'_>,
    tables: &[(Statements<'_>, Rows)],
) -> Result<()> {
    transaction.batch_execute("SET CONSTRAINTS ALL DEFERRED").await?;
    for (table, rows) in tables {
        rows.delete(transaction, table).await?;
    }
    for (table, rows) in tables {
        rows.write(transaction, table).await?;
    }
    Ok(())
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
