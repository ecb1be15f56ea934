//! Passwords and tokens: where they come from, and a type that keeps them out of logs.

use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};

use crate::Renewed;

const BLANK: &str = "<secret>";
/// So many bytes in a row are hardly in a secret and in other text by chance.
const SECRET_PART_BYTES: usize = 8;

/// Where a secret is: `{ file = "..." }` or `{ env = "..." }`. A configuration never holds one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", try_from = "Written")]
pub enum SecretSource {
    /// A file. A relative path starts at the configuration file.
    File(PathBuf),
    /// An environment variable.
    Env(String),
}

/// Takes anything, because serde's own complaint would quote a secret that was written in place.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Written {
    File { file: PathBuf },
    Env { env: String },
    Other(serde::de::IgnoredAny),
}

impl TryFrom<Written> for SecretSource {
    type Error = &'static str;

    fn try_from(written: Written) -> Result<Self, Self::Error> {
        match written {
            Written::File { file } => Ok(Self::File(file)),
            Written::Env { env } => Ok(Self::Env(env)),
            Written::Other(_) => {
                Err(r#"say where the secret is, as { file = "PATH" } or { env = "VARIABLE" }"#)
            }
        }
    }
}

impl SecretSource {
    /// Reads the secret, without the line break that ends it.
    pub fn read(&self) -> Result<Secret> {
        self.read_after(None)
    }

    /// All that the file or variable holds, which may be nothing.
    pub fn read_whole(&self) -> Result<Secret> {
        let text = match self {
            Self::File(path) => {
                std::fs::read_to_string(path).with_context(|| format!("cannot read {self}"))?
            }
            // The library's error would quote a value that is not UTF-8.
            Self::Env(name) => std::env::var(name).map_err(|_| anyhow!("set {self} to text"))?,
        };
        Ok(Secret(text.into()))
    }

    fn read_after(&self, in_use: Option<&Secret>) -> Result<Secret> {
        let Secret(whole) = self.read_whole()?;
        let text = whole.trim_end_matches(['\r', '\n']);
        ensure!(!text.is_empty(), "{self} is empty");
        ensure!(
            !in_use.is_some_and(|secret| secret.goes_on_after(&whole)),
            "{self} seems cut short; if it is whole, end it with a line break"
        );
        Ok(Secret(text.into()))
    }

    /// Reads the secret, and again whenever its file changes.
    pub fn renewed(&self) -> Result<Renewed<Secret>> {
        let (source, files) = (self.clone(), Vec::from_iter(self.file()));
        Renewed::successive(&self.to_string(), files, move |in_use| source.read_after(in_use))
    }

    /// Its file, unless it is a variable, which cannot change.
    pub fn file(&self) -> Option<PathBuf> {
        match self {
            Self::File(path) => Some(path.clone()),
            Self::Env(_) => None,
        }
    }

    /// Makes a relative path start at `folder`.
    pub fn start_at(&mut self, folder: &Path) {
        if let Self::File(path) = self {
            *path = folder.join(&*path);
        }
    }
}

impl fmt::Display for SecretSource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => write!(f, "the file {}", path.display()),
            Self::Env(name) => write!(f, "the environment variable {name}"),
        }
    }
}

/// A password or a token. It cannot be displayed or serialized, and debugs as `<secret>`.
#[derive(Clone)]
pub struct Secret(Box<str>);

impl Secret {
    /// The text itself, for the one place that sends it.
    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Compares in a time that does not tell how much of a guess was right.
    pub fn matches(&self, guess: &[u8]) -> bool {
        verify_slices_are_equal(self.0.as_bytes(), guess).is_ok()
    }

    /// Whether `start` is its beginning, and not all of it.
    pub fn goes_on_after(&self, start: &str) -> bool {
        self.0.strip_prefix(start).is_some_and(|rest| !rest.is_empty())
    }
}

/// A server's answer without the secrets that were sent to it. Their parts are left out too, since
/// the server may have escaped or shortened them.
pub fn without_secrets<'a>(text: &str, secrets: impl IntoIterator<Item = &'a str>) -> String {
    let mut is_secret = vec![false; text.len()];
    for secret in secrets.into_iter().filter(|secret| !secret.is_empty()) {
        let width = secret.len().min(SECRET_PART_BYTES);
        let parts = BTreeSet::from_iter(secret.as_bytes().windows(width));
        for (at, part) in text.as_bytes().windows(width).enumerate() {
            if parts.contains(part) {
                is_secret[at..at + width].fill(true);
            }
        }
    }
    let mut shown = String::new();
    for (at, character) in text.char_indices() {
        if !is_secret[at] {
            shown.push(character);
        } else if !shown.ends_with(BLANK) {
            shown.push_str(BLANK);
        }
    }
    shown
}

impl From<&str> for Secret {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(BLANK)
    }
}
