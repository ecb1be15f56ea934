//! Lane 0's intake for requests about consumer groups.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::topics::{GroupAnswer, GroupCall};
use ledgerline_protocol::{Epoch, Reply, Ticket};

use super::{Draft, Intake, Ordered, Turn};
use crate::context::Context;
use crate::sequencer::head::Head;

/// What may wait, and so what a batch holds. The call that crosses this still gets in. Whoever made
/// one that is dropped asks again.
const MOST_WAITING_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct GroupCalls {
    waiting: Vec<GroupCall>,
    waiting_bytes: usize,
    /// Answers leave only once their epoch is done, as a batch may be dropped with its configuration.
    ordered: VecDeque<(Epoch, Ticket, GroupAnswer)>,
}

impl GroupCalls {
    pub fn push(&mut self, call: GroupCall) {
        if self.waiting_bytes < MOST_WAITING_BYTES {
            self.waiting_bytes += call.bytes();
            self.waiting.push(call);
        }
    }

    fn take(&mut self) -> Vec<GroupCall> {
        self.waiting_bytes = 0;
        std::mem::take(&mut self.waiting)
    }
}

impl Intake for GroupCalls {
    fn is_due(&self, turn: &Turn, _: &Context) -> bool {
        turn.takes_reads && !self.waiting.is_empty()
    }

    fn cut(&mut self, draft: &mut Draft, turn: &Turn, _: &mut Context) {
        if turn.takes_reads {
            draft.group_calls = self.take();
        }
    }

    fn handle_ordered(&mut self, Ordered { batch, .. }: Ordered, head: &mut Head, _: &mut Context) {
        let mut tickets = Vec::new();
        for GroupCall { ticket, request } in &batch.group_calls {
            let at = (head.epoch, head.state.time);
            let answer = head.state.consumer_groups.handle(request, at, batch.header.format);
            self.ordered.push_back((head.epoch, *ticket, answer));
            tickets.push(*ticket);
        }
        if !tickets.is_empty() {
            tickets.sort();
            let left =
                self.take().into_iter().filter(|it| tickets.binary_search(&it.ticket).is_err());
            left.for_each(|call| self.push(call));
        }
    }

    /// Whoever made those calls asks again.
    fn give_up_under_way(&mut self, _: Duration) {}

    fn advance(&mut self, context: &mut Context) {
        while let Some((epoch, Ticket { node, number }, answer)) =
            self.ordered.pop_front_if(|it| it.0 <= context.done)
        {
            let body = Bytes::from(answer.encode(epoch)).into();
            context.reply(node, vec![Reply { number, body }]);
        }
    }
}
