//! Replicas of which one has lost its keys, while a request is ordered in pieces.

use ledgerline_api::erased::SLOTS;

use super::*;
use crate::Ticket;

const USUAL: Retention = Retention { window_ms: 600_000, grace_ms: 60_000, most_traces: 1 };

fn first_piece(key: u64, is_keyed: bool) -> Piece {
    let seal = Seal { ticket: Ticket::FIRST, key: RequestKey([key, key]), sent_ms: None };
    Piece { is_keyed, count: 1, ..seal.as_piece() }
}

fn second_piece(key: u64, is_keyed: bool) -> Piece {
    Piece { first_line: 1, ..first_piece(key, is_keyed) }
}

/// What one replica has of a lane.
struct Lane {
    table: KeyTable,
    state: LaneState,
}

impl Lane {
    /// After ordering each piece at its time.
    fn after(saved: &[(u64, Piece)]) -> Lane {
        let mut lane = Lane { table: KeyTable::new(LaneId(0)), state: LaneState::empty(LaneId(0)) };
        saved.iter().for_each(|&piece| _ = lane.order(piece, USUAL));
        lane
    }

    /// Returns the cohort that the piece is recorded in.
    fn order(&mut self, (time_ms, piece): (u64, Piece), retention: Retention) -> Option<u32> {
        let pieces = Pieces { retention, pieces: vec![piece], seals: Vec::new() };
        let (_, kept) = self.table.record(&pieces, at(time_ms), &mut self.state);
        self.pass(time_ms);
        read_record(&mut Reader(&kept.records), LaneId(0)).ok().map(|(.., cohort)| cohort)
    }

    fn pass(&mut self, time_ms: u64) {
        let (epoch, time) = at(time_ms);
        self.state.keys.advance(epoch, time);
    }

    /// Whether a replica that has lost all keys so far makes the same of this piece.
    fn agrees_on(mut self, piece: (u64, Piece)) -> bool {
        let incomplete = self.state.keys.cohorts().iter().map(|cohort| cohort.id).collect();
        let table = KeyTable { incomplete, ..KeyTable::new(LaneId(0)) };
        let mut lacking = Lane { table, state: self.state.clone() };
        lacking.order(piece, USUAL) == self.order(piece, USUAL) && lacking.state == self.state
    }
}

fn at(time_ms: u64) -> (Epoch, LedgerTime) {
    (Epoch(time_ms + 1), LedgerTime(time_ms))
}

#[test]
fn they_agree_on_a_request_that_a_checkpoint_has_cut_in_two() {
    for is_keyed in [true, false] {
        let others = [(0, first_piece(1, true)), (0, first_piece(2, false))];
        let lane = Lane::after(&[others[0], others[1], (100_000, first_piece(3, is_keyed))]);
        let rest = (100_000, second_piece(3, is_keyed));
        assert!(lane.agrees_on(rest), "with a client's key: {is_keyed}");
    }
}

#[test]
fn they_agree_on_an_older_request_that_is_taken_up_again() {
    for (is_keyed, later_ms) in [(true, 100_000), (false, 10_000)] {
        let saved = [(0, first_piece(1, is_keyed)), (later_ms, first_piece(2, is_keyed))];
        assert!(Lane::after(&saved).agrees_on((later_ms, second_piece(1, is_keyed))));
    }
}

#[test]
fn they_agree_after_the_window_has_been_shortened() {
    let (mut lane, longer) = (Lane::after(&[]), Retention { window_ms: 900_000, ..USUAL });
    lane.order((0, first_piece(1, true)), longer);
    lane.order((0, first_piece(2, true)), USUAL);
    assert!(lane.agrees_on((0, second_piece(1, true))));
}

#[test]
fn they_agree_on_a_request_whose_key_was_forgotten_while_its_rest_was_on_the_way() {
    let mut lane = Lane::after(&[(0, first_piece(1, true)), (650_000, first_piece(2, true))]);
    lane.pass(750_000);
    assert!(lane.agrees_on((750_000, second_piece(1, true))));
}

/// A restore would otherwise drop it, and a retry would run its lines again.
#[test]
fn the_rest_of_a_request_joins_a_cohort_of_its_own_slot_after_a_change_of_lanes() {
    let halves = [(0, 0..SLOTS / 2), (1000, SLOTS / 2..SLOTS)].map(|(time_ms, slots)| {
        (Lane::after(&[(time_ms, first_piece(slots.start.into(), true))]).state, slots)
    });
    let earlier = halves.iter().map(|(state, slots)| (state, slots.clone()));
    let mut lane = Lane::after(&[]);
    lane.state.keys = KeyWindow::inherited(earlier, &(0..SLOTS), LedgerTime(0));
    let ids: Vec<_> = lane.state.keys.cohorts().iter().map(|cohort| cohort.id).collect();
    lane.table.incomplete = ids.clone();
    assert_eq!(lane.order((2000, second_piece(0, true)), USUAL), Some(ids[0]));
}

/// A restored replica would otherwise take the request for unfinished, and run its rest again.
#[test]
fn the_rest_of_a_request_is_kept_for_as_long_as_its_key_whatever_the_settings_become() {
    let settings = [1000, 60_000, 600_000, 900_000];
    let settings = settings.into_iter().flat_map(|it| settings.map(|other| (it, other)));
    for (window_ms, grace_ms) in settings {
        for (is_keyed, later_ms) in [(true, 50_000), (true, 640_000), (false, 1), (false, 5000)] {
            let (mut lane, changed) =
                (Lane::after(&[]), Retention { window_ms, grace_ms, ..USUAL });
            let first = lane.order((0, first_piece(1, is_keyed)), USUAL).unwrap();
            lane.order((later_ms, first_piece(2, true)), changed);
            lane.order((later_ms, first_piece(3, false)), changed);
            let rest = lane.order((later_ms, second_piece(1, is_keyed)), changed).unwrap();
            for time_ms in (later_ms..2_000_000).step_by(7000) {
                lane.pass(time_ms);
                let is_kept = |cohort| lane.state.keys.index_of(cohort).is_some();
                assert!(is_kept(rest) || !is_kept(first), "{changed:?}, {is_keyed}, {later_ms}");
            }
        }
    }
}

/// Its part of a checkpoint may be in the checkpoint store already.
#[test]
fn the_rest_of_a_request_joins_its_key_in_the_batch_of_an_older_build() {
    let mut lane = Lane::after(&[(0, first_piece(1, true)), (100_000, first_piece(2, true))]);
    let older = Retention { most_traces: 0, ..USUAL };
    assert_eq!(lane.order((100_000, second_piece(1, true)), older), Some(0));
}
