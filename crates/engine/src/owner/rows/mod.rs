//! A shard's rows. They are cut into ranges of slots that share nothing, so jobs can work on them side
//! by side. A job [finds](RangeRows::find) an epoch's rows, [reads](RangeRows::read) them to lend them,
//! and [writes](RangeRows::write) those that come back.
//!
//! Each table has one home, which no result and no payload depends on.
//!
//! - A [resident] table is all here, and changes in place.
//! - Any other is in the state store. The rows that epochs have touched since its last checkpoint
//!   are in [generations], which are also what a checkpoint saves. Other rows are [cold]. A new row
//!   needs no fetch, as a [filter](key_filter) knows that the state store lacks it.
//!
//! A table [moves] between the two under load. An ordered one can be [scanned](scan) in either.
//!
//! An expired row is read as absent, so nobody can tell whether this replica's state store has dropped
//! it yet.
//!
//! [`Rows`] stays on the engine's thread. While a range is *away* in a job, it keeps that range's mail,
//! and goes by its last account. Only making [room] needs all ranges at home.

mod arena;
mod changes;
mod cold;
mod fetch;
mod generation;
mod generations;
mod handle;
mod hashed_rows;
mod index;
mod key_filter;
mod moves;
mod ordered_rows;
mod prefetch;
mod probe;
mod range;
mod resident;
mod room;
mod scan;
mod slot_rows;
mod sort_key;
mod write_log;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::saved::rows_in;
use ledgerline_protocol::{Epoch, RangeId};

pub use self::changes::Changes;
use self::fetch::Purpose;
pub use self::fetch::{Fetch, Fetched};
use self::generation::Generation;
pub use self::handle::RowHandle;
pub use self::key_filter::KeyFilter;
use self::moves::Moves;
pub use self::moves::SlotCopies;
pub use self::prefetch::prefetch;
pub use self::range::{Cold, RangeRows};
pub use self::resident::{
    EvictedTable, MOST_RESIDENT_SLOT_BYTES, ResidentTable, most_resident_row_bytes,
};
pub(crate) use self::scan::Page;
pub(crate) use self::scan::run_on;
pub use self::scan::{Asker, Merge, PinnedScan};
pub use self::slot_rows::SlotRows;
use crate::context::Context;
use crate::timers::Timers;
use crate::{Output, Setup};

pub(crate) struct Rows {
    homes: Vec<Home>,
    first_range: RangeId,
    moves: Moves,
    /// Whether the state store is taking in a flush, so that it must not be read.
    is_flushing: bool,
    /// Whether a search for timers waits for the ranges to come home.
    is_search_due: bool,
    /// The last checkpoint or part whose rows the state store has.
    stored: Epoch,
    /// The last part that is set aside and not yet stored. No flush may overtake it.
    set_aside: Option<Epoch>,
    /// The epoch of every fetch of rows that is under way.
    fetching: Vec<Epoch>,
    /// How many scans are under way.
    scanning: usize,
}

/// A range, and what is known of it while it is away.
struct Home {
    /// The lock is for a replica that ends, and needs its resident tables back from a running job.
    rows: Arc<Mutex<RangeRows>>,
    slots: Range<u16>,
    is_away: bool,
    /// Answers that have come while it was away.
    mail: Vec<Fetched>,
    /// These are as of its last account.
    frozen: VecDeque<(Epoch, Arc<Generation>)>,
    open_bytes: u64,
    open_memory_bytes: u64,
    /// What each resident table takes, in the order of their ids.
    resident_bytes: Vec<usize>,
}

/// A range that is away.
pub(crate) struct LentRange(Arc<Mutex<RangeRows>>);

impl LentRange {
    /// Its rows. No code of the application may run while they are held, as that may never return.
    pub fn lock(&self) -> MutexGuard<'_, RangeRows> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Home {
    fn rows(&mut self) -> &mut RangeRows {
        let rows = Arc::get_mut(&mut self.rows).expect("the range is at home");
        rows.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Rows {
    pub fn new(setup: &Setup) -> Rows {
        let ranges: Vec<_> = setup.layout.ranges_of(setup.node.shard).collect();
        let home = |(id, slots): &(RangeId, Range<u16>)| Home {
            rows: Arc::new(RangeRows::new(setup, *id, slots.clone(), ranges.len()).into()),
            slots: slots.clone(),
            is_away: false,
            mail: Vec::new(),
            frozen: VecDeque::new(),
            open_bytes: 0,
            open_memory_bytes: 0,
            resident_bytes: Vec::new(),
        };
        Rows {
            homes: ranges.iter().map(home).collect(),
            first_range: ranges[0].0,
            moves: Moves::default(),
            is_flushing: false,
            is_search_due: false,
            stored: Epoch(0),
            set_aside: None,
            fetching: Vec::new(),
            scanning: 0,
        }
    }

    fn index_of(&self, range: RangeId) -> usize {
        usize::from(range.0 - self.first_range.0)
    }

    fn are_all_home(&self) -> bool {
        self.homes.iter().all(|home| !home.is_away)
    }

    /// Gives a range to a job, unless it is away already.
    pub fn take(&mut self, range: RangeId) -> Option<LentRange> {
        assert!(!self.is_flushing, "no range is used during a flush");
        let index = self.index_of(range);
        let home = &mut self.homes[index];
        (!std::mem::replace(&mut home.is_away, true)).then(|| LentRange(home.rows.clone()))
    }

    /// Takes a range back from its job.
    pub fn put_back(
        &mut self,
        lent: LentRange,
        timers: Option<&mut Timers>,
        context: &mut Context,
    ) {
        let index = self.index_of(lent.lock().id);
        drop(lent);
        self.homes[index].is_away = false;
        self.take_account(index, timers, context);
        self.evict_unfit(&[], context);
    }

    /// Gives a range its mail, passes on what it has to say, and notes how large it is.
    fn take_account(&mut self, index: usize, timers: Option<&mut Timers>, context: &mut Context) {
        let mail = std::mem::take(&mut self.homes[index].mail);
        let rows = self.homes[index].rows();
        mail.into_iter().for_each(|fetched| rows.fill(fetched));
        rows.forget_stored(self.stored);
        for fetch in rows.take_fetches() {
            match fetch.purpose {
                Purpose::Page(..) => self.scanning += 1,
                _ => self.fetching.push(fetch.epoch),
            }
            context.output(Output::Fetch(fetch));
        }
        if let Some(timers) = timers {
            for (epoch, writes) in rows.timer_writes.drain(..) {
                rows_in(&writes).for_each(|(key, row)| timers.handle_write(epoch, key, row));
            }
        }
        self.measure(index);
    }

    fn measure(&mut self, index: usize) {
        let home = &mut self.homes[index];
        let (mut frozen, mut resident_bytes) =
            (std::mem::take(&mut home.frozen), std::mem::take(&mut home.resident_bytes));
        let rows = home.rows();
        self.moves.review(rows, &mut resident_bytes);
        let generations = &rows.generations;
        if !frozen.iter().map(|it| it.0).eq(generations.frozen.iter().map(|it| it.0)) {
            frozen.clone_from(&generations.frozen);
        }
        (home.open_bytes, home.open_memory_bytes) =
            (generations.open.bytes(), generations.open.memory_bytes());
        (home.frozen, home.resident_bytes) = (frozen, resident_bytes);
    }

    /// Takes the state store's answer. Returns it if it is a scan's.
    pub fn fill(&mut self, fetched: Fetched) -> Option<Page> {
        let epoch = fetched.epoch;
        let range = match fetched.purpose {
            Purpose::Rows { range, .. } => range,
            Purpose::Page(asker, index) => {
                self.scanning -= 1;
                return Some(Page { epoch, asker, index, bytes: fetched.rows });
            }
            Purpose::Unused => panic!("a replica gets only the answers to its own fetches"),
        };
        assert!(fetched.bytes() > 0, "the state store must answer the first key of a fetch");
        let index = self.fetching.iter().position(|&fetching| fetching == epoch);
        self.fetching.swap_remove(index.expect("a fetch is answered once"));
        let index = self.index_of(range);
        let home = &mut self.homes[index];
        match home.is_away {
            true => home.mail.push(fetched),
            false => home.rows().fill(fetched),
        }
        None
    }

    /// Whether every fetch of rows up to this epoch has been answered.
    pub fn are_fetched(&self, epoch: Epoch) -> bool {
        self.fetching.iter().all(|&fetching| fetching > epoch)
    }

    /// The changes that ended at this epoch, if it was a checkpoint.
    pub fn frozen_at(&self, epoch: Epoch, context: &Context) -> Option<Changes> {
        let frozen = |home: &Home| {
            let (_, rows) = home.frozen.iter().find(|(checkpoint, _)| *checkpoint == epoch)?;
            Some((home.slots.clone(), rows.clone()))
        };
        let generations = Vec::from_iter(self.homes.iter().filter_map(frozen));
        assert!([0, self.homes.len()].contains(&generations.len()), "every range saves");
        let spill = context.setup.spill.clone();
        (!generations.is_empty()).then_some(Changes { generations, spill })
    }

    /// Drops the generations that the state store has taken in.
    pub fn forget_stored(&mut self, stored: Epoch) {
        self.stored = self.stored.max(stored);
        for home in &mut self.homes {
            home.frozen.retain(|(checkpoint, _)| *checkpoint > stored);
            if !home.is_away {
                home.rows().forget_stored(stored);
            }
        }
        self.set_aside.take_if(|last| *last <= stored);
    }

    /// The same for a part whose rows the state store has taken in ahead of their checkpoint.
    pub fn forget_set_aside(&mut self, part: Epoch) {
        self.forget_stored(part);
        self.set_aside = Some(part);
    }
}
