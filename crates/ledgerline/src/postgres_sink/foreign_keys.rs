//! Putting off the check of a foreign key between two of the sink's tables, until both have their rows.

use anyhow::{Error, Result};
use tokio_postgres::Transaction;
use tokio_postgres::error::SqlState;

use super::indexes::alter;
use super::statements::Statements;

/// How to alter the key `$3` of the table `$1.$2`, if that is one of `$4` and the key is not deferrable.
///
/// A key stays as it is if another's action can change its parent. It may be stopping a false cascade.
const ALTERING: &str =
    "SELECT format('ALTER TABLE %s ALTER CONSTRAINT %I', conrelid::regclass, conname)
    FROM pg_catalog.pg_constraint AS key
    WHERE conrelid = to_regclass(format('%I.%I', $1::text, $2::text)) AND conname::text = $3
        AND conrelid = ANY ($4::text[]::regclass[]) AND NOT condeferrable
        AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint AS acting WHERE acting.conrelid = key.confrelid
            AND (acting.confdeltype IN ('c', 'n', 'd') OR acting.confupdtype IN ('c', 'n', 'd')))";

/// It holds the beginning of a statement that alters the key.
pub(super) struct DeferredKey(String);

impl DeferredKey {
    /// Makes the key deferrable that `error` names. It returns any error that this would not cure.
    pub async fn of(
        transaction: &Transaction<'_>,
        error: Error,
        all: &[&Statements<'_>],
    ) -> Result<DeferredKey> {
        let cause = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error);
        let cause = cause.filter(|cause| *cause.code() == SqlState::FOREIGN_KEY_VIOLATION);
        let named =
            cause.and_then(|cause| cause.schema().zip(cause.table()).zip(cause.constraint()));
        let Some(((schema, table), key)) = named else { return Err(error) };
        let names = Vec::from_iter(all.iter().map(|own| &own.name));
        let found = transaction.query_opt(ALTERING, &[&schema, &table, &key, &names]).await?;
        let altering: String = found.ok_or(error)?.get(0);
        tracing::warn!("a foreign key that is not DEFERRABLE makes queries wait: {altering}");
        alter(transaction, &format!("{altering} DEFERRABLE")).await?;
        Ok(DeferredKey(altering))
    }

    pub async fn restore(&self, transaction: &Transaction<'_>) -> Result<()> {
        let statements = format!("SET CONSTRAINTS ALL IMMEDIATE; {} NOT DEFERRABLE", self.0);
        Ok(transaction.batch_execute(&statements).await?)
    }
}
