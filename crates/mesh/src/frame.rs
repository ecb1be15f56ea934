//! Messages as checksummed frames.
//!
//! A frame is four little-endian `u32`s and then a message: the message's length, the length of its
//! head, the head's checksum, and the checksum of those three. What follows the head is the body of
//! a payload, and the head holds its digest. So a body is hashed once, when it is made, and is
//! never copied on its way to the socket. A frame without a message is a heartbeat.

use std::io::{self, IoSlice};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use ledgerline_engine::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

use super::pulse::Pulse;

const HEADER_BYTES: usize = 16;
const MAX_MESSAGE_BYTES: usize = 2 << 30;
/// A reader allocates up to this much for the length that a header claims, and more only as the
/// bytes arrive.
const TRUSTED_BYTES: usize = 16 << 20;
/// A body up to this size is cheaper to copy than to give its own slice of a write.
const COPIED_BODY_BYTES: usize = 512;
/// The most memory that an emptied buffer holds on to.
const RETAINED_BYTES: usize = 64 << 10;

/// Frames that wait to be written together.
#[derive(Default)]
pub(super) struct Frames {
    /// Everything but the large bodies.
    buffer: Vec<u8>,
    /// Each large body, with the place in `buffer` where it belongs.
    bodies: Vec<(usize, Bytes)>,
    body_bytes: usize,
}

impl Frames {
    pub fn bytes(&self) -> usize {
        self.buffer.len() + self.body_bytes
    }

    pub fn push(&mut self, message: &Message) -> anyhow::Result<()> {
        let start = self.buffer.len();
        let head_start = start + HEADER_BYTES;
        self.buffer.resize(head_start, 0);
        let body = message.encode(&mut self.buffer);
        let length = self.buffer.len() - head_start + body.len();
        if length > MAX_MESSAGE_BYTES {
            self.buffer.truncate(start);
            bail!(
                "a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}; \
                 one epoch's events must touch fewer or smaller rows"
            );
        }
        let header = header(length, &self.buffer[head_start..]);
        self.buffer[start..head_start].copy_from_slice(&header);
        if body.len() <= COPIED_BODY_BYTES {
            self.buffer.extend_from_slice(&body);
        } else {
            self.body_bytes += body.len();
            self.bodies.push((self.buffer.len(), body));
        }
        Ok(())
    }

    /// Writes every frame in as few calls as the socket allows, and empties the queue.
    pub async fn write_to(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut slices = Vec::with_capacity(2 * self.bodies.len() + 1);
        let mut start = 0;
        for (end, body) in &self.bodies {
            slices.extend([IoSlice::new(&self.buffer[start..*end]), IoSlice::new(body)]);
            start = *end;
        }
        slices.push(IoSlice::new(&self.buffer[start..]));
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match socket.write_vectored(rest).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BYTES);
        self.bodies.clear();
        self.body_bytes = 0;
        socket.flush().await
    }
}

/// A frame without a message.
pub(super) fn heartbeat() -> [u8; HEADER_BYTES] {
    header(0, &[])
}

fn header(length: usize, head: &[u8]) -> [u8; HEADER_BYTES] {
    let mut words = [length as u32, head.len() as u32, checksum(head), 0].map(u32::to_le_bytes);
    words[3] = checksum(words[..3].as_flattened()).to_le_bytes();
    words.as_flattened().try_into().expect("a header is four words")
}

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}

/// Reads the next message and its size, or `None` for a heartbeat. Every read feeds `pulse`.
pub(super) async fn read(
    socket: &mut (impl AsyncRead + Unpin),
    pulse: &Pulse,
) -> anyhow::Result<Option<(Message, usize)>> {
    let mut words = [[0; 4]; 4];
    socket.read_exact(words.as_flattened_mut()).await?;
    pulse.heard();
    let [length, head_length, head_checksum, own_checksum] = words.map(u32::from_le_bytes);
    let (length, head_length) = (length as usize, head_length as usize);
    ensure!(own_checksum == checksum(words[..3].as_flattened()), "a frame's header is damaged");
    ensure!(length <= MAX_MESSAGE_BYTES && head_length <= length, "a frame's length is wrong");
    if length == 0 {
        return Ok(None);
    }

    // Each message gets its own allocation, so that a message that the engine holds does not keep
    // others alive.
    let mut bytes = Vec::with_capacity(length.min(TRUSTED_BYTES));
    let mut rest = socket.take(length as u64);
    while bytes.len() < length {
        if rest.read_buf(&mut bytes).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        pulse.heard();
    }
    ensure!(head_checksum == checksum(&bytes[..head_length]), "a message is damaged");
    let message = Message::decode(&bytes.into()).context("a message makes no sense")?;
    let body_bytes = match &message {
        Message::Payload(payload) | Message::Speculation(payload) => {
            ensure!(xxh3_64(&payload.body) == payload.digest, "{} is damaged", payload.name);
            payload.body.len()
        }
        _ => 0,
    };
    ensure!(head_length + body_bytes == length, "part of a message has no checksum");
    Ok(Some((message, length)))
}
