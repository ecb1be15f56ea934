//! A results partition as a witness of the order log.

use std::ops::ControlFlow;

use ledgerline_kafka::{
    BatchWriter, Batches, Compression, FetchLimits, FetchOutcome, FetchPartition, OffsetOf,
    Scratch, TopicPartition,
};
use ledgerline_kafka_connector::Published;
use ledgerline_protocol::{Epoch, Results};

use super::*;

fn await_first_result(node: &Node, partition: Partition) {
    node.wait_for(|input| match input {
        Input::Published(all) => {
            all.into_iter().find(|it| (it.partition, it.count) == (partition, 1))
        }
        _ => None,
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_published_to_a_partition_until_its_last_result_has_been_checked() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    node.provenance.send_modify(|it| _ = it.unchecked.insert(partition(0)));
    let result = |index| Results::new(partition(index), Epoch(1), 0, [(None, &b"{}"[..])]);
    node.log.handle(LogCommand::Publish { results: vec![result(0), result(1)], leading: true });
    // One broker leads both, so both results would have gone in one request.
    await_first_result(&node, partition(1));
    let ends = ledger.client.offsets(ledger.names.results(STREAM).unwrap(), OffsetOf::End).await;
    assert_eq!(ends.unwrap(), [0, 1]);
    node.provenance.send_modify(|it| it.unchecked.clear());
    await_first_result(&node, partition(0));
}

type Headers = Vec<(&'static str, Vec<u8>)>;

/// Those of the ledger's headers that each record of a partition has.
async fn headers_in(ledger: &Ledger, name: &TopicPartition) -> Vec<Headers> {
    let topic_id = ledger.client.topic(&name.topic).await.unwrap().id;
    let (partition, from) = (name.clone(), ledgerline_kafka::Position::at(0));
    let asked = [FetchPartition { partition, topic_id, current_leader_epoch: -1, from }];
    let limits = FetchLimits { wait: PATIENCE, partition_bytes: 1 << 20, total_bytes: 1 << 20 };
    let leader = ledger.client.connect_to_leader(name).await.unwrap();
    let fetched = leader.fetch_uncommitted(&asked, limits).await.unwrap().remove(0);
    let (Ok(FetchOutcome::Records(bytes)), mut all) = (fetched, Vec::new()) else { panic!() };
    for batch in Batches::new(&bytes) {
        let read = batch.unwrap().read(&mut Scratch::default(), 0, |record| {
            let names = ["ledgerline-results", "ledgerline-log", "ledgerline-epoch"].into_iter();
            all.push(names.filter_map(|it| Some((it, record.header(it)?.to_vec()))).collect());
            ControlFlow::Continue(())
        });
        assert!(read.is_ok());
    }
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn a_binary_result_is_a_witness_by_the_header_on_the_first_result_of_its_epoch() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    let two =
        |epoch, first| Results::new(partition(0), Epoch(epoch), first, [(None, &b"\xff"[..]); 2]);
    node.log.handle(LogCommand::Publish { results: vec![two(5, 0), two(70, 2)], leading: true });
    node.wait_for(|input| match input {
        Input::Published(all) => all.into_iter().find(|it| it.count == 4),
        _ => None,
    });
    let headers =
        headers_in(&ledger, &TopicPartition::new(ledger.names.results(STREAM).unwrap(), 0)).await;
    let epochs = headers.iter().map(|it| it.last().map(|(_, it)| str::from_utf8(it).unwrap()));
    assert_eq!(Vec::from_iter(epochs), [Some("5"), None, Some("70"), None]);

    let identity = &ledger.created.as_ref().unwrap().0;
    let published = Published::new(&ledger.config, &ledger.application, identity).unwrap();
    published.partitions().await;
    let last = published.last_result(partition(0)).await.unwrap();
    assert_eq!((last.epoch, last.read, last.count), (Epoch(70), READ, 4));
}

/// An application's output is merged into its result, and may well have a field named `result`.
/// Each result is then written again as earlier releases did, with its epoch only in its JSON.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_result_is_a_witness_whatever_the_application_puts_in_it_and_whoever_wrote_it() {
    let ledger = Ledger::new().await;
    let result = r#""epoch":5,"position":0,"status":"applied","result":"paid"}"#;
    let records = [
        (partition(0), format!(r#"{{"offset":0,{result}"#)),
        (Partition::posted(STREAM, LANE), format!(r#"{{"event":"{{}}","result":{{{result}}}"#)),
    ];
    let node = ledger.start().await;
    let identity = &ledger.created.as_ref().unwrap().0;
    let published = Published::new(&ledger.config, &ledger.application, identity).unwrap();
    published.partitions().await;
    for (partition, record) in records {
        let results = vec![Results::new(partition, Epoch(5), 0, [(None, record.as_bytes())])];
        node.log.handle(LogCommand::Publish { results, leading: true });
        await_first_result(&node, partition);
        let last = published.last_result(partition).await;
        assert_eq!(last.map(|it| (it.epoch, it.read)), Some((Epoch(5), READ)), "{record}");

        let topic = match partition.is_posted() {
            true => ledger.names.posted(STREAM).unwrap(),
            false => ledger.names.results(STREAM).unwrap(),
        };
        let (name, mut writer) = (TopicPartition::new(topic, 0), BatchWriter::default());
        let headers = headers_in(&ledger, &name).await.remove(0);
        let older = Vec::from_iter(headers[..2].iter().map(|(name, value)| (*name, &value[..])));
        writer.push(None, Some(record.replace(r#""epoch":5"#, r#""epoch":6"#).as_bytes()), &older);
        let leader = ledger.client.connect_to_leader(&name).await.unwrap();
        let producer_id = identity.kafka.as_ref().unwrap().producer_id;
        let next = leader.next_sequence(&name, producer_id).await.unwrap();
        leader.produce_one(&name, writer.finish(next, Compression::None)).await.unwrap();
        let last = published.last_result(partition).await;
        assert_eq!(last.map(|it| (it.epoch, it.read)), Some((Epoch(6), READ)), "{record}");
    }
}

/// A lane that has resumed waits for this answer, and only its results could move the high watermark.
#[tokio::test(flavor = "multi_thread")]
async fn a_result_above_a_stuck_high_watermark_is_a_witness_but_does_not_count_as_published() {
    let kafka = TestCluster::builder().brokers(2).session(Duration::from_secs(3600));
    let kafka = kafka.setting("replica.lag.time.max.ms", "3600000").start();
    let ledger = Ledger::on(Arc::new(kafka), 2).await;
    let node = ledger.start().await;
    let publish = |count| {
        let record = format!(r#"{{"epoch":{}}}"#, count + 1);
        let one = Results::new(partition(0), Epoch(count + 1), count, [(None, record.as_bytes())]);
        node.log.handle(LogCommand::Publish { results: vec![one], leading: true });
    };
    publish(0);
    await_first_result(&node, partition(0));
    let topic = ledger.client.topic(ledger.names.results(STREAM).unwrap()).await.unwrap();
    let identity = &ledger.created.as_ref().unwrap().0;
    let published = Published::new(&ledger.config, &ledger.application, identity).unwrap();
    published.partitions().await;

    ledger.kafka.kill_broker(1 - topic.partitions[0].leader.unwrap() as usize);
    publish(1);
    let is_seen = async {
        while published.last_result(partition(0)).await.unwrap().epoch < Epoch(2) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, is_seen).await.expect("the witness answers");
    let count = published.count(partition(0), Default::default());
    let count = tokio::time::timeout(Duration::from_secs(2), count).await;
    assert!(!matches!(count, Ok(2..)), "{count:?}");
}
