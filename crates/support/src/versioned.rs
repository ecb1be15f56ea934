//! JSON objects on a disk, which say their version.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// Serializes as its content, with a further field `version`.
#[derive(Serialize)]
pub struct Versioned<T> {
    /// Counts from 1.
    pub version: u32,
    /// A struct or a map.
    #[serde(flatten)]
    pub content: T,
}

/// Refuses an object whose version is above `newest`. One that names none is of version 1.
pub fn check_version(json: &[u8], newest: u32) -> Result<()> {
    #[derive(Deserialize)]
    struct Head {
        version: Option<u32>,
    }
    let version = serde_json::from_slice::<Head>(json)?.version.unwrap_or(1);
    ensure!(
        version <= newest,
        "it is in format {version}, but this binary reads formats up to {newest}; use the release \
         that wrote it, or a newer one"
    );
    Ok(())
}
