//! The versions of each request that this client speaks, and choosing one that a broker does too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kafka_protocol::messages::{self, ApiKey, ApiVersionsRequest, ApiVersionsResponse};
use kafka_protocol::protocol::{Request, StrBytes};

use crate::{Error, ErrorCode, Result};

/// A broker that asks for a longer pause is more likely to have sent a damaged number.
const LONGEST_THROTTLE: Duration = Duration::from_secs(300);

/// A request, and the versions of it that we speak. Kafka 3.9 and 4 have the newest of each.
pub trait Api: Request {
    const SPOKEN: RangeInclusive<i16>;

    /// How long the broker asks for silence after this response.
    fn throttle(_: &Self::Response) -> Duration {
        Duration::ZERO
    }
}

impl Api for messages::SaslAuthenticateRequest {
    const SPOKEN: RangeInclusive<i16> = 2..=2;
}

impl Api for messages::SaslHandshakeRequest {
    const SPOKEN: RangeInclusive<i16> = 1..=1;
}

macro_rules! versions {
    ($($request:ident = $versions:expr,)*) => {
        $(impl Api for messages::$request {
            const SPOKEN: RangeInclusive<i16> = $versions;

            fn throttle(response: &Self::Response) -> Duration {
                let asked = Duration::from_millis(response.throttle_time_ms.max(0) as u64);
                asked.min(LONGEST_THROTTLE)
            }
        })*
    };
}

versions! {
    AlterPartitionReassignmentsRequest = 0..=0,
    ApiVersionsRequest = 3..=3,
    CreatePartitionsRequest = 3..=3,
    CreateTopicsRequest = 7..=7,
    DeleteRecordsRequest = 2..=2,
    DeleteTopicsRequest = 5..=5,
    DescribeClusterRequest = 0..=0,
    DescribeConfigsRequest = 4..=4,
    DescribeProducersRequest = 0..=0,
    DescribeTopicPartitionsRequest = 0..=0,
    ElectLeadersRequest = 2..=2,
    FetchRequest = 13..=13,
    FindCoordinatorRequest = 3..=3,
    HeartbeatRequest = 4..=4,
    IncrementalAlterConfigsRequest = 1..=1,
    InitProducerIdRequest = 3..=4,
    JoinGroupRequest = 6..=6,
    LeaveGroupRequest = 4..=4,
    ListOffsetsRequest = 6..=8,
    MetadataRequest = 12..=12,
    OffsetCommitRequest = 8..=8,
    OffsetFetchRequest = 6..=7,
    OffsetForLeaderEpochRequest = 4..=4,
    ProduceRequest = 7..=9,
    SyncGroupRequest = 4..=4,
}

/// The versions that one broker serves. The default stands for a broker that has not said.
#[derive(Default)]
pub struct Served(Option<BTreeMap<i16, RangeInclusive<i16>>>);

impl Served {
    pub fn question() -> ApiVersionsRequest {
        ApiVersionsRequest::default()
            .with_client_software_name(StrBytes::from_static_str("ledgerline"))
            .with_client_software_version(StrBytes::from_static_str(env!("CARGO_PKG_VERSION")))
    }

    pub fn from_answer(answer: &ApiVersionsResponse) -> Served {
        let all = answer.api_keys.iter().map(|it| (it.api_key, it.min_version..=it.max_version));
        Served((answer.error_code == 0).then(|| all.collect()))
    }

    /// The newest version of a request that both sides know.
    pub fn choose<R: Api>(&self, address: &str) -> Result<i16> {
        let Some(served) = &self.0 else { return Ok(*R::SPOKEN.end()) };
        let theirs = served.get(&R::KEY);
        R::SPOKEN.rev().find(|it| theirs.is_some_and(|all| all.contains(it))).ok_or_else(|| {
            let has = theirs.map_or("no version".into(), |it| format!("the versions {it:?}"));
            Error::Refused {
                subject: format!("the broker at {address}"),
                code: ErrorCode::UnsupportedVersion,
                message: format!(
                    "it serves {has} of the request {}, and Ledgerline needs one of {:?}, as Kafka \
                     3.9 and later have",
                    name(R::KEY),
                    R::SPOKEN
                ),
            }
        })
    }
}

/// A request's name in Kafka's protocol.
pub fn name(key: i16) -> String {
    ApiKey::try_from(key).map_or(key.to_string(), |it| format!("{it:?}"))
}
