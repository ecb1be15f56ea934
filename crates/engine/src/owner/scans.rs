//! An owner's part in clients' scans.
//!
//! ```text
//! sequencer --Declare--> planner --Plan--> owner --Pages--> sequencer
//! ```
//!
//! An epoch's scans come before all its transactions in the serial order. So they join no group and
//! need no executor. They start between the last return of the epoch before and the first of their
//! own, and the [state store is read](super::rows::PinnedScan) while later epochs run.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Epoch, LaneId, Name, Scan, Step};

use crate::Stop;
use crate::planner::plan::Plan;
use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct Scans {
    /// The epochs that owe pages.
    epochs: BTreeMap<Epoch, Owed>,
    /// What the scans under way have pinned.
    pinned_bytes: usize,
}

struct Owed {
    time: LedgerTime,
    waiting: VecDeque<(LaneId, Scan)>,
    started: Vec<Started>,
    unanswered: usize,
}

struct Started {
    lane: LaneId,
    pinned_bytes: usize,
    page: Vec<u8>,
}

impl Scans {
    /// Takes a plan's scans.
    pub fn handle_plan(&mut self, epoch: Epoch, plan: &mut Plan) {
        let (unanswered, waiting) = (plan.scans.len(), std::mem::take(&mut plan.scans).into());
        let owed = Owed { time: plan.time, waiting, started: Vec::new(), unanswered };
        self.epochs.extend((unanswered > 0).then_some((epoch, owed)));
    }

    /// Starts a scan of the oldest epoch whose rows have not come back, and says whether it could.
    pub fn start_one(&mut self, epoch: Epoch, shard: &mut Shard) -> bool {
        // A scan pins every delete that it must pass, and those may be many.
        let has_room = self.pinned_bytes <= shard.context.layout().limits.read_bytes;
        let Some(owed) = self.epochs.get_mut(&epoch).filter(|_| has_room) else { return false };
        let Some((lane, scan)) = owed.waiting.pop_front() else { return false };
        let place = (epoch, owed.started.len());
        let pinned_bytes = shard.rows.start_scan(scan, place, owed.time, &mut shard.context);
        owed.started.push(Started { lane, pinned_bytes, page: Vec::new() });
        self.pinned_bytes += pinned_bytes;
        true
    }

    /// Whether an epoch's rows may come back.
    pub fn have_started(&self, epoch: Epoch) -> bool {
        self.epochs.get(&epoch).is_none_or(|owed| owed.waiting.is_empty())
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
        shard.rows.end_scan();
        let owed = self.epochs.get_mut(&epoch).expect("an epoch stays open for its scans");
        self.pinned_bytes -= owed.started[index].pinned_bytes;
        (owed.started[index].page, owed.unanswered) = (page, owed.unanswered - 1);
        if owed.unanswered > 0 {
            return Ok(());
        }
        let mut bodies = BTreeMap::<LaneId, Vec<u8>>::new();
        for Started { lane, page, .. } in std::mem::take(&mut owed.started) {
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
