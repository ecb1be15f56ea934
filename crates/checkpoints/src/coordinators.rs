//! What the nodes have seen of the brokers that can coordinate producers' transactions.
//!
//! A broker that is down cannot be asked, and one that was downgraded does not tell. So a node that
//! starts needs what the others saw. Each change is a new, numbered object, and none is overwritten.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{CheckpointStore, Result, document};

const COORDINATORS: &str = "coordinators";

/// Which brokers may skip a transaction's marker, and which records that may have affected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenCoordinators {
    /// The brokers that have answered at any time.
    pub known: BTreeSet<i32>,
    /// Those that may skip markers, as last seen.
    pub suspect: BTreeSet<i32>,
    /// By `TOPIC_ID-PARTITION`, where each source ended when a broker last ceased to be suspect.
    pub doubted_before: BTreeMap<String, i64>,
}

impl SeenCoordinators {
    /// Adds what another node has seen. Every doubt of either is kept.
    pub fn merge(&mut self, other: &SeenCoordinators) {
        self.known.extend(&other.known);
        self.suspect.extend(&other.suspect);
        for (partition, &end) in &other.doubted_before {
            let own = self.doubted_before.entry(partition.clone()).or_default();
            *own = end.max(*own);
        }
    }
}

impl CheckpointStore {
    /// How many notes of the coordinators there are, and the newest.
    pub async fn seen_coordinators(&self) -> Result<(u64, SeenCoordinators)> {
        let listed = self.objects.list(COORDINATORS).await?;
        let numbers = listed.iter().filter_map(|object| {
            object.stem().parse().ok().filter(|&number| object.path == path(number))
        });
        let Some(number) = numbers.max() else { return Ok(Default::default()) };
        Ok((number + 1, self.objects.read(&path(number)).await?))
    }

    /// Adds a note after the first `count`, and returns false if another node has added a different one.
    pub async fn note_coordinators(&self, count: u64, seen: &SeenCoordinators) -> Result<bool> {
        let note = document::encode(seen);
        Ok(self.objects.create(&path(count), note.clone()).await? == note)
    }
}

fn path(number: u64) -> String {
    format!("{COORDINATORS}/{number:020}.json")
}
