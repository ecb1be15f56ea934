//! What operators and their tools see.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use reqwest::StatusCode;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::support::{Site, TRANSFERS, eventually, fails, json, ledgerline, succeeds, transfer};

#[test]
fn metrics_count_rejections_by_reason_and_leave_naming_the_hot_key_to_the_status() {
    let site = Site::with_vectors();
    let server = site.serve();
    let to_nobody = |index: u64| transfer(&format!("t{index}"), 4, 1000 + index, 1);
    let events: Vec<_> = (0..2000).map(to_nobody).chain(["{".into(), "[".into()]).collect();
    let results = server.client.post(TRANSFERS, events.join("\n"));
    let reason = &json(results.lines().next().unwrap())["reason"];

    let metrics = eventually("the events are counted", || {
        Some(server.client.get("/metrics"))
            .filter(|it| it.contains("events_total{stream=\"transfers\"} 2002\n"))
    });
    let lines = |name: &str| metrics.lines().filter(|it| it.starts_with(name)).collect::<Vec<_>>();
    let mut rejections = lines("ledgerline_rejections_total");
    rejections.sort();
    let expected =
        format!("ledgerline_rejections_total{{stream=\"transfers\",reason={reason}}} 2000");
    assert_eq!(
        rejections,
        [r#"ledgerline_rejections_total{stream="transfers",reason="malformed"} 2"#, &expected]
    );
    let hot = lines(r#"ledgerline_hot_key_share{table="wallets""#);
    assert!(matches!(hot[..], [only] if only.contains(r#""wallets",rank="1"} "#)), "{hot:?}");
    assert_eq!(json(&server.client.get("/v1/status"))["activity"]["hot_keys"][0]["key"], "4");
}

#[test]
fn status_names_a_failing_checkpoint_store_while_the_ledger_still_serves() {
    let site = Site::with_vectors();
    let server = site.serve();
    let status = || {
        server.client.post("/v1/changes/look", "");
        succeeds(ledgerline().args(["status", "--config"]).arg(site.config()))
    };
    let [folder, obstacle] =
        ["checkpoints/configurations", "file"].map(|name| site.dir().join(name));
    fs::write(&obstacle, "a file where a folder belongs").unwrap();
    let exchange = || renameat_with(CWD, &folder, CWD, &obstacle, RenameFlags::EXCHANGE).unwrap();
    exchange();
    let said = eventually("the checkpoint store is named", || {
        Some(status()).filter(|said| said.contains("embedded: cannot use the checkpoint store"))
    });
    assert!(said.ends_with("Every node is ready.\n"), "{said}");

    exchange();
    eventually("that is over", || (!status().contains("checkpoint store")).then_some(()));
}

#[test]
fn a_bad_path_or_method_gets_the_documented_error_body() {
    let site = Site::with_vectors();
    let server = site.serve();
    let client = &server.client;
    for (answer, status, error) in [
        (client.try_get("/v1/tables/wallets/rows/%ff"), StatusCode::BAD_REQUEST, "bad_request"),
        (client.try_post("/v1/streams/%ff/events", ""), StatusCode::BAD_REQUEST, "bad_request"),
        (client.try_post("/v1/streams/%ff/batch", ""), StatusCode::BAD_REQUEST, "bad_request"),
        (client.try_get(TRANSFERS), StatusCode::METHOD_NOT_ALLOWED, "wrong_method"),
    ] {
        let (actual, body) = answer.unwrap();
        assert_eq!((actual, &json(&body)["error"]), (status, &error.into()));
    }
}

#[test]
fn a_command_whose_reader_has_gone_ends_quietly() {
    let site = Site::with_vectors();
    let _server = site.serve();
    let (reader, mut writer) = std::io::pipe().unwrap();
    drop(reader);
    // A child that another test is just starting holds a copy of the reader for a moment.
    eventually("the pipe is broken", || writer.write(b" ").err());
    let mut status = ledgerline();
    status.args(["status", "--json", "--config"]).arg(site.config());
    let output = status.stdout(writer).stderr(Stdio::piped()).output().unwrap();
    assert_eq!((output.status.code(), &*String::from_utf8_lossy(&output.stderr)), (Some(141), ""));
}

#[test]
fn json_logs_include_the_error_that_ends_the_process() {
    let mut status = ledgerline();
    status.env("LEDGERLINE_LOG_FORMAT", "json").args(["status", "--config", "absent.toml"]);
    let line = json(&String::from_utf8(status.output().unwrap().stderr).unwrap());
    assert_eq!(line["level"], "ERROR");
    assert!(line["message"].as_str().unwrap().contains("absent.toml"), "{line}");
}

#[cfg(target_os = "linux")]
#[test]
fn an_error_that_a_full_disk_cannot_take_still_ends_the_process_as_an_error() {
    for format in ["text", "json"] {
        let mut status = ledgerline();
        status.env("LEDGERLINE_LOG_FORMAT", format).args(["status", "--config", "absent.toml"]);
        let full_disk = fs::File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(status.stderr(full_disk).status().unwrap().code(), Some(1), "as {format}");
    }
}

#[test]
fn another_ledger_at_a_stopped_ledgers_address_cannot_vouch_for_its_export() {
    let (stopped, other) = (Site::with_vectors(), Site::new());
    let server = stopped.serve();
    for index in 0..20 {
        server.client.post(TRANSFERS, transfer(&format!("t{index}"), 1, 2, 1));
    }
    server.client.post("/v1/checkpoints?wait_ms=300000", "");
    server.client.post(TRANSFERS, transfer("last", 1, 2, 1));
    drop(server);

    let _running = other.serve();
    fs::copy(other.config(), stopped.config()).unwrap();
    let mut export = ledgerline();
    export.args(["snapshot", "export", "--config"]).arg(stopped.config());
    let refusal = fails(export.arg("--out").arg(stopped.tables()));
    assert!(refusal.contains("another ledger"), "{refusal}");
}

#[test]
fn another_ledger_at_a_stopped_ledgers_address_passes_for_it_with_no_command() {
    let (stopped, other) = (Site::with_vectors(), Site::new());
    drop(stopped.serve());
    let running = other.serve();
    fs::copy(other.config(), stopped.config()).unwrap();
    for (command, complaint) in [("status", "no node"), ("doctor", "not ready")] {
        let output = ledgerline().args([command, "--config"]).arg(stopped.config()).output();
        let output = output.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success(), "{said}");
        assert!(said.contains(complaint) && said.contains("another ledger"), "{said}");
    }
    succeeds(ledgerline().args(["status", "--config"]).arg(other.config()));
    for route in ["/v1/decisions", "/v1/checkpoints", "/v1/changes/look", "/v1/poison/look"] {
        let (status, _) = running.client.post_with(route, &[("ledgerline-ledger", "1")], "");
        assert_eq!(status, StatusCode::MISDIRECTED_REQUEST, "{route}");
    }
}

#[test]
fn a_lost_configuration_file_can_be_written_again_as_the_error_says_or_with_any_name() {
    let site = Site::with_vectors();
    site.serve().client.post(TRANSFERS, transfer("a", 1, 2, 10));
    fs::remove_file(site.config()).unwrap();
    let error = fails(&mut site.serve_command());
    let (_, lines) = error.split_once("\n\n").unwrap_or_else(|| panic!("{error}"));
    for name in ["embedded", "any"] {
        fs::write(site.config(), lines.replace("embedded", name)).unwrap();
        let server = site.serve();
        assert_eq!(server.client.balance(1), 9_990);
        succeeds(ledgerline().args(["status", "--config"]).arg(site.config()));
    }
}

#[test]
fn a_request_for_a_checkpoint_is_told_why_the_disk_takes_none() {
    let site = Site::new();
    let server = site.serve();
    let obstacle = site.dir().join("checkpoints/data");
    std::fs::write(&obstacle, "a file where the results must go").unwrap();
    server.client.post(crate::support::TRANSFER, transfer("t", 1, 2, 1));
    let (status, answer) = server.client.try_post("/v1/checkpoints?wait_ms=20000", "").unwrap();
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{answer}");
    assert!(answer.contains("checkpoints/data"), "{answer}");
    std::fs::remove_file(obstacle).unwrap();
    eventually("the checkpoint is complete", || {
        server
            .client
            .try_post("/v1/checkpoints?wait_ms=100000", "")
            .unwrap()
            .0
            .is_success()
            .then_some(())
    });
}

#[test]
fn a_request_for_a_checkpoint_waits_only_as_long_as_it_says_for_the_nodes_own_part() {
    let site = Site::new();
    let server = site.serve();
    server.client.post(crate::support::TRANSFER, transfer("t", 1, 2, 1));
    // Before it writes a part, the node looks for this marker, and opening a pipe never ends.
    let marker = site.dir().join("checkpoints/HALTED");
    succeeds(std::process::Command::new("mkfifo").arg(marker));
    for (query, waited) in [("", "after 10s"), ("?wait_ms=12000", "after 12s")] {
        eventually("the request gives up", || {
            let path = format!("/v1/checkpoints{query}");
            let (status, answer) = server.client.try_post(&path, "").unwrap();
            assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE, "{answer}");
            answer.contains(waited).then_some(())
        });
    }
    for path in ["/v1/checkpoints?wait_ms=300001", "/v1/checkpoints?wait_ms=long"] {
        let (status, answer) = server.client.try_post(path, "").unwrap();
        assert!(status == StatusCode::BAD_REQUEST && answer.contains("wait_ms"), "{answer}");
    }
}
