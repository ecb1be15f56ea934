//! A load takes the same memory whatever its rows' skew and encoding.

use std::process::Command;

use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::*;

const FOLDER: &str = "LEDGERLINE_TEST_FOLDER_TO_LOAD";
const ROWS: i64 = 4000;
const TEXT_BYTES: usize = 60_000;

/// A small file with 240 MB of rows in one row group, so that one thread loads them.
fn write_lines(
    folder: &Path,
    parents: i64,
    properties: WriterPropertiesBuilder,
) -> anyhow::Result<()> {
    let columns = "required int64 owner; required int64 number; required binary text (UTF8);";
    let schema = parse_message_type(&format!("message lines {{ {columns} }}"))?;
    let file = fs::File::create(folder.join("lines.parquet"))?;
    let mut file = SerializedFileWriter::new(file, schema.into(), properties.build().into())?;
    let mut group = file.next_row_group()?;
    for modulus in [parents, ROWS] {
        let numbers = Vec::from_iter((0..ROWS).map(|row| row % modulus));
        let mut column = group.next_column()?.unwrap();
        column.typed::<Int64Type>().write_batch(&numbers, None, None)?;
        column.close()?;
    }
    let texts = vec![ByteArray::from(vec![b'x'; TEXT_BYTES]); ROWS as usize];
    let mut column = group.next_column()?.unwrap();
    column.typed::<ByteArrayType>().write_batch(&texts, None, None)?;
    column.close()?;
    group.close()?;
    Ok(file.close().map(drop)?)
}

/// Each load runs in a process of its own, whose peak no other test raises.
#[test]
fn one_large_parent_and_repeated_texts_load_in_the_memory_of_one_core() {
    if let Some(folder) = std::env::var_os(FOLDER) {
        return load_within_bound(folder.as_ref());
    }
    for (parents, has_dictionary) in [(1, true), (ROWS, true), (ROWS, false)] {
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(has_dictionary)
            .set_column_encoding("text".into(), Encoding::DELTA_BYTE_ARRAY);
        load_in_a_child(parents, properties);
    }
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "the load took")]
fn huge_pages_load_in_the_memory_of_one_core() {
    let properties = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_compression(Compression::SNAPPY)
        .set_data_page_size_limit(120_000_000);
    load_in_a_child(ROWS, properties);
}

fn load_in_a_child(parents: i64, properties: WriterPropertiesBuilder) {
    let folder = tempdir().unwrap();
    write_lines(folder.path(), parents, properties).unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.arg("memory::one_large_parent").env(FOLDER, folder.path()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(printed.contains("ok. 1 passed"), "{parents} parents: {printed}");
}

fn load_within_bound(folder: &Path) {
    const MOST_KIB: u64 = 100_000;
    #[derive(Serialize, Deserialize)]
    struct Line {
        text: String,
    }

    let lines = Table::<(u64, u64), Line>::new("lines", &["owner", "number"]).ordered_under(1);
    let builder = Application::builder("lines", 1).table(lines).stream::<Erase>("erasures", 1);
    let (application, store) = (builder.build().unwrap(), tempdir().unwrap());
    let config =
        CheckpointsConfig { url: store.path().display().to_string(), ..Default::default() };
    let layout = Layout::new(&application, 1, 1, 1);
    tables::import(&application, &layout, Some(folder), &CheckpointStore::open(&config).unwrap())
        .unwrap();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next());
    let peak_kib: u64 = peak.unwrap().parse().unwrap();
    assert!(peak_kib < MOST_KIB, "the load took {peak_kib} KiB");
}
