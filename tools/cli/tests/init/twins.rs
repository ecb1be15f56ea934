//! A second process that runs for a moment under a live node's name.

use std::fs;
use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, Deposition};
use ledgerline_config::Config;
use ledgerline_protocol::Epoch;
use rustix::process::{Pid, Signal, kill_process};

use crate::site::Site;

#[track_caller]
pub fn wait_until(what: &str, holds: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, Duration::from_secs(120), holds);
}

#[test]
fn a_node_writes_again_what_a_twin_has_replaced_in_the_store() {
    let site = Site::new();
    site.describe("old", &["store"]);
    site.succeeds("init --config old.toml --from tables");
    let (_log, node) = (site.start("old", "log"), site.start("old", "node"));
    site.transfer("first", None);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = Config::load(&site.path("old.toml")).unwrap();
    let store = CheckpointStore::open(&config.checkpoints).unwrap();
    let has_token = |token| runtime.block_on(store.has_token("node", token)).unwrap();
    let has_own_token = || {
        let files = fs::read_dir(site.path("store/tokens/node")).into_iter().flatten().flatten();
        let tokens = files.flat_map(|it| u64::from_str_radix(it.file_name().to_str().unwrap(), 16));
        tokens.filter(|&token| token != 1).any(has_token)
    };
    let last_build = || runtime.block_on(store.last_build("node")).unwrap();
    wait_until("the node has a token", has_own_token);
    let build = last_build();

    // This is what a twin of another build leaves when it stops cleanly.
    assert!(ledgerline_local::rig::signal(node.0.id(), Signal::STOP));
    runtime.block_on(async {
        store.leave_token("node", 1).await.unwrap();
        store.note_build("node", 1, Epoch(0)).await.unwrap();
        store.depose("node", 0, &(Deposition::Idle(Vec::new()), Epoch(0))).await.unwrap();
    });
    kill_process(Pid::from_child(&node.0), Signal::CONT).unwrap();

    wait_until("it counts as a witness again", || {
        matches!(runtime.block_on(store.deposition("node", 0)).unwrap().0, Deposition::Reading(_))
    });
    wait_until("it has a token again", has_own_token);
    wait_until("its own build is named again", || last_build() == build);

    // A twin that is killed as it starts has named no timeline, and a damaged deposition reads alike.
    let silent = (Deposition::Reading(Vec::new()), Epoch(0));
    runtime.block_on(store.depose("node", 0, &silent)).unwrap();
    wait_until("no lane would wait for it", || {
        let (said, _) = runtime.block_on(store.deposition("node", 0)).unwrap();
        matches!(said, Deposition::Reading(named) if !named.is_empty())
    });
}
