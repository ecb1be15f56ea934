//! Living with a checkpoint store that has lost or garbled some rows, and mending it.
//!
//! Running nodes still hold their tables, so damage is no reason to stop them. Whoever finds some
//! records it under `damaged/`. While a record is there, no node deletes anything or trims the order
//! log. The replicas of those slots [salvage](Salvage) the tables from their own copies, and the
//! record goes once the newest checkpoint can be restored again, by that or from a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use ledgerline_api::erased::TableId;
use ledgerline_protocol::Epoch;
use parking_lot::Mutex;

use super::layer::{LayerName, LayerWriter, overlap, parse_slots};
use super::objects::{block_on, spawn_blocking};
use super::pin::Pin;
use super::plan::{Chain, Layer};
use super::row_file::RowFile;
use super::{CheckpointStore, CheckpointStoreError, Manifest, Result};

const DAMAGED: &str = "damaged";
/// Replicas that salvage at once draw different attempts from so many.
const MOST_ATTEMPT_STEP: u64 = 1 << 24;

fn record_path(slots: &Range<u16>) -> String {
    format!("{DAMAGED}/{:04}-{:04}", slots.start, slots.end)
}

/// What this process knows of damage.
#[derive(Clone, Default)]
pub(super) struct Damage {
    /// What `damaged/` said when it was last read.
    recorded: Option<String>,
    /// The tables of this node's slots that cannot be restored.
    tables: BTreeSet<TableId>,
    /// Rises when this process records damage, which a review that began earlier may have missed.
    version: u64,
}

impl CheckpointStore {
    /// What is wrong with the checkpoint store, as far as this process has seen.
    pub fn damage(&self) -> Option<String> {
        self.damage.lock().recorded.clone()
    }

    /// The tables that this node should [salvage](CheckpointStore::salvage).
    pub fn damaged_tables(&self) -> Vec<TableId> {
        self.damage.lock().tables.iter().copied().collect()
    }

    /// Looks into an object that was missing or corrupt, and says whether the newest checkpoint of
    /// `slots` needs it. Most are missing only because another node has collected them.
    pub async fn note_damage(
        &self,
        slots: &Range<u16>,
        error: &CheckpointStoreError,
    ) -> Result<bool> {
        self.record_damage(slots, &error.to_string()).await
    }

    /// Records it if the newest checkpoint of `slots` lacks an index or a file, or needs a corrupt
    /// file that `suspicion` names, and says whether it does.
    pub(super) async fn record_damage(&self, slots: &Range<u16>, suspicion: &str) -> Result<bool> {
        let suspects = self.diagnose(slots, suspicion).await?;
        if suspects.is_empty() {
            return Ok(false);
        }
        // A slow node can lose race after race with a collector. Only damage takes the same object
        // from two looks at one checkpoint that is still kept after them.
        let newest = self.newest_manifest().await?;
        let _pin = Pin::new(&self.objects, newest.epoch()).await;
        let first = self.diagnose_at(&newest, suspects.keys(), slots, suspicion).await?;
        let mut found = self.diagnose_at(&newest, first.keys(), slots, suspicion).await?;
        found.retain(|table, problem| first.get(table) == Some(problem));
        if found.is_empty() || !self.checkpoints().await?.contains(&newest.epoch()) {
            return Ok(false);
        }
        // Only the record remembers a corrupt file, so what it has stays in it.
        let earlier = self.objects.get(&record_path(slots)).await?.unwrap_or_default();
        let earlier = String::from_utf8_lossy(&earlier);
        let problems = BTreeSet::from_iter(found.values().map(String::as_str));
        let kept = earlier.lines().filter(|line| !problems.contains(line));
        let record = Vec::from_iter(problems.iter().copied().chain(kept)).join("\n");
        tracing::error!("the checkpoint store is damaged: {record}");
        let note = || {
            let mut damage = self.damage.lock();
            damage.recorded = Some(record.clone());
            damage.tables.extend(found.keys());
            damage.version += 1;
        };
        note();
        self.objects.put(&record_path(slots), record.clone().into()).await?;
        note();
        Ok(true)
    }

    /// Reads the records of damage, and deletes those about `own` slots that are no longer true.
    /// Returns whether any is left, in which case nothing may be collected.
    pub async fn review_damage(&self, own: &Range<u16>) -> Result<bool> {
        let mut damage = Damage { version: self.damage.lock().version, ..Damage::default() };
        for object in self.objects.list(DAMAGED).await? {
            let slots = parse_slots(object.stem()).filter(|it| object.path == record_path(it));
            let Some(slots) = slots else { continue };
            let Some(record) = self.objects.get(&object.path).await? else { continue };
            let record = String::from_utf8_lossy(&record).into_owned();
            if overlap(&slots, own) {
                if self.diagnose(&slots, &record).await?.is_empty() {
                    tracing::info!("the checkpoint store is whole again");
                    self.objects.delete(vec![object.path]).await?;
                    continue;
                }
                damage.tables.extend(self.diagnose(own, &record).await?.into_keys());
            }
            damage.recorded = Some(record);
        }
        let mut known = self.damage.lock();
        if known.version == damage.version {
            *known = damage;
        }
        Ok(known.recorded.is_some())
    }

    /// Fails if restoring these slots from nothing would need an index or a file that is lost.
    pub async fn check_restorable(&self, slots: &Range<u16>, target: &Manifest) -> Result<()> {
        for table in (0..=u8::MAX).take(target.tables.len()).map(TableId) {
            self.check_table(table, slots, target, "").await?;
        }
        Ok(())
    }

    /// The tables whose `slots` cannot be restored to the newest checkpoint, each with the reason.
    async fn diagnose(
        &self,
        slots: &Range<u16>,
        suspicion: &str,
    ) -> Result<BTreeMap<TableId, String>> {
        let newest = self.newest_manifest().await?;
        let tables = Vec::from_iter((0..=u8::MAX).take(newest.tables.len()).map(TableId));
        self.diagnose_at(&newest, tables.iter(), slots, suspicion).await
    }

    async fn diagnose_at(
        &self,
        newest: &Manifest,
        tables: impl Iterator<Item = &TableId>,
        slots: &Range<u16>,
        suspicion: &str,
    ) -> Result<BTreeMap<TableId, String>> {
        let mut found = BTreeMap::new();
        for &table in tables {
            match self.check_table(table, slots, newest, suspicion).await {
                Err(error) if error.is_damage() => _ = found.insert(table, error.to_string()),
                checked => checked?,
            }
        }
        Ok(found)
    }

    /// Fails unless some slots of a table have all their layers and files. Only the files that
    /// `suspicion` names are read.
    pub(super) async fn check_table(
        &self,
        table: TableId,
        slots: &Range<u16>,
        newest: &Manifest,
        suspicion: &str,
    ) -> Result<()> {
        let from = |other| (other != table).then_some(newest.epoch());
        let (chains, pin) = self.chains(slots.clone(), from, newest).await?;
        let mut listed = BTreeMap::<String, BTreeSet<String>>::new();
        for chain in &chains {
            for file in chain.layers.iter().flat_map(|layer| &layer.files) {
                let (folder, name) = file.path.rsplit_once('/').unwrap_or_default();
                if !listed.contains_key(folder) {
                    let paths =
                        self.objects.once().list(folder).await?.into_iter().map(|it| it.path);
                    listed.insert(folder.into(), paths.collect());
                }
                if !listed[folder].contains(&file.path) {
                    return Err(self.objects.missing(&file.path));
                }
                if suspicion.contains(name) {
                    let mut piece = chain.piece(chain.slots.clone());
                    piece.layers = vec![vec![file.clone()]];
                    let store = self.clone();
                    let read = move || {
                        let mut rows = store.read(&piece);
                        while rows.next_row()?.is_some() {}
                        Ok(())
                    };
                    spawn_blocking(read).await?;
                }
            }
        }
        pin.release().await;
        Ok(())
    }

    /// Begins a new base from a node's own rows, which must be at least as new as the checkpoint `from`.
    pub fn salvage(&self, table: TableId, slots: Range<u16>, from: Epoch) -> Salvage {
        let name = LayerName {
            from: None,
            to: from,
            slots,
            table: Some(table.0),
            attempt: rand::random(),
        };
        Salvage {
            store: self.clone(),
            table,
            writer: LayerWriter::new(&self.objects, name.clone()),
            name,
        }
    }
}

/// A table on its way from a running node into a new base. Its methods block.
///
/// Each row may be as of another epoch, so they go into files that never get an index. Laying the
/// deltas since the first of those epochs over them gives the base.
pub struct Salvage {
    store: CheckpointStore,
    table: TableId,
    name: LayerName,
    writer: LayerWriter,
}

impl Salvage {
    /// Adds the next row, in key order.
    pub fn push(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        self.writer.push(key, Some(row))
    }

    /// Uploads the last rows, and frees its buffers.
    pub fn end(self) -> Result<Salvaged> {
        let Salvage { store, table, name, writer } = self;
        let files = Vec::from_iter(writer.finish()?.into_iter().map(|file| (table.0, file)));
        Ok(Salvaged { store, table, name, files })
    }
}

/// A table whose rows are all in the checkpoint store, but do not count yet.
pub struct Salvaged {
    store: CheckpointStore,
    table: TableId,
    name: LayerName,
    files: Vec<(u8, RowFile)>,
}

impl Salvaged {
    /// Writes the base at the newest checkpoint. No row may be newer than that. This blocks.
    pub fn finish(self) -> Result<()> {
        let Salvaged { store, table, name, files } = self;
        let newest = block_on(store.mend_manifests())?;
        let from = |other| Some(if other == table { name.to } else { newest.epoch() });
        let (chains, _pin) = block_on(store.chains(name.slots.clone(), from, &newest))?;
        let known = block_on(store.objects.catalog_with(Vec::new(), &name.slots))?.layers;
        for mut chain in chains.into_iter().filter(|it: &Chain| it.table == table) {
            // Another replica has been quicker.
            if chain.replaces() {
                continue;
            }
            chain.layers.insert(0, Layer::new(&name, &files, table, &chain.slots));
            let mut base = chain.merged_name();
            // The damaged base may be of this very checkpoint, and only a higher attempt replaces it.
            let rivals = known.iter().filter(|other| other.to == base.to && other.holds(table));
            if let Some(highest) = rivals.map(|rival| rival.attempt).max()
                && !planted!("a-new-base-ranks-by-chance")
            {
                base.attempt = highest.saturating_add(rand::random_range(1..=MOST_ATTEMPT_STEP));
            }
            let (table, unhurried) =
                (&newest.tables[usize::from(table.0)], |_| ControlFlow::Continue(()));
            let _ = store.merge_as(base, &chain, table, unhurried, &Mutex::default())?;
        }
        Ok(())
    }
}
