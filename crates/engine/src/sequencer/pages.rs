//! A sequencer's part in clients' scans: gathering a batch's pages from their
//! [owners](crate::owner::scans), and making replies of them.

use std::collections::BTreeMap;

use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{
    Digest, Epoch, LaneId, Layout, Name, Reply, ShardId, Spillable, Step, Ticket,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Setup;
use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::sequencer::answer::Answers;

/// The pages of one batch's scans.
#[derive(Default)]
pub(crate) struct Pages {
    /// The scans that each shard answers, in order.
    tickets: BTreeMap<ShardId, Vec<Ticket>>,
    awaited: Option<Gather>,
    /// One for each of those shards, once all have come.
    bodies: Vec<Spillable>,
}

impl Pages {
    pub fn of(batch: &Batch, layout: &Layout) -> Pages {
        let mut pages = Pages::default();
        for (ticket, scan) in batch.scans() {
            pages.tickets.entry(layout.owner_of(&scan.start)).or_default().push(ticket);
        }
        pages
    }

    /// Says whether they have all come.
    pub fn collect(
        &mut self,
        (epoch, LaneId(to)): (Epoch, LaneId),
        exchange: &mut Exchange,
        context: &Context,
    ) -> bool {
        if self.bodies.len() < self.tickets.len() {
            let name = |&ShardId(from): &_| Name { epoch, slice: 0, step: Step::Pages, from, to };
            let names = self.tickets.keys().map(name);
            self.awaited.get_or_insert_with(|| exchange.gather(names, context));
            self.bodies = exchange.collect(&mut self.awaited).unwrap_or_default();
        }
        self.bodies.len() == self.tickets.len()
    }

    /// Adds their replies, which the batch's receipt then covers too.
    pub fn answer(
        self,
        setup: &Setup,
        epoch: Epoch,
        answers: &mut Answers,
    ) -> Result<(), Malformed> {
        for (tickets, pages) in self.tickets.into_values().zip(&self.bodies) {
            let digest = answers.digest.get_or_insert(Digest { values: 0, names: Some(0) });
            pages.read(|pages| {
                let mut pages = Reader(pages);
                for Ticket { node, number } in tickets {
                    let (page, mut body) = (pages.bytes()?, Vec::new());
                    // A sum does not depend on which shard has which page.
                    digest.values = digest.values.wrapping_add(xxh3_64_with_seed(page, number));
                    body.put_number(epoch.0);
                    body.extend_from_slice(page);
                    let reply = Reply { number, body: setup.spill_if_huge(body) };
                    answers.replies.entry(node).or_default().push(reply);
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}
