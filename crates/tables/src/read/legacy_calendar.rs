//! Spark's legacy calendar is Julian before 1582, and has other offsets of time zones before 1900. Which
//! moment such a time means depends on the writer's zone, so it is refused, as Spark itself does by default.

use ledgerline_api::erased::Cell;
use parquet::basic::Type;
use parquet::file::metadata::FileMetaData;

pub(super) const REFUSAL: &str = "the file is in Spark's legacy calendar, in which a time before 1900 can \
    be days off. Write it again with Spark 3.1 or later, with datetimeRebaseModeInWrite and \
    int96RebaseModeInWrite set to CORRECTED";
/// 1 January 1900, from which both calendars agree.
const FIRST_COMMON_MICROS: i64 = -2_208_988_800_000_000;

/// Whether the footer says that the file's times are in that calendar.
pub(super) fn is_used_by(file: &FileMetaData) -> bool {
    let label = |name: &str| file.key_value_metadata()?.iter().find(|label| label.key == name);
    let columns = file.schema_descr().columns();
    let (mark, first_corrected) =
        match columns.iter().any(|leaf| leaf.physical_type() == Type::INT96) {
            true => ("org.apache.spark.legacyINT96", (3, 1)),
            false => ("org.apache.spark.legacyDateTime", (3, 0)),
        };
    let version = || -> Option<(u32, u32)> {
        let mut numbers = label("org.apache.spark.version")?.value.as_ref()?.split('.');
        numbers.next()?.parse().ok().zip(numbers.next()?.parse().ok())
    };
    match version() {
        Some(version) => version < first_corrected || label(mark).is_some(),
        // The oldest releases write only their schema.
        None => label(mark).or(label("org.apache.spark.sql.parquet.row.metadata")).is_some(),
    }
}

/// Whether a cell holds a time that means another moment in that calendar.
pub(super) fn affects(cell: Cell) -> bool {
    match cell {
        Cell::Timestamp(time) => time.unix_micros() < FIRST_COMMON_MICROS,
        Cell::List(items) => items.iter().any(|item| affects(item.cell())),
        Cell::Struct(fields) => fields.iter().any(|(_, field)| affects(field.cell())),
        _ => false,
    }
}
