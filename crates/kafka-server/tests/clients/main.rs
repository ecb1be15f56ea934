//! Stock clients and Kafka's own tools, over real sockets, against a ledger in memory whose commits
//! take time.

mod librdkafka;
#[path = "../memory_ledger/mod.rs"]
mod memory_ledger;
mod port;
mod programs;
mod proxy;
mod stage;
mod stock;
mod tools;
