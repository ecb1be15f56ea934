//! Moves frames over a socket, for a node's port and for the proxy. A frame holds its room while it
//! moves, so a peer that is too slow loses its connection.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::{Stream, StreamExt, stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, timeout};

use crate::{Close, Room};

pub(crate) const BUFFER_BYTES: usize = 4 << 10;
/// How long a request may take to arrive, or a response to leave, while others wait for its room.
pub(crate) const TRANSFER_PATIENCE: Duration = Duration::from_secs(30);
/// While nobody does, it gets another second for so many bytes that have moved.
const LEAST_BYTES_PER_SECOND: usize = 4 << 10;
/// How long a client may read nothing of a response whose room others wait for.
const READER_PATIENCE: Duration = Duration::from_secs(5);
const READER_RECHECK: Duration = Duration::from_millis(250);
/// How often a connection's waits and its token are checked.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(7500);
/// How long a connection that is being ended waits for the answers that its client could do without.
pub(crate) const PARTING_PATIENCE: Duration = Duration::from_secs(1);

/// The frames that [`read_frame`] reads. As a stream, a read that is half done survives a `select!`.
pub(crate) fn frames_from(
    reader: impl AsyncRead + Unpin,
    admit: impl Fn(usize, [u8; 2]) -> BoxFuture<'static, Result<Room, Close>>,
) -> impl Stream<Item = io::Result<(Bytes, Room)>> {
    stream::unfold((reader, admit), |(mut reader, admit)| async move {
        Some((read_frame(&mut reader, &admit).await, (reader, admit)))
    })
}

/// Reads a frame without its length. `admit` first finds it room, by its size and its first two bytes.
pub(crate) async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    admit: &impl Fn(usize, [u8; 2]) -> BoxFuture<'static, Result<Room, Close>>,
) -> io::Result<(Bytes, Room)> {
    let (size_bytes, mut key) = (reader.read_u32().await? as usize, [0; 2]);
    let key_bytes = size_bytes.min(key.len());
    reader.read_exact(&mut key[..key_bytes]).await?;
    let room = admit(size_bytes, key).await.map_err(io::Error::other)?;
    let mut frame = Vec::with_capacity(size_bytes);
    frame.extend_from_slice(&key[..key_bytes]);
    let began = Instant::now();
    while let missing @ 1.. = size_bytes - frame.len() {
        let read = timeout(LOOK_EVERY, reader.read_buf(&mut (&mut frame).limit(missing))).await;
        if read.ok().transpose()? == Some(0) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if frame.len() < size_bytes && is_overdue(began, frame.len(), room.is_wanted()) {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok((frame.into(), room))
}

/// Whether to give up a request or a response that is on its way.
fn is_overdue(began: Instant, moved_bytes: usize, is_room_wanted: bool) -> bool {
    let earned_seconds = if is_room_wanted { 0 } else { moved_bytes / LEAST_BYTES_PER_SECOND };
    began.elapsed() >= TRANSFER_PATIENCE + Duration::from_secs(earned_seconds as u64)
}

/// Responses on their way out. Small ones that are ready together share a write.
pub(crate) struct Outbox<W> {
    writer: W,
    bytes: BytesMut,
    rooms: Vec<Room>,
    /// Since when something has been unsent.
    since: Option<Instant>,
    /// How much has been written since then.
    written_bytes: usize,
    /// When the last bytes were added or written.
    moved_at: Instant,
}

impl<W: AsyncWrite + Unpin> Outbox<W> {
    pub fn new(writer: W) -> Self {
        Outbox {
            writer,
            bytes: BytesMut::new(),
            rooms: Vec::new(),
            since: None,
            written_bytes: 0,
            moved_at: Instant::now(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.since.is_none()
    }

    /// Whether another response should share the next write.
    pub fn has_room(&self) -> bool {
        self.bytes.len() < BUFFER_BYTES
    }

    pub fn push(&mut self, bytes: BytesMut, room: Room, now: Instant) {
        if self.bytes.is_empty() {
            self.bytes = bytes;
        } else {
            self.bytes.extend_from_slice(&bytes);
        }
        self.rooms.push(room);
        (self.since, self.written_bytes, self.moved_at) = (Some(now), 0, now);
    }

    fn is_room_wanted(&self) -> bool {
        self.rooms.iter().any(Room::is_wanted)
    }

    pub fn is_stuck(&self) -> bool {
        self.since.is_some_and(|since| is_overdue(since, self.written_bytes, self.is_room_wanted()))
    }

    fn holds_others_up(&self) -> bool {
        self.moved_at.elapsed() >= READER_PATIENCE && self.is_room_wanted()
    }

    /// It loses nothing if it is cancelled.
    pub async fn send(&mut self) -> io::Result<()> {
        while !self.bytes.is_empty() {
            match timeout(READER_RECHECK, self.writer.write_buf(&mut self.bytes)).await {
                Ok(Ok(0)) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => {
                    self.written_bytes += written?;
                    self.moved_at = Instant::now();
                }
                Err(_) if self.holds_others_up() => return Err(io::ErrorKind::TimedOut.into()),
                Err(_) => {}
            }
        }
        (self.bytes, self.rooms) = Default::default();
        self.writer.flush().await?;
        self.since = None;
        Ok(())
    }

    /// Sends the rest, and returns once the client has hung up too. Its further requests are dropped.
    pub async fn part(
        &mut self,
        mut requests: impl Stream<Item = io::Result<(Bytes, Room)>> + Unpin,
    ) -> io::Result<()> {
        self.send().await?;
        self.writer.shutdown().await?;
        // Closing a socket with unread bytes resets it, and its peer then loses those responses.
        while let Some(Ok(_)) = requests.next().await {}
        Ok(())
    }
}

/// A second handle of a socket whose client has had no answer but to its greetings.
///
/// franz-go retries a reset for ever. If its first request is met by an orderly close, it takes that for a
/// mistake in its settings, and fails every event.
pub(crate) struct Unanswered(OwnedFd);

impl Unanswered {
    pub fn of(socket: &TcpStream) -> Option<Unanswered> {
        socket.as_fd().try_clone_to_owned().ok().map(Unanswered)
    }

    /// Has the connection reset when it closes.
    pub fn reset(self) {
        _ = TcpSocket::from_std_stream(self.0.into()).set_zero_linger();
    }
}
