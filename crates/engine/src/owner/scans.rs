//! An owner's part in clients' scans.
//!
//! ```text
//! lane --Keys--> owner --Pages--> lane
//! ```
//!
//! An epoch's scans come before all its transactions in the serial order, so they never go to the hub.
//! They start between the last return of the epoch before and the first of their own, and the
//! [state store is read](super::rows::PinnedScan) while later epochs run.

use std::collections::BTreeMap;

use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{Epoch, LaneId, Name, Step};

use crate::Stop;
use crate::shard::Shard;

#[derive(Default)]
pub(crate) struct Scans {
    /// The epochs that owe pages.
    epochs: BTreeMap<Epoch, Owed>,
}

struct Owed {
    /// For each scan, the lane that asks, and its page once that is here.
    pages: Vec<(LaneId, Vec<u8>)>,
    unanswered: usize,
}

impl Scans {
    /// Waits for the pages of an epoch's scans, which these lanes ask for and the caller starts.
    pub fn expect(&mut self, epoch: Epoch, lanes: impl Iterator<Item = LaneId>) {
        let pages = Vec::from_iter(lanes.map(|lane| (lane, Vec::new())));
        let unanswered = pages.len();
        let owed = Owed { pages, unanswered };
        self.epochs.extend((unanswered > 0).then_some((epoch, owed)));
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
