//! `bench` and `verify` on real brokers, against a ledger that is known to be right.

mod support;

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::time::{Duration, SystemTime};

use ledgerline_kafka::{
    Client, Consumer, ConsumerOptions, Content, OffsetOf, Position, Record, Scratch,
};
use ledgerline_local::TestCluster;
use ledgerline_trials::Stream;
use ledgerline_trials::bench::{
    Bench, KafkaClient, KafkaTarget, Part, Plan, Report, Search, Target, run_floor,
};
use ledgerline_trials::load::{Accounts, Load};
use ledgerline_trials::model::Model;
use ledgerline_trials::verify::kafka::Topics;
use ledgerline_trials::verify::{Promise, SerialRun, Violation};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use crate::support::{SerialLedger, create_topics, partitions_of, stock_config};

const PATIENCE: Duration = Duration::from_secs(120);

const CLIENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/clients/kafka");

fn plan(rate: u64, seconds: u64) -> Plan {
    Plan {
        name: "standard".into(),
        load: Load::STANDARD,
        accounts: Accounts::new(1_000).unwrap(),
        seed: 7,
        rate,
        warmup_seconds: 1,
        seconds,
        burst: None,
        part: Part::WHOLE,
    }
}

fn starting_tables() -> Model {
    let folder = tempfile::tempdir().unwrap();
    plan(1, 1).accounts.write_tables(folder.path()).unwrap();
    Model::load(folder.path()).unwrap()
}

async fn kafka_and_bench(brokers: u16) -> (TestCluster, Bench) {
    let kafka =
        if brokers == 1 { TestCluster::steady_broker() } else { TestCluster::kafka(brokers) };
    create_topics(&kafka.bootstrap(), brokers as i16).await;
    let target = KafkaTarget {
        brokers: kafka.bootstrap(),
        security: Default::default(),
        topic_prefix: String::new(),
        client: KafkaClient::Own { compress: true },
        producers: std::num::NonZeroUsize::MIN,
        is_native: false,
        uses_groups: false,
    };
    (kafka, Bench { max_wait: PATIENCE, patience: PATIENCE, ..Bench::new(Target::Kafka(target)) })
}

/// The number of events in Kafka, if they and their results keep the contract.
fn verify(kafka: &TestCluster, patience: Duration) -> anyhow::Result<u64> {
    let topics = Topics::open(&kafka.bootstrap(), &Default::default(), "", patience)?;
    let mut run = SerialRun::new(starting_tables());
    run.replay(topics.histories(), vec![], |_| ())?;
    topics.ensure_quiet()?;
    Ok(run.checked().events)
}

fn broken_promise(verdict: anyhow::Result<u64>) -> Promise {
    verdict.unwrap_err().downcast::<Violation>().unwrap().promise
}

#[tokio::test(flavor = "multi_thread")]
async fn every_event_is_sent_exactly_once_while_brokers_fail() {
    let (kafka, bench) = kafka_and_bench(3).await;
    let _ledger = SerialLedger::start(&kafka.bootstrap(), starting_tables());
    let report = bench.run(plan(2_000, 9), |progress| match progress.second {
        2 => kafka.pause_broker(0),
        5 => kafka.resume_broker(0),
        8 => kafka.kill_broker(1),
        _ => {}
    });
    let summary = report.await.unwrap().summary;
    assert_eq!((summary.events, summary.unanswered), (18_000, 0));
    assert!(!summary.held && summary.longest_wait_ms > 500.0, "the stall shows: {summary:?}");
    kafka.restart();
    assert_eq!(verify(&kafka, PATIENCE).unwrap(), 20_000);
}

/// With the settings in `examples/clients/kafka`, whose short timeouts cause many retries.
async fn send_each_event_once_while_brokers_fail(client: KafkaClient) {
    let may_repeat = matches!(client, KafkaClient::Librdkafka { .. });
    let (kafka, mut bench) = kafka_and_bench(3).await;
    let Target::Kafka(target) = &mut bench.target else { unreachable!() };
    (target.client, target.producers) = (client, 2.try_into().unwrap());
    let _ledger = SerialLedger::start(&kafka.bootstrap(), starting_tables());
    // A program may take any time to start, so the faults wait for its first results.
    let mut seconds_served = 0;
    let report = bench.run(plan(500, 19), |progress| {
        seconds_served += u32::from(seconds_served > 0 || progress.results > 0);
        match seconds_served {
            1 => kafka.pause_broker(0),
            4 => kafka.resume_broker(0),
            7 => kafka.kill_broker(1),
            _ => {}
        }
    });
    assert_eq!(report.await.unwrap().summary.unanswered, 0);
    assert!(seconds_served >= 7, "the run ended before its faults");
    kafka.restart();
    let events = verify(&kafka, PATIENCE).unwrap();
    let repeats = if may_repeat { repeats_in_new_producer_epochs(&kafka).await } else { 0 };
    assert_eq!(events - repeats, 10_000);
}

/// How many records repeat one that their producer wrote in an earlier epoch of its own. No broker
/// can notice those. The load also retries events on purpose, but those records have later timestamps.
async fn repeats_in_new_producer_epochs(kafka: &TestCluster) -> u64 {
    let (client, mut repeats) = (Client::new([kafka.bootstrap()]), 0);
    for partition in partitions_of(Stream::name) {
        let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
        consumer.assign(&partition, Position::at(0));
        let ends = client.offsets(&partition.topic, OffsetOf::End).await.unwrap();
        let (mut written, mut next) = (HashMap::<_, Vec<_>>::new(), 0);
        while next < ends[partition.index as usize] {
            let delivery = tokio::time::timeout(PATIENCE, deliveries.next()).await.unwrap();
            let Content::Records(fetched) = delivery.content else { continue };
            for batch in fetched.committed().map(Result::unwrap) {
                let writer = (batch.producer_id(), batch.producer_epoch());
                let note = |record: Record| {
                    let equals = written.entry(record.value.unwrap().to_vec()).or_default();
                    let original = equals.iter().position(|&(earlier, until_ms)| {
                        earlier != writer && until_ms >= batch.first_timestamp_ms()
                    });
                    repeats += u64::from(original.map(|at| equals.remove(at)).is_some());
                    equals.push((writer, batch.timestamp_ms()));
                    ControlFlow::Continue(())
                };
                _ = batch.read(&mut Scratch::default(), next, note).unwrap();
            }
            next = fetched.next.offset;
        }
    }
    repeats
}

#[tokio::test(flavor = "multi_thread")]
async fn librdkafka_sends_each_event_once_in_a_producer_epoch_while_brokers_fail() {
    send_each_event_once_while_brokers_fail(KafkaClient::Librdkafka {
        tuned: true,
        settings: vec![],
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn javas_client_sends_each_event_once_while_brokers_fail() {
    let java = ledgerline_local::Jars::locate().unwrap().java_with_kafka().unwrap();
    let words = [java.get_program()].into_iter().chain(java.get_args());
    let words = words.map(|word| word.to_str().unwrap().to_owned());
    let words = words.chain([format!("{CLIENTS}/BenchClient.java"), CLIENTS.into()]);
    send_each_event_once_while_brokers_fail(KafkaClient::Program(words.collect())).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs Go; scripts/check.sh runs it where that is installed"]
async fn franz_go_sends_each_event_once_while_brokers_fail() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("client").display().to_string();
    let mut build = std::process::Command::new("go");
    build.args(["build", "-o", &program]).current_dir(format!("{CLIENTS}/go"));
    assert!(build.status().unwrap().success());
    send_each_event_once_while_brokers_fail(KafkaClient::Program(vec![program])).await;
}

#[test]
#[ignore = "it needs Go; scripts/check.sh runs it where that is installed"]
fn franz_go_with_the_failover_settings_waits_for_a_slow_ledger() {
    let mut tests = std::process::Command::new("go");
    tests.args(["test", "-vet=off"]).current_dir(format!("{CLIENTS}/go"));
    assert!(tests.status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_answers_every_event() {
    let (_kafka, bench) = kafka_and_bench(1).await;
    let Target::Kafka(target) = &bench.target else { unreachable!() };
    let (say_ready, ready) = tokio::sync::oneshot::channel();
    let floor = run_floor(target, Part::WHOLE, Duration::ZERO, || say_ready.send(()).unwrap());
    let load = async {
        ready.await.unwrap();
        bench.run(plan(2_000, 1), |_| ()).await.unwrap().summary
    };
    tokio::select! {
        ended = floor => panic!("{ended:?}"),
        summary = load => assert_eq!((summary.events, summary.unanswered), (2_000, 0)),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_together_send_the_whole_load_with_its_burst() {
    let (kafka, bench) = kafka_and_bench(1).await;
    let _ledger = SerialLedger::start(&kafka.bootstrap(), starting_tables());
    let part = |part: &str| {
        let burst = Some("3:1:1".parse().unwrap());
        bench.run(Plan { part: part.parse().unwrap(), burst, ..plan(1_000, 3) }, |_| ())
    };
    let (first, second) = tokio::try_join!(part("0/2"), part("1/2")).unwrap();
    let saved = serde_json::to_string(&[first, second]).unwrap();
    let parts: Vec<Report> = serde_json::from_str(&saved).unwrap();

    let whole = Report::merge(&parts).unwrap().summary;
    assert_eq!((whole.events, whole.unanswered), (5_000, 0));
    assert_eq!(whole.max_ms, parts[0].summary.max_ms.max(parts[1].summary.max_ms));
    assert!(Report::merge(&parts[..1]).is_err());
    assert_eq!(verify(&kafka, PATIENCE).unwrap(), 6_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_begins_at_its_start_time_or_not_at_all() {
    let (kafka, mut bench) = kafka_and_bench(1).await;
    let _ledger = SerialLedger::start(&kafka.bootstrap(), starting_tables());
    // Connecting takes as long as it takes, so the lead grows until it is enough.
    for lead_seconds in [0, 3, 30, 300] {
        let start = SystemTime::now() + Duration::from_secs(lead_seconds);
        bench.start_at = Some(start);
        match bench.run(plan(100, 1), |_| ()).await {
            Err(error) => assert_eq!(error.to_string(), "the start time has passed"),
            Ok(_) => {
                assert!(lead_seconds > 0 && start.elapsed().unwrap() >= Duration::from_secs(1));
                break;
            }
        }
    }
    assert_eq!(verify(&kafka, PATIENCE).unwrap(), 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_with_no_ledger_ends_on_its_own_and_fails_verification() {
    let (kafka, bench) = kafka_and_bench(1).await;
    let second = Duration::from_secs(1);
    let bench = Bench { max_wait: second * 5, patience: second, ..bench };
    let report = bench.run(plan(100, 3_600), |_| ()).await.unwrap();
    assert!(report.stopped.is_some() && !report.summary.held);
    assert_eq!(report.summary.late, report.summary.events);
    assert!(report.summary.unanswered > 0 && report.summary.longest_wait_ms > 5_000.0);
    assert_eq!(broken_promise(verify(&kafka, second * 20)), Promise::OneResultEach);
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_over_aborted_input_and_catches_a_result_too_many() {
    let (kafka, bench) = kafka_and_bench(1).await;
    let _ledger = SerialLedger::start(&kafka.bootstrap(), starting_tables());
    let mut config = stock_config(&kafka.bootstrap());
    let producer: BaseProducer = config.set("transactional.id", "planter").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    let write = |topic| {
        producer.begin_transaction().unwrap();
        producer.send(BaseRecord::<(), _>::to(topic).partition(0).payload("{}")).unwrap();
        producer.flush(PATIENCE).unwrap();
    };
    write("payments");
    producer.abort_transaction(PATIENCE).unwrap();
    bench.run(plan(500, 1), |_| ()).await.unwrap();
    assert_eq!(verify(&kafka, PATIENCE).unwrap(), 1_000);

    write("payments.results");
    producer.commit_transaction(PATIENCE).unwrap();
    // A new transaction's writes are accepted only once the last one's markers are in place.
    write("payments");
    producer.abort_transaction(PATIENCE).unwrap();
    assert_eq!(broken_promise(verify(&kafka, PATIENCE)), Promise::OneResultEach);
}

#[test]
fn the_search_ends_just_under_the_limit_of_a_full_run() {
    for (short_limit, full_limit) in [(730_000, 730_000), (31_000, 31_000), (900_000, 600_000)] {
        let mut search = Search::new(250_000, 60);
        while let Some((rate, seconds)) = search.next_run() {
            search.record(rate <= if seconds < 60 { short_limit } else { full_limit });
        }
        let found = search.highest_held().unwrap();
        assert!((full_limit * 9 / 10..=full_limit).contains(&found), "{found} of {full_limit}");
    }
}

#[test]
fn the_search_ends_if_no_rate_is_held() {
    let mut search = Search::new(250_000, 60);
    while search.next_run().is_some() {
        search.record(false);
    }
    assert_eq!(search.highest_held(), None);
}

#[test]
fn no_shipped_consumer_jumps_to_the_end_when_its_offset_is_out_of_range() {
    let java = include_str!("../../../examples/clients/kafka/java-consumer.properties");
    let librdkafka = include_str!("../../../examples/clients/kafka/librdkafka-consumer.properties");
    assert!(java.lines().any(|line| line == "auto.offset.reset=none"));
    assert!(librdkafka.lines().any(|line| line == "auto.offset.reset=error"));
}
