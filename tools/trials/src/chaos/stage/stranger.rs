//! A steady foreign writer on the results topics.

use std::time::Duration;

use ledgerline_kafka::{BatchWriter, Client, Compression, Result, TopicPartition};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Stream;

const GAP: Duration = Duration::from_millis(5);
/// How many partitions of each results topic it writes to.
const PARTITIONS: i32 = 2;

/// Writes until it is dropped, through any fault of the brokers.
pub(super) async fn write_steadily(brokers: String) {
    let (client, mut writers) = (Client::new([brokers]), JoinSet::new());
    for (stream, index) in
        Stream::ALL.into_iter().flat_map(|it| (0..PARTITIONS).map(move |n| (it, n)))
    {
        let (client, partition) =
            (client.clone(), TopicPartition::new(stream.results_topic(), index));
        writers.spawn(async move {
            while write_to(&client, &partition).await.is_err() {
                sleep(GAP * 20).await;
            }
        });
    }
    writers.join_all().await;
}

async fn write_to(client: &Client, partition: &TopicPartition) -> Result<()> {
    client.topic(&partition.topic).await?;
    let (connection, mut writer) =
        (client.connect_to_leader(partition).await?, BatchWriter::default());
    for records in (1..=4).cycle() {
        (0..records).for_each(|_| writer.push(Some(b"stranger"), Some(b"no result"), &[]));
        let compression = if records == 4 { Compression::Lz4 } else { Compression::None };
        connection.produce_one(partition, writer.finish(None, compression)).await?;
        sleep(GAP).await;
    }
    Ok(())
}
