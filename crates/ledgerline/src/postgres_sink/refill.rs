//! Replacing one table's rows, without harm to what the user has added to it.

use anyhow::Result;
use tokio_postgres::Transaction;

use super::changes::{DroppedIndexes, alter, is_plain};
use super::statements::{Statements, key_name, quoted};

/// A table that is being loaded. One that exists keeps its indexes, views and grants.
pub(super) struct Refill<'a> {
    statements: Statements<'a>,
    /// If its rows are to be updated in place, the table in which the new ones wait, and in how many
    /// arrays. Rows that are gone must go first, as others may have taken their unique values.
    scratch: Option<(String, i64)>,
    /// What is left to alter after the last rows.
    closing: Vec<String>,
}

impl<'a> Refill<'a> {
    /// `existing` are the table's columns, if there is such a table.
    pub async fn begin(
        transaction: &Transaction<'_>,
        (schema, statements): (&str, Statements<'a>),
        existing: Option<&[String]>,
    ) -> Result<Refill<'a>> {
        let additions = existing.map(|columns| statements.additions(columns));
        let (mut opening, closing): (Vec<_>, Vec<_>) = additions.into_iter().flatten().unzip();
        let (columns, mut scratch) = (statements.table.columns().len() - opening.len(), None);
        opening.push(if existing.is_none() {
            statements.create()
        } else if is_plain(transaction, &statements.name, columns).await? {
            // After TRUNCATE, a reader with an older snapshot would find the table empty.
            format!("DELETE FROM {}", statements.name)
        } else {
            let name = format!("{}.{}", quoted(schema), key_name(statements.table.name()));
            let (name, _) = scratch.insert((name, 0));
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

    pub async fn finish(self, transaction: &mut Transaction<'_>) -> Result<()> {
        if let Some((scratch, count)) = &self.scratch {
            transaction.batch_execute(&self.statements.sweep(scratch)).await?;
            let read = format!("SELECT json_rows FROM {scratch} WHERE number = $1");
            let mut dropped = DroppedIndexes::default();
            for number in 1..=*count {
                let array = transaction.query_one(&read, &[&number]).await?.get(0);
                dropped.upsert(transaction, &self.statements, &[array]).await?;
            }
            dropped.restore(transaction).await?;
            transaction.batch_execute(&format!("DROP TABLE {scratch}")).await?;
        }
        for statement in &self.closing {
            alter(transaction, statement).await?;
        }
        Ok(())
    }
}
