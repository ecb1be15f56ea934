//! The nodes' digests of the results that they have given since the newest checkpoint, by which a
//! replay is checked. The runtime decides what is in them.
//!
//! ```text
//! answers/SHARD-REPLICA.digests   rewritten by that node, and only a copy of what its disk holds
//! answers/accepted.json           how often an operator has given up all such digests
//! ```

use bytes::Bytes;
use ledgerline_engine::NodeId;

use super::{CheckpointStore, Result, document};

const ANSWERS: &str = "answers";
const ACCEPTED: &str = "answers/accepted.json";

fn path(NodeId { shard, replica }: NodeId) -> String {
    format!("{ANSWERS}/{}-{replica}.digests", shard.0)
}

impl CheckpointStore {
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
