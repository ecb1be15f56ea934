//! How an epoch is planned and run changes no receipt.

use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_engine::Input;
use ledgerline_protocol::boundary::Boundary;
use serde_json::json;

use crate::{Bench, MARKS, Touch};

#[test]
fn events_that_are_parsed_ahead_come_to_the_same_receipts() {
    let run = |parses_ahead| {
        let mut bench = Bench::new(2, &[], |setup| {
            let desk = Application::builder("desk", 1).table(MARKS).stream::<Touch>("touches", 2);
            let desk = if parses_ahead { desk.parse_ahead::<Touch>() } else { desk };
            setup.application = desk.build().unwrap().into();
            // Only some of the second epoch's events fit into what is parsed ahead.
            (setup.layout.limits.chunk_events, setup.layout.limits.slice_bytes) = (2, 1_500);
        });
        // The second epoch waits for the row that the first has written.
        bench.applied = Some(Vec::new());
        (0..2).for_each(|lane| bench.order(lane, Boundary::None, &[json!({"writes": 0})]));
        let event = |key: u32| match key % 7 {
            0 => json!("malformed"),
            rest => json!({"writes": (rest > 2).then_some(key), "reads": 0}),
        };
        bench.order(0, Boundary::None, &Vec::from_iter((0..60).map(event)));
        bench.order(1, Boundary::None, &Vec::from_iter((60..160).map(event)));
        bench.applied.take().into_iter().flatten().for_each(|it| bench.give(Input::Finished(it)));
        assert_eq!((bench.loads, bench.done.len()), (4, 2));
        bench.receipts
    };
    assert_eq!(run(true), run(false));
}

#[test]
fn a_forwarded_row_expires_exactly_when_a_lent_one_does() {
    // A receipt shows whether a mark was there, since only a put that changes its row counts.
    let run = |lifetime_ms, logs_old_batches| {
        let mut bench = Bench::new(1, &[], |setup| {
            let marks = MARKS.expires_after(Duration::from_millis(lifetime_ms));
            let application = Application::builder("desk", 1).table(marks);
            setup.application = application.stream::<Touch>("touches", 1).build().unwrap().into();
            setup.layout.limits.chunk_events = 8;
        });
        bench.logs_old_batches = logs_old_batches;
        // It forwards rows, and its receipts are those of the old batches.
        bench.batch_version = Some(8);
        let mut random = (0u64..).map(|seed| xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        let mut below = |end| random.next().unwrap() % end;
        for _ in 0..200 {
            bench.time.0 += below(4);
            let events = [(); 6].map(|()| json!({"writes": below(24), "reads": below(24)}));
            bench.order(0, Boundary::None, &events);
        }
        bench.receipts
    };
    for lifetime_ms in [1, 2, 5] {
        assert!(run(lifetime_ms, false) == run(lifetime_ms, true), "{lifetime_ms} ms");
        assert!(run(lifetime_ms, false) != run(lifetime_ms + 1, true), "{lifetime_ms} ms");
    }
}
