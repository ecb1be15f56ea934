//! The names of a ledger's histories, by which readers tell that an offset has been used again.

use super::ProducerId;
use crate::{Checkpoint, Epoch};

/// Names count seconds from the start of 2020. They must fit Kafka's leader epochs, of 31 bits.
const NAMES_SINCE_UNIX_S: u64 = 1_577_836_800;
/// Earlier releases numbered histories from 0, and stayed far below this.
const FIRST_NAME: u32 = 1 << 20;
/// A clock that is beyond this would leave too few names for later histories.
const LAST_TIMED_NAME: u32 = i32::MAX as u32 - FIRST_NAME;

/// A ledger begins a new *history* when it is restored, and whenever an operator accepts a loss or
/// changed results. Offsets may then be used again, and consumers learn of it as of a new leader epoch.
///
/// Ledgers with a common past know nothing of each other's later histories. So a history is named
/// after the second in which it began.
#[derive(Clone, Debug, Default)]
pub struct Histories {
    /// That of new batches.
    pub current: u32,
    /// Those that have led to it, each with the last epoch that it shares with the one before.
    pub reruns: Vec<(u32, Epoch)>,
}

impl Histories {
    /// That of the results of a batch of this epoch, which was cut in the history `cut_in`.
    pub fn of_results(&self, epoch: Epoch, cut_in: u32) -> u32 {
        self.begun_before(epoch).fold(cut_in, u32::max)
    }

    /// Those that began before this epoch and are named after a time. The others must not show in a
    /// change feed, whose markers were first published without them.
    pub fn named_before(&self, epoch: Epoch) -> impl Iterator<Item = u32> {
        self.begun_before(epoch).filter(|name| *name >= FIRST_NAME)
    }

    fn begun_before(&self, epoch: Epoch) -> impl Iterator<Item = u32> {
        self.reruns.iter().filter(move |(_, after)| *after < epoch).map(|(name, _)| *name)
    }

    /// Whether this ledger has come through that history. If not, nothing says where the two parted.
    pub fn includes(&self, history: u32) -> bool {
        let is_numbered = history < FIRST_NAME && history <= self.current;
        is_numbered || self.reruns.iter().any(|(name, _)| *name == history)
    }

    /// The past of a ledger that is restored from `checkpoint`, whose lanes may know of later histories.
    pub fn up_to(mut self, checkpoint: &Checkpoint) -> Histories {
        for history in checkpoint.lanes.iter().filter_map(|lane| lane.topics_history) {
            if !self.includes(history) {
                self.current = self.current.max(history);
                self.reruns.push((history, checkpoint.epoch));
            }
        }
        self.reruns.iter_mut().for_each(|(_, after)| *after = checkpoint.epoch.min(*after));
        self
    }

    /// Begins one after `epoch`, at a time in seconds since 1970. Returns by how many seconds its name
    /// is ahead of that time.
    pub fn begin_after(&mut self, epoch: Epoch, unix_s: u64) -> u32 {
        let now = u32::try_from(unix_s.saturating_sub(NAMES_SINCE_UNIX_S)).ok();
        let now = now.filter(|now| *now <= LAST_TIMED_NAME).unwrap_or(0);
        let mut name = now.max(self.current + 1).max(FIRST_NAME);
        while !ProducerId::are_apart(self.current, name) {
            name += 1;
        }
        self.current = name;
        self.reruns.push((name, epoch));
        name - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_000;

    fn begun(mut histories: Histories, unix_s: u64) -> Histories {
        histories.begin_after(Epoch(5), unix_s);
        histories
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
