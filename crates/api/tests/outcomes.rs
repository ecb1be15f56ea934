//! An outcome's frame keeps all of it, and gives the bytes that earlier releases' receipts hash.

use ledgerline_api::erased::{Outcome, OutcomeFrame, Status};

const APPLIED: Outcome =
    Outcome { status: Status::Applied, is_repeat: false, body: br#""balance":8"#, emitted: &[] };

#[test]
fn a_frame_keeps_every_part_of_an_outcome() {
    let rejected = Outcome::rejected("no \"funds\"", br#""detail":"x""#);
    for (outcome, members) in [
        (APPLIED, r#""status":"applied","balance":8"#),
        (Outcome { body: &[], emitted: b"records", ..APPLIED }, r#""status":"applied""#),
        (Outcome { is_repeat: true, ..APPLIED }, r#""status":"applied","repeat":true,"balance":8"#),
        (
            Outcome { emitted: b"records", ..rejected },
            r#""status":"rejected","reason":"no \"funds\"","detail":"x""#,
        ),
    ] {
        assert_eq!(OutcomeFrame(&outcome.to_frame()).read(), Some(outcome));
        assert_eq!(outcome.members(), members);
    }
}

#[test]
fn a_frame_that_is_cut_short_or_has_an_unknown_flag_is_refused() {
    for frame in [&[][..], &[1, 9, 0, b'a'], &[4, 1, 0], &[8]] {
        assert_eq!(OutcomeFrame(frame).read(), None);
    }
}
