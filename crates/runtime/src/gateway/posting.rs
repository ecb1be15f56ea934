//! A posted request's way through its gateway.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::StreamId;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::LONGEST_RECEIPT;
use ledgerline_engine::Input;
use ledgerline_protocol::{Epoch, LineResults, Metadata, Post, Request, RequestKey, Seal, Ticket};
pub use ledgerline_security::pauses::Moment;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::groups::Groups;
use super::posts::{NO_ROOM_FOR_RESULTS, Pieces};
use super::{Allowance, Failure, Gateway, READ_WAITS_MS, RESULT_PATIENCE, Running, State};
use crate::status::Phase;

const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);
const HELD_UP: &str = "the request may have waited so long at this node that its key is forgotten; \
    send it again, if it has an Idempotency-Time or its window has not passed";
const NOT_SEALED: &str = "the request is from before the window in which keys are kept, but the \
    ledger is stalled or out of this node's reach, and has not ruled out that an earlier copy runs";

/// The most single events that go together, and the size of the largest.
pub(super) const MOST_SINGLE_POSTS: usize = 64;
const LARGEST_SINGLE_BYTES: usize = 4 << 10;

/// The requests of one event that have neither a key nor metadata.
pub(super) type SinglePosts = Groups<StreamId, Submission, Result<Ran, Failure>>;

/// A request that has run.
pub(super) struct Ran {
    pieces: Pieces,
    /// Where any stored results are.
    checkpoint_store: Arc<CheckpointStore>,
    /// When its client is no longer made to wait for those.
    deadline: Instant,
}

/// Events that one client posted to one stream.
pub struct Submission {
    /// The stream that they were posted to.
    pub stream: StreamId,
    /// The client's key, if it gave one.
    pub key: Option<RequestKey>,
    /// When the client says that it first sent the request, in milliseconds since 1970.
    pub sent_ms: Option<u64>,
    /// A hash of the body, stream and route, which tells a retry from another use of the key.
    pub fingerprint: u128,
    /// When this node received the request.
    pub received_at: Moment,
    /// The [packed](Metadata::pack) key, time and headers of each of its events. Empty for none.
    pub metadata: Vec<u8>,
    /// The request's body.
    pub body: Bytes,
    /// Where in `body` each event is. There are 1 to [`Request::MAX_LINES`].
    pub ranges: Vec<Range<usize>>,
}

impl Submission {
    fn is_plain_single(&self) -> bool {
        let Submission { key, sent_ms, metadata, body, ranges, .. } = self;
        (key, sent_ms) == (&None, &None)
            && metadata.is_empty()
            && ranges.len() == 1
            && body.len() <= LARGEST_SINGLE_BYTES
    }

    /// One request of these plain single ones, which is as old as the oldest.
    fn of_singles(mut singles: Vec<Submission>) -> Submission {
        let (mut body, mut ranges, now) = (Vec::new(), Vec::new(), Moment::now());
        for single in &singles {
            let event = &single.body[single.ranges[0].clone()];
            ranges.push(body.len()..body.len() + event.len());
            body.extend_from_slice(event);
        }
        singles.sort_by_key(|single| now.since(single.received_at));
        Submission { body: body.into(), ranges, ..singles.pop().expect("a group has a request") }
    }
}

impl Ran {
    /// One for each of its lines.
    fn by_line(self) -> Vec<Ran> {
        let Ran { pieces, checkpoint_store, deadline } = self;
        let mut lines = Vec::new();
        for (count, results) in pieces {
            match results {
                LineResults::Text(text) => text.read(|bytes| {
                    let mut start = 0;
                    for end in memchr::memchr_iter(b'\n', bytes).map(|at| at + 1) {
                        lines.push(LineResults::Text(
                            text.slice(std::mem::replace(&mut start, end)..end),
                        ));
                    }
                }),
                LineResults::Stored { partition, first } => {
                    let numbers = first..first + u64::from(count);
                    lines.extend(numbers.map(|first| LineResults::Stored { partition, first }));
                }
            }
        }
        let ran = |line| Ran {
            pieces: vec![(1, line)],
            checkpoint_store: checkpoint_store.clone(),
            deadline,
        };
        lines.into_iter().map(ran).collect()
    }
}

impl Gateway {
    /// Runs the events in order, unless they have run, and returns their durable results as lines.
    pub async fn post(
        &self,
        submission: Submission,
        allowance: &Arc<Allowance>,
    ) -> Result<Vec<u8>, Failure> {
        let Submission { key, sent_ms, .. } = submission;
        let answer = async {
            let Ran { pieces, checkpoint_store, deadline } = match submission.is_plain_single() {
                true => self.run_single(submission).await?,
                false => Box::pin(self.run(submission, allowance)).await?,
            };
            let lines = self.join(pieces, &checkpoint_store, allowance);
            timeout_at(deadline, lines).await.unwrap_or_else(|_| Err(overdue()))
        };
        match (answer.await, key) {
            (Err(Failure::Expired), Some(key)) => Err(Box::pin(self.seal(key, sent_ms)).await),
            (outcome, _) => outcome,
        }
    }

    async fn run_single(&self, single: Submission) -> Result<Ran, Failure> {
        let send = async |singles: Vec<Submission>| {
            // Each client's own allowance is asked before its line is copied. So one large result
            // costs the others nothing.
            let (count, unasked) =
                (singles.len(), Allowance::new(usize::MAX, &Arc::new(Semaphore::new(0))));
            match self.run(Submission::of_singles(singles), &unasked).await {
                Ok(ran) => Vec::from_iter(ran.by_line().into_iter().map(Ok)),
                Err(failure) => (0..count).map(|_| Err(failure.clone())).collect(),
            }
        };
        let share = self.single_posts.run((single.stream, single), send).await;
        share.unwrap_or_else(|| {
            Err(Failure::OutcomeUnknown("the node stopped before the result came".into()))
        })
    }

    /// Has the lane end an expired request, and returns what its client may be told.
    async fn seal(&self, key: RequestKey, sent_ms: Option<u64>) -> Failure {
        let seal = |ticket| Input::Seal(Seal { ticket, key, sent_ms });
        match self.ask(&READ_WAITS_MS[1..], seal).await {
            Ok(_) => Failure::Expired,
            Err(_) => Failure::OutcomeUnknown(NOT_SEALED.into()),
        }
    }

    async fn run(
        &self,
        submission: Submission,
        allowance: &Arc<Allowance>,
    ) -> Result<Ran, Failure> {
        let received_at = submission.received_at;
        let mut post = self.copy_events(submission);
        self.until_caught_up().await?;
        let send = |running: &Running| {
            if let Some(reason) = running.log.order.refusal() {
                return Err(Failure::Unavailable(reason));
            }
            // Read the epoch before checking the clocks. If the process pauses in a way that the
            // clocks miss, the request then carries an old epoch, and the lane treats it as a late
            // copy.
            post.request.after = Epoch(self.logged.load(Relaxed));
            let waited = Moment::now().since(received_at);
            if waited > LONGEST_RECEIPT {
                return Err(Failure::Unavailable(HELD_UP.into()));
            }
            if let Some(sent_ms) = post.request.sent_ms {
                self.clocks.admit(sent_ms, waited, &*running.log.order)?;
            }
            Ok((
                self.posts.send(post, allowance.clone()),
                Arc::new(running.checkpoint_store.clone()),
            ))
        };
        let (claim, checkpoint_store) = self.with_replica(send).await??;
        let deadline = Instant::now() + RESULT_PATIENCE;
        let pieces = timeout_at(deadline, claim.answer()).await.map_err(|_| overdue())??;
        Ok(Ran { pieces, checkpoint_store, deadline })
    }

    /// Says that every lane has logged this epoch.
    pub fn note_logged(&self, epoch: Epoch) {
        self.logged.fetch_max(epoch.0, Relaxed);
        self.window.note_epoch(epoch);
    }

    /// Says that the running replica has caught up for the first time.
    pub fn note_caught_up(&self) {
        self.has_caught_up.send_replace(true);
    }

    fn copy_events(&self, submission: Submission) -> Post {
        let Submission { stream, key, sent_ms, fingerprint, metadata, body, ranges, .. } =
            submission;
        let request = Request {
            ticket: Ticket { node: self.node, number: 0 },
            key: key.unwrap_or_else(|| RequestKey(rand::random())),
            is_keyed: key.is_some(),
            fingerprint,
            stream,
            lines: ranges.len() as u16,
            sent_ms,
            after: Epoch(0),
        };
        let (metadata, _) = Metadata::unpack(&metadata).unwrap_or_default();
        Post::with_metadata(request, metadata, ranges.iter().map(|range| &body[range.clone()]))
    }

    /// Waits for the replay to end. Until then the replica's epoch is old, and a new request that
    /// carried it would be refused as a very late copy.
    async fn until_caught_up(&self) -> Result<(), Failure> {
        if *self.has_caught_up.borrow() {
            return Ok(());
        }
        let (mut changes, mut states) = (self.has_caught_up.subscribe(), self.state.subscribe());
        let reason = tokio::select! {
            _ = changes.wait_for(|&it| it) => return Ok(()),
            _ = states.wait_for(|it| matches!(it, State::Waiting(Phase::Stopping))) => {
                "the node is stopping"
            }
            () = sleep(CATCH_UP_PATIENCE) => {
                "the node has not caught up yet; `status` says what it waits for"
            }
        };
        Err(Failure::Unavailable(reason.into()))
    }

    async fn join(
        &self,
        pieces: Pieces,
        checkpoint_store: &CheckpointStore,
        allowance: &Allowance,
    ) -> Result<Vec<u8>, Failure> {
        let mut lines = Vec::new();
        let ends =
            BTreeMap::from_iter(pieces.iter().filter_map(|(count, results)| match *results {
                LineResults::Stored { partition, first } => {
                    Some((partition, first + u64::from(*count)))
                }
                LineResults::Text(_) => None,
            }));
        for (count, results) in pieces {
            match results {
                LineResults::Text(text) => text.read(|text| lines.extend_from_slice(text)),
                LineResults::Stored { partition, first } => {
                    let first =
                        first.saturating_sub(planted!("a-stored-answer-is-off-by-one").into());
                    let numbers = (first..first + u64::from(count), ends[&partition]);
                    let out = (&mut lines, allowance);
                    Box::pin(self.stored.write_lines(checkpoint_store, partition, numbers, out))
                        .await?;
                }
            }
            if !allowance.covers(lines.len()) {
                return Err(Failure::OutcomeUnknown(NO_ROOM_FOR_RESULTS.into()));
            }
        }
        Ok(lines)
    }
}

fn overdue() -> Failure {
    Failure::OutcomeUnknown(format!("no result came within {RESULT_PATIENCE:?}"))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use ledgerline_api::{Application, Event, Keys, Rejection, Transaction};
    use ledgerline_protocol::{NodeId, ShardId};

    use super::*;

    #[derive(serde::Deserialize)]
    struct Nothing;

    impl Event for Nothing {
        type Output = ();

        fn declare(&self, _: &mut Keys) {}

        fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn a_node_that_stops_in_its_replay_refuses_the_requests_that_wait_for_it() {
        let application = Application::builder("idle", 1).stream::<Nothing>("nothings", 1);
        let node = NodeId { shard: ShardId(0), replica: 0 };
        let gateway = Gateway::new(
            Arc::new(application.build().unwrap()),
            "a",
            node,
            Duration::from_secs(60),
        );
        let mut waiting = Box::pin(gateway.until_caught_up());
        gateway.close(Phase::Restoring);
        assert!(waiting.as_mut().now_or_never().is_none());
        gateway.close(Phase::Stopping);
        let outcome = waiting.now_or_never();
        assert!(matches!(outcome, Some(Err(Failure::Unavailable(_)))), "{outcome:?}");
    }
}
