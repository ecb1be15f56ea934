//! The thread that writes and reads the embedded order log.
//!
//! Batches are compressed, and all that arrive during one fsync share the next. A batch leaves the
//! queue only once it is durable, so a full disk holds results back, loses nothing, and is tried
//! again until it has room.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use ledgerline_engine::Input;
use ledgerline_protocol::LaneId;
use ledgerline_support::{Inputs, background};
use parking_lot::{Condvar, Mutex};

use super::segments::{AppendError, Segments};
use super::synced_end::SyncedEnd;
use crate::log::order::{Packer, Unpacker};

/// Far more than a replica has in flight. A batch that is dropped beyond this is appended again by
/// the replica.
const MAX_QUEUED_BATCHES: usize = 64;
/// An answer to a read is closed once it holds this much.
const ANSWER_BYTES: usize = 4 << 20;
const FULL_DISK_RETRY: Duration = Duration::from_millis(100);

/// Dropping it waits for the write that is under way, so the log can be opened again at once.
pub(super) struct OrderLog {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    requests: Mutex<Requests>,
    requested: Condvar,
    problem: Mutex<Option<String>>,
}

#[derive(Default)]
struct Requests {
    /// Batches that are not yet durable, including those being written.
    appends: Vec<Bytes>,
    read_offset: Option<u64>,
    retire_offset: Option<u64>,
    closed: bool,
}

impl OrderLog {
    pub fn start(segments: Segments, end: SyncedEnd, inputs: &Inputs) -> Result<OrderLog> {
        let shared = Arc::new(Shared::default());
        let worker = Worker {
            segments,
            end,
            packer: Packer::quick(),
            unpacker: Unpacker::default(),
            shared: shared.clone(),
            inputs: inputs.clone(),
            unread: VecDeque::new(),
            unread_offset: 0,
            waiting_offset: None,
            told_of_end: false,
        };
        let thread = inputs.spawn("order-log", move || worker.run())?;
        Ok(OrderLog { shared, thread: Some(thread) })
    }

    pub fn append(&self, batch: Bytes) {
        self.request(|Requests { appends, .. }| {
            // The replica appends a batch again if it is slow to appear. Drop the duplicate, which
            // would only slow the disk further.
            if appends.len() < MAX_QUEUED_BATCHES && !appends.contains(&batch) {
                appends.push(batch);
            }
        });
    }

    pub fn read(&self, offset: u64) {
        self.request(|requests| requests.read_offset = Some(offset));
    }

    pub fn retire(&self, offset: u64) {
        self.request(|requests| requests.retire_offset = Some(offset));
    }

    pub fn problem(&self) -> Option<String> {
        self.shared.problem.lock().clone()
    }

    fn request(&self, change: impl FnOnce(&mut Requests)) {
        change(&mut self.shared.requests.lock());
        self.shared.requested.notify_one();
    }
}

impl Drop for OrderLog {
    fn drop(&mut self) {
        self.request(|requests| requests.closed = true);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

struct Worker {
    segments: Segments,
    end: SyncedEnd,
    packer: Packer,
    unpacker: Unpacker,
    shared: Arc<Shared>,
    inputs: Inputs,
    /// Durable batches from `unread_offset` on, kept so that only a replay reads the disk. Those
    /// from the disk are still compressed.
    unread: VecDeque<Bytes>,
    unread_offset: u64,
    /// The read that has no answer yet.
    waiting_offset: Option<u64>,
    told_of_end: bool,
}

impl Worker {
    fn run(mut self) -> Result<()> {
        while let Some(retire_offset) = self.wait_for_requests() {
            if let Some(offset) = retire_offset {
                self.retire(offset);
            }
            self.answer_read()?;
            self.append()?;
            self.answer_read()?;
        }
        Ok(())
    }

    /// Returns the offset to retire the log up to, if there is one; or `None` once closed.
    fn wait_for_requests(&self) -> Option<Option<u64>> {
        let mut requests = self.shared.requests.lock();
        self.shared.requested.wait_while(&mut requests, |requests| {
            let Requests { appends, read_offset, retire_offset, closed } = requests;
            appends.is_empty() && read_offset.is_none() && retire_offset.is_none() && !*closed
        });
        (!requests.closed).then(|| requests.retire_offset.take())
    }

    fn append(&mut self) -> Result<()> {
        let batches = self.shared.requests.lock().appends.clone();
        if batches.is_empty() {
            return Ok(());
        }
        let first_offset = self.segments.end_offset();
        let records: Vec<_> = batches.iter().map(|batch| self.packer.pack(batch)).collect();
        let size = |all: &[Bytes]| all.iter().map(|it| it.len() as u64).sum::<u64>();
        match self.segments.append(&records) {
            Ok(()) => self.segments.saved_bytes += size(&batches).saturating_sub(size(&records)),
            Err(lack @ (AppendError::NoSpace(_) | AppendError::Shortage(_))) => {
                let problem = match lack {
                    AppendError::NoSpace(_) => {
                        format!("{lack}. Results resume once the disk has room")
                    }
                    _ => lack.to_string(),
                };
                if self.shared.problem.lock().replace(problem.clone()).is_none() {
                    tracing::error!("{problem}");
                }
                std::thread::sleep(FULL_DISK_RETRY);
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        }
        self.end.write(self.segments.end_offset());
        if self.shared.problem.lock().take().is_some() {
            tracing::info!("the order log has room again");
        }
        self.shared.requests.lock().appends.drain(..batches.len());
        let follows_unread = self.unread_offset + self.unread.len() as u64 == first_offset;
        if follows_unread && self.unread.len() < MAX_QUEUED_BATCHES {
            self.unread.extend(batches);
        }
        Ok(())
    }

    fn answer_read(&mut self) -> Result<()> {
        let asked = self.shared.requests.lock().read_offset.take();
        let Some(offset) = asked.or(self.waiting_offset.take()) else { return Ok(()) };
        if offset != self.unread_offset || self.unread.is_empty() {
            self.unread = self.segments.read_from(offset)?.into();
            self.unread_offset = offset;
        }
        if self.unread.is_empty() && self.told_of_end {
            self.waiting_offset = Some(offset);
            return Ok(());
        }
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some(record) = self.unread.pop_front_if(|_| bytes < ANSWER_BYTES) {
            let batch = self.unpacker.unpack(record);
            bytes += batch.len();
            records.push((self.unread_offset as i64, batch));
            self.unread_offset += 1;
        }
        self.told_of_end = self.unread_offset == self.segments.end_offset();
        self.inputs.send(Input::Log { lane: LaneId(0), records, at_end: self.told_of_end });
        Ok(())
    }

    fn retire(&mut self, offset: u64) {
        let files = self.segments.retire(offset);
        if files.is_empty() {
            return;
        }
        background::spawn("retire-log", move || {
            for file in files {
                if let Err(error) = std::fs::remove_file(&file) {
                    tracing::warn!(%error, file = %file.display(), "could not delete a segment");
                }
            }
        });
    }
}
