//! How a lone node cuts what producers send all at once.

use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Input, LogCommand, Output};
use ledgerline_protocol::batch::Batch;
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::topics::{Produced, ProducerId, Stamp};
use ledgerline_protocol::{Epoch, Partition, Ticket};
use serde_json::json;

use crate::Bench;

const PRODUCED_EVENTS: u32 = 128;

pub fn produced(number: u32) -> Produced {
    Produced {
        ticket: Ticket { number: number.into(), ..Ticket::FIRST },
        attempt: 0,
        partition: Partition::of_source(StreamId(0), 0),
        stamp: Stamp {
            producer: ProducerId { birth: Epoch(0), serial: 0 },
            producer_epoch: 0,
            sequence: number * PRODUCED_EVENTS,
            count: PRODUCED_EVENTS,
            unanswered: 0,
            is_oldest: false,
            sample: None,
            checksum: None,
        },
        newest_timestamp_ms: 0,
        expanded_bytes: 0,
        schema_ids: Vec::new(),
        is_sent_once: false,
        bytes: "records".into(),
    }
}

/// The sizes of the batches that are cut within one epoch interval, while the log confirms none.
fn cut(events: u32) -> Vec<u32> {
    let mut bench = Bench::new(1, &[], |setup| {
        let settings = &mut setup.settings;
        settings.hurries_full_batches = true;
        (settings.batch_events, settings.epochs_in_flight) = (16_384, 12);
    });
    // Batches start small, and each lets the next be twice as large.
    (0..8).for_each(|_| bench.order(0, Boundary::None, &[json!({"writes": 1})]));
    let burst = (0..events / PRODUCED_EVENTS).map(produced).collect();
    bench.replica.handle(Input::Produce(burst), Duration::ZERO);
    let mut sizes = Vec::new();
    for now in (0..10).map(Duration::from_millis) {
        while let Some(output) = bench.replica.poll(now) {
            if let Output::Log(LogCommand::Append { batch, .. }) = output {
                let batch = Batch::decode(1, &batch).unwrap().unwrap();
                sizes.push(batch.produced().iter().map(|it| it.stamp.count).sum());
            }
        }
    }
    sizes
}

#[test]
fn a_burst_becomes_even_epochs_that_grow_with_it() {
    assert_eq!(cut(3 * 4096), [4096; 3]);
    assert_eq!(cut(8 * 8192), [8192; 4]);
    assert_eq!(cut(64 * 8192), [16_384; 4]);
}

#[test]
fn a_batch_that_is_withdrawn_while_it_waits_for_its_epoch_is_not_logged() {
    let mut bench = Bench::new(1, &[], |_| {});
    bench.order(0, Boundary::None, &[json!({"writes": 1})]);
    let mut logged = Vec::new();
    let mut step = |input: Option<Input>, now_ms| {
        let now = Duration::from_millis(now_ms);
        input.into_iter().for_each(|input| bench.replica.handle(input, now));
        while let Some(output) = bench.replica.poll(now) {
            if let Output::Log(LogCommand::Append { batch, .. }) = output {
                let batch = Batch::decode(1, &batch).unwrap().unwrap();
                logged.extend(batch.produced().iter().map(|copy| copy.ticket.number));
            }
        }
    };
    step(Some(Input::Produce(vec![produced(0)])), 100);
    step(Some(Input::Produce(vec![produced(1), produced(2)])), 100);
    step(Some(Input::WithdrawProduced(vec![2])), 100);
    step(None, 200);
    assert_eq!(logged, [0, 1]);
}
