//! Kafka's own tools, kcat, and the client on which our own tools are built.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use ledgerline_config::security::{Role, Tokens};
use ledgerline_kafka::{
    BatchWriter, Client, Compression, Consumer, ConsumerOptions, Content, OffsetOf, Position,
    Scratch, TopicPartition,
};
use ledgerline_security::TestFiles;
use serde_json::Value;

use crate::memory_ledger::{PARTITIONS, RESULTS, SOURCE};
use crate::programs::{Running, java};
use crate::stage::{PATIENCE, Stage, wait_until};

/// The class that one of Kafka's scripts runs.
fn tool(stage: &Stage, class: &str, arguments: &str) -> Running {
    let mut java = java();
    java.arg(format!("org.apache.kafka.tools.{class}"))
        .args(["--bootstrap-server", &stage.address()]);
    Running::process(java.args(arguments.split(' ')))
}

fn kcat(stage: &Stage, arguments: &str) -> Running {
    let mut kcat = Command::new("kcat");
    // Without a file of its own it would read the user's.
    kcat.args(["-F", "/dev/null", "-q", "-m", "60", "-b", &stage.address()]);
    Running::process(kcat.args(arguments.split(' ')))
}

fn events(lines: &[String], name: &str) -> Vec<Value> {
    let events = lines.iter().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    events.filter(|event| event["name"] == name).collect()
}

/// Whether some line has these words in a row, however they are spaced.
fn shows(lines: &[String], words: &str) -> bool {
    lines.iter().any(|line| Vec::from_iter(line.split_whitespace()).join(" ").contains(words))
}

#[test]
fn kafkas_verifiable_clients_agree_and_its_tools_describe_topics_and_groups() {
    let stage = Stage::start();
    let topics = tool(&stage, "TopicCommand", "--describe");
    let consumer =
        tool(&stage, "VerifiableConsumer", "--topic payments --group-id audit --verbose");
    let sent = tool(&stage, "VerifiableProducer", "--topic payments --max-messages 3000").finish();
    let placed = |events: Vec<Value>| {
        BTreeSet::from_iter(
            events.iter().map(|it| format!("{} {} {}", it["partition"], it["offset"], it["value"])),
        )
    };
    let sent = placed(events(&sent, "producer_send_success"));
    assert_eq!(sent.len(), 3000);
    let committed = || {
        let state = stage.ledger.state.lock();
        state.groups.values().flat_map(|it| it.offsets.values()).map(|it| it.offset).sum::<i64>()
    };
    wait_until("all is committed", || committed() == 3000);
    wait_until("all is printed", || placed(events(&consumer.lines(), "record_data")) == sent);
    assert_eq!(events(&consumer.lines(), "record_data").len(), 3000);

    let topics = topics.finish();
    assert!(
        shows(&topics, "PartitionCount: 6 ReplicationFactor: 2 Configs: cleanup.policy=delete"),
        "{topics:#?}"
    );
    assert!(
        shows(&topics, "Topic: payments Partition: 4 Leader: 10 Replicas: 10,20 Isr: 10,20"),
        "{topics:#?}"
    );
    let groups = tool(
        &stage,
        "consumer.group.ConsumerGroupCommand",
        "--describe --all-groups --timeout 120000",
    )
    .finish();
    for (index, end) in
        (0..PARTITIONS).map(|it| (it, stage.ledger.values(it).len())).filter(|it| it.1 > 0)
    {
        assert!(
            shows(&groups, &format!("audit payments {index} {end} {end} 0 consumer-audit-1-")),
            "{groups:#?}"
        );
    }
}

#[test]
fn kafkas_tools_check_the_replicas_in_sync_and_delete_offsets_and_groups() {
    let stage = Stage::start();
    let check = tool(&stage, "TopicCommand", "--describe --under-min-isr-partitions");
    let groups = |arguments: &str| {
        let arguments = format!("--group job --timeout 120000 {arguments}");
        tool(&stage, "consumer.group.ConsumerGroupCommand", &arguments).finish()
    };
    let offsets = || stage.ledger.state.lock().groups.get("job").map(|job| job.offsets.len());
    groups("--reset-offsets --to-earliest --topic payments --execute");
    let said = groups("--delete-offsets --topic payments:1,2");
    assert_eq!(offsets(), Some(PARTITIONS as usize - 2), "{said:#?}");
    let said = groups("--delete");
    assert!(shows(&said, "was successful") && offsets().is_none(), "{said:#?}");
    let said = check.finish();
    assert!(!shows(&said, "Exception") && !shows(&said, "Partition:"), "{said:#?}");
}

#[test]
fn kcat_lists_sends_and_reads_from_the_beginning_the_end_or_a_time() {
    let stage = Stage::start();
    let listing = kcat(&stage, "-L").finish();
    assert!(
        shows(&listing, "broker 20 at 127.0.0.1:")
            && shows(&listing, r#"topic "payments.results" with 6 partitions"#)
    );
    kcat(&stage, "-P -t payments -p 2 -K: -H trace=7").with_input("a:1\nb:2\n").finish();
    let read = |arguments| {
        kcat(&stage, &format!("-C -t payments -p 2 -e -f %o,%k,%s,%h,%T\\n {arguments}")).finish()
    };
    let first = read("-o beginning".to_owned());
    assert!(first.len() == 2 && first[1].starts_with("1,b,2,trace=7,"), "{first:?}");
    stage.ledger.checkpoint();
    kcat(&stage, "-P -t payments -p 2 -z zstd").with_input("3\n").finish();
    let time_ms: i64 = first[1].rsplit(',').next().unwrap().parse().unwrap();
    let last = read(format!("-o s@{}", time_ms + 1));
    assert!(last.len() == 1 && last[0].starts_with("2,,3,"), "{last:?}");
    assert_eq!(read("-o -1".into()), last);
    assert_eq!(read("-o 0 -X client.rack=z0".into()), [first, last].concat());
    assert!(!kcat(&stage, "-P -t payments -X transactional.id=t").with_input("4\n").end().0);
}

#[test]
fn clients_log_in_over_tls_with_a_token_and_get_only_what_it_allows() {
    let folder = tempfile::tempdir().unwrap();
    let files = TestFiles::create(folder.path(), &["127.0.0.1".into()]).unwrap();
    let tokens = [("reader", Role::Read), ("writer", Role::Write)];
    let listed = Tokens { read_groups: vec!["audit".into()], ..Tokens::default() };
    let tokens = tokens.map(|(token, role)| (token, listed.grant(role, None)));
    let stage = Stage::with(files.broker().acceptor().unwrap(), |it| {
        it.tokens = crate::memory_ledger::gatekeeper(tokens.clone())
    });
    let ca = files.client().ca.unwrap().display().to_string();
    let with_token = |token: &str, arguments: &str| {
        let login =
            format!("-X sasl.mechanism=PLAIN -X sasl.username=any -X sasl.password={token}");
        // This librdkafka cannot match an address against a certificate.
        let tls = format!("-X ssl.ca.location={ca} -X ssl.endpoint.identification.algorithm=none");
        kcat(&stage, &format!("-X security.protocol=SASL_SSL {tls} {login} {arguments}"))
    };
    for (token, may) in [("writer", true), ("reader", false), ("stranger", false)] {
        let sending = with_token(token, &format!("-P -t {SOURCE} -p 0")).with_input(token);
        assert_eq!(sending.end().0, may, "{token}");
    }
    let settings = folder.path().join("reader.properties");
    let login = "org.apache.kafka.common.security.plain.PlainLoginModule required";
    let text = format!(
        "security.protocol=SASL_SSL\nssl.truststore.type=PEM\nssl.truststore.location={ca}\n\
         sasl.mechanism=PLAIN\nsasl.jaas.config={login} username=\"any\" password=\"reader\";\n"
    );
    std::fs::write(&settings, text).unwrap();
    let arguments = format!(
        "--topic {RESULTS} --group audit --from-beginning --max-messages 1 --command-config {}",
        settings.display()
    );
    assert_eq!(tool(&stage, "consumer.ConsoleConsumer", &arguments).finish(), ["writer"]);
    assert_eq!(stage.ledger.values(0), ["writer"]);
}

#[test]
fn our_own_client_produces_and_follows_the_results() {
    let (stage, mut writer, mut values) = (Stage::start(), BatchWriter::default(), Vec::new());
    writer.push(None, Some(b"event"), &[]);
    let story = async {
        let (client, partition) = (Client::new([stage.address()]), TopicPartition::new(SOURCE, 1));
        let (consumer, mut deliveries) = Consumer::start(&client, Default::default());
        consumer.assign(&TopicPartition::new(RESULTS, 1), Position::at(0));
        let connection = client.connect_to_leader(&partition).await.unwrap();
        connection.produce_one(&partition, writer.finish(None, Compression::Lz4)).await.unwrap();
        while values.is_empty() {
            let Content::Records(fetched) = deliveries.next().await.content else {
                panic!("no records")
            };
            fetched
                .for_each(&mut Scratch::default(), |it| values.push(it.value.map(<[u8]>::to_vec)))
                .unwrap();
        }
        client.offsets(RESULTS, OffsetOf::End).await.unwrap()
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ends = runtime.block_on(async { tokio::time::timeout(PATIENCE, story).await }).unwrap();
    assert_eq!((values, ends), (vec![Some(b"event".to_vec())], vec![0, 1, 0, 0, 0, 0]));
}

#[test]
fn our_own_consumer_does_not_rest_while_a_full_answer_leaves_partitions_out() {
    let (stage, mut writer) = (Stage::start(), BatchWriter::default());
    // A first fetch has room for only one of these.
    writer.push(None, Some(&vec![b'e'; 400 << 10]), &[]);
    let batch = writer.finish(None, Compression::None);
    let story = async {
        let (client, indexes) = (Client::new([stage.address()]), 0..PARTITIONS as i32);
        for partition in indexes.clone().map(|index| TopicPartition::new(SOURCE, index)) {
            let connection = client.connect_to_leader(&partition).await.unwrap();
            connection.produce_one(&partition, batch.clone()).await.unwrap();
        }
        while client.offsets(RESULTS, OffsetOf::End).await.unwrap().contains(&0) {}
        let options = ConsumerOptions { pace: Duration::from_secs(3600), ..Default::default() };
        let (consumer, mut deliveries) = Consumer::start(&client, options);
        let mut unread = BTreeSet::from_iter(indexes);
        for &index in &unread {
            consumer.assign(&TopicPartition::new(RESULTS, index), Position::at(0));
        }
        while !unread.is_empty() {
            let delivery = deliveries.next().await;
            assert!(matches!(delivery.content, Content::Records(it) if it.is_at_end()));
            unread.remove(&delivery.partition.index);
        }
    };
    // On one thread, no fetch begins before all partitions are assigned.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, story).await }).unwrap();
}
