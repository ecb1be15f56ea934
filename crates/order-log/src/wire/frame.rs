//! A message on a connection: its length, a checksum, and then the message in postcard.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_RECORD_BYTES;

/// A message takes no more records once it holds this many bytes of them.
pub(crate) const BATCH_BYTES: usize = 1 << 20;
const MAX_FRAME_BYTES: usize = MAX_RECORD_BYTES + 2 * BATCH_BYTES;
const HEADER_BYTES: usize = 12;

/// Adds a frame to `buffer`.
pub(crate) fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) -> io::Result<()> {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    postcard::to_io(message, &mut *buffer).map_err(invalid)?;
    let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64(body).to_le_bytes());
    Ok(())
}

pub(crate) async fn read<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = reader.read_u32_le().await? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(invalid(format!("a message of {length} bytes is too large")));
    }
    let checksum = reader.read_u64_le().await?;
    // Don't trust the header's length for the allocation: the buffer grows as the bytes arrive.
    let mut body = Vec::with_capacity(length.min(2 * BATCH_BYTES));
    let mut rest = reader.take(length as u64);
    while body.len() < length {
        if rest.read_buf(&mut body).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    if xxh3_64(&body) != checksum {
        return Err(invalid("a message fails its checksum"));
    }
    postcard::from_bytes(&body).map_err(invalid)
}

pub(crate) async fn write(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    encode(message, &mut buffer)?;
    writer.write_all(&buffer).await?;
    writer.flush().await
}

/// Writes messages until the queue closes. Those that wait together share a system call.
pub(crate) async fn write_queue<T, M: Serialize>(
    writer: &mut (impl AsyncWrite + Unpin),
    queue: &mut mpsc::UnboundedReceiver<T>,
    message_of: impl Fn(T) -> M,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    while let Some(first) = queue.recv().await {
        encode(&message_of(first), &mut buffer)?;
        while buffer.len() < BATCH_BYTES
            && let Ok(next) = queue.try_recv()
        {
            encode(&message_of(next), &mut buffer)?;
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
        buffer.clear();
        buffer.shrink_to(BATCH_BYTES / 4);
    }
    Ok(())
}

pub(crate) fn invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
