//! What a state store syncs. The `fsync` here takes the place of the C library's in this binary.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::path::PathBuf;

use parking_lot::Mutex;

use crate::fixture::*;

static SYNCED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    SYNCED.lock().extend(fs::read_link(format!("/proc/self/fd/{fd}")));
    // SAFETY: the caller keeps the file open, and this does not close it.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(fd) });
    file.sync_data().map_or(-1, |()| 0)
}

/// The node's folder is among them, and holds its notes of the order log.
#[test]
fn the_name_of_every_new_folder_above_the_tables_is_synced() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().canonicalize().unwrap().join("nodes/node/store");
    open(&folder, &narrow_identity(), AMPLE_BYTES).unwrap();
    for above in folder.ancestors().skip(1).take(3) {
        assert!(SYNCED.lock().iter().any(|it| it == above), "{} is not synced", above.display());
    }
}
