//! Histories from `<stream>.posted`, where each record holds an event and its result.

use std::sync::Arc;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::history::MAX_EVENT_BYTES;
use super::{Feed, Promise, Record};

#[derive(Deserialize)]
struct Fields<'a> {
    event: String,
    event_base64: Option<String>,
    /// The length of an event that is too large to be shown.
    event_bytes: Option<usize>,
    #[serde(borrow)]
    result: &'a RawValue,
}

/// A record's event, and its result.
pub fn split(record: &[u8]) -> Result<(Vec<u8>, &[u8])> {
    let broken = |flaw: &dyn std::fmt::Display| {
        let start = record[..record.len().min(400)].escape_ascii();
        format!("`{start}` is not a posted event with its result: {flaw}")
    };
    let Fields { event, event_base64, event_bytes, result } =
        serde_json::from_slice(record).or_else(|flaw| Promise::ResultForm.broken(broken(&flaw)))?;
    let exact = event_base64.map(|text| BASE64_STANDARD.decode(text)).transpose();
    let exact = exact.or_else(|flaw| Promise::ResultForm.broken(broken(&flaw)))?;
    // Only the length of such an event decides its result.
    let stand_in = event_bytes.map(|bytes| vec![b' '; bytes.min(MAX_EVENT_BYTES + 1)]);
    Ok((stand_in.or(exact).unwrap_or(event.into_bytes()), result.get().as_bytes()))
}

/// The events and the results in a feed of such records. A result is read after its event.
pub fn feeds(records: Box<dyn Feed>) -> (Box<dyn Feed>, Box<dyn Feed>) {
    let result = Arc::new(Mutex::new(None));
    (Box::new(Events { records, result: result.clone() }), Box::new(Results(result)))
}

struct Events {
    records: Box<dyn Feed>,
    /// The result of the event that was read last.
    result: Arc<Mutex<Option<Record>>>,
}

struct Results(Arc<Mutex<Option<Record>>>);

impl Feed for Events {
    fn read(&mut self, record: &mut Record, expected: bool) -> Result<bool> {
        if !self.records.read(record, expected)? {
            return Ok(false);
        }
        let (event, result) = split(&record.value)?;
        let (value, key) = (result.to_vec(), std::mem::take(&mut record.key));
        *self.result.lock() = Some(Record { offset: record.offset.take(), key, value });
        record.value = event;
        Ok(true)
    }
}

impl Feed for Results {
    fn read(&mut self, record: &mut Record, _expected: bool) -> Result<bool> {
        Ok(self.0.lock().take().map(|result| *record = result).is_some())
    }
}
