//! Noticing that another session has deleted or inserted rows of the copy.
//!
//! The progress says how many rows each of the ledger's tables has. A second session compares that with the copy,
//! so that no commit waits for a scan. The sink does not undo what it finds, as the owner may have meant it.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::statements::own_rows;
use super::{Copied, PostgresSink, Progress, session};

const LEAST_REST: Duration = Duration::from_secs(5);
/// So the scans take a hundredth of the time.
const REST_PER_SCAN: u32 = 100;
/// One snapshot has the progress and the rows. The audit gives way before a deadlock could end another's query.
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = 100";

/// How the copy differs from the ledger, if it does.
pub(super) struct Verdict(pub Option<String>);

impl PostgresSink {
    pub(super) async fn keep_auditing(&self, newest: &Mutex<Option<Verdict>>) -> Infallible {
        let mut has_warned = false;
        loop {
            let mut scanning = Duration::ZERO;
            match self.audit(&mut scanning).await {
                Ok(verdict) => {
                    *newest.lock() = Some(verdict);
                    has_warned = false;
                }
                Err(error) if !has_warned => {
                    tracing::warn!("cannot count the copy's rows: {error:#}");
                    has_warned = true;
                }
                Err(_) => {}
            }
            sleep(LEAST_REST.max(scanning * REST_PER_SCAN)).await;
        }
    }

    async fn audit(&self, scanning: &mut Duration) -> Result<Verdict> {
        let client = session::connect(&self.database, self.ca.as_deref()).await?;
        client.batch_execute(BEGIN).await?;
        let read = format!("SELECT state FROM {}", self.progress_table());
        let progress: Progress = serde_json::from_str(client.query_one(&read, &[]).await?.get(0))
            .context("cannot read the progress")?;
        for Copied { name, rows, .. } in &progress.tables {
            let Some(expected) = *rows else { continue };
            let table = self.qualified(name);
            let find_kind =
                "SELECT relkind = 'p' FROM pg_catalog.pg_class WHERE oid = $1::text::regclass";
            let is_partitioned = client.query_one(find_kind, &[&table]).await?.get(0);
            let count = format!("SELECT count(*) FROM {}", own_rows(&table, is_partitioned));
            let began = Instant::now();
            let counted = client.query_one(&count, &[]).await;
            *scanning += began.elapsed();
            let found: i64 = counted?.get(0);
            if found != expected {
                return Ok(Verdict(Some(format!(
                    "{table} has {} rows {} than the ledger, so another session has changed it. Drop {}, \
                     and the tables are loaded anew",
                    found.abs_diff(expected),
                    if found < expected { "fewer" } else { "more" },
                    self.progress_table()
                ))));
            }
        }
        Ok(Verdict(None))
    }
}
