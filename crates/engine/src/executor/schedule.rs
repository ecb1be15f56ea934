//! Dealing an executor's transactions out to a few [tracks](crate::executor::tracks), by their dependency graph.
//!
//! Each track has its own copy of the rows that it uses. So a transaction depends only on the last
//! one before it that may write each of its rows, and never on an earlier reader. If that writer is
//! on another track, it *hands the row over*. This needs only the plan, so it is done while the
//! rows are still on their way.

use ledgerline_protocol::codec::Reader;

use crate::planner::plan::Use;

/// More tracks would mostly wait for each other.
pub const MOST_TRACKS: usize = 4;

/// Times are estimated in units of which a transaction takes this many.
const TRANSACTION_COST: u32 = 8;
/// Tracks cost CPU, so they must promise to take at most this many tenths of a serial run's time.
const MOST_TENTHS: u32 = 7;
const NO_COPY: u32 = u32::MAX;

pub(crate) struct Schedule {
    /// For each transaction in serial order, its track and how many keys it has.
    pub transactions: Vec<(u8, u32)>,
    /// For each track, the keys of its transactions.
    pub steps: Vec<Vec<Step>>,
    /// By their numbers in the plan.
    pub rows: Vec<Row>,
    pub hand_overs: u32,
}

/// What a track does about one key of one transaction.
pub(crate) struct Step {
    pub source: Source,
    /// The number under which it hands the row over afterwards, if another track needs it.
    pub hand_over: Option<u32>,
}

/// Where a track finds a row. Unless it has a copy, it makes one, which gets its next number.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    Copy(u32),
    /// Nobody has written it yet. `is_first` if no earlier transaction uses it at all.
    Lent {
        row: u32,
        is_first: bool,
    },
    HandOver(u32),
}

pub(crate) struct Row {
    pub lender: u32,
    /// The track and the step that last declared that it writes the row.
    pub writer: Option<(u8, u32)>,
    /// When that writer is expected to have run.
    written_at: u32,
    /// The number of each track's copy, if that is up to date.
    pub copies: [u32; MOST_TRACKS],
}

/// A track while it is being dealt to.
#[derive(Clone, Copy, Default)]
struct Hand {
    busy_until: u32,
    copies: u32,
}

impl Schedule {
    /// Gives each transaction to the track on which it would end first, if a hand-over takes as
    /// long as `delay` transactions. `None` if that gains too little, or if `uses` is malformed,
    /// which a serial run will report.
    pub fn new(uses: &[u8], tracks: usize, delay: u32) -> Option<Schedule> {
        let mut this = Schedule {
            transactions: Vec::with_capacity(uses.len() / 4),
            steps: (0..tracks).map(|_| Vec::with_capacity(uses.len() / tracks)).collect(),
            rows: Vec::with_capacity(uses.len() / 2),
            hand_overs: 0,
        };
        let (mut uses, mut keys) = (Reader(uses), Vec::new());
        let hands = &mut [Hand::default(); MOST_TRACKS][..tracks];
        while !uses.is_empty() {
            this.read_keys(&mut uses, &mut keys)?;
            let ends = (0..).zip(&*hands).map(|(track, hand)| {
                let rows = keys.iter().map(|&(row, ..)| &this.rows[row as usize]);
                let is_elsewhere =
                    |row: &&Row| row.writer.is_some() && row.copies[usize::from(track)] == NO_COPY;
                let (mut start, mut fetched) = (hand.busy_until, 0);
                for row in rows.filter(is_elsewhere) {
                    start = start.max(row.written_at + delay * TRANSACTION_COST);
                    fetched += 1;
                }
                let end = start + TRANSACTION_COST + fetched * delay;
                // A row that stays where it is will often be needed there again.
                (end + 2 * fetched * delay * TRANSACTION_COST, end, track)
            });
            let (_, end, track) = ends.min()?;
            let hand = &mut hands[usize::from(track)];
            hand.busy_until = end;
            keys.iter().for_each(|&key| this.add_step(track, hand, key));
            this.transactions.push((track, keys.len() as u32));
        }
        let time = hands.iter().map(|hand| hand.busy_until).max()?;
        let serial_time = this.transactions.len() as u32 * TRANSACTION_COST;
        (time * 10 <= serial_time * MOST_TENTHS).then_some(this)
    }

    /// Reads a transaction's keys: each one's row, whether it may be written, and whether it is new.
    #[inline]
    fn read_keys(&mut self, uses: &mut Reader, keys: &mut Vec<(u32, bool, bool)>) -> Option<()> {
        keys.clear();
        for _ in 0..uses.count().ok()? {
            keys.push(match Use::read(uses).ok()? {
                (Use::Again(row), writes) if row < self.rows.len() => (row as u32, writes, false),
                (Use::Again(_), _) => return None,
                (Use::NextFrom(lender), writes) => {
                    let (lender, copies) = (lender.try_into().ok()?, [NO_COPY; MOST_TRACKS]);
                    self.rows.push(Row { lender, writer: None, written_at: 0, copies });
                    (self.rows.len() as u32 - 1, writes, true)
                }
            });
        }
        Some(())
    }

    #[inline]
    fn add_step(&mut self, track: u8, hand: &mut Hand, key: (u32, bool, bool)) {
        let (number, writes, is_first) = key;
        let (row, here) = (&mut self.rows[number as usize], usize::from(track));
        let source = match (row.copies[here], row.writer) {
            (NO_COPY, None) => Source::Lent { row: number, is_first },
            (NO_COPY, Some((track, step))) => {
                let writer = &mut self.steps[usize::from(track)][step as usize];
                Source::HandOver(*writer.hand_over.get_or_insert_with(|| {
                    self.hand_overs += 1;
                    self.hand_overs - 1
                }))
            }
            (copy, _) => Source::Copy(copy),
        };
        if row.copies[here] == NO_COPY {
            row.copies[here] = hand.copies;
            hand.copies += 1;
        }
        if writes {
            let copy = row.copies[here];
            if !planted!("a-track-keeps-a-stale-copy") {
                row.copies = [NO_COPY; MOST_TRACKS];
            }
            row.copies[here] = copy;
            row.writer = Some((track, self.steps[here].len() as u32));
            row.written_at = hand.busy_until;
        }
        self.steps[here].push(Step { source, hand_over: None });
    }
}
