//! Early times in Spark's legacy calendar are refused, and all other times load.

use std::sync::Arc;

use ledgerline_api::{Application, Table, Timestamp};
use ledgerline_tables::Format;
use parquet::data_type::Int64Type;
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde::{Deserialize, Serialize};

use crate::{Erase, convert, folder_with};

#[derive(Serialize, Deserialize)]
struct Term {
    since: Timestamp,
}

fn file(time: &str, labels: &[(&str, &str)]) -> Vec<u8> {
    let schema =
        "message terms { required int64 id; required int64 since (TIMESTAMP(MICROS,true)); }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for value in [1, time.parse::<Timestamp>().unwrap().unix_micros()] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[value], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    for (name, value) in labels {
        let label = KeyValue::new(format!("org.apache.spark.{name}"), value.to_string());
        writer.append_key_value_metadata(label);
    }
    writer.into_inner().unwrap()
}

#[test]
fn a_time_is_refused_only_if_its_files_calendar_would_shift_it() {
    let terms = Application::builder("terms", 1).table(Table::<u64, Term>::new("terms", &["id"]));
    let application = Arc::new(terms.stream::<Erase>("erasures", 1).build().unwrap());
    let (early, late) = ("1000-01-06T00:00:00Z", "1900-01-01T00:00:00Z");
    for (time, labels, is_refused) in [
        (early, &[("version", "3.5.1"), ("legacyDateTime", "")][..], true),
        (early, &[("version", "2.4.8")], true),
        (late, &[("version", "2.4.8")], false),
        (early, &[("version", "3.5.1"), ("legacyINT96", "")], false),
        (early, &[("version", "3.0.0")], false),
        (early, &[], false),
    ] {
        let from = folder_with(&[("terms.parquet", &file(time, labels))]);
        let refusal = convert(&application, from.path(), Format::Csv).err();
        assert_eq!(refusal.is_some(), is_refused, "{time} {labels:?}: {refusal:?}");
        assert!(
            refusal.is_none_or(|said| said.contains("row 1, field `since`: the file is in Spark"))
        );
    }
}
