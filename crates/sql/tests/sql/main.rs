//! The compiler and the evaluator, mostly beside a real PostgreSQL.

mod applications;
mod declaring;
mod decoded;
mod engine;
mod events;
mod generator;
mod loading;
mod memory;
mod new_files;
mod postgres;
mod random;
mod reasons;
mod refusals;
mod steps;
mod versions;

const BANK: &str = include_str!("../../../../examples/sql/bank.sql");
const TALLYWAY: &str = include_str!("../../../../examples/sql/tallyway.sql");
