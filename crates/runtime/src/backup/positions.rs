//! Where each partition stood when a ledger was restored. Its store keeps that for good, as clients
//! may ask long after the offsets have moved on.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use ledgerline_api::Application;
use ledgerline_checkpoints::{CheckpointStore, Files};
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Checkpoint, Epoch, Partition, StreamTopic};
use serde::{Deserialize, Serialize};

/// What a restored ledger has of its original.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Positions {
    /// The last epoch that the two share.
    pub epoch: Epoch,
    /// By topic and partition, the original's first offset that it lacks. One that is not listed is 0.
    pub next_offsets: BTreeMap<String, BTreeMap<u32, u64>>,
}

fn path(epoch: Epoch) -> String {
    format!("backups/restored-{epoch}.json")
}

impl Positions {
    pub(super) fn at(
        (checkpoint, ends): (&Checkpoint, &BTreeMap<Partition, u64>),
        old: &Identity,
        version: &Application,
    ) -> Positions {
        let sources = checkpoint.lanes.iter().flat_map(|lane| &lane.sources).map(|it| {
            let offset = it.position.offset.cast_unsigned();
            (StreamTopic::Source(it.partition.stream), it.partition.index, offset)
        });
        // In an outside Kafka, a count of results is no offset.
        let results = ends.iter().filter(|_| old.kafka.is_none()).map(|(&partition, &end)| {
            (StreamTopic::for_results_of(partition), partition.index, end)
        });
        let names = old.layout.topic_names(version);
        let mut next_offsets = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (topic, index, offset) in sources.chain(results).filter(|it| it.2 > 0) {
            if let Some(name) = names.get(&topic) {
                next_offsets.entry(name.clone()).or_default().insert(index, offset);
            }
        }
        Positions { epoch: checkpoint.epoch, next_offsets }
    }

    pub(super) async fn save(&self, store: &CheckpointStore) -> Result<()> {
        let (files, path) = (store.files(), path(self.epoch));
        if files.find::<Positions>(&path).await?.as_ref() != Some(self) {
            files.put(&path, Files::encode(self)).await?;
        }
        Ok(())
    }

    /// Those of the ledger in this store.
    pub async fn load(store: &CheckpointStore) -> Result<Positions> {
        let ancestry = store.identity_in(0).await?.configuration.ancestry.with_context(|| {
            format!(
                "the ledger in {} was not restored from another; name the new ledger's file",
                store.url()
            )
        })?;
        Ok(store.files().read(&path(ancestry.epoch)).await?)
    }
}

impl fmt::Display for Positions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "It has the original's events up to epoch {}, and no later one.", self.epoch)?;
        for (topic, partitions) in &self.next_offsets {
            for (index, offset) in partitions {
                write!(f, "\n  {topic}, partition {index}: all before offset {offset}")?;
            }
        }
        Ok(())
    }
}
