//! Whatever a record lacks of its value is named.

use ledgerline_formats::{Encoder, Schema, Target};
use ledgerline_registry::Language::{Json, Protobuf};
use ledgerline_registry::compile;
use serde_json::{Value, json};

use crate::{record_of, write};

fn left_out(schema: &Schema, value: &Value, allowed: Option<&str>) -> Option<String> {
    let leaves_out = Vec::from_iter(allowed.map(String::from));
    let target = Target { id: 1, schema: schema.clone(), message: vec![0], leaves_out };
    Encoder::default().encode(&target, value.to_string().as_bytes()).unwrap().left_out
}

fn check(schema: &Schema, cases: &[(Value, Option<&str>)]) {
    for (value, name) in cases {
        assert_eq!(left_out(schema, value, None).as_deref(), *name, "{value}");
        assert_eq!(left_out(schema, value, *name), None, "{value}");
    }
}

#[test]
fn a_member_that_is_left_out_or_rounded_is_named_unless_that_is_allowed() {
    let optional = |name, kind| json!({"name": name, "type": ["null", kind]});
    let record =
        |name| json!({"type": "record", "name": name, "fields": [optional("n", json!("int"))]});
    let avro = record_of(json!([
        optional("items", json!({"type": "array", "items": record("Item")})),
        optional("single", json!("float")),
        optional("double", json!("double")),
        optional("at", json!({"type": "long", "logicalType": "timestamp-millis"})),
        optional("fine", json!({"type": "long", "logicalType": "timestamp-nanos"})),
        {"name": "variant", "type": ["null", record("A"), record("B")]},
        {"name": "loose", "type": ["null", "Item", {"type": "map", "values": "string"}]},
    ]));
    let proto =
        "syntax = 'proto3'; message R { message Item { int32 n = 1; } repeated Item items = 1;
        float single = 2; double double = 3; oneof either { int32 left = 4; int32 right = 5; }
        google.protobuf.Timestamp fine = 6; }";
    let proto = compile(Protobuf, &[proto]).unwrap();
    let for_both = [
        (json!({"items": [{"n": 1}], "other": null, "single": 0.1, "double": 1u64 << 60}), None),
        (json!({"fine": "2027-01-08T15:04:05.123456000Z"}), None),
        (json!({"fine": "2027-01-08T15:04:05.123456789Z"}), Some("fine")),
        (json!({"other": 0}), Some("other")),
        (json!({"id": "only a result has it as its key"}), Some("id")),
        (json!({"items": [{"n": 1}, {"n": 2, "inner": 3}]}), Some("inner")),
        (json!({"single": 16_777_217}), Some("single")),
        (json!({"single": 0.123_456_789_012}), Some("single")),
        (json!({"double": (1u64 << 53) + 1}), Some("double")),
    ];
    [&avro, &proto].into_iter().for_each(|schema| check(schema, &for_both));
    check(&proto, &[(json!({"left": 1}), None), (json!({"left": 1, "right": 2}), Some("left"))]);
    let for_avro = [
        (json!({"at": "2027-01-08T15:04:05.250Z", "loose": {"m": "1", "n": "2"}}), None),
        (json!({"at": "2027-01-08T15:04:05.250001Z"}), Some("at")),
        (json!({"variant": {"A": {}, "B": {}}}), Some("B")),
    ];
    check(&avro, &for_avro);
}

#[test]
fn a_json_schema_leaves_nothing_out() {
    let closed = r#"{"type": "object", "properties": {}, "additionalProperties": false}"#;
    let record = write(&compile(Json, &[closed]).unwrap(), &[], &json!({"other": 1}));
    assert_eq!(record.unwrap()[5..], *br#"{"other":1}"#);
}

#[test]
fn a_record_that_has_no_room_for_its_json_beside_it_is_a_misfit() {
    let schema = record_of(json!([{"name": "text", "type": "string"}]));
    let text = "x".repeat(200_000);
    assert!(write(&schema, &[], &json!({"text": text})).is_ok());
    let misfit = write(&schema, &[], &json!({"text": text, "other": 1})).unwrap_err();
    assert!(misfit.contains("a member that the schema lacks"), "{misfit}");
}
