//! Keeping a PostgreSQL schema equal to the tables that have a change feed.
//!
//! Each of its transactions takes the schema from the end of one epoch to the end of a later one, and
//! stores its [`Progress`] with the rows. So every commit shows a state that the ledger had, and a
//! sink that is killed neither skips nor repeats a change.

mod feed;
mod statements;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use ledgerline_api::erased::{SLOTS, TableId, TableSchema};
use ledgerline_checkpoints::{CheckpointStore, Manifest};
use ledgerline_config::Config;
use ledgerline_protocol::{Epoch, OutputId, OutputTopic, StreamTopic};
use ledgerline_security::TlsFiles;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, NoTls, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

use self::feed::{Cursor, Feed, Marker};
use self::statements::{Statements, array_of, quoted};
use crate::{Application, snapshot};

/// Epochs are committed together until they have this many changes.
const COMMIT_CHANGES: u64 = 100_000;
/// About how much JSON goes into one statement.
const STATEMENT_BYTES: usize = 4 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The classes of SQLSTATE that may pass: connections, conflicts, resources, and a server's restart.
const PASSING_CLASSES: [&str; 4] = ["08", "40", "53", "57"];

pub(crate) struct PostgresSink {
    pub application: Arc<Application>,
    pub config: Config,
    pub database: tokio_postgres::Config,
    pub ca: Option<PathBuf>,
    pub schema: String,
}

/// What the schema holds. It is the one row of the table `ledgerline.progress` there.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    format: u32,
    ledger: u64,
    epoch: Epoch,
    markers: Cursor,
    tables: Vec<Copied>,
    /// Every table that the sink has created, and so may empty.
    created: BTreeSet<String>,
}

const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Copied {
    name: String,
    columns: usize,
    interruptions: u32,
    partitions: Vec<Cursor>,
}

impl PostgresSink {
    /// Waits out outages of either side, and returns only an error that waiting does not cure.
    pub async fn run(&self) -> anyhow::Error {
        let mut has_connected = false;
        loop {
            let Err(error) = self.follow(&mut has_connected).await;
            let may_pass = |error: &tokio_postgres::Error| {
                error.code().is_none_or(|it| PASSING_CLASSES.contains(&&it.code()[..2]))
            };
            if !has_connected || !error.downcast_ref().is_some_and(may_pass) {
                return error;
            }
            tracing::warn!("trying again: {error:#}");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn follow(&self, has_connected: &mut bool) -> Result<Infallible> {
        let (store, identity) = snapshot::open(&self.application, &self.config).await?;
        let feed = Feed::new(&identity, &self.config, store.clone());
        let mut client = self.connect().await.context("cannot connect to PostgreSQL")?;
        *has_connected = true;
        let mut progress = match self.take_over(&client).await? {
            Some(progress) => progress,
            None => self.load(&mut client, &store, BTreeSet::new()).await?,
        };
        ensure!(
            progress.ledger == identity.ledger,
            "schema {} holds a copy of another ledger; drop it, or name another --schema",
            self.schema
        );
        tracing::info!("following the change feed after epoch {}", progress.epoch);
        loop {
            let marker =
                feed.next_marker(&mut progress.markers, progress.epoch, COMMIT_CHANGES).await?;
            match self.tables_at(&marker, &progress)? {
                Some(tables) => {
                    self.advance(&mut client, &feed, (&marker, &tables), &mut progress).await?
                }
                None => progress = self.load(&mut client, &store, progress.created).await?,
            }
        }
    }

    async fn connect(&self) -> Result<Client> {
        // A connection's task ends with its client, whose calls report its failure.
        if self.ca.is_none() && self.database.get_ssl_mode() != SslMode::Require {
            let (client, connection) = self.database.connect(NoTls).await?;
            tokio::spawn(connection);
            return Ok(client);
        }
        let tls = MakeRustlsConnect::new(TlsFiles::trusting(self.ca.clone()).client_config()?);
        let (client, connection) =
            self.database.clone().ssl_mode(SslMode::Require).connect(tls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    fn progress_table(&self) -> String {
        // No table of an application has a dot in its name.
        format!(r#"{}."ledgerline.progress""#, quoted(&self.schema))
    }

    /// Waits until no other sink fills the schema, and returns how far that has got.
    async fn take_over(&self, client: &Client) -> Result<Option<Progress>> {
        let (schema, table) = (quoted(&self.schema), self.progress_table());
        if !client
            .query_one("SELECT pg_try_advisory_lock(hashtext($1))", &[&table])
            .await?
            .get::<_, bool>(0)
        {
            tracing::info!("another sink fills schema {schema}; standing by");
            client.execute("SELECT pg_advisory_lock(hashtext($1))", &[&table]).await?;
        }
        // `IF NOT EXISTS` would need the right to create schemas, even if there is one.
        if client.query_one("SELECT to_regnamespace($1) IS NULL", &[&schema]).await?.get(0) {
            client.batch_execute(&format!("CREATE SCHEMA {schema}")).await?;
        }
        let columns = "epoch bigint NOT NULL, state text NOT NULL";
        client.batch_execute(&format!("CREATE TABLE IF NOT EXISTS {table} ({columns})")).await?;
        let Some(row) = client.query_opt(&format!("SELECT state FROM {table}"), &[]).await? else {
            return Ok(None);
        };
        let progress =
            serde_json::from_str(row.get(0)).ok().filter(|it: &Progress| it.format == FORMAT);
        progress.map(Some).with_context(|| {
            format!(
                "this release cannot read {table}; run the one that wrote it, or drop the schema"
            )
        })
    }

    /// The tables as of a marker, unless the changes up to there are not enough to bring them up to date.
    fn tables_at(&self, marker: &Marker, progress: &Progress) -> Result<Option<Vec<&TableSchema>>> {
        let version = self.application.versions().find(|it| it.version() == marker.version);
        let version = version.with_context(|| {
            format!("the feed has come to version {}; run a binary that holds it", marker.version)
        })?;
        let both = marker.data_collections.iter().zip(&progress.tables);
        let tables = both.map(|(fed, copied)| {
            version.table_named(&copied.name).filter(|table| {
                (&fed.data_collection, fed.interruptions, table.columns().len())
                    == (&copied.name, copied.interruptions, copied.columns)
            })
        });
        let is_as_many = marker.data_collections.len() == progress.tables.len();
        Ok(tables.collect::<Option<_>>().filter(|_| is_as_many))
    }

    /// Commits all changes up to a marker.
    async fn advance(
        &self,
        client: &mut Client,
        feed: &Feed,
        (marker, tables): (&Marker, &[&TableSchema]),
        progress: &mut Progress,
    ) -> Result<()> {
        let epochs = (progress.epoch, marker.epoch);
        let reads =
            progress.tables.iter_mut().zip(&marker.data_collections).map(|(copied, fed)| {
                let partitions = (0..).zip(&mut copied.partitions).zip(&fed.counts);
                try_join_all(partitions.map(|((index, cursor), &count)| {
                    feed.last_changes((&fed.data_collection, index), cursor, epochs, count)
                }))
            });
        let changes = try_join_all(reads).await?;
        let transaction = client.transaction().await?;
        for (table, changes) in tables.iter().zip(changes) {
            let statements = Statements::new(&self.schema, table)?;
            for (statement, is_deleted) in
                [(statements.delete(), true), (statements.upsert(), false)]
            {
                let rows = changes.iter().flatten().filter(|it| it.is_deleted == is_deleted);
                let mut rows = rows.map(|it| it.row.get()).peekable();
                while rows.peek().is_some() {
                    transaction
                        .execute(&statement, &[&array_of(&mut rows, STATEMENT_BYTES)])
                        .await?;
                }
            }
        }
        progress.epoch = marker.epoch;
        self.commit(transaction, progress).await
    }

    /// Replaces the rows with those of a new checkpoint, in one transaction.
    async fn load(
        &self,
        client: &mut Client,
        store: &CheckpointStore,
        mut created: BTreeSet<String>,
    ) -> Result<Progress> {
        snapshot::take_checkpoint(&store.current_identity().await?, &self.config).await?;
        let manifest = store.newest_manifest().await?;
        let identity = store.identity_in(manifest.configuration).await?;
        let version = identity.version_in(&self.application)?;
        let markers = manifest.layout.output(OutputId::MARKERS).filter(|it| !it.is_off).context(
            "the ledger has no change feed; name its `tables` under [change_feed], and run `layout apply`",
        )?;
        tracing::info!("loading the snapshot of epoch {}", manifest.epoch());
        let (transaction, mut tables, mut inserts) =
            (client.transaction().await?, Vec::new(), BTreeMap::new());
        for table in version.tables() {
            let Some(fed) = manifest.layout.feed_of(table.id()) else { continue };
            let statements = Statements::new(&self.schema, table)?;
            let prepare = statements.prepare(created.insert(table.name().into()));
            let prepared = transaction.batch_execute(&prepare).await;
            prepared.with_context(|| {
                format!("cannot make table {} in schema {}", table.name(), self.schema)
            })?;
            inserts.insert(table.id(), statements.insert());
            let (name, columns, partitions) =
                (table.name().into(), table.columns().len(), cursors(&manifest, fed));
            tables.push(Copied { name, columns, interruptions: fed.interruptions, partitions });
        }
        insert_rows(&transaction, &inserts, (store, &manifest), version).await?;
        let (ledger, epoch, markers) =
            (identity.ledger, manifest.epoch(), cursors(&manifest, markers)[0]);
        let progress = Progress { format: FORMAT, ledger, epoch, markers, tables, created };
        self.commit(transaction, &progress).await.map(|()| progress)
    }

    async fn commit(&self, transaction: Transaction<'_>, progress: &Progress) -> Result<()> {
        let (table, state) = (self.progress_table(), serde_json::to_string(progress)?);
        let replace =
            format!("WITH old AS (DELETE FROM {table}) INSERT INTO {table} VALUES ($1, $2)");
        transaction.execute(&replace, &[&progress.epoch.0.cast_signed(), &state]).await?;
        Ok(transaction.commit().await?)
    }
}

/// Where each partition of an output stands after a checkpoint.
fn cursors(manifest: &Manifest, output: &OutputTopic) -> Vec<Cursor> {
    let lanes = &manifest.checkpoint.lanes;
    let counts = BTreeMap::from_iter(lanes.iter().flat_map(|lane| &lane.emitted).copied());
    // A record's offset is at least its number, unless its topic has been replaced.
    let is_first_topic = lanes[0].topic_since(StreamTopic::Output(output.id)) == 0;
    let cursors = output.all_partitions().map(|partition| {
        let count = counts.get(&partition).copied().unwrap_or(0);
        Cursor { offset: is_first_topic.then_some(count), count }
    });
    cursors.collect()
}

/// Runs each table's statement on all of its rows in a checkpoint.
async fn insert_rows(
    transaction: &Transaction<'_>,
    inserts: &BTreeMap<TableId, String>,
    (store, manifest): (&CheckpointStore, &Manifest),
    version: &Arc<Application>,
) -> Result<()> {
    let from = |table| (!inserts.contains_key(&table)).then_some(manifest.epoch());
    let plan = store.plan_by_table(0..SLOTS, from, manifest).await?;
    let (store, version, time) = (store.clone(), version.clone(), manifest.checkpoint.time());
    let (sender, mut arrays) = mpsc::channel(2);
    let reading = tokio::task::spawn_blocking(move || {
        for piece in &plan.pieces {
            let (table, mut stored) =
                (&version.tables()[usize::from(piece.table.0)], store.read(piece));
            let mut outcome = Ok(());
            let mut next = || {
                while let Some((key, row)) = stored.next_row()? {
                    if let Some(row) = row.and_then(|row| table.live_row(row, time)) {
                        let mut json = Vec::new();
                        table.row_to_json(key, row, &mut json)?;
                        return anyhow::Ok(Some(String::from_utf8(json)?));
                    }
                }
                Ok(None)
            };
            let rows = std::iter::from_fn(|| next().map_err(|error| outcome = Err(error)).ok()?);
            let mut rows = rows.fuse().peekable();
            while rows.peek().is_some() {
                sender.blocking_send((piece.table, array_of(&mut rows, STATEMENT_BYTES)))?;
            }
            outcome?;
        }
        anyhow::Ok(plan)
    });
    while let Some((table, array)) = arrays.recv().await {
        transaction.execute(&inserts[&table], &[&array]).await?;
    }
    reading.await??.finish().await;
    Ok(())
}
