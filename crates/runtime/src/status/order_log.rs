//! The order log, as its log servers tell it.

use std::collections::BTreeSet;

use ledgerline_config::LogServerConfig;
use ledgerline_order_log::{LaneStatus, Role, ServerStatus};
use ledgerline_release::{Format, Release};
use ledgerline_support::Alert;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const HOLDS_NO_LANE: &str = "it holds no lane. If its disk was replaced, the leaders fill it once \
    they reach its `address`. If it is new, or was given up, run `order-log apply`";

/// What a log server says of itself over HTTP.
#[derive(Serialize, Deserialize)]
pub struct LogServerStatus {
    /// Its lanes and its disk.
    #[serde(flatten)]
    pub server: ServerStatus,
    /// What needs attention, but leaves it ready.
    #[serde(default)]
    pub alerts: Vec<Alert>,
    /// The other log servers that do not answer it.
    #[serde(default)]
    pub silent_log_servers: Vec<String>,
    /// The release of Ledgerline that it runs, and its build.
    #[serde(default)]
    pub release: Option<Release>,
    /// The format that it stores in, once it has opened its folder.
    #[serde(default)]
    pub format: Option<Format>,
}

/// One log server's answer, or its lack.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LogServerOverview {
    /// Its name in the configuration file.
    pub name: String,
    /// Its zone, if it has one.
    pub zone: Option<String>,
    /// Where it was asked.
    pub http: String,
    /// Whether it counts toward the majority of all its lanes, and has no problem.
    pub ready: bool,
    /// Whether it runs, and without it every lane would keep a majority that the nodes reach.
    pub safe_to_restart: bool,
    /// Why it could not be asked.
    pub error: Option<String>,
    /// What it said.
    #[schema(value_type = Option<Object>)]
    pub status: Option<ServerStatus>,
    /// What needs attention there, but leaves it ready.
    pub alerts: Vec<Alert>,
    /// The other log servers that do not answer it.
    pub silent_log_servers: Vec<String>,
    /// The release of Ledgerline that it runs, and its build.
    #[schema(value_type = Option<Object>)]
    pub release: Option<Release>,
    /// The format that it stores in.
    #[schema(value_type = Option<u32>)]
    pub format: Option<Format>,
}

/// One lane's Raft group.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LaneOverview {
    /// The lane.
    pub lane: u16,
    /// The log server that leads it, if one does.
    pub leader: Option<String>,
    /// The log servers that vote in it.
    pub members: Vec<String>,
    /// Those of them that answer, and count toward a majority.
    pub counting: Vec<String>,
    /// How many servers it is assigned to. They all vote, unless a change is under way.
    pub assigned: usize,
    /// How many entries its slowest member is behind.
    pub lag: u64,
    /// The most changes of leader that any member has seen since it started.
    pub elections: u64,
    /// Whether a majority of its disks is empty or damaged, so that it waits for an operator.
    pub majority_lost: bool,
    /// Whether every log server says that it has no copy: the ledger is new, or all disks are lost.
    pub missing: bool,
    /// The members that answer, and vote in the leader's term. One that cannot call its leader does not
    /// count, but still takes the leader's records.
    #[serde(skip)]
    voting: Vec<String>,
}

impl LogServerOverview {
    pub(super) fn new(server: &LogServerConfig, answer: anyhow::Result<LogServerStatus>) -> Self {
        let alerts = answer.iter().flat_map(|it| it.alerts.clone()).collect();
        let silent_log_servers =
            answer.iter().flat_map(|own| own.silent_log_servers.clone()).collect();
        let release = answer.as_ref().ok().and_then(|own| own.release.clone());
        let format = answer.as_ref().ok().and_then(|own| own.format);
        let answer = answer.map(|it| it.server);
        let explain =
            |error: &anyhow::Error| format!("cannot ask {}: {}", server.http, error.root_cause());
        LogServerOverview {
            name: server.name.clone(),
            zone: server.zone.clone(),
            http: server.http.clone(),
            ready: answer.as_ref().is_ok_and(|status| log_server_trouble(status).is_empty()),
            safe_to_restart: false,
            error: answer.as_ref().err().map(explain),
            status: answer.ok(),
            alerts,
            silent_log_servers,
            release,
            format,
        }
    }

    fn has_room(&self) -> bool {
        self.status.as_ref().is_some_and(|status| !status.disk_full)
    }

    fn is_in_touch_with(&self, other: &LogServerOverview) -> bool {
        !self.silent_log_servers.contains(&other.name)
            && !other.silent_log_servers.contains(&self.name)
    }

    fn lane(&self, lane: u16) -> Option<&LaneStatus> {
        self.status.as_ref()?.lanes.iter().find(|status| status.lane == lane)
    }
}

impl LaneOverview {
    pub(super) fn of(lane: u16, servers: &[LogServerOverview]) -> LaneOverview {
        let views = || servers.iter().filter_map(|it| Some((&it.name, it.lane(lane)?)));
        // A deposed leader may not know it yet, so trust the view with the highest term.
        let newest = views().max_by_key(|(_, view)| (view.term, view.role == Role::Leader));
        let members = newest.iter().flat_map(|(_, view)| &view.members);
        let members: BTreeSet<_> = members.map(|member| member.name.clone()).collect();
        let counting = views().filter(|(name, view)| view.counts && members.contains(*name));
        let counting: BTreeSet<_> = counting.map(|(name, _)| name.clone()).collect();
        let voting = views().filter(|(name, view)| {
            let is_in_term = newest.is_some_and(|(_, newest)| newest.term == view.term);
            members.contains(*name) && (view.counts || is_in_term && view.role == Role::Follower)
        });
        let is_open = |it: &LogServerOverview| it.status.as_ref().is_some_and(|it| !it.opening);
        LaneOverview {
            lane,
            voting: voting.map(|(name, _)| name.clone()).collect(),
            majority_lost: views().any(|(_, view)| view.majority_lost),
            missing: newest.is_none() && servers.iter().all(is_open),
            leader: newest.filter(|(_, view)| view.role == Role::Leader).map(|it| it.0.clone()),
            counting: counting.into_iter().collect(),
            members: members.into_iter().collect(),
            assigned: newest.map_or(0, |(_, view)| view.assigned.len()),
            lag: views().map(|(_, view)| view.lag).max().unwrap_or(0),
            elections: views().map(|(_, view)| view.elections).max().unwrap_or(0),
        }
    }

    /// Whether it can commit batches.
    pub fn has_majority(&self) -> bool {
        self.leader.is_some() && 2 * self.voting.len() > self.members.len()
    }

    /// Whether that majority has room for them too.
    pub(super) fn takes_batches(&self, servers: &[LogServerOverview]) -> bool {
        let voters = servers.iter().filter(|server| self.voting.contains(&server.name));
        self.leader.is_some()
            && 2 * voters.filter(|server| server.has_room()).count() > self.members.len()
    }

    /// Whether, without the servers that are lost, one would be in touch with a majority that counts
    /// and has room.
    pub(super) fn can_spare(
        &self,
        is_lost: impl Fn(&LogServerOverview) -> bool,
        servers: &[LogServerOverview],
    ) -> bool {
        let others = servers.iter().filter(|it| !is_lost(it) && self.counting.contains(&it.name));
        let with_room = others.filter(|server| server.has_room());
        let left = Vec::from_iter(with_room);
        let could_lead = |server: &&LogServerOverview| {
            2 * left.iter().filter(|other| server.is_in_touch_with(other)).count()
                > self.members.len()
        };
        self.leader.is_some() && left.iter().any(could_lead)
    }

    /// Whether it has a leader, and all its members count.
    pub fn is_whole(&self) -> bool {
        self.leader.is_some() && self.counting == self.members
    }
}

/// Why a log server is not ready, if it is not.
pub fn log_server_trouble(status: &ServerStatus) -> Vec<String> {
    let behind = listed(status.lanes_behind()).map(|lanes| {
        format!("it does not count in {lanes}: it is catching up, or is not in touch with a leader")
    });
    let state = if status.opening {
        Some("it has yet to read the lanes on its disk".into())
    } else if status.lanes.is_empty() && !status.is_log_new {
        Some(HOLDS_NO_LANE.into())
    } else {
        behind
    };
    status.problems.iter().cloned().chain(state).collect()
}

/// What an operator should know about the order log, the gravest first.
pub(super) fn findings(
    servers: &[LogServerOverview],
    (lanes, unused): (&[LaneOverview], &[LaneOverview]),
    replication: usize,
) -> Vec<String> {
    let those =
        |are: fn(&&LaneOverview) -> bool| listed(lanes.iter().filter(are).map(|it| it.lane));
    let short = lanes.iter().chain(unused).filter(|lane| (1..replication).contains(&lane.assigned));
    let short = listed(short.map(|it| it.lane)).map(|lanes| {
        format!(
            "The order log has fewer than {replication} log servers in {lanes}. Start those that \
             are to hold them, list exactly those in the file, and run `order-log apply`."
        )
    });
    let lost = those(|lane| lane.majority_lost).map(|lanes| {
        format!(
            "The order log has lost a majority of its disks in {lanes}, so the ledger waits. Put \
             the disks back, or follow \"Losing a majority\" in docs/how-to/recover-order-log.md."
        )
    });
    let missing = those(|lane| lane.missing).map(|lanes| {
        format!(
            "No log server holds {lanes} of the order log. A new ledger's nodes create them. \
             Otherwise put the disks back, or follow \"Losing a majority\" in docs/how-to/recover-order-log.md."
        )
    });
    let stuck = those(|lane| !lane.has_majority() && !lane.majority_lost && !lane.missing);
    let stuck = stuck.map(|lanes| {
        format!(
            "The order log has no leader with a majority in {lanes}, so the ledger waits. Start \
             every log server: after a majority has lost power, a lane needs all its members once. \
             If one is gone for good, `order-log recover --without NAME` goes on without it; see \
             \"Losing a majority\" in docs/how-to/recover-order-log.md."
        )
    });
    let idle = listed(unused.iter().filter(|it| !it.has_majority()).map(|it| it.lane));
    let idle = idle.map(|lanes| {
        format!(
            "The order log has no leader with a majority in {lanes}, which the layout does not use. \
             No event waits for that, but a change of the lanes or of the log servers does. See \
             \"Losing a majority\" in docs/how-to/recover-order-log.md."
        )
    });
    let remarks = servers.iter().flat_map(|server| {
        let trouble = server.status.iter().flat_map(log_server_trouble);
        let trouble = trouble.chain(server.alerts.iter().map(|it| it.message.clone()));
        server.error.iter().cloned().chain(trouble).map(|it| format!("{}: {it}", server.name))
    });
    [lost, missing, stuck, idle, short].into_iter().flatten().chain(remarks).collect()
}

pub(super) fn listed(lanes: impl Iterator<Item = u16>) -> Option<String> {
    let lanes: Vec<_> = lanes.map(|lane| lane.to_string()).collect();
    match &lanes[..] {
        [] => None,
        [one] => Some(format!("lane {one}")),
        several => Some(format!("lanes {}", several.join(", "))),
    }
}
