//! Tallyway's contract holds for each client, as a producer and as a consumer in a group.

use std::fs;

use ledgerline_local::sorted_rows;

use crate::stage::{CONFIG, Client, Site, json, records, vectors, wait_until};

const RESULTS: &str = "transfers.results,payments.results,refunds.results";

fn passes_the_vectors(client: Client, site: Site) {
    let address = site.bootstrap();
    let Some(mut producer) = client.start(&["send", &address]) else { return };
    let consumer = client.start(&["consume", &address, "contract", RESULTS]).unwrap();
    let lines = fs::read_to_string(vectors().join("events.jsonl")).unwrap();
    for (number, vector) in lines.lines().map(json).enumerate() {
        let hex = |text: &str| String::from_iter(text.bytes().map(|byte| format!("{byte:02x}")));
        let value = vector["value"].as_str().map_or("null".into(), hex);
        producer.write(&format!("{} {number} {value}\n", vector["topic"].as_str().unwrap()));
        let both = || [&producer, &consumer].map(|it| records(it.lines()).into_iter().nth(number));
        wait_until("a vector has its result", || both().iter().all(Option::is_some));
        let [sent, (partition, offset, result)] = both().map(Option::unwrap);
        let (result, note) = (json(&result), &vector["note"]);
        assert_eq!(
            (partition, offset, &result["offset"]),
            (sent.0, sent.1, &sent.1.into()),
            "{note}"
        );
        for field in ["status", "reason", "balance"] {
            assert_eq!(result[field], vector["expect"][field], "{note}: {result}");
        }
    }
    assert_eq!(records(consumer.finish()).len(), lines.lines().count());
    site.succeeds(&format!("snapshot export --config {CONFIG} --out export"));
    for table in ["wallets", "merchants", "limits", "fx_positions", "entries"] {
        let [found, expected] =
            [site.path("export"), vectors().join("final")].map(|it| sorted_rows(&it, table));
        assert_eq!(found, expected, "{table}");
    }

    // The group's next member goes on where the first has stopped.
    let consumer = client.start(&["consume", &address, "contract", RESULTS]).unwrap();
    let (partition, offset, _) =
        records(producer.with_input("refunds last 00\n").finish()).pop().unwrap();
    wait_until("the last event has its result", || !records(consumer.lines()).is_empty());
    let consumed = records(consumer.finish());
    assert_eq!(Vec::from_iter(consumed.iter().map(|it| (it.0, it.1))), [(partition, offset)]);
}

#[test]
fn java_passes_the_vectors_on_a_cluster() {
    passes_the_vectors(Client::Java, Site::cluster(""));
}

#[test]
fn librdkafka_passes_the_vectors_on_a_cluster() {
    passes_the_vectors(Client::Librdkafka { is_idempotent: false }, Site::cluster(""));
}

#[test]
fn franz_go_passes_the_vectors_on_an_embedded_ledger() {
    passes_the_vectors(Client::Go("franz-go"), Site::embedded());
}

#[test]
fn tallyway_in_sql_passes_the_vectors_on_a_cluster() {
    let site = Site::new().with_example("tallyway.sql").with_cluster("--app tallyway.sql");
    passes_the_vectors(Client::Librdkafka { is_idempotent: true }, site);
}

#[test]
fn tallyway_in_sql_passes_the_vectors_on_one_node() {
    let mut site = Site::new().with_example("tallyway.sql");
    let topics = format!("--kafka-listen 127.0.0.1:{}", site.ports.port(1));
    site.serve(&format!("tallyway.sql {topics}"));
    passes_the_vectors(Client::Librdkafka { is_idempotent: true }, site);
}

#[test]
fn sarama_passes_the_vectors_on_a_cluster() {
    passes_the_vectors(Client::Go("sarama"), Site::cluster(""));
}
