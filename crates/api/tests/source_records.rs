//! What an event sees of its record's key, time and headers.

use ledgerline_api::erased::{Metadata, StreamId, read_headers, write_headers};
use ledgerline_api::{
    Application, Event, Harness, Keys, Rejection, SourceRecord, Table, Transaction,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Default, Serialize, Deserialize)]
struct Visits {
    count: u64,
}

const VISITS: Table<String, Visits> = Table::new("visits", &["who"]);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Visit {
    id: String,
    who: String,
    at_ms: Option<u64>,
    tenant: Option<String>,
}

impl Event for Visit {
    type Output = (u64, Option<u64>, Option<String>);

    fn receive(&mut self, record: &SourceRecord) -> Result<(), Rejection> {
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if self.who.is_empty() {
            self.who = text(record.key().ok_or(Rejection::new("no_key"))?);
            (self.at_ms, self.tenant) = (record.time_ms(), record.header("tenant").map(text));
        }
        Ok(())
    }

    fn id(&self) -> Option<impl std::fmt::Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(VISITS, &self.who);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Self::Output, Rejection> {
        let count = transaction.get_or_default(VISITS, &self.who).count + 1;
        transaction.put(VISITS, &self.who, &Visits { count });
        Ok((count, self.at_ms, self.tenant.clone()))
    }
}

fn application() -> Application {
    let builder = Application::builder("visits", 1).table(VISITS).stream::<Visit>("visits", 1);
    builder.once_per_id("visits", std::time::Duration::from_secs(3600)).build().unwrap()
}

#[test]
fn an_event_is_declared_and_applied_with_its_key_time_and_last_header() {
    let mut ledger = Harness::new(application());
    let headers = [("tenant", &b"first"[..]), ("other", b""), ("tenant", b"last")];
    let result = ledger.send_record("visits", (Some(b"ann"), Some(7)), &headers, r#"{"id":"a"}"#);
    assert_eq!(result["output"], json!([1, 7, "last"]));
    assert_eq!(ledger.get(VISITS, &"ann".into()).unwrap().count, 1);
    assert_eq!(ledger.send("visits", r#"{"id":"b"}"#)["reason"], "no_key");
}

#[test]
fn a_resend_with_another_time_has_the_same_body() {
    let mut ledger = Harness::new(application());
    let mut send =
        |ms| ledger.send_record("visits", (Some(b"ann"), Some(ms)), &[], r#"{"id":"a"}"#);
    let (first, second) = (send(1), send(2));
    assert_eq!((&second["output"], second.get("body_differs")), (&first["output"], None));
}

#[test]
fn an_id_is_reused_if_it_comes_with_another_key_that_the_event_reads() {
    let mut ledger = Harness::new(application());
    let mut send = |key: &str| {
        ledger.send_record("visits", (Some(key.as_bytes()), Some(1)), &[], r#"{"id":"a"}"#)
    };
    assert_eq!(send("ann")["status"], "applied");
    assert_eq!(send("bob")["reason"], "id_reused");
}

#[test]
fn metadata_that_was_too_large_to_keep_rejects_only_the_events_that_look_at_it() {
    let cut = Metadata { is_cut: true, ..Metadata::NONE };
    let declare = |event| application().fault_in_declaring(StreamId(0), (Some(cut), event));
    assert!(declare(br#"{"id":"a"}"#).unwrap().contains("too_large"));
    assert_eq!(declare(br#"{"id":"a","who":"ann"}"#), None);
}

#[test]
fn a_sample_without_its_metadata_does_not_count_against_a_version_that_needs_it() {
    let fault =
        |metadata| application().fault_in_declaring(StreamId(0), (metadata, br#"{"id":"a"}"#));
    assert_eq!(fault(None), None);
    assert_eq!(fault(Some(Metadata::NONE)).as_deref(), Some("no_key"));
}

#[test]
fn headers_are_written_as_kafka_has_them() {
    let (long, mut raw) = ([7; 64], Vec::new());
    let headers = [(&b"a"[..], None), (b"", Some(&long[..]))];
    write_headers(headers.into_iter(), &mut raw);
    assert_eq!(raw, [&[4, 2, b'a', 1, 0, 0x80, 1][..], &long].concat());
    assert!(read_headers(&raw).eq(headers));
}
