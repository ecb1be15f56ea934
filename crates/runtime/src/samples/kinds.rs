//! Telling a new kind of event from the kinds that have a sample, without the application's types.
//!
//! An event's *features* are its members' names, each paired with its value if that could be an
//! enum's variant, and otherwise with the value's type. An event is of a new kind if it has a feature
//! that no earlier one had. A member that has had too many values is free text, and counts no more.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_api::{Fields, Token};
use xxhash_rust::xxh3::xxh3_64;

const MOST_NAMES: usize = 512;
/// How many places a name may take. It bounds the cost of maps, whose names never end.
const PLACES_OF_A_NAME: usize = 8;
const MOST_VALUES: usize = 64;
const LONGEST_VARIANT_BYTES: usize = 64;
const VACANT: u32 = 0;

/// The place of a member's name in [`Kinds`].
pub(super) struct Member(usize);

/// The features that one stream's events have had, as hashes. Any thread may read it, while one adds.
pub(super) struct Kinds {
    names: Box<[AtomicU32]>,
    values: Box<[[AtomicU32; MOST_VALUES]]>,
}

impl Kinds {
    pub fn new() -> Kinds {
        let vacant = |_| AtomicU32::new(VACANT);
        Kinds {
            names: (0..MOST_NAMES).map(vacant).collect(),
            values: (0..MOST_NAMES).map(|_| std::array::from_fn(vacant)).collect(),
        }
    }

    /// Whether [`learn`](Self::learn) would find a new feature in this event.
    #[inline]
    pub fn is_new(&self, event: &[u8]) -> bool {
        let mut is_new = false;
        for_each_feature(event, |name, value| is_new |= self.vacancy_for(name, value).is_some());
        is_new
    }

    /// Adds the event's features, and returns the members that had a new one. Callers must take turns.
    pub fn learn(&self, event: &[u8]) -> Vec<Member> {
        let mut members = Vec::new();
        for_each_feature(event, |name, value| {
            if let Some((member, vacancy)) = self.vacancy_for(name, value) {
                self.names[member.0].store(hash(name), Relaxed);
                vacancy.store(hash(value), Relaxed);
                members.push(member);
            }
        });
        members
    }

    /// How many values the least varied of these members has had. The more, the likelier it is text.
    pub fn fewest_values(&self, members: &[Member]) -> Option<usize> {
        let count = |member: &Member| {
            self.values[member.0].partition_point(|cell| cell.load(Relaxed) != VACANT)
        };
        members.iter().map(count).min()
    }

    /// The member of a feature, and the cell for its value, if it is new and there is room.
    #[inline]
    fn vacancy_for(&self, name: &[u8], value: &[u8]) -> Option<(Member, &AtomicU32)> {
        let admits = |cell: &AtomicU32, hash| [hash, VACANT].contains(&cell.load(Relaxed));
        let name = hash(name);
        let mut places = (0..PLACES_OF_A_NAME).map(|step| (name as usize / 2 + step) % MOST_NAMES);
        let place = places.find(|&place| admits(&self.names[place], name))?;
        let values =
            Some(&self.values[place]).filter(|all| admits(&all[MOST_VALUES - 1], VACANT))?;
        let value = hash(value);
        let cell = values.iter().find(|cell| admits(cell, value))?;
        (cell.load(Relaxed) == VACANT).then_some((Member(place), cell))
    }
}

#[inline]
fn hash(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32 | 1
}

/// The text itself if it could name a variant, and otherwise one value for all texts.
#[inline]
fn variant_in(text: &[u8]) -> &[u8] {
    let is_word =
        text.first().is_some_and(|first| first.is_ascii_alphabetic() || !first.is_ascii());
    if is_word && text.len() <= LONGEST_VARIANT_BYTES { text } else { b"\"" }
}

#[inline]
fn for_each_feature(event: &[u8], mut visit: impl FnMut(&[u8], &[u8])) {
    match (Fields::of(event), event.trim_ascii_start()) {
        (Some(fields), _) => of_fields(fields, visit),
        (None, json @ [b'{' | b'[' | b'"', ..]) => of_json(json, visit),
        // A format of the application's own usually begins with the event's kind.
        (None, _) => visit(b"", event.get(..1).unwrap_or_default()),
    }
}

/// It only skims, since the application parses the event anyway.
#[inline]
fn of_json(mut json: &[u8], mut visit: impl FnMut(&[u8], &[u8])) {
    let mut name: &[u8] = b"";
    while let Some(text) = take_string(&mut json) {
        let Some(value) = json.trim_ascii_start().strip_prefix(b":") else {
            visit(name, variant_in(text));
            continue;
        };
        (name, json) = (text, value.trim_ascii_start());
        match json {
            [] | [b'"', ..] => {}
            [b'0'..=b'9', ..] => visit(name, b"0"),
            [first, ..] => visit(name, &[b':', *first]),
        }
    }
}

/// Moves past the next string, and returns what lies between its quotes.
#[inline]
fn take_string<'a>(json: &mut &'a [u8]) -> Option<&'a [u8]> {
    let text = &json[json.iter().position(|&byte| byte == b'"')? + 1..];
    let mut end = 0;
    while *text.get(end)? != b'"' {
        end += if text[end] == b'\\' { 2 } else { 1 };
    }
    *json = &text[end + 1..];
    Some(&text[..end])
}

fn of_fields(mut fields: Fields, mut visit: impl FnMut(&[u8], &[u8])) {
    // A bit for each open list or object, innermost last, which is set for an object.
    let (mut open, mut expects_name, mut name) = (0u128, false, &b""[..]);
    while let Some(token) = fields.token() {
        match token {
            Token::Text(text) if expects_name => {
                (name, expects_name) = (text, false);
                continue;
            }
            Token::End => open >>= 1,
            Token::List | Token::Object => {
                open = open << 1 | u128::from(token == Token::Object);
                visit(name, if token == Token::Object { b":{" } else { b":[" });
            }
            Token::Text(text) => visit(name, variant_in(text)),
            Token::Bool(value) => visit(name, if value { b":t" } else { b":f" }),
            Token::Integer(..0) => visit(name, b":-"),
            Token::Integer(_) => visit(name, b"0"),
            Token::Float(_) => visit(name, b"."),
            Token::Null | Token::Bytes(_) | Token::Time(..) => visit(name, b":"),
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
