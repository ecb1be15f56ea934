//! Transfers among a few wallets, whose answers depend on their order, and their serial model.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::blocking::Client;

use crate::site::{PATIENCE, eventually, json};

pub const WALLETS: u64 = 12;
pub const STARTING_BALANCE: i64 = 100;
const CLIENTS: usize = 6;

pub type Balances = BTreeMap<u64, i64>;

/// The payer, the payee and the amount of the transfer with this number.
fn transfer(number: usize) -> (u64, u64, i64) {
    let hash = (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
    let from = hash % WALLETS;
    (from, (from + 1 + hash / WALLETS % (WALLETS - 1)) % WALLETS, (hash >> 16) as i64 % 90 + 1)
}

pub fn event(number: usize) -> String {
    let (from, to, amount) = transfer(number);
    format!(
        r#"{{"id":"t-{number}","time":0,"from":{from},"to":{to},"amount":{amount},"currency":"USD"}}"#
    )
}

fn place_of(answer: &str) -> (u64, u64) {
    let answer = json(answer);
    (answer["epoch"].as_u64().unwrap(), answer["position"].as_u64().unwrap())
}

/// Every request that was sent, each under a key of its own, with its answer if it got one.
pub struct Traffic {
    answers: Mutex<Vec<Option<String>>>,
    client: Client,
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Traffic {
    pub fn new() -> Traffic {
        let client = Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        Traffic { answers: Mutex::default(), client }
    }

    /// Sends one copy of the transfer with this number, and returns any result.
    pub fn try_post(&self, url: &str, number: usize) -> Option<String> {
        let request = self.client.post(format!("{url}/v1/streams/transfers/events"));
        let request =
            request.header("Idempotency-Key", format!("key-{number}")).body(event(number));
        request.send().ok()?.error_for_status().ok()?.text().ok()
    }

    /// Sends a new transfer until it is answered, or `is_over`.
    fn send_one(&self, url: &str, is_over: &AtomicBool) {
        let number = {
            let mut answers = self.answers.lock();
            answers.push(None);
            answers.len() - 1
        };
        let look =
            || self.try_post(url, number).map(Some).or(is_over.load(Relaxed).then_some(None));
        let answer = eventually("a transfer is answered", look);
        self.answers.lock()[number] = answer;
    }

    /// Sends so many, one at a time, and returns the last one's epoch.
    pub fn send(&self, url: &str, count: usize) -> u64 {
        (0..count).for_each(|_| self.send_one(url, &AtomicBool::new(false)));
        self.last_epoch()
    }

    /// Keeps several requests under way until `work` is done.
    pub fn during<T>(&self, url: &str, work: impl FnOnce() -> T) -> T {
        let is_over = AtomicBool::new(false);
        std::thread::scope(|threads| {
            for _ in 0..CLIENTS {
                threads.spawn(|| {
                    while !is_over.load(Relaxed) {
                        self.send_one(url, &is_over);
                        std::thread::sleep(Duration::from_millis(5));
                    }
                });
            }
            let _ends = SetOnDrop(&is_over);
            work()
        })
    }

    /// Waits until so many more requests have been sent.
    pub fn await_more(&self, count: usize) {
        let goal = self.answers.lock().len() + count;
        eventually("requests are answered", || (self.answers.lock().len() >= goal).then_some(()));
    }

    /// Has the ledger complete a checkpoint, and returns its epoch.
    pub fn checkpoint(&self, url: &str) -> u64 {
        let ask = || {
            self.client
                .post(format!("{url}/v1/checkpoints?wait_ms=300000"))
                .send()
                .ok()?
                .error_for_status()
                .ok()
        };
        json(&eventually("it saves", ask).text().unwrap())["epoch"].as_u64().unwrap()
    }

    /// Reads a wallet, and returns the read's epoch.
    pub fn read(&self, url: &str) -> u64 {
        let request = self.client.post(format!("{url}/v1/reads"));
        let answer = request.body(r#"{"rows":[{"table":"wallets","key":1}]}"#).send().unwrap();
        json(&answer.text().unwrap())["epoch"].as_u64().unwrap()
    }

    pub fn get(&self, url: &str) -> String {
        self.client.get(url).send().unwrap().text().unwrap()
    }

    pub fn last_epoch(&self) -> u64 {
        self.answers.lock().iter().flatten().map(|answer| place_of(answer).0).max().unwrap_or(0)
    }

    /// The events that were answered in a later epoch, sorted.
    pub fn answered_after(&self, epoch: u64) -> Vec<String> {
        let answers = self.answers.lock();
        let is_later =
            |&number: &usize| answers[number].as_ref().is_some_and(|it| place_of(it).0 > epoch);
        let mut events = Vec::from_iter((0..answers.len()).filter(is_later).map(event));
        events.sort();
        events
    }

    /// Sends every request again, to a ledger that was restored as of `epoch`. One that was answered
    /// by then must get that very answer, and one that was answered later must run anew.
    pub fn retry_all(&self, url: &str, epoch: u64) {
        let before = self.answers.lock().clone();
        let retry = |number: usize| {
            let again = eventually("a retry is answered", || self.try_post(url, number));
            match &before[number] {
                Some(first) if place_of(first).0 <= epoch => assert_eq!(&again, first),
                Some(_) => assert!(place_of(&again).0 > epoch, "{again} after epoch {epoch}"),
                None => {}
            }
            self.answers.lock()[number] = Some(again);
        };
        std::thread::scope(|threads| {
            for client in 0..32 {
                let numbers = (client..before.len()).step_by(32);
                threads.spawn(move || numbers.for_each(retry));
            }
        });
    }

    /// Checks the answers up to `epoch` against the serial run, and returns what an export of that
    /// epoch must be.
    pub fn serial_run(&self, epoch: u64) -> (u64, Balances, usize) {
        let answers = self.answers.lock().clone().into_iter().enumerate();
        let answers =
            answers.filter_map(|(number, it)| Some((place_of(it.as_ref()?), (number, it?))));
        let answers = BTreeMap::from_iter(answers.filter(|(place, _)| place.0 <= epoch));
        let mut balances = Balances::from_iter((0..WALLETS).map(|id| (id, STARTING_BALANCE)));
        for (number, answer) in answers.values() {
            let ((from, to, amount), answer) = (transfer(*number), json(answer));
            if balances[&from] < amount {
                assert_eq!(answer["reason"], "insufficient_funds", "{answer}");
                continue;
            }
            balances.extend([(from, balances[&from] - amount), (to, balances[&to] + amount)]);
            assert_eq!(answer["balance"], balances[&from], "{answer}");
        }
        (epoch, balances, answers.len())
    }
}
