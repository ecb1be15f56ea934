//! What clients are told of the cluster, and what they may not do to it.

use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;

use crate::rig::*;

pub fn metadata(names: &[&str]) -> MetadataRequest {
    let topics =
        names.iter().map(|name| MetadataRequestTopic::default().with_name(Some(text(name))));
    MetadataRequest::default().with_topics(Some(topics.collect()))
}

#[test]
fn metadata_spreads_partitions_over_a_nodes_ids_and_names_no_node_that_may_be_dead() {
    let rig = Rig::with(|settings| settings.librdkafka_ids = 2);
    let look_as = |software, version| {
        let mut client = rig.connect(1);
        client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text(software)));
        let response = client.ask(version, &metadata(&[SOURCE, SOURCE]));
        assert_eq!(response.topics.len(), 1);
        let brokers = response
            .brokers
            .iter()
            .map(|it| format!("{}@{}", it.node_id.0, it.rack.as_ref().unwrap()));
        let leaders = response.topics[0].partitions.iter().map(|it| it.leader_id.0);
        (Vec::from_iter(brokers).join(" "), Vec::from_iter(leaders))
    };
    for (software, version) in [("apache-kafka-java", 13), ("librdkafka", 12)] {
        assert_eq!(look_as(software, version).1, [0, 10, 20, 0, 10, 20]);
    }
    let look = || look_as("librdkafka", 13);
    assert_eq!(look(), ("0@z0 1@z0 10@z1 11@z1 20@z2 21@z2".into(), vec![0, 10, 20, 1, 11, 21]));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[0].is_up = false);
    assert_eq!(look(), ("10@z1 11@z1 20@z2 21@z2".into(), vec![10, 10, 20, 11, 11, 21]));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[2].is_up = false);
    assert_eq!(look().1, [10, 10, -1, 11, 11, -1]);
}

#[test]
fn librdkafka_has_room_for_many_brokers_with_short_names() {
    let rig = Rig::with(|settings| settings.librdkafka_ids = 10);
    rig.ledger.edit_cluster(|it| it.nodes.iter_mut().for_each(|node| node.host = "n".into()));
    let mut client = rig.connect(1);
    client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text("librdkafka")));
    client.send(13, &metadata(&[]));
    // It allocates four times the answer's size, and each of these brokers takes 80 bytes of that.
    assert!(4 * client.next().unwrap().bytes.len() >= 30 * 80);
}

#[test]
fn librdkafka_under_another_name_has_room_for_many_nodes() {
    let rig = Rig::new();
    rig.ledger.edit_cluster(|cluster| {
        let mut node = cluster.nodes[0].clone();
        for number in 3..48 {
            (node.number, node.host) = (number, "n".into());
            cluster.nodes.push(node.clone());
        }
    });
    let mut client = rig.connect(1);
    client.send(13, &metadata(&[]));
    assert!(4 * client.next().unwrap().bytes.len() >= 48 * 80);
}

#[test]
fn what_a_ledger_does_not_do_gets_its_error_at_once() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let create = |name| {
        CreateTopicsRequest::default()
            .with_topics(vec![CreatableTopic::default().with_name(text(name))])
    };
    let more = CreatePartitionsTopic::default().with_name(text(SOURCE)).with_count(7);
    let transactional = InitProducerIdRequest::default().with_transactional_id(Some(text("t")));
    let errors = [
        (client.ask(12, &metadata(&["other"])).topics[0].error_code, UnknownTopicOrPartition),
        (client.ask(7, &create("other")).topics[0].error_code, PolicyViolation),
        (client.ask(7, &create(SOURCE)).topics[0].error_code, TopicAlreadyExists),
        (
            client.ask(3, &CreatePartitionsRequest::default().with_topics(vec![more])).results[0]
                .error_code,
            PolicyViolation,
        ),
        (client.ask(4, &transactional).error_code, TransactionalIdAuthorizationFailed),
        (
            client.ask(3, &FindCoordinatorRequest::default().with_key_type(1)).error_code,
            TransactionalIdAuthorizationFailed,
        ),
    ];
    errors.into_iter().for_each(|(code, error)| assert_eq!(outcome(code), Err(error)));
    assert_eq!(rig.ledger.state.lock().now.epoch.0, 0);

    // An ApiVersions of version 99 is answered in version 0.
    client.send_frame(vec![0, 18, 0, 99, 0, 0, 0, 1].into());
    assert_eq!(client.next().unwrap().bytes[8..10], UnsupportedVersion.code().to_be_bytes());
    client.send(1, &DeleteTopicsRequest::default());
    assert_eq!(client.next().unwrap_err(), Close::Unsupported(20, 1));
}

#[test]
fn a_fallback_is_listed_as_a_broker_and_leads_nothing() {
    let rig = Rig::new();
    rig.ledger.edit_cluster(|cluster| {
        cluster.nodes[1].is_up = false;
        cluster.fallbacks.push(cluster.nodes[1].clone());
    });
    let metadata = rig.connect(0).ask(12, &MetadataRequest::default().with_topics(None));
    assert!(metadata.brokers.iter().map(|broker| broker.node_id.0).eq([0, 20, 10]));
    assert!(metadata.topics[0].partitions.iter().all(|partition| partition.leader_id.0 != 10));
}

#[test]
fn java_sees_the_same_racks_while_a_replica_is_down_and_is_never_sent_there() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    let java = ApiVersionsRequest::default().with_client_software_name(text("apache-kafka-java"));
    client.ask(3, &java);
    rig.ledger.edit_cluster(|cluster| cluster.nodes[1].is_up = false);
    let MetadataResponse { brokers, topics, .. } = client.ask(12, &metadata(&[SOURCE]));
    let rack = |id: &BrokerId| brokers.iter().find(|broker| broker.node_id == *id)?.rack.as_deref();
    let partition = &topics[0].partitions[1];
    assert!(partition.replica_nodes.iter().map(rack).eq([Some("z1"), Some("z2")]));
    assert_eq!((partition.leader_id.0, partition.isr_nodes.len()), (20, 1));
    assert!(brokers.iter().all(|broker| broker.port != 9001));
}

#[test]
fn librdkafka_keeps_its_connections_to_a_node_that_is_stopping() {
    let rig = Rig::new();
    rig.ledger
        .edit_cluster(|cluster| (cluster.nodes[1].is_up, cluster.lingering) = (false, vec![1]));
    for (software, ids) in [("librdkafka", 4), ("kgo", 0)] {
        let mut client = rig.connect(0);
        client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text(software)));
        let MetadataResponse { brokers, topics, .. } = client.ask(13, &metadata(&[SOURCE]));
        assert_eq!(brokers.iter().filter(|broker| broker.port == 9001).count(), ids);
        assert!(topics[0].partitions.iter().all(|partition| partition.leader_id.0 / 10 != 1));
    }
}

#[test]
fn librdkafka_keeps_a_silent_node_unless_it_has_shown_that_a_resend_is_safe() {
    let rig = Rig::new();
    rig.ledger
        .edit_cluster(|cluster| (cluster.nodes[1].is_up, cluster.unsettled) = (false, vec![1]));
    type Act = fn(&mut Client);
    let cases: [(Act, usize); 5] = [
        (|_| {}, 4),
        (|client| _ = client.produce(SOURCE, 0, plain("a")), 4),
        (|client| _ = client.produce(SOURCE, 0, batch(&["a"], 0, Some((1, 0)))), 0),
        (|client| _ = client.ask(4, &InitProducerIdRequest::default()), 0),
        (|client| _ = client.ask(3, &FindCoordinatorRequest::default()), 0),
    ];
    for (act, ids) in cases {
        let mut client = rig.connect(0);
        client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text("librdkafka")));
        act(&mut client);
        let MetadataResponse { brokers, topics, .. } = client.ask(13, &metadata(&[SOURCE]));
        assert_eq!(brokers.iter().filter(|broker| broker.port == 9001).count(), ids);
        assert!(topics[0].partitions.iter().all(|partition| partition.leader_id.0 / 10 != 1));
    }
}

/// A known issue. Its consumers with a rack rebalance when a partition's racks change.
#[test]
#[should_panic = "a replica has lost its rack"]
fn librdkafka_sees_the_same_racks_while_a_replica_is_down() {
    let rig = Rig::new();
    let mut client = rig.connect(0);
    client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text("librdkafka")));
    rig.ledger.edit_cluster(|cluster| cluster.nodes[1].is_up = false);
    let MetadataResponse { brokers, topics, .. } = client.ask(13, &metadata(&[SOURCE]));
    let is_listed = |id: &BrokerId| brokers.iter().any(|broker| broker.node_id == *id);
    let replicas = &topics[0].partitions[1].replica_nodes;
    assert!(replicas.iter().all(is_listed), "a replica has lost its rack");
}

#[test]
fn librdkafka_is_given_no_leader_epoch_to_check_before_a_second_history() {
    let rig = Rig::new();
    let epoch_for = |(software, version)| {
        let mut client = rig.connect(0);
        client.ask(3, &ApiVersionsRequest::default().with_client_software_name(text(software)));
        client.ask(version, &metadata(&[SOURCE])).topics[0].partitions[0].leader_epoch
    };
    let clients = [("librdkafka", 13), ("librdkafka", 12), ("apache-kafka-java", 13), ("kgo", 13)];
    assert_eq!(clients.map(epoch_for), [-1, 0, 0, 0]);
    rig.ledger.edit_cluster(|cluster| cluster.history = 3);
    assert_eq!(clients.map(epoch_for), [3; 4]);
}
