//! A compiled schema, and the form in which the order log and checkpoints hold it.
//!
//! They hold this and not the schema's text, so a replay does not depend on any parser.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};

use crate::{Rules, avro, protobuf};

/// The stored form is this byte, and then the [`Format`] in postcard. So an enum within it may only
/// gain variants at its end.
const VERSION: u8 = 2;
/// It has the same layout, and names [`Rules::First`].
const FIRST_VERSION: u8 = 1;

/// What a schema says.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// JSON describes itself, and is not checked against its schema.
    Json,
    /// Avro's binary encoding.
    Avro(avro::Schema),
    /// Protobuf's.
    Protobuf(protobuf::Schema),
}

/// A [`Format`] that is small enough to keep. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Schema(Arc<(Vec<u8>, Format)>);

impl Schema {
    /// The limit on the stored form, which has little more than the names of fields and symbols.
    pub const MOST_BYTES: usize = 32 << 10;

    /// `None` if it is over the limit.
    pub fn new(format: Format) -> Option<Schema> {
        Schema::of_version(VERSION, format)
    }

    fn of_version(version: u8, format: Format) -> Option<Schema> {
        let stored = postcard::to_extend(&format, vec![version]).ok()?;
        (stored.len() <= Self::MOST_BYTES).then(|| Schema(Arc::new((stored, format))))
    }

    /// Undoes [`Schema::stored`].
    pub fn from_stored(stored: &[u8]) -> Option<Schema> {
        let [version @ (FIRST_VERSION | VERSION), format @ ..] = stored else { return None };
        Schema::of_version(*version, postcard::from_bytes(format).ok()?)
    }

    /// The rules that it was compiled by. Its records are read and written by those too, so that a replay
    /// gives what the first run did.
    #[inline]
    pub fn rules(&self) -> Rules {
        if self.stored()[0] == FIRST_VERSION { Rules::First } else { Rules::Second }
    }

    /// The rules for its records in a batch that has these.
    #[inline]
    pub(crate) fn rules_in(&self, batch: Rules) -> Rules {
        if self.rules() == Rules::First { Rules::First } else { self.rules().max(batch) }
    }

    /// Whether an earlier release has compiled it, so that new events need it compiled again.
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.rules() == Rules::First && *self.format() != Format::Json
    }

    /// Its stored form.
    pub fn stored(&self) -> &[u8] {
        &self.0.0
    }

    /// What it says.
    #[inline]
    pub fn format(&self) -> &Format {
        &self.0.1
    }
}

impl From<Schema> for String {
    fn from(schema: Schema) -> String {
        STANDARD.encode(schema.stored())
    }
}

impl TryFrom<String> for Schema {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Schema, &'static str> {
        let schema = STANDARD.decode(text).ok().and_then(|it| Schema::from_stored(&it));
        schema.ok_or("a schema was compiled by a later Ledgerline")
    }
}
