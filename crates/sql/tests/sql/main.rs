//! The compiler and the evaluator, mostly beside a real PostgreSQL.

mod applications;
mod declaring;
mod engine;
mod events;
mod generator;
mod memory;
mod postgres;
mod random;
mod refusals;
mod steps;
mod versions;

const BANK: &str = include_str!("../../../../examples/sql/bank.sql");
const TALLYWAY: &str = include_str!("../../../../examples/sql/tallyway.sql");
