//! What each node has said of its reading of the order log, so that a lane that resumes knows whom to wait for.
//!
//! ```text
//! depositions/NODE/NUMBER.json   only the highest number counts, so a request that comes late spoils nothing
//! depositions/gathered.json      copies of those, which spare each node a request for every other
//! deposed/NODE.txt               says that the node has made one, so that a lost one is missed
//! ```

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{Epoch, LogPosition};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::objects::{Listed, REQUESTS_AT_ONCE, is_number};
use super::{CheckpointStore, CheckpointStoreError, Result, document};

pub(super) const DEPOSITIONS: &str = "depositions";
const GATHERED: &str = "depositions/gathered.json";
/// So many depositions are simply read, one by one.
const FEW: usize = 6;
const GATHERING_POLL: Duration = Duration::from_millis(400);

/// What a node knows of the order log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deposition {
    /// It reads nothing, and remembers these records. It makes another before it reads any more.
    Idle(Vec<LogPosition>),
    /// Its own lanes' timelines among these hold all that it had read before, and it had seen the
    /// others begin. It may have read or run any part of them since.
    Reading(Vec<u64>),
}

#[derive(Clone, Serialize, Deserialize)]
struct Document {
    /// How many losses of the order log had been accepted. The next makes the deposition void.
    accepted_losses: u64,
    deposition: Deposition,
    /// The last epoch that the node had run, of which every lane must have a batch.
    #[serde(default)]
    ran: Epoch,
}

impl Document {
    fn said(self, accepted_losses: u64) -> (Deposition, Epoch) {
        match self.accepted_losses >= accepted_losses {
            true => (self.deposition, self.ran),
            false => NOTHING,
        }
    }
}

const NOTHING: (Deposition, Epoch) = (Deposition::Idle(Vec::new()), Epoch(0));
const ANYTHING: (Deposition, Epoch) = (Deposition::Reading(Vec::new()), Epoch(0));

/// Depositions that have been read, by path. An object never changes, so a copy is as good as the
/// original for as long as a listing shows that path with that time.
#[derive(Default, Serialize, Deserialize)]
pub struct KnownDepositions(BTreeMap<String, (SystemTime, Document)>);

impl KnownDepositions {
    fn of(&self, object: &Listed) -> Option<&Document> {
        self.0.get(&object.path).filter(|it| it.0 == object.written).map(|it| &it.1)
    }
}

fn is_deposition(object: &Listed) -> bool {
    is_number(object.stem(), 20, 10) && object.path.ends_with(&format!("/{}.json", object.stem()))
}

fn path(node: &str, number: u64) -> String {
    format!("{DEPOSITIONS}/{node}/{number:020}.json")
}

fn mark_path(node: &str) -> String {
    format!("deposed/{node}.txt")
}

impl CheckpointStore {
    /// A node's latest deposition, with the last epoch that it had run by then. One that has never
    /// read, or not since `accepted_losses` became what it is, has nothing to say. One whose deposition
    /// is lost or corrupt may have read anything.
    pub async fn deposition(
        &self,
        node: &str,
        accepted_losses: u64,
    ) -> Result<(Deposition, Epoch)> {
        loop {
            let Some(number) = self.deposition_numbers(node).await?.pop() else {
                return Ok(self.objects.get(&mark_path(node)).await?.map_or(NOTHING, |_| ANYTHING));
            };
            return match self.objects.find::<Document>(&path(node, number)).await {
                Ok(None) => continue,
                Ok(Some(document)) => Ok(document.said(accepted_losses)),
                Err(CheckpointStoreError::Corrupt { .. }) => Ok(ANYTHING),
                Err(error) => Err(error),
            };
        }
    }

    /// As [`Self::deposition`] for each of these nodes, but mostly in one or two requests. For as long
    /// as its `patience`, it waits for another caller to gather what it does not know.
    pub async fn depositions(
        &self,
        nodes: &[&str],
        accepted_losses: u64,
        known: &mut KnownDepositions,
        patience: Duration,
    ) -> Result<Vec<(Deposition, Epoch)>> {
        let began = Instant::now();
        loop {
            let listed = self.objects.list(DEPOSITIONS).await?;
            // Of two with one folder the later stays, which has the higher number.
            let latest = listed.iter().filter(|it| is_deposition(it));
            let latest = latest.filter_map(|it| Some((it.path.rsplit_once('/')?.0, it)));
            let latest = BTreeMap::from_iter(latest);
            // A listing escapes some characters of a name.
            let of = |node| latest.get(Path::from(format!("{DEPOSITIONS}/{node}")).as_ref());
            let latest = Vec::from_iter(nodes.iter().map(|node| of(node).copied()));
            let unknown = |known: &KnownDepositions| {
                let places = latest.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?)));
                Vec::from_iter(places.filter(|(_, it)| known.of(it).is_none()))
            };
            if unknown(known).len() > FEW && listed.iter().any(|it| it.path == GATHERED) {
                let gathered = self.objects.find_whole::<KnownDepositions>(GATHERED).await?;
                known.0.extend(gathered.unwrap_or_default().0);
            }
            let unknown = unknown(known);
            if unknown.len() > FEW && began.elapsed() < patience {
                sleep(GATHERING_POLL).await;
                continue;
            }
            let named = |(at, it): &(usize, &Listed)| {
                (
                    path(nodes[*at], it.stem().parse().unwrap_or(u64::MAX)),
                    it.path.clone(),
                    it.written,
                )
            };
            let reads = stream::iter(Vec::from_iter(unknown.iter().map(named))).map(
                |(path, listed_as, written)| async move {
                    match self.objects.find::<Document>(&path).await {
                        Ok(found) => Ok(found.map(|it| (listed_as, (written, it)))),
                        Err(CheckpointStoreError::Corrupt { .. }) => Ok(None),
                        Err(error) => Err(error),
                    }
                },
            );
            let found: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
            known.0.extend(found.into_iter().flatten());
            known.0.retain(|path, _| listed.binary_search_by(|it| it.path.cmp(path)).is_ok());
            if unknown.len() > FEW
                && let Err(error) = self.objects.put(GATHERED, document::encode(known)).await
            {
                tracing::debug!(%error, "other nodes must gather the depositions themselves");
            }
            let mut said = Vec::new();
            for (node, object) in nodes.iter().zip(latest) {
                said.push(match object.and_then(|it| known.of(it)) {
                    Some(document) => document.clone().said(accepted_losses),
                    // There is none, or it is corrupt, or it was replaced during the listing.
                    None => self.deposition(node, accepted_losses).await?,
                });
            }
            return Ok(said);
        }
    }

    /// Replaces a node's deposition.
    pub async fn depose(
        &self,
        node: &str,
        accepted_losses: u64,
        (said, ran): &(Deposition, Epoch),
    ) -> Result<()> {
        let wanted =
            document::encode(&Document { accepted_losses, deposition: said.clone(), ran: *ran });
        let mut numbers = self.deposition_numbers(node).await?;
        loop {
            let number = numbers.last().map_or(0, |last| last.saturating_add(1));
            let is_ours = self.objects.create(&path(node, number), wanted.clone()).await? == wanted;
            // The number may have been free only because a later writer had deleted it.
            numbers = self.deposition_numbers(node).await?;
            if is_ours && numbers.pop_if(|last| *last == number).is_some() {
                let hints = self.objects.once();
                if hints.get(&mark_path(node)).await?.is_none() {
                    hints.put(&mark_path(node), "It has made a deposition.\n".into()).await?;
                }
                return self
                    .objects
                    .delete(numbers.iter().map(|&it| path(node, it)).collect())
                    .await;
            }
        }
    }

    pub(super) async fn has_depositions(&self) -> Result<bool> {
        Ok(self.objects.list(DEPOSITIONS).await?.iter().any(|it| is_number(it.stem(), 20, 10)))
    }

    /// Lowest first.
    async fn deposition_numbers(&self, node: &str) -> Result<Vec<u64>> {
        let listed = self.objects.list(&format!("{DEPOSITIONS}/{node}")).await?;
        Ok(listed
            .iter()
            .filter(|it| is_deposition(it))
            .filter_map(|it| it.stem().parse().ok())
            .collect())
    }
}
