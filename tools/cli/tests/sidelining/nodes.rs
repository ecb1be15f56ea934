//! What real nodes do about brokers that are really slow, or that really fail.

use std::time::{Duration, Instant};

use ledgerline_local::{Slowness, TestCluster, find};

use crate::rig::{PATIENCE, Rig, mortal_brokers, steady_brokers};

const SLOW_NETWORK: Slowness = Slowness::Network(Duration::from_millis(100));
const BUSY_HOST: Slowness = Slowness::Host(Duration::from_millis(200));
const SLOW_DISK: Slowness = Slowness::Disk(Duration::from_millis(200));
/// The watcher takes ten seconds or more for these, and a slow broker is named in a few.
const LONG_ENOUGH_TO_JUDGE: usize = 400;

#[track_caller]
fn expect_nothing_done(rig: &Rig) {
    assert_eq!(rig.state().differences(&rig.before), [""; 0]);
    assert!(!rig.watch().ever_throttled);
    assert!(rig.partitions().values().all(|it| it.leader == Some(it.replicas[0])));
}

#[test]
fn dedicated_nodes_sideline_a_broker_that_is_slow_in_any_way_but_not_when_none_or_all_are() {
    let rig = Rig::on(steady_brokers(3).slowable());
    let kafka = &rig.ledger.kafka;
    rig.dedicate();
    rig.ledger.start();
    rig.observe(LONG_ENOUGH_TO_JUDGE);
    rig.await_results();
    expect_nothing_done(&rig);

    (0..3)
        .for_each(|broker| kafka.slow_broker(broker, Slowness::Network(Duration::from_millis(30))));
    rig.observe(LONG_ENOUGH_TO_JUDGE / 6);
    rig.await_results();
    expect_nothing_done(&rig);
    (0..3).for_each(|broker| kafka.release_broker(broker));

    for (broker, slowness) in [(0, SLOW_NETWORK), (1, BUSY_HOST), (2, SLOW_DISK)] {
        rig.watch().ever_out.clear();
        kafka.slow_broker(broker as usize, slowness);
        rig.eventually(&format!("{slowness:?} has it sidelined"), || rig.is_out(broker));
        rig.await_results();
        rig.eventually("a node says so", || rig.alerts().contains(&"broker_sidelined".into()));
        assert_eq!(Vec::from_iter(rig.watch().ever_out.clone()), [broker]);
        kafka.release_broker(broker as usize);
        rig.ledger.kill_nodes();
        rig.restore_all();
        rig.await_as_before();
        rig.observe(12);
        rig.ledger.start();
    }
    rig.finish();
}

#[test]
fn a_leader_so_slow_that_it_drops_its_followers_is_the_only_one_to_lose_the_lead() {
    let rig = Rig::on(steady_brokers(3).slowable());
    let at_first = rig.partitions();
    rig.dedicate();
    rig.ledger.start();
    rig.fail(0, |kafka, id| kafka.slow_broker(id, Slowness::Disk(Duration::from_secs(3))));
    rig.eventually("it is out", || rig.is_out(0));
    rig.await_results();
    for (name, now) in rig.partitions() {
        assert!(at_first[&name].leader == Some(0) || now.leader_epoch == 0, "{name} is {now:?}");
    }
    rig.finish();
}

#[test]
fn shared_nodes_name_a_slow_broker_and_change_nothing_until_an_operator_does() {
    let rig = Rig::on(steady_brokers(3).slowable());
    rig.ledger.start();
    rig.ledger.kafka.slow_broker(1, SLOW_NETWORK);
    rig.eventually("it is named", || rig.alerts().contains(&"slow_broker".into()));
    rig.observe(LONG_ENOUGH_TO_JUDGE / 10);
    expect_nothing_done(&rig);

    // Kafka itself drops so slow a follower, which is no reason to move its leaders either.
    rig.fail(1, |kafka, id| kafka.slow_broker(id, Slowness::Disk(Duration::from_secs(3))));
    rig.eventually("two leaders have dropped it", || {
        let partitions = rig.partitions();
        let dropped = |leader| {
            partitions.values().any(|it| it.leader == Some(leader) && !it.in_sync.contains(&1))
        };
        dropped(0) && dropped(2)
    });
    rig.observe(LONG_ENOUGH_TO_JUDGE / 10);
    expect_nothing_done(&rig);
    rig.ledger.kafka.release_broker(1);
    rig.mend();
    rig.await_all_in_sync();
    rig.ledger.kafka.slow_broker(1, SLOW_NETWORK);

    rig.sideline(1).unwrap();
    assert!(rig.is_out(1));
    rig.await_results();
    rig.ledger.succeeds(&["kafka", "restore", "1"]);
    rig.await_as_before();
    rig.finish();
}

#[test]
fn doctor_does_not_advise_sidelining_a_broker_that_is_sidelined() {
    let rig = Rig::on(steady_brokers(3).slowable());
    rig.ledger.start();
    rig.sideline(1).unwrap();
    rig.ledger.kafka.slow_broker(1, SLOW_NETWORK);
    let said = rig.ledger.succeeds(&["doctor"]);
    assert!(said.contains("It is sidelined") && !said.contains("kafka sideline 1"), "{said}");
}

#[test]
fn nodes_that_are_killed_after_every_change_still_sideline_a_slow_broker() {
    let rig = Rig::on(steady_brokers(3).slowable());
    rig.dedicate();
    rig.ledger.kafka.slow_broker(2, SLOW_NETWORK);
    let mut kills = 0;
    while !rig.is_out(2) {
        let earlier = rig.lists_and_leaders();
        rig.ledger.launch();
        let nodes: Vec<_> = rig.ledger.nodes.iter().filter_map(find).collect();
        let began = Instant::now();
        while rig.lists_and_leaders() == earlier {
            assert!(began.elapsed() < PATIENCE, "the nodes did nothing more");
        }
        nodes.iter().for_each(|node| node.pause());
        rig.ledger.kill_nodes();
        kills += 1;
    }
    assert!(kills > 1);

    rig.ledger.start();
    rig.await_results();
    assert!(rig.is_out(2), "nodes start without it");
    // It is still slow, so the command and the nodes must not undo each other's work for ever.
    rig.restore_all();
    rig.eventually("it is out again", || rig.is_out(2));
    rig.ledger.kill_nodes();
    rig.restore_all();
    rig.await_as_before();
    rig.finish();
}

/// The ledger is shared, so only the failure can be what brings the broker back.
#[test]
fn a_sidelined_broker_comes_back_when_another_fails_even_while_the_checkpoint_store_is_frozen() {
    let rig = Rig::on(mortal_brokers().s3());
    let store = rig.ledger.kafka.s3_process();
    rig.ledger.start();
    let faults = [TestCluster::pause_broker, TestCluster::kill_broker, TestCluster::wipe_broker];
    for (failing, fault) in (0..).zip(faults) {
        let sidelined = (failing + 1) % 3;
        rig.sideline(sidelined).unwrap();
        rig.await_results();
        assert!(rig.is_out(sidelined));
        // The last time, the nodes must start in that state.
        (failing == 2).then(|| rig.ledger.kill_nodes());
        store.pause();
        rig.fail(failing, fault);
        rig.ledger.launch();
        rig.eventually("it is back", || rig.is_in_sync(sidelined));
        rig.await_writes();
        rig.mend();
        rig.await_results();
        rig.restore_all();
        rig.await_as_before();
    }
    rig.finish();
}

#[test]
fn the_command_brings_a_broker_back_with_every_node_the_store_and_another_broker_down() {
    let rig = Rig::on(mortal_brokers().s3());
    rig.sideline(0).unwrap();
    rig.ledger.start();
    rig.await_results();
    assert!(rig.is_out(0), "nodes start without it");

    rig.ledger.kill_nodes();
    rig.ledger.kafka.s3_process().kill();
    // What keeps the sidelined broker out must not keep out another that was away for a moment.
    rig.fail(2, TestCluster::pause_broker);
    rig.eventually("it is fenced", || rig.partitions().values().all(|it| !it.in_sync.contains(&2)));
    rig.ledger.kafka.resume_broker(2);
    rig.await_back(2);
    rig.await_writes();
    // While no records came, the throttles may have let the sidelined broker in too.
    rig.sideline(0).unwrap();

    rig.fail(1, TestCluster::kill_broker);
    rig.restore_all();
    assert!(rig.is_in_sync(0));
    rig.await_writes();
    rig.mend();
    rig.restore_all();
    rig.await_as_before();
    rig.ledger.start();
    rig.await_results();
    rig.finish();
}
