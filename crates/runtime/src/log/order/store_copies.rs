//! Keeping the order log whole while the nodes use different copies of the checkpoint store.
//!
//! That happens if a store is moved and a node keeps its old configuration file. Each copy then gets
//! only some checkpoints, and a trim by one copy's would leave the other useless. No node can tell
//! which copy is meant to stay. So both sides note the split in their own, and trim nothing until
//! the nodes are seen to share one again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::{CheckpointStore, patiently};
use ledgerline_protocol::NodeId;
use ledgerline_support::Alert;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::log::cluster::Setup;

const INTERVAL: Duration = Duration::from_millis(500);
/// Notes that other nodes have made or withdrawn are read in one of so many rounds.
const ROUNDS_PER_READING: usize = 20;

/// The nodes that use another copy than this one does. It is `None` until that is known.
pub(super) type Elsewhere = Option<Vec<String>>;

/// Leaves this node's first token in its store, and tells the others of the `latest` for ever.
pub(super) async fn announce(setup: Arc<Setup>, latest: watch::Sender<Option<u64>>) -> Result<()> {
    let first = rand::random();
    patiently(|| setup.checkpoint_store.leave_token(&setup.own.name, first)).await?;
    latest.send_replace(Some(first));
    loop {
        setup.bulletins.send_token(latest.borrow().unwrap_or(first));
        sleep(INTERVAL).await;
    }
}

/// Looks for the other nodes' tokens, and keeps `elsewhere` up to date.
pub(super) async fn compare(setup: Arc<Setup>, elsewhere: watch::Sender<Elsewhere>) -> Result<()> {
    let (store, members) = (&setup.checkpoint_store, &setup.identity.configuration.members);
    let names = Vec::from_iter(members.iter().map(|member| member.name.clone()));
    let mut looks = BTreeMap::<NodeId, Look>::new();
    for round in 0.. {
        let (tokens, mut has_news) = (setup.bulletins.tokens(), false);
        for member in members {
            let Some(&heard) = tokens.get(&member.id) else { continue };
            let earlier = looks.get(&member.id).copied();
            let look = patiently(|| look(store, &member.name, heard, earlier)).await?;
            has_news |= looks.insert(member.id, look) != Some(look);
        }
        if has_news || round % ROUNDS_PER_READING == 0 {
            elsewhere.send_replace(Some(patiently(|| store.nodes_elsewhere(&names)).await?));
        }
        sleep(INTERVAL).await;
    }
    Ok(())
}

/// What became of the search for a node's token.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    /// It was missing at this time, perhaps only because the node had restarted and replaced it.
    Missed(u64, Instant),
    /// The store's notes are up to date with it.
    Settled(u64),
}

async fn look(
    store: &CheckpointStore,
    node: &str,
    (heard_at, token): (Instant, u64),
    earlier: Option<Look>,
) -> ledgerline_checkpoints::Result<Look> {
    let is_elsewhere = match earlier {
        Some(Look::Missed(missed, at)) if missed == token && heard_at > at => true,
        Some(look @ (Look::Missed(same, _) | Look::Settled(same))) if same == token => {
            return Ok(look);
        }
        _ if store.has_token(node, token).await? => false,
        _ => return Ok(Look::Missed(token, Instant::now())),
    };
    if is_elsewhere || !store.nodes_elsewhere(&[node.into()]).await?.is_empty() {
        store.note_elsewhere(node, is_elsewhere).await?;
    }
    Ok(Look::Settled(token))
}

pub(super) fn alert(url: &str, node: String) -> Alert {
    let message = format!(
        "node {node} uses another copy of the checkpoint store than {url}, so the order log is not \
         trimmed. Give every node the same [checkpoints], and restart those that had the wrong one"
    );
    Alert { kind: "split_store".into(), subject: node, message }
}
