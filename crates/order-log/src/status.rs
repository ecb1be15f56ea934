//! What servers and clients report about the log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Lane, Member};

/// The whole log, as one client finds it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    /// Every server that is configured or belongs to a group, by name.
    pub servers: Vec<ServerReport>,
    /// Every lane, in order. It is empty if no server that answered holds one.
    pub lanes: Vec<LaneSummary>,
    /// What needs attention, each with its remedy. It includes the servers' own problems.
    pub problems: Vec<String>,
}

/// One server's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerReport {
    /// The server that was asked.
    pub member: Member,
    /// Its status, or why it gave none.
    pub status: Result<ServerStatus, String>,
}

/// One lane, across its servers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneSummary {
    /// The lane's number.
    pub lane: Lane,
    /// The server that leads it and is in touch with a majority.
    pub leader: Option<String>,
    /// The servers that should hold it.
    pub members: Vec<String>,
    /// How many servers answered that they count toward its majority.
    pub counting: usize,
    /// The lowest offset that can be read.
    pub first: i64,
    /// One past the last committed offset.
    pub committed: i64,
}

/// One server.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Its name.
    pub name: String,
    /// Whether it has yet to read some copy on its disk, which `lanes` then lacks.
    pub opening: bool,
    /// Whether it takes no new records for want of space.
    pub disk_full: bool,
    /// The size of its copies on disk.
    pub disk_bytes: u64,
    /// The free space on that disk.
    pub disk_free_bytes: u64,
    /// The lanes of which it holds a copy.
    pub lanes: Vec<LaneStatus>,
    /// The lanes whose leaders have said that they are assigned to other servers.
    pub lanes_elsewhere: BTreeSet<Lane>,
    /// Whether the log has yet to be created. Only the server's owner can know, and sets it.
    pub is_log_new: bool,
    /// What needs attention, each with its remedy.
    pub problems: Vec<String>,
}

impl ServerStatus {
    /// The lanes that it should hold, or may have to, and in which it does not count. It learns how
    /// many lanes there are from its first copy, so there are none before that.
    pub fn lanes_behind(&self) -> impl Iterator<Item = Lane> {
        let lanes = self.lanes.iter().map(|copy| copy.lanes).max().unwrap_or(0);
        (0..lanes).filter(|lane| match self.lanes.iter().find(|copy| copy.lane == *lane) {
            Some(copy) => !copy.counts,
            None => !self.lanes_elsewhere.contains(lane),
        })
    }
}

/// One server's copy of one lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneStatus {
    /// The lane's number.
    pub lane: Lane,
    /// How many lanes the log has, as far as this copy knows.
    pub lanes: u16,
    /// This server's part in the lane's group.
    pub role: Role,
    /// The leader that this server is in touch with.
    pub leader: Option<String>,
    /// The Raft term.
    pub term: u64,
    /// The servers that vote.
    pub members: Vec<Member>,
    /// The servers that are catching up, and do not vote yet.
    pub learners: Vec<Member>,
    /// The servers that should hold the lane. The first leads it whenever it is healthy.
    pub assigned: Vec<Member>,
    /// The lowest offset that can be read.
    pub first: i64,
    /// One past the last offset in this copy.
    pub last: i64,
    /// One past the last offset that this server knows to be committed.
    pub committed: i64,
    /// How many committed entries this copy lacks. A leader gives those of its slowest voter.
    pub lag: u64,
    /// How many changes of leader this process has seen, handovers included.
    pub elections: u64,
    /// Whether this copy counts toward a majority: it votes, and lately held all that a leader with
    /// a majority had committed.
    pub counts: bool,
    /// Whether a majority of the lane's disks is empty or damaged. Only the best copy can tell.
    pub majority_lost: bool,
}

/// A server's part in one lane's group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It takes appends.
    Leader,
    /// It votes, and copies the leader's log.
    Follower,
    /// It asks for votes, or led the lane and has lost touch with its majority.
    Candidate,
    /// It is catching up.
    Learner,
    /// It has started, and waits for a leader to take it in or for all members to run.
    Recovering,
}

impl ServerStatus {
    /// Whether it leads some lane that has not heard of this one.
    pub(crate) fn leads_without_counting(&self, lane: Lane) -> bool {
        self.lanes.iter().any(|copy| copy.role == Role::Leader && copy.lanes <= lane)
    }
}
