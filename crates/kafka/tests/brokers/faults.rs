//! Brokers that pause, die, or are not brokers at all.

use ledgerline_kafka::{Acks, Consumer, ConsumerOptions, OffsetOf, Position};
use ledgerline_local::TestCluster;
use tokio::io::AsyncWriteExt;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn reading_and_writing_go_on_when_the_leader_is_paused_or_killed() {
    let kafka = TestCluster::kafka(3);
    let client = Client::new([kafka.bootstrap()]);
    let partition = create(&client, "moving", 1, 3).await;
    let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
    consumer.assign(&partition, Position::at(0));
    append(&client, &partition, &["before"]).await;
    assert_eq!(read_until(&mut deliveries, "before").await, ["before"]);

    for fault in [TestCluster::pause_broker, TestCluster::kill_broker] {
        let held = client.connect_to_leader(&partition).await.unwrap();
        fault(&kafka, held.broker() as usize);
        let error = held.offset(&partition, OffsetOf::End).await.unwrap_err();
        assert!(error.is_retriable() && !error.to_string().contains("timed out"), "{error}");
        assert!(held.is_broken());
        append(&client, &partition, &["after"]).await;
        assert_eq!(read_until(&mut deliveries, "after").await, ["after"]);

        kafka.restart();
        while client.topic("moving").await.unwrap().partitions[0].in_sync.len() < 3 {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leader_gets_back_in_sync_though_the_log_was_trimmed_at_its_stale_tail() {
    let kafka = TestCluster::kafka(3);
    let client = Client::new([kafka.bootstrap()]);
    let settings = vec![("min.insync.replicas".into(), "2".into())];
    let topic = NewTopic { name: "trimmed".into(), partitions: 1, replicas: 3, settings };
    client.create_topic(&topic).await.unwrap();
    let partition = TopicPartition::new("trimmed", 0);
    append(&client, &partition, &["shared"]).await;
    let await_state = async |holds: &dyn Fn(&ledgerline_kafka::Partition) -> bool| {
        let wait = async {
            while !client.topic("trimmed").await.is_ok_and(|it| holds(&it.partitions[0])) {}
        };
        let got_there = tokio::time::timeout(PATIENCE, wait).await.is_ok();
        assert!(got_there, "the replicas stayed at {:?}", client.metadata().topic("trimmed"));
    };
    await_state(&|state| state.in_sync.len() == 3).await;

    let connection = client.connect_to_leader(&partition).await.unwrap();
    let deposed = connection.broker();
    let followers = || (0..3).filter(|broker| *broker != deposed as usize);
    followers().for_each(|broker| kafka.pause_broker(broker));
    await_state(&|state| state.in_sync.len() == 1).await;
    let stale = vec![(partition.clone(), batch(&["stale"]))];
    connection.produce(Acks::Leader, stale).await.unwrap().remove(0).unwrap();
    kafka.pause_broker(deposed as usize);
    followers().for_each(|broker| kafka.resume_broker(broker));
    await_state(&|state| state.in_sync.len() == 2 && !state.in_sync.contains(&deposed)).await;

    append(&client, &partition, &["first", "second"]).await;
    let topic_id = client.topic(&partition.topic).await.unwrap().id;
    let leader = client.connect_to_leader(&partition).await.unwrap();
    leader.delete_read(&partition, topic_id, Position::at(2)).await.unwrap();
    kafka.resume_broker(deposed as usize);
    await_state(&|state| state.in_sync.len() == 3).await;
    assert_eq!(client.offset(&partition, OffsetOf::Start).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn creating_a_topic_waits_for_a_broker_that_is_fenced_for_a_moment() {
    let kafka = TestCluster::kafka(3);
    let client = Client::new([kafka.bootstrap()]);
    kafka.pause_broker(2);
    let fenced =
        async { while !client.describe(&["any"]).await.is_ok_and(|it| it.brokers().len() == 2) {} };
    tokio::time::timeout(PATIENCE, fenced).await.expect("the broker was never fenced");

    let topic = NewTopic { name: "placed".into(), partitions: 1, replicas: 1, settings: vec![] };
    let mut created = std::pin::pin!(client.create_topic_on(&topic, Some(vec![vec![2]])));
    let early = tokio::time::timeout(Duration::from_secs(2), &mut created).await;
    assert!(early.is_err(), "it did not wait: {early:?}");
    kafka.resume_broker(2);
    created.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_not_a_broker_is_named_in_the_error() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let mut sockets = Vec::new();
        while let Ok((mut socket, _)) = listener.accept().await {
            let _ = socket.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await;
            sockets.push(socket);
        }
    });
    let error = Client::new([&address]).topic("any").await.unwrap_err().to_string();
    assert!(error.contains(&address) && error.contains("does not speak Kafka"), "{error}");
}
