//! One client's requests in, and its responses out, in the same order.
//!
//! Kafka takes a connection's next request only when the last is answered, which caps a producer at
//! one request for each commit. Here batches and group requests take effect as they arrive, and only
//! their answers queue. Requests that read begin when all before them are answered, so they see those.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::Encodable;

use crate::access::{Login, Rights};
use crate::groups::ConnectionNumber;
use crate::memory::{Allowance, SMALL_RESPONSE_BYTES, admit_stranger};
use crate::metadata::Software;
use crate::produce::{Flows, Producing};
use crate::wire::{Body, Call};
use crate::{Broker, Close, Response, Room, admin, fetch, groups, metadata, offsets, produce};

/// librdkafka sends each partition's batch in a request of its own, every 5 ms.
const MOST_UNANSWERED: usize = 1024;
/// The last part in so many of the room for produce requests is not for a connection that has over one in so many.
const KEPT_PARTS: usize = 4;
const CROWDING_PARTS: usize = 32;

/// One client's connection, without its socket.
pub struct Connection {
    broker: Arc<Broker>,
    number: ConnectionNumber,
    from: IpAddr,
    reached: IpAddr,
    login: Login,
    allowance: Arc<Allowance>,
    flows: Flows,
    /// Oldest first.
    unanswered: VecDeque<(Pending, Room)>,
    /// The room that those take.
    unanswered_bytes: usize,
    /// Whether it has so much of the room for produce requests that the rest is left to others.
    has_had_its_share: bool,
    is_closing: bool,
    /// How many responses come before the first to a request that is no greeting, once there is such a request.
    greetings_unanswered: Option<usize>,
    has_served: bool,
    /// Whether it has asked what only a consumer or an idempotent producer asks.
    is_safe_to_move: bool,
    software: Software,
}

enum Pending {
    Produce(Producing),
    Other(BoxFuture<'static, Result<Response, Close>>),
}

/// Who asks, for the handlers of requests.
#[derive(Clone)]
pub(crate) struct Asker {
    pub broker: Arc<Broker>,
    pub grant: Arc<Rights>,
    pub connection: ConnectionNumber,
    pub version: i16,
    /// This machine's address, as the client reached it.
    pub reached: IpAddr,
    pub software: Software,
    /// Whether it may be a producer without idempotence, whose batches go over other connections.
    pub may_lack_idempotence: bool,
}

impl Connection {
    /// A connection from one address, which has reached this node at another.
    pub fn new(broker: Arc<Broker>, [from, reached]: [IpAddr; 2]) -> Connection {
        Connection {
            number: broker.number_connection(),
            from,
            reached,
            login: Login::new(broker.settings.tokens.as_ref()),
            allowance: Arc::new(Allowance::new()),
            flows: Flows::new(broker.clone()),
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            has_had_its_share: false,
            is_closing: false,
            greetings_unanswered: None,
            has_served: false,
            is_safe_to_move: false,
            software: Software::Other,
            broker,
        }
    }

    /// What the client may do, once it has logged in.
    pub(crate) fn grant(&self) -> Option<&Arc<Rights>> {
        if let Login::Granted(grant) = &self.login { Some(grant) } else { None }
    }

    /// Whether the client has logged in, or need not.
    pub fn is_logged_in(&self) -> bool {
        self.grant().is_some()
    }

    /// Whether to read another request now.
    pub fn wants_request(&self) -> bool {
        !self.is_closing
            && !self.has_had_its_share
            && self.unanswered.len() < MOST_UNANSWERED
            && self.flows.have_room()
    }

    fn is_crowding(&self) -> bool {
        let share = &self.broker.memory.produce;
        self.unanswered_bytes > share.bytes() / CROWDING_PARTS
            && share.free_bytes() < share.bytes() / KEPT_PARTS
    }

    /// Whether every request has had its response.
    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Whether the client has yet to hear what became of a batch.
    pub fn owes_verdicts(&self) -> bool {
        self.unanswered.iter().any(|(pending, _)| matches!(pending, Pending::Produce(_)))
    }

    /// Whether the client has had a response to anything but its greetings.
    pub(crate) fn has_served(&self) -> bool {
        self.has_served
    }

    /// Whether the client has sent a batch without a sequence.
    pub(crate) fn lacks_idempotence(&self) -> bool {
        self.flows.has_own_numbering()
    }

    /// Gives a function that waits for room for a request, from its size and its first two bytes.
    /// The rest of a request is read only then. It holds until the client's login next changes.
    pub fn admission(
        &self,
    ) -> impl Fn(usize, [u8; 2]) -> BoxFuture<'static, Result<Room, Close>> + use<> {
        let (broker, allowance, grant) =
            (self.broker.clone(), self.allowance.clone(), self.grant().cloned());
        move |size_bytes, key| match &grant {
            None => admit_stranger(size_bytes, key),
            Some(grant) => allowance.admit(&broker.memory, grant.may_produce(), size_bytes, key),
        }
    }

    /// Takes a request without its length, while one [is wanted](Self::wants_request).
    pub fn handle_request(&mut self, frame: Bytes, mut room: Room) {
        assert!(self.wants_request(), "the connection has no room for a request");
        match self.begin(frame) {
            Ok(mut pending) => {
                if let Pending::Produce(producing) = &mut pending {
                    producing.give_back(&mut room);
                    self.unanswered_bytes += room.bytes();
                    self.has_had_its_share = self.is_crowding();
                }
                self.unanswered.push_back((pending, room));
            }
            Err(close) => self.close(close),
        }
        if matches!(self.login, Login::Refused) {
            self.close(Close::Unauthenticated);
        }
    }

    /// Takes no more requests, and ends the connection once the earlier ones are answered.
    pub fn close(&mut self, why: Close) {
        self.is_closing = true;
        self.unanswered.push_back((Pending::Other(future::err(why).boxed()), Room::default()));
    }

    /// The oldest request's response. Poll again after each new request. After an error, close the
    /// socket and call [`Connection::finish`].
    pub fn poll_response(&mut self, context: &mut Context) -> Poll<Result<Response, Close>> {
        let response = match self.unanswered.front_mut() {
            None => return Poll::Pending,
            Some((Pending::Other(response), _)) => ready!(response.poll_unpin(context)),
            Some((Pending::Produce(producing), _)) => {
                ready!(producing.poll_verdicts(context));
                producing.answer(&mut self.flows, self.broker.clock.now())
            }
        };
        if let Some((Pending::Produce(_), room)) = self.unanswered.pop_front() {
            self.unanswered_bytes -= room.bytes();
            drop(room);
            self.has_had_its_share &= self.is_crowding();
        }
        self.has_served |= self.greetings_unanswered == Some(0);
        self.greetings_unanswered = self.greetings_unanswered.map(|count| count.saturating_sub(1));
        self.is_closing |= response.is_err();
        Poll::Ready(response)
    }

    /// Waits for the batches that the ledger still holds, and keeps their room until then. Otherwise
    /// clients that reconnect to a stalled ledger would fill its memory. It first withdraws those of an
    /// idempotent client.
    pub async fn finish(mut self) {
        self.unanswered.retain_mut(|(pending, _)| {
            let Pending::Produce(producing) = pending else { return false };
            producing.withdraw();
            true
        });
        while !self.is_idle() {
            drop(future::poll_fn(|context| self.poll_response(context)).await);
        }
    }

    fn begin(&mut self, frame: Bytes) -> Result<Pending, Close> {
        let tokens = self.broker.settings.tokens.as_ref();
        if let Login::Greeted { is_bare: true } = self.login {
            self.login.authenticate(&frame, tokens);
            let empty_frame = Response { bytes: BytesMut::zeroed(4), room: Room::default() };
            return self.grant().map(|_| at_once(Ok(empty_frame))).ok_or(Close::Unauthenticated);
        }
        let call = Call::of(&frame)?;
        if call.key == ApiKey::ApiVersions && !call.is_served() {
            return Ok(at_once(call.answer_api_versions(self.software)));
        } else if !call.is_served() {
            return Err(Close::Unsupported(call.key as i16, call.version));
        }
        let mut body = call.body(frame)?;
        match call.key {
            ApiKey::ApiVersions => {
                let ApiVersionsRequest { client_software_name, .. } = body.decode()?;
                self.software = Software::named(&client_software_name);
                Ok(at_once(call.answer_api_versions(self.software)))
            }
            ApiKey::SaslHandshake => {
                let SaslHandshakeRequest { mechanism, .. } = body.decode()?;
                Ok(at_once(call.answer(&self.login.handshake(&mechanism, call.version))))
            }
            ApiKey::SaslAuthenticate => {
                let SaslAuthenticateRequest { auth_bytes, .. } = body.decode()?;
                Ok(at_once(call.answer(&self.login.authenticate(&auth_bytes, tokens))))
            }
            _ => self.dispatch(call, body),
        }
    }

    fn dispatch(&mut self, call: Call, mut body: Body) -> Result<Pending, Close> {
        let grant = self.grant().ok_or(Close::Unauthenticated)?.clone();
        self.greetings_unanswered.get_or_insert(self.unanswered.len());
        self.is_safe_to_move |= matches!(
            call.key,
            ApiKey::InitProducerId
                | ApiKey::Fetch
                | ApiKey::FindCoordinator
                | ApiKey::JoinGroup
                | ApiKey::Heartbeat
                | ApiKey::OffsetCommit
                | ApiKey::OffsetFetch
        );
        let is_safe_to_move = self.is_safe_to_move || self.flows.has_given_sequence();
        let asker = Asker {
            broker: self.broker.clone(),
            grant,
            connection: self.number,
            version: call.version,
            reached: self.reached,
            software: self.software,
            may_lack_idempotence: !is_safe_to_move || self.lacks_idempotence(),
        };
        macro_rules! soon {
            ($handler:path) => {
                later(call, $handler(asker, body.decode()?))
            };
        }
        macro_rules! perhaps_large {
            ($handler:path) => {
                Pending::Other(within_room(call, asker, body.decode()?, $handler).boxed())
            };
        }
        Ok(match call.key {
            ApiKey::Produce => {
                Pending::Produce(Producing::begin(&asker, call, body.decode()?, &mut self.flows))
            }
            ApiKey::Fetch => Pending::Other(fetch::fetch(asker, call, body.decode()?).boxed()),
            ApiKey::InitProducerId => soon!(produce::init_producer_id),
            ApiKey::ListOffsets => soon!(offsets::list_offsets),
            ApiKey::OffsetForLeaderEpoch => soon!(offsets::offset_for_leader_epoch),
            ApiKey::Metadata => perhaps_large!(metadata::metadata),
            ApiKey::DescribeCluster => soon!(metadata::describe_cluster),
            ApiKey::FindCoordinator => soon!(metadata::find_coordinator),
            ApiKey::DescribeConfigs => perhaps_large!(admin::describe_configs),
            ApiKey::CreateTopics => soon!(admin::create_topics),
            ApiKey::CreatePartitions => soon!(admin::create_partitions),
            ApiKey::JoinGroup => {
                let request = body.decode()?;
                later(call, groups::join(&asker, request, &body.client_id, self.from))
            }
            ApiKey::SyncGroup => soon!(groups::sync),
            ApiKey::Heartbeat => soon!(groups::heartbeat),
            ApiKey::LeaveGroup => soon!(groups::leave),
            ApiKey::OffsetCommit => {
                let response = groups::commit_offsets(asker, body.decode()?);
                Pending::Other(response.map(move |response| call.answer(&response?)).boxed())
            }
            ApiKey::DeleteGroups => soon!(groups::delete_groups),
            ApiKey::OffsetDelete => soon!(groups::delete_offsets),
            ApiKey::ConsumerGroupHeartbeat => at_once(call.answer(&groups::refuse_new_protocol())),
            ApiKey::OffsetFetch => perhaps_large!(groups::fetch_offsets),
            ApiKey::DescribeGroups => perhaps_large!(groups::describe),
            ApiKey::ListGroups => perhaps_large!(groups::list),
            key => return Err(Close::Unsupported(key as i16, call.version)),
        })
    }
}

fn at_once(response: Result<Response, Close>) -> Pending {
    Pending::Other(future::ready(response).boxed())
}

fn later(call: Call, body: impl Future<Output: Encodable> + Send + 'static) -> Pending {
    Pending::Other(body.map(move |body| call.answer(&body)).boxed())
}

/// Answers a request that changes nothing, and whose response may be far larger than itself. A response
/// that finds no room is dropped, and made again once there is some.
async fn within_room<R: Clone, F: Future<Output: Encodable>>(
    call: Call,
    asker: Asker,
    request: R,
    handler: impl Fn(Asker, R) -> F,
) -> Result<Response, Close> {
    let (responses, mut room) = (&asker.broker.memory.responses, Room::default());
    loop {
        let Response { bytes, .. } = call.answer(&handler(asker.clone(), request.clone()).await)?;
        let size_bytes = bytes.len();
        if size_bytes <= SMALL_RESPONSE_BYTES || responses.try_resize(&mut room, size_bytes) {
            return Ok(Response { bytes, room });
        }
        drop((bytes, room));
        room = responses.take(size_bytes).await;
    }
}
