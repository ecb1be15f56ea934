//! The disk under a server's process, and what can happen to its files.
//!
//! The functions here take the place of the C library's in this binary, so the server and
//! raft-log run unchanged. An fsync notes the file's length beside it.
#![allow(unsafe_code)]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use libc::{c_int, c_void, iovec, ssize_t};
use rand::RngExt;
use rand::rngs::StdRng;

pub static SYNC_MILLIS: AtomicU64 = AtomicU64::new(0);
pub static IS_FULL: AtomicBool = AtomicBool::new(false);
/// The next read of a copy's identity fails for want of memory.
pub static FAILS_TO_READ_ID: AtomicBool = AtomicBool::new(false);
/// Each fsync says in the server's log what it is for.
pub static NAMES_FSYNCS: AtomicBool = AtomicBool::new(false);
/// Only a measurement needs the machine's own disk to do the work.
pub static REALLY_SYNCS: AtomicBool = AtomicBool::new(false);

fn segment_of(fd: c_int) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{fd}")).ok().filter(|path| is_segment(path))
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "wal")
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    if REALLY_SYNCS.load(Relaxed) {
        return unsafe { libc::syscall(libc::SYS_fdatasync, fd) as c_int };
    }
    let Some(path) = segment_of(fd) else { return 0 };
    let (length, started) = (fs::metadata(&path).map_or(0, |file| file.len()), Instant::now());
    while started.elapsed() < Duration::from_millis(SYNC_MILLIS.load(Relaxed)) {
        std::thread::sleep(Duration::from_millis(1));
    }
    let mut options = File::options();
    let note = options.write(true).create(true).truncate(false).open(path.with_extension("synced"));
    _ = note.and_then(|note| note.write_all_at(&length.to_le_bytes(), 0));
    0
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    if REALLY_SYNCS.load(Relaxed) {
        return unsafe { libc::syscall(libc::SYS_fsync, fd) as c_int };
    }
    if NAMES_FSYNCS.load(Relaxed)
        && let Ok(path) = fs::read_link(format!("/proc/self/fd/{fd}"))
    {
        println!("synced {}.", path.display());
    }
    fdatasync(fd)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn writev(fd: c_int, parts: *const iovec, count: c_int) -> ssize_t {
    if IS_FULL.load(Relaxed) && segment_of(fd).is_some() {
        unsafe {
            libc::write(fd, (*parts).iov_base, (*parts).iov_len / 2);
            *libc::__errno_location() = libc::ENOSPC;
        }
        return -1;
    }
    unsafe { libc::syscall(libc::SYS_writev, fd, parts, count) as ssize_t }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(fd: c_int, buffer: *mut c_void, bytes: usize) -> ssize_t {
    let is_id =
        || fs::read_link(format!("/proc/self/fd/{fd}")).is_ok_and(|it| it.ends_with("disk-id"));
    if FAILS_TO_READ_ID.load(Relaxed) && is_id() {
        FAILS_TO_READ_ID.store(false, Relaxed);
        unsafe { *libc::__errno_location() = libc::ENOMEM };
        return -1;
    }
    unsafe { libc::syscall(libc::SYS_read, fd, buffer, bytes) as ssize_t }
}

/// The segments of every lane in a server's folder, in order.
pub fn segments(dir: &Path) -> Vec<PathBuf> {
    let children = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten();
    let files = children(dir.to_owned()).flat_map(|lane| children(lane.path().join("wal")));
    let mut segments: Vec<_> = files.map(|file| file.path()).filter(|p| is_segment(p)).collect();
    segments.sort();
    segments
}

/// Drops what was not fsynced: all of it, or its end, or some of its sectors.
pub fn lose_unsynced(dir: &Path, random: &mut StdRng) {
    for path in segments(dir) {
        let note = fs::read(path.with_extension("synced")).ok();
        let synced = note.and_then(|note| note.try_into().ok()).map_or(0, u64::from_le_bytes);
        let file = File::options().write(true).open(&path).unwrap();
        let length = file.metadata().unwrap().len();
        if synced >= length {
            continue;
        }
        let torn_at = random.random_range(synced..length);
        match random.random_range(0..4) {
            0 => file.set_len(torn_at).unwrap(),
            1 => {
                let start = (torn_at / 512 * 512).max(synced);
                let end = (torn_at / 512 * 512 + 512).min(length);
                file.write_all_at(&vec![0; (end - start) as usize], start).unwrap();
            }
            _ => file.set_len(synced).unwrap(),
        }
    }
}

/// Flips one bit of a file.
pub fn damage(path: &Path, random: &mut StdRng) {
    let mut bytes = fs::read(path).unwrap();
    if !bytes.is_empty() {
        let at = random.random_range(0..bytes.len());
        bytes[at] ^= 1 << random.random_range(0..8);
        fs::write(path, bytes).unwrap();
    }
}

pub fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).into_iter().flatten().flatten() {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &target);
        } else if entry.file_name() != "ballast" {
            _ = fs::copy(entry.path(), target);
        }
    }
}
