//! Refusing a build whose `#[serde(default)]` would change rows that are stored already.
//!
//! A row that is older than a column gets that column's default whenever it is read. So the ledger
//! records what each version reads from one of a table's rows, cut short at every column. A build
//! that reads something else may run only if no row of that width is stored.

use std::sync::Arc;

use anyhow::{Result, bail};
use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, TableSchema};
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, CutRow, Defaults, SampleBytes, patiently,
};

use crate::stored_rows::{Scope, search};

/// Records the defaults of a version that has yet to run, in place of any earlier build's.
pub async fn record(store: &CheckpointStore, version: &Arc<Application>) -> Result<()> {
    let mut defaults = Defaults::new();
    let empty = add_missing_tables(store, version, &mut defaults).await?;
    // The running version may still write an empty table's first rows.
    defaults.retain(|table, _| !empty.contains(&table.as_str()));
    patiently(|| store.note_defaults(version, &defaults)).await
}

/// Fails if this build of the running `version` would read a stored row with other defaults than
/// the ledger has used.
pub async fn check(store: &CheckpointStore, version: &Arc<Application>) -> Result<()> {
    let mut defaults = patiently(|| store.defaults_of(version)).await?;
    forget_unused(store, version, &mut defaults).await
}

/// As [`check`], and records the defaults that the ledger does not know yet.
pub(crate) async fn adopt(store: &CheckpointStore, version: &Arc<Application>) -> Result<()> {
    let recorded = patiently(|| store.defaults_of(version)).await?;
    let mut defaults = recorded.clone();
    forget_unused(store, version, &mut defaults).await?;
    match add_missing_tables(store, version, &mut defaults).await {
        // This node may be the one that can mend the store, so it must start.
        Err(error) if error.downcast_ref().is_some_and(CheckpointStoreError::is_damage) => {
            tracing::warn!("the columns' defaults are recorded at a later start: {error:#}");
        }
        added => drop(added?),
    }
    if defaults != recorded {
        patiently(|| store.note_defaults(version, &defaults)).await?;
    }
    Ok(())
}

/// Returns those of them that have no rows.
async fn add_missing_tables(
    store: &CheckpointStore,
    version: &Arc<Application>,
    defaults: &mut Defaults,
) -> Result<Vec<&'static str>> {
    let mut empty = Vec::new();
    for table in version.tables().iter().filter(|table| table.may_have_defaults()) {
        if !defaults.contains_key(table.name()) {
            let cut = |table: &TableSchema, key: &[u8], row: &[u8]| {
                let readings = table.readings_when_cut(key, row);
                Some(CutRow {
                    key: SampleBytes(key.into()),
                    row: SampleBytes(row.into()),
                    readings,
                })
            };
            let found = search_table(store, (version, table.id()), cut).await?;
            let has_defaults = |row: &CutRow| row.readings.iter().any(Option::is_some);
            empty.extend(found.is_none().then(|| table.name()));
            defaults.insert(table.name().into(), found.filter(has_defaults));
        }
    }
    Ok(empty)
}

/// Forgets the defaults that this build has changed, or fails if a stored row relies on one. Events
/// write only whole rows, so none will rely on them later.
async fn forget_unused(
    store: &CheckpointStore,
    version: &Arc<Application>,
    defaults: &mut Defaults,
) -> Result<()> {
    for table in version.tables() {
        let Some(Some(CutRow { key, row, readings })) = defaults.get_mut(table.name()) else {
            continue;
        };
        let mut changed_widths = Vec::new();
        // If this build refuses the recorded row itself, it has no readings, and nothing is known.
        let own = table.readings_when_cut(&key.0, &row.0);
        for ((recorded, own), width) in readings.iter_mut().zip(own).zip(1..) {
            if recorded.take_if(|recorded| own != Some(*recorded)).is_some() {
                changed_widths.push(width);
            }
        }
        if changed_widths.is_empty() {
            continue;
        }
        let relies = move |table: &TableSchema, key: &[u8], row: &[u8]| {
            let is_changed = changed_widths.contains(&table.stored_width(key, row)?);
            is_changed.then(|| table.key_to_text(key).unwrap_or_default())
        };
        if let Some(key) = search_table(store, (version, table.id()), relies).await? {
            bail!(
                "version {} of this build has another #[serde(default)] for a column that was added \
                 to table {}. That would change the rows which are older than the column, such as \
                 `{key}`. Run a build with the former default, and change such rows by events",
                version.version(),
                table.name()
            );
        }
    }
    Ok(())
}

async fn search_table<T: Send + 'static>(
    store: &CheckpointStore,
    (version, table): (&Arc<Application>, TableId),
    find: impl Fn(&TableSchema, &[u8], &[u8]) -> Option<T> + Clone + Send + 'static,
) -> Result<Option<T>> {
    let version = version.clone();
    let find = move |table: TableId, key: &[u8], stored: &[u8]| {
        let table = &version.tables()[usize::from(table.0)];
        find(table, key, table.live_row(stored, LedgerTime::START)?)
    };
    Ok(search(store, &Scope::whole(table), find).await?.0)
}
