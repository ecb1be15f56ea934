//! Messages in [frames](ledgerline_security::frames). A payload's body is its frame's body.

use anyhow::{Context, ensure};
use ledgerline_protocol::Message;
use ledgerline_security::frames;
use tokio::io::AsyncRead;
use xxhash_rust::xxh3::xxh3_64;

use super::pulse::Pulse;

/// Reads the next message and its size, or `None` for a heartbeat. Every read feeds `pulse`.
pub(super) async fn read(
    socket: &mut (impl AsyncRead + Unpin),
    pulse: &Pulse,
) -> anyhow::Result<Option<(Message, usize)>> {
    let (bytes, head_bytes) = frames::read(socket, usize::MAX, || pulse.heard()).await?;
    if bytes.is_empty() {
        return Ok(None);
    }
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
