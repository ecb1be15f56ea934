//! Which brokers the nodes call slow, given what their probes have measured.

use std::collections::BTreeMap;

use ledgerline_kafka_connector::brokers::{Cause, Judge, Opinions, Reading, Standing, Verdicts};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SECOND: usize = 5;
const NOBODY: [(i32, Cause); 0] = [];

/// Some probing nodes, and brokers in triples.
struct Cluster {
    brokers: i32,
    judges: Vec<Judge>,
}

impl Cluster {
    fn new(probers: usize, brokers: i32) -> Cluster {
        let mut cluster =
            Cluster { brokers, judges: (0..probers).map(|_| Judge::default()).collect() };
        cluster.run(10 * SECOND, |_, _, _| {});
        cluster
    }

    /// Runs this many slices, in which `change` alters each prober's reading of each healthy broker.
    /// Returns the verdicts after each.
    fn run(
        &mut self,
        slices: usize,
        mut change: impl FnMut(usize, i32, &mut Reading),
    ) -> Vec<Verdicts> {
        let mut opine = |(prober, judge): (usize, &mut Judge)| -> Opinions {
            let mut readings = BTreeMap::new();
            for broker in 0..self.brokers {
                let partners = (broker / 3 * 3..).take(3).filter(|it| *it != broker).collect();
                let (floor_ms, ping_ms, disk_ms) = (0.5, 1.5, Some(3.0));
                let mut reading =
                    Reading { floor_ms, ping_ms, disk_ms, partners, ..Reading::default() };
                change(prober, broker, &mut reading);
                readings.insert(broker, reading);
            }
            judge.add(&readings)
        };
        let slice =
            |_| Verdicts::of(&Vec::from_iter(self.judges.iter_mut().enumerate().map(&mut opine)));
        (0..slices).map(slice).collect()
    }

    /// The brokers that are slow after this many slices of a change to some of them.
    fn slow_after(
        &mut self,
        slices: usize,
        brokers: &[i32],
        change: impl Fn(&mut Reading),
    ) -> Vec<(i32, Cause)> {
        let verdicts = self.run(slices, |_, broker, it| {
            if brokers.contains(&broker) {
                change(it)
            }
        });
        named(&verdicts[slices - 1..])
    }
}

fn named(verdicts: &[Verdicts]) -> Vec<(i32, Cause)> {
    let all = verdicts.iter().flat_map(|it| &it.slow).map(|(broker, it)| (*broker, it.cause));
    BTreeMap::from_iter(all).into_iter().collect()
}

fn delay(reading: &mut Reading, ms: f64) {
    reading.floor_ms += ms;
    reading.ping_ms += ms;
}

#[test]
fn gross_slowness_is_named_with_its_cause_within_a_second_and_forgotten_within_three() {
    let ways: [(fn(&mut Reading), _); 3] = [
        (|it| delay(it, 10.0), Cause::Network),
        (|it| it.ping_ms += 25.0, Cause::BusyHost),
        (|it| (it.ping_ms, it.disk_ms) = (80.0, Some(150.0)), Cause::Disk),
    ];
    for (probers, brokers) in [(1, 3), (2, 3), (3, 3), (3, 12)] {
        for (slow_down, cause) in ways {
            let mut cluster = Cluster::new(probers, brokers);
            assert_eq!(cluster.slow_after(SECOND, &[1], slow_down), [(1, cause)]);
            assert_eq!(cluster.slow_after(60 * SECOND, &[1], slow_down), [(1, cause)]);
            assert_eq!(cluster.slow_after(3 * SECOND, &[], slow_down), NOBODY);
        }
    }
}

#[test]
fn mild_slowness_is_named_only_if_it_lasts() {
    let mut cluster = Cluster::new(3, 3);
    assert_eq!(cluster.slow_after(SECOND, &[2], |it| it.ping_ms = 9.0), NOBODY);
    assert_eq!(
        cluster.slow_after(20 * SECOND, &[2], |it| it.ping_ms = 9.0),
        [(2, Cause::BusyHost)]
    );
}

#[test]
fn a_new_clusters_brokers_warm_up_only_while_they_lead_under_traffic() {
    let (mut cluster, cold) = (Cluster::new(3, 3), |it: &mut Reading| it.ping_ms = 18.0);
    assert_eq!(cluster.slow_after(600 * SECOND, &[0, 1, 2], |it| it.is_unused = true), NOBODY);
    assert_eq!(cluster.slow_after(20 * SECOND, &[2], cold), NOBODY);
    assert_eq!(cluster.slow_after(600 * SECOND, &[2], |it| it.only_follows = true), NOBODY);
    assert_eq!(cluster.slow_after(20 * SECOND, &[2], cold), NOBODY);
    assert_eq!(cluster.slow_after(10 * SECOND, &[2], cold), [(2, Cause::BusyHost)]);
}

#[test]
fn a_restarted_broker_gets_a_minute_to_warm_up_unless_it_is_grossly_slow() {
    let restarted = || {
        let mut cluster = Cluster::new(3, 3);
        cluster.brokers = 2;
        cluster.run(5 * SECOND, |_, _, _| {});
        Cluster { brokers: 3, ..cluster }
    };
    let (mut cluster, cold) = (restarted(), |it: &mut Reading| it.ping_ms = 18.0);
    assert_eq!(cluster.slow_after(55 * SECOND, &[2], cold), NOBODY);
    assert_eq!(cluster.slow_after(10 * SECOND, &[2], cold), [(2, Cause::BusyHost)]);
    assert_eq!(
        restarted().slow_after(SECOND, &[2], |it| it.ping_ms = 50.0),
        [(2, Cause::BusyHost)]
    );
}

#[test]
fn the_brokers_that_stand_in_for_a_restarted_one_are_not_named_for_that_work() {
    let mut cluster = Cluster::new(3, 6);
    cluster.brokers = 5;
    cluster.run(5 * SECOND, |_, _, _| {});
    cluster.brokers = 6;
    let busy = |it: &mut Reading| it.ping_ms = 18.0;
    assert_eq!(cluster.slow_after(55 * SECOND, &[0, 3], busy), [(0, Cause::BusyHost)]);
    assert_eq!(cluster.slow_after(10 * SECOND, &[3], busy), [(3, Cause::BusyHost)]);
}

#[test]
fn pauses_of_half_a_second_now_and_then_name_nobody() {
    let mut cluster = Cluster::new(3, 3);
    for _ in 0..10 {
        assert_eq!(cluster.slow_after(4, &[0], |it| delay(it, 300.0)), NOBODY);
        cluster.run(5 * SECOND, |_, _, _| {});
    }
}

#[test]
fn brokers_that_all_stall_at_random_name_nobody() {
    let (mut cluster, mut random) = (Cluster::new(1, 3), StdRng::seed_from_u64(1));
    let verdicts = cluster.run(600 * SECOND, |_, _, it| {
        it.ping_ms = -20.0 * random.random::<f64>().ln();
        it.disk_ms = Some(-40.0 * random.random::<f64>().ln());
    });
    assert_eq!(named(&verdicts), NOBODY);
}

#[test]
fn a_triple_that_is_slow_as_a_whole_names_nobody_but_two_of_its_brokers_are_named() {
    let loaded = |it: &mut Reading| it.disk_ms = Some(200.0);
    assert_eq!(Cluster::new(3, 12).slow_after(60 * SECOND, &[3, 4, 5], loaded), NOBODY);
    let both = [(3, Cause::Disk), (4, Cause::Disk)];
    assert_eq!(Cluster::new(3, 12).slow_after(SECOND, &[3, 4], loaded), both);
}

#[test]
fn a_slow_broker_shields_no_second_one_and_is_cleared_once_all_are_as_slow() {
    let mut cluster = Cluster::new(3, 3);
    let mut slow_after =
        |brokers: &[i32]| cluster.slow_after(10 * SECOND, brokers, |it| delay(it, 40.0));
    assert_eq!(slow_after(&[0]), [(0, Cause::Network)]);
    assert_eq!(slow_after(&[0, 1]), [(0, Cause::Network), (1, Cause::Network)]);
    assert_eq!(slow_after(&[0, 1, 2]), NOBODY);
}

#[test]
fn one_node_cannot_name_a_broker_that_the_others_find_quick() {
    for probers in [2, 3] {
        let bad_path = |prober, broker, it: &mut Reading| {
            if (prober, broker) == (0, 1) {
                delay(it, 50.0)
            }
        };
        let verdicts = Cluster::new(probers, 3).run(60 * SECOND, bad_path);
        assert_eq!(verdicts.last(), Some(&Verdicts::default()));
    }
}

#[test]
fn a_slow_node_neither_names_a_broker_nor_shields_one() {
    for probers in [2, 3] {
        let mut cluster = Cluster::new(probers, 3);
        let slow_node = |prober, it: &mut Reading| {
            if prober == 0 {
                delay(it, 100.0)
            }
        };
        assert_eq!(named(&cluster.run(60 * SECOND, |prober, _, it| slow_node(prober, it))), NOBODY);
        let verdicts = cluster.run(SECOND, |prober, broker, it| {
            slow_node(prober, it);
            delay(it, if broker == 2 { 20.0 } else { 0.0 });
        });
        assert_eq!(named(&verdicts), [(2, Cause::Network)]);
    }
}

#[test]
fn a_far_rack_is_not_slow_until_it_gets_slower() {
    let far = |ms| {
        move |it: &mut Reading| {
            it.rack = Some("far".into());
            delay(it, ms);
        }
    };
    let mut cluster = Cluster::new(3, 3);
    assert_eq!(cluster.slow_after(60 * SECOND, &[2], far(30.0)), NOBODY);
    assert_eq!(cluster.slow_after(SECOND, &[2], far(50.0)), [(2, Cause::Network)]);
}

#[test]
fn a_broker_that_is_out_of_sync_delays_nobody_and_is_named_as_soon_as_it_joins() {
    let mut cluster = Cluster::new(3, 3);
    let slow = |standing| {
        move |_, broker, it: &mut Reading| {
            if broker == 0 {
                it.standing = standing;
                delay(it, 40.0);
            }
        }
    };
    let verdicts = cluster.run(10 * SECOND, slow(Standing::Out));
    assert_eq!(named(&verdicts), NOBODY);
    assert_eq!(named(&cluster.run(1, slow(Standing::Joining))), [(0, Cause::Network)]);
}

#[test]
fn an_idle_or_catching_up_broker_is_no_yardstick_and_is_allowed_its_large_fsyncs() {
    for (standing, own_ms) in [(Standing::Out, 0.0), (Standing::Joining, 120.0)] {
        let mut cluster = Cluster::new(3, 3);
        let mut run = |peer_ms| {
            named(&cluster.run(10 * SECOND, |_, broker, it| {
                it.standing = if broker == 0 { standing } else { Standing::Serving };
                it.disk_ms = Some([own_ms, peer_ms, 30.0][broker as usize]);
            }))
        };
        assert_eq!(run(40.0), NOBODY);
        assert_eq!(run(150.0), [(1, Cause::Disk)]);
    }
}
