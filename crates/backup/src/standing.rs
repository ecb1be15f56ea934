//! A backup's *standing* among those of its ledger, which keeps two ledgers from taking over from two.
//!
//! The ledger's store names its *first* backup by a conditional write, so at most one ever says that it
//! is the first. A takeover needs no more than a fence only from that one, and only if each other backup
//! that it knows of can be read and has no heir. Any other takes the operator's word. So a file that is
//! missing or out of reach never allows a takeover.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use ledgerline_checkpoints::{CheckpointStore, Files};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::heir::Heir;
use crate::{Backup, Report, Root};

pub(crate) const STANDING: &str = "standing.json";
/// Earlier releases stored only the list of other backups.
const OTHERS: &str = "others.json";
const WORD: &str = "no-other-takeover.json";
/// A backup whose store is silent delays each look for its heir by this much.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    pub is_first: bool,
    pub others: Vec<Report>,
}

impl Backup {
    async fn standing(&self) -> Result<Standing> {
        Ok(match self.find_whole(STANDING).await? {
            Some(standing) => standing,
            None => Standing {
                is_first: false,
                others: self.find_whole(OTHERS).await?.unwrap_or_default(),
            },
        })
    }

    /// Records an operator's word that no ledger has taken over from another backup, or ever will.
    pub async fn note_no_other_takeover(&self) -> Result<()> {
        Ok(self.files.put(WORD, Files::encode(&true)).await?)
    }

    /// Whether a takeover is certain to be refused until that word is given.
    pub async fn awaits_word(&self) -> Result<bool> {
        Ok(!self.standing().await?.is_first && !self.has_word().await?)
    }

    async fn has_word(&self) -> Result<bool> {
        Ok(self.find_whole(WORD).await?.unwrap_or(false))
    }

    /// Refuses if a ledger in any store but `target` has taken over from another backup, or may have.
    pub(crate) async fn check_heirs_of_others(&self, target: &CheckpointStore) -> Result<()> {
        let Standing { is_first, others } = self.standing().await?;
        let doubts =
            try_join_all(others.iter().map(|other| self.doubt_about(other, target))).await?;
        let own = (!is_first)
            .then(|| format!("{} is not known as its ledger's first backup", self.url()));
        let Some(doubt) = doubts.into_iter().flatten().next().or(own) else { return Ok(()) };
        if !self.has_word().await? {
            bail!(
                "a ledger may have taken over from another backup, and two must never both answer: \
                 {doubt}. See to it that none has or ever will, run `backup fence --no-other-takeover` \
                 on this backup, and repeat this command"
            );
        }
        tracing::warn!("going by the operator's word that no other ledger takes over: {doubt}");
        Ok(())
    }

    /// Why it is not known that another backup has no other heir, if it is not. It fails if it has one.
    async fn doubt_about(
        &self,
        other: &Report,
        target: &CheckpointStore,
    ) -> Result<Option<String>> {
        let look = async {
            let files = other.open(&self.location).await?;
            let root = Root::find(&files).await?;
            let is_there =
                root.is_some_and(|root| (root.ledger, root.token) == (self.ledger(), other.token));
            ensure!(is_there, "that location does not show it");
            anyhow::Ok((Heir::of_backup(&files).await?, files))
        };
        match timeout(PATIENCE, look).await.unwrap_or_else(|late| Err(late.into())) {
            Ok((Some(heir), files)) => heir.check_is_in(target, (&other.url, &files)).await?,
            Ok((None, _)) => {}
            Err(error) => {
                let url = &other.url;
                return Ok(Some(format!("the ledger's backup {url} cannot be read ({error:#})")));
            }
        }
        Ok(None)
    }
}
