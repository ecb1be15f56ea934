//! Keeping a backup's [standing](crate::standing) current.

use std::convert::Infallible;

use anyhow::Result;
use ledgerline_checkpoints::Files;
use tokio::time::sleep;

use super::{Follower, NOTE_EVERY, Session};
use crate::Report;
use crate::standing::{STANDING, Standing};

/// In the ledger's store: the token of its first backup.
const FIRST: &str = "backups/first.json";

impl Session {
    /// Notes it whenever the ledger gains or loses a backup.
    pub(super) async fn keep_standing(&self) -> Infallible {
        self.until_trusted().await;
        let mut noted = None;
        loop {
            let look = async {
                let paths = Some(self.follower.store.read(Report::list).await?);
                if paths != noted {
                    self.follower.note_standing().await?;
                    noted = paths;
                }
                anyhow::Ok(())
            };
            if let Err(error) = look.await {
                tracing::warn!("cannot note the ledger's other backups: {error:#}");
            }
            sleep(NOTE_EVERY).await;
        }
    }
}

impl Follower {
    pub(super) async fn note_standing(&self) -> Result<()> {
        let mut others = self.store.read(Report::all).await?;
        others.retain(|report| !report.is_of(&self.backup));
        let noted = self.backup.find_whole::<Standing>(STANDING).await?;
        let is_first = match &noted {
            Some(noted) => noted.is_first,
            None => self.claim_first_place().await?,
        };
        let names = |reports: &[Report]| {
            let name = |report: &Report| (report.url.clone(), report.token, report.access.clone());
            Vec::from_iter(reports.iter().map(name))
        };
        if noted.is_none_or(|noted| names(&noted.others) != names(&others))
            || self.backup.files.lacks_original(STANDING)
        {
            self.clearance().await;
            self.backup.files.put(STANDING, Files::encode(&Standing { is_first, others })).await?;
        }
        Ok(())
    }

    /// Whether this is the ledger's first backup. One without a token cannot be told from another.
    async fn claim_first_place(&self) -> Result<bool> {
        let Some(token) = self.backup.token() else { return Ok(false) };
        let files = self.store.for_writing().await?;
        let stored = files.create(FIRST, Files::encode(&token)).await?;
        Ok(files.decode(FIRST, &stored).is_ok_and(|first: u64| first == token))
    }
}
