//! The local store, and the checkpoints that go into it, against a model.

mod cache;
mod checkpoints;
mod fixture;
mod folder;
mod ledger;
mod restore;
