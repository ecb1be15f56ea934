//! What tells this executable from others.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::{env, fmt};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::{Formats, rehearsal};

/// What a process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The version of Ledgerline in it.
    pub version: String,
    /// The formats that it can run by.
    pub formats: Formats,
    /// Its [`build`] in hexadecimal, unless it cannot read its own file.
    pub build: Option<String>,
}

impl Release {
    /// This process's. It blocks as [`build`] does.
    pub fn own() -> Release {
        Release {
            version: env!("CARGO_PKG_VERSION").into(),
            formats: Formats::own(),
            build: build().ok().map(|build| format!("{build:016x}")),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let build = self.build.as_deref().unwrap_or("unknown");
        write!(f, "{} ({}, build {build})", self.version, self.formats)
    }
}

/// A digest of this process's executable. The first call reads the whole file.
pub fn build() -> io::Result<u64> {
    static BUILD: OnceLock<u64> = OnceLock::new();
    if let Some(build) = BUILD.get() {
        return Ok(*build);
    }
    // In a simulation all processes have one file, and yet two releases are two builds.
    let mut hasher = Xxh3::with_seed(rehearsal::is_posing().into());
    io::copy(&mut BufReader::with_capacity(1 << 18, File::open(executable()?)?), &mut hasher)?;
    Ok(*BUILD.get_or_init(|| hasher.digest()))
}

/// This process's executable. On Linux it is still the same if its file has been replaced.
pub fn executable() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { env::current_exe() }
}
