//! Cells that are found only once their epoch is the oldest: those of a round, and those that were
//! given up for a flush.
//!
//! An epoch with too many keys is not planned, so that its rows can be flushed between slices. But an
//! epoch with few keys may use any number of rows in its scopes, when later ones have cells already.

use ledgerline_protocol::codec::Malformed;

use super::{Lending, Owner, Stage, USUAL_KEY_BYTES};
use crate::owner::loan::Loan;
use crate::shard::Shard;

impl Owner {
    /// Makes room between two slices of a planned epoch, and says whether it got any further.
    pub(super) fn make_room(&mut self, Shard { rows, context, .. }: &mut Shard) -> bool {
        self.reserved[0].stage = match self.reserved[0].stage {
            _ if !rows.need_room(context) => Stage::Fetching,
            Stage::MakingRoom => return rows.make_room(context),
            _ if !rows.give_up_cells() => return false,
            _ => {
                let loans = self.reserved.iter_mut().flat_map(|it| &mut it.loans);
                loans.for_each(Loan::give_up_cells);
                self.has_lost_cells = true;
                Stage::MakingRoom
            }
        };
        true
    }
}

impl Lending {
    /// Finds such cells, and sends for the rows that are in the state store.
    pub(super) fn reserve_late(&mut self, shard: &mut Shard) -> Result<(), Malformed> {
        let mut loans = Vec::from_iter(self.loans.iter_mut().filter(|loan| loan.reserves_late));
        let keys = loans.iter().map(|loan| loan.keys.len() / USUAL_KEY_BYTES).sum();
        let by_range = loans.iter_mut().map(|loan| (loan.range, loan));
        let reserved = shard.rows.in_each_range(by_range, keys, |_, range, loans| {
            loans.into_iter().try_for_each(|loan| loan.reserve(range))
        });
        reserved.into_iter().collect::<Result<(), _>>()?;
        loans.into_iter().for_each(|loan| loan.prefetch(self.epoch, shard));
        shard.rows.fetch_reserved(self.epoch, &mut shard.context);
        Ok(())
    }
}
