//! Disks. Files are real, best in memory, and only their syncing and their lack of space are simulated.
//!
//! A power cut takes any part of what was appended to a file since its last sync. It does not undo
//! a write in place, nor the creation, renaming or removal of a file.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_long};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use libc::*;
use rand::RngExt;

use crate::ProcessId;
use crate::calls::{Arguments, Outcome, path_at, real};
use crate::kernel::{self, kernel};

/// A folder with this in its name passes for a tmpfs, and has room while the disk is full.
pub const TMPFS_MARK: &str = "in-memory";
const BLOCK_BYTES: i64 = 4096;
const DISK_BLOCKS: u64 = 1 << 24;

#[derive(Default)]
pub struct Disks {
    /// How much of each file is durable, by device and inode.
    synced_bytes: BTreeMap<(u64, u64), u64>,
    /// Who holds each descriptor that has been locked.
    locks: BTreeMap<c_int, ProcessId>,
}

impl Disks {
    pub fn unlock_all(&mut self, process: ProcessId) {
        for (descriptor, _) in self.locks.extract_if(.., |_, holder| *holder == process) {
            // SAFETY: it takes no pointer.
            unsafe { real(SYS_flock, [descriptor as usize, LOCK_UN as usize, 0, 0, 0, 0]) };
        }
    }
}

#[expect(non_upper_case_globals, reason = "these are the C library's names")]
pub unsafe fn simulate(number: c_long, arguments @ [a, b, c, d, ..]: Arguments) -> Option<Outcome> {
    let (descriptor, machine) = (a as c_int, kernel().own_machine());
    let outcome = |result: isize| usize::try_from(result).map_err(|_| -result as c_int);
    // SAFETY: each arm takes the arguments as its system call defines them.
    unsafe {
        match number {
            SYS_fsync | SYS_fdatasync => {
                let file = status_of(descriptor);
                let delay = kernel().delay(kernel().weather.sync) + machine.sync_delay;
                kernel::sleep(delay + machine.syncs_stalled_until.saturating_sub(kernel().now));
                // No power cut finds a file without a name, and its number differs from run to run.
                if file.st_nlink == 0 {
                    return Some(Ok(0));
                }
                let id = (file.st_dev, file.st_ino);
                let synced_bytes = kernel().disks.synced_bytes.entry(id).or_default();
                if *synced_bytes != u64::MAX {
                    *synced_bytes = file.st_size as u64;
                }
            }
            SYS_write | SYS_writev | SYS_pwrite64 if machine.is_full && descriptor > 2 => {
                let error = if machine.limits_files { EFBIG } else { ENOSPC };
                // A file without a name is most likely in memory.
                let is_on_disk = status_of(descriptor).st_nlink > 0
                    && !path_of(descriptor)?.to_string_lossy().contains(TMPFS_MARK);
                return is_on_disk.then_some(Err(error));
            }
            SYS_write | SYS_writev | SYS_pwrite64 if descriptor > 2 => {
                let part = machine.limited_files?;
                return path_of(descriptor)?.to_string_lossy().contains(part).then_some(Err(EFBIG));
            }
            // Programs hash their own file, which is slow, and differs from build to build.
            SYS_open if path_at(a) == b"/proc/self/exe" => {
                return Some(outcome(real(number, [c"/dev/null".as_ptr().addr(), b, 0, 0, 0, 0])));
            }
            SYS_open if b as c_int & O_DSYNC != 0 => {
                let opened = outcome(real(number, arguments));
                let file = opened.ok().map(|opened| status_of(opened as c_int));
                let id = file.map(|file| (file.st_dev, file.st_ino));
                kernel().disks.synced_bytes.extend(id.map(|id| (id, u64::MAX)));
                return Some(opened);
            }
            SYS_flock => {
                let process = kernel().own_thread().process;
                kernel().disks.locks.insert(descriptor, process);
                return None;
            }
            SYS_close => return kernel().disks.locks.remove(&descriptor).and(None),
            SYS_statfs => {
                let disk = &mut *(b as *mut statfs);
                *disk = std::mem::zeroed();
                let free = if machine.is_full && !machine.limits_files { 0 } else { DISK_BLOCKS };
                if String::from_utf8_lossy(path_at(a)).contains(TMPFS_MARK) {
                    disk.f_type = TMPFS_MAGIC;
                }
                (disk.f_bsize, disk.f_frsize) = (BLOCK_BYTES, BLOCK_BYTES);
                (disk.f_blocks, disk.f_bfree, disk.f_bavail) = (DISK_BLOCKS, free, free);
            }
            // No space is set aside, so that large reservations cost no memory.
            SYS_fallocate
                if b as c_int == 0 && (status_of(descriptor).st_size as usize) < c + d =>
            {
                return Some(outcome(real(SYS_ftruncate, [a, c + d, 0, 0, 0, 0])));
            }
            SYS_fallocate => {}
            _ => return None,
        }
    }
    Some(Ok(0))
}

fn path_of(descriptor: c_int) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()
}

fn status_of(descriptor: c_int) -> stat {
    // SAFETY: it is plain data, and stays zero if the descriptor is bad.
    unsafe {
        let mut status = std::mem::zeroed();
        fstat(descriptor, &mut status);
        status
    }
}

fn id_of(file: &fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// Cuts each file under `folder` somewhere after its synced part, and returns how many lost bytes.
pub fn lose_unsynced_writes(folder: &Path) -> usize {
    let mut shortened = 0;
    for (path, file) in files_under(folder) {
        let synced =
            kernel().disks.synced_bytes.get(&id_of(&file)).map_or(0, |&it| it.min(file.len()));
        // One draw for each file, whatever its size, which a library may let vary from run to run.
        let share: u64 = kernel().random.random_range(0..16);
        let kept = synced + (file.len() - synced) * share.saturating_sub(7) / 8;
        if kept < file.len() {
            let opened = fs::File::options().write(true).open(path);
            opened.and_then(|file| file.set_len(kept)).expect("a simulated disk can be written");
            shortened += 1;
        }
    }
    count_as_synced(folder);
    shortened
}

/// Makes all files under `folder` durable, such as after they were copied there.
pub fn count_as_synced(folder: &Path) {
    let sizes = files_under(folder).into_values().map(|file| (id_of(&file), file.len()));
    kernel().disks.synced_bytes.extend(sizes);
}

/// All files under a folder, in the order of their paths.
pub fn files_under(folder: &Path) -> BTreeMap<PathBuf, fs::Metadata> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata().expect("a simulated disk can be read") {
            metadata if metadata.is_dir() => files.extend(files_under(&entry.path())),
            metadata => _ = files.insert(entry.path(), metadata),
        }
    }
    files
}
