//! Times each step of an event inside the API, on one core: Tallyway's standard mix in Rust and in SQL, a
//! bank with JSON events, text and lists in its rows, and `once_per_id`, and appends to an ordered table.
//!
//! Rows are handed over ready, so storage is not part of the figures. Run it with
//! `cargo run --release -p tallyway --example cost [tallyway|sql|bank|statements] [ROUNDS]`.

mod bank;
mod payments;
mod statements;

use std::collections::HashMap;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use ledgerline_api::Application;
use ledgerline_api::erased::{
    Declaration, EventHead, EventPayload, Frame, FrameSettings, Progress, Slot, Status, StreamId,
    TableId, TableSchema, Unguarded, table_of,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const EVENTS: usize = 2_048;
/// So many different frames take turns, so that the processor cannot learn their branches.
const FRAMES: usize = 16;
const STEPS: [&str; 6] =
    ["declare", "load", "prepare", "apply (serial)", "finish", "apply, unprepared"];

/// An event, and the row of any of its keys as a line of CSV.
struct Case {
    stream: &'static str,
    json: String,
    row: Box<RowOf>,
}

type RowOf = dyn Fn(&TableSchema, &str) -> Option<String>;

/// One frame's events and rows, end to end as they are in payloads.
#[derive(Default)]
struct Chunk {
    /// Where each one's JSON, packed form and slots are.
    events: Vec<(StreamId, [Range<usize>; 3])>,
    json: Vec<u8>,
    packed: Vec<u8>,
    uses: Vec<Slot>,
    rows: Vec<(TableId, Option<Range<usize>>)>,
    values: Vec<u8>,
}

fn append<T: Copy>(all: &mut Vec<T>, more: &[T]) -> Range<usize> {
    all.extend_from_slice(more);
    all.len() - more.len()..all.len()
}

fn main() {
    let only = std::env::args().nth(1);
    let rounds = std::env::args().nth(2).map_or(800, |text| text.parse().expect("a number"));
    let is_wanted = |name| only.as_deref().is_none_or(|only| only == name);
    if is_wanted("tallyway") {
        measure(tallyway::application(), payments::case, rounds);
    }
    if is_wanted("sql") {
        let text = include_str!("../../../sql/tallyway.sql");
        measure(
            ledgerline_sql::application("tallyway-in-sql", text).unwrap(),
            payments::case,
            rounds,
        );
    }
    if is_wanted("bank") {
        measure(bank::application(), bank::case, rounds);
    }
    if is_wanted("statements") {
        measure(statements::application(), statements::case, rounds);
    }
}

fn measure(application: Application, case: fn(&mut SmallRng) -> Case, rounds: usize) {
    let (application, mut random) = (Arc::new(application), SmallRng::seed_from_u64(1));
    let chunks = [(); FRAMES].map(|()| {
        // A batch has each partition's events in one run.
        let mut cases = Vec::from_iter((0..EVENTS).map(|_| case(&mut random)));
        cases.sort_by_key(|case| case.stream);
        Chunk::of(&application, cases)
    });
    let (mut frame, mut declaration) = (Frame::new(application.clone()), Declaration::default());
    let mut times_ns = STEPS.map(|_| Vec::new());
    for chunk in chunks.iter().cycle().take(rounds) {
        let mut times_ns = times_ns.iter_mut();
        let mut time = |frame: &mut Frame, step: &mut dyn FnMut(&mut Frame)| {
            let start = Instant::now();
            step(frame);
            times_ns.next().unwrap().push(start.elapsed().as_nanos() / EVENTS as u128);
        };
        time(&mut frame, &mut |_| chunk.declare(&application, &mut declaration));
        time(&mut frame, &mut |frame| chunk.load(frame));
        time(&mut frame, &mut |frame| assert_eq!(frame.prepare(&Unguarded), Progress::Done));
        time(&mut frame, &mut apply);
        time(&mut frame, &mut |frame| finish(frame));
        chunk.load(&mut frame);
        time(&mut frame, &mut apply);
        let is_applied = |event| frame.outcome(event).read().unwrap().status == Status::Applied;
        assert!((0..EVENTS).all(is_applied));
    }
    println!(
        "{}, in ns an event: the best twentieth of the rounds, and the median",
        application.name()
    );
    for (step, mut times_ns) in STEPS.into_iter().zip(times_ns) {
        times_ns.sort();
        println!("  {step:<18}{:>5}{:>6}", times_ns[rounds / 20], times_ns[rounds / 2]);
    }
}

impl Chunk {
    fn of(application: &Application, cases: Vec<Case>) -> Chunk {
        let (mut chunk, mut slots) = (Chunk::default(), HashMap::new());
        for Case { stream, json, row } in cases {
            let (stream, mut declaration) =
                (application.stream_named(stream).unwrap(), Declaration::default());
            application.declare(stream, EventPayload::Value(json.as_bytes()), &mut declaration);
            let uses = Vec::from_iter(declaration.keys().map(|(key, _)| {
                *slots.entry(key.to_vec()).or_insert_with(|| {
                    let table = &application.tables()[usize::from(table_of(key).0)];
                    let stored =
                        table.key_to_text(key).ok().and_then(|key| row(table, &key)).map(|line| {
                            let mut stored = Vec::new();
                            table
                                .encode_text(line.split(','), &mut Vec::new(), &mut stored)
                                .unwrap();
                            append(&mut chunk.values, &stored)
                        });
                    chunk.rows.push((table.id(), stored));
                    Slot(chunk.rows.len() as u32 - 1)
                })
            }));
            let json = append(&mut chunk.json, json.as_bytes());
            let packed = append(&mut chunk.packed, declaration.packed());
            chunk.events.push((stream, [json, packed, append(&mut chunk.uses, &uses)]));
        }
        chunk
    }

    #[inline(never)]
    fn declare(&self, application: &Application, out: &mut Declaration) {
        for (stream, [json, ..]) in &self.events {
            application.declare(*stream, EventPayload::Value(&self.json[json.clone()]), out);
            assert!(black_box(&*out).rejection().is_none());
        }
    }

    #[inline(never)]
    fn load(&self, frame: &mut Frame) {
        frame.begin(FrameSettings { transaction_bytes: usize::MAX, ..FrameSettings::default() });
        for (table, row) in &self.rows {
            frame.add_row(*table, row.clone().map(|row| &self.values[row]));
        }
        for (position, &(stream, [_, ref packed, ref uses])) in (0..).zip(&self.events) {
            let head = EventHead { stream, position, partition: 0, offset: 0 };
            let uses = self.uses[uses.clone()].iter().copied();
            frame.add_event(head, &self.packed[packed.clone()], uses).unwrap();
        }
    }
}

#[inline(never)]
fn apply(frame: &mut Frame) {
    assert_eq!(frame.apply(EVENTS, usize::MAX, None, &Unguarded), Progress::Done);
}

/// Copies the outcomes and the changed rows, and hashes the writes.
#[inline(never)]
fn finish(frame: &Frame) {
    let (mut bytes, mut digest) = (Vec::with_capacity(128 * EVENTS), 0_u128);
    for event in 0..EVENTS {
        bytes.extend_from_slice(frame.outcome(event).0);
        digest = digest.wrapping_add(frame.digest(event));
    }
    for slot in (0..frame.slots() as u32).map(Slot).filter(|&slot| frame.is_changed(slot)) {
        bytes.extend_from_slice(frame.row(slot).unwrap_or_default());
    }
    black_box((bytes, digest));
}

fn uuid(random: &mut SmallRng) -> String {
    let mut uuid = format!("{:032x}", random.random::<u128>());
    [8, 13, 18, 23].into_iter().for_each(|dash| uuid.insert(dash, '-'));
    uuid
}

/// A number of any magnitude between two powers of two.
fn spread(random: &mut SmallRng, bits: Range<u32>) -> u64 {
    let lowest = 1 << random.random_range(bits);
    random.random_range(lowest..2 * lowest)
}
