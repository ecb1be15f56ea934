//! Decimals, wide integers, UUIDs, times, bytes, lists and structs keep their types in files.

use ledgerline_api::{Decimal, Timestamp, Uuid};
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::*;

const ORDERS: Table<(Uuid, Timestamp), Order> =
    Table::new("orders", &["customer", "placed"]).ordered_under(1);

#[derive(Serialize, Deserialize)]
struct Order {
    total: Decimal<2>,
    serial: u128,
    change: Option<i128>,
    digest: Option<Vec<u8>>,
    lines: Option<Vec<Option<Line>>>,
    address: Option<Address>,
}

#[derive(Serialize, Deserialize)]
struct Line {
    price: Decimal<4>,
    tags: Vec<Option<String>>,
}

#[derive(Serialize, Deserialize)]
struct Address {
    city: String,
    since: Option<Timestamp>,
}

/// `samples/make.py` has other programs save these same rows.
const ORDERS_CSV: &str = include_str!("samples/orders.csv");

fn shop() -> Arc<Application> {
    let shop = Application::builder("shop", 1).table(ORDERS).stream::<Erase>("erasures", 1);
    Arc::new(shop.build().unwrap())
}

fn orders(csv: &str) -> TempDir {
    folder_with(&[("orders.csv", csv.as_bytes())])
}

fn rows(folder: &TempDir) -> Vec<String> {
    lines(folder.path().join("orders.csv"))
}

/// The schema of a Parquet export, and its count of rows.
fn exported(csv: &str) -> (String, u64) {
    let (out, snapshot) = convert(&shop(), orders(csv).path(), Format::Parquet).unwrap();
    let file = SerializedFileReader::try_from(&*out.path().join("orders.parquet")).unwrap();
    let mut schema = Vec::new();
    parquet::schema::printer::print_schema(&mut schema, file.metadata().file_metadata().schema());
    (String::from_utf8(schema).unwrap(), snapshot.rows["orders"])
}

#[test]
fn every_type_comes_back_from_parquet_as_it_went_in() {
    let from = orders(ORDERS_CSV);
    assert_eq!(rows(&through_parquet(&shop(), from.path()).0), rows(&from));
    let (schema, _) = exported(ORDERS_CSV);
    for column in [
        "customer (UUID)",
        "placed (TIMESTAMP(MICROS,true))",
        "total (DECIMAL(38,2))",
        "serial (DECIMAL(38,0))",
        "BYTE_ARRAY digest;",
        "OPTIONAL group lines (LIST)",
        "OPTIONAL group address {",
    ] {
        assert!(schema.contains(column), "{schema} lacks {column}");
    }
}

#[test]
fn a_column_with_an_integer_of_39_digits_is_exported_as_text() {
    let csv = ORDERS_CSV.replace(",42,", &format!(",{},", u128::MAX));
    let (from, (schema, count)) = (orders(&csv), exported(&csv));
    assert_eq!(rows(&through_parquet(&shop(), from.path()).0), rows(&from));
    assert!(schema.contains("serial (STRING)") && schema.contains("change (DECIMAL"), "{schema}");
    assert_eq!(count, 4);
}

#[test]
fn rich_columns_load_as_duckdb_pyarrow_and_pandas_save_them() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/tables/samples");
    for name in ["duckdb.csv", "duckdb.parquet", "pandas.csv", "nanos.parquet", "int96.parquet"] {
        let (bytes, (_, ending)) =
            (fs::read(samples.join(name)).unwrap(), name.split_once('.').unwrap());
        let from = folder_with(&[(&format!("orders.{ending}"), &bytes)]);
        let (out, _) = convert(&shop(), from.path(), Format::Csv).expect(name);
        assert_eq!(rows(&out), rows(&orders(ORDERS_CSV)), "{name}");
    }
    let from =
        folder_with(&[("orders.parquet", &fs::read(samples.join("zoneless.parquet")).unwrap())]);
    let refusal = convert(&shop(), from.path(), Format::Csv).unwrap_err();
    assert!(refusal.contains("`placed`: it holds times without a zone"), "{refusal}");
}

#[test]
fn a_value_that_would_change_is_refused_with_its_line_and_cause() {
    for (good, bad, message) in [
        ("19.99,", "19.999,", "`total`: expected a plain number of up to 38 digits, at most 2"),
        ("15:04:05Z", "15:04:05", "`placed`: expected a time with its offset from UTC"),
        ("15:04:05Z", "15:04:05.0000001Z", "in whole microseconds"),
        (",42,", ",-42,", "`serial`: expected an integer from 0 that fits in 128 bits"),
        ("67e55044-", "67e5504-", "`customer`: expected a UUID"),
        (r"\x00ff", "00ff", r"`digest`: write bytes as `\x`"),
        (r"\x00ff", r"\x00f", "`digest`: expected bytes"),
        (r#"[""a,b"",null]"#, "['a']", "`lines`: expected a JSON array"),
        (r#"""city"""#, r#"""town"""#, "`address`: it has no field `town`"),
        (r#"""0.0001"""#, "0.00001", "`lines`: in `price`, expected a plain number"),
    ] {
        let from = orders(&ORDERS_CSV.replacen(good, bad, 1));
        let refusal = convert(&shop(), from.path(), Format::Csv).expect_err(bad);
        assert!(refusal.contains("line 2") && refusal.contains(message), "{refusal}");
    }
}
