//! What scripts do with timers, and what the serial run makes of that.
//!
//! A script's id decides its [`Plan`]s, which it carries out before its steps. The script that it
//! schedules has the same steps, and an id that no client's event has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_api::erased::{CalendarTime, StreamId};
use ledgerline_api::{Keys, Timers, Transaction};

use crate::dice::Dice;
use crate::script::{Mischief, Script, Step};
use crate::verdict::{Verdict, broken, check};

pub const OF_STREAMS: [Timers<Script>; 2] = [Timers::of("stream-0"), Timers::of("stream-1")];
pub const LONGEST_DELAY_MS: u64 = 3_000;
/// A scheduled script's id has the number of its ancestors above this bit.
const DEPTH_SHIFT: u32 = 40;
const NAMES: [&str; 4] = ["", "~", "a:b", "\"c\""];

pub fn is_scheduled(id: u64) -> bool {
    id >> DEPTH_SHIFT > 0
}

pub fn is_enqueued(id: u64) -> bool {
    is_scheduled(id) && id % 2 == 1
}

/// One thing that a script does with a timer's name, or a key, of a stream.
pub struct Plan {
    stream: usize,
    name: String,
    action: Action,
}

#[derive(Clone, Copy)]
enum Action {
    Set { id: u64, delay_ms: u64 },
    Cancel,
    Enqueue { id: u64 },
}

/// The plans of the script with this id, if the first so many streams have timers.
pub fn plans_of(id: u64, streams: usize) -> Vec<Plan> {
    let depth = id >> DEPTH_SHIFT;
    if streams == 0 || depth == 3 {
        return Vec::new();
    }
    let dice = &mut Dice::new(id);
    let plans = (0..dice.pick(&[0, 0, 0, 0, 1, 1, 2])).map(|number| {
        let child = (depth + 1) << DEPTH_SHIFT | (id % (1 << DEPTH_SHIFT)) << 2 | number << 1;
        let delay_ms = dice.pick(&[0, 3, 30, 300, LONGEST_DELAY_MS]);
        let (set, enqueue) =
            (Action::Set { id: child, delay_ms }, Action::Enqueue { id: child | 1 });
        let action = dice.pick(&[set, set, set, Action::Cancel, enqueue, enqueue]);
        let name = if dice.one_in(3) { id.to_string() } else { dice.pick(&NAMES).into() };
        Plan { stream: dice.index(streams), name, action }
    });
    plans.collect()
}

fn child_of(script: &Script, id: u64) -> Script {
    match id % 13 {
        0 => Script { id, declared: Vec::new(), steps: vec![Step::InDeclare(Mischief::Panic)] },
        _ => Script { id, ..script.clone() },
    }
}

/// The scripts that this one may schedule.
pub fn children_of(script: &Script, streams: usize) -> impl Iterator<Item = Script> {
    plans_of(script.id, streams).into_iter().filter_map(|plan| match plan.action {
        Action::Set { id, .. } | Action::Enqueue { id } => Some(child_of(script, id)),
        Action::Cancel => None,
    })
}

impl Plan {
    pub fn declare(&self, keys: &mut Keys) {
        match self.action {
            Action::Enqueue { .. } => keys.enqueue(OF_STREAMS[self.stream], &self.name),
            _ => keys.timer(OF_STREAMS[self.stream], &self.name),
        };
    }

    pub fn carry_out(&self, script: &Script, transaction: &mut Transaction) {
        let (timers, name) = (OF_STREAMS[self.stream], &self.name);
        match self.action {
            Action::Set { id, delay_ms } => {
                let due = transaction.now() + Duration::from_millis(delay_ms);
                transaction.set_timer(timers, name, due, &child_of(script, id));
            }
            Action::Cancel => transaction.cancel_timer(timers, name),
            Action::Enqueue { id } => transaction.enqueue(timers, name, &child_of(script, id)),
        }
    }
}

/// A stream, whether the name is a key of enqueued events, and the name.
type Home = (usize, bool, String);

struct Pending {
    due: CalendarTime,
    script: Script,
}

impl Pending {
    /// Its columns, as docs/reference/columns.md has them.
    fn row(&self) -> Vec<u8> {
        let event = serde_json::to_string(&self.script).expect("it is plain");
        postcard::to_stdvec(&(1u8, self.due.0, event)).expect("it is plain")
    }
}

/// The scripts that have yet to run, by the rules of docs/how-to/holds.md.
#[derive(Default)]
pub struct Schedule {
    /// How many streams have timers.
    pub streams: usize,
    pub now: CalendarTime,
    pending: BTreeMap<Home, VecDeque<Pending>>,
    /// The timer whose script is running, and the size of its row.
    fired: Option<(Home, usize)>,
}

impl Schedule {
    /// Takes out the script that the ledger has run, which must be due and first under its key.
    pub fn fire(&mut self, stream: StreamId, id: u64) -> Verdict<Script> {
        let mut own = self.pending.iter_mut().filter(|(home, _)| home.0 == usize::from(stream.0));
        let Some((home, queue)) = own.find(|(_, all)| all.iter().any(|it| it.script.id == id))
        else {
            broken!(Timers, "script {id} ran, though no timer was set for it");
        };
        let first = queue.pop_front().expect("it holds the script");
        check!(first.script.id == id, Timers, "script {id} overtook {}", first.script.id);
        check!(first.due <= self.now, Timers, "script {id} ran before {:?}", first.due);
        self.fired = Some((home.clone(), first.row().len()));
        Ok(first.script)
    }

    /// The size of the timers that the running script declares.
    pub fn declared_bytes(&self, script: &Script) -> usize {
        let mut rows = BTreeMap::from_iter(self.fired.clone());
        for Plan { stream, name, action } in plans_of(script.id, self.streams) {
            let home = (stream, false, name);
            let timer = self.pending.get(&home).and_then(VecDeque::front);
            let timer = timer.filter(|_| !matches!(action, Action::Enqueue { .. }));
            rows.extend(timer.map(|timer| (home, timer.row().len())));
        }
        rows.values().sum()
    }

    /// Ends a script's run, with the script if what it did lasts.
    pub fn finish(&mut self, lasting: Option<&Script>) {
        self.fired = None;
        let Some(script) = lasting else { return };
        for Plan { stream, name, action } in plans_of(script.id, self.streams) {
            let home = (stream, matches!(action, Action::Enqueue { .. }), name);
            let pending = |id, delay_ms: u64| Pending {
                due: CalendarTime(self.now.0 + delay_ms),
                script: child_of(script, id),
            };
            match action {
                Action::Set { id, delay_ms } => {
                    self.pending.insert(home, [pending(id, delay_ms)].into());
                }
                Action::Cancel => _ = self.pending.remove(&home),
                Action::Enqueue { id } => {
                    self.pending.entry(home).or_default().push_back(pending(id, 0))
                }
            }
        }
    }

    /// The rows of all timers, sorted.
    pub fn rows(&self) -> Vec<Vec<u8>> {
        let mut rows = Vec::from_iter(self.pending.values().flatten().map(Pending::row));
        rows.sort();
        rows
    }
}
