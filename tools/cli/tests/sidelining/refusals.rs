//! Orders that must be refused without a change, and an operator's work, which must be left alone.

use std::time::Duration;

use ledgerline_kafka::{BrokerId, Edit, LeaderChanges, NewTopic, TopicPartition};
use ledgerline_kafka_connector::brokers::Verdicts;
use ledgerline_kafka_connector::sideline::Goal;
use ledgerline_local::{Slowness, TestCluster};

use crate::rig::{Rig, SOURCE, mortal_brokers, steady_brokers};

const LISTS: [&str; 2] =
    ["leader.replication.throttled.replicas", "follower.replication.throttled.replicas"];
const RATES: [&str; 2] =
    ["leader.replication.throttled.rate", "follower.replication.throttled.rate"];

fn set(value: &str) -> Edit {
    Edit::Set(value.into())
}

/// The command must fail with these words, and cause no change and no election.
#[track_caller]
fn expect_refusal(rig: &Rig, command: &str, words: &[&str]) {
    let epochs = || Vec::from_iter(rig.partitions().into_values().map(|it| it.leader_epoch));
    let before = (rig.settled_state(), epochs());
    let error = rig.ledger.run(&Vec::from_iter(command.split(' '))).expect_err(command);
    assert!(words.iter().all(|word| error.contains(word)), "`{command}` said: {error}");
    assert_eq!(rig.settled_state().differences(&before.0), [""; 0], "after `{command}`");
    assert_eq!(epochs(), before.1, "after `{command}`");
}

/// Kafka would hold these elections at any moment, and they would pass for a command's doing.
fn hold_due_elections(rig: &Rig) {
    rig.eventually("the first replicas lead", || {
        let due = rig.partitions().into_iter().filter(|(_, it)| it.leader != Some(it.replicas[0]));
        let due: LeaderChanges =
            due.map(|(name, it)| (name, (it.leader_epoch, it.replicas))).collect();
        let is_done = due.is_empty();
        rig.block_on(async { rig.client.connect(0)?.prefer_leaders(due).await }).unwrap();
        is_done
    });
}

#[test]
fn an_unknown_broker_or_a_triple_that_lacks_a_copy_is_refused_and_nothing_changes() {
    let rig = Rig::on(mortal_brokers());
    expect_refusal(&rig, "kafka sideline 7", &["broker 7", "[0, 1, 2]"]);
    expect_refusal(&rig, "kafka restore 7", &["broker 7"]);
    expect_refusal(&rig, "kafka sideline one", &["'one'"]);
    assert!(rig.ledger.succeeds(&["kafka", "restore", "1"]).contains("not sidelined"));
    assert_eq!(rig.state(), rig.before);

    rig.edit_topic("refunds", "min.insync.replicas", set("3"));
    expect_refusal(&rig, "kafka sideline 0", &["refunds", "3 in sync"]);
    rig.edit_topic("refunds", "min.insync.replicas", set("2"));
    rig.await_as_before();

    rig.fail(2, TestCluster::kill_broker);
    rig.eventually("it is fenced", || rig.partitions().values().all(|it| it.in_sync.len() == 2));
    expect_refusal(&rig, "kafka sideline 0", &["lacks a copy", "broker 2"]);
    expect_refusal(&rig, "kafka sideline 2", &["lack a copy", "it is down"]);
    rig.mend();

    rig.sideline(1).unwrap();
    hold_due_elections(&rig);
    expect_refusal(&rig, "kafka sideline 0", &["broker 1", "sidelined"]);
    rig.sideline(1).expect("an order can be repeated");
    rig.restore_all();
    rig.await_as_before();
    rig.finish();
}

#[test]
fn a_copy_that_is_missing_only_for_a_moment_does_not_fail_the_command() {
    let rig = Rig::on(steady_brokers(3));
    rig.fail(2, TestCluster::pause_broker);
    rig.eventually("it drops out", || rig.partitions().values().any(|it| it.in_sync.len() == 2));
    std::thread::scope(|scope| {
        let command = scope.spawn(|| rig.ledger.run(&["kafka", "sideline", "0"]));
        rig.observe(30);
        rig.ledger.kafka.resume_broker(2);
        command.join().unwrap().unwrap();
    });
    rig.await_back(2);
    rig.finish();
}

/// While a broker takes in a change, it can describe a rate without saying where it was set.
#[test]
fn a_rate_of_ours_is_not_taken_for_an_operators_while_it_comes_or_goes() {
    let rig = Rig::on(steady_brokers(3));
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for edit in [set("001"), Edit::Delete].iter().cycle().take(600) {
                rig.edit_broker(0, RATES[1], edit.clone());
            }
        });
        while !changes.is_finished() {
            if let Err(error) = rig.block_on(rig.actor().sideliner.next(Goal::Sideline(0))) {
                assert!(!error.to_string().contains("of its own"), "{error}");
            }
        }
    });
    rig.finish();
}

#[test]
fn under_kafkas_default_lag_time_nobody_is_sidelined_and_the_reason_is_given() {
    let rig = Rig::on(steady_brokers(3).slowable().setting("replica.lag.time.max.ms", "30000"));
    expect_refusal(&rig, "kafka sideline 0", &["replica.lag.time.max.ms=30000"]);

    rig.dedicate();
    rig.ledger.start();
    rig.ledger.kafka.slow_broker(0, Slowness::Network(Duration::from_millis(100)));
    rig.eventually("a node says why", || rig.alerts().contains(&"cannot_sideline".into()));
    rig.await_results();
    rig.observe(40);
    assert!(!rig.watch().ever_throttled && rig.watch().ever_out.is_empty());
    let changes = rig.state().changes_since(&rig.before);
    assert!(!changes.iter().any(|it| it.contains("dynamic")), "{changes:#?}");
    rig.ledger.kill_nodes();
    rig.ledger.kafka.release_broker(0);
    rig.restore_all();
    rig.await_as_before();
    rig.finish();
}

#[test]
fn an_operators_throttles_are_left_alone() {
    let mut rig = Rig::on(steady_brokers(3));
    let settings = vec![("min.insync.replicas".into(), "2".into())];
    let other = NewTopic { name: "other".into(), partitions: 3, replicas: 3, settings };
    rig.before = rig.state_after(|| rig.block_on(rig.client.create_topic(&other)).unwrap());

    // A broker has one rate for all topics, so ours would slow an operator's reassignment.
    for (topic, list, value) in [("refunds", LISTS[0], "0:1"), ("other", LISTS[1], "*")] {
        rig.edit_topic(topic, list, set(value));
        expect_refusal(&rig, "kafka sideline 0", &[topic, list]);
        rig.edit_topic(topic, list, Edit::Delete);
    }
    for (broker, rate) in [(0, RATES[1]), (2, RATES[0])] {
        rig.edit_broker(broker, rate, set("50000000"));
        expect_refusal(&rig, "kafka sideline 0", &[&format!("broker {broker}"), rate]);
        rig.edit_broker(broker, rate, Edit::Delete);
    }
    rig.await_as_before();

    // `kafka-reassign-partitions.sh --throttle` overwrites whatever the lists and the rates hold.
    let throttle = |edit: &dyn Fn(&str) -> Edit| {
        LISTS.iter().for_each(|list| rig.edit_topic("payments", list, edit("0:0,0:1")));
        for broker in 0..3 {
            RATES.iter().for_each(|rate| rig.edit_broker(broker, rate, edit("50000000")));
        }
    };
    let throttled = rig.state_after(|| throttle(&set));
    rig.state_after(|| throttle(&|_| Edit::Delete));
    rig.actor().pursue(Goal::Sideline(0), "it is out", || rig.is_out(0));
    let of_other = rig.partitions().into_iter().filter(|(name, _)| &*name.topic == "other");
    assert_eq!(of_other.filter(|(_, it)| it.leader == Some(0) && it.in_sync.len() == 3).count(), 1);
    throttle(&set);
    let mut node = rig.actor();
    node.sideliner.probation = Duration::ZERO;
    node.pursue(Goal::Keep(&Verdicts::default()), "only the operator's throttles are left", || {
        // The record of who led that topic's partitions has been overwritten too.
        let is_excused = |it: &String| it.contains("`payments`/replicas");
        rig.state().differences(&throttled).iter().all(is_excused)
    });
    rig.await_all_in_sync();
    rig.finish();
}

#[test]
fn triples_are_sidelined_apart_and_an_operators_reassignments_are_left_alone() {
    let rig = Rig::on(steady_brokers(6));
    rig.sideline(0).unwrap();
    rig.sideline(4).unwrap();
    assert!(rig.is_out(0) && rig.is_out(4));
    rig.ledger.succeeds(&["kafka", "restore", "4"]);
    assert!(rig.is_in_sync(4) && rig.is_out(0));
    rig.restore_all();
    rig.await_as_before();

    let led_by_0 = rig.partitions().into_iter().filter(|(_, it)| it.replicas[0] == 0);
    let mut names = led_by_0.map(|(name, _)| name).filter(|name| &*name.topic != SOURCE);
    let (reordered, moved) = (names.next().unwrap(), names.next().unwrap());
    let reassign = |rig: &Rig, name: &TopicPartition, replicas: &[BrokerId]| {
        let orders = [(name.clone(), replicas.to_vec())].into();
        rig.block_on(async { rig.client.connect(1)?.reassign(&orders).await }).unwrap();
    };
    let replicas_of = |rig: &Rig, name| rig.partitions()[name].replicas.clone();

    // What an operator does during a sideline outlasts the restore.
    let originals = [&reordered, &moved].map(|name| replicas_of(&rig, name));
    rig.sideline(0).unwrap();
    reassign(&rig, &reordered, &[2, 0, 1]);
    reassign(&rig, &moved, &[5, 4, 3]);
    rig.restore_all();
    rig.eventually("it has moved", || replicas_of(&rig, &moved) == [5, 4, 3]);
    assert_eq!(replicas_of(&rig, &reordered), [2, 0, 1]);
    reassign(&rig, &reordered, &originals[0]);
    reassign(&rig, &moved, &originals[1]);
    rig.await_as_before();
    hold_due_elections(&rig);

    // A reassignment to a frozen broker goes on until that broker wakes.
    rig.fail(5, TestCluster::pause_broker);
    rig.state_after(|| reassign(&rig, &moved, &[0, 1, 5]));
    expect_refusal(&rig, "kafka sideline 0", &[&moved.to_string(), "reassigned"]);
    rig.mend();
    rig.eventually("it has moved", || replicas_of(&rig, &moved) == [0, 1, 5]);
    rig.finish();
}
