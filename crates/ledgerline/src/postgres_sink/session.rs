//! The sink's connection to PostgreSQL, on which either side notices within a minute that the other is dead.
//!
//! Only one session at a time fills a schema. It holds an advisory lock, which ends with it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_security::TlsFiles;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, NoTls, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

const KEEPALIVE_EVERY: Duration = Duration::from_secs(5);
const KEEPALIVES: u32 = 5;
/// How long a packet, a handshake or a statement that takes no lock may go unanswered.
const PATIENCE: Duration = Duration::from_secs(30);
const STANDBY_POLL: Duration = Duration::from_secs(1);
/// The server's side of the same, as far as its version has these settings. The idle timeout ends the
/// session of a sink that is frozen, or dead behind a proxy. After a wait for a lock, the sink must see what
/// its holder has committed. A reload takes as long as it takes, and row-level security must fail a statement
/// rather than hide rows from it.
const SERVER_SETTINGS: &str = "SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
    ('tcp_keepalives_idle', '5'), ('tcp_keepalives_interval', '5'), ('tcp_keepalives_count', '5'),
    ('tcp_user_timeout', '30000'), ('idle_session_timeout', '45000'),
    ('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('row_security', 'off'),
    ('default_transaction_isolation', 'read committed')) AS own (name, wanted) USING (name)";
/// The same within a transaction.
pub(super) const NEVER_IDLE: &str = "SET LOCAL idle_in_transaction_session_timeout = 45000";

/// Holds for the rows of `pg_trigger` that fire in this session.
pub(super) const TRIGGER_FIRES: &str = "tgenabled::text IN ('A',
    CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END)";
/// How long new queries may queue behind the sink's first request for a lock. It is below PostgreSQL's usual
/// `deadlock_timeout`, so that the sink gives way before a query is ended.
const BRIEF_WAIT_MS: i32 = 500;
const ALTER_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// The other transactions that have a lock on one of the tables `$1`, and do not wait for this one.
const LIST_HOLDERS: &str =
    "SELECT coalesce(array_agg(virtualtransaction), '{}') FROM pg_catalog.pg_locks
    WHERE granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND (pg_backend_pid() = ANY (pg_blocking_pids(pid))) IS NOT TRUE
        AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
        AND relation IN (SELECT to_regclass(name) FROM unnest($1::text[]) AS name)";

pub(super) async fn connect(database: &Config, ca: Option<&Path>) -> Result<Client> {
    let mut database = database.clone();
    database.keepalives_idle(KEEPALIVE_EVERY).keepalives_interval(KEEPALIVE_EVERY);
    database.keepalives_retries(KEEPALIVES).tcp_user_timeout(PATIENCE);
    let each_host = database.get_connect_timeout().copied().unwrap_or(PATIENCE / 3);
    let patience = PATIENCE + each_host * database.get_hosts().len().saturating_sub(1) as u32;
    database.connect_timeout(each_host);
    let open = async {
        // A connection's task ends with its client, whose calls report its failure.
        let client = if ca.is_none() && database.get_ssl_mode() != SslMode::Require {
            let (client, connection) = database.connect(NoTls).await?;
            tokio::spawn(connection);
            client
        } else {
            let tls = TlsFiles::trusting(ca.map(Path::to_owned)).client_config()?;
            let (client, connection) =
                database.ssl_mode(SslMode::Require).connect(MakeRustlsConnect::new(tls)).await?;
            tokio::spawn(connection);
            client
        };
        client.batch_execute(SERVER_SETTINGS).await?;
        anyhow::Ok(client)
    };
    timeout(patience, open).await.context(SILENT)?
}

/// Has the session write as a replica if its user may. Foreign keys and ordinary triggers then do nothing in it.
pub(super) async fn become_replica(client: &Client) -> Result<()> {
    let setting = client.batch_execute("SET session_replication_role = replica");
    match timeout(PATIENCE, setting).await.context(SILENT)? {
        Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
            tracing::info!("foreign keys and triggers act in the sink's commits: {error}");
            Ok(())
        }
        outcome => Ok(outcome?),
    }
}

const SILENT: &str = "PostgreSQL does not answer";

/// Waits until this session has the lock of that name.
pub(super) async fn lock(client: &Client, name: &str, on_waiting: impl FnOnce()) -> Result<()> {
    let try_lock = async || {
        let row = client.query_one("SELECT pg_try_advisory_lock(hashtext($1))", &[&name]).await?;
        anyhow::Ok(row.get::<_, bool>(0))
    };
    let mut on_waiting = Some(on_waiting);
    while !timeout(PATIENCE, try_lock()).await.context(SILENT)?? {
        if let Some(tell) = on_waiting.take() {
            tell();
        }
        sleep(STANDBY_POLL).await;
    }
    Ok(())
}

/// Keeps the session alive during `work` that waits for the ledger, and fails if it has ended.
pub(super) async fn keeping_alive<T>(
    client: &Client,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let heartbeats = async {
        loop {
            sleep(KEEPALIVE_EVERY).await;
            timeout(PATIENCE, client.batch_execute("SELECT")).await.context(SILENT)??;
        }
    };
    tokio::select! {
        done = work => done,
        failed = heartbeats => failed,
    }
}

/// A change to a table's definition that reads none of its rows.
pub(super) struct Alteration {
    /// Its qualified name.
    pub table: String,
    /// What follows that in `ALTER TABLE`.
    pub action: String,
}

/// Alters tables at a moment when no query uses them. Queries then wait for the commit, which must follow at once.
///
/// Such a moment may never come by itself. So whenever the queries that were in the way have ended, and others are,
/// the sink holds new ones up for twice as long.
pub(super) async fn alter_briefly(
    transaction: &mut Transaction<'_>,
    alterations: &[Alteration],
) -> Result<()> {
    if alterations.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(alterations.iter().map(|alteration| alteration.table.as_str()));
    let tables = names.join(", ");
    // Deferred checks may be slow, and autovacuum gives way only to a long wait. Neither holds up queries here.
    let opening =
        format!("SET CONSTRAINTS ALL IMMEDIATE; LOCK {tables} IN SHARE UPDATE EXCLUSIVE MODE");
    transaction.batch_execute(&opening).await?;
    let mut wait_ms = BRIEF_WAIT_MS;
    loop {
        let attempt = transaction.transaction().await?;
        attempt.batch_execute(&format!("SET LOCAL statement_timeout = {wait_ms}")).await?;
        let locking = format!("LOCK {tables}; SET LOCAL statement_timeout = 0");
        match attempt.batch_execute(&locking).await {
            Ok(()) => break attempt.commit().await?,
            Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                attempt.rollback().await?;
            }
            Err(error) => return Err(error.into()),
        }
        tracing::warn!("waiting for the queries of {tables} to end, in order to add a column");
        outwait_holders(transaction, &names).await?;
        wait_ms = wait_ms.saturating_mul(2);
    }
    for Alteration { table, action } in alterations {
        transaction.batch_execute(&format!("ALTER TABLE {table} {action}")).await?;
    }
    Ok(())
}

/// Waits, without holding anybody up, until the transactions that now use these tables have ended.
async fn outwait_holders(transaction: &Transaction<'_>, tables: &[&str]) -> Result<()> {
    let list = async || -> Result<Vec<String>> {
        Ok(transaction.query_one(LIST_HOLDERS, &[&tables]).await?.get(0))
    };
    let first = list().await?;
    loop {
        sleep(ALTER_AGAIN_AFTER).await;
        if !list().await?.iter().any(|holder| first.contains(holder)) {
            return Ok(());
        }
    }
}
