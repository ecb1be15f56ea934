//! The embedded order log on disk: a folder of segments, each named for its first offset.
//!
//! Batches are numbered from 0 without gaps. Only the newest segment is written, and a segment is
//! synced in full before the next one is created, so only the newest can end in a torn write.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use ledgerline_security::resources::{SHORTAGE_ADVICE, is_shortage};
use ledgerline_support::lenders::Lenders;
use ledgerline_support::uncached::UncachedWriter;

use super::frame::{self, Contents, HEADER_BYTES, LABEL_BYTES, Salt};
use super::lending::{FutureLender, Places};
use super::synced_end;

/// Segments are retired whole and replayed whole, so this bounds both dead space and memory. It
/// counts batches as they were before they were compressed.
const SEGMENT_BYTES: u64 = 32 << 20;

const DAMAGE_ADVICE: &str = "Acknowledged events may be missing, so the ledger will not run. \
    Restore the data folder from a backup";

/// Why an append did not happen.
#[derive(Debug, thiserror::Error)]
pub enum AppendError {
    /// Nothing was appended and nothing was harmed. The same append may be tried again.
    #[error("there is no space for the order log: {0}")]
    NoSpace(io::Error),
    /// No segment could be begun, and nothing was harmed. The same append may be tried again.
    #[error("the order log cannot begin a segment: {0}. {SHORTAGE_ADVICE}")]
    Shortage(io::Error),
    /// The disk can't be trusted. The log must be opened again before any further use.
    #[error("could not write the order log: {0}. Check the disk, then start the ledger again")]
    Disk(io::Error),
}

impl From<io::Error> for AppendError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                Self::NoSpace(error)
            }
            _ => Self::Disk(error),
        }
    }
}

/// A durable sequence of batches.
pub struct Segments {
    folder: PathBuf,
    ledger: u64,
    /// The first offset of each segment, oldest first. Never empty.
    first_offsets: VecDeque<u64>,
    newest: File,
    synced_bytes: u64,
    /// By how much compression has shortened the newest segment since it was opened.
    pub(super) saved_bytes: u64,
    end_offset: u64,
    writer: UncachedWriter,
    /// Is given each segment that has been finished.
    pub(super) lenders: Arc<Lenders>,
    /// The newest segment so far, if the one before it had something to lend.
    future_lender: Option<FutureLender>,
    /// Whether the newest segment has anything to lend.
    has_places: bool,
}

impl Segments {
    /// Makes an empty log for `ledger` in the new folder `folder`.
    pub fn create(folder: &Path, ledger: u64) -> Result<()> {
        let create = || {
            fs::create_dir(folder)?;
            create_segment(folder, ledger, 0)?;
            folder.parent().map_or(Ok(()), sync_folder)
        };
        create().with_context(|| format!("could not create the order log in {}", folder.display()))
    }

    /// Whether `folder` holds a log that has ever been opened, and so may hold events, or has held one.
    pub fn was_opened(folder: &Path) -> bool {
        let is_new = |first_offset| {
            let metadata = fs::metadata(segment_path(folder, first_offset));
            first_offset == 0 && metadata.is_ok_and(|file| file.len() <= LABEL_BYTES as u64)
        };
        match list(folder) {
            _ if synced_end::path(folder).exists() => true,
            Ok(first_offsets) => !first_offsets.into_iter().all(is_new),
            Err(error) => error.kind() != ErrorKind::NotFound,
        }
    }

    /// Opens the log of `ledger`, drops a torn tail, and makes all that remains durable.
    pub fn open(folder: &Path, ledger: u64) -> Result<Self> {
        Self::open_reaching(folder, ledger, 0)
    }

    /// The same, for a log that is known to have been synced up to the offset `synced_end`.
    pub(super) fn open_reaching(folder: &Path, ledger: u64, synced_end: u64) -> Result<Self> {
        let missing = || format!("the order log {} is missing. {DAMAGE_ADVICE}", folder.display());
        let first_offsets = match list(folder) {
            Err(error) if is_shortage(&error) => Err(error).context(SHORTAGE_ADVICE)?,
            listed => listed.with_context(missing)?,
        };
        let first_offset = *first_offsets.back().with_context(missing)?;
        let path = segment_path(folder, first_offset);
        let (bytes, contents) = read(&path, Salt::new(ledger, first_offset))?;
        ensure!(
            contents.synced_bytes <= contents.intact_bytes,
            "the order log {} is corrupt at byte {}. {DAMAGE_ADVICE}",
            path.display(),
            contents.intact_bytes,
        );
        let end_offset = first_offset + contents.batches.len() as u64;
        ensure!(
            end_offset >= synced_end,
            "the order log {} has lost its end: it has {end_offset} batches, and {synced_end} were \
             synced. {DAMAGE_ADVICE}, or to give those events up, delete {}",
            folder.display(),
            synced_end::path(folder).display(),
        );
        let recover = || {
            let newest = File::options().write(true).open(&path)?;
            // After a failed fsync the kernel may call pages clean that never reached the disk.
            // Writing them again is the only way to have the next fsync cover them.
            let unproven = contents.synced_bytes as usize..contents.intact_bytes as usize;
            newest.write_all_at(&bytes[unproven], contents.synced_bytes)?;
            newest.set_len(contents.intact_bytes)?;
            newest.sync_all()?;
            sync_folder(folder).map(|()| newest)
        };
        let newest = recover().with_context(|| format!("could not sync {}", path.display()))?;
        // A segment that has been lent must not grow, even if all later ones are lost.
        let is_lent = newest.metadata()?.nlink() > 1 && !contents.batches.is_empty();
        let segments = Self {
            newest,
            folder: folder.to_owned(),
            ledger,
            first_offsets,
            synced_bytes: contents.intact_bytes,
            saved_bytes: if is_lent { SEGMENT_BYTES } else { 0 },
            end_offset,
            writer: UncachedWriter::default(),
            lenders: Arc::default(),
            future_lender: None,
            has_places: false,
        };
        segments.mark_synced();
        Ok(segments)
    }

    /// The offset that the next batch will get.
    pub fn end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Reads from `offset` to the end of its segment. The answer is empty only at the log's end.
    pub fn read_from(&self, offset: u64) -> Result<Vec<Bytes>> {
        let kept = self.first_offsets[0]..=self.end_offset;
        ensure!(
            kept.contains(&offset),
            "the order log {} holds offsets {kept:?}, but the checkpoint resumes at {offset}. \
             {DAMAGE_ADVICE}",
            self.folder.display(),
        );
        if offset == self.end_offset {
            return Ok(Vec::new());
        }
        let index = self.first_offsets.partition_point(|&first| first <= offset) - 1;
        let first_offset = self.first_offsets[index];
        let end_offset = self.first_offsets.get(index + 1).copied().unwrap_or(self.end_offset);
        let path = segment_path(&self.folder, first_offset);
        let (_, mut contents) = read(&path, Salt::new(self.ledger, first_offset))?;
        ensure!(
            contents.batches.len() as u64 == end_offset - first_offset,
            "the order log {} is corrupt at byte {}, or the segment after it is missing. \
             {DAMAGE_ADVICE}",
            path.display(),
            contents.intact_bytes,
        );
        Ok(contents.batches.split_off((offset - first_offset) as usize))
    }

    /// Appends all of `batches` with one fsync, or none of them.
    pub fn append(&mut self, batches: &[Bytes]) -> Result<(), AppendError> {
        self.append_placed(batches, &[])
    }

    /// The same, with the places in each batch that can be lent.
    pub(super) fn append_placed(
        &mut self,
        batches: &[Bytes],
        places: &[Places],
    ) -> Result<(), AppendError> {
        if self.synced_bytes + self.saved_bytes >= SEGMENT_BYTES {
            self.newest = match create_segment(&self.folder, self.ledger, self.end_offset) {
                Err(error) if is_shortage(&error) => return Err(AppendError::Shortage(error)),
                created => created?,
            };
            if let Some(mut finished) = self.future_lender.take() {
                finished.add(&frame::sync_marker(self.salt(), self.synced_bytes), &[]);
                self.lenders.add(finished.finish(self.newest_path()));
            }
            self.first_offsets.push_back(self.end_offset);
            // Hashing a segment is wasted on a ledger whose producers lend nothing.
            if std::mem::take(&mut self.has_places) {
                let label = self.salt().label();
                self.future_lender.insert(FutureLender::default()).add(&label, &[]);
            }
            (self.synced_bytes, self.saved_bytes) = (LABEL_BYTES as u64, 0);
        }
        self.has_places |= places.iter().any(|places| !places.is_empty());
        match self.write_and_sync(batches, places) {
            Ok(end_bytes) => {
                self.synced_bytes = end_bytes;
                self.end_offset += batches.len() as u64;
                self.mark_synced();
                Ok(())
            }
            Err(error) => {
                // After a failed fsync, a second one could succeed without writing anything.
                // Truncate the file to discard the doubtful pages.
                self.newest.set_len(self.synced_bytes).map_err(AppendError::Disk)?;
                self.mark_synced();
                Err(error.into())
            }
        }
    }

    /// Lets go of the segments that hold only batches before `offset`, and returns their files.
    /// Deleting them is slow, so it is left to a thread that no event waits for.
    #[must_use]
    pub fn retire(&mut self, offset: u64) -> Vec<PathBuf> {
        let kept_from = self.first_offsets.partition_point(|&first| first <= offset);
        let retired = self.first_offsets.drain(..kept_from.saturating_sub(1));
        let files = retired.map(|first_offset| segment_path(&self.folder, first_offset));
        files.inspect(|file| self.lenders.remove(file)).collect()
    }

    fn write_and_sync(&mut self, batches: &[Bytes], places: &[Places]) -> io::Result<u64> {
        let (mut position, mut headers) = (self.synced_bytes, Vec::new());
        for batch in batches {
            headers.push(frame::header(batch, self.salt(), position, self.synced_bytes));
            position += (HEADER_BYTES + batch.len()) as u64;
        }
        let frames = || headers.iter().zip(batches);
        let parts = Vec::from_iter(frames().flat_map(|(header, batch)| [&header[..], batch]));
        let path = self.newest_path();
        self.writer.write_at((&self.newest, &path), &parts, self.synced_bytes)?;
        if !planted!("the-embedded-log-is-not-synced") {
            self.newest.sync_data()?;
        }
        if let Some(lender) = &mut self.future_lender {
            for (index, (header, batch)) in frames().enumerate() {
                lender.add(header, &[]);
                lender.add(batch, places.get(index).map_or(&[], |places| places));
            }
        }
        Ok(position)
    }

    /// A sync marker only sharpens the detection of later damage, so failing to write it is no error.
    fn mark_synced(&self) {
        let sync_marker = frame::sync_marker(self.salt(), self.synced_bytes);
        let _ = self.newest.write_all_at(&sync_marker, self.synced_bytes);
    }

    fn newest_path(&self) -> PathBuf {
        segment_path(&self.folder, self.first_offsets[self.first_offsets.len() - 1])
    }

    fn salt(&self) -> Salt {
        Salt::new(self.ledger, self.first_offsets[self.first_offsets.len() - 1])
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        self.lenders.clear();
    }
}

pub(super) fn segment_path(folder: &Path, first_offset: u64) -> PathBuf {
    folder.join(format!("{first_offset:020}.log"))
}

pub(super) fn list(folder: &Path) -> io::Result<VecDeque<u64>> {
    let mut first_offsets = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(".log"));
        first_offsets.extend(number.and_then(|number| number.parse::<u64>().ok()));
    }
    first_offsets.sort_unstable();
    Ok(first_offsets.into())
}

fn read(path: &Path, salt: Salt) -> Result<(Bytes, Contents)> {
    let shown = path.display();
    let bytes = fs::read(path).with_context(|| format!("could not read {shown}"))?.into();
    let contents = frame::parse(&bytes, salt).with_context(|| {
        format!("the order log {shown} is corrupt, or another ledger's. {DAMAGE_ADVICE}")
    })?;
    Ok((bytes, contents))
}

/// A segment gets its name only once its label is durable, so a bad label is never a torn write.
fn create_segment(folder: &Path, ledger: u64, first_offset: u64) -> io::Result<File> {
    let unnamed = folder.join("next");
    let file = File::create(&unnamed)?;
    file.write_all_at(&Salt::new(ledger, first_offset).label(), 0)?;
    file.sync_all()?;
    fs::rename(unnamed, segment_path(folder, first_offset))?;
    sync_folder(folder)?;
    Ok(file)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
