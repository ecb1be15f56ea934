//! The nodes' digests of the results that they have given since the newest checkpoint, by which a
//! replay is checked. The runtime decides what is in them.
//!
//! ```text
//! answers/SHARD-REPLICA.digests   rewritten by that node, and only a copy of what its disk holds
//! answers/SHARD-REPLICA.json      which builds may have answered more than those digests cover
//! answers/accepted.json           how often an operator has given up all such digests
//! ```

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline_engine::NodeId;
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const ANSWERS: &str = "answers";
const ACCEPTED: &str = "answers/accepted.json";

fn path(NodeId { shard, replica }: NodeId) -> String {
    format!("{ANSWERS}/{}-{replica}.digests", shard.0)
}

fn run_path(NodeId { shard, replica }: NodeId) -> String {
    format!("{ANSWERS}/{}-{replica}.json", shard.0)
}

/// A node's latest run. It is saved before the node answers anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnsweringRun {
    /// Its configuration, and [`CheckpointStore::accepted_changes`]. Under others it does not count.
    pub scope: (u32, u64),
    /// The executable that runs.
    pub build: u64,
    /// Names the node's folder, for as long as its machine is not restarted.
    pub disk: u64,
    /// Whether the node has stopped, and saved all of its digests.
    pub has_ended: bool,
    /// The builds whose last digests it lacks, until it has replayed what they may have answered.
    pub gaps: BTreeSet<u64>,
}

impl CheckpointStore {
    /// The run that a node saved last, if that can be read.
    pub async fn answering_run(&self, node: NodeId) -> Result<Option<AnsweringRun>> {
        let bytes = self.objects.get(&run_path(node)).await?;
        Ok(bytes.and_then(|it| self.objects.decode(&run_path(node), &it).ok()))
    }

    /// Replaces a node's run.
    pub async fn save_answering_run(&self, node: NodeId, run: &AnsweringRun) -> Result<()> {
        self.objects.put(&run_path(node), document::encode(run)).await
    }

    /// The digests that a node saved last. It is empty if there are none.
    pub async fn answer_digests(&self, node: NodeId) -> Result<Bytes> {
        Ok(self.objects.get(&path(node)).await?.unwrap_or_default())
    }

    /// Replaces a node's digests.
    pub async fn save_answer_digests(&self, node: NodeId, digests: Bytes) -> Result<()> {
        self.objects.put(&path(node), digests).await
    }

    /// How often [`CheckpointStore::accept_changed_results`] has been called.
    pub async fn accepted_changes(&self) -> Result<u64> {
        Ok(self.objects.find(ACCEPTED).await?.unwrap_or_default())
    }

    /// Lets replicas that start from now on give other results than earlier ones did.
    pub async fn accept_changed_results(&self) -> Result<()> {
        let accepted = self.accepted_changes().await? + 1;
        self.objects.put(ACCEPTED, document::encode(&accepted)).await
    }
}
