//! Generated Avro schemas and values, against the Apache project's own library.

use apache_avro::types::Value as Theirs;

use super::*;

/// A random schema, a value of it for the reference library, and what an event must get of that.
fn draw(random: &mut SmallRng, depth: u32) -> (Value, Theirs, Value) {
    let name = format!("space{}.T{}", random.random_range(0..3), random.random::<u64>());
    let long = random.random::<i64>() >> random.random_range(0..64);
    let bytes = long.to_be_bytes().to_vec();
    match random.random_range(0..if depth == 0 { 9 } else { 16 }) {
        0 => (json!("boolean"), Theirs::Boolean(long > 0), json!(long > 0)),
        1 => (json!("int"), Theirs::Int(long as i32), json!(long as i32)),
        2 => (json!({"type": "long"}), Theirs::Long(long), json!(long)),
        3 => (json!("double"), Theirs::Double(long as f64 / 7.0), json!(long as f64 / 7.0)),
        4 => (json!("string"), Theirs::String(format!("é\"{long}")), json!(format!("é\"{long}"))),
        5 => (
            json!({"type": "fixed", "name": name, "size": 8}),
            Theirs::Fixed(8, bytes.clone()),
            json!(bytes),
        ),
        6 => (
            json!({"type": "enum", "name": name, "symbols": ["A", "B"]}),
            Theirs::Enum(1, "B".into()),
            json!("B"),
        ),
        7 => {
            let schema = json!({"type": "fixed", "name": name, "size": 8, "logicalType": "decimal", "precision": 18, "scale": 3});
            let units = long / 10;
            (
                schema,
                Theirs::Decimal(apache_avro::Decimal::new(units.to_be_bytes()).unwrap()),
                json!(Decimal::<3>::from_units(units.into())),
            )
        }
        8 => {
            let (schema, micros) =
                (json!({"type": "long", "logicalType": "timestamp-micros"}), long >> 8);
            (schema, Theirs::TimestampMicros(micros), json!(Timestamp::from_unix_micros(micros)))
        }
        9 => {
            let ((items, theirs, ours), count) =
                (draw(random, depth - 1), random.random_range(0..3));
            (
                json!({"type": "array", "items": items}),
                Theirs::Array(vec![theirs; count]),
                json!(vec![ours; count]),
            )
        }
        10 => {
            let (values, theirs, ours) = draw(random, depth - 1);
            (
                json!({"type": "map", "values": values}),
                Theirs::Map([("7".into(), theirs)].into()),
                json!({"7": ours}),
            )
        }
        11 | 12 => match draw(random, depth - 1) {
            union @ (Value::Array(_), ..) => union,
            (schema, theirs, ours) if schema["type"] == "record" && long > 0 => {
                let variant = schema["name"].as_str().unwrap().split_once('.').unwrap().1;
                let other = json!({"type": "record", "name": name, "fields": []});
                (json!([other, schema]), Theirs::Union(1, theirs.into()), json!({variant: ours}))
            }
            (schema, theirs, ours) => {
                (json!(["null", schema]), Theirs::Union(1, theirs.into()), ours)
            }
        },
        _ => {
            let (mut fields, mut values, mut members) = (Vec::new(), Vec::new(), json!({}));
            for field in (0..random.random_range(0..5)).map(|place| format!("field{place}")) {
                let (schema, theirs, ours) = draw(random, depth - 1);
                fields.push(json!({"name": field, "type": schema}));
                members[&field] = ours;
                values.push((field, theirs));
            }
            (
                json!({"type": "record", "name": name, "fields": fields}),
                Theirs::Record(values),
                members,
            )
        }
    }
}

#[test]
fn generated_values_are_read_and_written_as_the_reference_library_writes_them() {
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..3000 {
        let (text, theirs, expected) = draw(&mut random, 4);
        let reference = apache_avro::Schema::parse_str(&text.to_string()).unwrap();
        let writer = apache_avro::writer::datum::GenericDatumWriter::builder(&reference).build();
        let record = framed(&writer.unwrap().write_value_to_vec(theirs).unwrap());
        let schema = compile(Avro, &[text.to_string()]).unwrap();
        assert_eq!(write(&schema, &[], &expected).as_ref(), Ok(&record), "{text}");
        assert_eq!(read(&schema, &record), Ok(expected), "{text}");
    }
}
