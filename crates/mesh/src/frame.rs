//! Messages in [frames](ledgerline_security::frames). A payload's body is its frame's body.

use std::io;

use anyhow::{Context, ensure};
use ledgerline_protocol::Message;
use ledgerline_release::Format;
use ledgerline_release::rehearsal::Medium;
use ledgerline_security::frames::{self, Frames, Header};
use tokio::io::AsyncRead;
use xxhash_rust::xxh3::xxh3_64;

use super::pulse::Pulse;

/// Adds a message to `frames`.
pub(super) fn encode(message: &Message, format: Format, frames: &mut Frames) -> io::Result<()> {
    frames.push(|buffer| {
        let start = buffer.len();
        let body = message.encode(buffer);
        format.encode(Medium::Mesh, &mut buffer[start..]);
        Ok(body)
    })
}

/// Reads the message after a header, with its size, or `None` for a heartbeat. Every read feeds `pulse`.
pub(super) async fn read(
    socket: &mut (impl AsyncRead + Unpin),
    header: Header,
    format: Format,
    pulse: &Pulse,
) -> anyhow::Result<Option<(Message, usize)>> {
    let (bytes, head_bytes) = frames::read_message(socket, header, || pulse.heard()).await?;
    if bytes.is_empty() {
        return Ok(None);
    }
    let bytes = format.decode(Medium::Mesh, bytes, 0..head_bytes);
    let message = Message::decode(&bytes).context("a message makes no sense")?;
    let body_bytes = match &message {
        Message::Payload(payload) => {
            ensure!(payload.body.read(xxh3_64) == payload.digest, "{} is damaged", payload.name);
            payload.body.len()
        }
        _ => 0,
    };
    ensure!(head_bytes + body_bytes == bytes.len(), "part of a message has no checksum");
    Ok(Some((message, bytes.len())))
}
