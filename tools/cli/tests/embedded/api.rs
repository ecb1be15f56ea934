//! The HTTP API and the commands around it, on a ledger that nothing goes wrong with.

use std::collections::BTreeSet;
use std::fs;

use reqwest::StatusCode;
use serde_json::json;

use crate::support::{
    Site, TRANSFER, TRANSFERS, fails, json, ledgerline, succeeds, transfer, vectors,
};

#[test]
fn the_conformance_vectors_pass_over_http_and_leave_the_final_tables() {
    let site = Site::with_vectors();
    let server = site.serve();
    let mut last_place = None;
    for vector in fs::read_to_string(vectors().join("events.jsonl")).unwrap().lines().map(json) {
        let path = format!("/v1/streams/{}/events", vector["topic"].as_str().unwrap());
        let value = vector["value"].as_str().unwrap_or_default().to_owned();
        let result = json(&server.client.post(&path, value));
        for field in ["status", "reason", "balance"] {
            assert_eq!(result[field], vector["expect"][field], "{}: {result}", vector["note"]);
        }
        let place = result["epoch"].as_u64().zip(result["position"].as_u64());
        assert!(place > last_place, "{result} comes after the result before it");
        last_place = place;
    }

    let (snapshot, _) = site.export();
    let rows = |path| -> BTreeSet<String> {
        fs::read_to_string(path).unwrap().lines().map(String::from).collect()
    };
    for table in fs::read_dir(vectors().join("final")).unwrap().map(Result::unwrap) {
        assert_eq!(rows(snapshot.path().join(table.file_name())), rows(table.path()));
    }
}

#[test]
fn every_line_of_a_batch_gets_its_result_in_order() {
    let site = Site::with_vectors();
    let server = site.serve();
    let lines = [
        transfer("a", 1, 2, 10) + "\r",
        String::new(),
        "x".repeat(2 << 20),
        transfer("a", 1, 2, 10),
        transfer("b", 1, 2, 5),
    ];
    let results: Vec<_> =
        server.client.post(TRANSFERS, lines.join("\n")).lines().map(json).collect();
    let statuses: Vec<_> = results.iter().map(|result| result["status"].clone()).collect();
    assert_eq!(statuses, ["applied", "rejected", "rejected", "rejected", "applied"]);
    assert_eq!(results[3]["reason"], "duplicate");
    assert_eq!(results[4]["balance"], 9985);
    assert_eq!(server.client.post(TRANSFERS, ""), "");
}

#[test]
fn a_read_of_several_tables_sees_every_result_before_it() {
    let site = Site::with_vectors();
    let server = site.serve();
    let result = json(&server.client.post(TRANSFER, transfer("a:b", 1, 2, 10)));
    let wanted = json!({"rows": [
        {"table": "wallets", "key": 1},
        {"table": "entries", "key": "a:b"},
        {"table": "entries", "key": "never"},
        {"table": "wallets", "key": {"id": 1}},
    ]});
    let found = json(&server.client.post("/v1/reads", wanted.to_string()));
    assert!(found["epoch"].as_u64() > result["epoch"].as_u64());
    assert_eq!(found["rows"][0], json!({"id": 1, "currency": "USD", "balance": 9990}));
    assert_eq!(found["rows"][1]["amount"], 10);
    assert_eq!(found["rows"][2], json!(null));
    assert_eq!(found["rows"][3], found["rows"][0]);
    assert_eq!(json(&server.client.get("/v1/tables/entries/rows/a%3Ab")), found["rows"][1]);
}

#[test]
fn a_bad_request_is_told_what_is_wrong() {
    let site = Site::with_vectors();
    let client = &site.serve().client;
    let read = |rows| client.try_post("/v1/reads", json!({ "rows": rows }).to_string());
    let wallet = json!({"table": "wallets", "key": 1});
    let answers = [
        (client.try_get("/v1/tables/wallets/rows/404"), 404, "no row"),
        (client.try_get("/v1/tables/wallets/rows/one"), 404, "id"),
        (client.try_get("/v1/tables/purses/rows/1"), 404, "wallets"),
        (client.try_get("/v2"), 404, "/openapi.json"),
        (client.try_post("/v1/streams/gifts/events", "{}"), 404, "transfers"),
        (client.try_post("/v1/reads", "{"), 400, "rows"),
        (read(json!([wallet, {"table": "wallets", "key": true}])), 400, "rows[1]"),
        (read(json!(vec![wallet; 1001])), 413, "1000"),
        (client.try_post(TRANSFERS, "\n".repeat(50_001)), 413, "50000"),
        (client.try_post(TRANSFER, vec![b' '; 9 << 20]), 413, "bytes"),
    ];
    for (answer, expected_status, hint) in answers {
        let (status, body) = answer.unwrap();
        assert_eq!(status, expected_status, "{body}");
        assert!(json(&body)["message"].as_str().unwrap().contains(hint), "{body}");
    }
}

#[test]
fn every_route_in_the_openapi_document_answers() {
    let site = Site::with_vectors();
    let mut serve = site.serve_command();
    serve.args(["--change-feed", "wallets"]);
    let client = &Site::serve_by(serve).client;
    let text = client.get("/openapi.json");
    let document = json(&text);
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/streams/{stream}/events"));
    let decision = r#"{"skip_input":{"partition":{"stream":0,"index":0},"offsets":{"start":0,"end":0},"leader_epoch":0}}"#;
    for (path, methods) in paths {
        let path = path.replace("{stream}", "refunds").replace("{table}", "wallets");
        let path = path.replace("{key}", "1").replace("{id}", "a");
        let path = path.replace("{output}", "wallets.changes").replace("{partition}", "0");
        let answer = match methods.get("post") {
            Some(_) if path == "/v1/decisions" => {
                Ok(client.post_with(&path, &[("content-type", "application/json")], decision))
            }
            Some(_) if path.ends_with("/frames") => client.try_post(&path, "\0\0\0\x02{}"),
            Some(_) => client.try_post(&path, r#"{"rows":[]}"#),
            None => client.try_get(&path),
        };
        let (status, body) = answer.unwrap();
        if path.starts_with("/v1/indexes/") {
            assert!(status == StatusCode::NOT_FOUND && body.contains("version has none"), "{body}");
            continue;
        }
        if path.ends_with("/rows") {
            // Tallyway has no ordered table.
            assert!(status == StatusCode::BAD_REQUEST && body.contains("is not ordered"), "{body}");
            continue;
        }
        // Tallyway has its own rule for repeated ids.
        let keeps_none = path.contains("/outcomes/") && body.contains("keeps no outcomes");
        assert_eq!(
            status,
            if keeps_none { StatusCode::NOT_FOUND } else { StatusCode::OK },
            "{path}"
        );
    }
    for reference in text.split(r##""$ref":"#"##).skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}

#[test]
fn status_and_metrics_count_what_the_ledger_did() {
    let site = Site::with_vectors();
    let mut server = site.serve();
    server.client.post(TRANSFERS, transfer("a", 1, 2, 10) + "\nnonsense");
    let checkpoint = json(&server.client.post("/v1/checkpoints?wait_ms=300000", ""));

    let mut status = ledgerline();
    status.args(["status", "--config"]).arg(site.config());
    assert!(succeeds(&mut status).contains("serving"));
    let overview = json(&succeeds(status.arg("--json")));
    assert_eq!(overview["healthy"], true);
    assert_eq!(overview["nodes"][0]["status"]["events"], 2);
    assert_eq!(overview["nodes"][0]["status"]["engine"]["complete"], checkpoint["epoch"]);

    let metrics = server.client.get("/metrics");
    assert!(metrics.contains("\nledgerline_rejected_events_total 1\n"), "{metrics}");
    assert!(metrics.contains(r#"ledgerline_stage_seconds_count{stage="logged"}"#), "{metrics}");

    assert!(server.process.terminate().success());
    assert!(fails(&mut status).contains("is the ledger running?"));
}

#[test]
fn the_demo_shows_traffic_and_conserved_money() {
    let arguments = "demo --seconds 2 --rate 2000 --wallets 2000 --listen 127.0.0.1:0";
    let shown = succeeds(ledgerline().args(arguments.split(' ')));
    for expected in [
        "curl http://127.0.0.1:",
        r#""id":"by-kcat","status":"applied""#,
        "results/s",
        "money is conserved",
    ] {
        assert!(shown.contains(expected), "{shown}");
    }
}
