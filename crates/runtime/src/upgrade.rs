//! Moving a running ledger to the next release.
//!
//! To the ledger a release is one more build, and is rolled out, or back, like any other. It stores in the
//! ledger's format meanwhile. [`finish`] then raises that, after which there is no way back.
//!
//! What `finish` asks first only protects the operator. An old process that it has missed stops at the
//! first thing that it cannot read, and no answer depends on it.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ledgerline_backup::Report;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_protocol::Standing;
use ledgerline_release::{Format, Formats, Release};
use tokio::time::{Instant, sleep};

use crate::listener::idempotence;
use crate::status::{LogServerOverview, NodeOverview, Surveyor};

/// Processes look for a new format every second.
const NOTICE_PATIENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The kinds of process that read the ledger's formats, in the order of their restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A log server.
    LogServer,
    /// A node of this shard.
    Node(u16),
    /// A backup's follower.
    Follower,
    /// A sink.
    Sink,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Role::LogServer => "log server",
            Role::Node(_) => "node",
            Role::Follower => "backup follower",
            Role::Sink => "sink",
        })
    }
}

/// What one process says of itself. Followers and sinks are known by their last reports.
#[derive(Clone, Debug)]
pub struct Process {
    /// What it is.
    pub role: Role,
    /// Its name, or its backup's URL.
    pub name: String,
    /// What it runs, unless it is silent or too old to say.
    pub release: Option<Release>,
    /// The format that it stores in, if it is a node or log server that runs.
    pub format: Option<Format>,
    /// Why it could not be asked.
    pub error: Option<String>,
    /// Whether the next process may be restarted, as far as this one goes.
    pub is_ready: bool,
    /// Whether it is a node whose build has yet to match all receipts and take over.
    pub is_on_trial: bool,
}

impl Process {
    fn of_node(node: NodeOverview) -> Process {
        let status = node.status.as_ref();
        let standing = status.and_then(|status| Some(status.engine.as_ref()?.standing));
        Process {
            role: Role::Node(node.shard),
            release: status.and_then(|status| status.release.clone()),
            format: status.and_then(|status| status.format),
            is_ready: node.ready,
            is_on_trial: standing != Some(Standing::Named),
            name: node.name,
            error: node.error,
        }
    }

    fn of_log_server(server: LogServerOverview) -> Process {
        let LogServerOverview { name, release, format, error, ready: is_ready, .. } = server;
        Process {
            role: Role::LogServer,
            name,
            release,
            format,
            error,
            is_ready,
            is_on_trial: false,
        }
    }

    fn reported(role: Role, name: String, release: Option<Release>) -> Process {
        Process {
            role,
            name,
            release,
            format: None,
            error: None,
            is_ready: true,
            is_on_trial: false,
        }
    }

    fn knows(&self, format: Format) -> bool {
        self.release.as_ref().is_some_and(|release| release.formats.contains(format))
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name)
    }
}

/// How far a ledger is on its way to a later format.
#[derive(Clone, Debug)]
pub struct Rollout {
    /// The format that it records.
    pub format: Format,
    /// The configuration that it runs in.
    configuration: u32,
    /// Whether a later one is proposed, whose new nodes cannot be asked.
    is_reconfiguring: bool,
    /// What a node says of Kafka producers that the next format would refuse.
    endangered_producers: Option<String>,
    /// All that read its formats.
    pub processes: Vec<Process>,
}

/// What an operator is to do next.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// The ledger has this binary's format.
    Nothing,
    /// It is ready for [`finish`].
    Finish,
    /// This comes first.
    First(String),
}

impl Rollout {
    /// Asks every process, which takes a few seconds at most.
    pub async fn survey(config: &Config, store: &CheckpointStore) -> Result<Rollout> {
        let format = store.recorded_format().await?;
        let configuration = store.current_identity().await?.configuration.number;
        let is_reconfiguring = store.proposal_after(configuration).await?.is_some();
        let overview = Surveyor::survey_ledger(config).await?;
        let statuses = overview.nodes.iter().flat_map(|node| &node.status);
        let mut alerts = statuses.flat_map(|status| &status.alerts);
        let alert = alerts.find(|alert| alert.kind == idempotence::ALERT_KIND);
        let endangered_producers = alert.map(|alert| alert.message.clone());
        let mut processes =
            Vec::from_iter(overview.log_servers.into_iter().map(Process::of_log_server));
        processes.extend(overview.nodes.into_iter().map(Process::of_node));
        for report in Report::all(store).await? {
            processes.push(Process::reported(Role::Follower, report.url, report.release));
        }
        for report in store.sink_reports().await?.into_iter().filter(|report| !report.has_ended) {
            processes.push(Process::reported(Role::Sink, report.name, report.release));
        }
        Ok(Rollout { format, configuration, is_reconfiguring, endangered_producers, processes })
    }

    /// The next step towards the newest of `own`, which are the formats of the operator's binary.
    pub fn next_step(&self, own: Formats) -> Step {
        let all = || self.processes.iter();
        let newest = all().flat_map(|process| &process.release).map(|it| it.formats.newest).max();
        let advice = if newest > Some(own.newest) {
            "Some processes run a later release than this binary. To go on, repeat this command with \
             that release's binary. To go back, restart them with this one"
                .into()
        } else if self.format == own.newest {
            return Step::Nothing;
        } else if self.format < own.oldest {
            format!(
                "This release cannot run beside the one that wrote format {}. Stop every node and log \
                 server, and then start them with this binary",
                self.format
            )
        } else if let Some(silent) = all().find(|process| process.error.is_some()) {
            format!("Start {silent}, which does not answer, or remove it from the ledger")
        } else if let Some(unready) = all().find(|process| !process.is_ready) {
            format!("Wait until {unready} is ready; `status` says why it is not")
        } else if let Some(old) = self.next_to_restart(own.newest) {
            let unless_gone = match old.role {
                Role::Follower => ". If it is gone for good, delete the report that `status` names",
                Role::Sink => ". If it is gone for good, run `sink forget`",
                Role::LogServer | Role::Node(_) => "",
            };
            format!("Restart {old} with the new release{unless_gone}")
        } else if let Some(node) = all().find(|process| process.is_on_trial) {
            format!(
                "Wait until the build of {node} has matched the receipts and taken over. All nodes must \
                 run the same file"
            )
        } else if self.is_reconfiguring {
            "Finish the reconfiguration that is under way, or cancel it".into()
        } else if let Some(advice) = &self.endangered_producers {
            advice.clone()
        } else {
            return Step::Finish;
        };
        Step::First(advice)
    }

    /// The new build needs a replica of every shard before the old one loses its last of any.
    fn next_to_restart(&self, target: Format) -> Option<&Process> {
        let (new, old): (Vec<_>, Vec<_>) =
            self.processes.iter().partition(|process| process.knows(target));
        old.into_iter().min_by_key(|process| match process.role {
            Role::LogServer => 0,
            shard @ Role::Node(_) => 1 + u8::from(new.iter().any(|other| other.role == shard)),
            Role::Follower | Role::Sink => 3,
        })
    }
}

/// Raises the ledger's format to this binary's, and waits until every node and log server has taken it
/// up. It is safe to repeat.
pub async fn finish(config: &Config, store: &CheckpointStore) -> Result<Format> {
    let (rollout, own) = (Rollout::survey(config, store).await?, Formats::own());
    if let Step::First(advice) = rollout.next_step(own) {
        bail!("the upgrade cannot be finished yet, and nothing was changed. {advice}");
    }
    store.finish_upgrade(rollout.configuration, own.newest).await?;
    let deadline = Instant::now() + NOTICE_PATIENCE;
    loop {
        let mut late = Rollout::survey(config, store).await?.processes;
        late.retain(|process| matches!(process.role, Role::LogServer | Role::Node(_)));
        late.retain(|process| process.format != Some(own.newest));
        let Some(process) = late.first() else { return Ok(own.newest) };
        ensure!(
            Instant::now() < deadline,
            "the ledger has format {} now, but {process} has not taken it up. See that it runs this \
             release and reaches the checkpoint store",
            own.newest
        );
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Formats = Formats { oldest: Format(8), newest: Format(8) };
    const NEW: Formats = Formats { oldest: Format(8), newest: Format(9) };

    fn release(formats: Formats) -> Option<Release> {
        Some(Release { version: String::new(), formats, build: None })
    }

    fn all_on(formats: Formats) -> Rollout {
        use Role::*;
        let roles = [Sink, Follower, Node(0), Node(0), Node(1), Node(1), LogServer];
        let process = |(role, number): (Role, u8)| {
            Process::reported(role, number.to_string(), release(formats))
        };
        let processes = roles.into_iter().zip(0..).map(process).collect();
        Rollout {
            format: Format(8),
            configuration: 0,
            is_reconfiguring: false,
            endangered_producers: None,
            processes,
        }
    }

    fn advice(rollout: &Rollout, own: Formats) -> String {
        match rollout.next_step(own) {
            Step::First(advice) => advice,
            other => panic!("the next step is {other:?}"),
        }
    }

    #[test]
    fn log_servers_come_first_and_then_one_replica_of_every_shard() {
        let mut rollout = all_on(OLD);
        assert_eq!(rollout.next_step(OLD), Step::Nothing);
        for number in [6, 2, 4, 3, 5, 0, 1] {
            let expected = format!("Restart {} with", rollout.processes[number]);
            assert!(advice(&rollout, NEW).starts_with(&expected), "{expected}");
            rollout.processes[number].release = release(NEW);
            assert!(advice(&rollout, OLD).contains("a later release than this binary"));
        }
        assert_eq!(rollout.next_step(NEW), Step::Finish);
        assert_eq!(Rollout { format: Format(9), ..rollout }.next_step(NEW), Step::Nothing);
    }

    #[test]
    fn the_way_back_is_kept_until_every_process_is_known_to_work() {
        type Flaw = fn(&mut Rollout);
        let flaws: [(Flaw, &str); 7] = [
            (|rollout| rollout.endangered_producers = Some("Wait".into()), "Wait"),
            (|rollout| rollout.processes[6].error = Some("refused".into()), "Start log server 6"),
            (|rollout| rollout.processes[3].is_ready = false, "until node 3 is ready"),
            (|rollout| rollout.processes[2].is_on_trial = true, "matched the receipts"),
            (|rollout| rollout.processes[1].release = None, "Restart backup follower 1"),
            (|rollout| rollout.is_reconfiguring = true, "reconfiguration"),
            (|rollout| rollout.format = Format(7), "Stop every node"),
        ];
        for (flaw, expected) in flaws {
            let mut rollout = all_on(NEW);
            flaw(&mut rollout);
            assert!(advice(&rollout, NEW).contains(expected), "{expected}");
        }
    }
}
