//! What consumers of native topics are told once the ledger has begun another history.

use std::io::Write;
use std::net::TcpStream;
use std::ops::ControlFlow::Continue;
use std::time::Duration;

use ledgerline_checkpoints::block_on;
use ledgerline_kafka::{
    BatchWriter, Batches, Client, Compression, FetchLimits, FetchOutcome, FetchPartition, OffsetOf,
    Position, Result, Scratch, TopicPartition,
};

use crate::cluster::Cluster;
use crate::{CONFIG, LOGS, NODES, assert_says, eventually};

/// Tries something with a new client, until the nodes take it.
fn as_client<T>(cluster: &Cluster, attempt: impl AsyncFn(Client) -> Result<T>) -> T {
    let nodes = Vec::from_iter(cluster.config().nodes.into_iter().filter_map(|node| node.kafka));
    let (runtime, mut outcome) = (tokio::runtime::Runtime::new().unwrap(), None);
    eventually("a Kafka client is served", || {
        outcome = runtime.block_on(async { attempt(Client::new(&nodes)).await }).ok();
        outcome.is_some()
    });
    outcome.unwrap()
}

/// A connection counts as a client only once it has sent something. This sends ApiVersions.
fn idle_client(address: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(&[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0]).unwrap();
    socket
}

/// Returns the offset that the event is acknowledged with.
fn produce(cluster: &Cluster, event: &str) -> i64 {
    as_client(cluster, async |client| {
        let (partition, mut writer) = (TopicPartition::new("transfers", 0), BatchWriter::default());
        writer.push(None, Some(event.as_bytes()), &[]);
        let connection = client.connect_to_leader(&partition).await?;
        connection.offset(&partition, OffsetOf::End).await?;
        Ok(connection
            .produce_one(&partition, writer.finish(None, Compression::None))
            .await
            .unwrap())
    })
}

/// What the current history adds to the number of a record. It is beyond any lost offset.
fn shift(cluster: &Cluster) -> i64 {
    let shift = block_on(cluster.store().histories()).unwrap().shift().cast_signed();
    assert!((1 << 32..1 << 53).contains(&shift), "offsets are used again from {shift}");
    shift
}

/// Where the first history ends, and each record's history: 0 for the first, and 1 for the second.
fn histories(cluster: &Cluster, topic: &str) -> (Option<i64>, Vec<usize>) {
    let names = [0, block_on(cluster.store().histories()).unwrap().current.cast_signed()];
    as_client(cluster, async |client| {
        let (partition, topic_id) = (TopicPartition::new(topic, 0), client.topic(topic).await?.id);
        let connection = client.connect_to_leader(&partition).await?;
        let (end, mut histories) = (connection.end_of_epoch(&partition, 0).await?, Vec::new());
        let mut next = 0;
        let limits = FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        loop {
            let (partition, from) = (partition.clone(), Position::at(next));
            let wanted =
                [FetchPartition { partition, topic_id, current_leader_epoch: names[1], from }];
            let FetchOutcome::Records(fetched) =
                connection.fetch(&wanted, limits).await?.remove(0)?
            else {
                panic!("a consumer that names no history is told of none");
            };
            let Some(batch) = Batches::new(&fetched.bytes).next() else {
                return Ok((end, histories));
            };
            let _ = batch?.read(&mut Scratch::default(), 0, |record| {
                histories.push(names.iter().position(|name| *name == record.leader_epoch).unwrap());
                next = record.offset + 1;
                Continue(())
            })?;
        }
    })
}

#[test]
fn a_lost_acknowledgement_halts_the_ledger_and_after_accepting_it_consumers_learn_where_it_was() {
    let cluster = Cluster::start(0);
    assert_eq!(["a", "b"].map(|event| produce(&cluster, event)), [0, 1]);
    cluster.checkpoint(NODES[0]);
    assert_eq!(produce(&cluster, "c"), 2);
    cluster.back_up("old");
    assert_eq!(["lost"; 20].map(|event| produce(&cluster, event))[19], 22);
    cluster.restore("old");
    assert_says(&cluster.start_and_halt(NODES[0]), "which node node-0-0 shows");

    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.launch(&NODES);
    assert_eq!(histories(&cluster, "transfers"), (Some(3), vec![0; 3]));
    let shift = shift(&cluster);
    assert_eq!(["d", "e"].map(|event| produce(&cluster, event)), [shift + 3, shift + 4]);
    cluster.checkpoint(NODES[0]);
    cluster.reboot(&NODES);
    for topic in ["transfers", "transfers.results"] {
        assert_eq!(histories(&cluster, topic), (Some(3), vec![0, 0, 0, 1, 1]));
    }
}

#[test]
fn consumers_learn_of_results_that_ran_again_because_another_lane_lost_batches() {
    let cluster = Cluster::with_lanes(0, 2);
    assert_eq!(produce(&cluster, "a"), 0);
    cluster.checkpoint(NODES[0]);
    cluster.back_up("old");
    assert_eq!(["b", "c"].map(|event| produce(&cluster, event)), [1, 2]);
    let lanes = block_on(cluster.store().newest_manifest()).unwrap().checkpoint.lanes;
    let own = lanes.iter().find(|lane| lane.sources.iter().any(|it| it.results > 0)).unwrap().lane;
    cluster.kill(&[&NODES[..], &LOGS].concat());
    cluster.restore_lane("old", 1 - i64::from(own.0));
    cluster.launch(&LOGS);

    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.launch(&NODES);
    cluster.checkpoint(NODES[0]);
    assert_eq!(histories(&cluster, "transfers"), (Some(3), vec![0; 3]));
    assert_eq!(histories(&cluster, "transfers.results"), (Some(1), vec![0, 1, 1]));
}

#[test]
fn consumers_learn_of_the_results_that_an_operator_has_let_change() {
    let cluster = Cluster::start(0);
    assert_eq!(produce(&cluster, "a"), 0);
    cluster.checkpoint(NODES[0]);
    assert_eq!(produce(&cluster, "b"), 1);
    cluster.kill(&NODES);
    cluster.succeeds(&format!("results accept-changes {CONFIG}"));
    cluster.launch(&NODES);
    assert_eq!(produce(&cluster, "c"), shift(&cluster) + 2);
    assert_eq!(histories(&cluster, "transfers"), (Some(2), vec![0, 0, 1]));
    assert_eq!(histories(&cluster, "transfers.results"), (Some(1), vec![0, 1, 1]));

    // A ledger that was restored from this one's backup a minute ago may share no record with it.
    let foreign = block_on(cluster.store().histories()).unwrap().current.cast_signed() - 60;
    let shared = as_client(&cluster, async |client| {
        let partition = TopicPartition::new("transfers", 0);
        client.connect_to_leader(&partition).await?.end_of_epoch(&partition, foreign).await
    });
    assert_eq!(shared, Some(0));
}

#[test]
fn a_node_with_idle_clients_begins_no_epoch_when_its_peers_stop_for_a_halt() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 2 --lanes 4 --brokers 0");
    let nodes @ [.., last, dead] = ["node-0-0", "node-0-1", "node-1-0", "node-1-1"];
    cluster.transfer(last, "first");
    cluster.kill(&[dead]);
    cluster.back_up("old");
    (0..10).for_each(|round| cluster.transfer(last, &format!("lost-{round}")));
    let port = cluster.config().nodes.into_iter().find(|it| it.name == last).unwrap().kafka;
    cluster.kill(&LOGS);
    cluster.back_up("new");
    // The first shard finds the loss and stops, which leaves `last` to doubt that it is connected.
    cluster.restore_lane("old", 0);
    let _client = idle_client(&port.unwrap());
    cluster.launch(&LOGS);
    eventually("all have stopped", || nodes.iter().all(|it| cluster.process(it).is_none()));
    cluster.await_halt();

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(last, "last");
    assert_eq!(cluster.balance(last), 12);
}

#[test]
fn a_node_with_idle_clients_begins_no_epoch_before_a_lane_that_resumed_is_checked() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 2 --lanes 4 --brokers 0");
    let nodes @ [witness, .., last] = ["node-0-0", "node-0-1", "node-1-1", "node-1-0"];
    cluster.transfer(last, "first");
    cluster.back_up("old");
    (0..10).for_each(|round| cluster.transfer(witness, &format!("lost-{round}")));
    let port = cluster.config().nodes.into_iter().find(|node| node.name == last).unwrap().kafka;
    cluster.kill(&[&nodes[..3], &LOGS].concat());
    cluster.back_up("new");
    cluster.restore_lane("old", 0);
    let before = cluster.deposition(last);
    cluster.launch(&LOGS);
    eventually("the lane has resumed", || cluster.deposition(last) != before);
    // It hears no peer, and from now on has a client for whose sake it doubts its links.
    let _client = idle_client(&port.unwrap());
    std::thread::sleep(Duration::from_secs(4));
    cluster.launch(&[witness]);
    eventually("all have stopped", || nodes.iter().all(|node| cluster.process(node).is_none()));

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(last, "last");
    assert_eq!(cluster.balance(last), 12);
}
