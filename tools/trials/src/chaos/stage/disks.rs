//! What can happen to a stopped process's files.

use std::fs::{self, File};
use std::io::{ErrorKind, Result as IoResult};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::{Rng, RngExt};

pub(super) fn remove(dir: &Path) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", dir.display())),
    }
}

/// Makes `to` a copy of `from`.
pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.with_file_name(""))?;
        fs::copy(&file, copy).with_context(|| format!("cannot copy {}", file.display()))?;
    }
    Ok(())
}

/// Garbles, cuts short or deletes about a quarter of the files.
pub(super) fn corrupt(dir: &Path, random: &mut impl Rng) -> Result<()> {
    for path in files(dir)? {
        let file = File::options().write(true).open(&path)?;
        let at = random.random_range(0..file.metadata()?.len().max(1));
        match random.random_range(0..16) {
            0 => fs::remove_file(&path)?,
            1 => file.set_len(at)?,
            2 | 3 => file.write_all_at(&random.random::<[u8; 4]>(), at)?,
            _ => {}
        }
    }
    Ok(())
}

/// How long a broker's segments were at one moment. What they gain afterwards is not synced.
pub(super) struct SyncedLengths(Vec<(PathBuf, u64)>);

impl SyncedLengths {
    /// Notes the newest segment of every partition whose folder's name is `unsynced`.
    pub fn note(data_dir: &Path, unsynced: impl Fn(&str) -> bool) -> Result<SyncedLengths> {
        let mut lengths = Vec::new();
        for partition in fs::read_dir(data_dir)? {
            let partition = partition?;
            if unsynced(&partition.file_name().to_string_lossy())
                && let Some(segment) = newest_segment(&partition.path())?
            {
                lengths.push((segment.clone(), segment.metadata()?.len()));
            }
        }
        Ok(SyncedLengths(lengths))
    }

    /// Drops what was written since, except from a segment that Kafka has closed, and so synced.
    pub fn lose_the_rest(self) -> Result<()> {
        for (segment, length) in self.0 {
            if newest_segment(&segment.with_file_name(""))?.as_ref() == Some(&segment) {
                let file = File::options().write(true).open(&segment)?;
                file.set_len(length.min(file.metadata()?.len()))?;
            }
        }
        Ok(())
    }
}

fn newest_segment(partition: &Path) -> IoResult<Option<PathBuf>> {
    Ok(files(partition)?.into_iter().rfind(|file| file.extension().is_some_and(|it| it == "log")))
}

/// Every file under `dir`, in order. A folder that is missing has none.
fn files(dir: &Path) -> IoResult<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).into_iter().flatten() {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    found.sort();
    Ok(found)
}
