//! Recognises a commit that a newer one has overtaken.
//!
//! A client that gives a connection up commits again on a newer one, and the network may still deliver
//! the first request. Commits carry no sequence, so the order of connections has to stand in for one.
//! Only a commit that would undo something is doubted, as some clients use several connections at once.
//! Epochs order a connection against what another coordinator has written.

use std::collections::BTreeMap;

use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{Committed, GroupEpochs, PartitionId};

/// A node numbers its connections in the order in which they are opened, after the newest epoch that it
/// knows of then. Nothing on a connection was sent before the commits of that epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionNumber(pub Epoch, pub u64);

/// One entry for each of a group's stored offsets. The ledger's bound on those bounds these too.
#[derive(Default)]
pub(super) struct CommitOrder(BTreeMap<PartitionId, Latest>);

#[derive(Default)]
struct Latest {
    offset: i64,
    /// No older connection may lower the offset.
    set_by: ConnectionNumber,
    /// No older connection may raise it either.
    lowered_by: ConnectionNumber,
}

impl CommitOrder {
    /// A connection is newer than a stored write if it was opened after the write's epoch, or is `next`
    /// or later. The latter lets clients through a node that lags.
    pub fn loaded(
        offsets: &BTreeMap<PartitionId, Committed>,
        epochs: GroupEpochs,
        next: ConnectionNumber,
    ) -> Self {
        let first_after =
            |epoch: Option<Epoch>| next.min(ConnectionNumber(epoch.unwrap_or_default(), 0));
        let set_by = first_after(epochs.written);
        let lowered_by = first_after(epochs.stepped_back);
        let latest = |offset| Latest { offset, set_by, lowered_by };
        CommitOrder(offsets.iter().map(|(id, stored)| (*id, latest(stored.offset))).collect())
    }

    pub fn is_overtaken(
        &self,
        offsets: &BTreeMap<PartitionId, Committed>,
        by: ConnectionNumber,
    ) -> bool {
        offsets.iter().any(|(id, Committed { offset, .. })| {
            self.0.get(id).is_some_and(|latest| {
                (*offset < latest.offset && by < latest.set_by)
                    || (*offset != latest.offset && by < latest.lowered_by)
            })
        })
    }

    /// Returns whether the commit lowers an offset.
    pub fn note(
        &mut self,
        offsets: &BTreeMap<PartitionId, Committed>,
        by: ConnectionNumber,
    ) -> bool {
        let mut steps_back = false;
        for (id, &Committed { offset, .. }) in offsets {
            let latest = self.0.entry(*id).or_default();
            if offset < latest.offset {
                latest.lowered_by = by;
                steps_back = true;
            } else if offset > latest.offset {
                latest.lowered_by = latest.lowered_by.min(by);
            }
            latest.set_by = if offset == latest.offset { latest.set_by.max(by) } else { by };
            latest.offset = offset;
        }
        steps_back
    }

    pub fn forget<'a>(&mut self, partitions: impl Iterator<Item = &'a PartitionId>) {
        partitions.for_each(|partition| _ = self.0.remove(partition));
    }

    /// The new generation's number fences every commit that was sent before.
    pub fn begin_generation(&mut self) {
        for latest in self.0.values_mut() {
            *latest = Latest { offset: latest.offset, ..Latest::default() };
        }
    }
}
