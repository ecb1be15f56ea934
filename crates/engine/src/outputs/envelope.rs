//! A change as consumers see it: Debezium's envelope, in JSON.

use std::ops::Range;

use ledgerline_api::erased::{CalendarTime, Column, ColumnKind, TableSchema};
use ledgerline_protocol::{Epoch, OutputTopic};
use serde_json::{Value, json};

use super::capture::Write;

/// Renders one table's changes of one epoch.
pub(super) struct Envelope<'a> {
    table: &'a TableSchema,
    /// What comes before the key's columns, and before the value's `op`.
    openings: (String, String),
    /// What comes between `after` and the position.
    source: String,
    /// What follows a key and a value.
    closing: &'static str,
}

impl<'a> Envelope<'a> {
    /// Names were checked to need no escaping.
    pub fn new(
        application: &str,
        table: &'a TableSchema,
        feed: &OutputTopic,
        (epoch, calendar): (Epoch, CalendarTime),
    ) -> Self {
        let source = format!(
            r#","source":{{"connector":"ledgerline","name":"{application}","table":"{}","ts_ms":{},"epoch":{epoch},"position":"#,
            table.name(),
            calendar.0
        );
        if !feed.has_schemas {
            return Envelope { table, openings: Default::default(), source, closing: "" };
        }
        let opening = |schema| format!(r#"{{"schema":{schema},"payload":"#);
        let [key, value] = schemas(application, table).map(opening);
        Envelope { table, openings: (key, value), source, closing: "}" }
    }

    /// Replaces `key` and `value` with those of a change, and says whether `before` and `after` differ.
    /// An expiry has no `position`.
    pub fn render(
        &self,
        write: Write,
        position: Option<u64>,
        key: &mut Vec<u8>,
        value: &mut Vec<u8>,
    ) -> bool {
        self.openings.0.as_bytes().clone_into(key);
        put_key(self.table, write.key, key);
        key.extend_from_slice(self.closing.as_bytes());

        self.openings.1.as_bytes().clone_into(value);
        value.extend_from_slice(match (write.before, write.after) {
            (None, _) => br#"{"op":"c","before":"#,
            (_, Some(_)) => br#"{"op":"u","before":"#,
            (_, None) => br#"{"op":"d","before":"#,
        });
        let before = self.put_row(write.key, write.before, value);
        value.extend_from_slice(br#","after":"#);
        let after = self.put_row(write.key, write.after, value);
        value.extend_from_slice(self.source.as_bytes());
        let mut digits = itoa::Buffer::new();
        value.extend_from_slice(position.map_or("null", |it| digits.format(it)).as_bytes());
        value.extend_from_slice(b"}}");
        value.extend_from_slice(self.closing.as_bytes());
        value[before] != value[after]
    }

    #[inline]
    fn put_row(&self, key: &[u8], row: Option<&[u8]>, json: &mut Vec<u8>) -> Range<usize> {
        let start = json.len();
        match row {
            Some(_) => self.table.show(key, row, json),
            None => json.extend_from_slice(b"null"),
        }
        start..json.len()
    }
}

/// Appends a key's columns as a JSON object. This decides a row's partition, with or without
/// schemas, so that no setting or new version moves it.
#[inline]
pub(super) fn put_key(table: &TableSchema, key: &[u8], json: &mut Vec<u8>) {
    table.show(key, None, json);
}

/// Kafka Connect's schemas of a table's keys and values.
fn schemas(application: &str, table: &TableSchema) -> [Value; 2] {
    let name = |part| format!("{application}.{}.{part}", table.name());
    let plain =
        |field, kind, optional| json!({ "field": field, "type": kind, "optional": optional });
    let row = |field| {
        let (fields, name) = (fields(table.columns()), name("Value"));
        json!({ "field": field, "type": "struct", "optional": true, "name": name, "fields": fields })
    };
    let source = json!({
        "field": "source", "type": "struct", "optional": false, "name": "ledgerline.Source",
        "fields": [
            plain("connector", "string", false),
            plain("name", "string", false),
            plain("table", "string", false),
            plain("ts_ms", "int64", false),
            plain("epoch", "int64", false),
            plain("position", "int64", true),
        ],
    });
    let whole = |part, fields: Vec<Value>| json!({ "type": "struct", "optional": false, "name": name(part), "fields": fields });
    let envelope = vec![plain("op", "string", false), row("before"), row("after"), source];
    let mut both = [whole("Key", fields(table.key_columns())), whole("Envelope", envelope)];
    // Another crate of the application may turn on serde_json's `preserve_order`.
    both.iter_mut().for_each(Value::sort_all_objects);
    both
}

fn fields(columns: &[Column]) -> Vec<Value> {
    let field = |column: &Column| {
        let mut field = schema_of(column);
        field["field"] = column.name.into();
        field
    };
    columns.iter().map(field).collect()
}

fn schema_of(column: &Column) -> Value {
    let named = |kind, name| json!({ "type": kind, "name": name, "version": 1 });
    let mut schema = match column.kind {
        ColumnKind::Bool => json!({ "type": "boolean" }),
        _ if column.fits_i64() => json!({ "type": "int64" }),
        ColumnKind::I64 | ColumnKind::U64 | ColumnKind::I128 | ColumnKind::U128 => {
            let mut whole = named("bytes", "org.apache.kafka.connect.data.Decimal");
            whole["parameters"] = json!({ "scale": "0" });
            whole
        }
        ColumnKind::Text | ColumnKind::Decimal(_) => json!({ "type": "string" }),
        ColumnKind::Timestamp => named("string", "io.debezium.time.ZonedTimestamp"),
        ColumnKind::Uuid => named("string", "io.debezium.data.Uuid"),
        ColumnKind::Bytes => json!({ "type": "bytes" }),
        ColumnKind::List(item) => json!({ "type": "array", "items": schema_of(item) }),
        ColumnKind::Struct(columns) => json!({ "type": "struct", "fields": fields(columns) }),
    };
    schema["optional"] = column.nullable.into();
    schema
}
