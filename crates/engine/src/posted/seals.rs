//! The [seals](Seal) that wait at one replica of a lane, for a place in a batch or for their epoch
//! to be done.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::{Epoch, RequestKey, Seal, Ticket};

use crate::context::Context;

/// The most seals that wait for a batch. The gateway of one that is dropped asks again.
const MOST_WAITING: usize = 1024;

#[derive(Default)]
pub(crate) struct Seals {
    waiting: BTreeMap<(RequestKey, Ticket), Seal>,
    /// Those in this replica's batches that have not been read back.
    under_way: BTreeMap<(RequestKey, Ticket), Seal>,
    ordered: VecDeque<(Epoch, Ticket)>,
}

impl Seals {
    pub fn push(&mut self, seal: Seal) {
        if self.waiting.len() < MOST_WAITING && !self.under_way.contains_key(&id_of(&seal)) {
            self.waiting.insert(id_of(&seal), seal);
        }
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes all that wait, for the batch after those under way.
    pub fn take(&mut self) -> Vec<Seal> {
        let taken = self.waiting.values().copied().collect();
        self.under_way.append(&mut self.waiting);
        taken
    }

    /// Whether a batch under way holds a seal with this [entry](Seal::entry).
    pub fn is_under_way(&self, entry: RequestKey) -> bool {
        let next = self.under_way.range((entry, Ticket::FIRST)..).next();
        next.is_some_and(|(&(it, _), _)| it == entry)
    }

    pub fn give_up_under_way(&mut self) {
        std::mem::take(&mut self.under_way).into_values().for_each(|seal| self.push(seal));
    }

    pub fn handle_ordered(&mut self, epoch: Epoch, seals: &[Seal]) {
        for seal in seals {
            self.waiting.remove(&id_of(seal));
            self.under_way.remove(&id_of(seal));
            self.ordered.push_back((epoch, seal.ticket));
        }
    }

    /// Replies to the seals whose epochs are done. Until then another lane may still order a read
    /// before their requests' last lines, and a batch may be dropped with its configuration.
    pub fn acknowledge(&mut self, context: &mut Context) {
        while let Some((_, ticket)) = self.ordered.pop_front_if(|it| it.0 <= context.done) {
            context.acknowledge(ticket);
        }
    }
}

fn id_of(seal: &Seal) -> (RequestKey, Ticket) {
    (Seal::entry(seal.key, seal.sent_ms), seal.ticket)
}
