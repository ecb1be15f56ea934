//! Topics that are missing, replaced, used or unsafe, and brokers that are down.

use ledgerline_kafka::{BatchWriter, Compression, OffsetOf, TopicPartition};
use ledgerline_protocol::{Epoch, Results};

use super::retention::eventually;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn creating_topics_may_be_repeated_and_syncs_what_it_should() {
    let mut ledger = Ledger::new().await;
    let ids = |ledger: &Ledger| ledger.created.clone().unwrap().0.kafka.unwrap().topic_ids;
    let first_ids = ids(&ledger);
    ledger.create().await.unwrap();
    assert_eq!((ids(&ledger), first_ids.len()), (first_ids, 3));

    let mut unsynced = Ledger::planned(shared_broker(), 1);
    unsynced.config.allow_event_loss_on_power_cut = true;
    unsynced.create().await.unwrap();
    for (topic, fsyncs) in [(ledger.source(), true), (unsynced.source(), false)] {
        let settings = ledger.client.topic_settings(topic).await.unwrap();
        assert_eq!(settings["flush.messages"] == "1", fsyncs, "{topic}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn results_are_fsynced_every_five_thousand_and_a_topic_from_before_that_rule_is_reported_and_fixed()
 {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    let results = ledger.names.results(STREAM).unwrap().to_owned();
    ledger.create_topic(&results, 2, &[("message.timestamp.type", "LogAppendTime")]).await;
    ledger.create().await.unwrap();
    let posted = ledger.client.topic_settings(ledger.names.posted(STREAM).unwrap()).await.unwrap();
    assert_eq!(posted["flush.messages"], "5000");

    let node = ledger.start().await;
    assert_says(node.wait_for_alert("unsafe_topic"), &[&results, "flush.messages=5000"]);
    kafka::fix(&ledger.config, &ledger.names).await.unwrap();
    let has_ended = async || node.log.alerts().iter().all(|it| it.kind != "unsafe_topic");
    eventually("the alert ends", has_ended).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unmended_brokers_get_no_new_ledger_without_the_waiver_and_stop_no_old_one() {
    const WAIVER: &str = "allow_event_loss_by_unmended_brokers";
    let kafka = TestCluster::builder().steady_broker().version("4.2-unmended").start();
    let mut ledger = Ledger::planned(Arc::new(kafka), 1);
    ledger.config.allow_event_loss_by_unmended_brokers = false;
    assert_says(ledger.create().await.unwrap_err(), &["[0] are not mended", "kafka mend", WAIVER]);
    let metadata = ledger.client.describe(&[ledger.source()]).await.unwrap();
    assert!(metadata.topic(ledger.source()).is_err(), "a refusal leaves no topic behind");
    ledger.config.allow_event_loss_by_unmended_brokers = true;
    ledger.create().await.unwrap();

    ledger.config.allow_event_loss_by_unmended_brokers = false;
    let identity = &ledger.created.as_ref().unwrap().0;
    kafka::check(&ledger.config, &ledger.application, identity).await.unwrap();
    ledger.send(0, &["read"]);
    let node = ledger.start().await;
    assert_says(node.wait_for_alert("unmended_broker"), &["kafka mend", WAIVER]);
    node.follow(0, Position::START);
    assert_eq!(node.values_until(&mut { Position::START }, "read"), ["read"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_unsafe_setting_is_refused_with_its_fix() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    let results = ledger.names.results(STREAM).unwrap().to_owned();
    let source = ledger.source().to_owned();
    ledger
        .create_topic(&source, 2, &[("cleanup.policy", "compact"), ("retention.ms", "60000")])
        .await;
    ledger.create_topic(&results, 2, &[("unclean.leader.election.enable", "true")]).await;
    let posted = ledger.names.posted(STREAM).unwrap().to_owned();
    ledger.create_topic(&posted, 2, &[]).await;
    ledger.config.replication = 3;

    let error = ledger.create().await.unwrap_err();
    for (topic, fix) in [
        (&source, "cleanup.policy=delete"),
        (&source, "retention.ms=-1"),
        (&source, "flush.messages=1"),
        (&source, "min.insync.replicas=2"),
        (&results, "unclean.leader.election.enable=false"),
        (&results, "message.timestamp.type=LogAppendTime"),
        (&posted, "message.timestamp.type=LogAppendTime"),
        (&posted, "max.message.bytes=8388608"),
    ] {
        assert_says(&error, &[&format!("--topic {topic} --add-config {fix}")]);
    }
    assert_says(&error, &["replication factor of 1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_makes_the_same_checks_and_reads_on_though_a_source_is_unsafe() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    ledger.config.allow_event_loss_on_power_cut = true;
    ledger.create().await.unwrap();
    ledger.config.allow_event_loss_on_power_cut = false;
    ledger.send(0, &["saved"]);
    let node = ledger.start().await;
    assert_says(node.wait_for_alert("unsafe_topic"), &["--add-config flush.messages=1"]);
    node.follow(0, Position::START);
    assert_eq!(node.values_until(&mut { Position::START }, "saved"), ["saved"]);
    ledger.config.topic_prefix = "other-".into();
    assert_says(ledger.try_start().await.err().unwrap(), &["no topic `other-", "topic_prefix"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_starting_node_withholds_results_only_where_and_while_they_could_be_doubled() {
    let ledger = Ledger::new().await;
    let (results, posted) =
        (ledger.names.results(STREAM).unwrap(), ledger.names.posted(STREAM).unwrap());
    let set = async |topic: &str, name: &str, value: &str| {
        ledger.client.alter_topic(topic, &[(name.into(), value.into())]).await.unwrap();
        let is_set = async || ledger.client.topic_settings(topic).await.unwrap()[name] == value;
        eventually("the broker knows of it", is_set).await;
    };
    set(results, "message.timestamp.type", "CreateTime").await;
    set(posted, "unclean.leader.election.enable", "true").await;

    let node = ledger.start().await;
    let one = |partition| Results::new(partition, Epoch(1), 0, [(None, &b"{}"[..])]);
    let both = vec![one(partition(0)), one(Partition::posted(STREAM, LANE))];
    node.log.handle(LogCommand::Publish { results: both, leading: true });
    let count = async |topic| ledger.client.offsets(topic, OffsetOf::End).await.unwrap()[0];
    eventually("the posted event is published", async || count(posted).await == 1).await;
    assert_says(node.wait_for_alert("unsafe_topic"), &[results, "keeps its results"]);
    assert_eq!(count(results).await, 0);

    set(results, "message.timestamp.type", "LogAppendTime").await;
    eventually("the result is published", async || count(results).await == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_loses_replicas_raises_an_alert_on_a_running_node_and_a_starting_one() {
    let kafka = TestCluster::builder().brokers(3).session(Duration::from_secs(3600)).start();
    let ledger = Ledger::on(Arc::new(kafka), 3).await;
    let running = ledger.start().await;
    let partition = TopicPartition::new(ledger.source(), 0);
    let leader = ledger.client.connect_to_leader(&partition).await.unwrap();
    leader.reassign(&[(partition, vec![leader.broker()])].into()).await.unwrap();
    for node in [running, ledger.start().await] {
        assert_says(node.wait_for_alert("unsafe_topic"), &["replication factor of 1"]);
        let is_alone = async || node.log.alerts().iter().all(|it| it.kind != "kafka_unavailable");
        eventually("no broker is said to be down", is_alone).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn too_few_brokers_are_refused() {
    let error = Ledger::planned(shared_broker(), 3).create().await.unwrap_err();
    assert_says(error, &["3 copies", "1 brokers", "`replication`"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_topics_of_another_ledger_are_refused() {
    let mut ledger = Ledger::new().await;
    let results = ledger.names.results(STREAM).unwrap().to_owned();
    let (partition, mut batch) = (TopicPartition::new(results.as_str(), 0), BatchWriter::default());
    batch.push(None, Some(b"result"), &[]);
    let leader = ledger.client.connect_to_leader(&partition).await.unwrap();
    leader.produce_one(&partition, batch.finish(None, Compression::None)).await.unwrap();
    assert_says(ledger.create().await.unwrap_err(), &[&results, "topic_prefix"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_topics_of_a_ledger_that_has_published_nothing_are_refused_whoever_created_them() {
    for is_created_by_hand in [false, true] {
        let mut ledger = Ledger::planned(shared_broker(), 1);
        let (results, label) =
            (ledger.names.results(STREAM).unwrap().to_owned(), "delete.retention.ms");
        let week = "604800000";
        if is_created_by_hand {
            let settings = [("message.timestamp.type", "LogAppendTime"), (label, week)];
            ledger.create_topic(&results, 2, &settings).await;
        }
        ledger.create().await.unwrap();
        let kept_for = ledger.client.topic_settings(&results).await.unwrap().remove(label).unwrap();
        assert_eq!(kept_for, if is_created_by_hand { week } else { "86400000" });

        std::fs::remove_dir_all(ledger.kafka.dir().join(&ledger.config.topic_prefix)).unwrap();
        assert_says(ledger.create().await.unwrap_err(), &[&results, "claimed", "topic_prefix"]);
        ledger.delete_topic(&results).await;
        ledger.create().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_of_several_racing_inits_gets_the_topics_whoever_created_them() {
    for is_created_by_hand in [true, true, true, false] {
        let ledger = Ledger::planned(shared_broker(), 1);
        if is_created_by_hand {
            let settings = [("message.timestamp.type", "LogAppendTime")];
            ledger.create_topic(ledger.source(), 2, &retention::SAFE_SOURCE).await;
            ledger.create_topic(ledger.names.results(STREAM).unwrap(), 2, &settings).await;
        }
        let init = async |number: u32| {
            let url = format!("{}-{number}", ledger.checkpoint_store().url());
            let store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() });
            kafka::prepare(&ledger.config, (&ledger.application, &ledger.layout), &store.unwrap())
                .await
                .map(drop)
        };
        // The winner may run again, and the others stay out.
        let mut winners = std::collections::BTreeSet::new();
        for _ in 0..2 {
            let outcomes = futures::future::join_all((0..4).map(&init)).await;
            assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
            winners.insert(outcomes.iter().position(Result::is_ok));
            for error in outcomes.into_iter().filter_map(Result::err) {
                assert_says(error, &["claimed", "topic_prefix"]);
            }
        }
        assert_eq!(winners.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_that_an_earlier_release_has_claimed_is_refused() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    let results = ledger.names.results(STREAM).unwrap().to_owned();
    let claim = ("delete.retention.ms", "7000000000001");
    ledger.create_topic(&results, 2, &[("message.timestamp.type", "LogAppendTime"), claim]).await;
    assert_says(ledger.create().await.unwrap_err(), &[&results, "claimed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_in_a_producers_sequence_raises_an_alert_and_holds_nothing() {
    let ledger = Ledger::new().await;
    let source = TopicPartition::new(ledger.source(), 0);
    let send = async |producer_id, base_sequence, value: &str| {
        let mut batch = BatchWriter::default();
        batch.push(None, Some(value.as_bytes()), &[]);
        let sequence =
            ledgerline_kafka::ProducerSequence { producer_id, producer_epoch: 0, base_sequence };
        let leader = ledger.client.connect_to_leader(&source).await.unwrap();
        leader.produce_one(&source, batch.finish(Some(sequence), Compression::None)).await.unwrap();
    };
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    send(7, 0, "a").await;
    send(7, 1, "b").await;
    node.values_until(&mut at, "b");
    assert!(node.log.alerts().iter().all(|alert| alert.kind != "producer_gap"));
    // A broker that knows nothing of a producer takes any sequence.
    send(8, 5, "c").await;
    assert_eq!(node.values_until(&mut at, "c"), ["c"]);
    assert_says(node.wait_for_alert("producer_gap"), &["producer 8", "0..5", "offset 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_topic_raises_an_alert_on_a_running_node_and_a_starting_one() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    ledger.delete_topic(ledger.source()).await;
    let says = ["does not exist", &format!("replace --config FILE --topic {}`", ledger.source())];
    for node in [ledger.start().await, node] {
        assert_says(node.wait_for_alert("topic_lost"), &says);
        assert!(node.inputs.try_iter().all(|input| input.is_ok()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recreated_topic_is_never_read() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    node.follow(0, Position::START);
    ledger.delete_topic(ledger.source()).await;
    ledger.create_topic(ledger.source(), 2, &[]).await;
    ledger.send(0, &["impostor"]);
    // The running node takes seconds to be sure, in which the other could have read the record.
    let starting = ledger.start().await;
    starting.follow(0, Position::START);
    for node in [node, starting] {
        assert_says(node.wait_for_alert("topic_lost"), &[ledger.source(), "topics replace"]);
        assert!(node.inputs.try_iter().all(|input| !matches!(input.unwrap(), Input::Source(_))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unreachable_brokers_fail_init_and_are_waited_for_by_a_node() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.kafka.kill_broker(0);
    let outage = async {
        for _ in 0..2 {
            let error = Ledger::planned(ledger.kafka.clone(), 1).create().await.unwrap_err();
            assert_says(error, &["cannot reach Kafka", &ledger.kafka.bootstrap(), "`brokers`"]);
        }
        ledger.kafka.restart();
    };
    let (node, ()) = tokio::join!(ledger.start(), outage);
    node.wait_for(|input| matches!(input, Input::Partition(_)).then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_forgets_producers_too_soon_is_refused_and_kafkas_default_is_not() {
    let ledger_with = |expiry_ms| {
        let kafka = TestCluster::builder().steady_broker();
        Ledger::planned(Arc::new(kafka.setting("producer.id.expiration.ms", expiry_ms).start()), 1)
    };
    let error = ledger_with("60000").create().await.unwrap_err();
    assert_says(error, &["broker 0 has producer.id.expiration.ms=60000", "Fix"]);
    ledger_with("86400000").create().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn preparing_outlasts_the_clients_patience_while_a_source_has_no_leader() {
    let kafka = ledgerline_local::TestCluster::kafka(3);
    let client = ledgerline_kafka::Client::new([kafka.bootstrap()]);
    let name = "transfers".to_owned();
    let settings = retention::SAFE_SOURCE.map(|(name, value)| (name.into(), value.into())).into();
    let source = ledgerline_kafka::NewTopic { name, partitions: 1, replicas: 1, settings };
    client.create_topic_on(&source, Some(vec![vec![2]])).await.unwrap();
    kafka.pause_broker(2);

    let brokers: Vec<_> = kafka.bootstrap().split(',').map(String::from).collect();
    let config = toml::from_str(&format!("brokers = {brokers:?}\nreplication = 1")).unwrap();
    let application = tallyway::application();
    let url = kafka.dir().join("store").display().to_string();
    let checkpoint_store =
        CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() }).unwrap();
    let layout = Layout::new(&application, 1, 1, 8);
    let mut prepared =
        std::pin::pin!(kafka::prepare(&config, (&application, &layout), &checkpoint_store));
    while !client.describe(&["any"]).await.is_ok_and(|it| it.brokers().len() == 2) {}
    let early = tokio::time::timeout(std::time::Duration::from_secs(15), &mut prepared).await;
    assert!(early.is_err(), "it gave up: {:?}", early.map(Result::err));
    kafka.resume_broker(2);
    prepared.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_raises_an_alert_that_ends_with_it() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let node = ledger.start().await;
    ledger.kafka.kill_broker(0);
    assert_says(node.wait_for_alert("kafka_unavailable"), &["cannot reach Kafka", "brokers"]);
    ledger.kafka.restart();
    let has_ended = async || node.log.alerts().iter().all(|it| it.kind != "kafka_unavailable");
    retention::eventually("the alert ends", has_ended).await;
}
