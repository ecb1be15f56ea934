//! A broker that works, but takes longer to answer than an end is usually trusted.

use super::*;

/// Answers each read after so many seconds. Returns the first other request, or that none came.
fn slowly(story: &mut Story, seconds: u64, mut answer: impl FnMut(&mut Story) -> String) -> String {
    for _ in 0..10 {
        story.now += Duration::from_secs(seconds);
        let mut asked = answer(story);
        if asked.is_empty() {
            asked = story.wait().0;
        }
        if asked != "read 0" {
            return asked;
        }
    }
    "no write".into()
}

/// Results wait, and the first read is under way.
fn waiting() -> Story {
    let mut story = Story::unread(0, Settings::default());
    story.publish(1, 0..3, true);
    story
}

#[test]
fn a_broker_that_is_always_slow_still_gets_results() {
    for seconds in [3, 10, 45] {
        let mut story = waiting();
        assert_eq!(slowly(&mut story, seconds, |it| it.ends(0, 0)), "write 0: 0..3");
        story.publish(2, 3..5, true);
        story.now += Duration::from_secs(seconds);
        assert_eq!(story.commit(0), "write 0: 3..5");
    }
}

/// Each read then counts only up to the end that the one before it saw.
#[test]
fn so_does_a_slow_one_beside_a_writer_that_never_pauses() {
    let (mut story, mut end) = (waiting(), 0);
    let answer = |story: &mut Story| {
        let from = story.read_from[&FIRST].map_or(end, |place| place.offset);
        let batches = (from..end).map(|offset| foreign(offset..offset + 1)).collect();
        end += 1;
        story.finds(end - 1..end, Found::Batches(batches), None)
    };
    assert_eq!(slowly(&mut story, 2, answer), "write 0: 0..3");
}

#[test]
fn a_stuck_batch_is_sent_again_to_a_slow_broker() {
    let mut story = waiting();
    story.is_producer_young = true;
    let answer = |it: &mut Story| it.finds(0..3, Found::Batches(Vec::new()), Some(mark(3).next));
    assert_eq!(slowly(&mut story, 10, answer), "write 0: 0..3");
}

#[test]
fn no_end_is_trusted_for_longer_than_the_broker_is_sure_to_remember() {
    let remembered_for = Settings::default().remembered_for;
    assert_eq!(slowly(&mut waiting(), remembered_for.as_secs(), |it| it.ends(0, 0)), "no write");

    let mut story = waiting();
    slowly(&mut story, remembered_for.as_secs() - 1, |it| it.ends(0, 0));
    let until = story.now + Duration::from_secs(1);
    assert!(story.said(
        |it| matches!(it, Output::Send(_, Request::Produce { expires, .. }) if *expires == until)
    ));
}

#[test]
fn one_prompt_answer_ends_the_longer_trust() {
    let mut story = waiting();
    assert_eq!(slowly(&mut story, 10, |it| it.ends(0, 0)), "write 0: 0..3");
    story.commit(0);
    assert_eq!(story.wait().0, "read 0");
    story.publish(2, 3..5, true);
    story.now += Settings::default().fresh_for;
    assert_eq!(story.ends(3, 3), "read 0");
}

/// The second read counts only up to the end that the first one saw before the pause.
#[test]
fn one_pause_does_not_pass_for_a_slow_broker() {
    let mut story = Story::new();
    story.wait();
    story.publish(1, 0..5, true);
    story.now += Duration::from_secs(30);
    assert_eq!(story.ends(0, 0), "read 0");
    assert_eq!(story.ends(0, 2), "");
}
