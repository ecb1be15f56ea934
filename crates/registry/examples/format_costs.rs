//! Times the same transfers in JSON, Avro and Protobuf on one core, from the record's bytes to its outcome.
//!
//! Run it with `cargo run --release -p ledgerline-registry --example format_costs`. The formats take turns
//! within each round, so a busy machine slows them alike.

use std::fmt::Display;
use std::hint::black_box;
use std::time::Instant;

use ledgerline_api::erased::{Declaration, Effects, EventPayload, Outcome, Status, StreamId};
use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_formats::{Decoder, Encoder, ResultParts, Target};
use ledgerline_registry::{Language, compile};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENTS: usize = 2_000;
const ROUNDS: usize = 301;
const TRANSFER: &str = include_str!("../../../examples/tallyway/schemas/transfer.avsc");
const RESULT: &str = include_str!("../../../examples/tallyway/schemas/result.avsc");
const PROTO: &str = include_str!("../../../examples/tallyway/schemas/tallyway.proto");

/// Tallyway's transfer, as an application without a codec of its own would have it.
#[derive(Deserialize)]
#[expect(dead_code, reason = "only the reading is timed")]
struct Transfer {
    id: String,
    time: u64,
    from: u64,
    to: u64,
    amount: i64,
    currency: String,
    fx: Option<Credit>,
}

#[derive(Serialize, Deserialize)]
struct Credit {
    currency: String,
    amount: i64,
}

const WALLETS: Table<u64, Credit> = Table::new("wallets", &["id"]);

impl Event for Transfer {
    type Output = ();

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(WALLETS, &self.from).read_write(WALLETS, &self.to);
    }

    fn apply(&self, _: &mut Transaction) -> Result<(), Rejection> {
        Ok(())
    }
}

type Case<'a> = (String, Box<dyn FnMut(usize) + 'a>);

fn main() {
    let mut random = SmallRng::seed_from_u64(1);
    let json = Vec::from_iter((0..EVENTS).map(|_| transfer(&mut random).into_bytes()));
    let derived = Application::builder("bank", 1).table(WALLETS).stream::<Transfer>("transfers", 1);
    let applications = [
        ("serde's derive", derived.build().unwrap()),
        ("Tallyway's codec", tallyway::application()),
    ];
    let formats = [
        ("JSON", None),
        ("Avro", Some(target(Language::Avro, TRANSFER, 0))),
        ("Protobuf", Some(target(Language::Protobuf, PROTO, 0))),
    ];
    let records = |target: &Option<Target>| {
        let encode = |json: &Vec<u8>| match target {
            Some(target) => Encoder::default().encode(target, json).unwrap().record.to_vec(),
            None => json.clone(),
        };
        Vec::from_iter(json.iter().map(encode))
    };
    let mut cases: Vec<Case> = Vec::new();
    for (codec, application) in &applications {
        for (format, target) in &formats {
            let run = event_case(application, target.as_ref(), records(target));
            cases.push((format!("an event in {format}, by {codec}"), Box::new(run)));
        }
    }
    let results = [target(Language::Avro, RESULT, 0), target(Language::Protobuf, PROTO, 2)];
    for (format, target) in ["Avro", "Protobuf"].into_iter().zip(results) {
        cases.push((format!("writing a result in {format} too"), Box::new(result_case(target))));
    }
    let (schema, avro) =
        (apache_avro::Schema::parse_str(TRANSFER).unwrap(), records(&formats[1].1));
    let reader = apache_avro::reader::datum::GenericDatumReader::builder(&schema).build().unwrap();
    let read_tree =
        |index: usize| drop(black_box(reader.read_value(&mut &avro[index][5..]).unwrap()));
    let tree: Case = ("only reading it into apache-avro's tree".into(), Box::new(read_tree));
    report(Vec::from_iter(cases.into_iter().map(|(name, run)| (name, run as _)).chain([tree])));
}

fn event_case(
    application: &Application,
    target: Option<&Target>,
    records: Vec<Vec<u8>>,
) -> impl FnMut(usize) {
    let (mut decoder, mut declaration, mut effects) = <(Decoder, Declaration, Effects)>::default();
    move |index| {
        let record = &records[index][..];
        let value = target.map_or(record, |it| decoder.decode(&it.schema, record).unwrap());
        application.declare(StreamId(0), EventPayload::Value(value), &mut declaration);
        assert!(declaration.rejection().is_none());
        let keys = declaration.keys().len();
        application.apply(StreamId(0), declaration.packed(), keys, &|_| None, &mut effects);
        black_box(&effects);
    }
}

fn result_case(target: Target) -> impl FnMut(usize) {
    let mut encoder = Encoder::default();
    let outcome =
        Outcome { status: Status::Applied, ..Outcome::rejected("", br#""balance":4981200"#) };
    let id = Some(&b"0e5c2f6a-93d1-4b7e-8a55-1f0c6d2e7b19"[..]);
    move |index| {
        let parts =
            ResultParts { offset: 1 << 30, epoch: 1 << 20, position: index as u64, id, outcome };
        black_box(encoder.encode_result(&target, black_box(&parts), &[]).unwrap());
    }
}

fn report(mut cases: Vec<Case>) {
    let mut times_ns = vec![Vec::new(); cases.len()];
    for _ in 0..ROUNDS {
        for ((_, run), times_ns) in cases.iter_mut().zip(&mut times_ns) {
            let start = Instant::now();
            (0..EVENTS).for_each(run);
            times_ns.push(start.elapsed().as_nanos() / EVENTS as u128);
        }
    }
    println!("best ns  median ns");
    for ((name, _), mut times_ns) in cases.iter().zip(times_ns) {
        times_ns.sort();
        println!("{:7}  {:9}  {name}", times_ns[0], times_ns[ROUNDS / 2]);
    }
}

fn target(language: Language, text: &str, message: u32) -> Target {
    Target {
        id: 1,
        schema: compile(language, &[text]).unwrap(),
        message: vec![message],
        leaves_out: Vec::new(),
    }
}

fn transfer(random: &mut SmallRng) -> String {
    let id = ledgerline_api::Uuid::from_u128(random.random());
    let [from, to] = [(); 2].map(|()| random.random_range(0..1_u64 << 53));
    let amount = random.random_range(1..20_000);
    let fx = if random.random_bool(0.1) { r#","fx":{"currency":"EUR","amount":460}"# } else { "" };
    format!(
        r#"{{"id":"{id}","time":1798761600000,"from":{from},"to":{to},"amount":{amount},"currency":"USD"{fx}}}"#
    )
}
