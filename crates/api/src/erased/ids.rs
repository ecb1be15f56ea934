//! Finding an id outside a parsed event: in a look-up, and in a retry that no longer parses.

use std::collections::VecDeque;

use uuid::Uuid;

use super::json_parts::{self, Part};

/// Each costs an event that does not parse one read.
const MOST_GUESSES: usize = 16;
/// How many of an event's values are searched for its id.
const MOST_SEARCHED: usize = 1024;

/// What is known of the type of a stream's ids. An id is stored as its type prints it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdType {
    /// Each spelling is an id of its own.
    Text,
    /// A UUID or an integer, which has several spellings.
    Value,
    /// The application computes its ids, or has its own type for them.
    Unknown,
}

impl IdType {
    /// That of what `id`, an event's method, returns. Type names are not stable, so no result may depend on this.
    pub(crate) fn of<'a, E: 'a, Id>(_id: impl Fn(&'a E) -> Option<Id>) -> IdType {
        let name = std::any::type_name::<Id>();
        match (name.starts_with('&'), name.rsplit(['&', ':']).next()) {
            (true, Some("str" | "String")) => IdType::Text,
            (_, Some("Uuid" | "i32" | "i64" | "i128" | "u32" | "u64" | "u128")) => IdType::Value,
            _ => IdType::Unknown,
        }
    }

    /// How an id that a client has spelled like this may be stored, the likeliest first.
    pub(crate) fn spellings(self, id: &str) -> Vec<String> {
        let by_value = match self {
            IdType::Text => None,
            _ => (Uuid::try_parse(id).map(|uuid| uuid.to_string()).ok())
                .or_else(|| id.parse().ok().map(|number: i128| number.to_string())),
        };
        let as_given = id.to_owned();
        match by_value.filter(|by_value| by_value != id) {
            None => vec![as_given],
            Some(by_value) if self == IdType::Value => vec![by_value, as_given],
            Some(by_value) => vec![as_given, by_value],
        }
    }
}

/// Where an event has its id.
#[derive(Clone, Copy)]
pub(crate) enum IdPlace {
    /// In the member `id`, which has this type.
    Member(IdType),
    /// Only the application's code knows.
    Unknown,
}

impl IdPlace {
    /// The ids that an event with this value and record key may have, and whether it has the member `id`.
    /// A wrong guess does no harm, as an id counts only if its first event had the same values.
    pub fn guess(self, value: &[u8], key: Option<&[u8]>) -> (Vec<String>, bool) {
        let json = json_parts::of_event(value).unwrap_or_default();
        let mut scalars = named_scalars(&json);
        let is_id = |scalar: &Scalar| scalar.is_outermost && scalar.name == "id";
        let has_id = scalars.iter().any(is_id);
        let id_type = match self {
            IdPlace::Member(id_type) => {
                scalars.retain(is_id);
                id_type
            }
            IdPlace::Unknown => {
                let text = key.and_then(|key| str::from_utf8(key).ok()).map(String::from);
                let name = String::from("key");
                scalars.extend(text.map(|text| Scalar { name, text, is_outermost: true }));
                scalars.sort_by_cached_key(|scalar| {
                    let name = scalar.name.to_ascii_lowercase();
                    let is_likely = ["id", "key", "ref"].iter().any(|part| name.contains(part));
                    (name != "id", !is_likely)
                });
                IdType::Unknown
            }
        };
        let mut ids = Vec::new();
        for id in scalars.iter().flat_map(|scalar| id_type.spellings(&scalar.text)) {
            if ids.len() < MOST_GUESSES && !ids.contains(&id) {
                ids.push(id);
            }
        }
        (ids, has_id)
    }
}

/// A member that is a string or an integer.
struct Scalar {
    name: String,
    text: String,
    is_outermost: bool,
}

/// Those of an object and of the objects in it, the outer ones first.
fn named_scalars(json: &str) -> Vec<Scalar> {
    let mut scalars = Vec::new();
    let mut waiting = VecDeque::from([(String::new(), json, 0)]);
    for _ in 0..MOST_SEARCHED {
        let Some((name, json, depth)) = waiting.pop_front() else { break };
        if depth < json_parts::MOST_DEPTH
            && let Part::Object(members) = Part::of(json)
        {
            waiting.extend(members.into_iter().map(|(name, value)| (name, value, depth + 1)));
        } else {
            let integer = || json.parse::<i128>().ok().map(|_| json.to_owned());
            let text = serde_json::from_str(json).ok().or_else(integer);
            scalars.extend(text.map(|text| Scalar { name, text, is_outermost: depth == 1 }));
        }
    }
    scalars
}
