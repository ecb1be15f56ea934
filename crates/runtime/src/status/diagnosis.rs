//! Saying what is wrong and what to do about it: for one replica, and for a whole ledger.

use ledgerline_config::NodeConfig;
use ledgerline_engine::{Report, Wait};
use ledgerline_mesh::MeshReport;
use ledgerline_support::Alert;

use super::{LogServerOverview, NodeOverview, Preparation};

/// Longer than an election in a tuned Kafka, and than any epoch of a ledger that is merely busy.
const STALL_MS: u64 = 5000;
/// Background work that waits for the disk so much of the time has little slack left.
const DISK_LIMIT_PERCENT: u8 = 60;
const GROUPS_ALERT_PERCENT: usize = 90;
const MOST_NAMES: usize = 4;

/// What a replica has waited for too long, if anything.
pub fn stall(report: &Report) -> Option<String> {
    if report.waiting_ms < STALL_MS || report.awaits_rollout {
        return None;
    }
    // Waits come in the order of the stages, so the first explains the others.
    let (wait, cure) = match report.waiting_for.first() {
        None => ("its own work".into(), "check this machine's CPU and memory"),
        Some(wait) => (wait.to_string(), cure(*wait)),
    };
    let (epoch, seconds) = (report.done.next(), report.waiting_ms / 1000);
    Some(format!("epoch {epoch} has waited {seconds} s for {wait}; {cure}"))
}

/// An alert for a ledger that waits until one build runs in every shard. Its nodes stay ready, or a
/// rolling update would never get there.
pub(crate) fn rollout_alert(report: &Report) -> Option<Alert> {
    let message = "the ledger waits, because no build runs in every shard. Go on with the rollout, \
        or start the earlier build again. Replace one replica of every shard first, and no event waits";
    let (kind, subject) =
        ("rollout_unfinished".into(), report.named_build.clone().unwrap_or_default());
    report.awaits_rollout.then(|| Alert { kind, subject, message: message.into() })
}

/// An alert for consumer groups that leave little room for new ones.
pub(crate) fn groups_alert(report: &Report) -> Option<Alert> {
    let used_percent = report.groups_used_percent;
    (used_percent >= GROUPS_ALERT_PERCENT).then(|| Alert {
        kind: "groups_full".into(),
        subject: "consumer groups".into(),
        message: format!(
            "consumer groups take {used_percent}% of their room, and a new group that does not fit \
             is refused; delete unused ones with `kafka-consumer-groups.sh --delete`"
        ),
    })
}

/// Names another shard of which this node reaches no replica. An idle replica waits for nothing, so
/// [`stall`] would not show that.
pub(crate) fn cut_off(mesh: &MeshReport, own_shard: u16, members: &[NodeConfig]) -> Option<String> {
    let unreachable = || mesh.unreachable.iter().map(|(peer, _)| peer.shard.0);
    let shard = unreachable().filter(|&shard| shard != own_shard).find(|&shard| {
        let replicas = members.iter().filter(|node| node.shard == shard).count();
        unreachable().filter(|&other| other == shard).count() == replicas
    })?;
    Some(format!("it reaches no node of shard {shard}; see that one runs, and check the network"))
}

fn cure(wait: Wait) -> &'static str {
    match wait {
        Wait::Batch(_) | Wait::Receipt(_) => "check the log servers of that lane, and their disks",
        Wait::Payload(..) => "see that one of that shard's nodes runs, and what it waits for",
        Wait::Ingestion | Wait::Rows => "check this node's disk, and its log",
    }
}

/// Everything that an operator should know, with causes before their symptoms.
pub(super) fn findings(nodes: &[NodeOverview]) -> Vec<String> {
    let mut by_shard: Vec<_> = nodes.iter().collect();
    by_shard.sort_by_key(|node| node.shard);
    let shards = by_shard.chunk_by(|a, b| a.shard == b.shard);
    let silent = shards.filter(|nodes| nodes.iter().all(|node| node.status.is_none()));
    let causes = silent.map(|nodes| {
        let names: Vec<_> = nodes.iter().map(|node| node.name.as_str()).collect();
        let (shard, names) = (nodes[0].shard, names.join(" or "));
        format!("No node of shard {shard} answers, and the ledger needs one: start {names}.")
    });
    causes.chain(checkpoint_store_outage(nodes)).chain(merged_remarks(nodes)).collect()
}

/// One line for each log server that runs, and that some process does not reach.
pub(super) fn cuts(nodes: &[NodeOverview], servers: &[LogServerOverview]) -> Vec<String> {
    let statuses = nodes.iter().flat_map(|node| &node.status);
    let askers = (statuses.map(|status| (&*status.name, &status.silent_log_servers)))
        .chain(servers.iter().map(|server| (&*server.name, &server.silent_log_servers)));
    let describe = |LogServerOverview { name, .. }: &LogServerOverview| {
        let cut_off = askers.clone().filter(|(_, silent)| silent.contains(name));
        let cut_off = listed(&Vec::from_iter(cut_off.map(|(asker, _)| asker)));
        (!cut_off.is_empty()).then(|| {
            format!(
                "{cut_off}: cannot reach log server {name}, which runs; check the network to it"
            )
        })
    };
    servers.iter().filter(|server| server.ready).filter_map(describe).collect()
}

/// One line for an outage of the checkpoint store. Each node words its error a little differently,
/// so only one node's is shown.
fn checkpoint_store_outage(nodes: &[NodeOverview]) -> Option<String> {
    let failing = nodes
        .iter()
        .filter_map(|it| Some((&*it.name, it.status.as_ref()?.checkpoint_store_error.as_ref()?)));
    let (names, errors): (Vec<_>, Vec<_>) = failing.unzip();
    let error = errors.first()?;
    Some(format!(
        "{}: cannot use the checkpoint store. Without checkpoints, events go on only until memory is full: \
         {error}",
        listed(&names)
    ))
}

/// What several nodes say alike is said once.
fn merged_remarks(nodes: &[NodeOverview]) -> impl Iterator<Item = String> {
    let mut merged: Vec<(String, Vec<&str>)> = Vec::new();
    for node in nodes {
        for remark in remarks(node) {
            match merged.iter_mut().find(|(known, _)| *known == remark) {
                Some((_, names)) => names.push(&node.name),
                None => merged.push((remark, vec![&node.name])),
            }
        }
    }
    merged.into_iter().map(|(remark, names)| format!("{}: {remark}", listed(&names)))
}

fn listed(names: &[&str]) -> String {
    match names.split_at_checked(MOST_NAMES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

fn remarks(node: &NodeOverview) -> Vec<String> {
    let mut remarks: Vec<String> = node.error.iter().cloned().collect();
    let Some(status) = &node.status else { return remarks };
    remarks.extend(status.problems.iter().cloned());
    remarks.extend(status.alerts.iter().map(|alert| alert.message.clone()));
    if let Some(Report { build, named_build: Some(named), .. }) = &status.engine
        && build != named
    {
        remarks.push(format!("runs build {build}, which only compares itself with build {named}"));
    }
    if let Some(Preparation { stage, .. }) = &status.preparation {
        remarks.push(format!("a reconfiguration is proposed: {stage}"));
    }
    if status.disk_busy_percent >= DISK_LIMIT_PERCENT {
        remarks.push(format!(
            "its disk is the limit: checkpoints and restores wait for it over \
             {DISK_LIMIT_PERCENT}% of the time. Give the node a faster disk, or one that it shares \
             with no log server, broker or checkpoint store"
        ));
    }
    if status.engine.as_ref().is_some_and(|engine| engine.backpressure) {
        let age_seconds = status.activity.checkpoint_age_ms / 1000;
        remarks.push(format!(
            "holds new events back until a checkpoint is complete or results are published. The \
             last checkpoint was {age_seconds} s ago; if that grows, check the checkpoint store, and \
             otherwise the brokers of the results topics"
        ));
    }
    if let Some(mesh) = &status.mesh
        && let Some((peer, reason)) = mesh.unreachable.first()
    {
        let count = mesh.unreachable.len();
        remarks.push(format!("cannot reach {count} of its peers, first {peer}: {reason}"));
    }
    remarks
}
