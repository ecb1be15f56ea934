//! Records that Confluent's Python client wrote, schemas that evolve, and records and schemas that are bad.

mod avro;
mod generated;
mod losses;
mod protobuf;
mod references;

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ledgerline_api::erased::{Declaration, EventPayload, StreamId};
use ledgerline_api::{
    Application, Codec, Decimal, Event, Fields, Harness, Keys, Rejection, Timestamp, Transaction,
    Uuid,
};
use ledgerline_formats::{Decoder, Encoder, Rules, Schema, Target};
use ledgerline_registry::Language::{Avro, Protobuf};
use ledgerline_registry::compile;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyway::{Kind, Movement, MovementCodec};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Order {
    id: Uuid,
    name: String,
    count: i64,
    small: i8,
    is_open: bool,
    rate: f64,
    blob: Vec<u8>,
    colour: Colour,
    at: Timestamp,
    price: Decimal<2>,
    sizes: Vec<i32>,
    limits: BTreeMap<u32, String>,
    note: Option<String>,
    payment: Payment,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Colour {
    #[default]
    Red,
    Green,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
enum Payment {
    #[default]
    #[serde(alias = "cash")]
    Cash,
    #[serde(alias = "card")]
    Card { number: u64 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct One<T> {
    value: T,
}

/// A schema as release 0.2.0 stored it, if that knew all its types.
fn by_first_rules(schema: &Schema) -> Schema {
    Schema::from_stored(&[&[1], &schema.stored()[1..]].concat()).unwrap()
}

fn full() -> Order {
    Order {
        id: "67e55044-10b1-426f-9247-bb680e5fe0c8".parse().unwrap(),
        name: "é\"\n".into(),
        count: i64::MIN,
        small: -7,
        is_open: true,
        rate: 0.25,
        blob: vec![0, 0xff],
        colour: Colour::Green,
        at: "2027-01-08T15:04:05.25Z".parse().unwrap(),
        price: Decimal::from_units(-129),
        sizes: vec![1, -2, 300],
        limits: [(7, "seven".into())].into(),
        note: Some("hello".into()),
        payment: Payment::Card { number: (1 << 53) + 1 },
    }
}

fn little() -> Order {
    let (sizes, limits, note, payment) = Default::default();
    Order { sizes, limits, note, payment, ..full() }
}

fn vector(name: &str) -> (Schema, Vec<u8>) {
    let all: BTreeMap<String, String> = serde_json::from_str(include_str!("vectors.json")).unwrap();
    let schema = match name.starts_with("avro") {
        true => compile(Avro, &[include_str!("order.avsc")]),
        false => compile(Protobuf, &[include_str!("order.proto")]),
    };
    (schema.unwrap(), STANDARD.decode(&all[name]).unwrap())
}

fn read<T: DeserializeOwned>(schema: &Schema, record: &[u8]) -> Result<T, String> {
    let mut decoder = Decoder::default();
    let fields = Fields::of(decoder.decode(schema, record)?).unwrap();
    fields.deserialize().map_err(|it| format!("{it:?}"))
}

fn write(schema: &Schema, message: &[u32], value: &impl Serialize) -> Result<Vec<u8>, String> {
    let target =
        Target { id: 1, schema: schema.clone(), message: message.into(), leaves_out: Vec::new() };
    let record = Encoder::default()
        .encode(&target, &serde_json::to_vec(value).unwrap())
        .map(|it| it.record.to_vec());
    record.map_err(|misfit| misfit.to_string())
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&[0, 0, 0, 0, 1], body].concat()
}

fn record_of(fields: Value) -> Schema {
    compile(Avro, &[json!({"type": "record", "name": "R", "fields": fields}).to_string()]).unwrap()
}

#[test]
fn a_float_arrives_with_the_digits_that_it_prints() {
    let avro = record_of(json!([{"name": "x", "type": "float"}]));
    let protobuf = compile(Protobuf, &["syntax = \"proto3\"; message M { float x = 1; }"]).unwrap();
    for (schema, head) in [(avro, &[][..]), (protobuf, &[0, 0x0d])] {
        let record = |value: f32| framed(&[head, &value.to_le_bytes()].concat());
        assert_eq!(read(&schema, &record(19.99)), Ok(json!({"x": 19.99})));
        // Its digits, read as a double, are nearer to the next float.
        for value in [7.038_531e-26, f32::MAX, f32::MIN_POSITIVE] {
            assert_eq!(
                read(&schema, &record(value)),
                Ok(BTreeMap::from([("x".to_owned(), value)]))
            );
        }
        let mut replay = Decoder::default();
        replay.rules = Rules::Third;
        let sent = record(19.99);
        let replayed = Fields::of(replay.decode(&schema, &sent).unwrap()).unwrap().to_json();
        assert_eq!(replayed.unwrap(), br#"{"x":19.989999771118164}"#);
    }
}

#[test]
fn a_null_that_protobuf_would_show_as_zero_is_named() {
    let text = "syntax = \"proto3\"; message M { int64 plain = 1; optional int64 maybe = 2; repeated int64 all = 3; M inner = 4; }";
    let schema = compile(Protobuf, &[text]).unwrap();
    let target = Target { id: 1, schema, message: vec![0], leaves_out: Vec::new() };
    let left_out = |rules, json: &str| {
        Encoder::new(false, rules).encode(&target, json.as_bytes()).unwrap().left_out
    };
    assert_eq!(left_out(Rules::Fourth, r#"{"plain":null}"#).as_deref(), Some("plain"));
    assert_eq!(left_out(Rules::Fourth, r#"{"all":null}"#).as_deref(), Some("all"));
    assert_eq!(left_out(Rules::Fourth, r#"{"maybe":null,"inner":null}"#), None);
    assert_eq!(left_out(Rules::Third, r#"{"plain":null}"#), None);
}

#[test]
fn every_type_is_read_as_confluents_client_wrote_it() {
    for (name, expected) in [
        ("avro", full()),
        ("avro with little", little()),
        ("protobuf", full()),
        ("protobuf with zeros", Order { id: full().id, ..Order::default() }),
    ] {
        let (schema, record) = vector(name);
        assert_eq!(read(&schema, &record), Ok(expected), "{name}");
    }
    for (schema, record) in [vector("avro"), vector("protobuf")] {
        let json =
            Fields::of(Decoder::default().decode(&schema, &record).unwrap()).unwrap().to_json();
        assert_eq!(serde_json::from_slice::<Order>(&json.unwrap()).unwrap(), full());
    }
}

#[test]
fn avro_is_written_as_confluents_client_writes_it_and_protobuf_reads_back() {
    for (name, order) in [("avro", full()), ("avro with little", little())] {
        let (schema, record) = vector(name);
        assert_eq!(write(&schema, &[], &order).unwrap()[5..], record[5..], "{name}");
    }
    let (schema, record) = vector("protobuf");
    let theirs: Value = read(&schema, &record).unwrap();
    let ours = write(&schema, &[1, 0], &theirs).unwrap();
    assert_eq!((&ours[5..8], read(&schema, &ours)), (&record[5..8], Ok(full())));
}

#[test]
fn decimals_keep_every_digit_in_both_formats_or_do_not_fit() {
    let decimal = json!({"type": "fixed", "name": "D", "size": 20, "logicalType": "decimal", "precision": 40, "scale": 2});
    let proto = "syntax = 'proto3'; message R { confluent.type.Decimal it = 1; }";
    let avro = record_of(json!([{"name": "it", "type": decimal}]));
    for schema in [&avro, &compile(Protobuf, &[proto]).unwrap()] {
        for units in [0, 127, 128, -128, -129, 100, 10_i128.pow(38) - 1, 1 - 10_i128.pow(38)] {
            let value = BTreeMap::from([("it".to_owned(), Decimal::<2>::from_units(units))]);
            assert_eq!(read(schema, &write(schema, &[0], &value).unwrap()), Ok(value));
        }
    }
    assert!(write(&avro, &[], &json!({"it": "0.001"})).unwrap_err().starts_with("`it` "));
}

#[test]
fn an_event_is_read_from_every_version_of_its_schema() {
    #[derive(Debug, PartialEq, Deserialize)]
    struct Deposit {
        #[serde(alias = "cents")]
        amount: u64,
        #[serde(default)]
        fee: u64,
    }
    let time = json!({"type": "long", "logicalType": "timestamp-millis"});
    for (fields, fee) in [
        (json!([{"name": "cents", "type": "int"}]), 0),
        (
            json!([{"name": "amount", "type": time}, {"name": "new", "type": "string", "default": 1}]),
            0,
        ),
        (json!([{"name": "fee", "type": ["null", "int"]}, {"name": "amount", "type": "long"}]), 2),
    ] {
        let schema = record_of(fields);
        let record = write(&schema, &[], &json!({"cents": 5, "amount": 5, "fee": 2, "new": ""}));
        assert_eq!(read(&schema, &record.unwrap()), Ok(Deposit { amount: 5, fee }));
    }
    let without = record_of(json!([{"name": "amount", "type": ["null", "long"]}]));
    assert!(
        read::<Deposit>(&without, &framed(&[0])).unwrap_err().contains("missing field `amount`")
    );
}

#[test]
fn a_schema_uses_the_types_of_those_that_it_refers_to() {
    let avro = [include_str!("order.avsc"), r#"["shop.Card", "shop.Cash"]"#];
    let proto = "syntax = 'proto3'; package shop.eu; message A { Payment.Card card = 1; }";
    let card = Payment::Card { number: 3 };
    assert_eq!(read(&compile(Avro, &avro).unwrap(), &framed(&[0, 6])).as_ref(), Ok(&card));
    let schema = compile(Protobuf, &[include_str!("order.proto"), proto]).unwrap();
    assert_eq!(read(&schema, &framed(&[0, 10, 9, 9, 3, 0, 0, 0, 0, 0, 0, 0])), Ok(card));
}

#[test]
fn protobufs_fields_may_come_in_any_order_and_more_than_once() {
    let proto = "syntax = 'proto3';
        message A { int32 a = 1; repeated int32 b = 2; A c = 3; oneof o { int32 x = 4; int32 y = 5; } }";
    let body = [0, 40, 1, 16, 1, 8, 1, 26, 2, 8, 7, 120, 9, 18, 2, 2, 3, 32, 0, 26, 2, 16, 8, 8, 2];
    let expected = json!({"a": 2, "b": [1, 2, 3], "c": {"a": 7, "b": [8]}, "x": 0});
    assert_eq!(read(&compile(Protobuf, &[proto]).unwrap(), &framed(&body)), Ok(expected));
}

#[test]
fn damaged_records_never_panic_and_avro_that_is_cut_or_too_long_is_refused() {
    let (mut random, mut decoder) = (SmallRng::seed_from_u64(1), Decoder::default());
    for (schema, whole) in [vector("avro"), vector("protobuf")] {
        let mut refused = 0;
        for _ in 0..50_000 {
            let mut record = whole.clone();
            (0..2).for_each(|_| record[random.random_range(5..whole.len())] = random.random());
            let fields = decoder.decode(&schema, &record).ok().and_then(Fields::of);
            refused += fields
                .is_none_or(|it| it.to_json().is_err() | it.deserialize::<Order>().is_err())
                as u32;
        }
        assert!((25_000..50_000).contains(&refused), "{refused}");
    }
    let (schema, whole) = vector("avro");
    assert!((0..whole.len()).all(|end| decoder.decode(&schema, &whole[..end]).is_err()));
    assert_eq!(decoder.decode(&schema, &[&whole[..], &[0]].concat()), Err("bytes follow its end"));
}

#[test]
fn a_few_bytes_cannot_stand_for_endless_work() {
    let refusal = |schema: &Schema, body: &[u8]| read::<Value>(schema, &framed(body)).unwrap_err();
    let nulls = compile(Avro, &[r#"{"type": "array", "items": "null"}"#]).unwrap();
    assert!(refusal(&nulls, &[0xfe, 0xff, 0xff, 0xff, 0xff, 0x7f]).contains("too many"));
    let endless = record_of(json!([{"name": "it", "type": "R", "default": {}}]));
    assert!(
        refusal(&endless, &[]).contains("too deep") && write(&endless, &[], &json!({})).is_err()
    );
    let doubling = (1..50).map(|level| {
        let fields = ["a", "b"].map(|it| json!({"name": it, "type": format!("T{}", level - 1)}));
        json!({"type": "record", "name": format!("T{level}"), "fields": fields}).to_string()
    });
    let first = r#"{"type": "record", "name": "T0", "fields": []}"#.to_owned();
    let doubling = compile(Avro, &Vec::from_iter([first].into_iter().chain(doubling))).unwrap();
    assert!(refusal(&doubling, &[]).contains("too many"));
}

#[test]
fn schemas_that_are_too_large_or_deep_are_refused_on_a_small_stack() {
    let symbols = Vec::from_iter((0..10_000).map(|it| format!("S{it}")));
    let large = json!({"type": "enum", "name": "E", "symbols": symbols}).to_string();
    assert!(compile(Avro, &[large]).unwrap_err().contains("32 KiB"));
    for (language, start, step) in [
        (Avro, "", "["),
        (Protobuf, "", "message A {"),
        (Protobuf, "message A {", "optional group G = 1 {"),
        (Protobuf, "option (a) = ", "{ a "),
        (Protobuf, "package a", ".a"),
    ] {
        assert!(
            compile(language, &[format!("{start}{};", step.repeat(40_000))]).is_err(),
            "{step}"
        );
    }
    let nest = |inner| json!({"type": "array", "items": inner});
    let deepest = (0..126).fold(json!("int"), |inner, _| nest(inner));
    assert!(compile(Avro, &[deepest.to_string()]).is_ok());
}

#[test]
fn tallyway_declares_the_same_from_fields_as_from_json_and_so_does_a_codec_that_knows_only_json() {
    struct OnlyJson;
    impl Codec<Movement> for OnlyJson {
        fn parse(&self, value: &[u8]) -> Result<Movement, Rejection> {
            assert!(value.starts_with(b"{"));
            MovementCodec(Kind::Transfer).parse(value)
        }

        fn pack(&self, movement: &Movement, value: &[u8], packed: &mut Vec<u8>) {
            MovementCodec(Kind::Transfer).pack(movement, value, packed);
        }
    }
    let tables =
        Application::builder("plain", 1).table(tallyway::WALLETS).table(tallyway::MERCHANTS);
    let tables =
        tables.table(tallyway::LIMITS).table(tallyway::FX_POSITIONS).table(tallyway::ENTRIES);
    let plain = tables.stream_with("transfers", 1, OnlyJson).build().unwrap();
    let declared = |application: &Application, value: &[u8]| {
        let mut declaration = Declaration::default();
        application.declare(StreamId(0), EventPayload::Value(value), &mut declaration);
        declaration.rejection().map_or(Ok(declaration.packed().to_vec()), |it| Err(it.0.to_vec()))
    };
    let avro =
        compile(Avro, &[include_str!("../../../../examples/tallyway/schemas/transfer.avsc")]);
    let proto =
        compile(Protobuf, &[include_str!("../../../../examples/tallyway/schemas/tallyway.proto")]);
    for schema in [avro.unwrap(), proto.unwrap()] {
        for (amount, fx) in
            [(5, json!(null)), (5, json!({"currency": "EUR", "amount": 4})), (-5, json!(null))]
        {
            let event = json!({"id": "t", "time": 86_400_000, "from": 0, "to": 2, "amount": amount, "currency": "USD", "fx": fx});
            let expected = declared(&tallyway::application(), event.to_string().as_bytes());
            assert_eq!(expected.is_ok(), amount > 0);
            let (record, mut decoder) = (write(&schema, &[0], &event).unwrap(), Decoder::default());
            let fields = decoder.decode(&schema, &record).unwrap();
            assert_eq!(declared(&tallyway::application(), fields), expected);
            // In JSON, Avro's timestamp is text, which Tallyway does not take.
            if matches!(schema.format(), ledgerline_formats::Format::Protobuf(_)) {
                assert_eq!(declared(&plain, fields), expected);
            }
        }
    }
}

#[test]
fn no_name_or_symbol_may_be_huge() {
    for (bytes, is_taken) in [(512, true), (513, false)] {
        let name = "n".repeat(bytes);
        let proto = |body| (Protobuf, format!("syntax = 'proto3'; message R {{ {body} }}"));
        for (language, text) in [
            (Avro, json!({"type": "enum", "name": "E", "symbols": [name]}).to_string()),
            proto(format!("int32 {name} = 1;")),
            proto(format!("enum E {{ {name} = 0; }} E it = 1;")),
        ] {
            let refusal = compile(language, &[&text]).err();
            let expected = (!is_taken).then_some("a name in it has over 512 bytes");
            assert_eq!(refusal.as_deref(), expected, "{text}");
        }
    }
}

#[test]
fn defaults_that_double_at_every_level_end_as_a_misfit() {
    for innermost in [json!([]), json!([{"name": "text", "type": "string", "default": "x"}])] {
        let mut kind = json!({"type": "record", "name": "R0", "fields": innermost});
        for level in 1..=24 {
            let fields = [("a", kind), ("b", format!("R{}", level - 1).into())];
            let fields = fields.map(|(name, it)| json!({"name": name, "type": it, "default": {}}));
            kind = json!({"type": "record", "name": format!("R{level}"), "fields": fields});
        }
        let misfit = write(&compile(Avro, &[kind.to_string()]).unwrap(), &[], &json!({}));
        assert_eq!(misfit.unwrap_err(), "the value would grow by over 128 KiB");
    }
}
