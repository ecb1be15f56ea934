//! Where the results and written rows of oversized epochs wait for their checkpoint.
//!
//! They stay in memory while they fit into a share of it. Beyond that each piece is written to a
//! file without a name and mapped, so that all its readers still see plain bytes. The system frees
//! the file with the last of them, or with the process, and a restarted node recomputes it.
//! The files' checksums stay in memory, and a [`Spillable`](ledgerline_protocol::Spillable) is checked against them.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{SpillStore, join};
use ledgerline_protocol::Spillable;
use ledgerline_protocol::spilled::{SpillFile, Spilled};
use ledgerline_support::Inputs;
use memmap2::{Mmap, UncheckedAdvice};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::MemoryGauge;

/// A smaller piece is not worth a file, and a process may have only so many mappings.
const LEAST_FILE_BYTES: usize = 128 << 10;
/// Files are written in pieces of this size. The kernel may cache a file in folios as large as its
/// writes, and maps a whole folio when any of it is read.
const WRITE_BYTES: usize = 64 << 10;
/// Each block of this size has a checksum, so that reading one row checks little else.
const BLOCK_BYTES: usize = 4 << 10;
/// Pages that were read count as the process's own memory until they are let go.
const SWEEP_INTERVAL: Duration = Duration::from_millis(4);
const SWEEP_EVERY_BYTES: usize = 16 << 20;

/// Keeps up to `memory_bytes` in memory, and the rest in `dir`, which is made when it is needed.
/// Damage to a file stops the replica that has these `inputs`.
pub(crate) struct Spiller {
    dir: PathBuf,
    memory_bytes: usize,
    gauge: MemoryGauge,
    inputs: Inputs,
    used_bytes: AtomicUsize,
    /// A thread sweeps these for as long as there are any.
    mapped: Mutex<Vec<Weak<Mmap>>>,
    unswept_bytes: AtomicUsize,
    /// The size of the last piece, if the disk refused it, and otherwise 0.
    refused_bytes: AtomicUsize,
}

impl SpillStore for Spiller {
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
        self.move_to_file(&[bytes.clone().into()]).unwrap_or_else(|| self.count(bytes))
    }

    fn keep_joined(self: Arc<Self>, pieces: &[Spillable]) -> Bytes {
        self.move_to_file(pieces).unwrap_or_else(|| self.count(join(pieces)))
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
    pub fn new(dir: PathBuf, memory_bytes: usize, gauge: MemoryGauge, inputs: Inputs) -> Spiller {
        let (used_bytes, mapped, unswept_bytes, refused_bytes) = Default::default();
        Spiller {
            dir,
            memory_bytes,
            gauge,
            inputs,
            used_bytes,
            mapped,
            unswept_bytes,
            refused_bytes,
        }
    }

    /// Whether pieces are past their share of the memory, and the disk would still refuse the last.
    pub fn is_disk_failing(&self) -> bool {
        let refused_bytes = self.refused_bytes.load(Relaxed) as u64;
        if refused_bytes == 0 || self.used_bytes.load(Relaxed) <= self.memory_bytes {
            return false;
        }
        let write = |mut file| io::copy(&mut io::repeat(1).take(refused_bytes), &mut file);
        self.new_file().and_then(write).inspect(|_| self.refused_bytes.store(0, Relaxed)).is_err()
    }

    /// `None` if the pieces are to stay in memory.
    fn move_to_file(self: &Arc<Self>, pieces: &[Spillable]) -> Option<Bytes> {
        let bytes: usize = pieces.iter().map(Spillable::len).sum();
        let fits = self.used_bytes.load(Relaxed) + bytes <= self.memory_bytes;
        // Only a simulation has a share that is smaller than that.
        if fits || bytes < LEAST_FILE_BYTES.min(self.memory_bytes) {
            return None;
        }
        tracing::debug!(bytes, "spilling to a file");
        self.gauge.note_large_rows();
        let mapped = self.new_file().and_then(|mut file| self.clone().keep_in(&mut file, pieces));
        let refused_bytes = if mapped.is_err() { bytes } else { 0 };
        let was_failing = self.refused_bytes.swap(refused_bytes, Relaxed) > 0;
        if let Some(error) = mapped.as_ref().err().filter(|_| !was_failing) {
            tracing::warn!(
                "cannot spill large rows or results to {}: {error}. They stay in memory, \
                 and the node waits once that is full; make room on that disk",
                self.dir.display()
            );
        }
        mapped.ok()
    }

    fn count(self: Arc<Self>, bytes: Bytes) -> Bytes {
        self.used_bytes.fetch_add(bytes.len(), Relaxed);
        Bytes::from_owner(Counted(bytes, self))
    }

    fn new_file(&self) -> io::Result<File> {
        std::fs::create_dir_all(&self.dir).and_then(|()| tempfile::tempfile_in(&self.dir))
    }

    fn keep_in(self: Arc<Self>, file: &mut File, pieces: &[Spillable]) -> io::Result<Bytes> {
        let checksums = write_out(pieces, file)?;
        #[expect(unsafe_code, reason = "the file has no name, and nothing writes to it again")]
        let map = Arc::new(unsafe { Mmap::map(&*file) }?);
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
        self.note_reading(map.len());
        Ok(Bytes::from_owner(Spilled::new(Arc::new(Mapped { map, checksums, spiller: self }))))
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

/// Writes pieces end to end, and returns the checksum of each block.
fn write_out(pieces: &[Spillable], file: &mut File) -> io::Result<Vec<u64>> {
    let (mut checksums, mut buffer) = (Vec::new(), Vec::with_capacity(WRITE_BYTES));
    let mut write = |buffer: &mut Vec<u8>| {
        checksums.extend(buffer.chunks(BLOCK_BYTES).map(xxh3_64));
        file.write_all(buffer).map(|()| buffer.clear())
    };
    for piece in pieces {
        let mut start = 0;
        while start < piece.len() {
            let end = piece.len().min(start + WRITE_BYTES - buffer.len());
            piece.slice(start..end).read(|bytes| buffer.extend_from_slice(bytes));
            if buffer.len() == WRITE_BYTES {
                write(&mut buffer)?;
            }
            start = end;
        }
    }
    write(&mut buffer)?;
    Ok(checksums)
}

struct Mapped {
    map: Arc<Mmap>,
    /// Of each block, as it was before it was written.
    checksums: Vec<u64>,
    spiller: Arc<Spiller>,
}

impl SpillFile for Mapped {
    fn bytes(&self) -> &[u8] {
        &self.map
    }

    fn check(&self, range: Range<usize>) {
        let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
        let contents = self.map[blocks.start * BLOCK_BYTES..].chunks(BLOCK_BYTES);
        for (block, &checksum) in contents.zip(&self.checksums[blocks]) {
            if xxh3_64(block) != checksum {
                let problem = format!(
                    "rows or results that were spilled to {} are damaged. Check that disk, then \
                     restart this node, which will recompute them",
                    self.spiller.dir.display()
                );
                self.spiller.inputs.fail(anyhow::anyhow!(problem.clone()));
                panic!("{problem}");
            }
            // A small row counts as little, or lookups of them would sweep all the time.
            self.spiller.note_reading(block.len().min(range.len()));
        }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use ledgerline_api::erased::StreamId;
    use ledgerline_checkpoints::Delta;
    use ledgerline_engine::Spill;
    use ledgerline_protocol::{Epoch, LaneId, Message, Partition, Reply, Results};

    use super::*;

    /// Spills into files that the test can reach, which differ from a node's only in that.
    struct Reachable(Arc<Spiller>, Arc<Mutex<Vec<File>>>);

    impl SpillStore for Reachable {
        fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
            let mut file = tempfile::tempfile().unwrap();
            let kept = self.0.clone().keep_in(&mut file, &[bytes.into()]).unwrap();
            self.1.lock().push(file);
            kept
        }

        fn note_reading(&self, _: usize) {}
    }

    /// Reads something once while it is whole, and again after a block of each file is zeroed.
    fn assert_damage_stops_the_node<T>(make: impl Fn(&Spill) -> T, read: impl Fn(&T)) {
        let ((inputs, received), files) = (Inputs::new(), Arc::default());
        let spiller = Spiller::new("kept".into(), 0, MemoryGauge::new(1 << 30), inputs);
        let made = make(&Spill::new(Reachable(Arc::new(spiller), Arc::clone(&files))));
        read(&made);
        assert!(received.is_empty());
        files.lock().iter().for_each(|file| file.write_all_at(&[0; 4096], 8192).unwrap());
        assert!(catch_unwind(AssertUnwindSafe(|| read(&made))).is_err(), "it was read in silence");
        let error = received.try_recv().unwrap().err().unwrap();
        assert!(error.to_string().contains("spilled to kept are damaged"), "{error}");
    }

    /// On a busy machine, the thread that sweeps may not run for as long as such a reader takes.
    #[test]
    fn a_reader_of_single_rows_lets_their_pages_go_by_itself() {
        let spiller = Spiller::new("kept".into(), 0, MemoryGauge::new(1 << 30), Inputs::new().0);
        // With an entry here, that thread is never started.
        spiller.mapped.lock().push(Weak::new());
        let (mut file, rows) = (tempfile::tempfile().unwrap(), vec![7; 4 * SWEEP_EVERY_BYTES]);
        let kept = Arc::new(spiller).keep_in(&mut file, &[rows.into()]).unwrap();
        let (rows, starts) = (Spillable::from(kept.clone()), (0..kept.len()).step_by(60_000));
        starts.for_each(|start| _ = rows.part(start..kept.len().min(start + 60_000)));

        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let (_, own) = maps.split_once(&format!("\n{:08x}-", kept.as_ptr().addr())).unwrap();
        let resident = own.split_whitespace().skip_while(|word| *word != "Rss:").nth(1);
        let resident_bytes = resident.unwrap().parse::<usize>().unwrap() << 10;
        assert!(resident_bytes <= 2 * SWEEP_EVERY_BYTES, "{resident_bytes} bytes are mapped");
    }

    #[test]
    fn pieces_of_any_sizes_are_kept_end_to_end() {
        let dir = tempfile::tempdir().unwrap();
        let gauge = MemoryGauge::new(1 << 30);
        let spiller = Arc::new(Spiller::new(dir.path().into(), 0, gauge, Inputs::new().0));
        let sizes = [3, 0, WRITE_BYTES - 3, 1, 3 * WRITE_BYTES + 5, BLOCK_BYTES];
        let pieces = sizes.map(|size| Spillable::from(Vec::from_iter((0..size).map(|n| n as u8))));
        let once = Spillable::from(spiller.clone().keep_joined(&pieces));
        let twice =
            Spillable::from(spiller.keep_joined(&[once.slice(0..9), once.slice(9..once.len())]));
        assert!(once.is_spilled() && twice.is_spilled());
        assert_eq!(twice.into_memory(), join(&pieces));
    }

    #[test]
    fn a_damaged_delta_is_never_read() {
        let (keys, row) = (Vec::from_iter((0..9).map(|it| [0, 0, 0, it])), vec![7; 50_000]);
        let rows = || keys.iter().map(|key| (&key[..], Some(&row[..])));
        assert_damage_stops_the_node(
            |spill| Delta::spilled(rows(), spill),
            |delta| assert_eq!(delta.rows().count(), 9),
        );
    }

    #[test]
    fn damaged_results_are_neither_published_nor_saved() {
        let make = |spill: &Spill| {
            let partition = Partition::posted(StreamId(0), LaneId(0));
            let results = Results::new(partition, Epoch(1), 0, [(None, &[7; 50_000][..])]);
            Results { records: spill.keep(results.records.clone()), ..results }
        };
        assert_damage_stops_the_node(make, |results| assert_eq!(results.iter().count(), 1));
        assert_damage_stops_the_node(make, |results| results.encode(&mut Vec::new()));
    }

    #[test]
    fn a_damaged_reply_is_neither_sent_nor_answered() {
        let make = |spill: &Spill| spill.keep(vec![7; 50_000]).slice(10_000..11_000);
        assert_damage_stops_the_node(make, |body| _ = body.clone().into_memory());
        assert_damage_stops_the_node(make, |body| {
            Message::Replies(vec![Reply { number: 0, body: body.clone() }]).encode(&mut Vec::new());
        });
    }

    #[test]
    fn damage_is_not_spilled_again_under_new_checksums() {
        assert_damage_stops_the_node(
            |spill| (spill.clone(), spill.keep(vec![7; 50_000])),
            |(spill, bytes)| _ = spill.keep(bytes.clone()),
        );
    }
}
