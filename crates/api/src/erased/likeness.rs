//! Whether two events with one id are the same event.
//!
//! An id's row keeps a *likeness* of its first event: a digest of its values, one of what its codec
//! packed, and one of each top-level member. Which members the stream reads counts only when two
//! likenesses are compared, so a build that reads one more member still writes the same rows. An event
//! with nested or very many members also gets an [outline](super::outline).
//!
//! Receipts hash those rows, so these digests never change for a batch that has been logged.

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::json_parts::{self, Part};
use super::outline::{self, Outline};
use crate::numbers::{json_numbers, without_exponent};
use crate::rules::Rules;
use crate::{Fields, panics, short};

/// The digests of an event with more members would cost more than its outcome.
const MOST_MEMBERS: usize = 64;
/// 24 bits of a member's name, and 24 of its value.
type MemberDigest = [u8; 6];
type NameDigest = [u8; 3];
/// The record's key is listed as a member of this name, which is not UTF-8 and so no real one's.
const KEY_NAME: &[u8] = b"\xffkey";
/// Likewise for a second digest of the member before it, which also goes by its [variants](ValueDigests::bare).
const VARIANTS_NAME: &[u8] = b"\xffvariants";
/// Likewise for 24 bits of the digest that the third rules made of its packed form.
const EARLIER_NAME: &[u8] = b"\xffearlier";
/// Takes the place of each byte that is not UTF-8 while JSON is split into members. It is valid only
/// within a string.
const STAND_IN: u8 = 0x7f;

/// What a later event is to the first one with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resemblance {
    /// It has the same values, however they are spelled.
    Same,
    /// It differs only in members that the stream does not read, or in ways that serializers do.
    Alike,
    /// It is another event.
    Other,
}

/// What a likeness has beside its digest.
#[derive(Clone, Copy)]
pub(super) enum Listed<'a> {
    /// No other event is [alike](Resemblance::Alike).
    Nothing {
        /// What the third rules took for the event's packed form, if that was something else.
        earlier: Option<&'a [u8]>,
    },
    Members {
        key: Option<&'a [u8]>,
        /// Whether the stream could make use of an outline.
        may_outline: bool,
    },
}

/// The digests of one event.
#[derive(Clone, Copy)]
pub(crate) struct Likeness<'a> {
    /// 32 bits of its values, and 32 of what its codec packed.
    pub digest: u64,
    /// Its record's key, and its members unless it is no object or has too many.
    pub members: &'a [MemberDigest],
    /// It is empty if the members say all.
    pub outline: &'a [u8],
}

impl<'a> Likeness<'a> {
    /// Begins a likeness in a packed event. It neither begins a key nor ends the keys.
    const MARK: u8 = 6;
    /// Comes before the count of members, which is never so high, if an outline and its length follow those.
    const HAS_OUTLINE: u8 = 0xff;

    /// Appends what [`Likeness::read`] reads.
    pub(super) fn write(value: &[u8], packed: &[u8], listed: Listed, out: &mut Vec<u8>) {
        out.push(Self::MARK);
        let start = out.len();
        short::append_array(out, [0; 9]);
        let mut count = 0;
        let mut is_nested = false;
        let values = [false, true].into_iter().find_map(|is_by_member| {
            count = 0;
            out.truncate(start + 9);
            digest_of_values(value, is_by_member, &mut |name, value| {
                count += 1;
                is_nested |= value.has_members;
                if count <= MOST_MEMBERS {
                    short::append_array(out, member_digest(name, value.bare));
                    if value.loose != value.bare {
                        out.extend(member_digest(VARIANTS_NAME, value.loose));
                    }
                }
            })
        });
        if count > MOST_MEMBERS || values.is_none() || matches!(listed, Listed::Nothing { .. }) {
            out.truncate(start + 9);
        }
        if let Listed::Nothing { earlier: Some(packed) } = listed {
            out.extend(member_digest(EARLIER_NAME, super::once::digest(packed) >> 32));
        }
        let needs_outline = is_nested || count > MOST_MEMBERS;
        if let Listed::Members { key: Some(key), .. } = listed {
            out.extend(member_digest(KEY_NAME, xxh3_64(key)));
        }
        let count = (out.len() - start - 9) / size_of::<MemberDigest>();
        let packed = super::once::digest(packed);
        let values = values.unwrap_or_else(|| super::once::digest(value));
        out[start..start + 8].copy_from_slice(&(values << 32 | packed >> 32).to_le_bytes());
        out[start + 8] = count as u8;
        if needs_outline
            && matches!(listed, Listed::Members { may_outline: true, .. })
            && let Some(outline) = json_parts::of_event(value).and_then(|json| Outline::of(&json))
        {
            let outline = outline.to_bytes();
            out.insert(start + 8, Self::HAS_OUTLINE);
            out.extend((outline.len() as u16).to_le_bytes());
            out.extend(outline);
        }
    }

    /// Reads one from the front of `bytes`, and returns the rest too.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<(Likeness<'a>, &'a [u8])> {
        let (digest, rest) = bytes.strip_prefix(&[Self::MARK])?.split_first_chunk()?;
        let outlined = rest.strip_prefix(&[Self::HAS_OUTLINE]);
        let (count, rest) = outlined.unwrap_or(rest).split_first()?;
        let member_bytes = usize::from(*count) * size_of::<MemberDigest>();
        let (members, mut rest) = rest.split_at_checked(member_bytes)?;
        let mut outline = &[][..];
        if outlined.is_some() {
            let (length, after) = rest.split_first_chunk()?;
            (outline, rest) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
        }
        let digest = u64::from_le_bytes(*digest);
        Some((Likeness { digest, members: members.as_chunks().0, outline }, rest))
    }

    /// `reads_key` says whether this event has looked at its record's key. `probe` is there if its type
    /// can be asked which members it ignores.
    pub(super) fn compare(
        self,
        first: Likeness,
        read: &ReadMembers,
        reads_key: bool,
        probe: Option<Probe>,
    ) -> Resemblance {
        let difference = self.digest ^ first.digest;
        if reads_key && self.key().zip(first.key()).is_some_and(|(own, first)| own != first) {
            Resemblance::Other
        } else if difference >> 32 == 0
            || difference << 32 == 0
            || self.members == [member_digest(EARLIER_NAME, first.digest)]
        {
            Resemblance::Same
        } else if are_alike(&self.members_that(read), &first.members_that(read))
            || probe.and_then(|probe| first.differs_only_in_ignored(probe, read)) == Some(true)
        {
            Resemblance::Alike
        } else {
            Resemblance::Other
        }
    }

    /// Whether a retry differs from this, its first event, only in members that its type ignores.
    #[cold]
    fn differs_only_in_ignored(self, retry: Probe, read: &ReadMembers) -> Option<bool> {
        let json = json_parts::of_event(retry.event)?;
        let own = Outline::of(&json)?;
        let first = match self.outline {
            [] => self.named_like(&json, read)?,
            outline => Outline::read(outline)?,
        };
        Some(outline::ignores(&json, &own.differences(&first), retry.accepts))
    }

    /// The outline of an event without nested members. Only its names' digests are kept, so each
    /// that may be read must be in the `other` event too, if only as a zero.
    fn named_like(self, other: &str, read: &ReadMembers) -> Option<Outline> {
        let Part::Object(others) = Part::of(other) else { return None };
        let named = |(member, _): Member| {
            let (name, digest) = member.split_first_chunk()?;
            let (name, _) = others.iter().find(|(it, _)| name_digest(it.as_bytes()) == *name)?;
            Some((vec![name.clone()], digest.try_into().ok()?))
        };
        let members = Some(self.members_that(read)).filter(|members| !members.is_empty())?;
        members.into_iter().map(named).collect::<Option<_>>().map(Outline)
    }

    fn key(self) -> Option<&'a MemberDigest> {
        self.members.last().filter(|member| member.starts_with(&name_digest(KEY_NAME)))
    }

    /// Those that are read, in order of their digests. There are none if it has no such list.
    fn members_that(self, read: &ReadMembers) -> Vec<Member> {
        let all = &self.members[..self.members.len() - usize::from(self.key().is_some())];
        let (mut all, variants_name) = (all.iter().copied().peekable(), name_digest(VARIANTS_NAME));
        let mut members = Vec::new();
        while let Some(bare) = all.next() {
            let with_variants = all.next_if(|next| next.starts_with(&variants_name));
            members.extend(read.has(&bare).then_some((bare, with_variants)));
        }
        members.sort_unstable();
        members
    }
}

/// A retry's value, and whether its type accepts some fields.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub event: &'a [u8],
    pub accepts: &'a dyn Fn(&[u8]) -> bool,
}

/// A member's digest without its variants, and with them if it has any.
type Member = (MemberDigest, Option<MemberDigest>);

/// No enum can be read from an object without a member, so variants count only if both events have some.
fn are_alike(own: &[Member], first: &[Member]) -> bool {
    let is_alike = |(own, first): (&Member, &Member)| {
        own.0 == first.0 && own.1.zip(first.1).is_none_or(|(own, first)| own == first)
    };
    !own.is_empty() && own.len() == first.len() && own.iter().zip(first).all(is_alike)
}

/// The top-level members that a stream's events read. If they are unknown, it may be any.
#[derive(Clone, Default)]
pub(crate) struct ReadMembers(Vec<NameDigest>);

impl ReadMembers {
    /// They are known if `E` is read as a struct.
    pub fn of<E: DeserializeOwned>() -> ReadMembers {
        let mut names: &[&str] = &[];
        _ = panics::quietly(|| panics::contain(|| E::deserialize(StructProbe(&mut names)).is_ok()));
        ReadMembers::named(names)
    }

    pub fn named(names: &[&str]) -> ReadMembers {
        ReadMembers(names.iter().map(|name| name_digest(name.as_bytes())).collect())
    }

    fn has(&self, member: &MemberDigest) -> bool {
        self.0.is_empty() || self.0.iter().any(|name| member.starts_with(name))
    }
}

/// Notes the names that a struct asks for, and gives it nothing.
struct StructProbe<'n>(&'n mut &'static [&'static str]);

impl<'de> Deserializer<'de> for StructProbe<'_> {
    type Error = de::value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(de::Error::custom("there is no event"))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = names;
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

fn name_digest(name: &[u8]) -> NameDigest {
    let [first, second, third, ..] = xxh3_64(name).to_le_bytes();
    [first, second, third]
}

fn member_digest(name: &[u8], value: u64) -> MemberDigest {
    let mut digest = MemberDigest::default();
    digest[..3].copy_from_slice(&name_digest(name));
    digest[3..].copy_from_slice(&value.to_le_bytes()[..3]);
    digest
}

/// How an event's JSON is parsed. Both ways give the same digests.
#[derive(Clone, Copy)]
enum Reading<'j> {
    Whole,
    /// This is slower, but gets past a member that serde can only skip, such as a string with half an
    /// emoji. Its bytes then stand for its value. The parser is given a copy with [stand-ins](STAND_IN).
    ByMember {
        original: &'j [u8],
        copy: &'j [u8],
    },
}

/// Is given each top-level member's name and digests.
type EachMember<'e> = &'e mut dyn FnMut(&[u8], ValueDigests);

/// The digest of a JSON, Avro or Protobuf event, whose top-level members go to `each`.
fn digest_of_values(value: &[u8], is_by_member: bool, each: EachMember) -> Option<u64> {
    let value = Fields::without_notes(value);
    let json = match Fields::of(&value) {
        Some(fields) if Rules::current() < Rules::Fourth => Cow::Owned(fields.to_json().ok()?),
        Some(fields) => Cow::Owned(fields.to_lossy_json()?),
        None => Cow::Borrowed(value.strip_prefix(super::BYTE_ORDER_MARK).unwrap_or(&value)),
    };
    let mut copy = Vec::new();
    let (json, reading) = match is_by_member {
        false => (&*json, Reading::Whole),
        true => {
            for chunk in json.utf8_chunks() {
                copy.extend(chunk.valid().bytes().chain(chunk.invalid().iter().map(|_| STAND_IN)));
            }
            (&copy[..], Reading::ByMember { original: &json, copy: &copy })
        }
    };
    // Only an object's members are taken from the original.
    if is_by_member && !json.trim_ascii_start().starts_with(b"{") {
        return None;
    }
    let mut parser = serde_json::Deserializer::from_str(short::text(json)?);
    let digester = Digester { numbers: &mut json_numbers(json), reading, each: Some(each) };
    let digests = digester.deserialize(&mut parser).ok()?;
    parser.end().ok().map(|()| digests.exact)
}

/// The digests of a JSON value.
#[derive(Clone, Copy)]
struct ValueDigests {
    /// It ignores spacing, escapes, the order of members, null members and how numbers are spelled.
    exact: u64,
    /// It also takes a number in quotes for that number, and a member that is zero, false or empty for
    /// absent. Protobuf fills those in when a producer gets a newer schema.
    loose: u64,
    /// It also ignores the name of an object's only member, if that is absent. The name may be that of an
    /// enum's variant.
    bare: u64,
    /// Whether it is an object, or a list that holds one.
    has_members: bool,
}

/// Each digest of what counts as absent.
pub(super) const ABSENT: u64 = 0;

/// The [loosest](ValueDigests::bare) digest of a JSON value.
pub(super) fn bare_digest(json: &str) -> u64 {
    ValueDigests::of_member(json.as_bytes()).bare
}

/// The seeds that tell the kinds of value apart.
#[derive(Clone, Copy)]
enum Kind {
    Bool = 1,
    Number,
    Text,
    List,
    Object,
    Unparsed,
}

impl ValueDigests {
    fn of(kind: Kind, bytes: &[u8], is_empty: bool) -> ValueDigests {
        let exact = xxh3_64_with_seed(bytes, kind as u64);
        let loose = if is_empty { ABSENT } else { exact };
        ValueDigests { exact, loose, bare: loose, has_members: matches!(kind, Kind::Object) }
    }

    fn of_member(json: &[u8]) -> ValueDigests {
        let numbers = &mut json_numbers(json);
        let digester = Digester { numbers, reading: Reading::Whole, each: None };
        let digests = digester.deserialize(&mut serde_json::Deserializer::from_slice(json));
        digests.unwrap_or_else(|_| ValueDigests::of(Kind::Unparsed, json, false))
    }

    fn of_number(text: &str) -> ValueDigests {
        let is_plain = text.bytes().all(|byte| byte.is_ascii_digit());
        let respelled = if is_plain { None } else { without_exponent(text) };
        let digits = respelled.as_deref().unwrap_or(text);
        ValueDigests::of(Kind::Number, digits.as_bytes(), digits == "0")
    }
}

/// Whether a string is how a serializer would write a decimal. One with leading zeros is a name.
fn is_decimal(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text);
    if !digits.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.')) {
        return false;
    }
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, "0"));
    let are_digits = |part: &str| !part.is_empty() && !part.contains('.');
    are_digits(whole) && are_digits(fraction) && (whole == "0" || !whole.starts_with('0'))
}

struct Digester<'n, 'j, 'e> {
    /// The texts of the numbers that are still to come, since serde passes on only their doubles.
    numbers: &'n mut dyn Iterator<Item = &'j str>,
    reading: Reading<'j>,
    each: Option<EachMember<'e>>,
}

impl<'j> Digester<'_, 'j, '_> {
    fn inner(&mut self) -> Digester<'_, 'j, 'static> {
        Digester { numbers: self.numbers, reading: Reading::Whole, each: None }
    }

    fn number<E: de::Error>(self) -> Result<ValueDigests, E> {
        self.numbers.next().map(ValueDigests::of_number).ok_or_else(|| E::custom("no number"))
    }
}

impl<'de> DeserializeSeed<'de> for Digester<'_, '_, '_> {
    type Value = ValueDigests;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<ValueDigests, D::Error> {
        parser.deserialize_any(self)
    }
}

/// A member's name, borrowed unless it has escapes.
#[derive(serde::Deserialize)]
struct MemberName<'j>(#[serde(borrow)] Cow<'j, str>);

impl<'de> Visitor<'de> for Digester<'_, '_, '_> {
    type Value = ValueDigests;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<ValueDigests, E> {
        Ok(ValueDigests { exact: ABSENT, loose: ABSENT, bare: ABSENT, has_members: false })
    }

    fn visit_bool<E>(self, value: bool) -> Result<ValueDigests, E> {
        Ok(ValueDigests::of(Kind::Bool, &[value.into()], !value))
    }

    fn visit_i64<E: de::Error>(self, _: i64) -> Result<ValueDigests, E> {
        self.number()
    }

    fn visit_u64<E: de::Error>(self, _: u64) -> Result<ValueDigests, E> {
        self.number()
    }

    fn visit_f64<E: de::Error>(self, _: f64) -> Result<ValueDigests, E> {
        self.number()
    }

    fn visit_str<E>(self, text: &str) -> Result<ValueDigests, E> {
        let mut digests = ValueDigests::of(Kind::Text, text.as_bytes(), text.is_empty());
        if is_decimal(text) {
            digests = ValueDigests { exact: digests.exact, ..ValueDigests::of_number(text) };
        }
        Ok(digests)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<ValueDigests, A::Error> {
        let mut digests = ValueDigests::of(Kind::List, b"", true);
        while let Some(item) = items.next_element_seed(self.inner())? {
            digests.exact = xxh3_64_with_seed(&item.exact.to_le_bytes(), digests.exact);
            digests.loose = xxh3_64_with_seed(&item.loose.to_le_bytes(), digests.loose);
            digests.bare = xxh3_64_with_seed(&item.bare.to_le_bytes(), digests.bare);
            digests.has_members |= item.has_members;
        }
        Ok(digests)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<ValueDigests, A::Error> {
        let mut digests = ValueDigests::of(Kind::Object, b"", false);
        let empty = digests.exact;
        let mut count = 0;
        let mut last_name = Cow::default();
        while let Some(MemberName(name)) = members.next_key()? {
            let value = match self.reading {
                Reading::Whole => members.next_value_seed(self.inner())?,
                Reading::ByMember { original, copy } => {
                    if name.as_bytes().contains(&STAND_IN) && original != copy {
                        return Err(de::Error::custom("a name may not be UTF-8"));
                    }
                    let text = members.next_value::<&RawValue>()?.get();
                    let start = text.as_ptr().addr() - copy.as_ptr().addr();
                    ValueDigests::of_member(&original[start..start + text.len()])
                }
            };
            let named = |digest: u64| match digest {
                ABSENT => 0,
                _ => xxh3_64_with_seed(name.as_bytes(), digest),
            };
            let exact = named(value.exact);
            let loose = if value.loose == value.exact { exact } else { named(value.loose) };
            let bare = if value.bare == value.loose { loose } else { named(value.bare) };
            digests.exact = digests.exact.wrapping_add(exact);
            digests.loose = digests.loose.wrapping_add(loose);
            digests.bare = digests.bare.wrapping_add(bare);
            if let Some(each) = self.each.as_mut().filter(|_| value.loose != ABSENT) {
                each(name.as_bytes(), value);
            }
            count += 1;
            last_name = name;
        }
        // An only member's name may be an enum's variant, which counts whatever it holds.
        let variant = xxh3_64_with_seed(last_name.as_bytes(), Kind::Object as u64);
        for digest in [&mut digests.exact, &mut digests.loose] {
            if count == 1 && *digest == empty {
                *digest = variant;
            }
        }
        Ok(digests)
    }
}
