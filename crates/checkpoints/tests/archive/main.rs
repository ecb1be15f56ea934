//! The archive's promises, checked against a model that keeps every epoch's rows in memory.

mod checkpoints;
mod damage;
mod eras;
mod forgery;
mod garbage;
mod ledger;
mod locations;
mod s3;
mod sizes;
