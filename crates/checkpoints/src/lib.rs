//! The checkpoint store: everything that a ledger keeps in the object store, a folder or an S3
//! bucket.
//!
//! ```text
//! ledger.json    the identity; once it exists, there is a ledger
//! leased.json, upgraded.json only after a lease or an upgrade: what a rewritten identity must keep
//! creating.json  only until then: the claim on a location that was empty
//! locations/     only if there are several: in each, its place among them
//! HALTED         only if replicas disagreed, or the order log lost batches; no node runs while it exists
//! disputed/      only after replicas disagreed: which checkpoints must be computed again
//! damaged/       only while some rows are lost or corrupt; nothing is collected meanwhile
//! losses.json    only after such a loss: what nodes had read, and how many losses were accepted
//! final.json     only once the ledger has ended, and its results are published
//! order-log.json the current log servers, once the lanes exist on them
//! planned-log-servers.json those that the lanes are to be created on
//! manifests/     one per complete checkpoint
//! parts/         one per shard and checkpoint: its digests, lanes, delta, results and keys
//! layers/        the indexes of bases and other merged layers
//! data/SLOTS/    row files, results files, key files, and the catalogs and producers of topics
//! copies/        a second copy of everything but bulk data, hints, and what operators delete by hand
//! topics/        the records of native topics, in segments
//! pins/          checkpoints that are being read
//! staged/        the pieces of starting tables that are loaded so far
//! genesis/       epoch 0, as the ledger's creator described it
//! configurations/ each proposed reconfiguration, its verdict and its indexing, and each change of the log servers
//!                or the settings
//! ages.json      for how long the ledger has run since some earlier checkpoints
//! creator.json   a random mark, with which the ledger claims its results topics
//! created/       the topics that the ledger has asked Kafka to create
//! ordered/       how far the sources had been ordered at some earlier times
//! landmarks/     one per source partition: some batches that were read, which a restored Kafka lacks
//! coordinators/ which brokers were seen to run a Kafka that can skip a transaction's marker
//! marks/         one per lane: how many results each partition holds, and before which offset
//! released/      after a reconfiguration: the results that each sequencer no longer needs
//! tails/         each partition's last results, once their parts are gone
//! poison/        verdicts on events that hang or crash the application
//! answers/       how often an operator has let a replay change results, and the histories
//! placements/    which build is known to find the rows of tables that the application places
//! forms/         each version's defaults, and how columns are stored if the identity is too old to say
//! samples/       one per node: some events of each stream, on which a new version is tried
//! builds/        which executable each node runs
//! depositions/   one per node: whether it reads the order log, and in which timelines
//! ended-timelines/ one per timeline that a lane of the order log has left
//! foundings/     with which log server each lane went on, if it lost one of only two voters
//! joining/       in a ledger of many shards, the node that is making a checkpoint's manifest
//! tokens/        one per node, by which its peers know that it uses this copy of the store
//! moves/         one per change of the store's address, which the order log names and older copies lack
//! elsewhere/     the nodes that were found to use another copy
//! backups/       how far each backup reaches, and the trimmed order log that one still lacks
//! sinks/         one per sink: how far its copy is
//! doctor/        only while `doctor` runs: its scratch object
//! ```
//!
//! No node is in charge. Objects never change, a small document written last makes files count,
//! and any node may do any job, even late or twice. A checkpoint's path is
//! [`CheckpointStore::upload_part`], then in time [`CheckpointStore::merge_layers`] and
//! [`CheckpointStore::collect_garbage`]. The way back is [`CheckpointStore::newest_manifest`],
//! [`CheckpointStore::plan`] and [`CheckpointStore::read`].

#[macro_use]
extern crate ledgerline_planted;

mod ages;
mod amendments;
mod answers;
mod builds;
mod cases;
mod columns;
mod configurations;
mod contents;
mod coordinators;
mod copies;
mod credentials;
mod damage;
mod defaults;
mod delta;
mod depositions;
mod disputes;
mod document;
mod error;
mod evidence;
mod files;
mod folder;
mod format;
mod forms;
mod garbage;
mod genesis;
mod grid;
mod handovers;
mod haste;
mod indexes;
mod joining;
mod keys;
mod layer;
mod lineage;
mod location;
mod losses;
mod manifest;
mod marks;
mod mending;
mod merge;
mod objects;
mod order_log;
mod outbox;
mod overdue;
mod part;
mod patience;
mod patrol;
mod pin;
#[cfg(test)]
mod pins;
mod placements;
mod plan;
mod planes;
mod publication;
mod recall;
mod refusals;
mod released;
mod results;
mod row_file;
mod row_sum;
mod rows;
mod samples;
mod scratch;
mod settings;
mod sharing;
mod sightings;
mod sinks;
mod sorter;
mod sources;
mod spares;
mod staging;
mod tile;
mod timelines;
pub mod topics;
mod unknown_schemas;
mod uploads;
mod vacancy;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{Epoch, Partition};
use ledgerline_support::lenders::Lenders;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::ages::Ages;
pub use self::builds::{BuildStart, KnownBuilds};
pub use self::cases::{Case, Finding};
pub use self::configurations::{Checked, Proposal, Verdict};
pub use self::contents::{Contents, DataFile, Documents, Hold, Index, KnownIndexes};
pub use self::coordinators::SeenCoordinators;
use self::damage::Damage;
pub use self::damage::{Salvage, Salvaged};
pub use self::defaults::{CutRow, Defaults};
pub use self::delta::Delta;
pub use self::depositions::{Deposition, KnownDepositions};
pub use self::error::{CheckpointStoreError, Result};
pub use self::evidence::Evidence;
pub use self::files::Files;
pub use self::garbage::{Collected, Retention};
pub use self::genesis::StartingTables;
pub use self::haste::Haste;
pub use self::indexes::{IndexBase, Indexer, Indexing, TimerTrial};
use self::layer::LayerName;
pub use self::layer::LayerWriter;
pub use self::lineage::{Lineage, Stamp};
use self::losses::ORDER_LOG_IN_DOUBT;
pub use self::losses::{LogLosses, Lost};
pub use self::manifest::Manifest;
use self::marks::LaneMarks;
pub use self::merge::Merged;
use self::objects::Objects;
pub use self::objects::{Listed, block_on};
pub use self::overdue::{note_failure, overdue_step};
pub use self::part::SortedPart;
pub use self::patrol::Patrol;
pub use self::placements::PlacementsChecked;
pub use self::plan::{Piece, Plan};
pub use self::publication::{Publication, count_given_up};
pub use self::recall::KnownResults;
use self::released::Released;
pub use self::row_file::Row;
pub use self::row_file::{put_row, row_bytes, rows_in};
pub use self::rows::Rows;
pub use self::samples::{Conduct, Sample, SampleBytes};
pub use self::scratch::Scratch;
pub use self::sightings::{Poller, Survey, patience_of};
pub use self::sinks::SinkReport;
pub use self::sorter::SlotSorter;
pub use self::sources::Creation;
use self::spares::Spares;
pub use self::staging::StagedTable;
pub use self::unknown_schemas::UnknownSchemas;

const OUTAGE_RETRY: Duration = Duration::from_secs(1);

const IDENTITY: &str = "ledger.json";
const HALTED: &str = "HALTED";
/// In that file, it comes before the id of the only ledger that is meant.
const ADDRESSEE: &str = "\nThis concerns ledger ";
const ORDER_LOG: &str = "order-log.json";
const MANIFESTS: &str = "manifests";
const PARTS: &str = "parts";
const LAYERS: &str = "layers";
const DATA: &str = "data";
const TOPICS: &str = "topics";
const PINS: &str = "pins";
const STAGED: &str = "staged";
const CONFIGURATIONS: &str = "configurations";
const RELEASED: &str = "released";
const TAILS: &str = "tails";
const POISON: &str = "poison";
const BUILDS: &str = "builds";
const MARKS: &str = "marks";
const GENESIS: &str = "genesis";

/// A ledger's place in an object store. Cloning is cheap, and it works under any async runtime.
#[derive(Clone)]
pub struct CheckpointStore {
    objects: Objects,
    /// How many of each partition's results may be collected.
    released: Arc<Mutex<BTreeMap<Partition, Released>>>,
    /// For each part that is kept only for its results: the result count that must be released
    /// before the part can be deleted.
    awaited: Arc<Mutex<HashMap<LayerName, (Partition, u64)>>>,
    /// How far each lane's results are published, by the path of its document.
    marks: Arc<Mutex<BTreeMap<String, LaneMarks>>>,
    /// How many requests wait for the next merge to give every table a new base.
    bases_asked: Arc<AtomicUsize>,
    /// The shard whose part was last found missing. It is likely to be late again.
    late_shard: Arc<AtomicUsize>,
    /// The checkpoint whose joining this process has last tried to claim, and when it first did.
    first_claim: Arc<Mutex<Option<(Epoch, Instant)>>>,
    sighting: watch::Sender<Option<u64>>,
    upload_failure: Arc<Mutex<Option<String>>>,
    damage: Arc<Mutex<Damage>>,
    spares: Arc<Mutex<Spares>>,
    topic_notes: Arc<Mutex<topics::TopicNotes>>,
    lenders: Arc<Lenders>,
    ages: Arc<Mutex<Ages>>,
    indexer: Option<Arc<Indexer>>,
    timer_trial: Option<Arc<TimerTrial>>,
    /// The layers that plans [leave out](Self::avoiding).
    avoided: Vec<LayerName>,
    /// For uploading parts, and for merging.
    threads: usize,
}

impl CheckpointStore {
    /// Opens the checkpoint store, without making a request. A missing folder is created.
    pub fn open(config: &CheckpointsConfig) -> Result<Self> {
        Objects::open(config).map(Self::of)
    }

    /// The same objects, with none of what one node remembers of them.
    pub fn for_another_node(&self) -> Self {
        let mut objects = self.objects.clone();
        objects.outbox = Default::default();
        objects.recent = Default::default();
        Self::of(objects)
    }

    fn of(objects: Objects) -> Self {
        let (released, awaited, marks, bases_asked, late_shard, damage, spares) =
            Default::default();
        Self {
            objects,
            released,
            awaited,
            marks,
            bases_asked,
            late_shard,
            first_claim: Arc::default(),
            sighting: watch::Sender::default(),
            upload_failure: Arc::default(),
            damage,
            spares,
            topic_notes: Arc::default(),
            lenders: Arc::default(),
            ages: Arc::default(),
            indexer: None,
            timer_trial: None,
            avoided: Vec::new(),
            threads: 1,
        }
    }

    /// This checkpoint store, with so many threads for each upload of a part and for each merge.
    pub fn with_threads(&self, threads: usize) -> Self {
        Self { threads, ..self.clone() }
    }

    /// Where it is, for messages.
    pub fn url(&self) -> &str {
        self.objects.url()
    }

    /// Keeps all nodes from starting until an operator has looked. The first reason given stays.
    pub async fn halt(&self, reason: &str) -> Result<()> {
        let (objects, text) = (self.objects.once(), Bytes::from(format!("{reason}\n")));
        let stored = objects.create(HALTED, text.clone()).await?;
        match stored != text && self.is_meant_for_another(&stored).await? {
            true => objects.put(HALTED, text).await,
            false => Ok(()),
        }
    }

    /// As [`Self::halt`], for a process that may outlive this `ledger`. If another ledger has the store
    /// by the time that the write lands, that one runs on.
    pub async fn halt_only(&self, ledger: u64, reason: &str) -> Result<()> {
        self.halt(&format!("{reason}{ADDRESSEE}{ledger:016x}")).await
    }

    /// Why the ledger is halted, if it is.
    async fn halt_reason(&self) -> Result<Option<Bytes>> {
        match self.objects.once().get(HALTED).await? {
            Some(reason) if self.is_meant_for_another(&reason).await? => Ok(None),
            reason => Ok(reason),
        }
    }

    async fn is_meant_for_another(&self, reason: &[u8]) -> Result<bool> {
        let reason = String::from_utf8_lossy(reason);
        let named = reason.trim_end().rsplit_once(ADDRESSEE);
        let Some(ledger) = named.and_then(|(_, id)| u64::from_str_radix(id, 16).ok()) else {
            return Ok(false);
        };
        Ok(self.identity().await?.is_some_and(|own| own.ledger != ledger))
    }

    /// Fails with [`CheckpointStoreError::Refused`] if the ledger is halted.
    pub async fn check_not_halted(&self) -> Result<()> {
        let checks =
            self.in_turn_unless_in_haste(self.check_no_halt_marker(), self.check_not_disputed());
        checks.await.map(drop)
    }

    /// The cheaper half of [`Self::check_not_halted`]. It misses a halt that has been lifted since,
    /// and has left checkpoints in doubt.
    pub async fn check_no_halt_marker(&self) -> Result<()> {
        let Some(reason) = self.halt_reason().await? else { return Ok(()) };
        let (reason, object) = (String::from_utf8_lossy(&reason), self.objects.locate(HALTED));
        Err(CheckpointStoreError::Refused(match reason.trim_end() {
            reason if reason.starts_with(ORDER_LOG_IN_DOUBT) => format!(
                "the ledger is halted: {reason}. Follow \"When old disks come back\", under \"Losing \
                 a majority\" in docs/how-to/recover-order-log.md"
            ),
            reason => format!(
                "the ledger is halted: {reason}\nOnce the cause is fixed and every node is stopped, \
                 delete {object} and start the nodes"
            ),
        }))
    }
}

/// Repeats a request until the checkpoint store answers it, or refuses it for good.
pub async fn patiently<T, F: Future<Output = Result<T>>>(ask: impl Fn() -> F) -> anyhow::Result<T> {
    let began = std::time::Instant::now();
    loop {
        match ask().await {
            Err(error) if error.is_retryable() => {
                tracing::warn!("waiting for the checkpoint store: {error}");
                note_failure("a request to the checkpoint store", began, &error);
            }
            answer => return Ok(answer?),
        }
        tokio::time::sleep(OUTAGE_RETRY).await;
    }
}
