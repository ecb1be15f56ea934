//! Choosing the one node that joins a checkpoint's parts into its manifest.
//!
//! Joining reads every shard's part, and many nodes may find them all there at the same moment. Any
//! number of them may join, so a claim only saves requests. One that its node has died with lapses.

use std::time::Duration;

use ledgerline_protocol::Epoch;
use tokio::time::Instant;

use super::manifest::manifest_path;
use super::objects::is_number;
use super::{CheckpointStore, Result};

const CLAIMS: &str = "joining";
const CLAIM_LASTS: Duration = Duration::from_secs(2);
/// With no more shards than this, a claim would cost about as many requests as it saves.
pub(super) const MOST_SHARDS_UNCLAIMED: u16 = 8;

impl CheckpointStore {
    /// Whether this process should join the parts of `epoch` now.
    pub(super) async fn claim_joining(&self, epoch: Epoch) -> Result<bool> {
        let waited = {
            let mut first_try = self.first_claim.lock();
            first_try.take_if(|(tried, _)| *tried != epoch);
            first_try.get_or_insert((epoch, Instant::now())).1.elapsed()
        };
        let round = waited.as_millis() / CLAIM_LASTS.as_millis();
        let (path, own) = (format!("{CLAIMS}/{:020}.{round}", epoch.0), rand::random::<u64>());
        let holder = self.objects.once().create(&path, own.to_string().into()).await?;
        // The claim may have been free only because its first holder has finished.
        Ok(holder == own.to_string()
            && self.objects.once().get(&manifest_path(epoch)).await?.is_none())
    }

    /// Deletes the claims to checkpoints up to this one, which is complete.
    pub(super) async fn clear_claims(&self, epoch: Epoch) -> Result<()> {
        let mut claims = self.objects.once().list(CLAIMS).await?;
        let is_over =
            |stem: &str| is_number(stem, 20, 10) && stem.parse().is_ok_and(|it| Epoch(it) <= epoch);
        claims.retain(|claim| is_over(claim.stem()));
        self.objects.once().delete(claims.into_iter().map(|claim| claim.path).collect()).await
    }
}
