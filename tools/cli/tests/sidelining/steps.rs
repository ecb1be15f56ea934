//! The steps of a sideline, made by actors that die, race, and act on old readings. No node runs.

use std::collections::VecDeque;
use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use ledgerline_kafka::{BrokerId, Client, Edit, NewTopic, TopicPartition, swap_others};
use ledgerline_kafka_connector::brokers::{Cause, Slowness, Verdicts};
use ledgerline_kafka_connector::sideline::{Change, Entry, Fact, Goal};
use ledgerline_local::TestLedger;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rdkafka::producer::{BaseRecord, Producer};
use tokio::time::timeout;

use crate::rig::{
    LOADED_PARTITIONS, PATIENCE, POLL_INTERVAL, Rig, SOURCE, producer, steady_brokers,
};

fn naming(broker: BrokerId) -> Verdicts {
    let slowness = Slowness { cause: Cause::Disk, delay: Duration::from_millis(100) };
    Verdicts { slow: [(broker, slowness)].into(), ..Verdicts::default() }
}

/// The partitions' leaders count too, as nothing but a restore gives them back here.
#[track_caller]
fn expect_restored(rig: &Rig) {
    assert_eq!(rig.settled_state().differences(&rig.before), [""; 0]);
    for (name, partition) in rig.partitions() {
        assert_eq!(
            (partition.leader, partition.in_sync.len()),
            (Some(partition.replicas[0]), 3),
            "{name}"
        );
    }
}

#[test]
fn whichever_step_a_sideline_or_a_restore_dies_after_all_is_put_back_exactly() {
    let mut rig = Rig::on(steady_brokers(3));
    // A setting that sidelining borrows must get the operator's value back.
    let fetchers = Edit::Set("2".into());
    rig.before = rig.state_after(|| rig.edit_broker(1, "num.replica.fetchers", fetchers));

    // Each step is made by an actor of its own, which knows only what Kafka holds.
    let make_steps = |goal, count, is_done: &dyn Fn() -> bool| {
        (0..count).all(|_| {
            let (mut actor, earlier) = (rig.actor(), rig.state());
            rig.eventually("there is a step or an end", || is_done() || actor.step(goal).is_some());
            rig.eventually("the step shows", || is_done() || rig.state() != earlier);
            !is_done()
        })
    };
    let is_kicked =
        || rig.state().changes_since(&rig.before).iter().any(|it| it.contains("fetchers"));
    for count in 1.. {
        let was_cut_short = make_steps(Goal::Sideline(1), count, &|| is_kicked() && rig.is_out(1));
        rig.restore_all();
        expect_restored(&rig);
        if !was_cut_short {
            assert!(count > 3, "a sideline has more steps than {count}");
            break;
        }
    }

    let nobody_is_slow = Verdicts::default();
    for count in 1.. {
        rig.actor().pursue(Goal::Sideline(1), "it is out", || rig.is_out(1));
        let was_cut_short = make_steps(Goal::Restore(None), count, &|| rig.state() == rig.before);
        let mut node = rig.actor();
        node.sideliner.probation = Duration::ZERO;
        node.pursue(Goal::Keep(&nobody_is_slow), "all is as before", || rig.state() == rig.before);
        expect_restored(&rig);
        if !was_cut_short {
            break;
        }
    }
    rig.finish();
}

/// Kafka elects the first replica that is in sync, as a sidelined broker is for idle partitions.
#[test]
fn a_sidelined_broker_is_last_in_line_for_every_partition_until_it_is_restored() {
    let rig = Rig::on(steady_brokers(3));
    assert!(rig.partitions().values().any(|it| it.replicas[1] == 0));
    rig.sideline(0).unwrap();
    rig.eventually("it is last", || rig.partitions().values().all(|it| it.replicas[2] == 0));
    rig.restore_all();
    expect_restored(&rig);
    rig.finish();
}

#[test]
fn racing_commands_and_nodes_take_out_one_broker_at_most() {
    let rig = Rig::on(steady_brokers(3));
    let outcomes = thread::scope(|scope| {
        let ledger = &rig.ledger;
        let command = |broker| scope.spawn(move || ledger.run(&["kafka", "sideline", broker]));
        ["0", "1", "2"].map(command).map(|command| command.join().unwrap())
    });
    let winners: Vec<_> = (0..3).filter(|broker| outcomes[*broker as usize].is_ok()).collect();
    assert_eq!(winners.len(), 1, "{outcomes:#?}");
    assert!(rig.is_out(winners[0]), "{outcomes:#?}");
    assert_eq!(Vec::from_iter(rig.watch().ever_out.clone()), winners);
    rig.restore_all();
    expect_restored(&rig);

    // Each actor wants something else, and others act between its reading and its change.
    let verdicts = [0, 1, 2].map(naming);
    for seed in 0..4 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut goals: Vec<_> = verdicts.iter().map(Goal::Keep).collect();
        goals.extend([Goal::Sideline(seed as BrokerId % 3), Goal::Restore(None)]);
        let mut actors: Vec<_> = goals.iter().map(|_| (rig.actor(), VecDeque::new())).collect();
        for turn in 0..150 {
            // The restore comes seldom, so that the others get far.
            let index = random.random_range(0..goals.len() - usize::from(turn % 50 < 40));
            let (actor, planned) = &mut actors[index];
            match planned.pop_front() {
                None => planned.extend(actor.plan(goals[index])),
                Some(change) if actor.apply(&change) => {}
                Some(_) => planned.clear(),
            }
        }
        let one_is_out = || (0..3).any(|broker| rig.is_out(broker));
        rig.eventually("one of them is out", || {
            (0..3).for_each(|index| drop(actors[index].0.step(goals[index])));
            one_is_out()
        });
        rig.restore_all();
        expect_restored(&rig);
    }
    rig.finish();
}

/// A node may be frozen between its reading and its change, for any time.
#[test]
fn a_change_that_comes_late_takes_no_second_broker_out_and_can_be_undone() {
    let rig = Rig::on(steady_brokers(3));
    let mut frozen = rig.actor();
    rig.state_after(|| drop(frozen.step(Goal::Sideline(0))));
    let demotion = frozen.plan(Goal::Sideline(0));
    rig.restore_all();
    assert!(!demotion.is_empty() && demotion.iter().all(|change| frozen.apply(change)));
    expect_restored(&rig);

    let mut late = rig.actor().pursue(Goal::Sideline(0), "it is out", || rig.is_out(0));
    late.extend(
        rig.actor().pursue(Goal::Restore(None), "it is back", || rig.state() == rig.before),
    );
    late.dedup();

    for change in &late {
        rig.actor().apply(change);
        rig.observe(6);
        rig.restore_all();
        assert_eq!(rig.settled_state().differences(&rig.before), [""; 0], "after {change:?}");
    }

    rig.sideline(1).unwrap();
    rig.watch().ever_out.clear();
    let (mut node, nobody_is_slow) = (rig.actor(), Verdicts::default());
    for change in &late {
        rig.actor().apply(change);
        rig.observe(6);
        while node.step(Goal::Keep(&nobody_is_slow)).is_some() {
            thread::sleep(POLL_INTERVAL);
        }
    }
    node.pursue(Goal::Keep(&nobody_is_slow), "it is out", || rig.is_out(1));
    rig.await_writes();
    assert_eq!(Vec::from_iter(rig.watch().ever_out.clone()), [1]);
    rig.restore_all();
    expect_restored(&rig);
    rig.finish();
}

#[test]
fn a_restore_does_not_go_by_a_broker_that_is_behind_with_the_clusters_metadata() {
    let tables = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/tallyway/vectors/genesis");
    let kafka = steady_brokers(3).slowable().start();
    let ledger =
        TestLedger::create_on(kafka, env!("CARGO_BIN_EXE_ledgerline"), (1, 2), tables.as_ref());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _in_runtime = runtime.enter();
    let client = Client::new([ledger.kafka.bootstrap()]);
    runtime.block_on(client.topic(SOURCE)).unwrap();
    let informed = client.connect(0).unwrap();
    let key = "follower.replication.throttled.replicas";
    let record = Entry { topic: SOURCE.into(), broker: 0, fact: Fact::Demoted(0) }.to_string();
    let await_record = |is_there: bool| {
        let began = Instant::now();
        let list = || runtime.block_on(informed.topic_settings(&[SOURCE], &[key])).unwrap();
        while list()[SOURCE].as_ref().unwrap()[key].contains(&record) != is_there {
            assert!(began.elapsed() < PATIENCE, "the record is there: {}", !is_there);
            thread::sleep(POLL_INTERVAL);
        }
    };
    ledger.succeeds(&["kafka", "restore"]);

    // A broker takes in no metadata while it creates logs, and it fsyncs each.
    let slow_disk = ledgerline_local::Slowness::Disk(Duration::from_secs(3));
    (1..3).for_each(|broker| ledger.kafka.slow_broker(broker, slow_disk));
    let other = NewTopic { name: "other".into(), partitions: 60, replicas: 3, settings: vec![] };
    _ = runtime.block_on(timeout(Duration::from_secs(2), client.create_topic(&other)));
    // The command begins with a broker that it picks at random.
    for _ in 0..3 {
        let edits = [(SOURCE.into(), [(key.into(), Edit::Append(vec![record.clone()]))].into())];
        runtime.block_on(informed.alter_topics(&edits.into(), false)).unwrap();
        await_record(true);
        for attempt in 1.. {
            let began = Instant::now();
            let said = ledger.succeeds(&["kafka", "restore"]);
            if said.contains("Broker 0 is in sync") {
                break;
            }
            // On a starved machine the command may give up on the one broker that knows.
            assert!(began.elapsed() >= Duration::from_millis(2800) && attempt < 10, "{said}");
        }
        await_record(false);
    }
}

#[test]
fn a_nudge_that_is_cut_short_leaves_no_replicas_swapped_after_the_restore() {
    const SLOW_DISK: ledgerline_local::Slowness =
        ledgerline_local::Slowness::Disk(Duration::from_millis(400));
    let rig = Rig::on(steady_brokers(3).slowable());
    rig.sideline(0).unwrap();
    // A follower with a slow disk makes high watermarks stand still too.
    rig.fail(2, |kafka, id| kafka.slow_broker(id, SLOW_DISK));
    let (mut node, mut planned) = (rig.actor(), Vec::new());
    rig.eventually("a nudge is planned", || {
        planned = node.plan(Goal::Keep(&Verdicts::default()));
        matches!(planned.last(), Some(Change::Nudge(..)))
    });
    rig.ledger.kafka.release_broker(2);
    rig.await_back(2);

    let Some(Change::Nudge(spared, partitions)) = planned.pop() else { unreachable!() };
    assert!(planned.iter().all(|change| node.apply(change)));
    let swap = |(name, (_, order)): (_, (_, Vec<_>))| (name, swap_others(&order, spared));
    let swapped = partitions.into_iter().map(swap).collect();
    rig.state_after(|| {
        rig.block_on(async { rig.client.connect(1)?.reassign(&swapped).await }).unwrap()
    });
    rig.restore_all();
    rig.await_as_before();
    rig.finish();
}

#[test]
fn a_broker_that_stays_slow_is_tried_again_less_often_each_time() {
    const PROBATION: Duration = Duration::from_secs(2);
    let rig = Rig::on(steady_brokers(3));
    let (slow, nobody_is_slow) = (naming(2), Verdicts::default());
    let mut node = rig.actor();
    for least in [PROBATION, 2 * PROBATION, 4 * PROBATION] {
        node.sideliner.probation = PATIENCE;
        node.pursue(Goal::Keep(&slow), "it is out", || rig.is_out(2));
        // Another node takes over, which has not seen the earlier times.
        node = rig.actor();
        node.sideliner.probation = PROBATION;
        let began = Instant::now();
        node.pursue(Goal::Keep(&nobody_is_slow), "it is tried again", || rig.is_in_sync(2));
        assert!(began.elapsed() >= least, "it was tried again after {:?}", began.elapsed());
    }
    node.pursue(Goal::Keep(&nobody_is_slow), "all is as before", || rig.state() == rig.before);
    expect_restored(&rig);
    rig.finish();
}

#[test]
fn a_sidelined_broker_keeps_its_data_and_is_fed_until_it_lags_by_little() {
    const RECORD_BYTES: usize = 256 << 10;
    const BURST_BYTES: u64 = 24 << 20;
    const BOUND_BYTES: u64 = 8 << 20;
    let rig = Rig::on(steady_brokers(3));
    let (producer, record) = (producer(&rig.ledger), vec![b' '; RECORD_BYTES]);
    let bytes_at = |broker: usize| -> u64 {
        let folder = format!("{SOURCE}-{LOADED_PARTITIONS}");
        let files = fs::read_dir(rig.ledger.kafka.broker(broker).data_dir().join(folder)).unwrap();
        let files = files.map(|file| file.unwrap().path());
        let segments = files.filter(|file| file.extension().is_some_and(|it| it == "log"));
        segments.map(|segment| segment.metadata().unwrap().len()).sum()
    };
    let write = || {
        let to = BaseRecord::<(), [u8]>::to(SOURCE).partition(LOADED_PARTITIONS);
        producer.send(to.payload(&record)).map_err(|(error, _)| error).unwrap();
        producer.flush(PATIENCE).unwrap();
    };
    write();
    rig.sideline(0).unwrap();
    assert!(bytes_at(0) >= RECORD_BYTES as u64);

    let (mut node, nobody_is_slow) = (rig.actor(), Verdicts::default());
    let burst = TopicPartition::new(SOURCE, LOADED_PARTITIONS);
    let is_out = || !rig.partitions()[&burst].in_sync.contains(&0);
    // The partition was idle when the command ran.
    node.pursue(Goal::Keep(&nobody_is_slow), "it is out of that partition too", || {
        write();
        is_out()
    });
    while bytes_at(1) < bytes_at(0) + BURST_BYTES {
        write();
        assert!(is_out(), "it came back with no node's help");
    }
    node.pursue(Goal::Keep(&nobody_is_slow), "it lags by little", || {
        assert!(is_out() && rig.is_out(0), "it was fed so much that writes wait for it again");
        bytes_at(1) < bytes_at(0) + BOUND_BYTES
    });
    rig.restore_all();
    assert_eq!(bytes_at(0), bytes_at(1));
    expect_restored(&rig);
    rig.finish();
}
