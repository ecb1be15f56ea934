//! Getting named data from one shard to another, whichever replicas happen to be alive.
//!
//! Every replica of the sender pushes its copy to every replica of the receiver, and the first to
//! arrive is used. Later copies are only compared. Nothing is acknowledged: senders keep what they
//! sent, and a receiver asks by name for whatever it still lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use crate::context::Context;
use crate::peers::Peers;
use crate::{Data, Epoch, MeshCommand, Message, Name, NodeId, Stop};

/// For how many done epochs late copies are still compared.
const COMPARED_EPOCHS: u64 = 256;

/// Asking backs off to this many times the first wait, so as not to feed a congested network.
const MOST_BACKOFF: u32 = 8;

pub(crate) struct Exchange {
    pub peers: Peers,
    seen: BTreeMap<Name, Seen>,
    /// Data that this replica waits for from other shards.
    wanted: BTreeMap<Name, Wanted>,
    /// Nothing is to be asked for before this.
    ask_at: Duration,
    /// Epochs for which data has arrived since they were last looked at.
    news: BTreeSet<Epoch>,
    /// Digests go out once an epoch, as nothing waits for them.
    digests: BTreeMap<NodeId, Vec<(Name, u64)>>,
    /// The bytes kept for each epoch after the complete checkpoint.
    kept: BTreeMap<Epoch, u64>,
    kept_bytes: u64,
}

struct Seen {
    digest: u64,
    /// Whose digest that is.
    witness: NodeId,
    content: Content,
}

enum Content {
    Missing,
    Arrived(Bytes),
    Used,
}

struct Wanted {
    ask_at: Duration,
    times_asked: u32,
}

/// Waits for several pieces of data, to be used together.
pub(crate) struct Gather {
    names: Vec<Name>,
    bodies: Vec<Bytes>,
}

impl Exchange {
    pub fn new(peers: Peers) -> Exchange {
        let (seen, wanted, news, digests, kept) = Default::default();
        Exchange { peers, seen, wanted, ask_at: Duration::MAX, news, digests, kept, kept_bytes: 0 }
    }

    pub fn send(&mut self, data: Data, context: &mut Context) -> Result<(), Stop> {
        let (name, digest) = (data.name, data.digest);
        let receiver = name.receiver(context.layout());
        if receiver == context.shard() {
            // Each replica makes this for itself, and can make it again.
            for sibling in context.siblings() {
                self.digests.entry(sibling).or_default().push((name, digest));
            }
            return self.record(context.setup.node, name, digest, Some(data.body));
        }
        for node in context.layout().nodes_of(receiver) {
            if self.peers.is_done_with(node, name.epoch) {
                self.digests.entry(node).or_default().push((name, digest));
            } else {
                context.mesh(MeshCommand::Send(node, Message::Data(data.clone())));
            }
        }
        *self.kept.entry(name.epoch).or_default() += data.body.len() as u64;
        self.kept_bytes += data.body.len() as u64;
        context.mesh(MeshCommand::Keep(data));
        Ok(())
    }

    /// Takes in a peer's copy of some data, or only its digest.
    pub fn receive(
        &mut self,
        from: NodeId,
        (name, digest): (Name, u64),
        body: Option<Bytes>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let layout = context.layout();
        if name.sender(layout) != from.shard || name.receiver(layout) != context.shard() {
            return Err(Stop::Corrupt(format!(
                "{from} sent {name}, which is not its to send here"
            )));
        }
        context.learn_begun(name.epoch);
        if name.epoch > context.window_end() {
            self.peers.note_dropped(from, name.epoch);
            return Ok(());
        }
        self.record(from, name, digest, body.filter(|_| name.epoch > context.done))
    }

    fn record(
        &mut self,
        from: NodeId,
        name: Name,
        digest: u64,
        body: Option<Bytes>,
    ) -> Result<(), Stop> {
        let first = Seen { digest, witness: from, content: Content::Missing };
        let seen = self.seen.entry(name).or_insert(first);
        if seen.digest != digest {
            return Err(Stop::Diverged(format!("{} and {from} differ on {name}", seen.witness)));
        }
        if let (Content::Missing, Some(body)) = (&seen.content, body) {
            seen.content = Content::Arrived(body);
            self.wanted.remove(&name);
            self.news.insert(name.epoch);
        }
        Ok(())
    }

    /// Starts to wait for data. What peers have already sent in vain is asked for at once.
    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>, context: &Context) -> Gather {
        let names: Vec<_> = names.into_iter().collect();
        for &name in &names {
            let sender = name.sender(context.layout());
            let content = self.seen.get(&name).map(|seen| &seen.content);
            if sender == context.shard() || matches!(content, Some(Content::Arrived(_))) {
                continue;
            }
            let ask_at = match self.peers.that_sent(sender, name.epoch) {
                Some(_) => context.now,
                None => context.now + context.settings().ask_after,
            };
            self.wanted.insert(name, Wanted { ask_at, times_asked: 0 });
            self.ask_at = self.ask_at.min(ask_at);
        }
        Gather { bodies: Vec::with_capacity(names.len()), names }
    }

    /// Once all the data of a gather is here, ends it and returns the bodies in its order.
    pub fn collect(&mut self, gather: &mut Option<Gather>) -> Option<Vec<Bytes>> {
        let Gather { names, bodies } = gather.as_mut()?;
        for name in &names[bodies.len()..] {
            let seen = self.seen.get_mut(name)?;
            let Content::Arrived(body) = &mut seen.content else { return None };
            bodies.push(std::mem::take(body));
            seen.content = Content::Used;
        }
        gather.take().map(|gather| gather.bodies)
    }

    /// The earliest epoch for which data has arrived since it was last returned.
    pub fn next_news(&mut self) -> Option<Epoch> {
        self.news.pop_first()
    }

    /// A peer is back: what it owes is asked for without the usual wait.
    pub fn ask_again(&mut self, peer: NodeId, context: &Context) {
        for (name, wanted) in &mut self.wanted {
            if name.sender(context.layout()) == peer.shard {
                *wanted = Wanted { ask_at: context.now, times_asked: 0 };
                self.ask_at = context.now;
            }
        }
    }

    pub fn ask_for_overdue(&mut self, context: &mut Context) {
        if context.now < self.ask_at {
            return;
        }
        let mut asks: BTreeMap<NodeId, Vec<Name>> = BTreeMap::new();
        for (&name, wanted) in self.wanted.iter_mut().filter(|(_, w)| w.ask_at <= context.now) {
            let sender = name.sender(context.layout());
            // A replica that is catching up asks for everything, so one copy must usually do.
            let only = self.peers.that_sent(sender, name.epoch).filter(|_| wanted.times_asked == 0);
            for node in context.layout().nodes_of(sender) {
                if only.is_none_or(|only| only == node) {
                    asks.entry(node).or_default().push(name);
                }
            }
            let backoff = 2u32.saturating_pow(wanted.times_asked).min(MOST_BACKOFF);
            wanted.ask_at = context.now + context.settings().ask_after * backoff;
            wanted.times_asked = wanted.times_asked.saturating_add(1);
        }
        self.ask_at = self.wanted.values().map(|w| w.ask_at).min().unwrap_or(Duration::MAX);
        for (node, names) in asks {
            context.mesh(MeshCommand::Send(node, Message::Want(names)));
        }
    }

    pub fn deadline(&self) -> Duration {
        self.ask_at
    }

    /// Sends the digests that have piled up, and forgets those of epochs long done.
    pub fn settle(&mut self, context: &mut Context) {
        for (node, digests) in std::mem::take(&mut self.digests) {
            context.mesh(MeshCommand::Send(node, Message::Digests(digests)));
        }
        let oldest = context.done.minus(COMPARED_EPOCHS);
        while let Some(entry) = self.seen.first_entry().filter(|entry| entry.key().epoch < oldest) {
            entry.remove();
        }
        while let Some(entry) = self.kept.first_entry().filter(|e| *e.key() <= context.complete) {
            self.kept_bytes -= entry.remove();
        }
    }

    /// The size of the data that must be kept until another checkpoint is complete.
    pub fn kept_bytes(&self) -> u64 {
        self.kept_bytes
    }

    /// What other shards still owe for an epoch.
    pub fn wanted(&self, epoch: Epoch) -> impl Iterator<Item = Name> {
        self.wanted.keys().copied().filter(move |name| name.epoch == epoch)
    }
}
