//! Taking the copy from one marker of the feed to a later one, again and again.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use ledgerline_api::erased::TableSchema;
use ledgerline_checkpoints::CheckpointStore;
use parking_lot::Mutex;
use tokio_postgres::Client;

use super::audit::Verdict;
use super::changes::{Rows, apply};
use super::currency::{Sample, Samples, keep_sampling};
use super::failures::{MustLoad, Passing};
use super::feed::{Feed, LastChange, Marker};
use super::refusals::check_keys;
use super::room::{Room, TooWide};
use super::session::{NEVER_IDLE, keeping_alive};
use super::statements::Statements;
use super::witnesses::PastCheck;
use super::{PostgresSink, Progress};
use crate::Application;

impl PostgresSink {
    pub(super) async fn follow_feed(
        &self,
        client: &mut Client,
        feed: &Feed,
        progress: &mut Progress,
    ) -> Result<Infallible> {
        let arrivals = Mutex::default();
        let verdict = Mutex::default();
        tokio::select! {
            failed = keep_sampling(feed, progress.configuration, &arrivals) => failed,
            never = self.keep_auditing(&verdict) => match never {},
            failed = self.follow_markers(client, feed, (&arrivals, &verdict), progress) => failed,
        }
    }

    async fn follow_markers(
        &self,
        client: &mut Client,
        feed: &Feed,
        (arrivals, verdict): (&Mutex<Samples>, &Mutex<Option<Verdict>>),
        progress: &mut Progress,
    ) -> Result<Infallible> {
        let mut last: Option<&Arc<Application>> = None;
        let mut samples = Samples::default();
        let mut past = PastCheck::default();
        let mut room = Room::default();
        loop {
            // Only a page that is read after a sample shows that this is of the copy's history.
            samples.take_from(&mut arrivals.lock());
            let mut next = progress.clone();
            let marker = feed.next_marker(&mut next.markers, next.epoch, room.most_changes());
            let marker = keeping_alive(client, marker).await?;
            keeping_alive(client, past.check(feed, progress)).await?;
            let mut writes = Vec::new();
            if let Some((marker, epochs)) = marker {
                let version = match last.filter(|last| last.version() == marker.version) {
                    Some(version) => version,
                    None => last.insert(self.version_at(&marker, &feed.store).await?),
                };
                let tables = Self::tables_at(version, &marker, progress).ok_or_else(|| {
                    MustLoad("the feed was interrupted, or has other tables or columns".into())
                })?;
                room.begin(epochs);
                let reading = read_changes(feed, &marker, &room, &mut next);
                let changes = keeping_alive(client, reading).await;
                room.adapt();
                let changes = match changes {
                    Err(error) if error.is::<TooWide>() => continue,
                    changes => changes?,
                };
                keeping_alive(client, past.check(feed, progress)).await?;
                writes.extend(tables.into_iter().zip(changes));
            }
            if let Some(Verdict(difference)) = verdict.lock().take() {
                if let Some(new) = difference.as_ref().filter(|_| difference != next.difference) {
                    tracing::warn!("the copy is not current: {new}");
                }
                next.difference = difference;
            }
            if let Some(Sample { at_ms, configuration, .. }) =
                samples.newest_reached(next.epoch, &mut next.markers.count)
            {
                if next.difference.is_none() {
                    next.current_to_ms = at_ms;
                }
                next.configuration = Some(configuration);
            }
            self.write(client, writes, &next).await?;
            *progress = next;
        }
    }

    async fn version_at(
        &self,
        marker: &Marker,
        store: &CheckpointStore,
    ) -> Result<&Arc<Application>> {
        if self.application.sql().is_some() {
            // A proposal that was cancelled comes before the one that took its version's number.
            let mut newest_first = store.all_identities().await?;
            newest_first.sort_by_key(|identity| Reverse(identity.configuration.number));
            let found =
                newest_first.iter().find(|each| each.configuration.version == marker.version);
            let unknown = || MustLoad("the feed has a version from before this ledger".into());
            return found.ok_or_else(unknown)?.version_in(&self.application);
        }
        let version = self.application.versions().find(|it| it.version() == marker.version);
        version.with_context(|| {
            format!("the feed has come to version {}; run a binary that holds it", marker.version)
        })
    }

    /// The tables as of a marker, unless the changes up to there are not enough to bring them up to date.
    fn tables_at<'v>(
        version: &'v Application,
        marker: &Marker,
        progress: &Progress,
    ) -> Option<Vec<&'v TableSchema>> {
        let both = marker.data_collections.iter().zip(&progress.tables);
        let tables = both.map(|(fed, copied)| {
            version.table_named(&copied.name).filter(|table| {
                (&fed.data_collection, fed.interruptions, table.columns().len())
                    == (&copied.name, copied.interruptions, copied.columns)
            })
        });
        let is_as_many = marker.data_collections.len() == progress.tables.len();
        tables.collect::<Option<_>>().filter(|_| is_as_many)
    }

    /// Commits these rows, with the progress that they make.
    async fn write(
        &self,
        client: &mut Client,
        tables: Vec<(&TableSchema, Rows)>,
        progress: &Progress,
    ) -> Result<()> {
        let mut transaction = client.transaction().await?;
        transaction.batch_execute(NEVER_IDLE).await?;
        let names = Vec::from_iter(tables.iter().map(|(table, _)| table.name()));
        ensure!(self.lock_own(&transaction, &names).await?, Passing("a table has been replaced"));
        check_keys(&transaction, &self.names_in(progress)).await?;
        let mut writes = Vec::new();
        for (table, rows) in tables.into_iter().filter(|(_, rows)| !rows.is_empty()) {
            let mut statements = Statements::new(&self.schema, table)?;
            statements.fit_to_table(&transaction).await?;
            writes.push((statements, rows));
        }
        apply(&mut transaction, &writes).await?;
        self.commit(transaction, progress).await
    }
}

/// Takes the progress to a marker, and returns what each table needs to get there.
async fn read_changes(
    feed: &Feed,
    marker: &Marker,
    room: &Room,
    progress: &mut Progress,
) -> Result<Vec<Rows>> {
    let epochs = (progress.epoch, marker.epoch);
    let reads = progress.tables.iter_mut().zip(&marker.data_collections).map(|(copied, fed)| {
        let partitions = (0..).zip(&mut copied.partitions).zip(&fed.counts);
        try_join_all(partitions.map(|((index, cursor), &count)| {
            feed.last_changes((&fed.data_collection, index), cursor, epochs, (count, room))
        }))
    });
    let tables = try_join_all(reads).await?;
    progress.epoch = marker.epoch;
    for (copied, partitions) in progress.tables.iter_mut().zip(&tables) {
        let growth = |change: &LastChange| i64::from(change.is_new) - i64::from(change.is_deleted);
        let added: i64 = partitions.iter().flatten().map(growth).sum();
        copied.rows = copied.rows.map(|rows| rows + added);
    }
    Ok(tables
        .into_iter()
        .map(|partitions| Rows::of_changes(partitions.into_iter().flatten()))
        .collect())
}
