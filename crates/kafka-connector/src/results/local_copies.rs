//! Copies, on the node's disk, of the unpublished results that have left its memory.
//!
//! The checkpoints hold those results too, so a copy may be missing for any reason. It only lets a
//! partition catch up while the checkpoint store is down. The files have no names, and so end with
//! the replica.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};

use ledgerline_protocol::{Partition, Published, Results};
use ledgerline_support::background;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

/// About the most that one segment holds, and that one recall brings.
const SEGMENT_BYTES: usize = 2 << 20;
const FILE_BYTES: u64 = 256 << 20;
/// The files take at most this, and a quarter of the disk space that would be free without them.
const MOST_BYTES: u64 = 16 << 30;
/// This bounds the index, which is in memory, to a few MiB.
const MOST_SEGMENTS: usize = 1 << 16;

/// One replica's copies. Clones share them, and no method blocks.
#[derive(Clone)]
pub struct LocalCopies {
    /// One thread does these in order, so a recall finds all that was kept before it.
    tasks: mpsc::Sender<Task>,
    shared: Arc<Shared>,
    queue_bytes: u64,
}

enum Task {
    Keep(Vec<Results>, u64),
    Recall(Partition, u64, oneshot::Sender<Vec<Results>>),
}

#[derive(Default)]
struct Shared {
    /// Each partition's segments, oldest first. There may be gaps between them.
    index: Mutex<BTreeMap<Partition, VecDeque<Segment>>>,
    queued_bytes: AtomicU64,
}

/// Consecutive results of one partition. A file is freed with the last of its segments.
#[derive(Clone)]
struct Segment {
    counts: Range<u64>,
    file: Arc<File>,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

struct Disk {
    dir: PathBuf,
    /// Each with its size. The last one is appended to.
    files: Vec<(Weak<File>, u64)>,
    shared: Arc<Shared>,
}

impl LocalCopies {
    /// Keeps copies in `dir`. Results get none while over `queue_bytes` wait to be written.
    pub fn new(dir: PathBuf, queue_bytes: u64) -> LocalCopies {
        let ((tasks, queue), shared) = (mpsc::channel(), Arc::<Shared>::default());
        let mut disk = Disk { dir, files: Vec::new(), shared: shared.clone() };
        background::spawn("result-copies", move || queue.iter().for_each(|task| disk.run(task)));
        LocalCopies { tasks, shared, queue_bytes }
    }

    /// Copies these results if there is room. Each partition's must be in order.
    pub fn keep(&self, results: Vec<Results>) {
        if !results.is_empty() && self.shared.queued_bytes.load(Relaxed) <= self.queue_bytes {
            let bytes = results.iter().map(Results::bytes).sum::<usize>() as u64;
            self.shared.queued_bytes.fetch_add(bytes, Relaxed);
            let _ = self.tasks.send(Task::Keep(results, bytes));
        }
    }

    /// The result with this count and some after it, or nothing if it has no intact copy.
    pub(super) async fn recall(&self, partition: Partition, count: u64) -> Vec<Results> {
        let (asker, answer) = oneshot::channel();
        let _ = self.tasks.send(Task::Recall(partition, count, asker));
        answer.await.unwrap_or_default()
    }

    /// Drops the copies of results that Kafka has.
    pub(super) fn release(&self, published: &[Published]) {
        let mut index = self.shared.index.lock();
        for Published { partition, count, .. } in published {
            let Some(segments) = index.get_mut(partition) else { continue };
            while segments.pop_front_if(|oldest| oldest.counts.end <= *count).is_some() {}
        }
    }
}

impl Disk {
    fn run(&mut self, task: Task) {
        match task {
            Task::Keep(results, bytes) => {
                if let Err(error) = self.keep(results) {
                    tracing::debug!(%error, "unpublished results get no copy on this node's disk");
                }
                self.shared.queued_bytes.fetch_sub(bytes, Relaxed);
            }
            Task::Recall(partition, count, asker) => {
                drop(asker.send(self.recall(partition, count)))
            }
        }
    }

    fn keep(&mut self, mut results: Vec<Results>) -> io::Result<()> {
        results.sort_by_key(|piece| piece.partition);
        let (mut pieces, mut encoded) = (results.into_iter().peekable(), Vec::new());
        while let Some(&Results { partition, first, .. }) = pieces.peek() {
            let mut counts = first..first;
            encoded.clear();
            while encoded.len() < SEGMENT_BYTES
                && let Some(piece) =
                    pieces.next_if(|next| (next.partition, next.first) == (partition, counts.end))
            {
                piece.encode(&mut encoded);
                counts.end = piece.end();
            }
            self.check_room()?;
            let segment = self.write(counts, &encoded)?;
            self.shared.index.lock().entry(partition).or_default().push_back(segment);
        }
        Ok(())
    }

    /// The oldest results are needed first, so it is the newest that go without a copy.
    fn check_room(&mut self) -> io::Result<()> {
        self.files.retain(|(file, _)| file.strong_count() > 0);
        let used_bytes: u64 = self.files.iter().map(|(_, bytes)| bytes).sum();
        let disk = rustix::fs::statvfs(&self.dir)?;
        let (free_bytes, mut index) = (disk.f_bavail * disk.f_frsize, self.shared.index.lock());
        if used_bytes > free_bytes {
            // Something else has been filling the disk, and the tables need it more.
            index.clear();
        }
        let segments: usize = index.values().map(VecDeque::len).sum();
        let has_room = used_bytes < MOST_BYTES.min(free_bytes / 3) && segments < MOST_SEGMENTS;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn write(&mut self, counts: Range<u64>, encoded: &[u8]) -> io::Result<Segment> {
        let open = self.files.pop_if(|(_, bytes)| *bytes < FILE_BYTES);
        let (file, offset) = match open.and_then(|(file, bytes)| Some((file.upgrade()?, bytes))) {
            Some(open) => open,
            None => (Arc::new(tempfile::tempfile_in(&self.dir)?), 0),
        };
        self.files.push((Arc::downgrade(&file), offset + encoded.len() as u64));
        file.write_all_at(encoded, offset)?;
        Ok(Segment { counts, file, offset, bytes: encoded.len(), checksum: xxh3_64(encoded) })
    }

    fn recall(&self, partition: Partition, count: u64) -> Vec<Results> {
        let (mut results, mut next, mut bytes) = (Vec::new(), count, 0);
        while bytes < SEGMENT_BYTES
            && let Some(segment) = self.segment_with(partition, next)
            && let Some(pieces) = segment.read()
        {
            results.extend(pieces);
            (next, bytes) = (segment.counts.end, bytes + segment.bytes);
        }
        results.retain(|piece| piece.end() > count);
        results
    }

    fn segment_with(&self, partition: Partition, count: u64) -> Option<Segment> {
        let index = self.shared.index.lock();
        let segments = index.get(&partition)?;
        let segment = segments.get(segments.partition_point(|older| older.counts.end <= count))?;
        segment.counts.contains(&count).then(|| segment.clone())
    }
}

impl Segment {
    fn read(&self) -> Option<Vec<Results>> {
        let mut encoded = vec![0; self.bytes];
        self.file.read_exact_at(&mut encoded, self.offset).ok()?;
        let intact = Some(encoded).filter(|encoded| xxh3_64(encoded) == self.checksum)?;
        Results::decode_all(&intact.into()).ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use ledgerline_api::erased::StreamId;
    use ledgerline_protocol::{Epoch, Mark};

    use super::*;

    #[test]
    fn a_recall_ends_at_a_gap_and_gives_nothing_that_is_damaged_or_published() {
        let (dir, partition) = (tempfile::tempdir().unwrap(), Partition::of_source(StreamId(0), 0));
        let copies = LocalCopies::new(dir.path().into(), 1 << 20);
        let piece = |count| Results::new(partition, Epoch(1), count, [(None, &b"result"[..])]);
        let recall = |count| block_on(copies.recall(partition, count));
        copies.keep([0, 1].map(piece).into());
        copies.keep([2, 4].map(piece).into());
        assert_eq!(recall(1), [1, 2].map(piece));
        assert_eq!((recall(3), recall(4)), (vec![], vec![piece(4)]));

        let last = copies.shared.index.lock()[&partition].back().unwrap().clone();
        last.file.write_all_at(b"x", last.offset + last.bytes as u64 - 1).unwrap();
        copies.release(&[Published { partition, count: 2, mark: Mark::default() }]);
        assert_eq!([1, 2, 4].map(recall), [vec![], vec![piece(2)], vec![]]);
    }
}
