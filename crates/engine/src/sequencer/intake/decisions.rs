//! The intake for operators' decisions.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Proposal, Ticket};

use super::{Draft, Intake, Ordered, Turn};
use crate::LogCommand;
use crate::context::Context;
use crate::sequencer::head::Head;

/// The most decisions that wait for a batch. Whoever proposed one that is dropped asks again.
const MOST_WAITING: usize = 256;

#[derive(Default)]
pub(crate) struct Decisions {
    waiting: Vec<Proposal>,
    /// Those that are logged in epochs that are not done. They are acknowledged only then, as a
    /// batch may still be dropped with its configuration.
    ordered: VecDeque<(Epoch, Ticket)>,
}

impl Decisions {
    pub fn push(&mut self, proposal: Proposal) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push(proposal);
        }
    }
}

impl Intake for Decisions {
    fn is_due(&self, _: &Turn, _: &Context) -> bool {
        !self.waiting.is_empty()
    }

    fn cut(&mut self, draft: &mut Draft, _: &Turn, _: &mut Context) {
        draft.proposals = std::mem::take(&mut self.waiting);
    }

    fn handle_ordered(
        &mut self,
        Ordered { batch, .. }: Ordered,
        head: &mut Head,
        context: &mut Context,
    ) {
        self.waiting.retain(|waiting| !batch.proposals.contains(waiting));
        for Proposal { ticket, decision } in batch.proposals.iter().cloned() {
            let is_of_this_topic =
                batch.header.configuration >= head.state.topic_since(decision.topic());
            if is_of_this_topic && !head.state.decisions.contains(&decision) {
                head.state.decisions.push(decision.clone());
                context.log(LogCommand::Decided(decision));
            }
            self.ordered.push_back((head.epoch, ticket));
        }
    }

    /// Whoever proposed them asks again.
    fn give_up_under_way(&mut self, _: Duration) {}

    fn advance(&mut self, context: &mut Context) {
        while let Some((_, ticket)) = self.ordered.pop_front_if(|it| it.0 <= context.done) {
            context.acknowledge(ticket);
        }
    }
}
