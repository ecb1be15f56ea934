//! A ledger's histories: their names, and the leaps that keep their offsets apart.
//!
//! The engine numbers a partition's records 0, 1, 2 and so on. A record's offset in a native topic is
//! that number plus its history's *shift*. A history that may follow a loss has a far larger shift than
//! the one before. So a reader at a lost offset is in a gap, and the next record that it gets is the
//! new history's first.

use serde::{Deserialize, Serialize};

use super::ProducerId;
use crate::{Checkpoint, Epoch, LaneState};

/// Names count seconds from the start of 2020. They must fit Kafka's leader epochs, of 31 bits.
const NAMES_SINCE_UNIX_S: u64 = 1_577_836_800;
/// Earlier releases numbered histories from 0, and stayed far below this.
const FIRST_NAME: u32 = 1 << 20;
/// A clock that is beyond this would leave too few names for later histories.
const LAST_TIMED_NAME: u32 = i32::MAX as u32 - FIRST_NAME;
/// No gap in a partition's offsets is smaller. It covers a loss whatever the clocks say.
pub const LEAST_LEAP: u64 = 1 << 32;
/// A leap grows by more than a partition takes in that time. So it also clears the histories that
/// the ledger never heard of. All names together use 2^52 offsets, and JSON is exact up to 2^53.
const LEAP_PER_SECOND: u64 = 1 << 21;

/// Whether a partition's next record may have the offset `first`, if those before it `end` there.
pub fn may_follow(end: u64, first: u64) -> bool {
    first.checked_sub(end).is_some_and(|gap| gap == 0 || gap >= LEAST_LEAP)
}

/// A history after a ledger's first. Earlier releases stored the first two fields as a pair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rerun {
    /// Its name.
    pub name: u32,
    /// The last epoch that it shares with the one before.
    pub after: Epoch,
    /// What it adds to a record's number to get its offset.
    #[serde(default)]
    pub shift: u64,
}

/// A ledger begins a new *history* when it is restored, and whenever an operator accepts a loss or
/// changed results. Consumers learn of it as of a new leader epoch.
///
/// Ledgers with a common past know nothing of each other's later histories. So a history is named
/// after the second in which it began.
#[derive(Clone, Debug, Default)]
pub struct Histories {
    /// That of new batches.
    pub current: u32,
    /// Those that have led to it.
    pub reruns: Vec<Rerun>,
}

impl Histories {
    /// That of the results of a batch of this epoch, which was cut in the history `cut_in`.
    pub fn of_results(&self, epoch: Epoch, cut_in: u32) -> u32 {
        self.begun_before(epoch).map(|rerun| rerun.name).fold(cut_in, u32::max)
    }

    /// The shift of new batches. Every offset of an earlier history with another shift is below it.
    pub fn shift(&self) -> u64 {
        self.reruns.iter().map(|rerun| rerun.shift).max().unwrap_or(0)
    }

    /// How many records a partition has had before one of its offsets.
    pub fn number_at(&self, offset: u64) -> u64 {
        self.reruns
            .iter()
            .filter_map(|rerun| offset.checked_sub(rerun.shift))
            .fold(offset, u64::min)
    }

    /// Whether an offset lies deeper in a gap than any loss reaches, in a partition that has this `end`.
    pub fn is_of_another_restore(&self, offset: u64, end: u64) -> bool {
        offset < self.shift() && self.number_at(offset) > self.number_at(end) + LEAST_LEAP / 2
    }

    /// The shift of the records that this epoch makes, if its batch was cut with the shift `cut_with`.
    pub fn shift_of_outputs(&self, epoch: Epoch, cut_with: u64) -> u64 {
        self.begun_before(epoch).map(|rerun| rerun.shift).fold(cut_with, u64::max)
    }

    /// Those that began before this epoch and are named after a time. The others must not show in a
    /// change feed, whose markers were first published without them.
    pub fn named_before(&self, epoch: Epoch) -> impl Iterator<Item = u32> {
        self.begun_before(epoch).map(|rerun| rerun.name).filter(|name| *name >= FIRST_NAME)
    }

    fn begun_before(&self, epoch: Epoch) -> impl Iterator<Item = &Rerun> {
        self.reruns.iter().filter(move |rerun| rerun.after < epoch)
    }

    /// Whether this ledger has come through that history. If not, nothing says where the two parted.
    pub fn includes(&self, history: u32) -> bool {
        let is_numbered = history < FIRST_NAME && history <= self.current;
        is_numbered || self.reruns.iter().any(|rerun| rerun.name == history)
    }

    /// The past of a ledger that is restored from `checkpoint`, whose lanes may know of later histories.
    pub fn up_to(mut self, checkpoint: &Checkpoint) -> Histories {
        for lane in &checkpoint.lanes {
            if let Some(name) = lane.topics_history.filter(|name| !self.includes(*name)) {
                self.current = self.current.max(name);
                self.reruns.push(Rerun { name, after: checkpoint.epoch, shift: lane.topics_shift });
            }
        }
        self.reruns.iter_mut().for_each(|rerun| rerun.after = checkpoint.epoch.min(rerun.after));
        self
    }

    /// Begins one after `epoch`, at a time in seconds since 1970. Returns by how many seconds its name
    /// is ahead of that time. Its offsets go on without a gap, unless it [leaps](Self::leap).
    ///
    /// Restores of one backup may run at the same time. So one that `takes_over` gets an even name, and
    /// a copy an odd one.
    pub fn begin_after(&mut self, epoch: Epoch, unix_s: u64, takes_over: Option<bool>) -> u32 {
        let now = u32::try_from(unix_s.saturating_sub(NAMES_SINCE_UNIX_S)).ok();
        let now = now.filter(|now| *now <= LAST_TIMED_NAME).unwrap_or(0);
        let mut name = now.max(self.current + 1).max(FIRST_NAME);
        while !ProducerId::are_apart(self.current, name) || takes_over == Some(name % 2 == 1) {
            name += 1;
        }
        self.current = name;
        self.reruns.push(Rerun { name, after: epoch, shift: self.shift() });
        name - now
    }

    /// Moves the history that has just begun beyond all offsets that may have been given out since
    /// `checkpoint`. The `random` number parts two ledgers that begin one in the same second.
    pub fn leap(&mut self, checkpoint: &Checkpoint, random: u64) {
        let Some((begun, earlier)) = self.reruns.split_last_mut() else { return };
        let leapt = earlier.iter().filter(|rerun| rerun.shift == begun.shift && rerun.shift > 0);
        let seconds = begun.name - leapt.map(|rerun| rerun.name).min().unwrap_or(0);
        let counts = checkpoint.lanes.iter().flat_map(LaneState::result_counts);
        let most_records = counts.map(|(_, count)| count).max().unwrap_or(0);
        begun.shift += most_records
            + LEAST_LEAP
            + u64::from(seconds) * LEAP_PER_SECOND
            + random % (LEAP_PER_SECOND / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_000;

    fn begun(mut histories: Histories, unix_s: u64) -> Histories {
        histories.begin_after(Epoch(5), unix_s, None);
        histories
    }

    /// The next history of a ledger whose fullest partition has `records`.
    fn leapt(histories: Histories, unix_s: u64, records: u64, random: u64) -> Histories {
        let emitted = vec![(crate::OutputId::MARKERS.partition(0), records)];
        let lanes = vec![LaneState { emitted, ..LaneState::default() }];
        let mut histories = begun(histories, unix_s);
        histories.leap(&Checkpoint { epoch: Epoch(5), lanes }, random);
        histories
    }

    #[test]
    fn a_leap_clears_all_earlier_offsets_and_stays_exact_in_json_whatever_the_clock_says() {
        let times = [0, NOW_S, NOW_S, NOW_S - 1000, 2 * NOW_S, 3_724_000_000, u64::MAX];
        let (records, lost) = (100_000_000_000, 1_000_000_000);
        let mut histories = Histories::default();
        for unix_s in times.into_iter().cycle().take(1000) {
            let lost_end = histories.shift() + records + lost;
            histories = leapt(histories, unix_s, records, u64::MAX);
            assert!(lost_end < histories.shift() && histories.shift() + records < 1 << 53);
        }
    }

    #[test]
    fn a_later_restore_leaps_beyond_an_earlier_one_that_it_never_heard_of() {
        let past = leapt(Histories::default(), NOW_S, 10, 0);
        let first = leapt(past.clone(), NOW_S + 10, 10, u64::MAX);
        let second = leapt(past.clone(), NOW_S + 20, 10, 0);
        assert!(first.shift() + 10 * 1_000_000 < second.shift());
        let is_foreign =
            |from: &Histories| second.is_of_another_restore(from.shift() + 30, second.shift() + 20);
        assert_eq!([&past, &first, &second].map(is_foreign), [false, true, false]);
        assert_ne!(leapt(past, NOW_S + 20, 10, 12_345).shift(), second.shift());
    }

    #[test]
    fn a_history_that_loses_nothing_or_is_from_an_earlier_release_does_not_leap() {
        let past = leapt(Histories::default(), NOW_S, 10, 0);
        assert_eq!(begun(past.clone(), NOW_S + 10).shift(), past.shift());
        let stored: Rerun = serde_json::from_str("[222163200,7]").unwrap();
        assert_eq!((stored.name, stored.after, stored.shift), (222_163_200, Epoch(7), 0));
    }

    #[test]
    fn two_ledgers_of_one_past_take_different_names_and_disown_each_other() {
        let past = begun(Histories::default(), NOW_S);
        let [first, second] = [10, 20].map(|later_s| begun(past.clone(), NOW_S + later_s));
        assert!(past.current < first.current && first.current < second.current);
        assert!(second.includes(0) && second.includes(past.current));
        assert!(!second.includes(first.current) && !first.includes(second.current));
    }

    #[test]
    fn a_takeover_and_a_copy_never_share_a_name_and_run_little_ahead_of_the_clock() {
        for unix_s in NOW_S..NOW_S + 10_000 {
            for takes_over in [true, false] {
                let mut histories = Histories::default();
                let ahead_s = histories.begin_after(Epoch(5), unix_s, Some(takes_over));
                assert_eq!(histories.current.is_multiple_of(2), takes_over, "at {unix_s}");
                assert!(ahead_s <= 3, "{ahead_s} s ahead at {unix_s}");
            }
        }
    }

    #[test]
    fn names_rise_and_fit_a_leader_epoch_whatever_the_clock_says() {
        let mut histories = Histories::default();
        for unix_s in [0, NOW_S, NOW_S, NOW_S - 1000, 2 * NOW_S, 3 * NOW_S, u64::MAX, NOW_S] {
            let before = histories.current;
            histories = begun(histories, unix_s);
            assert!(before < histories.current && histories.current.cast_signed() > 0);
            assert!(ProducerId::are_apart(before, histories.current));
        }
    }
}
