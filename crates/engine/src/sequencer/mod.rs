//! The sequencer: a shard's part in the lanes that it fills.
//!
//! The `cutter` makes a batch of what waits, and the `lane` reads it back from the order log. While
//! it is `in_flight`, the application `declare`s its keys, `dispatch` sends its events to their
//! executors, and `answer` puts their outcomes in order. Results leave after the batch's `receipts`.

pub(crate) mod answer;
pub(crate) mod cadence;
pub(crate) mod clock;
pub(crate) mod cutter;
pub(crate) mod declare;
pub(crate) mod dispatch;
pub(crate) mod head;
pub(crate) mod in_flight;
pub(crate) mod lane;
pub(crate) mod leadership;
pub(crate) mod queue;
pub(crate) mod reads;
pub(crate) mod receipts;
