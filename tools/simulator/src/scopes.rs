//! Scripts that declare a parent or a whole table, and pick their keys by what they have seen.

use serde::{Deserialize, Serialize};

use crate::dice::Dice;
use crate::pages::NOTE_NUMBERS;
use crate::script::{Access, Key, Script, Step};

/// What such a script adds to a note at a time.
pub const LETTERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    Accounts,
    Cells,
    Notes,
    NotesOf(u64),
    Wide(u8),
}

impl Scope {
    pub fn of_table(key: Key) -> Scope {
        match key {
            Key::Account(_) => Scope::Accounts,
            Key::Cell(_) => Scope::Cells,
            Key::Note(..) => Scope::Notes,
            Key::Wide(table, _) => Scope::Wide(table),
        }
    }

    /// The smallest around a key.
    pub fn of(key: Key) -> Scope {
        if let Key::Note(account, _) = key { Scope::NotesOf(account) } else { Scope::of_table(key) }
    }
}

/// A step whose key follows from `seen`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Choice {
    ReadCell,
    SetCell,
    PayFrom(u64),
    GrowAnyNote,
    ReadNote(u64),
    GrowNote(u64),
    DeleteNote(u64),
}

impl Choice {
    /// The step that it stands for, in tables of so many keys.
    pub fn after(self, seen: u64, keys: u64) -> Step {
        let (any, note) = (seen % keys, NOTE_NUMBERS[(seen / keys % 9) as usize]);
        match self {
            Choice::ReadCell => Step::Read(Key::Cell(any)),
            Choice::SetCell => Step::Set(any),
            Choice::PayFrom(from) => Step::Transfer { from, to: any, amount: 5 },
            Choice::GrowAnyNote => Step::Grow((any, note), LETTERS),
            Choice::ReadNote(account) => Step::Read(Key::Note(account, note)),
            Choice::GrowNote(account) => Step::Grow((account, note), LETTERS),
            Choice::DeleteNote(account) => Step::Delete(Key::Note(account, note)),
        }
    }

    fn needs(self) -> Step {
        match self {
            Choice::ReadCell => Step::Declare(Scope::Cells, Access::Read),
            Choice::SetCell => Step::Declare(Scope::Cells, Access::Write),
            Choice::PayFrom(_) => Step::Declare(Scope::Accounts, Access::Both),
            Choice::GrowAnyNote => Step::Declare(Scope::Notes, Access::Both),
            Choice::ReadNote(account) => Step::Declare(Scope::NotesOf(account), Access::Read),
            Choice::GrowNote(account) => Step::Declare(Scope::NotesOf(account), Access::Both),
            Choice::DeleteNote(account) => Step::Declare(Scope::NotesOf(account), Access::Write),
        }
    }
}

/// Stirs the numbers and texts of an account's first or last notes into `seen`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub account: u64,
    /// Both are inclusive.
    pub bounds: Option<(u32, u32)>,
    pub is_descending: bool,
    pub count: usize,
    pub then: Sequel,
}

/// What is then done about the first note that was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sequel {
    Nothing,
    Delete,
    /// Writes the note with the next number without reading it, or note 0 if none was found.
    Append,
}

/// A script that names no row, unless its spell is one of ordinary scripts. Consecutive ids share a spell, so
/// that whole slices and epochs change no row, or ask for none. Independent draws almost never give those.
pub fn spell(id: u64, keys: u64, dice: &mut Dice) -> Option<Script> {
    const SPELL_SCRIPTS: u64 = 12;
    let choose = |choice: Choice| vec![Step::Choose(choice, keys.min(4)), choice.needs()];
    let steps = match Dice::new(id / SPELL_SCRIPTS).within(0..=3) {
        0 => return None,
        1 => choose(Choice::SetCell),
        _ if dice.one_in(2) => choose(Choice::ReadCell),
        _ => vec![Step::Report(dice.pick(&[0, 150, 2_500])), Choice::ReadCell.needs()],
    };
    Some(Script { id, declared: Vec::new(), steps })
}

/// How much one run uses scopes.
#[derive(Clone, Copy, Debug)]
pub struct Scopes {
    /// The share of scripts that do.
    percent: u64,
    /// Whether any declares a whole table, which joins most of its epoch into one group.
    has_whole_tables: bool,
}

impl Scopes {
    pub fn draw(seed: u64) -> Scopes {
        let dice = &mut Dice::new(seed.rotate_left(36) ^ 46);
        Scopes { percent: dice.pick(&[3, 20, 50, 100]), has_whole_tables: !dice.one_in(3) }
    }

    /// May replace some of a script's keys by scopes, and add steps. `account` draws one of the `keys`.
    pub fn change(
        self,
        script: &mut Script,
        dice: &mut Dice,
        (keys, account): (u64, impl Fn(&mut Dice) -> u64),
    ) {
        if !dice.percent(self.percent) {
            return;
        }
        let Script { declared, steps, .. } = script;
        for _ in 0..dice.pick(&[0, 1, 1, 2, 4]) {
            let (account, place) = (account(dice), dice.index(steps.len() + 1));
            let [step, needs] = self.draw_step(dice, account, keys);
            steps.insert(place, step);
            steps.extend((!dice.one_in(40)).then_some(needs));
        }
        declared.retain(|&(key, access)| {
            let is_whole = self.has_whole_tables && dice.one_in(4);
            let is_replaced = is_whole || matches!(key, Key::Note(..)) && dice.one_in(2);
            let scope = if is_whole { Scope::of_table(key) } else { Scope::of(key) };
            steps.extend(is_replaced.then_some(Step::Declare(scope, access)));
            !is_replaced
        });
        // These rows are soon all at hand, so the limit comes after few rounds.
        if dice.one_in(100) {
            let choice = Choice::ReadNote(account(dice));
            steps.extend(std::iter::repeat_n(Step::Choose(choice, keys), dice.pick(&[96, 100])));
            steps.push(choice.needs());
        }
    }

    /// A step, and the one that declares what it needs.
    fn draw_step(self, dice: &mut Dice, account: u64, keys: u64) -> [Step; 2] {
        use Choice::*;
        let choice = if self.has_whole_tables && dice.one_in(3) {
            dice.pick(&[ReadCell, ReadCell, SetCell, PayFrom(account), GrowAnyNote])
        } else if dice.one_in(3) {
            dice.pick(&[ReadNote(account), GrowNote(account), DeleteNote(account)])
        } else {
            let then = dice.pick(&[Sequel::Nothing, Sequel::Delete, Sequel::Append]);
            let bounds = dice.one_in(3).then(|| [(); 2].map(|()| dice.pick(&NOTE_NUMBERS)).into());
            let (is_descending, count) = (dice.one_in(2), dice.pick(&[1, 1, 2, 3, 20]));
            let access = if then == Sequel::Nothing { Access::Read } else { Access::Both };
            return [
                Step::List(Listing { account, bounds, is_descending, count, then }),
                Step::Declare(Scope::NotesOf(account), access),
            ];
        };
        [Step::Choose(choice, keys), choice.needs()]
    }
}
