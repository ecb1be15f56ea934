//! The serial step: applying a slice's events on decoded rows, ahead of the run loop.
//!
//! A `put` checks at once that its row can be stored, and a result is formatted within its call. So
//! nothing that is left for later can fail, and a row is final as soon as the last event has run.
//!
//! It goes only as far as the [run loop](crate::executor::run_loop) is sure to get in this slice.
//! So it changes no payload, and calls the application for no event that would not have been reached.

use std::cell::OnceCell;

use ledgerline_api::erased::{Applied, DecodedRows, Effects, ParsedEvent, Written};
use ledgerline_protocol::codec::Reader;

use crate::executor::call::{Caller, Event};
use crate::executor::loading::{Loaded, next_rows};
use crate::executor::run_loop::Stretch;
use crate::executor::worked::Worked;
use crate::guard::Unfinished;
use crate::transaction::Transaction;

/// The most that a length or a count takes in a body of outcomes.
const NUMBER_BYTES: usize = 5;

/// What has run ahead.
#[derive(Default)]
pub(crate) struct Ahead {
    pub applied: Applied,
    /// The effects of one more event, which were too large to be copied.
    last: Option<Effects>,
    /// How many transactions that makes, with the reads among them.
    pub count: usize,
    /// Whether that is all of the slice, and its rows are few enough to be forwarded.
    pub can_forward: bool,
}

impl Ahead {
    pub fn run(
        caller: Caller,
        (stretches, parsed): (&[Stretch], Vec<Option<ParsedEvent>>),
        loaded: &Loaded,
    ) -> Result<Ahead, Unfinished> {
        if loaded.has_withheld_rows || loaded.scoped.is_some() {
            return Ok(Ahead::default());
        }
        let (limits, rows) = (&caller.setup.layout.limits, &loaded.rows);
        let (mut uses, mut effects) = (&loaded.uses[..], Effects::default());
        let count = stretches.iter().map(|it| it.count as usize).sum::<usize>().min(uses.len());
        let applied = Applied::new(rows.len(), count, uses.len() - count);
        let mut this = Ahead { applied, ..Ahead::default() };
        let mut parsed = parsed.into_iter();
        // No less than the run loop will add to the rows and outcomes.
        let mut produced_bytes = 0;
        let has_change_feed = caller.setup.layout.has_change_feed();
        for stretch in stretches {
            let mut transactions = Reader(&stretch.transactions);
            for _ in 0..stretch.count {
                let declared = next_rows(&mut uses)?;
                let Transaction::Event(stream, parcel) = Transaction::read(&mut transactions)?
                else {
                    let numbers = 2 * (declared.len() + 1);
                    produced_bytes += this.size_of(declared, rows) + numbers * NUMBER_BYTES;
                    if produced_bytes > limits.slice_bytes {
                        return Ok(this);
                    }
                    this.count += 1;
                    continue;
                };
                if loaded.lent_bytes + produced_bytes > limits.transaction_bytes
                    && this.size_of(declared, rows) > limits.transaction_bytes
                    && !planted!("an-oversized-event-runs-ahead")
                {
                    return Ok(this);
                }
                let event = caller.read((stretch.lane, stream), parcel)?;
                effects.parsed = parsed.next().flatten();
                this.apply(caller, &event, (declared, rows), &mut effects)?;
                this.count += 1;
                produced_bytes += effects.stored_bytes() + NUMBER_BYTES;
                if has_change_feed {
                    // Its outcome also takes each row before and after, and the keys that it has packed.
                    let numbers = 3 * declared.len() + 1;
                    produced_bytes += this.size_of(declared, rows) + effects.stored_bytes();
                    produced_bytes += event.packed.len() + numbers * NUMBER_BYTES;
                }
                if produced_bytes.max(this.applied.value_bytes() / 2) > limits.slice_bytes {
                    effects.encode();
                    this.last = Some(effects);
                    return Ok(this);
                }
                this.applied.push(&effects, declared);
            }
        }
        this.can_forward = loaded.lent_bytes + produced_bytes <= limits.held_bytes();
        Ok(this)
    }

    /// The size of a transaction's rows.
    fn size_of(&self, declared: &[u32], lent: &Worked) -> usize {
        let size = |row| self.applied.stored_bytes(row).or(lent.get(row).map(<[u8]>::len));
        declared.iter().filter_map(|&row| size(row as usize)).sum()
    }

    #[inline(always)]
    fn apply(
        &self,
        caller: Caller,
        event: &Event,
        (declared, lent): (&[u32], &Worked),
        effects: &mut Effects,
    ) -> Result<(), Unfinished> {
        let decoded = DecodedRows(&self.applied, declared);
        // Few calls need these: one that is sampled or held, or one with an older type of row.
        let encoded = OnceCell::<Vec<Option<Vec<u8>>>>::new();
        let encode = |key| Some(decoded.get(key)?.encode(&mut Vec::new())?.to_vec());
        let row = |key: usize| match decoded.get(key) {
            None => lent.get(declared[key] as usize),
            Some(Written::Absent) => None,
            Some(Written::Stored(row)) => Some(row),
            Some(Written::Decoded(_)) => {
                encoded.get_or_init(|| (0..declared.len()).map(encode).collect())[key].as_deref()
            }
        };
        caller.apply(event, (declared.len(), false), &row, (Some(decoded), None), effects)
    }

    /// Replaces `effects` with those of the next event, and says whether that has run ahead.
    #[inline]
    pub fn take(&mut self, event: &Event, effects: &mut Effects) -> bool {
        self.applied.pop(event.packed, effects)
            || self.last.take().map(|last| *effects = last).is_some()
    }
}
