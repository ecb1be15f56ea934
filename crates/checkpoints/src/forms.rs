//! How the columns are stored in a ledger that is too old to say so in its identity.
//!
//! Nothing in such a ledger can show that a build stores them as its first one did. So an operator
//! confirms that of one build, whose hash of them goes into `forms/VERSION.json`.

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_config::identity::Identity;

use super::{CheckpointStore, CheckpointStoreError, Result, document};

fn path(version: &Application) -> String {
    format!("forms/{}.json", version.version())
}

impl CheckpointStore {
    /// Notes how `application` stores its columns, unless the ledger knows that. Fails if it does,
    /// and this build stores them otherwise.
    pub async fn confirm_forms(&self, application: &Arc<Application>) -> anyhow::Result<()> {
        let identity = self.current_identity().await?;
        let running = identity.version_in(application)?;
        if identity.configuration.stored_forms.is_some() {
            return Ok(());
        }
        // A kept checkpoint may be of an earlier version.
        for version in running.versions() {
            let (path, own) = (path(version), document::encode(&version.stored_forms()));
            match self.objects.find::<u64>(&path).await {
                Ok(None) => self.objects.create(&path, own).await.map(drop),
                Err(error) if error.is_damage() => self.objects.put(&path, own).await,
                found => found.map(drop),
            }?;
        }
        Ok(self.check_forms(&identity, running).await?)
    }

    /// Refuses a `version` unless it is known to store its columns as the ledger has them.
    pub async fn check_forms(&self, identity: &Identity, version: &Application) -> Result<()> {
        if identity.configuration.stored_forms.is_some() {
            return Ok(());
        }
        let (path, number) = (path(version), version.version());
        Err(CheckpointStoreError::Refused(match self.objects.find_whole::<u64>(&path).await? {
            Some(forms) if version.has_forms(forms) => return Ok(()),
            Some(_) => format!(
                "this binary's version {number} stores a column in another form than the build that \
                 ran before, and would misread rows. Undo the change of that column's type. Only if \
                 it was that earlier build that had the wrong type, delete {}",
                self.objects.locate_both(&path)
            ),
            None => format!(
                "the ledger at {} was made by Ledgerline 61cd04c or earlier, which did not record \
                 how columns are stored. If this binary changes a column's type, such as Ipv4Addr \
                 to IpAddr, it would misread rows. If the application is unchanged since the ledger \
                 last ran, confirm that once: pass --application-unchanged to `serve` or `local up`, \
                 or run `version confirm-unchanged --config FILE`",
                self.url()
            ),
        }))
    }
}
