//! The local store, and the checkpoints that go into it, against a model.

mod cache;
mod checkpoints;
mod collected;
mod fixture;
mod folder;
mod histories;
mod ledger;
mod restore;
