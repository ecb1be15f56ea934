//! Passes a connection on to another node, which the proxy cannot reach itself.
//!
//! Only one node coordinates a consumer group, and the nodes choose it among those that they find up. So if
//! only the proxy's link to it is down, the node that stands in relays. It logs in there with the client's
//! own token, and dials only the ledger's own addresses.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::access::Rights;
use crate::line::{Line, address_of, write_frame};
use crate::marks::MARKS_TAG;
use crate::transfer::{Outbox, TRANSFER_PATIENCE};
use crate::wire::with_length;
use crate::{Broker, Marks, Room};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Ends once either end hangs up, the target is no longer up, or this node sends its clients away.
pub(crate) async fn relay(
    broker: &Broker,
    (target, rights): (u16, &Rights),
    requests: impl Stream<Item = io::Result<(Bytes, Room)>> + Unpin,
    outbox: Outbox<impl AsyncWrite + Unpin>,
) -> io::Result<()> {
    let until_pointless = async {
        while broker.usage().is_open && broker.ledger.cluster().is_other_up(target) {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        () = until_pointless => Ok(()),
        ended = async { carry(open(broker, target, rights).await?, requests, outbox).await } => ended,
    }
}

async fn open(broker: &Broker, target: u16, rights: &Rights) -> io::Result<Line> {
    let cluster = broker.ledger.cluster();
    let node = cluster.node(target).ok_or(io::ErrorKind::NotFound)?;
    let address = address_of(&node.host, node.port.into());
    let share = Some(broker.memory.responses.clone());
    let mut line = Line::dial(&(broker.settings.connector)()?, &address, share).await?;
    if broker.settings.tokens.is_some() {
        line.log_in(rights.token()).await?;
    }
    let metadata = line.metadata(false).await?;
    let marks = metadata.unknown_tagged_fields.get(&MARKS_TAG);
    let marks = marks.and_then(|bytes| Marks::decode(bytes));
    let is_same_ledger = metadata.cluster_id.as_deref() == Some(&*cluster.name())
        && marks.is_none_or(|marks| marks.ledger == cluster.marks.ledger);
    is_same_ledger
        .then_some(line)
        .ok_or_else(|| io::Error::other(format!("{address} serves another ledger")))
}

async fn carry(
    Line { mut writer, mut responses }: Line,
    mut requests: impl Stream<Item = io::Result<(Bytes, Room)>> + Unpin,
    mut outbox: Outbox<impl AsyncWrite + Unpin>,
) -> io::Result<()> {
    let send = async {
        while let Some(request) = requests.next().await {
            let (frame, _room) = request?;
            let write = async { write_frame(&mut writer, &frame).await.and(writer.flush().await) };
            timeout(TRANSFER_PATIENCE, write).await??;
        }
        Ok(())
    };
    let receive = async {
        while let Some(response) = responses.next().await {
            let (frame, room) = response?;
            outbox.push(with_length(&frame), room, Instant::now());
            timeout(TRANSFER_PATIENCE, outbox.send()).await??;
        }
        Ok(())
    };
    tokio::select! {
        sent = send => sent,
        received = receive => received,
    }
}
