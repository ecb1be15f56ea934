//! What a log server is told at its start.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_security::{Acceptor, Connector};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use crate::{Label, Lane, Member};

/// One log server's settings. Which lanes it holds is not among them: the groups decide that.
pub struct ServerConfig {
    /// The ledger's id. Clients and servers of any other are turned away.
    pub ledger: u64,
    /// This server's name, which must be among `servers`.
    pub name: String,
    /// The folder that holds its copies of the lanes.
    pub dir: PathBuf,
    /// The bound port for nodes and other log servers.
    pub listener: TcpListener,
    /// Where to dial the log servers. For any other, the groups' own records give the address.
    pub servers: Vec<Member>,
    /// How connections are secured.
    pub tls: Tls,
    /// Times and sizes, whose defaults suit one region.
    pub tuning: Tuning,
    /// A folder in tmpfs. Notes there let the server keep its place in the groups through a restart.
    pub tmpfs: Option<PathBuf>,
    /// Without one, no group drops a dead voter. All of a log's servers must have the same.
    pub arbiter: Option<Arbiter>,
}

/// Settles questions for good, apart from the servers' disks. It answers with the first proposal that
/// was ever made under the question's name.
pub type Arbiter =
    Arc<dyn Fn(Question) -> BoxFuture<'static, Result<Ruling, String>> + Send + Sync>;

/// An [`Arbiter`]'s answer.
#[derive(Debug)]
pub struct Ruling {
    /// The first that was made.
    pub proposal: String,
    /// A hash of where this server has found the arbiter. Copies of an arbiter differ in it.
    pub address: u64,
}

/// What an [`Arbiter`] is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The lane that is to be founded again.
    pub lane: Lane,
    /// The label of the founder's copy. It may show that another arbiter has taken this one's place.
    pub label: Label,
    /// The same for all rival foundings.
    pub name: String,
    /// The founding that is wanted.
    pub proposal: String,
    /// Whether another server is the founder, and that one's arbiter has agreed already.
    pub is_seconded: bool,
}

/// Both ends of a log server's connections. The default encrypts nothing.
#[derive(Clone, Default)]
pub struct Tls {
    /// For connections to other log servers.
    pub connector: Connector,
    /// For connections from nodes and other log servers. It should demand a certificate.
    pub acceptor: Acceptor,
}

/// A log server's times and sizes.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often a server asks each of its peers for a sign of life.
    pub heartbeat: Duration,
    /// How long a leader may miss heartbeats before an election. It lengthens by itself while
    /// elections follow one another.
    pub election_timeout: Duration,
    /// How long a server must be silent before a group of three takes its vote.
    pub drop_voter_after: Duration,
    /// New records wait while the disk has less free space than this, unless they may
    /// [use the reserve](crate::Client::use_reserve).
    pub reserve_bytes: u64,
    /// New records also wait while the server's copies are larger than this. It must be well
    /// above two segments for each lane, which trimming may leave behind.
    pub max_bytes: Option<u64>,
    /// About the size of the largest file. Trimming deletes whole files.
    pub segment_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            heartbeat: Duration::from_millis(10),
            election_timeout: Duration::from_millis(50),
            drop_voter_after: Duration::from_secs(20),
            reserve_bytes: 256 << 20,
            max_bytes: None,
            segment_bytes: 16 << 20,
        }
    }
}

/// A [`ServerConfig`], once the listener has gone to its thread.
pub(super) struct Settings {
    pub ledger: u64,
    pub name: String,
    pub dir: PathBuf,
    pub servers: Vec<Member>,
    pub tls: Tls,
    pub tuning: Tuning,
    pub tmpfs: Option<PathBuf>,
    pub arbiter: Option<Arbiter>,
}
