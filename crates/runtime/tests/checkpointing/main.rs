//! Checkpoints on their way out of a node's store and back into it, against a model.

mod checkpoints;
mod collected;
#[expect(dead_code, reason = "the store's own tests use the rest")]
#[path = "../../../state/tests/store/fixture.rs"]
mod fixture;
mod histories;
mod ledger;
mod restore;
