//! A broker appends a posted event, and its answer never arrives.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use ledgerline_local::Ports;
use ledgerline_node::log::SubmitError;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const EVENT: &str = "the event whose answer is lost";

/// Passes everything on, but hangs up instead of passing on the first answer to [`EVENT`].
async fn relay(
    mut client: TcpStream,
    broker: String,
    sendings: Arc<AtomicUsize>,
) -> std::io::Result<()> {
    let mut broker = TcpStream::connect(broker).await?;
    loop {
        let request = frame(&mut client).await?;
        let has_event = memchr::memmem::find(&request, EVENT.as_bytes()).is_some();
        let is_first = has_event && sendings.fetch_add(1, SeqCst) == 0;
        broker.write_all(&request).await?;
        let response = frame(&mut broker).await?;
        if is_first {
            return Ok(());
        }
        client.write_all(&response).await?;
    }
}

async fn frame(socket: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let length = socket.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    frame.resize(4 + length as usize, 0);
    socket.read_exact(&mut frame[4..]).await.map(|_| frame)
}

/// A home may read the first copy, and the source then lose it. A second would run the event twice.
#[tokio::test(flavor = "multi_thread")]
async fn an_event_that_may_have_been_appended_is_never_sent_again() {
    let ports = Ports::reserve(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.base());
    let listener = TcpListener::bind(&address).await.unwrap();
    let kafka = TestCluster::builder().steady_broker();
    let kafka = kafka.setting("advertised.listeners", &format!("PLAINTEXT://{address}")).start();
    let sendings = Arc::new(AtomicUsize::new(0));
    let (broker, counter) = (kafka.bootstrap(), sendings.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, broker.clone(), counter.clone()));
        }
    });
    let mut ledger = Ledger::planned(Arc::new(kafka), 1);
    ledger.config.brokers = vec![address];
    ledger.create().await.unwrap();
    let node = ledger.start().await;

    let outcome = node.log.submit(submit::submission(7, &[EVENT])).await;
    assert!(matches!(outcome, Err(SubmitError::Unknown(_))), "{outcome:?}");
    node.log.submit(submit::submission(8, &["the next"])).await.unwrap();
    assert_eq!(sendings.load(SeqCst), 1);
    let mut found: Vec<_> = submit::tickets(&ledger, &node).await.into_values().flatten().collect();
    found.sort_unstable();
    assert_eq!(found, [7, 8]);
}
