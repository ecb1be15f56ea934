//! Events come to the same in a frame as one at a time, however they are cut into frames.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::{
    Declaration, EventHead, EventPayload, Frame, FrameCall, FrameGuard, FrameSettings, LedgerTime,
    Misfit, PackedKeys, Progress, Ruling, Slot, StreamId, Unguarded, table_of,
};
use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Note {
    count: u64,
    text: String,
}

const NOTES: Table<u64, Note> = Table::new("notes", &["id"]);
const LEASES: Table<u64, Note> = Table::new("leases", &["id"]).expires_after(LIFETIME);
const LIFETIME: Duration = Duration::from_millis(3);

/// Does what its number says.
#[derive(Deserialize)]
struct Step {
    number: u64,
}

impl Step {
    fn choice(&self, index: u64, choices: u64) -> u64 {
        xxh3_64(&(self.number << 8 | index).to_le_bytes()) % choices
    }
}

impl Event for Step {
    type Output = String;

    fn declare(&self, keys: &mut Keys) {
        keys.read(NOTES, &self.choice(0, 5)).read_write(NOTES, &self.choice(1, 5));
        keys.read_write(LEASES, &self.choice(2, 20));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<String, Rejection> {
        let (note, lease) = (self.choice(1, 5), self.choice(2, 20));
        let read = transaction.get(NOTES, &self.choice(0, 5));
        let seen = format!("{read:?} {:?}", transaction.get(LEASES, &lease));
        let count = read.map_or(0, |row| row.count) + self.choice(3, 2);
        let row = Note { count, text: "é".repeat(self.choice(4, 2) as usize * 70) };
        match self.choice(5, 5) {
            0 => transaction.delete(NOTES, &note),
            1 => transaction.put(LEASES, &lease, &row),
            2 => transaction.delete(LEASES, &lease),
            _ => transaction.put(NOTES, &note, &row),
        }
        match self.choice(6, 6) {
            0 => Err("aborted".into()),
            1 => Err(Rejection::new("refused").with_detail(seen).keeping_writes()),
            _ => Ok(seen),
        }
    }
}

fn application() -> Application {
    let builder = Application::builder("steps", 1).table(NOTES).table(LEASES);
    builder.stream::<Step>("steps", 1).parse_ahead::<Step>().build().unwrap()
}

/// Stored rows, and a frame that is used again and again.
struct Ledger {
    application: Arc<Application>,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    frame: Frame,
    slots: BTreeMap<Vec<u8>, Slot>,
    settings: FrameSettings,
}

impl Ledger {
    fn new() -> Ledger {
        let application = Arc::new(application());
        Ledger {
            frame: Frame::new(application.clone()),
            application,
            rows: BTreeMap::new(),
            slots: BTreeMap::new(),
            settings: FrameSettings { transaction_bytes: usize::MAX, ..FrameSettings::default() },
        }
    }

    fn load(&mut self, numbers: &[u64]) {
        let Ledger { application, rows, frame, slots, settings } = self;
        frame.begin(*settings);
        slots.clear();
        let mut declaration = Declaration::default();
        for &number in numbers {
            let event = json!({ "number": number }).to_string();
            application.declare(
                StreamId(0),
                EventPayload::Value(event.as_bytes()),
                &mut declaration,
            );
            let uses = Vec::from_iter(PackedKeys(declaration.packed()).map(|(key, _)| {
                let add = || frame.add_row(table_of(key), rows.get(key).map(Vec::as_slice));
                *slots.entry(key.to_vec()).or_insert_with(add)
            }));
            frame.add_event(head(number), declaration.packed(), uses).unwrap();
        }
    }

    /// Stores what the frame has changed, and returns each event's result and digest.
    fn store(&mut self) -> Vec<(Value, u128)> {
        for (key, &slot) in self.slots.iter().filter(|(_, slot)| self.frame.is_changed(**slot)) {
            match self.frame.row(slot) {
                Some(row) => self.rows.insert(key.clone(), row.to_vec()),
                None => self.rows.remove(key),
            };
        }
        let result = |event| {
            let members = self.frame.outcome(event).read().unwrap().members();
            (serde_json::from_str(&format!("{{{members}}}")).unwrap(), self.frame.digest(event))
        };
        (0..self.frame.applied()).map(result).collect()
    }

    fn apply(&mut self, guard: &impl FrameGuard) -> Progress {
        self.frame.apply(usize::MAX, usize::MAX, None, guard)
    }
}

fn head(position: u64) -> EventHead {
    EventHead { stream: StreamId(0), position, partition: 0, offset: 0 }
}

#[test]
fn results_digests_and_rows_do_not_depend_on_the_cuts() {
    let (mut harness, mut ledgers) = (Harness::new(application()), [(); 3].map(|()| Ledger::new()));
    for epoch in 0..20 {
        let numbers = Vec::from_iter(epoch * 30..epoch * 30 + 30);
        let send = |number| harness.send("steps", json!({ "number": number }).to_string());
        let expected = Vec::from_iter(numbers.iter().map(send));
        harness.pass_time(Duration::from_millis(1));
        let mut all = Vec::new();
        for (ledger, events) in ledgers.iter_mut().zip([1, 7, 30]) {
            ledger.settings.time = LedgerTime(epoch);
            let mut results = Vec::new();
            for cut in numbers.chunks(events) {
                ledger.load(cut);
                if events == 7 {
                    assert_eq!(ledger.frame.prepare(&Unguarded), Progress::Done);
                }
                assert_eq!(ledger.apply(&Unguarded), Progress::Done);
                results.extend(ledger.store());
            }
            assert!(results.iter().map(|(result, _)| result).eq(&expected), "epoch {epoch}");
            all.push((results, ledger.rows.clone()));
        }
        assert!(all.iter().all(|run| *run == all[0]), "epoch {epoch}");
    }
}

#[test]
fn a_full_frame_stops_between_events_and_can_go_on() {
    let (mut whole, mut stopped) = (Ledger::new(), Ledger::new());
    let numbers = Vec::from_iter(0..50);
    whole.load(&numbers);
    assert_eq!(whole.apply(&Unguarded), Progress::Done);
    stopped.load(&numbers);
    assert_eq!(stopped.frame.apply(50, 0, None, &Unguarded), Progress::Full);
    assert_eq!(stopped.frame.applied(), 1);
    assert_eq!(stopped.frame.apply(20, usize::MAX, None, &Unguarded), Progress::Done);
    assert_eq!(stopped.frame.applied(), 20);
    assert_eq!(stopped.apply(&Unguarded), Progress::Done);
    assert_eq!(stopped.store(), whole.store());
}

#[test]
fn the_guard_rejects_or_holds_an_event() {
    struct Rulings;
    impl FrameGuard for Rulings {
        fn enter(&self, call: &FrameCall) -> Ruling {
            [Ruling::Run, Ruling::Reject, Ruling::Hold][call.head.position as usize]
        }

        fn leave(&self) -> bool {
            true
        }
    }

    let mut ledger = Ledger::new();
    ledger.load(&[0, 1, 2]);
    assert_eq!(ledger.frame.prepare(&Rulings), Progress::Done);
    assert_eq!(ledger.apply(&Rulings), Progress::Held);
    assert_eq!((ledger.frame.applied(), ledger.frame.writes(1).count()), (2, 0));
    assert_eq!(ledger.store()[1].0["reason"], "poison");
}

#[test]
fn an_event_with_the_wrong_slots_is_refused() {
    let mut ledger = Ledger::new();
    ledger.load(&[0]);
    let mut declaration = Declaration::default();
    let event = EventPayload::Value(br#"{"number":0}"#);
    ledger.application.declare(StreamId(0), event, &mut declaration);
    let keys = declaration.keys().len();
    for slots in [vec![Slot(0); keys - 1], vec![Slot(0); keys + 1], vec![Slot(9); keys]] {
        assert_eq!(ledger.frame.add_event(head(1), declaration.packed(), slots), Err(Misfit));
    }
    assert_eq!((ledger.apply(&Unguarded), ledger.frame.applied()), (Progress::Done, 1));
}

#[test]
fn other_threads_can_read_a_frame_that_has_run() {
    let mut ledger = Ledger::new();
    ledger.load(&Vec::from_iter(0..20));
    assert_eq!(ledger.apply(&Unguarded), Progress::Done);
    let (frame, digest) = (Arc::new(ledger.frame), |frame: &Frame| frame.digest(19));
    let shared = frame.clone();
    assert_eq!(std::thread::spawn(move || digest(&shared)).join().unwrap(), digest(&frame));
}
