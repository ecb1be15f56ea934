//! Times `declare` and `apply` on one core, with the standard load's mix of events.
//!
//! Rows are handed over ready, as they are to an executor, so storage is not part of the figures.
//! Run it with `cargo run --release -p tallyway --example cost`.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_api::Application;
use ledgerline_api::erased::{Declaration, Effects, EventPayload, Status, StreamId, table_of};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const EVENTS: usize = 4_000;
const ROUNDS: usize = 500;

struct Case {
    stream: StreamId,
    json: String,
    packed: Vec<u8>,
    rows: Vec<Option<Vec<u8>>>,
}

fn main() {
    let application = tallyway::application();
    let mut random = SmallRng::seed_from_u64(1);
    let cases: Vec<Case> = (0..EVENTS).map(|_| case(&application, &mut random)).collect();
    let mean = |bytes: fn(&Case) -> usize| cases.iter().map(bytes).sum::<usize>() / EVENTS;
    println!(
        "an event is {} bytes, and {} packed",
        mean(|case| case.json.len()),
        mean(|case| case.packed.len())
    );

    let mut declaration = Declaration::default();
    report("declare", &cases, |case| {
        application.declare(
            case.stream,
            EventPayload::Value(case.json.as_bytes()),
            &mut declaration,
        );
        assert!(black_box(&declaration).rejection().is_none());
    });
    let mut effects = Effects::default();
    report("apply", &cases, |case| {
        let row = |index: usize| case.rows[index].as_deref();
        application.apply(case.stream, &case.packed, case.rows.len(), &row, &mut effects);
        assert!(
            black_box(&effects).outcome().read().is_some_and(|it| it.status == Status::Applied)
        );
    });
}

fn report(step: &str, cases: &[Case], mut run: impl FnMut(&Case)) {
    let round = |_| {
        let start = Instant::now();
        cases.iter().for_each(&mut run);
        start.elapsed().as_nanos() / EVENTS as u128
    };
    let mut rounds_ns: Vec<u128> = (0..ROUNDS).map(round).collect();
    rounds_ns.sort();
    println!(
        "{step}: {} ns an event in the best round, {} in the median",
        rounds_ns[0],
        rounds_ns[ROUNDS / 2]
    );
}

/// An event, with rows that let it be applied.
fn case(application: &Application, random: &mut SmallRng) -> Case {
    let (id, payment) = (uuid(random), uuid(random));
    let (payer, payee) = (random.random_range(0..1_u64 << 53), random.random_range(0..1_u64 << 53));
    let (stream, parties) = match random.random_range(0..100) {
        0..60 => ("payments", format!(r#""wallet":{payer},"merchant":{payee}"#)),
        60..95 => ("transfers", format!(r#""from":{payer},"to":{payee}"#)),
        _ => ("refunds", format!(r#""payment":"{payment}","merchant":{payer},"wallet":{payee}"#)),
    };
    let amount = random.random_range(1..20_000);
    let (fx, credited) = match random.random_range(0..10) {
        0 => (r#","fx":{"currency":"EUR","amount":460}"#, "EUR"),
        _ => ("", "USD"),
    };
    let json = format!(
        r#"{{"id":"{id}","time":1798761600000,{parties},"amount":{amount},"currency":"USD"{fx}}}"#
    );

    let stream = application.stream_named(stream).unwrap();
    let mut declaration = Declaration::default();
    application.declare(stream, EventPayload::Value(json.as_bytes()), &mut declaration);
    let row = |(key, _): (&[u8], bool)| {
        let table = &application.tables()[usize::from(table_of(key).0)];
        let line = match (table.key_to_text(key).unwrap(), table.name()) {
            (key, _) if key == id => return None,
            (key, "wallets" | "merchants") if key == payer.to_string() => {
                "0,USD,5000000".to_owned()
            }
            (_, "wallets" | "merchants") => format!("0,{credited},5000000"),
            (_, "limits") => "0,1000000,20819,5000".to_owned(),
            (_, "entries") => format!("p,payment,applied,{payee},{payer},20000,20000,0"),
            _ => "USD,1000000000,0".to_owned(),
        };
        let mut row = Vec::new();
        table.encode_text(line.split(','), &mut Vec::new(), &mut row).unwrap();
        Some(row)
    };
    let rows = declaration.keys().map(row).collect();
    Case { stream, json, packed: declaration.packed().to_vec(), rows }
}

fn uuid(random: &mut SmallRng) -> String {
    let mut uuid = format!("{:032x}", random.random::<u128>());
    [8, 13, 18, 23].into_iter().for_each(|dash| uuid.insert(dash, '-'));
    uuid
}
