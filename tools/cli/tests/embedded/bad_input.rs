//! A ledger that can't be trusted, or can't be made, is refused in words that name the cure.

use std::fs;
use std::path::PathBuf;

use crate::support::{Site, TRANSFER, eventually, fails, ledgerline, transfer};

/// A stopped ledger whose order log holds two acknowledged events.
fn used_site() -> Site {
    let site = Site::with_vectors();
    let server = site.serve();
    server.client.post(TRANSFER, transfer("first", 1, 2, 10));
    server.client.post(TRANSFER, transfer("second", 1, 2, 10));
    site
}

fn only_file(folder: PathBuf) -> PathBuf {
    let files: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    assert_eq!(files.len(), 1, "{files:?}");
    files[0].clone()
}

#[test]
fn a_bad_row_is_named_and_leaves_no_ledger() {
    let site = Site::with_vectors();
    let limits = site.tables().join("limits.csv");
    fs::write(&limits, "wallet,daily_limit,day,spent\n1,5,0,0\n2,plenty,0,0\n").unwrap();
    let error = fails(&mut site.serve_command());
    for expected in ["limits.csv", "line 3", "daily_limit"] {
        assert!(error.contains(expected), "{error}");
    }
    assert!(!site.dir().exists());

    fs::remove_file(limits).unwrap();
    assert_eq!(site.serve().client.balance(1), 10_000);
}

#[test]
fn a_bad_setting_is_named_with_its_line() {
    let site = used_site();
    let good = fs::read_to_string(site.config()).unwrap();
    let line = 2 + good.lines().position(|line| line == "[tuning]").unwrap();
    for setting in ["cores = 0", "cores = \"all\"", "coers = 2"] {
        let bad = good.replace("[tuning]", &format!("[tuning]\n{setting}"));
        fs::write(site.config(), bad).unwrap();
        let error = fails(&mut site.serve_command());
        for expected in ["ledgerline.toml", &format!("line {line}"), &setting[..5]] {
            assert!(error.contains(expected), "{error}");
        }
    }
    fs::write(site.config(), good).unwrap();
    assert_eq!(site.serve().client.balance(1), 9_980);
}

#[test]
fn a_folder_in_use_is_refused_and_its_ledger_undisturbed() {
    let site = Site::with_vectors();
    let server = site.serve();
    let config = fs::read(site.config()).unwrap();
    assert!(fails(&mut site.serve_command()).contains("in use by another process"));
    assert_eq!(fs::read(site.config()).unwrap(), config);
    assert_eq!(server.client.balance(1), 10_000);
}

#[test]
fn a_port_in_use_is_refused_and_leaves_no_ledger() {
    let site = Site::new();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    let error = fails(ledgerline().args(["serve", "--listen", &address, "--dir"]).arg(site.dir()));
    assert!(error.contains(&address), "{error}");
    assert!(!site.dir().exists());
}

#[test]
fn a_folder_of_other_files_is_refused_and_left_alone() {
    let site = Site::with_vectors();
    fs::create_dir(site.dir()).unwrap();
    fs::write(site.dir().join("thesis.tex"), "mine").unwrap();
    assert!(fails(&mut site.serve_command()).contains("thesis.tex"));
    assert!(only_file(site.dir()).ends_with("thesis.tex"));
}

#[test]
fn parts_of_another_ledger_are_refused() {
    for part in ["order-log", "store", "checkpoints"] {
        let (site, other) = (used_site(), used_site());
        fs::remove_dir_all(site.dir().join(part)).unwrap();
        fs::rename(other.dir().join(part), site.dir().join(part)).unwrap();
        let error = fails(&mut site.serve_command());
        assert!(error.contains("another ledger"), "{part}: {error}");
    }
}

#[test]
fn a_ledger_in_an_older_format_is_refused_and_left_as_it_is() {
    let site = used_site();
    let identity = site.dir().join("checkpoints/ledger.json");
    let new = fs::read_to_string(&identity).unwrap();
    let old = format!(r#"{{"version":1,{}"#, new.split_once(',').unwrap().1);
    fs::write(&identity, &old).unwrap();
    // That format had no second copies. With one, this would be a damaged file that is put back.
    let copies = site.dir().join("checkpoints/copies");
    fs::remove_dir_all(&copies).unwrap();
    let error = fails(&mut site.serve_command());
    assert!(error.contains("in format 1") && error.contains("the binary that wrote it"), "{error}");
    assert_eq!(fs::read_to_string(&identity).unwrap(), old);
    assert!(!copies.exists());

    fs::write(&identity, new).unwrap();
    assert_eq!(site.serve().client.balance(1), 9_980);
}

#[test]
fn a_ledger_that_lost_its_log_or_checkpoints_is_not_started_afresh() {
    let all = ["checkpoints", "store", "order-log"];
    for parts in [&all[2..], &all[..1], &all[..2], &all] {
        let site = used_site();
        parts.iter().for_each(|part| fs::remove_dir_all(site.dir().join(part)).unwrap());
        let error = fails(&mut site.serve_command());
        assert!(error.contains("missing") && error.contains("backup"), "{parts:?}: {error}");
    }
}

#[test]
fn a_ledger_that_lost_its_tables_rebuilds_them() {
    let site = used_site();
    fs::remove_dir_all(site.dir().join("store")).unwrap();
    assert_eq!(site.serve().client.balance(1), 9_980);
}

#[test]
fn a_corrupt_order_log_is_refused() {
    for id in ["first", "second"] {
        let site = used_site();
        let segment = only_file(site.dir().join("order-log"));
        let mut bytes = fs::read(&segment).unwrap();
        let at = bytes.windows(id.len()).position(|window| window == id.as_bytes()).unwrap();
        bytes[at] ^= 1;
        fs::write(&segment, bytes).unwrap();
        let error = fails(&mut site.serve_command());
        assert!(error.contains("corrupt") && error.contains(segment.to_str().unwrap()), "{error}");
    }
}

#[test]
fn a_lost_base_that_no_merge_reads_raises_an_alert() {
    let site = Site::with_vectors();
    let server = site.serve();
    // A restore that was still reading them would end the server.
    assert_eq!(server.client.balance(1), 10_000);
    let bases = || {
        let files = fs::read_dir(site.dir().join("checkpoints/data/0000-4096")).unwrap().flatten();
        Vec::from_iter(files.filter(|it| it.file_name().to_string_lossy().contains("_base_")))
    };
    bases().iter().for_each(|file| fs::remove_file(file.path()).unwrap());
    eventually("the loss is known, or mended already", || {
        let is_known = server.client.get("/v1/status").contains("checkpoint_store_damaged");
        (is_known || !bases().is_empty()).then_some(())
    });
}

#[test]
fn a_corrupt_base_that_no_merge_reads_is_written_anew() {
    let site = Site::with_vectors();
    let mut server = site.serve();
    // A restore that was still reading them would end the server.
    assert_eq!(server.client.balance(1), 10_000);
    let files = |folder: &str| {
        let entries = fs::read_dir(site.dir().join("checkpoints").join(folder)).into_iter();
        Vec::from_iter(entries.flatten().flatten().map(|it| it.path()))
    };
    let indexes = files("layers");
    let mut bases = files("data/0000-4096");
    bases.retain(|file| file.to_string_lossy().contains("_base_"));
    for file in &bases {
        let mut bytes = fs::read(file).unwrap();
        bytes[10] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    eventually("the damage is found", || {
        (!files("damaged").is_empty() || files("layers") != indexes).then_some(())
    });
    // The old bases go only once new ones stand in for them.
    let mut sent = 0;
    eventually("the store is mended", || {
        sent += 1;
        server.client.post(TRANSFER, transfer(&format!("t{sent}"), 1, 2, 1));
        server.client.post("/v1/checkpoints?wait_ms=300000", "");
        (!bases.iter().any(|file| file.exists())).then_some(())
    });
    assert!(server.process.terminate().success());
    fs::remove_dir_all(site.dir().join("store")).unwrap();
    assert_eq!(site.serve().client.balance(1), 10_000 - sent);
}

#[test]
fn rows_that_the_checkpoint_store_loses_are_written_back_from_the_running_ledger() {
    let flip = |file: &std::path::Path| {
        let mut bytes = fs::read(file)?;
        bytes[10] ^= 1;
        fs::write(file, bytes)
    };
    for damage in [flip, |file: &std::path::Path| fs::remove_file(file)] {
        let site = used_site();
        let (mut server, store) = (site.serve(), site.dir().join("checkpoints"));
        let files = |folder: &str| {
            let entries = fs::read_dir(store.join(folder)).into_iter().flatten().flatten();
            Vec::from_iter(entries.map(|it| it.path()))
        };
        let mut sent = 0;
        let mut checkpoint = || {
            sent += 1;
            server.client.post(TRANSFER, transfer(&format!("t{sent}"), 1, 2, 1));
            server.client.post("/v1/checkpoints?wait_ms=300000", "");
        };
        checkpoint();
        let mut damaged = files("data/0000-4096");
        damaged.retain(|file| file.extension().is_some_and(|it| it == "rows"));
        damaged.iter().for_each(|file| damage(file).unwrap());
        let bases = files("layers");
        // A merge meets the damage. The old bases go only once new ones stand in for them.
        eventually("the store is mended", || {
            checkpoint();
            (!bases.iter().any(|index| index.exists()) && files("damaged").is_empty()).then_some(())
        });
        assert!(server.process.terminate().success());
        fs::remove_dir_all(site.dir().join("store")).unwrap();
        assert_eq!(site.serve().client.balance(1), 9_980 - sent);
    }
}

#[test]
fn a_halted_ledger_does_not_start() {
    let site = used_site();
    fs::write(site.dir().join("checkpoints/HALTED"), "replicas disagree").unwrap();
    assert!(fails(&mut site.serve_command()).contains("replicas disagree"));
}
