//! A snapshot needs one live node, and is never older than what that node promised.

use std::net::TcpListener;
use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use ledgerline::snapshot::{self, Format};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{CheckpointsConfig, Config, NodeConfig};
use ledgerline_protocol::Checkpoint;
use ledgerline_tables as tables;
use tempfile::TempDir;

/// Nothing listens on this port.
const DEAD: &str = "127.0.0.1:1";

/// A ledger at epoch 0, whose nodes are at these addresses.
fn ledger(addresses: &[&str]) -> (TempDir, Config) {
    let (folder, application) = (tempfile::tempdir().unwrap(), tallyway::application());
    let nodes = addresses.iter().map(|&http| NodeConfig {
        kafka: None,
        name: format!("node-{http}"),
        shard: 0,
        zone: None,
        dir: folder.path().into(),
        mesh: None,
        http: http.into(),
    });
    let url = folder.path().join("store").display().to_string();
    let checkpoints = CheckpointsConfig { url, ..Default::default() };
    let config = Config {
        topics: Default::default(),
        checkpoints,
        streams: Default::default(),
        schema_registry: None,
        schemas: Default::default(),
        order_log: Default::default(),
        log_servers: Vec::new(),
        kafka: None,
        change_feed: Default::default(),
        security: Default::default(),
        tuning: Default::default(),
        nodes: nodes.collect(),
    };
    let (checkpoint_store, layout) =
        (CheckpointStore::open(&config.checkpoints).unwrap(), config.layout(&application));
    let tables = tables::import(&application, &layout, None, &checkpoint_store).unwrap();
    let genesis = Checkpoint::genesis(&layout, []);
    let identity = Identity::draw(&application, &config, None);
    futures::executor::block_on(checkpoint_store.create_ledger(&identity, &genesis, &tables))
        .unwrap();
    (folder, config)
}

/// Exports from a ledger with a dead node, a paused one, and one that answers with `epoch`.
fn export_with_one_live_node(epoch: u64) -> (TempDir, anyhow::Result<snapshot::Snapshot>) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let live = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let addresses = [paused.local_addr(), live.local_addr()].map(|it| it.unwrap().to_string());
    let answer = post(move || async move { format!(r#"{{"epoch":{epoch}}}"#) });
    runtime.spawn(axum::serve(live, Router::new().route("/v1/checkpoints", answer)).into_future());
    let (folder, config) = ledger(&[DEAD, &addresses[0], &addresses[1]]);
    let (application, out) = (Arc::new(tallyway::application()), folder.path().join("out"));
    let outcome = runtime.block_on(snapshot::export(application, &config, &out, Format::Csv));
    (folder, outcome)
}

#[test]
fn a_store_that_lacks_the_promised_checkpoint_gives_no_snapshot() {
    let (folder, outcome) = export_with_one_live_node(5);
    assert!(outcome.unwrap_err().to_string().contains("checkpoint 5"));
    assert!(!folder.path().join("out/snapshot.json").exists());
}

#[test]
fn a_ledger_whose_order_log_cannot_be_replayed_exports_its_last_checkpoint_only_when_asked_to() {
    let (folder, config) = ledger(&[DEAD]);
    let (application, out) = (Arc::new(tallyway::application()), folder.path().join("out"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let refusal = snapshot::export(application.clone(), &config, &out, Format::Csv).await;
        assert!(refusal.unwrap_err().to_string().contains("--accept-missing-events"));
        let export = snapshot::export_accepting_missing_events;
        export(application, &config, &out, Format::Csv).await.unwrap();
    });
    assert!(out.join("wallets.csv").exists());
}
