//! What nodes say to each other. Any message may be lost, late or doubled.
//!
//! Only [`Message::Payload`] decides anything, and it is the same from every replica of its sender.
//! The rest are hints that keep the ledger moving.

mod wire;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::erased::CalendarTime;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::wire::{check_count, copied, sliced};
use crate::codec::{Malformed, Put, Reader};
use crate::mark::Published;
use crate::posted::Seal;
use crate::topics::{GroupCall, ProduceReply, Produced};
use crate::{
    Epoch, Inquiry, LaneId, Layout, Post, PostReply, Proposal, Scan, ShardId, Spillable, Ticket,
};

/// One of the hops of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Step {
    /// Owner to lane: the pages that its batch's scans found.
    Pages,
    /// Lane to shard, after the lane's receipt: the batch's records for that shard's outputs.
    Emit,
    /// That shard to lane 0's sequencer: how many changes each of its partitions got.
    Count,
    /// Lane to owner: the keys that its batch declares there.
    Keys,
    /// Owner to lane: for each of those keys its row, or that it is shared.
    Loan,
    /// Lane to hub: the transactions that use a shared row, with their other rows.
    Work,
    /// Owner to hub: the shared rows.
    Supply,
    /// Lane to owner: the rows that it has changed, or has passed to the hub.
    EarlyReturn,
    /// Hub to owner: the rows that it has changed.
    LateReturn,
    /// Hub to lane: the outcomes of its work.
    HubOutcomes,
    /// Lane to itself: the outcomes of its other transactions, which its replicas only compare.
    OwnOutcomes,
}

/// Names a payload that one shard owes another. Names sort by epoch first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    /// The epoch.
    pub epoch: Epoch,
    /// Counts the loans, returns or outcomes between the same two, if the hub needs several
    /// slices. It is 0 for all other payloads.
    pub slice: u32,
    /// The hop.
    pub step: Step,
    /// The shard or lane that the step starts at.
    pub from: u16,
    /// The shard or lane that the step ends at.
    pub to: u16,
}

impl Name {
    /// The shard whose replicas send it.
    pub fn sender(&self, layout: &Layout) -> ShardId {
        match self.step {
            Step::Emit | Step::Keys | Step::Work | Step::EarlyReturn | Step::OwnOutcomes => {
                layout.sequencer_of(LaneId(self.from))
            }
            Step::Pages
            | Step::Count
            | Step::Loan
            | Step::Supply
            | Step::LateReturn
            | Step::HubOutcomes => ShardId(self.from),
        }
    }

    /// The shard whose replicas need it.
    pub fn receiver(&self, layout: &Layout) -> ShardId {
        match self.step {
            Step::Pages | Step::Loan | Step::HubOutcomes | Step::OwnOutcomes => {
                layout.sequencer_of(LaneId(self.to))
            }
            Step::Emit
            | Step::Count
            | Step::Keys
            | Step::Work
            | Step::Supply
            | Step::EarlyReturn
            | Step::LateReturn => ShardId(self.to),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {}->{} of epoch {}", self.step, self.from, self.to, self.epoch)?;
        if self.slice == 0 { Ok(()) } else { write!(f, ", slice {}", self.slice) }
    }
}

/// What one shard owes another in one step of an epoch. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// What it is.
    pub name: Name,
    /// The hash of `body`, by which copies are compared.
    pub digest: u64,
    /// The content.
    pub body: Spillable,
}

impl Payload {
    /// Names a body and computes its digest. Payloads are kept for long and counted by their length,
    /// so a body that leaves most of its buffer unused is copied out of it.
    pub fn new(name: Name, body: impl Into<Bytes>) -> Payload {
        let body = match body.into().try_into_mut() {
            Ok(own) if own.capacity() > 2 * own.len() + 64 => Bytes::copy_from_slice(&own),
            Ok(own) => own.freeze(),
            Err(shared) => shared,
        };
        Payload { name, digest: xxh3_64(&body), body: body.into() }
    }
}

/// Where a node stands, as it tells its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// It has done all its duties up to this epoch.
    pub done: Epoch,
    /// The newest epoch that it knows to have begun.
    pub begun: Epoch,
    /// The newest checkpoint that it knows to be complete.
    pub complete: Epoch,
    /// The newest checkpoint whose part it has set aside on its disk.
    pub set_aside: Epoch,
    /// What it must keep until another checkpoint is complete or set aside.
    pub unsaved_bytes: u64,
    /// How much of that it has room for.
    pub unsaved_limit_bytes: u64,
    /// Where its build stands.
    pub candidacy: crate::Candidacy,
}

/// The answer to a ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The ticket's number.
    pub number: u64,
    /// The answer to a [`Read`], or nothing for a proposal.
    pub body: Spillable,
}

/// Several rows to be read at one point of the serial order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// Where the answer goes.
    pub ticket: Ticket,
    /// Stored keys, at most [`Read::MAX_KEYS`]. They may repeat, and there may be none.
    pub keys: Vec<Vec<u8>>,
    /// What to scan, in place of any keys. The answer is then a [`Page`](crate::Page).
    pub scan: Option<Box<Scan>>,
    /// Whether that scan is of an index, and is to give the rows that its entries name. The answer is
    /// then a [`Found`](crate::Found).
    pub is_search: bool,
}

impl Read {
    /// The most keys in one read.
    pub const MAX_KEYS: usize = 1000;
    /// The most reads that a replica cuts into one batch.
    pub const MOST_IN_A_BATCH: usize = 4096;

    /// A read of these keys.
    pub fn of_keys(ticket: Ticket, keys: Vec<Vec<u8>>) -> Read {
        Read { ticket, keys, scan: None, is_search: false }
    }

    /// A read of one page.
    pub fn of_page(ticket: Ticket, scan: Scan) -> Read {
        Read { ticket, keys: Vec::new(), scan: Some(scan.into()), is_search: false }
    }

    /// A read of the rows that one page of an index's entries names.
    pub fn of_search(ticket: Ticket, scan: Scan) -> Read {
        Read { is_search: true, ..Read::of_page(ticket, scan) }
    }

    /// Appends its ticket and keys to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.ticket.to_bytes());
        out.put_list(&self.keys, |out, key| out.put_bytes(key));
    }

    /// Decodes one from the front of `reader`.
    pub fn decode(reader: &mut Reader) -> Result<Read, Malformed> {
        let ticket = reader.ticket()?;
        Ok(Read::of_keys(ticket, reader.list(|reader| Ok(reader.bytes()?.to_vec()))?))
    }
}

/// What a [`Read`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadAnswer {
    /// The read ran in this epoch,
    pub epoch: Epoch,
    /// after every event with a lower position and before the others.
    pub position: u64,
    /// One stored row for each key asked for; `None` where there is none.
    pub rows: Vec<Option<Bytes>>,
}

impl ReadAnswer {
    /// Whether this body of a read's [`Reply`] says that its epoch had no room for the answer. Then
    /// ask again, with a new ticket.
    pub fn is_deferred(body: &[u8]) -> bool {
        body.is_empty()
    }

    /// Reads the body of a read's [`Reply`].
    pub fn decode(body: &Bytes) -> Result<ReadAnswer, Malformed> {
        let mut reader = Reader(body);
        let (epoch, position) = (Epoch(reader.number()?), reader.number()?);
        let mut rows: Vec<Option<Bytes>> = Vec::new();
        for _ in 0..reader.count()? {
            let row = match reader.number::<usize>()?.checked_sub(1) {
                None => reader.optional()?.map(|row| body.slice_ref(row)),
                Some(back) => {
                    rows.iter().nth_back(back).ok_or(Malformed("a row repeats none"))?.clone()
                }
            };
            rows.push(row);
        }
        Ok(ReadAnswer { epoch, position, rows })
    }
}

/// The first of a shard's timers that are due. It replaces the shard's earlier lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueTimers {
    /// They are set as of the end of this epoch. Later batches may hold their firings already.
    pub after: Epoch,
    /// Each [`Firing`](ledgerline_api::erased::Firing) as a byte string, earliest first.
    #[serde(with = "copied")]
    pub firings: Bytes,
}

/// Everything that crosses the mesh. Its encoding is derived, so any change needs a new
/// [`Format`](ledgerline_release::Format).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// A copy of a payload. The first to arrive is used.
    Payload(Payload),
    /// Digests of payloads that the receiver has, or makes itself, so that it can compare.
    Digests(Vec<(Name, u64)>),
    /// The sender has this payload, with this digest and size, but expects a sibling to send it.
    Offer(Name, u64, u32),
    /// The receiver's sibling is gone: for a while, send payloads in place of offers.
    Cover,
    /// Asks for payloads again.
    Want(Vec<Name>),
    /// The sender's progress.
    Progress(Progress),
    /// The sender began an epoch, so every lane owes a batch.
    Begun(Epoch),
    /// To a sibling: the sender is appending this batch.
    Appending(LaneId, Epoch),
    /// To a sibling: these partitions hold this many results under their high watermarks.
    Published(Vec<Published>),
    /// To a sequencer: order this read.
    Read(Read),
    /// To a sequencer: order these events, unless their key has been ordered.
    Post(Post),
    /// To a sequencer: what has become of these requests?
    Inquiries(Vec<Inquiry>),
    /// To a gateway: this is what has become of its requests.
    PostReplies(Vec<PostReply>),
    /// To a sequencer: order this seal.
    Seal(Seal),
    /// To a sequencer: order this decision.
    Propose(Proposal),
    /// To a sequencer: order these firings.
    DueTimers(DueTimers),
    /// To lane 0's sequencer: the sender needs an epoch at or after this time.
    Alarm(CalendarTime),
    /// To lane 0's sequencer: a checkpoint at or after this epoch is wanted.
    WantCheckpoint(Epoch),
    /// To lane 0's sequencer: the next configuration is approved.
    EndConfiguration,
    /// Answers to the receiver's tickets.
    Replies(Vec<Reply>),
    /// Replicas disagreed, for this reason: stop.
    Diverged(String),
    /// From one shell to all others. No engine sends or sees it.
    Bulletin(#[serde(with = "copied")] Bytes),
    /// To a sequencer: order these batches of producers.
    Produce(Arc<[Produced]>),
    /// To a sequencer: what has become of these ticket numbers and attempts of the sender?
    ProduceInquiry(LaneId, Vec<(u64, u32)>),
    /// To a gateway: this is what has become of its batches for this lane.
    ProduceReplies(LaneId, Vec<ProduceReply>),
    /// To lane 0's sequencer: order this request about consumer groups.
    Group(GroupCall),
    /// To a sequencer: do not order the produced batches with these ticket numbers of the sender.
    ProduceWithdrawal(LaneId, Vec<u64>),
    /// The sender is about to stop, and wants every lane to hold this back.
    Leaving(Hold),
    /// From a shell to its siblings' shells: it is appending this record to the order log. No engine sends or sees it.
    Record(LaneId, #[serde(with = "sliced")] Bytes),
    /// The recent work of the lightest client of a lane, for whose sake floods are held back.
    LightestFlow(LaneId, u64),
}

/// What lanes leave out of their batches while a stopping node waits for its checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hold {
    /// Nothing, as the ledger may go on without that node.
    Nothing,
    /// The firings of timers.
    Timers,
    /// All events.
    Events,
}
