//! `[schema_registry]` and `[schemas.TOPIC]`: where schemas are, and which ones the ledger writes.

use std::path::{Path, PathBuf};

use ledgerline_security::{SecretSource, TlsFiles};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::check::{Mistake, require};
use crate::security::OR_ALLOW;

/// A schema registry with Confluent's API.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemaRegistryConfig {
    /// Its address, such as `https://registry.example.com`, with any path before `/schemas`.
    /// After a change, run `settings apply`.
    pub url: String,
    /// The user or API key, for basic authentication.
    pub username: Option<String>,
    /// Where that user's password is.
    pub password: Option<SecretSource>,
    /// The authority to trust, and a `certificate` and `key` for a registry that asks for one.
    pub tls: Option<TlsFiles>,
}

/// The schema of one topic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemaConfig {
    /// A schema for the command to register. Its name ends in `.avsc`, `.proto` or `.json`.
    pub file: Option<PathBuf>,
    /// The subject to register it under, by default the topic's whole name and `-value`.
    pub subject: Option<String>,
    /// The id of a schema that is registered already, in place of a `file`.
    pub id: Option<u32>,
    /// Which of a Protobuf schema's messages to write, by default its first.
    pub message: Option<String>,
    /// The names of the members that records may lack, or hold less exactly than their JSON does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leave_out: Vec<String>,
}

impl Config {
    pub(crate) fn check_schemas(&self) -> Result<(), Mistake> {
        for (name, it) in &self.schemas {
            require(it.file.is_some() != it.id.is_some(), "schemas", 0, || {
                format!("give [schemas.\"{name}\"] either `file` or `id`")
            })?;
        }
        let Some(registry) = &self.schema_registry else {
            let is_used =
                !self.schemas.is_empty() || self.streams.values().any(|it| it.uses_registry());
            return require(!is_used, "registry", 0, || {
                "add [schema_registry], with its `url`".into()
            });
        };
        let check = |holds, problem: &str| require(holds, "schema_registry", 0, || problem.into());
        let url = Url::parse(&registry.url).ok();
        let url = url.filter(|it| it.username().is_empty() && it.password().is_none());
        let scheme = url.as_ref().map_or("", Url::scheme);
        check(
            matches!(scheme, "http" | "https"),
            "give one `url` that begins with https:// or http://, and holds no user or password",
        )?;
        let has_login = registry.password.is_some();
        check(has_login == registry.username.is_some(), "give both `username` and `password`")?;
        check(scheme == "https" || registry.tls.is_none(), "TLS needs a `url` with https://")?;
        check(
            scheme == "https" || !has_login || self.security.allow_insecure_network,
            &format!("the password would be sent unencrypted; use https://, {OR_ALLOW}"),
        )
    }

    pub(crate) fn start_schemas_at(&mut self, folder: &Path) {
        if let Some(registry) = &mut self.schema_registry {
            registry.password.iter_mut().for_each(|secret| secret.start_at(folder));
            registry.tls.iter_mut().for_each(|files| files.start_at(folder));
        }
        for file in self.schemas.values_mut().filter_map(|it| it.file.as_mut()) {
            *file = folder.join(&*file);
        }
    }
}
