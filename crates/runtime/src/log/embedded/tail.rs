//! Reading an embedded ledger's order log beside its writer, from any process. It changes nothing.
//!
//! A batch shows in its segment before it is durable, and may yet be taken back. So this reads only
//! as far as the note of the synced end says.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use ledgerline_backup::{LogSource, now_ms};
use ledgerline_order_log::{ReadError, Records};
use ledgerline_protocol::LaneId;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::frame::{self, LABEL_BYTES, Salt};
use super::segments::{list, segment_path};
use super::synced_end::SyncedEnd;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The log of one ledger in one folder.
#[derive(Clone)]
pub(crate) struct Tail {
    pub folder: PathBuf,
    pub ledger: u64,
    /// Whether to read beyond the note of the synced end, which a power cut may have left behind.
    pub ignores_note: bool,
    pub counted: Arc<Mutex<Counted>>,
}

/// How far the newest segment's synced batches have been counted, so that they are read only once.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counted {
    first: u64,
    batches: u64,
    bytes: u64,
}

impl Tail {
    /// The offset after the last whole batch. One that lies beyond the note may have been answered,
    /// as a power cut can leave the note behind. It blocks.
    fn find_end(&self) -> Result<u64> {
        let (synced, folder) = (SyncedEnd::new(&self.folder, self.ledger).read()?, &self.folder);
        let lacking = || format!("cannot find the order log in {}", folder.display());
        let first = list(folder).with_context(lacking)?.into_iter().max().with_context(lacking)?;
        let mut counted = self.counted.lock();
        if counted.first != first || first + counted.batches > synced {
            *counted = Counted { first, ..Counted::default() };
        }
        let (mut file, mut rest) = (File::open(segment_path(folder, first))?, Vec::new());
        let mut position = file.seek(SeekFrom::Start(LABEL_BYTES as u64 + counted.bytes))?;
        file.read_to_end(&mut rest)?;
        let (mut rest, mut end) = (Bytes::from(rest), first + counted.batches);
        while frame::take(&mut rest, Salt::new(self.ledger, first), &mut position).is_some() {
            end += 1;
            if end <= synced {
                (counted.batches, counted.bytes) = (end - first, position - LABEL_BYTES as u64);
            }
        }
        Ok(end.max(synced))
    }
}

struct Reader {
    log: Tail,
    next: u64,
    segment: Option<Segment>,
    told_of_end: bool,
}

struct Segment {
    file: File,
    first: u64,
    /// The next frame's place in the file, and its offset.
    position: u64,
    offset: u64,
}

impl LogSource for Tail {
    fn read(&self, _: LaneId, offset: i64) -> BoxStream<'static, Result<Records>> {
        let next = offset.cast_unsigned();
        let reader = Reader { log: self.clone(), next, segment: None, told_of_end: false };
        let reads = stream::try_unfold(reader, |mut reader| async move {
            loop {
                let read;
                (read, reader) = spawn_blocking(move || (reader.read(), reader)).await?;
                match read? {
                    Some(records) => return Ok(Some((records, reader))),
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
        });
        reads.boxed()
    }

    fn end(&self, _: LaneId) -> BoxFuture<'static, Result<i64>> {
        let log = self.clone();
        Box::pin(async move { Ok(spawn_blocking(move || log.find_end()).await??.cast_signed()) })
    }

    fn now_ms(&self) -> Option<u64> {
        Some(now_ms())
    }
}

impl Reader {
    /// `None` if there is nothing new. It blocks.
    fn read(&mut self) -> Result<Option<Records>> {
        if self.log.ignores_note {
            self.open_segment()?;
            let records = self.read_segment(u64::MAX)?;
            return Ok(Some(Records { at_end: records.is_empty(), records, ..Records::default() }));
        }
        let synced = SyncedEnd::new(&self.log.folder, self.log.ledger).read()?;
        // After a power cut, only the note may be behind.
        if (1..self.next).contains(&synced) && !self.reaches_next()? {
            let (wanted, end) = (self.next.cast_signed(), synced.cast_signed());
            return Err(ReadError::Lost { lane: 0, wanted, end }.into());
        }
        let mut records = Vec::new();
        if self.next < synced {
            records = self.read_segment(synced)?;
        }
        if self.next < synced && records.is_empty() {
            self.open_segment()?;
            records = self.read_segment(synced)?;
            let folder = self.log.folder.display();
            ensure!(
                !records.is_empty(),
                "the order log {folder} is corrupt at offset {}",
                self.next
            );
        }
        let at_end = self.next == synced;
        let is_news = !std::mem::replace(&mut self.told_of_end, at_end) && at_end;
        Ok((is_news || !records.is_empty()).then(|| Records {
            records,
            at_end,
            ..Records::default()
        }))
    }

    fn reaches_next(&mut self) -> Result<bool> {
        self.open_segment()?;
        self.read_segment(self.next)?;
        Ok(self.segment.as_ref().is_some_and(|segment| segment.offset == self.next))
    }

    fn open_segment(&mut self) -> Result<()> {
        let folder = &self.log.folder;
        let firsts = list(folder).with_context(|| format!("cannot list {}", folder.display()))?;
        let (earlier, later): (Vec<_>, Vec<_>) = firsts.iter().partition(|&&it| it <= self.next);
        let first = later.first().copied().unwrap_or(self.next).cast_signed();
        let trimmed = ReadError::Trimmed { lane: 0, first };
        let &first = earlier.last().ok_or(trimmed.clone())?;
        let file = match File::open(segment_path(folder, first)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(trimmed.into()),
            opened => opened?,
        };
        self.segment = Some(Segment { file, first, position: LABEL_BYTES as u64, offset: first });
        Ok(())
    }

    fn read_segment(&mut self, synced: u64) -> Result<Vec<(i64, Bytes)>> {
        let (mut records, mut rest) = (Vec::new(), Vec::new());
        let Some(segment) = &mut self.segment else { return Ok(records) };
        segment.file.seek(SeekFrom::Start(segment.position))?;
        segment.file.read_to_end(&mut rest)?;
        let (mut rest, salt) = (Bytes::from(rest), Salt::new(self.log.ledger, segment.first));
        while segment.offset < synced
            && let Some((batch, _)) = frame::take(&mut rest, salt, &mut segment.position)
        {
            if segment.offset == self.next {
                records.push((self.next.cast_signed(), batch));
                self.next += 1;
            }
            segment.offset += 1;
        }
        Ok(records)
    }
}
