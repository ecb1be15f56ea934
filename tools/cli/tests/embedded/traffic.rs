//! Concurrent clients whose every result is held to the serial model, also across crashes.
//!
//! One client sends the standard load. The others move money within pairs of wallets of their own,
//! so their events commute with everybody else's. The model therefore needs only each client's own
//! order, which is known even for events whose results were lost.

use std::fs::OpenOptions;
use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, RwLock};

use ledgerline_trials::Stream;
use ledgerline_trials::load::{Accounts, Generator, Load};
use ledgerline_trials::model::{Answer, Model, Outcome, Reason, SerialPosition};
use rand::random_range;
use reqwest::StatusCode;
use serde_json::json;

use crate::support::{Client, Site, eventually, json, transfer};

const PAIRS: u64 = 3;
const PAIR_BALANCE: u64 = 1_000;

/// A batch for one stream.
type Batch = (Stream, Vec<String>);

pub struct Traffic {
    accounts: Accounts,
    model: Mutex<Model>,
    /// `None` while the ledger is down.
    client: RwLock<Option<Client>>,
    standard_batches: AtomicU64,
    newest_epoch: AtomicU64,
    ending: AtomicBool,
    /// Whether one more client asks for checkpoints without a pause.
    pub takes_checkpoints: bool,
    /// Batches that were sent again, because their first results were lost.
    pub resent_batches: AtomicU64,
}

impl Traffic {
    /// Writes the site's starting tables.
    pub fn new(site: &Site) -> Traffic {
        let accounts = Accounts::new(20_000).unwrap();
        accounts.write_tables(&site.tables()).unwrap();
        let wallets = OpenOptions::new().append(true).open(site.tables().join("wallets.csv"));
        let mut wallets = wallets.unwrap();
        for wallet in (0..PAIRS).flat_map(pair) {
            writeln!(wallets, "{wallet},USD,{PAIR_BALANCE}").unwrap();
        }
        Traffic {
            accounts,
            model: Mutex::new(Model::load(&site.tables()).unwrap()),
            client: RwLock::default(),
            standard_batches: AtomicU64::default(),
            newest_epoch: AtomicU64::default(),
            ending: AtomicBool::default(),
            takes_checkpoints: true,
            resent_batches: AtomicU64::default(),
        }
    }

    pub fn aim_at(&self, client: Option<&Client>) {
        *self.client.write().unwrap() = client.cloned();
    }

    /// Sends, reads and takes checkpoints for as long as `scenario` runs, which must leave the
    /// ledger up. Afterwards every event has its result.
    pub fn during<T>(&self, scenario: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let _end = SetOnDrop(&self.ending);
            scope.spawn(|| self.send_standard_load());
            for number in 0..PAIRS {
                scope.spawn(move || self.send_within_pair(number));
            }
            scope.spawn(|| self.repeat(|| self.read_pairs()));
            if self.takes_checkpoints {
                scope.spawn(|| {
                    self.repeat(|| drop(self.post("/v1/checkpoints?wait_ms=300000", "")))
                });
            }
            scenario()
        })
    }

    /// Waits until this many more batches of the standard load have their results.
    pub fn let_flow(&self, batches: u64) {
        let goal = self.standard_batches.load(SeqCst) + batches;
        eventually("results flow", || {
            assert!(!self.ending.load(SeqCst), "a client failed");
            (self.standard_batches.load(SeqCst) >= goal).then_some(())
        });
    }

    /// The highest epoch in any result so far.
    pub fn newest_epoch(&self) -> u64 {
        self.newest_epoch.load(SeqCst)
    }

    pub fn assert_tables_equal_the_serial_run(&self, site: &Site) {
        let (snapshot, _) = site.export();
        let comparison = self.model.lock().unwrap().compare(snapshot.path()).unwrap();
        assert_eq!(comparison.differences, [""; 0]);
    }

    fn repeat(&self, mut step: impl FnMut()) {
        let _end = SetOnDrop(&self.ending);
        while !self.ending.load(SeqCst) {
            step();
        }
    }

    fn send_standard_load(&self) {
        let mut generator = Generator::new(self.accounts, Load::STANDARD, rand::random()).unwrap();
        let (mut time_ms, mut last_place) = (0, None);
        self.repeat(|| {
            time_ms += 500;
            let drafts: Vec<_> =
                (0..random_range(1..4000)).map(|_| generator.next(time_ms)).collect();
            for stream in Stream::ALL {
                let events = drafts.iter().filter(|it| it.stream == stream).map(|it| it.json());
                self.send((stream, events.collect()), &mut last_place);
                self.standard_batches.fetch_add(1, SeqCst);
            }
        });
    }

    fn send_within_pair(&self, number: u64) {
        let (mut sent, mut last_place) = (0, None);
        self.repeat(|| {
            let events = (0..random_range(1..200)).map(|_| {
                sent += 1;
                let [from, to] = [0, 1].map(|side| pair(number)[(sent + side) % 2]);
                transfer(&format!("pair-{number}-{sent}"), from, to, random_range(1..PAIR_BALANCE))
            });
            self.send((Stream::Transfers, events.collect()), &mut last_place);
        });
    }

    /// A batch that is sent again may find that a first part of it took effect, and no other part.
    fn send(&self, (stream, events): Batch, last_place: &mut Option<SerialPosition>) {
        let path = format!("/v1/streams/{}/batch", stream.name());
        let (results, was_in_doubt) = self.post(&path, &events.join("\n"));
        let answers: Vec<_> =
            results.lines().map(|it| Answer::parse(it.as_bytes()).unwrap()).collect();
        assert_eq!(answers.len(), events.len());
        self.resent_batches.fetch_add(was_in_doubt.into(), SeqCst);

        let mut model = self.model.lock().unwrap();
        let mut took_effect_before = was_in_doubt;
        for (event, answer) in events.iter().zip(answers) {
            took_effect_before &= answer.outcome == Outcome::Rejected(Reason::Duplicate);
            let expected = model.run(stream, event.as_bytes());
            assert!(took_effect_before || answer.outcome == expected, "{event}: {answer:?}");
            assert!(last_place.replace(answer.place) < Some(answer.place), "{answer:?} is early");
            self.newest_epoch.fetch_max(answer.place.epoch, SeqCst);
        }
    }

    fn read_pairs(&self) {
        let wallets = (0..PAIRS).flat_map(pair);
        let rows: Vec<_> = wallets.map(|key| json!({"table": "wallets", "key": key})).collect();
        let seen_before = self.newest_epoch();
        let found = json(&self.post("/v1/reads", &json!({ "rows": rows }).to_string()).0);
        assert!(found["epoch"].as_u64().unwrap() >= seen_before, "{found} is stale");
        for pair in found["rows"].as_array().unwrap().chunks(2) {
            let money: u64 = pair.iter().map(|row| row["balance"].as_u64().unwrap()).sum();
            assert_eq!(money, 2 * PAIR_BALANCE, "{found} shows part of a transaction");
        }
    }

    /// Posts until the answer is 200, and says whether an earlier try may have taken effect.
    fn post(&self, path: &str, body: &str) -> (String, bool) {
        let mut was_in_doubt = false;
        let body = eventually("the ledger answers", || {
            let client = self.client.read().unwrap().clone()?;
            match client.try_post(path, body.to_owned()) {
                Ok((StatusCode::OK, body)) => return Some(body),
                Ok((StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _)) => {}
                Ok((StatusCode::GATEWAY_TIMEOUT, _)) | Err(_) => was_in_doubt = true,
                Ok((status, body)) => panic!("{status}: {body}"),
            }
            None
        });
        (body, was_in_doubt)
    }
}

fn pair(number: u64) -> [u64; 2] {
    [101 + 2 * number, 102 + 2 * number]
}

/// Ends the traffic also when a check panics.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
