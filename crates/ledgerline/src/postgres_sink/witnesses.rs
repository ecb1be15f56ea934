//! Noticing that a ledger was put back from a copy of its disks, and has gone on differently.
//!
//! Such a ledger keeps the name of its history, and gives the same offsets to other records. So the sink
//! reads its last marker and its newest change again. A change has its epoch's time, in which two pasts
//! differ even if their traffic is alike. An outside Kafka is not put back with the ledger, and the nodes
//! themselves compare what it holds.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_backup::now_ms;
use ledgerline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::failures::MustLoad;
use super::feed::{Cursor, Feed, Found, topic_of};
use super::{Copied, Progress};

/// A sink that has not looked at the feed for so long may have missed a restart of the nodes.
const LONGEST_ABSENCE: Duration = Duration::from_secs(2);

/// A record that the copy includes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Witness {
    offset: u64,
    epoch: Epoch,
    digest: u64,
}

impl Witness {
    pub fn new(offset: u64, epoch: Epoch, value: &RawValue) -> Witness {
        Witness { offset, epoch, digest: xxh3_64(value.get().as_bytes()) }
    }
}

/// When it was last called, and how many reads had failed by then.
#[derive(Default)]
pub(super) struct PastCheck(Option<(u64, usize)>);

impl PastCheck {
    /// Fails if the copy is of another past than what has been read since the last call.
    pub async fn check(&mut self, feed: &Feed, progress: &Progress) -> Result<()> {
        let failures = feed.failures();
        let is_unbroken = self.0.is_some_and(|(then_ms, earlier_failures)| {
            earlier_failures == failures
                && Duration::from_millis(now_ms().abs_diff(then_ms)) < LONGEST_ABSENCE
        });
        if !is_unbroken && feed.is_native {
            let changes = progress.tables.iter().flat_map(|table| {
                let partitions = (0..).zip(&table.partitions);
                partitions.filter_map(|(index, cursor)| {
                    Some((topic_of(&table.name), index, cursor.witness?))
                })
            });
            let newest = changes.max_by_key(|(.., witness)| witness.epoch);
            let marker = progress.markers.witness.map(|witness| (feed.markers.clone(), 0, witness));
            for (topic, partition, witness) in marker.into_iter().chain(newest) {
                let found = feed.record_at((&topic, partition), witness.offset).await?;
                ensure!(
                    found == Found::Record(witness) || found == Found::Deleted,
                    MustLoad(format!("{topic} no longer has a record that the copy includes"))
                );
            }
        }
        self.0 = Some((now_ms(), failures));
        Ok(())
    }
}

/// Gives a snapshot's cursors the records before them.
pub(super) async fn find_witnesses(
    feed: &Feed,
    markers: &mut Cursor,
    tables: &mut [Copied],
) -> Result<()> {
    if !feed.is_native {
        return Ok(());
    }
    let mut cursors = vec![(feed.markers.clone(), 0, markers)];
    for Copied { name, partitions, .. } in tables {
        cursors
            .extend((0..).zip(partitions).map(|(index, cursor)| (topic_of(name), index, cursor)));
    }
    let find = async |(topic, partition, cursor): (String, u32, &mut Cursor)| {
        if let Some(offset) = cursor.offset.and_then(|next| next.checked_sub(1))
            && let Found::Record(witness) = feed.record_at((&topic, partition), offset).await?
        {
            cursor.witness = Some(witness);
        }
        anyhow::Ok(())
    };
    try_join_all(cursors.into_iter().map(find)).await.map(drop)
}
