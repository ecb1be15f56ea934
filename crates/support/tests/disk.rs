//! Background work takes turns at the disk, unless checkpoints have fallen behind.

use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use ledgerline_support::disk::{Unstored, busy_percent, in_turn};

/// It is one test, because a process has one turn.
#[test]
fn work_takes_turns_and_is_measured_until_checkpoints_fall_behind() {
    let (mut unstored, working) = (vec![Unstored::begin(), Unstored::begin()], AtomicUsize::new(0));
    assert_eq!(busy_percent(), 0);
    let alone = || {
        assert_eq!(working.fetch_add(1, SeqCst), 0);
        thread::yield_now();
        working.fetch_sub(1, SeqCst);
    };
    let work = || {
        while busy_percent() < 2 {
            in_turn(alone);
        }
    };
    thread::scope(|scope| _ = [(); 4].map(|()| scope.spawn(work)));

    unstored.push(Unstored::begin());
    let all_here = Barrier::new(4);
    thread::scope(|scope| _ = [(); 4].map(|()| scope.spawn(|| in_turn(|| all_here.wait()))));
}
