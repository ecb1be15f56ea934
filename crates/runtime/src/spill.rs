//! Where the results and written rows of oversized epochs wait for their checkpoint.
//!
//! They stay in memory while they fit into a share of it. Beyond that each piece is written to a
//! file without a name and mapped, so that all its readers still see plain bytes. The system frees
//! the file with the last of them, or with the process, and a restarted node recomputes it.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Spill, SpillStore};
use memmap2::{Mmap, UncheckedAdvice};
use parking_lot::Mutex;

use crate::MemoryGauge;

/// A smaller piece is not worth a file, and a process may have only so many mappings.
const LEAST_FILE_BYTES: usize = 128 << 10;
/// Files are written in pieces of this size. The kernel may cache a file in folios as large as its
/// writes, and maps a whole folio when any of it is read.
const WRITE_BYTES: usize = 64 << 10;
/// Pages that were read count as the process's own memory until they are let go.
const SWEEP_INTERVAL: Duration = Duration::from_millis(4);
const SWEEP_EVERY_BYTES: usize = 16 << 20;

/// Keeps up to `memory_bytes` in memory, and the rest in `dir`, which is made when it is needed.
pub(crate) fn spill_into(dir: PathBuf, memory_bytes: usize, gauge: MemoryGauge) -> Spill {
    let (used_bytes, mapped, unswept_bytes, is_failing) = Default::default();
    Spill::new(Spiller { dir, memory_bytes, gauge, used_bytes, mapped, unswept_bytes, is_failing })
}

struct Spiller {
    dir: PathBuf,
    memory_bytes: usize,
    gauge: MemoryGauge,
    used_bytes: AtomicUsize,
    /// A thread sweeps these for as long as there are any.
    mapped: Mutex<Vec<Weak<Mmap>>>,
    unswept_bytes: AtomicUsize,
    is_failing: AtomicBool,
}

impl SpillStore for Spiller {
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
        let fits = self.used_bytes.load(Relaxed) + bytes.len() <= self.memory_bytes;
        if !fits && bytes.len() >= LEAST_FILE_BYTES {
            self.gauge.note_large_rows();
            let mapped = self.map(&bytes);
            let was_failing = self.is_failing.swap(mapped.is_err(), Relaxed);
            match mapped {
                Ok(map) => return Bytes::from_owner(Mapped(map)),
                Err(_) if was_failing => {}
                Err(error) => tracing::warn!(
                    "cannot spill large rows or results to {}: {error}. They stay in memory, \
                     which may take the node over `memory_mib`; make room on that disk",
                    self.dir.display()
                ),
            }
        }
        self.used_bytes.fetch_add(bytes.len(), Relaxed);
        Bytes::from_owner(Counted(bytes, self))
    }

    /// A reader can fault pages in faster than the periodic sweep releases them, above all one that
    /// looks only at the keys between large rows. So it sweeps too.
    fn note_reading(&self, bytes: usize) {
        if self.unswept_bytes.fetch_add(bytes, Relaxed) >= SWEEP_EVERY_BYTES {
            self.unswept_bytes.store(0, Relaxed);
            self.sweep();
        }
    }
}

impl Spiller {
    fn map(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Arc<Mmap>> {
        std::fs::create_dir_all(&self.dir)?;
        let mut file = tempfile::tempfile_in(&self.dir)?;
        bytes.chunks(WRITE_BYTES).try_for_each(|chunk| file.write_all(chunk))?;
        #[expect(unsafe_code, reason = "the file has no name, and its only handle is closed here")]
        let map = Arc::new(unsafe { Mmap::map(&file) }?);
        let mut mapped = self.mapped.lock();
        if mapped.is_empty() {
            let this = self.clone();
            std::thread::Builder::new()
                .name("spill".into())
                .spawn(move || this.sweep_while_mapped())?;
        }
        mapped.push(Arc::downgrade(&map));
        drop(mapped);
        // A thread that spills is often copying bytes that were spilled earlier.
        self.note_reading(bytes.len());
        Ok(map)
    }

    fn sweep_while_mapped(&self) {
        loop {
            std::thread::sleep(SWEEP_INTERVAL);
            self.sweep();
            let mut mapped = self.mapped.lock();
            mapped.retain(|map| map.strong_count() > 0);
            if mapped.is_empty() {
                return;
            }
        }
    }

    fn sweep(&self) {
        let all = self.mapped.lock().clone();
        for map in all.iter().filter_map(Weak::upgrade) {
            #[expect(unsafe_code, reason = "a reader gets the same bytes again from the file")]
            let _ = unsafe { map.unchecked_advise(UncheckedAdvice::DontNeed) };
        }
    }
}

struct Mapped(Arc<Mmap>);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Bytes that take part of the memory's share until they are dropped.
struct Counted(Bytes, Arc<Spiller>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.used_bytes.fetch_sub(self.0.len(), Relaxed);
    }
}
