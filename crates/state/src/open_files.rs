//! Sharing out the files that the process may have open.
//!
//! Sorted files and row files each get a quarter. The rest is for connections, the filters' files, and a
//! second state store during a resize.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// What RocksDB takes for "keep every file open".
const ALL: i32 = -1;
/// With less room than for so many files, the tables' growth alone could use it up.
const AMPLE_FILES: u64 = 4096;
/// A table may have so many sorted runs under any limit, while compactions are behind.
const FILES_PER_TABLE: u64 = 64;

#[derive(Clone, Copy)]
pub(super) struct OpenFiles {
    limit: u64,
}

impl OpenFiles {
    /// Raises the process's limit as far as it may, since a shell's usual 1,024 is soon reached.
    pub fn of_this_process() -> OpenFiles {
        let limit = getrlimit(Resource::Nofile);
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        {
            tracing::debug!(%error, "the limit on open files stays as it is");
        }
        OpenFiles { limit: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) }
    }

    /// What sorted files may take, and so may row files.
    pub fn share(self) -> u64 {
        self.limit / 4
    }

    /// RocksDB's `max_open_files` for checking the files in `folder`. Only what it opens is checked.
    pub fn for_checking(self, folder: &Path) -> i32 {
        self.for_at_most(fs::read_dir(folder).map_or(0, Iterator::count) as u64)
    }

    /// The same for serving so many tables. It keeps all files open if they are sure to fit, since any
    /// bound makes each look-up go through its cache of open files. Tables that outgrow the limit all the
    /// same jam the state store, which is then opened again, with a bound.
    pub fn for_serving(self, folder: &Path, tables: usize) -> i32 {
        let expected_files = AMPLE_FILES.max(FILES_PER_TABLE * tables as u64);
        self.for_checking(folder).max(self.for_at_most(expected_files))
    }

    fn for_at_most(self, files: u64) -> i32 {
        match files <= self.limit / 2 {
            true => ALL,
            false => i32::try_from(self.share()).unwrap_or(i32::MAX),
        }
    }
}
