//! Copying the ledger's samples, so that a ledger which replaces it refuses changed logic too.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::{Evidence, Files};
use ledgerline_protocol::Claim;
use tokio::time::{Instant, sleep};

use super::Session;
use crate::{Backup, Route};

pub(crate) const SAMPLES: &str = "samples.json";
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A busy ledger's samples change with each checkpoint, and older ones are nearly as good.
const BYTES_PER_SECOND: u64 = 16 << 10;

impl Backup {
    /// The ledger's latest samples, and the claim of the build that answered at the end of a route.
    pub async fn evidence_at(&self, route: &Route) -> Result<(Evidence, Claim)> {
        let evidence = self.find_whole(SAMPLES).await?.unwrap_or_default();
        Ok((evidence, self.checkpoint_near(route).await?.lanes[0].claim))
    }
}

impl Session {
    pub(super) async fn keep_samples(&self) -> Infallible {
        self.until_trusted().await;
        let store = &self.follower.store;
        let (mut copied_builds, mut copied_files) = (None, None);
        let mut rest_until = Instant::now();
        loop {
            let look = async {
                let both = store.read(|store| async move {
                    tokio::try_join!(store.known_builds(), store.sample_files())
                });
                let (builds, files) = both.await?;
                let files =
                    Some(Vec::from_iter(files.iter().map(|file| (file.bytes, file.written))));
                // Without the operator's word for a hotfix, a successor would refuse that build.
                let is_urgent = copied_builds.as_ref() != Some(&builds);
                if is_urgent || files != copied_files && Instant::now() >= rest_until {
                    let bytes = self.copy_samples().await?;
                    rest_until = Instant::now() + Duration::from_secs(bytes / BYTES_PER_SECOND);
                    (copied_builds, copied_files) = (Some(builds), files);
                }
                anyhow::Ok(())
            };
            if let Err(error) = look.await {
                tracing::warn!("cannot copy the ledger's samples: {error:#}");
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns their size in bytes.
    async fn copy_samples(&self) -> Result<u64> {
        let follower = &self.follower;
        let bytes = Files::encode(&follower.store.read(|store| store.evidence()).await?);
        follower.totals.lock().others.add(2 * bytes.len());
        follower.clearance().await;
        follower.backup.files.put(SAMPLES, bytes.clone()).await?;
        self.reach.send_if_modified(|reach| !std::mem::replace(&mut reach.has_samples, true));
        Ok(bytes.len() as u64)
    }
}
