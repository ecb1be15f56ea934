//! Counting the results among other records, and holding a partition where that fails.

use super::*;

#[test]
fn a_batch_that_lands_behind_foreign_records_is_reported_and_costs_no_read() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.publish(2, 5..6, true);
    assert_eq!(story.commit(7), "write 0: 5..6");
    assert!(story.said(|it| matches!(it, Output::Foreign(_, at) if at.foreign_records() == 7)));
}

#[test]
fn a_log_whose_end_is_always_ahead_is_written_to_once_an_earlier_end_is_counted() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.answer(Outcome::OutOfSequence);
    assert_eq!(story.finds(4..9, Found::Batches(vec![foreign(0..4)]), None), "");
    assert_eq!(story.wait().0, "read 0");
    let batches = Found::Batches(vec![own(0..2, 4), foreign(6..9)]);
    assert_eq!(story.finds(9..12, batches, None), "write 0: 2..5");
}

#[test]
fn the_count_is_found_behind_a_million_foreign_records_and_past_a_wrap() {
    let count = (1 << 32) + 5;
    let mut story = Story::unread(count, Settings::default());
    story.publish(1, count..count + 1, true);
    let earlier = [own(0..count - 9, 0), foreign(count - 9..count - 6)];
    let last = own(count - 9..count, count - 6);
    let later =
        (0..1000).map(|n| count + 3 + n * 1000).map(|offset| foreign(offset..offset + 1000));
    let mut log: Vec<_> = earlier.into_iter().chain([last]).chain(later).collect();
    assert_eq!(story.reads(&log), format!("write 0: {count}..{}", count + 1));

    // A batch without a signature is somebody else's.
    story.answer(Outcome::Unconfirmed);
    log.push(unsigned(count..count + 1, count + 1_000_003));
    assert_eq!(story.reads(&log), "read 0, hold Impersonated");
}

#[test]
fn a_copy_of_an_old_batch_does_not_turn_the_count_back() {
    let mut story = Story::at(5, Settings::default());
    story.wait();
    assert_eq!(story.reads(&[own(0..2, 5)]), "read 0, hold Impersonated");
    assert_eq!(story.hold().resume.count, 5);
}

#[test]
fn deleted_records_are_passed_only_if_the_broker_proves_that_none_was_a_result() {
    for (producer, next) in [(Some(5), "write 0: 5..9"), (Some(6), "hold"), (None, "hold")] {
        let mut story = Story::at(5, Settings::default());
        story.wait();
        story.publish(1, 5..9, true);
        let producer = producer.map(|count| mark(count).next);
        assert!(story.finds(8..8, Found::OutOfRange { start: 8 }, producer).contains(next));
    }
}

#[test]
fn a_count_from_under_an_earlier_leader_is_no_lower_bound_once_its_place_is_deleted() {
    let mut story = Story::at(5, Settings::default());
    story.leader(FIRST, BROKER, 1);
    story.finds(8..8, Found::OutOfRange { start: 8 }, Some(mark(2).next));
    assert_eq!((story.hold().least, story.hold().most), (0, 5));
}

#[test]
fn a_release_continues_the_sequence_even_if_the_broker_has_forgotten_it() {
    for (producer, count, number) in [(None, 7, 7), (None, 3, 3), (Some(mark(8).next), 7, 8)] {
        let mut story = Story::at(5, Settings::default());
        story.leader(FIRST, BROKER, 1);
        story.publish(1, 5..9, true);
        story.finds(8..8, Found::OutOfRange { start: 8 }, producer);
        assert_eq!(story.hold().release(count).next, Sequence { epoch: 0, number });
    }
}

#[test]
fn a_batch_above_the_high_watermark_moves_neither_a_release_nor_the_likely_count() {
    let mut story = Story::at(5, Settings::default());
    story.wait();
    story.publish(1, 5..9, true);
    // One result was among the deleted records, and the next lies at offset 8.
    story.finds(8..9, Found::OutOfRange { start: 8 }, Some(mark(7).next));
    assert_eq!(story.hold().release(6).next, mark(6).next);
    assert_eq!(story.hold().likely, None);
}

#[test]
fn an_older_mark_stands_in_when_kafka_loses_the_only_results_that_it_still_had() {
    let mut story = Story::unread(7, Settings::default());
    let marks = Marks { newest: mark(7), settled: mark(5) };
    story.handle(Input::Remembered(vec![(FIRST, marks)]));
    story.finds(5..5, Found::Batches(Vec::new()), None);
    assert_eq!(story.finds(5..5, Found::Diverged, None), "read 0");
    assert_eq!(story.finds(5..5, Found::OutOfRange { start: 5 }, None), "read 0");
    assert_eq!(story.finds(5..5, Found::Batches(Vec::new()), None), "recall 5");
}

#[test]
fn a_release_still_counts_when_kafka_loses_a_later_one() {
    let mut story = Story::new();
    let log = [unsigned(0..1, 0), unsigned(1..2, 1)];
    story.wait();
    for batches in 1..=2 {
        story.reads(&log[..batches]);
        let Hold { resume, .. } = story.hold();
        story.reads(&log[..batches]);
        story.handle(Input::Released(FIRST, resume));
        assert_eq!(story.reads(&log[..batches]), "");
        story.wait();
    }
    story.publish(1, 0..5, true);
    story.finds(1..1, Found::Diverged, None);
    assert_eq!(story.reads(&log[..1]), "write 0: 0..5");
}

#[test]
fn a_damaged_batch_holds_the_partition_until_it_can_be_read() {
    let mut story = Story::new();
    story.wait();
    story.publish(1, 0..5, true);
    let damaged = Stored { author: Author::Unknown, ..foreign(0..2) };
    assert_eq!(story.reads(&[damaged]), "read 0, hold Damaged");
    assert_eq!(story.reads(&[own(0..2, 0)]), "write 0: 2..5");
}

#[test]
fn results_that_neither_kafka_nor_the_checkpoints_have_hold_the_partition() {
    let mut story = Story::unread(5, Settings::default());
    assert_eq!(story.ends(2, 2), "recall 2");
    assert_eq!(story.handle(Input::Collected(FIRST, 2)), "read 0");
    assert_eq!(story.ends(2, 2), "read 0, hold Collected");
    assert_eq!((story.hold().resume.count, story.hold().most), (2, 5));
}

#[test]
fn refusals_that_no_race_explains_hold_the_partition() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    for next in ["write 0: 0..5", "write 0: 0..5", "read 0, hold Refused"] {
        assert_eq!(story.answer(Outcome::OutOfSequence), "read 0");
        assert_eq!(story.ends(0, 0), next);
    }
}

#[test]
fn a_batch_that_the_broker_takes_for_an_older_one_is_not_published_and_holds_the_partition() {
    for outcome in [Outcome::Committed { offset: 1 }, Outcome::Unconfirmed] {
        let mut story = Story::at(4, Settings::default());
        story.publish(1, 4..5, true);
        for next in ["write 0: 4..5", "write 0: 4..5", "read 0, hold Refused"] {
            assert_eq!(story.answer(outcome), "read 0");
            assert!(!story.said(|it| matches!(it, Output::Published(_))));
            assert_eq!(story.ends(4, 4), next);
        }
    }
}
