//! What a command has seen of a ledger's results and outputs in an outside Kafka, so that a successor
//! need not publish them again. A backup keeps the same documents under the same names.
//!
//! The publishers' marks are no such evidence, as a power cut can take from Kafka what they count.

use std::collections::BTreeMap;

use ledgerline_protocol::{Decision, Epoch, LaneState, Partition};
use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Files, Result, document};

const ALL_PUBLISHED: &str = "all-published.json";
const PUBLISHED: &str = "published.json";

/// What the brokers held when they were asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Publication {
    /// The ledger had ended, and they held every record.
    All,
    /// So many records of each partition. Nothing is known of any other.
    Counts(BTreeMap<Partition, u64>),
}

#[derive(Serialize, Deserialize)]
struct Counted {
    epoch: Epoch,
    counts: Vec<(Partition, u64)>,
}

impl Files {
    /// The ledger's newest checkpoint when the brokers were last asked, and what they held.
    pub async fn publication(&self) -> Result<Option<(Epoch, Publication)>> {
        if let Some(end) = self.0.find_whole(ALL_PUBLISHED).await? {
            return Ok(Some((end, Publication::All)));
        }
        let counted = self.0.find_whole::<Counted>(PUBLISHED).await?;
        Ok(counted.map(|Counted { epoch, counts }| {
            (epoch, Publication::Counts(counts.into_iter().collect()))
        }))
    }

    /// Notes what the brokers hold, while the ledger's newest checkpoint is this `epoch`.
    pub async fn note_publication(&self, epoch: Epoch, publication: &Publication) -> Result<()> {
        match publication {
            Publication::All => self.put(ALL_PUBLISHED, document::encode(&epoch)).await,
            Publication::Counts(counts) => {
                let counted = Counted { epoch, counts: counts.clone().into_iter().collect() };
                self.put(PUBLISHED, document::encode(&counted)).await
            }
        }
    }
}

impl CheckpointStore {
    /// Notes that Kafka was seen to hold every record of a ledger that has ended at this checkpoint.
    pub async fn mark_all_published(&self, epoch: Epoch) -> Result<()> {
        self.files().note_publication(epoch, &Publication::All).await
    }

    /// Takes [`Self::mark_all_published`] back, as Kafka may have lost records since.
    pub async fn doubt_all_published(&self) -> Result<()> {
        self.objects.delete(vec![ALL_PUBLISHED.into()]).await
    }

    /// The checkpoint that was given to [`Self::mark_all_published`], if any.
    pub async fn all_published(&self) -> Result<Option<Epoch>> {
        self.objects.find(ALL_PUBLISHED).await
    }
}

/// How many of a partition's first results its ledger will never publish, as they went to an earlier
/// topic, or an operator has released them.
pub fn count_given_up(lane: &LaneState, partition: Partition) -> u64 {
    let replaced = lane.replacements.iter().flat_map(|topic| topic.origins.iter().copied());
    let released = lane.decisions.iter().filter_map(|decision| match *decision {
        Decision::ReleaseResults { partition, mark } => Some((partition, mark)),
        _ => None,
    });
    let own = replaced.chain(released).filter(|(of, _)| *of == partition);
    own.map(|(_, mark)| mark.count).max().unwrap_or(0)
}
