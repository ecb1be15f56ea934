//! Replacing the tables in a folder, all or none, whenever the process or the power fails.
//!
//! The folder itself is never renamed, as it may be a mount point or hold other files. New files
//! are written and synced in a hidden folder inside it. A commit record there then decides the
//! replacement, and the files are moved into place, `snapshot.json` last. If that is interrupted,
//! the next command that reads or writes the folder finishes it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use ledgerline_support::folders::{create_durably, lock_patiently};

use super::snapshot::SNAPSHOT_FILE;

const WORK_FOLDER: &str = ".ledgerline-draft";
const LOCK_FILE: &str = "lock";
const NEW_FOLDER: &str = "new";
/// The commit record. It lists the old files to delete, for which the draft has no replacement.
const COMMIT_FILE: &str = "commit.json";

/// The next tables of a folder. Unless it is committed, the folder keeps the ones that it has.
#[derive(Debug)]
pub struct Draft {
    folder: PathBuf,
    work: PathBuf,
    lock: File,
}

impl Draft {
    /// Creates `folder` if need be, and keeps other writers out of it.
    pub fn begin(folder: &Path) -> Result<Draft> {
        let begin = || {
            let draft = Draft::lock(folder)?;
            draft.move_into_place()?;
            unless_absent(fs::remove_dir_all(draft.dir()))?;
            fs::create_dir(draft.dir())?;
            anyhow::Ok(draft)
        };
        begin().with_context(|| format!("cannot write tables to {}", folder.display()))
    }

    /// Where to write the new files.
    pub fn dir(&self) -> PathBuf {
        self.work.join(NEW_FOLDER)
    }

    /// Replaces the folder's files by the draft's of the same names. It also deletes the files
    /// named in `stale`, and any `snapshot.json`. The caller must know that all those are its own.
    pub fn commit(self, stale: &[String]) -> Result<()> {
        let commit = || {
            self.decide(stale)?;
            self.move_into_place()?;
            fs::remove_dir(self.dir())?;
            fs::remove_file(self.work.join(LOCK_FILE))?;
            // This fails if the next writer has begun already.
            let _ = fs::remove_dir(&self.work);
            anyhow::Ok(())
        };
        commit().with_context(|| format!("cannot replace the tables in {}", self.folder.display()))
    }

    /// Gives up, and leaves no trace in a folder that turned out to hold somebody else's tables.
    pub(super) fn withdraw(self) {
        let _ = fs::remove_dir_all(&self.work);
    }

    /// Finishes a replacement in `folder` that was decided and then interrupted, if there is one.
    pub(super) fn recover(folder: &Path) -> Result<()> {
        if !folder.join(WORK_FOLDER).join(COMMIT_FILE).exists() {
            return Ok(());
        }
        Draft::lock(folder).and_then(|draft| draft.move_into_place()).with_context(|| {
            format!(
                "cannot finish the interrupted replacement of the tables in {}",
                folder.display()
            )
        })
    }

    /// Whether a command is writing to `folder`, or began to and never finished.
    pub(super) fn was_begun_in(folder: &Path) -> bool {
        folder.join(WORK_FOLDER).exists()
    }

    fn lock(folder: &Path) -> Result<Draft> {
        let work = folder.join(WORK_FOLDER);
        loop {
            create_durably(&work)?;
            let lock = match File::create(work.join(LOCK_FILE)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                created => created?,
            };
            match lock_patiently(&lock) {
                Err(TryLockError::WouldBlock) => bail!(
                    "another process is writing tables there; wait for it, or name another folder"
                ),
                locked => locked?,
            }
            // The writer before us deletes the file when it is done.
            if lock.metadata()?.nlink() > 0 {
                return Ok(Draft { folder: folder.into(), work, lock });
            }
        }
    }

    fn decide(&self, stale: &[String]) -> Result<()> {
        for entry in fs::read_dir(self.dir())? {
            let entry = entry?;
            let target = self.folder.join(entry.file_name());
            if target.is_dir() {
                bail!("{} is a folder; move it away", target.display());
            }
            sync(&entry.path())?;
        }
        sync(&self.dir())?;
        let mut gone = stale.to_vec();
        gone.retain(|name| !self.dir().join(name).exists());
        let record = self.work.join(COMMIT_FILE);
        let unsynced = record.with_extension("next");
        fs::write(&unsynced, serde_json::to_vec(&gone)?)?;
        sync(&unsynced)?;
        sync(&self.work)?;
        Ok(fs::rename(unsynced, record)?)
    }

    /// Carries out the commit record, if there is one. It may be interrupted and repeated.
    fn move_into_place(&self) -> Result<()> {
        let record = self.work.join(COMMIT_FILE);
        let gone: Vec<String> = match fs::read(&record) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => serde_json::from_slice(&read?)?,
        };
        sync(&self.work)?;
        let names = fs::read_dir(self.dir())?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<Vec<_>>>()?;
        let rename = |name| fs::rename(self.dir().join(name), self.folder.join(name));
        // Keep the replaced files open. Freeing a large file is slow, and this puts it off until
        // the folder is complete again.
        let _replaced: Vec<_> = names.iter().map(|it| File::open(self.folder.join(it))).collect();
        if !names.is_empty() {
            // Other programs take a folder with this file for a whole export.
            unless_absent(fs::remove_file(self.folder.join(SNAPSHOT_FILE)))?;
            sync(&self.folder)?;
            for name in gone.iter().filter(|name| !name.contains('/')) {
                unless_absent(fs::remove_file(self.folder.join(name)))?;
            }
            names.iter().filter(|&name| name != SNAPSHOT_FILE).try_for_each(rename)?;
            sync(&self.folder)?;
            names.iter().filter(|&name| name == SNAPSHOT_FILE).try_for_each(rename)?;
        }
        sync(&self.folder)?;
        fs::remove_file(record)?;
        Ok(sync(&self.work)?)
    }
}

/// Frees the room that an abandoned draft takes. The hidden folder stays, so that a first export
/// that failed is not taken for empty tables.
impl Drop for Draft {
    fn drop(&mut self) {
        let is_ours = self.lock.metadata().is_ok_and(|lock| lock.nlink() > 0);
        if is_ours && matches!(self.work.join(COMMIT_FILE).try_exists(), Ok(false)) {
            let _ = fs::remove_dir_all(self.dir());
        }
    }
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
