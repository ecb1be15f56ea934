//! Counts the ledger's results in one partition, whatever else lies between them.
//!
//! The survey reads batches forwards from a [`Mark`], a bounded amount at a time, so a writer that
//! never pauses only makes it take longer. Each of the ledger's batches says which results it
//! holds. So without a mark, or after Kafka lost the marked place, it is enough to find the last
//! of them: the survey *searches* ever longer stretches before the end.

use crate::io::{Author, Doubt, End, Found, Stored};
use crate::{Mark, Sequence, TopicOffset};

/// Each pass of a search reaches this many times further back than the one before.
const SEARCH_GROWTH: u64 = 4;

/// What a read has shown.
pub(crate) enum Finding {
    /// There is more to read before the high watermark.
    Unfinished,
    /// The count at the high watermark.
    Counted(Mark),
    /// Everything was read, and the count cannot be proven.
    Unproven(Doubt),
}

#[derive(Default)]
pub(crate) struct Survey {
    /// Where the partition's results begin. Nothing before it is ever read.
    pub origin: Mark,
    /// Where to read next. `None` until a search has learnt where the partition ends.
    at: Option<TopicOffset>,
    /// What the last batch under the ledger's producer id left the broker expecting.
    next: Sequence,
    /// The last place with a proven count. It is `at`, unless there is a doubt.
    proven: Option<Mark>,
    doubt: Option<Doubt>,
    /// Where this pass of a search began, and how far before the previous one that was.
    search: Option<(u64, u64)>,
    /// A mark from elsewhere, which the next read starts from.
    offered: Option<Mark>,
    /// Marks to try before giving up.
    settled: Option<Mark>,
    releases: Vec<Mark>,
}

impl Survey {
    /// The last proven count.
    pub fn proven(&self) -> Option<Mark> {
        self.proven
    }

    /// The place that reading has reached, with the last count that was proven on the way.
    pub fn reached(&self) -> Mark {
        let count = self.proven.unwrap_or(self.origin).count;
        Mark { count, place: self.at.unwrap_or_default(), next: self.next }
    }

    /// How many of the records up to there are not accounted for.
    pub fn unproven_records(&self) -> u64 {
        self.reached().place.offset.saturating_sub(self.proven.unwrap_or(self.origin).place.offset)
    }

    /// The count if all that moved the broker on to `next` was the ledger's own batches.
    pub fn count_if_all_own(&self, next: Sequence) -> Option<u64> {
        let proven = self.proven.unwrap_or(self.origin);
        // Sequences have 31 bits. A lost tail leaves the broker behind the proven count.
        let records = next.number.wrapping_sub(proven.next.number) << 1 >> 1;
        proven.count.checked_add_signed(records.into()).filter(|_| next.epoch == proven.next.epoch)
    }

    /// Takes a mark from a sibling or the checkpoint store, if it is further on.
    pub fn offer(&mut self, mark: Mark) {
        if self.offered.or(self.proven).is_none_or(|ours| ours.place.offset < mark.place.offset) {
            self.offered = Some(mark);
        }
    }

    /// Takes an operator's mark. It never overrules a proof of more results. A held partition may
    /// have been read further meanwhile, past foreign records.
    pub fn release(&mut self, mark: Mark, is_held: bool) {
        self.releases.push(mark);
        let is_behind = |ours: Mark| {
            ours.place.offset <= mark.place.offset || (is_held && ours.count <= mark.count)
        };
        if self.offered.or(self.proven).is_none_or(is_behind) {
            self.offered = Some(mark);
        }
    }

    pub fn settle(&mut self, mark: Mark) {
        self.settled = Some(mark);
    }

    pub fn resume_from(&mut self, mark: Mark) {
        (self.at, self.next, self.proven) = (Some(mark.place), mark.next, Some(mark));
        (self.doubt, self.search) = (None, None);
        self.offered.take_if(|offered| offered.place.offset < mark.place.offset);
    }

    /// Where the read that is about to be sent begins. Only its answer may move the survey.
    pub fn begin_read(&mut self) -> Option<TopicOffset> {
        if let Some(mark) = self.offered.take() {
            self.resume_from(mark);
        }
        self.at
    }

    pub fn read(&mut self, end: &End) -> Finding {
        match (self.at, &end.found) {
            (Some(_), Found::Batches(batches)) => batches.iter().for_each(|it| self.pass(it)),
            (Some(at), &Found::OutOfRange { start }) if at.offset <= start => {
                self.pass_deleted(start, end.producer);
            }
            (at, _) => {
                self.releases.retain(|release| Some(release.place) != at);
                self.search_before(end.committed, 1);
            }
        }
        if self.reached().place.offset < end.committed {
            return Finding::Unfinished;
        }
        let Some(doubt) = self.doubt else {
            self.search = None;
            return Finding::Counted(self.reached());
        };
        if let Some((began_at, reach)) = self.search.filter(|_| self.proven.is_none()) {
            self.search_before(began_at, reach.saturating_mul(SEARCH_GROWTH));
        } else if let Some(spare) = self.take_spare() {
            self.resume_from(spare);
        } else {
            // A wrong checksum may be the fault of a link, or of one broker's disk.
            self.offered = self.offered.or(self.proven().filter(|_| doubt == Doubt::Damaged));
            return Finding::Unproven(doubt);
        }
        Finding::Unfinished
    }

    fn search_before(&mut self, offset: u64, reach: u64) {
        let offset = offset.saturating_sub(reach).max(self.origin.place.offset);
        (self.at, self.next) = (Some(TopicOffset { offset, leader_epoch: None }), self.origin.next);
        self.proven = Some(self.origin).filter(|origin| offset == origin.place.offset);
        self.doubt = self.proven.is_none().then_some(Doubt::Deleted);
        self.search = Some((offset, reach));
    }

    fn pass(&mut self, batch: &Stored) {
        let offset = batch.offsets.start;
        let records = batch.offsets.end.saturating_sub(offset);
        let Mark { count, place, .. } = self.reached();
        if offset > place.offset {
            self.doubt.get_or_insert(Doubt::Deleted);
        }
        self.at = Some(TopicOffset { offset: batch.offsets.end, leader_epoch: batch.leader_epoch });
        let own = match batch.author {
            Author::Foreign if planted!("foreign-records-count-as-results") => {
                Some(count + records)
            }
            Author::Foreign => None,
            Author::Unknown => {
                self.doubt.get_or_insert(Doubt::Damaged);
                None
            }
            Author::Ledger { sequence, first } => {
                self.next = sequence.after(records);
                // A broker that has forgotten the producer also takes a copy of an old batch.
                let first = first.filter(|&first| first >= count);
                self.doubt = self.doubt.or(Some(Doubt::Impersonated)).filter(|_| first.is_none());
                first.map(|first| first + records)
            }
        };
        if self.doubt.is_none() {
            self.proven = Some(Mark { count: own.unwrap_or(count), ..self.reached() });
        }
    }

    /// Steps over records that Kafka has deleted unread. If the broker still expects the sequence
    /// that it did before them, none of them was the ledger's.
    fn pass_deleted(&mut self, start: u64, producer: Option<Sequence>) {
        (self.at, self.search) = (Some(TopicOffset { offset: start, leader_epoch: None }), None);
        let guesses =
            planted!("deleted-records-pass-for-foreign") && (producer.is_some() || start > 0);
        if self.doubt.is_none() && (producer == Some(self.next) || guesses) {
            self.proven = Some(self.reached());
        } else {
            self.doubt = Some(Doubt::Deleted);
        }
    }

    /// A release is kept for as long as Kafka has its place. The order log takes no decision twice,
    /// and a lost tail can bring the survey back to the hold that it ended.
    fn take_spare(&mut self) -> Option<Mark> {
        let proven = self.proven;
        let is_further = |mark: &Mark| proven.is_none_or(|it| it.place.offset < mark.place.offset);
        let release = self.releases.iter().copied().rfind(is_further);
        release.or_else(|| self.settled.take_if(|mark| is_further(mark)))
    }
}
