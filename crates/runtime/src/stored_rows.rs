//! Trying an application's code on the rows of the newest checkpoint, before it may run on them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use ledgerline_api::Application;
use ledgerline_api::erased::{Firing, LedgerTime, Metadata, SLOTS, StreamId, TableId};
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, Indexing, Manifest, Piece, TimerTrial, block_on,
    patiently,
};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::Epoch;
use ledgerline_support::background;

/// A collection may delete a file while it is read. Repeated misses mean that it is lost.
const TRIES_WITH_FILES_MISSING: u32 = 4;

/// Which rows to look at.
pub(crate) struct Scope {
    tables: Vec<TableId>,
    slots: Range<u16>,
    /// Rows that have not changed since this checkpoint may be left out.
    since: Option<Epoch>,
}

impl Scope {
    pub fn whole(table: TableId) -> Scope {
        Scope { tables: vec![table], slots: 0..SLOTS, since: None }
    }
}

/// The first thing that `find` makes of a stored key and row, and the checkpoint that was searched.
pub(crate) async fn search<T: Send + 'static>(
    checkpoint_store: &CheckpointStore,
    scope: &Scope,
    find: impl Fn(TableId, &[u8], &[u8]) -> Option<T> + Clone + Send + 'static,
) -> Result<(Option<T>, Epoch)> {
    let mut tries = 1;
    loop {
        match patiently(|| search_once(checkpoint_store, scope, find.clone())).await {
            Err(error)
                if tries < TRIES_WITH_FILES_MISSING
                    && error.downcast_ref().is_some_and(CheckpointStoreError::is_missing) =>
            {
                tries += 1
            }
            found => return found,
        }
    }
}

async fn search_once<T: Send + 'static>(
    checkpoint_store: &CheckpointStore,
    Scope { tables, slots, since }: &Scope,
    find: impl Fn(TableId, &[u8], &[u8]) -> Option<T> + Send + 'static,
) -> Result<(Option<T>, Epoch), CheckpointStoreError> {
    let newest = checkpoint_store.newest_manifest().await?;
    // A halt may have taken the ledger back.
    let (epoch, since) = (newest.epoch(), since.filter(|&since| since <= newest.epoch()));
    let from = |table| if tables.contains(&table) { since } else { Some(epoch) };
    let plan = checkpoint_store.plan_by_table(slots.clone(), from, &newest).await?;
    let checkpoint_store = checkpoint_store.clone();
    let search = move || first_in(&checkpoint_store, &plan.pieces, find).map(|found| (found, plan));
    let (found, plan) = background::run("stored-rows", search).await?;
    plan.finish().await;
    Ok((found, epoch))
}

fn first_in<T>(
    checkpoint_store: &CheckpointStore,
    pieces: &[Piece],
    find: impl Fn(TableId, &[u8], &[u8]) -> Option<T>,
) -> Result<Option<T>, CheckpointStoreError> {
    for piece in pieces {
        let mut rows = checkpoint_store.read(piece);
        while let Some((key, row)) = rows.next_row()? {
            if let Some(found) = row.and_then(|row| find(piece.table, key, row)) {
                return Ok(Some(found));
            }
        }
    }
    Ok(None)
}

/// The tables that have a `placed_by`.
pub fn placed_tables(application: &Application) -> Vec<TableId> {
    application.tables().iter().filter(|it| it.is_placed()).map(|it| it.id()).collect()
}

/// Fails unless each of `versions` would store the keys as they are stored, as far as they have come
/// `since` a checkpoint. The newest version is the first. Returns the checkpoint that it has checked.
pub async fn check_placements(
    checkpoint_store: &CheckpointStore,
    versions: Vec<Arc<Application>>,
    since: Option<Epoch>,
) -> Result<Epoch> {
    let tables = versions.first().map(|newest| placed_tables(newest)).unwrap_or_default();
    let misses = move |table: TableId, key: &[u8], _: &[u8]| {
        versions.iter().find_map(|version| {
            let table = version.tables().get(usize::from(table.0))?;
            table.moves(key).then(|| (version.version(), table.name()))
        })
    };
    match search(checkpoint_store, &Scope { tables, slots: 0..SLOTS, since }, misses).await? {
        (None, epoch) => Ok(epoch),
        (Some((version, table)), _) => bail!(
            "version {version} of this build would not find some stored rows of table {table}, as \
             its `placed_by` puts their keys elsewhere. Run a build in which that edit is undone. To \
             place rows differently, export the tables with that build, and start a new ledger from them"
        ),
    }
}

/// The tables whose rows `later` might read otherwise than `earlier` does. Timers are among them, as
/// their rows hold events.
pub fn retyped_tables(earlier: &Application, later: &Application) -> Vec<TableId> {
    let both = earlier.tables().iter().zip(later.tables());
    let retyped = both.filter(|(old, new)| !new.has_types_of(old)).map(|(old, _)| old.id());
    retyped.chain(earlier.timer_tables()).collect()
}

/// Fails unless `later` reads the rows of these slots as `earlier` does, as far as they have changed
/// `since` a checkpoint. Returns the checkpoint that it has compared.
pub async fn compare_versions(
    checkpoint_store: &CheckpointStore,
    (earlier, later): (&Arc<Application>, &Arc<Application>),
    slots: Range<u16>,
    since: Option<Epoch>,
) -> Result<Epoch> {
    let scope = Scope { tables: retyped_tables(earlier, later), slots, since };
    let versions = (earlier.clone(), later.clone());
    let find = move |table: TableId, key: &[u8], stored: &[u8]| {
        if let Some(stream) = versions.0.stream_of_timer(key) {
            return fault_in_timer((&versions.0, &versions.1), stream, Firing::of(key, stored)?);
        }
        let [old, new] = [&versions.0, &versions.1].map(|it| &it.tables()[usize::from(table.0)]);
        new.check_reads_as(old, key, old.live_row(stored, LedgerTime::START)?).err()
    };
    match search(checkpoint_store, &scope, find).await? {
        (None, epoch) => Ok(epoch),
        (Some(problem), _) => bail!(
            "version {} does not read every stored row as version {} does: {problem}",
            later.version(),
            earlier.version(),
        ),
    }
}

/// What lets a node try a new version on the timers that were set after `deploy` had compared them.
pub(crate) fn timer_trial(application: Arc<Application>) -> Arc<TimerTrial> {
    Arc::new(move |store, next, last| {
        let attempt = || fault_in_late_timers(store, (&application, next), last);
        let is_missing = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(CheckpointStoreError::is_missing)
        };
        let mut tries = (1..TRIES_WITH_FILES_MISSING).map(|_| attempt());
        let found = tries.find(|found| !found.as_ref().is_err_and(is_missing));
        match found
            .unwrap_or_else(attempt)
            .map_err(|error| (format!("{error:#}"), error.downcast()))
        {
            Ok(None) => Ok(Indexing::Built),
            Err((_, Ok(outage @ CheckpointStoreError::Unavailable { .. }))) => Err(outage),
            Ok(Some(reason)) | Err((reason, _)) => Ok(Indexing::Refused(reason)),
        }
    })
}

fn fault_in_late_timers(
    store: &CheckpointStore,
    (application, next): (&Arc<Application>, &Identity),
    last: &Manifest,
) -> Result<Option<String>> {
    let earlier = block_on(store.identity_in(last.configuration))?.version_in(application)?;
    let later = next.version_in(application)?;
    let compared = next.configuration.rows_compared.map(|(_, epoch)| epoch);
    let from = |table| match earlier.timer_tables().any(|timers| timers == table) {
        true => compared.filter(|&epoch| epoch <= last.epoch()),
        false => Some(last.epoch()),
    };
    let plan = block_on(store.plan_by_table(0..SLOTS, from, last))?;
    let found = first_in(store, &plan.pieces, |_, key, stored| {
        fault_in_timer((earlier, later), earlier.stream_of_timer(key)?, Firing::of(key, stored)?)
    });
    block_on(plan.finish());
    Ok(found?)
}

/// Why the engine would reject a pending timer's event under `later`, unless it would under both.
fn fault_in_timer(
    (earlier, later): (&Application, &Application),
    stream: StreamId,
    timer: Firing,
) -> Option<String> {
    let event = (Some(Metadata::default()), timer.event);
    let fault = later.fault_in_declaring(stream, event)?;
    earlier.fault_in_declaring(stream, event).is_none().then(|| {
        let (stream, event) = (&later.streams()[usize::from(stream.0)].name, timer.event);
        format!(
            "the timer `{}` of {stream} holds the event {:.200}, which would be rejected as {fault}",
            timer.name(),
            String::from_utf8_lossy(event)
        )
    })
}
