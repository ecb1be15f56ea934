//! Replacing one table's rows, without harm to what the user has added to it.

use anyhow::Result;
use tokio_postgres::Transaction;

use super::changes::{DroppedIndexes, is_plain};
use super::statements::Statements;

/// A table that is being loaded. One that exists keeps its indexes, views and grants.
pub(super) struct Refill<'a> {
    statements: Statements<'a>,
    /// If its rows are updated in place, the statement that notes which ones stay.
    note_keys: Option<String>,
    dropped: DroppedIndexes,
    /// What is left to run after the last rows.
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
        let (mut opening, mut closing): (Vec<_>, Vec<_>) = additions.into_iter().flatten().unzip();
        let (columns, mut note_keys) = (statements.table.columns().len() - opening.len(), None);
        if existing.is_none() {
            opening.push(statements.create());
        } else if is_plain(transaction, &statements.name, columns).await? {
            // After TRUNCATE, a reader with an older snapshot would find the table empty.
            opening.push(format!("DELETE FROM {}", statements.name));
        } else {
            let [create, note, sweep] = statements.sweep(schema);
            opening.push(create);
            closing.insert(0, sweep);
            note_keys = Some(note);
        }
        transaction.batch_execute(&opening.join("; ")).await?;
        Ok(Refill { statements, note_keys, dropped: DroppedIndexes::default(), closing })
    }

    pub async fn write(&mut self, transaction: &mut Transaction<'_>, array: String) -> Result<()> {
        let Some(note_keys) = &self.note_keys else {
            return Ok(transaction
                .execute(&self.statements.insert(), &[&array])
                .await
                .map(drop)?);
        };
        transaction.execute(note_keys, &[&array]).await?;
        self.dropped.upsert(transaction, &self.statements, &[array]).await
    }

    pub async fn finish(self, transaction: &Transaction<'_>) -> Result<()> {
        transaction.batch_execute(&self.closing.join("; ")).await?;
        self.dropped.restore(transaction).await
    }
}
