//! A connection from the proxy to a node, as frames without their lengths.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use kafka_protocol::messages::{ApiKey, MetadataRequest, MetadataResponse, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Request};
use ledgerline_kafka::Guarded;
use ledgerline_security::{Connector, Socket};
use tokio::io::{AsyncWriteExt, BufReader, BufWriter, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Proxy;
use super::ownership::Claim;
use crate::marks::MARKS_TAG;
use crate::memory::{MOST_FRAME_BYTES, SMALL_RESPONSE_BYTES, Share};
use crate::transfer::{BUFFER_BYTES, frames_from};
use crate::wire::{Call, text};
use crate::{Close, Room};

/// The kernel would try again only after a second.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const METADATA_VERSION: i16 = 9;

/// Dropping it resets the connection, so that no request which is given up arrives later.
pub(super) struct Line {
    writer: BufWriter<WriteHalf<Socket>>,
    responses: BoxStream<'static, io::Result<(Bytes, Room)>>,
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

    async fn exchange(&mut self, request: &[u8]) -> io::Result<(Bytes, Room)> {
        write_frame(&mut self.writer, request).await?;
        self.writer.flush().await?;
        self.responses.next().await.ok_or(io::ErrorKind::UnexpectedEof)?
    }

    pub async fn call<R: Request>(&mut self, request: &R, version: i16) -> io::Result<R::Response> {
        let key = ApiKey::try_from(R::KEY).expect("every request has a key");
        let frame = Call::new(key, version).request(text("ledgerline-proxy"), request);
        let (response, _) = self.exchange(&frame.map_err(io::Error::other)?).await?;
        decode_response(response, key, version)
    }

    /// The node's metadata, with its ledger's marks.
    pub async fn metadata(&mut self, wants_topics: bool) -> io::Result<MetadataResponse> {
        let request = MetadataRequest::default()
            .with_topics((!wants_topics).then(Vec::new))
            .with_unknown_tagged_field(MARKS_TAG, Bytes::new());
        self.call(&request, METADATA_VERSION).await
    }
}

async fn write_frame(writer: &mut BufWriter<WriteHalf<Socket>>, frame: &[u8]) -> io::Result<()> {
    writer.write_u32(frame.len() as u32).await?;
    writer.write_all(frame).await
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

/// A client's request.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub frame: Bytes,
    pub is_greeting: bool,
    /// Its part of the proxy's memory, and of what its connection may take of that.
    pub _rooms: Arc<[Room; 2]>,
}

/// Carries one client's requests to one node. Sending never waits, so a silent node holds nothing up.
pub(super) struct Link {
    pub node: u16,
    requests: mpsc::UnboundedSender<Outgoing>,
    responses: mpsc::Receiver<(Bytes, Room)>,
    _task: AbortOnDropHandle<io::Result<()>>,
}

impl Link {
    /// It first says the `greeting` again, and drops the responses to that.
    pub fn open(proxy: Arc<Proxy>, (node, address): (u16, String), greeting: &[Bytes]) -> Link {
        let (requests, unsent) = mpsc::unbounded_channel();
        let (arrived, responses) = mpsc::channel(1);
        let greeting = greeting.to_vec();
        let task = tokio::spawn(async move {
            let share = Some(proxy.memory.responses.clone());
            let mut line = Line::dial(&proxy.settings.connector, &address, share).await?;
            for frame in greeting {
                line.exchange(&frame).await?;
            }
            carry(&proxy, line, unsent, arrived).await
        });
        Link { node, requests, responses, _task: AbortOnDropHandle::new(task) }
    }

    pub fn send(&self, request: Outgoing) {
        _ = self.requests.send(request);
    }

    /// `None` once the connection has ended.
    pub async fn response(&mut self) -> Option<(Bytes, Room)> {
        self.responses.recv().await
    }

    /// Returns once the node has read every request, and has ended the connection.
    pub async fn finish(mut self) {
        drop(self.requests);
        while self.responses.recv().await.is_some() {}
    }
}

async fn carry(
    proxy: &Proxy,
    mut line: Line,
    mut unsent: mpsc::UnboundedReceiver<Outgoing>,
    arrived: mpsc::Sender<(Bytes, Room)>,
) -> io::Result<()> {
    let first = loop {
        let request = tokio::select! {
            request = unsent.recv() => request,
            _ = line.responses.next() => None,
        };
        match request {
            Some(request) if request.is_greeting => {
                _ = arrived.send(line.exchange(&request.frame).await?).await;
            }
            Some(request) => break request,
            None => return Ok(()),
        }
    };
    // A probe speaks only for its own connection. The address may have changed hands since.
    let metadata = line.metadata(false).await?;
    proxy.ownership.lock().check(Claim::of(&metadata))?;

    let Line { mut writer, mut responses } = line;
    let send = async {
        let mut next = Some(first);
        while let Some(request) = next {
            write_frame(&mut writer, &request.frame).await?;
            drop(request);
            if unsent.is_empty() {
                writer.flush().await?;
            }
            next = unsent.recv().await;
        }
        writer.shutdown().await
    };
    let receive = async {
        while let Some(response) = responses.next().await {
            _ = arrived.send(response?).await;
        }
        Ok(())
    };
    // A node that parts still sends the responses that it owes.
    tokio::select! {
        received = receive => received,
        never = async { (send.await, std::future::pending().await).1 } => never,
    }
}
