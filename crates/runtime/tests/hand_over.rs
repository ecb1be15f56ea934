//! Posted requests that outlast their replica, with the real gateway's queue and a real engine.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Input, LogCommand, Output, Replica, Setup};
use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, Layout, NodeId, Post, PostOutcome, PostReply, Request, RequestKey,
    Settings, ShardId, Ticket,
};
use ledgerline_runtime::gateway::{Allowance, Failure, WaitingClients};
use ledgerline_support::Inputs;
use tokio::sync::Semaphore;

const NODE: NodeId = NodeId { shard: ShardId(0), replica: 0 };
/// More than the driver gives a replica between two polls, so that the replica can find its lane
/// busy before it has been given them all.
const REQUESTS: u64 = 100;

/// One replica of a ledger that has no other, started from the first checkpoint.
struct Bench<'a> {
    replica: Replica,
    posts: &'a WaitingClients,
    now: Duration,
    appended: Vec<Bytes>,
}

impl Bench<'_> {
    fn new(posts: &WaitingClients, settings: Settings) -> Bench<'_> {
        let application = Arc::new(tallyway::application());
        let layout = Layout::new(&application, 1, 1, 1);
        let genesis = Checkpoint::genesis(&layout, []);
        let setup = Setup {
            application,
            ledger: 1,
            configuration: 0,
            layout,
            node: NODE,
            settings,
            spill: Default::default(),
            filter: Default::default(),
            issuer: Default::default(),
        };
        let keys = ledgerline_engine::RestoredKeys::new(&genesis, &setup.layout, setup.node.shard);
        let replica = Replica::resume(setup, &genesis, keys, Duration::ZERO);
        Bench { replica, posts, now: Duration::ZERO, appended: Vec::new() }
    }

    /// Polls the replica after each input, and after each answer to what it asks for.
    fn give(&mut self, inputs: impl IntoIterator<Item = Input>) {
        let mut inputs = VecDeque::from_iter(inputs);
        while let Some(input) = inputs.pop_front() {
            self.replica.handle(input, self.now);
            while let Some(output) = self.replica.poll(self.now) {
                match output {
                    Output::Job(job) => inputs.push_back(Input::Finished(job.run())),
                    Output::Fetch(fetch) => {
                        let mut fetched = fetch.answer();
                        fetch.keys().for_each(|_| fetched.push(None));
                        inputs.push_back(Input::Fetched(fetched));
                    }
                    Output::Log(LogCommand::Append { batch, .. }) => self.appended.push(batch),
                    Output::Posted(replies) => self.posts.deliver(replies),
                    Output::Stop(stop) => panic!("{stop}"),
                    _ => {}
                }
            }
        }
    }

    /// Lets a second pass, which is time enough to cut a batch or to ask after an answer.
    fn wait(&mut self) {
        self.now += Duration::from_secs(1);
        self.give([Input::Backlog(false)]);
    }
}

fn log_of(batches: Vec<Bytes>) -> Input {
    Input::Log { lane: LaneId(0), records: (0..).zip(batches).collect(), at_end: true }
}

fn post(number: u64) -> Post {
    let request = Request {
        ticket: Ticket { node: NODE, number: 0 },
        key: RequestKey([number, 0]),
        is_keyed: false,
        fingerprint: Default::default(),
        stream: StreamId(0),
        lines: 1,
        sent_ms: None,
        after: Epoch(0),
    };
    Post::new(request, [&b"{}"[..]].into_iter())
}

/// A refusal tells a client that it may send its events again, and they would then run twice.
#[test]
fn a_request_that_an_earlier_replica_ordered_is_not_refused_by_a_busy_lane() {
    let (posts, (inputs, queued)) = (WaitingClients::default(), Inputs::new());
    let queued = || queued.try_iter().map(Result::unwrap);
    let allowance = Allowance::new(1 << 20, &Arc::new(Semaphore::new(0)));

    // The first replica appends the requests to the order log, and ends before it reads them back.
    let mut first = Bench::new(&posts, Settings::default());
    posts.hand_over(NODE, &inputs);
    let claims: Vec<_> = (0..REQUESTS).map(|it| posts.send(post(it), allowance.clone())).collect();
    first.give(queued().chain([log_of(Vec::new())]));
    first.wait();
    assert!(!first.appended.is_empty());

    // The next has room for one request, and is given them all before it has read the log.
    let mut next = Bench::new(&posts, Settings { post_buffer_bytes: 1, ..Settings::default() });
    posts.hand_over(NODE, &inputs);
    next.give(queued().chain([log_of(first.appended.clone())]));
    // The answers wait for the receipts that it has appended.
    next.give([log_of([first.appended, next.appended.clone()].concat())]);
    next.wait();

    for (number, claim) in claims.into_iter().enumerate() {
        let answer = claim.answer().now_or_never().map(|answer| answer.map(drop));
        assert!(matches!(answer, Some(Ok(()))), "request {number} ran, and got {answer:?}");
    }
}

/// A client that is told that its request has expired gives up on it, though it may be new.
#[test]
fn a_request_whose_gateway_was_far_behind_has_an_unknown_outcome_and_has_not_expired() {
    let (posts, (inputs, queued)) = (WaitingClients::default(), Inputs::new());
    posts.hand_over(NODE, &inputs);
    let claim = posts.send(post(0), Allowance::new(0, &Arc::new(Semaphore::new(0))));
    let Ok(Ok(Input::Post { post, .. })) = queued.try_recv() else { panic!("it was not sent") };
    let number = post.request.ticket.number;
    posts.deliver(vec![PostReply { number, outcome: PostOutcome::Stale }]);
    let answer = claim.answer().now_or_never().map(|answer| answer.map(drop));
    assert!(matches!(answer, Some(Err(Failure::OutcomeUnknown(_)))), "it got {answer:?}");
}
