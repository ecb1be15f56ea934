//! From an Avro schema's JSON to its compiled form.
//!
//! A registry has accepted the schema, and producers have written events in it. So this checks only what
//! the encoding depends on. It takes any name, and finds names as Java's library does.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_api::erased::field_mark;
use ledgerline_formats::avro::{Branch, Field, Schema, Type, TypeId, Unit};
use ledgerline_formats::{Rules, tokens_of_json};
use serde_json::Value;

use crate::check_name;

pub(crate) fn compile(texts: &[&str]) -> Result<Schema, String> {
    let parse = |text: &&str| serde_json::from_str(text).map_err(|error| error.to_string());
    let texts: Vec<Value> = texts.iter().map(parse).collect::<Result<_, _>>()?;
    let (mut compiler, mut root) = (Compiler::default(), None);
    for (text, json) in texts.iter().enumerate() {
        compiler.define(*root.insert(Written { json, namespace: "", text }))?;
    }
    let (root, mut types) = (compiler.id_of(root.ok_or("it is empty")?)?, Vec::new());
    while let Some(&next) = compiler.met.get(types.len()) {
        types.push(compiler.type_of(next)?);
    }
    Ok(Schema { types, root })
}

/// A type where it stands in one of the texts.
#[derive(Clone, Copy)]
struct Written<'a> {
    json: &'a Value,
    /// That of the type around it.
    namespace: &'a str,
    text: usize,
}

impl<'a> Written<'a> {
    /// The word for its type, or the name that it refers to.
    fn word(self) -> &'a str {
        self.json.as_str().or(self.json["type"].as_str()).unwrap_or_default()
    }

    fn is_record(self) -> bool {
        self.json.is_object() && matches!(self.word(), "record" | "error")
    }

    /// The namespace and the name that it defines, if any.
    fn name(self) -> Option<(&'a str, &'a str)> {
        let is_named = self.is_record() || matches!(self.word(), "enum" | "fixed");
        let name = self.json["name"].as_str().filter(|_| is_named)?;
        let namespace = self.json["namespace"].as_str().unwrap_or(self.namespace);
        Some(name.rsplit_once('.').unwrap_or((namespace, name)))
    }

    fn inner(self, json: &'a Value) -> Written<'a> {
        Written { json, namespace: self.name().map_or(self.namespace, |name| name.0), ..self }
    }

    fn list(self, member: &str) -> Result<&'a Vec<Value>, String> {
        self.json[member].as_array().ok_or_else(|| format!("a type in it lacks its `{member}`"))
    }

    fn field_names(self) -> impl Iterator<Item = &'a str> {
        self.json["fields"]
            .as_array()
            .into_iter()
            .flatten()
            .filter_map(|field| field["name"].as_str())
    }
}

#[derive(Default)]
struct Compiler<'a> {
    /// By namespace and name. Several texts may each define one name, and each then means its own.
    definitions: BTreeMap<(&'a str, &'a str), BTreeMap<usize, Written<'a>>>,
    /// The ids of the types that can be used more than once.
    ids: BTreeMap<Shared<'a>, TypeId>,
    /// By their ids. They are compiled in turn, so a long chain of names needs no deep stack.
    met: Vec<Written<'a>>,
    marked_fields: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Shared<'a> {
    Primitive(&'a str),
    Union(Vec<TypeId>),
    /// Any other type goes by where it is written.
    At(*const Value),
}

const PRIMITIVES: [&str; 8] =
    ["null", "boolean", "int", "long", "float", "double", "string", "bytes"];
const COMPLEX: [&str; 6] = ["record", "error", "enum", "fixed", "array", "map"];

impl<'a> Compiler<'a> {
    /// Notes every name that is defined within a type.
    fn define(&mut self, written: Written<'a>) -> Result<(), String> {
        if let Some(name) = written.name() {
            [name.0, name.1].into_iter().try_for_each(check_name)?;
            self.definitions.entry(name).or_default().entry(written.text).or_insert(written);
        }
        let json = written.json;
        let fields = json["fields"].as_array().into_iter().flatten().map(|field| &field["type"]);
        let members = ["type", "items", "values"].into_iter().filter_map(|name| json.get(name));
        let mut parts = json.as_array().into_iter().flatten().chain(fields).chain(members);
        parts.try_for_each(|part| self.define(written.inner(part)))
    }

    /// A bare name is looked for in the enclosing namespace, and then in none.
    fn resolve(&self, reference: Written<'a>) -> Result<Written<'a>, String> {
        let word = reference.word();
        let find = |name| self.definitions.get(&name);
        let by_text = match word.rsplit_once('.') {
            Some(name) => find(name),
            None => find((reference.namespace, word)).or_else(|| find(("", word))),
        };
        let found = by_text.and_then(|all| all.get(&reference.text).or(all.values().next()));
        found.copied().ok_or_else(|| format!("it does not define `{word}`"))
    }

    fn id_of(&mut self, written: Written<'a>) -> Result<TypeId, String> {
        let word = written.word();
        let shared = match written.json {
            Value::Array(branches) => Shared::Union(self.ids_of(written, branches)?),
            Value::String(_) if PRIMITIVES.contains(&word) => Shared::Primitive(word),
            Value::Object(_) if PRIMITIVES.contains(&word) || COMPLEX.contains(&word) => {
                Shared::At(written.json)
            }
            Value::Object(_) if word.is_empty() => {
                return self.id_of(written.inner(&written.json["type"]));
            }
            _ if word.is_empty() => return Err("a type in it is missing".into()),
            _ => return self.id_of(self.resolve(written)?),
        };
        let new = self.met.len();
        let id = *self.ids.entry(shared).or_insert(new);
        self.met.extend((id == new).then_some(written));
        Ok(id)
    }

    fn ids_of(&mut self, union: Written<'a>, branches: &'a [Value]) -> Result<Vec<TypeId>, String> {
        if branches.iter().any(Value::is_array) {
            return Err("a union in it holds another".into());
        }
        branches.iter().map(|branch| self.id_of(union.inner(branch))).collect()
    }

    fn type_of(&mut self, written: Written<'a>) -> Result<Type, String> {
        let json = written.json;
        if let Value::Array(branches) = json {
            let ids = self.ids_of(written, branches)?;
            return self.union_of(&ids);
        }
        Ok(match (written.word(), json["logicalType"].as_str().unwrap_or_default()) {
            ("null", _) => Type::Null,
            ("boolean", _) => Type::Boolean,
            ("int", _) => Type::Int,
            ("long", "timestamp-millis") => Type::Timestamp(Unit::Millis),
            ("long", "timestamp-micros") => Type::Timestamp(Unit::Micros),
            ("long", "timestamp-nanos") => Type::Timestamp(Unit::Nanos),
            ("long", _) => Type::Long,
            ("float", _) => Type::Float,
            ("double", _) => Type::Double,
            ("string", "uuid") => Type::UuidText,
            ("string", _) => Type::String,
            ("bytes", _) => decimal_of(json, None).unwrap_or(Type::Bytes(None)),
            ("fixed", "uuid") if json["size"] == 16 => Type::Uuid,
            ("fixed", _) => {
                let size = Some(number(&json["size"]).ok_or("a type in it lacks its `size`")?);
                decimal_of(json, size).unwrap_or(Type::Bytes(size))
            }
            ("enum", _) => {
                Type::Enum(written.list("symbols")?.iter().map(name_of).collect::<Result<_, _>>()?)
            }
            ("array", _) => Type::Array(self.id_of(written.inner(&json["items"]))?),
            ("map", _) => Type::Map(self.id_of(written.inner(&json["values"]))?),
            _ => {
                let fields = written.list("fields")?.iter().map(|field| self.field(written, field));
                Type::Record(fields.collect::<Result<_, _>>()?)
            }
        })
    }

    fn union_of(&mut self, ids: &[TypeId]) -> Result<Type, String> {
        if BTreeSet::from_iter(ids).len() < ids.len() {
            return Err("a union in it has one type twice".into());
        }
        let records = ids.iter().map(|&id| self.met[id]).filter(|branch| branch.is_record());
        let has_several = records.clone().nth(1).is_some();
        let mut records_with = BTreeMap::<&str, usize>::new();
        for name in records.filter(|_| has_several).flat_map(Written::field_names) {
            *records_with.entry(name).or_default() += 1;
            self.marked_fields += 1;
        }
        if self.marked_fields > ledgerline_formats::Schema::MOST_BYTES {
            return Err(crate::too_large());
        }
        let branch = |written: Written| match written.name().filter(|_| written.is_record()) {
            None => Branch::Plain,
            Some((_, name)) if !has_several => Branch::OnlyRecord(name.into()),
            Some((_, name)) => {
                let mark = |field| field_mark(field, records_with[field] == 1);
                Branch::Record(name.into(), written.field_names().map(mark).collect())
            }
        };
        Ok(Type::Union(ids.iter().map(|&id| (id, branch(self.met[id]))).collect()))
    }

    /// Registries hold many schemas with invalid defaults, and reading needs none. So none is checked.
    fn field(&mut self, record: Written<'a>, field: &'a Value) -> Result<Field, String> {
        let default = field.get("default").filter(|value| !value.is_null()).and_then(|value| {
            let mut tokens = Vec::new();
            tokens_of_json(value.to_string().as_bytes(), Rules::Second, &mut tokens)
                .map(|()| tokens)
        });
        let kind = self.id_of(record.inner(&field["type"]))?;
        Ok(Field { name: name_of(&field["name"])?.into(), kind, default })
    }
}

fn name_of(json: &Value) -> Result<String, String> {
    let name = json.as_str().ok_or("a field or a symbol in it has no name")?;
    check_name(name).map(|()| name.into())
}

fn number<T: TryFrom<u64>>(json: &Value) -> Option<T> {
    json.as_u64()?.try_into().ok()
}

/// By Avro's specification, an invalid logical type counts as the type that it annotates.
fn decimal_of(json: &Value, fixed_bytes: Option<usize>) -> Option<Type> {
    let digits = number(&json["precision"]).filter(|_| json["logicalType"] == "decimal")?;
    let places = json.get("scale").map_or(Some(0), number)?;
    (digits >= places.max(1)).then_some(Type::Decimal { digits, places, fixed_bytes })
}
