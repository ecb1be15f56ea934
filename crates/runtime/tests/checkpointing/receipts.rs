//! A backup's follower, with an order log that is played by the test.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use ledgerline_backup::{Backup, Follower, LogSource, Moment, Settings};
use ledgerline_checkpoints::SortedPart;
use ledgerline_config::CheckpointsConfig;
use ledgerline_order_log::Records;
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::receipt::Round;
use ledgerline_protocol::{Claim, Digest, Epoch, LaneId, Read, Receipt, Receipts, ShardId, Ticket};
use tempfile::tempdir;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::fixture::*;
use crate::ledger::*;

/// Many times as long as a follower waits before it takes a lane for quiet.
const SILENCE: Duration = Duration::from_secs(4);

/// Lane 0 holds a batch and its receipt, but its reader loses its server between them.
struct Faltering {
    /// Each lane's batch.
    batches: Vec<Bytes>,
    receipt: Bytes,
    has_checkpoint: CancellationToken,
}

impl LogSource for Faltering {
    fn read(&self, lane: LaneId, from: i64) -> BoxStream<'static, anyhow::Result<Records>> {
        let mut records = vec![self.batches[usize::from(lane.0)].clone()];
        records.extend((lane.0 == 0).then(|| self.receipt.clone()));
        let has_checkpoint = self.has_checkpoint.clone();
        let deliver = move |(offset, record)| {
            let has_checkpoint = has_checkpoint.clone();
            async move {
                if offset > 0 {
                    has_checkpoint.cancelled().await;
                    sleep(SILENCE).await;
                }
                Ok(Records { records: vec![(offset, record)], at_end: true, ..Records::default() })
            }
        };
        let records = stream::iter((0..).zip(records).skip(from as usize));
        records.then(deliver).chain(stream::pending()).boxed()
    }

    fn end(&self, lane: LaneId) -> BoxFuture<'static, anyhow::Result<i64>> {
        future::ok(if lane.0 == 0 { 2 } else { 1 }).boxed()
    }

    fn now_ms(&self) -> Option<u64> {
        Some(ledgerline_backup::now_ms())
    }
}

#[tokio::test]
async fn a_follower_gives_up_no_receipt_because_its_reader_is_silent() {
    let folder = tempdir().unwrap();
    let ledger = Ledger::create(folder.path(), 1).await;
    let (id, epoch, mut part) = (ledger.identity.ledger, Epoch(1), ledger.part(1, &Changes::new()));
    let read = [Read::of_keys(Ticket::FIRST, Vec::new())];
    let batches = Vec::from_iter(part.lanes.iter_mut().map(|state| {
        let reads = if state.lane.0 == 0 { &read[..] } else { &[] };
        let header = Header { lane: state.lane, epoch, follows: state.digest, ..Header::default() };
        let (batch, digest) = Batch::encode(id, header, Sections { reads, ..Sections::default() });
        (state.digest, state.log_offset) = (digest, 1);
        batch
    }));
    let (round, digest) = (Round { waivers: 0, verdicts: 0 }, Digest { values: 1, names: Some(1) });
    let receipts =
        Receipts { claim: Claim::default(), list: vec![Receipt { epoch, round, digest }] };
    let (receipt, has_checkpoint) = (receipts.encode(id, LaneId(0)), CancellationToken::new());
    let log = Arc::new(Faltering { batches, receipt, has_checkpoint });

    let url = folder.path().join("backup").to_str().unwrap().into();
    let location = CheckpointsConfig { url, ..CheckpointsConfig::default() };
    let day = Duration::from_secs(24 * 3600);
    let settings = Settings {
        keep: ledgerline_backup::Keep::Unchanged,
        archive_for: day,
        archive_bytes: 1 << 30,
        has_chosen_on_lease: true,
    };
    let follower =
        Follower::new((ledger.checkpoint_store.clone(), log.clone()), &location, settings)
            .await
            .unwrap();
    let copied = async {
        await_epochs(&location, Epoch(0)).await;
        ledger.checkpoint_store.upload_part(ShardId(0), &SortedPart::new(&part)).await.unwrap();
        log.has_checkpoint.cancel();
        await_epochs(&location, epoch).await;
        let route =
            Backup::open(&location).await.unwrap().route_to(Moment::Epoch(epoch)).await.unwrap();
        route.log.epoch(epoch, epoch).await.unwrap()
    };
    tokio::select! {
        ended = follower.run(future::pending()) => panic!("the follower ended: {:?}", ended.err()),
        logged = timeout(PATIENCE, copied) => assert!(logged.unwrap().batches[0].receipt.is_some()),
    }
}

/// Waits until the backup leads from the ledger's start to `last`.
async fn await_epochs(location: &CheckpointsConfig, last: Epoch) {
    let spans = async || Backup::open(location).await?.spans().await;
    while !spans().await.is_ok_and(|all| all.iter().any(|span| span.epochs == (Epoch(0)..=last))) {
        sleep(Duration::from_millis(20)).await;
    }
}
