//! Doing without one of the user's indexes for part of a transaction. The foreign keys to it must go with it.

use anyhow::Result;
use tokio_postgres::Transaction;
use tokio_postgres::error::DbError;

use super::foreign_keys::SuspendedKeys;
use super::session::alter;
use super::statements::Statements;

/// The statements that drop the index `$2` of the table `$1`, and that make it again, and the foreign keys to
/// it. The statements keep it the table's replica identity.
const REBUILD: &str = "SELECT
    concat_ws('; ',
        CASE WHEN indisreplident THEN format('ALTER TABLE %s REPLICA IDENTITY FULL', indrelid::regclass) END,
        CASE WHEN own.oid IS NULL THEN format('DROP INDEX %s', indexrelid::regclass)
            ELSE format('ALTER TABLE %s DROP CONSTRAINT %I', indrelid::regclass, relname) END),
    concat_ws('; ',
        CASE WHEN own.oid IS NULL THEN pg_get_indexdef(indexrelid)
            ELSE format('ALTER TABLE %s ADD CONSTRAINT %I %s',
                indrelid::regclass, relname, pg_get_constraintdef(own.oid)) END,
        CASE WHEN indisreplident
            THEN format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I', indrelid::regclass, relname) END),
    ARRAY(SELECT oid FROM pg_catalog.pg_constraint WHERE conindid = indexrelid AND contype = 'f')
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON pg_class.oid = indexrelid
    LEFT JOIN pg_catalog.pg_constraint AS own ON conindid = indexrelid AND contype IN ('u', 'x')
    WHERE indrelid = to_regclass($1) AND relname::text = $2";

/// It holds the statements that make it again.
pub(super) struct DroppedIndex(String);

impl DroppedIndex {
    /// Drops the index in which rows have collided, if it is one of `table`.
    pub async fn of(
        transaction: &Transaction<'_>,
        collision: &DbError,
        table: &Statements<'_>,
        keys: &mut SuspendedKeys<'_>,
    ) -> Result<Option<DroppedIndex>> {
        let found = transaction.query_opt(REBUILD, &[&table.name, &collision.constraint()]).await?;
        let Some(rebuild) = found else { return Ok(None) };
        keys.drop(transaction, &rebuild.get::<_, Vec<u32>>(2)).await?;
        alter(transaction, rebuild.get(0)).await?;
        Ok(Some(DroppedIndex(rebuild.get(1))))
    }

    pub async fn restore(&self, transaction: &Transaction<'_>) -> Result<()> {
        let making = &self.0;
        tracing::warn!(
            "rows have traded values, which a DEFERRABLE constraint would allow: {making}"
        );
        alter(transaction, making).await
    }
}
