//! Files as other programs write them load as the rows that they hold, or are refused by name.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use flate2::Compression;
use flate2::write::GzEncoder;
use ledgerline_tables::Format;

use crate::{HEADER, NamedFile, convert, folder_with, lines, many_notes, notebook, refusal};

const ROWS: [&str; 2] = ["1,\"a,b\",,5,true", "2, c;d,e,,false"];
const WALLETS: [&str; 3] = ["1,USD,5", "2,EUR,7", "3,USD,123456789"];

fn rows_in(out: &Path, table: &str) -> Vec<String> {
    lines(out.join(format!("{table}.csv"))).split_off(2)
}

fn notes(files: &[NamedFile]) -> Vec<String> {
    let (out, _) = convert(&notebook(), folder_with(files).path(), Format::Csv).unwrap();
    rows_in(out.path(), "notes")
}

fn wallets(files: &[NamedFile]) -> Result<Vec<String>, String> {
    let application = Arc::new(tallyway::application());
    let (out, _) = convert(&application, folder_with(files).path(), Format::Csv)?;
    Ok(rows_in(out.path(), "wallets"))
}

fn gzip(text: &str) -> Vec<u8> {
    let mut file = GzEncoder::new(Vec::new(), Compression::fast());
    file.write_all(text.as_bytes()).unwrap();
    file.finish().unwrap()
}

/// A file that `samples/make.py` wrote.
fn sample(name: &str) -> Vec<u8> {
    fs::read(format!("{}/tests/samples/{name}.parquet", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[track_caller]
fn assert_says(message: String, part: &str) {
    assert!(message.contains(part), "`{part}` is not in: {message}");
}

#[test]
fn csv_loads_in_every_usual_dialect() {
    for text in [
        "IS_OPEN,Amount,Remark,Text,ID\nt,5,,\"a,b\",1\nf,,e, c;d,2\n",
        "sep=;\r\nid;text;remark;amount;is_open\r\n1;a,b;;5;TRUE\r\n;;;;\r\n2;\" c;d\";e;;FALSE\r\n",
        "id\ttext\tremark\tamount\tis_open\n1\ta,b\t\t5\t1\n2\t c;d\te\t\\N\t0\n",
        "\n\nid|text|remark|amount|is_open\n\n1|a,b|| 5 |true\n  \n2| c;d|e|NULL|false\n\n\n",
        ",id,text,remark,amount,is_open\n7,1,\"a,b\",,5.0,True\n9,2, c;d,e,,False\n",
        "Unnamed: 0,id,text,remark,amount,is_open,\n7,1,\"a,b\",,5.00,True,\n9,2, c;d,e,\"\",False,",
        "id; text; remark; amount; is_open\n1; a,b; ; 5; true\n2;\"  c;d\"; e; ; false\n",
    ] {
        assert_eq!(notes(&[("notes.csv", text.as_bytes())]), ROWS, "{text}");
        assert_eq!(notes(&[("Notes.CSV.GZ", &gzip(text))]), ROWS, "{text}");
    }
}

#[test]
fn only_a_space_after_a_separator_is_padding() {
    let text = b"text, id, remark, amount, is_open\n\"a,b\", 1, , 5, t\n c;d, 2, e, , f\n";
    assert_eq!(notes(&[("notes.csv", text)]), ROWS);
}

#[test]
fn a_value_that_could_mean_two_things_is_refused() {
    for (row, problem) in [
        ("1;a;;1.000;t", "field `amount`: expected an integer"),
        ("1;a;;1,00;t", "field `amount`: expected an integer"),
        ("1;a;;9007199254740992.0;t", "field `amount`: expected an integer"),
        ("1;a;;1E+15;t", "field `amount`: expected an integer"),
        ("-1.00;a;;1;t", "field `id`: expected an integer from 0"),
        ("1;a;;1;t;", "expected only 5 values"),
        ("id;text;remark;amount;is_open", "the header is repeated"),
    ] {
        let file = format!("{}{row}\n", HEADER.replace(',', ";"));
        assert_says(refusal(&[("notes.csv", file.as_bytes())]), problem);
    }
    let copied = format!("{HEADER}1,a,\\N,1,t\n").replace(',', "\t");
    assert_says(refusal(&[("notes.tsv", copied.as_bytes())]), "line 2, field `remark`: `\\N`");
    let unnamed = "id,text,remark,amount,is_open,\n1,a,,1,t,9\n";
    assert_says(refusal(&[("notes.csv", unnamed.as_bytes())]), "no name for value 6");
    assert_says(refusal(&[("notes.csv", b"id,ID,text,remark,amount,is_open\n")]), "appears twice");
    assert_says(refusal(&[("notes.csv", b"\xff\xfei\0d\0\n\0")]), "save the file as UTF-8");
}

#[test]
fn a_file_that_is_cut_within_a_row_never_loads() {
    let text = "id,currency,balance\n1,USD,5\n3,USD,123456789\n";
    for end in text.find('3').unwrap() + 1..text.len() {
        let refusal = wallets(&[("wallets.csv", &text.as_bytes()[..end])]).unwrap_err();
        assert!(refusal.starts_with("wallets.csv, line 3") && refusal.contains("cut short"));
        assert_says(wallets(&[("wallets.csv.gz", &gzip(&text[..end]))]).unwrap_err(), "line end");
    }
    let (gzipped, parquet) = (gzip(text), sample("checksums"));
    for (name, whole) in [("wallets.csv.gz", gzipped), ("wallets.parquet", parquet)] {
        assert_says(wallets(&[(name, &whole)]).unwrap().concat(), WALLETS[2]);
        for end in (0..whole.len()).rev().step_by(whole.len() / 40) {
            assert_says(wallets(&[(name, &whole[..end])]).unwrap_err(), name);
        }
    }
}

#[test]
fn no_flipped_bit_changes_a_row_of_a_file_that_has_checksums() {
    let gzipped = gzip(&format!("id,currency,balance\n{}\n", WALLETS.join("\n")));
    for (name, whole) in [("wallets.csv.gz", gzipped), ("wallets.parquet", sample("checksums"))] {
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1 << (at % 8);
            match wallets(&[(name, &damaged)]) {
                Ok(rows) => assert_eq!(rows, WALLETS, "byte {at} of {name}"),
                Err(refusal) => assert_says(refusal, name),
            }
        }
    }
}

#[test]
fn a_nullable_column_that_the_footer_calls_required_is_refused() {
    let mut file = sample("plain");
    assert_eq!(wallets(&[("wallets.parquet", &file)]).unwrap(), WALLETS);
    let nullable = file.windows(6).position(|it| it == b"\x25\x02\x18\x02id").unwrap() + 1;
    file[nullable] = 0;
    assert_says(wallets(&[("wallets.parquet", &file)]).unwrap_err(), "does not fit its header");
}

#[test]
fn gzip_of_several_members_and_chunks_loses_no_row() {
    let text = many_notes(40_000);
    let (first, second) = text.split_at(text.len() / 2);
    let loaded = notes(&[("notes.csv.gz", &[gzip(first), gzip(second)].concat())]);
    assert!(loaded == notes(&[("notes.csv", text.as_bytes())]) && loaded.len() == 80_000);
}

#[test]
fn parquet_from_pandas_pyarrow_and_duckdb_loads() {
    for name in ["checksums", "pandas", "decimals", "duckdb"] {
        assert_eq!(wallets(&[("wallets.parquet", &sample(name))]).unwrap(), WALLETS, "{name}");
    }
    let expected = ["1,a,,-5,true", "2,b,,,false"];
    for name in ["floats", "negative_decimals"] {
        assert_eq!(notes(&[("notes.parquet", &sample(name))]), expected, "{name}");
    }
    for (name, problem) in [
        ("cents", "row 2, field `balance`: expected a whole number, found 7.05"),
        ("large_floats", "row 3, field `balance`: 9007199254740992 is a float so large"),
        ("nanoseconds", "row 1, field `balance`: it holds times"),
    ] {
        assert_says(wallets(&[("wallets.parquet", &sample(name))]).unwrap_err(), problem);
    }
}

#[test]
fn a_folder_of_parts_is_one_table() {
    let (parquet, more) = (sample("pandas"), gzip("id,currency,balance\n4,GBP,1\n"));
    let loaded = wallets(&[
        ("wallets.parquet/_SUCCESS", b""),
        ("wallets.parquet/._SUCCESS.crc", b"crc"),
        ("wallets.parquet/.part-00000-c000.snappy.parquet.crc", b"crc"),
        ("wallets.parquet/part-00000-c000.snappy.parquet", &parquet),
        ("wallets.parquet/part-00002-c000.csv.gz", &more),
    ]);
    assert_eq!(loaded.unwrap(), [&WALLETS[..], &["4,GBP,1"]].concat());
    let loaded = notes(&[
        ("notes/remark=__HIVE_DEFAULT_PARTITION__/text=a%2Cb/0.csv", b"id,amount,is_open\n1,5,t\n"),
        ("notes/remark=e/is_open=false/0.csv", b"id,text,amount\n2, c;d,\n"),
    ]);
    assert_eq!(loaded, ROWS);
}

#[test]
fn a_folder_of_parts_that_is_unfinished_or_mixed_is_refused() {
    let part: NamedFile = ("wallets/part-0.csv", b"id,currency,balance\n1,USD,5\n");
    for (other, problem) in [
        ("wallets/_temporary/0/part-1.csv", "has not finished"),
        ("wallets/_delta_log/0.json", "may be out of date"),
        ("wallets/.part-1.csv.crc", "but not `part-1.csv`"),
        ("wallets/part-1.orc", "part-1.orc is in a table's folder"),
        ("wallets/monday/part-1.csv", "monday is in a table's folder"),
        ("wallets/day=1/part-1.csv", "field `day`: the table has no such column"),
        ("wallets/part-1.csv", "first seen in wallets/part-0.csv, line 2"),
        ("wallets.csv", "are both the table `wallets`"),
    ] {
        assert_says(wallets(&[part, (other, part.1)]).unwrap_err(), problem);
    }
    assert_says(wallets(&[("wallets/_SUCCESS", b"")]).unwrap_err(), "holds no CSV or Parquet");
}

#[test]
fn whatever_looks_like_a_table_and_is_not_loaded_is_refused() {
    let limits: NamedFile = ("limits.csv", b"wallet,daily_limit,day,spent\n");
    let (parquet, csv) = (sample("pandas"), b"ID;balance;currency\n1;5;USD\n");
    let strays: [NamedFile; 10] = [
        ("public.wallets/part-00000.parquet", &parquet),
        ("public.wallets.csv", csv),
        ("dump/monday/000000_0", &parquet),
        ("dump/accounts.csv", b""),
        ("accounts.txt", csv),
        ("accounts.gz", &gzip("id,currency,balance\n")),
        ("Book1.xlsx", b""),
        ("wallets_2026.json", b""),
        ("wallets.csv.zst", b""),
        ("wallets", b""),
    ];
    for stray in strays {
        let refusal = wallets(&[limits, stray]).unwrap_err();
        assert!(refusal.starts_with(&stray.0[..4]) && refusal.contains("is not a table file"));
    }
    let harmless =
        [".wallets.csv.swp", ".old/wallets.csv", "load_wallets.py", "events.jsonl", "notes/a.md"];
    let files = [("wallets.csv", &csv[..])].into_iter().chain(harmless.map(|it| (it, &b"x"[..])));
    assert_eq!(wallets(&Vec::from_iter(files)).unwrap(), WALLETS[..1]);
}
