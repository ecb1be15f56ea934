//! Replacing the copy with a snapshot of the ledger's tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use ledgerline_api::erased::{SLOTS, TableId, TableSchema};
use ledgerline_backup::now_ms;
use ledgerline_checkpoints::{CheckpointStore, Manifest, Plan};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Mark, OutputId, OutputTopic, Partition, StreamTopic};
use ledgerline_support::HistoryName;
use tokio::sync::mpsc;
use tokio_postgres::{Client, Transaction};

use super::failures::Passing;
use super::feed::{Cursor, Feed};
use super::refill::Refill;
use super::refusals::check_keys;
use super::session::{Alteration, NEVER_IDLE, alter_briefly, keeping_alive};
use super::statements::{LIST_COLUMNS, Statements, array_of};
use super::witnesses::find_witnesses;
use super::{Copied, FORMAT, PostgresSink, Progress, STATEMENT_BYTES};
use crate::{Application, snapshot};

impl PostgresSink {
    /// Replaces the rows with those of a new checkpoint, in one transaction. `widths` says how
    /// many columns the sink has given each table.
    pub(super) async fn load(
        &self,
        client: &mut Client,
        feed: &Feed,
        widths: &BTreeMap<String, usize>,
    ) -> Result<Progress> {
        let &Feed { ref store, ledger, .. } = feed;
        let current_to_ms = now_ms();
        let checkpoint = async {
            // Read first: if a history begins meanwhile, the next page of the feed must not match.
            let histories = store.histories().await?;
            snapshot::take_checkpoint(&store.current_identity().await?, &self.config).await?;
            let manifest = store.newest_manifest().await?;
            Ok((histories, store.identity_in(manifest.configuration).await?, manifest))
        };
        let (histories, identity, manifest) = keeping_alive(client, checkpoint).await?;
        ensure!(identity.ledger == ledger, Passing("the store holds another ledger now"));
        let version = identity.version_in(&self.application)?;
        let markers = manifest.layout.output(OutputId::MARKERS).filter(|it| !it.is_off).context(
            "the ledger has no change feed; name its `tables` under [change_feed], and run `layout apply`",
        )?;
        tracing::info!("loading the snapshot of epoch {}", manifest.epoch());
        let begun = histories.named_before(manifest.epoch().next()).count() as u32;
        let ends =
            keeping_alive(client, async { Ok(store.ends_of_topics(&manifest).await?) }).await?;
        let cursors = |output| cursors((&identity, histories.current), (&manifest, &ends), output);
        // The plan pins the checkpoint, which emptying a large table could outlast.
        let from = |table| manifest.layout.feed_of(table).is_none().then_some(manifest.epoch());
        let plan = async { Ok(store.plan_by_table(0..SLOTS, from, &manifest).await?) };
        let plan = keeping_alive(client, plan).await?;
        let fed = version.tables().iter();
        let fed = fed.filter_map(|table| Some((table, manifest.layout.feed_of(table.id())?)));
        let (fed, feeds): (Vec<_>, Vec<_>) = fed.unzip();

        // Adding a column shuts queries out until the commit, so that gets a transaction of its own.
        let mut transaction = client.transaction().await?;
        let (_, additions) = self.examine(&transaction, &fed, widths).await?;
        alter_briefly(&mut transaction, &additions).await?;
        transaction.commit().await?;

        let mut transaction = client.transaction().await?;
        let (examined, additions) = self.examine(&transaction, &fed, widths).await?;
        ensure!(additions.is_empty(), Passing("a column has been dropped"));
        let mut tables = Vec::new();
        let mut refills = BTreeMap::new();
        for ((statements, exists), fed) in examined.into_iter().zip(feeds) {
            let table = statements.table;
            let name = table.name();
            let refill = Refill::begin(&transaction, statements, exists);
            let context = || format!("cannot make table {name} in schema {}", self.schema);
            refills.insert(table.id(), refill.await.with_context(context)?);
            let (name, columns, partitions) = (name.into(), table.columns().len(), cursors(fed));
            let interruptions = fed.interruptions + begun;
            tables.push(Copied { name, columns, interruptions, partitions, rows: None });
        }
        let mut markers = cursors(markers)[0];
        keeping_alive(transaction.client(), find_witnesses(feed, &mut markers, &mut tables))
            .await?;
        let counts =
            write_rows(&transaction, &mut refills, (store, &manifest, plan), version).await?;
        for (copied, table) in tables.iter_mut().zip(&fed) {
            let count = counts.get(&table.id()).copied().unwrap_or(0);
            // A snapshot lacks a row whose expiry the feed may have yet to tell of.
            copied.rows = table.lifetime().is_none().then_some(count);
        }
        Refill::finish_all(&mut transaction, refills.into_values()).await?;
        let mut departed = widths.clone();
        departed.retain(|name, _| tables.iter().all(|table| table.name != *name));
        let progress = Progress {
            format: FORMAT,
            ledger,
            founder: Some(identity.founder()),
            epoch: manifest.epoch(),
            markers,
            tables,
            departed,
            current_to_ms,
            configuration: Some(manifest.configuration),
            must_load: false,
            difference: None,
        };
        self.commit(transaction, &progress).await.map(|()| progress)
    }

    /// Begins a transaction's work by locking those of these tables that exist, and fails if anything of the
    /// user's is in their way. Returns whether each exists, and the columns that have to be added.
    async fn examine<'a>(
        &self,
        transaction: &Transaction<'_>,
        tables: &[&'a TableSchema],
        widths: &BTreeMap<String, usize>,
    ) -> Result<(Vec<(Statements<'a>, bool)>, Vec<Alteration>)> {
        transaction.batch_execute(NEVER_IDLE).await?;
        let mut examined = Vec::new();
        let mut additions = Vec::new();
        for table in tables {
            let name = table.name();
            let mut statements = Statements::new(&self.schema, table)?;
            let list_columns = async || -> Result<Option<Vec<String>>> {
                Ok(transaction.query_one(LIST_COLUMNS, &[&self.qualified(name)]).await?.get(0))
            };
            let exists = list_columns().await?.is_some();
            if exists {
                ensure!(
                    self.lock_own(transaction, &[name]).await?,
                    "table {name} already exists in schema {}, and the sink cannot tell that it \
                     created it. Drop or rename that table, or name another --schema",
                    self.schema
                );
                let existing = list_columns().await?.unwrap_or_default();
                if let Some(column) =
                    widths.get(name).and_then(|&own| statements.namesake(&existing, own))
                {
                    bail!(
                        "the ledger has added the column {column}, and {} already has one of that \
                         name. Rename or drop that column",
                        statements.name
                    );
                }
                additions.extend(statements.hide_new_columns(&existing));
                statements.fit_to_table(transaction).await?;
            }
            examined.push((statements, exists));
        }
        let names = Vec::from_iter(tables.iter().map(|table| self.qualified(table.name())));
        check_keys(transaction, &names).await?;
        Ok((examined, additions))
    }
}

/// Where each partition of an output stands after a checkpoint.
fn cursors(
    (identity, history): (&Identity, u32),
    (Manifest { checkpoint, .. }, ends): (&Manifest, &BTreeMap<Partition, u64>),
    output: &OutputTopic,
) -> Vec<Cursor> {
    let (lanes, topic) = (&checkpoint.lanes, StreamTopic::Output(output.id));
    let history = Some(match identity.kafka {
        Some(_) => HistoryName::of_outside_topic((identity.ledger, checkpoint), topic, history),
        None => HistoryName::of_native_topic(identity.founder(), history),
    });
    let counts = BTreeMap::from_iter(lanes.iter().flat_map(|lane| &lane.emitted).copied());
    let replacements = lanes.iter().flat_map(|lane| &lane.replacements);
    let origins = BTreeMap::from_iter(replacements.flat_map(|new| &new.origins).copied());
    let cursors = output.all_partitions().map(|partition| {
        let count = counts.get(&partition).copied().unwrap_or(0);
        let Mark { count: first, place, .. } = origins.get(&partition).copied().unwrap_or_default();
        // The records of other writers put the true offset further on.
        let end = ends.get(&partition).copied().unwrap_or(0);
        let offset = Some(place.offset + end.saturating_sub(first));
        Cursor { offset, count, history, is_estimate: true, is_fresh: true, witness: None }
    });
    cursors.collect()
}

/// Gives each table all of its rows in a checkpoint, and counts them.
async fn write_rows(
    transaction: &Transaction<'_>,
    refills: &mut BTreeMap<TableId, Refill<'_>>,
    (store, manifest, plan): (&CheckpointStore, &Manifest, Plan),
    version: &Arc<Application>,
) -> Result<BTreeMap<TableId, i64>> {
    let (store, version, time) = (store.clone(), version.clone(), manifest.checkpoint.time());
    let (sender, mut arrays) = mpsc::channel(2);
    let reading = tokio::task::spawn_blocking(move || {
        let mut counts = BTreeMap::new();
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
            let count: &mut i64 = counts.entry(piece.table).or_default();
            let mut rows = rows.fuse().inspect(|_| *count += 1).peekable();
            while rows.peek().is_some() {
                sender.blocking_send((piece.table, array_of(&mut rows, STATEMENT_BYTES)))?;
            }
            outcome?;
        }
        anyhow::Ok((plan, counts))
    });
    while let Some((table, array)) =
        keeping_alive(transaction.client(), arrays.recv().map(Ok)).await?
    {
        refills.get_mut(&table).context("a table has no feed")?.write(transaction, array).await?;
    }
    let (plan, counts) = reading.await??;
    keeping_alive(transaction.client(), plan.finish().map(Ok)).await?;
    Ok(counts)
}
