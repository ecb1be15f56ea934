//! The last broker in sync loses its disk, while one other is behind and the third has crashed.

#![cfg(target_os = "linux")]

mod rig;

use std::fs;

use ledgerline_local::{Lifetime, Server, TestCluster, TestClusterBuilder, bring_up};

use crate::rig::{PATIENCE, Rig, SOURCE, mortal_brokers};

/// As a user may bring them, so that only the command guards them.
fn unmended_brokers() -> TestClusterBuilder {
    let is_old = std::env::var("LEDGERLINE_KAFKA").is_ok_and(|it| it.starts_with("3.9"));
    mortal_brokers().version(if is_old { "3.9-unmended" } else { "4.4-unmended" })
}

/// Broker 0 runs but is behind, broker 1 has crashed, and broker 2 has lost its disk. The nodes
/// have read the events that broker 0 lacks, and are down.
fn strand(brokers: TestClusterBuilder) -> Rig {
    let rig = Rig::on(brokers);
    rig.ledger.start();
    rig.await_results();
    rig.fail(0, TestCluster::pause_broker);
    rig.eventually("it is fenced", || rig.partitions().values().all(|it| !it.in_sync.contains(&0)));
    rig.await_results();
    rig.ledger.kill_nodes();
    rig.await_writes();
    rig.fail(1, TestCluster::kill_broker);
    rig.eventually("it is fenced", || rig.partitions().values().all(|it| !it.in_sync.contains(&1)));
    rig.fail(2, TestCluster::wipe_broker);
    rig.wake(0);
    rig.eventually("the load has no leader", || {
        rig.partitions().iter().any(|(name, it)| &*name.topic == SOURCE && it.leader.is_none())
    });
    rig
}

#[test]
fn no_acknowledged_event_is_lost_if_the_command_runs_before_the_empty_broker_starts() {
    let rig = strand(unmended_brokers());
    let kafka = &rig.ledger.kafka;
    let orders = || Vec::from_iter(rig.partitions().into_values().map(|it| it.replicas));
    let at_first = (orders(), rig.partitions());
    for (broker, words) in [("0", "is running"), ("2", "broker 1 may hold")] {
        let error = rig.ledger.run(&["kafka", "lost-disk", broker]).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
    assert!(rig.ledger.succeeds(&["kafka", "lost-disk", "7"]).contains("holds none"));
    let leaders = |all: rig::Partitions| Vec::from_iter(all.into_values().map(|it| it.leader));
    assert_eq!(leaders(rig.partitions()), leaders(at_first.1), "a refusal elects nobody");

    let crashed = Server { absent_brokers: 1, ..kafka.broker(1).clone() };
    bring_up(&[crashed], Lifetime::TiedTo(kafka.reaper()), PATIENCE).unwrap();
    let said = rig.ledger.succeeds(&["kafka", "lost-disk", "2"]);
    assert!(said.contains("partitions waited for a lost disk"), "{said}");
    rig.eventually("the replicas are in their old order", || orders() == at_first.0);
    assert!(!rig.ledger.succeeds(&["kafka", "lost-disk", "2"]).contains("waited"));

    rig.ledger.launch();
    rig.mend();
    rig.await_results();
    assert!(!rig.alerts().contains(&"source_lost_tail".into()));
    rig.finish();
}

#[test]
fn mended_brokers_lose_no_acknowledged_event_though_the_empty_one_is_simply_started() {
    let rig = strand(mortal_brokers().version("4.2"));
    rig.ledger.launch();
    rig.mend();
    rig.await_results();
    assert!(!rig.alerts().contains(&"source_lost_tail".into()));
    rig.finish();
}

/// Gives the last whole batch of a segment this leader epoch, which no checksum covers.
fn set_last_epoch(segment: &mut [u8], epoch: i32) {
    const LENGTH_AT: usize = 8;
    const EPOCH_AT: usize = 12;
    let end_of = |start: usize| {
        let length = segment.get(start + LENGTH_AT..start + EPOCH_AT)?.try_into().unwrap();
        Some(start + EPOCH_AT + u32::from_be_bytes(length) as usize)
            .filter(|it| *it <= segment.len())
    };
    let starts = std::iter::successors(Some(0), |start| end_of(*start));
    if let Some(last) = starts.filter(|start| end_of(*start).is_some()).last() {
        segment[last + EPOCH_AT..][..4].copy_from_slice(&epoch.to_be_bytes());
    }
}

/// A replica has such a log if it led for a moment, or if one of its bits has flipped.
#[test]
fn the_command_does_not_elect_a_replica_that_is_behind_but_ends_in_a_later_leader_epoch() {
    let rig = strand(mortal_brokers().version("4.2"));
    let (kafka, partitions) = (&rig.ledger.kafka, rig.partitions());
    kafka.kill_broker(0);
    for (name, partition) in partitions.iter().filter(|(name, _)| &*name.topic == SOURCE) {
        let file =
            kafka.broker(0).data_dir().join(format!("{SOURCE}-{}/{:020}.log", name.index, 0));
        let mut segment = fs::read(&file).unwrap();
        set_last_epoch(&mut segment, partition.leader_epoch);
        fs::write(file, segment).unwrap();
    }
    let survivors = [0, 1].map(|id| Server { absent_brokers: 1, ..kafka.broker(id).clone() });
    bring_up(&survivors, Lifetime::TiedTo(kafka.reaper()), PATIENCE).unwrap();
    rig.ledger.succeeds(&["kafka", "lost-disk", "2"]);
    rig.ledger.launch();
    rig.mend();
    rig.await_results();
    rig.finish();
}

#[test]
fn the_nodes_report_the_loss_if_the_empty_broker_starts_without_the_command() {
    let rig = strand(unmended_brokers());
    rig.ledger.kafka.restart();
    rig.ledger.launch();
    rig.eventually("a node says so", || rig.alerts().contains(&"source_lost_tail".into()));
}
