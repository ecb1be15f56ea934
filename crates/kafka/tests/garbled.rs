//! Fuzzing of everything that the client decodes: a real broker's responses, changed on their way.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use ledgerline_kafka::*;
use ledgerline_local::{Ports, TestCluster};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const TOPIC: &str = "garbled";
const RESPONSES: usize = 4000;
/// A client that has been lied to may wait for ever, and is replaced.
const CLIENT_LIFE: Duration = Duration::from_secs(1);
/// The length and the correlation id stay, or nothing after them would be read.
const HEADER_BYTES: usize = 8;

static IS_GARBLING: AtomicBool = AtomicBool::new(false);
static GARBLED: AtomicUsize = AtomicUsize::new(0);
static PANICS: AtomicUsize = AtomicUsize::new(0);

async fn frame(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let length = socket.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    frame.resize(4 + length as usize, 0);
    socket.read_exact(&mut frame[4..]).await.map(|_| frame)
}

async fn relay(mut client: TcpStream, broker: String, mut random: StdRng) -> io::Result<()> {
    let mut broker = TcpStream::connect(broker).await?;
    loop {
        broker.write_all(&frame(&mut client).await?).await?;
        let mut response = frame(&mut broker).await?;
        if IS_GARBLING.load(Relaxed) && random.random_ratio(1, 3) {
            let at = random.random_range(HEADER_BYTES..response.len());
            let byte = [0, 0x7f, 0x80, 0xff, random.random()][random.random_range(0..5)];
            response[at..].iter_mut().take(random.random_range(1..=8)).for_each(|it| *it = byte);
            GARBLED.fetch_add(1, Relaxed);
        }
        client.write_all(&response).await?;
    }
}

async fn call_everything(client: &Client, partition: &TopicPartition) -> Result<()> {
    let connection = client.connect_to_leader(partition).await?;
    let mut batch = BatchWriter::default();
    batch.push(Some(b"key"), Some(b"value"), &[]);
    connection.produce_one(partition, batch.finish(None, Compression::None)).await?;
    connection.end_of_epoch(partition, 0).await?;
    connection.ends(&[(partition.clone(), 0)]).await?;
    client.offsets(TOPIC, OffsetOf::End).await?;
    client.topic_settings(TOPIC).await?;
    client.new_producer_id().await?;
    client.delete_records(partition, 0).await
}

async fn use_a_client(address: &str) {
    let (client, partition) = (Client::new([address]), TopicPartition::new(TOPIC, 0));
    let options = ConsumerOptions { partition_bytes: 200, ..ConsumerOptions::default() };
    let (consumer, mut deliveries) = Consumer::start(&client, options);
    consumer.assign(&partition, Position::at(0));
    let read = async {
        while let Content::Records(fetched) = deliveries.next().await.content {
            let _ = fetched.for_each(&mut Scratch::default(), |_| {});
        }
    };
    let call = async { while call_everything(&client, &partition).await.is_ok() {} };
    let _ = tokio::time::timeout(CLIENT_LIFE, async { tokio::join!(read, call) }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_response_panics_or_aborts_the_client() {
    let ports = Ports::reserve(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.base());
    let listener = TcpListener::bind(&address).await.unwrap();
    let kafka = TestCluster::builder().steady_broker();
    let kafka = kafka.setting("advertised.listeners", &format!("PLAINTEXT://{address}")).start();
    let broker = kafka.bootstrap();
    tokio::spawn(async move {
        let mut seeds = StdRng::seed_from_u64(1);
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, broker.clone(), StdRng::from_rng(&mut seeds)));
        }
    });
    let topic = NewTopic { name: TOPIC.into(), partitions: 2, replicas: 1, settings: Vec::new() };
    Client::new([&address]).create_topic(&topic).await.unwrap();

    // The client's own tasks would keep their panics to themselves.
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.fetch_add(1, Relaxed);
        usual_hook(panic);
    }));
    IS_GARBLING.store(true, Relaxed);
    while GARBLED.load(Relaxed) < RESPONSES {
        futures::future::join_all((0..48).map(|_| use_a_client(&address))).await;
    }
    assert_eq!(PANICS.load(Relaxed), 0);
}
