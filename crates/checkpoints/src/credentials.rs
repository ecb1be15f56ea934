//! Signs requests to an S3 store with a key that follows its files.

use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_config::StoreCredentials;
use ledgerline_security::{Renewed, SecretSource};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};

#[derive(Debug)]
struct Provider(Renewed<AwsCredential>);

/// The parts of a key are renewed together.
pub(super) fn provider(config: &StoreCredentials) -> Result<AwsCredentialProvider> {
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
    let renewed = Renewed::secret(&purpose, files, load).context("in its `credentials`")?;
    Ok(Arc::new(Provider(renewed)))
}

/// The library panics at what it cannot put into a header.
fn read(source: &SecretSource) -> Result<String> {
    let text = source.read()?.expose().to_owned();
    let is_plain = text.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic());
    anyhow::ensure!(is_plain, "{source} must hold one line of ASCII characters");
    Ok(text)
}

#[async_trait::async_trait]
impl CredentialProvider for Provider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        Ok(self.0.current())
    }
}
