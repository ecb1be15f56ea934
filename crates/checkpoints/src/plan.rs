//! Finding the layers that take some slots from one epoch, or from nothing, to a checkpoint.
//!
//! Slots are cut wherever a layer starts or ends, so it does not matter which shards wrote them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::successors;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_api::erased::{LedgerTime, SLOTS, TableId};
use ledgerline_protocol::Epoch;

use super::layer::{LayerName, overlap};
use super::objects::REQUESTS_AT_ONCE;
use super::pin::Pin;
use super::row_file::RowFile;
use super::{CheckpointStore, CheckpointStoreError, Manifest, Result};

/// A piece is this large in the checkpoint store, unless a single slot is larger.
const PIECE_BYTES: u64 = 48 << 20;
/// Each piece takes two requests or more of every layer, so it grows by that size for this many.
const LAYERS_PER_PIECE: usize = 32;
/// Changes come in smaller pieces, which a reader can hold in memory and share among its threads.
const CHANGES_PIECE_BYTES: u64 = 8 << 20;
/// With less of each layer, a piece would share most of its blocks with its neighbours.
const LEAST_BYTES_PER_LAYER: u64 = 384 << 10;
/// The cost of opening one more layer, expressed in bytes read, for comparing chains.
const LAYER_COST_BYTES: u64 = 64 << 10;

/// The rows to apply to reach a checkpoint. Keep it while reading: it holds off their collection.
pub struct Plan {
    /// Disjoint pieces in key order. Slots in which nothing changed may have none.
    pub pieces: Vec<Piece>,
    pin: Pin,
}

impl Plan {
    /// Lets the rows be collected. Dropping a plan does so too, unless the process ends first.
    pub async fn finish(self) {
        self.pin.release().await;
    }
}

/// One table's rows in a range of slots, to be read with [`CheckpointStore::read`].
#[derive(Clone, Debug)]
pub struct Piece {
    /// The table.
    pub table: TableId,
    /// The slots.
    pub slots: Range<u16>,
    /// Whether these are *all* of the rows, so that whatever the reader holds in these slots must
    /// go. It can be so even in a plan that starts from an epoch.
    pub replaces: bool,
    /// About how much reading it downloads.
    pub bytes: u64,
    /// If the table expires, the checkpoint's time. Rows that have expired by then read as deleted.
    pub(super) time: Option<LedgerTime>,
    /// Each layer's files, oldest layer first.
    pub(super) layers: Vec<Vec<RowFile>>,
}

impl Piece {
    /// The share of this piece that lies in `slots`, if any does.
    pub fn within(&self, slots: &Range<u16>) -> Option<Piece> {
        let slots = self.slots.start.max(slots.start)..self.slots.end.min(slots.end);
        let layers = self.layers.iter().map(Vec::as_slice);
        (!slots.is_empty()).then(|| Piece::new(self.table, self.time, slots, self.replaces, layers))
    }

    pub(super) fn new<'a>(
        table: TableId,
        time: Option<LedgerTime>,
        slots: Range<u16>,
        replaces: bool,
        layers: impl Iterator<Item = &'a [RowFile]>,
    ) -> Piece {
        let layers = layers.map(|files| {
            files.iter().filter(|file| overlap(&file.slots, &slots)).cloned().collect()
        });
        let layers: Vec<Vec<_>> = layers.filter(|files: &Vec<_>| !files.is_empty()).collect();
        let bytes = layers.iter().flatten().map(|file| bytes_within(file, &slots)).sum();
        Piece { table, slots, replaces, bytes, time, layers }
    }
}

/// The layers to lay over each other for one table's slots, oldest first.
pub(super) struct Chain {
    pub table: TableId,
    time: Option<LedgerTime>,
    pub slots: Range<u16>,
    pub layers: Vec<Layer>,
}

/// The share of a layer that lies in one chain's slots.
#[derive(Clone)]
pub(super) struct Layer {
    pub name: LayerName,
    pub files: Vec<RowFile>,
    pub bytes: u64,
}

impl CheckpointStore {
    /// Plans how to take `slots` from the checkpoint `from`, or from nothing, to the checkpoint
    /// `to`.
    ///
    /// If this or reading a piece fails with [`CheckpointStoreError::Missing`], plan again for the
    /// newest.
    pub async fn plan(
        &self,
        slots: Range<u16>,
        from: Option<Epoch>,
        to: &Manifest,
    ) -> Result<Plan> {
        self.plan_by_table(slots, |_| from, to).await
    }

    /// As [`Self::plan`], for tables that each start from a checkpoint of their own.
    ///
    /// It takes no more requests than a plan from the oldest of those, and lists the parts only if
    /// some are not as the manifest suggests. That matters when every node starts at once.
    pub async fn plan_by_table(
        &self,
        slots: Range<u16>,
        from: impl Fn(TableId) -> Option<Epoch>,
        to: &Manifest,
    ) -> Result<Plan> {
        let expected =
            self.chains_among(slots.clone(), &from, to, self.expected_layers(&slots, to));
        let (chains, pin) = match expected.await {
            Err(error) if error.is_damage() => self.chains(slots, from, to).await?,
            found => found?,
        };
        Ok(Plan { pieces: chains.iter().flat_map(Chain::pieces).collect(), pin })
    }

    /// Plans one piece anew, after a merge has replaced some of its layers. Its table started `from`
    /// that checkpoint. The other pieces stay as good as they were.
    pub async fn plan_again(
        &self,
        piece: &Piece,
        from: Option<Epoch>,
        to: &Manifest,
    ) -> Result<Plan> {
        let from = |table| {
            if table == piece.table { from.filter(|_| !piece.replaces) } else { Some(to.epoch()) }
        };
        self.plan_by_table(piece.slots.clone(), from, to).await
    }

    /// This checkpoint store, whose plans go around the layer that `error` calls missing or corrupt.
    /// `None` if it names no layer, or one that they avoid already.
    pub fn avoiding(&self, error: &CheckpointStoreError) -> Option<CheckpointStore> {
        let (stem, _) = error.damaged()?.rsplit('/').next()?.split_once('.')?;
        let name = LayerName::parse(stem).filter(|name| !self.avoided.contains(name))?;
        let mut store = self.clone();
        store.avoided.push(name);
        Some(store)
    }

    pub(super) async fn chains(
        &self,
        slots: Range<u16>,
        from: impl Fn(TableId) -> Option<Epoch>,
        to: &Manifest,
    ) -> Result<(Vec<Chain>, Pin)> {
        let listed = async { Ok(self.objects.catalog(&(0..SLOTS)).await?.layers) };
        self.chains_among(slots, from, to, listed).await
    }

    /// The merged layers, and those of the [expected parts](Manifest::expected_parts) of `slots`
    /// that a plan could use.
    async fn expected_layers(&self, slots: &Range<u16>, to: &Manifest) -> Result<Vec<LayerName>> {
        let catalog = self.objects.catalog_with(Vec::new(), &(0..SLOTS));
        let (catalog, kept) = self.in_turn_unless_in_haste(catalog, self.checkpoints()).await?;
        let (mut all, oldest_kept) = (catalog.layers, kept.first().copied().unwrap_or(to.epoch()));
        let is_unmerged = |name: &LayerName| {
            let mut tables = (0..=u8::MAX).take(to.tables.len()).map(TableId);
            tables.any(|table| !name.is_superseded(table, &all, oldest_kept.min(to.epoch())))
        };
        let shards = to.layout.all_shards().filter(|&it| overlap(&to.layout.slots_of(it), slots));
        let parts =
            Vec::from_iter(shards.flat_map(|it| to.expected_parts(it).take_while(is_unmerged)));
        all.extend(parts);
        Ok(all)
    }

    async fn chains_among(
        &self,
        slots: Range<u16>,
        from: impl Fn(TableId) -> Option<Epoch>,
        to: &Manifest,
        layers: impl Future<Output = Result<Vec<LayerName>>>,
    ) -> Result<(Vec<Chain>, Pin)> {
        let epoch = to.epoch();
        let lacks = |table, from| to.indexed.iter().any(|&(it, built)| it == table && from < built);
        let from = |table| {
            from(table)
                .filter(|&from| !lacks(table, from) || planted!("deltas-lead-to-an-added-index"))
        };
        let tables = (0..=u8::MAX).take(to.tables.len()).map(TableId);
        assert!(tables.clone().all(|it| from(it) <= Some(epoch)), "a plan cannot go back in time");
        // A reader that catches up may use deltas that longer layers hold too, while they are kept.
        let horizon_at =
            |kept: Epoch, table| from(table).map_or(epoch, |from| kept.clamp(from, epoch));
        let pin = async {
            let oldest_kept = match tables.clone().any(|table| from(table).is_some()) {
                true => self.checkpoints().await?.first().copied().unwrap_or(epoch),
                false => epoch,
            };
            let horizons = tables.clone().map(|table| horizon_at(oldest_kept, table));
            Ok((oldest_kept, Pin::new(&self.objects, horizons.fold(epoch, Epoch::min)).await))
        };
        let ((oldest_kept, pin), layers) = self.in_turn_unless_in_haste(pin, layers).await?;
        let horizon = |table| horizon_at(oldest_kept, table);
        let mut all = around(&slots, layers);
        all.retain(|name| !self.avoided.contains(name));
        // An index that was built again owes nothing to its earlier layers.
        let precedes_index = |name: &LayerName, table| {
            let begins = name.from.unwrap_or(name.to);
            to.indexed
                .iter()
                .any(|&(index, built)| index == table && begins < built && name.to <= built)
        };
        let is_useful = |name: &LayerName, table| {
            let is_in_range = name.holds(table) && from(table) < Some(name.to) && name.to <= epoch;
            is_in_range
                && (!precedes_index(name, table) || planted!("deltas-lead-to-an-added-index"))
                && overlap(&name.slots, &slots)
                && !name.is_superseded(table, &all, horizon(table))
        };
        let useful = all.iter().filter(|name| tables.clone().any(|table| is_useful(name, table)));
        let files = self.files_of_all(useful.cloned().collect()).await?;
        let mut chains = Vec::new();
        for table in tables {
            let names: Vec<_> = all.iter().filter(|name| is_useful(name, table)).collect();
            let time = to.expiring.contains(&table).then(|| to.checkpoint.time());
            for slots in cut(&slots, &names) {
                let names = names.iter().filter(|name| overlap(&name.slots, &slots));
                let names = Vec::from_iter(names.copied().cloned());
                // A wide layer that other slots still need may be the damaged one that these have replaced.
                let is_current = |&name: &&LayerName| {
                    let share = LayerName { slots: slots.clone(), ..name.clone() };
                    name.slots == slots
                        || !share.is_superseded(table, &names, horizon(table))
                        || planted!("a-wide-layer-outranks-its-replacement")
                };
                let layers = names.iter().filter(is_current);
                let layers = layers.map(|name| Layer::new(name, &files[name], table, &slots));
                let layers = cheapest(layers.collect(), from(table), epoch).ok_or_else(|| {
                    let (table, url) = (&to.tables[usize::from(table.0)], self.url());
                    let what =
                        format!("a layer of `{table}`, slots {slots:?}, epoch {epoch}, in {url}");
                    CheckpointStoreError::Missing { what }
                })?;
                chains.push(Chain { table, time, slots, layers });
            }
        }
        Ok((chains, pin))
    }

    async fn files_of_all(
        &self,
        names: Vec<LayerName>,
    ) -> Result<HashMap<LayerName, Vec<(u8, RowFile)>>> {
        let reads = stream::iter(names).map(|name| async move {
            self.objects.files_of(&name).await.map(|files| (name, files))
        });
        reads.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }
}

/// The layers that overlap `slots`, and all that may help to stand in for one of those.
fn around(slots: &Range<u16>, mut all: Vec<LayerName>) -> Vec<LayerName> {
    let touching = all.iter().map(|name| &name.slots).filter(|other| overlap(other, slots));
    let around = touching.fold(slots.clone(), |around, other| {
        around.start.min(other.start)..around.end.max(other.end)
    });
    all.retain(|name| overlap(&name.slots, &around));
    all
}

/// Cuts `slots` so that each layer covers each range wholly or not at all.
pub(super) fn cut(slots: &Range<u16>, layers: &[&LayerName]) -> Vec<Range<u16>> {
    let edges = layers.iter().flat_map(|name| [name.slots.start, name.slots.end]);
    let edges = edges.filter(|edge| slots.contains(edge)).chain([slots.start, slots.end]);
    let edges: BTreeSet<u16> = edges.collect();
    edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| start..end).collect()
}

/// The chain from one epoch to another that takes the fewest bytes to read.
pub(super) fn cheapest(
    mut layers: Vec<Layer>,
    from: Option<Epoch>,
    to: Epoch,
) -> Option<Vec<Layer>> {
    layers.sort_by_key(|layer| layer.name.to);
    // For each epoch, the least cost of reaching it, and the last step: a layer, and where it began.
    let mut reached = BTreeMap::from([(from, (0, None))]);
    for (index, Layer { name, bytes, .. }) in layers.iter().enumerate() {
        // A base holds every row, so no older layer is needed beneath it.
        let starts =
            if name.from.is_none() { from..Some(name.to) } else { name.from..Some(name.to) };
        let starts = reached.range(starts).map(|(&start, &(cost, _))| (cost, start));
        let Some((cost, start)) = starts.min() else { continue };
        let way = (cost + bytes + LAYER_COST_BYTES, Some((index, start)));
        if reached.get(&Some(name.to)).is_none_or(|known| way < *known) {
            reached.insert(Some(name.to), way);
        }
    }
    let steps = successors(reached.get(&Some(to))?.1, |(_, start)| reached[start].1);
    let mut chain = Vec::from_iter(steps.map(|(index, _)| layers[index].clone()));
    chain.reverse();
    Some(chain)
}

impl Layer {
    pub fn new(
        name: &LayerName,
        files: &[(u8, RowFile)],
        table: TableId,
        slots: &Range<u16>,
    ) -> Self {
        let files = files.iter().filter(|(of, file)| *of == table.0 && overlap(&file.slots, slots));
        let files: Vec<_> = files.map(|(_, file)| file.clone()).collect();
        let bytes = files.iter().map(|file| bytes_within(file, slots)).sum();
        Self { name: name.clone(), files, bytes }
    }
}

/// Estimates a file's bytes in some slots, as rows spread evenly over slots.
pub(super) fn bytes_within(file: &RowFile, slots: &Range<u16>) -> u64 {
    let shared = file.slots.start.max(slots.start)..file.slots.end.min(slots.end);
    file.bytes.saturating_mul(shared.len() as u64).div_ceil(file.slots.len().max(1) as u64)
}

impl Chain {
    pub fn pieces(&self) -> Vec<Piece> {
        let bytes: u64 = self.layers.iter().map(|layer| layer.bytes).sum();
        let slot_count = self.slots.len() as u64;
        let piece_bytes = match self.replaces() {
            true => PIECE_BYTES * (1 + self.layers.len() / LAYERS_PER_PIECE) as u64,
            false => CHANGES_PIECE_BYTES,
        };
        let piece_bytes = piece_bytes.max(LEAST_BYTES_PER_LAYER * self.layers.len() as u64);
        let count = bytes.div_ceil(piece_bytes).clamp(self.replaces().into(), slot_count);
        let edge = |piece: u64| self.slots.start + (piece * slot_count / count) as u16;
        (0..count).map(|piece| self.piece(edge(piece)..edge(piece + 1))).collect()
    }

    pub fn piece(&self, slots: Range<u16>) -> Piece {
        let layers = self.layers.iter().map(|layer| layer.files.as_slice());
        Piece::new(self.table, self.time, slots, self.replaces(), layers)
    }

    /// A chain of some of its layers. They may end before its checkpoint, so no row of theirs counts
    /// as expired.
    pub fn of_only(&self, layers: &[Layer]) -> Chain {
        Chain { table: self.table, time: None, slots: self.slots.clone(), layers: layers.to_vec() }
    }

    /// A new name for one layer that stands for all of these.
    pub fn merged_name(&self) -> LayerName {
        LayerName {
            from: self.layers[0].name.from,
            to: self.layers[self.layers.len() - 1].name.to,
            slots: self.slots.clone(),
            table: Some(self.table.0),
            attempt: rand::random(),
        }
    }

    pub fn replaces(&self) -> bool {
        self.layers.first().is_some_and(|layer| layer.name.from.is_none())
    }
}
