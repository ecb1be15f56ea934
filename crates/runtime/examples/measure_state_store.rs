//! Measures the state store alone, on tables shaped like Tallyway's and its standard load's keys.
//!
//! `cargo run --release --example measure_state_store -- FOLDER WALLETS ENTRIES MEMORY_MIB CHECKPOINTS`

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use ledgerline_api::erased::SLOTS;
use ledgerline_checkpoints::{CheckpointStore, Delta, SortedPart, StartingTables};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::Identity;
use ledgerline_engine::Fetch;
use ledgerline_protocol::{Checkpoint, Epoch, Layout, ShardId};
use ledgerline_runtime::checkpoint::restore;
use ledgerline_state::{Resources, StateStore};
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
const FETCH_KEYS: usize = 512;
const PART_ROWS: u64 = 20_000_000;
/// About what the standard load comes to with 40 million wallets in four shards.
const WALLETS_PER_CHECKPOINT_EVENT: u64 = 20;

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
        kafka: None,
        configuration: Default::default(),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let sizes =
        [(WALLETS, wallets), (MERCHANTS, wallets / 20), (LIMITS, wallets), (ENTRIES, entries)];
    let rows = sizes.iter().map(|size| size.1).sum();
    let url = folder.join("checkpoints").to_string_lossy().into();
    let checkpoint_store =
        CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() })?;
    runtime.block_on(fill(&checkpoint_store, &identity, &sizes))?;

    let resources = Resources { memory_bytes: memory_mib << 20, cores: CORES };
    let open =
        || StateStore::open(&folder.join("store"), &identity, ShardId(0), &application, resources);
    let state_store = open()?;
    let first =
        timed("restore", rows, || runtime.block_on(restore(&state_store, &checkpoint_store, 0)))?;
    let first = first.expect("the ledger never changes").epoch;
    timed("warm", rows, || state_store.wait_until_warm());
    measure_fetches(&state_store, wallets, "restored", 4000);
    let (writer, events) = (state_store.writer(), wallets / WALLETS_PER_CHECKPOINT_EVENT);
    for count in 1..=checkpoints {
        let rows = changes(wallets, entries + (count - 1) * events);
        let delta = timed("sort, per event", events, || rows.sorted());
        timed("ingest, per event", events, || {
            delta.tables().try_for_each(|table| writer.change(table, || delta.rows_of(table)))?;
            writer.commit(first.plus(count)).map(|()| state_store.wait_until_warm())
        })?;
    }
    measure_fetches(&state_store, wallets, "at the end", 4000);
    state_store.report().tables.iter().for_each(|table| println!("{table:?}"));
    drop((writer, state_store));
    let state_store = timed("reopen", 1, open)?;
    measure_fetches(&state_store, wallets, "RocksDB alone", 100);
    let epoch = state_store.epoch().expect("it was restored");
    timed("warm again", rows, || {
        state_store.writer().commit(epoch).map(|()| state_store.wait_until_warm())
    })?;
    Ok(())
}

/// Makes a ledger whose checkpoints add these tables, some millions of rows at a time.
async fn fill(
    checkpoint_store: &CheckpointStore,
    identity: &Identity,
    sizes: &[(u8, u64)],
) -> Result<()> {
    let genesis = Checkpoint::genesis(&identity.layout, []);
    let application = tallyway::application();
    let names = application.tables().iter().map(|table| table.name());
    checkpoint_store
        .create_ledger(identity, &genesis, &StartingTables::empty(names, &identity.layout))
        .await?;
    let mut previous = Epoch(0);
    for &(table, count) in sizes {
        for first in (0..count).step_by(PART_ROWS as usize) {
            let rows =
                Rows::of((first..count.min(first + PART_ROWS)).map(|number| (table, number)));
            let (epoch, lanes, delta) =
                (previous.next(), genesis.lanes.clone(), rows.sorted().into());
            let part = SortedPart {
                on_disk: None,
                build: Some(Default::default()),
                epoch,
                previous,
                ends_configuration: false,
                lanes,
                results: Vec::new(),
                topics: None,
                keys: Vec::new(),
                delta,
            };
            checkpoint_store.upload_part(ShardId(0), &part).await?;
            previous = epoch;
        }
    }
    Ok(())
}

/// Row `number` of a table. Entries have keys of 17 bytes.
fn key(table: u8, number: u64) -> Vec<u8> {
    let mut key = Vec::with_capacity(39);
    key.push(table);
    key.extend(((number % u64::from(SLOTS)) as u16).to_be_bytes());
    let scattered = xxh3_128(&number.to_le_bytes());
    match table {
        ENTRIES => key.extend(scattered.to_be_bytes().iter().chain(&[0])),
        _ => key.extend((scattered as u64 >> 11).to_be_bytes()),
    }
    key
}

/// Rows with random values, laid end to end.
#[derive(Default)]
struct Rows {
    bytes: Vec<u8>,
    lengths: Vec<(u8, u8)>,
}

impl Rows {
    fn of(numbers: impl Iterator<Item = (u8, u64)>) -> Rows {
        let (mut rows, mut random) = (Rows::default(), rand::rng());
        for (table, number) in numbers {
            let key = key(table, number);
            let value_bytes = if table == ENTRIES { 28 } else { 9 } + random.random_range(0..3);
            rows.bytes.extend(&key);
            rows.bytes.extend(&random.random::<[u8; 32]>()[..value_bytes.into()]);
            rows.lengths.push((key.len() as u8, value_bytes));
        }
        rows
    }

    fn sorted(&self) -> Delta {
        let mut rest = &self.bytes[..];
        let mut take = |bytes: u8| rest.split_off(..bytes.into()).expect("it was pushed");
        let delta =
            Delta::new(self.lengths.iter().map(|&(key, value)| (take(key), Some(take(value)))));
        delta.sort(&Vec::from_iter(delta.tables()), 1);
        delta
    }
}

/// Close to Zipf(0.6).
fn skewed(count: u64) -> u64 {
    (rand::random::<f64>().powf(2.5) * count as f64) as u64
}

fn changes(wallets: u64, first_entry: u64) -> Rows {
    let mut numbers = Vec::new();
    for event in 0..wallets / WALLETS_PER_CHECKPOINT_EVENT {
        let payer = skewed(wallets);
        let (table, count) =
            if event % 3 == 0 { (WALLETS, wallets) } else { (MERCHANTS, wallets / 20) };
        numbers.extend([(WALLETS, payer), (LIMITS, payer), (table, skewed(count))]);
        numbers.push((ENTRIES, first_entry + event));
    }
    numbers.sort_unstable();
    numbers.dedup();
    Rows::of(numbers.into_iter())
}

fn measure_fetches(state_store: &StateStore, wallets: u64, when: &str, fetches: usize) {
    let measure = |what: &str, next_key: &dyn Fn(usize) -> Vec<u8>| {
        let fetch = |_| {
            let keys: Vec<_> = (0..FETCH_KEYS).map(next_key).collect();
            Fetch::of(keys.iter().map(Vec::as_slice))
        };
        let fetches: Vec<_> = (0..fetches).map(fetch).collect();
        let (keys, missed) =
            ((fetches.len() * FETCH_KEYS) as u64, state_store.report().missed_keys);
        timed(&format!("{when}, {what} key"), keys, || {
            std::thread::scope(|scope| {
                for share in fetches.chunks(fetches.len() / FETCH_THREADS) {
                    scope.spawn(|| share.iter().for_each(|fetch| drop(state_store.fetch(fetch))));
                }
            })
        });
        let missed = state_store.report().missed_keys - missed;
        println!("    {:.2}% went to RocksDB", missed as f64 * 100.0 / keys as f64);
    };
    measure("present", &|index| key([WALLETS, LIMITS][index % 2], skewed(wallets)));
    measure("absent", &|_| key(ENTRIES, rand::random()));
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
