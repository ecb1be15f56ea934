//! The produced batches that wait for their verdicts.
//!
//! They outlast the replica that they were given to. Their stamps make it safe to give them to the
//! next one, so a state sync or a reconfiguration delays a producer and does not fail it.
//!
//! This is also where the node notices a stall, during which it takes no idempotent client's batch.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ledgerline_engine::{Input, PRODUCE_PATIENCE};
use ledgerline_protocol::topics::{Produced, Verdict};
use ledgerline_protocol::{NodeId, Ticket};
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot::{self, error::RecvError};
use tokio_util::sync::CancellationToken;

/// Clients wait up to 1.2 s before they retry. This is longer, so that they get their turn however
/// slow each epoch is.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// The listener's memory bounds them.
#[derive(Clone)]
pub(crate) struct Producers(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The replica that takes new batches, if one does.
    replica: Option<(NodeId, Inputs)>,
    has_stopped: bool,
    next_number: u64,
    /// By their tickets' numbers.
    sent: BTreeMap<u64, Waiter>,
    /// For the next replica, oldest first.
    held: Vec<Waiter>,
    /// Since when batches that want an answer have waited here, with no verdict on any.
    unanswered_since: Option<Instant>,
    /// Since when epochs have been under way, with none done and no verdict.
    unfinished_since: Option<Instant>,
    /// Cancelled at the end of a stall that somebody waits out.
    resumed: Option<CancellationToken>,
    will_withdraw: bool,
}

/// A batch's verdict, or an error if that is unknown. Dropping it withdraws an idempotent client's batch.
pub(crate) struct AwaitedVerdict(oneshot::Receiver<Verdict>, Producers);

impl Future for AwaitedVerdict {
    type Output = Result<Verdict, RecvError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context)
    }
}

impl Drop for AwaitedVerdict {
    fn drop(&mut self) {
        if self.0.is_terminated() {
            return;
        }
        self.0.close();
        // A connection drops many at once, and one search finds them all.
        if let Ok(runtime) = Handle::try_current()
            && !std::mem::replace(&mut self.1.0.lock().will_withdraw, true)
        {
            let producers = self.1.clone();
            runtime.spawn(async move { producers.0.lock().withdraw_abandoned() });
        }
    }
}

struct Waiter {
    batch: Produced,
    since: Instant,
    wake: oneshot::Sender<Verdict>,
}

impl Default for Producers {
    fn default() -> Producers {
        // A replay gives verdicts on the tickets of earlier processes, which must match no new one.
        let next_number = if planted!("producers-tickets-start-at-zero") {
            0
        } else {
            rand::random::<u64>() >> 1
        };
        Producers(Arc::new(Mutex::new(State { next_number, ..State::default() })))
    }
}

impl Producers {
    /// Gives the batches their tickets, and sends them on.
    pub fn send(&self, batches: Vec<Produced>) -> Vec<AwaitedVerdict> {
        let since = Instant::now();
        let waiter = |batch| {
            let (wake, verdict) = oneshot::channel();
            (Waiter { batch, since, wake }, AwaitedVerdict(verdict, self.clone()))
        };
        let (waiters, verdicts) = batches.into_iter().map(waiter).unzip();
        let mut state = self.0.lock();
        state.send(waiters);
        state.review_stall();
        verdicts
    }

    /// If the ledger is stalled, the end of that stall.
    pub fn stall(&self) -> Option<impl Future<Output = ()> + use<>> {
        let mut state = self.0.lock();
        state.is_stalled().then(|| state.resumed.get_or_insert_default().clone().cancelled_owned())
    }

    /// Notes that the replica has done an epoch, or has begun one after a time without any.
    pub fn note_progress(&self, has_unfinished_epochs: bool) {
        let mut state = self.0.lock();
        state.unfinished_since = has_unfinished_epochs.then(Instant::now);
        state.review_stall();
    }

    /// Gives a new replica all that waits, in the order in which it came.
    pub fn hand_over(&self, node: NodeId, inputs: &Inputs) {
        let mut state = self.0.lock();
        state.replica = Some((node, inputs.clone()));
        let all =
            std::mem::take(&mut state.sent).into_values().chain(std::mem::take(&mut state.held));
        state.send(all.filter(|waiter| waiter.since.elapsed() < PRODUCE_PATIENCE).collect());
        state.review_stall();
    }

    /// Keeps new batches for the next replica.
    pub fn hold(&self) {
        self.0.lock().replica = None;
    }

    pub fn deliver(&self, verdicts: Vec<(u64, Option<Verdict>)>) {
        let mut state = self.0.lock();
        let end = |(number, verdict): (u64, Option<_>)| state.sent.remove(&number).zip(verdict);
        let ended = Vec::from_iter(verdicts.into_iter().filter_map(end));
        if !ended.is_empty() {
            state.unanswered_since = None;
            state.unfinished_since = state.unfinished_since.map(|_| Instant::now());
        }
        state.review_stall();
        drop(state);
        // A connection waits for its oldest batch. Woken last, it finds the others answered too.
        ended.into_iter().rev().for_each(|(waiter, verdict)| _ = waiter.wake.send(verdict));
    }

    pub fn are_all_settled(&self) -> bool {
        self.0.lock().sent.is_empty()
    }

    /// Ends every wait without a verdict, now and from now on.
    pub fn abandon_all(&self) {
        let mut state = self.0.lock();
        (state.replica, state.has_stopped) = (None, true);
        (state.sent, state.held, state.unfinished_since) = Default::default();
        state.review_stall();
    }
}

impl State {
    fn is_stalled(&self) -> bool {
        let mut waits = [self.unanswered_since, self.unfinished_since].into_iter().flatten();
        waits.any(|since| since.elapsed() >= STALLED_AFTER)
    }

    fn review_stall(&mut self) {
        // A batch that is sent only once can wait minutes for its schema, while the ledger runs.
        let mut waiters = self.sent.values().rev().chain(&self.held);
        let is_waiting = waiters.any(|waiter| !waiter.batch.is_sent_once);
        self.unanswered_since =
            is_waiting.then(|| self.unanswered_since.unwrap_or_else(Instant::now));
        if self.resumed.is_some() && !self.is_stalled() {
            self.resumed.take().iter().for_each(CancellationToken::cancel);
        }
    }

    fn withdraw_abandoned(&mut self) {
        let is_abandoned = |waiter: &Waiter| {
            waiter.wake.is_closed() && waiter.batch.stamp.producer.to_kafka().is_some()
        };
        self.will_withdraw = false;
        self.held.retain(|waiter| !is_abandoned(waiter));
        let abandoned = self.sent.extract_if(.., |_, waiter| is_abandoned(waiter));
        let numbers = Vec::from_iter(abandoned.map(|(number, _)| number));
        if let Some((_, inputs)) = self.replica.as_ref().filter(|_| !numbers.is_empty()) {
            inputs.send(Input::WithdrawProduced(numbers));
        }
        self.review_stall();
    }

    fn send(&mut self, waiters: Vec<Waiter>) {
        let Some((node, inputs)) = self.replica.as_ref().filter(|_| !waiters.is_empty()) else {
            return self.held.extend(waiters.into_iter().filter(|_| !self.has_stopped));
        };
        let mut batches = Vec::with_capacity(waiters.len());
        for mut waiter in waiters {
            self.next_number += 1;
            waiter.batch.ticket = Ticket { node: *node, number: self.next_number };
            batches.push(waiter.batch.clone());
            self.sent.insert(self.next_number, waiter);
        }
        inputs.send(Input::Produce(batches));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use ledgerline_api::erased::StreamId;
    use ledgerline_protocol::topics::{ProducerId, Stamp};
    use ledgerline_protocol::{Epoch, Partition};

    use super::*;

    fn batch_of(producer: ProducerId) -> Produced {
        let (producer_epoch, sequence, unanswered, is_oldest, sample) = Default::default();
        Produced {
            ticket: Ticket::FIRST,
            attempt: 0,
            partition: Partition::of_source(StreamId(0), 0),
            stamp: Stamp {
                producer,
                producer_epoch,
                sequence,
                count: 1,
                unanswered,
                is_oldest,
                sample,
                checksum: None,
            },
            newest_timestamp_ms: 0,
            expanded_bytes: 0,
            schema_ids: Vec::new(),
            is_sent_once: false,
            bytes: "records".into(),
        }
    }

    #[tokio::test]
    async fn only_an_idempotent_clients_abandoned_batch_is_withdrawn() {
        let (producers, (inputs, given)) = (Producers::default(), Inputs::new());
        producers.hand_over(Ticket::FIRST.node, &inputs);
        let (client, connection) =
            (ProducerId::from_kafka(1), ProducerId::of_connection(Epoch(0), 1));
        let mut verdicts = producers.send([client, client, connection].map(batch_of).into());
        let Ok(Ok(Input::Produce(batches))) = given.try_recv() else { panic!("nothing was sent") };
        verdicts.truncate(1);
        tokio::task::yield_now().await;
        let Ok(Ok(Input::WithdrawProduced(numbers))) = given.try_recv() else {
            panic!("nothing was withdrawn")
        };
        assert_eq!(numbers, [batches[1].ticket.number]);
    }

    #[test]
    fn a_batch_that_wants_no_answer_may_wait_for_its_schema_without_a_stall() {
        let (producers, (inputs, _given)) = (Producers::default(), Inputs::new());
        producers.hand_over(Ticket::FIRST.node, &inputs);
        let batch = batch_of(ProducerId::of_connection(Epoch(0), 1));
        let _verdicts = producers.send(vec![Produced { is_sent_once: true, ..batch }]);
        std::thread::sleep(STALLED_AFTER);
        assert!(producers.stall().is_none());
    }

    #[test]
    fn a_stall_of_the_epochs_or_of_the_verdicts_lasts_until_those_go_on() {
        let [idle, busy, waiting] = [(); 3].map(|()| Producers::default());
        let (inputs, _given) = Inputs::new();
        idle.note_progress(false);
        busy.note_progress(true);
        waiting.hand_over(Ticket::FIRST.node, &inputs);
        let _verdicts = waiting.send(vec![batch_of(ProducerId::from_kafka(1)); 2]);
        std::thread::sleep(STALLED_AFTER);
        assert!(idle.stall().is_none());
        let stalls = [&busy, &waiting].map(|producers| producers.stall().unwrap());
        busy.note_progress(true);
        let number = waiting.0.lock().next_number;
        waiting.deliver(vec![(number, Some(Verdict::Taken(0)))]);
        assert_eq!(stalls.map(FutureExt::now_or_never), [Some(()); 2]);
    }
}
