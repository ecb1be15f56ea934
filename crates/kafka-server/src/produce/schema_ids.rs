//! The schema ids that the ledger must look up before it logs a batch.

use std::collections::BTreeSet;

use ledgerline_protocol::schemas::{LIKELY_IDS, MOST_PRODUCED_IDS, schema_id};

/// The ids of one batch. Stray records take no room from the others, and get no batch refused.
#[derive(Default)]
pub(super) struct SchemaIds {
    /// Each after whether it is a stray record's, so that those are dropped first.
    kept: BTreeSet<(bool, u32)>,
    has_dropped_a_likely_id: bool,
}

impl SchemaIds {
    #[inline]
    pub fn see(&mut self, value: &[u8]) {
        let Some(id) = schema_id(value) else { return };
        self.kept.insert((!LIKELY_IDS.contains(&id), id));
        if self.kept.len() > MOST_PRODUCED_IDS {
            self.has_dropped_a_likely_id |= matches!(self.kept.pop_last(), Some((false, _)));
        }
    }

    /// Whether a valid event could be rejected, as its schema would not be looked up.
    pub fn are_too_many(&self) -> bool {
        self.has_dropped_a_likely_id
    }

    pub fn finish(self) -> Vec<u32> {
        self.kept.into_iter().map(|(_, id)| id).collect()
    }
}
