//! How the columns are stored in a ledger that is too old to say so in its identity.
//!
//! The first node that runs such a ledger leaves its hash of them in `forms/VERSION.json`.

use ledgerline_api::Application;
use ledgerline_config::identity::Identity;

use super::{CheckpointStore, CheckpointStoreError, Result, document};

fn path(version: &Application) -> String {
    format!("forms/{}.json", version.version())
}

impl CheckpointStore {
    /// Notes how `version`, which `identity` runs, stores its columns, unless that is known.
    pub async fn adopt_forms(&self, identity: &Identity, version: &Application) -> Result<()> {
        if identity.configuration.stored_forms.is_some() {
            return Ok(());
        }
        let (path, own) = (path(version), document::encode(&version.stored_forms()));
        match self.objects.find::<u64>(&path).await {
            Ok(None) => self.objects.create(&path, own).await.map(drop),
            Err(error) if error.is_damage() => self.objects.put(&path, own).await,
            found => found.map(drop),
        }
    }

    /// Refuses a `version` that stores its columns otherwise than was [noted](Self::adopt_forms).
    pub async fn check_forms(&self, identity: &Identity, version: &Application) -> Result<()> {
        let path = path(version);
        if identity.configuration.stored_forms.is_some()
            || self
                .objects
                .find_whole(&path)
                .await?
                .is_none_or(|it: u64| it == version.stored_forms())
        {
            return Ok(());
        }
        Err(CheckpointStoreError::Refused(format!(
            "this binary's version {} stores a column in another form than the build that ran before, \
             and would misread rows. Undo the change of that column's type. Only if it was that \
             earlier build that had the wrong type, delete {}",
            version.version(),
            self.objects.locate(&path)
        )))
    }
}
