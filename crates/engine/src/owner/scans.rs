//! An owner's part in clients' scans.
//!
//! ```text
//! sequencer --Declare--> planner --Plan--> owner --Pages--> sequencer
//! ```
//!
//! An epoch's scans come before all its transactions in the serial order. So they join no group and
//! need no executor. They start between the last return of the epoch before and the first of their
//! own, and the [state store is read](super::rows::PinnedScan) while later epochs run.

use std::collections::BTreeMap;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Epoch, LaneId, Name, Scan, Step};

use crate::Stop;
use crate::owner::rows::Asker;
use crate::planner::plan::Plan;
use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct Scans {
    /// The epochs that owe pages.
    epochs: BTreeMap<Epoch, Owed>,
}

struct Owed {
    time: LedgerTime,
    /// Empty once they have started.
    scans: Vec<Scan>,
    /// For each scan, the lane that asks, and its page once that is here.
    pages: Vec<(LaneId, Vec<u8>)>,
    unanswered: usize,
}

/// Starts scans, of the rows as they are now. Returns the pages that are at hand, with their indexes.
pub(super) fn scan(
    scans: Vec<Scan>,
    at: (Epoch, LedgerTime),
    asker: Asker,
    shard: &mut Shard,
) -> Vec<(usize, Vec<u8>)> {
    let (count, layout) = (scans.len(), shard.context.layout());
    let by_range = scans.into_iter().enumerate().map(|it| (layout.range_of(&it.1.start), it));
    let pages = shard.rows.in_each_range(by_range, count, |_, range, scans| {
        let indexes = Vec::from_iter(scans.iter().map(|(index, _)| *index));
        indexes.into_iter().zip(range.scan(at, asker, scans))
    });
    pages.into_iter().flatten().filter_map(|(index, page)| Some((index, page?))).collect()
}

impl Scans {
    /// Takes a plan's scans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let unanswered = plan.scans.len();
        let (pages, scans) =
            plan.scans.drain(..).map(|(lane, it)| ((lane, Vec::new()), it)).unzip();
        let owed = Owed { time: plan.time, scans, pages, unanswered };
        self.epochs.extend((unanswered > 0).then_some((epoch, owed)));
    }

    /// Waits for the pages of an epoch's scans, which these lanes ask for and the caller starts.
    pub fn expect(&mut self, epoch: Epoch, lanes: impl Iterator<Item = LaneId>) {
        let pages = Vec::from_iter(lanes.map(|lane| (lane, Vec::new())));
        let (time, unanswered) = (LedgerTime::START, pages.len());
        let owed = Owed { time, scans: Vec::new(), pages, unanswered };
        self.epochs.extend((unanswered > 0).then_some((epoch, owed)));
    }

    /// Starts the scans of the oldest epoch whose rows have not come back, and says whether it had any.
    pub fn start(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<bool, Stop> {
        let owed = self.epochs.get_mut(&epoch).filter(|owed| !owed.scans.is_empty());
        let Some(Owed { scans, time, .. }) = owed else { return Ok(false) };
        let pages = scan(std::mem::take(scans), (epoch, *time), Asker::Client, shard);
        pages
            .into_iter()
            .try_for_each(|(index, page)| self.handle_page((epoch, index), page, shard))?;
        Ok(true)
    }

    pub fn are_answered(&self, epoch: Epoch) -> bool {
        !self.epochs.contains_key(&epoch)
    }

    /// Takes a scan's page. With an epoch's last, each lane gets its own, in the order asked for.
    pub fn handle_page(
        &mut self,
        (epoch, index): (Epoch, usize),
        page: Vec<u8>,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        let owed = self.epochs.get_mut(&epoch).expect("an epoch stays open for its scans");
        (owed.pages[index].1, owed.unanswered) = (page, owed.unanswered - 1);
        if owed.unanswered > 0 {
            return Ok(());
        }
        let mut bodies = BTreeMap::<LaneId, Vec<u8>>::new();
        for (lane, page) in std::mem::take(&mut owed.pages) {
            bodies.entry(lane).or_default().put_bytes(&page);
        }
        self.epochs.remove(&epoch);
        let (step, from) = (Step::Pages, shard.context.shard().0);
        bodies.into_iter().try_for_each(|(LaneId(to), body)| {
            // A payload is charged only for its length, so it gets no spare room.
            let name = Name { epoch, slice: 0, step, from, to };
            shard.send(shard.context.setup.payload(name, body.to_vec()))
        })
    }
}
