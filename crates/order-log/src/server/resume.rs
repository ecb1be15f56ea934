//! Founding a group: at the log's creation, and again when a majority of its ids is gone.
//!
//! Every committed entry is on a majority's disks, but any one disk may have come back old. So
//! the founder needs every voter of the last membership in its log, and its own log must be the
//! most up to date of all. It retires those that are still awake, and asks everybody twice. If
//! both answers show the same dormant ids, there was a moment when no Raft ran for this lane, and
//! no earlier id can ever vote or acknowledge again. The founder then appends a membership of the
//! new ids to its own log, in a new term. From there on it is an ordinary Raft election.
//!
//! A group that has dropped a dead voter needs less; see [`pair`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::{EntryPayload, Instant as _};

use super::copy::{Fate, LEASE, LaneCopy};
use super::keeper::CALM_TICK;
use super::{CALL_TIMEOUT, Shared, pair};
use crate::Lane;
use crate::raft::{
    Command, Entry, LeaderId, LogId, Membership, Node, Snapshot, SnapshotMeta, StoredMembership,
    TERMS_PER_HISTORY, Vote, end_of, is_majority, voters,
};
use crate::wire::{Failure, Report, Request, Response};

/// How long a group that could still elect a leader is left to do so.
const ELECTION_PATIENCE: Duration = Duration::from_secs(5);
/// The same, if its logs allow a winner. Then slow disks are the likely cause, which a founding does
/// not cure, and its new timeline would make the ledger wait for Kafka and for every dead node.
const SLOW_ELECTION_PATIENCE: Duration = Duration::from_secs(60);

pub(super) type Reports = BTreeMap<String, Report>;

/// What the founder does about members that are absent or have lost their disks.
#[derive(Clone, Copy, PartialEq)]
enum Terms<'a> {
    /// It waits for every member, and goes on only if a majority's disks cannot all be lost.
    LoseNothing,
    /// The group was created but has held no record, so empty disks have lost nothing.
    FinishCreation,
    /// Likewise, and another lane shows that this one is unused, so these servers are not waited
    /// for. They stay assigned, and join as learners. The caller has given all copies new ids.
    FinishWithout(&'a [String]),
    /// These servers' disks count as lost, and all others must be whole. A trial founds nothing.
    Without {
        names: &'a [String],
        is_trial: bool,
        /// The lane has never held a record, so no disk of it matters.
        is_unused: bool,
    },
    AcceptDataLoss,
}

/// Why no group was founded.
pub(super) enum Obstacle {
    /// There is a leader, or soon will be.
    Passing(String),
    /// It takes an operator, or the return of a server.
    Stuck(String),
    /// A majority's disks are empty or damaged, so no server's return will help.
    Lost(String),
}

impl Obstacle {
    pub fn why(&self) -> String {
        let (Obstacle::Passing(why) | Obstacle::Stuck(why) | Obstacle::Lost(why)) = self;
        why.clone()
    }
}

fn passing<T>(why: impl ToString) -> Result<T, Obstacle> {
    Err(Obstacle::Passing(why.to_string()))
}

/// While no leader is in touch with this copy, finds out whether the lane has moved away or the
/// group must be founded again.
pub(super) async fn watch_over(shared: &Shared, copy: &LaneCopy) {
    // Time without a majority must not count. Else a majority that has just come back is founded
    // again, which makes it depend on all the other servers.
    let mut electing_since = None;
    loop {
        let contact = copy.inspect(|metrics| metrics.last_leader_contact).flatten();
        // A leader that has lost its majority still sends entries, but no longer claims to lead.
        let is_followed = contact.is_some_and(|at| at.into_inner().elapsed() < LEASE / 2)
            && (copy.lag(shared).is_some() || planted!("a-leader-without-a-majority-is-followed"));
        let mut stuck = None;
        if is_followed || copy.leads().is_some() || copy.store.last().is_none() {
            electing_since = None;
        } else {
            shared.heartbeats.lull.disturb();
            let last = copy.store.last();
            let reports = survey(shared, copy).await;
            // A leader has written to this copy meanwhile, so the others' reports only seem to be behind.
            if copy.store.last() != last {
                electing_since = None;
                continue;
            }
            // A rival founding has won, and may count this id as a voter that it cannot reach.
            let is_rival = |other: &Report| other.leads && other.creation != copy.creation();
            if reports.values().any(is_rival) && !copy.store.has_held_records() {
                return copy.retire(Fate::SetAside);
            }
            let is_electing = !reports.values().any(|report| report.leads)
                && reports.values().any(|report| {
                    could_be_elected(report, &reports)
                        || planted!("a-returning-majority-is-founded-again")
                });
            electing_since = is_electing.then(|| electing_since.unwrap_or_else(Instant::now));
            if let Some(leader) = reports.values().find(|leader| has_moved(shared, copy, leader)) {
                leader.assigned.iter().for_each(|server| shared.peers.learn(server));
                // A copy that never heard of the move may hold records that no other does.
                let was_told =
                    copy.latest().assigned.iter().all(|it| it.name != shared.config.name);
                return copy.retire(if was_told { Fate::Delete } else { Fate::SetAside });
            }
            let most = if planted!("a-returning-majority-is-founded-again") {
                ELECTION_PATIENCE
            } else {
                Duration::MAX
            };
            let is_overdue =
                electing_since.is_some_and(|at| at.elapsed() > patience(&reports).min(most));
            let found = |terms| found_again(shared, copy, reports.clone(), terms, is_overdue);
            let mut outcome = found(Terms::LoseNothing).await;
            // A founder that dies at once leaves empty copies behind, which look like lost disks.
            if matches!(outcome, Err(Obstacle::Lost(_)))
                && !copy.store.has_held_records()
                && shared.is_uncounted(copy.lane).await
            {
                outcome = found(Terms::FinishCreation).await;
            }
            match outcome {
                Ok(_) => electing_since = None,
                Err(Obstacle::Passing(_)) => {}
                Err(obstacle) => stuck = Some(obstacle),
            }
        }
        copy.standing.lock().stuck = stuck;
        shared.pause(CALM_TICK).await;
    }
}

/// A deposed leader's word would not do, but its log cannot be ahead of a later voter's.
fn has_moved(shared: &Shared, copy: &LaneCopy, leader: &Report) -> bool {
    leader.settled
        && leader.creation == Some(copy.latest().history.creation)
        && leader.committed >= copy.store.last()
        && leader.assigned.iter().all(|server| server.name != shared.config.name)
}

/// Asks every server that this one has heard of. Voters that have no copy open an empty one,
/// unless somebody leads. So does a server that a pair has dropped.
async fn survey(shared: &Shared, copy: &LaneCopy) -> Reports {
    let latest = copy.latest();
    let members = voters(latest.meta.last_membership.membership()).map(|(_, node)| &node.member);
    let dropped = latest.assigned.iter().filter(|_| pair::is_pair(&latest));
    let members: Vec<_> = members.chain(dropped).collect();
    members.iter().copied().chain(&latest.assigned).for_each(|server| shared.peers.learn(server));
    let everybody = shared.peers.all();
    let names = everybody.iter().map(|server| &server.name);
    let (mut reports, no_copy) = ask(shared, copy, names, false).await;
    if !reports.values().any(|report| report.leads) {
        let empty = no_copy.iter().filter(|name| members.iter().any(|m| m.name == **name));
        reports.extend(ask(shared, copy, empty, true).await.0);
    }
    reports
}

/// Gives the reports, this copy's among them, and the servers that answered that they have no copy.
async fn ask<'a>(
    shared: &Shared,
    copy: &LaneCopy,
    names: impl Iterator<Item = &'a String>,
    open: bool,
) -> (Reports, Vec<String>) {
    let names: Vec<_> = names.filter(|name| **name != shared.config.name).cloned().collect();
    let request = Request::Report { lane: copy.lane, open };
    let calls = names.iter().map(|name| shared.peers.call(name, request.clone(), CALL_TIMEOUT));
    let answers = join_all(calls).await;
    let mut reports = Reports::from([(shared.config.name.clone(), copy.report())]);
    let mut no_copy = Vec::new();
    for (name, answer) in names.into_iter().zip(answers) {
        match answer {
            Ok(Response::Report(Some(report))) => _ = reports.insert(name, report),
            Ok(Response::Report(None)) => no_copy.push(name),
            _ => {}
        }
    }
    (reports, no_copy)
}

/// Founds the group on this copy's log, if the reports allow it. Gives the voters left out.
async fn found_again(
    shared: &Shared,
    copy: &LaneCopy,
    mut reports: Reports,
    terms: Terms<'_>,
    is_overdue: bool,
) -> Result<Vec<String>, Obstacle> {
    let (lane, me) = (copy.lane, &shared.config.name);
    if let Some((name, _)) = reports.iter().find(|(_, report)| report.leads) {
        return passing(format!("{name} leads lane {lane}"));
    }
    let latest = copy.latest();
    let membership = latest.meta.last_membership.membership();
    let mut names = BTreeSet::from_iter(voters(membership).map(|(_, it)| it.member.name.clone()));
    choose_creation(shared, copy, &reports).await?;
    let last = |r: &Report| {
        r.last
            .map(|last| Some(last).filter(|_| !planted!("the-founder-need-not-be-most-up-to-date")))
    };
    let best = reports.iter().max_by_key(|(name, r)| (last(r), names.contains(*name), *name));
    if let Some((name, _)) = best.filter(|(name, _)| *name != me) {
        return passing(format!("{name} has the most up-to-date copy of lane {lane}"));
    }
    // A server that was dropped still takes itself for a voter.
    let is_pair = pair::is_pair(&latest);
    let mut candidates = reports.iter().filter(|(name, _)| !is_pair || names.contains(*name));
    if !is_overdue && candidates.any(|(_, report)| could_be_elected(report, &reports)) {
        return passing(format!("lane {lane} is electing a leader"));
    }
    let mut is_whole = false;
    match terms {
        Terms::LoseNothing if is_pair => {
            let founding = pair::founding(shared, lane, &latest, &reports, false).await?;
            (names, is_whole) = (founding.servers, founding.is_whole);
        }
        // The absent voter could found a group of its own with the third server.
        Terms::FinishWithout(_) if is_pair && shared.config.arbiter.is_some() => {
            let founding = pair::founding(shared, lane, &latest, &reports, true).await?;
            (names, is_whole) = (founding.servers, true);
        }
        Terms::FinishWithout(absent) => {
            names.extend(latest.assigned.iter().map(|server| server.name.clone()));
            names.retain(|name| !absent.contains(name));
            is_whole = true;
        }
        // One voter alone would commit on one disk.
        Terms::Without { names: gone, .. }
            if names.iter().filter(|name| !gone.contains(name)).count() < 2 =>
        {
            names.extend(latest.assigned.iter().map(|server| server.name.clone()));
        }
        _ => {}
    }

    let given_up = if let Terms::Without { names, .. } = terms { names } else { &[] };
    let absent = names.iter().filter(|it| !reports.contains_key(*it) && !given_up.contains(it));
    let absent: Vec<String> = absent.map(|name| name.to_string()).collect();
    let spared = if planted!("a-group-resumes-without-all-members") { names.len() / 2 } else { 0 };
    if terms != Terms::AcceptDataLoss && absent.len() > spared {
        return Err(Obstacle::Stuck(waiting_for(lane, &absent)));
    }
    if terms == Terms::LoseNothing && !planted!("lost-disks-are-not-counted") {
        check_disks(lane, membership, &reports)?;
    }

    if let Terms::Without { is_trial, is_unused, .. } = terms {
        if !is_unused {
            if !planted!("a-server-is-given-up-beside-an-empty-one") {
                check_other_disks(lane, membership, &reports, given_up)?;
            }
            check_disks(lane, membership, &reports)?;
            if is_pair {
                pair::check_none_went_on(shared, lane, &latest, &reports, given_up).await?;
            }
        }
        if is_trial {
            return Ok(absent);
        }
    }

    reports.retain(|name, _| names.contains(name) || name == me);
    let term = quiesce(shared, copy, &reports).await?;
    // Only after a restore from backups, or a recovery, can the most up-to-date copy lack a committed entry.
    // A tail that was never committed can look the same, so a mere doubt must not cost the majority.
    let can_spare = |name: &String| {
        let mut others = reports.clone();
        others.remove(name);
        terms == Terms::AcceptDataLoss
            || (terms == Terms::LoseNothing && check_disks(lane, membership, &others).is_ok())
    };
    let has_diverged = |name, report| {
        copy.lacks_commits_of(report) || (copy.has_resumed_without(report) && can_spare(name))
    };
    if let Some((name, report)) =
        reports.iter().find(|(name, it)| *name != me && has_diverged(*name, *it))
    {
        let retire = Request::Retire { lane, id: report.id, set_aside: true };
        _ = shared.peers.call(name, retire, CALL_TIMEOUT).await;
        return passing(format!("{name} is setting its copy of lane {lane} aside"));
    }
    let term = match terms {
        Terms::AcceptDataLoss | Terms::Without { .. } | Terms::FinishWithout(_) => {
            (term + 1).next_multiple_of(TERMS_PER_HISTORY)
        }
        _ => term + 1,
    };
    let last = reports[me].last;
    // The assignment comes first, so that no leader of the new group takes those servers in again.
    let kept = latest.assigned.iter().filter(|server| !given_up.contains(&server.name)).cloned();
    let assign =
        (!given_up.is_empty()).then(|| EntryPayload::Normal(Command::Assign(kept.collect())));
    let stay = is_whole.then(|| EntryPayload::Normal(Command::Continue(latest.history.timeline())));
    let voters = EntryPayload::Membership(membership_of(shared, &reports));
    let payloads = assign.into_iter().chain([voters]).chain(stay);
    found(shared, copy, term, |leader_id| {
        let entry = |(index, payload)| Entry { log_id: LogId::new(leader_id, index), payload };
        copy.store.append((end_of(last)..).zip(payloads).map(entry).collect(), || {});
    })
    .await?;
    match terms {
        Terms::AcceptDataLoss => tracing::warn!(lane, ?absent, "going on, accepting data loss"),
        Terms::Without { names, .. } => tracing::warn!(lane, ?names, "going on without servers"),
        Terms::FinishWithout(absent) => tracing::info!(lane, ?absent, "finishing an unused lane"),
        _ if is_whole => tracing::info!(lane, "going on from a voter that has every commit"),
        _ => tracing::info!(lane, "all members run, and this copy is the most up to date"),
    }
    Ok(absent)
}

/// Fails while another copy is of another creation of the lane. A founder that died at once leaves
/// one behind. Such a copy has never held a record, so it is set aside.
async fn choose_creation(
    shared: &Shared,
    copy: &LaneCopy,
    reports: &Reports,
) -> Result<(), Obstacle> {
    let (lane, me) = (copy.lane, &shared.config.name);
    let own = &reports[me];
    let is_foreign = |report: &Report| report.creation.is_some() && report.creation != own.creation;
    let Some((name, other)) = reports.iter().find(|(_, it)| is_foreign(it)) else { return Ok(()) };
    if own.last_record.is_some() && other.last_record.is_some() {
        let [one, other] = if name < me { [name, me] } else { [me, name] };
        return Err(Obstacle::Stuck(format!(
            "lane {lane} has been created twice, and log servers {one} and {other} hold different \
             ones; empty the folder of whichever missed the later creation"
        )));
    }
    let best = reports.values().max_by_key(|it| (it.last_record.is_some(), it.last));
    if best.is_some_and(|best| best.id == own.id) && !could_be_elected(other, reports) {
        let retire = Request::Retire { lane, id: other.id, set_aside: true };
        _ = shared.peers.call(name, retire, CALL_TIMEOUT).await;
    }
    passing(format!("lane {lane} was founded twice, and the unused copy is being set aside"))
}

/// Whether this copy votes in a membership that still has a majority of live ids.
fn could_be_elected(report: &Report, reports: &Reports) -> bool {
    report.could_be_elected(|id| reports.values().any(|report| report.id == id))
}

/// How long the election may take. Nobody votes for a candidate whose log is behind its own.
fn patience(reports: &Reports) -> Duration {
    let can_win = |candidate: &Report| {
        let mut supporters = reports.clone();
        supporters.retain(|_, voter| voter.last <= candidate.last);
        could_be_elected(candidate, &supporters)
    };
    if reports.values().any(can_win) { SLOW_ELECTION_PATIENCE } else { ELECTION_PATIENCE }
}

fn waiting_for(lane: Lane, absent: &[String]) -> String {
    format!(
        "lane {lane} has no majority, and waits for log server {}; start it, on an empty folder \
         if its disk is lost. If it is gone for good, run `order-log recover --without {}`, as \
         docs/how-to/recover-order-log.md describes",
        absent.join(" and "),
        absent.join(" --without ")
    )
}

/// Fails if a majority's disks are wiped or damaged, for an entry may have been on only those.
fn check_disks(lane: Lane, membership: &Membership, reports: &Reports) -> Result<(), Obstacle> {
    let is_lost = |node: &Node| is_lost(node, reports);
    let has_lost = |id| membership.get_node(&id).is_none_or(is_lost);
    if !membership.get_joint_config().iter().any(|half| is_majority(half, has_lost)) {
        return Ok(());
    }
    let lost = voters(membership).filter(|(_, node)| is_lost(node));
    let lost: BTreeSet<_> = lost.map(|(_, node)| node.member.name.as_str()).collect();
    Err(Obstacle::Lost(format!(
        "lane {lane} has lost a majority of its disks, those of log server {}, and committed \
         records may be lost with them; put the disks back, or recover the order log accepting \
         data loss, as docs/how-to/recover-order-log.md describes",
        Vec::from_iter(lost).join(" and ")
    )))
}

/// Fails if a voter that is not given up has lost its disk as well.
fn check_other_disks(
    lane: Lane,
    membership: &Membership,
    reports: &Reports,
    given_up: &[String],
) -> Result<(), Obstacle> {
    let mut others = voters(membership).filter(|(_, node)| !given_up.contains(&node.member.name));
    let Some((_, lost)) = others.find(|(_, node)| is_lost(node, reports)) else { return Ok(()) };
    Err(Obstacle::Lost(format!(
        "the copy of lane {lane} on log server {} is empty or damaged, so going on without {} \
         could lose committed records; put either disk back, or follow \"Losing a majority\" in \
         docs/how-to/recover-order-log.md",
        lost.member.name,
        given_up.join(" and ")
    )))
}

fn is_lost(node: &Node, reports: &Reports) -> bool {
    reports.get(&node.member.name).is_none_or(|report| report.disk != node.disk)
}

/// Makes sure that all these copies were dormant at one moment, with the logs that they reported.
/// Gives the highest term that any has seen.
async fn quiesce(shared: &Shared, copy: &LaneCopy, reports: &Reports) -> Result<u64, Obstacle> {
    let lane = copy.lane;
    let awake: Vec<_> = reports.iter().filter(|(_, report)| report.awake).collect();
    let others = awake.iter().filter(|(_, report)| report.id != copy.id);
    let retirements = others.map(|(name, report)| {
        shared.peers.call(name, Request::StandDown { lane, id: report.id }, CALL_TIMEOUT)
    });
    join_all(retirements.collect::<Vec<_>>()).await;
    if awake.iter().any(|(_, report)| report.id == copy.id) {
        copy.retire(Fate::Bequeath);
    }
    if !awake.is_empty() {
        return passing(format!("the copies of lane {lane} are being reopened"));
    }
    let (again, _) = ask(shared, copy, reports.keys(), false).await;
    let is_unchanged = |(name, report): (&String, &Report)| {
        again.get(name).is_some_and(|again| again.id == report.id && !again.awake)
    };
    if !reports.iter().all(is_unchanged) {
        return passing(format!("a copy of lane {lane} changed in the meantime"));
    }
    Ok(reports.values().map(|report| report.term).max().unwrap_or(0))
}

fn membership_of(shared: &Shared, reports: &Reports) -> Membership {
    let node = |(name, report): (&String, &Report)| {
        (report.id, Node { member: shared.peers.member(name), disk: report.disk })
    };
    reports.iter().map(node).collect::<BTreeMap<_, _>>().into()
}

/// Lets `write` add the new membership to this dormant copy, and starts an election.
async fn found(
    shared: &Shared,
    copy: &LaneCopy,
    term: u64,
    write: impl FnOnce(LeaderId),
) -> Result<(), Obstacle> {
    let (leader_id, mut is_founded) = (LeaderId { term, node_id: copy.id }, false);
    let woken = copy.wake_after(shared, || {
        copy.store.save_vote(Vote { leader_id, committed: false })?;
        write(leader_id);
        is_founded = true;
        Ok(())
    });
    let raft = woken.await.or_else(passing)?;
    if !is_founded {
        return passing(format!("another server has founded the group of lane {}", copy.lane));
    }
    raft.trigger().elect(false).await.or_else(passing)
}

/// Founds the group on this copy, without the voters that do not answer. Gives those.
pub(super) async fn accept_data_loss(
    shared: &Shared,
    copy: &LaneCopy,
) -> Result<Vec<String>, Obstacle> {
    let reports = survey(shared, copy).await;
    // A server that runs but is still reading its copy may hold the most.
    let silent =
        shared.peers.all().into_iter().filter(|server| !reports.contains_key(&server.name));
    let request = Request::Report { lane: copy.lane, open: false };
    let asked = silent.map(|server| shared.peers.call(&server.name, request.clone(), CALL_TIMEOUT));
    let is_late =
        |answer| matches!(answer, Err(Failure::Refused(_)) | Ok(Response::Report(Some(_))));
    if join_all(asked.collect::<Vec<_>>()).await.into_iter().any(is_late) {
        return passing(format!("a log server is still opening its copy of lane {}", copy.lane));
    }
    found_again(shared, copy, reports, Terms::AcceptDataLoss, false).await
}

/// Founds the group on this copy, as if the named servers had come back with empty disks, and
/// takes the lane from them.
pub(super) async fn go_on_without(
    shared: &Shared,
    copy: &LaneCopy,
    names: &[String],
    is_trial: bool,
) -> Result<(), Obstacle> {
    let mut reports = survey(shared, copy).await;
    reports.retain(|name, _| !names.contains(name) || *name == shared.config.name);
    let is_unused = !copy.store.has_held_records() && shared.is_uncounted(copy.lane).await;
    found_again(shared, copy, reports, Terms::Without { names, is_trial, is_unused }, false)
        .await
        .map(drop)
}

/// Founds a new lane's group on empty copies, or finishes doing so.
pub(super) async fn create(
    shared: &Shared,
    copy: &LaneCopy,
    snapshot: Snapshot,
    absent: &[String],
) -> Result<(), Obstacle> {
    let lane = copy.lane;
    if copy.store.last().is_some() {
        let is_new = !copy.store.has_held_records();
        let mut terms = if is_new { Terms::FinishCreation } else { Terms::LoseNothing };
        let reports = survey(shared, copy).await;
        if is_new
            && !absent.is_empty()
            && reports.values().all(|report| report.last_record.is_none())
            && shared.is_uncounted(lane).await
        {
            terms = Terms::FinishWithout(absent);
        }
        return found_again(shared, copy, reports, terms, false).await.map(drop);
    }
    snapshot.assigned.iter().for_each(|server| shared.peers.learn(server));
    let names = || snapshot.assigned.iter().map(|it| &it.name).filter(|it| !absent.contains(it));
    let (reports, _) = ask(shared, copy, names(), true).await;
    if let Some(name) = names().find(|name| reports.get(*name).is_none_or(|r| r.last.is_some())) {
        return passing(format!("log server {name} is down, or already holds lane {lane}"));
    }
    let term = quiesce(shared, copy, &reports).await? + 1;
    // An absent server may have begun to found the lane too.
    let term = if absent.is_empty() { term } else { term.next_multiple_of(TERMS_PER_HISTORY) };
    let membership = membership_of(shared, &reports);
    if !copy.joins(snapshot.history.creation) {
        return passing(format!("another server has founded the group of lane {lane}"));
    }
    found(shared, copy, term, |leader_id| {
        let last = LogId::new(leader_id, 0);
        let last_membership = StoredMembership::new(Some(last), membership);
        let meta = SnapshotMeta { last_log_id: Some(last), last_membership };
        copy.store.save_snapshot(Snapshot { meta, ..snapshot.clone() });
        copy.store.purge(last);
    })
    .await
}
