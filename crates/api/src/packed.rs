//! The form in which an event travels from where it is declared to where it is applied.
//!
//! ```text
//! keys | if a timer fired it: trigger | under once_per_id: likeness | end, with its rules | metadata | event
//! ```

use crate::erased::likeness::Likeness;
use crate::erased::timers::Trigger;
use crate::erased::{KEY_PREFIX_BYTES, Metadata};
use crate::key_set::{Access, KeySet};
use crate::rules::Rules;
use crate::short;

/// In place of a packed key's length, this says that the length follows in two bytes.
const LONG_KEY: u8 = 63;
/// Either byte would stand for a key of length 0.
const END: u8 = 0;
const END_WITH_METADATA: u8 = 1;
/// Flags in either. They would then stand for a key of length 1 or 2, which is too short as well.
const OF_SECOND_RULES: u8 = 4;
const OF_THIRD_RULES: u8 = 8;
const OF_FOURTH_RULES: u8 = 10;

/// The stored keys with which a [packed](crate::erased::Declaration::packed) event begins, each with
/// whether it may be written. A byte with its length and rights precedes each.
pub struct PackedKeys<'a>(pub &'a [u8]);

impl<'a> PackedKeys<'a> {
    /// Passes over the keys that are left, and returns what the event's codec packed.
    #[inline]
    pub fn into_event(mut self) -> Option<&'a [u8]> {
        Some(Tail::read(self.tail(), usize::MAX)?.bytes)
    }

    /// Passes over the keys that are left, and returns the rules that the event was declared by.
    #[inline]
    pub fn rules(&mut self) -> Rules {
        self.take_likeness();
        self.0.first().and_then(|&end| rules_in(end)).unwrap_or_default()
    }

    /// The keys, each with whether it may be read.
    #[inline]
    pub fn with_reads(mut self) -> impl Iterator<Item = (&'a [u8], bool)> {
        std::iter::from_fn(move || self.next_with_access().map(|(key, it)| (key, it.reads)))
    }

    /// If a timer has fired the event, that timer's place among all of its keys.
    pub fn into_timer(mut self) -> Option<usize> {
        Some(self.take_trigger()?.index)
    }

    #[inline]
    fn take_trigger(&mut self) -> Option<Trigger> {
        let trigger;
        (trigger, self.0) = Trigger::read(self.tail())?;
        Some(trigger)
    }

    #[inline]
    fn tail(&mut self) -> &'a [u8] {
        while self.next_with_access().is_some() {}
        self.0
    }

    /// Passes over the keys that are left and the trigger, and takes the likeness that may follow.
    #[inline]
    pub(crate) fn take_likeness(&mut self) -> Option<Likeness<'a>> {
        self.take_trigger();
        let likeness;
        (likeness, self.0) = Likeness::read(self.0)?;
        Some(likeness)
    }

    #[inline(always)]
    pub(crate) fn next_with_access(&mut self) -> Option<(&'a [u8], Access)> {
        let (head, bytes, rest) = match *self.0 {
            [head, low, high, ref rest @ ..] if head >> 2 == LONG_KEY => {
                (head, u16::from_le_bytes([low, high]), rest)
            }
            [head, ref rest @ ..] => (head, (head >> 2).into(), rest),
            [] => return None,
        };
        let key;
        (key, self.0) =
            rest.split_at_checked(bytes.into()).filter(|it| it.0.len() >= KEY_PREFIX_BYTES)?;
        Some((key, Access { reads: head & 2 != 0, writes: head & 1 != 0 }))
    }
}

impl<'a> Iterator for PackedKeys<'a> {
    type Item = (&'a [u8], bool);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.next_with_access().map(|(key, access)| (key, access.writes))
    }
}

/// What follows an event's keys.
pub(crate) struct Tail<'a> {
    pub trigger: Option<Trigger>,
    pub likeness: Option<Likeness<'a>>,
    pub rules: Rules,
    pub metadata: Metadata<'a>,
    /// What its logic packed.
    pub bytes: &'a [u8],
}

impl<'a> Tail<'a> {
    /// Reads that of an event with so many keys.
    #[inline(always)]
    pub fn read(bytes: &'a [u8], keys: usize) -> Option<Tail<'a>> {
        let (trigger, bytes) =
            Trigger::read(bytes).map_or((None, bytes), |(own, rest)| (Some(own), rest));
        let (likeness, bytes) =
            Likeness::read(bytes).map_or((None, bytes), |(own, rest)| (Some(own), rest));
        let (&end, bytes) = bytes.split_first()?;
        let rules = rules_in(end)?;
        let (metadata, bytes) = match end & END_WITH_METADATA {
            END => (Metadata::NONE, bytes),
            _ => Metadata::unpack(bytes)?,
        };
        let tail = Tail { trigger, likeness, rules, metadata, bytes };
        trigger.is_none_or(|trigger| trigger.index < keys).then_some(tail)
    }
}

#[inline]
fn rules_in(end: u8) -> Option<Rules> {
    match end & !END_WITH_METADATA {
        0 => Some(Rules::First),
        OF_SECOND_RULES => Some(Rules::Second),
        OF_THIRD_RULES => Some(Rules::Third),
        OF_FOURTH_RULES => Some(Rules::Fourth),
        _ => None,
    }
}

impl KeySet {
    /// Appends the keys as [`PackedKeys`] reads them.
    /// An event may take along the timer that has fired it, and some of its record's metadata.
    pub fn pack(
        &self,
        trigger: Option<Trigger>,
        metadata: Option<Metadata>,
        rules: Rules,
        out: &mut Vec<u8>,
    ) {
        for (key, Access { reads, writes }) in self.iter() {
            let head = u8::from(reads) << 1 | u8::from(writes);
            match u8::try_from(key.len()).ok().filter(|&bytes| bytes < LONG_KEY) {
                Some(bytes) => short::append_array(out, [bytes << 2 | head]),
                None => {
                    out.push(LONG_KEY << 2 | head);
                    out.extend((key.len() as u16).to_le_bytes());
                }
            }
            short::append(out, key);
        }
        trigger.into_iter().for_each(|trigger| trigger.write(out));
        let flag = match rules {
            Rules::First => 0,
            Rules::Second => OF_SECOND_RULES,
            Rules::Third => OF_THIRD_RULES,
            Rules::Fourth => OF_FOURTH_RULES,
        };
        let Some(metadata) = metadata else { return out.push(END | flag) };
        out.push(END_WITH_METADATA | flag);
        metadata.pack(out);
    }
}
