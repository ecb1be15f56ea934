//! From an Avro schema's text to its compiled form.

use std::collections::BTreeMap;

use apache_avro::Schema as Parsed;
use apache_avro::schema::{
    DecimalSchema, InnerDecimalSchema, Name, NamesRef, RecordField, ResolvedSchema, UuidSchema,
};
use ledgerline_formats::avro::{Field, Schema, Type, TypeId, Unit};
use ledgerline_formats::tokens_of_json;
use serde_json::{Value, json};

/// Where a field's default is put, so that the parser does not check it. Registries hold many schemas
/// with invalid defaults, and reading needs none.
const DEFAULT: &str = "unchecked_default";

pub(crate) fn compile(texts: &[&str]) -> Result<Schema, String> {
    // As the fields of one record, each can use all the names that those before it define.
    let mut fields = Vec::new();
    for (index, text) in texts.iter().enumerate() {
        let mut kind: Value = serde_json::from_str(text).map_err(|it| it.to_string())?;
        simplify(&mut kind)?;
        fields.push(json!({ "name": format!("text_{index}"), "type": kind }));
    }
    let whole = json!({ "type": "record", "name": "ledgerline_texts", "fields": fields });
    let whole = Parsed::parse(whole).map_err(|it| it.to_string())?;
    let resolved = ResolvedSchema::try_from(&whole).map_err(|it| it.to_string())?;
    let Parsed::Record(record) = &whole else { unreachable!("it was written as a record") };
    let mut compiler =
        Compiler { names: resolved.get_names(), named: BTreeMap::new(), met: Vec::new() };
    let root = compiler.id_of(&record.fields.last().ok_or("it is empty")?.schema)?;
    let mut types = Vec::new();
    while let Some(&next) = compiler.met.get(types.len()) {
        types.push(compiler.type_of(next)?);
    }
    Ok(Schema { types, root })
}

/// Takes out what plays no part in the encoding. The parser would copy a type for each of its aliases.
fn simplify(schema: &mut Value) -> Result<(), String> {
    match schema {
        Value::Array(all) => all.iter_mut().try_for_each(simplify)?,
        Value::Object(members) => {
            members.retain(|name, _| !["aliases", "doc", DEFAULT].contains(&name.as_str()));
            let default = members.remove("default");
            let mut names =
                ["name", "namespace"].iter().filter_map(|it| members.get(*it)?.as_str());
            names.try_for_each(crate::check_name)?;
            members.values_mut().try_for_each(simplify)?;
            members.extend(default.map(|it| (DEFAULT.into(), it)));
        }
        _ => {}
    }
    Ok(())
}

struct Compiler<'a> {
    names: &'a NamesRef<'a>,
    named: BTreeMap<String, TypeId>,
    /// By their ids. They are compiled in turn, so a long chain of names needs no deep stack.
    met: Vec<&'a Parsed>,
}

impl<'a> Compiler<'a> {
    fn id_of(&mut self, mut parsed: &'a Parsed) -> Result<TypeId, String> {
        if let Parsed::Ref { name } = parsed {
            parsed = self.names.get(name).ok_or_else(|| format!("it does not define `{name}`"))?;
        }
        let new = self.met.len();
        let full = |name: &Name| name.fullname(None);
        let id = parsed.name().map_or(new, |it| *self.named.entry(full(it)).or_insert(new));
        self.met.extend((id == new).then_some(parsed));
        Ok(id)
    }

    fn type_of(&mut self, parsed: &'a Parsed) -> Result<Type, String> {
        Ok(match parsed {
            Parsed::Null => Type::Null,
            Parsed::Boolean => Type::Boolean,
            Parsed::Int | Parsed::Date | Parsed::TimeMillis => Type::Int,
            Parsed::Long
            | Parsed::TimeMicros
            | Parsed::LocalTimestampMillis
            | Parsed::LocalTimestampMicros
            | Parsed::LocalTimestampNanos => Type::Long,
            Parsed::Float => Type::Float,
            Parsed::Double => Type::Double,
            Parsed::String | Parsed::Uuid(UuidSchema::String) => Type::String,
            Parsed::Bytes | Parsed::BigDecimal | Parsed::Uuid(UuidSchema::Bytes) => {
                Type::Bytes(None)
            }
            Parsed::Fixed(fixed) | Parsed::Duration(fixed) => Type::Bytes(Some(fixed.size)),
            Parsed::Uuid(UuidSchema::Fixed(_)) => Type::Uuid,
            Parsed::Decimal(DecimalSchema { scale, inner, .. }) => Type::Decimal {
                places: (*scale).try_into().unwrap_or(u8::MAX),
                fixed_bytes: match inner {
                    InnerDecimalSchema::Bytes => None,
                    InnerDecimalSchema::Fixed(fixed) => Some(fixed.size),
                },
            },
            Parsed::TimestampMillis => Type::Timestamp(Unit::Millis),
            Parsed::TimestampMicros => Type::Timestamp(Unit::Micros),
            Parsed::TimestampNanos => Type::Timestamp(Unit::Nanos),
            Parsed::Enum(it) => {
                it.symbols.iter().try_for_each(|symbol| crate::check_name(symbol))?;
                Type::Enum(it.symbols.clone())
            }
            Parsed::Array(it) => Type::Array(self.id_of(&it.items)?),
            Parsed::Map(it) => Type::Map(self.id_of(&it.types)?),
            Parsed::Union(it) => self.union_of(it.variants())?,
            Parsed::Record(it) => {
                Type::Record(it.fields.iter().map(|it| self.field(it)).collect::<Result<_, _>>()?)
            }
            Parsed::Ref { .. } => unreachable!("a name is resolved when it is met"),
        })
    }

    fn union_of(&mut self, branches: &'a [Parsed]) -> Result<Type, String> {
        let ids: Vec<_> = branches.iter().map(|it| self.id_of(it)).collect::<Result<_, _>>()?;
        let name_of = |id: TypeId| match self.met[id] {
            Parsed::Record(record) => Some(record.name.name().to_owned()),
            _ => None,
        };
        let is_enum = ids.iter().filter_map(|&id| name_of(id)).count() > 1;
        Ok(Type::Union(ids.iter().map(|&id| (id, name_of(id).filter(|_| is_enum))).collect()))
    }

    fn field(&mut self, field: &'a RecordField) -> Result<Field, String> {
        let default = field.custom_attributes.get(DEFAULT).filter(|it| !it.is_null());
        let default = default.and_then(|value| {
            let mut tokens = Vec::new();
            tokens_of_json(value.to_string().as_bytes(), &mut tokens).map(|()| tokens)
        });
        Ok(Field { name: field.name.clone().into(), kind: self.id_of(&field.schema)?, default })
    }
}
