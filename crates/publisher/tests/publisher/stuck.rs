//! Batches above the high watermark.

use super::*;

/// Answers reads as a leader does whose high watermark waited for a replica that then stopped
/// fetching. It looks again only when it is sent a batch. Returns the first write, or that none came.
fn stuck_below_own_batch(story: &mut Story, for_how_long: Duration) -> String {
    let (until, mut asked) = (story.now + for_how_long, story.wait().0);
    while asked == "read 0" && story.now < until {
        let wants_producer = |output: &Output| matches!(output, Output::Send(_, Request::ReadEnds(looks)) if looks[0].wants_producer);
        let producer = story.said(wants_producer).then_some(mark(3).next);
        asked = story.finds(0..3, Found::Batches(Vec::new()), producer);
        if asked.is_empty() {
            asked = story.wait().0;
        }
    }
    if asked == "read 0" { "no write".into() } else { asked }
}

#[test]
fn a_batch_that_is_stuck_above_the_high_watermark_is_sent_again_exactly_by_either_replica() {
    let (mut leader, mut sibling) = (Story::new(), Story::new());
    assert_eq!(leader.publish(1, 0..3, true), "write 0: 0..3");
    sibling.publish(1, 0..3, false);
    leader.publish(2, 3..5, true);
    sibling.publish(2, 3..5, false);
    for _timeout in 0..2 {
        leader.handle(Input::Produced(BROKER, BTreeMap::new()));
        assert_eq!(stuck_below_own_batch(&mut leader, Duration::from_millis(300)), "write 0: 0..3");
    }
    assert_eq!(leader.answer(Outcome::Unconfirmed), "read 0");
    assert_eq!(leader.ends(3, 3), "write 0: 3..5");
    assert_eq!(stuck_below_own_batch(&mut sibling, Duration::from_secs(1)), "write 0: 0..3");
}

#[test]
fn a_stuck_batch_is_not_sent_again_once_the_broker_may_be_about_to_forget_it() {
    let mut story = Story::new();
    story.publish(1, 0..3, true);
    story.now += Settings::default().remembered_for;
    story.handle(Input::Produced(BROKER, BTreeMap::new()));
    story.ends(0, 3);
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "no write");
}

#[test]
fn a_replica_that_starts_behind_a_stuck_batch_sends_it_again_if_the_broker_is_far_from_forgetting()
{
    // The batch holds two checkpoints' results, and one that the replica has made again.
    let mut story = Story::unread(2, Settings::default());
    story.publish(3, 2..3, true);
    story.publish(4, 3..5, true);
    story.ends(0, 3);
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "no write");
    story.ends(0, 3);
    story.is_producer_young = true;
    assert_eq!(stuck_below_own_batch(&mut story, Duration::from_secs(5)), "recall 0");
    let recalled = |epoch, counts| Input::Recalled(FIRST, vec![results(FIRST, epoch, counts)]);
    assert_eq!(story.handle(recalled(1, 0..1)), "recall 1");
    assert_eq!(story.handle(recalled(2, 1..2)), "write 0: 0..3");
    let is_repeat = |it: &Output| matches!(it, Output::Send(_, Request::Produce { batches, .. }) if batches[0].is_repeat);
    assert!(story.said(is_repeat), "the shell lets nothing else into an unchecked partition");
    assert_eq!(story.answer(Outcome::Unconfirmed), "read 0");
    assert_eq!(story.ends(3, 3), "write 0: 3..5");
}

/// What is asked for in the end, if the broker knows this of the ledger's producer.
fn stuck_below_foreign_batch(producer: Option<Sequence>) -> String {
    let mut story = Story::at(2, Settings::default());
    story.wait();
    story.ends(2, 4);
    story.now += Settings::default().fresh_for;
    let (until, mut asked) = (story.now + Duration::from_secs(5), story.publish(1, 2..5, true));
    while asked == "read 0" && story.now < until {
        asked = story.finds(2..4, Found::Batches(Vec::new()), producer);
        if asked.is_empty() {
            asked = story.wait().0;
        }
    }
    asked
}

/// The broker's sequence proves that nothing above the high watermark is the ledger's.
#[test]
fn results_are_written_behind_another_writers_stuck_batch_while_the_broker_remembers_the_ledger() {
    for (producer, expected) in [(Some(mark(2).next), "write 0: 2..5"), (None, "read 0")] {
        assert_eq!(stuck_below_foreign_batch(producer), expected);
    }
}

/// An expected failure: see the known issues. A fix needs another proof that the batch is not the ledger's.
#[test]
#[should_panic(expected = "the results wait")]
fn results_are_written_behind_a_stuck_batch_after_the_broker_has_forgotten_the_ledger() {
    assert_eq!(stuck_below_foreign_batch(None), "write 0: 2..5", "the results wait");
}

#[test]
fn nothing_is_written_or_forgotten_while_a_batch_is_above_the_high_watermark() {
    let mut story = Story::new();
    story.publish(1, 0..5, true);
    story.handle(Input::Checkpointed(Epoch(1)));
    story.answer(Outcome::OutOfSequence);
    assert_eq!(story.ends(0, 5), "");
    assert_eq!(story.wait().0, "read 0");
    assert_eq!(story.ends(0, 0), "write 0: 0..5");
}
