//! How a light client and a flood fare beside each other.

use std::collections::BTreeMap;

use ledgerline_protocol::topics::{Produced, ProducerId, Stamp, Verdict};
use ledgerline_protocol::{Post, Request, RequestKey, Ticket};

use super::*;

const EVENTS_PER_MS: u32 = 20;
const FLOOD_BATCH_EVENTS: u32 = 40;
const SECONDS: u32 = 4;
const MS: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Client {
    sent_events: u32,
    next_offset: u64,
}

/// The flood sends twice the top rate to partition 0. Returns the light producer's longest wait for a verdict
/// in the last two seconds, and the share of the top rate that the flood then got, in percent.
fn beside_a_flood(light_partition: u32) -> (Duration, u32) {
    let mut bench = Bench::new(2, &[], |setup| {
        let settings = &mut setup.settings;
        (settings.publishes, settings.batch_events, settings.epochs_in_flight) = (false, 1_000, 20);
    });
    (0..2).for_each(|lane| bench.order(lane, Boundary::None, &[]));
    let mut clients = [Client::default(), Client::default()];
    let (mut waiting, mut number) = (BTreeMap::new(), 0);
    // The order log is the limit. It takes one batch at a time.
    let mut logging = VecDeque::<(Duration, LaneId, Bytes)>::new();
    let mut busy_until = Duration::ZERO;
    let (mut longest, mut flood_events) = (Duration::ZERO, 0);
    for ms in 0..SECONDS * 1_000 {
        let (now, counts) = (MS * ms, ms >= (SECONDS - 2) * 1_000);
        let light = (ms % 50 == 0).then_some((1, light_partition, 1));
        for (serial, partition, count) in [(0, 0, FLOOD_BATCH_EVENTS)].into_iter().chain(light) {
            let (copy, client) = (bursts::produced(0), &mut clients[serial]);
            let producer = ProducerId { birth: Epoch(0), serial: serial as u64 };
            let stamp = Stamp { producer, sequence: client.sent_events, count, ..copy.stamp };
            client.sent_events += count;
            number += 1;
            waiting.insert(number, (serial, count, now));
            let (ticket, partition) =
                (Ticket { number, ..Ticket::FIRST }, Partition::of_source(StreamId(0), partition));
            bench
                .replica
                .handle(Input::Produce(vec![Produced { ticket, partition, stamp, ..copy }]), now);
        }
        while let Some((_, lane, record)) = logging.pop_front_if(|(at, ..)| *at <= now) {
            let input = bench.log(lane, record);
            bench.replica.handle(input, now);
        }
        while let Some(output) = bench.replica.poll(now) {
            match output {
                Output::Job(job) => bench.replica.handle(Input::Finished(job.run()), now),
                Output::Log(LogCommand::Append { lane, batch }) if Receipts::are_in(&batch) => {
                    let input = bench.log(lane, batch);
                    bench.replica.handle(input, now);
                }
                Output::Log(LogCommand::Append { lane, batch }) => {
                    let decoded = Batch::decode(1, &batch).unwrap().unwrap();
                    let events: u32 = decoded.produced().iter().map(|copy| copy.stamp.count).sum();
                    busy_until = busy_until.max(now) + MS * events / EVENTS_PER_MS;
                    logging.push_back((busy_until + 2 * MS, lane, batch));
                }
                Output::Produced(verdicts) => {
                    for (number, verdict) in verdicts {
                        let (serial, count, sent_at) = waiting.remove(&number).unwrap();
                        let Some(Verdict::Taken(offset)) = verdict else { panic!("{verdict:?}") };
                        assert!(
                            offset >= clients[serial].next_offset,
                            "a producer's order is kept"
                        );
                        clients[serial].next_offset = offset + u64::from(count);
                        match serial {
                            0 => flood_events += count * u32::from(counts),
                            _ => longest = longest.max((now - sent_at) * u32::from(counts)),
                        }
                    }
                }
                Output::Stop(stop) => panic!("{stop}"),
                _ => {}
            }
        }
    }
    let unanswered = waiting.values().filter(|(serial, ..)| *serial == 1);
    let longest = unanswered
        .map(|(.., sent_at)| MS * SECONDS * 1_000 - *sent_at)
        .fold(longest, Duration::max);
    (longest, flood_events / (20 * EVENTS_PER_MS))
}

#[test]
fn a_light_producer_waits_under_100_ms_beside_a_flood_in_its_partition_or_in_another_lane() {
    for partition in [0, 1] {
        let (longest, percent) = beside_a_flood(partition);
        assert!(longest < 100 * MS && percent >= 90, "{longest:?} and {percent}% in {partition}");
    }
}

#[test]
fn a_large_post_goes_on_though_every_batch_has_another_clients_single_post() {
    const LARGE_LINES: u16 = 20_000;
    let mut bench = Bench::new(1, &[], |setup| {
        (setup.settings.publishes, setup.settings.batch_events) = (false, 1_000);
    });
    bench.order(0, Boundary::None, &[]);
    let post = |number, lines: u16| {
        let request = Request {
            ticket: Ticket { number, ..Ticket::FIRST },
            key: RequestKey([number; 2]),
            is_keyed: false,
            fingerprint: 0,
            stream: StreamId(0),
            lines,
            sent_ms: None,
            after: Epoch(0),
        };
        let post = Post::new(request, std::iter::repeat_n(&b"{}"[..], lines.into()));
        Input::Post { post, is_new: true }
    };
    let (mut large_lines, mut singles) = (0, 0);
    bench.replica.handle(post(0, LARGE_LINES), bench.now);
    for number in 1..=200 {
        bench.now += 10 * MS;
        bench.give(post(number, 1));
        for record in std::mem::take(&mut bench.appended) {
            let batch = Batch::decode(1, &record).unwrap().unwrap();
            assert!(batch.events() <= 1_000);
            for piece in &batch.posted.pieces {
                if piece.key == RequestKey([0; 2]) {
                    assert_eq!(piece.first_line, large_lines);
                    large_lines += piece.count;
                } else {
                    singles += 1;
                }
            }
            let input = bench.log(LaneId(0), record);
            bench.replica.handle(input, bench.now);
        }
    }
    assert_eq!(large_lines, LARGE_LINES);
    assert!(singles >= 195, "{singles}");
}
