//! Commands that are killed at any step, lose power, cannot print, or are given a bad address.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_local::{Ports, Reaper};
use ledgerline_tables as tables;
use tempfile::{TempDir, tempdir};

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
/// Every system call by which a folder of tables changes, or becomes durable. Not all exist everywhere.
const STEPS: [&str; 8] =
    ["fsync", "?rename", "?renameat", "?renameat2", "?unlink", "unlinkat", "?rmdir", "write"];

fn ledgerline(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(LEDGERLINE);
    command.current_dir(dir).args(words.split(' '));
    command
}

fn error_of(output: Output) -> String {
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{error}");
    error
}

/// Runs a command until one of its threads makes a system call on the folder `out` for the `number`th
/// time, and kills it there. Returns whether it ended before that.
fn ends_before(dir: &Path, words: &str, call: &str, number: usize) -> bool {
    let mut strace = Command::new("strace");
    strace.current_dir(dir).args(["-f", "-o", "/dev/null", "-e", &format!("trace={call}"), "-e"]);
    strace.arg(format!("inject={call}:signal=KILL:when={number}"));
    // Calls are counted for each thread, so those on the checkpoint store would hide the first few
    // on `out`.
    let mut names =
        ["snapshot.json", "commit.json", "commit.next", "lock"].map(String::from).to_vec();
    for table in tallyway::application().tables() {
        names.extend(["csv", "parquet"].map(|format| format!("{}.{format}", table.name())));
    }
    for folder in ["out", "out/.ledgerline-draft", "out/.ledgerline-draft/new"].map(Path::new) {
        for path in names.iter().map(|name| folder.join(name)).chain([folder.into()]) {
            strace.arg("-P").arg(dir.canonicalize().unwrap().join(&path)).arg("-P").arg(path);
        }
    }
    strace.arg(LEDGERLINE);
    let output = strace.args(words.split(' ')).output().expect("scripts/setup.sh installs strace");
    assert!(output.status.code().is_none_or(|code| code == 0), "{output:?}");
    output.status.success()
}

/// Makes the stopped ledger `NAME.toml` from a folder of tables.
fn create(dir: &Path, name: &str, tables: &Path) -> anyhow::Result<()> {
    let (file, application) = (dir.join(format!("{name}.toml")), tallyway::application());
    let node = "name = 'a'\nshard = 0\ndir = 'a'\nhttp = 'localhost:1'";
    fs::write(&file, format!("[checkpoints]\nurl = '{name}'\n[[nodes]]\n{node}\n"))?;
    let config = Config::load(&file)?;
    let checkpoint_store = CheckpointStore::open(&config.checkpoints)?;
    // All pass for one ledger, since only its own exports may replace each other.
    let identity = Identity { ledger: 1, ..Identity::draw(&application, &config, None) };
    let tables = tables::import(&application, &identity.layout, Some(tables), &checkpoint_store)?;
    let genesis = ledgerline_protocol::Checkpoint::genesis(&identity.layout, []);
    Ok(futures::executor::block_on(checkpoint_store.create_ledger(&identity, &genesis, &tables))?)
}

/// The numbers of wallets and of limits that a new ledger gets from a folder.
fn load(folder: &Path) -> anyhow::Result<[u64; 2]> {
    let scratch = tempdir()?;
    create(scratch.path(), "store", folder)?;
    let url = scratch.path().join("store").display().to_string();
    let checkpoint_store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() })?;
    let (application, out) = (tallyway::application().into(), scratch.path().join("out"));
    let rows =
        tables::export_newest(&application, &checkpoint_store, &out, tables::Format::Csv)?.rows;
    Ok([rows["wallets"], rows["limits"]])
}

/// Has the ledgers `100.toml` and `200.toml`, with that many wallets.
fn two_ledgers() -> TempDir {
    let dir = tempdir().unwrap();
    for wallets in ["100", "200"] {
        let generate = format!("generate --wallets {wallets} --out tables");
        assert!(ledgerline(dir.path(), &generate).output().unwrap().status.success());
        create(dir.path(), wallets, &dir.path().join("tables")).unwrap();
    }
    dir
}

/// Kills `second` at every step of replacing the 100 wallets that `first` wrote by 200.
fn check_replacing(first: &str, second: &str) {
    let dir = two_ledgers();
    let (dir, out) = (dir.path(), dir.path().join("out"));
    fs::create_dir(&out).unwrap();
    fs::write(out.join("notes.txt"), "mine").unwrap();
    let mut survivors = Vec::new();
    for call in STEPS {
        for number in 1.. {
            assert!(ledgerline(dir, first).output().unwrap().status.success());
            if ends_before(dir, second, call, number) {
                assert_eq!(load(&out).unwrap(), [200, 200]);
                break;
            }
            // Other programs trust a folder that has this file, and do not finish a replacement.
            if let Ok(seal) = fs::read(out.join("snapshot.json")) {
                let (copy, seal) = (tempdir().unwrap(), serde_json::from_slice(&seal).unwrap());
                let tables::Snapshot { rows, .. } = seal;
                for file in fs::read_dir(&out).unwrap().flatten().filter(|it| it.path().is_file()) {
                    fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
                }
                assert_eq!(load(copy.path()).unwrap(), [rows["wallets"]; 2]);
            }
            survivors.push(load(&out).unwrap_or_else(|error| panic!("{call} {number}: {error:#}")));
        }
    }
    survivors.sort();
    survivors.dedup();
    assert_eq!(survivors, [[100, 100], [200, 200]]);
    assert_eq!(fs::read_to_string(out.join("notes.txt")).unwrap(), "mine");
}

#[test]
fn an_export_killed_at_any_step_leaves_the_earlier_export_or_its_own() {
    let export = "snapshot export --accept-missing-events --out out --config";
    check_replacing(&format!("{export} 100.toml"), &format!("{export} 200.toml"));
}

#[test]
fn an_export_killed_while_it_changes_the_format_leaves_one_whole_export() {
    let export = "snapshot export --accept-missing-events --out out --config";
    check_replacing(&format!("{export} 100.toml"), &format!("{export} 200.toml --format parquet"));
}

#[test]
fn generate_killed_at_any_step_leaves_the_earlier_tables_or_its_own() {
    check_replacing("generate --wallets 100 --out out", "generate --wallets 200 --out out");
}

#[test]
fn a_first_export_that_is_killed_is_never_taken_for_smaller_tables() {
    let dir = two_ledgers();
    let (export, out) = (
        "snapshot export --accept-missing-events --out out --config 100.toml",
        dir.path().join("out"),
    );
    for number in (1..).take_while(|&number| !ends_before(dir.path(), export, "fsync", number)) {
        match load(&out) {
            Ok(rows) => assert_eq!(rows, [100, 100], "at sync {number}"),
            Err(error) => {
                assert!(!out.exists() || error.to_string().contains("unfinished"), "{error}")
            }
        }
        _ = fs::remove_dir_all(&out);
    }
}

#[test]
fn serve_makes_no_empty_ledger_where_loading_its_tables_was_interrupted() {
    let dir = tempdir().unwrap();
    // The load waits for ever on a pipe that nobody writes to.
    assert!(Command::new("mkfifo").arg(dir.path().join("wallets.csv")).status().unwrap().success());
    let mut first =
        ledgerline(dir.path(), "serve --dir ledger --listen 127.0.0.1:0 --from .").spawn().unwrap();
    while !dir.path().join("ledger/order-log").exists() {
        assert!(first.try_wait().unwrap().is_none());
    }
    first.kill().and_then(|()| first.wait()).unwrap();
    let mut second = ledgerline(dir.path(), "serve --dir ledger --listen 127.0.0.1:0");
    let mut second = second.stderr(Stdio::piped()).spawn().unwrap();
    let is_made = || dir.path().join("ledger/store").exists();
    while second.try_wait().unwrap().is_none() && !is_made() {}
    second.kill().unwrap();
    assert!(error_of(second.wait_with_output().unwrap()).contains("pass --from again"));
}

#[test]
fn a_command_whose_output_cannot_be_written_says_so_and_does_not_panic() {
    let dir = two_ledgers();
    for words in [
        "status --config 100.toml",
        "status --config 100.toml --json",
        "checkpoints --store 100.toml",
        "generate --wallets 100 --out tables",
        "local fetch",
    ] {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let error = error_of(ledgerline(dir.path(), words).stdout(full).output().unwrap());
        assert!(
            error.contains("error: cannot write to stdout") && !error.contains("panic"),
            "{error}"
        );
    }
}

#[test]
fn an_address_that_cannot_be_listened_on_is_told_what_it_lacks() {
    let (dir, taken) = (tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    for (address, expected) in [
        ("7070", "the host is missing; write 127.0.0.1:7070"),
        (":7070", "the host is missing"),
        ("localhost", "lacks a port"),
        ("localhost:70700", "lacks a port"),
        ("http://localhost:7070", "it is a URL"),
        ("192.0.2.1:7070", "of this machine"),
        (&taken.local_addr().unwrap().to_string(), "stop what uses that port"),
    ] {
        let serve =
            ledgerline(dir.path(), &format!("serve --dir ledger --listen {address}")).output();
        let error = error_of(serve.unwrap());
        assert!(error.contains(expected), "{error}");
    }
}

/// A kill keeps the page cache, so only the order of the system calls shows what a power cut leaves.
#[test]
fn the_s3_server_syncs_an_object_before_it_names_it_and_the_name_before_any_answer() {
    let (dir, ports, reaper) =
        (tempdir().unwrap(), Ports::reserve(1).unwrap(), Reaper::start().unwrap());
    assert!(ledgerline(dir.path(), "local fetch").output().unwrap().status.success());
    let mut strace = Command::new("strace");
    let calls = "trace=fsync,?link,linkat,?rename,?renameat,?renameat2,writev";
    strace.args(["-f", "--seccomp-bpf", "-y", "-s", "200", "-o", "trace", "-e", calls]);
    // Slow syncs give a reader time to find an object whose name is not yet durable.
    strace.args(["-e", "inject=fsync:delay_enter=100ms", LEDGERLINE]);
    strace.args(format!("local s3 --dir s3 --host 127.0.0.1 --port {}", ports.base()).split(' '));
    reaper.adopt(strace.current_dir(&dir));
    let mut server = strace.spawn().unwrap();
    let client =
        reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = |key: &str| format!("http://127.0.0.1:{}/ledgerline/{key}/object", ports.base());
    while client.get(url("any")).send().is_err() {
        assert!(server.try_wait().unwrap().is_none());
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    for (key, header) in [("created", "If-None-Match"), ("replaced", "X-Nothing")] {
        let before = fs::read_to_string(dir.path().join("trace")).unwrap().len();
        std::thread::scope(|threads| {
            threads.spawn(|| {
                (0..10_000).find(|_| client.get(url(key)).send().unwrap().status() == 200)
            });
            assert_eq!(
                client.put(url(key)).header(header, "*").body("rows").send().unwrap().status(),
                200
            );
        });
        let trace = fs::read_to_string(dir.path().join("trace")).unwrap().split_off(before);
        let at = |call: &str, part: &str| {
            let found = trace.lines().position(|line| line.contains(call) && line.contains(part));
            found.unwrap_or_else(|| panic!("no {call} of {part} in {trace}"))
        };
        let steps = [
            at("fsync", "/incoming-uploads/"),
            at("", &format!("/ledgerline/{key}/object\"")),
            at("fsync", &format!("/ledgerline/{key}>")),
            at("fsync", "/data/ledgerline>"),
            at("writev", "HTTP/1.1 200"),
        ];
        assert!(steps.is_sorted(), "{steps:?} in {trace}");
    }
    drop(reaper);
    server.wait().unwrap();
}
