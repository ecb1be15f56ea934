//! The sequencer: a shard's part in the lanes that it fills.
//!
//! Each kind of input waits in an `intake`. The `cutter` makes a batch of those, and the `lane` reads
//! it back from the order log. From then on it is among the shard's `batches`: the application
//! `declare`s its keys, the [`hub`](crate::hub) has its events run, and `answer` puts their
//! outcomes in order. Results leave once the lane's `receipts` cover them.

pub(crate) mod answer;
pub(crate) mod batches;
pub(crate) mod cadence;
pub(crate) mod clock;
pub(crate) mod cutter;
pub(crate) mod declare;
mod digests;
pub(crate) mod events;
pub(crate) mod head;
pub(crate) mod intake;
pub(crate) mod lane;
pub(crate) mod leadership;
pub(crate) mod pages;
mod parts;
mod pass_on;
pub(crate) mod receipts;
