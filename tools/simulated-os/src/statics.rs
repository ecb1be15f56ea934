//! A copy of the program's static variables for each process, as ns-3's Direct Code Execution has.
//!
//! Libraries keep thread pools, wait queues and lists of locked files in statics. If processes
//! shared those, killing one would wedge the others. Only the system's own libraries keep one copy,
//! so the heap is shared.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::ptr::copy_nonoverlapping;

use libc::{PF_W, PT_GNU_RELRO, PT_LOAD, PT_TLS, dl_phdr_info};

use crate::ProcessId;
use crate::thread::control_block;

const SYSTEM_LIBRARIES: [&str; 8] = [
    "ld-linux",
    "linux-vdso",
    "libc.",
    "libm.",
    "libgcc_s.",
    "libstdc++.",
    "libpthread.",
    "libdl.",
];

#[derive(Default)]
pub struct Statics {
    /// The writable memory of the program and its own libraries, such as a prebuilt RocksDB.
    areas: Vec<Range<usize>>,
    thread_locals: Vec<ThreadLocals>,
    at_start: Vec<u8>,
    saved: BTreeMap<ProcessId, Vec<u8>>,
    loaded: Option<ProcessId>,
}

/// The thread-local variables of the program, or of one library.
struct ThreadLocals {
    /// How far below a thread's control block they begin.
    offset: usize,
    bytes: usize,
    /// The first values of the first ones. The others start as zeroes.
    image: &'static [u8],
}

unsafe extern "C" fn add_object(object: *mut dl_phdr_info, _: usize, to: *mut c_void) -> c_int {
    // SAFETY: the loader describes an object that stays loaded, and `to` is what `find` gave it.
    unsafe {
        let (object, statics) = (&*object, &mut *to.cast::<Statics>());
        let path = CStr::from_ptr(object.dlpi_name).to_string_lossy();
        let name = path.rsplit('/').next().unwrap_or_default();
        if SYSTEM_LIBRARIES.iter().any(|library| name.starts_with(library)) {
            return 0;
        }
        let headers = std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
        let of = |kind| {
            headers.iter().filter(move |header| header.p_type == kind).map(|header| {
                let start = (object.dlpi_addr + header.p_vaddr) as usize;
                (header, start..start + header.p_memsz as usize)
            })
        };
        // The loader has made the start of the writable memory read-only.
        let first = of(PT_GNU_RELRO).map(|(_, area)| area.end).max().unwrap_or(0);
        let writable = of(PT_LOAD).filter(|(header, _)| header.p_flags & PF_W != 0);
        let areas = writable.map(|(_, area)| area.start.max(first)..area.end);
        statics.areas.extend(areas.filter(|area| !area.is_empty()));
        statics.thread_locals.extend(of(PT_TLS).map(|(header, area)| ThreadLocals {
            offset: control_block() - object.dlpi_tls_data.addr(),
            bytes: area.len(),
            image: std::slice::from_raw_parts(area.start as *const u8, header.p_filesz as usize),
        }));
    }
    0
}

fn live(area: &Range<usize>) -> &'static mut [u8] {
    // SAFETY: the area is mapped and writable, and the scheduler uses no static while it copies.
    unsafe { std::slice::from_raw_parts_mut(area.start as *mut u8, area.len()) }
}

impl Statics {
    /// Every process will start with the values that the statics have now.
    pub fn find(&mut self) {
        // SAFETY: the callback takes the pointer for what it is.
        unsafe { libc::dl_iterate_phdr(Some(add_object), (&raw mut *self).cast()) };
        self.at_start = self.areas.iter().flat_map(|area| &*live(area)).copied().collect();
    }

    pub fn loaded(&self) -> Option<ProcessId> {
        self.loaded
    }

    pub fn switch_to(&mut self, process: ProcessId) {
        let before = self.loaded.replace(process);
        if before == Some(process) {
            return;
        }
        if let Some(saved) = before.and_then(|before| self.saved.get_mut(&before)) {
            saved.clear();
            self.areas.iter().for_each(|area| saved.extend_from_slice(live(area)));
        }
        let mut rest = &self.saved.entry(process).or_insert_with(|| self.at_start.clone())[..];
        for area in &self.areas {
            live(area).copy_from_slice(rest.split_off(..area.len()).expect("all were saved"));
        }
    }

    pub fn forget(&mut self, process: ProcessId) {
        self.saved.remove(&process);
    }

    /// Gives a new thread's variables their first values. The C library's stay, so that its
    /// allocator's cache passes from one thread to the next.
    pub fn reset_thread_locals(&self, control_block: usize) {
        for &ThreadLocals { offset, bytes, image } in &self.thread_locals {
            let start = (control_block - offset) as *mut u8;
            // SAFETY: every thread's variables lie at the same offsets, and no thread uses these.
            unsafe {
                start.write_bytes(0, bytes);
                copy_nonoverlapping(image.as_ptr(), start, image.len());
            }
        }
    }
}
