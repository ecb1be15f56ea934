//! Timers fire in order after an outage, and do not stand in the way of a hotfix.

use std::sync::LazyLock;
use std::time::Duration;

use ledgerline::{Application, Event, Keys, Rejection, Table, Timers, Transaction};
use ledgerline_local::{TestLedger, shut_down};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::builds::{build, is_build};
use crate::replay::{Embedded, wait_until};
use crate::rollouts::{Cluster, STOP_PATIENCE};

const FIRST: &str = "ticks-first";
const HOTFIX: &str = "ticks-hotfix";
static FEE: LazyLock<u64> = LazyLock::new(|| if is_build(HOTFIX) { 1 } else { 2 });

#[derive(Default, Serialize, Deserialize)]
struct Tally {
    fired: u64,
    /// How many timers have fired in another's turn.
    out_of_turn: u64,
    fee: u64,
}

const TALLY: Table<u8, Tally> = Table::new("tally", &["id"]);
const STREAMS: [&str; 2] = ["evens", "odds"];

/// Sets a timer with itself, which is to be the `turn`th to fire.
#[derive(Serialize, Deserialize)]
struct Tick<const STREAM: usize> {
    turn: u64,
    after_ms: u64,
    repeats: bool,
}

impl<const STREAM: usize> Tick<STREAM> {
    const TIMERS: Timers<Self> = Timers::of(STREAMS[STREAM]);
}

impl<const STREAM: usize> Event for Tick<STREAM> {
    type Output = Tally;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(TALLY, &0).timer(Self::TIMERS, self.turn);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Tally, Rejection> {
        let mut tally = Tally { fee: *FEE, ..transaction.get(TALLY, &0).unwrap_or_default() };
        if transaction.is_scheduled() {
            tally.out_of_turn += u64::from(tally.fired != self.turn);
            tally.fired += 1;
        }
        if self.repeats {
            let due = transaction.now() + Duration::from_millis(self.after_ms);
            transaction.set_timer(Self::TIMERS, self.turn, due, self);
        }
        transaction.put(TALLY, &0, &tally);
        Ok(tally)
    }
}

/// Sets this many timers that are overdue, as after an outage, in the two streams by turns.
#[derive(Deserialize)]
struct Backlog {
    timers: u64,
}

impl Event for Backlog {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        for turn in 0..self.timers {
            keys.timer(Tick::<0>::TIMERS, turn).timer(Tick::<1>::TIMERS, turn);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let (after_ms, repeats) = (0, false);
        for turn in 0..self.timers {
            let due = transaction.now() - Duration::from_secs(self.timers - turn);
            let (even, odd) = (Tick { turn, after_ms, repeats }, Tick { turn, after_ms, repeats });
            match turn % 2 {
                0 => transaction.set_timer(Tick::<0>::TIMERS, turn, due, &even),
                _ => transaction.set_timer(Tick::<1>::TIMERS, turn, due, &odd),
            }
        }
        Ok(())
    }
}

/// The application of this executable, if it is one of the builds of these tests.
pub(crate) fn application() -> Option<Application> {
    (is_build(FIRST) || is_build(HOTFIX)).then(|| {
        let builder = Application::builder("ticks", 1).table(TALLY);
        let builder = builder.stream::<Tick<0>>(STREAMS[0], 1).timers(Tick::<0>::TIMERS);
        let builder = builder.stream::<Tick<1>>(STREAMS[1], 1).timers(Tick::<1>::TIMERS);
        builder.stream::<Backlog>("backlogs", 1).build().unwrap()
    })
}

fn tally(post: impl Fn(&str, &str) -> String) -> Value {
    let answer = post("/v1/reads", r#"{"rows":[{"table":"tally","key":0}]}"#);
    serde_json::from_str::<Value>(&answer).unwrap()["rows"][0].take()
}

pub fn overdue_timers_of_two_streams_fire_earliest_first() {
    let mut site = Embedded::of(|folder| build(folder, FIRST));
    site.post("/v1/streams/backlogs/events", json!({"timers": 200}).to_string());
    for _ in ["first run", "replay"] {
        let tally = || tally(|path, body| site.post(path, body.into()));
        wait_until("all have fired", || tally()["fired"] == 200);
        assert_eq!(tally()["out_of_turn"], 0);
        site.restart().unwrap();
    }
}

pub fn a_hotfix_and_its_rollback_take_over_while_timers_fire() {
    let (binaries, no_tables) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(build(binaries.path(), FIRST), 2, 2, no_tables.path());
    let cluster = Cluster::of(ledger);
    let nodes = &cluster.ledger.nodes;
    for turn in 0..20 {
        let tick = json!({"turn": turn, "after_ms": 1 + turn, "repeats": true});
        nodes[0].post("/v1/streams/evens/events", &tick.to_string());
    }
    let mut running = Vec::new();
    for (name, fee, stopped_at_once) in [(HOTFIX, 1, 4), (FIRST, 2, 1)] {
        nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
        cluster.allow_hotfix(name);
        nodes.chunks(stopped_at_once).for_each(|some| shut_down(some, STOP_PATIENCE));
        running.splice(.., (0..4).map(|node| cluster.deploy(node, name)));
        cluster.wait_until_ready_or_exited(&mut running);
        assert!(!running.iter_mut().any(|node| node.has_exited()), "{name} was refused");
        let tally = || tally(|path, body| nodes[0].post(path, body));
        wait_until("its timers fire", || tally()["fee"] == fee);
    }
}
