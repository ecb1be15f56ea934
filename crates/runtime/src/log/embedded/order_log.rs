//! The thread that writes and reads the embedded order log.
//!
//! Batches are compressed, the large ones on other threads, and all that are ready by the end of one
//! fsync share the next. A batch leaves the queue only once it is durable, so a full disk holds
//! results back, loses nothing, and is tried again until it has room.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use ledgerline_engine::Input;
use ledgerline_protocol::LaneId;
use ledgerline_support::{Inputs, background};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::lending::{Places, places_in};
use super::segments::{AppendError, Segments};
use super::synced_end::SyncedEnd;
use crate::log::order::{Packer, Unpacker};

/// Far more than a replica has in flight. A batch that is dropped beyond this is appended again by
/// the replica.
const MAX_QUEUED_BATCHES: usize = 64;
/// An answer to a read is closed once it holds this much.
const ANSWER_BYTES: usize = 4 << 20;
/// Each compresses about three million small events a second.
const PACKERS: usize = 4;
/// A smaller batch is compressed in less time than it takes to hand it to one of those.
const LARGE_BATCH_BYTES: usize = 64 << 10;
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
    has_large_batch: Condvar,
    problem: Mutex<Option<String>>,
}

#[derive(Default)]
struct Requests {
    /// Batches that are not yet durable, including those being written.
    appends: Vec<(Bytes, Form)>,
    read_offset: Option<u64>,
    retire_offset: Option<u64>,
    closed: bool,
}

#[derive(Clone)]
enum Form {
    Small,
    Large,
    Packing,
    Packed(Bytes, Places),
}

impl Requests {
    /// The batches that may be written now.
    fn ready(&self) -> impl Iterator<Item = &(Bytes, Form)> {
        self.appends.iter().take_while(|(_, form)| matches!(form, Form::Small | Form::Packed(..)))
    }
}

impl Shared {
    /// Compresses large batches until the log is closed.
    fn pack_large_batches(&self, ledger: u64) {
        let (mut packer, mut requests) = (Packer::quick(), self.requests.lock());
        while !requests.closed {
            let large = requests.appends.iter_mut().find(|it| matches!(it.1, Form::Large));
            let Some((batch, form)) = large else {
                self.has_large_batch.wait(&mut requests);
                continue;
            };
            *form = Form::Packing;
            let batch = batch.clone();
            let packed = MutexGuard::unlocked(&mut requests, || {
                let record = packer.pack(&batch);
                let places = places_in(ledger, &record);
                Form::Packed(record, places)
            });
            let queued = requests.appends.iter_mut().find(|it| std::ptr::eq(&*it.0, &*batch));
            queued.expect("a batch is queued until it is written").1 = packed;
            self.requested.notify_one();
        }
    }
}

impl OrderLog {
    pub fn start(
        segments: Segments,
        end: SyncedEnd,
        ledger: u64,
        inputs: &Inputs,
    ) -> Result<OrderLog> {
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
        let log = OrderLog { shared, thread: Some(thread) };
        for shared in std::iter::repeat_n(log.shared.clone(), PACKERS) {
            inputs.spawn("pack", move || {
                shared.pack_large_batches(ledger);
                Ok(())
            })?;
        }
        Ok(log)
    }

    pub fn append(&self, batch: Bytes) {
        let (form, worker) = match batch.len() < LARGE_BATCH_BYTES {
            true => (Form::Small, &self.shared.requested),
            false => (Form::Large, &self.shared.has_large_batch),
        };
        let appends = &mut self.shared.requests.lock().appends;
        // The replica appends a batch again if it is slow to appear. Drop the duplicate, which
        // would only slow the disk further.
        if appends.len() < MAX_QUEUED_BATCHES && appends.iter().all(|it| it.0 != batch) {
            appends.push((batch, form));
            worker.notify_one();
        }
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
        self.shared.has_large_batch.notify_all();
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
            let Requests { read_offset, retire_offset, closed, .. } = &*requests;
            requests.ready().next().is_none()
                && read_offset.is_none()
                && retire_offset.is_none()
                && !*closed
        });
        (!requests.closed).then(|| requests.retire_offset.take())
    }

    fn append(&mut self) -> Result<()> {
        let ready = Vec::from_iter(self.shared.requests.lock().ready().cloned());
        if ready.is_empty() {
            return Ok(());
        }
        let first_offset = self.segments.end_offset();
        let with_record = |(batch, form)| match form {
            Form::Packed(record, places) => (record, places, batch),
            _ => (self.packer.pack(&batch), Places::new(), batch),
        };
        let (records, places, batches): (Vec<_>, Vec<_>, Vec<_>) =
            ready.into_iter().map(with_record).collect();
        let size = |all: &[Bytes]| all.iter().map(|it| it.len() as u64).sum::<u64>();
        match self.segments.append_placed(&records, &places) {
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
