//! No registry runs here, so a derivation that asked one would fail.

use ledgerline_api::erased::StreamId;
use ledgerline_formats::Target;
use ledgerline_protocol::StreamTopic;
use ledgerline_protocol::schemas::TopicSchema;
use serde_json::{Value, json};

use super::*;
use crate::{Language, compile, schema_sections};

fn file(shards: u16, mut sections: Value) -> Config {
    let node = |shard| json!({"name": format!("n{shard}"), "shard": shard, "dir": "", "http": ""});
    sections["nodes"] = (0..shards).map(node).collect();
    sections["checkpoints"] = json!({"url": "store"});
    serde_json::from_value(sections).unwrap()
}

/// A layout with one of everything that a file can add.
fn rich(version: &Application) -> Layout {
    let transfers = json!({"topic": "incoming", "posted": false, "dead_letters": true,
        "copy_headers": ["trace"], "registry": true});
    let feed = json!({"tables": ["wallets"], "schemas": true, "partitions": 3});
    let config = file(1, json!({"streams": {"transfers": transfers}, "change_feed": feed}));
    let text = "syntax = 'proto3'; message A {} message B { message C { string status = 1; } }";
    let target = Target {
        id: 7,
        schema: compile(Language::Protobuf, &[text]).unwrap(),
        message: vec![1, 0],
        leaves_out: ["offset", "epoch", "position", "reason", "detail"].map(String::from).into(),
    };
    let stream = version.streams().iter().position(|stream| stream.name == "transfers").unwrap();
    let topic = StreamTopic::Results(StreamId(stream as u16));
    Layout { schemas: vec![TopicSchema { topic, origin: 1, target }], ..config.layout(version) }
}

async fn derive(config: &Config, derivation: Derivation<'_>) -> Result<Layout> {
    let application = tallyway::application();
    derive_layout(config, (&application, &application), derivation).await
}

#[tokio::test]
async fn a_file_that_mentions_no_topic_takes_nothing_away_unless_it_is_applied_whole() {
    let (version, silent) = (tallyway::application(), file(1, json!({})));
    let old = rich(&version);
    for derivation in [
        Derivation::Nodes(&old),
        Derivation::MissingFeeds(&old),
        Derivation::Version(&old, &version),
        Derivation::Restore(&old),
    ] {
        assert_eq!(derive(&silent, derivation).await.unwrap(), old);
    }
    let names = json!({"streams": {"transfers": {"topic": "incoming", "posted": false}}});
    let applied = derive(&file(1, names), Derivation::File(&old)).await.unwrap();
    let expected = [
        "stops writing `wallets.changes`",
        "stops writing `tallyway.epochs`",
        "stops writing `incoming.dead-letters`",
        "stops decoding `incoming` by the schema registry",
        "stops copying the header `trace` of `incoming`",
        "writes `incoming.results` as plain JSON",
    ];
    assert_eq!(withdrawals(&version, &old, &applied), expected);
}

#[tokio::test]
async fn a_resize_takes_only_the_nodes_and_a_change_of_feeds_only_the_feeds() {
    let version = tallyway::application();
    let (old, config) = (rich(&version), file(2, json!({"change_feed": {"tables": ["entries"]}})));
    let resized = derive(&config, Derivation::Nodes(&old)).await.unwrap();
    assert_eq!(resized, Layout { shards: 2, ..old.clone() });
    let fed = derive(&config, Derivation::Feed(&old)).await.unwrap();
    assert_eq!(withdrawals(&version, &old, &fed), ["stops writing `wallets.changes`"]);
    assert!(fed.shards == 1 && fed.live_outputs().any(|output| output.name == "entries.changes"));
}

#[tokio::test]
async fn a_version_does_not_change_the_schema_of_an_existing_topic() {
    let version = tallyway::application();
    let (old, mut config) = (rich(&version), file(1, json!({})));
    config.schemas = schema_sections(&old, &version);
    config.schemas.values_mut().for_each(|section| section.leave_out.push("balance".into()));
    let refusal = derive(&config, Derivation::Version(&old, &version)).await.unwrap_err();
    assert!(refusal.to_string().contains("is not what the ledger has"), "{refusal}");
}

#[tokio::test]
async fn a_file_with_all_that_it_inherits_describes_the_ledger_as_it_is() {
    let version = tallyway::application();
    let old = rich(&version);
    let mut config = file(1, json!({})).inheriting(&old, &version);
    config.schemas = schema_sections(&old, &version);
    assert_eq!(derive(&config, Derivation::File(&old)).await.unwrap(), old);
}
