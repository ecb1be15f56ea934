//! Signs requests to an S3 store with a key that follows its files.
//!
//! A renewed key is used only once the store has taken a request with it. It may be mistyped, half
//! replaced, or so new that the store does not know it yet.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_config::StoreCredentials;
use ledgerline_security::{Renewed, SecretSource};
use object_store::aws::{AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::path::Path;
use object_store::{CredentialProvider, Error, ObjectStoreExt};
use tokio::sync::Mutex;
use tokio::time::Instant;

const TRIAL_INTERVAL: Duration = Duration::from_secs(1);

struct Provider {
    key: Renewed<AwsCredential>,
    /// The same store, without a key.
    store: AmazonS3Builder,
    /// What a trial reads. It need not exist.
    object: Path,
    /// The key that was last tried, and when.
    last_trial: Mutex<Option<(Arc<AwsCredential>, Instant)>>,
}

/// Always gives the same key.
#[derive(Debug)]
struct Fixed(Arc<AwsCredential>);

/// The parts of a key are renewed together.
pub(super) fn provider(
    config: &StoreCredentials,
    store: AmazonS3Builder,
    prefix: &str,
) -> Result<AwsCredentialProvider> {
    let (purpose, sources) = (format!("{config:?}"), config.clone());
    let all = [&config.access_key_id, &config.secret_access_key].into_iter();
    let files = all.chain(&config.session_token).filter_map(SecretSource::file).collect();
    let load = move || {
        Ok(AwsCredential {
            key_id: read(&sources.access_key_id)?,
            secret_key: read(&sources.secret_access_key)?,
            token: sources.session_token.as_ref().map(read).transpose()?,
        })
    };
    let key = Renewed::secret(&purpose, files, load).context("in its `credentials`")?;
    if key.accepted().is_none() {
        // At a start, a doubtful key is better than none.
        key.note_accepted(&key.current());
    }
    let object = Path::from(format!("{prefix}/{}", super::IDENTITY));
    Ok(Arc::new(Provider { key, store, object, last_trial: Mutex::default() }))
}

/// The library panics at what it cannot put into a header.
fn read(source: &SecretSource) -> Result<String> {
    let text = source.read()?.expose().to_owned();
    let is_plain = text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic());
    anyhow::ensure!(is_plain, "{source} must hold one line of ASCII characters");
    Ok(text)
}

/// The store's settings may hold a secret from the environment.
impl std::fmt::Debug for Provider {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.key.fmt(f)
    }
}

impl Provider {
    fn in_use(&self) -> Arc<AwsCredential> {
        self.key.accepted().expect("the first key counts as accepted")
    }

    /// Requests that come during a trial go ahead with the earlier key.
    async fn try_out(&self, key: Arc<AwsCredential>) -> object_store::Result<()> {
        let Ok(mut last_trial) = self.last_trial.try_lock() else { return Ok(()) };
        if last_trial.as_ref().is_some_and(|(it, at)| *it == key && at.elapsed() < TRIAL_INTERVAL) {
            return Ok(());
        }
        let store = self.store.clone().with_credentials(Arc::new(Fixed(key.clone()))).build()?;
        *last_trial = Some((key.clone(), Instant::now()));
        match store.head(&self.object).await {
            Ok(_) | Err(Error::NotFound { .. }) => self.key.note_accepted(&key),
            Err(_) => _ = self.key.note_refused(&key, "the store has not accepted that key"),
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Provider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let newest = self.key.current();
        if !Arc::ptr_eq(&newest, &self.in_use()) {
            self.try_out(newest).await?;
        }
        Ok(self.in_use())
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Fixed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.0.clone())
    }
}
