//! Where results wait, and for how long they are kept.

use super::*;

#[test]
fn a_tail_lost_while_idle_comes_back_from_checkpoints_and_then_from_memory() {
    let mut story = Story::new();
    story.publish(1, 0..4, true);
    story.publish(2, 4..6, true);
    story.commit(0);
    story.commit(4);
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(1, 1), "recall 1");
    assert_eq!(story.handle(Input::Recalled(FIRST, Vec::new())), "");
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(1, 1), "recall 1");
    assert_eq!(
        story.handle(Input::Recalled(FIRST, vec![results(FIRST, 1, 0..4)])),
        "write 0: 1..4"
    );
    assert_eq!(story.commit(1), "write 0: 4..6");
}

#[test]
fn a_new_topic_begins_with_the_oldest_result_that_is_kept_and_reveals_foreign_records() {
    let mut story = Story::unread_after(100, Settings::default(), |checkpoint, layout| {
        let origins = vec![(FIRST, Mark { count: 90, ..Mark::default() })];
        let topic = StreamTopic::Results(FIRST.stream);
        checkpoint
            .replace_topic(layout, &Replacement { topic, after: 0, origins, read_to: vec![] });
    });
    assert_eq!(story.ends(0, 0), "recall 90");
    let recalled = Input::Recalled(FIRST, vec![results(FIRST, 1, 90..100)]);
    assert_eq!(story.handle(recalled), "write 0: 90..100");
    story.commit(2);
    assert!(story.said(|it| matches!(it, Output::Foreign(_, at) if at.foreign_records() == 2)));
}

#[test]
fn a_lost_topics_results_wait_in_checkpoints_and_hold_no_event_back() {
    let mut story = Story::at(0, Settings { backlog_bytes: 1, ..Settings::default() });
    story.handle(Input::Lost(vec![StreamTopic::Results(FIRST.stream)]));
    assert!(story.said(|it| matches!(it, Output::Flushed(counts) if *counts == [(FIRST, 0)])));
    assert_eq!(story.publish(1, 0..5, true), "");
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
}

#[test]
fn a_held_partition_keeps_no_checkpointed_result_in_memory_and_holds_back_no_event() {
    let mut story = Story::at(0, Settings { backlog_bytes: 100, ..Settings::default() });
    story.wait();
    story.reads(&[unsigned(0..1, 0)]);
    let Hold { resume, .. } = story.hold();
    story.reads(&[unsigned(0..1, 0)]);
    assert_eq!(story.publish(1, 0..500, true), "");
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.handle(Input::Released(FIRST, resume)), "read 0");
    assert_eq!(story.reads(&[unsigned(0..1, 0)]), "recall 0");
    story.handle(Input::Recalled(FIRST, vec![results(FIRST, 1, 0..500)]));
    let [Output::Send(_, Request::Produce { batches, .. })] = &story.outputs[..] else { panic!() };
    assert_eq!((batches[0].first, batches[0].sequence.number), (0, 1));
}

#[test]
fn batches_are_bounded_and_a_backlog_holds_new_events_until_it_has_halved() {
    let settings = Settings { batch_bytes: 1000, backlog_bytes: 1000, ..Settings::default() };
    let mut story = Story::at(1000, settings);
    assert_eq!(story.publish(1, 1000..1100, true), "write 0: 1000..1050");
    assert!(!story.said(|it| matches!(it, Output::Backlog(_))));
    story.publish(2, 1100..1200, true);
    assert!(story.said(|it| matches!(it, Output::Backlog(true))));
    for offset in [1000, 1050, 1100] {
        story.commit(offset);
        assert!(!story.said(|it| matches!(it, Output::Backlog(_))));
    }
    story.commit(1150);
    assert!(story.said(|it| matches!(it, Output::Backlog(false))));
}

#[test]
fn results_count_as_flushed_only_after_standing_long_enough_under_one_leader() {
    let settings = Settings { flushed_after: Duration::from_secs(60), ..Settings::default() };
    let mut story = Story::at(5, settings);
    let is_flushed = |it: &Output| matches!(it, Output::Flushed(counts) if counts == &[(FIRST, 5)]);
    for second in 1..=90 {
        story.wait();
        story.ends(5, 5);
        assert_eq!(story.said(is_flushed), second == 90, "at second {second}");
        if second == 30 {
            story.leader(FIRST, BROKER, 1);
            story.ends(5, 5);
        }
    }
}

#[test]
fn a_partition_that_takes_no_results_holds_back_events_only_for_a_while() {
    let settings = Settings { backlog_bytes: 100, ..Settings::default() };
    let mut story = Story::at(0, settings.clone());
    story.publish(1, 0..500, true);
    assert!(story.said(|it| matches!(it, Output::Backlog(true))));
    // As with too few replicas in sync, its end can be read, and every write fails.
    let mut asked = "write".to_owned();
    while !story.said(|it| matches!(it, Output::Backlog(false))) {
        assert!(story.now < settings.spill_after * 2, "every source still waits");
        asked = match &asked[..] {
            "" => story.wait().0,
            "read 0" => story.ends(0, 0),
            _ => story.handle(Input::Produced(BROKER, BTreeMap::new())),
        };
    }
    assert!(story.now >= settings.spill_after);
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.ends(0, 0), "recall 0");
    let recalled = Input::Recalled(FIRST, vec![results(FIRST, 1, 0..500)]);
    assert_eq!(story.handle(recalled), "write 0: 0..500");
}

/// docs/concepts/storage.md promises that the checkpoints keep a published result for so long.
#[test]
fn by_default_results_count_as_flushed_only_after_twelve_minutes() {
    let mut story = Story::at(5, Settings::default());
    while !story.said(|it| matches!(it, Output::Flushed(_))) {
        assert!(story.now < Duration::from_secs(13 * 60), "they are kept for ever");
        story.wait();
        story.ends(5, 5);
    }
    assert!(story.now >= Duration::from_secs(12 * 60));
}

/// Otherwise a short stall of a broker would make them wait for an outage of the checkpoint store too.
#[test]
fn a_few_results_of_a_stalled_partition_stay_in_memory() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.now += Settings::default().spill_after * 2;
    story.handle(Input::Checkpointed(Epoch(1)));
    assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
    assert_eq!(story.ends(0, 0), "write 0: 0..5");
}

/// A broker that was deposed, or has just taken over, can answer a read so.
#[test]
fn a_read_that_ends_early_makes_only_many_results_wait_in_the_checkpoints() {
    for (backlog_bytes, next) in [(1 << 20, "write 0: 1..50"), (100, "recall 1")] {
        let mut story = Story::at(0, Settings { backlog_bytes, ..Settings::default() });
        story.publish(1, 0..50, true);
        story.handle(Input::Checkpointed(Epoch(1)));
        assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
        assert_eq!(story.finds(1..1, Found::Batches(Vec::new()), None), "read 0");
        assert_eq!(story.ends(1, 1), next);
    }
}

/// Letting go of the few would free next to nothing, and stop the partition until the store is back.
#[test]
fn results_that_pile_up_in_an_outage_of_the_store_push_out_no_earlier_ones() {
    let mut story = Story::at(0, Settings { backlog_bytes: 1000, ..Settings::default() });
    story.publish(1, 0..5, true);
    story.handle(Input::Checkpointed(Epoch(1)));
    story.publish(2, 5..500, true);
    assert!(story.said(|it| matches!(it, Output::Backlog(true))));
    story.now += Settings::default().spill_after * 2;
    assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
    assert!(story.said(|it| matches!(it, Output::Backlog(false))));
    assert_eq!(story.ends(0, 0), "write 0: 0..500");
}

/// What is asked for when `partition` comes out of a long stall with 500 checkpointed results, which
/// take a few thousand bytes. Eight partitions share the bound.
fn after_a_stall(partition: Partition, backlog_bytes: u64) -> String {
    let mut story = Story::at(0, Settings { backlog_bytes, ..Settings::default() });
    for index in 2..8 {
        story.leader(Partition::of_source(FIRST.stream, index), OTHER_BROKER, 0);
    }
    story.handle(Input::Publish { results: vec![results(partition, 1, 0..500)], leading: true });
    story.handle(Input::Checkpointed(Epoch(1)));
    story.now += Settings::default().spill_after * 2;
    story.poll();
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
    assert_eq!(story.leader(partition, Broker(2), 0), "read 2");
    story.ends_at(Broker(2), &[partition], 0, 0)
}

#[test]
fn a_stalled_partition_may_use_the_memory_that_the_others_leave() {
    assert_eq!(after_a_stall(SECOND, 16_000), "write 2: 0..500");
    assert_eq!(after_a_stall(SECOND, 4_000), "recall 0");
}

#[test]
fn a_few_results_of_posted_events_stay_in_memory_too() {
    let posted = Partition::posted(StreamId(0), LaneId(0));
    assert_eq!(after_a_stall(posted, 1 << 20), "write 2: 0..500");
    assert_eq!(after_a_stall(posted, 4_000), "recall 0");
}

#[test]
fn the_results_of_posted_events_hold_no_event_back_even_for_a_moment() {
    let posted = Partition::posted(StreamId(0), LaneId(0));
    let mut story = Story::at(0, Settings { backlog_bytes: 100, ..Settings::default() });
    story.handle(Input::Publish { results: vec![results(posted, 1, 0..500)], leading: true });
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
    story.handle(Input::Checkpointed(Epoch(1)));
    assert!(!story.said(|it| matches!(it, Output::Backlog(true))));
}
