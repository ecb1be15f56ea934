//! The local store, and the checkpoints that go into it, against a model.

mod cache;
mod fixture;
mod folder;
