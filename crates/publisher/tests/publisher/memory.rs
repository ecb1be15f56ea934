//! What bounds the results in memory while Kafka is slow, and events keep coming all the same.

use ledgerline_protocol::OutputId;

use super::*;

fn is_backlog(wanted: bool) -> impl Fn(&Output) -> bool {
    move |output| matches!(output, Output::Backlog(said) if *said == wanted)
}

/// A backlog holds back neither posted events, nor those of other shards or of a leading sibling.
#[test]
fn a_slow_partition_leaves_to_the_checkpoints_what_a_backlog_could_not_hold_back() {
    for partition in [OutputId::named(0).partition(0), SECOND] {
        let mut story = Story::at(0, Settings { backlog_bytes: 1000, ..Settings::default() });
        let publish = |epoch, counts| Input::Publish {
            results: vec![results(partition, epoch, counts)],
            leading: true,
        };
        story.handle(publish(1, 0..500));
        assert!(story.said(is_backlog(true)));
        story.handle(Input::Checkpointed(Epoch(1)));
        assert!(story.said(is_backlog(false)), "the sources get no turn");
        story.handle(publish(2, 500..800));
        assert!(story.said(is_backlog(true)), "the sources no longer wait for Kafka");
        story.leader(partition, OTHER_BROKER, 0);
        assert_eq!(story.ends_at(OTHER_BROKER, &[partition], 0, 0), "recall 0");
    }
}

/// A hundred partitions whose results are all in the checkpoints, and whose ends were just read.
fn many_partitions_behind() -> (Story, Vec<Partition>) {
    let mut story = Story::at(0, Settings { backlog_bytes: 100, ..Settings::default() });
    let all = Vec::from_iter((1..=100).map(|index| Partition::of_source(FIRST.stream, index)));
    let results = all.iter().map(|&partition| results(partition, 1, 0..10)).collect();
    story.handle(Input::Publish { results, leading: true });
    story.now += Settings::default().spill_after * 2;
    story.handle(Input::Checkpointed(Epoch(1)));
    let leader = |partition: &Partition| Leader { broker: broker_of(*partition), epoch: 0 };
    story.handle(Input::Leaders(all.iter().map(|each| (*each, leader(each))).collect()));
    (story, all)
}

fn broker_of(partition: Partition) -> Broker {
    Broker(partition.index as i32)
}

#[test]
fn partitions_that_are_behind_recall_a_few_at_a_time_and_a_stalled_one_gives_way() {
    let (mut story, all) = many_partitions_behind();
    let mut recalls = |partition| story.ends_at(broker_of(partition), &[partition], 0, 0);
    let (first, waiting): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|&partition| recalls(partition) == "recall 0");
    assert!((1..=8).contains(&first.len()), "{} partitions recall at once", first.len());

    // Their brokers never answer these writes.
    let key = vec![0; 4 << 20];
    for partition in first {
        let large = Results::new(partition, Epoch(1), 0, [(Some(&key[..]), &b"0"[..])]);
        let asked = story.handle(Input::Recalled(partition, vec![large]));
        assert_eq!(asked, format!("write {}: 0..1", partition.index));
    }
    story.now += Settings::default().spill_after * 2;
    story.poll();
    assert_eq!(story.ends_at(broker_of(waiting[0]), &waiting[..1], 0, 0), "recall 0");
}
