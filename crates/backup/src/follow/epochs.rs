//! Copying the order log. Several chunks are on their way at once, so a distant store adds its round
//! trip to the lag, and does not limit the rate.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{select_all, try_join_all};
use futures::stream::{BoxStream, FuturesOrdered};
use ledgerline_checkpoints::{Files, Manifest};
use ledgerline_order_log::{ReadError, Records};
use ledgerline_protocol::{Chain, LaneId};
use ledgerline_support::packing::Unpacker;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::assembler::Assembler;
use super::handovers::Logic;
use super::{Cause, Ending, Follower, RETRY_AFTER, Session};
use crate::chunk::{Chunk, Cursor, Head, MOST_EPOCHS};
use crate::log::chunk_path;
use crate::reruns::Rerun;
use crate::{LogSource, LoggedEpoch, archive};

const INDEX_POLL: Duration = Duration::from_millis(200);
/// An epoch waits this long for others to share its request.
const CHUNK_INTERVAL: Duration = Duration::from_millis(200);
/// One connection carries this much across a continent in a few round trips.
const CHUNK_BYTES: usize = 2 << 20;
const CHUNKS_AT_ONCE: usize = 24;
/// After this long without a record, the log is asked where its lanes end.
const QUIET: Duration = Duration::from_millis(150);

struct Lane {
    records: BoxStream<'static, Result<Records>>,
    /// Whether the first record must be the last batch that the backup has.
    is_unchecked: bool,
    /// That batch's digest, if it is trimmed and in dispute. Only a batch that names it confirms the lane.
    doubted: Option<u64>,
    /// Whether it was seen to go on from that batch.
    is_confirmed: bool,
    /// That of the last record.
    timeline: u64,
}

impl Lane {
    /// Once a lane is confirmed, the records that it loses may all lie beyond the backup's end. So that
    /// is only an error, after which the next session compares anew.
    fn judge_loss(&self, id: LaneId) -> Result<Cause> {
        ensure!(!self.is_confirmed, "lane {id} of the order log has lost records that were read");
        Ok(Cause::OtherHistory(id))
    }
}

struct Copier<'a> {
    session: &'a Session,
    assembler: Assembler,
    lanes: Vec<Lane>,
    unpacker: Unpacker,
    /// The latest whose handover has been waited for.
    logic: Logic,
    /// The next chunk. It lacks its last cursor.
    draft: Chunk,
    draft_bytes: usize,
    /// The most that a receipt has had since the documents were first copied.
    waivers: u64,
    /// Whether an operator may have accepted a loss since the cursor's count of those was read.
    has_new_timeline: bool,
    sent_at: Instant,
    /// Each gives its chunk's path and the cursor after it, or `None` if another follower has taken its name.
    under_way: FuturesOrdered<AbortOnDropHandle<Option<(String, Cursor)>>>,
}

/// Copies epochs from the session's cursor on, for as long as its stretch lasts.
pub(super) async fn copy(
    session: &Session,
    mut checkpoints: watch::Receiver<Option<Arc<Manifest>>>,
) -> Result<Ending> {
    let (follower, after) = (&session.follower, session.reach.borrow().cursor.clone());
    let (ledger, documents) = (follower.backup.ledger(), follower.copy_documents().await?);
    let (first, configuration) = (after.epoch().next(), after.configuration);
    let identity = follower.store.read(|store| store.identity_in(configuration)).await?;
    let assembler = Assembler::new(ledger, after.clone(), identity.configuration.has_ended);
    let mut copier = Copier {
        session,
        lanes: open_lanes(follower, &after),
        logic: assembler.logic,
        assembler,
        unpacker: Unpacker::default(),
        draft: Chunk {
            head: Head { ledger, stretch: session.stretch, first, configuration, documents, after },
            epochs: Vec::new(),
        },
        draft_bytes: 0,
        waivers: 0,
        has_new_timeline: true,
        sent_at: Instant::now(),
        under_way: FuturesOrdered::new(),
    };
    let cause = loop {
        if copier.newer_logic().is_none() {
            copier.save_late_receipts().await?;
            copier.gather().await?;
        }
        if copier.assembler.cursor.awaits_indexes {
            if !copier.flush().await? {
                return Ok(Ending::Overtaken);
            }
            copier.await_indexes().await?;
        }
        let newest = checkpoints.borrow_and_update().clone();
        if let Some(Err(lane)) = newest.map(|it| copier.assembler.note_checkpoint(&it.checkpoint)) {
            break Cause::OtherHistory(lane);
        }
        if copier.lanes.iter().all(|lane| lane.is_confirmed) {
            session.confirm();
        }
        // No checkpoint is copied until every lane is confirmed, and until then no epoch is whole.
        if let Some(logic) = copier.newer_logic().filter(|_| session.confirmed.is_cancelled()) {
            if !copier.flush().await? {
                return Ok(Ending::Overtaken);
            }
            session.await_handover(copier.logic, logic).await?;
            copier.logic = logic;
            continue;
        }
        let wanted = Vec::from_iter(copier.assembler.wanted());
        let reads = !copier.is_full();
        let may_send = !copier.draft.epochs.is_empty() && copier.under_way.len() < CHUNKS_AT_ONCE;
        let send_at = if reads { copier.sent_at + CHUNK_INTERVAL } else { copier.sent_at };
        tokio::select! {
            biased;
            Some(sent) = copier.under_way.next() => match sent? {
                Some(written) => session.advance(written),
                None => return Ok(Ending::Overtaken),
            },
            () = sleep_until(send_at), if may_send => copier.send(),
            (lane, read) = read_any(&mut copier.lanes, &wanted), if reads => {
                if let Some(cause) = copier.take(lane, read)? {
                    break cause;
                }
            }
            ends = ask_ends(&*follower.log, &wanted), if reads => {
                if let Some(cause) = copier.note_ends(&wanted, ends?)? {
                    break cause;
                }
            }
        }
    };
    Ok(if copier.flush().await? { Ending::Broken(cause) } else { Ending::Overtaken })
}

/// Where some lanes ended at a time, or later.
struct Ends {
    time_ms: Option<u64>,
    offsets: Vec<i64>,
}

/// A reader is just as silent when it is cut off as when the ledger is idle. Only this tells which.
async fn ask_ends(log: &dyn LogSource, lanes: &[LaneId]) -> Result<Ends> {
    sleep(QUIET).await;
    let time_ms = log.now_ms();
    let asks = Vec::from_iter(lanes.iter().map(|&lane| log.end(lane)));
    Ok(Ends { time_ms, offsets: try_join_all(asks).await? })
}

fn open_lanes(follower: &Follower, cursor: &Cursor) -> Vec<Lane> {
    let lanes = cursor.checkpoint.lanes.iter();
    lanes.map(|it| open_lane(follower, it.lane, it.log_offset, it.log_offset > 0)).collect()
}

fn open_lane(follower: &Follower, lane: LaneId, offset: i64, is_unchecked: bool) -> Lane {
    let source = (follower.log.clone(), follower.store.unchecked_files());
    let records = archive::read(source, lane, offset - i64::from(is_unchecked));
    Lane { records, is_unchecked, doubted: None, is_confirmed: false, timeline: 0 }
}

async fn read_any(lanes: &mut [Lane], wanted: &[LaneId]) -> (LaneId, Result<Records>) {
    let lanes = (0..).map(LaneId).zip(lanes).filter(|(id, _)| wanted.contains(id));
    let reads = Vec::from_iter(lanes.map(|(_, lane)| lane.records.next()));
    let (read, index, _) = select_all(reads).await;
    (wanted[index], read.context("a lane can no longer be read").and_then(|read| read))
}

impl Copier<'_> {
    /// That of the records which were read, if its handover may still be missing from the backup.
    fn newer_logic(&self) -> Option<Logic> {
        Some(self.logic.raised_to(self.assembler.logic)).filter(|logic| *logic != self.logic)
    }

    fn is_full(&self) -> bool {
        let epochs: &[LoggedEpoch] = &self.draft.epochs;
        self.draft_bytes >= CHUNK_BYTES
            || epochs.len() as u64 >= MOST_EPOCHS
            || epochs.last().is_some_and(|epoch| epoch.ends_configuration)
    }

    /// Moves whole epochs into the draft, each after the documents that it needs.
    async fn gather(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_new_timeline) {
            let losses = self.session.follower.store.read(|store| store.log_losses()).await?;
            self.assembler.cursor.losses = Some(losses.accepted);
        }
        let mut verdicts = self.assembler.cursor.verdicts;
        while !self.is_full()
            && let Some(epoch) = self.assembler.next_epoch(|| self.session.follower.log.now_ms())
        {
            let before = std::mem::replace(&mut verdicts, self.assembler.cursor.verdicts);
            let waivers = epoch.batches.iter().filter_map(|it| Some(it.receipt?.0.round.waivers));
            let waivers = waivers.fold(self.waivers, u64::max);
            let is_waived = std::mem::replace(&mut self.waivers, waivers) < waivers;
            if (epoch.ends_configuration || before != verdicts || is_waived)
                && !planted!("a-backup-keeps-old-documents")
            {
                self.draft.head.documents = self.session.follower.copy_documents().await?;
            }
            if epoch.ends_configuration {
                // This is asked after the bundle was copied, so that one shows no outcome either.
                let cursor = &mut self.assembler.cursor;
                let store = &self.session.follower.store;
                let configuration = cursor.configuration;
                cursor.awaits_indexes =
                    store.read(|store| store.awaits_indexes(configuration)).await?;
                if !cursor.awaits_indexes {
                    self.begin_next_configuration().await?;
                }
            }
            self.draft_bytes += epoch.batches.iter().map(|it| it.record.len()).sum::<usize>();
            self.draft.epochs.push(epoch);
        }
        Ok(())
    }

    /// They are stored before any later epoch, which could not be reached without them.
    async fn save_late_receipts(&mut self) -> Result<()> {
        let (follower, receipts) =
            (&self.session.follower, std::mem::take(&mut self.assembler.late));
        if receipts.is_empty() {
            return Ok(());
        }
        let documents = follower.copy_documents().await?;
        let rerun = Rerun { copied: self.assembler.cursor.epoch(), documents, receipts };
        follower.clearance().await;
        let path = rerun.path(self.session.stretch);
        Ok(follower.backup.files.put(&path, Files::encode(&rerun)).await?)
    }

    /// Waits until all whole epochs are in the backup. `false` if another follower has overtaken it.
    async fn flush(&mut self) -> Result<bool> {
        self.send();
        while let Some(sent) = self.under_way.next().await {
            let Some(written) = sent? else { return Ok(false) };
            self.session.advance(written);
        }
        Ok(true)
    }

    async fn await_indexes(&mut self) -> Result<()> {
        let store = &self.session.follower.store;
        let configuration = self.assembler.cursor.configuration;
        while store.read(|store| store.awaits_indexes(configuration)).await? {
            sleep(INDEX_POLL).await;
        }
        self.begin_next_configuration().await?;
        self.draft.head.configuration = self.assembler.cursor.configuration;
        Ok(())
    }

    /// Batches that were logged beyond the end are read again, and count unless lanes are dealt anew.
    async fn begin_next_configuration(&mut self) -> Result<()> {
        let (follower, mut cursor) = (&self.session.follower, self.assembler.cursor.clone());
        self.draft.head.documents = follower.copy_documents().await?;
        cursor.awaits_indexes = false;
        let ended = cursor.configuration;
        let before = follower.store.read(|store| store.identity_in(ended)).await?.layout;
        let next = follower.store.read(|store| store.successor_of(ended)).await?;
        let next = next.context("the checkpoint store lacks the ledger's next configuration")?;
        cursor.configuration = next.configuration();
        cursor.checkpoint.deal_lanes(&before, &next.identity.layout, cursor.configuration);
        self.lanes = open_lanes(follower, &cursor);
        let has_ended = next.identity.configuration.has_ended;
        self.assembler = Assembler::new(follower.backup.ledger(), cursor, has_ended);
        Ok(())
    }

    /// Returns why the stretch ends here, if it does.
    fn take(&mut self, id: LaneId, read: Result<Records>) -> Result<Option<Cause>> {
        let (follower, lane) = (&self.session.follower, &mut self.lanes[usize::from(id.0)]);
        let Records { records, origin, .. } = match read.map_err(anyhow::Error::downcast) {
            Ok(read) => read,
            // The log may have been trimmed just after the backup's last batch.
            Err(Ok(ReadError::Trimmed { .. })) if lane.is_unchecked => {
                let last = &self.assembler.cursor.checkpoint.lanes[usize::from(id.0)];
                let doubted = self.session.reach.borrow().is_disputed.then_some(last.digest);
                *lane = Lane { doubted, ..open_lane(follower, id, last.log_offset, false) };
                return Ok(None);
            }
            Err(Ok(ReadError::Trimmed { .. })) => return Ok(Some(Cause::Dropped)),
            Err(Ok(ReadError::Lost { .. })) => return lane.judge_loss(id).map(Some),
            Err(Err(error)) => return Err(error),
        };
        if !records.is_empty() {
            let before = std::mem::replace(&mut lane.timeline, origin.timeline);
            self.has_new_timeline |= before != origin.timeline;
        }
        for (offset, stored) in records {
            let unpacked = self.unpacker.unpack(stored.clone());
            if std::mem::take(&mut lane.is_unchecked) {
                let chain =
                    Chain::after(follower.backup.ledger(), &self.assembler.cursor.checkpoint, id);
                if !chain.ends_with(&unpacked) {
                    return Ok(Some(Cause::OtherHistory(id)));
                }
            }
            self.assembler.take((id, offset), stored, &unpacked).with_context(|| {
                format!("cannot read offset {offset} of lane {id}; run the ledger's own release")
            })?;
        }
        lane.is_confirmed = !lane.is_unchecked && lane.doubted != Some(self.assembler.digest(id));
        Ok(None)
    }

    /// Takes ends that were asked for after the last record was read. It returns as [`Self::take`].
    fn note_ends(&mut self, lanes: &[LaneId], ends: Ends) -> Result<Option<Cause>> {
        let mut has_all = self.draft.epochs.is_empty()
            && self.under_way.is_empty()
            && self.assembler.is_drained();
        for (&lane, end) in lanes.iter().zip(ends.offsets) {
            match end.cmp(&self.assembler.read_to(lane)) {
                Less => return self.lanes[usize::from(lane.0)].judge_loss(lane).map(Some),
                Equal => self.assembler.note_end(lane),
                Greater => has_all = false,
            }
        }
        if let Some(time_ms) = ends.time_ms.filter(|_| has_all) {
            self.session.note_current(time_ms);
        }
        Ok(None)
    }

    fn send(&mut self) {
        if self.draft.epochs.is_empty() {
            return;
        }
        let after = self.assembler.cursor.clone();
        self.draft.head.after = after.clone();
        let (first, configuration) = (after.epoch().next(), after.configuration);
        let head = Head { first, configuration, ..self.draft.head.clone() };
        let chunk = std::mem::replace(&mut self.draft, Chunk { head, epochs: Vec::new() });
        (self.draft_bytes, self.sent_at) = (0, Instant::now());
        let follower = self.session.follower.clone();
        let sent = tokio::spawn(async move {
            let (path, bytes) = (chunk_path(chunk.head.stretch, chunk.head.first), chunk.encode());
            drop(chunk);
            write(&follower, &path, bytes).await.then_some((path, after))
        });
        self.under_way.push_back(AbortOnDropHandle::new(sent));
    }
}

/// Writes a chunk through any outage, and says whether the name holds this one. It replaces a damaged one.
async fn write(follower: &Follower, path: &str, bytes: Bytes) -> bool {
    loop {
        follower.clearance().await;
        let written = async {
            let stored = follower.backup.files.once().create(path, bytes.clone()).await?;
            if stored != bytes && Chunk::decode(&stored).is_err() {
                follower.clearance().await;
                return follower.backup.files.once().put(path, bytes.clone()).await.map(|()| true);
            }
            Ok(stored == bytes)
        };
        match written.await {
            Ok(is_own) => {
                follower.totals.lock().log.add(bytes.len());
                return is_own;
            }
            Err(error) => tracing::warn!("waiting for the backup's store: {error}"),
        }
        sleep(RETRY_AFTER).await;
    }
}
