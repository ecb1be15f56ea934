//! A build takes over from one that had run far beyond an epoch whose receipt never reached the log.

use ledgerline_protocol::Build;

use super::*;

const EPOCHS: u64 = 6;

/// The last epoch that the new build has done after ten seconds.
fn done_by_successor(adjust: impl FnOnce(&mut Settings)) -> Epoch {
    let mut first = Bench::new(2, &[], |_| {});
    for lane in [0, 1].repeat(EPOCHS as usize) {
        first.order(lane, Boundary::None, &[json!({"writes": lane})]);
    }
    first.records.retain(|(lane, _, record)| lane.0 == 1 || !Receipts::are_in(record));

    let mut second = Bench::new(2, &[], |setup| {
        setup.issuer.build = Build(2);
        adjust(&mut setup.settings);
    });
    second.logged = first.logged;
    for lane in [0, 1].map(LaneId) {
        let own = first.records.iter().filter(|(it, ..)| *it == lane);
        let records = own.map(|(_, offset, record)| (*offset, record.clone())).collect();
        second.give(Input::Log { lane, records, at_end: true });
    }
    for seconds in 1..=10 {
        second.now = Duration::from_secs(seconds);
        second.give(Input::CheckpointComplete(Epoch(0)));
    }
    second.replica.report().done
}

#[test]
fn a_build_takes_over_though_it_has_less_room_to_run_ahead_than_the_last_one() {
    let done = [
        done_by_successor(|_| {}),
        done_by_successor(|it| (it.epochs_in_flight, it.window_epochs) = (1, 2)),
        done_by_successor(|it| it.ahead_bytes = 1),
    ];
    assert_eq!(done, [Epoch(EPOCHS); 3]);
}
