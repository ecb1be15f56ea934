//! What an owner holds: its shard's [`rows`], and the pages that it owes to clients' [`scans`].
//!
//! Its part in each epoch, lending those rows and taking them back, is in [`hub`](crate::hub).

pub(crate) mod rows;
pub(crate) mod scans;
