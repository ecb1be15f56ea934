//! Clients that run beside a test, and the lines that they print. The tests of real ledgers use them too.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::thread::JoinHandle;

use ledgerline_local::Jars;
use parking_lot::Mutex;

use crate::stage::wait_until;

const SOURCES: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/kafka-server/tests/clients");

/// What a client's thread shares with its test.
#[derive(Default)]
pub struct Console {
    pub lines: Mutex<Vec<String>>,
    pub input: Mutex<String>,
    pub should_stop: AtomicBool,
}

/// A client, which is ended when this is dropped.
pub struct Running {
    console: Arc<Console>,
    thread: Option<JoinHandle<()>>,
    process: Option<Child>,
}

impl Running {
    pub fn thread(run: impl FnOnce(&Arc<Console>) + Send + 'static) -> Running {
        let console = Arc::<Console>::default();
        let shared = console.clone();
        Running { console, thread: Some(std::thread::spawn(move || run(&shared))), process: None }
    }

    pub fn process(command: &mut Command) -> Running {
        let started = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process =
            started.unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/setup.sh"));
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut running =
            Running::thread(|console| lines.for_each(|it| console.lines.lock().push(it.unwrap())));
        running.process = Some(process);
        running
    }

    pub fn lines(&self) -> Vec<String> {
        self.console.lines.lock().clone()
    }

    pub fn with_input(mut self, input: &str) -> Running {
        self.write(input);
        self
    }

    pub fn write(&mut self, input: &str) {
        match &mut self.process {
            Some(process) => process.stdin.as_mut().unwrap().write_all(input.as_bytes()).unwrap(),
            None => self.console.input.lock().push_str(input),
        }
    }

    /// Ends its input, and waits for it. Returns whether it succeeded, and its lines.
    pub fn end(mut self) -> (bool, Vec<String>) {
        self.console.should_stop.store(true, Relaxed);
        self.process.iter_mut().for_each(|process| process.stdin = None);
        let thread = self.thread.take().unwrap();
        wait_until("a client has ended", || thread.is_finished());
        let has_succeeded = self.process.as_mut().is_none_or(|it| it.wait().unwrap().success());
        (has_succeeded && thread.join().is_ok(), self.lines())
    }

    #[track_caller]
    pub fn finish(self) -> Vec<String> {
        let (has_succeeded, lines) = self.end();
        assert!(has_succeeded, "a client failed, after {:?}", lines.last());
        lines
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.console.should_stop.store(true, Relaxed);
        if let Some(process) = &mut self.process {
            let _ = (process.kill(), process.wait());
        }
    }
}

/// Java with Kafka's jars, set to start quickly.
pub fn java() -> Command {
    let mut java = Jars::locate().unwrap().java_with_kafka_of("4.2-unmended").unwrap();
    java.args(["-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"]);
    java
}

pub fn java_clients(arguments: &[&str]) -> Running {
    Running::process(java().arg(format!("{SOURCES}/Clients.java")).args(arguments))
}

/// The program with both Go clients, unless Go is not installed.
pub fn go_clients() -> Option<&'static str> {
    const PROGRAM: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/go-", env!("CARGO_CRATE_NAME"));
    static IS_BUILT: LazyLock<bool> = LazyLock::new(|| {
        let mut build = Command::new("go");
        build
            .args(["build", "-buildvcs=false", "-o", PROGRAM])
            .current_dir(format!("{SOURCES}/go"));
        let Ok(status) = build.status() else {
            // Past the test runner's capture, for scripts/check.sh to show.
            let _ = writeln!(
                std::io::stderr(),
                "\nskipped: franz-go and Sarama, as Go is not installed"
            );
            return false;
        };
        assert!(status.success(), "the Go clients do not build");
        true
    });
    IS_BUILT.then_some(PROGRAM)
}
