//! Stock Kafka clients, with their default settings, against real ledgers that serve their own topics.

mod access;
mod contract;
mod faults;
mod groups;
mod idempotence;
#[path = "../../../../crates/kafka-server/tests/clients/librdkafka.rs"]
mod librdkafka;
mod moving;
mod pauses;
#[path = "../../../../crates/kafka-server/tests/clients/programs.rs"]
mod programs;
mod proxy;
mod sql;
mod sql_deploy;
mod stage;
mod tools;
