//! Some events of each stream, on which a new version is tried before it is activated, and a new build
//! before it answers.
//!
//! Each node keeps its own in `samples/NODE.json`. Losing them costs only those trials.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::Epoch;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CheckpointStore, Listed, Result, document};

pub(super) const SAMPLES: &str = "samples";
/// Stands for the nodes of the ledger that this one continues.
pub(super) const INHERITED: &str = "inherited";

/// What the application was given in one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// The event's stream.
    pub stream: StreamId,
    /// Which of its stream's samples it is. A later one with this number replaces it.
    pub number: usize,
    /// The `epoch` of its result.
    pub epoch: Epoch,
    /// The `position` of its result.
    pub position: u64,
    /// The record's value or, if it has rows, what its codec packed.
    pub event: SampleBytes,
    /// If the call was to declare it, the record's packed metadata.
    pub metadata: Option<SampleBytes>,
    /// If the call was to apply it, each declared key with its row.
    pub rows: Option<Vec<(SampleBytes, Option<SampleBytes>)>>,
    /// If so, its calendar time, which earlier releases did not keep.
    #[serde(default)]
    pub calendar_ms: Option<u64>,
}

/// What the build that answers has made of a node's samples.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Conduct {
    /// That build.
    pub build: u64,
    /// The version that the ledger ran.
    pub version: u32,
    /// The digest of what each event came to, by a digest of what it was given.
    pub digests: BTreeMap<u64, u64>,
}

/// Bytes that are stored as Base64.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SampleBytes(pub Vec<u8>);

impl Serialize for SampleBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for SampleBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(Self).map_err(Error::custom)
    }
}

fn path(node: &str) -> String {
    format!("{SAMPLES}/{node}.json")
}

fn conduct_path(node: &str) -> String {
    format!("{SAMPLES}/{node}.conduct.json")
}

impl CheckpointStore {
    /// Every name under which there may be samples: the members, the latest first, and the predecessor.
    pub async fn samplers(&self) -> Result<Vec<String>> {
        let history = match self.all_identities().await {
            Err(error) if error.is_damage() => Vec::new(),
            history => history?,
        };
        let members = history.iter().rev().flat_map(|identity| &identity.configuration.members);
        let mut seen = BTreeSet::new();
        let names = members.map(|member| member.name.as_str()).chain([INHERITED]);
        Ok(names.filter(|name| seen.insert(*name)).map(String::from).collect())
    }

    /// The files of all samples and conduct, which show whether any has changed.
    pub async fn sample_files(&self) -> Result<Vec<Listed>> {
        self.objects.once().list(SAMPLES).await
    }

    /// Replaces what a node has saved of its build's conduct.
    pub async fn save_conduct(&self, node: &str, conduct: &Conduct) -> Result<()> {
        self.objects.put(&conduct_path(node), document::encode(conduct)).await
    }

    /// What that node saved last, unless that is damaged.
    pub async fn conduct_of(&self, node: &str) -> Result<Option<Conduct>> {
        self.objects.find_whole(&conduct_path(node)).await
    }

    /// Replaces a node's samples.
    pub async fn save_samples(&self, node: &str, samples: &[Sample]) -> Result<()> {
        self.objects.put(&path(node), document::encode(&samples)).await
    }

    /// What a node saved last, unless that is damaged.
    pub async fn samples_of(&self, node: &str) -> Result<Vec<Sample>> {
        Ok(self.objects.find_whole(&path(node)).await?.unwrap_or_default())
    }
}
