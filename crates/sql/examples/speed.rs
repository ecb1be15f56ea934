//! Prints what Tallyway's payments cost in each step, on one thread and without the engine:
//! `cargo run --release --example speed [ROUNDS]`. Rows arrive already decoded.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_sql::{Arena, Declared, Row, Rows, Scan, Slot, Value, Verdict, compile};

const BATCH: usize = 200;

/// The rows of an event's declared keys, which are all that Tallyway uses.
struct Fetched<'a>([Option<Row<'a>>; 6]);

impl<'a> Rows<'a> for Fetched<'a> {
    fn now_millis(&self) -> i64 {
        0
    }

    fn read(&self, slot: Slot) -> Option<Row<'a>> {
        self.0[slot.0]
    }

    fn write(&mut self, slot: Slot, row: Option<Row<'a>>) -> Result<(), &'static str> {
        self.0[slot.0] = row;
        Ok(())
    }

    fn look_up(&mut self, _: usize, _: Row<'a>) -> Result<Slot, &'static str> {
        Err("undeclared_access")
    }

    fn next(&mut self, _: &Scan<'a>, _: Option<Row<'a>>) -> Result<Option<Row<'a>>, &'static str> {
        Err("undeclared_access")
    }

    fn holds_entry(&mut self, _: usize, _: Row<'a>) -> Result<bool, &'static str> {
        Err("undeclared_access")
    }

    fn emit(&mut self, _: usize, _: Row<'a>) -> Result<(), &'static str> {
        Err("undeclared_access")
    }

    fn set_timer(
        &mut self,
        _: usize,
        _: &'a str,
        _: Option<(i64, &[u8])>,
    ) -> Result<(), &'static str> {
        Err("undeclared_access")
    }
}

/// One in ten crosses currencies.
fn payment(number: usize) -> String {
    let fx =
        if number.is_multiple_of(10) { r#","fx":{"currency":"EUR","amount":460}"# } else { "" };
    let wallet = number * 7_919_000_003;
    format!(
        r#"{{"id":"{number:08x}-7d1c-4b0e-9a55-3f2a6c1d8e90","time":1798761600000,"wallet":{wallet},"merchant":{number},"amount":500,"currency":"USD"{fx}}}"#
    )
}

fn fetch<'a>(declared: &Declared<'a>, arena: &'a Arena) -> Fetched<'a> {
    let plenty = Value::Int(1_000_000);
    let mut fetched = Fetched([None; 6]);
    for (slot, key) in fetched.0.iter_mut().zip(declared.keys()) {
        let is_foreign = key.table == 1 && declared.keys().len() > 4;
        *slot = match key.table {
            0 | 1 => Some(arena.row(&[
                key.key[0],
                Value::Text(if is_foreign { "EUR" } else { "USD" }),
                plenty,
            ])),
            2 => Some(arena.row(&[key.key[0], plenty, Value::Int(20_819), Value::Int(0)])),
            3 => Some(arena.row(&[key.key[0], plenty, Value::Int(0)])),
            _ => None,
        };
    }
    fetched
}

fn main() {
    let rounds = std::env::args().nth(1).map_or(2000, |rounds| rounds.parse().unwrap());
    let program = &compile(include_str!("../tests/sql/applications/tallyway.sql")).unwrap();
    let stream = &program.streams[1];
    let payments: Vec<_> = (0..BATCH).map(payment).collect();
    let mut arena = Arena::default();
    let mut result = Vec::new();
    let mut samples = [const { Vec::new() }; 3];
    for _ in 0..rounds {
        arena.reset();
        let arena = &arena;
        let mut timed = |step: usize, work: &mut dyn FnMut()| {
            let start = Instant::now();
            work();
            samples[step].push(start.elapsed().as_nanos() / BATCH as u128);
        };
        let mut events = Vec::with_capacity(BATCH);
        timed(0, &mut || {
            events.extend(payments.iter().map(|json| stream.parse(json.as_bytes(), arena).unwrap()))
        });
        let mut reused = Declared::default();
        timed(1, &mut || {
            events
                .iter()
                .for_each(|&event| stream.declare(program, event, arena, black_box(&mut reused)))
        });
        let mut prepared = Vec::new();
        for &event in &events {
            let mut declared = Declared::default();
            stream.declare(program, event, arena, &mut declared);
            prepared.push((event, fetch(&declared, arena), declared));
        }
        timed(2, &mut || {
            for (event, rows, declared) in &mut prepared {
                let Ok(Verdict::Applied(outputs)) =
                    stream.apply(program, *event, arena, declared, rows)
                else {
                    panic!("a payment was rejected");
                };
                result.clear();
                stream.write_outputs(outputs, &mut result);
            }
        });
        assert_eq!(result, br#"{"balance":999500}"#);
    }
    for (step, mut samples) in
        ["parsing", "declaring", "applying and answering"].into_iter().zip(samples)
    {
        samples.sort_unstable();
        println!(
            "{step}: {} ns an event in the median batch, {} ns in the best",
            samples[rounds / 2],
            samples[0]
        );
    }
}
