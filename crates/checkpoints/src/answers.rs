//! How often an operator has given up the order log's receipts, by which a replay is checked.

use super::{CheckpointStore, Result, document};

const ACCEPTED: &str = "answers/accepted.json";

impl CheckpointStore {
    /// How often [`CheckpointStore::accept_changed_results`] has been called.
    pub async fn accepted_changes(&self) -> Result<u64> {
        Ok(self.objects.find(ACCEPTED).await?.unwrap_or_default())
    }

    /// Lets replicas that start from now on give other results than earlier ones did. No node
    /// may run, as the parts of an unfinished checkpoint go too.
    pub async fn accept_changed_results(&self) -> Result<()> {
        self.discard_parts_after(self.newest_manifest().await?.epoch()).await?;
        let accepted = self.accepted_changes().await? + 1;
        self.objects.put(ACCEPTED, document::encode(&accepted)).await
    }
}
