//! The registry's HTTP API.
//!
//! Only the registry's own word that it lacks a schema is an answer. Every other failure may pass, so
//! it must reject no event.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use ledgerline_config::SchemaRegistryConfig;
use ledgerline_protocol::schemas::Resolution;
use ledgerline_security::{Renewed, Secret, without_secrets};
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::{Language, compile};

const PATIENCE: Duration = Duration::from_secs(10);
const MEDIA_TYPE: &str = "application/vnd.schemaregistry.v1+json";
/// The limits on one schema with all that it refers to.
const MOST_TEXT_BYTES: usize = 1 << 20;
const MOST_REFERENCES: usize = 64;
const MOST_PROBLEM_BYTES: usize = 200;
/// The registry's codes for a subject, a version and a schema that it lacks.
const NOT_FOUND: [u32; 3] = [40401, 40402, 40403];

/// A client of one registry.
pub struct Registry {
    http: reqwest::Client,
    url: Url,
    login: Option<(String, Renewed<Secret>)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Registered {
    schema: String,
    schema_type: Option<Language>,
    references: Option<VecDeque<Reference>>,
}

/// What a registry has under an id.
pub enum Found {
    /// A schema, or one that can never be used.
    Settled(Resolution),
    /// The server that was asked lacks it, or one that it refers to. That server may be lagging.
    Missing(String),
}

#[derive(Deserialize)]
struct Reference {
    name: Option<String>,
    subject: String,
    version: i64,
}

#[derive(Deserialize)]
struct Refusal {
    error_code: u32,
    #[serde(default)]
    message: String,
}

enum Answer<T> {
    Given(T),
    NotFound,
    TooLarge,
}

impl Registry {
    /// Reads the secrets that the configuration names. It connects only when it is asked something.
    pub fn new(config: &SchemaRegistryConfig) -> Result<Registry> {
        let url = Url::parse(&config.url)?;
        let http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let http = match url.scheme() {
            "https" => {
                let tls = config.tls.clone().unwrap_or_default().client_config();
                http.tls_backend_preconfigured(tls.context("in [schema_registry.tls]")?)
            }
            _ => http.tls_certs_only([]),
        };
        let password = config.password.as_ref().map(|it| it.renewed()).transpose()?;
        let http = http.no_proxy().timeout(PATIENCE).build()?;
        Ok(Registry { http, url, login: config.username.clone().zip(password) })
    }

    /// The schema with this id, or why there is none to use. An error says nothing about the id.
    pub async fn look_up(&self, id: u32) -> Result<Found> {
        let unusable = |why: &str| {
            let why = &why[..why.floor_char_boundary(MOST_PROBLEM_BYTES)];
            Ok(Found::Settled(Err(format!("schema {id} cannot be used: {why}"))))
        };
        let lacks = || format!("the registry has no schema {id}");
        let too_large = || unusable("it has over 1 MiB of text, or over 64 references");
        // Registries count in 31 bits, and have no one way to refuse a larger number.
        if i32::try_from(id).is_err() {
            return Ok(Found::Settled(Err(lacks())));
        }
        let request = self.request(Method::GET, &["schemas", "ids", &id.to_string()])?;
        let mut room_bytes = MOST_TEXT_BYTES;
        let root: Registered = match self.send(request, &mut room_bytes).await? {
            Answer::Given(root) => root,
            Answer::NotFound => return Ok(Found::Missing(lacks())),
            Answer::TooLarge => return too_large(),
        };
        let language = root.schema_type.unwrap_or_default();
        let own = root.references.iter().flatten();
        let own = BTreeSet::from_iter(own.map(|own| (own.subject.clone(), Some(own.version))));
        let (mut open, mut seen, mut texts) = (vec![(true, root)], BTreeSet::new(), Vec::new());
        let mut first_subjects = BTreeMap::new();
        while let Some((_, inner)) = open.last_mut().filter(|_| language != Language::Json) {
            let Some(reference) = inner.references.as_mut().and_then(VecDeque::pop_front) else {
                texts.extend(open.pop().map(|(is_own, file)| (is_own, file.schema)));
                continue;
            };
            if let (Language::Avro, Some(name)) = (language, &reference.name)
                && *first_subjects.entry(name.clone()).or_insert(reference.subject.clone())
                    != reference.subject
            {
                // Confluent ignores a name's second subject. Read last, it only adds what the others lack.
                let name = Some(format!("{name} in {}", reference.subject));
                let (_, root) = &mut open[0];
                root.references.get_or_insert_default().push_back(Reference { name, ..reference });
                continue;
            }
            let path = ["subjects", &reference.subject, "versions", &reference.version.to_string()];
            let request = self.request(Method::GET, &path)?;
            // Avro's bytes depend on the version, and Confluent writes by the first that it meets. A
            // Protobuf producer may have been compiled with any version of a file.
            let key = match language {
                Language::Protobuf => (reference.subject.clone(), Some(reference.version)),
                _ => (reference.name.unwrap_or_else(|| reference.subject.clone()), None),
            };
            let is_own = own.contains(&key);
            if !seen.insert(key) {
                continue;
            } else if ["", ".", ".."].contains(&&*reference.subject) {
                return unusable("it refers to a subject that no URL can name");
            }
            match self.send(request, &mut room_bytes).await? {
                Answer::Given(file) if seen.len() <= MOST_REFERENCES => open.push((is_own, file)),
                Answer::NotFound => {
                    let why = "the registry lacks one that it refers to";
                    return Ok(Found::Missing(format!("schema {id} cannot be used: {why}")));
                }
                _ => return too_large(),
            }
        }
        // Where versions differ, the last counts.
        texts.sort_by_key(|(is_own, _)| *is_own);
        let texts = Vec::from_iter(texts.into_iter().map(|(_, text)| text));
        match tokio::task::spawn_blocking(move || compile(language, &texts)).await {
            Ok(Ok(schema)) => Ok(Found::Settled(Ok(schema))),
            Ok(Err(why)) => unusable(&why),
            Err(error) if error.is_panic() => unusable("its parser has failed"),
            Err(error) => Err(error.into()),
        }
    }

    /// Registers a schema under a subject, unless it is there already, and returns its id.
    pub async fn register(&self, subject: &str, language: Language, text: &str) -> Result<u32> {
        #[derive(Deserialize)]
        struct Taken {
            id: u32,
        }
        let request = self.request(Method::POST, &["subjects", subject, "versions"])?;
        let body = json!({ "schema": text, "schemaType": language }).to_string();
        let request = request.header("content-type", MEDIA_TYPE).body(body);
        match self.send(request, &mut { MOST_TEXT_BYTES }).await? {
            Answer::Given(Taken { id }) => Ok(id),
            _ => bail!("the schema registry at {} gives no id", self.url),
        }
    }

    fn request(&self, method: Method, path: &[&str]) -> Result<RequestBuilder> {
        let mut url = self.url.clone();
        let segments = url.path_segments_mut().map_err(|()| anyhow!("{} has no path", self.url));
        segments?.pop_if_empty().extend(path);
        // Events outlive the subjects that their schemas refer to.
        url.set_query((method == Method::GET && path[0] == "subjects").then_some("deleted=true"));
        let request = self.http.request(method, url);
        let request = request.header("accept", format!("{MEDIA_TYPE}, application/json"));
        Ok(match &self.login {
            Some((name, password)) => request.basic_auth(name, Some(password.current().expose())),
            None => request,
        })
    }

    async fn send<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        room_bytes: &mut usize,
    ) -> Result<Answer<T>> {
        let registry = format!("the schema registry at {}", self.url);
        let silent = || format!("{registry} does not answer");
        let request = request.build()?;
        let login = request.headers().get("authorization").cloned();
        let mut response = self.http.execute(request).await.with_context(silent)?;
        let (status, mut body) = (response.status(), Vec::new());
        while body.len() <= *room_bytes
            && let Some(chunk) = response.chunk().await.with_context(silent)?
        {
            body.extend_from_slice(&chunk);
        }
        if !status.is_success() {
            return match serde_json::from_slice::<Refusal>(&body) {
                Ok(it) if status == StatusCode::NOT_FOUND && NOT_FOUND.contains(&it.error_code) => {
                    Ok(Answer::NotFound)
                }
                Ok(Refusal { message, .. }) => {
                    let password = self.login.as_ref().map(|(_, password)| password.current());
                    let sent = login.iter().flat_map(|header| header.to_str());
                    let sent = sent.chain(password.as_deref().map(Secret::expose));
                    bail!("{registry} answers {status}: {:.1000}", without_secrets(&message, sent))
                }
                Err(_) => bail!("{registry} answers {status}"),
            };
        }
        match room_bytes.checked_sub(body.len()) {
            None if body.starts_with(b"{") => return Ok(Answer::TooLarge),
            left => *room_bytes = left.unwrap_or(0),
        }
        let given = serde_json::from_slice(&body).map(Answer::Given);
        given.with_context(|| format!("{registry} does not answer as a registry does"))
    }
}
