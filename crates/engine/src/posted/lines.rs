//! What a posted event's result becomes: a line of its request's answer, and the record
//! `{"event":TEXT,"result":{...}}` for `<stream>.posted`.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ledgerline_api::erased::EventPayload;
use ledgerline_protocol::Spillable;
use ledgerline_protocol::results::{EVENT, RESULT};

/// Consecutive lines of one piece's answer. A piece has several passages only if its results are large.
pub(crate) struct Passage {
    pub count: u16,
    pub text: Spillable,
}

/// Collects a batch's answers to posted requests.
pub(crate) struct Lines<'a> {
    /// The line counts of the pieces that have not begun, and what is left of the one that has.
    pieces: std::slice::Iter<'a, u16>,
    left: u16,
    text: Vec<u8>,
    /// Each passage in `text`: its count of lines, and where it ends.
    passages: Vec<(u16, usize)>,
    scratch: Vec<u8>,
}

impl<'a> Lines<'a> {
    pub fn new(pieces: &'a [u16]) -> Lines<'a> {
        let (left, text, passages, scratch) = Default::default();
        Lines { pieces: pieces.iter(), left, text, passages, scratch }
    }

    #[inline]
    pub fn push(&mut self, result: &[u8]) {
        if self.left == 0 || self.passages.is_empty() {
            self.passages.push((0, 0));
        }
        if self.left == 0 {
            self.left =
                *self.pieces.next().expect("a batch's pieces are checked to match its runs");
            self.text.reserve(usize::from(self.left) * result.len().min(256) * 9 / 8);
        }
        self.text.extend_from_slice(result);
        self.text.push(b'\n');
        self.left -= 1;
        let passage = self.passages.last_mut().expect("one was begun");
        *passage = (passage.0 + 1, self.text.len());
    }

    /// Turns a result into the record for its event.
    #[inline]
    pub fn wrap(&mut self, result: &mut Vec<u8>, event: EventPayload) {
        write_record(&mut self.scratch, event, result);
        std::mem::swap(result, &mut self.scratch);
    }

    /// Ends the passages so far. They share one buffer, which `keep` may move out of memory.
    pub fn finish(&mut self, keep: impl Fn(Vec<u8>) -> Spillable, out: &mut Vec<Passage>) {
        let (text, mut start) = (keep(std::mem::take(&mut self.text)), 0);
        out.extend(self.passages.drain(..).map(|(count, end)| Passage {
            count,
            text: text.slice(std::mem::replace(&mut start, end)..end),
        }));
    }
}

#[inline]
fn write_record(json: &mut Vec<u8>, event: EventPayload, result: &[u8]) {
    json.clear();
    json.extend_from_slice(EVENT);
    match event.value() {
        Some(bytes) => write_event(json, bytes),
        // The order log holds only the length of an event that is over the limit.
        None => json.extend_from_slice(br#""""#),
    }
    if let EventPayload::Oversized { bytes } = event {
        json.extend_from_slice(br#","event_bytes":"#);
        json.extend_from_slice(itoa::Buffer::new().format(bytes).as_bytes());
    }
    if let Some(firing) = event.firing() {
        json.extend_from_slice(br#","timer":"#);
        serde_json::to_writer(&mut *json, firing.name()).expect("memory takes it");
    }
    json.extend_from_slice(RESULT);
    json.extend_from_slice(result);
    json.push(b'}');
}

#[inline]
fn write_event(json: &mut Vec<u8>, bytes: &[u8]) {
    match std::str::from_utf8(bytes) {
        Ok(text) => serde_json::to_writer(json, text).expect("memory takes it"),
        Err(_) => {
            let text = String::from_utf8_lossy(bytes);
            serde_json::to_writer(&mut *json, &text).expect("memory takes it");
            json.extend_from_slice(br#","event_base64":""#);
            json.extend_from_slice(BASE64_STANDARD.encode(bytes).as_bytes());
            json.push(b'"');
        }
    }
}
