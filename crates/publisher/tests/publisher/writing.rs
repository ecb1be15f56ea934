//! Who writes, when, and in which batches.

use super::*;

#[test]
fn the_leading_replica_writes_at_once_and_gathers_what_arrives_meanwhile() {
    let mut story = Story::new();
    assert_eq!(story.publish(1, 0..3, true), "write 0: 0..3");
    assert_eq!(story.publish(2, 3..5, true), "");
    assert_eq!(story.publish(3, 5..9, true), "");
    assert_eq!(story.commit(0), "write 0: 3..9");
    assert!(story.said(|it| matches!(it, Output::Published(all) if all[0].mark == mark(3))));
}

#[test]
fn the_results_of_posted_events_are_gathered_for_a_linger() {
    let posted = Partition::posted(StreamId(0), LaneId(0));
    let publish = |epoch, counts, leading| Input::Publish {
        results: vec![results(posted, epoch, counts)],
        leading,
    };
    let [mut leader, mut sibling] = [(); 2].map(|()| {
        let mut story = Story::new();
        story.leader(posted, BROKER, 0);
        story.ends_at(BROKER, &[FIRST, posted], 0, 0);
        story
    });
    assert_eq!(leader.handle(publish(1, 0..3, true)), "write 0: 0..3");
    leader.handle(Input::Produced(BROKER, [(posted, Outcome::Committed { offset: 0 })].into()));
    assert_eq!(leader.handle(publish(2, 3..5, true)), "");
    assert_eq!(leader.handle(publish(3, 5..9, true)), "");
    assert_eq!(leader.wait(), ("write 0: 3..9".into(), 50));

    assert_eq!(sibling.handle(publish(1, 0..3, false)), "");
    assert_eq!(sibling.wait(), ("read 0".into(), 50 + 100));
}

#[test]
fn a_sibling_that_reports_in_time_is_left_alone() {
    let mut story = Story::new();
    assert_eq!(story.publish(1, 0..3, false), "");
    assert_eq!(story.handle(hint(3)), "");
    assert_eq!(story.wait(), ("read 0".into(), 1000));
    assert_eq!(story.ends(3, 3), "");
}

#[test]
fn a_silent_sibling_is_covered_for_until_it_catches_up() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    assert_eq!(story.wait(), ("read 0".into(), 100));
    assert_eq!(story.ends(0, 0), "write 0: 0..3");
    story.commit(0);
    assert_eq!(story.publish(2, 3..4, false), "write 0: 3..4");
    story.commit(3);
    story.handle(hint(4));
    assert_eq!(story.publish(3, 4..5, false), "");
}

#[test]
fn a_hint_is_overruled_by_what_the_partition_holds() {
    let mut story = Story::new();
    story.publish(1, 0..3, false);
    story.handle(hint(3));
    story.wait();
    assert_eq!(story.ends(1, 1), "write 0: 1..3");
}

#[test]
fn every_kind_of_failure_is_followed_by_a_read_and_never_by_a_write() {
    let failures = [
        Input::Disconnected(BROKER),
        Input::Produced(BROKER, BTreeMap::new()),
        Input::Produced(BROKER, [(FIRST, Outcome::OutOfSequence)].into()),
    ];
    for failure in failures {
        let mut story = Story::new();
        story.publish(1, 0..5, true);
        let next = story.handle(failure);
        assert_eq!(if next.is_empty() { story.wait().0 } else { next }, "read 0");
        assert_eq!(story.ends(2, 2), "write 0: 2..5");
    }
}

#[test]
fn a_new_leader_is_read_without_waiting_for_the_old_one() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.now += Duration::from_millis(100);
    story.poll();
    assert!(story.said(|it| matches!(it, Output::FindLeaders)));
    assert_eq!(story.leader(FIRST, OTHER_BROKER, 1), "read 1");
    assert_eq!(story.leader(FIRST, BROKER, 0), "");
    assert_eq!(story.commit(0), "");
    assert_eq!(story.ends_at(OTHER_BROKER, &[FIRST], 0, 0), "write 1: 0..5");
}

#[test]
fn an_answer_that_waited_through_our_own_pause_is_not_written_upon() {
    let mut story = Story::new();
    story.wait();
    story.publish(1, 0..5, true);
    story.now += Duration::from_secs(30);
    assert_eq!(story.ends(0, 0), "read 0");
    assert_eq!(story.ends(5, 5), "");
}

#[test]
fn a_replaying_node_skips_what_is_already_there() {
    let mut story = Story::new();
    story.wait();
    story.ends(7, 7);
    assert_eq!(story.publish(1, 0..5, true), "");
    assert_eq!(story.publish(2, 5..9, true), "write 0: 7..9");
}

#[test]
fn sequences_wrap_and_counts_do_not() {
    let count = (1 << 31) + 2;
    let mut story = Story::at(count, Settings::default());
    story.publish(1, count..count + 1, true);
    let [Output::Send(_, Request::Produce { batches, .. })] = &story.outputs[..] else { panic!() };
    assert_eq!((batches[0].first, batches[0].sequence.number), (count, 2));
}

#[test]
fn a_broker_gets_one_request_for_all_its_partitions_and_a_stalled_one_delays_no_other() {
    let mut story = Story::new();
    let both = |epoch, counts: Range<u64>| Input::Publish {
        results: vec![results(FIRST, epoch, counts.clone()), results(SECOND, epoch, counts)],
        leading: true,
    };
    story.leader(SECOND, BROKER, 0);
    story.ends_at(BROKER, &[FIRST, SECOND], 0, 0);
    assert_eq!(story.handle(both(1, 0..2)), "write 0: 0..2 0..2");

    story.leader(SECOND, OTHER_BROKER, 1);
    story.ends_at(OTHER_BROKER, &[SECOND], 2, 2);
    assert_eq!(story.handle(both(2, 2..3)), "write 1: 2..3");
}
