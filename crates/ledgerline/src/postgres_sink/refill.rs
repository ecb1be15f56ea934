//! Replacing one table's rows, without harm to what the user has added to it.

use anyhow::Result;
use tokio_postgres::Transaction;

use super::changes::{Rows, apply, is_plain};
use super::session::alter;
use super::statements::Statements;

/// A table that is being loaded. One that exists keeps its indexes, views and grants.
pub(super) struct Refill<'a> {
    statements: Statements<'a>,
    /// If its rows are to be updated in place, the table in which the new ones wait, and in how many
    /// arrays.
    scratch: Option<(String, i64)>,
    /// What is left to alter after the last rows.
    closing: Vec<String>,
}

impl<'a> Refill<'a> {
    /// `existing` are the table's columns, if there is such a table.
    pub async fn begin(
        transaction: &Transaction<'_>,
        statements: Statements<'a>,
        existing: Option<&[String]>,
    ) -> Result<Refill<'a>> {
        let additions = existing.map(|columns| statements.additions(columns));
        let (mut opening, closing): (Vec<_>, Vec<_>) = additions.into_iter().flatten().unzip();
        let (columns, mut scratch) = (statements.table.columns().len() - opening.len(), None);
        opening.push(if existing.is_none() {
            statements.create()
        } else if is_plain(transaction, &statements.name, columns).await? {
            // After TRUNCATE, a reader with an older snapshot would find the table empty.
            format!("DELETE FROM ONLY {}", statements.name)
        } else {
            let (name, _) = scratch.insert((statements.scratch_name(), 0));
            format!("CREATE UNLOGGED TABLE {name} (number bigint PRIMARY KEY, json_rows text)")
        });
        transaction.batch_execute(&opening.join("; ")).await?;
        Ok(Refill { statements, scratch, closing })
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
        let (mut waiting, mut alterations) = (Vec::new(), Vec::new());
        for Refill { statements, scratch, closing } in refills {
            let rows = scratch.map(|(scratch, arrays)| Rows::All { scratch, arrays });
            waiting.extend(rows.map(|rows| (statements, rows)));
            alterations.extend(closing);
        }
        apply(transaction, &waiting).await?;
        for (_, rows) in &waiting {
            if let Rows::All { scratch, .. } = rows {
                transaction.batch_execute(&format!("DROP TABLE {scratch}")).await?;
            }
        }
        for statement in &alterations {
            alter(transaction, statement).await?;
        }
        Ok(())
    }
}
