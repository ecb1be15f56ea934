//! One socket to one broker: frames out, frames in, matched in order.
//!
//! A broker enforces a quota by naming a time in its response, and reads nothing from that socket
//! until it is over (KIP-219). No request leaves meanwhile.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Arc, OnceLock};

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
use crate::room::Room;
use crate::security::Handshake;
use crate::versions::{self, Api, Served};
use crate::{Error, Result};

const MAX_QUEUED_REQUESTS: usize = 1024;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const MAX_LOGIN_RESPONSE_BYTES: usize = 64 << 10;
/// The start of any other protocol reads as a huge size too.
pub const TOO_LARGE: &str =
    "its response is too large. Perhaps it does not speak Kafka's protocol, or it wants TLS";

/// Where the answer to a request goes.
struct Reply {
    key: i16,
    version: i16,
    to: oneshot::Sender<Bytes>,
}

/// A socket, driven by its own task. It connects in the background, and closes when dropped.
pub struct Transport {
    requests: mpsc::Sender<(Vec<u8>, Reply)>,
    next_correlation_id: AtomicI32,
    state: Arc<State>,
    served: Arc<Served>,
}

struct State {
    address: String,
    broken: CancellationToken,
    reason: OnceLock<String>,
    /// When the broker's last throttle ends, if it has ever asked for one.
    quiet_until: Mutex<Option<Instant>>,
    room: OnceLock<Room>,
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
    pub fn open(address: String, handshake: Arc<Handshake>, served: Arc<Served>) -> Self {
        let (requests, queue) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (broken, reason, quiet_until, room) = Default::default();
        let state = Arc::new(State { address, broken, reason, quiet_until, room });
        tokio::spawn(drive(state.clone(), handshake, queue));
        Self { requests, next_correlation_id: AtomicI32::new(0), state, served }
    }

    /// Makes oversized responses wait for this room. It must come before the first request.
    pub fn read_within(&self, room: Room) {
        self.state.room.get_or_init(|| room);
    }

    /// Queues the request now, so that requests leave in the order of the calls.
    pub fn send<R: Api>(&self, request: &R) -> impl Future<Output = Result<R::Response>> + use<R> {
        let correlation_id = self.next_correlation_id.fetch_add(1, Ordering::Relaxed);
        let (to, response) = oneshot::channel();
        let state = self.state.clone();
        let queued = self.served.choose::<R>(&state.address).and_then(|version| {
            let frame = encode(request, version, correlation_id)?;
            // Leaving one request out and sending the next would break the promise of order.
            let full_or_closed = |_| state.close("too many requests are waiting");
            let reply = Reply { key: R::KEY, version, to };
            self.requests.try_send((frame, reply)).map_err(full_or_closed).map(|()| version)
        });
        async move {
            let version = queued?;
            let frame = state.broken.run_until_cancelled(response).await.and_then(Result::ok);
            let Some(frame) = frame else {
                state.broken.cancelled().await;
                return Err(state.close("the connection was closed"));
            };
            let response =
                decode::<R>(frame, version, correlation_id).map_err(|error| state.close(error))?;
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

fn encode<R: Api>(request: &R, version: i16, correlation_id: i32) -> Result<Vec<u8>> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_correlation_id(correlation_id)
        .with_client_id(Some(StrBytes::from_static_str("ledgerline")));
    let header_version = R::header_version(version);
    let size_bytes = header.compute_size(header_version).map_err(Error::invalid)?
        + request.compute_size(version).map_err(Error::invalid)?;
    let mut frame = Vec::with_capacity(4 + size_bytes);
    frame.put_i32(size_bytes.try_into().map_err(Error::invalid)?);
    header.encode(&mut frame, header_version).map_err(Error::invalid)?;
    request.encode(&mut frame, version).map_err(Error::invalid)?;
    Ok(frame)
}

fn decode<R: Api>(frame: Bytes, version: i16, correlation_id: i32) -> Result<R::Response> {
    // The only count that is no varint comes after this response's correlation id and error code.
    if R::KEY == messages::SaslHandshakeRequest::KEY
        && !matches!(*frame, [_, _, _, _, _, _, 0, 0, ..])
    {
        return Err(Error::invalid("it offers an impossible number of mechanisms"));
    }
    let mut frame = Guarded::new(frame);
    let header_version = R::Response::header_version(version);
    let header = ResponseHeader::decode(&mut frame, header_version).map_err(Error::invalid)?;
    if header.correlation_id != correlation_id {
        return Err(Error::invalid("a response answers another request"));
    }
    R::Response::decode(&mut frame, version).map_err(Error::invalid)
}

/// One request and its response, on a socket that is still logging in.
pub async fn exchange<R: Api>(socket: &mut Socket, request: &R) -> anyhow::Result<R::Response> {
    let version = *R::SPOKEN.end();
    socket.write_all(&encode(request, version, 0)?).await?;
    socket.flush().await?;
    Ok(decode::<R>(
        read_frame(socket, MAX_LOGIN_RESPONSE_BYTES, &OnceLock::new()).await?,
        version,
        0,
    )?)
}

async fn drive(
    state: Arc<State>,
    handshake: Arc<Handshake>,
    mut queue: mpsc::Receiver<(Vec<u8>, Reply)>,
) {
    let (sent, mut unanswered) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let exchange = async {
        let (reader, writer) = ledgerline_security::split(handshake.connect(&state.address).await?);
        tokio::select! {
            ended = write_requests(&state, writer, &mut queue, sent) => ended,
            ended = read_responses(&state, reader, &mut unanswered) => ended,
        }
    };
    if let Some(Err(error)) = state.broken.run_until_cancelled(exchange).await {
        // A broker hangs up on a request that it does not know.
        match (error.kind(), unanswered.try_recv()) {
            (io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset, Ok(Reply { key, version, .. })) => state.close(format!(
                "it closed the connection at version {version} of the request {}; if it always does, \
                 it may lack that version, or want TLS or SASL",
                versions::name(key)
            )),
            (io::ErrorKind::UnexpectedEof, _) => {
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
    state: &State,
    reader: impl AsyncRead + Unpin,
    unanswered: &mut mpsc::Receiver<Reply>,
) -> io::Result<Infallible> {
    let mut reader = BufReader::new(reader);
    loop {
        let frame = read_frame(&mut reader, MAX_RESPONSE_BYTES, &state.room).await?;
        let reply = unanswered.try_recv().map_err(|_| not_kafka())?;
        // The caller may have stopped waiting.
        let _ = reply.to.send(frame);
    }
}

async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
    room: &OnceLock<Room>,
) -> io::Result<Bytes> {
    let size_bytes = reader.read_u32().await? as usize;
    if size_bytes > max_bytes {
        return Err(io::Error::other(TOO_LARGE));
    }
    match room.get() {
        Some(room) => room.admit(size_bytes, read_exactly(reader, size_bytes)).await,
        None => read_exactly(reader, size_bytes).await,
    }
}

async fn read_exactly(
    reader: &mut (impl AsyncRead + Unpin),
    size_bytes: usize,
) -> io::Result<Bytes> {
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
