//! What keeps a lane of the order log from going back in time: the timelines that have ended, and
//! the foundings that were allowed.
//!
//! Each has an object of its own, which is never deleted, so no late write can take a fact back.

use std::collections::BTreeSet;

use super::objects::is_number;
use super::{CheckpointStore, Result, document};

const ENDED: &str = "ended-timelines";
const FOUNDINGS: &str = "foundings";

impl CheckpointStore {
    /// The ids of the timelines that a lane has left.
    pub async fn ended_timelines(&self) -> Result<BTreeSet<u64>> {
        let listed = self.objects.list(ENDED).await?;
        let names = listed.iter().map(|it| it.stem()).filter(|stem| is_number(stem, 16, 16));
        Ok(names.filter_map(|stem| u64::from_str_radix(stem, 16).ok()).collect())
    }

    /// The first proposal that log servers have made for this founding of a lane's group.
    pub async fn settle_founding(&self, name: &str, proposal: &str) -> Result<String> {
        let path = format!("{FOUNDINGS}/{name}.json");
        self.objects.decode(&path, &self.objects.create(&path, document::encode(&proposal)).await?)
    }

    /// Takes over the foundings that another copy of this store has settled since it was copied.
    pub async fn take_foundings_from(&self, other: &CheckpointStore) -> Result<()> {
        let own = self.objects.list(FOUNDINGS).await?;
        for founding in other.objects.list(FOUNDINGS).await? {
            if own.iter().all(|known| known.path != founding.path)
                && let Some(ruling) = other.objects.get(&founding.path).await?
            {
                self.objects.create(&founding.path, ruling).await?;
            }
        }
        Ok(())
    }

    /// Records that a lane has left this timeline. It comes before the next one takes a record.
    pub async fn end_timeline(&self, timeline: u64) -> Result<()> {
        self.objects
            .put(&format!("{ENDED}/{timeline:016x}.json"), document::encode(&timeline))
            .await
    }
}
