//! Keeping the order log whole while the nodes use different copies of the checkpoint store.
//!
//! That happens if a store is moved and a node keeps its old configuration file. Each copy then gets
//! only some checkpoints, and a trim by one copy's would leave the other useless. No node can tell
//! which copy is meant to stay. So both sides note the split in their own, and trim nothing until
//! the nodes are seen to share one again.
//!
//! A node compares stores with its *reference*, the lowest node that it hears, and with those whose
//! reference it is. That joins all nodes that hear one another. So each copy has a node that compares
//! with another copy, and its note holds back the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_checkpoints::{CheckpointStore, patiently};
use ledgerline_config::identity::Member;
use ledgerline_protocol::NodeId;
use ledgerline_support::Alert;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::log::cluster::Setup;

const INTERVAL: Duration = Duration::from_millis(500);
/// A node that has been silent for this long is nobody's reference.
const SILENCE: Duration = Duration::from_secs(2);
/// How often to read the notes that other nodes have made or withdrawn, for the alerts.
const NOTES_POLL: Duration = Duration::from_secs(10);
const LOOKS_AT_ONCE: usize = 16;

/// The nodes that use another copy than this one does. It is `None` until that is known.
pub(super) type Elsewhere = Option<Vec<String>>;

/// Nodes whose tokens were found in this node's store, with those tokens.
pub(super) type Sharers = BTreeMap<NodeId, u64>;

/// Leaves this node's first token in its store, and tells the others of the `latest` for ever.
pub(super) async fn announce(setup: Arc<Setup>, latest: watch::Sender<Option<u64>>) -> Result<()> {
    let first = rand::random();
    patiently(|| setup.checkpoint_store.leave_token(&setup.own.name, first)).await?;
    latest.send_replace(Some(first));
    loop {
        setup.bulletins.amend(|notice| notice.token = latest.borrow().unwrap_or(first));
        setup.bulletins.send_notice();
        sleep(INTERVAL).await;
    }
}

/// The nodes that the store notes as using another copy.
pub(super) async fn noted_elsewhere(setup: &Setup) -> Result<Vec<String>> {
    let members = setup.identity.configuration.members.iter();
    let names = Vec::from_iter(members.map(|member| member.name.clone()));
    patiently(|| setup.checkpoint_store.nodes_elsewhere(&names)).await
}

/// Keeps `elsewhere` up to date with the notes, and `sharers` with this node's own comparisons.
pub(super) async fn compare(
    setup: Arc<Setup>,
    elsewhere: watch::Sender<Elsewhere>,
    sharers: watch::Sender<Sharers>,
) -> Result<()> {
    let follow_notes = async {
        let mut poller = setup.checkpoint_store.poller();
        loop {
            let nodes = noted_elsewhere(&setup).await?;
            if !nodes.is_empty() {
                poller.repeat();
            }
            elsewhere.send_replace(Some(nodes));
            let mut changes = elsewhere.subscribe();
            // A note that the comparisons have made is followed until it is withdrawn.
            tokio::select! {
                () = poller.next(NOTES_POLL) => {}
                _ = changes.changed() => {}
            }
        }
    };
    let compare = async {
        let mut looks = BTreeMap::new();
        loop {
            if look_at_peers(&setup, &mut looks).await? {
                elsewhere.send_modify(|_| {});
            }
            let shared = looks.iter().filter_map(|(&node, look)| match *look {
                Look::Settled { token, is_elsewhere: false } => Some((node, token)),
                _ => None,
            });
            sharers.send_replace(shared.collect());
            sleep(INTERVAL).await;
        }
    };
    tokio::select! {
        failed = follow_notes => failed,
        failed = compare => failed,
    }
}

/// What became of the search for a node's token.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    /// It was missing at this time, perhaps only because the node had restarted and replaced it.
    Missed(u64, Instant),
    /// The store's notes are up to date with it.
    Settled { token: u64, is_elsewhere: bool },
}

/// Looks for the tokens that are this node's to find, and says whether it has changed a note.
async fn look_at_peers(setup: &Setup, looks: &mut BTreeMap<NodeId, Look>) -> Result<bool> {
    let Setup { identity, bulletins, checkpoint_store: store, .. } = setup;
    let notices = bulletins.notices();
    let lower = || notices.range(..bulletins.own).filter(|(_, (at, _))| at.elapsed() < SILENCE);
    let reference = lower().next().map(|(&node, _)| node);
    bulletins.amend(|notice| notice.reference = reference);
    // A lookout's word counts only once its token is found.
    let is_split = |node| matches!(looks.get(node), Some(Look::Settled { is_elsewhere: true, .. }));
    let lookout = lower().find(|(node, (_, notice))| notice.sighting.is_some() && !is_split(*node));
    let lookout = lookout.map(|(&node, _)| node);

    let mut peers = Vec::new();
    for Member { id, name, .. } in &identity.configuration.members {
        let Some(&(at, notice)) = notices.get(id) else { continue };
        let is_due = [reference, lookout].contains(&Some(*id))
            || notice.reference == Some(bulletins.own)
            || is_split(id);
        peers.extend(
            is_due.then(|| (*id, name.clone(), (at, notice.token), looks.get(id).copied())),
        );
    }
    let found = stream::iter(peers).map(|(id, name, heard, earlier)| async move {
        let look = patiently(|| look(store, &name, heard, earlier)).await?;
        anyhow::Ok((earlier != Some(look)).then_some((id, name, look)))
    });
    let found: Vec<_> = found.buffered(LOOKS_AT_ONCE).try_collect().await?;
    let (mut noted, mut has_changed) = (None, false);
    for (id, name, look) in found.into_iter().flatten() {
        if let Look::Settled { is_elsewhere, .. } = look {
            if noted.is_none() {
                noted = Some(noted_elsewhere(setup).await?);
            }
            if is_elsewhere || noted.iter().flatten().any(|it| *it == name) {
                patiently(|| store.note_elsewhere(&name, is_elsewhere)).await?;
                has_changed = true;
            }
        }
        looks.insert(id, look);
    }
    Ok(has_changed)
}

async fn look(
    store: &CheckpointStore,
    node: &str,
    (heard_at, token): (Instant, u64),
    earlier: Option<Look>,
) -> ledgerline_checkpoints::Result<Look> {
    Ok(match earlier {
        Some(Look::Missed(missed, at)) if missed == token && heard_at > at => {
            Look::Settled { token, is_elsewhere: true }
        }
        Some(look @ (Look::Missed(same, _) | Look::Settled { token: same, .. }))
            if same == token =>
        {
            look
        }
        _ if store.has_token(node, token).await? => Look::Settled { token, is_elsewhere: false },
        _ => Look::Missed(token, Instant::now()),
    })
}

pub(super) fn alert(url: &str, node: String) -> Alert {
    let message = format!(
        "node {node} uses another copy of the checkpoint store than {url}, so the order log is not \
         trimmed. Give every node the same [checkpoints], and restart those that had the wrong one"
    );
    Alert { kind: "split_store".into(), subject: node, message }
}
