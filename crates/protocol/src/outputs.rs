//! Outputs: the topics whose records are routed by their keys, and counted only once they exist.
//!
//! An application names some. The operator adds others with the change feed, so the [`Layout`] lists
//! them all, and they change only from one configuration to the next.

use ledgerline_api::Application;
use ledgerline_api::erased::{StreamId, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use crate::{Layout, OutputKind, Partition};

/// Names an output for the life of its ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OutputId(pub u16);

const FIRST_FEED: u16 = 256;
pub(crate) const MAX_PARTITIONS: u32 = 1 << 20;

impl OutputId {
    /// The change feed's markers, which say when a consumer has all of an epoch.
    pub const MARKERS: OutputId = OutputId(512);

    /// That with this index in [`Application::outputs`].
    pub fn named(index: u8) -> OutputId {
        OutputId(index.into())
    }

    /// That of a table's changes.
    pub fn changes(table: TableId) -> OutputId {
        OutputId(FIRST_FEED + u16::from(table.0))
    }

    /// The inverse of [`OutputId::changes`].
    pub fn table(self) -> Option<TableId> {
        u8::try_from(self.0.checked_sub(FIRST_FEED)?).ok().map(TableId)
    }

    /// One of its partitions.
    pub const fn partition(self, index: u32) -> Partition {
        Partition { stream: StreamId(self.0), output: OutputKind::Emitted, index }
    }
}

/// One of a ledger's outputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputTopic {
    /// Its id.
    pub id: OutputId,
    /// The name of its topic, without any `topic_prefix`.
    pub name: String,
    /// How many partitions it has. That never changes, as it decides where a key goes.
    pub partitions: u32,
    /// Whether each change carries its schema, as Kafka Connect's JSON converter expects.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_schemas: bool,
    /// Whether it gets no more records. Those that it has are still published.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_off: bool,
    /// How often it has been turned off.
    #[serde(default)]
    pub interruptions: u32,
}

impl OutputTopic {
    /// An output that is on.
    pub fn new(id: OutputId, name: impl Into<String>, partitions: u32) -> OutputTopic {
        OutputTopic {
            id,
            name: name.into(),
            partitions,
            has_schemas: false,
            is_off: false,
            interruptions: 0,
        }
    }

    /// Its partitions, in order.
    pub fn all_partitions(&self) -> impl Iterator<Item = Partition> + Clone + use<> {
        let id = self.id;
        (0..self.partitions).map(move |index| id.partition(index))
    }

    /// The partition that Java's producer chooses for a key.
    #[inline]
    pub fn partition_for(&self, key: &[u8]) -> Partition {
        self.id.partition((murmur2(key) & 0x7fff_ffff) % self.partitions)
    }
}

impl Layout {
    /// An output that the ledger has, or has had.
    #[inline]
    pub fn output(&self, id: OutputId) -> Option<&OutputTopic> {
        self.outputs.binary_search_by_key(&id, |it| it.id).ok().map(|index| &self.outputs[index])
    }

    /// The outputs that get records.
    pub fn live_outputs(&self) -> impl Iterator<Item = &OutputTopic> + Clone {
        self.outputs.iter().filter(|it| !it.is_off)
    }

    /// Whether any table's changes are published.
    #[inline]
    pub fn has_change_feed(&self) -> bool {
        self.output(OutputId::MARKERS).is_some_and(|it| !it.is_off)
    }

    /// Where a table's changes go, if they are published.
    #[inline]
    pub fn feed_of(&self, table: TableId) -> Option<&OutputTopic> {
        self.output(OutputId::changes(table)).filter(|it| !it.is_off)
    }

    /// Adds an output, or replaces that with the same id.
    pub fn set_output(&mut self, output: OutputTopic) {
        match self.outputs.binary_search_by_key(&output.id, |it| it.id) {
            Ok(index) => self.outputs[index] = output,
            Err(index) => self.outputs.insert(index, output),
        }
    }

    /// This layout with the outputs that a version of the application names.
    pub fn with_outputs_of(mut self, application: &Application) -> Layout {
        for (index, output) in (0..=u8::MAX).zip(application.outputs()) {
            self.set_output(OutputTopic::new(
                OutputId::named(index),
                output.name,
                output.partitions,
            ));
        }
        self
    }

    /// This layout with a change feed for some of the application's tables.
    pub fn with_change_feed<'a>(
        mut self,
        (application, tables): (&Application, impl IntoIterator<Item = &'a TableSchema>),
        partitions: u32,
        has_schemas: bool,
    ) -> Layout {
        for table in tables {
            let (id, name) = (OutputId::changes(table.id()), format!("{}.changes", table.name()));
            self.set_output(OutputTopic { has_schemas, ..OutputTopic::new(id, name, partitions) });
            let markers = format!("{}.epochs", application.name());
            self.set_output(OutputTopic::new(OutputId::MARKERS, markers, 1));
        }
        self
    }

    /// Keeps every output of `running` with its partitions, and turns off those that this lacks.
    pub(crate) fn keep_outputs_of(&mut self, running: &Layout) {
        for earlier in &running.outputs {
            let OutputTopic { partitions, interruptions, is_off, .. } = *earlier;
            self.set_output(match self.output(earlier.id) {
                Some(own) => OutputTopic { partitions, interruptions, ..own.clone() },
                None => OutputTopic {
                    is_off: true,
                    interruptions: interruptions + u32::from(!is_off),
                    ..earlier.clone()
                },
            });
        }
    }

    pub(crate) fn has_sound_outputs(&self) -> bool {
        self.outputs.is_sorted_by(|a, b| a.id < b.id)
            && self.outputs.iter().all(|it| (1..=MAX_PARTITIONS).contains(&it.partitions))
    }
}

/// Kafka's variant of MurmurHash2.
#[inline]
fn murmur2(key: &[u8]) -> u32 {
    const M: u32 = 0x5bd1_e995;
    let (words, tail) = key.as_chunks::<4>();
    let mut hash = words.iter().fold(0x9747_b28c ^ key.len() as u32, |hash, word| {
        let word = u32::from_le_bytes(*word).wrapping_mul(M);
        hash.wrapping_mul(M) ^ (word ^ word >> 24).wrapping_mul(M)
    });
    if !tail.is_empty() {
        let word = tail.iter().rfold(0, |word, &byte| word << 8 | u32::from(byte));
        hash = (hash ^ word).wrapping_mul(M);
    }
    hash = (hash ^ hash >> 13).wrapping_mul(M);
    hash ^ hash >> 15
}
