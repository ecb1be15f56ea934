//! A reader's subscription at one server.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_security::split;
use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::RETRY_PAUSE;
use crate::ReadError;
use crate::wire::handshake::{FOR_REQUESTS, Welcome};
use crate::wire::{Batch, Peers, Request, Response, frame};

/// A subscription that is silent for this long is dead, since a server sends something every
/// second.
const DEAD_AFTER: Duration = Duration::from_secs(4);

/// What a subscription passes on.
pub(super) enum Event {
    Batch(Batch),
    Unreadable(ReadError),
    Ended,
}

/// Dropping it hangs up.
pub(super) struct Source {
    /// How far it has told of the lane, as its reader has noted.
    pub end: u64,
    heard_at: Arc<Mutex<Instant>>,
    requests: mpsc::UnboundedSender<Request>,
    _task: AbortOnDropHandle<()>,
}

impl Source {
    /// Its events come with the server's name.
    pub fn open(
        peers: &Peers,
        name: &str,
        request: Request,
        events: mpsc::Sender<(String, Event)>,
    ) -> Source {
        let dial = peers.dial(peers.member(name), FOR_REQUESTS);
        let (requests, mut queued) = mpsc::unbounded_channel();
        _ = requests.send(request);
        let heard_at = Arc::new(Mutex::new(Instant::now()));
        let (name, noted) = (name.to_owned(), heard_at.clone());
        let task = tokio::spawn(async move {
            if let Ok((socket, Welcome { format, .. })) = dial.await {
                let (reader, mut writer) = split(socket);
                let mut reader = BufReader::new(reader);
                let pull = async {
                    loop {
                        let read = frame::read_heeding(&mut reader, format, || {
                            *noted.lock() = Instant::now()
                        });
                        let event = match timeout(DEAD_AFTER, read).await {
                            Ok(Ok(Response::Batch(batch))) => Event::Batch(batch),
                            Ok(Ok(Response::Unreadable(failure))) => Event::Unreadable(failure),
                            _ => return Some(()),
                        };
                        events.send((name.clone(), event)).await.ok()?;
                    }
                };
                // A server that has hung up may have said why, so only reading ends the subscription.
                let ask = async {
                    _ = frame::write_queue(&mut writer, format, &mut queued, |request| {
                        (0u64, request)
                    })
                    .await;
                    std::future::pending().await
                };
                tokio::select! {
                    _ = pull => {}
                    () = ask => {}
                }
            }
            sleep(RETRY_PAUSE).await;
            _ = events.send((name, Event::Ended)).await;
        });
        Source { end: 0, heard_at, requests, _task: AbortOnDropHandle::new(task) }
    }

    /// Has the server start again, by this request.
    pub fn ask(&self, request: Request) {
        _ = self.requests.send(request);
    }

    /// When bytes last came from the server.
    pub fn heard_at(&self) -> Instant {
        *self.heard_at.lock()
    }
}
