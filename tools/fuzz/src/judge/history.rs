//! Compares every result, read and export with the model, in the order that they claim.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_api::erased::LedgerTime;
use ledgerline_simulator::shared::{CLUMPED, Content, Key, Model, NAMED, Ran, Row, letter, name};
use serde_json::Value;

use crate::programs::Shape;
use crate::settings::{application, setting, table_count};
use crate::{unjudged, wrong};

/// An epoch and a position.
type Point = (u64, u64);
const END_OF_EPOCH: u64 = u64::MAX;

pub enum Seen {
    Result { request: usize, line: usize, outcome: Ran },
    Read(Vec<(Key, Option<Row>)>),
    Export(PathBuf),
}

#[derive(Default)]
pub struct History {
    pub requests: Vec<Shape>,
    pub seen: Vec<(Point, Seen)>,
}

impl History {
    /// Ends the process at the first difference. Otherwise returns how much of each kind it saw.
    pub fn judge(mut self, dir: &Path) -> BTreeMap<&'static str, usize> {
        self.seen.extend(exports(dir));
        self.seen.sort_by_key(|(at, _)| *at);
        let times = ledger_times(dir);
        // The version changes between epochs, and an epoch's results say which it had.
        let upgrade = self.seen.iter().find_map(|((epoch, _), seen)| {
            matches!(seen, Seen::Result { outcome, .. } if outcome.version == Some(2))
                .then_some(*epoch)
        });
        let (versions, mut now_ms) = ([1, 2].map(|version| Arc::new(application(version))), 0);
        let mut model = Model::new(versions[0].clone(), &[], Default::default());
        let has_expiry = setting("FUZZ_EXPIRY_MS").is_some();
        let (mut open_requests, mut counts, mut last) = (HashMap::new(), BTreeMap::new(), None);
        for &(at @ (epoch, position), ref seen) in &self.seen {
            if last.replace(at) == Some(at) && position != END_OF_EPOCH {
                wrong(format!("two answers are at {at:?}"));
            }
            if has_expiry && epoch > 0 {
                let Some(&time_ms) = times.get(&epoch) else {
                    unjudged(format!("no node logged the time of {epoch}; before it: {counts:?}"))
                };
                if time_ms < now_ms {
                    wrong(format!("the time steps back at {at:?}"));
                }
                now_ms = time_ms;
            }
            let is_upgraded = upgrade.is_some_and(|upgrade| epoch >= upgrade);
            model.enter_epoch(LedgerTime(now_ms), versions[usize::from(is_upgraded)].clone());
            let kind = match seen {
                &Seen::Result { request, line, outcome } => {
                    let scripts = || self.requests[request].programs().into_iter();
                    let draw = || Vec::from_iter(scripts().map(Content::Script));
                    let programs = open_requests.entry(request).or_insert_with(draw);
                    let (program, wanted) = (&programs[line], model.run(&programs[line]));
                    if wanted != outcome {
                        wrong(format!("{at:?} is {outcome:?}, not {wanted:?}, for {program:?}"));
                    }
                    if line + 1 == programs.len() {
                        open_requests.remove(&request);
                    }
                    outcome.outcome.err().unwrap_or("applied")
                }
                Seen::Read(rows) => {
                    for (key, row) in rows {
                        expect_row(&model, *key, row.clone(), || format!("a read at {at:?}"));
                    }
                    "reads"
                }
                Seen::Export(path) => {
                    check_export(path, &model);
                    "exports"
                }
            };
            *counts.entry(kind).or_default() += 1;
        }
        counts
    }
}

/// A row as a read or an export shows it. No row of the model equals one with a damaged padding.
pub fn shown(value: u64, padding: &str, extra: u64) -> Row {
    let is_whole = padding.chars().all(|it| it == letter(value));
    let letters = if is_whole { padding.len() as u32 } else { u32::MAX };
    Row::Wide { value: value as u32, letters, extra: Some(extra as u8) }
}

fn expect_row(model: &Model, key: Key, row: Option<Row>, place: impl Fn() -> String) {
    let mut wanted = model.rows().get(&key).cloned();
    // A row of the first version shows the added column's default.
    if let Some(Row::Wide { extra, .. }) = &mut wanted {
        extra.get_or_insert(0);
    }
    if row != wanted {
        wrong(format!("{} has {key:?} as {row:?}, not {wanted:?}", place()));
    }
}

fn exports(dir: &Path) -> impl Iterator<Item = (Point, Seen)> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).filter_map(|path| {
        let text = fs::read_to_string(path.join("snapshot.json")).ok()?;
        let epoch = serde_json::from_str::<Value>(&text).unwrap()["epoch"].as_u64().unwrap();
        Some(((epoch, END_OF_EPOCH), Seen::Export(path)))
    })
}

/// The ledger's time in each epoch.
fn ledger_times(dir: &Path) -> HashMap<u64, u64> {
    let text = fs::read_to_string(dir.join("times")).unwrap_or_default();
    let pairs = text.lines().filter_map(|line| line.split_once(' '));
    pairs.map(|(epoch, time_ms)| (epoch.parse().unwrap(), time_ms.parse().unwrap())).collect()
}

fn check_export(dir: &Path, model: &Model) {
    let mut keys = BTreeSet::new();
    for table in (0..table_count()).map(|table| table as u8) {
        let text = fs::read_to_string(dir.join(format!("t{table}.csv"))).unwrap();
        let (_header, rows) = text.split_once('\n').unwrap();
        each_csv_row(rows, |fields| {
            let fields = &fields[usize::from(table == CLUMPED)..];
            let digits = fields[0].trim_start_matches(|it: char| !it.is_ascii_digit());
            let id = digits.parse().unwrap_or(0);
            if !keys.insert(Key::Wide(table, id)) || table == NAMED && fields[0] != name(id) {
                wrong(format!("{dir:?} has {:?} in t{table} twice, or misspelt", fields[0]));
            }
            let extra = fields.get(3).map_or(0, |extra| extra.parse().unwrap());
            let row = shown(fields[1].parse().unwrap(), &fields[2], extra);
            expect_row(model, Key::Wide(table, id), Some(row), || format!("{dir:?}"));
        });
    }
    if let Some(key) = model.rows().keys().find(|key| !keys.contains(*key)) {
        wrong(format!("{dir:?} lacks {key:?}"));
    }
}

fn each_csv_row(text: &str, mut each: impl FnMut(&[String])) {
    let (mut fields, mut field, mut is_quoted) = (Vec::new(), String::new(), false);
    let mut characters = text.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => field.push('"'),
            '"' => is_quoted = !is_quoted,
            ',' | '\n' if !is_quoted => {
                fields.push(std::mem::take(&mut field));
                if character == '\n' {
                    each(&std::mem::take(&mut fields));
                }
            }
            _ => field.push(character),
        }
    }
}
