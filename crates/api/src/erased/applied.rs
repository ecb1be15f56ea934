//! Events that have been applied one after another, and whose rows are yet to be encoded.

use super::Effects;
use crate::decoded;
use crate::transaction::Change;

/// A row as the last event to write it has left it.
#[derive(Clone, Copy)]
pub enum Written<'a> {
    /// It is deleted.
    Absent,
    /// Its stored form.
    Stored(&'a [u8]),
    /// Its decoded form.
    Decoded(&'a [u8]),
}

impl<'a> Written<'a> {
    /// Its stored form, which may be made in `room`.
    #[inline]
    pub fn encode(self, room: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        match self {
            Written::Absent => None,
            Written::Stored(row) => Some(row),
            Written::Decoded(row) => {
                room.clear();
                decoded::encode(row, room);
                Some(room)
            }
        }
    }
}

/// What earlier events have done, and the numbers of the next one's rows.
#[derive(Clone, Copy)]
pub struct DecodedRows<'a>(pub &'a Applied, pub &'a [u32]);

impl<'a> DecodedRows<'a> {
    /// The row of the declared key with this index, if an earlier event has written it.
    #[inline(always)]
    pub fn get(self, key: usize) -> Option<Written<'a>> {
        self.0.row(*self.1.get(key)? as usize)
    }
}

/// A queue of [`Effects`], which also knows each row's latest value. The caller numbers the rows.
#[derive(Default)]
pub struct Applied {
    /// For each row, how many writes there were after its last. It is 0 if there was none.
    latest: Vec<u32>,
    writes: Vec<Write>,
    values: Vec<u8>,
    outcomes: Vec<u8>,
    /// For each event, where its writes and its outcome end.
    ends: Vec<(u32, u32)>,
    taken: usize,
}

#[derive(Clone, Copy)]
struct Write {
    start: u32,
    end: u32,
    stored_bytes: u32,
    key: u16,
    form: Form,
}

#[derive(Clone, Copy)]
enum Form {
    Absent,
    Stored,
    Decoded,
}

impl Applied {
    /// For so many rows, and about so many events with so many keys in all. It holds under 4 GiB.
    pub fn new(rows: usize, events: usize, keys: usize) -> Applied {
        Applied {
            latest: vec![0; rows],
            writes: Vec::with_capacity(keys),
            values: Vec::with_capacity(40 * keys),
            outcomes: Vec::with_capacity(32 * events),
            ends: Vec::with_capacity(events),
            taken: 0,
        }
    }

    /// What all values that were ever written take here.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        self.values.len()
    }

    /// A row, if any event has written it.
    #[inline]
    pub fn row(&self, number: usize) -> Option<Written<'_>> {
        self.last_write(number).map(|write| self.value(write))
    }

    /// The size of that row's stored form.
    #[inline]
    pub fn stored_bytes(&self, number: usize) -> Option<usize> {
        self.last_write(number).map(|write| write.stored_bytes as usize)
    }

    #[inline]
    fn last_write(&self, number: usize) -> Option<&Write> {
        self.writes.get((*self.latest.get(number)? as usize).wrapping_sub(1))
    }

    #[inline]
    fn value(&self, write: &Write) -> Written<'_> {
        let bytes = &self.values[write.start as usize..write.end as usize];
        match write.form {
            Form::Absent => Written::Absent,
            Form::Stored => Written::Stored(bytes),
            Form::Decoded => Written::Decoded(bytes),
        }
    }

    /// Adds what an event did, given the numbers of its keys' rows.
    pub fn push(&mut self, Effects { writes, outcome, .. }: &Effects, rows: &[u32]) {
        let base = self.values.len() as u32;
        self.values.extend_from_slice(&writes.decoded[..writes.decoded_bytes]);
        for (key, (change, &row)) in writes.changes.iter().zip(rows).enumerate() {
            let (form, start, end, stored_bytes) = match change {
                Change::Untouched => continue,
                Change::Deleted => (Form::Absent, 0, 0, 0),
                Change::Decoded { place, stored_bytes } => {
                    (Form::Decoded, base + place.start, base + place.end, *stored_bytes)
                }
                Change::Put(place) => {
                    let start = self.values.len() as u32;
                    self.values.extend_from_slice(&writes.bytes[place.clone()]);
                    (Form::Stored, start, self.values.len() as u32, place.len() as u32)
                }
            };
            self.writes.push(Write { start, end, stored_bytes, key: key as u16, form });
            if !(matches!(form, Form::Absent) && planted!("a-delete-waits-to-be-encoded")) {
                self.latest[row as usize] = self.writes.len() as u32;
            }
        }
        self.outcomes.extend_from_slice(outcome);
        self.ends.push((self.writes.len() as u32, self.outcomes.len() as u32));
    }

    /// Replaces `out` with the oldest effects, encoded, and says whether there were any. `packed` is
    /// their event.
    pub fn pop(&mut self, packed: &[u8], out: &mut Effects) -> bool {
        let Some(&end) = self.ends.get(self.taken) else { return false };
        let start = self.taken.checked_sub(1).map_or((0, 0), |before| self.ends[before]);
        self.taken += 1;
        out.keys.unpack(packed);
        out.writes.clear();
        for write in &self.writes[start.0 as usize..end.0 as usize] {
            let key = (write.key.into(), out.keys.len());
            match self.value(write) {
                Written::Absent => out.writes.delete(key),
                Written::Stored(row) => out.writes.put(key, |out| out.extend_from_slice(row)),
                Written::Decoded(row) => out.writes.put(key, |out| decoded::encode(row, out)),
            }
        }
        out.outcome.clear();
        out.outcome.extend_from_slice(&self.outcomes[start.1 as usize..end.1 as usize]);
        true
    }
}
