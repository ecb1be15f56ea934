//! Telling a new kind of event from the kinds that have a sample, without the application's types.
//!
//! An event's *features* are its members' names, each paired with its value if that could be an
//! enum's variant, and otherwise with the value's type. An event is of a new kind if it has a feature
//! that no earlier one had. A member that has had too many values is free text, and counts no more.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};

use ledgerline_api::{Fields, Token};
use xxhash_rust::xxh3::xxh3_64;

use super::patterns::{Gap, Patterns};
use super::quotes::Quotes;

const MOST_NAMES: usize = 512;
/// How many places a name may take. It bounds the cost of maps, whose names never end.
const PLACES_OF_A_NAME: usize = 8;
const MOST_VALUES: usize = 64;
const LONGEST_VARIANT_BYTES: usize = 64;
const VACANT: u32 = 0;
/// The hash of the name of a value that has none.
const NO_NAME: u32 = 1;

/// The place of a member's name in [`Kinds`].
pub(super) struct Member(usize);

/// A member's value, as far as it tells kinds apart.
#[derive(Clone, Copy)]
enum Value<'a> {
    Text(&'a [u8]),
    /// The type of any other, as the byte with which JSON begins it. That is `0` for every digit.
    Type(u8),
}

/// The features that one stream's events have had, as hashes. Any thread may read it, while one adds.
pub(super) struct Kinds {
    names: Box<[AtomicU32; MOST_NAMES]>,
    /// How many values each name has had.
    counts: Box<[AtomicU8; MOST_NAMES]>,
    /// Each value lies in the first vacant cell from the one that its hash names.
    values: Box<[[AtomicU32; MOST_VALUES]]>,
    /// Of events that had no new feature.
    patterns: Patterns,
}

impl Kinds {
    pub fn new() -> Kinds {
        let vacant = |_| AtomicU32::new(VACANT);
        Kinds {
            names: Box::new(std::array::from_fn(vacant)),
            counts: Box::new([const { AtomicU8::new(0) }; _]),
            values: (0..MOST_NAMES).map(|_| std::array::from_fn(vacant)).collect(),
            patterns: Patterns::default(),
        }
    }

    /// Whether [`learn`](Self::learn) would find a new feature in this event.
    #[inline]
    pub fn is_new(&self, event: &[u8]) -> bool {
        let is_known = |name, text: &[u8]| self.vacancy_for(name, Value::Text(text)).is_none();
        match Format::of(event) {
            Format::Own(value) => self.vacancy_for(NO_NAME, value).is_some(),
            Format::Json(json) if self.patterns.fit(json, is_known) => false,
            _ => self.has_new_feature(event),
        }
    }

    #[inline(never)]
    fn has_new_feature(&self, event: &[u8]) -> bool {
        let mut is_new = false;
        for_each_feature(
            event,
            #[inline(always)]
            |name, value| is_new |= self.vacancy_for(name, value).is_some(),
        );
        if let Format::Json(json) = Format::of(event)
            && !is_new
            && self.patterns.may_take(json)
        {
            self.add_pattern(json);
        }
        is_new
    }

    #[cold]
    fn add_pattern(&self, json: &[u8]) {
        let mut gaps = Vec::new();
        of_json(json, |name, value, at| {
            gaps.push(match value {
                Value::Text(_) => (at, Gap::Text(name)),
                Value::Type(b'0') => (at, Gap::Number),
                Value::Type(_) => (at + 1, Gap::Other),
            })
        });
        self.patterns.add(json, gaps);
    }

    /// Adds the event's features, and returns the members that had a new one. Callers must take turns.
    pub fn learn(&self, event: &[u8]) -> Vec<Member> {
        let mut members = Vec::new();
        for_each_feature(event, |name, value| {
            if let Some((member, vacancy)) = self.vacancy_for(name, value) {
                self.names[member.0].store(name, Relaxed);
                vacancy.store(value.hash(), Relaxed);
                self.counts[member.0].fetch_add(1, Relaxed);
                members.push(member);
            }
        });
        members
    }

    /// How many values the least varied of these members has had. The more, the likelier it is text.
    pub fn fewest_values(&self, members: &[Member]) -> Option<u8> {
        members.iter().map(|member| self.counts[member.0].load(Relaxed)).min()
    }

    /// The member of a feature, and the cell for its value, if it is new and there is room.
    #[inline(always)]
    fn vacancy_for(&self, name: u32, value: Value) -> Option<(Member, &AtomicU32)> {
        let place = place_in(&self.names, name, PLACES_OF_A_NAME)?;
        if usize::from(self.counts[place].load(Relaxed)) == MOST_VALUES {
            return None;
        }
        let values = &self.values[place];
        let cell = &values[place_in(values, value.hash(), MOST_VALUES)?];
        (cell.load(Relaxed) == VACANT).then_some((Member(place), cell))
    }
}

/// The cell that has this hash or is vacant, among the first so many that it may take.
#[inline(always)]
fn place_in<const N: usize>(cells: &[AtomicU32; N], hash: u32, tries: usize) -> Option<usize> {
    let mut places = (0..tries).map(|step| (hash as usize / 2).wrapping_add(step) % N);
    places.find(|&place| [hash, VACANT].contains(&cells[place].load(Relaxed)))
}

#[inline(always)]
fn hash(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32 | 1
}

impl Value<'_> {
    /// Texts that could name no variant all have the same.
    #[inline(always)]
    fn hash(self) -> u32 {
        let is_word = |first: &u8| first.is_ascii_alphabetic() || !first.is_ascii();
        match self {
            Value::Text(text)
                if text.first().is_some_and(is_word) && text.len() <= LONGEST_VARIANT_BYTES =>
            {
                hash(text)
            }
            Value::Text(_) => u32::from(b'"') << 1 | 1,
            Value::Type(first) => u32::from(first) << 1 | 1,
        }
    }
}

enum Format<'a> {
    Fields(Fields<'a>),
    Json(&'a [u8]),
    /// A format of the application's own usually begins with the event's kind.
    Own(Value<'a>),
}

impl<'a> Format<'a> {
    #[inline(always)]
    fn of(event: &'a [u8]) -> Format<'a> {
        match (Fields::of(event), event.trim_ascii_start()) {
            (Some(fields), _) => Format::Fields(fields),
            (None, json @ [b'{' | b'[' | b'"', ..]) => Format::Json(json),
            (None, _) => Format::Own(Value::Type(event.first().copied().unwrap_or_default())),
        }
    }
}

/// Visits each value with the hash of its member's name.
#[inline(always)]
fn for_each_feature(event: &[u8], mut visit: impl FnMut(u32, Value)) {
    match Format::of(event) {
        Format::Fields(fields) => of_fields(fields, visit),
        Format::Json(json) => of_json(json, |name, value, _| visit(name, value)),
        Format::Own(value) => visit(NO_NAME, value),
    }
}

/// It only skims from quote to quote, since the application parses the event anyway. Each value
/// also comes with where it begins, which for a string is after its quote.
#[inline(always)]
fn of_json(json: &[u8], mut visit: impl FnMut(u32, Value, usize)) {
    let (mut quotes, mut name) = (Quotes::new(json), NO_NAME);
    while let Some(open) = quotes.next()
        && let Some(close) = quotes.next()
    {
        let text = &json[open + 1..close];
        let Some(value) = json[close + 1..].trim_ascii_start().strip_prefix(b":") else {
            visit(name, Value::Text(text), open + 1);
            continue;
        };
        name = hash(text);
        let value = value.trim_ascii_start();
        match *value {
            [] | [b'"', ..] => {}
            [b'0'..=b'9', ..] => visit(name, Value::Type(b'0'), json.len() - value.len()),
            [first, ..] => visit(name, Value::Type(first), json.len() - value.len()),
        }
    }
}

fn of_fields(mut fields: Fields, mut visit: impl FnMut(u32, Value)) {
    // A bit for each open list or object, innermost last, which is set for an object.
    let (mut open, mut expects_name, mut name) = (0u128, false, NO_NAME);
    while let Some(token) = fields.token() {
        match token {
            Token::Text(text) if expects_name => {
                (name, expects_name) = (hash(text), false);
                continue;
            }
            Token::End => open >>= 1,
            Token::List | Token::Object => {
                open = open << 1 | u128::from(token == Token::Object);
                visit(name, Value::Type(if token == Token::Object { b'{' } else { b'[' }));
            }
            Token::Text(text) => visit(name, Value::Text(text)),
            Token::Bool(value) => visit(name, Value::Type(if value { b't' } else { b'f' })),
            Token::Integer(..0) => visit(name, Value::Type(b'-')),
            Token::Integer(_) => visit(name, Value::Type(b'0')),
            Token::Float(_) => visit(name, Value::Type(b'.')),
            Token::Null | Token::Bytes(_) | Token::Time(..) => visit(name, Value::Type(b'n')),
        }
        expects_name = open & 1 == 1;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::FIELDS_MAGIC;

    use super::*;

    #[test]
    fn a_new_variant_member_or_type_is_a_new_kind_among_any_number_of_ids() {
        let kinds = Kinds::new();
        let event = |id: u32, rest: &str| format!(r#"{{"id":"t{id}","memo":"a\":\\",{rest}}}"#);
        let common = |id| event(id, &format!(r#""kind":"hold","amount":{id}"#));
        assert_eq!(
            (0..1000).filter(|&id| !kinds.learn(common(id).as_bytes()).is_empty()).count(),
            MOST_VALUES
        );
        let rare = [r#""kind":"free""#, r#""kind":{"hold":1}"#, r#""amount":-1"#, r#""fee" : 1"#];
        for rest in rare {
            let [first, second] = [2000, 2001].map(|id| event(id, rest).into_bytes());
            assert!(kinds.is_new(&first) && !kinds.learn(&first).is_empty(), "{rest}");
            assert!(!kinds.is_new(&second), "{rest}");
        }
    }

    #[test]
    fn no_pattern_hides_a_feature_that_skimming_finds() {
        use rand::{RngExt, SeedableRng};
        let usual: [&[u8]; 4] = [
            br#"{"id":"a1","time":1798761600000,"a_name_longer_than_a_window":"USD","fx":{"rate":-1.5}}"#,
            br#"{"id":"a1","time":null,"tags":["x","y"], "on" : true,"n":7}"#,
            br#"{"id":"a1","x":"y"}"#,
            br#""x""#,
        ];
        let (mut random, mut fitting) = (rand::rngs::SmallRng::seed_from_u64(1), 0);
        for _ in 0..200 {
            let kinds = Kinds::new();
            usual.iter().for_each(|event| _ = (kinds.learn(event), kinds.is_new(event)));
            for _ in 0..500 {
                let mut event = usual[random.random_range(0..usual.len())].to_vec();
                for _ in 0..random.random_range(1..3) {
                    let (at, bytes) = (random.random_range(1..event.len()), b"\"\\:, {1xy-\0");
                    let new =
                        random.random_bool(0.7).then(|| bytes[random.random_range(0..bytes.len())]);
                    let replaced = usize::from(new.is_none() || random.random())
                        * usize::from(event.len() > 2);
                    event.splice(at..at + replaced, new);
                }
                fitting += usize::from(kinds.patterns.fit(&event, |_, _| true));
                assert_eq!(
                    kinds.is_new(&event),
                    kinds.has_new_feature(&event),
                    "{}",
                    event.escape_ascii()
                );
            }
        }
        assert!(fitting > 10_000, "{fitting}");
    }

    #[test]
    fn a_new_symbol_in_a_schemas_record_is_a_new_kind() {
        use Token::{End, List, Object, Text};
        let event = |tag: &[u8], kind: &[u8]| {
            let mut bytes = FIELDS_MAGIC.to_vec();
            let tokens =
                [Object, Text(b"tags"), List, Text(tag), End, Text(b"kind"), Text(kind), End];
            tokens.into_iter().for_each(|token| token.write(&mut bytes));
            bytes
        };
        let kinds = Kinds::new();
        (0..1000).for_each(|id| _ = kinds.learn(&event(format!("t{id}").as_bytes(), b"HOLD")));
        assert!(!kinds.is_new(&event(b"other", b"HOLD")) && kinds.is_new(&event(b"t1", b"FREE")));
    }
}
