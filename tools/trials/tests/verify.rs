//! `verify` passes a correct ledger, and catches every fault that is planted in one.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_trials::Stream;
use ledgerline_trials::model::{Event, Model, SerialPosition};
use ledgerline_trials::verify::recording::{self, Recorder};
use ledgerline_trials::verify::{
    Checked, History, Promise, Record, SerialRun, Snapshot, Violation,
};
use serde_json::{Value, json};
use tempfile::TempDir;

const LAST_EPOCH: u64 = 9;

/// What a correct ledger would show after the conformance vectors.
struct Evidence {
    /// By stream.
    inputs: [Vec<Record>; 3],
    results: [Vec<Record>; 3],
    /// Holds the snapshots `genesis` and `final`.
    folder: TempDir,
    verdicts: Vec<SerialPosition>,
}

fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

impl Evidence {
    fn correct() -> Evidence {
        let (inputs, results, verdicts) = Default::default();
        let mut evidence = Evidence { inputs, results, verdicts, folder: TempDir::new().unwrap() };
        let lines = fs::read_to_string(vectors().join("events.jsonl")).unwrap();
        for (number, line) in (0..).zip(lines.lines()) {
            evidence.add(number, &serde_json::from_str(line).unwrap());
        }
        for (name, epoch) in [("genesis", 0), ("final", LAST_EPOCH)] {
            let copy = evidence.folder.path().join(name);
            fs::create_dir(&copy).unwrap();
            for file in fs::read_dir(vectors().join(name)).unwrap().map(Result::unwrap) {
                fs::write(copy.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
            }
            fs::write(copy.join("snapshot.json"), format!(r#"{{"epoch":{epoch}}}"#)).unwrap();
        }
        evidence
    }

    fn add(&mut self, number: u64, vector: &Value) {
        let stream = Stream::named(vector["topic"].as_str().unwrap()).unwrap();
        let value = vector["value"].as_str().unwrap_or("");
        let mut result = vector["expect"].clone();
        // Offsets and positions have gaps, as they may.
        result["offset"] = json!(number);
        result["epoch"] = json!(1 + number / 10);
        result["position"] = json!(number % 10 * 2);
        let mut key = Vec::new();
        if Event::parse(stream, value.as_bytes()).is_some() {
            // One vector has JSON that libraries refuse, so the id is cut out by hand.
            let spelled = value.split_once(r#""id":""#).and_then(|(_, rest)| rest.split_once('"'));
            let id = spelled.map_or("j2", |(id, _)| id);
            (result["id"], key) = (json!(id), id.into());
        }
        let offset = Some(number);
        self.inputs[stream as usize].push(Record { offset, key: vec![], value: value.into() });
        self.results[stream as usize].push(Record {
            offset,
            key,
            value: result.to_string().into(),
        });
    }

    fn transfers(&mut self) -> &mut Vec<Record> {
        &mut self.results[Stream::Transfers as usize]
    }

    /// Changes fields of an event's first result. Null removes a field.
    fn alter(&mut self, id: &str, changes: Value) {
        let mut results = self.results.iter_mut().flatten();
        let record = results.find(|record| record.key == id.as_bytes()).unwrap();
        let mut result: Value = serde_json::from_slice(&record.value).unwrap();
        let fields = result.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        record.value = result.to_string().into();
    }

    fn edit(&mut self, file: &str, from: &str, to: &str) {
        let path = self.folder.path().join(file);
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.contains(from), "{file} lacks {from}");
        fs::write(path, text.replacen(from, to, 1)).unwrap();
    }

    fn snapshot(&self, name: &str) -> Snapshot {
        Snapshot::open(&self.folder.path().join(name)).unwrap()
    }

    fn replay(&self) -> anyhow::Result<SerialRun> {
        let history = |stream: Stream| History {
            name: stream.name().into(),
            stream,
            inputs: Box::new(self.inputs[stream as usize].clone().into_iter()),
            results: Box::new(self.results[stream as usize].clone().into_iter()),
        };
        let mut run = SerialRun::new(Model::load(&vectors().join("genesis"))?);
        run.allow_poison_at(self.verdicts.clone());
        let snapshots = vec![self.snapshot("final"), self.snapshot("genesis")];
        run.replay(Stream::ALL.map(history).into(), snapshots, |_| ())?;
        Ok(run)
    }
}

type Fault = (&'static str, fn(&mut Evidence));

fn assert_caught(promise: Promise, faults: &[Fault]) {
    for (name, plant) in faults {
        let mut evidence = Evidence::correct();
        plant(&mut evidence);
        let error = evidence.replay().err().unwrap_or_else(|| panic!("missed: {name}"));
        let broken = error.downcast_ref::<Violation>().map(|violation| violation.promise);
        assert_eq!(broken, Some(promise), "{name}: {error:#}");
    }
}

#[test]
fn a_correct_ledger_passes() {
    let evidence = Evidence::correct();
    let Checked { events, snapshots, .. } = evidence.replay().unwrap().checked();
    assert_eq!((events as usize, snapshots), (evidence.inputs.iter().flatten().count(), 2));
}

#[test]
fn a_record_in_a_registrys_format_is_not_judged_and_not_called_a_broken_contract() {
    let sides: [fn(&mut Evidence) -> &mut Vec<Record>; 2] =
        [|evidence| &mut evidence.inputs[Stream::Transfers as usize], Evidence::transfers];
    for side in sides {
        let mut evidence = Evidence::correct();
        side(&mut evidence)[0].value = b"\0\0\0\0\x07\0\x0a\x02t1".into();
        let error = evidence.replay().err().unwrap();
        assert!(!error.is::<Violation>(), "{error:#}");
        assert!(format!("{error:#}").contains("reads only plain JSON"), "{error:#}");
    }
    assert_caught(Promise::ResultForm, &[("zeros", |it| it.transfers()[0].value.fill(0))]);
}

#[test]
fn lost_repeated_and_reordered_results_are_caught() {
    let faults: [Fault; 7] = [
        ("one is lost", |ledger| drop(ledger.transfers().remove(3))),
        ("the last is lost", |ledger| drop(ledger.transfers().pop())),
        ("a partition has none", |ledger| ledger.transfers().clear()),
        ("the last is repeated", |ledger| {
            let last = ledger.transfers().len() - 1;
            ledger.transfers().extend_from_within(last..);
        }),
        ("two are swapped", |ledger| ledger.transfers().swap(3, 4)),
        ("one names another offset", |ledger| ledger.alter("t1", json!({"offset": 1}))),
        ("an aborted input has one", |ledger| drop(ledger.inputs[0].remove(3))),
    ];
    assert_caught(Promise::OneResultEach, &faults);
}

#[test]
fn results_of_the_wrong_form_are_caught() {
    let faults: [Fault; 11] = [
        ("not JSON", |ledger| ledger.transfers()[0].value.truncate(20)),
        ("no key", |ledger| ledger.transfers()[0].key.clear()),
        ("another key", |ledger| ledger.transfers()[0].key.push(b'1')),
        ("a key on a malformed one", |ledger| ledger.transfers()[3].key.push(b'1')),
        ("an id on a malformed one", |ledger| ledger.alter("", json!({"id": "t1"}))),
        ("another id", |ledger| ledger.alter("t1", json!({"id": "t2"}))),
        ("no epoch", |ledger| ledger.alter("t1", json!({"epoch": null}))),
        ("a position out of range", |ledger| ledger.alter("t1", json!({"position": u64::MAX}))),
        ("applied with no balance", |ledger| ledger.alter("t1", json!({"balance": null}))),
        ("applied with a reason", |ledger| ledger.alter("t1", json!({"reason": "duplicate"}))),
        ("rejected with a balance", |ledger| ledger.alter("s1", json!({"balance": 1}))),
    ];
    assert_caught(Promise::ResultForm, &faults);
}

#[test]
fn a_broken_serial_order_is_caught() {
    let faults: [Fault; 2] = [
        ("two topics share a place", |ledger| ledger.alter("p1", json!({"position": 0}))),
        ("a partition goes back", |ledger| ledger.alter("s2", json!({"epoch": 1}))),
    ];
    assert_caught(Promise::SerialOrder, &faults);
}

#[test]
fn results_that_no_serial_run_gives_are_caught() {
    let faults: [Fault; 5] = [
        ("a balance is off by one", |ledger| ledger.alter("p1", json!({"balance": 8301}))),
        ("a later rule's reason", |ledger| {
            ledger.alter("s2", json!({"reason": "unknown_account"}))
        }),
        ("an overdraft", |ledger| {
            ledger.alter("f1", json!({"status": "applied", "balance": 0, "reason": null}));
        }),
        ("a sound event is malformed", |ledger| ledger.alter("s1", json!({"reason": "malformed"}))),
        ("a refund before its payment", |ledger| ledger.alter("r1", json!({"position": 1}))),
    ];
    assert_caught(Promise::SerialResults, &faults);
}

#[test]
fn snapshots_that_differ_from_the_serial_run_are_caught() {
    const OLD_ENTRY: &str = "old-no,payment,insufficient_funds,1,3,900,900,0\n";
    let faults: [Fault; 8] = [
        ("it claims a later epoch", |ledger| ledger.edit("genesis/snapshot.json", "0", "1")),
        ("it claims an earlier epoch", |ledger| ledger.edit("final/snapshot.json", "9", "2")),
        ("a row is missing", |ledger| ledger.edit("final/entries.csv", OLD_ENTRY, "")),
        ("a row is invented", |ledger| ledger.edit("final/limits.csv", "\n", "\n77,1,1,1\n")),
        ("one row is repeated, and another missing", |ledger| {
            ledger.edit("final/entries.csv", "old-move,transfer,applied,1,3,10,9,0\n", OLD_ENTRY);
        }),
        ("a cell is wrong", |ledger| ledger.edit("genesis/limits.csv", ",400", ",401")),
        ("a file is missing", |ledger| {
            fs::remove_file(ledger.folder.path().join("final/limits.csv")).unwrap();
        }),
        ("money has moved", |ledger| {
            ledger.edit("genesis/merchants.csv", "1,USD,0", "1,USD,1");
            ledger.edit("genesis/merchants.csv", "3,USD,50", "3,USD,49");
        }),
    ];
    assert_caught(Promise::Snapshots, &faults);
}

#[test]
fn money_made_or_lost_is_caught() {
    let faults: [Fault; 2] = [
        ("half a transfer", |ledger| ledger.edit("genesis/wallets.csv", ",10000\n", ",9000\n")),
        ("an FX position grows", |ledger| ledger.edit("genesis/fx_positions.csv", "500", "501")),
    ];
    assert_caught(Promise::MoneyConserved, &faults);
}

#[test]
fn a_final_snapshot_older_than_a_result_is_caught() {
    let evidence = Evidence::correct();
    let mut run = evidence.replay().unwrap();
    run.check_final(&evidence.snapshot("final")).unwrap();
    let error = run.check_final(&evidence.snapshot("genesis")).unwrap_err();
    assert!(error.to_string().contains("was seen before it"), "{error}");
}

#[test]
fn a_recording_is_checked_unless_results_were_lost() {
    let folder = TempDir::new().unwrap();
    let mut recorder = Recorder::create(folder.path(), Stream::Refunds).unwrap();
    for position in 0..5_000 {
        let result = json!({
            "offset": 0, "epoch": 1, "position": position,
            "status": "rejected", "reason": "malformed",
        });
        recorder.sending(b"{}").unwrap();
        recorder.answered(result.to_string().as_bytes()).unwrap();
    }
    drop(recorder);
    let mut run = SerialRun::new(Model::default());
    run.replay(recording::histories(folder.path()).unwrap(), vec![], |_| ()).unwrap();
    assert_eq!(run.checked().events, 5_000);

    Recorder::create(folder.path(), Stream::Refunds).unwrap().in_doubt().unwrap();
    assert!(recording::histories(folder.path()).is_err());
}

fn rejected(position: u64, reason: &str) -> String {
    json!({"epoch": 1, "position": position, "status": "rejected", "reason": reason}).to_string()
}

fn replay(histories: Vec<History>) -> anyhow::Result<u64> {
    let mut run = SerialRun::new(Model::default());
    run.replay(histories, vec![], |_| ()).map(|()| run.checked().events)
}

fn broken_promise<T>(outcome: anyhow::Result<T>) -> Option<Promise> {
    outcome.err()?.downcast_ref::<Violation>().map(|violation| violation.promise)
}

#[test]
fn a_recording_of_many_clients_needs_few_files_and_each_clients_order_is_still_checked() {
    const CLIENTS: u64 = 1_200;
    let folder = TempDir::new().unwrap();
    let record = |positions: &[u64], is_answered: bool| {
        let mut recorder = Recorder::create(folder.path(), Stream::Refunds).unwrap();
        for position in positions {
            recorder.sending(b"{}").unwrap();
            if is_answered {
                recorder.answered(rejected(*position, "malformed").as_bytes()).unwrap();
            }
        }
    };
    (0..CLIENTS).for_each(|client| record(&[client, CLIENTS + client], true));
    let histories = recording::histories(folder.path()).unwrap();
    assert!(histories.len() < 100, "{} histories are open at once", histories.len());
    assert_eq!(replay(histories).unwrap(), 2 * CLIENTS);

    let check = || recording::histories(folder.path()).and_then(replay);
    record(&[9_001, 9_000], true);
    assert_eq!(broken_promise(check()), Some(Promise::SerialOrder));
    record(&[9_002], false);
    assert_eq!(broken_promise(check()), Some(Promise::OneResultEach));
}

#[test]
fn an_event_over_a_mebibyte_is_too_large_and_no_other_is() {
    let feed = |value: Vec<u8>| Box::new(vec![Record { value, ..Record::default() }].into_iter());
    let judge = |(inputs, results)| {
        replay(vec![History { name: "large".into(), stream: Stream::Refunds, inputs, results }])
    };
    for (bytes, right, wrong) in
        [(1 << 20, "malformed", "too_large"), ((1 << 20) + 1, "too_large", "malformed")]
    {
        let sent = |reason| (feed(vec![b' '; bytes]) as _, feed(rejected(0, reason).into()) as _);
        let posted = |reason| {
            let record =
                format!(r#"{{"event":"","event_bytes":{bytes},"result":{}}}"#, rejected(0, reason));
            ledgerline_trials::verify::posted::feeds(feed(record.into()))
        };
        assert_eq!((judge(sent(right)).unwrap(), judge(posted(right)).unwrap()), (1, 1));
        assert_eq!(broken_promise(judge(sent(wrong))), Some(Promise::SerialResults));
        assert_eq!(broken_promise(judge(posted(wrong))), Some(Promise::SerialResults));
    }
}

#[test]
fn foreign_records_are_left_out_and_a_repeat_of_the_ledgers_own_is_not() {
    let result = br#"{"offset":0,"epoch":1,"position":0,"id":"x","status":"applied","balance":1}"#;
    let mut sieve = ledgerline_trials::verify::Sieve::default();
    let records = [
        (0, None::<&[u8]>, &b"junk"[..], false),
        // A stand-in's results bear no signature.
        (1, None, result, true),
        (2, Some(b"1,2,0"), result, true),
        (3, None, b"a garbled result", true),
        (4, None, result, false),
        (5, Some(b"1,2,0"), result, true),
        (6, None, result, true),
        // Kafka has lost that batch.
        (5, None, result, false),
        (6, None, result, false),
    ];
    for (offset, signature, value, is_result) in records {
        assert_eq!(sieve.is_result(offset, signature, value), is_result, "at offset {offset}");
    }
}

#[test]
fn an_event_may_be_rejected_as_poison_only_by_a_verdict_and_then_changes_no_table() {
    let mut evidence = Evidence::correct();
    let event = r#"{"id":"odd","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}"#;
    let expect = json!({"status": "rejected", "reason": "poison"});
    evidence
        .add(LAST_EPOCH * 10 - 1, &json!({"topic": "transfers", "value": event, "expect": expect}));
    for has_id in [true, false] {
        if !has_id {
            evidence.alter("odd", json!({"id": null}));
            evidence.transfers().last_mut().unwrap().key.clear();
        }
        evidence.verdicts = vec![SerialPosition { epoch: LAST_EPOCH, position: 17 }];
        let error = evidence.replay().err().unwrap();
        assert_eq!(error.downcast_ref::<Violation>().unwrap().promise, Promise::SerialResults);
        evidence.verdicts = vec![SerialPosition { epoch: LAST_EPOCH, position: 18 }];
        evidence.replay().unwrap();
    }
}
