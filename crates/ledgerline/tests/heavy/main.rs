//! Traffic that is small in the order log and huge once it runs. The ledger must give the serial
//! results and stay within `memory_mib`, also when it replays that traffic after a crash.
//!
//! The test starts this same executable as its nodes, so it has its own `main`.

mod application;
#[path = "../harness/mod.rs"]
mod harness;
mod site;

use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use self::application::Chore;
use self::site::Site;

const LARGE_BYTES: usize = 60_000;

/// A name, the nodes' `memory_mib`, the most that they may take, and the traffic.
type Case = (&'static str, u64, u64, fn(&mut Site));

const CASES: &[Case] = &[
    ("many_large_reads_of_one_row", 1024, 1024, many_large_reads_of_one_row),
    ("reads_and_events_over_many_large_rows", 1024, 1024, reads_and_events_over_many_large_rows),
    ("large_writes_and_outputs", 1024, 1024, large_writes_and_outputs),
    ("very_many_and_very_long_keys", 1024, 1024, very_many_and_very_long_keys),
    ("only_its_own_size_rejects_an_event", 1024, 1024, only_its_own_size_rejects_an_event),
    ("the_largest_events_with_the_least_memory", 512, 640, only_its_own_size_rejects_an_event),
    ("millions_of_new_rows_in_one_epoch", 512, 640, millions_of_new_rows_in_one_epoch),
    ("large_rows_that_pass_between_events", 2048, 2048, large_rows_that_pass_between_events),
    ("a_burst_waits_for_a_full_disk", 512, 640, a_burst_waits_for_a_full_disk),
];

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
    site.wait_until_idle();
    assert_eq!(read_at_once(site, vec![vec![1; 100]; 4]), 4);
}

fn reads_and_events_over_many_large_rows(site: &mut Site) {
    const ROWS: u64 = 10_000;
    site.send((0..ROWS).map(write_large_row));
    site.check();
    // After a restart the rows are in the state store only.
    site.checkpoint();
    site.crash();
    run_small_events(site);
    let reads = |first| first..first + 3;
    site.send((0..ROWS).map(|it| Chore { reads: reads(it * 7 % ROWS), ..Chore::default() }));
    site.check();
    let read = |count, reader: u64| (reader * 200..).take(count).collect();
    read_at_once(site, (0..40).map(|reader| read(1000, reader)).collect());
    site.wait_until_idle();
    assert_eq!(read_at_once(site, (0..4).map(|reader| read(100, reader)).collect()), 4);
}

/// Each event depends on an earlier one, and the nodes are killed in the midst of the burst.
fn large_writes_and_outputs(site: &mut Site) {
    site.send((1..=10_000).map(|number| Chore {
        reads: number / 2..number / 2 + 1,
        output_bytes: LARGE_BYTES,
        ..write_large_row(number)
    }));
    site.crash();
    site.check();
}

fn very_many_and_very_long_keys(site: &mut Site) {
    let chore = |key_bytes, keys: u64, number: u64| Chore {
        reads: number * keys / 2..number * keys / 2 + keys,
        writes: (number + 1) * keys..(number + 1) * keys + 5,
        key_bytes,
        row_bytes: 10,
        ..Chore::default()
    };
    site.send((0..400).map(|number| chore(0, 9990, number)));
    site.send((0..600).map(|number| chore(1000, 1000, number)));
    site.check();
}

/// 1,100 large rows are just under the limit of 64 MiB, and 1,130 are over it.
fn only_its_own_size_rejects_an_event(site: &mut Site) {
    let writes = |writes| Chore { writes, ..write_large_row(0) };
    let reads = |reads| Chore { reads, ..Chore::default() };
    site.send([writes(0..1100), writes(1100..2200), writes(2200..3330)]);
    site.check();
    site.send([reads(0..1100), reads(0..1130), reads(0..9000), reads(1100..3330), reads(5..6)]);
    site.check();
    assert_eq!(site.rejected, 3);
}

/// The nodes are killed while they run that epoch, with some of its rows on their disks. Each event
/// reads rows that one long before it wrote, or that a later one will write.
fn millions_of_new_rows_in_one_epoch(site: &mut Site) {
    const ROWS: u64 = 9_900;
    let chore = |number: u64, read: u64| Chore {
        reads: read * ROWS..read * ROWS + 50,
        writes: number * ROWS..(number + 1) * ROWS,
        row_bytes: 1,
        ..Chore::default()
    };
    site.send((0..1000).map(|number| chore(number, 999 - number)));
    site.crash();
    site.check();
}

/// One conflict group, in which a writer keeps rewriting 7 MB for three readers. Each reader has
/// small rows of its own.
fn large_rows_that_pass_between_events(site: &mut Site) {
    let rewrite = |writes| Chore { writes, ..write_large_row(0) };
    let reader = |number: u64, reads| {
        let writes = 1000 * number..1000 * number + 200;
        Chore { reads, writes, row_bytes: 1, ..Chore::default() }
    };
    site.send(vec![Chore::default(); 16_000]);
    site.check();
    let mut chores = vec![rewrite(0..111)];
    chores.extend((1..4).map(|number| reader(number, 0..0)));
    while chores.len() < 9000 {
        chores.extend((1..4).flat_map(|number| [reader(number, 0..110), rewrite(0..110)]));
        chores.extend(vec![Chore { reads: 110..111, ..Chore::default() }; 50]);
    }
    site.send(chores);
    site.check();
}

/// Nothing can be spilled for a while. A node that did not wait would take four times its memory.
fn a_burst_waits_for_a_full_disk(site: &mut Site) {
    let obstacles = site.block_spills();
    let has_waited = site.watcher("its disk takes no more");
    let is_done = AtomicBool::new(false);
    std::thread::scope(|threads| {
        threads.spawn(|| {
            // Whether a node must wait depends on how the burst is cut into epochs.
            let deadline = Instant::now() + Duration::from_secs(20);
            while !is_done.load(Relaxed) && !has_waited() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(50));
            }
            obstacles.iter().for_each(|it| std::fs::remove_file(it).unwrap());
        });
        site.send((0..10_000).map(write_large_row));
        site.check();
        is_done.store(true, Relaxed);
    });
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if arguments.iter().any(|argument| argument == "--config" || argument == "serve") {
        return ledgerline::main(application::build());
    }
    let kinds = [("cluster", Site::cluster as fn(_, _) -> Site), ("embedded", Site::embedded)];
    harness::run(kinds.into_iter().flat_map(|(kind, start)| {
        CASES.iter().map(move |&(name, memory_mib, most_mib, case)| {
            harness::test(format!("{kind}::{name}"), move || {
                let mut site = start(memory_mib, most_mib);
                run_small_events(&mut site);
                let began = Instant::now();
                case(&mut site);
                let (peak_mib, took) = (site.check_memory(), began.elapsed());
                site.crash();
                site.send([Chore { reads: 0..3, ..Chore::default() }]);
                site.check();
                let replay_mib = site.check_memory();
                println!("{kind}::{name} took {took:.1?}; {peak_mib}, then {replay_mib} MiB");
            })
        })
    }))
}
