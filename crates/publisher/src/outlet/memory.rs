//! Which of a partition's results stay in memory, and which are left to the checkpoints.

use std::time::Duration;

use ledgerline_protocol::{Epoch, Results};

use super::{Kept, Outlet};
use crate::io::Settings;

/// About what one recall brings.
pub(crate) const RECALL_BYTES: u64 = 4 << 20;

impl Outlet {
    /// Whether results have waited for long with none published, whatever the reason is, or may have to.
    pub fn is_stalled(&mut self, now: Duration, settings: &Settings) -> bool {
        let published = self.published();
        self.stalled.take_if(|(count, _)| *count != published);
        let has_waited = published < self.made
            && now >= self.stalled.get_or_insert((published, now)).1 + settings.spill_after;
        has_waited || self.is_counting
    }

    /// Lets go of results that could be recalled, if they are published or must wait for long.
    /// The unpublished ones are added to `dropped`.
    pub fn free(&mut self, checkpointed: Epoch, must_spill: bool, dropped: &mut Vec<Results>) {
        let published = self.published();
        let oldest = self.kept.front().map_or(self.made, |kept| kept.results.first);
        self.spilling &= self.end.is_none() || published < oldest;
        self.spilling |= must_spill;
        let limit = if self.spilling { u64::MAX } else { published };
        self.free_up_to((checkpointed, limit), dropped);
        self.free_recalled();
    }

    fn free_up_to(&mut self, (checkpointed, limit): (Epoch, u64), dropped: &mut Vec<Results>) {
        let is_safe =
            |kept: &mut Kept| kept.results.epoch <= checkpointed && kept.results.end() <= limit;
        while let Some(Kept { results, .. }) = self.kept.pop_front_if(is_safe) {
            dropped.extend((results.end() > self.published()).then_some(results));
        }
    }

    /// Lets go of recalled results once all of them are published.
    pub fn free_recalled(&mut self) {
        if self.recalled.last().is_some_and(|last| last.end() <= self.published()) {
            self.recalled = Vec::new();
        }
    }

    /// The bytes that only publishing can free. The engine bounds those that a checkpoint frees.
    pub fn unpublished_bytes(&self) -> u64 {
        if self.spilling { 0 } else { self.bytes_after(|it| it.end() <= self.published()) }
    }

    /// The bytes that spilling would free now. They do not grow while the checkpoint store is down.
    pub fn recallable_bytes(&self, checkpointed: Epoch) -> u64 {
        self.unpublished_bytes().saturating_sub(self.bytes_after(|it| it.epoch <= checkpointed))
    }

    /// The bytes of the kept results that follow the earlier ones.
    fn bytes_after(&self, is_earlier: impl Fn(&Results) -> bool) -> u64 {
        let index = self.kept.partition_point(|kept| is_earlier(&kept.results));
        self.kept.get(index).map_or(0, |kept| self.made_bytes - kept.bytes_before)
    }

    /// Lets go of all results that could be recalled now. Unlike after a stall, later ones stay in
    /// memory, and so hold events back again.
    pub fn shed(&mut self, checkpointed: Epoch, dropped: &mut Vec<Results>) {
        self.free_up_to((checkpointed, u64::MAX), dropped);
    }

    /// Takes note of results that it was never given, and that the checkpoints hold.
    pub fn skip_to(&mut self, count: u64) {
        if count > self.made {
            self.kept.clear();
            self.made = count;
        }
    }

    /// What its recalled results take, with those that are on their way.
    pub fn recalled_bytes(&self) -> u64 {
        let in_hand: usize = self.recalled.iter().map(Results::bytes).sum();
        in_hand as u64 + u64::from(self.recalling) * RECALL_BYTES
    }

    /// Whether it has recalled only part of a stuck batch, which is of no use without the rest.
    pub fn is_amid_a_recall(&self) -> bool {
        !self.recalled.is_empty() && self.end.is_some_and(|end| end.stuck.is_some())
    }

    /// Lets go of recalled results that Kafka has long taken none of, as other partitions wait for the room.
    pub fn give_way(&mut self, now: Duration, settings: &Settings) {
        let moved_at = self.stalled.map_or(now, |(_, since)| since).max(self.recalled_at);
        if !self.recalling && now >= moved_at + settings.spill_after {
            self.recalled = Vec::new();
        }
    }
}
