//! The references that a look-up follows.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use ledgerline_registry::{Found, Registry};

use super::*;

/// A client of a registry that has these answers, by their paths.
fn registry_with(answers: Value) -> Registry {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let (status, body) = match answers.get(head[0].split([' ', '?']).nth(1).unwrap()) {
                Some(answer) => (200, answer.clone()),
                None => (404, json!({"error_code": 40403})),
            };
            write!(socket, "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    Registry::new(&serde_json::from_value(json!({"url": url})).unwrap()).unwrap()
}

#[tokio::test]
async fn the_first_version_of_a_name_counts_and_a_missing_one_is_not_final() {
    let refer = |name, version| json!({"name": name, "subject": name, "version": version});
    let origin =
        |symbols| json!({"type": "enum", "name": "Origin", "symbols": symbols}).to_string();
    let audit =
        json!({"type": "record", "name": "Audit", "fields": [{"name": "value", "type": "Origin"}]});
    let registry = registry_with(json!({
        "/schemas/ids/1": {"schema": "\"Audit\"", "references": [refer("Origin", 2), refer("Audit", 1)]},
        "/schemas/ids/2": {"schema": "\"Audit\"", "references": [refer("Audit", 2)]},
        "/subjects/Audit/versions/1": {"schema": audit.to_string(), "references": [refer("Origin", 1)]},
        "/subjects/Origin/versions/1": {"schema": origin(json!(["WEB"]))},
        "/subjects/Origin/versions/2": {"schema": origin(json!(["WEB", "POS"]))},
    }));
    let Found::Settled(Ok(schema)) = registry.look_up(1).await.unwrap() else { panic!() };
    assert_eq!(read(&schema, &framed(&[2])), Ok(json!({"value": "POS"})));
    for id in [2, 3] {
        assert!(matches!(registry.look_up(id).await.unwrap(), Found::Missing(_)));
    }
}

#[tokio::test]
async fn a_second_subject_under_one_name_adds_its_types_and_replaces_none() {
    let refer =
        |name, subject, version| json!({"name": name, "subject": subject, "version": version});
    let origin =
        |symbols| json!({"type": "enum", "name": "Origin", "symbols": symbols}).to_string();
    let audit =
        json!({"type": "record", "name": "Audit", "fields": [{"name": "value", "type": "Origin"}]});
    let references = [refer("p", "other", 1), refer("p", "audit", 1), refer("Origin", "origin", 2)];
    let registry = registry_with(json!({
        "/schemas/ids/1": {"schema": "\"Audit\"", "references": references},
        "/subjects/other/versions/1": {"schema": "\"int\""},
        "/subjects/audit/versions/1": {"schema": audit.to_string(), "references": [refer("Origin", "origin", 1)]},
        "/subjects/origin/versions/1": {"schema": origin(json!(["WEB"]))},
        "/subjects/origin/versions/2": {"schema": origin(json!(["WEB", "POS"]))},
    }));
    let Found::Settled(schema) = registry.look_up(1).await.unwrap() else { panic!() };
    assert_eq!(read(&schema.unwrap(), &framed(&[2])), Ok(json!({"value": "POS"})));
}

#[tokio::test]
async fn no_version_of_a_protobuf_file_hides_a_field_of_another() {
    let refer = |name, version| json!({"name": name, "subject": name, "version": version});
    let root = |references| json!({"schemaType": "PROTOBUF", "schema": "message Sale { optional Discount value = 1; }", "references": references});
    let registry = registry_with(json!({
        "/schemas/ids/1": root([refer("basket", 1), refer("common", 2)]),
        "/schemas/ids/2": root([refer("common", 2), refer("basket", 1)]),
        "/schemas/ids/3": root([refer("common", 2), refer("common", 3)]),
        "/subjects/common/versions/3": {"schema": "message Discount { reserved 1; }"},
        "/subjects/basket/versions/1": {"schema": "message Basket {}", "references": [refer("common", 1)]},
        "/subjects/common/versions/1": {"schema": "message Discount {}"},
        "/subjects/common/versions/2": {"schema": "message Discount { optional int32 percent = 1; }"},
    }));
    for id in [1, 2, 3] {
        let Found::Settled(Ok(schema)) = registry.look_up(id).await.unwrap() else { panic!() };
        assert_eq!(
            read(&schema, &framed(&[0, 10, 2, 8, 15])),
            Ok(json!({"value": {"percent": 15}}))
        );
    }
}

#[test]
fn an_integer_has_the_width_of_the_widest_version() {
    let texts =
        ["uint64", "uint32"].map(|kind| format!("message R {{ optional {kind} value = 1; }}"));
    let record = framed(&[0, 8, 0x8f, 0x80, 0x80, 0x80, 0x10]);
    assert_eq!(
        read(&compile(Protobuf, &texts).unwrap(), &record),
        Ok(One { value: (1_u64 << 32) + 15 })
    );
}
