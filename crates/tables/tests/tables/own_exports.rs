//! A binary loads every export that it has made, as the rows that it exported.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::{Application, ApplicationBuilder, Record, Table};
use ledgerline_tables::Format;
use serde::{Deserialize, Serialize};

use crate::{Erase, convert, folder_with};

#[derive(Serialize, Deserialize)]
struct One<T> {
    value: T,
}

fn version<K: Record, R: Record>(number: u32, name: &'static str) -> ApplicationBuilder {
    let table = Table::<K, R>::new(name, &["id"]);
    let table = table.expires_after(Duration::from_secs(number.into()));
    Application::builder("shop", number).table(table).stream::<Erase>("erasures", 1)
}

/// Has `first` load a table and export it, and `then` load that. Returns what `then` holds.
fn reload(
    (first, then): (ApplicationBuilder, ApplicationBuilder),
    csv: &str,
    format: Format,
) -> Result<String, String> {
    let [first, then] = [first, then].map(|it| Arc::new(it.build().unwrap()));
    let file = format!("{}.csv", first.tables()[0].name());
    let (export, _) = convert(&first, folder_with(&[(&file, csv.as_bytes())]).path(), format)?;
    let (again, _) = convert(&then, export.path(), Format::Csv)?;
    Ok(fs::read_to_string(again.path().join(file)).unwrap())
}

fn assert_reloads<K: Record, V: Record>(name: &'static str, csv: &str) {
    for format in [Format::Csv, Format::Parquet] {
        let both = (version::<K, One<V>>(1, name), version::<K, One<V>>(1, name));
        assert_eq!(reload(both, csv, format).unwrap(), csv);
    }
}

#[test]
fn a_table_may_have_the_name_of_an_exports_own_file() {
    for name in ["export", "EXPORT", "snapshot"] {
        assert_reloads::<u64, u64>(name, "id,value\n1,5\n");
    }
}

#[test]
fn an_enum_is_exported_by_the_names_that_it_reads() {
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all(serialize = "lowercase"))]
    enum Lower {
        Open,
        Closed,
    }
    #[derive(Serialize, Deserialize)]
    enum Swapped {
        #[serde(rename(serialize = "Debit"))]
        Credit,
        #[serde(rename(serialize = "Credit"))]
        Debit,
    }
    #[derive(Serialize, Deserialize)]
    enum Aliased {
        #[serde(alias = "New")]
        Open,
        Closed,
    }
    assert_reloads::<Lower, Option<Lower>>("things", "id,value\nOpen,Closed\n");
    assert_reloads::<u64, Swapped>("things", "id,value\n1,Debit\n");
    assert_reloads::<Aliased, Aliased>("things", "id,value\nOpen,Closed\n");
    assert_reloads::<u64, std::net::IpAddr>("things", "id,value\n1,::1\n");
}

#[test]
fn an_enum_with_an_alias_and_a_catch_all_is_exported() {
    #[derive(Serialize, Deserialize)]
    enum Status {
        #[serde(alias = "New")]
        Open,
        Closed,
        #[serde(other)]
        Unknown,
    }
    assert_reloads::<u64, Option<Status>>("things", "id,value\n1,Closed\n");
    assert_reloads::<Status, Status>("things", "id,value\nOpen,Unknown\n");
}

#[test]
fn a_value_that_would_load_as_another_is_not_exported() {
    #[derive(Serialize, Deserialize)]
    struct Card(#[serde(serialize_with = "mask")] String);
    fn mask<S: serde::Serializer>(number: &str, to: S) -> Result<S::Ok, S::Error> {
        let shown = if to.is_human_readable() { "****" } else { number };
        to.serialize_str(shown)
    }
    let cards = || version::<u64, One<Card>>(1, "cards");
    let refusal = reload((cards(), cards()), "id,value\n1,4711\n", Format::Csv).unwrap_err();
    assert!(refusal.contains("would not load again"), "{refusal}");
}

#[test]
fn an_export_of_an_earlier_version_gets_the_defaults_of_added_columns() {
    #[derive(Serialize, Deserialize)]
    struct Two<T> {
        value: T,
        #[serde(default)]
        limit: u64,
    }
    #[derive(Serialize, Deserialize)]
    struct Positive(std::num::NonZeroU64);
    let first = || version::<u64, One<u64>>(1, "things");
    let second = || version::<u64, Two<Positive>>(2, "things").upgrades(first().build().unwrap());
    for format in [Format::Csv, Format::Parquet] {
        let loaded = reload((first(), second()), "id,value\n1,5\n", format);
        assert_eq!(loaded.unwrap(), "id,value,limit\n1,5,0\n");
        let refusal = reload((first(), second()), "id,value\n1,0\n", format).unwrap_err();
        assert!(refusal.contains("is from an earlier version"), "{refusal}");
    }
}

#[test]
fn a_version_loads_the_export_of_one_that_its_binary_has_dropped() {
    #[derive(Serialize, Deserialize)]
    struct Wider {
        value: u64,
        #[serde(default)]
        fee: u64,
    }
    #[derive(Serialize, Deserialize)]
    struct WithoutDefault {
        value: u64,
        fee: u64,
    }
    for format in [Format::Csv, Format::Parquet] {
        let load =
            |then| reload((version::<u64, One<u64>>(1, "t"), then), "id,value\n1,5\n", format);
        assert_eq!(load(version::<u64, Wider>(2, "t")).unwrap(), "id,value,fee\n1,5,0\n");
        assert!(load(version::<u64, WithoutDefault>(2, "t")).unwrap_err().contains("`fee`"));
    }
}

#[test]
fn a_row_that_fitted_before_a_column_was_added_is_exported_and_loads_again() {
    #[derive(Serialize, Deserialize)]
    struct Wider {
        value: String,
        #[serde(default)]
        fee: u64,
    }
    let longest = "x".repeat(ledgerline_api::erased::MAX_ROW_BYTES - 3);
    let csv = |fee| format!("id,value,fee\n1,{longest},{fee}\n");
    let both = || (version::<u64, Wider>(2, "t"), version::<u64, Wider>(2, "t"));
    for format in [Format::Csv, Format::Parquet] {
        assert!(reload(both(), &csv(0), format) == Ok(csv(0)));
        assert!(reload(both(), &csv(1), format).unwrap_err().contains("the limit is"));
    }
}

#[test]
fn empty_text_and_null_stay_apart_though_a_column_gains_or_loses_null() {
    let required = || version::<u64, One<String>>(1, "t");
    let optional = || version::<u64, One<Option<String>>>(1, "t");
    for format in [Format::Csv, Format::Parquet] {
        let loaded = reload((required(), optional()), "id,value\n1,\n", format);
        assert_eq!(loaded.unwrap(), "id,value\n1,\"\"\n");
        let refusal = reload((optional(), required()), "id,value\n1,\n", format).unwrap_err();
        assert!(refusal.contains("field `value`"), "{refusal}");
    }
}
