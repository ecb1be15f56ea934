//! Committing an executor's transactions: one after another, in memory, on rows as they are stored.
//!
//! Nearly always the events have been applied [ahead](crate::executor::ahead), and only what they did
//! is taken over here. Any others are applied now. The loop stops early at a transaction whose rows were
//! withheld, or once it has produced a slice's worth of rows and outcomes.
//! [`slices`](crate::executor::slices) then goes on from there. It also stops at an event that
//! [misses](crate::executor::scoped) a row, and resumes with that one.

use ledgerline_api::erased::{Effects, RowWrite};
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::limits::KEY_OVERHEAD_BYTES;
use ledgerline_protocol::spilled::Opened;

use crate::executor::ahead::Ahead;
use crate::executor::call::{Caller, Event};
use crate::executor::loading::{Loaded, next_rows};
use crate::executor::scoped::Scoped;
use crate::executor::worked::Worked;
use crate::frames;
use crate::guard::Unfinished;
use crate::outputs::capture::Capture;
use crate::transaction::{Transaction, put_read_outcome};

/// Some consecutive transactions of one lane.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub lane: LaneId,
    pub count: u32,
    pub transactions: Opened,
}

/// What one stretch came to.
#[derive(Default)]
pub(crate) struct Ran {
    /// How many of its transactions have run, and their size.
    pub count: u32,
    pub transaction_bytes: usize,
    pub outcomes: Vec<u8>,
    /// The bytes of the rows and outcomes of its events.
    pub weight: usize,
    /// A digest of the rows that its events changed. It goes by their values and each event's position,
    /// so it does not depend on how the epoch was planned. Its upper half also goes by their keys.
    pub writes: u128,
}

pub(crate) struct Executor<'a> {
    caller: Caller<'a>,
    ahead: Ahead,
    rows: &'a mut Worked,
    scoped: Option<&'a mut Scoped>,
    /// Whether the last attempt at the next event has missed a row.
    has_missed: bool,
    /// For each key of the running transaction, its row's number.
    declared: &'a [u32],
    /// Those of the later transactions.
    uses: &'a [u32],
    effects: Effects,
    capture: Capture,
    /// The slice is over once its rows and outcomes take more than this.
    most_bytes: usize,
    outcome_bytes: usize,
    has_withheld_rows: bool,
    /// The next event's rows were found to be over the limit, and were not borrowed.
    pub is_oversized: bool,
    /// What the reads that were answered have taken so far, in all slices of the epoch.
    pub read_bytes: usize,
}

impl<'a> Executor<'a> {
    pub fn new(caller: Caller<'a>, loaded: &'a mut Loaded, ahead: Ahead) -> Executor<'a> {
        let resumes_at = loaded.scoped.as_ref().and_then(|scoped| scoped.resumes_at());
        Executor {
            caller,
            ahead,
            rows: &mut loaded.rows,
            scoped: loaded.scoped.as_deref_mut(),
            has_missed: resumes_at.is_some(),
            declared: &[],
            uses: &loaded.uses[resumes_at.unwrap_or(0)..],
            effects: Effects::default(),
            capture: Capture::default(),
            most_bytes: loaded.lent_bytes + caller.setup.layout.limits.slice_bytes,
            outcome_bytes: 0,
            has_withheld_rows: loaded.has_withheld_rows,
            is_oversized: false,
            read_bytes: 0,
        }
    }

    /// Runs as many more of the transactions as it can. If that is not all, the slice is over or pauses.
    pub fn run(&mut self, stretch: &Stretch, mut ran: Ran) -> Result<Ran, Unfinished> {
        let all = &stretch.transactions[..];
        let mut transactions = Reader(&all[ran.transaction_bytes..]);
        ran.outcomes.reserve(if ran.count == 0 { all.len() } else { 0 });
        while ran.count < stretch.count && (self.ahead.count > 0 || self.has_room(&ran)) {
            let before = self.bytes(&ran);
            let has_rows = self.find_rows()?;
            match Transaction::read(&mut transactions)? {
                Transaction::Read(read) if has_rows && self.search(read, &mut ran.outcomes)? => {
                    if self.has_missed {
                        break;
                    }
                }
                Transaction::Read(_) if self.read(has_rows, &mut ran.outcomes) => {}
                Transaction::DeferredRead => ran.outcomes.put_bytes(&[]),
                Transaction::Event(stream, parcel) if has_rows => {
                    let event = self.caller.read((stretch.lane, stream), parcel)?;
                    if !self.commit_ahead(&mut ran) {
                        self.apply(&event)?;
                        if self.has_missed {
                            break;
                        }
                        self.commit(&event, &mut ran);
                    }
                    ran.weight += self.bytes(&ran) - before;
                }
                Transaction::Read(_) | Transaction::Event(..) => break,
                Transaction::Undeclared(..) => {
                    return Err(Malformed("an undeclared event was planned").into());
                }
            }
            self.ahead.count = self.ahead.count.saturating_sub(1);
            (ran.count, ran.transaction_bytes) = (ran.count + 1, all.len() - transactions.0.len());
        }
        self.outcome_bytes += ran.outcomes.len();
        Ok(ran)
    }

    /// What the next event did, if it has stopped because that missed a row.
    pub fn into_miss(self) -> Option<Effects> {
        self.has_missed.then_some(self.effects)
    }

    #[inline]
    fn bytes(&self, ran: &Ran) -> usize {
        self.rows.bytes() + self.outcome_bytes + ran.outcomes.len()
    }

    #[inline]
    fn has_room(&self, ran: &Ran) -> bool {
        let slice_bytes = self.caller.setup.layout.limits.slice_bytes;
        self.bytes(ran) <= self.most_bytes && ran.outcomes.len() <= slice_bytes
            || self.has_missed
            || planted!("outcomes-never-end-a-slice") && ran.count > 0
    }

    /// Moves on to the next transaction's rows, and says whether they are all here.
    #[inline]
    fn find_rows(&mut self) -> Result<bool, Malformed> {
        self.declared = next_rows(&mut self.uses)?;
        self.declared.iter().for_each(|&row| self.rows.reach(row as usize));
        let is_here = |&row: &u32| !self.rows.is_withheld(row as usize);
        let most = if planted!("a-withheld-row-is-absent") { 2 } else { usize::MAX };
        Ok(!self.has_withheld_rows || self.declared.iter().take(most).all(is_here))
    }

    /// The size of the running transaction's rows.
    fn declared_bytes(&self) -> usize {
        self.rows.size_of(self.declared)
    }

    /// Answers or defers a read, and says whether it could.
    fn read(&mut self, has_rows: bool, outcomes: &mut Vec<u8>) -> bool {
        let limits = &self.caller.setup.layout.limits;
        let is_small = has_rows && self.declared_bytes() <= limits.small_read_bytes();
        if self.read_bytes >= limits.read_bytes && !is_small {
            outcomes.put_bytes(&[]);
            return true;
        }
        if has_rows {
            let (start, numbers) = (outcomes.len(), self.declared.iter().map(|&row| row as usize));
            put_read_outcome(outcomes, numbers.map(|row| (row, self.rows.get(row))));
            self.read_bytes += outcomes.len() - start + self.declared.len() * KEY_OVERHEAD_BYTES;
        }
        has_rows
    }

    /// Says whether a read is a search. If so, it is answered or deferred, unless it misses a row.
    fn search(&mut self, read: &[u8], outcomes: &mut Vec<u8>) -> Result<bool, Malformed> {
        let (setup, Some(scoped)) = (self.caller.setup, &self.scoped) else { return Ok(false) };
        let Some(searched) = scoped.search(read, self.rows, setup)? else { return Ok(false) };
        let is_deferred = self.read_bytes >= setup.layout.limits.read_bytes
            && searched.outcome.len() > setup.layout.limits.small_read_bytes();
        self.has_missed = searched.has_missed;
        if self.has_missed {
            self.effects = Effects::default();
        } else {
            outcomes.put_bytes(if is_deferred { &[] } else { &searched.outcome });
            self.read_bytes += searched.outcome.len();
        }
        Ok(true)
    }

    #[inline(never)]
    fn apply(&mut self, event: &Event) -> Result<(), Unfinished> {
        let most_bytes = self.caller.setup.layout.limits.transaction_bytes;
        // The first test spares nearly every event the sum.
        let most_declared = if planted!("a-size-depends-on-neighbours") { 0 } else { most_bytes };
        let is_oversized = self.is_oversized
            || self.rows.bytes() > most_bytes && self.declared_bytes() > most_declared;
        let Executor { caller, declared, effects, rows, .. } = self;
        if let Some(scoped) = &self.scoped {
            let counts = scoped.attempt((*caller, event), (declared, is_oversized), rows, effects);
            return counts.map(|counts| self.has_missed = !counts);
        }
        let row = |key: usize| rows.get(declared[key] as usize);
        caller.apply(event, (declared.len(), is_oversized), &row, None, effects)
    }

    /// Commits what the next event did, and says so, if it has run ahead.
    #[inline]
    fn commit_ahead(&mut self, ran: &mut Ran) -> bool {
        let Some((frame, event)) = self.ahead.take() else { return false };
        let digest = frames::finish(frame, self.caller.setup, event, &mut ran.outcomes);
        ran.writes = ran.writes.wrapping_add(digest);
        for write in frame.writes(event) {
            self.rows.set(self.declared[write.index] as usize, write.after);
        }
        true
    }

    #[inline]
    fn commit(&mut self, event: &Event, ran: &mut Ran) {
        let Executor { caller, declared: named, effects, capture, rows, scoped, .. } = self;
        let declared = scoped.as_mut().map_or(*named, |it| it.prepare_commit(named, effects, rows));
        capture.note(caller.setup, effects, |key| rows.get(declared[key] as usize));
        for (key, value) in effects.writes() {
            let (before, is_named) = (rows.get(declared[key] as usize), key < named.len());
            let write =
                RowWrite { index: key, key: effects.key(key), before, after: value, is_named };
            ran.writes = ran.writes.wrapping_add(write.digest(event.id.position));
            rows.set(declared[key] as usize, value);
        }
        capture.put_outcome(effects.outcome().0, &mut ran.outcomes);
    }
}
