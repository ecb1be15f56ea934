//! One replica of each shard on the least memory, replaying an order log. Its disks are in no node's account.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{TableId, table_of};
use ledgerline_config::{Budget, Config, LEAST_MEMORY_MIB};
use ledgerline_engine::{
    Changes, Input, LogCommand, MeshCommand, Output, Part, Replica, RestoredKeys, Setup, Spill,
    SpillStore, join,
};
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::spilled::{SpillFile, Spilled};
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, Layout, Message, Name, NodeId, Receipts, ShardId, Spillable,
};

use crate::allocator::{as_node, outside};
use crate::load;

/// No shape needs half as much from the state store.
const MOST_FETCHED_BYTES: usize = 6 << 30;

/// Spills as a node does: beyond its share, and only pieces that are worth a file.
struct Disk {
    room_bytes: usize,
    used_bytes: AtomicUsize,
}

struct File(Bytes);

struct InMemory(Bytes, Arc<Disk>);

impl SpillFile for File {
    fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn check(&self, _: Range<usize>) {}
}

impl SpillStore for Disk {
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
        self.keep_joined(&[bytes.into()])
    }

    fn keep_joined(self: Arc<Self>, pieces: &[Spillable]) -> Bytes {
        let bytes: usize = pieces.iter().map(Spillable::len).sum();
        if bytes >= 128 << 10 && self.used_bytes.load(Relaxed) + bytes > self.room_bytes {
            return outside(|| Bytes::from_owner(Spilled::new(Arc::new(File(join(pieces))))));
        }
        self.used_bytes.fetch_add(bytes, Relaxed);
        Bytes::from_owner(InMemory(join(pieces), self))
    }

    fn note_reading(&self, _: usize) {}
}

impl AsRef<[u8]> for InMemory {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for InMemory {
    fn drop(&mut self) {
        self.1.used_bytes.fetch_sub(self.0.len(), Relaxed);
    }
}

struct Node {
    replica: Replica,
    /// The encoded messages that it has yet to read, each with its sender.
    socket: VecDeque<(usize, Bytes)>,
    inputs: VecDeque<Input>,
    kept: BTreeMap<Name, Bytes>,
    parts: VecDeque<Part>,
    done: Epoch,
}

/// What each event has reported, by its partition and offset.
pub type Reports = BTreeMap<(u32, u64), u64>;

pub struct Cluster {
    nodes: Vec<Node>,
    layout: Layout,
    log: Vec<Vec<Bytes>>,
    /// The offset that each lane's reader waits for.
    reading: BTreeMap<LaneId, usize>,
    rows: HashMap<Vec<u8>, Vec<u8>>,
    stock: (TableId, Vec<u8>),
    fetched_bytes: usize,
    now: Duration,
    pub reports: Reports,
}

impl Cluster {
    /// `log` has each lane's batches. The rows of the stock have so many `letters`.
    pub fn new(shards: u16, log: Vec<Vec<Bytes>>, letters: usize) -> Cluster {
        let lanes = log.len() as u16;
        let application = Arc::new(load::application(lanes));
        let layout = Layout::new(&application, shards, 1, lanes);
        let budget = Budget::new(LEAST_MEMORY_MIB << 20, &application, &layout);
        let config: Config = toml::from_str("checkpoints.url = 'unused'\nnodes = []").unwrap();
        let genesis = Checkpoint::genesis(&layout, []);
        let node = |shard: ShardId| {
            let mut settings = config.settings(budget);
            settings.publishes = true;
            let setup = Setup {
                application: application.clone(),
                ledger: 1,
                configuration: 0,
                layout: layout.clone(),
                node: NodeId { shard, replica: 0 },
                settings,
                spill: Spill::new(Disk { room_bytes: budget.spill_bytes(), used_bytes: 0.into() }),
                filter: Default::default(),
                issuer: Default::default(),
            };
            let keys = RestoredKeys::new(&genesis, &layout, shard);
            let resume = || Replica::resume(setup, &genesis, keys, Duration::ZERO);
            let replica = as_node(shard.0.into(), resume);
            let (socket, inputs, kept, parts, done) = Default::default();
            Node { replica, socket, inputs, kept, parts, done }
        };
        let mut stock = vec![1];
        stock.put_bytes(&vec![b'x'; letters]);
        Cluster {
            nodes: layout.all_shards().map(node).collect(),
            stock: (application.table_named(load::STOCK.name()).unwrap().id(), stock),
            layout,
            log,
            reading: BTreeMap::new(),
            rows: HashMap::new(),
            fetched_bytes: 0,
            now: Duration::ZERO,
            reports: BTreeMap::new(),
        }
    }

    /// Runs until every node has done this epoch. The `slow` one moves only when no other can.
    pub fn run(&mut self, last: Epoch, slow: usize) {
        while self.nodes.iter().any(|node| node.done < last) {
            let mut others = (0..self.nodes.len()).filter(|&node| node != slow);
            if !others.any(|node| self.step(node)) && !self.step(slow) {
                self.now += Duration::from_millis(100);
                assert!(self.now < Duration::from_secs(600), "the ledger has stalled");
            }
        }
    }

    /// Gives a node one input and carries out all that follows at once. Says whether anything happened.
    fn step(&mut self, node: usize) -> bool {
        let now = self.now;
        let input = as_node(node, || self.next_input(node));
        let mut has_moved = input.is_some();
        as_node(node, || {
            input.into_iter().for_each(|one| self.nodes[node].replica.handle(one, now))
        });
        while let Some(output) = as_node(node, || self.nodes[node].replica.poll(now)) {
            self.carry_out(node, output);
            has_moved = true;
        }
        has_moved
    }

    fn next_input(&mut self, node: usize) -> Option<Input> {
        if let Some(input) = self.nodes[node].inputs.pop_front() {
            return Some(input);
        }
        if let Some((from, bytes)) = self.nodes[node].socket.pop_front() {
            let message = Message::decode(&Bytes::copy_from_slice(&bytes)).unwrap();
            let peer = NodeId { shard: ShardId(from as u16), replica: 0 };
            return Some(Input::Peer(peer, Default::default(), message));
        }
        let has_more = |lane: &LaneId| {
            self.reading.get(lane).is_some_and(|&next| next < self.log[usize::from(lane.0)].len())
        };
        let lanes = self.layout.lanes_of(ShardId(node as u16)).filter(has_more);
        let lane = lanes.min_by_key(|lane| self.reading[lane])?;
        let (offset, all) = (self.reading.remove(&lane)?, &self.log[usize::from(lane.0)]);
        let records = vec![(offset as i64, Bytes::copy_from_slice(&all[offset]))];
        Some(Input::Log { lane, records, at_end: offset + 1 == all.len() })
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        let own = &mut self.nodes[node];
        match output {
            Output::Job(job) => own.inputs.push_back(as_node(node, || Input::Finished(job.run()))),
            Output::Fetch(fetch) => as_node(node, || {
                let mut fetched = fetch.answer();
                for key in fetch.keys() {
                    let stock = Some(&self.stock.1).filter(|_| table_of(key) == self.stock.0);
                    fetched.push(stock.or(self.rows.get(key)).map(Vec::as_slice));
                    if fetched.bytes() >= fetch.most_bytes() {
                        break;
                    }
                }
                self.fetched_bytes += fetched.bytes();
                assert!(self.fetched_bytes < MOST_FETCHED_BYTES, "it reads the whole table");
                own.inputs.push_back(Input::Fetched(fetched));
            }),
            Output::Flush(changes) => {
                own.inputs.push_back(Input::Flushed);
                self.store(&changes);
            }
            Output::Save(part) => {
                own.parts.push_back(part);
                self.complete_checkpoint();
            }
            Output::Log(command) => self.carry_out_for_log(command),
            Output::Mesh(MeshCommand::Send(to, message)) => {
                self.nodes[usize::from(to.shard.0)].socket.push_back((node, encode(&message)));
            }
            Output::Mesh(MeshCommand::Keep(payload)) => {
                own.kept.insert(payload.name, encode(&Message::Payload(payload)));
            }
            Output::Mesh(MeshCommand::Resend(to, names)) => {
                let kept =
                    names.iter().filter_map(|name| Some((node, own.kept.get(name)?.clone())));
                let kept = Vec::from_iter(kept);
                self.nodes[usize::from(to.shard.0)].socket.extend(kept);
            }
            Output::Done(trace) => own.done = trace.epoch,
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
    }

    fn carry_out_for_log(&mut self, command: LogCommand) {
        match command {
            LogCommand::ReadLog { lane, offset, .. } => {
                _ = self.reading.insert(lane, offset as usize)
            }
            LogCommand::Append { lane, batch } if Receipts::are_in(&batch) => {
                self.log[usize::from(lane.0)].push(Bytes::copy_from_slice(&batch));
            }
            LogCommand::Publish { results, .. } => {
                for all in &results {
                    for (offset, (_, json)) in (all.first..).zip(all.iter()) {
                        let result: serde_json::Value = serde_json::from_slice(json).unwrap();
                        let report =
                            result["output"].as_u64().unwrap_or_else(|| panic!("{result}"));
                        self.reports.insert((all.partition.index, offset), report);
                    }
                }
            }
            _ => {}
        }
    }

    fn complete_checkpoint(&mut self) {
        if self.nodes.iter().any(|node| node.parts.is_empty()) {
            return;
        }
        for node in 0..self.nodes.len() {
            let Part { epoch, rows, .. } = self.nodes[node].parts.pop_front().unwrap();
            self.store(&rows);
            let news = [Input::CheckpointComplete(epoch), Input::CheckpointStored(epoch)];
            self.nodes[node].inputs.extend(news);
        }
    }

    /// Only a row's count matters to later events, so the test need not hold its text.
    fn store(&mut self, changes: &Changes) {
        for (key, row) in changes.iter() {
            let row = row.expect("no event deletes");
            let count_bytes = 1 + row.iter().take_while(|&&byte| byte >= 0x80).count();
            self.rows.insert(key.to_vec(), [&row[..count_bytes], &[0]].concat());
        }
    }
}

fn encode(message: &Message) -> Bytes {
    let mut bytes = Vec::new();
    let body = message.encode(&mut bytes);
    bytes.extend_from_slice(&body);
    bytes.into()
}
