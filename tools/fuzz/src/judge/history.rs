//! Compares every result, read and export with the model, in the order that they claim.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::model::{Key, Model, Outcome, Shown};
use crate::programs::{CLUMPED, NAMED, Shape, name};
use crate::{setting, table_count, unjudged, wrong};

/// An epoch and a position.
type Point = (u64, u64);
const END_OF_EPOCH: u64 = u64::MAX;

pub enum Seen {
    Result { request: usize, line: usize, outcome: Outcome },
    Read(Vec<(Key, Option<Shown>)>),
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
            matches!(seen, Seen::Result { outcome, .. } if outcome.version == 2).then_some(*epoch)
        });
        let mut model = Model::new(setting("FUZZ_EXPIRY_MS"));
        let (mut open_requests, mut counts, mut last) = (HashMap::new(), BTreeMap::new(), None);
        for &(at @ (epoch, position), ref seen) in &self.seen {
            if last.replace(at) == Some(at) && position != END_OF_EPOCH {
                wrong(format!("two answers are at {at:?}"));
            }
            model.version = if upgrade.is_some_and(|upgrade| epoch >= upgrade) { 2 } else { 1 };
            if model.lifetime_ms.is_some() && epoch > 0 {
                let Some(&time_ms) = times.get(&epoch) else {
                    unjudged(format!("no node logged the time of {epoch}; before it: {counts:?}"))
                };
                if time_ms < model.time_ms {
                    wrong(format!("the time steps back at {at:?}"));
                }
                model.time_ms = time_ms;
            }
            let kind = match seen {
                &Seen::Result { request, line, outcome } => {
                    let draw = || self.requests[request].programs();
                    let programs = open_requests.entry(request).or_insert_with(draw);
                    let (program, wanted) = (&programs[line], model.run(&programs[line]));
                    if wanted != outcome {
                        wrong(format!("{at:?} is {outcome:?}, not {wanted:?}, for {program:?}"));
                    }
                    if line + 1 == programs.len() {
                        open_requests.remove(&request);
                    }
                    outcome.status
                }
                Seen::Read(rows) => {
                    for &(key, row) in rows {
                        expect_row(&model, key, row, || format!("a read at {at:?}"));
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

fn expect_row(model: &Model, key: Key, row: Option<Shown>, place: impl Fn() -> String) {
    let wanted = model.shown(key);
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
    let mut keys = HashSet::new();
    for table in 0..table_count() {
        let text = fs::read_to_string(dir.join(format!("t{table}.csv"))).unwrap();
        let (_header, rows) = text.split_once('\n').unwrap();
        each_csv_row(rows, |fields| {
            let fields = &fields[usize::from(table == CLUMPED)..];
            let digits = fields[0].trim_start_matches(|it: char| !it.is_ascii_digit());
            let id = digits.parse().unwrap_or(0);
            if !keys.insert((table, id)) || table == NAMED && fields[0] != name(id) {
                wrong(format!("{dir:?} has {:?} in t{table} twice, or misspelt", fields[0]));
            }
            let extra = fields.get(3).map_or(0, |extra| extra.parse().unwrap());
            let row = Shown::new(fields[1].parse().unwrap(), &fields[2], extra);
            expect_row(model, (table, id), Some(row), || format!("{dir:?}"));
        });
    }
    if let Some(key) = model.keys().find(|key| !keys.contains(key)) {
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
