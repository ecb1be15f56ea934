//! A backup's epochs, as the order log of a replica that replays them.
//!
//! The replica checks each receipt as it always does. Only the first receipt of each batch was kept,
//! so claims have done their work. All are therefore given under one claim of this very build, and each
//! just before its batch, so that the replica never has to search for one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use ledgerline_backup::{LoggedBatch, Route};
use ledgerline_config::identity::Identity;
use ledgerline_engine::Input;
use ledgerline_protocol::receipt::Round;
use ledgerline_protocol::{Build, Checkpoint, Claim, Epoch, LaneId, Receipt, Receipts, ShardId};
use ledgerline_support::packing::Unpacker;
use ledgerline_support::{Inputs, Tasks, supervise};
use parking_lot::Mutex;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio_util::task::AbortOnDropHandle;

use crate::log::Order;

const ANSWER_BYTES: usize = 1 << 20;
const ANSWER_RECORDS: usize = 64;

/// The epochs that a replay takes from a backup. Its clones share their notes.
#[derive(Clone)]
pub struct BackedUp {
    route: Route,
    pub(super) notes: Arc<Mutex<Notes>>,
}

#[derive(Default)]
pub(super) struct Notes {
    /// Those that gave the receipts.
    pub builds: BTreeSet<Build>,
    /// The epochs in which a batch had no receipt to be checked against.
    pub unchecked: BTreeSet<Epoch>,
}

impl BackedUp {
    pub(super) fn new(route: Route) -> BackedUp {
        BackedUp { route, notes: Arc::default() }
    }

    /// A shard's lanes from `checkpoint` on, until the route or the configuration ends.
    pub(crate) async fn open(
        &self,
        (identity, shard): (&Identity, ShardId),
        checkpoint: &Checkpoint,
        inputs: &Inputs,
    ) -> Result<BackupLog> {
        let build = Build(crate::poison::build().await?);
        let highest = checkpoint.lanes.iter().map(|state| state.claim).max().unwrap_or_default();
        inputs.send(Input::LogEndsAt(self.route.epoch));
        let (mut tasks, mut lanes) = (Tasks::new(), BTreeMap::new());
        for id in identity.layout.lanes_of(shard) {
            // A replica asks again only once it has its answer, and its window bounds its receipts.
            let ((read, reads), (add, added)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let lane = Lane {
                epochs: self.clone(),
                ledger: identity.ledger,
                id,
                claim: highest.outbid_by(build),
                last: Some((checkpoint.epoch, checkpoint.lanes[0].digest)),
                unpacker: Unpacker::default(),
            };
            let offset = checkpoint.lanes[usize::from(id.0)].log_offset;
            tasks.spawn(lane.answer(offset, (reads, added), inputs.clone()));
            lanes.insert(id, (read, add));
        }
        Ok(BackupLog { lanes, _tasks: supervise(tasks, inputs) })
    }
}

pub(crate) struct BackupLog {
    /// Whether each read is only for receipts, and the receipts that the replica appends.
    lanes: BTreeMap<LaneId, (UnboundedSender<bool>, UnboundedSender<Bytes>)>,
    _tasks: AbortOnDropHandle<()>,
}

impl Order for BackupLog {
    fn read(&self, lane: LaneId, _offset: i64, only_receipts: bool) {
        _ = self.lanes[&lane].0.send(only_receipts);
    }

    fn append(&self, lane: LaneId, record: Bytes) {
        if Receipts::are_in(&record) {
            _ = self.lanes[&lane].1.send(record);
        }
    }
}

struct Lane {
    epochs: BackedUp,
    ledger: u64,
    id: LaneId,
    claim: Claim,
    /// The last epoch that the replica was given, with lane 0's digest. `None` once it has them all.
    last: Option<(Epoch, u64)>,
    unpacker: Unpacker,
}

impl Lane {
    /// Records get their offsets as they are given, and none is given twice.
    async fn answer(
        mut self,
        first_offset: i64,
        (mut reads, mut added): (UnboundedReceiver<bool>, UnboundedReceiver<Bytes>),
        inputs: Inputs,
    ) -> Result<()> {
        let (mut offsets, mut has_searched) = (first_offset.., false);
        let mut records = vec![self.receipts(Vec::new())];
        while let Some(only_receipts) = reads.recv().await {
            if !only_receipts {
                self.read(&mut records).await?;
            } else if !std::mem::replace(&mut has_searched, true) {
                // With an empty answer, the replica would take itself to have all batches too.
                records.push(self.receipts(Vec::new()));
            }
            while records.is_empty() || !added.is_empty() {
                let Some(own) = added.recv().await else { return Ok(()) };
                let receipts = Receipts::decode(self.ledger, self.id, &own)?;
                let epochs = receipts.into_iter().flat_map(|it| it.list).map(|it| it.epoch);
                self.epochs.notes.lock().unchecked.extend(epochs);
                records.push(own);
            }
            let numbered = records.drain(..).zip(&mut offsets).map(|(it, offset)| (offset, it));
            let at_end = only_receipts || self.last.is_none();
            inputs.send(Input::Log { lane: self.id, records: numbered.collect(), at_end });
        }
        Ok(())
    }

    async fn read(&mut self, records: &mut Vec<Bytes>) -> Result<()> {
        let (route, mut bytes) = (&self.epochs.route, 0);
        while let Some((before, digest)) = self.last
            && bytes < ANSWER_BYTES
            && records.len() < ANSWER_RECORDS
        {
            let epoch = before.next();
            let logged = route.log.epoch(epoch, route.epoch).await?;
            ensure!(
                logged.follows == digest && usize::from(self.id.0) < logged.batches.len(),
                "the backup's epoch {epoch} does not follow the one before it; run `backup verify`"
            );
            let LoggedBatch { record, receipt } = logged.batches[usize::from(self.id.0)].clone();
            if let Some((receipt, build)) =
                receipt.filter(|_| !planted!("a-restore-checks-no-receipt"))
            {
                self.epochs.notes.lock().builds.insert(build);
                // Waivers have done their work too, and the replica may know of later ones.
                let round = Round { waivers: u32::MAX.into(), ..receipt.round };
                records.push(self.receipts(vec![Receipt { round, ..receipt }]));
            }
            let batch = self.unpacker.unpack(record);
            bytes += batch.len();
            records.push(batch);
            let goes_on = epoch < route.epoch && !logged.ends_configuration;
            self.last = goes_on.then_some((epoch, logged.digest));
        }
        Ok(())
    }

    fn receipts(&self, list: Vec<Receipt>) -> Bytes {
        Receipts { claim: self.claim, list }.encode(self.ledger, self.id)
    }
}
