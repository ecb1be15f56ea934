//! Mends Kafka's jars, so that its brokers keep the records that they have acknowledged.
//!
//! `Mend.java` edits a few classes, and adds those beside it. It refuses any jar whose checksum it
//! does not know. docs/how-to/patch-kafka.md says what goes wrong without it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};

use crate::child::Child;
use crate::jars::{self, JAVASSIST, Jars};

const SOURCES: [(&str, &str); 6] = [
    ("Mend.java", include_str!("Mend.java")),
    ("LogReporter.java", include_str!("LogReporter.java")),
    ("BestLogElection.java", include_str!("BestLogElection.java")),
    ("EmptyVoter.java", include_str!("EmptyVoter.java")),
    ("Opening.java", include_str!("Opening.java")),
    ("EarlyBatches.java", include_str!("EarlyBatches.java")),
];

/// Writes mended copies of some of the jars in `libs` into the folder `out`, and returns them.
pub fn mend_kafka(libs: &Path, out: &Path) -> Result<Vec<PathBuf>> {
    jars::check_java()?;
    let libs = libs.canonicalize().with_context(|| format!("can't open {}", libs.display()))?;
    fs::create_dir_all(out).with_context(|| format!("can't create {}", out.display()))?;
    ensure!(
        out.canonicalize()? != libs,
        "the copies would replace jars that a broker may be running from; name another folder for them"
    );
    let scratch = tempfile::tempdir_in(out.canonicalize()?)?;
    let mended = write(&libs, &javassist(&libs)?, scratch.path())?;
    jars::sync_folder(&mended)?;
    let mut copies = Vec::new();
    for jar in fs::read_dir(mended)? {
        let jar = jar?;
        copies.push(out.join(jar.file_name()));
        fs::rename(jar.path(), out.join(jar.file_name()))?;
    }
    copies.sort();
    Ok(copies)
}

/// Tells the cached work of one version of the mend from another's.
pub(crate) fn revision() -> u32 {
    let bytes = SOURCES.iter().flat_map(|(_, text)| text.bytes());
    bytes.fold(0, |sum: u32, byte| sum.wrapping_mul(31).wrapping_add(byte.into()))
}

/// A folder with the library that the mend needs, which is fetched only if `libs` lacks it.
pub(crate) fn javassist(libs: &Path) -> Result<PathBuf> {
    let names = Vec::from_iter(fs::read_dir(libs)?.flatten().map(|it| it.file_name()));
    match names.iter().any(|name| name.to_string_lossy().starts_with("javassist-")) {
        true => Ok(libs.to_owned()),
        false => Jars::locate()?.fetch_bundle(&JAVASSIST),
    }
}

/// Works in the empty folder `scratch`, and returns the folder in it that has the mended jars.
pub(crate) fn write(libs: &Path, javassist: &Path, scratch: &Path) -> Result<PathBuf> {
    let out = scratch.join("jars");
    fs::create_dir(&out)?;
    for (name, text) in SOURCES {
        fs::write(scratch.join(name), text)?;
    }
    let mut java = jars::java(&[libs.to_owned(), javassist.to_owned()])?;
    java.args(["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "Mend.java"]).arg(libs).arg(&out);
    let output = Child::output(java.current_dir(scratch).stdin(Stdio::null()))
        .context("can't run `java`; Kafka needs Java 17 or newer")?;
    ensure!(
        output.status.success(),
        "can't mend the Kafka in {}: {}{}",
        libs.display(),
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(out)
}
