//! An embedded ledger's folder: locked against other processes, and left as it was found if making
//! the ledger fails.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_backup::Heir;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::Config;
use ledgerline_runtime::ORDER_LOG_FOLDER;
use ledgerline_support::folders::{create_durably, lock_patiently};

pub(super) const CHECKPOINTS_FOLDER: &str = "checkpoints";
/// Exists while starting tables are loaded, so that a restart does not make an empty ledger instead.
pub(super) const LOADING_FILE: &str = "loading";
const CONFIG_FILE: &str = "ledgerline.toml";
const NEXT_CONFIG_FILE: &str = "ledgerline.toml.next";
const LEAST_CONFIG: &str = r#"[checkpoints]
url = "checkpoints"

[[nodes]]
name = "embedded"
shard = 0
dir = "."
http = "127.0.0.1:7070""#;

pub(super) struct Folder {
    path: PathBuf,
    existed: bool,
    held_a_config: bool,
    handle: File,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Folder> {
        let shown = path.display();
        let existed = path.exists();
        let handle = create_durably(path)
            .and_then(|()| File::open(path))
            .with_context(|| format!("cannot open the folder {shown}"))?;
        match lock_patiently(&handle) {
            Err(TryLockError::WouldBlock) => {
                bail!("{shown} is in use by another process; stop that one, or name another folder")
            }
            locked => locked.with_context(|| format!("cannot lock {shown}"))?,
        }
        let held_a_config = path.join(CONFIG_FILE).exists();
        if !held_a_config {
            // A command that ran beside a refused start may have made it again. Only an empty one goes.
            let _ = fs::remove_dir(path.join(CHECKPOINTS_FOLDER));
            // The lost file may have had tokens, so writing a new one is left to the operator.
            ensure!(
                !path.join(ORDER_LOG_FOLDER).is_dir(),
                "{shown} holds a ledger's order log, and no {CONFIG_FILE}. Write that file again \
                 with these lines, and with any [security] and [tuning] that it had:\n\n{LEAST_CONFIG}"
            );
            let entries = fs::read_dir(path).with_context(|| format!("cannot list {shown}"))?;
            let mut names = entries.flatten().map(|entry| entry.file_name());
            if let Some(name) = names.find(|name| !is_harmless(&name.to_string_lossy())) {
                bail!(
                    "{shown} is not a ledger's folder: it holds {} and no {CONFIG_FILE}. \
                     Name a new or empty folder",
                    name.display()
                );
            }
        }
        Ok(Folder { path: path.into(), existed, held_a_config, handle })
    }

    pub fn config_file(&self) -> PathBuf {
        self.path.join(CONFIG_FILE)
    }

    /// The configuration as it is written, with its relative paths.
    pub fn read_config(&self) -> Result<Option<Config>> {
        if !self.held_a_config {
            return Ok(None);
        }
        let file = self.config_file();
        ensure!(
            !Config::load(&file)?.is_cluster(),
            "{} describes a cluster; run it with `node` or `local up`",
            file.display()
        );
        self.written_config().map(Some)
    }

    /// As [`Self::read_config`], once there is a file.
    pub fn written_config(&self) -> Result<Config> {
        Ok(toml::from_str(&fs::read_to_string(self.config_file())?)?)
    }

    /// An unchanged file keeps its comments, and needs no room on a full disk.
    pub fn update_config(&self, config: &Config) -> Result<()> {
        let (text, next) = (toml::to_string(config)?, self.path.join(NEXT_CONFIG_FILE));
        if self.written_config().is_ok_and(|found| toml::to_string(&found).as_ref() == Ok(&text)) {
            return Ok(());
        }
        let write = || {
            let mut file = File::create(&next)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            fs::rename(&next, self.config_file())?;
            self.handle.sync_all()
        };
        write().with_context(|| format!("cannot write {}", next.display()))
    }

    /// Whether the ledger that was being made here may have been named as another's only successor.
    pub async fn may_hold_an_heir(&self) -> bool {
        let Ok(Some(store)) = store_in(&self.path) else { return false };
        Heir::may_be_in(&store).await.unwrap_or(false)
    }

    /// Removes what this process put into a folder that held nothing of a ledger before.
    pub fn leave_as_found(&self) {
        if self.held_a_config {
            return;
        }
        for name in [CHECKPOINTS_FOLDER, ORDER_LOG_FOLDER] {
            let _ = remove(&self.path.join(name));
        }
        for name in [LOADING_FILE, NEXT_CONFIG_FILE, CONFIG_FILE] {
            let _ = fs::remove_file(self.path.join(name));
        }
        if !self.existed {
            let _ = fs::remove_dir(&self.path);
        }
    }
}

/// The checkpoint store that a folder's configuration file names, if it has that file.
pub(super) fn store_in(folder: &Path) -> Result<Option<CheckpointStore>> {
    let file = folder.join(CONFIG_FILE);
    file.exists().then(|| Ok(CheckpointStore::open(&Config::load(&file)?.checkpoints)?)).transpose()
}

/// A new volume has `lost+found`, and a shell may have sent this process's output to the folder.
fn is_harmless(name: &str) -> bool {
    name == "lost+found" || name == NEXT_CONFIG_FILE || name.ends_with(".log")
}

pub(super) fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
