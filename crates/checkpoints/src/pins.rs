//! The bytes of the documents that one release writes and another must go on from.

use std::any::type_name;

use ledgerline_config::identity::{Configuration, KafkaIdentity};
use ledgerline_config::{CheckpointsConfig, LogServers, SettingsRecord};
use ledgerline_release::Format;
use ledgerline_upgrades::{Pins, specimens};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::objects::Objects;
use super::part::PartRecord;
use super::row_file::RowFile;
use super::{Deposition, KnownBuilds, LogLosses, Manifest, Verdict};

fn add_all<T: Serialize + DeserializeOwned>(pins: &mut Pins, objects: &Objects) {
    let name = type_name::<T>().rsplit("::").next();
    specimens::<T>()
        .iter()
        .for_each(|document| pins.add(&name.unwrap(), &objects.encode(document)));
}

/// `allow_repeated_events` is written only once an operator sets it, which the release of format 8 cannot.
fn add_settings(pins: &mut Pins, objects: &Objects) {
    for record in specimens::<SettingsRecord>() {
        let mut text = serde_json::to_string(&record).unwrap();
        if pins.format == Format::FIRST {
            text = text.replace(r#","allow_repeated_events":["AgA="]"#, "");
        }
        let record: SettingsRecord = serde_json::from_str(&text).unwrap();
        pins.add(&"SettingsRecord", &objects.encode(&record));
    }
}

#[test]
fn the_main_documents_keep_their_bytes() {
    Pins::check("documents", |pins| {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().display().to_string();
        let objects = Objects::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
        objects.note_format(pins.format);
        let kinds = [
            add_all::<Configuration>,
            add_all::<KafkaIdentity>,
            add_all::<Verdict>,
            add_all::<Manifest>,
            add_all::<PartRecord>,
            add_all::<RowFile>,
            add_all::<Deposition>,
            add_all::<LogLosses>,
            add_all::<LogServers>,
            add_settings,
            add_all::<KnownBuilds>,
        ];
        kinds.iter().for_each(|add_all| add_all(pins, &objects));
    });
}
