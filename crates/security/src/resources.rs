//! The process's files and memory, which strangers must not be able to use up.

use std::fmt::Display;
use std::path::Path;
use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

/// What to tell an operator after an error that [is a shortage](is_shortage).
pub const SHORTAGE_ADVICE: &str = "The process is short of open files or memory, and its data is \
                                   unharmed. Check its limits, such as `ulimit -n`";

/// One in `parts` of the files that this process may have open. A connection is such a file.
pub fn share_of_files(parts: u64) -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    usize::try_from(limit / parts).unwrap_or(usize::MAX).max(1)
}

/// Whether the process or the machine has run out of files, memory or threads. Such an error passes,
/// and says nothing about any data.
///
/// It goes by the text, which is all that raft-log and RocksDB pass on.
pub fn is_shortage(error: &impl Display) -> bool {
    let text = error.to_string();
    let codes = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS, Errno::AGAIN];
    let shortages = codes.map(io::Error::from).into_iter();
    shortages.chain([io::ErrorKind::OutOfMemory.into()]).any(|shortage| {
        let words = shortage.to_string();
        text.contains(words.split_once(" (").map_or(&*words, |(words, _code)| words))
    })
}

/// Reads a file that may be lost or damaged without harm, and then counts as empty. It fails only
/// for a [shortage](is_shortage), which must not pass for either.
pub fn read_unless_lost(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| if is_shortage(&error) { Err(error) } else { Ok(Vec::new()) })
}
