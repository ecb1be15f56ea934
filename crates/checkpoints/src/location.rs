//! A checkpoint store may have several *locations*, each a folder or a prefix in a bucket, to share
//! the load.
//!
//! A row or results file lies in the location that a hash of its path picks. Every document lies in
//! the first, so conditional writes and listings are as they would be with one. The hash depends on
//! the locations' number and order, so each is marked with its place when the ledger is created.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_config::CheckpointsConfig;
use object_store::aws::{AmazonS3Builder, S3ConditionalPut};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use xxhash_rust::xxh3::xxh3_64;

use super::copies::copy_of;
use super::objects::Objects;
use super::refusals::CleaningConnector;
use super::{CheckpointStoreError, DATA, Result, folder};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// Where a ledger in the older format has its mark.
const OLD_MARK: &str = "LOCATION";

#[derive(Clone)]
pub(super) struct Location {
    pub store: Arc<dyn ObjectStore>,
    pub url: String,
    pub folder: Option<PathBuf>,
    endpoint: Option<String>,
}

impl Location {
    pub fn open(config: &CheckpointsConfig) -> Result<Self> {
        let url = config.url.trim_end_matches('/');
        let opened = match url.split_once("://") {
            Some(("s3", location)) => {
                open_s3(config, location).map(|(store, at)| (store, None, at))
            }
            Some((cloud @ ("gs" | "az"), location)) => open_other(config, cloud, location)
                .map(|store| (store, None, config.endpoint.clone())),
            Some(_) => Err(anyhow::anyhow!(
                "give `s3://bucket/prefix`, `gs://...`, `az://...`, or the path of a folder"
            )),
            None => folder::open(url.as_ref()).map(|store| (store, Some(url.into()), None)),
        };
        let (store, folder, endpoint) = opened.map_err(|error| {
            CheckpointStoreError::Refused(format!(
                "cannot open the checkpoint store {url}: {error:#}"
            ))
        })?;
        Ok(Self { store, url: url.into(), folder, endpoint })
    }

    pub fn locate(&self, path: &str) -> String {
        let server = self.endpoint.as_ref().map(|endpoint| format!(" at {endpoint}"));
        format!("{}/{path}{}", self.url, server.unwrap_or_default())
    }

    pub fn unavailable(
        &self,
        action: &'static str,
        path: &str,
        why: impl ToString,
    ) -> CheckpointStoreError {
        CheckpointStoreError::Unavailable {
            action,
            object: self.locate(path),
            reason: why.to_string(),
        }
    }
}

/// The locations that can hold something under `prefix`.
pub(super) fn sharing<'a>(all: &'a [Location], prefix: &str) -> &'a [Location] {
    if matches!(prefix.split('/').next(), Some(DATA | super::TOPICS)) { all } else { &all[..1] }
}

/// The location of an object.
pub(super) fn holding<'a>(all: &'a [Location], path: &str) -> &'a Location {
    let sharing = sharing(all, path);
    &sharing[(xxh3_64(path.as_bytes()) % sharing.len() as u64) as usize]
}

impl Objects {
    /// Gives every location its place in the ledger that `attempt` creates.
    pub async fn mark_locations(&self, attempt: u64) -> Result<()> {
        for (index, location) in self.apart().enumerate() {
            let mark = self.mark(attempt, index);
            if location.create(&mark_path(attempt), mark.clone().into()).await? != mark {
                return Err(CheckpointStoreError::Refused(format!(
                    "{} is listed twice; name an empty location",
                    location.locate("")
                )));
            }
        }
        Ok(())
    }

    /// Refuses any other locations than the `count` that were claimed.
    pub async fn check_locations(&self, attempt: u64, count: usize) -> Result<()> {
        let refuse = |problem: String| {
            Err(CheckpointStoreError::Refused(format!(
                "{problem}; list the same [[checkpoints.more]] in the same order as when the ledger at \
                 {} was created",
                self.url()
            )))
        };
        if self.apart().len() != count {
            return refuse(format!(
                "the checkpoint store has {count} locations, not {}",
                self.apart().len()
            ));
        }
        for (index, location) in self.apart().enumerate().skip(1) {
            // A mark has no checksum, so either copy that is right will do.
            let (own, mut is_marked) = (mark_path(attempt), false);
            for path in [&own, &copy_of(&own), OLD_MARK] {
                let is_right = |mark: Bytes| mark == self.mark(attempt, index);
                is_marked = is_marked || location.get(path).await?.is_some_and(is_right);
            }
            if !is_marked {
                return refuse(format!("{} is not location {}", location.locate(""), index + 1));
            }
        }
        Ok(())
    }

    fn mark(&self, attempt: u64, index: usize) -> String {
        format!("location {} of {} of store {attempt:016x}\n", index + 1, self.apart().len())
    }
}

/// Each attempt has its own, so that one that failed is in no other's way.
fn mark_path(attempt: u64) -> String {
    format!("locations/{attempt:016x}")
}

/// The store and its endpoint. `AWS_*` variables give only what the file leaves open.
fn open_s3(
    config: &CheckpointsConfig,
    location: &str,
) -> anyhow::Result<(Arc<dyn ObjectStore>, Option<String>)> {
    use object_store::ClientConfigKey::{ConnectTimeout, NoSystemCertificates, Timeout};
    use object_store::aws::AmazonS3ConfigKey::{Client, DisableBulkDelete, Endpoint, S3Endpoint};

    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let mut builder = AmazonS3Builder::from_env()
        .with_http_connector(CleaningConnector)
        .with_bucket_name(bucket)
        .with_skip_signature(config.anonymous)
        .with_conditional_put(S3ConditionalPut::ETagMatch)
        // Objects are deleted one at a time, and some servers lack DeleteObjects.
        .with_config(DisableBulkDelete, "true")
        .with_config(Client(ConnectTimeout), format!("{}s", CONNECT_TIMEOUT.as_secs()))
        .with_config(Client(Timeout), format!("{}s", REQUEST_TIMEOUT.as_secs()))
        .with_retry(retry());
    if let Some(endpoint) = &config.endpoint {
        let is_plain = endpoint.starts_with("http://");
        let is_url = is_plain || endpoint.starts_with("https://");
        anyhow::ensure!(is_url, "its endpoint must start with http:// or https://");
        // With AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the endpoint's host alone would choose the bucket.
        if !endpoint.contains(&format!("://{bucket}.")) {
            builder = builder.with_virtual_hosted_style_request(false);
        }
        builder = builder
            // AWS_ENDPOINT_URL_S3 sets this one, which goes before the general endpoint.
            .with_config(S3Endpoint, endpoint)
            .with_allow_http(is_plain)
            .with_config(Client(NoSystemCertificates), is_plain.to_string());
    }
    if let Some(region) = &config.region {
        builder = builder.with_region(region);
    }
    if let Some(credentials) = &config.credentials {
        let provider = super::credentials::provider(credentials, builder.clone(), prefix)?;
        builder = builder.with_credentials(provider);
    }
    let endpoint = [S3Endpoint, Endpoint].iter().find_map(|key| builder.get_config_value(key));
    Ok((Arc::new(PrefixStore::new(builder.build()?, prefix)), endpoint))
}

/// Google Cloud Storage or Azure Blob Storage, with the credentials of its usual variables.
fn open_other(
    config: &CheckpointsConfig,
    cloud: &str,
    location: &str,
) -> anyhow::Result<Arc<dyn ObjectStore>> {
    use object_store::ClientConfigKey::{AllowHttp, ConnectTimeout, Timeout};

    anyhow::ensure!(
        config.credentials.is_none() && config.region.is_none(),
        "`credentials` and `region` are only for s3://"
    );
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_plain = config.endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    let options = [
        (ConnectTimeout, format!("{}s", CONNECT_TIMEOUT.as_secs())),
        (Timeout, format!("{}s", REQUEST_TIMEOUT.as_secs())),
        (AllowHttp, is_plain.to_string()),
    ]
    .into_iter();
    let endpoint = config.endpoint.iter();
    Ok(if cloud == "gs" {
        let builder = GoogleCloudStorageBuilder::from_env()
            .with_http_connector(CleaningConnector)
            .with_bucket_name(bucket)
            .with_skip_signature(config.anonymous)
            .with_disable_bulk_delete(true)
            .with_retry(retry());
        let builder = options
            .fold(builder, |it, (key, value)| it.with_config(GoogleConfigKey::Client(key), value));
        Arc::new(PrefixStore::new(
            endpoint.fold(builder, |it, url| it.with_base_url(url)).build()?,
            prefix,
        ))
    } else {
        let builder = MicrosoftAzureBuilder::from_env()
            .with_http_connector(CleaningConnector)
            .with_container_name(bucket)
            .with_skip_signature(config.anonymous)
            .with_retry(retry());
        let builder = options
            .fold(builder, |it, (key, value)| it.with_config(AzureConfigKey::Client(key), value));
        Arc::new(PrefixStore::new(
            endpoint.fold(builder, |it, url| it.with_endpoint(url.clone())).build()?,
            prefix,
        ))
    })
}

fn retry() -> RetryConfig {
    RetryConfig { max_retries: 4, retry_timeout: RETRY_TIMEOUT, ..Default::default() }
}
