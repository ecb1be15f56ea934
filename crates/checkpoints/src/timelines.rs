//! The timelines of the order log that have ended. A lane that is found in one has gone back in time.
//!
//! Each has an object of its own, which is never deleted, so no late write can take a fact back.

use std::collections::BTreeSet;

use super::objects::is_number;
use super::{CheckpointStore, Result, document};

const ENDED: &str = "ended-timelines";

impl CheckpointStore {
    /// The ids of the timelines that a lane has left.
    pub async fn ended_timelines(&self) -> Result<BTreeSet<u64>> {
        let listed = self.objects.list(ENDED).await?;
        let names = listed.iter().map(|it| it.stem()).filter(|stem| is_number(stem, 16, 16));
        Ok(names.filter_map(|stem| u64::from_str_radix(stem, 16).ok()).collect())
    }

    /// Records that a lane has left this timeline. It comes before the next one takes a record.
    pub async fn end_timeline(&self, timeline: u64) -> Result<()> {
        self.objects
            .put(&format!("{ENDED}/{timeline:016x}.json"), document::encode(&timeline))
            .await
    }
}
