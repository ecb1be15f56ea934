//! The check that nothing the engine sends is larger than its limits and one transaction allow,
//! however much its epoch holds.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Epoch, LaneId, Limits, Message, Payload, Read, Results, Step};

use super::World;
use super::payloads::{self, Declared, pieces_of};
use crate::scopes::LETTERS;
use crate::script;
use crate::script::{Content, Key};
use crate::verdict::{Verdict, check};

/// More than a key, a row without a text, or the framing of either takes.
const ITEM_BYTES: usize = 16;
/// More than any result of a script.
const RESULT_BYTES: usize = 300;
/// An event declares up to two timers, and the one that has fired it.
const TIMERS_OF_EVENT: usize = 3;

/// What clients have sent, from which it follows how large one transaction can be.
#[derive(Default)]
pub struct Sizes {
    /// The keys of each event and read.
    transactions: Vec<BTreeSet<Key>>,
    /// How many letters each note may have grown by.
    letters: BTreeMap<Key, usize>,
    /// The most rows that one event may use in its scopes, and what such events may have added to a note.
    unnamed_rows: usize,
    unnamed_letters: usize,
    /// The most rows that one search may use, for each epoch of which the order log has a search.
    searched_rows: BTreeMap<Epoch, usize>,
    /// The keys of all tries of reads, and of all events, each with one more for itself.
    read_keys: usize,
    event_keys: usize,
    /// The most that each batch has declared, and the sum of that for each epoch.
    batches: BTreeMap<(Epoch, LaneId), usize>,
    epochs: BTreeMap<Epoch, Declared>,
    /// The most that all pages which were asked for can take.
    pub page_bytes: usize,
    /// No more than [`Sizes::transaction_bytes`], and much quicker.
    known_bytes: usize,
    timed_streams: usize,
    /// The most that a timer's row may take.
    timer_bytes: usize,
    /// The most letters that a script reports.
    reported_letters: usize,
}

impl Sizes {
    pub fn new(timed_streams: usize) -> Sizes {
        Sizes { timed_streams, ..Sizes::default() }
    }

    pub fn note_event(&mut self, content: &Content) {
        let Content::Script(script) = content else { return };
        self.event_keys += script.declared.len() + 1;
        self.event_keys += TIMERS_OF_EVENT * usize::from(self.timed_streams > 0);
        for child in crate::timers::children_of(script, self.timed_streams).map(Content::Script) {
            let bytes = super::value_of(&child).map_or(0, |json| json.len() + ITEM_BYTES);
            self.timer_bytes = self.timer_bytes.max(bytes);
            self.note_event(&child);
        }
        self.transactions.push(script.declared.iter().map(|(key, _)| *key).collect());
        self.note_scopes(&script.steps);
        for step in &script.steps {
            if let script::Step::Report(letters) = *step {
                self.reported_letters = self.reported_letters.max(letters);
            }
            if let script::Step::Grow((account, number), letters) = *step {
                *self.letters.entry(Key::Note(account, number)).or_default() += letters;
            }
        }
    }

    fn note_scopes(&mut self, steps: &[script::Step]) {
        use script::Step::{Choose, Declare, List};
        let rows = steps.iter().map(|step| match step {
            Declare(..) => 0,
            List(listing) => listing.count + 1,
            _ => 2,
        });
        if steps.iter().any(|step| matches!(step, Declare(..))) {
            self.event_keys += steps.len();
            self.unnamed_rows = self.unnamed_rows.max(rows.sum());
            self.unnamed_letters +=
                LETTERS * steps.iter().filter(|step| matches!(step, Choose(..) | List(_))).count();
        }
    }

    pub fn note_reader(&mut self, keys: &[Key]) {
        self.transactions.push(keys.iter().copied().collect());
    }

    pub fn note_read(&mut self, keys: usize) {
        self.read_keys += keys + 1;
    }

    fn note_keys(&mut self, batch: (Epoch, LaneId), Declared { keys, has_undeclared }: Declared) {
        let (most, epoch) =
            (self.batches.entry(batch).or_default(), self.epochs.entry(batch.0).or_default());
        epoch.keys += keys.saturating_sub(*most);
        epoch.has_undeclared |= has_undeclared;
        *most = keys.max(*most);
    }

    /// The most keys that an epoch can have. Its lanes count them, unless they leave some to the hub.
    fn keys_of(&self, epoch: Epoch) -> usize {
        let Declared { keys, has_undeclared } =
            self.epochs.get(&epoch).copied().unwrap_or_default();
        let all = self.read_keys + self.event_keys;
        if has_undeclared { all } else { keys.min(all) }
    }

    /// A search looks one row beyond its page. It excuses nothing in any other epoch.
    pub fn note_searches(&mut self, epoch: Epoch, reads: &[Read]) {
        for scan in reads.iter().filter(|read| read.is_search).flat_map(|read| &read.scan) {
            let most = self.searched_rows.entry(epoch).or_default();
            *most = (*most).max(scan.most_rows + 1);
        }
    }

    /// The most that any one transaction's rows can take, beside searches for so many rows.
    fn transaction_bytes(&self, searched_rows: usize) -> usize {
        let unnamed_rows = self.unnamed_rows.max(searched_rows);
        let row_bytes = |key| ITEM_BYTES + self.letters.get(key).copied().unwrap_or(0);
        let all = self.transactions.iter().map(|keys| keys.iter().map(row_bytes).sum::<usize>());
        let mut notes = Vec::from_iter(self.letters.values());
        notes.sort_unstable();
        let largest_notes: usize = notes.into_iter().rev().take(unnamed_rows).sum();
        let unnamed = unnamed_rows * ITEM_BYTES + largest_notes + self.unnamed_letters;
        let timers = TIMERS_OF_EVENT * self.timer_bytes;
        all.max().unwrap_or(0) + unnamed + timers + self.reported_letters
    }

    /// Whether `bytes` is within `limit_bytes` and so many transactions of this epoch.
    fn allows(
        &mut self,
        epoch: Epoch,
        bytes: usize,
        limit_bytes: usize,
        transactions: usize,
    ) -> bool {
        let fits = |transaction_bytes| bytes <= limit_bytes + transactions * transaction_bytes;
        if !fits(self.known_bytes) {
            self.known_bytes = self.transaction_bytes(0);
        }
        fits(self.known_bytes)
            || self
                .searched_rows
                .get(&epoch)
                .is_some_and(|&rows| fits(self.transaction_bytes(rows)))
    }
}

impl World<'_> {
    /// Forged and flawed runs send what no client asked for.
    fn is_measured(&self) -> bool {
        self.scenario.flaw.is_none() && self.scenario.forged_one_in.is_none()
    }

    pub(super) fn check_payload_size(&mut self, Payload { name, body, .. }: &Payload) -> Verdict {
        if !self.is_measured() {
            return Ok(());
        }
        let Limits { slice_bytes, small_row_bytes, declared_bytes, chunk_events, .. } =
            self.scenario.limits;
        let (epoch, body) = (name.epoch, body.open());
        let sum = |bytes_of: fn(&[u8]) -> usize| pieces_of(&body).map(bytes_of).sum::<usize>();
        let keys = self.sizes.keys_of(epoch);
        let loan_bytes = slice_bytes * 5 / 4 + keys * small_row_bytes;
        let room_bytes = slice_bytes.max(2 * keys * small_row_bytes);
        let outcome_bytes = if self.scenario.resends.is_some() { RESULT_BYTES } else { 0 };
        let (bytes, limit_bytes, transactions) = match name.step {
            // A change has its key, and its row before and after.
            Step::Emit if self.scenario.has_outputs => (body.len(), slice_bytes + RESULT_BYTES, 3),
            Step::Emit => (body.len(), slice_bytes + RESULT_BYTES, 1),
            Step::Pages => (body.len(), self.sizes.page_bytes, 0),
            Step::Keys => {
                self.sizes.note_keys((epoch, LaneId(name.from)), payloads::declared(&body));
                (
                    pieces_of(&body).skip(1).map(<[u8]>::len).sum(),
                    declared_bytes
                        + (self.sizes.read_keys + 1) * ITEM_BYTES
                        + self.history.next_id(),
                    0,
                )
            }
            Step::Loan => (sum(payloads::mentioned_bytes), loan_bytes, 0),
            // It also has rows that the lanes have changed in the window, if their owner has kept those.
            Step::Supply if name.slice == 0 => {
                let window = (1..self.scenario.lent_epochs).map(|ago| epoch.minus(ago.into()));
                let kept =
                    window.map(|it| slice_bytes / 4 + 4 * self.sizes.keys_of(it) * small_row_bytes);
                (sum(payloads::supplied_bytes), loan_bytes + kept.sum::<usize>(), 0)
            }
            Step::Supply => (sum(payloads::answered_bytes), loan_bytes, 0),
            // Each chunk may go over its share by one transaction, which may store its outcome in a row.
            Step::EarlyReturn => {
                let events = self.most_transactions[&(epoch, LaneId(name.from))];
                let chunks = events.div_ceil(chunk_events).max(1);
                let limit_bytes = slice_bytes + 2 * keys * small_row_bytes + chunks * outcome_bytes;
                (sum(payloads::mentioned_bytes), limit_bytes, chunks)
            }
            Step::LateReturn => (sum(payloads::returned_bytes), room_bytes + outcome_bytes, 1),
            Step::HubOutcomes => (
                pieces_of(&body).nth(1).map_or(0, <[u8]>::len),
                // Each outcome has a length before it.
                2 * room_bytes + RESULT_BYTES,
                if self.scenario.has_outputs { 3 } else { 1 },
            ),
            // These never leave their node. Its siblings get only their digest.
            Step::OwnOutcomes => (body.len(), 0, 0),
            // These hold events with rows that the loans bound, or a few numbers.
            Step::Work | Step::Count => return Ok(()),
        };
        let is_bounded = self.sizes.allows(name.epoch, bytes, limit_bytes, transactions);
        check!(is_bounded, Bounded, "{name} has {bytes} bytes");
        Ok(())
    }

    pub(super) fn check_message_size(&self, message: &Message) -> Verdict {
        let limits = self.scenario.limits;
        let is_bounded = match message {
            Message::Replies(replies) => {
                let before_last = replies.iter().rev().skip(1).map(|reply| reply.body.len());
                before_last.sum::<usize>() < limits.replies_bytes
            }
            _ => true,
        };
        check!(is_bounded, Bounded, "{message:?} is too large");
        Ok(())
    }

    pub(super) fn check_results_size(&self, all: &[Results]) -> Verdict {
        for results in all.iter().filter(|results| results.count > 1) {
            let results = results.rendered();
            let sizes = results.iter().map(|(_, json)| json.len()).take(results.count as usize - 1);
            let is_bounded = sizes.sum::<usize>() < self.scenario.limits.results_bytes();
            check!(is_bounded, Bounded, "a piece of results has {} bytes", results.bytes());
        }
        Ok(())
    }
}
