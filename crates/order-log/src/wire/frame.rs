//! Messages in postcard, each the head of a [frame](ledgerline_security::frames). A connection keeps the
//! format that its [handshake](super::handshake) has named.

use std::io;

use bytes::Bytes;
use ledgerline_release::Format;
use ledgerline_release::rehearsal::Medium;
pub(crate) use ledgerline_security::frames::invalid;
use ledgerline_security::frames::{self, Frames};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;

use crate::MAX_RECORD_BYTES;

/// A message takes no more records once it holds this many bytes of them.
pub(crate) const BATCH_BYTES: usize = 1 << 20;
const MAX_FRAME_BYTES: usize = MAX_RECORD_BYTES + 2 * BATCH_BYTES;

/// Adds a message to `frames`.
pub(crate) fn encode(
    message: &impl Serialize,
    format: Format,
    frames: &mut Frames,
) -> io::Result<()> {
    frames.push(|buffer| {
        let start = buffer.len();
        postcard::to_io(message, &mut *buffer).map_err(invalid)?;
        format.encode(Medium::OrderLog, &mut buffer[start..]);
        Ok(Bytes::new())
    })
}

pub(crate) async fn read<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    format: Format,
) -> io::Result<T> {
    read_heeding(reader, format, || ()).await
}

/// Like [`read`], and calls `heard` whenever bytes arrive.
pub(crate) async fn read_heeding<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    format: Format,
    heard: impl Fn(),
) -> io::Result<T> {
    let (bytes, head_bytes) = frames::read(reader, MAX_FRAME_BYTES, heard).await?;
    let bytes = format.decode(Medium::OrderLog, bytes, 0..head_bytes);
    postcard::from_bytes(&bytes[..head_bytes]).map_err(invalid)
}

pub(crate) async fn write(
    writer: &mut (impl AsyncWrite + Unpin),
    format: Format,
    message: &impl Serialize,
) -> io::Result<()> {
    let mut frames = Frames::default();
    encode(message, format, &mut frames)?;
    frames.write_to(writer).await
}

/// Writes messages until the queue closes. Those that wait together share a system call.
pub(crate) async fn write_queue<T, M: Serialize>(
    writer: &mut (impl AsyncWrite + Unpin),
    format: Format,
    queue: &mut mpsc::UnboundedReceiver<T>,
    message_of: impl Fn(T) -> M,
) -> io::Result<()> {
    let mut frames = Frames::default();
    while let Some(first) = queue.recv().await {
        encode(&message_of(first), format, &mut frames)?;
        while frames.bytes() < BATCH_BYTES
            && let Ok(next) = queue.try_recv()
        {
            encode(&message_of(next), format, &mut frames)?;
        }
        frames.write_to(writer).await?;
    }
    Ok(())
}
