//! One socket to one broker: frames out, frames in, matched in order.
//!
//! A broker enforces a quota by naming a time in its response, and reads nothing from that socket
//! until it is over (KIP-219). No request leaves meanwhile.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{self, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use ledgerline_security::Socket;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::guarded::Guarded;
use crate::security::Handshake;
use crate::{Error, Result};

const MAX_QUEUED_REQUESTS: usize = 1024;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const MAX_LOGIN_RESPONSE_BYTES: usize = 64 << 10;
/// A broker that asks for a longer pause is more likely to have sent a damaged number.
const LONGEST_THROTTLE: Duration = Duration::from_secs(300);
/// The start of any other protocol reads as a huge size too.
pub const TOO_LARGE: &str =
    "its response is too large. Perhaps it does not speak Kafka's protocol, or it wants TLS";

/// A request, and the one version of it that we speak. Kafka 3.9 and 4 have all of these.
pub trait Api: Request {
    const VERSION: i16;

    /// How long the broker asks for silence after this response.
    fn throttle(_: &Self::Response) -> Duration {
        Duration::ZERO
    }
}

impl Api for messages::SaslAuthenticateRequest {
    const VERSION: i16 = 2;
}

impl Api for messages::SaslHandshakeRequest {
    const VERSION: i16 = 1;
}

macro_rules! versions {
    ($($request:ident = $version:literal,)*) => {
        $(impl Api for messages::$request {
            const VERSION: i16 = $version;

            fn throttle(response: &Self::Response) -> Duration {
                let asked = Duration::from_millis(response.throttle_time_ms.max(0) as u64);
                asked.min(LONGEST_THROTTLE)
            }
        })*
    };
}

versions! {
    AlterPartitionReassignmentsRequest = 0,
    ApiVersionsRequest = 3,
    CreatePartitionsRequest = 3,
    CreateTopicsRequest = 7,
    DeleteRecordsRequest = 2,
    DeleteTopicsRequest = 5,
    DescribeClusterRequest = 0,
    DescribeConfigsRequest = 4,
    DescribeProducersRequest = 0,
    DescribeTopicPartitionsRequest = 0,
    ElectLeadersRequest = 2,
    FetchRequest = 13,
    FindCoordinatorRequest = 3,
    HeartbeatRequest = 4,
    IncrementalAlterConfigsRequest = 1,
    InitProducerIdRequest = 4,
    ListOffsetsRequest = 7,
    MetadataRequest = 12,
    OffsetCommitRequest = 8,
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
    /// When the broker's last throttle ends, if it has ever asked for one.
    quiet_until: Mutex<Option<Instant>>,
}

impl State {
    fn throttle_end(&self) -> Option<Instant> {
        self.quiet_until.lock().filter(|end| Instant::now() < *end)
    }

    async fn unthrottled(&self) {
        while let Some(end) = self.throttle_end() {
            if self.broken.run_until_cancelled(sleep_until(end)).await.is_none() {
                return;
            }
        }
    }

    fn close(&self, reason: impl ToString) -> Error {
        let reason = self.reason.get_or_init(|| reason.to_string()).clone();
        self.broken.cancel();
        Error::Unreachable { address: self.address.clone(), reason }
    }
}

impl Transport {
    pub fn open(address: String, handshake: Arc<Handshake>) -> Self {
        let (requests, queue) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (broken, reason, quiet_until) = Default::default();
        let state = Arc::new(State { address, broken, reason, quiet_until });
        tokio::spawn(drive(state.clone(), handshake, queue));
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
            let response =
                decode::<R>(frame, correlation_id).map_err(|error| state.close(error))?;
            let throttle = R::throttle(&response);
            if !throttle.is_zero() {
                let mut end = state.quiet_until.lock();
                *end = end.max(Some(Instant::now() + throttle));
            }
            Ok(response)
        }
    }

    /// When the broker's last throttle ends or has ended.
    pub fn quiet_until(&self) -> Option<Instant> {
        *self.state.quiet_until.lock()
    }

    /// Returns once requests may leave, or the socket is broken.
    pub async fn unthrottled(&self) {
        self.state.unthrottled().await;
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

fn decode<R: Api>(frame: Bytes, correlation_id: i32) -> Result<R::Response> {
    // The only count that is no varint comes after this response's correlation id and error code.
    if R::KEY == messages::SaslHandshakeRequest::KEY
        && !matches!(*frame, [_, _, _, _, _, _, 0, 0, ..])
    {
        return Err(Error::invalid("it offers an impossible number of mechanisms"));
    }
    let mut frame = Guarded::new(frame);
    let header_version = R::Response::header_version(R::VERSION);
    let header = ResponseHeader::decode(&mut frame, header_version).map_err(Error::invalid)?;
    if header.correlation_id != correlation_id {
        return Err(Error::invalid("a response answers another request"));
    }
    R::Response::decode(&mut frame, R::VERSION).map_err(Error::invalid)
}

/// One request and its response, on a socket that is still logging in.
pub async fn exchange<R: Api>(socket: &mut Socket, request: &R) -> anyhow::Result<R::Response> {
    socket.write_all(&encode(request, 0)?).await?;
    socket.flush().await?;
    Ok(decode::<R>(read_frame(socket, MAX_LOGIN_RESPONSE_BYTES).await?, 0)?)
}

async fn drive(
    state: Arc<State>,
    handshake: Arc<Handshake>,
    mut queue: mpsc::Receiver<(Vec<u8>, Reply)>,
) {
    let exchange = async {
        let (reader, writer) = ledgerline_security::split(handshake.connect(&state.address).await?);
        let (sent, unanswered) = mpsc::channel(MAX_QUEUED_REQUESTS);
        tokio::select! {
            ended = write_requests(&state, writer, &mut queue, sent) => ended,
            ended = read_responses(reader, unanswered) => ended,
        }
    };
    if let Some(Err(error)) = state.broken.run_until_cancelled(exchange).await {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                state.close("it closed the connection; if it always does, it may want TLS or SASL")
            }
            _ => state.close(error),
        };
    }
}

async fn write_requests(
    state: &State,
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<(Vec<u8>, Reply)>,
    sent: mpsc::Sender<Reply>,
) -> io::Result<Infallible> {
    while let Some((frame, reply)) = queue.recv().await {
        state.unthrottled().await;
        sent.send(reply).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        writer.write_all(&frame).await?;
        writer.flush().await?;
    }
    Err(io::ErrorKind::BrokenPipe.into())
}

/// Reads even when nothing is asked, so that a broker that hangs up is noticed at once.
async fn read_responses(
    reader: impl AsyncRead + Unpin,
    mut unanswered: mpsc::Receiver<Reply>,
) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    loop {
        let frame = read_frame(&mut reader, MAX_RESPONSE_BYTES).await?;
        let reply = unanswered.try_recv().map_err(|_| not_kafka())?;
        // The caller may have stopped waiting.
        let _ = reply.send(frame);
    }
}

async fn read_frame(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Bytes> {
    let size_bytes = reader.read_u32().await? as usize;
    if size_bytes > max_bytes {
        return Err(io::Error::other(TOO_LARGE));
    }
    let mut frame = BytesMut::with_capacity(size_bytes).limit(size_bytes);
    while frame.has_remaining_mut() {
        if reader.read_buf(&mut frame).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame.into_inner().freeze())
}

fn not_kafka() -> io::Error {
    io::Error::other("it does not speak Kafka's protocol, or it wants TLS")
}
