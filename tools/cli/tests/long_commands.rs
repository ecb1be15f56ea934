//! Commands that run for long: through an outage of S3, and on several machines of which one fails.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use ledgerline_local::{BUCKET, Jars, Ports, Reaper, TempDir, TestCluster};

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const GENERATE: &str = "generate --wallets 100 --entries 5000 --into-config ledgerline.toml";

fn ledgerline(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(LEDGERLINE);
    command.current_dir(dir).env_remove("LEDGERLINE_LOG").args(words.split(' '));
    command
}

fn write_config(dir: &Path, endpoint: &str) {
    let store = format!("url = 's3://{BUCKET}/l'\nendpoint = '{endpoint}'\nanonymous = true");
    let log = "name = 'l'\ndir = 'l'\naddress = 'localhost:3'\nhttp = 'localhost:4'";
    let node = "name = 'a'\nshard = 0\ndir = 'a'\nmesh = 'localhost:1'\nhttp = 'localhost:2'";
    let text = format!("[checkpoints]\n{store}\n[[log_servers]]\n{log}\n[[nodes]]\n{node}\n");
    fs::write(dir.join("ledgerline.toml"), text).unwrap();
}

/// Relays connections to a server, but breaks off every upload until `takes_uploads` is set.
fn relay(server: String, takes_uploads: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&server).unwrap();
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            let takes_uploads = takes_uploads.clone();
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(count @ 1..) = client.read(&mut bytes)
                    && (takes_uploads.load(SeqCst) || !bytes.starts_with(b"PUT "))
                    && server.write_all(&bytes[..count]).is_ok()
                {}
                let _ = (client.shutdown(Shutdown::Both), server.shutdown(Shutdown::Both));
            });
        }
    });
    endpoint
}

#[test]
fn generate_waits_out_failing_uploads_and_shows_its_progress_but_fails_at_a_wrong_address() {
    let (s3, takes_uploads) = (TestCluster::s3(), Arc::new(AtomicBool::new(false)));
    let dir = s3.dir();
    write_config(dir, "http://127.0.0.1:1");
    assert!(!ledgerline(dir, GENERATE).output().unwrap().status.success());

    let server = s3.s3_endpoint().replace("http://", "");
    write_config(dir, &relay(server, takes_uploads.clone()));
    let mut generate = ledgerline(dir, GENERATE).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(generate.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("trying s3://")), "it gave up");
    assert!(log.any(|line| line.contains("generating entries: 0% after")), "it gave up");
    takes_uploads.store(true, SeqCst);
    let rest: Vec<_> = log.collect();
    assert!(generate.wait().unwrap().success(), "{rest:?}");

    // `init` takes over what was generated, so the export shows whether that is whole.
    for words in [
        "generate --wallets 100 --entries 5000 --out tables",
        "init --config ledgerline.toml --from tables",
        "snapshot export --config ledgerline.toml --last-checkpoint --out out",
    ] {
        let output = ledgerline(dir, words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(fs::read_to_string(dir.join("out/entries.csv")).unwrap().lines().count(), 5001);
}

#[test]
fn layout_apply_waits_out_a_failing_upload() {
    let (s3, takes_uploads) = (TestCluster::s3(), Arc::new(AtomicBool::new(true)));
    let (dir, reaper) = (s3.dir(), Reaper::start().unwrap());
    write_config(dir, &relay(s3.s3_endpoint().replace("http://", ""), takes_uploads.clone()));
    assert!(ledgerline(dir, "init --config ledgerline.toml").output().unwrap().status.success());
    let text = fs::read_to_string(dir.join("ledgerline.toml")).unwrap();
    fs::write(dir.join("fewer.toml"), text + "[order_log]\nlanes = 2\n").unwrap();

    takes_uploads.store(false, SeqCst);
    let mut command = ledgerline(dir, "layout apply --config fewer.toml");
    reaper.adopt(&mut command);
    let mut apply = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(apply.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("trying s3://")), "it gave up");
    takes_uploads.store(true, SeqCst);
    assert!(log.any(|line| line.contains("changing from")), "it gave up");
    let _ = (apply.kill(), apply.wait());
}

#[test]
fn a_failure_on_one_machine_ends_the_others_wait_and_the_next_try_succeeds() {
    const HOSTS: [&str; 2] = ["127.0.0.1", "127.0.0.2"];
    let (root, reaper) = (TempDir::new().unwrap(), Reaper::start().unwrap());
    let (ports, jars) = (Ports::reserve(601).unwrap(), Jars::locate().unwrap().fetch().unwrap());
    let broken = root.path().join("broken");
    fs::write(&broken, "#!/bin/sh\nexit 3\n").unwrap();
    fs::set_permissions(&broken, fs::Permissions::from_mode(0o755)).unwrap();
    let run = |action: &str, binaries: [&Path; 2]| -> [Output; 2] {
        let machines = [0, 1].map(|index| {
            let [first, second] = HOSTS;
            let options = format!(
                "--host {} --loaders {first} --log-servers {first} --nodes {second} --replicas 1 \
                 --lanes 1 --wallets 100 --entries 1000 --tune memory_mib=512 --ports {}",
                HOSTS[index],
                ports.base()
            );
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/machines.sh");
            let mut command = Command::new(script);
            command.args(options.split(' ')).arg("--binary").arg(binaries[index]);
            command.arg("--jars").arg(&jars).arg("--dir").arg(root.path().join(HOSTS[index]));
            reaper.adopt(&mut command);
            command.arg(action).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        });
        machines.map(|machine| machine.wait_with_output().unwrap())
    };
    let whole = Path::new(LEDGERLINE);

    let [waiting, failed] = run("up", [whole, &broken]);
    assert!(!waiting.status.success() && !failed.status.success());
    let complaint = String::from_utf8(waiting.stderr).unwrap();
    assert!(complaint.contains("`up` failed on 127.0.0.2: `generate` failed"), "{complaint}");

    for output in ["up", "down"].into_iter().flat_map(|action| run(action, [whole; 2])) {
        assert!(output.status.success(), "{output:?}");
    }
}
