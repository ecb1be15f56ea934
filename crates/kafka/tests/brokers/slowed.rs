//! The tests' ways to slow a broker do slow it, as a leader and as a follower.

use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_kafka::{Client, ErrorCode, NewTopic, TopicPartition};
use ledgerline_local::{Slowness, TestCluster, shut_down};

use crate::{append, batch, create};

const DELAY: Duration = Duration::from_millis(200);

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_has_restarted_leads_its_partitions_as_soon_as_it_says_so() {
    const PARTITIONS: i32 = 8;
    // The restart has to wait for the session's end, and a busy machine must not end the next.
    let kafka = TestCluster::builder().brokers(1).session(Duration::from_secs(20));
    let kafka = kafka.version("4.2").slowable().start();
    let client = Client::new([kafka.bootstrap()]);
    create(&client, "led", PARTITIONS, 1).await;
    let names = Vec::from_iter((0..PARTITIONS).map(|index| TopicPartition::new("led", index)));
    for name in &names {
        append(&client, name, &["before"]).await;
    }
    shut_down(std::slice::from_ref(kafka.broker(0)), crate::PATIENCE);
    // Taking the lead costs fsyncs.
    kafka.slow_broker(0, Slowness::Disk(DELAY / 2));
    kafka.restart();
    let broker = client.connect(0).unwrap();
    for answer in join_all(names.iter().map(|it| broker.produce_one(it, batch(&["after"])))).await {
        assert_ne!(answer.err().and_then(|it| it.code()), Some(ErrorCode::NotLeaderOrFollower));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_way_of_slowing_a_broker_delays_what_it_leads_and_what_it_follows() {
    let never_dropped = TestCluster::builder().steady_broker().brokers(2).slowable();
    let kafka = never_dropped.setting("replica.lag.time.max.ms", "3600000").start();
    let client = Client::new([kafka.bootstrap()]);
    let settings = vec![("flush.messages".into(), "1".into())];
    let topic = NewTopic { name: "synced".into(), partitions: 2, replicas: 2, settings };
    client.create_topic_on(&topic, Some(vec![vec![0, 1], vec![1, 0]])).await.unwrap();
    let time_to_append = async |index| {
        let started = Instant::now();
        append(&client, &TopicPartition::new("synced", index), &["a"]).await;
        started.elapsed()
    };
    // A follower that has just been given a partition may be late without any help.
    _ = (time_to_append(0).await, time_to_append(1).await);

    for (slowness, least) in [(Slowness::Network(DELAY), 2 * DELAY), (Slowness::Disk(DELAY), DELAY)]
    {
        kafka.slow_broker(0, slowness);
        for index in [0, 1] {
            assert!(time_to_append(index).await >= least, "{slowness:?}, partition {index}");
        }
        kafka.release_broker(0);
    }

    kafka.slow_broker(0, Slowness::Host(DELAY));
    let a_pause_is_felt = async { while time_to_append(1).await < DELAY / 2 {} };
    tokio::time::timeout(crate::PATIENCE, a_pause_is_felt).await.unwrap();
    kafka.release_broker(0);
    time_to_append(0).await;
}
