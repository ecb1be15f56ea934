//! No epochs that are in the order log take the engine of the smallest node past its memory.
//!
//! The batches are written straight into the log, so no sequencer has sized them. `MEMORY_SEEDS=100..200` tries
//! other seeds.

mod allocator;
mod cluster;
mod load;

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use ledgerline_api::erased::StreamId;
use ledgerline_config::LEAST_MEMORY_MIB;
use ledgerline_protocol::batch::{Batch, Header, Sections};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{ChunkBuilder, Epoch, LaneId, Partition, Position};
use ledgerline_release::Format;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use self::cluster::{Cluster, Reports};
use self::load::{Job, Kind};

/// The rest of the node's memory, and of the quarter beyond it, is for the shell and for jobs that run side by side.
const ENGINE_BYTES: usize = (LEAST_MEMORY_MIB << 20) as usize / 8 * 7;

#[derive(Clone, Debug)]
struct Shape {
    shards: u16,
    lanes: u16,
    epochs: u64,
    format: Format,
    /// The epoch that ends in a checkpoint, if there are so many.
    checkpoint: u64,
    /// How many events each batch has.
    events: u64,
    job: Job,
    /// The shard that lags behind the others.
    slow: usize,
}

const TRANSFER: Job = Job {
    kind: Kind::Count,
    number: 0,
    rows: 5,
    ids: 100_000,
    groups: u32::MAX,
    letters: 8,
    padding: String::new(),
};
const BACKLOG: Shape = Shape {
    shards: 4,
    lanes: 8,
    epochs: 11,
    format: Format::FIRST,
    checkpoint: 11,
    events: 0,
    job: TRANSFER,
    slow: 0,
};

impl Shape {
    /// Any shape within the limits on an event and on a batch, and of a size that takes seconds.
    fn draw(seed: u64) -> Shape {
        let dice = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut pick = |choices: &[u64]| *choices.choose(dice).unwrap();
        let kinds =
            [Kind::Count, Kind::Count, Kind::Count, Kind::Append, Kind::LookUp(pick(&[1, 1, 10]))];
        let kind = kinds[pick(&[0, 1, 2, 3, 4]) as usize];
        let steps = if let Kind::LookUp(steps) = kind { steps } else { 1 };
        let letters = pick(&[0, 50, 110, 1_900, 60_000]);
        let rows = pick(&[1, 5, 60, 1_000, 9_000])
            .min((60 << 20) / (letters + 20) / steps)
            .min(9_000 / steps);
        let padding = pick(&[0, 0, 0, 1_000, 60_000]);
        let (lanes, epochs) = (pick(&[1, 4, 8, 32, 64]), pick(&[1, 3, 11]));
        let event_bytes = rows * steps * steps * (letters + 250) + padding + 500;
        let fitting = (pick(&[400, 1_200]) << 20) / event_bytes / lanes / epochs;
        let job = Job {
            kind,
            number: 0,
            rows,
            ids: pick(&[10_000, 1_000_000, 1 << 40]),
            groups: pick(&[1, u32::MAX.into()]) as u32,
            letters: letters as usize,
            padding: "x".repeat(padding as usize),
        };
        let shards = pick(&[1, 2, 4, 16]);
        Shape {
            shards: shards as u16,
            lanes: lanes as u16,
            epochs: if fitting == 0 { 1 } else { epochs },
            format: if steps > 1 || seed.is_multiple_of(2) { Format::NINTH } else { Format::FIRST },
            checkpoint: pick(&[1, 2, 11]),
            events: fitting.clamp(1, ((16 << 20) / (padding + 120)).min(200_000)),
            job,
            slow: pick(&[0, shards - 1]) as usize,
        }
    }

    /// Each lane's batches, and what each event reports in a serial run.
    fn log(&self) -> (Vec<Vec<Bytes>>, Reports) {
        let mut log = vec![Vec::new(); self.lanes.into()];
        let mut digests = vec![0; self.lanes.into()];
        let (mut job, mut counts, mut reports) =
            (self.job.clone(), HashMap::new(), BTreeMap::new());
        for (epoch, lane) in
            (1..=self.epochs).flat_map(|epoch| (0..self.lanes).map(move |lane| (epoch, lane)))
        {
            let (mut chunk, offsets) =
                (ChunkBuilder::default(), (epoch - 1) * self.events..epoch * self.events);
            for offset in offsets.clone() {
                job.number += 1;
                chunk.push(offset as i64, Some(&serde_json::to_vec(&job).unwrap()));
                reports.insert((lane.into(), offset), job.run_serially(&mut counts));
            }
            let [from, to] = [offsets.start, offsets.end]
                .map(|at| Position { offset: at as i64, ..Position::START });
            let runs =
                [vec![chunk.finish(Partition::of_source(StreamId(0), lane.into()), from, to)]];
            let is_checkpoint = (epoch, lane) == (self.checkpoint, 0);
            let header = Header {
                format: self.format,
                lane: LaneId(lane),
                epoch: Epoch(epoch),
                follows: digests[usize::from(lane)],
                boundary: if is_checkpoint { Boundary::Checkpoint } else { Boundary::None },
                ..Header::default()
            };
            let (batch, digest) =
                Batch::encode(1, header, Sections { runs: &runs, ..Sections::default() });
            digests[usize::from(lane)] = digest;
            log[usize::from(lane)].push(batch);
        }
        (log, reports)
    }

    fn assert_fits(&self) {
        let job = Job { padding: format!("{} bytes", self.job.padding.len()), ..self.job.clone() };
        println!("{:?}", Shape { job, ..*self });
        let (log, reports) = self.log();
        let mut cluster = Cluster::new(self.shards, log, self.job.letters);
        cluster.run(Epoch(self.epochs), self.slow);
        let peaks = Vec::from_iter((0..self.shards.into()).map(allocator::take_peak_bytes));
        let mib = Vec::from_iter(peaks.iter().map(|bytes| bytes >> 20));
        println!("The nodes took {mib:?} MiB.");
        assert!(cluster.reports == reports, "the results are not those of a serial run");
        assert!(peaks.iter().all(|&bytes| bytes <= ENGINE_BYTES), "a node is past its memory");
    }
}

#[test]
fn a_backlog_of_small_events_in_producers_batches_fits() {
    Shape { events: 9_000, ..BACKLOG }.assert_fits();
}

#[test]
fn a_backlog_of_small_look_ups_fits() {
    let job = Job { kind: Kind::LookUp(1), rows: 1, ids: 50, letters: 1_900, ..TRANSFER };
    Shape { epochs: 2, events: 20_000, job, ..BACKLOG }.assert_fits();
}

#[test]
fn a_window_of_epochs_with_as_many_keys_as_can_be_declared_fits_on_one_node() {
    let job = Job { rows: 500, ids: 3_000_000, ..TRANSFER };
    Shape { shards: 1, epochs: 8, events: 190, job, ..BACKLOG }.assert_fits();
}

#[test]
fn the_largest_batches_of_all_lanes_fit_at_the_hub() {
    let job = Job { rows: 1, ids: 1, padding: "x".repeat(60_000), ..TRANSFER };
    Shape { shards: 16, lanes: 32, epochs: 1, events: 250, job, ..BACKLOG }.assert_fits();
}

#[test]
fn the_largest_events_of_all_lanes_fit_at_one_owner() {
    let job = Job { rows: 1_000, ids: 1 << 40, groups: 1, letters: 60_000, ..TRANSFER };
    Shape { epochs: 1, checkpoint: 1, events: 1, job, ..BACKLOG }.assert_fits();
}

#[test]
fn an_event_that_guesses_at_a_chain_of_rows_fits() {
    let job = Job { kind: Kind::LookUp(40), rows: 100, ids: 100_003, letters: 8_000, ..TRANSFER };
    Shape { shards: 2, lanes: 1, epochs: 1, events: 1, job, ..BACKLOG }.assert_fits();
}

#[test]
fn such_an_event_ends_however_large_the_table_is() {
    let job = Job { kind: Kind::LookUp(20), rows: 100, ids: 1 << 40, letters: 8_000, ..TRANSFER };
    for (shards, format) in [(1, Format::FIRST), (2, Format::NINTH)] {
        let job = job.clone();
        Shape { shards, format, lanes: 1, epochs: 1, events: 1, job, ..BACKLOG }.assert_fits();
    }
}

#[test]
fn random_shapes_fit() {
    let seeds = std::env::var("MEMORY_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("MEMORY_SEEDS is like 100..200");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        Shape::draw(seed).assert_fits();
    }
}
