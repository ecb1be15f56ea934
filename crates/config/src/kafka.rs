//! `[kafka]`: the brokers, the way to log in, and the risks that the operator accepts.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use ledgerline_kafka::{Bearer, Client, ClientCredentials, Login, Mechanism, Security};
use ledgerline_security::{SecretSource, TlsFiles};
use serde::{Deserialize, Serialize};

use crate::check::{Mistake, require};
use crate::order_log::usual_lanes;
use crate::security::OR_ALLOW;

/// The Kafka cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KafkaConfig {
    /// Some of the brokers, as `host:port`.
    pub brokers: Vec<String>,
    /// Put before the name of every topic, so that ledgers can share a cluster.
    #[serde(default)]
    pub topic_prefix: String,
    /// How many brokers hold each partition. Less than 3 is for trials only.
    #[serde(default = "default_replication")]
    pub replication: u8,
    /// A copy of `lanes` under `[order_log]`, for code that is given only this section.
    #[serde(skip, default = "usual_lanes")]
    pub lanes: u16,
    /// Leaves the placement of new topics to Kafka. Otherwise each lane's sources and results go on
    /// one of several disjoint groups of brokers, so that a slow broker delays only its own group.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub let_kafka_place_partitions: bool,
    /// Allows sources that brokers do not fsync. They are faster, but a power cut on all of a
    /// partition's brokers can lose events that Kafka acknowledged.
    /// After a change, run `settings apply`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_on_power_cut: bool,
    /// Allows sources with a finite `retention.ms` or `retention.bytes`. Kafka can then delete
    /// events that the ledger has not read, and at once if their timestamps are old.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_by_retention: bool,
    /// Reads producers' transactions though a broker runs Kafka 4.3 or newer, or may. Such a broker
    /// can skip a transaction's marker, so that committed events are lost and aborted ones run.
    /// After a change, run `settings apply`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_by_skipped_markers: bool,
    /// Allows results topics that brokers do not fsync every 5,000 records. A power cut on all of a
    /// partition's brokers can then erase old results, if one of them had just caught up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_result_loss_on_power_cut: bool,
    /// Allows brokers that are not mended, which `init` otherwise refuses and nodes raise an alert for.
    /// Apache Kafka can then lose events that it has acknowledged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_by_unmended_brokers: bool,
    /// Allows topics whose settings Kafka hides or denies. One that is unsafe then goes unnoticed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_loss_by_unchecked_settings: bool,
    /// Lets the ledger take results topics that it did not create and cannot claim. A second ledger can
    /// then take them too, and consumers get the results of both.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unclaimed_topics: bool,
    /// How long an event stays in its source after a checkpoint has covered it, by default 604800,
    /// which is a week. The ledger trims only the sources that it created or inherited.
    /// After a change, run `settings apply`.
    pub trim_sources_after_seconds: Option<u64>,
    /// The least time between two fetches of sources from one broker, by default 5. A shorter one
    /// trades the brokers' CPU for latency.
    pub fetch_interval_ms: Option<u64>,
    /// Encrypts every connection. A `certificate` and `key` are for brokers that ask for one.
    pub tls: Option<TlsFiles>,
    /// Logs in with a password on every connection.
    pub sasl: Option<SaslConfig>,
    /// Logs in with OAUTHBEARER instead.
    pub oauth: Option<OauthConfig>,
    /// Logs in to Amazon MSK in this region with IAM instead, as the AWS user or role of the process.
    pub msk_iam_region: Option<String>,
}

/// Where tokens for the Kafka cluster come from: either `token`, or `token_url` with a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OauthConfig {
    /// Where a token is that another program keeps fresh.
    pub token: Option<SecretSource>,
    /// The token endpoint of an OAuth server. Its tokens are renewed at half their life.
    pub token_url: Option<String>,
    /// The client's id at that server.
    pub client_id: Option<String>,
    /// Where the client's secret is.
    pub client_secret: Option<SecretSource>,
    /// The scope to ask for.
    pub scope: Option<String>,
    /// SASL extensions, such as Confluent Cloud's `logicalCluster` and `identityPoolId`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub extensions: BTreeMap<String, String>,
}

const INCOMPLETE_OAUTH: &str =
    "under [kafka.oauth], give either `token`, or `token_url`, `client_id` and `client_secret`";

impl OauthConfig {
    fn bearer(&self) -> anyhow::Result<Bearer> {
        let OauthConfig { token, token_url, client_id, client_secret, scope, extensions } =
            self.clone();
        match (token, token_url, client_id, client_secret) {
            (Some(token), None, None, None) => Ok(Bearer::kept(token.renewed()?, extensions)),
            (None, Some(url), Some(id), Some(secret)) => Bearer::issued(
                ClientCredentials { url, id, secret: secret.renewed()?, scope },
                extensions,
            ),
            _ => anyhow::bail!(INCOMPLETE_OAUTH),
        }
    }
}

/// A user of the Kafka cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SaslConfig {
    /// `PLAIN`, `SCRAM-SHA-256` or `SCRAM-SHA-512`.
    pub mechanism: Mechanism,
    /// The user's name.
    pub username: String,
    /// Where the user's password is.
    pub password: SecretSource,
}

impl KafkaConfig {
    /// A client of the cluster. It must be made inside a tokio runtime.
    pub fn client(&self) -> anyhow::Result<Client> {
        Client::secured(&self.brokers, &self.security()?)
    }

    /// What the brokers ask of a client, with the password read.
    pub fn security(&self) -> anyhow::Result<Security> {
        let login = |SaslConfig { mechanism, username, password }| {
            let password = password.renewed().context("cannot get the password for Kafka")?;
            anyhow::Ok(Login { mechanism, username, password })
        };
        let bearer = (self.oauth.as_ref().map(OauthConfig::bearer))
            .or_else(|| self.msk_iam_region.as_deref().map(Bearer::msk_iam));
        Ok(Security {
            tls: self.tls.clone(),
            login: self.sasl.clone().map(login).transpose()?,
            bearer: bearer.transpose().context("cannot get tokens for Kafka")?,
        })
    }

    /// What each `allow_...` setting that is on gives up.
    pub fn accepted_risks(&self) -> Vec<String> {
        macro_rules! risks {
            ($($setting:ident: $risk:literal,)*) => {
                [$(self.$setting.then(|| format!("{} (`{}`)", $risk, stringify!($setting)))),*]
            };
        }
        let risks = risks! {
            allow_event_loss_on_power_cut: "a power cut of Kafka can lose acknowledged events",
            allow_event_loss_by_retention: "Kafka can delete events before they are read",
            allow_event_loss_by_skipped_markers: "Kafka can commit or abort the wrong transaction",
            allow_result_loss_on_power_cut: "a power cut of Kafka can erase old results",
            allow_event_loss_by_unmended_brokers: "brokers can lose acknowledged events",
            allow_loss_by_unchecked_settings: "an unsafe setting of a topic can go unnoticed",
            allow_unclaimed_topics: "a second ledger can write to the same results topics",
        };
        risks.into_iter().flatten().collect()
    }

    pub(crate) fn start_at(&mut self, folder: &Path) {
        self.tls.iter_mut().for_each(|files| files.start_at(folder));
        let oauth = self.oauth.iter_mut().flat_map(|it| [&mut it.token, &mut it.client_secret]);
        let secrets = oauth.flatten().chain(self.sasl.iter_mut().map(|it| &mut it.password));
        secrets.for_each(|secret| secret.start_at(folder));
    }

    pub(crate) fn check_tokens(&self, allows_insecure: bool) -> Result<(), Mistake> {
        let url = self.oauth.as_ref().and_then(|it| it.token_url.as_deref());
        let field = match (&self.msk_iam_region, &self.oauth) {
            (Some(_), _) => "msk_iam_region",
            (None, Some(_)) => url.map_or("token", |_| "token_url"),
            (None, None) => return Ok(()),
        };
        let is_alone = self.sasl.is_none() && self.oauth.is_some() != self.msk_iam_region.is_some();
        require(is_alone, field, 0, || {
            "give only one of [kafka.sasl], [kafka.oauth] and `msk_iam_region`".into()
        })?;
        require(self.tls.is_some() || allows_insecure, field, 0, || {
            format!("tokens would be sent unencrypted; add [kafka.tls], {OR_ALLOW}")
        })?;
        require(
            url.is_none_or(|it| it.starts_with("https://")) || allows_insecure,
            field,
            0,
            || format!("the client's secret would be sent unencrypted; use https://, {OR_ALLOW}"),
        )
    }
}

fn default_replication() -> u8 {
    3
}
