//! Seeded fuzzing: every request that is offered, in every version, whole and then damaged.

use std::task::Poll;

use bytes::Bytes;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::protocol::Request;
use ledgerline_kafka::{BatchWriter, Compression};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::access::{handshake, password, secured};
use crate::fetch::{epoch_end, fetch, list};
use crate::groups::deletion::{deletion, offset_deletion};
use crate::groups::{GROUP, commit, coordinator, find, join, offsets_of, sync};
use crate::metadata::metadata;
use crate::produce::forged;
use crate::rig::*;

/// A request for each key and version that the server offers, from `member` of the group.
fn samples(rig: &Rig, member: &JoinGroupResponse) -> Vec<Bytes> {
    let (id, generation) = (&member.member_id, member.generation_id);
    let sample = |key: ApiKey, version: i16| {
        fn one(version: i16, request: impl Request) -> Bytes {
            frame(1, version, &request)
        }
        match key {
            ApiKey::Produce => one(version.max(3), produce(SOURCE, 0, plain("event"))),
            ApiKey::Fetch => one(version, fetch(RESULTS, 0, 0).with_max_bytes(1000)),
            ApiKey::ListOffsets => one(version, list([-1, -2, 0][version as usize % 3])),
            ApiKey::Metadata => one(version, metadata(&[SOURCE, "other"])),
            ApiKey::OffsetCommit => one(version, commit(GROUP, id, generation, 1)),
            ApiKey::OffsetFetch => {
                let topic = OffsetFetchRequestTopic::default().with_name(text(RESULTS));
                one(
                    version,
                    offsets_of(GROUP)
                        .with_topics(Some(vec![topic.with_partition_indexes(vec![0, 1])])),
                )
            }
            ApiKey::FindCoordinator => one(version, find(GROUP)),
            ApiKey::JoinGroup => one(version, join(if version % 2 == 0 { id } else { "" })),
            ApiKey::Heartbeat => {
                let request = HeartbeatRequest::default().with_group_id(text(GROUP));
                one(version, request.with_member_id(id.clone()).with_generation_id(generation))
            }
            ApiKey::LeaveGroup => {
                let request = LeaveGroupRequest::default().with_group_id(text(GROUP));
                let members = vec![MemberIdentity::default().with_member_id(id.clone())];
                one(
                    version,
                    if version < 3 {
                        request.with_member_id(id.clone())
                    } else {
                        request.with_members(members)
                    },
                )
            }
            ApiKey::SyncGroup => one(version, sync(member)),
            ApiKey::DescribeGroups => {
                one(version, DescribeGroupsRequest::default().with_groups(vec![text(GROUP)]))
            }
            ApiKey::ListGroups => one(version, ListGroupsRequest::default()),
            ApiKey::DeleteGroups => one(version, deletion()),
            ApiKey::OffsetDelete => one(version, offset_deletion(RESULTS)),
            ApiKey::SaslHandshake => one(version, handshake("PLAIN")),
            ApiKey::SaslAuthenticate => one(version, password("writer")),
            ApiKey::ApiVersions => one(version, ApiVersionsRequest::default()),
            ApiKey::InitProducerId => one(version, InitProducerIdRequest::default()),
            ApiKey::OffsetForLeaderEpoch => one(version, epoch_end(0)),
            ApiKey::DescribeCluster => one(version, DescribeClusterRequest::default()),
            ApiKey::DescribeConfigs => {
                let topic = DescribeConfigsResource::default()
                    .with_resource_type(2)
                    .with_resource_name(text(SOURCE));
                one(version, DescribeConfigsRequest::default().with_resources(vec![topic]))
            }
            ApiKey::CreateTopics => one(
                version,
                CreateTopicsRequest::default().with_topics(vec![CreatableTopic::default()]),
            ),
            ApiKey::CreatePartitions => one(
                version,
                CreatePartitionsRequest::default()
                    .with_topics(vec![CreatePartitionsTopic::default()]),
            ),
            key => panic!("{key:?} is offered, and has no sample"),
        }
    };
    let offers = rig.connect(0).ask(3, &ApiVersionsRequest::default()).api_keys;
    let all = offers
        .iter()
        .flat_map(|it| (it.min_version..=it.max_version).map(|version| (it.api_key, version)));
    all.map(|(key, version)| sample(key.try_into().unwrap(), version)).collect()
}

fn new_member(rig: &Rig) -> JoinGroupResponse {
    let mut client = rig.connect(coordinator(rig));
    client.send(9, &join(""));
    rig.commit();
    rig.pass(400);
    client.receive()
}

/// Nothing waits for ever, and the only errors are the client's.
fn finish(rig: &Rig, client: &mut Client) -> Result<Response, Close> {
    for round in 0..40 {
        match client.poll() {
            Poll::Ready(Err(close @ Close::Unencodable(_))) => panic!("{close}"),
            Poll::Ready(response) => return response,
            Poll::Pending => rig.commit(),
        }
        rig.pass(if round < 2 { 0 } else { 1 << round });
    }
    panic!("a request got no response");
}

fn damaged(frame: &[u8], random: &mut StdRng) -> Bytes {
    let mut bytes = frame.to_vec();
    for _ in 0..random.random_range(1..=3) {
        let at = random.random_range(0..=bytes.len());
        let byte = *[0, 1, 2, 0x7f, 0x80, 0xff, random.random()].choose(random).unwrap();
        let removed = at..bytes.len().min(at + random.random_range(1..=5));
        let added =
            if random.random_ratio(3, 4) { removed.len() } else { random.random_range(0..9) };
        bytes.splice(removed, vec![byte; added]);
    }
    bytes.into()
}

#[test]
fn every_version_that_is_offered_is_answered() {
    let rig = Rig::new();
    for sample in samples(&rig, &new_member(&rig)) {
        let mut client = rig.connect(coordinator(&rig));
        client.send_frame(sample.clone());
        assert!(finish(&rig, &mut client).is_ok(), "{sample:?}");
    }
}

#[test]
fn no_damaged_request_panics_hangs_or_gets_past_the_login() {
    let (mut answered, mut closed) = (0, 0);
    for seed in 0..100 {
        let (random, rig, secured) = (&mut StdRng::seed_from_u64(seed), Rig::new(), secured());
        let samples = samples(&rig, &new_member(&rig));
        for _ in 0..300 {
            // Several at once, so that they meet in the group.
            let mut clients = [0; 3].map(|_| rig.connect(coordinator(&rig)));
            for client in &mut clients {
                let sample = samples.choose(random).unwrap();
                let frame = if random.random_ratio(1, 5) {
                    sample.clone()
                } else {
                    damaged(sample, random)
                };
                client.send_frame(frame.clone());
                let mut stranger = secured.connect(0);
                stranger.send_frame(frame);
                assert!(!stranger.connection.is_logged_in() && stranger.poll().is_ready());
            }
            for client in &mut clients {
                *if finish(&rig, client).is_ok() { &mut answered } else { &mut closed } += 1;
            }
        }
        assert_eq!(secured.ledger.uncommitted(), 0);
    }
    assert!(answered > 10_000 && closed > 10_000, "{answered} answered, {closed} closed");
}

/// The ledger in memory reads each batch that it is given, and panics if it cannot.
#[test]
fn no_damaged_batch_that_passes_its_checksum_reaches_the_ledger_unreadable() {
    let (random, rig, mut taken) = (&mut StdRng::seed_from_u64(1), Rig::new(), 0);
    let batches = [Compression::None, Compression::Lz4].map(|compression| {
        let mut writer = BatchWriter::default();
        (0..3).for_each(|_| writer.push(Some(b"key"), Some(b"value"), &[("name", b"header")]));
        writer.finish_at(5, None, compression)
    });
    for _ in 0..20_000 {
        let batch = batches.choose(random).unwrap();
        let edits = [0; 2].map(|_| (random.random_range(0..batch.len()), random.random()));
        let batch = forged(batch, &edits[..random.random_range(1..=2)]);
        taken += usize::from(rig.connect(0).produce(SOURCE, 0, batch).is_ok());
    }
    assert!((2000..18_000).contains(&taken), "{taken}");
}

#[test]
fn a_request_of_many_tiny_items_is_refused_before_it_is_decoded() {
    let rig = Rig::new();
    let names = metadata(&vec![""; 200_000]);
    let mut partitions = produce(SOURCE, 0, Bytes::new());
    partitions.topic_data[0].partition_data = vec![Default::default(); 5000];
    for frame in [
        frame(1, 1, &names),
        frame(1, 9, &names),
        frame(1, 3, &partitions),
        frame(1, 9, &partitions),
    ] {
        let mut client = rig.connect(0);
        client.send_frame(frame);
        assert!(matches!(client.next(), Err(Close::Malformed(_))));
    }
}
