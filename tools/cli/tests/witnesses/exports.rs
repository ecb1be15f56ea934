//! Exporting a ledger whose nodes are down, or whose order log has come back old.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use ledgerline_local::{Process, TempDir};

use crate::cluster::Cluster;
use crate::{CONFIG, LOGS, NODES, assert_says, epoch_of, eventually};

#[test]
fn an_export_does_not_pass_a_restored_log_off_as_every_acknowledged_event() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[NODES[0]]);
    let export = format!("snapshot export {CONFIG} --out export");
    assert_says(&cluster.run(&export).unwrap_err(), "the ledger is halted");
    cluster.succeeds(&format!("{export} --accept-missing-events"));
}

#[test]
fn the_export_of_a_halted_ledger_holds_every_whole_epoch_and_the_newer_disks_still_lift_the_halt() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 4 --brokers 0");
    let nodes @ [node, _] = ["node-0-0", "node-1-0"];
    (0..10).for_each(|round| cluster.transfer(node, &format!("saved-{round}")));
    cluster.checkpoint(node);
    (0..10).for_each(|round| cluster.transfer(node, &format!("logged-{round}")));
    cluster.back_up("old");
    let later = (0..11).map(|round| epoch_of(&cluster.answer(node, &format!("lost-{round}"))));
    let later = Vec::from_iter(later);
    cluster.kill(&LOGS);
    cluster.back_up("new");
    // The other lanes keep their later batches, whose events would get other results without these.
    cluster.restore_lane("old", 2);
    cluster.launch(&LOGS);
    eventually("both have stopped", || nodes.iter().all(|it| cluster.process(it).is_none()));
    cluster.await_halt();

    let export = |flags: &str, out: &str| {
        cluster.succeeds(&format!(
            "snapshot export {CONFIG} --accept-missing-events {flags} --out {out}"
        ));
        let read = |file| fs::read_to_string(cluster.root.path().join(out).join(file)).unwrap();
        (epoch_of(&read("snapshot.json")), read("wallets.csv"))
    };
    let (epoch, wallets) = export("", "salvaged");
    // Operators post again what has a later epoch than the export, so that must be exact.
    let balance = 20 + later.iter().filter(|&&it| it <= epoch).count();
    assert!(balance < 31);
    assert_says(&wallets, &format!("\n2,USD,{balance}\n"));
    // The export has the replay's checkpoint, and can be moved.
    let root = cluster.root.path();
    fs::rename(root.join("salvaged"), root.join("moved")).unwrap();
    let file = "[checkpoints]\nurl = 'next'\n\
        [[log_servers]]\nname = 'log'\ndir = 'log'\naddress = 'localhost:1'\nhttp = 'localhost:2'\n\
        [[nodes]]\nname = 'a'\nshard = 0\ndir = 'a'\nmesh = 'localhost:3'\nhttp = 'localhost:4'";
    fs::write(root.join("next.toml"), file).unwrap();
    cluster.succeeds("init --config next.toml --from moved --accept-missing-events");
    cluster.succeeds("snapshot export --config next.toml --accept-missing-events --out continued");
    let continued = |file| fs::read_to_string(root.join("continued").join(file)).unwrap();
    assert_eq!(epoch_of(&continued("snapshot.json")), epoch);
    assert_says(&continued("wallets.csv"), &format!("\n2,USD,{balance}\n"));
    // Now no receipt in the log counts, and the replay may append none.
    cluster.succeeds(&format!("results accept-changes {CONFIG}"));
    let (same_epoch, wallets) = export("", "without-receipts");
    assert_eq!(same_epoch, epoch);
    assert_says(&wallets, &format!("\n2,USD,{balance}\n"));
    assert_says(&export("--last-checkpoint", "saved").1, "\n2,USD,10\n");
    cluster.kill(&LOGS);
    assert_says(&export("", "without-the-log").1, "\n2,USD,10\n");

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(node, "last");
    assert_eq!(cluster.balance(node), 32);
}

#[test]
fn the_tables_of_a_replay_that_was_killed_are_private_and_the_next_replay_deletes_them() {
    let (cluster, temporary) = (Cluster::start(0), TempDir::new().unwrap());
    cluster.transfer(NODES[0], "first");
    cluster.kill(&NODES);
    let mut export = cluster.command();
    export.args(format!("snapshot export {CONFIG} --out export").split(' '));
    export.env("TMPDIR", temporary.path()).stdout(Stdio::null()).stderr(Stdio::null());
    let left = || fs::read_dir(temporary.path()).unwrap().map(|entry| entry.unwrap().path());

    let log_servers = LOGS.map(|name| cluster.process(name).unwrap());
    log_servers.iter().for_each(Process::pause);
    let mut stuck = export.spawn().unwrap();
    eventually("it has tables", || left().any(|it| it.join(NODES[0]).join("store").exists()));
    stuck.kill().and_then(|()| stuck.wait()).unwrap();
    assert!(left().all(|folder| folder.metadata().unwrap().permissions().mode() & 0o077 == 0));

    log_servers.iter().for_each(Process::resume);
    assert!(export.status().unwrap().success());
    assert_eq!(left().count(), 0);
}
