//! The server's side of Kafka's protocol, so that stock clients can talk straight to a ledger.
//!
//! It is no general broker. It stores nothing and numbers nothing: it checks requests, and turns
//! them into calls of a [`Ledger`]. Topics are fixed, and there are no transactions.
//!
//! | part | is |
//! | --- | --- |
//! | [`Ledger`], [`Clock`] | all that the protocol needs from outside |
//! | [`Cluster`] | a ledger's nodes and topics, as one node sees them |
//! | [`Broker`] | what one node's connections share: memory, tokens and its consumer groups |
//! | [`Connection`] | one client's requests in, and its responses out, in order |
//! | [`serve`] | a tokio shell around those |
//! | [`proxy()`] | a process beside the clients, which moves their connections away from a silent node |
//!
//! Everything but the last two has no socket, thread, clock or randomness of its own, and runs under
//! any executor.
//!
//! Three rules keep clients from losing or doubling records. Overload delays answers and stops the
//! reading, and is never an error. A batch whose outcome is unknown ends its connection, and gets no
//! error code. And a replica that lags makes a consumer wait, and never says "out of range".

mod access;
mod admin;
mod broker;
mod cluster;
mod connection;
mod fetch;
mod groups;
mod ledger;
mod line;
mod listener;
mod marks;
mod memory;
mod metadata;
mod newcomers;
mod offsets;
mod produce;
mod proxy;
mod relay;
mod transfer;
mod wire;

pub use access::Gatekeeper;
pub use broker::{Broker, Openness, Settings, Usage};
pub use cluster::{Cluster, Node, Topic};
pub use connection::Connection;
pub use ledger::{Clock, Ledger, ProducedBatch, Reply, Unavailable};
pub use listener::{TokioClock, serve};
pub use marks::{Marks, Whereabouts};
pub use memory::Room;
pub use proxy::{Directions, DirectionsSource, ProxySettings, TokenSource, proxy};
pub use wire::{Close, Response};
