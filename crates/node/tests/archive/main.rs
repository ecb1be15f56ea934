//! The archive's promises, checked against a model that keeps every epoch's rows in memory.

mod checkpoints;
mod damage;
mod forgery;
mod garbage;
mod ledger;
mod locations;
mod s3;
