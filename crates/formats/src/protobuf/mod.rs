//! Protobuf's encoding. In the wire format, the path of a message within its file comes first.

mod indexes;
mod read;
mod write;

use serde::{Deserialize, Serialize};

pub(crate) use self::read::Entry;
use crate::Name;

/// An index into [`Schema::messages`].
pub type MessageId = usize;

const VARINT: u8 = 0;
const FIXED_64: u8 = 1;
const DELIMITED: u8 = 2;
const FIXED_32: u8 = 5;

/// A `.proto` file with its names resolved.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Its messages, and those that it uses of other files.
    pub messages: Vec<Message>,
    /// The values of each enum, sorted by their numbers.
    pub enums: Vec<Vec<(i32, String)>>,
    /// The file's outermost messages, in order.
    pub outermost: Vec<MessageId>,
}

/// One type of message.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Its name, without those of its package and its outer messages.
    pub name: String,
    /// What it stands for.
    pub meaning: Meaning,
    /// Its fields, sorted by their numbers.
    pub fields: Vec<Field>,
    /// The messages that are defined within it, in order.
    pub nested: Vec<MessageId>,
}

/// What a message stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Meaning {
    /// An object with its fields.
    Object,
    /// A map's key and value.
    MapEntry,
    /// The value of its only field.
    Wrapper,
    /// A `google.protobuf.Timestamp`.
    Timestamp,
    /// A `confluent.type.Decimal`.
    Decimal,
    /// A `google.type.Decimal`.
    DecimalText,
}

/// One of a message's fields.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// Its name, as the file has it.
    pub name: Name,
    /// Its number.
    pub number: u32,
    /// The type of its values.
    pub kind: Kind,
    /// How many of those it has.
    pub shape: Shape,
}

/// How many values a field has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// One, which is zero or empty unless it was sent.
    Implicit,
    /// One or none.
    Optional,
    /// Likewise, and a value clears the other fields of the `oneof` with this index.
    OneOf(u32),
    /// Any number.
    List,
    /// Any number of [entries](Meaning::MapEntry).
    Map,
    /// One, without which consumers refuse the message.
    Required,
}

/// The type of a field's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are those of Protobuf's specification")]
pub enum Kind {
    Double,
    Float,
    Int32,
    Int64,
    Uint32,
    Uint64,
    Sint32,
    Sint64,
    Fixed32,
    Fixed64,
    Sfixed32,
    Sfixed64,
    Bool,
    String,
    Bytes,
    /// With an index into [`Schema::enums`].
    Enum(usize),
    Message(MessageId),
    /// A type of a file that the registry does not name. A message is given as bytes, and an enum as its
    /// number.
    Undefined,
}

impl Kind {
    #[inline]
    fn wire_type(self) -> u8 {
        match self {
            Kind::Double | Kind::Fixed64 | Kind::Sfixed64 => FIXED_64,
            Kind::Float | Kind::Fixed32 | Kind::Sfixed32 => FIXED_32,
            Kind::String | Kind::Bytes | Kind::Message(_) | Kind::Undefined => DELIMITED,
            _ => VARINT,
        }
    }
}

impl Schema {
    /// The indexes that lead to a message such as `Outer.Inner`.
    pub fn path_of(&self, name: &str) -> Option<Vec<u32>> {
        let mut among = &self.outermost;
        let step = |part| {
            let messages = among.iter().map_while(|&id| self.messages.get(id));
            let (index, message) = (0..).zip(messages).find(|(_, it)| it.name == part)?;
            among = &message.nested;
            Some(index)
        };
        name.split('.').map(step).collect()
    }

    /// The inverse of [`Schema::path_of`].
    pub fn name_at(&self, path: &[u32]) -> Option<String> {
        let (mut outer, mut names) = (None, Vec::new());
        for &index in path {
            let message = self.step(outer, index as usize)?;
            names.push(&*message.name);
            outer = Some(message);
        }
        Some(names.join("."))
    }

    /// The message with this index within `outer`, or else within the file.
    #[inline]
    fn step(&self, outer: Option<&Message>, index: usize) -> Option<&Message> {
        self.messages.get(*outer.map_or(&self.outermost, |it| &it.nested).get(index)?)
    }
}
