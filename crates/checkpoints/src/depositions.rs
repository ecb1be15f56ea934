//! What each node has said of its reading of the order log, so that a lane that resumes knows whom to wait for.
//!
//! ```text
//! depositions/NODE/NUMBER.json   only the highest number counts, so a request that comes late spoils nothing
//! ```

use ledgerline_protocol::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

use super::objects::{Listed, is_number};
use super::{CheckpointStore, CheckpointStoreError, Result, document};

const DEPOSITIONS: &str = "depositions";

/// What a node knows of the order log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deposition {
    /// It reads nothing, and remembers these records. It makes another before it reads any more.
    Idle(Vec<LogPosition>),
    /// Its own lanes' timelines among these hold all that it had read before, and it had seen the
    /// others begin. It may have read or run any part of them since.
    Reading(Vec<u64>),
}

#[derive(Serialize, Deserialize)]
struct Document {
    /// How many losses of the order log had been accepted. The next makes the deposition void.
    accepted_losses: u64,
    deposition: Deposition,
    /// The last epoch that the node had run, of which every lane must have a batch.
    #[serde(default)]
    ran: Epoch,
}

fn path(node: &str, number: u64) -> String {
    format!("{DEPOSITIONS}/{node}/{number:020}.json")
}

impl CheckpointStore {
    /// A node's latest deposition, with the last epoch that it had run by then. One that has never
    /// read, or not since `accepted_losses` became what it is, has nothing to say. One whose deposition
    /// is corrupt may have read anything.
    pub async fn deposition(
        &self,
        node: &str,
        accepted_losses: u64,
    ) -> Result<(Deposition, Epoch)> {
        loop {
            let Some(number) = self.deposition_numbers(node).await?.pop() else {
                return Ok((Deposition::Idle(Vec::new()), Epoch(0)));
            };
            return match self.objects.find::<Document>(&path(node, number)).await {
                Ok(None) => continue,
                Ok(Some(it)) if it.accepted_losses >= accepted_losses => {
                    Ok((it.deposition, it.ran))
                }
                Ok(Some(_)) => Ok((Deposition::Idle(Vec::new()), Epoch(0))),
                Err(CheckpointStoreError::Corrupt { .. }) => {
                    Ok((Deposition::Reading(Vec::new()), Epoch(0)))
                }
                Err(error) => Err(error),
            };
        }
    }

    /// Replaces a node's deposition.
    pub async fn depose(
        &self,
        node: &str,
        accepted_losses: u64,
        (said, ran): &(Deposition, Epoch),
    ) -> Result<()> {
        let wanted =
            document::encode(&Document { accepted_losses, deposition: said.clone(), ran: *ran });
        let mut numbers = self.deposition_numbers(node).await?;
        loop {
            let number = numbers.last().map_or(0, |last| last.saturating_add(1));
            let is_ours = self.objects.create(&path(node, number), wanted.clone()).await? == wanted;
            // The number may have been free only because a later writer had deleted it.
            numbers = self.deposition_numbers(node).await?;
            if is_ours && numbers.pop_if(|last| *last == number).is_some() {
                return self
                    .objects
                    .delete(numbers.iter().map(|&it| path(node, it)).collect())
                    .await;
            }
        }
    }

    pub(super) async fn has_depositions(&self) -> Result<bool> {
        Ok(self.objects.list(DEPOSITIONS).await?.iter().any(|it| is_number(it.stem(), 20, 10)))
    }

    /// Lowest first.
    async fn deposition_numbers(&self, node: &str) -> Result<Vec<u64>> {
        let listed = self.objects.list(&format!("{DEPOSITIONS}/{node}")).await?;
        let is_ours = |it: &&Listed| {
            is_number(it.stem(), 20, 10) && it.path.ends_with(&format!("/{}.json", it.stem()))
        };
        Ok(listed.iter().filter(is_ours).filter_map(|it| it.stem().parse().ok()).collect())
    }
}
