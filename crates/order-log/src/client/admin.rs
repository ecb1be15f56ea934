//! An operator's calls: creating the log, changing its servers, and recovering from a disaster.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::placement::{next_step, place, place_next};
use super::{Client, check_servers, no_leader, persist, unexpected};
use crate::wire::{Report, Request, Response};
use crate::{Error, Lane, LogStatus, Member, ServerStatus};

/// The shape of a new log.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How many servers hold each lane: 3 or 5, or 1 for a trial.
    pub group_size: usize,
    /// How many lanes there are.
    pub lanes: u16,
}

/// A lane that goes on from one copy, which may lack committed records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovered {
    /// The lane's number.
    pub lane: Lane,
    /// The server whose copy was the most up to date.
    pub from_server: String,
    /// The last offset that was saved. Any later record is lost, and its offset is used again.
    pub last_offset: i64,
    /// The members that did not answer. They are taken in again if they return.
    pub absent: Vec<String>,
}

impl Client {
    /// Creates the lanes that do not exist yet on the configured servers, all of which must run.
    ///
    /// It is safe to repeat, and to call from several processes with one configuration. But it
    /// cannot tell a log that never existed from one whose every disk is lost. So keep a mark
    /// elsewhere: call this only while the mark is absent, and append only once it is set.
    pub async fn create(&self, plan: &Plan, wait: Duration) -> Result<(), Error> {
        let lanes = plan.lanes;
        if lanes == 0 {
            return Err(Error::Invalid("an order log needs at least one lane".to_owned()));
        }
        let servers = &self.shared.peers.configured();
        let groups =
            self.assign(&vec![Vec::new(); usize::from(lanes)], servers, plan.group_size)?;
        let attempt = async || {
            let status = self.status().await;
            if !status.lanes.is_empty() && status.lanes.len() != usize::from(lanes) {
                return Ok(Err(Error::Invalid(format!(
                    "the order log exists, with {} lanes and not {lanes}; check the configuration",
                    status.lanes.len()
                ))));
            }
            let missing: Vec<_> =
                (0..lanes).filter(|&lane| !is_created(&status, lane, &[])).collect();
            if missing.is_empty() {
                return Ok(Ok(()));
            }
            // A server that is down may hold a lane that seems not to exist.
            all_answer(&status)?;
            let found = |&lane| {
                self.found(&status, (lane, lanes), groups[usize::from(lane)].clone(), Vec::new())
            };
            join_all(missing.iter().map(found)).await.into_iter().try_for_each(|answer| answer)?;
            Err(format!("not every member of lane {} has joined yet", missing[0]))
        };
        persist("create the order log", wait, &attempt).await?
    }

    /// Creates further lanes under load, on these servers. One may be down, unless a group has only one.
    /// With groups of three, so may all of one zone.
    ///
    /// It is safe to interrupt and to repeat. As with [`Client::create`], the caller must know that
    /// nothing has ever been appended to these lanes.
    pub async fn add_lanes(
        &self,
        added: Range<Lane>,
        servers: &[Member],
        group_size: usize,
        wait: Duration,
    ) -> Result<(), Error> {
        self.assign(&[], servers, group_size)?;
        // One at a time, so that an interruption leaves no gap, which would look like a lost lane.
        for lane in added.clone() {
            let attempt = || self.add_lane(lane, servers, group_size);
            persist(&format!("add lane {lane}"), wait, attempt).await?;
        }
        // A server with an empty disk learns from its first copy which others it must wait for.
        let tell = |lane| self.shared.ask_leader(lane, Request::Lanes { lane, lanes: added.end });
        persist("count the new lanes", wait, || try_join_all((0..added.end).map(tell))).await?;
        Ok(())
    }

    async fn add_lane(&self, lane: Lane, servers: &[Member], size: usize) -> Result<(), String> {
        let mut status = self.status().await;
        // A server that answers may still be cut off from the others.
        let is_in_touch = |it: &ServerStatus| {
            !it.opening && (it.lanes.is_empty() || it.lanes.iter().any(|copy| copy.counts))
        };
        let absent = status.servers.extract_if(.., |it| !it.status.as_ref().is_ok_and(is_in_touch));
        let absent: Vec<_> = absent.map(|it| it.member.name).collect();
        // With fewer than half a group absent, a lane that has ever had a leader shows in the status.
        // And only those that are there get a vote: three voters of five would commit on two disks.
        let of_a_group = absent.len() - self.zones.excess(absent.iter().map(String::as_str), size);
        if of_a_group > 1 || (size == 1 && !absent.is_empty()) {
            return Err(format!("log server {} is down or cut off", absent.join(" and ")));
        }
        if is_created(&status, lane, &absent) {
            return Ok(());
        }
        let earlier = status.lanes.get(..usize::from(lane));
        let earlier = earlier.ok_or_else(|| status.problems.join("; "))?.iter();
        let earlier = Vec::from_iter(earlier.map(|it| &it.members));
        let members = place_next(&earlier, servers, &self.zones, size);
        if !absent.is_empty() {
            self.renew_ids(&status, lane, &members, &absent).await?;
        }
        self.found(&status, (lane, lane + 1), members, absent).await?;
        Err(format!("not every member of lane {lane} has joined yet"))
    }

    /// Gives an unused lane's copies new ids, as an absent server may have founded a group with their
    /// present ones. It leaves a group alone that can elect a leader.
    async fn renew_ids(
        &self,
        status: &LogStatus,
        lane: Lane,
        planned: &[Member],
        absent: &[String],
    ) -> Result<(), String> {
        let mut servers = status.servers.iter().flat_map(|report| &report.status);
        let members = match status.best_copy(lane) {
            None => planned,
            Some((_, copy)) if servers.any(|it| it.leads_without_counting(lane)) => &copy.assigned,
            Some(_) => return Ok(()),
        };
        // The status has waited for the absent server, so a founding may have come since.
        let mut copies = Vec::new();
        for Member { name, .. } in members.iter().filter(|it| !absent.contains(&it.name)) {
            let answer = self.shared.ask(name, Request::Report { lane, open: true }).await?;
            let Response::Report(Some(copy)) = answer else { return Err(unexpected()) };
            copies.push((name, copy));
        }
        let is_live = |id| copies.iter().any(|(_, copy)| copy.id == id);
        if copies.iter().any(|(_, copy)| copy.could_be_elected(is_live)) {
            return Err(format!("not every member of lane {lane} has joined yet"));
        }
        if copies.iter().all(|(_, copy)| copy.last_record.is_none()) {
            for (name, Report { id, .. }) in copies {
                self.shared.ask(name, Request::Retire { lane, id, set_aside: false }).await?;
            }
        }
        Ok(())
    }

    /// Has the most up-to-date copy found the lane's group, or else the first member that is there.
    async fn found(
        &self,
        status: &LogStatus,
        (lane, lanes): (Lane, u16),
        members: Vec<Member>,
        absent: Vec<String>,
    ) -> Result<(), String> {
        let first = members.iter().map(|it| it.name.clone()).find(|it| !absent.contains(it));
        let founder = self.most_up_to_date(status, lane).await.or(first).ok_or_else(unexpected)?;
        self.pass_fence().await?;
        self.shared.ask(&founder, Request::Create { lane, lanes, members, absent }).await.map(drop)
    }

    /// Moves the lanes, under load, so that exactly these servers hold them, evenly.
    ///
    /// This adds, removes and replaces servers. New ones must be running. Each lane's group keeps
    /// its assignment and works toward it by itself, so the call is safe to interrupt and repeat.
    /// Once it has returned, a server that was left out may be stopped. Servers [in zones](Client::in_zones)
    /// are assigned step by step, and an interrupted lane stays at its last step.
    pub async fn set_servers(
        &self,
        servers: &[Member],
        group_size: usize,
        wait: Duration,
    ) -> Result<(), Error> {
        self.assign(&[], servers, group_size)?;
        servers.iter().for_each(|server| self.shared.discover(server));
        // The placement is chosen once, and not again from a log that has moved part of the way.
        let chosen = Mutex::new(None);
        let attempt = async || {
            let known = chosen.lock().clone();
            let groups = match known {
                Some(groups) => groups,
                None => self.choose_groups(servers, group_size).await?,
            };
            *chosen.lock() = Some(groups.clone());
            let status = &match self.zones.is_empty() {
                true => None,
                false => Some(self.status().await),
            };
            let moves = (0..).zip(groups).map(async |(lane, members)| match status {
                None => self.move_lane(lane, members).await,
                Some(status) => self.step_lane(status, lane, members).await,
            });
            join_all(moves).await.into_iter().collect::<Result<(), String>>()
        };
        persist("change the log servers", wait, &attempt).await
    }

    /// Waits until these servers answer.
    pub async fn await_servers(&self, servers: &[Member], wait: Duration) -> Result<(), Error> {
        let ask_all =
            || try_join_all(servers.iter().map(|it| self.shared.ask(&it.name, Request::Status)));
        persist("reach the log servers", wait, ask_all).await.map(drop)
    }

    async fn choose_groups(
        &self,
        servers: &[Member],
        size: usize,
    ) -> Result<Vec<Vec<Member>>, String> {
        let status = self.status().await;
        if status.lanes.is_empty() || status.lanes.iter().any(|lane| lane.leader.is_none()) {
            return Err(status.problems.join("; "));
        }
        let current: Vec<_> = status.lanes.into_iter().map(|lane| lane.members).collect();
        let groups = self.assign(&current, servers, size).map_err(|error| error.to_string())?;
        for server in servers {
            let mut lanes = groups.iter().zip(&current);
            if lanes.any(|(next, now)| next.contains(server) && !now.contains(&server.name)) {
                self.shared.ask(&server.name, Request::Status).await?;
            }
        }
        Ok(groups)
    }

    /// Places the lanes on the servers, whatever their order.
    fn assign(
        &self,
        current: &[Vec<String>],
        servers: &[Member],
        group_size: usize,
    ) -> Result<Vec<Vec<Member>>, Error> {
        check_servers(servers)?;
        self.zones.check(servers, group_size)?;
        let mut servers = servers.to_vec();
        servers.sort();
        let names: Vec<_> = servers.iter().map(|server| server.name.as_str()).collect();
        let members = |group: Vec<usize>| group.into_iter().map(|at| servers[at].clone()).collect();
        Ok(place(current, &names, &self.zones, group_size).into_iter().map(members).collect())
    }

    /// Takes the lane one step toward the `target`. It succeeds once the lane is there.
    async fn step_lane(
        &self,
        status: &LogStatus,
        lane: Lane,
        target: Vec<Member>,
    ) -> Result<(), String> {
        let (_, copy) = status.best_copy(lane).ok_or_else(|| no_leader(lane))?;
        let report = self.shared.ask_leader(lane, Request::Report { lane, open: false }).await?;
        let Response::Report(Some(report)) = report else { return Err(no_leader(lane)) };
        let names = |group: &[Member]| BTreeSet::from_iter(group.iter().map(|it| it.name.clone()));
        // The status may be a second old, and its voters are both halves of a joint membership.
        let is_fresh = report.assigned == copy.assigned
            && report.settled == (names(&copy.members) == names(&copy.assigned))
            && matches!(&report.voters[..], [voters] if voters.len() == copy.members.len());
        let moving = || format!("lane {lane} is still moving");
        if !is_fresh {
            return Err(moving());
        }
        let silent = status.servers.iter().filter(|report| report.status.is_err());
        let silent = Vec::from_iter(silent.map(|report| report.member.name.clone()));
        let step = next_step(&copy.members, &target, &self.zones, &silent);
        let is_last = step == target;
        self.move_lane(lane, step).await?;
        if is_last { Ok(()) } else { Err(moving()) }
    }

    async fn move_lane(&self, lane: Lane, members: Vec<Member>) -> Result<(), String> {
        let report = self.shared.ask_leader(lane, Request::Report { lane, open: false }).await?;
        let Response::Report(Some(report)) = report else { return Err(no_leader(lane)) };
        // The vote under a server's name may still be its predecessor's.
        let is_filling = async |member: &Member| match self
            .shared
            .ask(&member.name, Request::Report { lane, open: false })
            .await
        {
            Ok(Response::Report(own)) => {
                own.is_none_or(|own| !report.voters.concat().contains(&own.id))
            }
            _ => false,
        };
        if report.assigned == members
            && (report.settled || self.lacks_only_a_dead_voter(lane, &report).await)
            && !join_all(members.iter().map(is_filling)).await.contains(&true)
        {
            return Ok(());
        }
        let names: Vec<_> = members.iter().map(|member| member.name.clone()).collect();
        if report.assigned != members {
            self.pass_fence().await?;
            self.shared.ask_leader(lane, Request::Assign { lane, members }).await?;
        }
        Err(format!("lane {lane} is still moving to {}", names.join(", ")))
    }

    /// Whether the voters are two of three assigned servers, and the third has long been silent.
    async fn lacks_only_a_dead_voter(&self, lane: Lane, leader: &Report) -> bool {
        let ([voters], 3) = (&leader.voters[..], leader.assigned.len()) else { return false };
        let vote_of = async |Member { name, .. }: &Member| {
            let own = self.shared.ask(name, Request::Report { lane, open: false }).await;
            matches!(own, Ok(Response::Report(Some(own))) if voters.contains(&own.id))
        };
        if voters.len() != 2 {
            return false;
        }
        let votes = join_all(leader.assigned.iter().map(vote_of)).await;
        let mut others = leader.assigned.iter().zip(votes).filter(|(_, votes)| !votes);
        let (Some((third, _)), None) = (others.next(), others.next()) else { return false };
        let missed = Request::HasLongMissed { name: third.name.clone() };
        self.shared.ask_leader(lane, missed).await.is_ok()
    }

    /// Makes every lane that has no majority go on from its most up-to-date copy among the
    /// servers that answer. **Committed records that no such copy holds are lost.**
    ///
    /// Stop the servers that do not answer first, or they may go on as a second log. Lanes that
    /// have a majority, or can resume by themselves, lose nothing.
    pub async fn recover_accepting_data_loss(
        &self,
        wait: Duration,
    ) -> Result<Vec<Recovered>, Error> {
        let recovered = Mutex::new(Vec::new());
        let attempt = async || {
            let status = self.status().await;
            let recoveries = stuck_lanes(&status)?.into_iter().map(async |lane| {
                let asked =
                    self.ask_best_copy(&status, lane, Request::RecoverAcceptingDataLoss { lane });
                let (from_server, Response::Recovered { end, absent }) = asked.await? else {
                    return Err(unexpected());
                };
                let last_offset = end as i64 - 1;
                recovered.lock().push(Recovered { lane, from_server, last_offset, absent });
                Err(format!("lane {lane} is electing a leader"))
            });
            join_all(recoveries).await.into_iter().collect::<Result<(), String>>()
        };
        persist("recover the order log", wait, &attempt).await?;
        let mut recovered = recovered.into_inner();
        recovered.sort_by_key(|recovered| recovered.lane);
        recovered.dedup_by_key(|recovered| recovered.lane);
        Ok(recovered)
    }

    /// Takes every lane from the named servers, which must be stopped, and counts their disks as
    /// lost. A lane that has no majority goes on from its most up-to-date copy.
    ///
    /// It changes nothing if another copy of such a lane is empty or damaged. The named servers
    /// hold no lane again unless [`Client::set_servers`] lists them, as new ones.
    pub async fn go_on_without(&self, names: &[String], wait: Duration) -> Result<(), Error> {
        let status = self.status().await;
        let mut running = status.servers.iter().filter_map(|report| report.status.as_ref().ok());
        let holds = |it: &&ServerStatus| it.opening || !it.lanes.is_empty();
        if let Some(server) = running.find(|it| names.contains(&it.name) && holds(it)) {
            return Err(Error::Invalid(format!(
                "log server {} still runs, and holds lanes. Stop it if it is to be given up. If it \
                 is the successor, `order-log apply` finishes the change",
                server.name
            )));
        }
        let attempt = async || {
            let status = self.status().await;
            let mut stuck = stuck_lanes(&status)?;
            for (_, copy) in status.lanes.iter().filter_map(|lane| status.best_copy(lane.lane)) {
                if let Err(why) = check_two_stay(copy.lane, &copy.assigned, names) {
                    return Ok(Err(Error::Invalid(why)));
                }
            }
            // Only another lane's leader can show that a half-created lane has nothing to lose.
            let best = status.lanes.iter().filter_map(|lane| status.best_copy(lane.lane));
            let counted = best.map(|(_, copy)| copy.lanes).min().unwrap_or(0);
            if stuck.iter().any(|&lane| lane < counted) {
                stuck.retain(|&lane| lane < counted);
            }
            for is_trial in [true, false] {
                let asked = stuck.iter().map(|&lane| {
                    let request = Request::RecoverWithout { lane, names: names.to_vec(), is_trial };
                    self.ask_best_copy(&status, lane, request)
                });
                let answers = join_all(asked).await;
                for (_, answer) in answers.iter().flatten() {
                    if let Response::Unsafe(why) = answer {
                        return Ok(Err(Error::Invalid(why.clone())));
                    }
                }
                answers.into_iter().try_for_each(|answer| answer.map(drop))?;
            }
            if let Some(lane) = stuck.first() {
                return Err(format!("lane {lane} is electing a leader"));
            }
            let leaders = status.lanes.iter().filter_map(|lane| status.best_copy(lane.lane));
            let moves = leaders.map(|(_, copy)| {
                let kept = copy.assigned.iter().filter(|server| !names.contains(&server.name));
                self.move_lane(copy.lane, kept.cloned().collect())
            });
            join_all(moves).await.into_iter().collect::<Result<(), String>>().map(Ok)
        };
        persist(&format!("go on without {}", names.join(" and ")), wait, &attempt).await?
    }

    /// Gives the server with the lane's most up-to-date copy, and its answer.
    async fn ask_best_copy(
        &self,
        status: &LogStatus,
        lane: Lane,
        request: Request,
    ) -> Result<(String, Response), String> {
        let none = || format!("no log server that answers holds a copy of lane {lane}");
        let server = self.most_up_to_date(status, lane).await.ok_or_else(none)?;
        self.shared.ask(&server, request).await.map(|answer| (server, answer))
    }

    /// The server that the others would leave the founding of the lane's group to.
    async fn most_up_to_date(&self, status: &LogStatus, lane: Lane) -> Option<String> {
        let asked = status.copies_of(lane).map(async |(server, copy)| {
            let answer = self.shared.ask(&server.name, Request::Report { lane, open: false }).await;
            let Ok(Response::Report(Some(report))) = answer else { return None };
            let votes = copy.members.iter().any(|member| member.name == server.name);
            Some((report.last, votes, server.name.clone()))
        });
        join_all(asked).await.into_iter().flatten().max().map(|(_, _, name)| name)
    }
}

/// Fails if giving up these servers would leave the lane on one disk.
fn check_two_stay(lane: Lane, assigned: &[Member], given_up: &[String]) -> Result<(), String> {
    let staying = assigned.iter().filter(|server| !given_up.contains(&server.name)).count();
    if staying >= assigned.len().min(2) {
        return Ok(());
    }
    Err(format!(
        "without log server {}, lane {lane} would commit on one disk. Start a server under such a \
         name instead, on an empty folder if its disk is lost, or recover the order log accepting \
         data loss, as \"Losing a majority\" in docs/how-to/recover-order-log.md describes",
        given_up.join(" and ")
    ))
}

/// Whether the lane has a leader, and all its members count that are not absent.
fn is_created(status: &LogStatus, lane: Lane, absent: &[String]) -> bool {
    let present = |members: &[String]| members.iter().filter(|it| !absent.contains(it)).count();
    let summary = status.lanes.get(usize::from(lane));
    summary.is_some_and(|it| it.leader.is_some() && it.counting >= present(&it.members))
}

/// The lanes that have no leader with a majority.
fn stuck_lanes(status: &LogStatus) -> Result<Vec<Lane>, String> {
    if status.lanes.is_empty() {
        return Err(status.problems.join("; "));
    }
    // A leader whose followers have just gone does not know it yet.
    // Recovering leaves out the absent voters, though they may still be assigned the lane.
    let stuck = status.lanes.iter().filter(|summary| {
        let voters = status.best_copy(summary.lane).map_or(0, |it| it.1.members.len());
        summary.leader.is_none() || 2 * summary.counting <= voters
    });
    Ok(stuck.map(|summary| summary.lane).collect())
}

fn all_answer(status: &LogStatus) -> Result<(), String> {
    status
        .servers
        .iter()
        .try_for_each(|report| report.status.as_ref().map(drop).map_err(Clone::clone))
}
