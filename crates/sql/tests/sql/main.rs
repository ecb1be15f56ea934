//! The compiler and the evaluator, mostly beside a real PostgreSQL.

mod applications;
mod declaring;
mod events;
mod generator;
mod memory;
mod postgres;
mod random;
mod refusals;

const BANK: &str = include_str!("applications/bank.sql");
const TALLYWAY: &str = include_str!("applications/tallyway.sql");
