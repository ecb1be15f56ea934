//! Table files go into a ledger and come out the same, and bad ones are refused precisely.

mod array_keys;
mod legacy_calendar;
#[cfg(target_os = "linux")]
mod memory;
mod merged_meanwhile;
mod ordinary_files;
mod own_exports;
mod rich_columns;
mod stray_rows;

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_config::identity::{Configuration, Identity};
use ledgerline_protocol::{Checkpoint, Layout};
use ledgerline_tables::{self as tables, Format, Snapshot};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::{TempDir, tempdir};

const HEADER: &str = "id,text,remark,amount,is_open\n";
const NOTES: Table<u64, Note> = Table::new("notes", &["id"]);

type NamedFile<'a> = (&'a str, &'a [u8]);

#[derive(Serialize, Deserialize)]
struct Note {
    text: String,
    remark: Option<String>,
    amount: Option<i64>,
    is_open: bool,
}

#[derive(Deserialize)]
struct Erase {
    id: u64,
}

impl Event for Erase {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.write(NOTES, &self.id);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        transaction.delete(NOTES, &self.id);
        Ok(())
    }
}

fn notebook() -> Arc<Application> {
    let notebook = Application::builder("notebook", 1).table(NOTES).stream::<Erase>("erasures", 1);
    Arc::new(notebook.build().unwrap())
}

fn folder_with(files: &[NamedFile]) -> TempDir {
    let folder = tempdir().unwrap();
    for (name, bytes) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    folder
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn start(
    application: &Arc<Application>,
    from: &Path,
) -> Result<(TempDir, CheckpointStore), String> {
    let store = tempdir().unwrap();
    let config =
        CheckpointsConfig { url: store.path().display().to_string(), ..Default::default() };
    let (checkpoint_store, layout) =
        (CheckpointStore::open(&config).unwrap(), Layout::new(application, 3, 1, 1));
    let starting = tables::import(application, &layout, Some(from), &checkpoint_store)
        .map_err(|error| format!("{error:#}").replace(&format!("{}/", from.display()), ""))?;
    let genesis = Checkpoint::genesis(&layout, []);
    let name = application.name().into();
    let identity = Identity {
        ledger: 1,
        application: name,
        fingerprint: application.fingerprint(),
        layout,
        kafka: None,
        configuration: Configuration::default().with_version(application),
    };
    futures::executor::block_on(checkpoint_store.create_ledger(&identity, &genesis, &starting))
        .unwrap();
    Ok((store, checkpoint_store))
}

/// Starts a ledger from a folder and exports it.
fn convert(
    application: &Arc<Application>,
    from: &Path,
    to: Format,
) -> Result<(TempDir, Snapshot), String> {
    let ((_store, checkpoint_store), out) = (start(application, from)?, tempdir().unwrap());
    let snapshot = tables::export_newest(application, &checkpoint_store, out.path(), to)
        .map_err(|error| format!("{error:#}"))?;
    Ok((out, snapshot))
}

fn through_parquet(application: &Arc<Application>, from: &Path) -> (TempDir, Snapshot) {
    let (parquet, _) = convert(application, from, Format::Parquet).unwrap();
    convert(application, parquet.path(), Format::Csv).unwrap()
}

fn refusal(files: &[NamedFile]) -> String {
    convert(&notebook(), folder_with(files).path(), Format::Csv).map(drop).unwrap_err()
}

/// The first line, and then the others in sorted order.
fn lines(path: PathBuf) -> Vec<String> {
    let mut lines: Vec<_> =
        fs::read_to_string(path).unwrap().split('\n').map(String::from).collect();
    lines[1..].sort();
    lines
}

/// Several chunks' worth, with line ends inside quotes wherever a chunk may be cut.
fn many_notes(rows: u64) -> String {
    let mut text = HEADER.to_owned();
    for id in 0..rows {
        writeln!(text, "{id},\"note {id},\n\"\"second\"\" line of {id:0>200}\",,-1{id},true")
            .unwrap();
    }
    text
}

#[test]
fn the_conformance_tables_come_back_as_they_went_in() {
    let vectors =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/final");
    let application = Arc::new(tallyway::application());
    let (out, snapshot) = through_parquet(&application, &vectors);
    for table in application.tables() {
        let file = format!("{}.csv", table.name());
        let expected = lines(vectors.join(&file));
        assert_eq!(lines(out.path().join(&file)), expected);
        assert_eq!(snapshot.rows[table.name()], expected.len() as u64 - 2);
    }
    let json = fs::read(out.path().join("snapshot.json")).unwrap();
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&json).unwrap()["epoch"], 0);
}

#[test]
fn an_export_of_some_tables_has_only_those_and_passes_for_no_whole_one() {
    let vectors =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/final");
    let application = Arc::new(tallyway::application());
    let ((_store, checkpoint_store), out) =
        (start(&application, &vectors).unwrap(), tempdir().unwrap());
    let export = |names: &[&str]| {
        let tables = names.iter().map(|&name| name.into()).collect();
        let selection = tables::Selection { format: Format::Csv, tables };
        tables::export_newest(&application, &checkpoint_store, out.path(), selection)
            .map_err(|error| format!("{error:#}"))
    };
    assert!(export(&["wallets", "wallet"]).unwrap_err().contains("has no table `wallet`"));

    let snapshot = export(&["wallets", "limits"]).unwrap();
    assert!(snapshot.rows.keys().eq(["limits", "wallets"]));
    assert_eq!(lines(out.path().join("wallets.csv")), lines(vectors.join("wallets.csv")));
    assert!(!out.path().join("entries.csv").exists());
    let refusal = start(&application, out.path()).err().unwrap();
    assert!(refusal.contains("export again, without --tables"), "{refusal}");

    assert!(export(&["wallets"]).unwrap_err().contains("`limits`, which this one lacks"));
    assert_eq!(Snapshot::of_folder(out.path()).unwrap(), Some(snapshot));
    assert!(export(&[]).unwrap().left_out.is_empty());
    start(&application, out.path()).unwrap();
}

#[test]
fn nulls_empty_text_and_extreme_numbers_survive_both_formats() {
    let rows = "18446744073709551615,,,,false\n0,é,\"\",-9223372036854775808,true\n\
                1,\"a,\"\"b\"\"\r\",x,9223372036854775807,false\n";
    let from = folder_with(&[("notes.csv", format!("{HEADER}{rows}").as_bytes())]);
    let (out, _) = through_parquet(&notebook(), from.path());
    assert_eq!(lines(out.path().join("notes.csv")), lines(from.path().join("notes.csv")));
}

#[test]
fn a_file_large_enough_to_be_split_everywhere_loses_no_row() {
    let from = folder_with(&[("notes.csv", many_notes(350_000).as_bytes())]);
    let (out, snapshot) = through_parquet(&notebook(), from.path());
    assert_eq!(snapshot.rows["notes"], 350_000);
    assert!(lines(out.path().join("notes.csv")) == lines(from.path().join("notes.csv")));
}

#[test]
fn a_missing_file_is_an_empty_table_and_other_files_are_ignored() {
    let others: [NamedFile; 2] = [("README.md", b"hello"), ("snapshot.json", b"{}")];
    assert!(refusal(&others).contains("holds no table file"));
    let from =
        folder_with(&[others[0], others[1], ("limits.csv", b"wallet,daily_limit,day,spent\n")]);
    let (out, _) = through_parquet(&Arc::new(tallyway::application()), from.path());
    assert_eq!(
        fs::read_to_string(out.path().join("wallets.csv")).unwrap(),
        "id,currency,balance\n"
    );
}

#[test]
fn a_spreadsheets_marks_and_line_ends_are_accepted() {
    let text = "\u{feff}id,text,remark,amount,is_open\r\n1,a,,2,true\r\n\r\n2,b,,3,false";
    let from = folder_with(&[("notes.csv", text.as_bytes())]);
    assert_eq!(convert(&notebook(), from.path(), Format::Csv).unwrap().1.rows["notes"], 2);
}

#[test]
fn a_bad_row_is_reported_by_file_line_and_field() {
    let cases: [(&[u8], &str); 9] = [
        (b"x,a,,1,true", "line 4, field `id`: expected an integer"),
        (b"2,a,,1.5,true", "line 4, field `amount`: expected an integer"),
        (b"2,a,,1,yes", "line 4, field `is_open`: expected true or false"),
        (b"2,a,,1", "line 4, field `is_open`: the value is missing"),
        (b"2,a,,1,true,more", "line 4: expected only 5 values"),
        (b"2,a,\xff,1,true", "line 4, field `remark`: the text is not UTF-8"),
        (b"2,\"a,,1,true", "line 4, field `text`: its quote is never closed"),
        (b"2,a\"b,,1,true", "line 4, field `text`: a quote mark must"),
        (b"1,b,,2,false", "line 4, field `id`: duplicate key, first seen in line 2"),
    ];
    for (row, expected) in cases {
        let file = [HEADER.as_bytes(), b"1,\"two\nlines\",,1,true\n", row, b"\n"].concat();
        let message = refusal(&[("notes.csv", &file)]);
        assert!(message.starts_with(&format!("notes.csv, {expected}")), "{message}");
    }
}

#[test]
fn deep_in_a_large_file_the_first_mistake_is_reported_at_its_line() {
    let notes = many_notes(60_000);
    let bad = notes.replace("-140000,", "oops,").replace("-159000,", "oops,");
    let stray_quote = notes.replace("-120000,", "1\",");
    let repeated = notes + "7,again,,,true\n";
    for (file, expected) in [
        (bad, "line 80002, field `amount`"),
        (stray_quote, "line 40002, field `amount`"),
        (repeated, "line 120002, field `id`: duplicate key, first seen in line 16"),
    ] {
        let message = refusal(&[("notes.csv", file.as_bytes())]);
        assert!(message.starts_with(&format!("notes.csv, {expected}")), "{message}");
    }
}

#[test]
fn a_wrong_header_or_a_stray_file_is_refused() {
    let cases: [(&[NamedFile], &str); 7] = [
        (&[("notes.csv", b"id,remark,amount,is_open\n")], "notes.csv, line 1, field `text`"),
        (&[("notes.csv", b"id,text,remark,amount,is_open,x\n")], "notes.csv, line 1, field `x`"),
        (&[("notes.csv", b"")], "notes.csv, line 1, field `id`"),
        (&[("note.csv", b"")], "note.csv is not a table file"),
        (&[("notes.csv.xz", b"")], "notes.csv.xz is not a table file"),
        (&[("notes.csv", b""), ("notes.parquet", b"")], "notes.csv and notes.parquet are both"),
        (&[("notes.parquet", b"id,text")], "cannot read notes.parquet as Parquet"),
    ];
    for (files, expected) in cases {
        let message = refusal(files);
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn parquet_with_other_columns_is_refused() {
    let from = folder_with(&[("wallets.csv", b"id,currency,balance\n")]);
    let (out, _) =
        convert(&Arc::new(tallyway::application()), from.path(), Format::Parquet).unwrap();
    let wallets = fs::read(out.path().join("wallets.parquet")).unwrap();
    let message = refusal(&[("notes.parquet", &wallets), ("snapshot.json", b"{}")]);
    assert!(message.starts_with("notes.parquet, field `currency`: the table has no"), "{message}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_csv_is_loaded_or_refused_with_its_line(body in "([0-9],[a\"]{0,3},[,\"\r\né]?,,true\n?){0,4}") {
        let from = folder_with(&[("notes.csv", format!("{HEADER}{body}").as_bytes())]);
        if let Err(message) = convert(&notebook(), from.path(), Format::Csv) {
            prop_assert!(message.starts_with("notes.csv, line "), "{}", message);
        }
    }
}

#[test]
fn damaged_parquet_is_loaded_or_refused_by_name() {
    let from = folder_with(&[("notes.csv", many_notes(5).as_bytes())]);
    let (out, _) = convert(&notebook(), from.path(), Format::Parquet).unwrap();
    let original = fs::read(out.path().join("notes.parquet")).unwrap();
    for at in (0..original.len()).step_by(5) {
        let mut bytes = original.clone();
        bytes[at] ^= 1 << (at % 8);
        let from = folder_with(&[("notes.parquet", &bytes)]);
        if let Err(message) = convert(&notebook(), from.path(), Format::Csv) {
            assert!(message.contains("notes.parquet"), "{message}");
        }
    }
}

#[test]
fn an_interrupted_load_writes_only_what_is_missing_and_notices_a_changed_file() {
    let (application, store) = (notebook(), tempdir().unwrap());
    let from = folder_with(&[("notes.csv", many_notes(3_000).as_bytes())]);
    let config =
        CheckpointsConfig { url: store.path().display().to_string(), ..Default::default() };
    let (checkpoint_store, layout) =
        (CheckpointStore::open(&config).unwrap(), Layout::new(&application, 3, 1, 1));
    let load = || {
        tables::import(&application, &layout, Some(from.path()), &checkpoint_store).unwrap();
        let mut files = files_under(&store.path().join("data"));
        files.sort();
        files
    };
    let files = load();
    assert_eq!(files.len(), 3);
    let lost = fs::read(&files[0]).unwrap();
    fs::remove_file(&files[0]).unwrap();
    fs::write(&files[1], "left alone").unwrap();
    assert_eq!(load(), files);
    assert_eq!(fs::read(&files[0]).unwrap(), lost);
    assert_eq!(fs::read(&files[1]).unwrap(), b"left alone");

    fs::write(from.path().join("notes.csv"), many_notes(3_001)).unwrap();
    assert_eq!(load().len(), 6);
}

fn exported_notes(rows: u64, format: Format) -> TempDir {
    let from = folder_with(&[("notes.csv", many_notes(rows).as_bytes())]);
    convert(&notebook(), from.path(), format).unwrap().0
}

#[test]
fn an_export_that_lacks_a_file_a_row_or_a_byte_is_refused() {
    let load = |out: &Path| convert(&notebook(), out, Format::Csv).map(|it| it.1.rows["notes"]);
    let out = exported_notes(2, Format::Csv);
    let (out, file) = (out.path(), out.path().join("notes.csv"));
    let whole = fs::read(&file).unwrap();
    for bytes in (0..whole.len()).rev().take(8).chain([HEADER.len()]) {
        fs::write(&file, &whole[..bytes]).unwrap();
        assert!(load(out).unwrap_err().starts_with("notes.csv"), "{bytes} bytes");
    }
    assert!(load(out).unwrap_err().contains("has 0 rows, but snapshot.json counts 2"));
    fs::write(&file, [&whole[..], b"9,added,,,true\n"].concat()).unwrap();
    assert!(load(out).unwrap_err().contains("has 3 rows, but snapshot.json counts 2"));
    fs::remove_file(&file).unwrap();
    assert!(load(out).unwrap_err().contains("no file of the table `notes`"));
    fs::copy(
        exported_notes(1, Format::Parquet).path().join("notes.parquet"),
        file.with_extension("parquet"),
    )
    .unwrap();
    assert!(load(out).unwrap_err().contains("notes.parquet has 1 rows"));
    fs::remove_file(file.with_extension("parquet")).unwrap();

    fs::write(&file, whole).unwrap();
    assert_eq!(load(out), Ok(2));
    fs::write(out.join("snapshot.json"), "{\"epoch\": 0, \"ro").unwrap();
    assert!(load(out).unwrap_err().contains("cannot read snapshot.json"));
}

#[test]
fn a_file_of_another_export_with_as_many_rows_is_refused_until_its_checksum_is_deleted() {
    for (format, file) in [(Format::Csv, "notes.csv"), (Format::Parquet, "notes.parquet")] {
        let [out, other] = ["1,ours,,100,true\n", "1,ours,,900,true\n"].map(|row| {
            let from = folder_with(&[("notes.csv", format!("{HEADER}{row}").as_bytes())]);
            convert(&notebook(), from.path(), format).unwrap().0
        });
        let load = || convert(&notebook(), out.path(), Format::Csv).map(|it| it.1.rows["notes"]);
        assert_eq!(load(), Ok(1));
        fs::copy(other.path().join(file), out.path().join(file)).unwrap();
        assert!(load().unwrap_err().starts_with(&format!("{file} does not have the checksum")));

        let path = out.path().join("snapshot.json");
        let mut json: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        json["checksums"].as_object_mut().unwrap().remove("notes").unwrap();
        fs::write(&path, json.to_string()).unwrap();
        assert_eq!(load(), Ok(1));
    }
}

#[test]
fn a_later_releases_export_is_refused() {
    let out = exported_notes(2, Format::Csv);
    let path = out.path().join("snapshot.json");
    let later = fs::read_to_string(&path).unwrap().replace(r#""version": 1"#, r#""version": 2"#);
    fs::write(path, later).unwrap();
    let error = tables::Snapshot::of_folder(out.path()).unwrap_err();
    assert!(format!("{error:#}").contains("it is in format 2"), "{error:#}");
}

#[test]
fn no_changed_bit_of_snapshot_json_changes_what_it_says() {
    let out = exported_notes(2, Format::Csv);
    let path = out.path().join("snapshot.json");
    let mut snapshot = tables::Snapshot::of_folder(out.path()).unwrap().unwrap();
    let position = ledgerline_protocol::Position::new(3, 1200);
    let (topic, topic_id, partitions) = ("notes".into(), "id".into(), [(0, position)].into());
    snapshot.sources.insert(
        "notes".into(),
        tables::TopicPositions { topic, topic_id, partitions, is_trimmed: true },
    );
    snapshot.write(out.path()).unwrap();
    let whole = fs::read(&path).unwrap();
    for (at, bit) in (0..whole.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut damaged = whole.clone();
        damaged[at] ^= 1 << bit;
        fs::write(&path, &damaged).unwrap();
        match tables::Snapshot::of_folder(out.path()) {
            Err(_) => {}
            Ok(found) if found.as_ref() == Some(&snapshot) => {}
            // The counts and the tables' checksums are compared with the files.
            Ok(_) => assert!(
                convert(&notebook(), out.path(), Format::Csv).is_err(),
                "{} loads",
                String::from_utf8_lossy(&damaged)
            ),
        }
    }
}

#[test]
fn an_export_without_its_snapshot_json_does_not_pass_for_tables_written_by_hand() {
    for format in [Format::Csv, Format::Parquet] {
        let out = exported_notes(2, format);
        let (out, path) = (out.path(), out.path().join("snapshot.json"));
        let load = || convert(&notebook(), out, Format::Csv).map(|it| it.1.rows["notes"]);
        fs::write(&path, "{}").unwrap();
        assert!(load().unwrap_err().contains("holds an export"));
        fs::remove_file(&path).unwrap();
        assert!(load().unwrap_err().contains("holds an export"));
        fs::remove_file(out.join("EXPORT.txt")).unwrap();
        if format == Format::Parquet {
            assert!(load().unwrap_err().contains("is from an export"));
            fs::write(&path, "{}").unwrap();
        }
        assert_eq!(load(), Ok(2));
    }
}

#[test]
fn one_writer_at_a_time_drafts_a_folders_tables_and_readers_get_the_earlier_ones_meanwhile() {
    let out = exported_notes(2, Format::Csv);
    let draft = tables::Draft::begin(out.path()).unwrap();
    fs::write(draft.dir().join("notes.csv"), many_notes(3)).unwrap();
    let second = tables::Draft::begin(out.path()).unwrap_err();
    assert!(format!("{second:#}").contains("another process is writing tables there"));
    let rows = || convert(&notebook(), out.path(), Format::Csv).unwrap().1.rows["notes"];
    assert_eq!(rows(), 2);
    draft.commit(&["EXPORT.txt".into()]).unwrap();
    assert_eq!((rows(), fs::read_dir(out.path()).unwrap().count()), (3, 1));
}
