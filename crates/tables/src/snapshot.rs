//! `snapshot.json`: what an export holds, and how far its ledger had read each source.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_config::identity::Identity;
use ledgerline_protocol::{Checkpoint, Epoch, Position, StreamTopic};
use ledgerline_support::{Versioned, check_version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{Draft, Format, Origin};

pub(super) const SNAPSHOT_FILE: &str = "snapshot.json";
/// A CSV file has no place to say that it is from an export, so this file says it for the folder.
pub(super) const NOTICE_FILE: &str = "EXPORT.txt";
const NOTICE: &str = "This folder holds an export of a Ledgerline ledger. It loads only together \
    with its snapshot.json, against which the tables are checked.\n";
const VERSION: u32 = 1;
const CHECKSUM_FIELD: &str = "checksum";

/// The content of `snapshot.json`. A folder has that file only while it holds one whole export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The tables hold every event up to and including this epoch, and no other.
    pub epoch: Epoch,
    /// The application's name.
    pub application: String,
    /// Its source, if it is written in SQL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sql: Option<ledgerline_api::erased::SqlSource>,
    /// The form of the table files.
    pub format: Format,
    /// Each table's number of rows.
    pub rows: BTreeMap<String, u64>,
    /// The 64-bit XXH3 of each table's file, in hexadecimal. A table has none if somebody has edited
    /// it on purpose.
    pub checksums: BTreeMap<String, String>,
    /// Empty if the ledger has no Kafka.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sources: SourcePositions,
    /// The application's tables that it lacks, because others were selected.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
    /// Each table's columns in which an empty CSV field is null. In its others, that is empty text. A ledger
    /// before format 9 does not say.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub nullable: BTreeMap<String, Vec<String>>,
    /// The ledger that it is from. An export in the older format does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
}

/// How far a set of tables has applied each stream's source, by the stream's name.
pub type SourcePositions = BTreeMap<String, TopicPositions>;

/// How far a set of tables has applied one topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicPositions {
    /// The topic's name.
    pub topic: String,
    /// Its id, which changes if it is deleted and created again.
    pub topic_id: String,
    /// Each partition's first record that the tables lack. One that is not listed is at offset 0.
    pub partitions: BTreeMap<u32, Position>,
    /// Whether the ledger trimmed it, which one that takes its place then does too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_trimmed: bool,
}

impl Snapshot {
    /// The description of the export in `folder`, or `None` if its tables were written by hand.
    pub fn of_folder(folder: &Path) -> Result<Option<Snapshot>> {
        Draft::recover(folder)?;
        let snapshot = read(folder)?;
        ensure!(
            snapshot.is_some() || !folder.join(NOTICE_FILE).exists(),
            "{} holds an export without its {SNAPSHOT_FILE}, so its tables may lack rows; copy or \
             export it again. To load them unchecked, as if written by hand, delete {NOTICE_FILE}",
            folder.display()
        );
        Ok(snapshot)
    }

    /// Writes this into `folder`, and marks the folder as an export.
    pub fn write(&self, folder: &Path) -> Result<()> {
        let mut json = serde_json::to_value(Versioned { version: VERSION, content: self })?;
        json[CHECKSUM_FIELD] = self.checksum().into();
        fs::write(folder.join(NOTICE_FILE), NOTICE)?;
        Ok(fs::write(folder.join(SNAPSHOT_FILE), format!("{json:#}\n"))?)
    }

    /// It leaves out the counts and the tables' checksums. Those are compared with the files, and
    /// whoever edits a table changes them.
    fn checksum(&self) -> String {
        let rows = self.rows.keys().map(|table| (table.clone(), 0)).collect();
        let covered = Snapshot { rows, checksums: BTreeMap::new(), origin: None, ..self.clone() };
        let mut json = serde_json::to_string(&covered).expect("it is plain data");
        if let Some(origin) = &self.origin {
            json.insert_str(json.len() - 1, &format!(r#","origin":{}"#, origin.covered_json()));
        }
        format!("{:016x}", xxh3_64(json.as_bytes()))
    }

    /// Fails unless the tables in `folder` are as they were exported. It blocks.
    pub fn check_unedited(&self, folder: &Path) -> Result<()> {
        for table in self.rows.keys() {
            let path = self.format.path(folder, table);
            let found = checksum_of(&path)?;
            ensure!(self.checksums.get(table) == Some(&found), "{} was changed", path.display());
        }
        Ok(())
    }
}

/// What [`Snapshot::checksums`] says about the file at `path`.
pub(super) fn checksum_of(path: &Path) -> Result<String> {
    let read = || {
        let (mut file, mut hasher) =
            (BufReader::with_capacity(1 << 20, File::open(path)?), Xxh3::new());
        while !file.fill_buf()?.is_empty() {
            hasher.update(file.buffer());
            file.consume(file.buffer().len());
        }
        anyhow::Ok(format!("{:016x}", hasher.digest()))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub(super) fn unfinished(folder: &Path) -> String {
    format!(
        "{} holds an unfinished export or `generate`, whose tables may lack rows; run that \
         command again",
        folder.display()
    )
}

/// A file with nothing but an epoch is a person's note, as `verify` takes one.
pub(super) fn read(folder: &Path) -> Result<Option<Snapshot>> {
    let path = folder.join(SNAPSHOT_FILE);
    let read = || {
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        let json: serde_json::Map<_, _> = serde_json::from_slice(&text)?;
        if json.keys().all(|field| field == "epoch") {
            return Ok(None);
        }
        check_version(&text, VERSION)?;
        let snapshot = Snapshot::deserialize(&json)?;
        let checksum = snapshot.checksum();
        ensure!(
            json.get(CHECKSUM_FIELD).is_some_and(|stored| *stored == checksum)
                && snapshot.checksums.keys().all(|table| snapshot.rows.contains_key(table)),
            "it fails its checksum. If you changed its epoch, tables or sources on purpose, set \
             `{CHECKSUM_FIELD}` to \"{checksum}\""
        );
        Ok(Some(snapshot))
    };
    read().with_context(|| format!("cannot read {}; copy or export it again", path.display()))
}

/// Where `checkpoint` stands in the sources of the ledger that has this identity.
pub fn source_positions(
    application: &Application,
    identity: &Identity,
    checkpoint: &Checkpoint,
) -> SourcePositions {
    let streams = application.streams();
    let names = identity.layout.topic_names(application);
    let (Some(kafka), Some(first)) = (&identity.kafka, names.values().next()) else {
        return SourcePositions::new();
    };
    // A checkpoint store alone does not say what `topic_prefix` is, but only one fits all of its
    // topics.
    let has = |topic: String| kafka.topic_ids.contains_key(&topic);
    let mut prefixes = kafka.topic_ids.keys().filter_map(|it| it.strip_suffix(first));
    let prefix = prefixes.find(|prefix| names.values().all(|name| has(format!("{prefix}{name}"))));
    let Some(prefix) = prefix else { return SourcePositions::new() };
    let sources = checkpoint.lanes.iter().flat_map(|lane| &lane.sources);
    let describe = |(stream, id): (&ledgerline_api::erased::StreamSchema, u16)| {
        let own = sources.clone().filter(|source| source.partition.stream.0 == id);
        let partitions = own.map(|source| (source.partition.index, source.position)).collect();
        let topic = format!("{prefix}{}", names[&StreamTopic::Source(StreamId(id))]);
        let topic_id = kafka.topic_ids[&topic].clone();
        let is_trimmed = kafka.created_sources.contains(&topic);
        (stream.name.to_string(), TopicPositions { topic, topic_id, partitions, is_trimmed })
    };
    streams.iter().zip(0..).map(describe).collect()
}
