//! Knowing which builds may have given answers whose digests are not at hand.
//!
//! A cluster's node syncs no digest, and uploads them up to a second late. So a *gap* is left by a run
//! that did not end cleanly, if its disk or its power was lost, or if it is a sibling's that got
//! further than this node. The same build replays a gap as it ran it. Another build may not, unless a
//! sibling runs that has no such gap: that one has the digests, and replicas compare what they compute.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::{AnsweringRun, CheckpointStore, patiently};
use ledgerline_config::Config;
use ledgerline_config::identity::Identity;
use ledgerline_engine::{Epoch, NodeId};
use tokio::time::{sleep, timeout};

use crate::status::Surveyor;

const DISK_FILE: &str = "disk";
/// Siblings that are started together come up within this time.
const WITNESS_PATIENCE: Duration = Duration::from_secs(10);
const WITNESS_POLL: Duration = Duration::from_millis(200);

/// The name of the folder's contents, which changes if they may have lost what was not synced.
pub(super) fn name_disk(folder: &Path) -> u64 {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let (path, new) = (folder.join(DISK_FILE), rand::random());
    let text = fs::read_to_string(&path).unwrap_or_default();
    text.strip_prefix(&boot).and_then(|name| u64::from_str_radix(name, 16).ok()).unwrap_or_else(
        || {
            // If this fails, the next start takes the disk for another.
            let _ = fs::create_dir_all(folder)
                .and_then(|()| fs::write(path, format!("{boot}{new:016x}")));
            new
        },
    )
}

/// What the checkpoint store has from one of the shard's replicas.
pub(super) struct Saved {
    pub run: Option<AnsweringRun>,
    /// The epoch of its newest digest.
    pub newest: Epoch,
}

/// What a node finds in its own folder.
pub(super) struct Disk {
    pub name: u64,
    /// The epoch of its newest digest.
    pub newest: Epoch,
}

/// The builds that have left a gap for a node that starts from `checkpoint`.
pub(super) fn find(
    disk: &Disk,
    checkpoint: Epoch,
    own: &Saved,
    siblings: &[Saved],
) -> BTreeSet<u64> {
    let has_all_of = |run: &AnsweringRun| {
        run.has_ended || run.disk == disk.name && own.newest <= disk.newest.max(checkpoint)
    };
    let is_whole = own.run.as_ref().is_some_and(has_all_of);
    let ahead = siblings.iter().filter(|it| !is_whole || it.newest > disk.newest.max(own.newest));
    let mut gaps = BTreeSet::new();
    if let Some(run) = &own.run {
        gaps.extend(run.gaps.iter().chain((!is_whole).then_some(&run.build)));
    }
    for run in ahead.flat_map(|it| &it.run) {
        gaps.extend(run.gaps.iter().chain((!run.has_ended).then_some(&run.build)));
    }
    gaps
}

pub(super) fn has_gap_of_another_build(run: &AnsweringRun) -> bool {
    run.gaps.iter().any(|&build| build != run.build)
}

/// A node of a cluster, and the way to its siblings.
#[derive(Clone, Copy)]
pub(crate) struct Siblings<'a> {
    pub config: &'a Config,
    pub identity: &'a Identity,
    pub node: NodeId,
    pub checkpoint_store: &'a CheckpointStore,
}

impl Siblings<'_> {
    /// Whether one runs now that has no gap of another build.
    pub(super) async fn have_witness(self) -> Result<bool> {
        let Siblings { config, identity, node, checkpoint_store } = self;
        let nodes = identity.configuration.members.iter().zip(identity.configure(config).nodes);
        let (ids, nodes): (Vec<_>, Vec<_>) = nodes
            .filter(|(member, _)| member.id.shard == node.shard && member.id != node)
            .map(|(member, listed)| (member.id, listed))
            .unzip();
        for (id, sibling) in ids.into_iter().zip(Surveyor::new(config)?.survey(&nodes).await.nodes)
        {
            let configuration = Some(identity.configuration.number);
            // Its run is read afterwards, and so is that of a process that has a replica.
            if sibling
                .status
                .is_some_and(|it| it.engine.is_some() && it.configuration == configuration)
                && let Some(run) = patiently(|| checkpoint_store.answering_run(id)).await?
                && !has_gap_of_another_build(&run)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether such a one comes up soon.
    pub async fn await_witness(self) -> bool {
        let wait = async {
            while !self.have_witness().await.unwrap_or(false) {
                sleep(WITNESS_POLL).await;
            }
        };
        self.identity.layout.replicas > 1 && timeout(WITNESS_PATIENCE, wait).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: u64 = 77;

    fn saved(build: u64, has_ended: bool, gaps: &[u64], newest: u64) -> Saved {
        let gaps = gaps.iter().copied().collect();
        let run = Some(AnsweringRun { scope: (0, 0), build, disk: DISK, has_ended, gaps });
        Saved { run, newest: Epoch(newest) }
    }

    #[test]
    fn a_gap_is_left_only_where_digests_may_be_missing() {
        let (killed, stopped) = (|at| saved(1, false, &[], at), |at| saved(1, true, &[], at));
        let sibling = |has_ended, gaps, at| saved(2, has_ended, gaps, at);
        let cases: [(_, _, _, _, &[u64]); 9] = [
            ("both were killed", (DISK, 9), killed(8), sibling(false, &[], 8), &[]),
            ("another disk or boot", (0, 9), killed(8), sibling(true, &[], 8), &[1]),
            ("an old disk", (DISK, 7), killed(8), sibling(true, &[], 8), &[1]),
            ("digests of a checkpoint", (DISK, 0), killed(5), sibling(false, &[], 5), &[]),
            ("a clean stop", (0, 0), stopped(8), sibling(false, &[], 8), &[]),
            ("the sibling went on", (0, 0), stopped(8), sibling(false, &[], 9), &[2]),
            ("it has a gap itself", (DISK, 8), killed(8), sibling(true, &[3], 9), &[3]),
            ("but was not ahead", (DISK, 9), killed(8), sibling(false, &[3], 9), &[]),
            ("an earlier gap", (DISK, 9), saved(1, true, &[4], 8), sibling(true, &[], 8), &[4]),
        ];
        for (case, (name, newest), own, sibling, expected) in cases {
            let gaps = find(&Disk { name, newest: Epoch(newest) }, Epoch(5), &own, &[sibling]);
            assert_eq!(Vec::from_iter(gaps), expected, "{case}");
        }
    }
}
