//! A real broker behind a relay that takes away the newer versions of some requests.

use std::io;

use bytes::Bytes;
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};
use kafka_protocol::protocol::{Decodable, Encodable};
use ledgerline_kafka::OffsetOf;
use ledgerline_local::{Ports, TestCluster};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// The first three are as Redpanda has them.
const NEWEST: [(ApiKey, i16); 4] = [
    (ApiKey::Produce, 7),
    (ApiKey::ListOffsets, 6),
    (ApiKey::InitProducerId, 3),
    (ApiKey::DeleteRecords, 1),
];
/// The relay also hangs up on this request, though it says that it serves it.
const DISOWNED: ApiKey = ApiKey::DescribeProducers;

fn newest(key: i16) -> i16 {
    NEWEST.iter().find(|it| it.0 as i16 == key).map_or(i16::MAX, |it| it.1)
}

async fn read(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; socket.read_u32().await? as usize];
    socket.read_exact(&mut frame).await.map(|_| frame)
}

async fn write(socket: &mut TcpStream, frame: &[u8]) -> io::Result<()> {
    socket.write_all(&[&(frame.len() as u32).to_be_bytes(), frame].concat()).await
}

async fn relay(mut client: TcpStream, broker: String) -> io::Result<()> {
    let mut broker = TcpStream::connect(broker).await?;
    loop {
        let request = read(&mut client).await?;
        let [key, version] = [0, 2].map(|at| i16::from_be_bytes([request[at], request[at + 1]]));
        if version > newest(key) || key == DISOWNED as i16 {
            return Ok(());
        }
        write(&mut broker, &request).await?;
        let mut response = read(&mut broker).await?;
        if key == ApiKey::ApiVersions as i16 {
            let mut body = Bytes::from(response.split_off(4));
            let mut served = ApiVersionsResponse::decode(&mut body, version).unwrap();
            for it in &mut served.api_keys {
                it.max_version = it.max_version.min(newest(it.api_key));
            }
            served.encode(&mut response, version).unwrap();
        }
        write(&mut client, &response).await?;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_client_speaks_a_version_that_the_broker_has_or_names_the_one_that_it_lacks() {
    let ports = Ports::reserve(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.base());
    let listener = TcpListener::bind(&address).await.unwrap();
    let kafka = TestCluster::builder().steady_broker();
    let kafka = kafka.setting("advertised.listeners", &format!("PLAINTEXT://{address}")).start();
    let broker = kafka.bootstrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, broker.clone()));
        }
    });

    let client = Client::new([address]);
    let partition = create(&client, "older", 1, 1).await;
    append(&client, &partition, &["a", "b"]).await;
    assert_eq!(client.offset(&partition, OffsetOf::End).await.unwrap(), 2);
    let producer = client.new_producer_id().await.unwrap();

    let error = client.delete_records(&partition, 1).await.unwrap_err().to_string();
    assert!(error.contains("the versions 0..=1 of the request DeleteRecords"), "{error}");
    let leader = client.connect_to_leader(&partition).await.unwrap();
    let error = leader.producer(&partition, producer).await.unwrap_err().to_string();
    assert!(error.contains("at version 0 of the request DescribeProducers"), "{error}");
}
