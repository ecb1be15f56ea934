//! Hearing every replica before a lane goes on in a new timeline.
//!
//! Any one replica may be the only witness of batches that the lane has lost, and may have answered
//! clients from them. So a replica leaves a [`Deposition`] in the checkpoint store before it reads a
//! timeline, and the lane waits for each that was last known to read another. It does not wait for
//! one that has stopped cleanly, is restoring its tables or has never run: what those remember is in
//! their depositions. An operator can give up the others by name.
//!
//! Every lane that has resumed waits for the replicas of every shard, until each has
//! [spoken](super::testimony) on all those lanes. An epoch has a batch of each lane, so any replica that
//! has run it is a witness. One that wakes would also send its payloads of the lost epochs, and if a
//! lane had new batches for those by then, the two histories would mix.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use ledgerline_checkpoints::{
    CheckpointStore, Deposition, KnownDepositions, patience_of, patiently,
};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_order_log::{Client, History};
use ledgerline_protocol::{Epoch, LaneId, LogPosition, ShardId};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::connect;
use super::last_read::{LAST_READ_FILE, LastRead, Notes};
use crate::log::cluster::Setup;
use crate::status::listening;

const LEADER_PATIENCE: Duration = Duration::from_secs(60);

/// What the replicas have said about the lanes that have resumed.
#[derive(Default)]
pub(super) struct Hearing {
    /// The records that idle ones remember, each with its witness.
    pub read: Vec<(LogPosition, String)>,
    /// The last epoch that any of them has run, with its witness.
    pub ran: (Epoch, String),
    /// Those that may remember more than the timelines hold.
    pub awaited: Vec<String>,
}

impl Hearing {
    /// Hears every replica about the lanes as they are now. It waits until each lane has a leader, as
    /// one that has none may be about to resume.
    pub async fn of_all(
        client: &Client,
        Setup { identity, checkpoint_store: store, bulletins, .. }: &Setup,
        known: &mut KnownDepositions,
    ) -> Result<Hearing> {
        let histories = join_all(identity.layout.all_lanes().map(|it| client.history(it.0))).await;
        let shards = Vec::from_iter(identity.layout.all_shards());
        let rank = identity.layout.all_nodes().filter(|&node| node < bulletins.own).count();
        Hearing::of((identity, &shards), &histories, store, (known, patience_of(rank))).await
    }

    async fn of(
        (identity, shards): (&Identity, &[ShardId]),
        histories: &[History],
        store: &CheckpointStore,
        (known, patience): (&mut KnownDepositions, Duration),
    ) -> Result<Hearing> {
        let accepted = patiently(|| store.log_losses()).await?.accepted;
        let unused = histories.iter().filter(|it| is_unused(it)).map(History::timeline);
        let members = identity.configuration.members.iter();
        let names = members.filter(|it| shards.contains(&it.id.shard)).map(|it| &it.name);
        let (asked, known) =
            (&Vec::from_iter(names.clone().map(String::as_str)), &Mutex::new(known));
        let ask = || async move {
            store.depositions(asked, accepted, *known.lock().await, patience).await
        };
        let said = patiently(ask).await?;
        let mut hearing = Hearing::default();
        for (name, (deposition, ran)) in names.zip(said) {
            hearing.ran = hearing.ran.max((ran, name.clone()));
            match deposition {
                Deposition::Idle(read) => {
                    hearing.read.extend(read.into_iter().map(|it| (it, name.clone())));
                }
                Deposition::Reading(named) if unused.clone().all(|it| named.contains(&it)) => {}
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

/// Says how to go on while a lane waits for these nodes. If the store is split they may well run, and
/// this node need not know which of them use the other copy, so none is to be given up.
pub(super) fn waiting_for(nodes: &[String], is_store_split: bool) -> String {
    if is_store_split {
        return format!(
            "the order log has resumed after a restart of its servers, and takes no events until node \
             {} has checked it. A node on another copy of the checkpoint store cannot be heard, so \
             first give every node the same [checkpoints], and restart those that had the wrong one",
            nodes.join(" and ")
        );
    }
    format!(
        "the order log has resumed after a restart of its servers, and takes no events until node {} \
         has checked it, as only a node's disk may show that batches are lost. Start that node, on \
         an empty folder if its disk is lost. If it is gone for good, see to it that it is \
         stopped, and run `order-log recover --without {} --node-stopped`",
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
    let ask = async |lane: LaneId| {
        let history = timeout(LEADER_PATIENCE, client.history(lane.0)).await;
        history.with_context(|| format!("lane {lane} has no leader"))
    };
    let histories = try_join_all(identity.layout.all_lanes().map(ask)).await?;
    let alone = (&mut KnownDepositions::default(), Duration::ZERO);
    Ok(Hearing::of((identity, &[shard]), &histories, store, alone).await?.awaited)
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
    let deposed = store.deposition(&own.name, accepted_losses).await?;
    let Notes { read, ran } = last_read.load().await?.and_deposed(&deposed);
    let idle = (Deposition::Idle(read), ran);
    // Another ledger's node of this name would take these notes for its own.
    if deposed != idle && store.identity().await?.is_some_and(|it| it.ledger == ledger) {
        store.depose(&own.name, accepted_losses, &idle).await?;
    }
    Ok(())
}

/// Tells the store that a node which stands by will read the lanes as they are now, and says whether it has.
/// One that remembers any record must first check that against the lanes, and so deposes only as a replica.
pub(crate) async fn depose_ahead(
    (own, next): (&NodeConfig, &Identity),
    store: &CheckpointStore,
    config: &Config,
) -> Result<bool> {
    let accepted_losses = store.log_losses().await?.accepted;
    let (path, ledger) = (own.dir.join(LAST_READ_FILE), next.ledger);
    let last_read = LastRead { path, ledger, accepted_losses: Arc::new(accepted_losses.into()) };
    let deposed = store.deposition(&own.name, accepted_losses).await?;
    let Notes { read, ran } = last_read.load().await?.and_deposed(&deposed);
    if !read.is_empty() || ran > Epoch(0) {
        return Ok(false);
    }
    let client = connect(config, ledger, store).await?;
    let histories = join_all(next.layout.all_lanes().map(|lane| client.history(lane.0))).await;
    if histories.iter().any(is_unused) {
        return Ok(false);
    }
    let reading = (Deposition::Reading(histories.iter().map(History::timeline).collect()), ran);
    if deposed != reading {
        store.depose(&own.name, accepted_losses, &reading).await?;
    }
    Ok(true)
}

/// Lets lanes resume without hearing this node, until it runs again. It must be stopped, since one
/// that is only paused could go on with old log servers.
pub async fn go_on_without_node(
    config: &Config,
    store: &CheckpointStore,
    name: &str,
) -> Result<()> {
    let identity = store.current_identity().await?;
    let (id, node) = identity.configure(config).member(name).map(|(id, it)| (id, it.clone()))?;
    let accepted = store.log_losses().await?.accepted;
    let (Deposition::Reading(_), ran) = store.deposition(name, accepted).await? else {
        return Ok(());
    };
    // A node that has checked the lanes would read on, with nobody waiting for it the next time.
    if !listening([&node.http].into_iter()).await.is_empty() {
        let client = connect(config, identity.ledger, store).await?;
        ensure!(
            awaited_replicas(&client, (&identity, id.shard), store).await?.contains(&node.name),
            "node {name} still runs at {}, and no lane waits for it",
            node.http
        );
    }
    Ok(store.depose(name, accepted, &(Deposition::Idle(Vec::new()), ran)).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_is_advised_to_give_up_a_node_while_the_store_is_split() {
        let [whole, split] = [false, true].map(|is_split| waiting_for(&["a".into()], is_split));
        assert!(whole.contains("--without a"), "{whole}");
        assert!(
            split.contains("the same [checkpoints]") && !split.contains("--without"),
            "{split}"
        );
    }
}
