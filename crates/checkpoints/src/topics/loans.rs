//! Letting the order log's files hold a checkpoint's produced batches, if they are on the store's own disk.
//! [`ledgerline_support::lenders`] has the idea.

use std::collections::HashMap;

use ledgerline_engine::TopicsPart;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::PartitionId;
use ledgerline_support::lenders::{BatchKey, Lenders};

use super::Shelf;
use super::segment::SegmentName;
use crate::folder;

/// The whole file is kept for as long as any record of the checkpoint. So it must be of this much use.
const LEAST_USED_PERCENT: u64 = 75;

/// Where a batch lies in a file of the order log.
#[derive(Clone, Copy)]
pub(super) struct Loan {
    /// The digest in that file's name as a segment.
    pub lender: u64,
    pub position: u64,
    pub key: BatchKey,
}

/// By each batch's partition and first offset.
pub(super) type Loans = HashMap<(PartitionId, u64), Loan>;

impl Shelf {
    /// Durably makes segments of the files that hold this part's batches. A file that cannot be linked, as
    /// from another disk, lends nothing. This blocks.
    pub(super) fn borrow(&self, lenders: &Lenders, epoch: Epoch, part: &TopicsPart) -> Loans {
        let (lenders, mut loans) = (lenders.all(), Loans::new());
        let Some(own_folder) = self.objects.folder_to_link_into(&self.folder) else { return loans };
        if lenders.is_empty() {
            return loans;
        }
        let mut wanted = HashMap::<BatchKey, Vec<_>>::new();
        let batches = part.shown.iter().flat_map(|shown| shown.iter());
        for (id, batch) in batches.filter(|(id, _)| id.is_source()) {
            if let Some(key) = BatchKey::of(&batch.bytes) {
                wanted.entry(key).or_default().push((*id, batch.first));
            }
        }
        for lender in lenders {
            let held =
                Vec::from_iter(lender.positions.iter().filter(|(key, _)| wanted.contains_key(key)));
            let used_bytes: u64 = held.iter().map(|(key, _)| key.bytes as u64).sum();
            if used_bytes * 100 < lender.bytes * LEAST_USED_PERCENT {
                continue;
            }
            let name = SegmentName { epoch, time_ms: part.time_ms, digest: lender.checksum };
            let link = own_folder.join(name.path("").trim_start_matches('/'));
            if let Err(error) = folder::link(&lender.path, lender.bytes, &link) {
                tracing::debug!(%error, "a file of the order log is copied into segments");
                continue;
            }
            for (&key, &position) in held {
                let loan = Loan { lender: lender.checksum, position, key };
                loans.extend(wanted.remove(&key).into_iter().flatten().map(|place| (place, loan)));
            }
        }
        if !loans.is_empty() && folder::sync(&own_folder).is_err() {
            loans.clear();
        }
        loans
    }
}
