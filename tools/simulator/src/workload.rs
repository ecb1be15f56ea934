//! Random starting tables, scripts and reads.

use ledgerline_api::Application;

use crate::application::Shape;
use crate::dice::Dice;
use crate::indexes::{self, Indexes, Search};
use crate::model::Row;
use crate::pages::{NOTE_NUMBERS, NoteScan};
use crate::scopes::{Scopes, spell};
use crate::script::{Access, Content, Key, Script, Step};

/// The kind of traffic in one run.
#[derive(Clone, Debug)]
pub struct Workload {
    /// How many keys each table draws from. With few, everything conflicts.
    keys: u64,
    /// The share of keys that are one of a table's first two.
    hot_percent: u64,
    /// The share of steps that only read, and so let rows be shared between groups.
    read_percent: u64,
    most_steps: u64,
    /// The share of events that are malformed, break a rule or are very large.
    odd_percent: u64,
    /// Whether notes are ordered, many and busy, and clients read pages of them.
    pub has_pages: bool,
    /// Whether some scripts come close to the limits on keys and on entries of indexes.
    pub tests_limits: bool,
    /// Whether scripts come in spells of one kind, most of which name no row.
    pub has_spells: bool,
    scopes: Option<Scopes>,
    indexes: Indexes,
}

impl Workload {
    pub fn draw(dice: &mut Dice) -> Workload {
        Workload {
            keys: dice.pick(&[2, 6, 20, 20, 60, 60, 400]),
            hot_percent: dice.pick(&[0, 0, 15, 60]),
            read_percent: dice.pick(&[10, 30, 70]),
            most_steps: dice.pick(&[1, 2, 3, 6]),
            odd_percent: dice.pick(&[0, 5, 20]),
            has_pages: false,
            tests_limits: false,
            has_spells: false,
            scopes: None,
            indexes: Indexes::default(),
        }
    }

    /// Has scripts use scopes, which takes ordered notes.
    pub fn add_scopes(&mut self, seed: u64) {
        (self.has_pages, self.scopes) = (true, Some(Scopes::draw(seed)));
    }

    /// Gives some tables indexes, and has scripts use them. That takes ordered notes too.
    pub fn add_indexes(&mut self, seed: u64) {
        (self.has_pages, self.indexes) = (true, Indexes::draw(seed));
    }

    /// What its application's tables must be like.
    pub fn shape(&self) -> Shape {
        Shape { has_pages: self.has_pages, indexes: self.indexes }
    }

    pub fn starting_rows(&self, dice: &mut Dice) -> Vec<(Key, Row)> {
        let mut rows = Vec::new();
        for number in 0..self.keys {
            if !dice.one_in(12) {
                rows.push((Key::Account(number), Row::Number(dice.within(0..=300))));
            }
            if dice.one_in(2) {
                rows.push((Key::Cell(number), Row::Number(dice.any())));
                rows.push((Key::Note(number, 0), Row::Text("start".into())));
            }
        }
        rows
    }

    /// `needs_id` rules out the contents whose results have none.
    pub fn content(&self, dice: &mut Dice, id: u64, needs_id: bool) -> Content {
        if let Some(script) = self.has_spells.then(|| spell(id, self.keys, dice)).flatten() {
            return Content::Script(script);
        }
        let steps = (0..dice.within(1..=self.most_steps)).map(|_| self.step(dice)).collect();
        let mut script = Script { id, declared: Vec::new(), steps };
        script.declared = script.steps.iter().flat_map(|&step| needs(step)).collect();
        if let Some(scopes) = self.scopes {
            scopes.change(&mut script, dice, (self.keys, |dice: &mut Dice| self.number(dice)));
        }
        self.indexes.change(&mut script, dice, |dice| self.number(dice));
        if self.tests_limits {
            indexes::approach_limits(&mut script, dice);
        }
        if !dice.percent(self.odd_percent) {
            return Content::Script(script);
        }
        let place = dice.index(script.declared.len() + 1);
        match dice.within(0..=24) {
            0 | 1 if !needs_id => return Content::Garbage,
            2 | 3 if !needs_id => return Content::Null,
            4 if !needs_id => return Content::Oversized,
            5 => script.steps.push(Step::Boast),
            6..=9 => script.steps.push(Step::MaybePanic),
            10 | 11 => script = Script { id, declared: Vec::new(), steps: Vec::new() },
            12..=14 => script.declared.truncate(place),
            15..=17 if place > 0 => {
                script.declared[place - 1].1 = dice.pick(&[Access::Read, Access::Write]);
            }
            18 => {
                let (account, letters) = (dice.within(0..=1), dice.pick(&[3_000, 33_000]));
                script.steps.push(Step::Grow((account, 1), letters));
                script.declared.push((Key::Note(account, 1), Access::Both));
            }
            _ => {
                for _ in 0..dice.pick(&[1, 1, 3, 40]) {
                    let access = dice.pick(&[Access::Read, Access::Write, Access::Both]);
                    script.declared.insert(place, (self.key(dice), access));
                }
            }
        }
        Content::Script(script)
    }

    /// The keys of one read. They may repeat, and there may be none.
    pub fn read(&self, dice: &mut Dice) -> Vec<Key> {
        (0..dice.pick(&[0, 1, 2, 5, 30])).map(|_| self.key(dice)).collect()
    }

    pub fn scan(&self, dice: &mut Dice, application: &Application) -> NoteScan {
        let account = self.number(dice);
        NoteScan::draw(dice, application, account)
    }

    /// A client's search, if there are indexes.
    pub fn search(&self, dice: &mut Dice) -> Option<Search> {
        let by = dice.pick(&Some(self.indexes.all()).filter(|all| !all.is_empty())?);
        let number = self.number(dice);
        let (value, is_descending) = (by.draw_value(dice, number), dice.one_in(2));
        Some(Search { by, value, is_descending, count: dice.pick(&[1, 2, 20]), deletes: false })
    }

    fn step(&self, dice: &mut Dice) -> Step {
        if dice.percent(self.read_percent) {
            return Step::Read(self.key(dice));
        }
        let number = self.number(dice);
        if self.has_pages && dice.one_in(2) {
            let note = dice.pick(&NOTE_NUMBERS);
            let grow = Step::Grow((number, note), 3);
            return dice.pick(&[grow, grow, Step::Delete(Key::Note(number, note))]);
        }
        match dice.within(0..=19) {
            0..=7 => {
                let amount = dice.within(0..=120) as i64;
                Step::Transfer { from: number, to: self.number(dice), amount }
            }
            8..=11 => Step::Set(number),
            12..=14 => Step::Grow((number, dice.within(0..=1) as u32), dice.pick(&[1, 7, 130])),
            15 | 16 => Step::Delete(Key::Cell(number)),
            17 => Step::Delete(Key::Note(number, dice.within(0..=1) as u32)),
            18 => Step::MaybeAbort,
            _ => Step::MaybeRefuse,
        }
    }

    fn key(&self, dice: &mut Dice) -> Key {
        let number = self.number(dice);
        let note = Key::Note(number, dice.within(0..=1) as u32);
        dice.pick(&[Key::Account(number), Key::Cell(number), note])
    }

    fn number(&self, dice: &mut Dice) -> u64 {
        let count = if dice.percent(self.hot_percent) { 2 } else { self.keys };
        dice.within(0..=count - 1)
    }
}

fn needs(step: Step) -> Vec<(Key, Access)> {
    match step {
        Step::Read(key) => vec![(key, Access::Read)],
        Step::Set(cell) => vec![(Key::Cell(cell), Access::Write)],
        Step::Delete(key) => vec![(key, Access::Write)],
        Step::Grow((account, number), _) => vec![(Key::Note(account, number), Access::Both)],
        Step::Transfer { from, to, .. } => vec![
            (Key::Account(from), Access::Read),
            (Key::Account(to), Access::Both),
            (Key::Account(from), Access::Write),
        ],
        _ => Vec::new(),
    }
}
