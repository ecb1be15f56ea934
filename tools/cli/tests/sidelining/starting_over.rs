//! A sideline must not outlive its ledger, as nobody would look after it.

use ledgerline_local::shut_down;

use crate::rig::{PATIENCE, Rig, steady_brokers};

#[test]
fn a_ledger_that_ends_undoes_its_sideline() {
    let rig = Rig::on(steady_brokers(3));
    rig.ledger.start();
    rig.sideline(0).unwrap();
    shut_down(&rig.ledger.nodes, PATIENCE);
    rig.ledger.succeeds(&["snapshot", "export", "--final"]);
    rig.await_as_before();
    rig.finish();
}

#[test]
fn init_undoes_the_sideline_of_the_ledger_that_it_replaces_but_not_of_one_that_may_run() {
    let rig = Rig::on(steady_brokers(3));
    rig.sideline(0).unwrap();
    rig.ledger.succeeds(&["snapshot", "export", "--accept-missing-events", "--out", "export"]);
    rig.ledger.abandon();
    let init = ["init", "--from", "export", "--start", "export", "--accept-missing-events"];
    let has_throttle = || {
        let changes = rig.state().changes_since(&rig.before);
        changes.iter().any(|it| it.contains("replication.throttled.rate"))
    };
    rig.ledger.run(&init).unwrap_err();
    assert!(has_throttle());

    let is_output = |topic: &str| topic.ends_with(".results") || topic.ends_with(".posted");
    let topics = rig.block_on(rig.client.topic_names()).unwrap();
    for topic in topics.iter().filter(|it| is_output(it)) {
        rig.block_on(rig.client.delete_topic(topic)).unwrap();
    }
    rig.eventually("no broker has those topics", || {
        let left = rig.state().changes_since(&Default::default());
        !left.iter().any(|it| it.contains(".results") || it.contains(".posted"))
    });
    rig.ledger.succeeds(&init);
    rig.eventually("no throttle is left", || !has_throttle());
    rig.await_all_in_sync();
    rig.finish();
}
