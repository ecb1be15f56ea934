//! The change feed's markers, which tell a consumer when it has all of an epoch.
//!
//! Each shard that holds a feed reports how many changes its partitions got. Lane 0's sequencer adds
//! those up, and writes a marker for each epoch that has changes or that the order log ends in a
//! checkpoint. So every replay writes the same markers.

use std::collections::BTreeMap;

use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::{Checkpoint, Epoch, OutputId, Partition, Results, Spillable};
use serde::Serialize;

use crate::Setup;

/// As the `END` of a transaction in Debezium's topic of those, with an epoch for the transaction.
#[derive(Serialize)]
struct Marker<'a> {
    status: &'a str,
    id: String,
    epoch: Epoch,
    /// The application's.
    version: u32,
    /// The name of the ledger's history, unless that is its first.
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<u32>,
    event_count: u64,
    data_collections: Vec<Collection<'a>>,
}

#[derive(Serialize)]
struct Collection<'a> {
    data_collection: &'a str,
    event_count: u64,
    /// How many changes each partition has had, up to the epoch's end.
    counts: Vec<u64>,
    interruptions: u32,
}

/// How many changes each partition of every feed has had.
pub(super) struct Markers(BTreeMap<Partition, u64>);

/// The body of a [`Step::Count`](ledgerline_protocol::Step::Count) payload.
pub(super) fn report(pieces: &[Results]) -> Vec<u8> {
    let mut body = Vec::new();
    for piece in
        pieces.iter().filter(|it| it.partition.output_id().and_then(OutputId::table).is_some())
    {
        body.put_partition(piece.partition);
        body.put_number(piece.count.into());
        body.put_number(piece.end());
    }
    body
}

impl Markers {
    pub fn new(checkpoint: &Checkpoint) -> Markers {
        let lanes = if planted!("markers-count-from-one-lane") { 1 } else { usize::MAX };
        Markers(checkpoint.lanes.iter().take(lanes).flat_map(|it| &it.emitted).copied().collect())
    }

    /// Takes every shard's report on the next epoch, and returns its marker, unnumbered, if it gets one.
    pub fn mark(
        &mut self,
        setup: &Setup,
        (epoch, is_checkpoint): (Epoch, bool),
        reports: &[Spillable],
    ) -> Result<Option<Results>, Malformed> {
        let mut added = BTreeMap::<_, u64>::new();
        for report in reports {
            let report = report.open();
            let mut reader = Reader(&report);
            while !reader.is_empty() {
                let (partition, count) = (reader.partition()?, u64::from(reader.number::<u32>()?));
                self.0.insert(partition, reader.number()?);
                *added.entry(partition.output_id()).or_default() += count;
            }
        }
        for (partition, end) in &setup.issuer.published_ends {
            if end.epoch == epoch {
                let count = self.0.entry(*partition).or_default();
                *count = end.count.max(*count);
            }
        }
        if added.is_empty() && !is_checkpoint {
            return Ok(None);
        }
        let histories = || setup.issuer.histories.named_before(epoch);
        let collections = setup.layout.live_outputs().filter_map(|feed| {
            let counts = feed.all_partitions().map(|it| self.0.get(&it).copied().unwrap_or(0));
            Some(Collection {
                data_collection: setup.application.tables()[usize::from(feed.id.table()?.0)].name(),
                event_count: added.get(&Some(feed.id)).copied().unwrap_or(0),
                counts: counts.collect(),
                interruptions: feed.interruptions + histories().count() as u32,
            })
        });
        let marker = Marker {
            status: "END",
            id: epoch.to_string(),
            epoch,
            version: setup.application.version(),
            history: histories().max(),
            event_count: added.values().sum(),
            data_collections: collections.collect(),
        };
        let key = format!(r#"{{"id":"{epoch}"}}"#);
        let value = serde_json::to_vec(&marker).expect("a marker is plain data");
        let record = (Some(key.as_bytes()), &value[..]);
        Ok(Some(Results::new(OutputId::MARKERS.partition(0), epoch, 0, [record])))
    }
}
