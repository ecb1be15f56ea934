//! Measures the state store alone, on one table that gets a new row with a random key for each event.
//! One event in twenty also reads and changes a recent row.
//!
//! `cargo run --release --example measure_inserts -- FOLDER MEMORY_MIB CHECKPOINTS ROWS_EACH`

#[expect(dead_code, reason = "the state store's tests use the rest")]
#[path = "../tests/state_store/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::path::PathBuf;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_engine::Fetch;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::{put_row, rows_in};
use ledgerline_state::StateStore;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_128;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TABLE: TableId = TableId(0);
const ROWS_PER_CHANGE: u64 = 20;
/// A changed row is from one of so many last checkpoints.
const RECENT_CHECKPOINTS: u64 = 12;
const FETCH_KEYS: usize = 256;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().expect("name an empty folder"));
    let numbers = Vec::from_iter(arguments.map(|number| number.parse::<u64>().expect("a number")));
    let [memory_mib, checkpoints, each] = numbers[..] else { panic!("give three numbers") };
    let open = || fixture::open(&folder, &fixture::identity(1), memory_mib << 20).unwrap();
    let (store, mut stages) = (open(), Stages::default());
    let writer = store.writer();
    writer.commit(Epoch(0)).unwrap();
    for checkpoint in 0..checkpoints {
        let first = checkpoint * each;
        let (new, old) = stages.time("(the load)", || {
            let recent = first.saturating_sub(RECENT_CHECKPOINTS * each)..first;
            let old = (0..each.min(first) / ROWS_PER_CHANGE)
                .map(|_| key(rand::random_range(recent.clone())));
            (Vec::from_iter((first..first + each).map(key)), Vec::from_iter(old))
        });
        let passed = stages.time("asking the filter", || {
            let (filter, mut passed) = (store.key_filter(), Vec::new());
            for keys in new.chunks(FETCH_KEYS) {
                let are_absent = filter.rule_out(&Vec::from_iter(keys.iter().map(|key| &key[..])));
                passed.extend(keys.iter().zip(are_absent).filter(|it| !it.1).map(|it| *it.0));
            }
            passed
        });
        assert_eq!(stages.time("fetching absent rows", || count_rows(&store, &passed)), 0);
        assert_eq!(stages.time("fetching recent rows", || count_rows(&store, &old)), old.len());
        let mut block = Vec::new();
        stages.time("(the load)", || {
            new.iter().chain(&old).for_each(|key| put_row(&mut block, key, Some(&row())));
        });
        if !stages.time("writing", || writer.append(TABLE, rows_in(&block)).unwrap()) {
            let mut rows = stages.time("(sorting)", || Vec::from_iter(rows_in(&block)));
            let mut sorted = Vec::with_capacity(block.len());
            stages.time("(sorting)", || {
                rows.sort_by_cached_key(|row| u64::from_be_bytes(*row.0.first_chunk().unwrap()));
                rows.chunk_by_mut(|a, b| a.0[..8] == b.0[..8]).for_each(|same| same.sort());
                rows.dedup_by_key(|row| row.0);
                rows.iter().for_each(|&(key, row)| put_row(&mut sorted, key, row));
            });
            stages.time("writing", || writer.change(TABLE, || rows_in(&sorted)).unwrap());
        }
        stages.time("committing", || writer.commit(Epoch(checkpoint + 1)).unwrap());
        store.wait_until_warm();
    }
    let rows = checkpoints * each;
    let elsewhere = cpu_ns(ClockId::ProcessCPUTime) - stages.0.values().sum::<f64>();
    stages.0.insert("other threads", elsewhere);
    stages.0.iter().for_each(|(stage, ns)| println!("{stage}: {:.0} ns", ns / rows as f64));
    let counted = stages.0.iter().filter(|(stage, _)| !stage.starts_with('('));
    println!("all: {:.0} ns a row", counted.map(|(_, ns)| ns).sum::<f64>() / rows as f64);
    let io = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    let per_row = |bytes: u64| bytes as f64 / rows as f64;
    println!("bytes a row: {:.1} written", per_row(written.unwrap_or(0)));
    println!("{:?}, {} MiB in all", store.report().tables[0], store.cache_bytes() >> 20);
    drop((writer, store));

    let start = cpu_ns(ClockId::ProcessCPUTime);
    let store = open();
    store.load_filters();
    count_rows(&store, &[key(rows - 1)]);
    println!("a restart: {:.0} ms of CPU", (cpu_ns(ClockId::ProcessCPUTime) - start) / 1e6);
    store.writer().commit(Epoch(checkpoints)).unwrap();
    store.wait_until_warm();
    for pass in ["first", "second"] {
        let old = Vec::from_iter((0..20_000).map(|_| key(rand::random_range(0..rows / 2))));
        let start = cpu_ns(ClockId::ThreadCPUTime);
        assert_eq!(count_rows(&store, &old), old.len());
        let each_us = (cpu_ns(ClockId::ThreadCPUTime) - start) / 1e3 / old.len() as f64;
        println!("an old row, in the {pass} pass: {each_us:.1} µs");
    }
}

/// A stored key with a UUID.
fn key(number: u64) -> [u8; 20] {
    let (mut key, id) = ([TABLE.0; 20], xxh3_128(&number.to_le_bytes()));
    key[1..3].copy_from_slice(&(id as u16 % SLOTS).to_be_bytes());
    key[4..].copy_from_slice(&id.to_be_bytes());
    key
}

/// Three quarters of it are random.
fn row() -> [u8; 24] {
    let mut row: [u8; 24] = rand::random();
    row[..2].fill(0);
    row[20..].fill(1);
    row
}

fn count_rows(store: &StateStore, keys: &[[u8; 20]]) -> usize {
    let count = |keys: &[[u8; 20]]| {
        store.fetch(&Fetch::of(keys.iter().map(|key| &key[..]))).unwrap().rows().flatten().count()
    };
    keys.chunks(FETCH_KEYS).map(count).sum()
}

/// This thread's CPU time in each stage, in nanoseconds.
#[derive(Default)]
struct Stages(BTreeMap<&'static str, f64>);

impl Stages {
    fn time<T>(&mut self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (start, outcome) = (cpu_ns(ClockId::ThreadCPUTime), work());
        *self.0.entry(stage).or_default() += cpu_ns(ClockId::ThreadCPUTime) - start;
        outcome
    }
}

fn cpu_ns(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
