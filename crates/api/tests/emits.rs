//! What transactions emit and change, as a harness shows it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::{MAX_EMIT_BYTES, MAX_EMITS, MAX_EMITTED_BYTES};
use ledgerline_api::{
    Application, ApplicationBuilder, Change, Event, Harness, Keys, Output, Rejection, Table,
    Transaction,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Count {
    count: u64,
}

const COUNTS: Table<u64, Count> =
    Table::new("counts", &["id"]).expires_after(Duration::from_secs(10));
const NOTICES: Output<Count> = Output::new("notices");
const BLOBS: Output<usize> = Output::encoded_by("blobs", |&bytes, out| out.resize(bytes, 0xff));
const UNDECLARED: Output<Count> = Output::new("undeclared");
/// JSON has only text as the key of a map.
const MAPS: Output<BTreeMap<(u8, u8), u8>> = Output::new("maps");

#[derive(Default, Deserialize)]
#[serde(default)]
struct Add {
    id: Option<u64>,
    by: u64,
    /// How many, and how large each is.
    blobs: (usize, usize),
    then: String,
}

impl Event for Add {
    type Output = ();

    fn id(&self) -> Option<impl std::fmt::Display> {
        self.id
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(COUNTS, &1);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let count = Count { count: transaction.get_or_default(COUNTS, &1).count + self.by };
        transaction.put(COUNTS, &1, &Count { count: 999 });
        transaction.put(COUNTS, &1, &count);
        transaction.emit_with_headers(NOTICES, 7, &count, &[("trace", b"\xff"), ("trace", b"")]);
        (0..self.blobs.0).for_each(|_| transaction.emit(BLOBS, "", &self.blobs.1));
        match self.then.as_str() {
            "abort" => return Err("aborted".into()),
            "refuse" => return Err(Rejection::new("refused").keeping_writes()),
            "panic" => panic!("on purpose"),
            "delete" => transaction.delete(COUNTS, &1),
            "undeclared" => transaction.emit(UNDECLARED, 1, &count),
            "map" => transaction.emit(MAPS, 1, &BTreeMap::from([((1, 2), 3)])),
            "forge" => {
                transaction.emit_with_headers(NOTICES, 1, &count, &[("ledgerline-epoch", b"1")])
            }
            _ => {}
        }
        Ok(())
    }
}

fn builder(version: u32) -> ApplicationBuilder {
    let builder = Application::builder("emits", version).table(COUNTS).stream::<Add>("adds", 1);
    builder.once_per_id("adds", Duration::from_secs(60))
}

fn harness() -> Harness {
    Harness::new(builder(1).output(NOTICES, 2).output(BLOBS, 1).output(MAPS, 1).build().unwrap())
}

fn send(ledger: &mut Harness, event: Value) -> Value {
    ledger.send("adds", event.to_string())
}

#[test]
fn records_come_in_order_with_their_keys_and_headers_and_once_for_an_id() {
    let mut ledger = harness();
    send(&mut ledger, json!({ "id": 1, "by": 2, "blobs": [1, 3] }));
    assert_eq!(send(&mut ledger, json!({ "id": 1, "by": 2 }))["repeat"], true);
    assert_eq!(send(&mut ledger, json!({ "by": 3, "then": "refuse" }))["reason"], "refused");

    let notices = ledger.take_emitted(NOTICES);
    assert_eq!(
        Vec::from_iter(notices.iter().map(|it| it.json())),
        [json!({"count": 2}), json!({"count": 5})]
    );
    assert_eq!(notices[0].key, "7");
    assert_eq!(notices[0].headers, [("trace".into(), vec![0xff]), ("trace".into(), vec![])]);
    assert_eq!(ledger.take_emitted(BLOBS)[0].value, [0xff; 3]);
    assert_eq!(ledger.take_emitted(NOTICES), []);
}

#[test]
fn an_abort_or_a_bad_emit_rejects_its_event_alone_and_leaves_nothing() {
    let fits = MAX_EMITTED_BYTES / MAX_EMIT_BYTES;
    for (event, reason, detail) in [
        (json!({ "then": "abort" }), "aborted", ""),
        (json!({ "then": "panic" }), "panicked", "on purpose"),
        (json!({ "then": "undeclared" }), "undeclared_access", "no output undeclared"),
        (json!({ "then": "map" }), "encoding_failed", "a record for maps"),
        (json!({ "then": "forge" }), "encoding_failed", "`ledgerline-`"),
        (json!({ "blobs": [MAX_EMITS, 0] }), "too_large", "over 10000 records"),
        (json!({ "blobs": [1, MAX_EMIT_BYTES + 1] }), "too_large", "a record for blobs"),
        (json!({ "blobs": [fits, MAX_EMIT_BYTES], "then": "refuse" }), "too_large", "in all"),
    ] {
        let mut ledger = harness();
        let result = send(&mut ledger, event);
        assert_eq!(result["reason"], reason);
        assert!(result["detail"].as_str().unwrap_or_default().contains(detail), "{result}");
        assert!(ledger.take_emitted(NOTICES).is_empty() && ledger.take_emitted(BLOBS).is_empty());
        assert_eq!((ledger.get(COUNTS, &1), ledger.take_changes(COUNTS)), (None, vec![]));

        send(&mut ledger, json!({}));
        assert_eq!((ledger.take_emitted(NOTICES).len(), ledger.take_emitted(BLOBS).len()), (1, 0));
    }
}

#[test]
fn an_event_may_emit_up_to_each_limit() {
    for (count, bytes) in [(MAX_EMITS - 1, 0), (1, MAX_EMIT_BYTES)] {
        let mut ledger = harness();
        assert_eq!(send(&mut ledger, json!({ "blobs": [count, bytes] }))["status"], "applied");
        assert_eq!(ledger.take_emitted(BLOBS).len(), count);
    }
}

#[test]
fn a_row_changes_once_in_a_transaction_and_once_when_it_expires() {
    let mut ledger = harness();
    for event in [json!({"by": 1}), json!({"by": 1}), json!({"then": "delete"}), json!({"by": 4})] {
        send(&mut ledger, event);
    }
    ledger.pass_time(Duration::from_secs(9));
    send(&mut ledger, json!({ "by": 0 }));
    ledger.pass_time(Duration::from_secs(9));
    let change = |before: Option<u64>, after: Option<u64>| {
        let [before, after] = [before, after].map(|it| it.map(|count| Count { count }));
        Change { key: 1, before, after }
    };
    let expected = [(None, Some(1)), (Some(1), Some(2)), (Some(2), None), (None, Some(4))];
    assert_eq!(ledger.take_changes(COUNTS), expected.map(|it| change(it.0, it.1)));
    ledger.pass_time(Duration::from_secs(1));
    assert_eq!(ledger.take_changes(COUNTS), [change(Some(4), None)]);
}

#[test]
fn outputs_need_topics_of_their_own_and_keep_them_in_later_versions() {
    let first = || builder(1).output(NOTICES, 2).build().unwrap();
    for (builder, problem) in [
        (builder(1).output(NOTICES, 0), "needs from 1"),
        (builder(1).output(NOTICES, 1).output(NOTICES, 1), "used twice"),
        (builder(1).output(Output::<u8>::new("adds"), 1), "name of a stream"),
        (builder(1).output(Output::<u8>::new("adds.results"), 1), "letters, digits"),
        (builder(2).output(NOTICES, 3).upgrades(first()), "keep its place and its partitions"),
        (builder(2).output(BLOBS, 2).output(NOTICES, 2).upgrades(first()), "only at the end"),
    ] {
        let error = builder.build().err().expect(problem).to_string();
        assert!(error.contains(problem), "{error}");
    }
    assert!(builder(2).output(NOTICES, 2).output(BLOBS, 2).upgrades(first()).build().is_ok());
    assert_ne!(first().fingerprint(), builder(1).build().unwrap().fingerprint());
}
