//! Getting named data from one shard to another, whichever replicas happen to be alive.
//!
//! Every replica of the sender pushes its copy to every replica of the receiver, and the first to
//! arrive is used. Later copies are only compared. Large data is pushed only to the replica with the
//! sender's own number and offered to the others, which take the offer if their copy is late.
//!
//! Nothing is acknowledged: senders keep what they
//! sent, and a receiver asks by name for whatever it still lacks.

mod peers;
mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use self::peers::Peers;
use self::relay::{Grid, RELAYED_EPOCHS, Relay, by_shard};
use crate::context::Context;
use crate::{
    Bundle, Data, Epoch, Hop, Layout, MeshCommand, Message, Name, NodeId, Progress, ShardId, Stop,
};

/// For how many done epochs late copies are still compared.
const COMPARED_EPOCHS: u64 = 256;

/// Large data comes late when the network is busy, which is the worst time to ask for it twice.
const PATIENCE_PER_BYTE: Duration = Duration::from_nanos(50);

/// Asking backs off to this many times the first wait, so as not to feed a congested network.
const MOST_BACKOFF: u32 = 8;

pub(crate) struct Exchange {
    pub peers: Peers,
    /// `None` if there are too few shards to be worth a hop.
    relay: Option<Relay>,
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
    /// This peer has it, and is to be asked at this time.
    Offered(NodeId, Duration),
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
    pub fn new(context: &Context) -> Exchange {
        let Layout { shards, relay_above_shards, .. } = *context.layout();
        Exchange {
            peers: Peers::new(context.layout(), context.settings().progress_interval),
            relay: (shards > relay_above_shards).then(|| Relay::new(Grid::new(shards))),
            seen: BTreeMap::new(),
            wanted: BTreeMap::new(),
            ask_at: Duration::MAX,
            news: BTreeSet::new(),
            digests: BTreeMap::new(),
            kept: BTreeMap::new(),
            kept_bytes: 0,
        }
    }

    /// Sends data straight to its receiver.
    pub fn send(&mut self, data: Data, context: &mut Context) -> Result<(), Stop> {
        self.keep([data], context)?.into_iter().for_each(|data| self.push(data, context));
        Ok(())
    }

    /// Sends one epoch's data to any number of shards.
    pub fn spread(
        &mut self,
        epoch: Epoch,
        all: Vec<Data>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let grid = self.relay.as_ref().map(|relay| relay.grid);
        let Some(grid) = grid.filter(|grid| all.len() > usize::from(grid.width)) else {
            return all.into_iter().try_for_each(|data| self.send(data, context));
        };
        let remote = self.keep(all, context)?;
        let (this, layout) = (context.shard(), context.layout());
        let relay_for = |data: &Data| grid.spreader_for(this, data.name.receiver(layout), epoch);
        by_shard(remote, relay_for).into_iter().try_for_each(|(relay, data)| {
            self.send_bundle(relay, Bundle { epoch, hop: Hop::Spread, data }, context)
        })
    }

    /// Sends all of this shard's loans for an epoch. Every shard does so once, even with none.
    pub fn lend(
        &mut self,
        epoch: Epoch,
        all: Vec<Data>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let Some(relay) = &self.relay else {
            return all.into_iter().try_for_each(|data| self.send(data, context));
        };
        let relay = relay.grid.collector_for(context.shard(), epoch);
        let data = self.keep(all, context)?;
        self.send_bundle(relay, Bundle { epoch, hop: Hop::Collect, data }, context)
    }

    /// Takes in the data that is for this shard itself. Keeps the rest, and returns it.
    fn keep(
        &mut self,
        all: impl IntoIterator<Item = Data>,
        context: &mut Context,
    ) -> Result<Vec<Data>, Stop> {
        let mut remote = Vec::new();
        for data in all {
            if data.name.receiver(context.layout()) == context.shard() {
                // Each replica makes this for itself, and can make it again.
                for sibling in context.siblings() {
                    self.digests.entry(sibling).or_default().push((data.name, data.digest));
                }
                self.record(context.setup.node, data.name, data.digest, Some(data.body))?;
            } else {
                *self.kept.entry(data.name.epoch).or_default() += data.body.len() as u64;
                self.kept_bytes += data.body.len() as u64;
                context.mesh(MeshCommand::Keep(data.clone()));
                remote.push(data);
            }
        }
        Ok(remote)
    }

    fn push(&mut self, data: Data, context: &mut Context) {
        for node in context.layout().nodes_of(data.name.receiver(context.layout())) {
            if self.peers.is_done_with(node, data.name.epoch) {
                self.digests.entry(node).or_default().push((data.name, data.digest));
            } else if node.replica != context.setup.node.replica
                && data.body.len() >= context.settings().offer_from_bytes
            {
                context.mesh(MeshCommand::Send(
                    node,
                    Message::Offer(
                        data.name,
                        data.digest,
                        u32::try_from(data.body.len()).unwrap_or(u32::MAX),
                    ),
                ));
            } else {
                context.mesh(MeshCommand::Send(node, Message::Data(data.clone())));
            }
        }
    }

    fn send_bundle(
        &mut self,
        to: ShardId,
        bundle: Bundle,
        context: &mut Context,
    ) -> Result<(), Stop> {
        if to == context.shard() {
            return self.handle_bundle(context.setup.node, bundle, context);
        }
        let forgotten = bundle.epoch.plus(RELAYED_EPOCHS);
        let nodes = context.layout().nodes_of(to);
        let nodes = nodes.filter(|&node| !self.peers.is_done_with(node, forgotten));
        context.tell(nodes, Message::Bundle(bundle));
        Ok(())
    }

    pub fn handle_bundle(
        &mut self,
        from: NodeId,
        bundle: Bundle,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let epoch = bundle.epoch;
        if bundle.hop == Hop::Deliver {
            return bundle.data.into_iter().try_for_each(|Data { name, digest, body }| {
                self.receive(from, (name, digest), Some(body), context)
            });
        }
        let Some(relay) = &mut self.relay else { return Ok(()) };
        relay.pass_on(from, bundle, context.layout())?.into_iter().try_for_each(|(to, data)| {
            self.send_bundle(to, Bundle { epoch, hop: Hop::Deliver, data }, context)
        })
    }

    /// Takes in a copy of some data, or only its digest.
    pub fn receive(
        &mut self,
        from: NodeId,
        (name, digest): (Name, u64),
        body: Option<Bytes>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let (sender, receiver) = (name.sender(context.layout()), name.receiver(context.layout()));
        if sender.0 >= context.layout().shards || receiver != context.shard() {
            return Err(Stop::Corrupt(format!("{from} sent {name}, which is not for this shard")));
        }
        context.learn_begun(name.epoch);
        // A replica that is catching up sends plenty, and is still not worth waiting for.
        if name.epoch > context.done {
            self.peers.note_missed(from, false);
        }
        if name.epoch > context.window_end() {
            self.peers.note_dropped(NodeId { shard: sender, ..from }, name.epoch);
            return Ok(());
        }
        self.record(from, name, digest, body.filter(|_| name.epoch > context.done))
    }

    pub fn handle_offer(
        &mut self,
        from: NodeId,
        (name, digest): (Name, u64),
        bytes: u32,
        context: &mut Context,
    ) -> Result<(), Stop> {
        self.receive(from, (name, digest), None, context)?;
        let Some(Seen { content: content @ Content::Missing, .. }) = self.seen.get_mut(&name)
        else {
            return Ok(());
        };
        let patience = context.settings().hedge_after + PATIENCE_PER_BYTE * bytes;
        let is_missed = self.peers.is_missed(partner_of(from, context));
        let ask_at = if is_missed { context.now } else { context.now + patience };
        *content = Content::Offered(from, ask_at);
        if let Some(wanted) = self.wanted.get_mut(&name) {
            *wanted = Wanted { ask_at, times_asked: 0 };
            self.ask_at = self.ask_at.min(ask_at);
        }
        Ok(())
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
            return Err(differ(seen.witness, from, name));
        }
        if let (Content::Missing | Content::Offered(..), Some(body)) = (&seen.content, body) {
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
            let ask_at = match (content, self.peers.that_sent(sender, name.epoch)) {
                (Some(Content::Offered(_, ask_at)), _) => *ask_at,
                (_, Some(_)) => context.now,
                (_, None) => context.now + context.settings().ask_after,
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
        let now = context.now;
        for (&name, wanted) in self.wanted.iter_mut().filter(|(_, w)| w.ask_at <= now) {
            let sender = name.sender(context.layout());
            // A replica that is catching up asks for everything, so one copy must usually do.
            let only = match self.seen.get(&name).map(|seen| &seen.content) {
                _ if wanted.times_asked > 0 => None,
                Some(&Content::Offered(by, _)) => {
                    self.peers.note_missed(partner_of(by, context), true);
                    Some(by)
                }
                _ => self.peers.that_sent(sender, name.epoch),
            };
            for node in context.layout().nodes_of(sender) {
                if only.is_none_or(|only| only == node) {
                    asks.entry(node).or_default().push(name);
                }
            }
            context.trace(name.epoch).asked += 1;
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

    /// Tells every peer of this replica's progress in turn, a few at a time.
    pub fn tell_progress(&mut self, progress: Progress, context: &mut Context) {
        context.tell(self.peers.next_to_tell(), Message::Progress(progress));
    }

    /// Tells enough peers at once that all will know after they have done the same.
    pub fn spread_progress(&mut self, progress: Progress, context: &mut Context) {
        let (layout, this) = (context.layout(), context.shard());
        let grid = self.relay.as_ref().map(|relay| relay.grid);
        let near = |node: &NodeId| grid.is_none_or(|grid| grid.are_neighbours(this, node.shard));
        let peers: Vec<_> = layout.all_nodes().filter(near).collect();
        context.tell(peers, Message::Progress(progress));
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

/// The replica of a peer's shard that pushes large data to this one.
fn partner_of(peer: NodeId, context: &Context) -> NodeId {
    NodeId { replica: context.setup.node.replica, ..peer }
}

fn differ(one: NodeId, other: NodeId, name: Name) -> Stop {
    Stop::Diverged(format!("the copies of {name} from {one} and from {other} differ"))
}
