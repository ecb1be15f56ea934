//! A counter whose events can ask it to fail, at any stage and in any way.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use signal_hook::low_level::raise;

const COUNTS: Table<u32, Count> = Table::new("counts", &["id"]);

#[derive(Default, Serialize, Deserialize)]
struct Count {
    count: u32,
}

#[derive(Deserialize)]
struct Fields {
    key: u32,
    /// Another row that it declares, and only reads.
    reads: Option<u32>,
    /// It fails only once it has looked this row up, and the one whose key is that row's count.
    follows: Option<u32>,
    #[serde(default)]
    at: String,
    #[serde(default)]
    how: String,
    /// It fails only if the row holds this count, so a trial must be given the right row.
    from: Option<u32>,
    /// It does not fail while this file exists. That stands for an event that is slow, or that
    /// another build or a larger machine could run.
    gate: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(from = "Fields")]
struct Bump(Fields);

impl From<Fields> for Bump {
    fn from(fields: Fields) -> Bump {
        fields.fail_at("parse");
        Bump(fields)
    }
}

impl Fields {
    fn fail_at(&self, stage: &str) {
        match (&*self.how, &self.gate) {
            _ if self.at != stage => {}
            (_, Some(gate)) if gate.exists() => {}
            ("dawdle", _) => std::thread::sleep(Duration::from_secs(7)),
            ("exit", _) => std::process::exit(0),
            ("kill", _) => _ = raise(libc::SIGKILL),
            ("trap", _) => _ = raise(libc::SIGILL),
            // A node has more frames beneath the call than a trial has.
            ("graze", _) if std::thread::current().name() == Some("trial") => fill_stack(None),
            ("overflow" | "graze", _) => _ = descend(0),
            ("abort", _) => std::process::abort(),
            ("spin", _) => loop {
                std::hint::spin_loop();
            },
            (_, gate) => {
                while !gate.as_ref().is_some_and(|gate| gate.exists()) {
                    // If every test spun, they would slow the others down.
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        }
    }
}

fn descend(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(descend(depth + 1)) ^ depth }
}

/// Takes all of 8 MiB of stack but 64 KiB.
fn fill_stack(top: Option<usize>) {
    let frame = [0u8; 256];
    let here = black_box(&frame).as_ptr().addr();
    let top = top.unwrap_or(here);
    if top - here < (8 << 20) - (64 << 10) {
        fill_stack(Some(top));
    }
    black_box(&frame);
}

impl Event for Bump {
    type Output = Count;

    fn declare(&self, keys: &mut Keys) {
        self.0.fail_at("declare");
        keys.read_write(COUNTS, &self.0.key);
        self.0.reads.inspect(|key| _ = keys.read(COUNTS, key));
        self.0.follows.inspect(|_| _ = keys.read_any(COUNTS));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Count, Rejection> {
        let count = transaction.get_or_default(COUNTS, &self.0.key).count + 1;
        transaction.put(COUNTS, &self.0.key, &Count { count });
        let mut follow = |key| transaction.get(COUNTS, &key).map(|row| row.count);
        let has_arrived = self.0.follows.is_none_or(|key| follow(key).and_then(follow).is_some());
        if has_arrived && self.0.from.is_none_or(|from| from + 1 == count) {
            self.0.fail_at("apply");
        }
        Ok(Count { count })
    }
}

/// Version 2 no longer fails at `apply`, and has a stage of its own instead.
#[derive(Deserialize)]
struct LaterBump(Bump);

impl Event for LaterBump {
    type Output = Count;

    fn declare(&self, keys: &mut Keys) {
        self.0.declare(keys);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Count, Rejection> {
        let LaterBump(Bump(fields)) = self;
        let count = transaction.get_or_default(COUNTS, &fields.key).count + 1;
        transaction.put(COUNTS, &fields.key, &Count { count });
        fields.fail_at("version 2");
        Ok(Count { count })
    }
}

/// With this variable set, the executable holds both versions.
pub const WITH_VERSION_2: &str = "FRAGILE_WITH_VERSION_2";

pub fn build() -> Application {
    let version = |number| Application::builder("fragile", number).table(COUNTS);
    let first = version(1).stream::<Bump>("bumps", 8).build().unwrap();
    match std::env::var_os(WITH_VERSION_2) {
        Some(_) => version(2).stream::<LaterBump>("bumps", 8).upgrades(first).build().unwrap(),
        None => first,
    }
}
