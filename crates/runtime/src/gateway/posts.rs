//! The posted requests that wait for their answers.
//!
//! They outlast the replica that they were given to. A key makes it safe to give them to the next
//! one, so a state sync or a reconfiguration delays a request and does not fail it.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::Input;
use ledgerline_protocol::{LineResults, NodeId, Post, PostOutcome, PostReply};
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Allowance, Failure};

pub(super) const NO_ROOM_FOR_RESULTS: &str =
    "the results are too large to keep; send smaller batches";
const FAR_BEHIND: &str = "this node was far behind the others when the request came";

/// The results of a request's lines, in order, each piece with its count of lines.
pub(super) type Pieces = Vec<(u16, LineResults)>;

/// A node's posted requests that have no answer yet.
pub struct WaitingClients(Mutex<State>);

struct State {
    /// The newest replica. What is sent to one that has ended is dropped.
    replica: Option<(NodeId, Inputs)>,
    next_number: u64,
    /// By their tickets' numbers.
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    post: Post,
    pieces: Pieces,
    lines: u16,
    bytes: usize,
    allowance: Arc<Allowance>,
    wake: oneshot::Sender<Result<Pieces, Failure>>,
}

/// A request's place among those that wait. Dropping it withdraws the request.
pub struct Claim<'a> {
    posts: &'a WaitingClients,
    number: u64,
    woken: oneshot::Receiver<Result<Pieces, Failure>>,
}

impl Default for WaitingClients {
    fn default() -> WaitingClients {
        // Start at random, so that late replies to an earlier process of this node match no new
        // request.
        let next_number = rand::random::<u64>() >> 1;
        WaitingClients(Mutex::new(State { replica: None, next_number, waiters: BTreeMap::new() }))
    }
}

impl WaitingClients {
    /// Gives a new replica the requests that the last one left unanswered.
    pub fn hand_over(&self, node: NodeId, inputs: &Inputs) {
        let mut state = self.0.lock();
        state.replica = Some((node, inputs.clone()));
        for waiter in state.waiters.values_mut() {
            (waiter.pieces, waiter.lines, waiter.bytes) = Default::default();
            waiter.post.request.ticket.node = node;
            if planted!("a-post-is-sent-again-under-a-new-key") {
                waiter.post.request.key.0[0] ^= u64::from(!waiter.post.request.is_keyed);
            }
            let is_new = planted!("a-handed-over-post-is-new");
            inputs.send(Input::Post { post: waiter.post.clone(), is_new });
        }
    }

    /// Gives the request a ticket, and sends it to the running replica.
    pub fn send(&self, mut post: Post, allowance: Arc<Allowance>) -> Claim<'_> {
        let (wake, woken) = oneshot::channel();
        let mut state = self.0.lock();
        let number = state.next_number;
        state.next_number += 1;
        let (node, inputs) = state.replica.as_ref().expect("a running replica was handed over to");
        (post.request.ticket.node, post.request.ticket.number) = (*node, number);
        inputs.send(Input::Post { post: post.clone(), is_new: true });
        let waiter = Waiter { post, pieces: Vec::new(), lines: 0, bytes: 0, allowance, wake };
        state.waiters.insert(number, waiter);
        Claim { posts: self, number, woken }
    }

    /// Takes the running replica's replies, and wakes the requests that they end.
    pub fn deliver(&self, replies: Vec<PostReply>) {
        let mut state = self.0.lock();
        for PostReply { number, outcome } in replies {
            let Some(waiter) = state.waiters.get_mut(&number) else { continue };
            let Some(verdict) = waiter.accept(outcome) else { continue };
            if verdict.is_err() {
                state.withdraw(number);
            }
            let Waiter { pieces, wake, .. } = state.waiters.remove(&number).expect("it waited");
            let _ = wake.send(verdict.map(|()| pieces));
        }
    }

    pub(super) fn are_all_settled(&self) -> bool {
        self.0.lock().waiters.is_empty()
    }

    /// Wakes every request without its answer.
    pub fn abandon_all(&self) {
        self.0.lock().waiters.clear();
    }
}

impl State {
    fn withdraw(&self, number: u64) {
        self.replica.iter().for_each(|(_, inputs)| inputs.send(Input::Withdraw(number)));
    }
}

impl Waiter {
    /// Takes a reply, and says how the request has ended if it has.
    fn accept(&mut self, outcome: PostOutcome) -> Option<Result<(), Failure>> {
        let failure = match outcome {
            PostOutcome::Ran { count, results, .. } => {
                if let LineResults::Text(text) = &results {
                    self.bytes += text.len();
                }
                self.lines += count;
                self.pieces.push((count, results));
                if self.allowance.covers(self.bytes) {
                    return (self.lines == self.post.request.lines).then_some(Ok(()));
                }
                Failure::OutcomeUnknown(NO_ROOM_FOR_RESULTS.into())
            }
            PostOutcome::KeyReused => Failure::KeyReused,
            PostOutcome::Expired => Failure::Expired,
            PostOutcome::Stale if planted!("a-stale-copy-is-called-expired") => Failure::Expired,
            PostOutcome::Stale => Failure::OutcomeUnknown(FAR_BEHIND.into()),
            PostOutcome::Busy => Failure::Busy,
            PostOutcome::Wanted => return None,
        };
        Some(Err(failure))
    }
}

impl Claim<'_> {
    pub async fn answer(mut self) -> Result<Pieces, Failure> {
        let stopped = || Failure::OutcomeUnknown("the node stopped before the results came".into());
        (&mut self.woken).await.unwrap_or_else(|_| Err(stopped()))
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut state = self.posts.0.lock();
        if state.waiters.remove(&self.number).is_some() {
            state.withdraw(self.number);
        }
    }
}
