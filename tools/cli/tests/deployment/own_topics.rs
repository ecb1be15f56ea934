//! A ledger on topics that somebody else has named and made.

use std::collections::BTreeMap;

use ledgerline_config::Config;
use ledgerline_kafka::NewTopic;
use ledgerline_local::KAFKA_USER;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::{Header, Headers, OwnedHeaders, OwnedMessage};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use super::*;

const TRANSFER: &str = r#"{"id":"t","time":1,"from":7,"to":9,"amount":12,"currency":"USD"}"#;
const STREAMS: &str = "
    [streams.payments]
    results = false
    [streams.refunds]
    results = false
    [streams.transfers]
    topic = 'prod.transfers.v1'
    results = 'prod.decisions.v1'
";

impl Site {
    fn start_ledger(&self) -> Vec<Child> {
        let log =
            |n: u16| self.serve(&mut self.command(&format!("log-server --name log-{n}")), 3 + n);
        let mut all = Vec::from_iter((0..3).map(log));
        all.push(self.serve(&mut self.command("node --name a"), 7));
        let url = format!("http://{}/readyz", self.address(7));
        wait_until(|| reqwest::blocking::get(&url).is_ok_and(|it| it.status().is_success()));
        all
    }

    fn administrator(&self, kafka: &TestCluster) -> ClientConfig {
        let password = fs::read_to_string(self.path("secrets/kafka.password")).unwrap();
        let mut client = ClientConfig::new();
        client.set("bootstrap.servers", kafka.bootstrap()).set("security.protocol", "SASL_SSL");
        client.set("ssl.ca.location", self.path("secrets/ca.pem").display().to_string());
        client.set("sasl.mechanism", "PLAIN").set("sasl.username", KAFKA_USER);
        client.set("sasl.password", password.trim());
        client
    }

    fn refusal(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(!output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}

fn send(producer: &BaseProducer, topic: &str, value: &[u8]) {
    let headers = [("traceparent", "00-ab-cd-01"), ("tenant", "acme")].into_iter();
    let add = |all: OwnedHeaders, (key, value)| all.insert(Header { key, value: Some(value) });
    let record = BaseRecord::to(topic).partition(0).key("card-1").payload(value);
    producer.send(record.headers(headers.fold(OwnedHeaders::new(), add))).unwrap();
    producer.flush(PATIENCE).unwrap();
}

fn record_at(client: &ClientConfig, topic: &str, offset: i64) -> OwnedMessage {
    let consumer: BaseConsumer = client.clone().set("group.id", "test").create().unwrap();
    let mut wanted = TopicPartitionList::new();
    wanted.add_partition_offset(topic, 0, Offset::Offset(offset)).unwrap();
    consumer.assign(&wanted).unwrap();
    consumer.poll(PATIENCE).expect("a record comes").unwrap().detach()
}

fn headers_of(record: &OwnedMessage) -> BTreeMap<&str, &str> {
    let all = record.headers().into_iter().flat_map(|it| it.iter());
    all.map(|it| (it.key, str::from_utf8(it.value.unwrap()).unwrap())).collect()
}

fn result_in(record: &OwnedMessage) -> Value {
    serde_json::from_slice(record.payload().unwrap()).unwrap()
}

#[test]
fn streams_have_their_own_topics_copied_headers_and_dead_letters() {
    let (site, kafka) = (Site::new(), TestCluster::steady_broker());
    let configure = |streams: &str| {
        site.configure(&format!(
            "[checkpoints]\nurl = 'store'\n[order_log]\nlanes = 1\n\
             [tuning]\nmemory_mib = 256\nallow_exceeding_memory = true\ncores = 2\n\
             [kafka]\nbrokers = ['{}']\nreplication = 1\n{streams}",
            kafka.bootstrap()
        ))
    };
    for (mistake, said) in [
        ("[streams.transfer]", "only the streams transfers"),
        ("[streams.transfers]\nresults = 'payments'", "two purposes"),
        ("[streams.transfers]\ntopic = 'a b'", "field `topic`"),
    ] {
        configure(mistake);
        assert!(site.refusal("init").contains(said), "{mistake}");
    }
    configure(STREAMS);
    site.succeeds("init");
    let mut processes = site.start_ledger();
    let client = &ClientConfig::new().set("bootstrap.servers", kafka.bootstrap()).clone();
    let producer: BaseProducer = client.create().unwrap();
    send(&producer, "payments", b"{");
    send(&producer, "prod.transfers.v1", TRANSFER.as_bytes());
    let first = record_at(client, "prod.decisions.v1", 0);
    assert_eq!(result_in(&first)["id"], "t");
    assert!(!headers_of(&first).contains_key("traceparent"));
    let metrics = format!("http://{}/metrics", site.address(7));
    let counted = r#"ledgerline_rejections_total{stream="payments",reason="malformed"} 1"#;
    wait_until(|| reqwest::blocking::get(&metrics).unwrap().text().unwrap().contains(counted));

    configure(&STREAMS.replace("decisions", "answers"));
    assert!(site.refusal("layout apply").contains("where the ledger has `prod.decisions.v1`"));
    configure(&format!("{STREAMS}dead_letters = 'prod.dead'\ncopy_headers = ['traceparent']"));
    site.succeeds("layout apply");
    send(&producer, "prod.transfers.v1", TRANSFER.replace("\"t\"", "\"u\"").as_bytes());
    send(&producer, "prod.transfers.v1", b"\xff not JSON");
    let refused = record_at(client, "prod.decisions.v1", 1);
    assert_eq!(result_in(&refused)["status"], "rejected");
    assert_eq!(headers_of(&refused)["traceparent"], "00-ab-cd-01");
    assert!(!headers_of(&refused).contains_key("tenant"));
    let letter = record_at(client, "prod.dead", 0);
    assert_eq!(
        (letter.key(), letter.payload()),
        (Some(&b"card-1"[..]), Some(&b"\xff not JSON"[..]))
    );
    let said =
        ["tenant", "ledgerline-reason", "ledgerline-offset"].map(|it| headers_of(&letter)[it]);
    assert_eq!(said, ["acme", "malformed", "2"]);

    end(processes.pop().unwrap());
    processes.push(site.serve(&mut site.command("node --name a"), 7));
    let url = format!("http://{}/v1/streams/transfers/events", site.address(7));
    wait_until(|| {
        let request = reqwest::blocking::Client::new().post(&url).body("{}");
        let request = request.header("Idempotency-Key", "once").header("traceparent", "00-ef-01");
        let request =
            request.header("Ledgerline-Key", "card-2").header("Ledgerline-Header", "Tenant=a=b");
        request.send().is_ok_and(|it| it.status().is_success())
    });
    let letter = record_at(client, "prod.dead", 1);
    assert_eq!((letter.key(), headers_of(&letter)["Tenant"]), (Some(&b"card-2"[..]), "a=b"));
    let posted = record_at(client, "prod.transfers.v1.posted", 0);
    assert_eq!(headers_of(&posted)["traceparent"], "00-ef-01");

    site.succeeds("snapshot export --final --out export");
    let exported = fs::read_to_string(site.path("export/snapshot.json")).unwrap();
    assert!(exported.contains("prod.transfers.v1"), "{exported}");
    let metadata = producer.client().fetch_metadata(None, PATIENCE).unwrap();
    assert!(metadata.topics().iter().all(|topic| !topic.name().ends_with(".results")));
    processes.into_iter().for_each(end);
}

#[test]
fn the_rights_to_read_and_write_suffice_for_topics_that_exist_and_for_transactions() {
    let site = Site::new();
    let settings = |lines: &str| format!("replication = 1\n{lines}\n{STREAMS}posted = false");
    let kafka = site.start_secured(1, "");
    site.configure_secured(&kafka, KAFKA_USER, "");
    let admin = Config::load(&site.path("ledgerline.toml")).unwrap().kafka.unwrap();
    let (source, results) = ("ours.prod.transfers.v1", "ours.prod.decisions.v1");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for name in [source, results, "ours.payments", "ours.refunds"] {
            let settings = vec![("message.timestamp.type".into(), "LogAppendTime".into())];
            let topic = NewTopic { name: name.into(), partitions: 2, replicas: 1, settings };
            admin.client().unwrap().create_topic(&topic).await.unwrap();
        }
    });
    kafka.grant(Topics("ours."), "Read");
    kafka.grant(Topics(results), "Write");
    site.configure_secured(&kafka, LIMITED_USER, &settings(""));
    assert!(site.refusal("init").contains("`allow_unclaimed_topics = true`"));
    site.configure_secured(&kafka, LIMITED_USER, &settings("allow_unclaimed_topics = true"));
    assert!(site.refusal("init").contains("`allow_loss_by_unchecked_settings = true`"));

    let accepted = "allow_loss_by_unchecked_settings = true\nallow_event_loss_on_power_cut = true\n\
        allow_event_loss_by_skipped_markers = true";
    let accepted = settings(&format!("{accepted}\nallow_unclaimed_topics = true"));
    site.configure_secured(&kafka, LIMITED_USER, &accepted);
    site.succeeds("init");
    let mut processes = site.start_ledger();
    let client = site.administrator(&kafka);
    let producer: BaseProducer = client.clone().set("transactional.id", "flink").create().unwrap();
    producer.init_transactions(PATIENCE).unwrap();
    for end in [BaseProducer::abort_transaction::<Duration>, BaseProducer::commit_transaction] {
        producer.begin_transaction().unwrap();
        send(&producer, source, TRANSFER.as_bytes());
        end(&producer, PATIENCE).unwrap();
    }
    assert_eq!(result_in(&record_at(&client, results, 0))["offset"], 2);
    assert!(site.succeeds("status").contains("Accepted risk: a power cut of Kafka can lose"));

    end(processes.pop().unwrap());
    site.configure_secured(&kafka, LIMITED_USER, &settings(""));
    processes.push(site.serve(&mut site.command("node --name a"), 7));
    wait_until(|| site.succeeds("status").contains("Kafka does not show whether topic"));
    processes.into_iter().for_each(end);
}

#[test]
fn without_its_group_a_second_ledger_is_refused_and_if_it_is_forced_in_neither_loses_a_result() {
    let sites = [Site::new(), Site::new()];
    let settings = |lines: &str| format!("replication = 1\n{lines}\n{STREAMS}posted = false");
    let kafka = sites[0].start_secured(1, &settings(""));
    for operation in ["Create", "Read", "Write", "DescribeConfigs"] {
        kafka.grant(Topics("ours."), operation);
    }
    sites[0].succeeds("init");
    std::os::unix::fs::symlink(sites[0].path("secrets"), sites[1].path("secrets")).unwrap();
    sites[1].configure_secured(&kafka, LIMITED_USER, &settings(""));
    assert!(sites[1].refusal("init").contains("another ledger may have it"));

    sites[1].configure_secured(&kafka, LIMITED_USER, &settings("allow_unclaimed_topics = true"));
    sites[1].succeeds("init");
    let mut processes = sites.each_ref().map(Site::start_ledger);
    let client = sites[0].administrator(&kafka);
    let (producer, mut offsets) = (client.create().unwrap(), Vec::new());
    for round in 0..4 {
        (0..3).for_each(|_| send(&producer, "ours.prod.transfers.v1", TRANSFER.as_bytes()));
        let new =
            (6 * round..6 * round + 6).map(|it| record_at(&client, "ours.prod.decisions.v1", it));
        offsets.extend(new.map(|it| result_in(&it)["offset"].as_u64().unwrap()));
        let (site, own) = (&sites[round as usize % 2], &mut processes[round as usize % 2]);
        end(own.pop().unwrap());
        own.push(site.serve(&mut site.command("node --name a"), 7));
    }
    offsets.sort();
    assert_eq!(offsets, Vec::from_iter((0..24).map(|it| it / 2)));
    processes.into_iter().flatten().for_each(end);
}

#[test]
fn native_topics_have_the_same_names_headers_and_dead_letters() {
    let (site, port) = (Site::new(), Ports::reserve(1).unwrap());
    let address = format!("127.0.0.1:{}", port.port(0));
    site.configure(&format!(
        "[checkpoints]\nurl = 'store'\n\
         [tuning]\nmemory_mib = 256\nallow_exceeding_memory = true\ncores = 2\n\
         {STREAMS}dead_letters = true\ncopy_headers = ['traceparent']"
    ));
    let (file, node) = (site.path("ledgerline.toml"), format!("[[nodes]]\nkafka = '{address}'"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("[[nodes]]", &node)).unwrap();
    site.succeeds("init");
    let processes = site.start_ledger();
    let client = &ClientConfig::new().set("bootstrap.servers", address).clone();
    let producer: BaseProducer = client.clone().set("compression.type", "lz4").create().unwrap();
    send(&producer, "prod.transfers.v1", &[b'x'; 1000]);
    assert_eq!(
        headers_of(&record_at(client, "prod.decisions.v1", 0))["traceparent"],
        "00-ab-cd-01"
    );
    let letter = record_at(client, "prod.transfers.v1.dead-letters", 0);
    assert_eq!((letter.key(), letter.payload()), (Some(&b"card-1"[..]), Some(&[b'x'; 1000][..])));
    assert_eq!(
        ["tenant", "ledgerline-reason"].map(|it| headers_of(&letter)[it]),
        ["acme", "malformed"]
    );
    let metadata = producer.client().fetch_metadata(None, PATIENCE).unwrap();
    assert!(metadata.topics().iter().all(|topic| !topic.name().ends_with(".results")));
    processes.into_iter().for_each(end);
}
