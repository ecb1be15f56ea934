//! What scripts emit, and what the serial run puts into each output, by the rules of docs/how-to/outputs.md
//! and docs/reference/change-feed.md.

use std::collections::BTreeMap;

use ledgerline_api::{Application, ApplicationBuilder, Output, Transaction};
use ledgerline_protocol::{Epoch, Layout, OutputTopic, Partition, Results};
use serde_json::{Value, json};

use crate::dice::Dice;
use crate::model::{Change, Row};
use crate::resends::Answer;
use crate::script::Key;
use crate::verdict::{Coverage, Verdict, broken, check};

/// Every script emits one record to this before its first step.
const STARTS: Output<u64> = Output::new("starts");
/// It emits up to two to this after its last.
const ENDS: Output<(u64, u64)> = Output::new("ends");
/// The second version adds this, and uses it in place of `ENDS`.
const LATER_ENDS: Output<(u64, u64)> = Output::new("later-ends");

pub fn add_to(builder: ApplicationBuilder, version: u32) -> ApplicationBuilder {
    let builder = builder.output(STARTS, 3).output(ENDS, 1);
    if version > 1 { builder.output(LATER_ENDS, 5) } else { builder }
}

pub fn emit_start(transaction: &mut Transaction, id: u64) {
    transaction.emit_with_headers(STARTS, id % 7, &id, &[("parity", &[id as u8 % 2])]);
}

pub fn emit_ends(transaction: &mut Transaction, version: u32, seen: u64) {
    let output = if version > 1 { LATER_ENDS } else { ENDS };
    (0..seen % 3).for_each(|number| transaction.emit(output, seen % 5, &(number, seen)));
}

/// A layout with a change feed for some of the tables, or none.
pub fn with_feed(layout: Layout, application: &Application, dice: &mut Dice) -> Layout {
    let (partitions, has_schemas) = (dice.pick(&[1, 2, 5]), dice.one_in(8));
    let tables = application.tables()[..3].iter().filter(|_| !dice.one_in(3));
    layout.with_change_feed((application, tables), partitions, has_schemas)
}

#[derive(Clone, Debug, PartialEq)]
struct Record {
    epoch: Epoch,
    key: String,
    value: String,
    headers: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

/// The records that any replica has given for publishing, or put into a checkpoint.
#[derive(Default)]
pub struct Emitted(BTreeMap<Partition, Vec<Record>>);

impl Emitted {
    pub fn note(&mut self, results: &Results) -> Verdict {
        let (partition, known) = (results.partition, self.0.entry(results.partition).or_default());
        let text = |bytes: Option<&[u8]>| String::from_utf8_lossy(bytes.unwrap_or_default()).into();
        for (count, it) in (results.first as usize..).zip(results.whole_records()) {
            let headers = ledgerline_api::erased::read_headers(it.raw_headers);
            let headers =
                headers.map(|(name, value)| (name.into(), value.map(Vec::from))).collect();
            let record =
                Record { epoch: results.epoch, key: text(it.key), value: text(it.value), headers };
            check!(count <= known.len(), ExactlyOnce, "{partition:?} skips to record {count}");
            match known.get(count) {
                Some(first) => check!(
                    *first == record,
                    Durable,
                    "{partition:?} had {first:?}, then {record:?}"
                ),
                None => known.push(record),
            }
        }
        Ok(())
    }

    pub fn count(&self, partition: Partition) -> u64 {
        self.0.get(&partition).map_or(0, |known| known.len() as u64)
    }

    pub fn has_at(&self, partition: Partition, offset: u64, value: &[u8]) -> bool {
        let record = self.0.get(&partition).and_then(|known| known.get(offset as usize));
        record.is_some_and(|it| it.value.as_bytes() == value)
    }
}

/// Follows the serial run through the records, each of which must be the next in its partition.
pub struct Follower<'a> {
    emitted: &'a Emitted,
    /// How many records of each partition the serial run has come to.
    counts: BTreeMap<Partition, usize>,
    /// The current epoch's changes, by table.
    changes: BTreeMap<&'static str, u64>,
}

impl<'a> Follower<'a> {
    pub fn new(emitted: &'a Emitted) -> Follower<'a> {
        Follower { emitted, counts: BTreeMap::new(), changes: BTreeMap::new() }
    }

    /// The script with this id has come to `answer`.
    pub fn follow_emits(
        &mut self,
        (epoch, layout): (Epoch, &Layout),
        (id, answer): (u64, Answer),
        coverage: &mut Coverage,
    ) -> Verdict {
        let Some(starts) = topic(layout, "starts") else { return Ok(()) };
        if answer.is_repeat || !matches!(answer.outcome, Ok(_) | Err("refused")) {
            return Ok(());
        }
        let headers = vec![(b"parity".to_vec(), Some(vec![id as u8 % 2]))];
        let mut all = vec![(starts, id % 7, id.to_string(), headers)];
        if let (Ok(seen), Some(ends)) =
            (answer.outcome, topic(layout, "later-ends").or(topic(layout, "ends")))
        {
            all.extend(
                (0..seen % 3).map(|it| (ends, seen % 5, format!("[{it},{seen}]"), Vec::new())),
            );
        }
        for (output, key, value, headers) in all {
            coverage.note("records emitted");
            let expected = Record { epoch, key: key.to_string(), value, headers };
            let found = self.next(output.partition_for(expected.key.as_bytes()));
            check!(
                found == Some(&expected),
                Serial,
                "{} has {found:?} for {expected:?}",
                output.name
            );
        }
        Ok(())
    }

    /// The transaction at `position`, or else the epoch's time, has made these changes, in any order.
    pub fn follow_changes(
        &mut self,
        (epoch, layout): (Epoch, &Layout),
        (time_ms, position, changes): (u64, Option<u64>, Vec<Change>),
        coverage: &mut Coverage,
    ) -> Verdict {
        let (mut expected, mut found) = (Vec::new(), Vec::new());
        for Change { key, before, after } in
            changes.into_iter().filter(|_| layout.has_change_feed())
        {
            let (table, columns) = describe(key);
            let Some(feed) = topic(layout, &format!("{table}.changes")) else { continue };
            let (op, what) = match (&before, &after, position) {
                (None, ..) => ("c", "inserts in the feed"),
                (_, Some(_), _) => ("u", "updates in the feed"),
                (_, None, Some(_)) => ("d", "deletes in the feed"),
                (_, None, None) => ("d", "expiries in the feed"),
            };
            coverage.note(what);
            *self.changes.entry(table).or_default() += 1;
            let (partition, columns) = (feed.partition_for(columns.as_bytes()), parse(&columns)?);
            let [before, after] =
                [before, after].map(|row| row.map(|row| whole(key, &columns, row)));
            let source = json!({
                "connector": "ledgerline", "name": "scripts", "table": table, "ts_ms": time_ms,
                "epoch": epoch, "position": position,
            });
            let value = json!({ "op": op, "before": before, "after": after, "source": source });
            let Some(next) = self.next(partition).filter(|it| it.epoch == epoch) else {
                broken!(Serial, "{} lacks {value}", feed.name);
            };
            let payload = |text| {
                parse(text).map(|mut it| if feed.has_schemas { it["payload"].take() } else { it })
            };
            found.push(json!([partition, payload(&next.key)?, payload(&next.value)?]).to_string());
            expected.push(json!([partition, columns, value]).to_string());
        }
        expected.sort();
        found.sort();
        check!(found == expected, Serial, "the feed has {found:?} for {expected:?}");
        Ok(())
    }

    /// An epoch is over, and may have a marker.
    pub fn end_epoch(
        &mut self,
        (epoch, layout): (Epoch, &Layout),
        (version, is_checkpoint): (u32, bool),
    ) -> Verdict {
        let changes = std::mem::take(&mut self.changes);
        let markers = topic(layout, "scripts.epochs");
        let Some(markers) = markers.filter(|_| is_checkpoint || !changes.is_empty()) else {
            return Ok(());
        };
        let feeds = layout.live_outputs().filter_map(|feed| {
            let table = feed.name.strip_suffix(".changes")?;
            let counts =
                Vec::from_iter(feed.all_partitions().map(|it| self.counts.get(&it).unwrap_or(&0)));
            let count = changes.get(table).unwrap_or(&0);
            Some(json!({
                "data_collection": table, "event_count": count, "counts": counts,
                "interruptions": feed.interruptions,
            }))
        });
        let expected = json!({
            "status": "END", "id": epoch.to_string(), "epoch": epoch, "version": version,
            "event_count": changes.values().sum::<u64>(), "data_collections": Vec::from_iter(feeds),
        });
        let found = self.next(markers.id.partition(0)).map(|it| parse(&it.value)).transpose()?;
        check!(
            found.as_ref() == Some(&expected),
            Serial,
            "the marker {found:?} should be {expected}"
        );
        Ok(())
    }

    /// No output may have any further record up to this epoch.
    pub fn check_nothing_else(&self, last: Epoch) -> Verdict {
        for (partition, records) in &self.emitted.0 {
            let next = records.get(self.counts.get(partition).copied().unwrap_or(0));
            check!(
                next.is_none_or(|it| it.epoch > last),
                Serial,
                "{partition:?} also has {next:?}"
            );
        }
        Ok(())
    }

    fn next(&mut self, partition: Partition) -> Option<&'a Record> {
        let count = self.counts.entry(partition).or_default();
        *count += 1;
        self.emitted.0.get(&partition)?.get(*count - 1)
    }
}

fn topic<'a>(layout: &'a Layout, name: &str) -> Option<&'a OutputTopic> {
    layout.live_outputs().find(|output| output.name == name)
}

/// A key's table, and its columns as a JSON object.
fn describe(key: Key) -> (&'static str, String) {
    match key {
        Key::Account(id) => ("accounts", format!(r#"{{"id":{id}}}"#)),
        Key::Cell(number) => ("cells", format!(r#"{{"name":"cell-{number}"}}"#)),
        Key::Note(account, number) => {
            ("notes", format!(r#"{{"account":{account},"number":{number}}}"#))
        }
        Key::Wide(..) => unreachable!("wide tables have no feed"),
    }
}

fn whole(key: Key, columns: &Value, row: Row) -> Value {
    let mut whole = columns.clone();
    match (key, row) {
        (Key::Account(_), Row::Number(balance)) => whole["balance"] = balance.cast_signed().into(),
        (_, Row::Number(value)) => whole["value"] = value.into(),
        (_, Row::Text(text)) => whole["text"] = text.into(),
        (_, Row::Wide { .. }) => unreachable!("wide tables have no feed"),
    }
    whole
}

fn parse(json: &str) -> Verdict<Value> {
    serde_json::from_str(json).or_else(|error| broken!(Serial, "{json}: {error}"))
}
