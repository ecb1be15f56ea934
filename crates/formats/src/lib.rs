//! Avro, Protobuf and JSON records in Confluent's wire format, read and written without I/O.
//!
//! ```text
//! 0 | the schema's id, in four big-endian bytes | for Protobuf, which message | the value
//! ```
//!
//! A record is read in one walk of its compiled [`Schema`], into [`Fields`].
//! No schemas are resolved against each other: the event's type picks its fields by name, as in JSON.
//! Writing goes the other way, from the JSON that a result or an output would otherwise be.

pub mod avro;
mod decimal;
mod json;
mod name;
pub mod protobuf;
mod schema;
mod value;
mod walk;
mod wire;

pub use ledgerline_api::erased::Rules;
use ledgerline_api::erased::{FIELDS_MAGIC, Outcome, Status};
use ledgerline_api::{Fields, Token};

pub use self::json::tokens_of_json;
pub use self::name::Name;
pub use self::schema::{Format, Schema};
use self::value::{Members, Value};
use self::walk::{MOST_GROWTH_BYTES, Walk};
use self::wire::Budget;
pub use self::wire::most_decoded_bytes;

const HEADER_BYTES: usize = 5;

/// The id of a record's schema, if it is in the wire format.
#[inline]
pub fn schema_id(record: &[u8]) -> Option<u32> {
    let [0, id @ ..] = *record.first_chunk::<HEADER_BYTES>()? else { return None };
    Some(u32::from_be_bytes(id))
}

/// Why a record cannot be read. Receipts hash these texts, so they never change.
pub type Unreadable = &'static str;

/// Why a value cannot be written in a schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misfit<'s> {
    /// The innermost field, if it is in one.
    field: Option<&'s str>,
    problem: &'static str,
}

impl<'s> Misfit<'s> {
    const WRONG_TYPE: Misfit<'static> =
        Misfit { field: None, problem: "is missing, or is no value of the schema's type" };
    const TOO_LARGE: Misfit<'static> =
        Misfit { field: None, problem: "would grow by over 128 KiB" };
    const NO_ROOM_FOR_JSON: Misfit<'static> =
        Misfit { field: None, problem: "has a member that the schema lacks, and over 128 KiB" };
    const NOT_JSON: Misfit<'static> = Misfit { field: None, problem: "is not JSON" };

    fn within(self, field: &'s str) -> Misfit<'s> {
        Misfit { field: self.field.or(Some(field)), ..self }
    }
}

impl std::fmt::Display for Misfit<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.field {
            Some(field) => write!(formatter, "`{field}` {}", self.problem),
            None => write!(formatter, "the value {}", self.problem),
        }
    }
}

/// Reads records. It allocates only until its buffers have grown.
#[derive(Default)]
pub struct Decoder {
    /// Those of the batch that the next record is in.
    pub rules: Rules,
    fields: Vec<u8>,
    entries: Vec<protobuf::Entry>,
}

impl Decoder {
    /// What a codec is given for a record of this schema: its fields, or its JSON.
    pub fn decode<'a>(
        &'a mut self,
        schema: &Schema,
        record: &'a [u8],
    ) -> Result<&'a [u8], Unreadable> {
        let body = record.get(HEADER_BYTES..).ok_or(wire::CUT_SHORT)?;
        let (out, mut budget) = (&mut self.fields, Budget::for_record(record.len()));
        out.clear();
        out.extend_from_slice(FIELDS_MAGIC);
        let rules = schema.rules_in(self.rules);
        match schema.format() {
            Format::Json if Fields::of(body).is_some() => return Err("it is not JSON"),
            Format::Json => return Ok(body),
            Format::Avro(schema) => schema.read(body, (budget, rules), out)?,
            Format::Protobuf(schema) => {
                schema.read(body, (budget, rules), &mut self.entries, out)?
            }
        }
        budget.spend(0, 0, out)?;
        Ok(out)
    }
}

/// The schema that a topic's records are written in.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Target {
    /// Its id in the registry.
    pub id: u32,
    /// The schema.
    pub schema: Schema,
    /// For Protobuf, the [path](protobuf::Schema::path_of) of the message.
    pub message: Vec<u32>,
    /// The names of the members that the operator lets it leave out or round.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaves_out: Vec<String>,
}

/// A value in its schema.
pub struct Encoded<'a> {
    /// The record.
    pub record: &'a [u8],
    /// The name of a member that the record lacks, or has rounded. It then has room for its JSON beside it.
    pub left_out: Option<String>,
}

/// A result's members.
pub struct ResultParts<'a> {
    /// Its event's offset.
    pub offset: i64,
    /// The epoch that it ran in.
    pub epoch: u64,
    /// Its place in that epoch.
    pub position: u64,
    /// Its event's id.
    pub id: Option<&'a [u8]>,
    /// What the event came to.
    pub outcome: Outcome<'a>,
}

/// Writes records.
#[derive(Default)]
pub struct Encoder {
    json: Vec<u8>,
    tokens: Vec<u8>,
    record: Vec<u8>,
    has_older_rules: bool,
    /// Those of the batch that the values come from.
    rules: Rules,
}

impl Encoder {
    /// By the older rules, which replays need, no loss is noticed, and only a finished record is measured.
    pub fn new(has_older_rules: bool, rules: Rules) -> Encoder {
        Encoder { has_older_rules, rules, ..Encoder::default() }
    }

    /// The record for a JSON value.
    pub fn encode<'s>(
        &mut self,
        target: &'s Target,
        json: &[u8],
    ) -> Result<Encoded<'_>, Misfit<'s>> {
        self.tokens.clear();
        tokens_of_json(json, target.schema.rules(), &mut self.tokens).ok_or(Misfit::NOT_JSON)?;
        let value = Value::Whole(Fields::of_tokens(&self.tokens));
        target.write((value, json), (self.has_older_rules, self.rules), &mut self.record)
    }

    /// The same for a result, of whose `json` only the application's members need parsing.
    pub fn encode_result<'s>(
        &mut self,
        target: &'s Target,
        parts: &ResultParts,
        json: &[u8],
    ) -> Result<Encoded<'_>, Misfit<'s>> {
        let ResultParts { offset, epoch, position, id, outcome } = *parts;
        let mut members = Members(Vec::with_capacity(16));
        members.0.extend(id.map(|id| (&b"id"[..], Value::Spare(id))));
        let mut add = |name: &'static str, it| members.0.push((name.as_bytes(), Value::Bare(it)));
        add("offset", Token::Integer(offset.into()));
        add("epoch", Token::Integer(epoch.into()));
        add("position", Token::Integer(position.into()));
        match outcome.status {
            Status::Applied => add("status", Token::Text(b"applied")),
            Status::Rejected { reason } => {
                add("status", Token::Text(b"rejected"));
                add("reason", Token::Text(reason.as_bytes()));
            }
        }
        if outcome.is_repeat {
            add("repeat", Token::Bool(true));
        }
        self.json.clear();
        self.tokens.clear();
        [b"{", outcome.body, b"}"].iter().for_each(|part| self.json.extend_from_slice(part));
        tokens_of_json(&self.json, target.schema.rules(), &mut self.tokens)
            .ok_or(Misfit::NOT_JSON)?;
        members.add(Value::Whole(Fields::of_tokens(&self.tokens)))?;
        target.write(
            (Value::Members(&members), json),
            (self.has_older_rules, self.rules),
            &mut self.record,
        )
    }
}

impl Target {
    fn write<'a>(
        &self,
        (value, json): (Value, &[u8]),
        (has_older_rules, rules): (bool, Rules),
        record: &'a mut Vec<u8>,
    ) -> Result<Encoded<'a>, Misfit<'_>> {
        record.clear();
        record.push(0);
        record.extend_from_slice(&self.id.to_be_bytes());
        // A record that its topic refuses would hold the partition for good.
        let most_bytes = json.len() + MOST_GROWTH_BYTES;
        let walked_bytes = if has_older_rules { usize::MAX } else { most_bytes };
        let walk = &mut Walk::new(&self.leaves_out, walked_bytes, self.schema.rules_in(rules));
        let written = match self.schema.format() {
            Format::Json => {
                record.extend_from_slice(json);
                Ok(())
            }
            Format::Avro(schema) => schema.write((schema.root, 0), value, walk, record),
            Format::Protobuf(schema) => schema.write(&self.message, value, walk, record),
        };
        walk.step(record).and(written)?;
        walk.end_field("");
        match walk.losses.first.take().filter(|_| !has_older_rules) {
            _ if record.len() > most_bytes => Err(Misfit::TOO_LARGE),
            Some(_) if record.len() > MOST_GROWTH_BYTES => Err(Misfit::NO_ROOM_FOR_JSON),
            left_out => Ok(Encoded { record, left_out }),
        }
    }
}
