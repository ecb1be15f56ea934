//! A replica's use of the order log on the log servers.
//!
//! Appending is best effort, because the engine repeats what does not show up and skips what shows
//! up twice. Only reading says that a batch is durable: a log server hands out a record only once a
//! majority of its lane's group has fsynced it.

mod arbiter;
mod clocks;
mod creation;
mod halted;
mod judge;
mod last_read;
mod lookout;
mod reach;
mod reader;
mod recover;
mod replicas;
mod servers;
mod store_copies;
mod store_moves;
mod testimony;
mod twins;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_checkpoints::{Deposition, patiently};
use ledgerline_engine::Input;
use ledgerline_kafka_connector::Provenance;
use ledgerline_order_log::{Client, ClockReadings, LARGE_RECORD_BYTES};
use ledgerline_protocol::{Checkpoint, Epoch, LaneId};
pub use ledgerline_support::packing::{Packer, Unpacker};
use ledgerline_support::{Alert, Bulletins, CaughtUp, Tasks, wire};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{Mutex, broadcast, mpsc, watch};
use tokio::task::spawn_blocking;

pub use self::arbiter::ArbiterStore;
pub(crate) use self::halted::HaltedLog;
pub use self::halted::{last_whole_epoch, read_halted_lane};
pub use self::last_read::LAST_READ_FILE;
use self::last_read::{LastRead, Notes};
use self::reader::Reader;
pub(crate) use self::recover::check_log_holds_newest;
pub use self::recover::{Recovery, recover};
pub use self::replicas::{awaited_replicas, go_on_without_node};
pub(crate) use self::replicas::{depose_ahead, stand_down};
pub use self::servers::{add_lanes, apply, connect, follow_servers, go_on_without};
use self::store_copies::Elsewhere;
use self::witnesses::Witnesses;
use super::cluster::Setup;

/// Far more than a replica has in flight. A batch that is dropped beyond this is appended again by
/// the replica.
const MAX_QUEUED_BATCHES: usize = 32;
/// Packing this much takes about 0.2 ms.
const ASIDE_FROM_BYTES: usize = 128 << 10;
const TRIM_RETRY: Duration = Duration::from_secs(5);

/// The lanes of one shard.
pub struct OrderLog {
    client: Client,
    witnesses: Arc<Witnesses>,
    lanes: BTreeMap<LaneId, Lane>,
    caught_up: CaughtUp,
    provenance: watch::Receiver<Provenance>,
    /// For each of those lanes, the offset before which nothing is needed.
    retired: watch::Sender<Vec<(LaneId, i64)>>,
    elsewhere: watch::Receiver<Elsewhere>,
    /// What the store lacks, if it is a copy that was left behind.
    missing_marks: watch::Receiver<Vec<String>>,
    store_url: String,
    replication: usize,
    pub(super) clock_readings: watch::Receiver<ClockReadings>,
}

struct Lane {
    appends: mpsc::Sender<Bytes>,
    reads: mpsc::UnboundedSender<(i64, bool)>,
    /// The replica has taken in every record before this offset.
    taken: watch::Sender<i64>,
}

impl OrderLog {
    /// For a new ledger, this first waits for every log server, and creates the lanes.
    pub(super) async fn start(setup: &Arc<Setup>, tasks: &mut Tasks) -> Result<OrderLog> {
        let Setup { config, identity, own, shard, checkpoint_store, .. } = &**setup;
        let client = {
            let _its_thread = wire(0).enter();
            config.log_client(identity.ledger)?
        };
        let find = creation::find_or_create(&client, config, identity, checkpoint_store);
        let recall = async {
            let accepted = patiently(|| checkpoint_store.log_losses()).await?.accepted;
            Ok((accepted, patiently(|| checkpoint_store.deposition(&own.name, accepted)).await?))
        };
        let ((), (accepted, deposed)) = match setup.has_deposed {
            true => tokio::try_join!(find, recall)?,
            false => (find.await?, recall.await?),
        };
        let (follower, listed, store) =
            (client.clone(), config.log_servers.clone(), checkpoint_store.clone());
        tasks.spawn(async move {
            let configure =
                |servers: Option<Vec<_>>| servers.iter().for_each(|it| follower.configure(it));
            match follow_servers(&listed, &store, configure).await {}
        });
        let inherited = match &deposed.0 {
            Deposition::Reading(timelines) if setup.has_deposed => timelines.clone(),
            _ => Vec::new(),
        };
        let last_read = LastRead {
            path: own.dir.join(LAST_READ_FILE),
            ledger: identity.ledger,
            accepted_losses: Arc::new(accepted.into()),
        };
        last_read.create().await?;
        let Notes { read: on_disk, ran } = last_read.load().await?.and_deposed(&deposed);
        let read = on_disk.iter().map(|&position| (position.lane, position)).collect();
        let (noted, provenance) =
            watch::channel(Provenance { read, is_listing: true, ..Provenance::default() });
        let (wanted, resumptions) = mpsc::unbounded_channel();
        let witnesses = Arc::new(Witnesses {
            client: client.clone(),
            setup: setup.clone(),
            provenance: noted,
            ran: watch::Sender::new(ran),
            deposed: Mutex::default(),
            inherited: inherited.into(),
            checked: watch::Sender::default(),
            wanted,
            accepted_losses: last_read.accepted_losses.clone(),
            judged: watch::Sender::default(),
            awaited: watch::Sender::default(),
        });
        // The check of its lanes holds any other replica back until it has deposed. This one would
        // run epochs at once, while the store still says that no lane need wait for it.
        let stands = !witnesses.inherited.lock().is_empty();
        if identity.layout.lanes_of(*shard).next().is_none() && !stands {
            witnesses.depose(&[]).await?;
        }
        tasks.spawn_on(last_read.keep((provenance.clone(), witnesses.ran.subscribe())), wire(0));
        tasks.spawn(witnesses.clone().run(on_disk, resumptions));
        tasks.spawn(witnesses.clone().testify_on_other_lanes());
        let (sharers, own_setup) = (watch::Sender::default(), setup.clone());
        let found = sharers.subscribe();
        tasks.spawn(async move { lookout::keep(&own_setup, found).await });

        let caught_up = CaughtUp::new(identity.layout.lanes);
        let mark = rand::random();
        let lanes = identity.layout.lanes_of(*shard).map(|id| {
            let (appends, batches) = mpsc::channel(MAX_QUEUED_BATCHES);
            // A replica asks again only once it has its answer, which bounds this queue.
            let (reads, requests) = mpsc::unbounded_channel();
            let (appender, own) = (client.clone(), setup.clone());
            let append = async move {
                // A replay may be of a backup, and must not have the real store left behind.
                if !own.only_replays {
                    store_moves::claim(&appender, id, &own.checkpoint_store, mark).await?;
                }
                append_packed(appender, id, batches, &own.bulletins).await
            };
            tasks.spawn_on(append, wire(0));
            let reader =
                Reader { witnesses: witnesses.clone(), lane: id, caught_up: caught_up.clone() };
            tasks.spawn_on(reader.run(requests), wire(0));
            (id, Lane { appends, reads, taken: watch::Sender::default() })
        });
        let lanes = lanes.collect();
        let records = setup.bulletins.siblings_records.subscribe();
        tasks.spawn_on(expect_records(client.clone(), records), wire(0));
        let retired = watch::Sender::default();
        let (compared, elsewhere) = watch::channel(None);
        // A replay borrows the nodes' names, and must leave their tokens alone.
        if !setup.only_replays {
            let token = watch::Sender::new(None);
            tasks.spawn(store_copies::announce(setup.clone(), token.clone()));
            tasks.spawn(twins::undo(witnesses.clone(), token));
        }
        tasks.spawn(store_copies::compare(setup.clone(), compared, sharers));
        let (missed, missing_marks) = watch::channel(Vec::new());
        // A replay may be of a backup, whose checkpoints the real store never gets.
        if !setup.only_replays {
            let (retired, elsewhere) = (retired.subscribe(), elsewhere.clone());
            tasks.spawn(trim_retired(witnesses.clone(), retired, elsewhere, missed));
        }
        let store_url = checkpoint_store.url().into();
        tasks.spawn(hold_events_while_full(client.clone(), setup.clone()));
        tasks.spawn(reach::report(client.clone(), setup.clone()));
        Ok(OrderLog {
            replication: setup.config.log_replication(),
            clock_readings: clocks::follow(&client, tasks),
            client,
            witnesses,
            lanes,
            caught_up,
            provenance,
            retired,
            elsewhere,
            missing_marks,
            store_url,
        })
    }

    pub(super) fn append(&self, lane: LaneId, batch: Bytes) {
        let _dropped_if_full = self.lanes[&lane].appends.try_send(batch);
    }

    pub(super) fn read(&self, lane: LaneId, offset: i64, only_receipts: bool) {
        let Lane { reads, taken, .. } = &self.lanes[&lane];
        let _ = reads.send((offset, only_receipts));
        if !only_receipts {
            taken.send_replace(offset);
        }
    }

    /// Every epoch has a batch in every lane, so one lane's leader can tell.
    pub(super) fn until_read(&self) -> Option<impl Future<Output = ()> + use<>> {
        let (&LaneId(lane), Lane { taken, .. }) = self.lanes.first_key_value()?;
        let (client, mut taken) = (self.client.clone(), taken.subscribe());
        Some(async move {
            let end = client.history(lane).await.end();
            if taken.wait_for(|&taken| taken >= end).await.is_err() {
                std::future::pending().await
            }
        })
    }

    pub(super) fn has_unused_lane(&self) -> impl Future<Output = bool> + use<> {
        let (client, lanes) = (self.client.clone(), self.witnesses.setup.identity.layout.lanes);
        async move {
            let histories = join_all((0..lanes).map(|lane| client.history(lane))).await;
            histories.iter().any(replicas::is_unused)
        }
    }

    pub(super) fn ran(&self, epoch: Epoch) {
        self.witnesses.ran.send_modify(|last| *last = epoch.max(*last));
    }

    pub(super) fn retire(&self, oldest_kept: &Checkpoint) {
        let ours = oldest_kept.lanes.iter().filter(|it| self.lanes.contains_key(&it.lane));
        let offsets = ours.flat_map(|state| {
            let retired = state.retired.iter().map(|it| (it.lane, it.log_offset));
            let excess = if planted!("the-order-log-is-trimmed-too-far") { 20 } else { 0 };
            retired.chain([(state.lane, state.log_offset + excess)])
        });
        self.retired.send_replace(offsets.filter(|(_, offset)| *offset > 0).collect());
    }

    pub(super) fn caught_up(&self) -> CaughtUp {
        self.caught_up.clone()
    }

    /// A replica that could not append cannot stand in for its sibling, though it may be idle.
    pub(super) fn problem(&self) -> Option<String> {
        if self.witnesses.are_awaited() {
            return Some("its lanes have resumed, and wait for their witnesses".into());
        }
        let lane = self.lanes.keys().find(|lane| !self.client.reaches_leader(lane.0))?;
        Some(format!(
            "it reaches no leader of lane {lane} of the order log; check the log servers, and the \
             network to them"
        ))
    }

    pub(super) fn leader_of(&self, lane: LaneId) -> Option<String> {
        self.client.leader_of(lane.0)
    }

    pub(super) fn silent_servers(&self) -> Vec<String> {
        self.client.silent_servers()
    }

    pub(super) fn clocks(&self) -> Vec<(String, u64)> {
        self.client.clocks()
    }

    pub(super) fn are_a_quorum(&self, servers: usize) -> bool {
        let lane = self.lanes.keys().next().map_or(0, |lane| lane.0);
        self.client.are_a_quorum(servers, lane, self.replication)
    }

    pub(super) fn provenance(&self) -> watch::Receiver<Provenance> {
        self.provenance.clone()
    }

    pub(super) fn alerts(&self) -> impl Iterator<Item = Alert> {
        let elsewhere = self.elsewhere.borrow().clone().unwrap_or_default();
        let unchecked = self.witnesses.problems(!elsewhere.is_empty());
        let problems = self.client.problems().into_iter().chain(unchecked).map(|message| Alert {
            kind: "order_log".into(),
            subject: "log servers".into(),
            message,
        });
        let moved = store_moves::alert(&self.store_url, &self.missing_marks.borrow());
        problems
            .chain(elsewhere.into_iter().map(|node| store_copies::alert(&self.store_url, node)))
            .chain(moved)
    }
}

/// Compresses off the engine's thread, and keeps the batches in order.
///
/// Siblings get each large record from here. A few log servers serve all nodes, so their network is the
/// first to fill.
async fn append_packed(
    client: Client,
    lane: LaneId,
    mut batches: mpsc::Receiver<Bytes>,
    bulletins: &Bulletins,
) -> Result<()> {
    let mut packer = Packer::default();
    while let Some(batch) = batches.recv().await {
        let record;
        (record, packer) =
            aside_if_large(batch.len(), move || (packer.pack(&batch), packer)).await?;
        if client.is_under_way(lane.0, &record) {
            continue;
        }
        if record.len() >= LARGE_RECORD_BYTES {
            _ = bulletins.own_records.send((lane, record.clone()));
        }
        client.append(lane.0, record);
    }
    Ok(())
}

/// Packs or unpacks so many bytes, on another thread if they would hold up this one's connections.
async fn aside_if_large<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    Ok(if bytes < ASIDE_FROM_BYTES { work() } else { spawn_blocking(work).await? })
}

async fn expect_records(
    client: Client,
    mut records: broadcast::Receiver<(LaneId, Bytes)>,
) -> Result<()> {
    loop {
        match records.recv().await {
            Ok((lane, record)) => client.expect(lane.0, record),
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return Ok(()),
        }
    }
}

/// Only a checkpoint makes room in a full log, and its batch must follow those that are under way. So
/// the replica takes no new events, and what it still appends may use the log servers' reserve.
///
/// Any full lane holds all others too, since each of their epochs needs a batch of it.
async fn hold_events_while_full(client: Client, setup: Arc<Setup>) -> Result<()> {
    let mut is_full = true;
    loop {
        client.await_fullness(setup.identity.layout.lanes, is_full).await;
        setup.inputs.send(Input::LogIsFull(is_full));
        client.use_reserve(is_full);
        is_full = !is_full;
    }
}

async fn trim_retired(
    witnesses: Arc<Witnesses>,
    mut retired: watch::Receiver<Vec<(LaneId, i64)>>,
    mut elsewhere: watch::Receiver<Elsewhere>,
    missing_marks: watch::Sender<Vec<String>>,
) -> Result<()> {
    let Setup { identity, shard, checkpoint_store, .. } = &*witnesses.setup;
    while retired.changed().await.is_ok() {
        // A trim would hide what a restored log holds in place of the checkpoint's batches.
        witnesses.admit(None).await;
        let _ = elsewhere.wait_for(|nodes| nodes.as_ref().is_some_and(Vec::is_empty)).await;
        let lanes = retired.borrow_and_update().clone();
        let own = identity.layout.lanes_of(*shard);
        missing_marks.send_replace(
            store_moves::signs_of_a_move(&witnesses.client, own, checkpoint_store).await?,
        );
        // Another node may have noted a split since this one last read the notes.
        let is_split = !store_copies::noted_elsewhere(&witnesses.setup).await?.is_empty();
        if is_split || !missing_marks.borrow().is_empty() {
            tokio::time::sleep(TRIM_RETRY).await;
            retired.mark_changed();
            continue;
        }
        let trims = lanes.into_iter().map(async |(lane, offset)| {
            witnesses.client.trim(lane.0, offset).await.inspect_err(|error| {
                tracing::warn!("the retired records of lane {lane} stay for now: {error}");
            })
        });
        if join_all(trims).await.iter().any(Result::is_err) {
            tokio::time::sleep(TRIM_RETRY).await;
            retired.mark_changed();
        }
    }
    Ok(())
}
