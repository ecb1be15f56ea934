//! Measures the local store alone, on tables shaped like Tallyway's and its standard load's keys.
//!
//! `cargo run --release --example measure_store -- FOLDER WALLETS ENTRIES MEMORY_MIB CHECKPOINTS`

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_engine::{Epoch, Fetch, Layout, Scheduler, ShardId};
use ledgerline_node::identity::Identity;
use ledgerline_node::store::{Resources, Store, Writer};
use rand::RngExt;
use xxhash_rust::xxh3::xxh3_128;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u8 = 0;
const MERCHANTS: u8 = 1;
const LIMITS: u8 = 2;
const ENTRIES: u8 = 4;
const CORES: usize = 8;
const FETCH_THREADS: usize = 4;
const FETCH_KEYS: usize = 2048;
const CHECKPOINT_EVENTS: u64 = 2_500_000;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().context("name an empty folder")?);
    let numbers: Vec<u64> = arguments.map(|number| number.parse()).collect::<Result<_, _>>()?;
    let [wallets, entries, memory_mib, checkpoints] =
        numbers.try_into().ok().context("give WALLETS ENTRIES MEMORY_MIB CHECKPOINTS")?;

    let application = tallyway::application();
    let identity = Identity {
        ledger: 1,
        application: application.name().into(),
        fingerprint: application.fingerprint(),
        layout: Layout::new(&application, 1, 1, 1),
        scheduler: Scheduler::default(),
        kafka: None,
    };
    let resources = Resources { memory_bytes: memory_mib << 20, cores: CORES };
    let store = Store::open(&folder, &identity, ShardId(0), &application, resources)?;
    let writer = store.writer();
    let sizes =
        [(WALLETS, wallets), (MERCHANTS, wallets / 20), (LIMITS, wallets), (ENTRIES, entries)];
    let rows = sizes.iter().map(|size| size.1).sum();

    timed("load", rows, || sizes.iter().try_for_each(|size| load(&writer, size.0, size.1)))?;
    measure_fetches(&store, wallets, entries, "RocksDB alone", 100);
    timed("warm", rows, || writer.commit(Epoch(0)).map(|()| store.wait_until_warm()))?;
    measure_fetches(&store, wallets, entries, "warm", 1000);
    for epoch in 1..=checkpoints {
        let changes = changes(wallets, entries + (epoch - 1) * CHECKPOINT_EVENTS);
        timed("checkpoint, per event", CHECKPOINT_EVENTS, || {
            for (&table, rows) in &changes {
                let rows = || rows.iter().map(|(key, value)| (&key[..], Some(&value[..])));
                writer.change(TableId(table), rows)?;
            }
            writer.commit(Epoch(epoch)).map(|()| store.wait_until_warm())
        })?;
    }
    measure_fetches(&store, wallets, entries + checkpoints * CHECKPOINT_EVENTS, "at the end", 1000);
    store.report().tables.iter().for_each(|table| println!("{table:?}"));
    Ok(())
}

/// Row `number` of a table. Entries have keys of 36 random characters.
fn key(table: u8, number: u64) -> Vec<u8> {
    let mut key = vec![table];
    key.extend(((number % u64::from(SLOTS)) as u16).to_be_bytes());
    let scattered = xxh3_128(&number.to_le_bytes());
    match table {
        ENTRIES => key.extend(format!("{scattered:032x}----").bytes()),
        _ => key.extend((scattered as u64 >> 11).to_be_bytes()),
    }
    key
}

fn value(table: u8) -> Vec<u8> {
    let mut random = rand::rng();
    let bytes = if table == ENTRIES { 28 } else { 9 } + random.random_range(0..3);
    (0..bytes).map(|_| random.random()).collect()
}

/// Close to Zipf(0.6).
fn skewed(count: u64) -> u64 {
    (rand::random::<f64>().powf(2.5) * count as f64) as u64
}

fn load(writer: &Writer, table: u8, rows: u64) -> Result<()> {
    let step = SLOTS / CORES as u16;
    let load_from = |first: u16| -> Result<()> {
        let mut load = writer.load(TableId(table), first..first + step, true)?;
        for slot in first..first + step {
            let numbers = (slot.into()..rows).step_by(SLOTS.into());
            let mut keys: Vec<_> = numbers.map(|number| key(table, number)).collect();
            keys.sort_unstable();
            keys.iter().try_for_each(|key| load.push(key, Some(&value(table))))?;
        }
        Ok(load.finish()?)
    };
    std::thread::scope(|scope| {
        let firsts = (0..SLOTS).step_by(step.into());
        let threads: Vec<_> = firsts.map(|first| scope.spawn(move || load_from(first))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a load panicked"))
    })
}

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn changes(wallets: u64, first_entry: u64) -> BTreeMap<u8, Rows> {
    let mut keys: BTreeMap<u8, Vec<Vec<u8>>> = BTreeMap::new();
    for event in 0..CHECKPOINT_EVENTS {
        let payer = skewed(wallets);
        let payee = if event % 3 == 0 { (WALLETS, wallets) } else { (MERCHANTS, wallets / 20) };
        let payee = (payee.0, skewed(payee.1));
        for (table, number) in
            [(WALLETS, payer), (LIMITS, payer), payee, (ENTRIES, first_entry + event)]
        {
            keys.entry(table).or_default().push(key(table, number));
        }
    }
    let sorted = |(table, mut keys): (u8, Vec<Vec<u8>>)| {
        keys.sort_unstable();
        keys.dedup();
        (table, keys.into_iter().map(|key| (key, value(table))).collect())
    };
    keys.into_iter().map(sorted).collect()
}

fn measure_fetches(store: &Store, wallets: u64, entries: u64, when: &str, fetches: usize) {
    let measure = |what: &str, next_key: &dyn Fn(usize) -> Vec<u8>| {
        let fetch = |_| {
            let keys: Vec<_> = (0..FETCH_KEYS).map(next_key).collect();
            Fetch::of(keys.iter().map(Vec::as_slice))
        };
        let fetches: Vec<_> = (0..fetches).map(fetch).collect();
        let (keys, missed) = ((fetches.len() * FETCH_KEYS) as u64, store.report().missed_keys);
        timed(&format!("{when}, {what} key"), keys, || {
            std::thread::scope(|scope| {
                for share in fetches.chunks(fetches.len() / FETCH_THREADS) {
                    scope.spawn(|| share.iter().for_each(|fetch| drop(store.fetch(fetch))));
                }
            })
        });
        let missed = store.report().missed_keys - missed;
        println!("    {:.2}% went to RocksDB", missed as f64 * 100.0 / keys as f64);
    };
    measure("present", &|index| key([WALLETS, LIMITS][index % 2], skewed(wallets)));
    measure("absent", &|_| key(ENTRIES, entries + u64::from(rand::random::<u32>())));
}

/// Prints the time of `work`, and the whole process's CPU time meanwhile for each of `count` items.
fn timed<T>(what: &str, count: u64, work: impl FnOnce() -> T) -> T {
    let cpu_seconds = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, start_cpu_seconds) = (Instant::now(), cpu_seconds());
    let result = work();
    let each_micros = (cpu_seconds() - start_cpu_seconds) * 1e6 / count as f64;
    println!("{what}: {:.2?} in all, {each_micros:.3} µs of CPU each", start.elapsed());
    result
}
