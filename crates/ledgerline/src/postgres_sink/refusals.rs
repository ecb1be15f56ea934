//! The user's foreign keys beside which the sink does not run.
//!
//! A key with an action changes the table that has it, in any session's commit, so no copied table may have
//! one. Other keys do nothing in a session that writes as a replica. In any other session they must be able to
//! wait for the end of the commit, when all tables have their rows.

use anyhow::{Result, bail};
use tokio_postgres::GenericClient;

use super::session::TRIGGER_FIRES;

/// The keys from or to the tables `$1`, their partitions, or the tables of which they are partitions.
/// The worst comes first.
fn list_keys() -> String {
    format!(
        "WITH copied AS (
            SELECT to_regclass(name) AS id FROM unnest($1::text[]) AS name
            UNION SELECT pg_partition_ancestors(to_regclass(name)) FROM unnest($1::text[]) AS name
            UNION SELECT relid FROM unnest($1::text[]) AS name, pg_partition_tree(to_regclass(name)))
        SELECT format('%I of %s', conname, conrelid::regclass) AS name,
            EXISTS (SELECT FROM copied WHERE id = conrelid)
                AND ARRAY[confupdtype, confdeltype]::text[] && ARRAY['c', 'n', 'd'] AS changes_copy,
            NOT (condeferrable AND confupdtype = 'a' AND confdeltype = 'a')
                AND EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgconstraint = key.oid AND {TRIGGER_FIRES})
                AS cannot_wait
        FROM pg_catalog.pg_constraint AS key
        WHERE contype = 'f' AND (conrelid IN (TABLE copied) OR confrelid IN (TABLE copied))
        ORDER BY changes_copy DESC, cannot_wait DESC, conparentid, conname LIMIT 1"
    )
}

/// A key that may have changed the copy already. It holds the key's and its table's names.
#[derive(Debug, thiserror::Error)]
#[error(
    "the foreign key {0} has an action, so other sessions' commits can change the copy. Drop the key, or \
     add it again without CASCADE, SET NULL and SET DEFAULT. The sink then loads the tables anew"
)]
pub(super) struct ActingKey(String);

/// Fails if a key is in the way of these tables, whose names are qualified.
pub(super) async fn check_keys(client: &impl GenericClient, tables: &[String]) -> Result<()> {
    let Some(key) = client.query_opt(&list_keys(), &[&tables]).await? else { return Ok(()) };
    let name: String = key.get("name");
    if key.get("changes_copy") {
        bail!(ActingKey(name));
    }
    if key.get("cannot_wait") {
        bail!(
            "the foreign key {name} would act or be checked in the middle of the sink's commits. Make it \
             DEFERRABLE with NO ACTION, or let the sink bypass it: GRANT SET ON PARAMETER \
             session_replication_role TO its user"
        );
    }
    Ok(())
}
