//! Brokers that pause, die, or are not brokers at all.

use ledgerline_kafka::{Consumer, ConsumerOptions, Position};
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
        let error = held.offset(&partition, ledgerline_kafka::OffsetOf::End).await.unwrap_err();
        assert!(error.is_retriable() && !error.to_string().contains("timed out"), "{error}");
        assert!(held.is_broken());
        append(&client, &partition, &["after"]).await;
        assert_eq!(read_until(&mut deliveries, "after").await, ["after"]);

        kafka.restart();
        while client.topic("moving").await.unwrap().partitions[0].in_sync.len() < 3 {}
    }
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
