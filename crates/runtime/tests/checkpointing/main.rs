//! Checkpoints on their way out of a node's state store and back into it, against a model.

mod checkpoints;
mod collected;
#[expect(dead_code, reason = "the state store's own tests use the rest")]
#[path = "../../../state/tests/state_store/fixture.rs"]
mod fixture;
mod histories;
mod images;
mod keys;
mod ledger;
mod model;
mod moves;
mod outage;
mod receipts;
mod restore;
