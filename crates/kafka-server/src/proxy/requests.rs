//! What the proxy must know of a request: whether another node may get it too, and whether its response
//! has addresses.

use std::io;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::{
    ApiKey, BrokerId, DescribeClusterResponse, FetchRequest, FindCoordinatorResponse,
    MetadataResponse, ProduceRequest,
};
use kafka_protocol::protocol::StrBytes;
use ledgerline_kafka::Batches;

use super::routes::number_of;
use crate::Close;
use crate::line::decode_response;
use crate::wire::{Call, with_length};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// It introduces the client or logs it in, so each node must get it first.
    Greeting,
    /// It changes nothing.
    Read,
    /// Batches of an idempotent producer, which count once however often they are sent.
    Sequenced,
    /// Other batches. A second copy would run too.
    Unsequenced,
    /// Batches that get no response, so nobody knows which of them a node has.
    Unanswered,
    /// It concerns a consumer group, which only one node coordinates, and may depend on its connection.
    Other,
}

impl Kind {
    pub fn of(call: Call, frame: &Bytes) -> Result<Kind, Close> {
        Ok(match call.key {
            ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate => {
                Kind::Greeting
            }
            _ if !call.is_served() => {
                return Err(Close::Unsupported(call.key as i16, call.version));
            }
            ApiKey::Produce => Kind::of_batches(&call.body(frame.clone())?.decode()?),
            // A producer's id that is never used costs nothing.
            ApiKey::InitProducerId
            | ApiKey::Fetch
            | ApiKey::ListOffsets
            | ApiKey::OffsetForLeaderEpoch
            | ApiKey::Metadata
            | ApiKey::DescribeCluster
            | ApiKey::DescribeConfigs
            | ApiKey::FindCoordinator => Kind::Read,
            _ => Kind::Other,
        })
    }

    fn of_batches(request: &ProduceRequest) -> Kind {
        let has_sequence = |records: &[u8]| {
            Batches::new(records)
                .next()
                .and_then(Result::ok)
                .is_some_and(|it| it.producer_id() >= 0)
        };
        let mut all = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
        if request.acks == 0 {
            Kind::Unanswered
        } else if all.all(|partition| partition.records.as_deref().is_some_and(has_sequence)) {
            Kind::Sequenced
        } else {
            Kind::Unsequenced
        }
    }
}

/// A fetch without its consumer's rack. A node that stands in for the one in that rack would send the
/// consumer there, and so back to itself.
pub(super) fn without_rack(call: Call, frame: &Bytes) -> io::Result<Bytes> {
    let mut body = call.body(frame.clone()).map_err(io::Error::other)?;
    let client_id = body.client_id.clone();
    let request: FetchRequest = body.decode().map_err(io::Error::other)?;
    if request.rack_id.is_empty() {
        return Ok(frame.clone());
    }
    call.request(client_id, &request.with_rack_id(StrBytes::default())).map_err(io::Error::other)
}

/// Puts `host`, and each node's port here, in place of the addresses in a response, and gives it its length.
pub(super) fn readdress(
    call: Call,
    response: Bytes,
    host: &StrBytes,
    port_of: impl Fn(u16) -> io::Result<u16>,
) -> io::Result<BytesMut> {
    let replace = |broker: BrokerId, named_host: &mut StrBytes, named_port: &mut i32| {
        if let Some(node) = number_of(broker) {
            (*named_host, *named_port) = (host.clone(), port_of(node)?.into());
        }
        io::Result::Ok(())
    };
    let Call { key, version, .. } = call;
    let answer = match key {
        ApiKey::Metadata => {
            let mut body: MetadataResponse = decode_response(response, key, version)?;
            let mut brokers = body.brokers.iter_mut();
            brokers.try_for_each(|it| replace(it.node_id, &mut it.host, &mut it.port))?;
            call.answer(&body)
        }
        ApiKey::DescribeCluster => {
            let mut body: DescribeClusterResponse = decode_response(response, key, version)?;
            let mut brokers = body.brokers.iter_mut();
            brokers.try_for_each(|it| replace(it.broker_id, &mut it.host, &mut it.port))?;
            call.answer(&body)
        }
        ApiKey::FindCoordinator => {
            let mut body: FindCoordinatorResponse = decode_response(response, key, version)?;
            replace(body.node_id, &mut body.host, &mut body.port)?;
            call.answer(&body)
        }
        _ => return Ok(with_length(&response)),
    };
    Ok(answer.map_err(io::Error::other)?.bytes)
}
