//! A ledger in memory, with three nodes. Nothing takes effect until somebody commits an epoch. It
//! has the real table of producers and the real store of records, and each result echoes its event.

#![allow(dead_code, reason = "two test binaries each use a part")]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::Continue;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use ledgerline_api::erased::LedgerTime;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_checkpoints::topics::{Catalog, Shelf, TopicLog};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::security::Grant;
use ledgerline_kafka::{BatchWriter, Batches, Compression, Scratch};
use ledgerline_kafka_server::*;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::*;
use parking_lot::Mutex;
use tokio::sync::watch;

pub const DENIED_SCHEMA: u32 = 999_999;
pub const NODES: u16 = 3;
pub const PARTITIONS: u32 = 6;
pub const SOURCE: &str = "payments";
pub const RESULTS: &str = "payments.results";
/// Each source is followed by its results.
const TOPICS: [&str; 4] = [SOURCE, RESULTS, "refunds", "refunds.results"];

/// What can go wrong with a batch.
#[derive(Clone, Copy)]
pub enum Mishap {
    /// It is refused before it is logged, while later ones go on.
    Overtaken,
    /// It is logged, and its node cannot find out.
    InDoubt,
    /// It needs a schema, and the registry does not answer.
    PutOff,
}

type Step = Box<dyn FnOnce(&mut State) + Send>;

pub struct MemoryLedger {
    pub state: Mutex<State>,
    changes: watch::Sender<()>,
    shelf: Shelf,
    pub folder: tempfile::TempDir,
}

#[derive(Default)]
pub struct State {
    pub cluster: Arc<Cluster>,
    pub now: Moment,
    pub limits: SequenceLimits,
    /// The next batches' mishaps, by the count of batches before them.
    pub mishaps: BTreeMap<u64, Mishap>,
    pub batches: u64,
    /// Those of the last batch.
    pub schema_ids: Vec<u32>,
    /// Whether the nodes know of a stall. The next commit ends it.
    pub is_stalled: bool,
    /// The codecs that have been produced, by their numbers.
    pub codecs: BTreeSet<u8>,
    /// Every source record's value, by its offset.
    pub values: BTreeMap<PartitionId, Vec<String>>,
    pub groups: BTreeMap<String, GroupRecord>,
    /// How many members and offsets a group has room for, together.
    pub most_group_entries: Option<usize>,
    /// Whether reads of groups fail.
    pub are_groups_unreadable: bool,
    /// For each earlier history, where every partition ended in it.
    pub earlier_ends: Vec<u64>,
    /// The histories that have a name or a shift.
    pub reruns: Vec<Rerun>,
    /// Each batch that is read holds this, as if it were a copy.
    pub copies: Arc<()>,
    /// A node that still reaches the ledger, while it and the others take each other for dead.
    pub cut_off: Option<u16>,
    /// A node that lags, and where its partitions end.
    lagging: Option<(u16, BTreeMap<PartitionId, u64>)>,
    uncommitted: Vec<Step>,
    /// When each group was last written or deleted.
    written_at: BTreeMap<String, Epoch>,
    stepped_back_at: BTreeMap<String, Epoch>,
    sequences: BTreeMap<PartitionId, Sequences>,
    logs: BTreeMap<PartitionId, TopicLog>,
    producers: u64,
}

pub fn source(index: u32) -> PartitionId {
    PartitionId { topic: 0, index }
}

impl MemoryLedger {
    /// Partition *p* is held by the nodes *p* and *p* + 1, of three. Node *n* is in zone `zn`.
    pub fn new(ports: [u16; NODES as usize]) -> Arc<MemoryLedger> {
        let folder = tempfile::tempdir().unwrap();
        let config =
            CheckpointsConfig { url: folder.path().display().to_string(), ..Default::default() };
        let shelf = CheckpointStore::open(&config).unwrap().shelf("topics", 0);
        let node = |(number, port)| {
            let zone = Some(format!("z{number}"));
            Node { number, host: "127.0.0.1".into(), port, zone, is_up: true }
        };
        let topic = |(number, name): (u32, &str)| Topic {
            number,
            name: name.into(),
            stream: name.trim_end_matches(".results").into(),
            is_source: number % 2 == 0,
            needs_sequence: false,
            uses_registry: name == SOURCE,
            replicas: (0..PARTITIONS as u16).map(|it| vec![it % NODES, (it + 1) % NODES]).collect(),
        };
        let cluster = Arc::new(Cluster {
            earlier_producers: Default::default(),
            ledger: 77,
            marks: Marks::default(),
            own: 0,
            fallbacks: Vec::new(),
            lingering: Vec::new(),
            unsettled: Vec::new(),
            may_be_missed: false,
            nodes: (0..).zip(ports).map(node).collect(),
            topics: (0..).zip(TOPICS).map(topic).collect(),
            history: 0,
            retention: Duration::from_secs(3600),
        });
        let partitions =
            (0..4).flat_map(|topic| (0..PARTITIONS).map(move |index| PartitionId { topic, index }));
        let logs = partitions.map(|it| (it, TopicLog::new(shelf.clone(), Catalog::new(it, 0))));
        let state = Mutex::new(State { cluster, logs: logs.collect(), ..State::default() });
        Arc::new(MemoryLedger { state, changes: watch::Sender::new(()), shelf, folder })
    }

    pub fn node(self: &Arc<Self>, number: u16) -> Arc<dyn Ledger> {
        Arc::new(NodeView { ledger: self.clone(), number })
    }

    /// Runs one epoch with everything that waits.
    pub fn commit(&self) {
        let state = &mut *self.state.lock();
        state.now =
            Moment { epoch: Epoch(state.now.epoch.0 + 1), time: LedgerTime(state.now.time.0 + 20) };
        state.is_stalled = false;
        std::mem::take(&mut state.uncommitted).into_iter().for_each(|step| step(state));
        state.sequences.values_mut().for_each(|table| table.settle(state.now.epoch));
        self.changes.send_replace(());
    }

    /// Moves every record so far from memory into segments. Returns the checkpoint's epoch.
    pub fn checkpoint(&self) -> Epoch {
        let state = &mut *self.state.lock();
        let (epoch, logs) = (state.now.epoch, &mut state.logs);
        let saved =
            self.shelf.save(epoch, 0, logs.values().map(|log| log.unsaved(epoch)).collect());
        for (log, catalog) in logs.values_mut().zip(wait(saved).unwrap()) {
            log.adopt(catalog);
            log.shrink_to(0);
        }
        epoch
    }

    pub fn trim(&self, cut: Epoch) {
        for log in self.state.lock().logs.values_mut() {
            log.adopt(wait(self.shelf.trim(&log.unsaved(cut).0, cut)).unwrap());
        }
    }

    /// Holds one node's partitions where they are, or lets it catch up.
    pub fn set_lagging(&self, node: Option<u16>) {
        let state = &mut *self.state.lock();
        let ends = state.logs.iter().map(|(partition, log)| (*partition, log.extent().end));
        state.lagging = node.map(|node| (node, ends.collect()));
        self.changes.send_replace(());
    }

    pub fn edit_cluster(&self, edit: impl FnOnce(&mut Cluster)) {
        edit(Arc::make_mut(&mut self.state.lock().cluster));
    }

    pub fn values(&self, index: u32) -> Vec<String> {
        self.state.lock().values.get(&source(index)).cloned().unwrap_or_default()
    }

    pub fn uncommitted(&self) -> usize {
        self.state.lock().uncommitted.len()
    }

    fn order<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut State) -> Result<T, Unavailable> + Send + 'static,
    ) -> Reply<T> {
        let (answer, answered) = oneshot::channel();
        self.state.lock().uncommitted.push(Box::new(|state| _ = answer.send(step(state))));
        answered.map(|it| it.unwrap_or(Err(Unavailable))).boxed()
    }
}

fn wait<T>(work: impl Future<Output = T>) -> T {
    futures::executor::block_on(tokio::task::unconstrained(work))
}

impl State {
    fn produce(&mut self, batch: ProducedBatch) -> Result<Verdict, Unavailable> {
        let mishap = self.mishaps.remove(&self.batches);
        self.batches += 1;
        self.schema_ids.clone_from(&batch.schema_ids);
        match mishap {
            Some(Mishap::Overtaken) => return Ok(Verdict::Gap),
            Some(Mishap::PutOff) => return Ok(Verdict::PutOff),
            Some(Mishap::InDoubt) | None => {}
        }
        let table = self.sequences.entry(batch.partition).or_default();
        let verdict = table.admit_batch((&batch.stamp, &batch.bytes), self.now, &self.limits);
        if let Verdict::Taken(first) = verdict {
            // As if the node had sent it twice.
            assert_eq!(table.admit(&batch.stamp, self.now, &self.limits), Verdict::Repeat(first));
            self.run(batch, first);
        }
        if mishap.is_some() { Err(Unavailable) } else { Ok(verdict) }
    }

    fn run(&mut self, batch: ProducedBatch, first: u64) {
        let ProducedBatch {
            partition, stamp: Stamp { count, .. }, newest_timestamp_ms, bytes, ..
        } = batch;
        let (values, mut results) =
            (self.values.entry(partition).or_default(), BatchWriter::default());
        let events = Batches::new(&bytes).next().unwrap().unwrap();
        let read = events.read(&mut Scratch::default(), 0, |record| {
            values.push(String::from_utf8_lossy(record.value.unwrap_or_default()).into());
            results.push(record.key, record.value, &[]);
            Continue(())
        });
        assert!(read.unwrap().is_continue() && results.count() == count as usize);
        self.codecs.insert(bytes[22] & 7);
        let results = results.finish_at(newest_timestamp_ms, None, Compression::None);
        let (epoch, history) = (self.now.epoch, self.cluster.history);
        let first = first + self.reruns.last().map_or(0, |rerun| rerun.shift);
        for (topic, bytes) in [(partition.topic, bytes), (partition.topic + 1, results)] {
            let log = self.logs.get_mut(&PartitionId { topic, ..partition }).unwrap();
            log.append(TopicBatch { first, count, epoch, history, newest_timestamp_ms, bytes });
        }
    }
}

struct CountedCopy {
    bytes: Bytes,
    _count: Arc<()>,
}

impl AsRef<[u8]> for CountedCopy {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Clone)]
struct NodeView {
    ledger: Arc<MemoryLedger>,
    number: u16,
}

impl Ledger for NodeView {
    fn cluster(&self) -> Arc<Cluster> {
        let state = self.ledger.state.lock();
        let mut cluster = Cluster { own: self.number, ..Cluster::clone(&state.cluster) };
        for node in &mut cluster.nodes {
            node.is_up &=
                (state.cut_off == Some(node.number)) == (state.cut_off == Some(self.number));
        }
        Arc::new(cluster)
    }

    fn is_schema_denied(&self, id: u32) -> bool {
        id == DENIED_SCHEMA
    }

    fn epoch(&self) -> Epoch {
        self.ledger.state.lock().now.epoch
    }

    fn new_producer(&self) -> Reply<ProducerId> {
        self.ledger.order(|state| {
            state.producers += 1;
            Ok(ProducerId { birth: state.now.epoch, serial: state.producers })
        })
    }

    fn produce(&self, batches: Vec<ProducedBatch>) -> Vec<Reply<Verdict>> {
        let order = |batch: ProducedBatch| {
            let (answer, answered) = oneshot::channel();
            self.ledger.state.lock().uncommitted.push(Box::new(|state| {
                if !(answer.is_canceled() && batch.stamp.producer.to_kafka().is_some()) {
                    _ = answer.send(state.produce(batch));
                }
            }));
            answered.map(|verdict| verdict.unwrap_or(Err(Unavailable))).boxed()
        };
        batches.into_iter().map(order).collect()
    }

    fn stall(&self) -> Option<BoxFuture<'static, ()>> {
        let mut changes = self.ledger.changes.subscribe();
        self.ledger
            .state
            .lock()
            .is_stalled
            .then(|| async move { _ = changes.changed().await }.boxed())
    }

    fn extent(&self, partition: PartitionId) -> Option<Extent> {
        let state = self.ledger.state.lock();
        let replicas = &state.cluster.topics[partition.topic as usize].replicas;
        let mut extent = state.logs[&partition].extent();
        if let Some((_, ends)) = state.lagging.as_ref().filter(|it| it.0 == self.number) {
            extent.end = ends[&partition];
        }
        replicas[partition.index as usize].contains(&self.number).then_some(extent)
    }

    fn grown(&self, ends: Vec<(PartitionId, u64)>) -> BoxFuture<'static, ()> {
        let (node, mut changes) = (self.clone(), self.ledger.changes.subscribe());
        let is_same =
            move |&(partition, end): &_| node.extent(partition).is_some_and(|it| it.end == end);
        async move { while ends.iter().all(&is_same) && changes.changed().await.is_ok() {} }.boxed()
    }

    fn read(
        &self,
        partition: PartitionId,
        offset: u64,
        most_bytes: usize,
    ) -> Reply<Vec<TopicBatch>> {
        let end = self.extent(partition).map_or(0, |extent| extent.end);
        let read = self.ledger.state.lock().logs[&partition].read(offset, most_bytes);
        let copies = Arc::downgrade(&self.ledger.state.lock().copies);
        let count = move |batch: TopicBatch| {
            let counted = CountedCopy { bytes: batch.bytes, _count: copies.upgrade().unwrap() };
            TopicBatch { bytes: Bytes::from_owner(counted), ..batch }
        };
        let shown = move |batches: Vec<TopicBatch>| {
            batches.into_iter().filter(|it| it.first < end).map(count).collect()
        };
        read.map_ok(shown).map_err(|_| Unavailable).boxed()
    }

    fn first_since(&self, partition: PartitionId, timestamp_ms: i64) -> Reply<Option<TopicBatch>> {
        let end = self.extent(partition).map_or(0, |extent| extent.end);
        let found = self.ledger.state.lock().logs[&partition].first_since(timestamp_ms);
        found
            .map_ok(move |found| found.filter(|it| it.first < end))
            .map_err(|_| Unavailable)
            .boxed()
    }

    fn end(&self, partition: PartitionId) -> Reply<u64> {
        self.ledger.order(move |state| Ok(state.logs[&partition].extent().end))
    }

    fn histories(&self) -> Histories {
        let state = self.ledger.state.lock();
        Histories { current: state.cluster.history, reruns: state.reruns.clone() }
    }

    fn end_of_history(&self, partition: PartitionId, history: u32) -> Reply<u64> {
        self.ledger.order(move |state| {
            let earlier = state.earlier_ends.iter().skip(history as usize).min().copied();
            Ok(earlier.unwrap_or(state.logs[&partition].extent().end))
        })
    }

    fn read_group(&self, group: &str) -> Reply<(GroupEpochs, GroupRecord)> {
        let group = group.to_owned();
        self.ledger.order(move |state| {
            if state.are_groups_unreadable {
                return Err(Unavailable);
            }
            let record = state.groups.get(&group).cloned();
            let epochs = GroupEpochs {
                read: state.now.epoch,
                written: record.as_ref().and(state.written_at.get(&group).copied()),
                stepped_back: state.stepped_back_at.get(&group).copied(),
            };
            Ok((epochs, record.unwrap_or_default()))
        })
    }

    fn write_group(
        &self,
        group: &str,
        after: Epoch,
        write: GroupWrite,
    ) -> Reply<(Epoch, GroupVerdict)> {
        let group = group.to_owned();
        self.ledger.order(move |state| {
            let record = state.groups.entry(group.clone()).or_default();
            let written_at = state.written_at.entry(group.clone()).or_default();
            if *written_at > after || record.membership.generation != write.generation {
                return Ok((state.now.epoch, GroupVerdict::Fenced));
            }
            let deletes = write.removal == Some(Removal::Group);
            if write.steps_back {
                state.stepped_back_at.insert(group.clone(), state.now.epoch);
            }
            let mut next = record.clone();
            next.apply(write);
            let entries = next.membership.members.len() + next.offsets.len();
            if state.most_group_entries.is_some_and(|most| entries > most) {
                return Ok((state.now.epoch, GroupVerdict::Full));
            }
            *record = next;
            *written_at = state.now.epoch;
            if deletes {
                state.groups.remove(&group);
            }
            Ok((state.now.epoch, GroupVerdict::Written))
        })
    }

    fn occupied_groups(&self) -> Vec<Arc<str>> {
        let groups = &self.ledger.state.lock().groups;
        let occupied = groups.iter().filter(|(_, group)| !group.membership.members.is_empty());
        occupied.map(|(name, _)| name.as_str().into()).collect()
    }

    fn groups(&self) -> Reply<Vec<GroupSummary>> {
        self.ledger
            .order(|state| Ok(state.groups.iter().map(|(name, it)| it.summary(name)).collect()))
    }
}

/// Lets in the holders of these tokens.
pub fn gatekeeper<const N: usize>(tokens: [(&'static str, Grant); N]) -> Option<Gatekeeper> {
    Some(Arc::new(move |shown| Some(tokens.iter().find(|it| it.0.as_bytes() == shown)?.1.clone())))
}
