//! A thin Kafka client that reads and writes whole batches.
//!
//! Stock clients work record by record, and hide what Ledgerline needs to control: producer ids
//! and sequences, leader epochs, and which connection carried a request. This one hides little.
//!
//! - A [`Client`] keeps the cluster's [`Metadata`] fresh, and makes the rare administrative calls.
//! - A [`Connection`] carries pipelined requests to one broker. It never reconnects or retries.
//! - [`Security`] adds TLS and SASL to all of a client's connections.
//! - A [`BatchWriter`] builds a record batch, and [`Batches`] reads batches in place.
//! - A [`Consumer`] follows many partitions, as `read_committed`, with one fetch loop per broker.
//!
//! No timeout here guesses whether a broker is dead. A late answer only makes the client ask the
//! other brokers, and the request is given up once the cluster itself has fenced that broker.
//!
//! ```no_run
//! use ledgerline_kafka::*;
//!
//! # async fn example() -> Result<()> {
//! let client = Client::new(["localhost:9092"]);
//! let partition = TopicPartition::new("payments", 0);
//!
//! let mut writer = BatchWriter::default();
//! writer.push(Some(b"key"), Some(b"value"), &[]);
//! let batch = writer.finish(None, Compression::Lz4);
//! let connection = client.connect_to_leader(&partition).await?;
//! let offset = connection.produce_one(&partition, batch).await?;
//!
//! let (consumer, mut deliveries) = Consumer::start(&client, ConsumerOptions::default());
//! consumer.assign(&partition, Position::at(offset));
//! let mut scratch = Scratch::default();
//! if let Content::Records(fetched) = deliveries.next().await.content {
//!     fetched.for_each(&mut scratch, |record| println!("{:?}", record.value))?;
//! }
//! # Ok(())
//! # }
//! ```

mod admin;
mod client;
mod connection;
mod consumer;
mod ends;
mod epochs;
mod error;
mod fetch;
mod group;
mod guarded;
mod landmark;
mod leaders;
mod look_back;
mod metadata;
mod obstacle;
mod offsets;
mod produce;
mod producers;
mod release;
mod replicas;
mod rights;
mod room;
mod security;
mod settings;
mod transport;
mod versions;

pub use admin::{NewTopic, TRANSACTION_STATE_TOPIC};
pub use client::Client;
pub use connection::Connection;
pub use consumer::{Consumer, ConsumerOptions, Content, Deliveries, Delivery};
pub use ends::Ends;
pub use error::{Error, Result};
pub use fetch::{FetchLimits, FetchOutcome, FetchPartition, Fetched, Position};
pub use guarded::Guarded;
pub use kafka_protocol::ResponseError as ErrorCode;
pub use landmark::Landmark;
pub use leaders::ReplicaOrders;
pub use ledgerline_record_batch::{
    Batch, BatchError, BatchWriter, Batches, Compression, Ending, Produced, ProducedLimits,
    ProducerSequence, Record, Refusal, Scratch, number_batch,
};
pub use metadata::{BrokerId, Leader, Metadata, Partition, Topic, TopicId, TopicPartition};
pub use obstacle::{Cause, Obstacle};
pub use offsets::OffsetOf;
pub use produce::{Acks, Appended};
pub use rights::{Operation, Rights};
pub use security::{Bearer, ClientCredentials, Login, Mechanism, Security};
pub use settings::{BrokerSettings, Edit, Edits, Settings};
