//! Checking a deployment: `doctor`, and the rights that docs/reference/outside-kafka.md lists.

mod doctor;
mod guard;
mod own_topics;
mod rights;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ledgerline_local::Resource::{Cluster, Groups, Topics};
use ledgerline_local::{Jars, LIMITED_USER, Ports, Reaper, Slowness, TempDir, TestCluster};
use ledgerline_security::TestFiles;
use serde_json::Value;

const PATIENCE: Duration = Duration::from_secs(120);

/// A folder with a configuration of one node and three log servers.
struct Site {
    reaper: Reaper,
    dir: TempDir,
    ports: Ports,
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path("7.log")).unwrap_or_default());
        }
    }
}

impl Site {
    fn new() -> Site {
        let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(8).unwrap());
        Site { reaper: Reaper::start().unwrap(), dir, ports }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn address(&self, index: u16) -> String {
        format!("127.0.0.1:{}", self.ports.port(index))
    }

    fn configure(&self, sections: &str) {
        let (mesh, http) = (self.address(6), self.address(7));
        let mut text = format!(
            "{sections}\n[[nodes]]\nname = 'a'\nshard = 0\ndir = 'a'\nmesh = '{mesh}'\nhttp = '{http}'\n"
        );
        for index in 0..3 {
            let (address, http) = (self.address(index), self.address(3 + index));
            text += &format!("[[log_servers]]\nname = 'log-{index}'\ndir = 'log-{index}'\n");
            text += &format!("address = '{address}'\nhttp = '{http}'\n");
        }
        fs::write(self.path("ledgerline.toml"), text).unwrap();
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        command.current_dir(&self.dir).args(arguments.split(' '));
        if !arguments.starts_with("serve") {
            command.args(["--config", "ledgerline.toml"]);
        }
        self.reaper.adopt(&mut command);
        command
    }

    fn succeeds(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn serve(&self, command: &mut Command, http: u16) -> Child {
        let log = fs::File::create(self.path(&format!("{http}.log"))).unwrap();
        let child = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        let url = format!("http://{}/healthz", self.address(http));
        wait_until(|| reqwest::blocking::get(&url).is_ok());
        child
    }

    /// Starts brokers with ACLs, and configures a ledger whose user has no rights on them yet.
    fn start_secured(&self, brokers: u16, settings: &str) -> TestCluster {
        let files = TestFiles::create(&self.path("secrets"), &["127.0.0.1".into()]).unwrap();
        let kafka = TestCluster::builder().steady_broker().brokers(brokers).slowable();
        let kafka = kafka.secured_with_acls(&files).start();
        self.configure_secured(&kafka, LIMITED_USER, settings);
        kafka
    }

    fn configure_secured(&self, kafka: &TestCluster, user: &str, settings: &str) {
        self.configure(&format!(
            "[checkpoints]\nurl = 'store'\n\
             [tuning]\nmemory_mib = 256\nallow_exceeding_memory = true\ncores = 2\n\
             [kafka]\nbrokers = ['{}']\ntopic_prefix = 'ours.'\n{settings}\n\
             [kafka.tls]\nca = 'secrets/ca.pem'\n\
             [kafka.sasl]\nmechanism = 'PLAIN'\nusername = '{user}'\n\
             password = {{ file = 'secrets/kafka.password' }}",
            kafka.bootstrap()
        ));
    }
}

#[track_caller]
fn wait_until(holds: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until("it happens", PATIENCE, holds);
}

fn end(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}
