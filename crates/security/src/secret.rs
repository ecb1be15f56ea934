//! Passwords and tokens: where they come from, and a type that keeps them out of logs.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};

use crate::Renewed;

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
        let text = match self {
            Self::File(path) => {
                std::fs::read_to_string(path).with_context(|| format!("cannot read {self}"))?
            }
            // The library's error would quote a value that is not UTF-8.
            Self::Env(name) => std::env::var(name).map_err(|_| anyhow!("set {self} to text"))?,
        };
        let text = text.trim_end_matches(['\r', '\n']);
        ensure!(!text.is_empty(), "{self} is empty");
        Ok(Secret(text.into()))
    }

    /// Reads the secret, and again whenever its file changes.
    pub fn renewed(&self) -> Result<Renewed<Secret>> {
        let source = self.clone();
        Renewed::secret(&self.to_string(), Vec::from_iter(self.file()), move || source.read())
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
}

impl From<&str> for Secret {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}
