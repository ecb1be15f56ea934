//! Which requests are served, and how their frames are decoded and answered.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};
use ledgerline_kafka::Guarded;

use crate::Room;
use crate::metadata::Software;

/// Fetch sessions, transactions and the group protocol of KIP-848 are left out. Clients do without
/// the first by themselves, and use the last only if told to. Its heartbeat is only ever refused.
const SERVED: &[(ApiKey, RangeInclusive<i16>)] = &[
    (ApiKey::Produce, 3..=11),
    (ApiKey::Fetch, 4..=13),
    (ApiKey::ListOffsets, 1..=7),
    (ApiKey::Metadata, 0..=13),
    (ApiKey::OffsetCommit, 2..=8),
    (ApiKey::OffsetFetch, 1..=7),
    (ApiKey::FindCoordinator, 0..=3),
    (ApiKey::JoinGroup, 0..=9),
    (ApiKey::Heartbeat, 0..=4),
    (ApiKey::LeaveGroup, 0..=5),
    (ApiKey::SyncGroup, 0..=5),
    (ApiKey::DescribeGroups, 0..=5),
    (ApiKey::ListGroups, 0..=5),
    (ApiKey::SaslHandshake, 0..=1),
    (ApiKey::ApiVersions, 0..=4),
    (ApiKey::CreateTopics, 2..=7),
    (ApiKey::InitProducerId, 0..=4),
    (ApiKey::OffsetForLeaderEpoch, 2..=4),
    (ApiKey::DescribeConfigs, 1..=4),
    (ApiKey::SaslAuthenticate, 0..=2),
    (ApiKey::CreatePartitions, 0..=3),
    (ApiKey::DeleteGroups, 0..=2),
    (ApiKey::OffsetDelete, 0..=0),
    (ApiKey::DescribeCluster, 0..=0),
    (ApiKey::ConsumerGroupHeartbeat, 0..=1),
];
/// Enough for a fetch of 8,000 partitions.
const MOST_FIELDS: usize = 1 << 16;
/// What a field can take once it is decoded and answered.
const BYTES_PER_FIELD: usize = 64;
/// What a request takes while it waits, whatever its size.
const REQUEST_BYTES: usize = 1 << 10;

/// Why a connection must end. Kafka's protocol has no other way to say these things.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Close {
    /// The request cannot be decoded.
    #[error("a request is malformed, or has too many fields: {0}")]
    Malformed(String),
    /// The request is not among those that were offered.
    #[error("the request with key {0} is not served in version {1}")]
    Unsupported(i16, i16),
    /// The request is over the limit.
    #[error("a request of {0} bytes is too large")]
    TooLarge(usize),
    /// The client has not logged in, or has failed to.
    #[error("the client must log in with SASL/PLAIN, and a token as its password")]
    Unauthenticated,
    /// A batch may or may not count, and any error code would claim to know.
    #[error("the ledger could not say what became of a batch")]
    UnknownOutcome,
    /// A batch was refused, and its producer has asked for no answers.
    #[error("a batch that was sent with acks=0 was refused: {0}")]
    Refused(String),
    /// A commit would undo one that may have been sent after it, on a newer connection.
    #[error("a commit of offsets may have been overtaken by a newer one")]
    OvertakenCommit,
    /// A bug in this crate.
    #[error("a response cannot be encoded: {0}")]
    Unencodable(String),
}

/// What to write to the client.
#[derive(Debug, Default)]
pub struct Response {
    /// One frame with its length, or nothing if the request asked for no answer.
    pub bytes: BytesMut,
    /// To keep until those are written.
    pub room: Room,
}

/// What a response must know of its request.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub key: ApiKey,
    pub version: i16,
    correlation_id: i32,
}

/// What follows a request's header.
pub(crate) struct Body {
    pub client_id: StrBytes,
    version: i16,
    bytes: Guarded,
}

impl Call {
    pub fn of(frame: &[u8]) -> Result<Call, Close> {
        let Some(&[k0, k1, v0, v1, c0, c1, c2, c3]) = frame.first_chunk() else {
            return Err(Close::Malformed("it has no header".into()));
        };
        let (number, version) = (i16::from_be_bytes([k0, k1]), i16::from_be_bytes([v0, v1]));
        let key = ApiKey::try_from(number).map_err(|()| Close::Unsupported(number, version))?;
        Ok(Call { key, version, correlation_id: i32::from_be_bytes([c0, c1, c2, c3]) })
    }

    /// For a request of the proxy's own.
    pub fn new(key: ApiKey, version: i16) -> Call {
        Call { key, version, correlation_id: 0 }
    }

    /// A request's frame, without its length.
    pub fn request(self, client_id: StrBytes, body: &impl Encodable) -> Result<Bytes, Close> {
        let header = RequestHeader::default()
            .with_request_api_key(self.key as i16)
            .with_request_api_version(self.version)
            .with_correlation_id(self.correlation_id)
            .with_client_id(Some(client_id));
        let mut frame = BytesMut::new();
        header
            .encode(&mut frame, self.key.request_header_version(self.version))
            .and_then(|()| body.encode(&mut frame, self.version))
            .map_err(|error| Close::Unencodable(error.to_string()))?;
        Ok(frame.freeze())
    }

    pub fn is_served(self) -> bool {
        SERVED.iter().any(|(key, versions)| *key == self.key && versions.contains(&self.version))
    }

    pub fn body(self, frame: Bytes) -> Result<Body, Close> {
        let fields = most_fields(self.key == ApiKey::Produce, frame.len());
        let (version, mut bytes) = (self.version, Guarded::with_most_fields(frame, fields));
        let header = RequestHeader::decode(&mut bytes, self.key.request_header_version(version));
        let header = header.map_err(|error| Close::Malformed(error.to_string()))?;
        Ok(Body { client_id: header.client_id.unwrap_or_default(), version, bytes })
    }

    pub fn answer(self, body: &impl Encodable) -> Result<Response, Close> {
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        let header_version = self.key.response_header_version(self.version);
        let encode = || {
            let size = header.compute_size(header_version)? + body.compute_size(self.version)?;
            let mut bytes = BytesMut::with_capacity(4 + size);
            bytes.extend_from_slice(&(size as u32).to_be_bytes());
            header.encode(&mut bytes, header_version)?;
            body.encode(&mut bytes, self.version).map(|()| bytes)
        };
        let bytes = encode().map_err(|error| Close::Unencodable(error.to_string()))?;
        Ok(Response { bytes, room: Room::default() })
    }

    /// A client that is too new gets the list in version 0, and asks again.
    pub fn answer_api_versions(self, software: Software) -> Result<Response, Close> {
        let offer = |(key, versions): &(ApiKey, RangeInclusive<i16>)| {
            // librdkafka compresses only for a broker that offers version 0, so Kafka offers it too.
            let least = if *key == ApiKey::Produce { 0 } else { *versions.start() };
            let offer = ApiVersion::default().with_api_key(*key as i16);
            offer.with_min_version(least).with_max_version(*versions.end())
        };
        // librdkafka waits in silence for a heartbeat that is not offered. Others say so, or fall back.
        let offered = SERVED.iter().filter(|(key, _)| {
            *key != ApiKey::ConsumerGroupHeartbeat || software == Software::Librdkafka
        });
        let list = ApiVersionsResponse::default().with_api_keys(offered.map(offer).collect());
        match self.is_served() {
            true => self.answer(&list),
            false => Call { version: 0, ..self }
                .answer(&list.with_error_code(ResponseError::UnsupportedVersion.code())),
        }
    }
}

impl Body {
    pub fn decode<R: Decodable>(&mut self) -> Result<R, Close> {
        R::decode(&mut self.bytes, self.version)
            .map_err(|error| Close::Malformed(error.to_string()))
    }
}

/// A batch has at least 68 bytes, so an honest produce request has few fields for its size.
fn most_fields(is_produce: bool, size_bytes: usize) -> usize {
    MOST_FIELDS.min(if is_produce { 64 + size_bytes / 8 } else { 64 + size_bytes })
}

/// About the most memory that a request of this size holds until it is answered. A produce request
/// keeps less than its own size beside its batches.
pub(crate) fn request_memory_bytes(is_produce: bool, size_bytes: usize) -> usize {
    let decoded_bytes = BYTES_PER_FIELD * (size_bytes / 2).min(MOST_FIELDS);
    REQUEST_BYTES
        + size_bytes
        + if is_produce { decoded_bytes.min(size_bytes) } else { decoded_bytes }
}

pub(crate) fn text(text: impl Into<String>) -> StrBytes {
    StrBytes::from_string(text.into())
}

pub(crate) fn code<T>(outcome: &Result<T, ResponseError>) -> i16 {
    outcome.as_ref().err().map_or(0, ResponseError::code)
}

/// A negative time counts as none.
pub(crate) fn millis(milliseconds: i32) -> Duration {
    Duration::from_millis(milliseconds.try_into().unwrap_or(0))
}

pub(crate) fn with_length(frame: &[u8]) -> BytesMut {
    let mut bytes = BytesMut::with_capacity(size_of::<u32>() + frame.len());
    bytes.put_u32(frame.len() as u32);
    bytes.put_slice(frame);
    bytes
}
