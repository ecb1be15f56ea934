//! Naming the event on which the process crashes, in the log and in a note for the next process.
//!
//! Rust turns a stack overflow into an abort, as it does a failed allocation or a double panic. The
//! signal's handler runs on the thread that failed, and so knows which call that was in.

// No safe interface runs code when a process aborts.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::CString;
use std::io::{Cursor, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Once;
use std::{fs, ptr};

use anyhow::Result;
use ledgerline_support::{Versioned, check_version};
use rustix::fs::{Mode, OFlags};

use super::sentry::Post;
use super::suspect::Suspect;

/// In a node's folder, with a line of JSON for each crash. Losing it costs one more crash.
const NOTES_FILE: &str = "crashes.jsonl";
const VERSION: u32 = 1;
/// The size of the alternate signal stack. On a stack overflow our handler runs nested inside
/// Rust's, and Rust's own signal stack has no room for both.
const SIGNAL_STACK_BYTES: usize = 128 << 10;

thread_local! {
    /// The guard of the job that this thread runs, or null.
    static POST: Cell<*const Post<'static>> = const { Cell::new(ptr::null()) };
}

/// The crashes that are noted in a node's folder.
pub(super) fn read_notes(dir: &Path) -> Vec<Suspect<'static>> {
    let text = fs::read_to_string(dir.join(NOTES_FILE)).unwrap_or_default();
    let known = text.lines().filter(|line| check_version(line.as_bytes(), VERSION).is_ok());
    known.filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// Returns the notes that still matter, and deletes the file once none does.
pub(super) fn keep_notes(dir: &Path, matters: impl Fn(&Suspect) -> bool) -> Vec<Suspect<'static>> {
    let kept: Vec<_> = read_notes(dir).into_iter().filter(matters).collect();
    if kept.is_empty() {
        let _ = fs::remove_file(dir.join(NOTES_FILE));
    }
    kept
}

/// Where a crash is to be noted.
pub(super) struct NoteFile(CString);

impl NoteFile {
    pub fn new(dir: &Path) -> Result<NoteFile> {
        static HANDLE: Once = Once::new();
        HANDLE.call_once(|| {
            // SAFETY: `on_abort` neither allocates, locks nor panics.
            if let Err(error) = unsafe { signal_hook::low_level::register(libc::SIGABRT, on_abort) }
            {
                tracing::warn!(%error, "a crash of the application will not name its event");
            }
        });
        Ok(NoteFile(CString::new(dir.join(NOTES_FILE).as_os_str().as_bytes())?))
    }
}

/// Runs a job, so that a crash in one of its calls is noted.
pub(super) fn noting<T>(post: &Post, job: impl FnOnce() -> T) -> T {
    struct Unset;
    impl Drop for Unset {
        fn drop(&mut self) {
            POST.set(ptr::null());
        }
    }
    POST.set(ptr::from_ref(post).cast());
    let _unset = Unset;
    job()
}

fn on_abort() {
    // SAFETY: it is set only while `noting` borrows the guard, further up this same thread's stack.
    if let Some(post) = unsafe { POST.get().as_ref() }
        && let Some(suspect) = post.culprit()
    {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND;
        if let Ok(file) = rustix::fs::open(&*post.sentry.notes.0, flags, Mode::RUSR | Mode::WUSR) {
            let note = Versioned { version: VERSION, content: &suspect };
            write_line(file, |line| drop(serde_json::to_writer(line, &note)));
        }
        write_line(rustix::stdio::stderr(), |line| drop(write!(line, "error: {suspect}")));
    }
    // A handled signal would not end the process if it came from outside.
    let _ = signal_hook::low_level::emulate_default_handler(libc::SIGABRT);
}

/// The line starts with a line break too, in case the one before it was torn.
fn write_line(file: impl std::os::fd::AsFd, write: impl FnOnce(&mut Cursor<&mut [u8]>)) {
    let mut buffer = [b'\n'; 4096];
    let mut line = Cursor::new(&mut buffer[1..4095]);
    write(&mut line);
    let length = line.position() as usize + 2;
    let _ = rustix::io::write(file, &buffer[..length]);
}

/// The stack on which this thread handles the overflow of its own.
pub(super) struct SignalStack {
    _memory: Vec<u8>,
}

impl SignalStack {
    /// It must be dropped on the same thread.
    pub fn install() -> SignalStack {
        let mut memory = Vec::<u8>::with_capacity(SIGNAL_STACK_BYTES);
        let (ss_sp, ss_size) = (memory.as_mut_ptr().cast(), SIGNAL_STACK_BYTES);
        // SAFETY: nothing else uses the memory, and `drop` withdraws it before it is freed.
        unsafe {
            libc::sigaltstack(&libc::stack_t { ss_sp, ss_flags: 0, ss_size }, ptr::null_mut())
        };
        SignalStack { _memory: memory }
    }
}

impl Drop for SignalStack {
    fn drop(&mut self) {
        let (ss_sp, ss_flags, ss_size) = (ptr::null_mut(), libc::SS_DISABLE, SIGNAL_STACK_BYTES);
        // SAFETY: disabling the stack refers to no memory.
        unsafe { libc::sigaltstack(&libc::stack_t { ss_sp, ss_flags, ss_size }, ptr::null_mut()) };
    }
}
