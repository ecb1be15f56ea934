//! A result as JSON, and the record `{"event":TEXT,"result":{...}}` of a posted event.
//!
//! Stored results are rendered by this each time that they are read, so its bytes must never change.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ledgerline_api::erased::EventPayload;

use crate::Epoch;

const EVENT: &[u8] = br#"{"event":"#;
/// A string's quotes are escaped, so the first of these in a record is the record's own.
const RESULT: &[u8] = br#","result":"#;

/// All that an event's result says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventResult<'a> {
    /// The event's offset, unless it was posted.
    pub offset: Option<i64>,
    /// The epoch that it ran in.
    pub epoch: Epoch,
    /// Its position there.
    pub position: usize,
    /// Its id, if it has one.
    pub id: Option<&'a [u8]>,
    /// Its outcome's [members](ledgerline_api::erased::Outcome::write_members).
    pub members: &'a [u8],
}

impl EventResult<'_> {
    /// Appends it as JSON.
    #[inline]
    pub fn write(&self, json: &mut Vec<u8>) {
        let mut digits = itoa::Buffer::new();
        json.push(b'{');
        if let Some(offset) = self.offset {
            json.extend_from_slice(br#""offset":"#);
            json.extend_from_slice(digits.format(offset).as_bytes());
            json.push(b',');
        }
        json.extend_from_slice(br#""epoch":"#);
        json.extend_from_slice(digits.format(self.epoch.0).as_bytes());
        json.extend_from_slice(br#","position":"#);
        json.extend_from_slice(digits.format(self.position).as_bytes());
        if let Some(id) = self.id {
            json.extend_from_slice(br#","id":"#);
            write_string(json, id);
        }
        json.push(b',');
        json.extend_from_slice(self.members);
        json.push(b'}');
    }

    /// Appends the record that `<stream>.posted` has for it and its event.
    #[inline]
    pub fn write_with(&self, event: EventPayload, json: &mut Vec<u8>) {
        json.extend_from_slice(EVENT);
        // The order log holds only the length of an event that is over the limit.
        write_event(json, event.value().unwrap_or_default());
        if let EventPayload::Oversized { bytes } = event {
            json.extend_from_slice(br#","event_bytes":"#);
            json.extend_from_slice(itoa::Buffer::new().format(bytes).as_bytes());
        }
        if let Some(firing) = event.firing() {
            json.extend_from_slice(br#","timer":"#);
            serde_json::to_writer(&mut *json, firing.name()).expect("memory takes it");
        }
        json.extend_from_slice(RESULT);
        self.write(json);
        json.push(b'}');
    }
}

/// Renders results as [`EventResult::write`] does. One that follows the last differs from it only in
/// a few digits, its id and its members, so only those are written.
#[derive(Default)]
pub struct ResultRenderer {
    json: Vec<u8>,
    /// That of a result which could be written over `json`.
    next: Option<Head>,
    /// Where the offset, the position and the id end.
    ends: [usize; 3],
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Head {
    offset: Option<i64>,
    epoch: Epoch,
    position: usize,
    id_bytes: usize,
}

impl ResultRenderer {
    /// The result as JSON.
    #[inline]
    pub fn render(&mut self, result: &EventResult) -> &[u8] {
        let EventResult { offset, epoch, position, id, members } = *result;
        let plain_id = id.filter(|id| !needs_escapes(id));
        let head = plain_id.map(|id| Head { offset, epoch, position, id_bytes: id.len() });
        let (json, [offset_end, position_end, id_end]) = (&mut self.json, self.ends);
        if let Some(id) = plain_id
            && head == self.next
            && (offset.is_none() || add_one(&mut json[..offset_end]))
            && add_one(&mut json[..position_end])
        {
            json[id_end - id.len()..id_end].copy_from_slice(id);
            json.truncate(id_end + br#"","#.len());
            json.extend_from_slice(members);
            json.push(b'}');
        } else {
            self.render_anew(result);
        }
        self.next =
            head.filter(|_| offset.is_none_or(|it| (0..i64::MAX).contains(&it))).and_then(|head| {
                Some(Head {
                    offset: offset.map(|it| it + 1),
                    position: position.checked_add(1)?,
                    ..head
                })
            });
        &self.json
    }

    fn render_anew(&mut self, result: &EventResult) {
        self.json.clear();
        result.write(&mut self.json);
        let offset_end = memchr::memchr(b',', &self.json).unwrap_or_default();
        let id_end = self.json.len() - result.members.len() - br#"",}"#.len();
        let id_at = id_end.saturating_sub(result.id.map_or(0, <[u8]>::len));
        self.ends = [offset_end, id_at.saturating_sub(br#","id":""#.len()), id_end];
    }
}

/// Raises the number that ends this text. Returns false, and leaves it garbled, if that needs another digit.
#[inline(always)]
fn add_one(text: &mut [u8]) -> bool {
    for digit in text.iter_mut().rev() {
        match *digit {
            b'0'..=b'8' => {
                *digit += 1;
                return true;
            }
            b'9' => *digit = b'0',
            _ => break,
        }
    }
    false
}

/// The result within a posted event's record. A ledger that publishes nothing keeps bare results.
pub(super) fn result_in(record: &[u8]) -> &[u8] {
    let rest = record.strip_prefix(EVENT).and_then(|rest| rest.strip_suffix(b"}"));
    let result = rest.and_then(|rest| Some(&rest[memchr::memmem::find(rest, RESULT)?..]));
    result.map_or(record, |result| &result[RESULT.len()..])
}

#[inline(always)]
fn needs_escapes(text: &[u8]) -> bool {
    // Folding, unlike stopping at the first find, lets the compiler look at many bytes at once.
    text.iter().fold(false, |any, &byte| any | (byte < 0x20) | (byte == b'"') | (byte == b'\\'))
}

#[inline]
fn write_string(json: &mut Vec<u8>, text: &[u8]) {
    if needs_escapes(text) {
        serde_json::to_writer(json, &String::from_utf8_lossy(text)).expect("memory takes it");
    } else {
        json.push(b'"');
        json.extend_from_slice(text);
        json.push(b'"');
    }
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
