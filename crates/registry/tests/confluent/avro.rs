//! Avro's names, unions, defaults and logical types mean what they do to Java's library.

use super::*;

fn record(name: &str, fields: &[(&str, Value)]) -> Value {
    let fields = fields.iter().map(|(name, kind)| json!({"name": name, "type": kind}));
    json!({"type": "record", "name": name, "fields": Vec::from_iter(fields)})
}

fn decimal(precision: u32, scale: u32) -> Value {
    json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale})
}

fn holding(kind: Value) -> Schema {
    record_of(json!([{"name": "value", "type": kind}]))
}

#[test]
fn any_name_is_taken_and_a_bare_one_is_also_looked_for_without_a_namespace() {
    let kind = json!({"type": "enum", "name": "Kind", "namespace": "", "symbols": ["WEB", "APP"]});
    let failure = json!({"type": "error", "name": "Failure", "fields": []});
    let fields = [("größe", json!("Kind")), ("failure", json!(["null", failure]))];
    for name in ["payments-service.Transfer", "com.acme.3ds.Transfer"] {
        let schema = compile(Avro, &[kind.to_string(), record(name, &fields).to_string()]).unwrap();
        assert_eq!(read(&schema, &framed(&[2, 2])), Ok(json!({"größe": "APP", "failure": {}})));
    }
}

#[test]
fn references_that_each_define_one_name_each_mean_their_own() {
    let with = |name, symbol| {
        let kind = json!({"type": "enum", "name": "Kind", "symbols": [symbol]});
        record(name, &[("first", kind), ("second", json!("Kind"))]).to_string()
    };
    let root = record("R", &[("a", json!("A")), ("b", json!("B"))]).to_string();
    let schema = compile(Avro, &[with("A", "X"), with("B", "Y"), root]).unwrap();
    let expected = json!({"a": {"first": "X", "second": "X"}, "b": {"first": "Y", "second": "Y"}});
    assert_eq!(read(&schema, &framed(&[0; 4])), Ok(expected));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Discount {
    #[serde(default)]
    percent: u32,
    code: Option<String>,
}

/// A union whose branch 1 is a discount, without and with a voucher as its branch 2.
fn discount_versions() -> [Schema; 2] {
    let discount = record("Discount", &[("percent", json!("int"))]);
    let voucher = record("Voucher", &[("cents", json!("int"))]);
    [json!(["null", discount]), json!(["null", discount, voucher])].map(holding)
}

#[test]
fn the_events_type_decides_the_shape_of_a_unions_record() {
    #[derive(Debug, PartialEq, Deserialize)]
    struct Rebate {
        percent: Option<u32>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Offer {
        Discount { percent: u32 },
    }
    let (discount, voucher) = (framed(&[2, 30]), framed(&[4, 30]));
    for schema in &discount_versions() {
        assert_eq!(
            read(schema, &discount),
            Ok(One { value: Discount { percent: 15, code: None } })
        );
        assert_eq!(read(schema, &discount), Ok(One { value: Rebate { percent: Some(15) } }));
        let offer = One { value: Offer::Discount { percent: 15 } };
        assert_eq!(write(schema, &[], &offer).as_ref(), Ok(&discount));
        assert_eq!(read(schema, &discount), Ok(offer));
    }
    let [_, both] = discount_versions();
    assert!(read::<One<Discount>>(&both, &voucher).unwrap_err().contains("found `Voucher`"));
    assert!(read::<One<Rebate>>(&both, &voucher).unwrap_err().contains("found `Voucher`"));
}

/// An event that reports what it holds. All have one id.
#[derive(Deserialize)]
struct Echo<T>(T);

impl<T: Serialize + 'static> Event for Echo<T> {
    type Output = Value;

    fn id(&self) -> Option<impl std::fmt::Display> {
        Some(1)
    }

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, _: &mut Transaction) -> Result<Value, Rejection> {
        Ok(json!(self.0))
    }
}

/// The results of one discount of 15% in each of these schemas.
fn results<T: Serialize + DeserializeOwned + 'static>(schemas: &[Schema]) -> Vec<String> {
    let builder = Application::builder("shop", 1).stream::<Echo<T>>("sales", 1);
    let builder = builder.once_per_id("sales", std::time::Duration::from_secs(60));
    let (mut ledger, mut decoder) = (Harness::new(builder.build().unwrap()), Decoder::default());
    let send = |schema| {
        ledger.send("sales", decoder.decode(schema, &framed(&[2, 30])).unwrap()).to_string()
    };
    schemas.iter().map(send).collect()
}

#[test]
fn a_branch_that_serde_buffers_is_refused_if_a_struct_would_lose_it() {
    #[derive(Serialize, Deserialize)]
    struct Flat<T> {
        #[serde(flatten)]
        inner: T,
    }
    #[derive(Serialize, Deserialize)]
    enum Offer {
        Discount(Discount),
    }
    let [only, both] = discount_versions().map(|schema| [schema]);
    assert!(results::<Flat<One<Discount>>>(&only)[0].contains(r#""percent":15"#));
    assert!(results::<Flat<One<Discount>>>(&both)[0].contains("must be read as an enum"));
    assert!(results::<Flat<One<Offer>>>(&both)[0].contains(r#""percent":15"#));
    assert!(results::<Flat<Discount>>(&both)[0].contains("applied"));
}

#[test]
fn a_repeats_digest_goes_by_its_values_and_not_by_the_names_of_their_records() {
    let [optional, _] = discount_versions();
    let renamed = holding(json!(["null", record("Rebate", &[("percent", json!("int"))])]));
    let repeat = &results::<One<Discount>>(&[renamed, optional])[1];
    assert!(repeat.contains("repeat") && !repeat.contains("body_differs"), "{repeat}");
}

#[test]
fn a_number_that_is_no_time_is_refused_only_as_a_timestamp() {
    let avro = holding(json!({"type": "long", "logicalType": "timestamp-millis"}));
    let micros = One { value: 1_799_452_800_123_456_i64 };
    let record = write(&avro, &[], &micros).unwrap();
    assert!(read::<One<Timestamp>>(&avro, &record).unwrap_err().contains("expected a time"));
    assert_eq!(read(&avro, &record), Ok(micros));
    assert_eq!(read(&by_first_rules(&avro), &record), Ok(One { value: Timestamp::MAX }));
}

#[test]
fn a_decimal_of_any_scale_is_exact_and_one_beyond_its_precision_does_not_fit() {
    for (precision, scale) in [(11, 2), (65, 30), (77, 38), (1000, 500)] {
        let schema = holding(decimal(precision, scale));
        for units in [0, 1990, -1, 25_000_000_050, -99_999_999_999] {
            let amount = One { value: Decimal::<2>::from_units(units) };
            assert_eq!(read(&schema, &write(&schema, &[], &amount).unwrap()), Ok(amount));
        }
    }
    let narrow = holding(decimal(8, 2));
    assert!(write(&narrow, &[], &One { value: "-999999.99" }).is_ok());
    assert!(write(&narrow, &[], &One { value: "1000000.00" }).is_err());
    let huge = framed(&[&[0xd0, 0x0f][..], &[7; 1000]].concat());
    assert!(
        read::<Discount>(&narrow, &huge).is_ok()
            && read::<One<Decimal<2>>>(&narrow, &huge).is_err()
    );
}

#[test]
fn a_result_keeps_every_digit_of_a_wide_integer_and_every_bit_of_a_double() {
    let (schema, wide) = (holding(decimal(38, 0)), 10_i128.pow(30) + 1);
    let record = write(&schema, &[], &One { value: wide }).unwrap();
    assert_eq!(read(&schema, &record), Ok(One { value: Decimal::<0>::from_units(wide) }));
    let (schema, mut random) = (holding(json!("double")), SmallRng::seed_from_u64(1));
    for _ in 0..1000 {
        let double = One { value: random.random::<f64>() };
        assert_eq!(read(&schema, &write(&schema, &[], &double).unwrap()), Ok(double));
    }
}

#[test]
fn a_default_is_written_as_avro_specifies() {
    let inner = record("Inner", &[("amount", decimal(4, 2))]);
    for (kind, default, bytes) in [
        (decimal(4, 2), json!("\0"), &[2, 0][..]),
        (decimal(4, 2), json!("2"), &[2, 50]),
        (json!("bytes"), json!("ÿ"), &[2, 255]),
        (json!({"type": "fixed", "name": "F", "size": 2}), json!("\u{80}a"), &[128, 97]),
        (json!([inner, record("Other", &[])]), json!({"amount": "2"}), &[0, 2, 50]),
    ] {
        let schema = record_of(json!([{"name": "value", "type": kind, "default": default}]));
        assert_eq!(write(&schema, &[], &json!({})), Ok(framed(bytes)), "{kind}");
    }
}

#[test]
fn a_schema_that_an_earlier_release_compiled_reads_and_writes_as_it_did() {
    // The record `{value: [null, Discount {percent: int}, V {}]}`.
    let types = b"\x0f\x01\x05value\x01\0\x0e\x03\x02\0\x03\x01\x08Discount\x04\x01\x01V\0\x0f\x01\x07percent\x05\0\x0f\0\x02";
    let union = Schema::from_stored(&[b"\x01\x01\x06", &types[..], b"\0"].concat()).unwrap();
    assert_eq!(
        read(&union, &framed(&[2, 30])),
        Ok(One { value: Discount { percent: 0, code: None } })
    );
    // A decimal with two places, whose precision was not kept.
    let decimal = Schema::from_stored(b"\x01\x01\x01\x09\x02\0\0").unwrap();
    assert_eq!(write(&decimal, &[], &"655.36"), Ok(framed(&[6, 1, 0, 0])));
    assert!(union.is_outdated() && !discount_versions()[0].is_outdated());
}

#[test]
fn text_that_is_no_uuid_does_not_fit_one() {
    let schema = holding(json!({"type": "string", "logicalType": "uuid"}));
    assert!(write(&schema, &[], &One { value: "t-1" }).is_err());
    let id = One { value: Uuid::max() };
    assert_eq!(read(&schema, &write(&schema, &[], &id).unwrap()), Ok(id));
}
