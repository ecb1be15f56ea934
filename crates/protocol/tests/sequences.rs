//! A partition's table of producers: its rules one by one, and seeded histories against a model
//! that forgets nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::topics::Verdict::{Crowded, Fenced, Gap, Overlaps, Repeat, Taken};
use ledgerline_protocol::topics::{
    Moment, ProducerId, ProducerRoom, SequenceLimits, Sequences, Stamp, Verdict,
};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

const LIMITS: SequenceLimits = SequenceLimits {
    producers: 4,
    most_producers: 4,
    forgotten_at_once: usize::MAX,
    idle: Duration::from_millis(1000),
    idle_when_crowded: Duration::from_millis(100),
};

/// An epoch takes a millisecond here.
fn at(epoch: u64) -> Moment {
    Moment { epoch: Epoch(epoch), time: LedgerTime(epoch) }
}

/// Two records of the producer that was born in epoch `birth`.
fn batch(birth: u64, sequence: u32) -> Stamp {
    let producer = ProducerId { birth: Epoch(birth), serial: 7 };
    Stamp {
        producer,
        producer_epoch: 0,
        sequence,
        count: 2,
        unanswered: 0,
        is_oldest: false,
        sample: None,
        checksum: None,
    }
}

fn oldest(stamp: Stamp) -> Stamp {
    Stamp { is_oldest: true, ..stamp }
}

fn play(mut table: Sequences, story: &[(u64, Stamp, Verdict)]) {
    for (step, (epoch, stamp, expected)) in story.iter().enumerate() {
        assert_eq!(table.admit(stamp, at(*epoch), &LIMITS), *expected, "step {step}");
    }
}

fn encoded(table: &Sequences) -> Vec<u8> {
    let mut bytes = Vec::new();
    table.encode(&mut bytes);
    bytes
}

#[test]
fn a_first_batch_that_was_overtaken_is_not_lost() {
    let story = [
        (1, batch(1, 2), Gap),
        (1, oldest(batch(1, 2)), Gap),
        (2, batch(1, 0), Taken(0)),
        (2, batch(1, 2), Taken(2)),
    ];
    play(Sequences::default(), &story);
}

#[test]
fn an_early_batch_is_a_gap_and_a_late_one_a_repeat() {
    let mut story = vec![(1, batch(1, 0), Taken(0)), (1, batch(1, 4), Gap)];
    story.extend((1..6).map(|n| (2, batch(1, 2 * n), Taken(u64::from(2 * n)))));
    story.extend([
        (3, batch(1, 2), Repeat(2)),
        (3, batch(1, 0), Overlaps(2)),
        (3, batch(1, 11), Overlaps(12)),
    ]);
    play(Sequences::default(), &story);
}

#[test]
fn only_the_same_checksum_proves_a_repeat_also_after_a_restore() {
    let with = |checksum, sequence| Stamp { checksum: Some(checksum), ..batch(1, sequence) };
    let mut table = Sequences::default();
    // An earlier release logged the first of these, and a producer of its own came before each.
    for stamp in [batch(2, 0), batch(1, 0), batch(3, 0), with(5, 2)] {
        table.admit(&stamp, at(3), &LIMITS);
        let mut logged = Vec::new();
        stamp.encode(&mut logged);
        assert_eq!(Stamp::read(&mut Reader(&logged)), Ok(stamp));
    }
    let story = [
        (4, with(5, 2), Repeat(6)),
        (4, with(6, 2), Overlaps(8)),
        (4, with(5, 1), Overlaps(7)),
        (4, with(5, 0), Overlaps(4)),
        (4, batch(1, 0), Repeat(2)),
        (4, with(6, 4), Taken(8)),
    ];
    play(Sequences::read(&mut Reader(&encoded(&table))).unwrap(), &story);
}

#[test]
fn a_deep_pipeline_keeps_every_offset_that_it_may_ask_for() {
    let deep = |n: u8| Stamp { unanswered: n, ..batch(1, 2 * u32::from(n)) };
    let sent = (0..60).map(|n| (1, deep(n), Taken(2 * u64::from(n))));
    let resent = (0..60).map(|n| (2, deep(n), Repeat(2 * u64::from(n))));
    play(Sequences::default(), &Vec::from_iter(sent.chain(resent)));
}

#[test]
fn a_new_epoch_begins_at_zero_and_fences_the_old() {
    let later = |sequence| Stamp { producer_epoch: 1, ..batch(1, sequence) };
    let story = [
        (1, batch(1, 0), Taken(0)),
        (1, later(2), Gap),
        (1, batch(1, 2), Taken(2)),
        (1, later(0), Taken(4)),
        (1, batch(1, 4), Fenced),
        (1, later(2), Taken(6)),
    ];
    play(Sequences::default(), &story);
}

#[test]
fn only_a_producer_that_may_have_been_forgotten_resumes_and_only_with_its_oldest_batch() {
    let story = [
        (5, batch(5, 0), Taken(0)),
        (2000, batch(5, 4), Gap),
        (2000, oldest(batch(5, 2)), Taken(2)),
        (2000, batch(5, 0), Overlaps(2)),
        (2000, oldest(batch(6, 2)), Gap),
    ];
    play(Sequences::default(), &story);
}

#[test]
fn an_id_from_the_future_does_not_let_young_producers_skip_their_first_batch() {
    let story = [(5, batch(1 << 30, 0), Taken(0)), (2000, oldest(batch(1999, 2)), Gap)];
    play(Sequences::default(), &story);
}

#[test]
fn a_crowd_pushes_out_nobody_who_may_still_retry() {
    let mut story = Vec::from_iter((0..4).map(|n| (10, batch(n, 0), Taken(2 * n))));
    story.extend([
        (109, batch(9, 0), Crowded),
        (109, batch(0, 0), Repeat(0)),
        (110, batch(9, 0), Taken(8)),
        (110, batch(0, 0), Repeat(0)),
    ]);
    play(Sequences::default(), &story);
}

#[test]
fn a_producer_of_an_outside_kafka_resumes_and_its_sequence_wraps() {
    let last = i32::MAX as u32;
    let stamp = |sequence| Stamp { producer: ProducerId::from_kafka(4000), ..batch(0, sequence) };
    let story = [
        (51, oldest(stamp(last - 2)), Taken(900)),
        (51, stamp(1), Gap),
        (51, stamp(last), Taken(902)),
        (51, stamp(1), Taken(904)),
        (51, stamp(last), Repeat(902)),
    ];
    play(Sequences::inherited(900, Epoch(50)), &story);
}

#[test]
fn ids_survive_a_client_and_no_client_can_name_a_connection() {
    let id = ProducerId { birth: Epoch((1 << 38) - 1), serial: (1 << 25) - 1 };
    assert_eq!(id.to_kafka().map(|it| ProducerId::from_kafka(it as u64)), Some(id));
    assert_eq!(ProducerId::of_connection(Epoch(1), 0).to_kafka(), None);
}

#[test]
fn the_stored_form_stays_readable() {
    let mut table = Sequences::inherited(9, Epoch(3));
    table.admit(&batch(4, 0), at(5), &LIMITS);
    table.settle(Epoch(5));
    let stored = [1, 11, 4, 1, 4, 7, 0, 5, 5, 2, 1, 0, 2, 9];
    assert_eq!(encoded(&table), stored);
    assert_eq!(Sequences::read(&mut Reader(&stored)), Ok(table));
}

/// A correct client, with up to five batches in flight.
struct Client {
    unacknowledged: Vec<Stamp>,
    next: Stamp,
}

/// Clients come, pause and go. Their batches and answers are lost, doubled and reordered, and the
/// table is checkpointed in the past, restored and replayed.
fn run_history(seed: u64, seen: &mut BTreeMap<&'static str, u32>) {
    let random = &mut StdRng::seed_from_u64(seed);
    let (mut table, mut epoch, mut clients) = (Sequences::default(), 1, Vec::<Client>::new());
    // The model: where each batch was taken, and each producer's next sequence and last use.
    let (mut offsets, mut expected, mut end) = (BTreeMap::new(), BTreeMap::new(), 0);
    let (mut log, mut snapshots) = (Vec::new(), vec![(0, encoded(&table))]);
    for _ in 0..300 {
        if clients.len() < 3 || random.random_ratio(1, 30) {
            clients.push(Client { unacknowledged: Vec::new(), next: batch(epoch, 0) });
        }
        for _ in 0..random.random_range(0..8) {
            let chosen = random.random_range(0..clients.len());
            let client = &mut clients[chosen];
            while client.unacknowledged.len() < random.random_range(1..=5) {
                let stamp = Stamp { count: random.random_range(1..9), ..client.next };
                client.next.sequence = stamp.next_sequence();
                client.unacknowledged.push(stamp);
            }
            let place = random.random_range(0..client.unacknowledged.len());
            let stamp = Stamp { is_oldest: place == 0, ..client.unacknowledged[place] };
            let key = (stamp.producer, stamp.sequence);
            let (next, used) = expected.entry(stamp.producer).or_insert((0, epoch));
            let has_paused = epoch - *used >= 100;
            // A client's retries end before it can be forgotten.
            if has_paused
                && offsets.contains_key(&(stamp.producer, client.unacknowledged[0].sequence))
            {
                client.unacknowledged.retain(|it| it.sequence >= *next);
                continue;
            }
            let verdict = table.admit(&stamp, at(epoch), &LIMITS);
            log.push((epoch, stamp));
            let (kind, is_right) = match verdict {
                Taken(offset) if has_paused && *next > 0 => {
                    ("resumed", stamp.sequence == *next && offset == end)
                }
                Taken(offset) => ("taken", stamp.sequence == *next && offset == end),
                Repeat(offset) => ("repeat", offsets.get(&key) == Some(&offset)),
                Gap => ("gap", stamp.sequence > *next),
                Crowded => {
                    ("crowded", table.producers() == LIMITS.producers && (*next == 0 || has_paused))
                }
                Fenced | Overlaps(_) | Verdict::PutOff | Verdict::Renumbered => ("refused", false),
            };
            assert!(is_right, "seed {seed}: {verdict:?} for {stamp:?}, with {next} next");
            *seen.entry(kind).or_default() += 1;
            if let Taken(offset) = verdict {
                offsets.insert(key, offset);
                (*next, *used, end) = (stamp.next_sequence(), epoch, end + u64::from(stamp.count));
            }
            if place == 0 && matches!(verdict, Taken(_) | Repeat(_)) && random.random() {
                client.unacknowledged.remove(0);
            }
            assert!(table.producers() <= LIMITS.producers && table.next_offset() == end);
        }
        snapshots.push((epoch, encoded(&table)));
        if random.random_ratio(1, 10) {
            snapshots.drain(..random.random_range(0..snapshots.len()));
            let (past, bytes) = &snapshots[0];
            table.settle(Epoch(*past));
            assert_eq!(encoded(&table.as_of(Epoch(*past))), *bytes, "seed {seed}");
            let mut restored = Sequences::read(&mut Reader(bytes)).unwrap();
            for (epoch, stamp) in log.iter().filter(|(epoch, _)| epoch > past) {
                restored.admit(stamp, at(*epoch), &LIMITS);
            }
            assert_eq!(restored, table, "seed {seed}");
        }
        epoch += [1, 1, 1, 1, 1, 1, 1, 5, 30, 400][random.random_range(0..10)];
    }
}

#[test]
fn every_batch_is_taken_once_and_in_order_through_losses_expiry_and_restores() {
    let mut seen = BTreeMap::new();
    (0..200).for_each(|seed| run_history(seed, &mut seen));
    assert!(seen.len() == 5 && seen.values().all(|&count| count > 1000), "{seen:?}");
}

#[test]
fn no_bytes_panic_the_reader_or_the_table_that_they_make() {
    let (random, mut table) = (&mut StdRng::seed_from_u64(1), Sequences::default());
    (0..12).for_each(|n| _ = table.admit(&batch(n % 3, n as u32 / 3 * 2), at(n), &LIMITS));
    let mut read = 0;
    for _ in 0..20_000 {
        let mut bytes = encoded(&table);
        let place = random.random_range(0..bytes.len());
        bytes.splice(place..=place, vec![random.random(); random.random_range(0..10)]);
        if let Ok(mut table) = Sequences::read(&mut Reader(&bytes)) {
            table.admit(&batch(1, 8), at(random.random_range(12..2000)), &LIMITS);
            read += 1;
        }
    }
    assert!(read > 100);
}

#[test]
fn a_large_crowd_takes_little_memory_and_is_forgotten_idlest_first() {
    const CROWD: u64 = 20_000;
    let (limits, mut table) = (ProducerRoom::Ample.limits(), Sequences::default());
    let mut births = Vec::from_iter(0..CROWD);
    births.shuffle(&mut StdRng::seed_from_u64(1));
    for (turn, birth) in (0..).zip(&births) {
        assert_eq!(table.admit(&batch(*birth, 0), at(turn), &limits), Taken(2 * turn));
    }
    assert_eq!(table.as_of(Epoch(99)).producers(), 100);
    table.settle(Epoch(CROWD));
    assert!(table.memory_bytes() < 32 * CROWD as usize, "{}", table.memory_bytes());
    let mut restored = Sequences::read(&mut Reader(&encoded(&table))).unwrap();
    assert_eq!(restored, table);

    let limits = ProducerRoom::Full.limits();
    let now = at(limits.idle_when_crowded.as_millis() as u64 + CROWD / 2);
    (0..CROWD).for_each(|_| restored.expire(now, &limits));
    for (turn, birth) in (0..).zip(births) {
        let expected = if turn <= CROWD / 2 { Crowded } else { Repeat(2 * turn) };
        assert_eq!(restored.admit(&batch(birth, 0), now, &limits), expected);
    }
}
