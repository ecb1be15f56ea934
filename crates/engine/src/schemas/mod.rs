//! Events, results and outputs in a schema registry's formats.
//!
//! The `gate` lets an event into a batch only with the answer for its schema's id, so `events` can
//! decode it from the order log alone. Results and outputs are made as JSON, and `records` then
//! writes them in the schemas that the layout holds.

pub(crate) mod events;
pub(crate) mod gate;
pub(crate) mod records;
pub(crate) mod undeclared;
