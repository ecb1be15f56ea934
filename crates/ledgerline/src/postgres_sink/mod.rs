//! Keeping a PostgreSQL schema equal to the tables that have a change feed.
//!
//! Each of its transactions takes the schema from the end of one epoch to the end of a later one, and
//! stores its [`Progress`] with the rows. So every commit shows a state that the ledger had, and a
//! sink that is killed neither skips nor repeats a change.

mod audit;
mod changes;
mod currency;
mod failures;
mod feed;
mod follow;
mod load;
mod refill;
mod refusals;
mod reporter;
mod room;
mod session;
mod statements;
mod witnesses;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, GenericClient, Transaction};

use self::failures::{MustLoad, Passing, may_pass};
use self::feed::{Cursor, Feed};
use self::refusals::{ActingKey, check_keys};
pub(crate) use self::reporter::{Reporter, announce_sinks};
use self::session::{Alteration, NEVER_IDLE, alter_briefly};
use self::statements::{COUNT_TABLES, LIST_COLUMNS, key_name, mark_of, quoted};
use crate::{Application, snapshot};

/// About how much JSON goes into one statement.
const STATEMENT_BYTES: usize = 4 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct PostgresSink {
    pub application: Arc<Application>,
    pub config: Config,
    pub database: tokio_postgres::Config,
    pub ca: Option<PathBuf>,
    pub schema: String,
    pub reporter: Reporter,
}

/// What the schema holds. It is the one row of the table `ledgerline.progress` there.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    format: u32,
    ledger: u64,
    /// The first ledger from which that one descends through backups.
    #[serde(default)]
    founder: Option<u64>,
    epoch: Epoch,
    markers: Cursor,
    tables: Vec<Copied>,
    /// How many columns the sink has given each table that has left the feed.
    #[serde(default)]
    departed: BTreeMap<String, usize>,
    /// The copy has every change that the ledger made before this time, by the sink's clock.
    #[serde(default)]
    current_to_ms: u64,
    /// The ledger's newest configuration that the copy is known to fit.
    #[serde(default)]
    configuration: Option<u32>,
    /// Whether a foreign key's action may have changed the copy.
    #[serde(default)]
    must_load: bool,
    /// What the last audit found wrong. The copy is not current meanwhile.
    #[serde(default)]
    difference: Option<String>,
}

impl Progress {
    fn widths(&self) -> BTreeMap<String, usize> {
        let fed = self.tables.iter().map(|table| (table.name.clone(), table.columns));
        fed.chain(self.departed.clone()).collect()
    }
}

const FORMAT: u32 = 2;
/// In this format the sink knew its tables only by their names.
const UNMARKED_FORMAT: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
struct Copied {
    name: String,
    columns: usize,
    interruptions: u32,
    partitions: Vec<Cursor>,
    /// How many rows the ledger has. Unknown if they expire, or if an earlier release has written the copy.
    #[serde(default)]
    rows: Option<i64>,
}

impl PostgresSink {
    /// Waits out outages of either side, and returns only an error that waiting does not cure.
    pub async fn run(&self) -> anyhow::Error {
        let mut has_connected = false;
        loop {
            let Err(error) = self.follow(&mut has_connected).await;
            if !may_pass(&error, has_connected) {
                return error;
            }
            tracing::warn!("trying again: {error:#}");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn follow(&self, has_connected: &mut bool) -> Result<Infallible> {
        let (store, identity) = snapshot::open(&self.application, &self.config).await?;
        let connected = session::connect(&self.database, self.ca.as_deref()).await;
        let mut client = connected.context("cannot connect to PostgreSQL")?;
        *has_connected = true;
        session::become_replica(&client).await?;
        let stored = self.take_over(&mut client).await?;
        stored.iter().for_each(|progress| self.reporter.note(progress));
        let ledger = (&store, identity.ledger);
        let Err(mut error) = tokio::select! {
            failed = self.fill(&mut client, (&store, &identity), stored) => failed,
            never = self.reporter.keep_reporting(&self.config, ledger) => match never {},
        };
        if error.is::<ActingKey>() {
            error = self.distrust_copy(&client).await.err().unwrap_or(error);
        }
        let has_ended = !may_pass(&error, true);
        self.reporter.report_failure(&self.config, ledger, &error, has_ended).await;
        Err(error)
    }

    /// Has the next sink load the tables anew, even if the reason is gone by then.
    async fn distrust_copy(&self, client: &Client) -> Result<()> {
        let table = self.progress_table();
        let mark = format!(r#"UPDATE {table} SET state = state::jsonb || '{{"must_load":true}}'"#);
        Ok(client.batch_execute(&mark).await?)
    }

    /// Keeps the schema up to date, once this sink has taken it over.
    async fn fill(
        &self,
        client: &mut Client,
        (store, identity): (&CheckpointStore, &Identity),
        mut stored: Option<Progress>,
    ) -> Result<Infallible> {
        let feed = Feed::new(identity, &self.config, store.clone());
        let widths = stored.as_ref().map(Progress::widths).unwrap_or_default();
        if let Some(other) = stored.take_if(|progress| progress.ledger != identity.ledger) {
            let copied = other.markers.history.map_or(0, |name| name.history);
            let is_heir = identity.configuration.ancestry.is_some_and(|ancestry| {
                let is_related = ancestry.parent == other.ledger
                    || ancestry.founder == other.founder.unwrap_or(other.ledger);
                is_related && ancestry.has_taken_over == Some(true)
            });
            ensure!(
                is_heir && copied < store.histories().await?.current,
                "schema {} holds a copy of another ledger; drop it, or name another --schema",
                self.schema
            );
        }
        if let Some(progress) = &stored {
            check_keys(client, &self.names_in(progress)).await?;
        }
        let mut progress = match stored.filter(|progress| !progress.must_load) {
            Some(progress) if self.has_tables_of(client, &progress).await? => progress,
            _ => self.load(client, &feed, &widths).await?,
        };
        loop {
            tracing::info!("following the change feed after epoch {}", progress.epoch);
            let Err(error) = self.follow_feed(client, &feed, &mut progress).await;
            tracing::warn!("loading the tables anew: {}", error.downcast::<MustLoad>()?);
            progress = self.load(client, &feed, &progress.widths()).await?;
        }
    }

    fn progress_table(&self) -> String {
        // No table of an application has a dot in its name.
        self.qualified("ledgerline.progress")
    }

    /// Waits until no other sink fills the schema, and returns how far that has got.
    async fn take_over(&self, client: &mut Client) -> Result<Option<Progress>> {
        let (schema, table) = (quoted(&self.schema), self.progress_table());
        let stand_by = || tracing::info!("another sink fills schema {schema}; standing by");
        session::lock(client, &table, stand_by).await?;
        // `IF NOT EXISTS` would need the right to create schemas, even if there is one.
        if client.query_one("SELECT to_regnamespace($1) IS NULL", &[&schema]).await?.get(0) {
            client.batch_execute(&format!("CREATE SCHEMA {schema}")).await?;
        }
        let columns = "epoch bigint NOT NULL, state text NOT NULL, current_to timestamptz";
        client.batch_execute(&format!("CREATE TABLE IF NOT EXISTS {table} ({columns})")).await?;
        let existing: Vec<String> = client.query_one(LIST_COLUMNS, &[&table]).await?.try_get(0)?;
        if !existing.iter().any(|name| name == "current_to") {
            let mut transaction = client.transaction().await?;
            transaction.batch_execute(NEVER_IDLE).await?;
            let action = "ADD current_to timestamptz".into();
            alter_briefly(&mut transaction, &[Alteration { table: table.clone(), action }]).await?;
            transaction.commit().await?;
        }
        // A database that publishes all its tables lets no row be deleted that has no identity.
        let lacks_identity =
            "SELECT relreplident <> 'f' FROM pg_catalog.pg_class WHERE oid = to_regclass($1)";
        if client.query_one(lacks_identity, &[&table]).await?.get(0) {
            client.batch_execute(&format!("ALTER TABLE {table} REPLICA IDENTITY FULL")).await?;
        }
        let Some(row) = client.query_opt(&format!("SELECT state FROM {table}"), &[]).await? else {
            return Ok(None);
        };
        let is_known = |progress: &Progress| (UNMARKED_FORMAT..=FORMAT).contains(&progress.format);
        let mut progress = serde_json::from_str(row.get(0)).ok().filter(is_known).with_context(|| {
            format!("this release cannot read {table}; run the one that wrote it, or drop the schema")
        })?;
        if progress.format == UNMARKED_FORMAT {
            self.mark_tables(client, &mut progress).await?;
        }
        Ok(Some(progress))
    }

    /// Marks the tables that an earlier release was filling as the sink's own.
    async fn mark_tables(&self, client: &mut Client, progress: &mut Progress) -> Result<()> {
        let transaction = client.transaction().await?;
        let find_key = "SELECT conname::text FROM pg_catalog.pg_constraint
            WHERE conrelid = to_regclass($1) AND contype = 'p'";
        for Copied { name, partitions, .. } in &mut progress.tables {
            partitions.iter_mut().for_each(|cursor| cursor.is_estimate = true);
            let table = self.qualified(name);
            if let Some(key) = transaction.query_opt(find_key, &[&table]).await? {
                let (old, new) = (quoted(key.get(0)), key_name(name));
                let rename = format!("ALTER TABLE {table} RENAME CONSTRAINT {old} TO {new}");
                transaction.batch_execute(&rename).await?;
            }
        }
        progress.format = FORMAT;
        self.commit(transaction, progress).await
    }

    fn qualified(&self, table: &str) -> String {
        format!("{}.{}", quoted(&self.schema), quoted(table))
    }

    /// The qualified names of the copied tables.
    fn names_in(&self, progress: &Progress) -> Vec<String> {
        progress.tables.iter().map(|table| self.qualified(&table.name)).collect()
    }

    /// Whether all these tables exist, and the sink has created them.
    async fn are_own(&self, client: &impl GenericClient, tables: &[&str]) -> Result<bool> {
        let marks = Vec::from_iter(tables.iter().copied().map(mark_of));
        let row = client.query_one(COUNT_TABLES, &[&self.schema, &tables, &marks]).await?;
        Ok(row.get::<_, i64>(0) as usize == tables.len())
    }

    async fn has_tables_of(&self, client: &Client, progress: &Progress) -> Result<bool> {
        let names = Vec::from_iter(progress.tables.iter().map(|table| table.name.as_str()));
        self.are_own(client, &names).await
    }

    /// Keeps these tables from being dropped, renamed or given keys, and says whether the sink has created all.
    async fn lock_own(&self, transaction: &Transaction<'_>, tables: &[&str]) -> Result<bool> {
        let names = tables.iter().map(|table| self.qualified(table));
        let names = Vec::from_iter(names.chain([self.progress_table()])).join(", ");
        let missing = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_SCHEMA];
        match transaction.batch_execute(&format!("LOCK {names} IN ROW EXCLUSIVE MODE")).await {
            Err(error) if error.code().is_some_and(|state| missing.contains(state)) => {
                return Err(error).context(Passing("a table has been dropped"));
            }
            locked => locked?,
        }
        self.are_own(transaction, tables).await
    }

    async fn commit(&self, transaction: Transaction<'_>, progress: &Progress) -> Result<()> {
        let (table, state) = (self.progress_table(), serde_json::to_string(progress)?);
        let replace = format!(
            "WITH old AS (DELETE FROM {table}) INSERT INTO {table} (epoch, state, current_to)
            VALUES ($1, $2, to_timestamp($3::bigint / 1000.0))"
        );
        let [epoch, time] = [progress.epoch.0, progress.current_to_ms].map(u64::cast_signed);
        transaction.execute(&replace, &[&epoch, &state, &time]).await?;
        transaction.commit().await?;
        self.reporter.note(progress);
        Ok(())
    }
}
