//! The status of the whole log, put together from its servers' answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;

use super::{Client, no_leader};
use crate::wire::{Channel, Failure, Request, Response};
use crate::{Lane, LaneStatus, LaneSummary, LogStatus, Member, Role, ServerReport};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Asks every configured server, and every server that those name. It waits a second for each.
    pub async fn status(&self) -> LogStatus {
        let shared = &self.shared;
        let mut reports = BTreeMap::new();
        let mut named = shared.peers.configured();
        named.extend(shared.directory.borrow().servers_in_groups());
        while !named.is_empty() {
            named.iter().for_each(|server| shared.peers.learn(server));
            let names: BTreeSet<_> = named.drain(..).map(|server| server.name).collect();
            for report in join_all(names.iter().map(|name| self.report(name))).await {
                for lane in report.status.iter().flat_map(|status| &status.lanes) {
                    named.extend(lane.assigned.iter().chain(&lane.members).cloned());
                }
                reports.insert(report.member.name.clone(), report);
            }
            named.retain(|server| !reports.contains_key(&server.name));
        }
        let mut status =
            LogStatus { servers: reports.into_values().collect(), ..LogStatus::default() };
        let lanes = status.copies().map(|(_, copy)| copy.lanes).max().unwrap_or(0);
        status.lanes = (0..lanes).map(|lane| status.summarise(lane)).collect();
        status.problems = status.find_problems();
        status
    }

    async fn report(&self, name: &str) -> ServerReport {
        let peers = &self.shared.peers;
        // Use a separate connection. A timeout closes it, which on the main connection would fail
        // other requests.
        let link = peers.link(name, Channel::Status);
        let status =
            link.call(Request::Status, STATUS_TIMEOUT).await.and_then(|answer| match answer {
                Response::Status(status) => Ok(status),
                _ => Err(Failure::unexpected()),
            });
        let status = status.map_err(|failure| failure.to_string());
        ServerReport { member: peers.member(name), status }
    }
}

impl LogStatus {
    fn copies(&self) -> impl Iterator<Item = (&Member, &LaneStatus)> {
        self.servers.iter().flat_map(|report| {
            let lanes = report.status.iter().flat_map(|status| &status.lanes);
            lanes.map(|lane| (&report.member, lane))
        })
    }

    pub(super) fn copies_of(&self, lane: Lane) -> impl Iterator<Item = (&Member, &LaneStatus)> {
        self.copies().filter(move |(_, copy)| copy.lane == lane)
    }

    /// The leader's copy, or else the one that has heard the most.
    pub(super) fn best_copy(&self, lane: Lane) -> Option<(&Member, &LaneStatus)> {
        self.copies_of(lane)
            .max_by_key(|(_, copy)| (copy.role == Role::Leader, copy.term, copy.last))
    }

    fn summarise(&self, lane: Lane) -> LaneSummary {
        let Some((server, best)) = self.best_copy(lane) else {
            return LaneSummary { lane, ..LaneSummary::default() };
        };
        // A copy that was removed may not have heard of it.
        let counts = |(server, copy): &(&Member, &LaneStatus)| {
            copy.counts && best.members.iter().any(|member| member.name == server.name)
        };
        LaneSummary {
            lane,
            leader: (best.role == Role::Leader).then(|| server.name.clone()),
            members: best.assigned.iter().map(|member| member.name.clone()).collect(),
            counting: self.copies_of(lane).filter(counts).count(),
            first: best.first,
            committed: best.committed,
        }
    }

    fn find_problems(&self) -> Vec<String> {
        let mut problems = Vec::new();
        for report in &self.servers {
            let is_member = |lane: &LaneSummary| lane.members.contains(&report.member.name);
            match &report.status {
                Ok(status) => problems.extend(status.problems.iter().cloned()),
                Err(why) if self.lanes.is_empty() || self.lanes.iter().any(is_member) => {
                    problems.push(why.clone());
                }
                Err(_) => {}
            }
        }
        if self.lanes.is_empty() && self.servers.iter().all(|report| report.status.is_ok()) {
            problems.push(
                "no log server holds a lane: the order log has not been created yet, or every \
                 disk is lost; see docs/how-to/recover-order-log.md"
                    .to_owned(),
            );
        }
        for summary in self.lanes.iter().filter(|summary| summary.leader.is_none()) {
            let explained = format!("lane {} has ", summary.lane);
            if !problems.iter().any(|problem| problem.starts_with(&explained)) {
                problems.push(no_leader(summary.lane));
            }
        }
        let mut said = BTreeSet::new();
        problems.retain(|problem| said.insert(problem.clone()));
        problems
    }
}
