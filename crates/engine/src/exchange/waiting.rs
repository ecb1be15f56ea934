//! The receiver's side: waiting for named payloads, and asking for them once they are overdue.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Message, Name, NodeId, Spillable};

use super::{Content, Exchange, Seen};
use crate::context::Context;
use crate::{MeshCommand, Stop};

/// A large payload comes late when the network is busy, which is the worst time to ask for it
/// twice.
const PATIENCE_PER_BYTE: Duration = Duration::from_nanos(50);

/// Asking backs off to this many times the first wait, so as not to feed a congested network.
const MOST_BACKOFF: u32 = 8;

pub(super) struct Wanted {
    ask_at: Duration,
    pub times_asked: u32,
    /// The one replica that was asked last time, if it was only one.
    asked_only: Option<NodeId>,
}

/// Waits for several payloads, to be used together.
pub(crate) struct Gather {
    names: Vec<Name>,
    bodies: Vec<Spillable>,
}

impl Exchange {
    /// Starts to wait for payloads. What peers have already sent in vain is asked for at once.
    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>, context: &Context) -> Gather {
        let names: Vec<_> = names.into_iter().collect();
        for &name in &names {
            let sender = name.sender(context.layout());
            let content = self.seen.get(&name).map(|seen| &seen.content);
            if sender == context.shard() || matches!(content, Some(Content::Arrived(_))) {
                continue;
            }
            let ask_at =
                match (content, self.peers.best_to_ask(sender, name.epoch, &context.builds)) {
                    (Some(Content::Offered(_, ask_at)), _) => *ask_at,
                    (Some(Content::Dropped), _) | (_, Some(_)) => context.now,
                    // The sender is ahead within the epoch, and has probably sent this in vain too.
                    _ if self.was_asked_for_slice_before(name) => context.now,
                    (_, None) => context.now + context.settings().ask_after,
                };
            self.wanted.insert(name, Wanted { ask_at, times_asked: 0, asked_only: None });
            self.ask_at = self.ask_at.min(ask_at);
        }
        Gather { bodies: Vec::with_capacity(names.len()), names }
    }

    fn was_asked_for_slice_before(&self, name: Name) -> bool {
        let before = name.slice.checked_sub(1).map(|slice| Name { slice, ..name });
        before.and_then(|name| self.seen.get(&name)).is_some_and(|seen| seen.was_asked_for)
    }

    /// Once all the payloads of a gather are here, ends it and returns the bodies in its order.
    pub fn collect(&mut self, gather: &mut Option<Gather>) -> Option<Vec<Spillable>> {
        let Gather { names, bodies } = gather.as_mut()?;
        for name in &names[bodies.len()..] {
            let Content::Arrived(body) = &self.seen.get(name)?.content else { return None };
            bodies.push(body.clone());
        }
        for name in names {
            if let Some(seen) = self.seen.get_mut(name)
                && let Content::Arrived(body) = std::mem::replace(&mut seen.content, Content::Used)
            {
                self.unused_bytes -= body.len();
            }
        }
        gather.take().map(|gather| gather.bodies)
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
        let partner = partner_of(from, context);
        if partner != from && self.peers.is_gone(partner, context.now) {
            context.tell([from], Message::Cover);
        }
        let patience = context.settings().hedge_after + PATIENCE_PER_BYTE * bytes;
        let is_missed = self.peers.is_missed(partner) || !context.builds.is_source(partner);
        let ask_at = if is_missed { context.now } else { context.now + patience };
        *content = Content::Offered(from, ask_at);
        if let Some(wanted) = self.wanted.get_mut(&name) {
            *wanted = Wanted { ask_at, times_asked: 0, asked_only: None };
            self.ask_at = self.ask_at.min(ask_at);
        }
        Ok(())
    }

    /// A peer is back: what it owes is asked for without the usual wait.
    pub fn ask_again(&mut self, peer: NodeId, context: &Context) {
        for (name, wanted) in &mut self.wanted {
            if name.sender(context.layout()) == peer.shard {
                *wanted = Wanted { ask_at: context.now, times_asked: 0, asked_only: None };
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
        for (&name, wanted) in self.wanted.iter_mut().filter(|(_, it)| it.ask_at <= now) {
            let sender = name.sender(context.layout());
            // A replica that is catching up asks for everything, so one copy must usually do.
            let only = match self.seen.get(&name).map(|seen| &seen.content) {
                _ if wanted.times_asked > 0 && !planted!("only-one-replica-is-asked") => None,
                Some(&Content::Offered(by, _)) => {
                    self.peers.note_missed(partner_of(by, context), now);
                    Some(by)
                }
                // The only one that is known to have it may be dead, and each slice would wait for it.
                _ => self
                    .peers
                    .best_to_ask(sender, name.epoch, &context.builds)
                    .filter(|&it| !self.peers.is_missed(it)),
            };
            if let Some(silent) = std::mem::replace(&mut wanted.asked_only, only) {
                self.peers.note_missed(silent, now);
            }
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
        self.ask_at = self.wanted.values().map(|it| it.ask_at).min().unwrap_or(Duration::MAX);
        for (node, names) in asks {
            context.mesh(MeshCommand::Send(node, Message::Want(names)));
        }
    }

    pub fn deadline(&self) -> Duration {
        self.riders_leave_at.map_or(self.ask_at, |at| at.min(self.ask_at))
    }

    /// What other shards still owe for an epoch.
    pub fn wanted(&self, epoch: Epoch) -> impl Iterator<Item = Name> {
        self.wanted.keys().copied().filter(move |name| name.epoch == epoch)
    }
}

/// The replica of a peer's shard that pushes large payloads to this one.
fn partner_of(peer: NodeId, context: &Context) -> NodeId {
    NodeId { replica: context.setup.node.replica, ..peer }
}
