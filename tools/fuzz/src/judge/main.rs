//! Posts random programs and reads to a ledger of the `fuzz` application, and then checks every
//! result, read and export against the simulators' serial model.
//!
//! `fuzz.py` runs it as `ledgerline-fuzz-judge DIR SEED WRITERS PROFILES`, and talks to it through files in DIR.
//!
//! | file | means |
//! | --- | --- |
//! | `ports` | the nodes' HTTP ports |
//! | `answered` | a writer has had another answer |
//! | `stop`, `stopped` | the load is to end, and has ended |
//! | `judge` | the exports are in `export-*`, and each epoch's time is in `times` |

mod clients;
mod history;
mod programs;
#[path = "../settings.rs"]
mod settings;

use std::path::PathBuf;
use std::process::exit;
use std::time::{Duration, Instant};

use clients::Clients;
use programs::Random;

const READERS: u64 = 2;
/// The history is kept in memory, so writers turn into readers once it is this long.
const MOST_ANSWERS: usize = 8_000_000;
/// A judge whose `fuzz.py` has died ends after this time.
const LONGEST_RUN: Duration = Duration::from_secs(3600);

fn wrong(what: String) -> ! {
    println!("WRONG: {what:.3000}");
    exit(1)
}

fn unjudged(why: String) -> ! {
    println!("UNJUDGED: {why}");
    exit(2)
}

fn stalled(what: String) -> ! {
    println!("STALLED: {what:.3000}");
    exit(3)
}

/// Whether `fuzz.py` has created this file.
fn is_told(clients: &Clients, file: &str) -> bool {
    if clients.began.elapsed() > LONGEST_RUN {
        unjudged(format!("the file `{file}` did not appear within {LONGEST_RUN:?}"));
    }
    clients.dir.join(file).exists()
}

fn run_client(clients: &Clients, number: u64) {
    let mut random = Random(Random(clients.seed * 1000 + number).next());
    while !is_told(clients, "stop") {
        if number < READERS || clients.history.lock().unwrap().seen.len() > MOST_ANSWERS {
            clients.read(&mut random);
        } else {
            clients.write(&mut random);
        }
        if number >= READERS {
            std::fs::write(clients.dir.join("answered"), "").unwrap();
        }
    }
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [dir, seed, writers, profiles] = &words[..] else {
        unjudged("usage: ledgerline-fuzz-judge DIR SEED WRITERS PROFILES".into())
    };
    let (dir, writers) = (PathBuf::from(dir), writers.parse::<u64>().unwrap());
    let clients = Clients {
        dir: dir.clone(),
        seed: seed.parse().unwrap(),
        profiles: profiles.clone().into(),
        began: Instant::now(),
        history: Default::default(),
        newest_epoch: Default::default(),
    };
    std::thread::scope(|scope| {
        for number in 0..READERS + writers {
            let clients = &clients;
            scope.spawn(move || run_client(clients, number));
        }
    });
    std::fs::write(dir.join("stopped"), "").unwrap();
    while !is_told(&clients, "judge") {
        std::thread::sleep(Duration::from_millis(100));
    }

    let counts = clients.history.into_inner().unwrap().judge(&dir);
    if !["applied", "reads", "exports"].iter().all(|kind| counts.contains_key(kind)) {
        unjudged(format!("a run needs applied events, reads and an export, and had {counts:?}"));
    }
    println!("RIGHT: {counts:?}");
}
