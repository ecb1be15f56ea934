//! Carries openraft's messages to another server's copy of the lane.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesOrdered};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{Backoff, RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use tokio::time::timeout;

use crate::Lane;
use crate::raft::{Node, RaftId, Snapshot, Types, Vote, end_of, record_bytes};
use crate::store::Store;
use crate::wire::{Channel, Failure, Link, Peers, RaftMessage, Request, Response};

/// What a follower may have unanswered. The rest waits in the leader's store.
const WINDOW_BYTES: usize = 8 << 20;
const WINDOW_REQUESTS: usize = 256;
/// A follower that does not answer within this time is given up on. openraft does not trim entries
/// that are in flight, so a paused follower would otherwise block trimming.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the news of a commit waits for the next entry to carry it to a follower. That is a
/// little longer than the usual gap between a busy lane's batches.
const COMMIT_LINGER: Duration = Duration::from_millis(15);

type Answer<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub(super) struct Network {
    pub lane: Lane,
    pub creation: Arc<OnceLock<u64>>,
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Target;

    async fn new_client(&mut self, id: RaftId, node: &Node) -> Target {
        self.peers.learn(&node.member);
        Target { network: self.clone(), id, name: node.member.name.clone() }
    }
}

pub(super) struct Target {
    network: Network,
    id: RaftId,
    name: String,
}

impl Target {
    fn link(&self, channel: Channel) -> Link {
        self.network.peers.link(&self.name, channel)
    }

    fn send(
        &self,
        link: &Link,
        message: RaftMessage,
    ) -> impl Future<Output = Answer<Response>> + use<> {
        let creation = *self.network.creation.get().expect("a copy with peers has a log");
        let request = Request::Raft { lane: self.network.lane, creation, to: self.id, message };
        link.call(request, ANSWER_TIMEOUT).map(|answer| answer.map_err(unreachable))
    }

    async fn ask(&self, message: RaftMessage) -> Answer<Response> {
        self.send(&self.link(Channel::Control), message).await
    }

    async fn ask_for_vote(&self, message: RaftMessage) -> Answer<VoteResponse<Types>> {
        match self.ask(message).await? {
            Response::Voted(response) => Ok(response),
            _ => Err(unreachable(Failure::unexpected())),
        }
    }

    /// Sends requests without waiting for the answers, up to a window.
    fn pipeline<S>(&self, requests: S) -> BoxStream<'_, Answer<AppendResult<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let link = self.link(Channel::Records(self.network.lane));
        let requests = with_lingering_commits(requests, &self.network.store).boxed();
        let state = (link, requests.fuse(), FuturesOrdered::new(), 0);
        let next =
            stream::unfold(state, move |(link, mut requests, mut sent, mut bytes)| async move {
                let answer = loop {
                    let has_room = bytes < WINDOW_BYTES && sent.len() < WINDOW_REQUESTS;
                    tokio::select! {
                        biased;
                        Some((answer, size)) = sent.next() => {
                            bytes -= size;
                            break answer;
                        }
                        Some(request) = requests.next(), if has_room => {
                            // A slow follower must not hold up trimming. It gets the snapshot.
                            let end = end_of(request.prev_log_id);
                            if !request.entries.is_empty() && end < self.network.store.first() {
                                break Err(unreachable(Failure::Refused("trimmed".to_owned())));
                            }
                            let size = record_bytes(&request.entries);
                            bytes += size;
                            let answer = self.send(&link, RaftMessage::Append(request));
                            sent.push_back(answer.map(move |answer| (answer, size)));
                        }
                        else => return None,
                    }
                };
                Some((answer.and_then(append_result), (link, requests, sent, bytes)))
            });
        next.boxed()
    }
}

/// openraft makes a request when it is asked for one, and tells of every commit at once if it has
/// no entry to send. Those requests and their answers would be a third of a lane's messages, and
/// only a reader of a follower waits for them. So it is not asked until there is a new entry, or
/// [`COMMIT_LINGER`] has passed.
fn with_lingering_commits(
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
    store: &Store,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    stream::unfold((requests, None), move |(mut requests, last_sent)| async move {
        if let Some(last_sent) = last_sent {
            _ = timeout(COMMIT_LINGER, store.grows_beyond(last_sent)).await;
        }
        let request = requests.next().await?;
        let last_sent = request.entries.last().map(|entry| entry.log_id);
        Some((request, (requests, last_sent)))
    })
}

fn unreachable(failure: Failure) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&failure))
}

fn append_result(response: Response) -> Answer<AppendResult<Types>> {
    match response {
        Response::Matched(last) => Ok(Ok(last)),
        Response::Conflict(log_id, hint) => {
            Ok(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
        }
        Response::Vote(higher) => Ok(Err(AppendError::HigherVote(higher))),
        _ => Err(unreachable(Failure::unexpected())),
    }
}

impl RaftNetworkV2<Types> for Target {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Answer<AppendResult<Types>> {
        self.ask(RaftMessage::Append(request)).await.and_then(append_result)
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Answer<BoxStream<'s, Answer<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let target: &Target = self;
        // Only openraft's own heartbeats come as a stream of one. They must not wait for records.
        let answers = if requests.size_hint() == (1, Some(1)) {
            let asked = requests.then(|request| target.ask(RaftMessage::Append(request)));
            asked.map(|answer| answer.and_then(append_result)).boxed()
        } else {
            target.pipeline(requests)
        };
        std::future::ready(Ok(answers)).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Answer<VoteResponse<Types>> {
        self.ask_for_vote(RaftMessage::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Answer<VoteResponse<Types>> {
        self.ask_for_vote(RaftMessage::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let link = self.link(Channel::Records(self.network.lane));
        match self.send(&link, RaftMessage::Snapshot(vote, snapshot.snapshot)).await? {
            Response::Vote(vote) => Ok(SnapshotResponse::new(vote)),
            _ => Err(unreachable(Failure::unexpected()).into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Answer<TransferLeaderResponse<Types>> {
        self.ask(RaftMessage::HandOver(request)).await.map(|_| Ok(()))
    }

    fn backoff(&self) -> Option<Backoff> {
        let millis = [5, 20, 50].into_iter().chain(std::iter::repeat(100));
        Some(Backoff::new(millis.map(Duration::from_millis)))
    }
}
