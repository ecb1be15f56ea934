//! Compaction: merging layers, so that a restore reads few of them and large tables are seldom
//! rewritten.
//!
//! Compaction is size-tiered, and each table has its own schedule. Every few checkpoints a table's
//! deltas are merged into one layer, and an older layer is included only once the newer ones are
//! several times its size. So a small table gets a new base every time, while a huge table that is
//! partly overwritten gets one when its layers have about tripled. Each of its rows is rewritten a
//! logarithmic number of times. Merging a table that is only inserted into frees no space, so that
//! waits much longer.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ledgerline_api::erased::TableId;
use ledgerline_protocol::{Epoch, NodeId};
use ledgerline_support::background;
use parking_lot::Mutex;

use super::layer::{Catalog, LayerName, LayerWriter, overlap};
use super::objects::block_on;
use super::plan::{Chain, Layer, Piece, Plan};
use super::row_file::{RowFile, Summing};
use super::{CheckpointStore, CheckpointStoreError, MANIFESTS, Manifest, Result, Rows, document};

/// How many deltas make a merge due for replica 0.
const DELTAS_PER_MERGE: usize = 8;
/// Each further replica waits for this many more deltas, so it merges only if those before it fail
/// to.
const DELTAS_PER_REPLICA: usize = 4;
/// Deltas of this size or more count as large. Merging saves a reader requests, which matters
/// little when each request carries this much.
const LARGE_DELTA_BYTES: u64 = 2 << 20;
/// Large deltas are merged only when there are this many times the usual number of them. That
/// spares their rows a level of merging. A further replica waits twice as long again, as such a
/// merge is spread over many checkpoints.
const LARGE_DELTAS_FACTOR: usize = 16;
/// A merge holds a block or two of each layer. Any number of deltas can pile up while merges are slow
/// or fail, above all if checkpoints are frequent, so they are merged this many at a time.
const MOST_LAYERS: usize = 300;
/// A base is rewritten sooner, because its overwritten rows are most of the wasted space.
const USUAL: Growth = Growth { layer: 5.0, base: 1.75, huge: 1.0 };
/// For layers whose merging would drop few rows, and so only save a reader requests.
const PATIENT: Growth = Growth { layer: 10.0, base: 10.0, huge: 3.0 };
/// A reader's requests for a layer of this size are full, so merging saves it next to nothing.
const HUGE_BYTES: u64 = 128 << 20;
/// That is fewer than one row in this many.
const ROWS_PER_DROPPED: u64 = 8;
/// It is judged by one slot in this many, and by no more rows than these.
const SLOTS_PER_SAMPLED: u16 = 256;
const MOST_SAMPLED_ROWS: u64 = 200_000;
/// A layer up to this size is always merged.
const SMALL_BYTES: u64 = 1 << 20;
/// Another replica's merge is taken to be running if it wrote a file this recently.
const RUNNING_WITHIN: Duration = Duration::from_secs(30);
/// So a slow merge ends a file this often.
const LONGEST_FILE: Duration = Duration::from_secs(10);

/// A layer is merged once the newer ones are so many times its size.
#[derive(Clone, Copy)]
struct Growth {
    layer: f64,
    base: f64,
    /// A further factor for a layer of [`HUGE_BYTES`] or more.
    huge: f64,
}

/// What a call to [`CheckpointStore::merge_layers`] wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Merged {
    /// New layers, bases included.
    pub layers: usize,
    /// New bases.
    pub bases: usize,
    /// Their size in the checkpoint store.
    pub bytes: u64,
}

impl CheckpointStore {
    /// Has the next [`merge_layers`](Self::merge_layers) write a base of every table, due or not.
    pub fn ask_for_bases(&self) {
        self.bases_asked.fetch_add(1, Relaxed);
    }

    /// Whether that has been asked for, and is not yet done.
    pub fn wants_bases(&self) -> bool {
        self.bases_asked.load(Relaxed) > 0
    }

    /// Writes the bases and other layers that are due for a node's shard, up to the checkpoint
    /// `newest`. Any replica may call it after any checkpoint; most calls find nothing due.
    ///
    /// It blocks, and works on [some threads](Self::with_threads). Each layer gets a clone of `pace`, which
    /// can sleep to spread the work, or give it up. That is called with the size of each block that
    /// was read, and about how much its thread must read in all.
    pub fn merge_layers(
        &self,
        node: NodeId,
        newest: &Manifest,
        pace: impl FnMut(u64, u64) -> ControlFlow<()> + Clone + Sync,
    ) -> Result<Merged> {
        if !newest.layout.contains(node) {
            return Ok(Merged::default());
        }
        let slots = newest.layout.slots_of(node.shard);
        let due = DELTAS_PER_MERGE + DELTAS_PER_REPLICA * usize::from(node.replica);
        let catalog = block_on(self.objects.catalog(&slots))?;
        let asked = self.bases_asked.load(Relaxed);
        let wants_bases = asked > 0;
        if !wants_bases && !block_on(self.is_merge_due(&catalog, newest, due))? {
            return Ok(Merged::default());
        }
        let running = block_on(self.running_merges(&catalog, newest, node))?;
        let (chains, pin) = block_on(self.chains(slots, |_| None, newest))?;
        let merges = chains.into_iter().map(|chain| match wants_bases {
            true => Ok((chain.layers.len() > 1).then_some(chain)),
            false => self.choose(chain, &running, due),
        });
        let mut merges: Vec<_> = merges.filter_map(Result::transpose).collect::<Result<_>>()?;
        let is_partial = merges.iter().any(|chain| chain.layers.len() > MOST_LAYERS);
        for chain in merges.iter_mut().filter(|chain| chain.layers.len() > MOST_LAYERS) {
            let first = chain.layers.iter().position(is_delta).unwrap_or(0);
            let first = first.min(chain.layers.len() - MOST_LAYERS);
            *chain = chain.of_only(&chain.layers[first..first + MOST_LAYERS]);
        }
        // A pin would keep the order log for as long as the merge takes. Without one, a layer goes
        // only once somebody else has merged it.
        block_on(pin.release());
        let bytes = |chain: &Chain| chain.layers.iter().map(|layer| layer.bytes).sum::<u64>();
        merges.sort_by_key(bytes);
        let share_bytes = merges.iter().map(bytes).sum::<u64>() / self.threads as u64;
        let merged = Mutex::new(Merged::default());
        let outcome = background::share(self.threads.min(merges.len()), merges, |chain| {
            // Bases that are asked for meanwhile wait for this merge, so it then hurries too.
            let own_bytes = share_bytes.max(bytes(&chain));
            let all_bytes = || if self.wants_bases() { u64::MAX } else { own_bytes };
            let (table, mut pace) = (&newest.tables[usize::from(chain.table.0)], pace.clone());
            match self.merge(&chain, table, |bytes| pace(bytes, all_bytes()), &merged) {
                Ok(ControlFlow::Continue(())) => Ok(()),
                Ok(ControlFlow::Break(())) => Err(None),
                Err(error) => Err(Some(error)),
            }
        });
        match outcome {
            Err(Some(error)) => return Err(error),
            // A request for new bases stays pending until a whole merge that began after it has
            // succeeded.
            Ok(()) if is_partial => {}
            Ok(()) => _ = self.bases_asked.compare_exchange(asked, 0, Relaxed, Relaxed),
            Err(None) => {}
        }
        Ok(merged.into_inner())
    }

    /// Merges the deltas that have piled up, if reading `plan` would take more than `memory_bytes`
    /// and more than a merge does. Says whether it did, so that a new plan is better. The other
    /// arguments are those of the [plan](Self::plan_by_table). It blocks.
    pub fn merge_piles(
        &self,
        (plan, memory_bytes): (&Plan, u64),
        slots: Range<u16>,
        from: impl Fn(TableId) -> Option<Epoch>,
        to: &Manifest,
    ) -> Result<bool> {
        let is_pile =
            |it: &Piece| it.layers.len() > MOST_LAYERS && it.reader_bytes() > memory_bytes;
        if !plan.pieces.iter().any(is_pile) {
            return Ok(false);
        }
        let (chains, _pin) = block_on(self.chains(slots, from, to))?;
        for chain in chains.iter().filter(|chain| chain.layers.len() > MOST_LAYERS) {
            let table = &to.tables[usize::from(chain.table.0)];
            tracing::info!(table, layers = chain.layers.len(), "merging deltas that have piled up");
            // Merged layers may be huge, and are few.
            for run in chain.layers.split(|layer| !is_delta(layer)) {
                for deltas in run.chunks(MOST_LAYERS).filter(|deltas| deltas.len() > 1) {
                    let unhurried = |_| ControlFlow::Continue(());
                    let _ =
                        self.merge(&chain.of_only(deltas), table, unhurried, &Mutex::default())?;
                }
            }
        }
        Ok(true)
    }

    /// Whether a merge may be due, judging by names and by the newest delta's size.
    async fn is_merge_due(&self, catalog: &Catalog, newest: &Manifest, due: usize) -> Result<bool> {
        let deltas = catalog.layers.iter().filter(|name| name.table.is_none());
        let unmerged = (0..=u8::MAX).take(newest.tables.len()).map(TableId).map(|table| {
            let is_merged =
                |it: &&LayerName| it.is_superseded(table, &catalog.layers, newest.epoch());
            deltas.clone().filter(|it| !is_merged(it)).count()
        });
        let unmerged = unmerged.max().unwrap_or(0);
        let last = deltas.max_by_key(|name| name.to).filter(|_| unmerged >= due);
        let Some(last) = last else { return Ok(false) };
        let files = self.objects.files_of(last).await?;
        let bytes: u64 = files.iter().map(|(_, file)| file.bytes).sum();
        Ok(bytes < LARGE_DELTA_BYTES
            || unmerged >= (2 * due - DELTAS_PER_MERGE) * LARGE_DELTAS_FACTOR)
    }

    /// Layers that have fresh files and no index yet.
    async fn running_merges(
        &self,
        catalog: &Catalog,
        newest: &Manifest,
        node: NodeId,
    ) -> Result<Vec<LayerName>> {
        let now =
            self.objects.once().list(MANIFESTS).await?.iter().map(|object| object.written).max();
        let mut running = Vec::new();
        for folder in self.data_folders(&newest.layout.slots_of(node.shard)).await? {
            let files = self.objects.once().list(&folder).await?;
            let fresh = files.iter().filter(|file| Some(file.written + RUNNING_WITHIN) >= now);
            running.extend(fresh.filter_map(|file| LayerName::parse(file.stem())).filter(|name| {
                let is_known = catalog.layers.contains(name) || catalog.abandoned.contains(name);
                name.table.is_some() && !is_known
            }));
        }
        Ok(running)
    }

    /// The end of a chain that should become one layer, if any.
    fn choose(&self, mut chain: Chain, running: &[LayerName], due: usize) -> Result<Option<Chain>> {
        let rivals =
            running.iter().filter(|it| it.holds(chain.table) && overlap(&it.slots, &chain.slots));
        let taken_to = rivals.map(|name| name.to).max();
        chain.layers.retain(|layer| Some(layer.name.to) > taken_to);
        if chain.layers.iter().filter(|layer| is_delta(layer)).count() < due {
            return Ok(None);
        }
        chain.layers.drain(..first_outgrown(&chain.layers, USUAL));
        let patient = first_outgrown(&chain.layers, PATIENT);
        if patient > 0 && self.drops_few_rows(&chain)? {
            chain.layers.drain(..patient);
        }
        Ok(Some(chain))
    }

    /// Tries merging a few slots, drawn anew each time. Slots without rows prove nothing.
    fn drops_few_rows(&self, chain: &Chain) -> Result<bool> {
        let count = (chain.slots.len() as u16).div_ceil(SLOTS_PER_SAMPLED);
        let first = rand::random_range(chain.slots.start..=chain.slots.end - count);
        let mut rows = self.read(&chain.piece(first..first + count));
        while rows.passed < MOST_SAMPLED_ROWS && rows.next_row()?.is_some() {}
        Ok((rows.passed - rows.kept) * ROWS_PER_DROPPED < rows.passed)
    }

    fn merge(
        &self,
        chain: &Chain,
        table: &str,
        pace: impl FnMut(u64) -> ControlFlow<()>,
        merged: &Mutex<Merged>,
    ) -> Result<ControlFlow<()>> {
        self.merge_as(chain.merged_name(), chain, table, pace, merged)
    }

    pub(super) fn merge_as(
        &self,
        name: LayerName,
        chain: &Chain,
        table: &str,
        mut pace: impl FnMut(u64) -> ControlFlow<()>,
        merged: &Mutex<Merged>,
    ) -> Result<ControlFlow<()>> {
        let (started, mut paced_bytes) = (Instant::now(), 0);
        let mut file_ended_at = started;
        let after_block = |rows: &mut Rows, writer: &mut LayerWriter| {
            let flow = pace(rows.read_bytes - std::mem::replace(&mut paced_bytes, rows.read_bytes));
            if flow.is_continue() && file_ended_at.elapsed() > LONGEST_FILE {
                writer.end_file()?;
                file_ended_at = Instant::now();
            }
            Ok(flow)
        };
        let writer = LayerWriter::new(&self.objects, name.clone());
        let written = self.rewrite(&chain.piece(chain.slots.clone()), writer, after_block)?;
        let Some(files) = written else { return Ok(ControlFlow::Break(())) };
        let index = block_on(self.objects.create(&name.index_path(), document::encode(&files)))?;
        // An empty index was written by a garbage collector, which presumed this writer dead and
        // deleted its files.
        if !index.is_empty() {
            let bytes = files.iter().map(|file| file.bytes).sum::<u64>();
            let merged = &mut *merged.lock();
            merged.layers += 1;
            merged.bytes += bytes;
            if name.from.is_none() {
                merged.bases += 1;
                if bytes > SMALL_BYTES {
                    let (epoch, took) = (name.to.0, started.elapsed());
                    tracing::info!(table, epoch, bytes, ?took, "wrote a new base");
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Writes a piece's rows as one layer's files, unless `after_block` gives that up. No other replica
    /// sees them, so it fails unless the finished blocks hold the rows that the reader has summed.
    pub(super) fn rewrite(
        &self,
        piece: &Piece,
        writer: LayerWriter,
        mut after_block: impl FnMut(&mut Rows, &mut LayerWriter) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Vec<RowFile>>> {
        let mut writer = writer.summing(Summing::StoredBlocks);
        let mut rows = self.read_checked(piece);
        let mut seen_bytes = 0;
        while let Some((key, value)) = rows.next_row()? {
            writer.push(key, value)?;
            if std::mem::replace(&mut seen_bytes, rows.read_bytes) < rows.read_bytes
                && after_block(&mut rows, &mut writer)?.is_break()
            {
                return Ok(None);
            }
        }
        writer.end_file()?;
        if Some(writer.row_sum()) != rows.sum {
            return Err(CheckpointStoreError::FaultyMemory);
        }
        writer.finish().map(Some)
    }
}

fn is_delta(layer: &Layer) -> bool {
    layer.name.table.is_none()
}

/// The oldest layer that is a delta, is small, or has been outgrown by the newer ones.
fn first_outgrown(layers: &[Layer], growth: Growth) -> usize {
    let (mut first, mut newer_bytes) = (0, 0);
    for (index, layer) in layers.iter().enumerate().rev() {
        let usual = if layer.name.from.is_none() { growth.base } else { growth.layer };
        let factor = if layer.bytes >= HUGE_BYTES { usual * growth.huge } else { usual };
        let is_outgrown = newer_bytes as f64 >= factor * layer.bytes as f64;
        if is_delta(layer) || layer.bytes <= SMALL_BYTES || is_outgrown {
            first = index;
        }
        newer_bytes += layer.bytes;
    }
    first
}
