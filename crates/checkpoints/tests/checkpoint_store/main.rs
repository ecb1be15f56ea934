//! The checkpoint store's promises, checked against a model that keeps every epoch's rows in
//! memory.

mod checkpoints;
mod configurations;
mod copies;
mod credentials;
mod crowds;
mod damage;
mod documents;
mod forgery;
mod garbage;
mod ledger;
mod loans;
mod locations;
mod lost_objects;
mod s3;
mod sizes;
mod topics;
