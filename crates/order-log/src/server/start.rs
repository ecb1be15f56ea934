//! When Raft starts on a copy that has just been opened.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::copy::{Fate, LaneCopy, Raft};
use super::keeper::CALM_TICK;
use super::{CALL_TIMEOUT, Shared};
use crate::raft::voters;
use crate::wire::{Report, Request, Response};

/// How long a copy that has kept its id waits for voters that neither answer nor refuse.
const LOOK_AROUND: Duration = Duration::from_millis(250);

/// A copy that has kept its id starts by itself. A dormant one waits for a leader or a founder.
/// It never returns if the copy is retired first.
pub(super) async fn until_awake<'a>(shared: &Shared, copy: &'a LaneCopy) -> io::Result<&'a Raft> {
    if copy.is_awake() {
        let is_replaced = tokio::select! {
            found = timeout(LOOK_AROUND, is_replaced(shared, copy)) => found == Ok(true),
            () = copy.poke.notified() => false,
        };
        if is_replaced {
            tracing::info!(lane = copy.lane, "the lane has gone on without this copy's vote");
            copy.retire(Fate::Reopen);
        } else if let Err(error) = copy.wake(shared).await
            && !copy.retired.is_cancelled()
        {
            return Err(error);
        }
    }
    loop {
        if let Some(raft) = copy.raft() {
            return Ok(raft);
        }
        _ = timeout(CALM_TICK, copy.poke.notified()).await;
    }
}

/// Whether another voter has a later log in which this id has no vote. After a recovery from a
/// survivor, the servers that it left out would otherwise elect a leader of their own as they return.
async fn is_replaced(shared: &Shared, copy: &LaneCopy) -> bool {
    let latest = copy.latest();
    let voters = Vec::from_iter(voters(latest.meta.last_membership.membership()));
    if voters.iter().all(|(id, _)| *id != copy.id) || planted!("a-replaced-id-comes-back") {
        return false;
    }
    let others = voters.iter().filter(|(_, node)| node.member.name != shared.config.name);
    let asked = others.map(|(_, node)| {
        shared.peers.learn(&node.member);
        let request = Request::Report { lane: copy.lane, open: false };
        shared.peers.call(&node.member.name, request, CALL_TIMEOUT)
    });
    let shows_it = |report: Report| {
        report.last > latest.meta.last_log_id && !report.voters.concat().contains(&copy.id)
    };
    let mut answers: FuturesUnordered<_> = asked.collect();
    while let Some(answer) = answers.next().await {
        if let Ok(Response::Report(Some(report))) = answer
            && shows_it(report)
        {
            return true;
        }
    }
    false
}
