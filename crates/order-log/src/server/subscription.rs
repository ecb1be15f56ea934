//! Pushes a lane's committed records to one reader. TCP's window is the flow control.

use std::io;
use std::time::{Duration, Instant};

use ledgerline_release::Format;
use openraft::ReadPolicy;
use tokio::io::AsyncWrite;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Shared;
use super::copy::LaneCopy;
use crate::raft::{LogId, end_of, record_of};
use crate::wire::{Batch, Content, Record, Request, Response, digest_of, frame, is_large};
use crate::{Origin, ReadError};

/// An empty batch this often tells the reader that the connection lives.
const KEEP_ALIVE: Duration = Duration::from_secs(1);

/// Goes by the reader's latest request, until that cannot be met.
pub(super) async fn serve(
    shared: &Shared,
    copy: &LaneCopy,
    writer: &mut (impl AsyncWrite + Unpin),
    format: Format,
    mut requests: watch::Receiver<Request>,
) -> io::Result<()> {
    loop {
        if let Some(error) = push(shared, copy, writer, format, &mut requests).await? {
            return frame::write(writer, format, &Response::Unreadable(error)).await;
        }
    }
}

/// Returns nothing once there is a newer request.
async fn push(
    shared: &Shared,
    copy: &LaneCopy,
    writer: &mut (impl AsyncWrite + Unpin),
    format: Format,
    requests: &mut watch::Receiver<Request>,
) -> io::Result<Option<ReadError>> {
    let Request::Read { from, seen, is_brief, .. } = *requests.borrow_and_update() else {
        return Err(frame::invalid("a subscription takes only requests to read"));
    };
    let mut commits = copy.machine.committed.subscribe();
    let (mut next, mut was_at_end, mut sent_at) = (from, false, Instant::now());
    while !requests.has_changed().map_err(io::Error::other)? {
        let end = commits.borrow_and_update().end();
        let is_eager = planted!("readers-get-uncommitted-records");
        let end = if is_eager { end.max(end_of(copy.store.last())) } else { end };
        if let Some(error) = check(copy, next, end, seen.filter(|_| next == from)).await {
            return Ok(Some(error));
        }
        let (sent_to, start) = (next, next.max(copy.store.snapshot_end()));
        if next < copy.store.first() {
            continue;
        }
        let entries = copy.store.read(start..end).await?;
        next = entries.last().map_or(next, |entry| end_of(Some(entry.log_id)));
        let records = entries.iter().filter_map(|entry| {
            let record = record_of(&entry.payload)?;
            let content = match is_brief && is_large(record) {
                true => Content::Digest(digest_of(record)),
                false => Content::Whole(record.clone()),
            };
            Some(Record { id: entry.log_id, content })
        });
        let records: Vec<_> = records.collect();
        let of = |last: &Record| commits.borrow().history.origin_of(last.id.index as i64);
        let origin = records.last().and_then(of).unwrap_or_default();
        let at_end = is_current(shared, copy) && next.max(start) == copy.committed();
        if !entries.is_empty() || (at_end && !was_at_end) || sent_at.elapsed() >= KEEP_ALIVE {
            let batch = Batch { records, origin, start: sent_to, end: next, at_end };
            frame::write(writer, format, &Response::Batch(batch)).await?;
            (was_at_end, sent_at) = (at_end, Instant::now());
        }
        if entries.is_empty() || next >= end {
            let is_idle = was_at_end && !(is_eager && end > 0);
            let limit = if is_idle { KEEP_ALIVE } else { shared.config.tuning.heartbeat };
            tokio::select! {
                _ = timeout(limit, commits.changed()) => {}
                _ = requests.changed() => break,
            }
        }
    }
    Ok(None)
}

/// Whether this copy holds all that it has reason to think committed. A new leader knows what its
/// predecessors committed only once it has committed an entry itself, so until then its word on
/// that is too low.
fn is_current(shared: &Shared, copy: &LaneCopy) -> bool {
    let last = copy.machine.committed.borrow().meta.last_log_id;
    let followed =
        || copy.leaders_beat(shared).filter(|it| it.committed <= copy.committed())?.leads;
    let leadership = copy.leads().or_else(followed);
    last.is_some_and(|last| Some(last.leader_id) == leadership)
}

async fn check(
    copy: &LaneCopy,
    next: u64,
    end: u64,
    seen: Option<(LogId, Origin)>,
) -> Option<ReadError> {
    let (lane, first) = (copy.lane, copy.store.first());
    if next < first {
        return Some(ReadError::Trimmed { lane, first: first as i64 });
    }
    let holds = |offset, origin| copy.machine.committed.borrow().history.holds(offset, origin);
    let mut is_lost = seen.is_some_and(|(id, origin)| {
        let differs = copy.store.id_at(id.index).is_some_and(|held| held != id);
        id.index < end && (differs || !holds(id.index as i64, origin))
    });
    if next > end && copy.leads().is_some() {
        // Only a majority can confirm that no later leader has committed more.
        let confirmed = copy.raft()?.ensure_linearizable(ReadPolicy::ReadIndex).await;
        is_lost |= confirmed.is_ok() && next > copy.committed();
    }
    is_lost.then(|| ReadError::Lost { lane, wanted: next as i64, end: copy.committed() as i64 })
}
