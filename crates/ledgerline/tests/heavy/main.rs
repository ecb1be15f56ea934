//! Traffic that is small in the order log and huge once it runs. The ledger must give the serial
//! results and stay within `memory_mib`, also when it replays that traffic after a crash.
//!
//! The test starts this same executable as its nodes, so it has no test harness. An argument picks
//! the cases whose names contain it.

mod application;
mod site;

use std::process::ExitCode;
use std::time::Instant;

use serde_json::{Value, json};

use self::application::Chore;
use self::site::Site;

const LARGE_BYTES: usize = 60_000;

type Case = (&'static str, fn(&mut Site));

const CASES: &[Case] = &[("many_large_reads_of_one_row", many_large_reads_of_one_row)];

/// Small events first, so that batches are as large as they get when the burst comes.
fn run_small_events(site: &mut Site) {
    for _ in 0..6 {
        site.send(vec![Chore::default(); 4000]);
    }
    site.check();
}

fn write_large_row(number: u64) -> Chore {
    Chore { writes: number..number + 1, row_bytes: LARGE_BYTES, ..Chore::default() }
}

/// Sends all reads at once. A node may turn one away for want of room for its answer, but an answer
/// must be right. Returns how many were answered.
fn read_at_once(site: &Site, reads: Vec<Vec<u64>>) -> usize {
    let (post, notes) = (site.poster(), &site.model.0);
    let read = |numbers: Vec<u64>| {
        let rows = numbers.iter().map(|it| json!({"table": "notes", "key": it.to_string()}));
        let request = json!({"rows": rows.collect::<Vec<_>>()});
        let (status, answer) = post("/v1/reads", request.to_string());
        if status != 200 {
            assert!(matches!(status, 413 | 429 | 503), "{status} {answer}");
            return 0;
        }
        let answer: Value = serde_json::from_str(&answer).unwrap();
        let texts = answer["rows"].as_array().unwrap().iter().map(|row| row["text"].as_str());
        let found = texts.map(|text| text.map(|text| (text.as_bytes()[0], text.len())));
        assert!(found.eq(numbers.iter().map(|&number| notes.get(&(0, number)).copied())));
        1
    };
    std::thread::scope(|threads| {
        let readers: Vec<_> = reads.into_iter().map(|it| threads.spawn(|| read(it))).collect();
        readers.into_iter().map(|reader| reader.join().unwrap()).sum()
    })
}

fn many_large_reads_of_one_row(site: &mut Site) {
    site.send([write_large_row(1)]);
    site.check();
    read_at_once(site, vec![vec![1; 1000]; 48]);
    assert_eq!(read_at_once(site, vec![vec![1; 100]; 4]), 4);
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if arguments.iter().any(|argument| argument == "--config" || argument == "serve") {
        return ledgerline::main(application::build());
    }
    let filter = arguments.first().filter(|it| !it.starts_with('-')).map_or("", String::as_str);
    for (kind, start) in [("cluster", Site::cluster as fn() -> Site), ("embedded", Site::embedded)]
    {
        for (name, case) in CASES {
            if !format!("{kind}::{name}").contains(filter) {
                continue;
            }
            let mut site = start();
            run_small_events(&mut site);
            let began = Instant::now();
            case(&mut site);
            let (peak_mib, took) = (site.check_memory(), began.elapsed());
            site.crash();
            site.send([Chore { reads: 0..3, ..Chore::default() }]);
            site.check();
            let replay_mib = site.check_memory();
            println!("test {kind}::{name} ... ok ({took:.1?}; {peak_mib}, then {replay_mib} MiB)");
        }
    }
    ExitCode::SUCCESS
}
