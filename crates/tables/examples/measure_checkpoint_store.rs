//! Times the checkpoint store on a folder of Tallyway's tables: import, both exports, and for each
//! table the sorting and uploading of a delta made of a sample of its rows.
//!
//! `cargo run --release -p ledgerline-tables --example measure_checkpoint_store -- TABLES EMPTY_WORK_FOLDER`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use futures::executor::block_on;
use ledgerline_api::erased::{SLOTS, TableSchema};
use ledgerline_checkpoints::{CheckpointStore, Delta, SortedPart};
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::{Configuration, Identity};
use ledgerline_protocol::{Checkpoint, Layout, ShardId};
use ledgerline_tables::{self as tables, Format};
use rand::seq::SliceRandom;

const DELTA_ROWS: u64 = 2_500_000;

fn main() -> Result<()> {
    let paths: Vec<PathBuf> = std::env::args_os().skip(1).map(Into::into).collect();
    let [from, work] = &paths[..] else {
        bail!("usage: measure_checkpoint_store TABLES EMPTY_WORK_FOLDER")
    };
    let application = Arc::new(tallyway::application());
    let url = work.join("store").display().to_string();
    let checkpoint_store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() })?;
    let layout = Layout::new(&application, 1, 1, 1);

    let start = Instant::now();
    let starting = tables::import(&application, &layout, Some(from), &checkpoint_store)?;
    let genesis = Checkpoint::genesis(&layout, []);
    let name = application.name().into();
    let identity = Identity {
        ledger: 1,
        application: name,
        fingerprint: application.fingerprint(),
        layout,
        kafka: None,
        configuration: Configuration::default().with_version(&application),
    };
    block_on(checkpoint_store.create_ledger(&identity, &genesis, &starting))?;
    println!("import: {:.1?}", start.elapsed());

    let mut counts = Default::default();
    for (format, folder) in [(Format::Csv, "csv"), (Format::Parquet, "parquet")] {
        let start = Instant::now();
        counts =
            tables::export_newest(&application, &checkpoint_store, &work.join(folder), format)?
                .rows;
        println!("export as {folder}: {:.1?}", start.elapsed());
    }
    for table in application.tables().iter().filter(|table| counts[table.name()] >= DELTA_ROWS) {
        time_delta(&checkpoint_store, table, counts[table.name()] / DELTA_ROWS)?;
    }
    Ok(())
}

fn time_delta(checkpoint_store: &CheckpointStore, table: &TableSchema, one_in: u64) -> Result<()> {
    let newest = block_on(checkpoint_store.newest_manifest())?;
    let plan = block_on(checkpoint_store.plan(0..SLOTS, None, &newest))?;
    let (mut sample, mut seen, start) = (Vec::new(), 0, Instant::now());
    for piece in plan.pieces.iter().filter(|piece| piece.table == table.id()) {
        let mut rows = checkpoint_store.read(piece);
        while let Some((key, value)) = rows.next_row()? {
            if seen % one_in == 0 {
                sample.push(([key, value.unwrap_or_default()].concat(), key.len()));
            }
            seen += 1;
        }
    }
    let read_ns = start.elapsed().as_nanos() / u128::from(seen);

    // As in a replica, the rows lie next to each other in memory, in no order.
    sample.shuffle(&mut rand::rng());
    let bytes: Vec<u8> = sample.iter().flat_map(|(row, _)| row).copied().collect();
    let (mut rest, count) = (&bytes[..], sample.len() as u128);
    let delta = Arc::new(Delta::new(sample.iter().filter_map(|(row, key_bytes)| {
        rest.split_off(..row.len()).map(|row| (&row[..*key_bytes], Some(&row[*key_bytes..])))
    })));
    let start = Instant::now();
    delta.sort(&[table.id()], 1);
    let sort_ns = start.elapsed().as_nanos() / count;

    let (previous, lanes, start) = (newest.epoch(), newest.checkpoint.lanes, Instant::now());
    let part = SortedPart {
        on_disk: None,
        build: Some(Default::default()),
        topics: None,
        keys: Vec::new(),
        epoch: previous.next(),
        previous,
        ends_configuration: false,
        lanes,
        results: Vec::new(),
        delta,
    };
    block_on(checkpoint_store.upload_part(ShardId(0), &part))?;
    let upload_ns = start.elapsed().as_nanos() / count;
    let plan = block_on(checkpoint_store.plan(
        0..SLOTS,
        Some(previous),
        &block_on(checkpoint_store.newest_manifest())?,
    ))?;
    let stored_bytes: u64 = plan.pieces.iter().map(|piece| piece.bytes).sum();
    println!(
        "{}, per row: read {read_ns} ns, sort {sort_ns} ns, upload {upload_ns} ns, \
         {:.1} bytes stored as {:.1}",
        table.name(),
        bytes.len() as f64 / count as f64,
        stored_bytes as f64 / count as f64,
    );
    Ok(())
}
