//! A connection to a node's port, from the proxy or from a node that relays, as frames without their lengths.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use kafka_protocol::messages::{
    ApiKey, MetadataRequest, MetadataResponse, ResponseHeader, SaslAuthenticateRequest,
    SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Request};
use ledgerline_kafka::Guarded;
use ledgerline_security::{Connector, Socket};
use tokio::io::{AsyncWriteExt, BufReader, BufWriter, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::marks::{MARKS_TAG, RELAY_TAG};
use crate::memory::{MOST_FRAME_BYTES, SMALL_RESPONSE_BYTES, Share};
use crate::transfer::{BUFFER_BYTES, frames_from};
use crate::wire::{Call, text};
use crate::{Close, Room};

/// The kernel would try again only after a second.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const METADATA_VERSION: i16 = 9;

/// Dropping it resets the connection, so that no request which is given up arrives later.
pub(crate) struct Line {
    pub writer: BufWriter<WriteHalf<Socket>>,
    pub responses: BoxStream<'static, io::Result<(Bytes, Room)>>,
}

impl Line {
    /// A large response is read only once it has room in `share`, if there is one.
    pub async fn dial(
        connector: &Connector,
        address: &str,
        share: Option<Share>,
    ) -> io::Result<Line> {
        let secured = async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            socket.set_zero_linger()?;
            connector.secure(socket, address).await
        };
        let (reader, writer) = tokio::io::split(timeout(DIAL_PATIENCE, secured).await??);
        let admit = move |size_bytes, _| {
            let share = share.clone().filter(|_| size_bytes > SMALL_RESPONSE_BYTES);
            let room = async move {
                match share {
                    _ if size_bytes > MOST_FRAME_BYTES => Err(Close::TooLarge(size_bytes)),
                    Some(share) => Ok(share.take(size_bytes).await),
                    None => Ok(Room::default()),
                }
            };
            room.boxed()
        };
        Ok(Line {
            writer: BufWriter::with_capacity(BUFFER_BYTES, writer),
            responses: frames_from(BufReader::with_capacity(BUFFER_BYTES, reader), admit).boxed(),
        })
    }

    pub async fn exchange(&mut self, request: &[u8]) -> io::Result<(Bytes, Room)> {
        write_frame(&mut self.writer, request).await?;
        self.writer.flush().await?;
        self.responses.next().await.ok_or(io::ErrorKind::UnexpectedEof)?
    }

    async fn call<R: Request>(&mut self, request: &R, version: i16) -> io::Result<R::Response> {
        let key = ApiKey::try_from(R::KEY).expect("every request has a key");
        let frame = Call::new(key, version).request(text("ledgerline-proxy"), request);
        let (response, _) = self.exchange(&frame.map_err(io::Error::other)?).await?;
        decode_response(response, key, version)
    }

    pub async fn log_in(&mut self, token: &[u8]) -> io::Result<()> {
        self.call(&SaslHandshakeRequest::default().with_mechanism(text("PLAIN")), 1).await?;
        let login = [b"\0proxy\0", token].concat();
        let request = SaslAuthenticateRequest::default().with_auth_bytes(login.into());
        match self.call(&request, 1).await?.error_code {
            0 => Ok(()),
            _ => Err(io::Error::other("it refuses the token; check [security.tokens]")),
        }
    }

    /// The node's metadata, with its ledger's marks.
    pub async fn metadata(&mut self, wants_topics: bool) -> io::Result<MetadataResponse> {
        self.call(&request_for_marks(wants_topics), METADATA_VERSION).await
    }

    /// The same without topics. The node then [relays](crate::relay) to `target`, if it takes that for up.
    pub async fn ask_to_relay(&mut self, target: u16) -> io::Result<MetadataResponse> {
        let target = Bytes::copy_from_slice(&target.to_be_bytes());
        let request = request_for_marks(false).with_unknown_tagged_field(RELAY_TAG, target);
        self.call(&request, METADATA_VERSION).await
    }
}

fn request_for_marks(wants_topics: bool) -> MetadataRequest {
    MetadataRequest::default()
        .with_topics((!wants_topics).then(Vec::new))
        .with_unknown_tagged_field(MARKS_TAG, Bytes::new())
}

pub(crate) async fn write_frame(
    writer: &mut BufWriter<WriteHalf<Socket>>,
    frame: &[u8],
) -> io::Result<()> {
    writer.write_u32(frame.len() as u32).await?;
    writer.write_all(frame).await
}

pub(crate) fn decode_response<R: Decodable>(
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

pub(crate) fn address_of(host: &str, port: i32) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}
