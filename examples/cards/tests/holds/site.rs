//! The example's own binary in a folder, with a wall clock for each process that a test can set.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, UNIX_EPOCH};

use ledgerline::{Timestamp, Uuid};
use ledgerline_local::{Ports, TempDir};
use reqwest::blocking::Client;
use serde_json::{Value, json};

pub const CARDS: u64 = 40;
/// The clock is ahead by as many seconds as the file has bytes.
const SHIM: &str = r#"
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    struct stat file;
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME && !stat(getenv("CLOCK_FILE"), &file)) time->tv_sec += file.st_size;
    return result;
}"#;

pub struct Site {
    root: TempDir,
    pub ports: Ports,
    client: Client,
    /// How far the ledger's time may be ahead of the real one.
    lead: Duration,
}

/// It is killed when dropped.
pub struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        _ = self.command("local down --dir cluster").output();
    }
}

pub fn real_time() -> Timestamp {
    Timestamp::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap()
}

#[track_caller]
pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, Duration::from_secs(120), attempt)
}

impl Site {
    /// Its folder `tables` has cards of 100.00 each.
    pub fn new() -> Site {
        let client = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(40).unwrap());
        let site = Site { root, ports, client, lead: Duration::ZERO };
        let cards = String::from_iter((0..CARDS).map(|card| format!("{card},100,0,[]\n")));
        fs::create_dir(site.path("tables")).unwrap();
        fs::write(site.path("tables/cards.csv"), format!("id,available,held,recent\n{cards}"))
            .unwrap();
        fs::write(site.path("shim.c"), SHIM).unwrap();
        let mut compile = Command::new("cc");
        compile.current_dir(&site.root).args(["-shared", "-fPIC", "shim.c", "-o", "shim.so"]);
        assert!(compile.status().unwrap().success());
        site
    }

    /// A cluster's time may be ahead by a round trip to a log server. None of over 2 s counts.
    pub fn for_cluster() -> Site {
        let mut site = Site::new();
        site.lead = Duration::from_secs(2);
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_cards"));
        command.current_dir(&self.root).args(arguments.split_whitespace());
        command
    }

    #[track_caller]
    pub fn succeeds(&self, arguments: &str) {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Returns what it said.
    #[track_caller]
    pub fn refuses(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        assert!(!output.status.success(), "`{arguments}` succeeded");
        String::from_utf8_lossy(&output.stderr).into()
    }

    pub fn start(&self, arguments: &str, clock: &str) -> Process {
        let mut command = self.command(arguments);
        command.env("LD_PRELOAD", self.path("shim.so")).env("CLOCK_FILE", self.path(clock));
        Process(command.spawn().unwrap())
    }

    pub fn set_ahead(&self, clock: &str, lead: Duration) {
        fs::File::create(self.path(clock)).unwrap().set_len(lead.as_secs()).unwrap();
    }

    /// The file in which an embedded ledger's node has noted the time, if it has.
    pub fn note_of_time(&self, ledger: &str) -> Option<PathBuf> {
        let folders = fs::read_dir(self.path(ledger)).unwrap().map(|entry| entry.unwrap().path());
        let notes = folders.chain([self.path(ledger)]).map(|folder| folder.join("boot-time"));
        notes.into_iter().find(|note| note.exists())
    }

    /// Makes a stopped ledger's note that of another boot.
    pub fn reboot(&self, ledger: &str) {
        let path = self.note_of_time(ledger).unwrap();
        let note = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("another-{note}")).unwrap();
    }

    pub fn unready_node(&self, address: &str) -> Node<'_> {
        Node { client: &self.client, url: format!("http://{address}"), lead: self.lead }
    }

    /// The node that listens here, once it is ready.
    pub fn node(&self, address: &str) -> Node<'_> {
        let node = self.unready_node(address);
        eventually("it is ready", || node.try_get("/readyz").filter(|it| it.0 == 200));
        node
    }
}

pub struct Node<'a> {
    client: &'a Client,
    url: String,
    lead: Duration,
}

impl Node<'_> {
    pub fn try_get(&self, path: &str) -> Option<(u16, String)> {
        let answer = self.client.get(format!("{}{path}", self.url)).send().ok()?;
        Some((answer.status().as_u16(), answer.text().ok()?))
    }

    /// Sends an event about a card's only hold. It has an id, so it can be sent until it is answered.
    pub fn send(&self, card: u64, action: &str, seconds: u64) -> Value {
        let event = json!({"card": card, "hold": Uuid::nil(), "action": action, "merchant": "inn",
            "amount": "30", "seconds": seconds});
        let url = format!("{}/v1/streams/card_events/events", self.url);
        eventually("it is answered", || {
            let answer = self.client.post(&url).body(event.to_string()).send().ok()?;
            serde_json::from_str(&answer.error_for_status().ok()?.text().ok()?).ok()
        })
    }

    /// Returns when the hold expires, having checked that the ledger's time is the real one.
    #[track_caller]
    pub fn authorise(&self, card: u64, seconds: u64) -> Timestamp {
        let sent = Timestamp::from_unix_millis(real_time().unix_millis());
        let result = self.send(card, "authorise", seconds);
        let at: Timestamp = result["at"].as_str().expect("it is applied").parse().unwrap();
        assert!((sent..=real_time() + self.lead).contains(&at), "sent at {sent}: {result}");
        at + Duration::from_secs(seconds)
    }

    pub fn holds(&self, card: u64) -> bool {
        let path = format!("/v1/tables/cards/rows/{card}");
        let (_, row) = eventually("it is read", || self.try_get(&path).filter(|it| it.0 == 200));
        row.contains(r#""held":"30.00""#)
    }

    #[track_caller]
    pub fn expect_expiry(&self, card: u64, due: Timestamp) {
        eventually("the hold has expired", || (!self.holds(card)).then_some(()));
        assert!(real_time() >= due, "the hold of card {card} has expired before {due}");
    }

    pub fn expect_alert(&self, kind: &str, is_raised: bool) {
        let agrees =
            |(code, status): &(u16, String)| *code == 200 && status.contains(kind) == is_raised;
        eventually(kind, || self.try_get("/v1/status").filter(agrees));
    }
}
