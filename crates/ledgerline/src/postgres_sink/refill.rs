//! Replacing one table's rows, without harm to what the user has added to it.

use anyhow::Result;
use tokio_postgres::Transaction;

use super::changes::{Rows, apply};
use super::session::alter_briefly;
use super::statements::Statements;

/// Whether the table `$1` has just `$2` columns and no trigger, so that nothing of the user's goes with its
/// rows. A foreign key counts as a trigger.
const IS_PLAIN: &str = "SELECT NOT relhastriggers AND relnatts = $2::bigint
    FROM pg_catalog.pg_class WHERE oid = to_regclass($1)";

/// A table that is being loaded. One that exists keeps its indexes, views and grants.
pub(super) struct Refill<'a> {
    statements: Statements<'a>,
    /// If its rows are to be updated in place, the table in which the new ones wait, and in how many
    /// arrays.
    scratch: Option<(String, i64)>,
}

impl<'a> Refill<'a> {
    /// A table that `exists` must be locked against new columns and triggers.
    pub async fn begin(
        transaction: &Transaction<'_>,
        statements: Statements<'a>,
        exists: bool,
    ) -> Result<Refill<'a>> {
        let columns = statements.table.columns().len() as i64;
        let mut scratch = None;
        let opening = if !exists {
            statements.create()
        } else if statements.interference().is_none()
            && transaction.query_one(IS_PLAIN, &[&statements.name, &columns]).await?.get(0)
        {
            // TRUNCATE would shut queries out, and one with an older snapshot would find the table empty.
            format!("DELETE FROM {}", statements.own_rows())
        } else {
            let (name, _) = scratch.insert((statements.scratch_name(), 0));
            format!("CREATE UNLOGGED TABLE {name} (number bigint PRIMARY KEY, json_rows text)")
        };
        transaction.batch_execute(&opening).await?;
        Ok(Refill { statements, scratch })
    }

    pub async fn write(&mut self, transaction: &Transaction<'_>, array: String) -> Result<()> {
        let Some((scratch, count)) = &mut self.scratch else {
            return Ok(transaction
                .execute(&self.statements.insert(), &[&array])
                .await
                .map(drop)?);
        };
        *count += 1;
        let keep = format!("INSERT INTO {scratch} VALUES ($1, $2)");
        Ok(transaction.execute(&keep, &[count, &array]).await.map(drop)?)
    }

    pub async fn finish_all(
        transaction: &mut Transaction<'_>,
        refills: impl Iterator<Item = Refill<'a>>,
    ) -> Result<()> {
        let mut waiting = Vec::new();
        let mut renamings = Vec::new();
        for Refill { statements, scratch } in refills {
            renamings.extend(statements.reveal_columns());
            let rows = scratch.map(|(scratch, arrays)| Rows::All { scratch, arrays });
            waiting.extend(rows.map(|rows| (statements, rows)));
        }
        apply(transaction, &waiting).await?;
        for (_, rows) in &waiting {
            if let Rows::All { scratch, .. } = rows {
                transaction.batch_execute(&format!("DROP TABLE {scratch}")).await?;
            }
        }
        alter_briefly(transaction, &renamings).await
    }
}
