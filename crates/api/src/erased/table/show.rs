//! A key or a row as the change feed shows it.

use super::TableSchema;
use crate::columns::Cell;
use crate::panics;

impl TableSchema {
    /// Appends a JSON object with the key's columns, and those of the row if there is one.
    ///
    /// The transaction has committed by now, so this cannot fail. If the application's types refuse to
    /// show what they have stored, the object has only the stored bytes, in hexadecimal.
    pub fn show(&self, key: &[u8], row: Option<&[u8]>, json: &mut Vec<u8>) {
        let (start, mut columns) = (json.len(), self.columns.iter());
        let mut visit = |cell: Cell| {
            // Column names were checked to need no escaping.
            json.extend_from_slice(b",\"");
            json.extend_from_slice(columns.next().map_or("", |it| it.name).as_bytes());
            json.extend_from_slice(b"\":");
            serde_json::to_writer(&mut *json, &cell).expect("a cell can be written to memory");
        };
        let shown = panics::contain(|| {
            self.typed.decode_key(self, key, &mut visit)?;
            row.map_or(Ok(()), |row| self.typed.decode_row(self, row, &mut visit))
        });
        if shown != Ok(Ok(())) || json.len() == start {
            let bytes = key.iter().chain(row.unwrap_or_default());
            let hex = String::from_iter(bytes.map(|byte| format!("{byte:02x}")));
            json.splice(start.., format!(r#","__unreadable":"{hex}""#).bytes());
        }
        json[start] = b'{';
        json.push(b'}');
    }
}
