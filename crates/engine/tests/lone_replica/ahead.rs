//! What is done for an epoch ahead of its turn changes no receipt.

use std::time::Duration;

use ledgerline_api::Application;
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
            // Only some of the second epoch's events fit into its first slice.
            (setup.layout.limits.slice_bytes, setup.layout.limits.small_row_bytes) = (1_500, 0);
        });
        // The second epoch waits for the row that the first has written.
        bench.delays_turn = true;
        (0..2).for_each(|lane| bench.order(lane, Boundary::None, &[json!({"writes": 0})]));
        let event = |key: u32| match key % 7 {
            0 => json!("malformed"),
            rest => json!({"writes": (rest > 2).then_some(key), "reads": 0}),
        };
        bench.order(0, Boundary::None, &Vec::from_iter((0..60).map(event)));
        bench.order(1, Boundary::None, &Vec::from_iter((60..160).map(event)));
        assert!(bench.done.is_empty());
        let well_formed = (0..160).filter(|key| key % 7 > 0).count();
        assert_eq!(bench.guard.parsed_ahead.get(), if parses_ahead { well_formed } else { 0 });
        bench.take_turn();
        assert!(bench.done.len() == 2 && bench.done[1].later_slices > 0);
        bench.receipts
    };
    assert_eq!(run(true), run(false));
}

#[test]
fn a_row_that_the_hub_keeps_expires_exactly_when_a_lent_one_does() {
    // A receipt shows whether a mark was there, since only a put that changes its row counts.
    let run = |lifetime_ms, lent_epochs| {
        let mut bench = Bench::new(1, &[], |setup| {
            let marks = MARKS.expires_after(Duration::from_millis(lifetime_ms));
            let application = Application::builder("desk", 1).table(marks);
            setup.application = application.stream::<Touch>("touches", 1).build().unwrap().into();
            setup.layout.lent_epochs = lent_epochs;
        });
        let mut random = (0u64..).map(|seed| xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()));
        let mut below = |end| random.next().unwrap() % end;
        for _ in 0..200 {
            bench.time.0 += below(4);
            let events = [(); 6].map(|()| json!({"writes": below(24), "reads": below(24)}));
            bench.order(0, Boundary::None, &events);
        }
        // The hub has to ask for any row that it has written in the window and not kept.
        assert!(bench.done.len() == 200 && bench.done.iter().all(|trace| trace.rounds == 0));
        (bench.receipts, bench.done.iter().map(|trace| trace.largest_group).sum::<u32>())
    };
    // With one lent epoch, every row comes from its owner.
    for lifetime_ms in [1, 2, 5] {
        let ((kept, on_hub), (lent, few_on_hub)) = (run(lifetime_ms, 10), run(lifetime_ms, 1));
        assert!(on_hub > 1_100 && few_on_hub < 800, "{on_hub} and {few_on_hub} of 1,200 events");
        assert!(kept == lent, "{lifetime_ms} ms");
        assert!(kept != run(lifetime_ms + 1, 1).0, "{lifetime_ms} ms");
    }
}

#[test]
fn parts_that_run_out_of_room_come_to_the_same_receipts() {
    // The events are four groups, and the outcomes of each would fill several slices.
    let event = |key: u32| json!({"writes": key % 4});
    let run = |is_early| {
        let mut bench = Bench::new(1, &[], |setup| {
            (setup.layout.limits.slice_bytes, setup.layout.limits.small_row_bytes) = (2_700, 0);
            setup.settings.rows_per_job = 0;
        });
        bench.delays_turn = is_early;
        bench.order(0, Boundary::None, &[json!({"writes": 9}), json!({"writes": 9})]);
        bench.order(0, Boundary::None, &Vec::from_iter((0..2_000).map(event)));
        bench.take_turn();
        assert_eq!(bench.done.len(), 2);
        assert!(bench.done[1].later_slices > 0 && (bench.done[1].parts > 1) == is_early);
        bench.receipts
    };
    assert_eq!(run(true), run(false));
}
