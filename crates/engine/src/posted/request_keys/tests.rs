//! Replicas of which one has lost its keys, while a request is ordered in pieces.

use ledgerline_protocol::Ticket;
use ledgerline_protocol::posted::Retention;

use super::*;

fn first_piece(key: u64, is_keyed: bool) -> Piece {
    let seal = Seal { ticket: Ticket::FIRST, key: RequestKey([key, key]), sent_ms: None };
    Piece { is_keyed, count: 1, ..seal.as_piece() }
}

/// Orders `saved`, each at its time, and then the second piece of the request at index `split`.
/// Returns whether a replica that has lost all of `saved` agrees with one that has not.
fn agree(saved: &[(u64, Piece)], split: usize) -> bool {
    let retention = Retention { window_ms: 600_000, grace_ms: 60_000, most_traces: 0 };
    let cut = |leader: &KeyTable, state: &LaneState, (time_ms, piece): (u64, Piece)| {
        let (cohorts, mut logged) = (leader.cohorts_of(&[piece], &state.keys), Vec::new());
        Pieces { retention, pieces: vec![piece], seals: Vec::new(), cohorts }.write(&mut logged);
        (LedgerTime(time_ms), Pieces::read(&mut Reader(&logged)).unwrap())
    };
    let order = |table: &mut KeyTable,
                 state: &mut LaneState,
                 (time, pieces): &(_, Pieces),
                 epoch| { table.record(pieces, (Epoch(epoch), *time), state).1 };
    let (mut whole, mut state) = (KeyTable::new(LaneId(0)), LaneState::empty(LaneId(0)));
    for (&piece, epoch) in saved.iter().zip(1..) {
        let batch = cut(&whole, &state, piece);
        order(&mut whole, &mut state, &batch, epoch);
    }
    let incomplete = state.keys.cohorts().iter().map(|cohort| cohort.id).collect();
    let mut lacking = KeyTable { incomplete, ..KeyTable::new(LaneId(0)) };
    let rest = (saved[saved.len() - 1].0, Piece { first_line: 1, ..saved[split].1 });
    let rest = &cut(&whole, &state, rest);
    order(&mut lacking, &mut state.clone(), rest, 9) == order(&mut whole, &mut state, rest, 9)
}

#[test]
fn they_agree_on_a_request_that_a_checkpoint_has_cut_in_two() {
    for is_keyed in [true, false] {
        let others = [(0, first_piece(1, true)), (0, first_piece(2, false))];
        let last = (100_000, first_piece(3, is_keyed));
        assert!(agree(&[others[0], others[1], last], 2), "with a client's key: {is_keyed}");
    }
}

#[test]
fn they_agree_on_an_older_request_that_is_taken_up_again() {
    let saved = [(0, first_piece(1, true)), (100_000, first_piece(2, true))];
    assert!(agree(&saved, 0), "the ledger halts");
}
