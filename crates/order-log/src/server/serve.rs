//! The requests on the server's connections.

use std::io;
use std::sync::Arc;

use std::time::{Duration, UNIX_EPOCH};

use ledgerline_release::Format;
use ledgerline_security::{Socket, split};
use openraft::raft::AppendError;
use openraft::type_config::alias::SnapshotOf;
use openraft::{Instant as _, ReadPolicy};
use tokio::io::{AsyncRead, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use super::copy::{Fate, LEASE, LaneCopy, Raft};
use super::folder::Room;
use super::home;
use super::resume::{self, Obstacle};
use super::{Shared, follower, subscription};
use crate::client::check_servers;
use crate::raft::{Command, Snapshot, Types, record_bytes};
use crate::wire::handshake::FOR_HEARTBEATS;
use crate::wire::{Channel, Errand, RaftMessage, Request, Response, View, digest_of, frame};
use crate::{History, Lane};

/// The most requests in progress on one connection. Further ones wait in its socket.
const MAX_REQUESTS: usize = 2048;
/// A lane takes no more records while this much of it is uncommitted, or not yet on this disk.
const BACKLOG_BYTES: usize = 32 << 20;
const BACKLOG_ENTRIES: u64 = 8192;
/// A connection whose records have waited this long is closed, in case its other end has gone.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
const LONGEST_WATCH: Duration = Duration::from_secs(1);
/// No shorter than any client waits. A leader that falls silent is hung up on much sooner.
const LONGEST_RELAY: Duration = Duration::from_secs(40);
const POLL: Duration = Duration::from_millis(1);
const NOT_LEADING: &str = "the server does not lead that lane";

type Answer = Result<Response, String>;
type Answers = mpsc::UnboundedSender<(u64, Response, OwnedSemaphorePermit)>;

/// Serves a connection that has been admitted.
pub(super) async fn converse(
    shared: &Arc<Shared>,
    socket: Socket,
    purpose: u8,
    format: Format,
) -> io::Result<()> {
    let (reader, mut writer) = split(socket);
    let mut reader = BufReader::new(reader);
    if purpose == FOR_HEARTBEATS {
        while let (number, Request::Heartbeat) =
            frame::read::<(u64, Request)>(&mut reader, format).await?
        {
            frame::write(&mut writer, format, &(number, Response::Pulse(shared.pulse()))).await?;
        }
        return Ok(());
    }

    let first = frame::read(&mut reader, format).await?;
    if let (_, request @ Request::Read { lane, .. }) = first {
        let Some(copy) = shared.copy(lane).filter(|copy| copy.raft().is_some()) else {
            return frame::write(&mut writer, format, &Response::Refused(not_held(shared, lane)))
                .await;
        };
        let requests = watch::Sender::new(request);
        let listen = async {
            while let (_, request @ Request::Read { .. }) =
                frame::read::<(u64, _)>(&mut reader, format).await?
            {
                requests.send_replace(request);
            }
            Ok(())
        };
        return tokio::select! {
            ended = subscription::serve(shared, &copy, &mut writer, format, requests.subscribe()) => ended,
            () = copy.retired.cancelled() => Ok(()),
            ended = listen => ended,
        };
    }
    let (answers, mut queue) = mpsc::unbounded_channel();
    tokio::select! {
        ended = take_requests(shared, &mut reader, format, first, &answers) => ended,
        ended = frame::write_queue(&mut writer, format, &mut queue, |(n, answer, _)| (n, answer)) => ended,
    }
}

async fn take_requests(
    shared: &Arc<Shared>,
    reader: &mut (impl AsyncRead + Unpin),
    format: Format,
    first: (u64, Request),
    answers: &Answers,
) -> io::Result<()> {
    let places = Arc::new(Semaphore::new(MAX_REQUESTS));
    let ((mut number, mut request), mut has_appended) = (first, false);
    loop {
        let place = places.clone().acquire_owned().await.map_err(io::Error::other)?;
        if !is_routine(&request) {
            shared.heartbeats.lull.disturb();
        }
        timeout(LONGEST_HOLD, hold_back(shared, &request)).await?;
        if let Request::Append { lane, .. } = request
            && !std::mem::replace(&mut has_appended, true)
        {
            shared.copy(lane).inspect(|copy| copy.renew_salt());
        }
        let (server, answers) = (shared.clone(), answers.clone());
        let mut answering = Box::pin(async move {
            let response = answer(&server, request).await.unwrap_or_else(Response::Refused);
            _ = answers.send((number, response, place));
        });
        // The first poll hands an append to Raft, so appends get there in the order of arrival.
        if futures::poll!(unconstrained(&mut answering)).is_pending() {
            shared.spawn(answering);
        }
        (number, request) = frame::read(reader, format).await?;
    }
}

/// Whether an idle log gets such requests too.
fn is_routine(request: &Request) -> bool {
    match request {
        Request::Raft { message: RaftMessage::Append(append), .. } => append.entries.is_empty(),
        other => matches!(other, Request::Watch { .. } | Request::Status),
    }
}

/// Waits until there is room for the request's records, in memory and on disk.
async fn hold_back(shared: &Shared, request: &Request) {
    let (lane, needed) = match request {
        Request::Append { lane, terms, .. } if terms.may_use_reserve => (*lane, Room::Reserve),
        Request::Append { lane, .. } => (*lane, Room::Plenty),
        Request::Raft { lane, message: RaftMessage::Append(append), .. }
            if record_bytes(&append.entries) > 0 =>
        {
            (*lane, Room::ForFollowers)
        }
        _ => return,
    };
    let is_new = matches!(request, Request::Append { .. });
    while let Some(copy) = shared.copy(lane) {
        let (store, committed) = (&copy.store, copy.committed());
        let is_backlogged = || {
            store.bytes_from(committed) >= BACKLOG_BYTES as u64
                || store.id_at(committed + BACKLOG_ENTRIES).is_some()
        };
        let has_room = store.unsynced_bytes() < BACKLOG_BYTES
            && shared.folder.room() >= needed
            && !(is_new && (is_backlogged() || is_unconfirmed(&copy)));
        let has_room = has_room || (planted!("a-full-disk-holds-nothing-back") && committed > 0);
        if has_room || (is_new && !copy.raft().is_some_and(Raft::is_leader)) {
            return;
        }
        sleep(POLL).await;
    }
}

/// openraft refuses appends unless a majority has answered lately, as it has not for a new leader
/// or under overload. Holding them keeps their order, and saves their being offered again.
fn is_unconfirmed(copy: &LaneCopy) -> bool {
    let is_unconfirmed = copy.inspect(|metrics| {
        let answered = metrics.last_quorum_acked.map(|at| at.into_inner().elapsed());
        answered.is_none_or(|age| age > LEASE * 3 / 4)
            && metrics.membership_config.voter_ids().count() > 1
    });
    is_unconfirmed == Some(true)
}

fn not_held(shared: &Shared, lane: Lane) -> String {
    format!("log server {} does not serve lane {lane} just now", shared.config.name)
}

/// The lane's copy, once it is open. Without `create`, there may be none.
async fn opened(
    shared: &Arc<Shared>,
    lane: Lane,
    create: bool,
) -> Result<Option<Arc<LaneCopy>>, String> {
    let wait = async {
        loop {
            if create {
                shared.keep(lane);
            }
            let copy = shared.lanes.read().get(&lane)?.copy.clone();
            if let Some(copy) = copy.filter(|copy| !copy.retired.is_cancelled()) {
                return Some(copy);
            }
            sleep(POLL).await;
        }
    };
    timeout(LONGEST_WATCH, wait).await.map_err(|_| not_held(shared, lane))
}

async fn answer(shared: &Arc<Shared>, request: Request) -> Answer {
    let held = |lane| shared.copy(lane).ok_or_else(|| not_held(shared, lane));
    let obstacle = |obstacle: Obstacle| obstacle.why();
    match request {
        Request::Heartbeat | Request::Read { .. } => Err("it needs its own connection".to_owned()),
        Request::Raft { lane, creation, to, message } => {
            let copy = held(lane)?;
            if copy.id != to || !message.is_well_formed() {
                return Err("the message is malformed, or for an id that is retired".to_owned());
            }
            // A vote ties an empty copy to no founder, since that may die before it leads.
            let is_own = match message {
                RaftMessage::Append(_) | RaftMessage::Snapshot(..) => copy.joins(creation),
                _ => copy.creation().is_none_or(|own| own == creation),
            };
            if !is_own {
                // Its own founder may be dead, and an empty copy does not look for another.
                if copy.store.last().is_none() {
                    copy.retire(Fate::Reopen);
                }
                return Err("the message is of another creation of the lane".to_owned());
            }
            let raft = copy.wake(shared).await.map_err(text)?;
            answer_raft(shared, &copy, raft, message).await
        }
        Request::Report { lane, open } => {
            Ok(Response::Report(opened(shared, lane, open).await?.map(|copy| copy.report())))
        }
        Request::Retire { lane, id, set_aside } => {
            if let Some(copy) = shared.copy(lane).filter(|copy| copy.id == id) {
                copy.retire(if set_aside { Fate::SetAside } else { Fate::Reopen });
            }
            Ok(Response::Done)
        }
        Request::StandDown { lane, id } => {
            shared.copy(lane).filter(|copy| copy.id == id).inspect(|it| it.retire(Fate::Bequeath));
            Ok(Response::Done)
        }
        Request::HasLongMissed { name } if shared.has_long_missed(&name) => Ok(Response::Done),
        Request::HasLongMissed { name } => Err(format!("log server {name} was heard from lately")),
        Request::Settle(question) => home::ruling(shared, question).await.map(Response::Ruling),
        Request::NoteHome { id, pair, proof } => {
            home::agree(shared, id, &pair, proof).await.map(|()| Response::Done)
        }
        Request::Append { lane, record, terms } => {
            let copy = held(lane)?;
            let timeline = copy.leads_in().ok_or(NOT_LEADING)?;
            if terms.timeline.is_some_and(|checked| checked != timeline) {
                return Err("the lane has resumed, and has yet to be checked".to_owned());
            }
            let identity = (terms.sequence, digest_of(&record));
            let raft = copy.raft().ok_or(NOT_LEADING)?.clone();
            let command = Command::Record(record, copy.salt());
            let commit = async move { raft.client_write(command).await.map(drop).map_err(text) };
            copy.writers.commit_once(identity, commit).await
        }
        Request::Relay { lane, errand } => {
            let leader = held(lane)?.standing.lock().leader.clone();
            let leader = leader.ok_or_else(|| not_held(shared, lane))?;
            let is_append = matches!(errand, Errand::Append(..));
            let channel = if is_append { Channel::Records(lane) } else { Channel::Control };
            let link = shared.peers.link(&leader, channel);
            link.call(errand.request(lane), LONGEST_RELAY).await.map_err(text)
        }
        Request::Assign { lane, members } => {
            check_servers(&members).map_err(text)?;
            commit(&*held(lane)?, Command::Assign(members)).await
        }
        Request::Lanes { lane, lanes } => commit(&*held(lane)?, Command::Lanes(lanes)).await,
        Request::Label { lane, change } => {
            let copy = held(lane)?;
            if let Some((from, to)) = change {
                commit(&copy, Command::Relabel { from, to }).await?;
            }
            // A leader's log has every committed change. Like a trim, this needs no room on any disk.
            copy.leads_in().ok_or(NOT_LEADING)?;
            Ok(Response::Label(copy.latest().label))
        }
        Request::Trim { lane, before } => {
            let copy = held(lane)?;
            if before > copy.committed() {
                return Err(format!("lane {lane} is committed only below {}", copy.committed()));
            }
            let trimmed = async {
                while copy.store.snapshot_end() < before {
                    copy.trim(before).await;
                    sleep(POLL).await;
                }
            };
            timeout(LONGEST_WATCH, trimmed).await.map(|()| Response::Done).map_err(text)
        }
        Request::Watch { version } => {
            let mut views = shared.view.subscribe();
            _ = timeout(LONGEST_WATCH, views.wait_for(|view| view.version != version)).await;
            let clock = UNIX_EPOCH.elapsed().unwrap_or_default();
            Ok(Response::View(View { clock, ..shared.view.borrow().clone() }))
        }
        Request::Status => Ok(Response::Status(shared.status())),
        Request::History { lane } => {
            let copy = held(lane)?;
            let raft = copy.raft().ok_or_else(|| not_held(shared, lane))?;
            raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(text)?;
            Ok(Response::History(copy.machine.committed.borrow().history.clone()))
        }
        Request::Create { lane, lanes, members, absent } => {
            check_servers(&members).map_err(text)?;

            let copy = opened(shared, lane, true).await?.ok_or_else(|| not_held(shared, lane))?;
            let (assigned, history) = (members, History::new(rand::random()));
            let snapshot = Snapshot { assigned, lanes, history, ..Snapshot::default() };
            let created = resume::create(shared, &copy, snapshot, &absent).await;
            created.map(|()| Response::Done).map_err(obstacle)
        }
        Request::RecoverAcceptingDataLoss { lane } => {
            let copy = held(lane)?;
            let end = copy.store.last().ok_or_else(|| not_held(shared, lane))?.index + 1;
            let absent = resume::accept_data_loss(shared, &copy).await.map_err(obstacle)?;
            Ok(Response::Recovered { end, absent })
        }
        Request::RecoverWithout { lane, names, is_trial } => {
            match resume::go_on_without(shared, &*held(lane)?, &names, is_trial).await {
                Err(Obstacle::Lost(why)) => Ok(Response::Unsafe(why)),
                outcome => outcome.map(|()| Response::Done).map_err(obstacle),
            }
        }
    }
}

async fn commit(copy: &LaneCopy, command: Command) -> Answer {
    let raft = copy.raft().ok_or(NOT_LEADING)?;
    raft.client_write(command).await.map(|_| Response::Done).map_err(text)
}

async fn answer_raft(
    shared: &Shared,
    copy: &LaneCopy,
    raft: &Raft,
    message: RaftMessage,
) -> Answer {
    match message {
        RaftMessage::Append(request) => {
            Ok(match raft.append_entries(request).await.map_err(text)? {
                Ok(last) => Response::Matched(last),
                Err(AppendError::HigherVote(vote)) => Response::Vote(vote),
                Err(AppendError::Conflict { log_id, hint }) => {
                    Response::Conflict(log_id, hint.map(|hint| hint.log_ids))
                }
            })
        }
        RaftMessage::PreVote(request) => {
            if !follower::supports_election(shared, copy, request.vote.leader_id.node_id) {
                return Err("the lane has a leader".to_owned());
            }
            follower::end_lease(copy, raft).await;
            raft.pre_vote(request).await.map(Response::Voted).map_err(text)
        }
        RaftMessage::Vote(request) => {
            follower::end_lease(copy, raft).await;
            raft.vote(request).await.map(Response::Voted).map_err(text)
        }
        RaftMessage::Snapshot(vote, snapshot) => {
            let snapshot = SnapshotOf::<Types, Snapshot> { meta: snapshot.meta.clone(), snapshot };
            let installed = raft.install_full_snapshot(vote, snapshot).await.map_err(text)?;
            Ok(Response::Vote(installed.vote))
        }
        RaftMessage::HandOver(request) => {
            raft.handle_transfer_leader(request).await.map_err(text)?.map_err(text)?;
            Ok(Response::Done)
        }
    }
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
