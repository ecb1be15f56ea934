//! Tokens for the mechanism OAUTHBEARER, and their renewal.
//!
//! A broker may close a connection once its token has expired. Whoever used it then opens another,
//! which logs in with the newest token.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_security::{Renewed, Secret};
use object_store::aws::{AmazonS3Builder, AwsCredentialProvider};
use serde::Deserialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::msk;

const ISSUER_PATIENCE: Duration = Duration::from_secs(5);
/// An issuer is asked at most this often, however many logins fail.
const LEAST_INTERVAL: Duration = Duration::from_secs(1);
/// What is assumed of a token whose issuer names no lifetime.
const USUAL_LIFETIME_S: u32 = 60;

/// A source of bearer tokens. Clones share the newest token.
#[derive(Clone)]
pub struct Bearer(Arc<Inner>);

struct Inner {
    issuer: Issuer,
    extensions: BTreeMap<String, String>,
    newest: Mutex<Option<Issued>>,
}

enum Issuer {
    Kept(Renewed<Secret>),
    Endpoint(ClientCredentials, reqwest::Client),
    Msk { region: String, credentials: AwsCredentialProvider },
}

/// What OAuth's grant `client_credentials` needs.
pub struct ClientCredentials {
    /// The issuer's token endpoint.
    pub url: String,
    /// The client's id.
    pub id: String,
    /// The client's secret.
    pub secret: Renewed<Secret>,
    /// The scope to ask for.
    pub scope: Option<String>,
}

struct Issued {
    token: Result<String, String>,
    asked_at: Instant,
    renew_at: Instant,
    expires_at: Instant,
}

impl Bearer {
    /// A token that another program keeps fresh.
    pub fn kept(token: Renewed<Secret>, extensions: BTreeMap<String, String>) -> Bearer {
        Bearer::new(Issuer::Kept(token), extensions)
    }

    /// Tokens from an OAuth server.
    pub fn issued(to: ClientCredentials, extensions: BTreeMap<String, String>) -> Result<Bearer> {
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        Ok(Bearer::new(Issuer::Endpoint(to, http.build()?), extensions))
    }

    /// Tokens for Amazon MSK, signed with the credentials that AWS gives this process.
    pub fn msk_iam(region: &str) -> Result<Bearer> {
        // The store is never asked anything. Building one is the only way to its credentials.
        let store = AmazonS3Builder::from_env().with_region(region).with_bucket_name("none");
        let credentials = store.build()?.credentials().clone();
        Ok(Bearer::new(Issuer::Msk { region: region.into(), credentials }, BTreeMap::new()))
    }

    fn new(issuer: Issuer, extensions: BTreeMap<String, String>) -> Bearer {
        Bearer(Arc::new(Inner { issuer, extensions, newest: Mutex::default() }))
    }

    /// The client's first message, as RFC 7628 has it.
    pub(super) fn greeting(&self, token: &str) -> String {
        let extensions = self.0.extensions.iter().map(|(name, it)| format!("{name}={it}\x01"));
        format!("n,,\x01auth=Bearer {token}\x01{}\x01", String::from_iter(extensions))
    }

    /// Says that a broker has refused the newest token, which may have been revoked.
    pub(super) async fn note_refused(&self) {
        if let Some(newest) = &mut *self.0.newest.lock().await {
            newest.renew_at = newest.renew_at.min(newest.asked_at + LEAST_INTERVAL);
        }
    }

    /// A token is renewed at half its life, so that an outage of its issuer stops nothing at first.
    pub(super) async fn token(&self) -> Result<String> {
        let mut newest = self.0.newest.lock().await;
        if newest.as_ref().is_none_or(|it| it.renew_at <= Instant::now()) {
            let issued = timeout(ISSUER_PATIENCE, self.0.issuer.issue()).await;
            let now = Instant::now();
            let (token, expires_at) = match issued.context("its issuer is silent").flatten() {
                Ok((token, lifetime)) => (Ok(token), now + lifetime),
                Err(error) => {
                    tracing::warn!("cannot get a token for Kafka: {error:#}");
                    let valid = newest.take().filter(|it| now < it.expires_at);
                    valid.map_or((Err(format!("{error:#}")), now), |it| (it.token, it.expires_at))
                }
            };
            let renew_at = now + ((expires_at - now) / 2).max(LEAST_INTERVAL);
            *newest = Some(Issued { token, asked_at: now, renew_at, expires_at });
        }
        let token = newest.as_ref().expect("one was just asked for").token.clone();
        token.map_err(|why| anyhow!("cannot get a token: {why}"))
    }
}

impl Issuer {
    async fn issue(&self) -> Result<(String, Duration)> {
        match self {
            Issuer::Kept(token) => Ok((token.current().expose().to_owned(), Duration::ZERO)),
            Issuer::Endpoint(credentials, http) => credentials.exchange(http).await,
            Issuer::Msk { region, credentials } => {
                let credential = credentials.get_credential().await?;
                Ok((msk::token(region, &credential), Duration::ZERO))
            }
        }
    }
}

impl ClientCredentials {
    async fn exchange(&self, http: &reqwest::Client) -> Result<(String, Duration)> {
        #[derive(Deserialize)]
        struct Answer {
            access_token: String,
            /// Some issuers write this number as text.
            #[serde(default)]
            expires_in: serde_json::Value,
        }
        let scope = self.scope.as_ref().map(|scope| format!("&scope={}", msk::escape(scope)));
        let request = (http.post(&self.url))
            .basic_auth(&self.id, Some(self.secret.current().expose()))
            .header("content-type", "application/x-www-form-urlencoded")
            .body(format!("grant_type=client_credentials{}", scope.unwrap_or_default()));
        let response = request.send().await?;
        let status = response.status();
        ensure!(status.is_success(), "{} answers {status} to the client `{}`", self.url, self.id);
        let Answer { access_token, expires_in } = response.json().await?;
        let seconds = expires_in.to_string().trim_matches('"').parse().unwrap_or(USUAL_LIFETIME_S);
        Ok((access_token, Duration::from_secs(seconds.into())))
    }
}

impl fmt::Debug for Bearer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Bearer").finish_non_exhaustive()
    }
}
