//! A backup as a witness.

use std::process::Stdio;

use ledgerline_checkpoints::{CheckpointStore, Files, block_on};
use ledgerline_config::CheckpointsConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::{CONFIG, NODES, epoch_of, eventually};

#[test]
fn a_backup_of_an_earlier_release_follows_its_ledger_after_an_accepted_loss() {
    let cluster = Cluster::start(0);
    let follow = || {
        let words = format!("backup follow {CONFIG} --to backup --no-lease");
        cluster.command().args(words.split(' ')).stderr(Stdio::null()).spawn().unwrap()
    };
    let lists =
        |words| cluster.run("backup list --from backup").is_ok_and(|said| said.contains(words));
    let mut follower = follow();
    eventually("the backup has begun", || lists("It has epochs"));
    cluster.run_past_a_backup();
    let last = epoch_of(&cluster.answer(NODES[0], "last"));

    let url = cluster.root.path().join("backup").display().to_string();
    let backup = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
    let (files, path) = (backup.files(), "reach/000000.json");
    let read = || block_on(files.read::<Value>(path)).unwrap();
    eventually("its end is noted", || {
        read()["cursor"]["checkpoint"]["epoch"].as_u64() >= Some(last)
    });
    cluster.kill(&NODES);
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    follower.wait().unwrap();
    // Release 0.2.0 did not note the accepted losses there.
    let mut reach = read();
    reach["cursor"].as_object_mut().unwrap().remove("losses").unwrap();
    block_on(files.put(path, Files::encode(&reach))).unwrap();

    cluster.restore("old");
    cluster.start_and_halt(NODES[0]);
    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.launch(&NODES);
    cluster.transfer(NODES[0], "afterwards");
    let mut follower = follow();
    eventually("the backup goes on", || lists("It began anew"));
    _ = (follower.kill(), follower.wait());
}
