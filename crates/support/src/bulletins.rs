//! How the shells of all nodes tell each other things that are no business of the engine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use ledgerline_protocol::{Epoch, LaneId, NodeId, ShardId};
use tokio::sync::{broadcast, watch};
use tokio::time::Instant;

/// These begin a bulletin that holds a [`Notice`] or a [`Beat`]. Any other is text.
const NOTICE: u8 = 0;
const BEAT: u8 = 1;
/// How many records may wait to be passed on.
const RECORDS: usize = 64;
const LOSSY_FOR: Duration = Duration::from_secs(1);

/// What a node that serves topics says about itself many times a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    /// Whether Kafka clients should be sent to it.
    pub is_fit: bool,
    /// Whether it takes some peer for down, and so may coordinate that one's consumer groups.
    pub misses_a_peer: bool,
    /// Whether most of its links lose packets.
    pub is_lossy: bool,
    /// The newest epoch that it has done.
    pub done: Epoch,
}

/// What a node says about itself twice a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    /// What it has left in its checkpoint store, so that others can tell whether they share that.
    pub token: u64,
    /// The node whose token it looks for, and which should look for this one's.
    pub reference: Option<NodeId>,
    /// If it has just found no halt in the checkpoint store, the digest of its survey there.
    pub sighting: Option<u64>,
    /// Whether it has Kafka, and can use it.
    pub reaches_kafka: bool,
    /// The calendar time by its count, if it knows that.
    pub counted: Option<CountedTime>,
    /// What it has to go by, also while it gives no count.
    pub time_basis: TimeBasis,
    /// Whether the leader of one of its lanes' logs is out of its reach.
    pub lacks_a_log: bool,
}

/// What a node has, besides the clocks, to tell the time by. The weakest comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeBasis {
    /// It is new, or has lost its disk.
    Nothing,
    /// Its last count before the machine booted.
    EarlierBoot,
    /// A count in this boot. A node that has yet to look may have one.
    #[default]
    ThisBoot,
}

/// A node's count of the calendar time, up to a second ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CountedTime {
    /// Since 1970.
    pub time: Duration,
    /// So much of it is a long outage that nobody has confirmed.
    pub unconfirmed: Duration,
}

impl Notice {
    fn encode(&self) -> Bytes {
        let Notice { token, reference, sighting, reaches_kafka, counted, time_basis, lacks_a_log } =
            *self;
        let flags = [reference.is_some(), sighting.is_some(), reaches_kafka].map(u8::from);
        let mut bytes = [&[NOTICE][..], &flags].concat();
        bytes.put_u64_le(token);
        bytes.put_u16_le(reference.map_or(0, |node| node.shard.0));
        bytes.put_u8(reference.map_or(0, |node| node.replica));
        bytes.put_u64_le(sighting.unwrap_or(0));
        let spans = counted.map(|counted| [counted.time, counted.unconfirmed]).unwrap_or_default();
        spans.iter().for_each(|span| bytes.put_u64_le(span.as_millis() as u64));
        bytes.put_u8(time_basis as u8);
        bytes.extend(lacks_a_log.then_some(1));
        bytes.into()
    }

    /// A later release may add to the end.
    fn decode(bytes: &[u8]) -> Option<Notice> {
        let (&[_, has_reference, has_sighting, reaches_kafka], mut rest) =
            bytes.split_first_chunk()?;
        let token = rest.try_get_u64_le().ok()?;
        let (shard, replica) = (ShardId(rest.try_get_u16_le().ok()?), rest.try_get_u8().ok()?);
        let sighting = rest.try_get_u64_le().ok()?;
        let time = Duration::from_millis(rest.try_get_u64_le().ok()?);
        let unconfirmed = Duration::from_millis(rest.try_get_u64_le().ok()?);
        let time_basis = match rest.try_get_u8().ok()? {
            0 => TimeBasis::Nothing,
            1 => TimeBasis::EarlierBoot,
            _ => TimeBasis::ThisBoot,
        };
        Some(Notice {
            token,
            reference: (has_reference == 1).then_some(NodeId { shard, replica }),
            sighting: (has_sighting == 1).then_some(sighting),
            reaches_kafka: reaches_kafka == 1,
            counted: (!time.is_zero()).then_some(CountedTime { time, unconfirmed }),
            time_basis,
            lacks_a_log: rest.first() == Some(&1),
        })
    }
}

/// Each node's latest bulletin. The mesh carries them, and may lose any, so a node repeats its own
/// for as long as it holds.
#[derive(Clone)]
pub struct Bulletins {
    /// This node.
    pub own: NodeId,
    /// The large records that it appends to the order log, for the mesh to carry to its siblings.
    pub own_records: broadcast::Sender<(LaneId, Bytes)>,
    /// Those that the mesh has brought from them. The log servers send any that are lost.
    pub siblings_records: broadcast::Sender<(LaneId, Bytes)>,
    outgoing: watch::Sender<Bytes>,
    latest: watch::Sender<BTreeMap<NodeId, (Instant, Bytes)>>,
    notice: watch::Sender<Notice>,
    notices: watch::Sender<BTreeMap<NodeId, (Instant, Notice)>>,
    beat: watch::Sender<Bytes>,
    beats: watch::Sender<BTreeMap<NodeId, Beat>>,
    hang_ups: watch::Sender<BTreeSet<NodeId>>,
    losses: watch::Sender<BTreeMap<NodeId, Instant>>,
    signs_of_life: watch::Sender<BTreeMap<NodeId, Arc<AtomicBool>>>,
}

impl Bulletins {
    /// None has been sent or heard at first.
    pub fn new(own: NodeId) -> Bulletins {
        let (outgoing, latest, notice, notices, beat, beats, hang_ups, losses, signs_of_life) =
            Default::default();
        let [own_records, siblings_records] = [(); 2].map(|()| broadcast::Sender::new(RECORDS));
        Bulletins {
            own,
            own_records,
            siblings_records,
            outgoing,
            latest,
            notice,
            notices,
            beat,
            beats,
            hang_ups,
            losses,
            signs_of_life,
        }
    }

    /// Sends a bulletin to every node, this one included.
    pub fn send(&self, bulletin: Bytes) {
        self.outgoing.send_replace(bulletin.clone());
        self.receive(self.own, bulletin);
    }

    /// Changes what this node's next notices say.
    pub fn amend(&self, change: impl FnOnce(&mut Notice)) {
        self.notice.send_modify(change);
    }

    /// Sends this node's notice to the others, once it has a token.
    pub fn send_notice(&self) {
        let notice = *self.notice.borrow();
        if notice.token != 0 {
            self.outgoing.send_replace(notice.encode());
        }
    }

    /// Each other node's latest notice, and when that came.
    pub fn notices(&self) -> BTreeMap<NodeId, (Instant, Notice)> {
        self.notices.borrow().clone()
    }

    /// Sends this node's beat to the others.
    pub fn send_beat(&self, Beat { is_fit, misses_a_peer, is_lossy, done }: Beat) {
        let flags = u8::from(is_fit) | u8::from(misses_a_peer) << 1 | u8::from(is_lossy) << 2;
        self.beat.send_replace([&[BEAT, flags][..], &done.0.to_le_bytes()].concat().into());
    }

    /// The newest beat of each node that has been heard since the last call.
    pub fn take_beats(&self) -> BTreeMap<NodeId, Beat> {
        self.beats.send_replace(BTreeMap::new())
    }

    /// A flag to raise whenever anything comes from this node. Its beats may wait behind much else.
    pub fn sign_of_life(&self, from: NodeId) -> Arc<AtomicBool> {
        self.signs_of_life.send_modify(|all| _ = all.entry(from).or_default());
        self.signs_of_life.borrow()[&from].clone()
    }

    /// The nodes whose flags have been raised since the last call.
    pub fn take_signs_of_life(&self) -> BTreeSet<NodeId> {
        let all = self.signs_of_life.borrow();
        all.iter().filter(|(_, flag)| flag.swap(false, Relaxed)).map(|(&node, _)| node).collect()
    }

    /// Says that the link to a node is losing packets.
    pub fn note_losses(&self, to: NodeId) {
        self.losses.send_modify(|all| _ = all.insert(to, Instant::now()));
    }

    /// Of how many links that has been said lately.
    pub fn lossy_links(&self) -> usize {
        self.losses.borrow().values().filter(|at| at.elapsed() < LOSSY_FOR).count()
    }

    /// Says that the connection on which a node's beats came has ended.
    pub fn note_hang_up(&self, from: NodeId) {
        self.beats.send_modify(|all| _ = all.remove(&from));
        self.hang_ups.send_modify(|all| _ = all.insert(from));
    }

    /// Waits for such nodes, and returns each once.
    pub async fn take_hang_ups(&self) -> BTreeSet<NodeId> {
        drop(self.hang_ups.subscribe().wait_for(|all| !all.is_empty()).await);
        self.hang_ups.send_replace(BTreeSet::new())
    }

    /// The bulletins that the mesh should carry to the other nodes.
    pub fn outgoing(&self) -> watch::Receiver<Bytes> {
        self.outgoing.subscribe()
    }

    /// Likewise the beats, which come so often that they would displace the others.
    pub fn outgoing_beats(&self) -> watch::Receiver<Bytes> {
        self.beat.subscribe()
    }

    /// Takes a bulletin that has arrived.
    pub fn receive(&self, from: NodeId, bulletin: Bytes) {
        if let [BEAT, flags, rest @ ..] = &bulletin[..] {
            let done = rest.first_chunk().map(|done| Epoch(u64::from_le_bytes(*done)));
            let heard = done.map(|done| {
                let [is_fit, misses_a_peer, is_lossy] = [1, 2, 4].map(|bit| flags & bit != 0);
                (from, Beat { is_fit, misses_a_peer, is_lossy, done })
            });
            return self.beats.send_modify(|all| all.extend(heard));
        }
        if bulletin.first() == Some(&NOTICE) {
            let heard = Notice::decode(&bulletin).map(|notice| (from, (Instant::now(), notice)));
            return self.notices.send_modify(|all| all.extend(heard));
        }
        self.latest.send_modify(|latest| drop(latest.insert(from, (Instant::now(), bulletin))));
    }

    /// Returns when the next bulletin arrives.
    pub async fn arrival(&self) {
        let _ = self.latest.subscribe().changed().await;
    }

    /// The latest bulletin of each node that was heard within this long, in the nodes' order.
    pub fn heard_within(&self, age: Duration) -> Vec<(NodeId, Bytes)> {
        let latest = self.latest.borrow();
        let fresh = latest.iter().filter(|(_, (at, _))| at.elapsed() < age);
        fresh.map(|(node, (_, bulletin))| (*node, bulletin.clone())).collect()
    }
}
