//! Events in Avro and Protobuf, which are read by the rules of Rust's structs.

use ledgerline_api::erased::{
    Declaration, EventPayload, FIELDS_MAGIC, Rules, StreamId, field_mark, open_branch, write_single,
};
use ledgerline_api::{Timestamp, Token};
use ledgerline_sql::application;
use serde_json::{Value, json};

use crate::engine::harness;

fn token(token: Token) -> Vec<u8> {
    let mut out = Vec::new();
    token.write(&mut out);
    out
}

fn single(value: f32, rules: Rules) -> Vec<u8> {
    let mut out = Vec::new();
    write_single(value, rules, &mut out);
    out
}

fn record(fields: &[(&str, Vec<u8>)]) -> Vec<u8> {
    let mut out = token(Token::Object);
    for (name, value) in fields {
        Token::Text(name.as_bytes()).write(&mut out);
        out.extend(value);
    }
    [out, token(Token::End)].concat()
}

/// One of a union's several records, none of whose fields another has.
fn branch(name: &str, fields: &[(&str, Vec<u8>)]) -> Vec<u8> {
    let mut out = Vec::new();
    open_branch(
        name,
        &Vec::from_iter(fields.iter().map(|field| field_mark(field.0, true))),
        &mut out,
    );
    [out, record(fields), token(Token::End)].concat()
}

fn event(value: Vec<u8>) -> Vec<u8> {
    [FIELDS_MAGIC.to_vec(), value].concat()
}

fn echo(ty: &str) -> String {
    format!(
        "CREATE TYPE card AS (token text, amount bigint); CREATE DOMAIN cents AS numeric(9,2);
         CREATE PROCEDURE echo_it(INOUT _x {ty}, _id text DEFAULT NULL) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
         CALL ledgerline.stream('echo_it', once_per_id => '1 hour');"
    )
}

/// The input, or else the reason.
fn read(ty: &str, value: Vec<u8>) -> Value {
    let result = harness(&echo(ty)).send("echo_it", event(value));
    result.get("x").unwrap_or(&result["reason"]).clone()
}

#[test]
fn a_value_is_read_by_its_inputs_type() {
    let card = [("token", token(Token::Text(b"t"))), ("amount", token(Token::Integer(5)))];
    let time = token(Token::Time(1500, Timestamp::from_unix_micros(1_500_000)));
    let cards = [token(Token::List), branch("Card", &card), record(&card), token(Token::End)];
    let expected_card = json!({"token": "t", "amount": 5});
    for (ty, value, expected) in [
        ("card", branch("Card", &card), expected_card.clone()),
        ("card", branch("Plastic", &card), expected_card.clone()),
        ("card", branch("Voucher", &card[..1]), json!("malformed")),
        ("card[]", cards.concat(), json!([expected_card, expected_card])),
        ("bigint", time.clone(), json!(1500)),
        ("timestamptz", time, json!("1970-01-01T00:00:01.500Z")),
        ("cents", single(19.99, Rules::Fourth), json!("19.99")),
        ("numeric", single(19.99, Rules::Fourth), json!("19.99")),
        ("numeric", token(Token::Float(1.5e-7)), json!("0.00000015")),
        ("numeric", single(0.1, Rules::Fourth), json!("0.1")),
        ("numeric", token(Token::Float(0.000_005)), json!("0.000005")),
        ("numeric", token(Token::Text(b"+2.50")), json!("2.50")),
        ("numeric", token(Token::Text(b"-.5")), json!("-0.5")),
        ("numeric", token(Token::Text(b"5.")), json!("5")),
        ("numeric", token(Token::Text(b".")), json!("malformed")),
        ("numeric", token(Token::Text(b"+-5")), json!("malformed")),
        ("numeric", token(Token::Float(1e21)), json!("1000000000000000000000")),
        ("numeric", token(Token::Float(f64::NAN)), json!("malformed")),
        ("bigint", token(Token::Float(1.0)), json!("malformed")),
        ("text", record(&card), json!("malformed")),
    ] {
        assert_eq!(read(ty, record(&[("x", value)])), expected, "{ty}");
    }
    assert_eq!(read("bigint", branch("EchoIt", &[("x", token(Token::Integer(7)))])), 7);
}

#[test]
fn a_field_that_is_no_input_is_not_read_but_by_the_third_rules() {
    let application = application("test", &echo("bigint")).unwrap();
    let long = token(Token::Bytes(&[255; 400_000]));
    for unread in [token(Token::Float(f64::NAN)), token(Token::Text(b"\xff")), long] {
        let value = record(&[("risk", unread), ("x", token(Token::Integer(7)))]);
        assert_eq!(read("bigint", value.clone()), 7);
        let mut declaration = Declaration::default();
        declaration.rules = Rules::Third;
        application.declare(StreamId(0), EventPayload::Value(&event(value)), &mut declaration);
        assert!(declaration.rejection().is_some());
    }
}

#[test]
fn a_float_that_the_third_rules_have_read_is_still_repeated() {
    let mut ledger = harness(&echo("numeric"));
    let mut send = |rules| {
        let value = record(&[("x", single(19.99, rules)), ("id", token(Token::Text(b"a")))]);
        ledger.send("echo_it", event(value))
    };
    let mut first = send(Rules::Third);
    assert_eq!(first["x"], "19.989999771118164");
    first["repeat"] = true.into();
    assert_eq!(send(Rules::Fourth), first);
}
