//! A connection from the proxy to a node, as frames without their lengths.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use kafka_protocol::messages::{ApiKey, ResponseHeader};
use kafka_protocol::protocol::Decodable;
use ledgerline_kafka::Guarded;
use ledgerline_security::{Connector, Socket};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::timeout;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

/// Kafka's own limit on a request, which no node's response reaches.
pub(super) const MOST_FRAME_BYTES: usize = 100 << 20;
/// The kernel would try again only after a second.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);

pub(super) type Frames = Framed<Socket, LengthDelimitedCodec>;

pub(super) fn frames(socket: Socket, most_bytes: usize) -> Frames {
    LengthDelimitedCodec::builder().max_frame_length(most_bytes).new_framed(socket)
}

/// Dropping the connection resets it, so that no request which is given up arrives later.
pub(super) async fn dial(connector: &Connector, address: &str) -> io::Result<Frames> {
    let secured = async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        connector.secure(socket, address).await
    };
    Ok(frames(timeout(DIAL_PATIENCE, secured).await??, MOST_FRAME_BYTES))
}

pub(super) fn decode_response<R: Decodable>(
    frame: Bytes,
    key: ApiKey,
    version: i16,
) -> io::Result<R> {
    let most_fields = frame.len();
    let mut bytes = Guarded::with_most_fields(frame, most_fields);
    ResponseHeader::decode(&mut bytes, key.response_header_version(version))
        .and_then(|_| R::decode(&mut bytes, version))
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))
}

/// A client's request, which holds some of its connection's room.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub frame: Bytes,
    pub _room: Option<std::sync::Arc<OwnedSemaphorePermit>>,
}

/// Carries one client's requests to one node. Sending never waits, so a silent node holds nothing up.
pub(super) struct Link {
    pub node: u16,
    requests: mpsc::UnboundedSender<Outgoing>,
    responses: mpsc::Receiver<Bytes>,
    _task: AbortOnDropHandle<io::Result<()>>,
}

impl Link {
    /// It first says the `greeting` again, and drops the responses to that.
    pub fn open(connector: Connector, (node, address): (u16, String), greeting: &[Bytes]) -> Link {
        let (requests, mut unsent) = mpsc::unbounded_channel();
        let (arrived, responses) = mpsc::channel(1);
        for frame in greeting {
            _ = requests.send(Outgoing { frame: frame.clone(), _room: None });
        }
        let greeted = greeting.len();
        let carry = async move {
            let (mut sink, stream) = dial(&connector, &address).await?.split();
            let send = async {
                while let Some(request) = unsent.recv().await {
                    sink.feed(request.frame).await?;
                    if unsent.is_empty() {
                        sink.flush().await?;
                    }
                }
                sink.close().await
            };
            let receive = async {
                let mut stream = stream.skip(greeted);
                while let Some(frame) = stream.next().await {
                    _ = arrived.send(frame?.freeze()).await;
                }
                Ok(())
            };
            // A node that parts still sends the responses that it owes.
            tokio::select! {
                received = receive => received,
                never = async { (send.await, std::future::pending().await).1 } => never,
            }
        };
        Link { node, requests, responses, _task: AbortOnDropHandle::new(tokio::spawn(carry)) }
    }

    pub fn send(&self, request: Outgoing) {
        _ = self.requests.send(request);
    }

    /// `None` once the connection has ended.
    pub async fn response(&mut self) -> Option<Bytes> {
        self.responses.recv().await
    }

    /// Returns once the node has read every request, and has ended the connection.
    pub async fn finish(mut self) {
        drop(self.requests);
        while self.responses.recv().await.is_some() {}
    }
}
