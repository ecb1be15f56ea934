//! In which members a retry differs from its first event, at any depth, and whether the stream reads those.
//!
//! An *outline* has a digest for each path of names in an event. The items of a list share their paths, so an
//! outline is about as long as the event's schema. Like the rest of a [likeness](super::likeness), it depends on
//! the event alone, and never changes for a batch that has been logged.
//!
//! ```text
//! for each path, in order: u8 depth | u8 length, last name | 3 bytes of digest
//! ```

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::json_parts::{MOST_DEPTH, Part};
use super::likeness::{ABSENT, bare_digest};
use crate::Token;
use crate::fields::{FIELDS_MAGIC, probe};

/// An event with more names than fit here has no outline.
const MOST_BYTES: usize = 16 << 10;
/// A made-up member. It holds the name of an object's only member if that is null or zero, which counts
/// only if the object is an enum. An enum refuses a further member, and a struct ignores it.
const VARIANT: &str = "\0";
const OBJECT: u64 = 1;
const LIST: u64 = 2;
/// The place of a value that is in no list.
const UNLISTED: u64 = 0;

pub(super) type Path = Vec<String>;
pub(super) type Digest = [u8; 3];

pub(super) struct Outline(pub BTreeMap<Path, Digest>);

impl Outline {
    /// `None` unless the event is an object of few enough names.
    pub fn of(json: &str) -> Option<Outline> {
        let Part::Object(members) = Part::of(json) else { return None };
        let mut sums = Sums::default();
        sums.add_members(members, UNLISTED)?;
        let shorten = |(path, sum): (Path, u64)| {
            let [first, second, third, ..] = sum.to_le_bytes();
            (path, [first, second, third])
        };
        Some(Outline(sums.by_path.into_iter().map(shorten).collect()))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (path, digest) in &self.0 {
            let name = path.last().expect("every path ends in a member");
            bytes.extend([path.len() as u8, name.len() as u8]);
            bytes.extend(name.bytes().chain(*digest));
        }
        bytes
    }

    pub fn read(mut bytes: &[u8]) -> Option<Outline> {
        let (mut digests, mut path) = (BTreeMap::new(), Path::new());
        while let [depth, length, rest @ ..] = bytes {
            let (name, rest) = rest.split_at_checked((*length).into())?;
            let digest;
            (digest, bytes) = rest.split_first_chunk()?;
            path.truncate(usize::from(*depth).min(MOST_DEPTH).checked_sub(1)?);
            path.push(str::from_utf8(name).ok()?.into());
            digests.insert(path.clone(), *digest);
        }
        Some(Outline(digests))
    }

    /// The paths that only one of the two has, or that have other digests.
    pub fn differences(&self, other: &Outline) -> BTreeSet<Path> {
        let paths = self.0.keys().chain(other.0.keys());
        paths.filter(|path| self.0.get(*path) != other.0.get(*path)).cloned().collect()
    }
}

#[derive(Default)]
struct Sums {
    by_path: BTreeMap<Path, u64>,
    path: Path,
    bytes: usize,
}

impl Sums {
    fn add_members(&mut self, members: Vec<(String, &str)>, place: u64) -> Option<()> {
        if let [(name, value)] = &members[..]
            && bare_digest(value) == ABSENT
        {
            self.path.push(VARIANT.into());
            self.add(xxh3_64_with_seed(name.as_bytes(), OBJECT), place)?;
            self.path.pop();
        }
        for (name, value) in members {
            self.path.push(name);
            self.add_value(value, (place, self.path.len()))?;
            self.path.pop();
        }
        Some(())
    }

    fn add_value(&mut self, json: &str, (place, depth): (u64, usize)) -> Option<()> {
        let has_members = depth < MOST_DEPTH && json.contains('{');
        match if has_members { Part::of(json) } else { Part::Scalar } {
            Part::Object(members) => {
                self.add(OBJECT, place)?;
                self.add_members(members, place)
            }
            Part::List(items) => {
                self.add(mix(items.len() as u64, LIST), place)?;
                let mut items = items.into_iter().zip(1..);
                items.try_for_each(|(item, at)| self.add_value(item, (mix(at, place), depth + 1)))
            }
            Part::Scalar => match bare_digest(json) {
                ABSENT => Some(()),
                digest => self.add(digest, place),
            },
        }
    }

    /// Outside lists, a scalar keeps the digest that a likeness has for it as a top-level member.
    fn add(&mut self, digest: u64, place: u64) -> Option<()> {
        let digest = if place == UNLISTED { digest } else { mix(digest, place) };
        if let Some(sum) = self.by_path.get_mut(&self.path) {
            *sum = sum.wrapping_add(digest);
            return Some(());
        }
        self.bytes += 2 + usize::from(u8::try_from(self.path.last()?.len()).ok()?) + 3;
        self.by_path.insert(self.path.clone(), digest);
        (self.bytes <= MOST_BYTES).then_some(())
    }
}

fn mix(value: u64, seed: u64) -> u64 {
    xxh3_64_with_seed(&value.to_le_bytes(), seed)
}

/// Whether an event's type ignores all these paths. It does if nonsense there changes nothing about how the event is
/// read, not even an error that the type recovers from, as an untagged enum does.
pub(super) fn ignores(json: &str, paths: &BTreeSet<Path>, accepts: &dyn Fn(&[u8]) -> bool) -> bool {
    let trail_with = |paths: &BTreeSet<Path>| {
        let mut tokens = FIELDS_MAGIC.to_vec();
        Spoiler { paths, path: Path::new(), out: &mut tokens }.write(json, 0)?;
        probe::trail_of(|| accepts(&tokens))
    };
    trail_with(paths).is_some_and(|spoiled| Some(spoiled) == trail_with(&BTreeSet::new()))
}

/// Writes JSON as [fields](crate::Fields), with nonsense at some paths.
struct Spoiler<'a> {
    paths: &'a BTreeSet<Path>,
    path: Path,
    out: &'a mut Vec<u8>,
}

impl Spoiler<'_> {
    fn write(&mut self, json: &str, depth: usize) -> Option<()> {
        match if depth < MOST_DEPTH { Part::of(json) } else { Part::Scalar } {
            Part::Object(members) => self.write_object(members, depth),
            Part::List(items) => {
                Token::List.write(self.out);
                items.into_iter().try_for_each(|item| self.write(item, depth + 1))?;
                Token::End.write(self.out);
                Some(())
            }
            Part::Scalar => {
                write_scalar(json, self.out);
                Some(())
            }
        }
    }

    fn write_object(&mut self, members: Vec<(String, &str)>, depth: usize) -> Option<()> {
        Token::Object.write(self.out);
        for (name, value) in members {
            self.path.push(name);
            if !self.paths.contains(&self.path) {
                Token::Text(self.path.last()?.as_bytes()).write(self.out);
                self.write(value, depth + 1)?;
            }
            self.path.pop();
        }
        let within = self.paths.range(self.path.clone()..);
        let within = within.take_while(|path| path.starts_with(&self.path));
        for path in within.filter(|path| path.len() == self.path.len() + 1) {
            probe::write_nonsense(path.last()?, self.out);
        }
        Token::End.write(self.out);
        // Each item of a long list may get each of many names.
        (self.out.len() <= 16 * super::MAX_EVENT_BYTES).then_some(())
    }
}

/// Whatever no token can hold becomes a text, which a type that reads it is likely to refuse.
fn write_scalar(json: &str, out: &mut Vec<u8>) {
    use serde_json::Value;

    match serde_json::from_str(json) {
        Ok(Value::Null) => Token::Null.write(out),
        Ok(Value::Bool(value)) => Token::Bool(value).write(out),
        Ok(Value::String(text)) => Token::Text(text.as_bytes()).write(out),
        Ok(Value::Number(number)) => match number.as_i128() {
            Some(integer) => Token::Integer(integer).write(out),
            None => Token::Float(json.parse().unwrap_or_default()).write(out),
        },
        _ => Token::Text(json.as_bytes()).write(out),
    }
}
