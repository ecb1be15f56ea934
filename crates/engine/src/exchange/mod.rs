//! Getting named payloads from one shard to another, whichever replicas happen to be alive.
//!
//! Every replica of the sender pushes its copy to every replica of the receiver, and the first to
//! arrive is used. Later copies are only compared. A large payload is pushed only to the replica
//! with the sender's own number and offered to the others, which take the offer if their copy is
//! late.
//!
//! Nothing is acknowledged: senders keep what they sent (`sending`), and a receiver asks by name
//! for whatever it still lacks (`waiting`).

mod peers;
mod sending;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{Epoch, Message, Name, NodeId, Progress, Spillable, Step};

use self::peers::Peers;
pub(crate) use self::peers::TOLD_AT_ONCE;
pub(crate) use self::waiting::Gather;
use self::waiting::Wanted;
use crate::context::Context;
use crate::{Awaited, MeshCommand, Stop};

/// For how many done epochs late copies are still compared.
const COMPARED_EPOCHS: u64 = 256;
/// About what the mesh needs to find one payload on its disk.
const INDEX_ENTRY_BYTES: u64 = 128;

pub(crate) struct Exchange {
    pub peers: Peers,
    seen: BTreeMap<Name, Seen>,
    /// The payloads that this replica waits for from other shards.
    wanted: BTreeMap<Name, Wanted>,
    /// Nothing is to be asked for before this.
    ask_at: Duration,
    /// Epochs for which a payload has arrived since they were last looked at.
    news: BTreeSet<Epoch>,
    /// Digests go out once an epoch, as nothing waits for them.
    digests: BTreeMap<NodeId, Vec<(Name, u64)>>,
    /// What waits to travel with the next payload for each node, and when it leaves at the latest.
    riders: BTreeMap<NodeId, Vec<Message>>,
    riders_leave_at: Option<Duration>,
    /// How many payloads are kept for each epoch after the complete checkpoint, and in all.
    kept_counts: BTreeMap<Epoch, u64>,
    kept_count: u64,
    /// The bytes kept for each epoch after the last checkpoint that is complete or set aside. The
    /// mesh moves older ones to its disk.
    kept: BTreeMap<Epoch, u64>,
    kept_bytes: u64,
    /// The size of the payloads that have arrived and are not yet used.
    unused_bytes: usize,
}

struct Seen {
    digest: u64,
    /// Whose digest that is.
    witness: NodeId,
    content: Content,
    /// Whether it came only after this replica had asked for it.
    was_asked_for: bool,
}

enum Content {
    Missing,
    /// This peer has it, and is to be asked at this time.
    Offered(NodeId, Duration),
    /// It came when there was no room, and is to be asked for as soon as it is needed.
    Dropped,
    Arrived(Spillable),
    Used,
}

impl Exchange {
    pub fn new(context: &Context) -> Exchange {
        Exchange {
            peers: Peers::new(context.layout(), context.settings().progress_interval),
            seen: BTreeMap::new(),
            wanted: BTreeMap::new(),
            ask_at: Duration::MAX,
            news: BTreeSet::new(),
            digests: BTreeMap::new(),
            riders: BTreeMap::new(),
            riders_leave_at: None,
            kept: BTreeMap::new(),
            kept_bytes: 0,
            kept_counts: BTreeMap::new(),
            kept_count: 0,
            unused_bytes: 0,
        }
    }

    /// Takes in a copy of a payload, or only its digest.
    pub fn receive(
        &mut self,
        from: NodeId,
        (name, digest): (Name, u64),
        body: Option<Spillable>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let (sender, receiver) = (name.sender(context.layout()), name.receiver(context.layout()));
        // A shadow is also told the digests of what its sibling sends.
        let is_for_it = receiver == context.shard() || body.is_none() && sender == context.shard();
        if sender.0 >= context.layout().shards || !is_for_it {
            return Err(Stop::Corrupt(format!("{from} sent {name}, which is not for this shard")));
        }
        context.learn_begun(name.epoch);
        // A replica that is catching up sends plenty, and is still not worth waiting for.
        if name.epoch > context.done {
            self.peers.note_useful(from);
        }
        if name.epoch > context.window_end() {
            self.peers.note_dropped(from, name.epoch);
            return Ok(());
        }
        let content = self.seen.get(&name).map(|seen| &seen.content);
        let is_first = !matches!(content, Some(Content::Arrived(_) | Content::Used));
        let body = body.filter(|_| name.epoch > context.done && is_first);
        // Faster peers must not fill a slow replica with the later slices and epochs.
        let is_full = self.unused_bytes >= context.settings().ahead_bytes;
        if body.is_none() || !is_full || self.wanted.contains_key(&name) || sender == receiver {
            let body = body.map(|body| match name.step {
                // These are held until every lane's have come, so all lanes share the room.
                Step::Work | Step::Emit | Step::EarlyReturn if is_full => {
                    context.setup.spill.keep(body)
                }
                Step::Work | Step::Emit => context.setup.spill_if_over_share(body),
                _ => context.setup.spill_if_huge(body),
            });
            let was_wanted = self.wanted.contains_key(&name);
            self.record(from, name, digest, body)?;
            if was_wanted && !self.wanted.contains_key(&name) {
                context.note_arrival(name.epoch, Awaited::Payload(name.step, from));
            }
            return Ok(());
        }
        self.record(from, name, digest, None)?;
        if let Some(Seen { content: content @ Content::Missing, .. }) = self.seen.get_mut(&name) {
            *content = Content::Dropped;
        }
        Ok(())
    }

    fn record(
        &mut self,
        from: NodeId,
        name: Name,
        digest: u64,
        body: Option<Spillable>,
    ) -> Result<(), Stop> {
        let first = Seen { digest, witness: from, content: Content::Missing, was_asked_for: false };
        let seen = self.seen.entry(name).or_insert(first);
        let is_spared =
            planted!("late-copies-are-not-compared") && matches!(seen.content, Content::Used);
        if seen.digest != digest && !is_spared {
            return Err(differ(seen.witness, from, name));
        }
        if let Some(body) = body
            && !matches!(seen.content, Content::Arrived(_) | Content::Used)
        {
            self.unused_bytes += body.len();
            seen.content = Content::Arrived(body);
            seen.was_asked_for = self.wanted.remove(&name).is_some_and(|it| it.times_asked > 0);
            self.news.insert(name.epoch);
        }
        Ok(())
    }

    /// The earliest epoch for which a payload has arrived since it was last returned.
    pub fn next_news(&mut self) -> Option<Epoch> {
        self.news.pop_first()
    }

    /// Sends the digests that have piled up, and forgets those of epochs long done.
    pub fn settle(&mut self, context: &mut Context) {
        for (node, digests) in std::mem::take(&mut self.digests) {
            context.mesh(MeshCommand::Send(node, Message::Digests(digests)));
        }
        let oldest = context.done.minus(COMPARED_EPOCHS);
        while let Some(entry) = self.seen.first_entry().filter(|entry| entry.key().epoch < oldest) {
            if let Content::Arrived(body) = entry.remove().content {
                self.unused_bytes -= body.len();
            }
        }
        while let Some(entry) = self.kept.first_entry().filter(|it| *it.key() <= context.saved()) {
            self.kept_bytes -= entry.remove();
        }
        while let Some(entry) =
            self.kept_counts.first_entry().filter(|it| *it.key() <= context.complete)
        {
            self.kept_count -= entry.remove();
        }
    }

    /// Tells every peer of this replica's progress in turn, a few at a time.
    pub fn tell_progress(&mut self, progress: Progress, context: &mut Context) {
        context.tell(self.peers.next_to_tell(), Message::Progress(progress));
    }

    /// The size of the payloads that must be kept until another checkpoint is complete.
    pub fn kept_bytes(&self) -> u64 {
        self.kept_bytes
    }

    /// About the memory that kept payloads take even while they are on disk.
    pub fn index_bytes(&self) -> u64 {
        self.kept_count * INDEX_ENTRY_BYTES
    }
}

fn differ(one: NodeId, other: NodeId, name: Name) -> Stop {
    Stop::Diverged(format!("the copies of {name} from {one} and from {other} differ"))
}
