//! The lengths of the tokens that a process last used, which it keeps in its folder. By those it knows
//! at its next start whether a token file was cut short meanwhile. They give no token away.
//!
//! The record only adds a check. So one that cannot be read or written stops nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::sync::Mutex;

const FILE: &str = "token-lengths.toml";

/// All of a process's token files share one record.
static WRITING: Mutex<()> = Mutex::new(());

/// One token file's entry in the record.
pub(super) struct TokenLengths {
    record: PathBuf,
    token_file: String,
}

impl TokenLengths {
    pub fn new(folder: &Path, token_file: PathBuf) -> TokenLengths {
        let token_file = absolute(&token_file).unwrap_or(token_file).display().to_string();
        TokenLengths { record: folder.join(FILE), token_file }
    }

    pub fn get(&self) -> BTreeSet<usize> {
        self.read_all().remove(&self.token_file).unwrap_or_default()
    }

    pub fn set(&self, lengths: BTreeSet<usize>) {
        let _alone = WRITING.lock();
        let (mut all, next) = (self.read_all(), self.record.with_extension("next"));
        all.insert(self.token_file.clone(), lengths);
        let write = || {
            fs::write(&next, toml::to_string(&all)?)?;
            anyhow::Ok(fs::rename(&next, &self.record)?)
        };
        if let Err(error) = write() {
            tracing::warn!("cannot write {}: {error}", self.record.display());
        }
    }

    fn read_all(&self) -> BTreeMap<String, BTreeSet<usize>> {
        toml::from_str(&fs::read_to_string(&self.record).unwrap_or_default()).unwrap_or_default()
    }
}
