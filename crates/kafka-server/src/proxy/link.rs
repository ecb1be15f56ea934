//! Carries one client's requests from the proxy to a node.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::Proxy;
use super::ownership::Claim;
use crate::Room;
use crate::line::{Line, write_frame};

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
    /// It first says the `greeting` again, and drops the responses to that. The node is asked to relay the
    /// rest to `target`, if there is one.
    pub fn open(
        proxy: Arc<Proxy>,
        (node, address): (u16, String),
        greeting: &[Bytes],
        target: Option<u16>,
    ) -> Link {
        let (requests, unsent) = mpsc::unbounded_channel();
        let (arrived, responses) = mpsc::channel(1);
        let greeting = greeting.to_vec();
        let task = tokio::spawn(async move {
            let share = Some(proxy.memory.responses.clone());
            let mut line = Line::dial(&proxy.settings.connector, &address, share).await?;
            for frame in greeting {
                line.exchange(&frame).await?;
            }
            carry(&proxy, line, target, unsent, arrived).await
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
    target: Option<u16>,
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
    let metadata = match target {
        Some(target) => line.ask_to_relay(target).await?,
        None => line.metadata(false).await?,
    };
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
