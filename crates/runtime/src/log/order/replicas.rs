//! Hearing every replica before a lane goes on in a new timeline.
//!
//! Any one replica may be the only witness of batches that the lane has lost, and may have answered
//! clients from them. So a replica leaves a [`Deposition`] in the checkpoint store before it reads a
//! timeline, and the lane waits for each that was last known to read another. It does not wait for
//! one that has stopped cleanly, is restoring its tables or has never run: what those remember is in
//! their depositions. An operator can give up the others by name.
//!
//! A lane waits for the replicas of other shards too. They have not read it, but every epoch has a
//! batch of each lane. One that wakes would send its payloads of the lost epochs, and if this lane had
//! new batches for those by then, the two histories would mix before that replica could halt the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use ledgerline_checkpoints::{CheckpointStore, Deposition, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_engine::{LogPosition, ShardId};
use ledgerline_order_log::{Client, History};
use tokio::time::timeout;

use super::connect;
use super::last_read::{LAST_READ_FILE, LastRead};
use crate::status::listening;

const LEADER_PATIENCE: Duration = Duration::from_secs(60);

/// What some replicas have said about the timelines of their own shards' lanes.
#[derive(Default)]
pub(super) struct Hearing {
    /// The records that idle ones remember, each with its witness.
    pub read: Vec<(LogPosition, String)>,
    /// Those that may remember more than the timelines hold.
    pub awaited: Vec<String>,
}

impl Hearing {
    /// Hears every shard about its lanes as they are now. It waits until each lane has a leader, as
    /// one that has none may be about to resume.
    pub async fn of_all(
        client: &Client,
        identity: &Identity,
        store: &CheckpointStore,
    ) -> Result<Hearing> {
        let hear = |shard| async move {
            let lanes = identity.layout.lanes_of(shard);
            let histories = join_all(lanes.map(|lane| client.history(lane.0))).await;
            let unused = histories.iter().filter(|it| is_unused(it));
            let timelines = Vec::from_iter(unused.map(History::timeline));
            Hearing::of((identity, shard), &timelines, store).await
        };
        let mut all = Hearing::default();
        for hearing in try_join_all(identity.layout.all_shards().map(hear)).await? {
            all.read.extend(hearing.read);
            all.awaited.extend(hearing.awaited);
        }
        Ok(all)
    }

    async fn of(
        (identity, shard): (&Identity, ShardId),
        timelines: &[u64],
        store: &CheckpointStore,
    ) -> Result<Hearing> {
        let accepted = patiently(|| store.log_losses()).await?.accepted;
        let mut hearing = Hearing::default();
        for member in identity.configuration.members.iter().filter(|it| it.id.shard == shard) {
            let name = &member.name;
            match patiently(|| store.deposition(name, accepted)).await? {
                Deposition::Idle(read) => {
                    hearing.read.extend(read.into_iter().map(|it| (it, name.clone())));
                }
                Deposition::Reading(checked) if timelines.iter().all(|it| checked.contains(it)) => {
                }
                Deposition::Reading(_) => hearing.awaited.push(name.clone()),
            }
        }
        Ok(hearing)
    }
}

/// Whether the lane has resumed and has no record since, so that it may not have been checked.
pub(super) fn is_unused(history: &History) -> bool {
    history.resumed_at() == Some(history.end())
}

/// Says how to go on while a lane waits for these nodes.
pub(super) fn waiting_for(nodes: &[String]) -> String {
    format!(
        "the order log has resumed after a restart of its servers, and takes no events until node {} \
         has checked it, as only a node's disk may show that batches are lost. Start that node, on \
         an empty folder if its disk is lost. If it is gone for good, run `order-log recover \
         --without {}`",
        nodes.join(" and "),
        nodes.join(" --without ")
    )
}

/// The replicas of a shard that lanes wait for just now.
pub async fn awaited_replicas(
    client: &Client,
    (identity, shard): (&Identity, ShardId),
    store: &CheckpointStore,
) -> Result<Vec<String>> {
    let mut timelines = Vec::new();
    for lane in identity.layout.lanes_of(shard) {
        let history = timeout(LEADER_PATIENCE, client.history(lane.0)).await;
        let history = history.with_context(|| format!("lane {lane} has no leader"))?;
        timelines.extend(is_unused(&history).then(|| history.timeline()));
    }
    Ok(Hearing::of((identity, shard), &timelines, store).await?.awaited)
}

/// Tells the store what the disk of a node remembers, while that node has no replica.
pub(crate) async fn stand_down(
    own: &NodeConfig,
    ledger: u64,
    store: &CheckpointStore,
) -> Result<()> {
    let accepted_losses = store.log_losses().await?.accepted;
    let path = own.dir.join(LAST_READ_FILE);
    let last_read = LastRead { path, ledger, accepted_losses: Arc::new(accepted_losses.into()) };
    let idle = Deposition::Idle(last_read.load().await?);
    if store.deposition(&own.name, accepted_losses).await? != idle {
        store.depose(&own.name, accepted_losses, &idle).await?;
    }
    Ok(())
}

/// Lets lanes resume without hearing this node, until it runs again.
pub async fn go_on_without_node(
    config: &Config,
    store: &CheckpointStore,
    name: &str,
) -> Result<()> {
    let identity = store.current_identity().await?;
    let (id, node) = identity.configure(config).member(name).map(|(id, it)| (id, it.clone()))?;
    let accepted = store.log_losses().await?.accepted;
    if let Deposition::Idle(_) = store.deposition(name, accepted).await? {
        return Ok(());
    }
    // A node that has checked the lanes would read on, with nobody waiting for it the next time.
    if !listening([&node.http].into_iter()).await.is_empty() {
        let client = connect(config, identity.ledger, store).await?;
        ensure!(
            awaited_replicas(&client, (&identity, id.shard), store).await?.contains(&node.name),
            "node {name} still runs at {}, and no lane waits for it",
            node.http
        );
    }
    Ok(store.depose(name, accepted, &Deposition::Idle(Vec::new())).await?)
}
