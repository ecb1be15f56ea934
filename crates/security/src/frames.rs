//! Checksummed frames and hellos, as the mesh and the order log both send them.
//!
//! A frame is four little-endian `u32`s and then a message: the message's length, the length of its
//! head, the head's checksum, and the checksum of those three. What follows the head is the body,
//! whose digest the sender puts into the head. So a large body is hashed once, when it is made, and
//! is never copied on its way to the socket. A frame without a message is a heartbeat.
//!
//! A hello opens a connection. It is eight bytes of magic, some `u64`s, and their checksum.

use std::io::{self, IoSlice};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

const HEADER_BYTES: usize = 16;
const MAX_MESSAGE_BYTES: usize = 2 << 30;
/// A reader allocates up to this much for the length that a header claims, and more only as the
/// bytes arrive.
const TRUSTED_BYTES: usize = 16 << 20;
/// A body up to this size is cheaper to copy than to give its own slice of a write.
const COPIED_BODY_BYTES: usize = 512;
/// The most memory that an emptied buffer holds on to.
const RETAINED_BYTES: usize = 256 << 10;

/// Frames that wait to be written together.
#[derive(Default)]
pub struct Frames {
    /// Everything but the large bodies.
    buffer: Vec<u8>,
    /// Each large body, with the place in `buffer` where it belongs.
    bodies: Vec<(usize, Bytes)>,
    body_bytes: usize,
}

impl Frames {
    /// How many bytes wait.
    pub fn bytes(&self) -> usize {
        self.buffer.len() + self.body_bytes
    }

    /// Adds a frame. `encode` appends the message's head to the buffer, and returns its body.
    pub fn push(
        &mut self,
        encode: impl FnOnce(&mut Vec<u8>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let start = self.buffer.len();
        let head_start = start + HEADER_BYTES;
        self.buffer.resize(head_start, 0);
        let body = encode(&mut self.buffer).inspect_err(|_| self.buffer.truncate(start))?;
        let head = &self.buffer[head_start..];
        let length = head.len() + body.len();
        if length > MAX_MESSAGE_BYTES {
            self.buffer.truncate(start);
            return Err(invalid(format!("a message of {length} bytes is too large to send")));
        }
        let mut words = [length as u32, head.len() as u32, checksum(head), 0].map(u32::to_le_bytes);
        words[3] = checksum(words[..3].as_flattened()).to_le_bytes();
        self.buffer[start..head_start].copy_from_slice(words.as_flattened());
        if body.len() <= COPIED_BODY_BYTES {
            self.buffer.extend_from_slice(&body);
        } else {
            self.body_bytes += body.len();
            self.bodies.push((self.buffer.len(), body));
        }
        Ok(())
    }

    /// Writes every frame in as few calls as the socket allows, and empties the queue. If none
    /// waits, it writes a heartbeat.
    pub async fn write_to(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if self.buffer.is_empty() {
            self.push(|_| Ok(Bytes::new()))?;
        }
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

/// Reads a message of at most `most_bytes`, and says how long its head is. Only the head has been
/// checked. `heard` is called whenever bytes arrive.
pub async fn read(
    socket: &mut (impl AsyncRead + Unpin),
    most_bytes: usize,
    heard: impl Fn(),
) -> io::Result<(Bytes, usize)> {
    let header = read_header(socket, most_bytes, &heard).await?;
    read_message(socket, header, heard).await
}

/// What a frame says of its message.
pub struct Header {
    /// The message's size.
    pub length: usize,
    head_length: usize,
    head_checksum: u32,
}

/// The first half of [`read`], for a reader that must find room before the second.
pub async fn read_header(
    socket: &mut (impl AsyncRead + Unpin),
    most_bytes: usize,
    heard: impl Fn(),
) -> io::Result<Header> {
    let mut words = [[0; 4]; 4];
    socket.read_exact(words.as_flattened_mut()).await?;
    heard();
    let [length, head_length, head_checksum, own_checksum] = words.map(u32::from_le_bytes);
    let (length, head_length) = (length as usize, head_length as usize);
    if own_checksum != checksum(words[..3].as_flattened()) {
        return Err(invalid("a frame's header is damaged"));
    }
    if length > most_bytes.min(MAX_MESSAGE_BYTES) || head_length > length {
        return Err(invalid(format!("a message of {length} bytes is too large")));
    }
    Ok(Header { length, head_length, head_checksum })
}

/// The second half of [`read`].
pub async fn read_message(
    socket: &mut (impl AsyncRead + Unpin),
    Header { length, head_length, head_checksum }: Header,
    heard: impl Fn(),
) -> io::Result<(Bytes, usize)> {
    // Each message gets its own allocation, so that one that is held does not keep others alive.
    let mut bytes = Vec::with_capacity(length.min(TRUSTED_BYTES));
    let mut rest = socket.take(length as u64);
    while bytes.len() < length {
        if rest.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        heard();
    }
    if head_checksum != checksum(&bytes[..head_length]) {
        return Err(invalid("a message is damaged"));
    }
    Ok((bytes.into(), head_length))
}

/// Sends a hello.
pub async fn write_hello(
    socket: &mut (impl AsyncWrite + Unpin),
    magic: [u8; 8],
    words: &[u64],
) -> io::Result<()> {
    let mut hello = magic.to_vec();
    hello.extend(words.iter().flat_map(|word| word.to_le_bytes()));
    hello.extend(xxh3_64(&hello).to_le_bytes());
    socket.write_all(&hello).await?;
    socket.flush().await
}

/// Reads a hello, and returns its words.
pub async fn read_hello<const WORDS: usize>(
    socket: &mut (impl AsyncRead + Unpin),
    magic: [u8; 8],
) -> io::Result<[u64; WORDS]> {
    let mut hello = vec![[0; 8]; WORDS + 2];
    socket.read_exact(hello.as_flattened_mut()).await?;
    let (checksum, content) = hello.split_last().expect("a hello ends in a checksum");
    if content[0] != magic || *checksum != xxh3_64(content.as_flattened()).to_le_bytes() {
        return Err(invalid("it does not speak the protocol of this port"));
    }
    Ok(std::array::from_fn(|word| u64::from_le_bytes(content[1 + word])))
}

/// An error for bytes that make no sense.
pub fn invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
}
