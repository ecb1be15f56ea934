//! Which records of native topics would stay behind, unread, if a checkpoint were its ledger's last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledgerline_protocol::topics::PartitionId;
use ledgerline_protocol::{Epoch, OutputId, Partition};

use super::{CheckpointStore, Manifest, Result, document};

const GIVEN_UP: &str = "unread-given-up.json";

impl CheckpointStore {
    /// The offsets that each partition of results or outputs holds at a checkpoint, unless it is empty.
    /// A change feed's markers are left out, as every checkpoint adds one.
    pub async fn kept_records(
        &self,
        manifest: &Manifest,
    ) -> Result<BTreeMap<Partition, Range<u64>>> {
        let outputs = self.kept_offsets(manifest).await?.into_iter().filter_map(|(id, offsets)| {
            let is_output = |&partition: &Partition| PartitionId::of_output(partition) == Some(id);
            Some((id.partition().filter(is_output)?, offsets))
        });
        Ok(outputs.collect())
    }

    /// As [`Self::kept_records`], and those of the sources too.
    async fn kept_offsets(&self, manifest: &Manifest) -> Result<BTreeMap<PartitionId, Range<u64>>> {
        let mut kept = BTreeMap::new();
        for shard in manifest.layout.all_shards() {
            for catalog in self.catalogs_at(manifest, shard).await? {
                let (id, offsets) = (catalog.partition(), catalog.offsets());
                let output = id.partition().and_then(|partition| partition.output_id());
                if output != Some(OutputId::MARKERS) && !offsets.is_empty() {
                    kept.insert(id, offsets);
                }
            }
        }
        Ok(kept)
    }

    /// A consumer group that has committed offsets in a source or an output, but not past all of the
    /// records that it keeps.
    pub async fn group_behind(&self, manifest: &Manifest) -> Result<Option<String>> {
        let commits = manifest.checkpoint.lanes[0].consumer_groups.offsets();
        let commits = BTreeMap::from_iter(commits.map(|(group, id, offset)| ((group, id), offset)));
        if commits.is_empty() {
            return Ok(None);
        }
        let readers = BTreeSet::from_iter(commits.keys().map(|(group, id)| (*group, id.topic)));
        Ok(self.kept_offsets(manifest).await?.into_iter().find_map(|(id, offsets)| {
            let (group, _) = readers.iter().find(|&&(group, topic)| {
                topic == id.topic && commits.get(&(group, id)) < Some(&offsets.end.cast_signed())
            })?;
            Some((*group).to_owned())
        }))
    }

    /// Notes that an operator has ended the ledger at this checkpoint, whatever was unread.
    pub async fn give_up_unread(&self, epoch: Epoch) -> Result<()> {
        self.objects.put(GIVEN_UP, document::encode(&epoch)).await
    }

    /// As [`Self::group_behind`] at a ledger's end, unless its records are given up or lost.
    pub async fn stranded_group(&self, last: &Manifest) -> Result<Option<String>> {
        match self.group_behind(last).await {
            Err(error) if error.is_damage() => Ok(None),
            Ok(Some(_)) if self.objects.get(GIVEN_UP).await?.is_some() => Ok(None),
            found => found,
        }
    }
}
