//! Protobuf's message indexes and built-in types mean what they do to Confluent's serializers.

use super::*;

fn file(body: &str) -> Schema {
    compile(Protobuf, &[format!("syntax = 'proto3'; {body}")]).unwrap()
}

#[test]
fn a_records_indexes_count_only_the_messages_that_its_text_declares() {
    let nested = "message Push { int32 payer = 1; } message Pull { int32 payee = 1; }";
    let spelled_out = "repeated LabelsEntry labels = 1;
        message LabelsEntry { option map_entry = true; string key = 1; string value = 2; }";
    for (labels, push) in [("map<string, string> labels = 1;", 0), (spelled_out, 1)] {
        let schema = file(&format!("message Outer {{ {labels} {nested} }}"));
        assert_eq!(read(&schema, &framed(&[4, 0, 2 * push, 8, 7])), Ok(json!({"payer": 7})));
        assert_eq!(read(&schema, &framed(&[4, 0, 2 * push + 2, 8, 7])), Ok(json!({"payee": 7})));
        let ledgerline_formats::Format::Protobuf(compiled) = schema.format() else { panic!() };
        assert_eq!(compiled.path_of("Outer.Push"), Some(vec![0, push.into()]));
    }
}

/// Go's serializer calls these two 1 and 2, and Java's 0 and 1.
fn after_a_map(push: &str, pull: &str) -> Schema {
    let nested = format!("message Push {{ {push} }} message Pull {{ {pull} }}");
    file(&format!("message Outer {{ map<string, string> labels = 1; {nested} }}"))
}

#[test]
fn an_index_that_only_gos_counting_allows_names_gos_message() {
    let inner = "int32 payee = 1; map<int32, int32> more = 2; message Part { int32 share = 1; }";
    let schema = after_a_map("int32 payer = 1;", inner);
    assert_eq!(read(&schema, &framed(&[4, 0, 4, 8, 7])), Ok(json!({"payee": 7, "more": {}})));
    assert_eq!(read(&schema, &framed(&[6, 0, 4, 2, 8, 7, 16, 1])), Ok(json!({"share": 7})));
    assert!(read::<Value>(&schema, &framed(&[4, 0, 6, 8, 7])).unwrap_err().contains("lacks"));
    assert!(read::<Value>(&by_first_rules(&schema), &framed(&[4, 0, 4, 8, 7])).is_err());
}

#[test]
fn a_record_that_cannot_be_javas_message_is_gos_if_it_fits_that_exactly() {
    let schema = after_a_map("int32 payer = 1;", "string payee = 1;");
    assert_eq!(read(&schema, &framed(&[4, 0, 2, 8, 7])), Ok(json!({"payer": 7})));
    assert_eq!(read(&schema, &framed(&[4, 0, 2, 10, 1, b'a'])), Ok(json!({"payee": "a"})));
    assert!(read::<Value>(&schema, &framed(&[4, 0, 2, 8, 7, 16, 1])).is_err());
}

#[test]
fn a_record_with_a_field_that_only_gos_message_has_is_refused() {
    let schema = after_a_map("int32 payer = 1; int32 fee = 2;", "int32 payee = 1;");
    let refusal = read::<Value>(&schema, &framed(&[4, 0, 2, 8, 7, 16, 1])).unwrap_err();
    assert!(refusal.contains("top level"), "{refusal}");
    assert_eq!(read(&schema, &framed(&[4, 0, 2, 8, 7, 24, 1])), Ok(json!({"payee": 7})));
}

#[test]
fn a_record_is_refused_if_its_message_depends_on_where_the_author_put_each_map() {
    let schema = file(
        "message Outer { map<int32, int32> one = 1; map<int32, int32> two = 2;
        message Push { int32 payer = 1; } message Pull { int32 payee = 1; } }",
    );
    assert!(read::<Value>(&schema, &framed(&[4, 0, 4, 8, 7])).unwrap_err().contains("top level"));
    assert_eq!(read(&schema, &framed(&[4, 0, 6, 8, 7])), Ok(json!({"payee": 7})));
}

#[test]
fn a_value_of_an_undefined_type_is_never_taken_for_unsent_or_for_fields() {
    let schema = file("message R { optional other.Day value = 1; }");
    let (number, message) = (framed(&[0, 8, 5]), framed(&[0, 10, 1, 8]));
    assert_eq!(read(&schema, &number), Ok(One { value: 5 }));
    assert!(read::<One<Option<String>>>(&schema, &number).is_err());
    assert!(read::<One<One<u8>>>(&schema, &message).unwrap_err().contains("found bytes"));
    assert_eq!(read(&by_first_rules(&schema), &number), Ok(json!({})));
}

#[test]
fn a_file_that_only_imports_another_publicly_stands_for_it() {
    let texts = ["message R { int32 value = 1; }", "import public 'r.proto';"];
    let schema =
        compile(Protobuf, &texts.map(|body| format!("syntax = 'proto3'; {body}"))).unwrap();
    assert_eq!(read(&schema, &framed(&[0, 8, 7])), Ok(One { value: 7 }));
}

#[test]
fn a_time_beyond_the_year_9999_is_neither_read_nor_written_as_another() {
    let schema = file("message R { google.protobuf.Timestamp value = 1; }");
    let record = framed(&[0, 10, 7, 8, 128, 128, 128, 128, 128, 32]);
    assert!(read::<One<Timestamp>>(&schema, &record).is_err());
    assert_eq!(read(&schema, &record), Ok(One { value: 1000_i64 << 40 }));
    assert!(write(&schema, &[0], &One { value: 1000_i64 << 40 }).is_err());
    assert_eq!(read(&by_first_rules(&schema), &record), Ok(One { value: Timestamp::MAX }));
}

#[test]
fn a_decimal_may_have_a_negative_scale() {
    let schema = file("message R { confluent.type.Decimal value = 1; }");
    let record = framed(&[&[0, 10, 14, 10, 1, 5, 24, 0xfe][..], &[0xff; 8], &[1]].concat());
    assert_eq!(read(&schema, &record), Ok(One { value: Decimal::<2>::from(500) }));
}

#[test]
fn googles_decimal_may_have_any_exponent_or_be_empty() {
    let schema = file("message R { google.type.Decimal value = 1; }");
    let read = |text: &str| {
        let head = [0, 10, text.len() as u8 + 2, 10, text.len() as u8];
        read::<One<Decimal<2>>>(&schema, &framed(&[&head, text.as_bytes()].concat())).ok()
    };
    for (text, whole) in [("1.5E+3", 1500), ("+.25e3", 250), ("-2e0", -2), ("100e-2", 1), ("", 0)] {
        assert_eq!(read(text), Some(One { value: whole.into() }), "{text}");
    }
    for text in ["e3", "1e999", "--1e3", "1e-3", "one"] {
        assert_eq!(read(text), None, "{text}");
    }
}

/// `make_generated.py` has written them, with every built-in type.
#[test]
fn generated_messages_are_read_as_googles_library_wrote_them() {
    for line in include_str!("generated.jsonl").lines() {
        let (text, body, expected): (String, String, Value) = serde_json::from_str(line).unwrap();
        let schema = compile(Protobuf, &[&text]).unwrap();
        let record = framed(&[vec![0], STANDARD.decode(body).unwrap()].concat());
        assert_eq!(read(&schema, &record).as_ref(), Ok(&expected), "{text}");
        assert_eq!(
            read(&schema, &write(&schema, &[0], &expected).unwrap()),
            Ok(expected),
            "{text}"
        );
    }
}

#[test]
fn a_value_without_a_required_field_does_not_fit() {
    let schema = compile(Protobuf, &["message R { required int64 value = 1; }"]).unwrap();
    assert!(write(&schema, &[0], &json!({})).unwrap_err().starts_with("`value` is missing"));
    assert_eq!(write(&schema, &[0], &One { value: 0 }), Ok(framed(&[0, 8, 0])));
}
