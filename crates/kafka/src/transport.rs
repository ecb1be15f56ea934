//! One socket to one broker: frames out, frames in, matched in order.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{self, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::{Error, Result};

const MAX_QUEUED_REQUESTS: usize = 1024;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A request, and the one version of it that we speak. Kafka 4 has all of these.
pub trait Api: Request {
    const VERSION: i16;
}

macro_rules! versions {
    ($($request:ident = $version:literal,)*) => {
        $(impl Api for messages::$request { const VERSION: i16 = $version; })*
    };
}

versions! {
    CreatePartitionsRequest = 3,
    CreateTopicsRequest = 7,
    DeleteRecordsRequest = 2,
    DescribeConfigsRequest = 4,
    FetchRequest = 13,
    InitProducerIdRequest = 4,
    ListOffsetsRequest = 7,
    MetadataRequest = 12,
    OffsetForLeaderEpochRequest = 4,
    ProduceRequest = 9,
}

type Reply = oneshot::Sender<Bytes>;

/// A socket, driven by its own task. It connects in the background, and closes when dropped.
pub struct Transport {
    requests: mpsc::Sender<(Vec<u8>, Reply)>,
    next_correlation_id: AtomicI32,
    state: Arc<State>,
}

struct State {
    address: String,
    broken: CancellationToken,
    reason: OnceLock<String>,
}

impl State {
    fn close(&self, reason: impl ToString) -> Error {
        let reason = self.reason.get_or_init(|| reason.to_string()).clone();
        self.broken.cancel();
        Error::Unreachable { address: self.address.clone(), reason }
    }
}

impl Transport {
    pub fn open(address: String) -> Self {
        let (requests, queue) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let state =
            Arc::new(State { address, broken: CancellationToken::new(), reason: OnceLock::new() });
        tokio::spawn(drive(state.clone(), queue));
        Self { requests, next_correlation_id: AtomicI32::new(0), state }
    }

    /// Queues the request now, so that requests leave in the order of the calls.
    pub fn send<R: Api>(&self, request: &R) -> impl Future<Output = Result<R::Response>> + use<R> {
        let correlation_id = self.next_correlation_id.fetch_add(1, Ordering::Relaxed);
        let (reply, response) = oneshot::channel();
        let state = self.state.clone();
        let queued = encode(request, correlation_id).and_then(|frame| {
            // Leaving one request out and sending the next would break the promise of order.
            let full_or_closed = |_| state.close("too many requests are waiting");
            self.requests.try_send((frame, reply)).map_err(full_or_closed)
        });
        async move {
            queued?;
            let frame = state.broken.run_until_cancelled(response).await.and_then(Result::ok);
            let Some(frame) = frame else {
                state.broken.cancelled().await;
                return Err(state.close("the connection was closed"));
            };
            decode::<R>(frame, correlation_id).map_err(|error| state.close(error))
        }
    }

    /// Breaks the socket, and returns the error that its requests end with.
    pub fn close(&self, reason: &str) -> Error {
        self.state.close(reason)
    }

    pub fn broken(&self) -> &CancellationToken {
        &self.state.broken
    }
}

impl Drop for Transport {
    fn drop(&mut self) {
        self.state.close("the connection was closed");
    }
}

fn encode<R: Api>(request: &R, correlation_id: i32) -> Result<Vec<u8>> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(R::VERSION)
        .with_correlation_id(correlation_id)
        .with_client_id(Some(StrBytes::from_static_str("ledgerline")));
    let header_version = R::header_version(R::VERSION);
    let size_bytes = header.compute_size(header_version).map_err(Error::invalid)?
        + request.compute_size(R::VERSION).map_err(Error::invalid)?;
    let mut frame = Vec::with_capacity(4 + size_bytes);
    frame.put_i32(size_bytes.try_into().map_err(Error::invalid)?);
    header.encode(&mut frame, header_version).map_err(Error::invalid)?;
    request.encode(&mut frame, R::VERSION).map_err(Error::invalid)?;
    Ok(frame)
}

fn decode<R: Api>(mut frame: Bytes, correlation_id: i32) -> Result<R::Response> {
    let header_version = R::Response::header_version(R::VERSION);
    let header = ResponseHeader::decode(&mut frame, header_version).map_err(Error::invalid)?;
    if header.correlation_id != correlation_id {
        return Err(Error::invalid("a response answers another request"));
    }
    R::Response::decode(&mut frame, R::VERSION).map_err(Error::invalid)
}

/// Opens the byte stream. A TLS or SASL handshake belongs here, and nowhere else.
async fn dial(address: &str) -> io::Result<(impl AsyncRead + Unpin, impl AsyncWrite + Unpin)> {
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    Ok(stream.into_split())
}

async fn drive(state: Arc<State>, mut queue: mpsc::Receiver<(Vec<u8>, Reply)>) {
    let exchange = async {
        let (reader, writer) = dial(&state.address).await?;
        let (sent, unanswered) = mpsc::channel(MAX_QUEUED_REQUESTS);
        tokio::select! {
            ended = write_requests(writer, &mut queue, sent) => ended,
            ended = read_responses(reader, unanswered) => ended,
        }
    };
    if let Some(Err(error)) = state.broken.run_until_cancelled(exchange).await {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => state.close("it closed the connection"),
            _ => state.close(error),
        };
    }
}

async fn write_requests(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<(Vec<u8>, Reply)>,
    sent: mpsc::Sender<Reply>,
) -> io::Result<Infallible> {
    while let Some((frame, reply)) = queue.recv().await {
        sent.send(reply).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        writer.write_all(&frame).await?;
    }
    Err(io::ErrorKind::BrokenPipe.into())
}

/// Reads even when nothing is asked, so that a broker that hangs up is noticed at once.
async fn read_responses(
    reader: impl AsyncRead + Unpin,
    mut unanswered: mpsc::Receiver<Reply>,
) -> io::Result<Infallible> {
    let not_kafka = || io::Error::other("it does not speak Kafka's plaintext protocol");
    let mut reader = BufReader::new(reader);
    loop {
        let size_bytes = reader.read_u32().await? as usize;
        if size_bytes > MAX_RESPONSE_BYTES {
            return Err(not_kafka());
        }
        let mut frame = BytesMut::with_capacity(size_bytes).limit(size_bytes);
        while frame.has_remaining_mut() {
            if reader.read_buf(&mut frame).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let reply = unanswered.try_recv().map_err(|_| not_kafka())?;
        // The caller may have stopped waiting.
        let _ = reply.send(frame.into_inner().freeze());
    }
}
