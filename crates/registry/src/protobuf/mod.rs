//! From the text of `.proto` files to their compiled form.

mod built_in;

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ledgerline_formats::protobuf::{Field, Kind, Meaning, Message, Schema, Shape};
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{
    DescriptorProto, EnumDescriptorProto, FieldDescriptorProto, FileDescriptorProto, MessageOptions,
};

use crate::check_name;

pub(crate) fn compile(texts: &[&str]) -> Result<Schema, String> {
    let files: Vec<_> =
        built_in::FILES.iter().chain(texts).copied().map(parse).collect::<Result<_, _>>()?;
    let (mut compiler, mut outermost) = (Compiler::default(), Vec::new());
    for file in &files {
        let scope = file.package.as_ref().map(|it| format!(".{it}")).unwrap_or_default();
        let is_proto3 = file.syntax() == "proto3";
        compiler.define(&scope, (&file.message_type, &file.enum_type), is_proto3)?;
        // A file that only passes another on stands for that one, which comes just before it.
        let passes_on = file.message_type.is_empty()
            && (file.dependency.len(), file.public_dependency.len()) == (1, 1)
            && texts.len() > 1;
        if !passes_on {
            outermost = full_names(&scope, &file.message_type);
        }
    }
    let outermost = compiler.ids_of(outermost);
    let mut messages = Vec::new();
    while let Some((name, message, is_proto3)) = compiler.met.get(messages.len()).cloned() {
        messages.push(compiler.message(&name, message, is_proto3));
    }
    let fields = messages.iter().flat_map(|it| &it.fields).map(|field| &*field.name);
    fields.chain(compiler.enums.iter().flatten().map(|it| &*it.1)).try_for_each(check_name)?;
    Ok(Schema { messages, enums: compiler.enums, outermost })
}

/// Some clients register a descriptor in base64, and some registries give that back as it is.
fn parse(text: &str) -> Result<FileDescriptorProto, String> {
    match STANDARD.decode(text) {
        Ok(descriptor) => prost::Message::decode(&descriptor[..]).map_err(|it| it.to_string()),
        Err(_) => {
            let mut file = protox_parse::parse("schema", text).map_err(|it| it.to_string())?;
            file.message_type.iter_mut().for_each(put_added_entries_last);
            Ok(file)
        }
    }
}

/// A record names its message by its place among those that the text declares. The parser adds one for
/// each `map` field, and only in those is the option interpreted.
fn put_added_entries_last(message: &mut DescriptorProto) {
    let is_added =
        |nested: &DescriptorProto| nested.options.as_ref().is_some_and(MessageOptions::map_entry);
    message.nested_type.sort_by_key(is_added);
    message.nested_type.iter_mut().for_each(put_added_entries_last);
}

fn full_names(scope: &str, messages: &[DescriptorProto]) -> Vec<String> {
    messages.iter().map(|it| format!("{scope}.{}", it.name())).collect()
}

#[derive(Clone, Copy)]
enum Definition<'a> {
    /// With whether its file is in proto3.
    Message(&'a DescriptorProto, bool),
    Enum(&'a EnumDescriptorProto),
    Met(Kind),
}

#[derive(Default)]
struct Compiler<'a> {
    /// By their full names, each of which begins with a dot.
    definitions: BTreeMap<String, Definition<'a>>,
    /// Those that a later file has replaced, as another version of it does. They add what that lacks.
    replaced: BTreeMap<String, Vec<Definition<'a>>>,
    /// The messages that are used, by their ids.
    met: Vec<(String, &'a DescriptorProto, bool)>,
    enums: Vec<Vec<(i32, String)>>,
}

impl<'a> Compiler<'a> {
    fn define(
        &mut self,
        scope: &str,
        (messages, enums): (&'a [DescriptorProto], &'a [EnumDescriptorProto]),
        is_proto3: bool,
    ) -> Result<(), String> {
        check_name(scope)?;
        for it in enums {
            self.insert(format!("{scope}.{}", it.name()), Definition::Enum(it));
        }
        for (name, it) in full_names(scope, messages).into_iter().zip(messages) {
            self.define(&name, (&it.nested_type, &it.enum_type), is_proto3)?;
            self.insert(name, Definition::Message(it, is_proto3));
        }
        Ok(())
    }

    fn insert(&mut self, name: String, definition: Definition<'a>) {
        if let Some(earlier) = self.definitions.insert(name.clone(), definition) {
            self.replaced.entry(name).or_default().push(earlier);
        }
    }

    /// The type with this full name. It gets its id when it is first asked for.
    fn kind_named(&mut self, name: String) -> Option<Kind> {
        let definition = self.definitions.get_mut(&name)?;
        let kind = match *definition {
            Definition::Met(kind) => kind,
            Definition::Message(message, is_proto3) => {
                self.met.push((name, message, is_proto3));
                Kind::Message(self.met.len() - 1)
            }
            Definition::Enum(last) => {
                let mut all = Vec::from_iter(&last.value);
                for earlier in self.replaced.get(&name).into_iter().flatten() {
                    if let Definition::Enum(earlier) = earlier {
                        all.extend(&earlier.value);
                    }
                }
                let mut values =
                    Vec::from_iter(all.iter().map(|value| (value.number(), value.name().into())));
                values.sort_by_key(|value: &(i32, String)| value.0);
                values.dedup_by_key(|value| value.0);
                self.enums.push(values);
                Kind::Enum(self.enums.len() - 1)
            }
        };
        *definition = Definition::Met(kind);
        Some(kind)
    }

    fn ids_of(&mut self, messages: Vec<String>) -> Vec<usize> {
        let id =
            |name| if let Kind::Message(id) = self.kind_named(name)? { Some(id) } else { None };
        messages.into_iter().map_while(id).collect()
    }

    fn message(&mut self, name: &str, message: &DescriptorProto, is_proto3: bool) -> Message {
        let fields = message.field.iter().map(|it| self.field(name, it, is_proto3));
        let mut fields = Vec::from_iter(fields);
        for earlier in self.replaced.remove(name).unwrap_or_default() {
            let Definition::Message(earlier, _) = earlier else { continue };
            for other in &earlier.field {
                let number = other.number().cast_unsigned();
                if let Some(own) = fields.iter_mut().find(|own| own.number == number) {
                    own.kind = match (own.kind, other.r#type()) {
                        (Kind::Int32, Type::Int64) => Kind::Int64,
                        (Kind::Uint32, Type::Uint64) => Kind::Uint64,
                        (Kind::Sint32, Type::Sint64) => Kind::Sint64,
                        (kind, _) => kind,
                    };
                } else if fields.iter().all(|own| *own.name != *other.name()) {
                    let field = self.field(name, other, false);
                    let is_many = matches!(field.shape, Shape::List | Shape::Map);
                    fields.push(Field {
                        shape: if is_many { field.shape } else { Shape::Optional },
                        ..field
                    });
                }
            }
        }
        fields.sort_by_key(|field| field.number);
        let is_wrapper = name.starts_with(".google.protobuf.") && name.ends_with("Value");
        let kinds = Vec::from_iter(fields.iter().map(|it| (it.kind, it.shape == Shape::Implicit)));
        let meaning = match (name, &kinds[..]) {
            (".google.protobuf.Timestamp", _) => Meaning::Timestamp,
            (".confluent.type.Decimal", [(Kind::Bytes, _), ..]) => Meaning::Decimal,
            (".google.type.Decimal", [(Kind::String, true)]) => Meaning::DecimalText,
            (_, [(_, true)]) if is_wrapper => Meaning::Wrapper,
            _ if is_map_entry(message) => Meaning::MapEntry,
            _ => Meaning::Object,
        };
        let nested = self.ids_of(full_names(name, &message.nested_type));
        Message { name: message.name().into(), meaning, fields, nested }
    }

    fn field(&mut self, scope: &str, field: &FieldDescriptorProto, is_proto3: bool) -> Field {
        let kind = self.kind_of(scope, field).unwrap_or(Kind::Undefined);
        let shape = match (field.label(), field.oneof_index, kind) {
            (Label::Repeated, _, Kind::Message(id)) if is_map_entry(self.met[id].1) => Shape::Map,
            (Label::Repeated, ..) => Shape::List,
            (Label::Required, ..) => Shape::Required,
            _ if field.proto3_optional() => Shape::Optional,
            (_, Some(index), _) => Shape::OneOf(index.cast_unsigned()),
            (_, _, Kind::Message(_) | Kind::Undefined) => Shape::Optional,
            _ if is_proto3 => Shape::Implicit,
            _ => Shape::Optional,
        };
        Field {
            name: field.name().to_owned().into(),
            number: field.number().cast_unsigned(),
            kind,
            shape,
        }
    }

    /// A name is looked for in the field's message, and then in each scope around that.
    fn kind_of(&mut self, scope: &str, field: &FieldDescriptorProto) -> Option<Kind> {
        match &field.type_name {
            Some(name) if name.starts_with('.') => return self.kind_named(name.clone()),
            Some(name) => {
                let mut scopes =
                    std::iter::successors(Some(scope), |it| Some(it.rsplit_once('.')?.0));
                return scopes.find_map(|scope| self.kind_named(format!("{scope}.{name}")));
            }
            None => {}
        }
        Some(match field.r#type() {
            Type::Double => Kind::Double,
            Type::Float => Kind::Float,
            Type::Int32 => Kind::Int32,
            Type::Int64 => Kind::Int64,
            Type::Uint32 => Kind::Uint32,
            Type::Uint64 => Kind::Uint64,
            Type::Sint32 => Kind::Sint32,
            Type::Sint64 => Kind::Sint64,
            Type::Fixed32 => Kind::Fixed32,
            Type::Fixed64 => Kind::Fixed64,
            Type::Sfixed32 => Kind::Sfixed32,
            Type::Sfixed64 => Kind::Sfixed64,
            Type::Bool => Kind::Bool,
            Type::String => Kind::String,
            Type::Bytes => Kind::Bytes,
            Type::Group | Type::Message | Type::Enum => return None,
        })
    }
}

/// The parser leaves options as the text has them.
fn is_map_entry(message: &DescriptorProto) -> bool {
    message.options.as_ref().is_some_and(|options| {
        let mut names = options.uninterpreted_option.iter().flat_map(|it| &it.name);
        options.map_entry() || names.any(|name| name.name_part == "map_entry")
    })
}
