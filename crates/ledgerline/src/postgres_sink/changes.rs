//! Writing changed rows, without harm to what the user has added to their table.
//!
//! PostgreSQL checks a unique index after each row. So rows that trade values cannot just be updated,
//! though the index fits both before and after. They are taken out and put back instead.

use anyhow::{Context, Result, ensure};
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

    pub fn is_empty(&self) -> bool {
        matches!(self, Rows::Changed { deleted, written } if deleted.is_empty() && written.is_empty())
    }

    /// Runs a `DELETE` or a `SELECT` on the table's rows that the ledger no longer has, and counts them.
    async fn run_on_gone(
        &self,
        transaction: &Transaction<'_>,
        verb: &str,
        table: &Statements<'_>,
    ) -> Result<u64, tokio_postgres::Error> {
        match self {
            Rows::Changed { deleted, .. } => {
                execute(transaction, &format!("{verb} {}", table.given_rows()), deleted).await
            }
            Rows::All { scratch, .. } => {
                transaction.execute(&format!("{verb} {}", table.rows_not_in(scratch)), &[]).await
            }
        }
    }

    /// Runs a statement on each array of the other rows, and adds up its counts.
    async fn run(
        &self,
        transaction: &Transaction<'_>,
        statement: &str,
    ) -> Result<u64, tokio_postgres::Error> {
        match self {
            Rows::Changed { written, .. } => execute(transaction, statement, written).await,
            Rows::All { scratch, arrays } => {
                let read = format!("SELECT json_rows FROM {scratch} WHERE number = $1");
                let mut count = 0;
                for number in 1..=*arrays {
                    let array = transaction.query_one(&read, &[&number]).await?.get(0);
                    count += execute(transaction, statement, &[array]).await?;
                }
                Ok(count)
            }
        }
    }

    /// Fails unless the table has what was written, and lacks what was deleted.
    async fn read_back(&self, transaction: &Transaction<'_>, table: &Statements<'_>) -> Result<()> {
        let wrong = self.run_on_gone(transaction, "SELECT", table).await?
            + self.run(transaction, &table.find_lacking()).await?;
        ensure!(
            wrong == 0,
            "{wrong} rows of {} would differ from the ledger's after the sink's writes, and {}. Undo \
             what alters or skips those writes, or drop the table, which is then loaded anew",
            table.name,
            table.interference().unwrap_or("another copied table has a trigger or a rule")
        );
        Ok(())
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
            WHERE tgrelid IN (SELECT to_regclass($1) UNION SELECT relid FROM pg_partition_tree(to_regclass($1)))
                AND NOT tgisinternal AND {TRIGGER_FIRES} LIMIT 1"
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
            return Ok(self.run(transaction, &table.insert()).await.map(drop)?);
        }
        // Another session's update would miss a row that is replaced meanwhile. Queries pass this lock.
        let aside = table.scratch_name();
        let rows = table.own_rows();
        let opening = format!(
            "LOCK {rows} IN EXCLUSIVE MODE;
            CREATE UNLOGGED TABLE {aside} AS TABLE {rows} WITH NO DATA;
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
    if tables.is_empty() {
        return Ok(());
    }
    transaction.batch_execute("SET CONSTRAINTS ALL DEFERRED").await?;
    for (table, rows) in tables {
        rows.run_on_gone(transaction, "DELETE", table).await?;
    }
    for (table, rows) in tables {
        rows.write(transaction, table).await?;
    }
    if tables.iter().any(|(table, _)| table.interference().is_some()) {
        // This fires the triggers that wait for the commit.
        transaction.batch_execute("SET CONSTRAINTS ALL IMMEDIATE").await?;
        for (table, rows) in tables {
            rows.read_back(transaction, table).await?;
        }
    }
    Ok(())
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
