//! Records in Avro's unions, which the event's type may read as a struct or as an enum's variant.
//!
//! A union's only record looks like any object, and one of several like an object with its name as the
//! only member. Either opens with a tag of its own and a note, which [`Fields::token`] passes over. With
//! that note, the deserializer gives a type the shape that it asks for, whatever other branches there are.

use std::borrow::Cow;
use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64;

use super::{
    BRANCH, END, FIELDS_MAGIC, FLOAT, Fields, OBJECT, ONLY_RECORD, SINGLE, TRUE, Token, put_string,
};
use crate::Rejection;

/// Each takes up to two more parses of the event.
const MOST_PROBES: usize = 16;

thread_local! {
    /// Whether a branch was given to a reader that did not say which shape it expects.
    static WAS_READ_BLINDLY: Cell<bool> = const { Cell::new(false) };
}

/// Opens the only record of a union, in place of [`Token::Object`].
#[inline]
pub fn open_only_record(name: &str, out: &mut Vec<u8>) {
    put_string(ONLY_RECORD, name.as_bytes(), out);
}

/// Opens the object around one of a union's several records, which has a [`field_mark`] for each field.
#[inline]
pub fn open_branch(name: &str, marks: &[[u8; 4]], out: &mut Vec<u8>) {
    put_string(BRANCH, marks.as_flattened(), out);
    Token::Text(name.as_bytes()).write(out);
}

/// A hash of a field's name, with whether no other record of the union has that field.
pub fn field_mark(name: &str, is_distinctive: bool) -> [u8; 4] {
    ((xxh3_64(name.as_bytes()) as u32) << 1 | u32::from(is_distinctive)).to_le_bytes()
}

/// Whether a record has all these fields, one of which no other record of its union has.
pub(super) fn alone_has(marks: &[u8], fields: &[&str]) -> bool {
    let has =
        |name, is_distinctive| marks.as_chunks().0.contains(&field_mark(name, is_distinctive));
    fields.iter().all(|name| has(name, true) || has(name, false))
        && fields.iter().any(|name| has(name, true))
}

impl<'a> Fields<'a> {
    /// The next value is about to be given to a reader that takes any shape.
    #[inline(always)]
    pub(super) fn note_blind_read(&self) {
        if self.0.first() == Some(&BRANCH) {
            WAS_READ_BLINDLY.set(true);
        }
    }

    /// Parses an event with `parse`, and refuses it if a struct has taken a branch's name for an unknown
    /// field, and so lost its values. Under `flatten`, `tag` or `untagged`, and behind a codec that reads
    /// JSON, only trying shows that: such a struct `accepts` nonsense within the branch, but not in its place.
    #[inline]
    #[doc(hidden)]
    pub fn parse_checked<T>(
        self,
        parse: impl FnOnce() -> Result<T, Rejection>,
        accepts: impl Fn(&[u8]) -> bool,
    ) -> Result<T, Rejection> {
        WAS_READ_BLINDLY.set(false);
        let event = parse()?;
        match WAS_READ_BLINDLY.get().then(|| self.find_lost_branch(&accepts)).flatten() {
            None => Ok(event),
            Some(name) => Err(Rejection::new(Rejection::MALFORMED).with_detail(format!(
                "`{}` is one of several records in a union, which must be read as an enum here",
                String::from_utf8_lossy(name)
            ))),
        }
    }

    fn find_lost_branch(self, accepts: &dyn Fn(&[u8]) -> bool) -> Option<&'a [u8]> {
        let (mut rest, mut field, mut probed) = (self, Token::End, Vec::new());
        while probed.len() < MOST_PROBES {
            let (start, mut after) = (rest, rest);
            let token = rest.token()?;
            if start.0.first() == Some(&BRANCH)
                && let name = { rest }.take_text()?
                && !probed.contains(&(field, name))
            {
                probed.push((field, name));
                after.skip()?;
                let mut inner = rest;
                inner.take_text()?;
                let accepts_at = |place: Fields, nonsense: &[u8]| {
                    let before = &self.0[..self.0.len() - place.0.len()];
                    accepts(&[FIELDS_MAGIC, before, nonsense, after.0].concat())
                };
                if accepts_at(inner, &[TRUE, END]) && !accepts_at(start, &[TRUE]) {
                    return Some(name);
                }
            }
            if matches!(token, Token::Text(_) | Token::End) {
                field = token;
            }
        }
        None
    }

    /// A decoded event without the notes on its unions and floats, which depend on more than its own values.
    pub(crate) fn without_notes(event: &[u8]) -> Cow<'_, [u8]> {
        let Some(mut rest) = Fields::of(event) else { return event.into() };
        let (mut plain, mut uncopied) = (Vec::new(), event);
        while let start = rest.0
            && rest.token().is_some()
        {
            let (tag, after) = match start {
                [ONLY_RECORD | BRANCH, ..] => (OBJECT, rest.0),
                [SINGLE, after @ ..] => (FLOAT, after),
                _ => continue,
            };
            plain.extend_from_slice(&uncopied[..uncopied.len() - start.len()]);
            plain.push(tag);
            uncopied = after;
        }
        if plain.is_empty() { event.into() } else { [&plain, uncopied].concat().into() }
    }
}
