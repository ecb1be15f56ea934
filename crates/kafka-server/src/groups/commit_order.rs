//! Recognises a commit that a newer one has overtaken.
//!
//! A client that gives a connection up commits again on a newer one, and the network may still deliver
//! the first request. Commits carry no sequence, so the order of connections has to stand in for one.
//! Only a commit that would undo something is doubted, as some clients use several connections at once.

use std::collections::BTreeMap;

use ledgerline_protocol::topics::{Committed, PartitionId};

/// A node numbers its connections in the order in which they are opened.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionNumber(pub u64);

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
    /// Any connection before `next` may be older than the one that another node got these offsets on.
    pub fn loaded(offsets: &BTreeMap<PartitionId, Committed>, next: ConnectionNumber) -> Self {
        let latest = |offset| Latest { offset, set_by: next, ..Latest::default() };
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

    pub fn note(&mut self, offsets: &BTreeMap<PartitionId, Committed>, by: ConnectionNumber) {
        for (id, &Committed { offset, .. }) in offsets {
            let latest = self.0.entry(*id).or_default();
            if offset < latest.offset {
                latest.lowered_by = by;
            } else if offset > latest.offset {
                latest.lowered_by = latest.lowered_by.min(by);
            }
            latest.set_by = if offset == latest.offset { latest.set_by.max(by) } else { by };
            latest.offset = offset;
        }
    }

    /// The new generation's number fences every commit that was sent before.
    pub fn begin_generation(&mut self) {
        for latest in self.0.values_mut() {
            *latest = Latest { offset: latest.offset, ..Latest::default() };
        }
    }
}
