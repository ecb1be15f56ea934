//! From tokens to Protobuf's bytes. Lists are not packed, which every reader accepts.

use ledgerline_api::Token;

use super::{Field, Kind, Meaning, Message, Schema, Shape};
use crate::value::{Value, fit};
use crate::walk::Walk;
use crate::wire::{put_varint, put_zigzag};
use crate::{Misfit, Rules, decimal};

type Written<'s> = Result<(), Misfit<'s>>;

impl Schema {
    pub(crate) fn write(
        &self,
        path: &[u32],
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Written<'_> {
        let step = |outer, &index: &u32| self.step(outer, index as usize).map(Some);
        let message = fit(path.iter().try_fold(None, step).flatten())?;
        let path = if path == [0] { &[] } else { path };
        put_zigzag(path.len() as i64, out);
        path.iter().for_each(|&index| put_zigzag(index.into(), out));
        self.put_message(message, value, walk, out)
    }

    fn put_message<'s>(
        &'s self,
        of: &'s Message,
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Written<'s> {
        let rules = walk.rules;
        let mut put =
            |index: usize, value: Value| self.put_one(fit(of.fields.get(index))?, value, walk, out);
        let integer = |number: i64| Value::Bare(Token::Integer(number.into()));
        match of.meaning {
            Meaning::Wrapper | Meaning::DecimalText => put(0, value),
            Meaning::Timestamp => {
                let micros = value.time(rules)?.unix_micros();
                put(0, integer(micros.div_euclid(1_000_000)))?;
                put(1, integer(micros.rem_euclid(1_000_000) * 1000))?;
                walk.round_if(value.has_nanoseconds(rules));
                Ok(())
            }
            Meaning::Decimal => {
                let exact = |places| Some((value.units(places, rules).ok()?, places));
                let (units, places) = fit((0..=decimal::MOST_PLACES).find_map(exact))?;
                put(0, Value::Bare(Token::Text(&decimal::digits(units, 0))))?;
                put(2, integer(places.into()))
            }
            Meaning::Object | Meaning::MapEntry => {
                let (members, mut taken) = (value.members()?, 0);
                let mut chosen = Vec::<&Field>::new();
                for field in &of.fields {
                    let value = members.get(&field.name).inspect(|_| taken += 1);
                    let is_null = value.is_some_and(Value::is_null);
                    let Some(value) = value.filter(|_| !is_null) else {
                        if field.shape == Shape::Required {
                            return Err(Misfit::WRONG_TYPE.within(&field.name));
                        }
                        // A reader would take it for zero, or for empty.
                        let has_presence = matches!(field.shape, Shape::Optional | Shape::OneOf(_));
                        if is_null && !has_presence && rules >= Rules::Fourth {
                            walk.lose(field.name.as_bytes());
                        }
                        continue;
                    };
                    self.put_field(field, value, walk, out).map_err(|it| it.within(&field.name))?;
                    walk.end_field(&field.name);
                    if let Shape::OneOf(_) = field.shape {
                        // A reader keeps only the last field of a `oneof`.
                        let cleared = chosen.iter().rfind(|it| it.shape == field.shape);
                        cleared.inspect(|it| walk.lose(it.name.as_bytes()));
                        chosen.push(field);
                    }
                }
                walk.end_object((&members, taken), of.fields.iter().map(|it| &*it.name));
                Ok(())
            }
        }
    }

    #[inline]
    fn put_field(
        &self,
        field: &Field,
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Written<'_> {
        match (field.shape, field.kind) {
            (Shape::List, _) => {
                value.items()?.try_for_each(|item| self.put_one(field, item, walk, out))
            }
            (Shape::Map, Kind::Message(entry)) => {
                let [keys, values] = fit(fit(self.messages.get(entry))?.fields.first_chunk())?;
                value.entries()?.try_for_each(|(name, value)| {
                    let name = Value::Bare(Token::Text(name));
                    let key = match keys.kind {
                        Kind::String => name,
                        Kind::Bool => Value::Bare(Token::Bool(name.parsed()?)),
                        _ => Value::Bare(Token::Integer(name.parsed()?)),
                    };
                    put_tag(field, out);
                    delimited(out, |out| {
                        self.put_one(keys, key, walk, out)?;
                        self.put_one(values, value, walk, out)
                    })
                })
            }
            _ => self.put_one(field, value, walk, out),
        }
    }

    fn put_one(
        &self,
        field: &Field,
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Written<'_> {
        put_tag(field, out);
        match field.kind {
            Kind::Double => out.extend(walk.double(value)?.to_le_bytes()),
            Kind::Float => out.extend(walk.single(value)?.to_le_bytes()),
            Kind::Int32 => put_varint(i64::from(value.integer::<i32>()?).cast_unsigned(), out),
            Kind::Int64 => put_varint(value.integer::<i64>()?.cast_unsigned(), out),
            Kind::Uint32 => put_varint(value.integer::<u32>()?.into(), out),
            Kind::Uint64 => put_varint(value.integer()?, out),
            Kind::Sint32 => put_zigzag(value.integer::<i32>()?.into(), out),
            Kind::Sint64 => put_zigzag(value.integer()?, out),
            Kind::Fixed32 => out.extend(value.integer::<u32>()?.to_le_bytes()),
            Kind::Fixed64 => out.extend(value.integer::<u64>()?.to_le_bytes()),
            Kind::Sfixed32 => out.extend(value.integer::<i32>()?.to_le_bytes()),
            Kind::Sfixed64 => out.extend(value.integer::<i64>()?.to_le_bytes()),
            Kind::Bool => out.push(value.boolean()?.into()),
            Kind::String => put_bytes(value.text()?, out),
            Kind::Bytes | Kind::Undefined => put_bytes(&value.bytes()?, out),
            Kind::Enum(id) => {
                let values = fit(self.enums.get(id))?;
                let place = value.place_among(values.iter().map(|it| &it.1));
                let number = place.map(|place| values[place].0).or_else(|_| value.integer())?;
                put_varint(i64::from(number).cast_unsigned(), out);
            }
            Kind::Message(id) => {
                delimited(out, |out| {
                    self.put_message(fit(self.messages.get(id))?, value, walk, out)
                })?;
            }
        }
        Ok(())
    }
}

#[inline]
fn put_tag(field: &Field, out: &mut Vec<u8>) {
    put_varint(u64::from(field.number) << 3 | u64::from(field.kind.wire_type()), out);
}

#[inline]
fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_varint(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

/// Appends what `put` does, after its length.
fn delimited<'s>(out: &mut Vec<u8>, put: impl FnOnce(&mut Vec<u8>) -> Written<'s>) -> Written<'s> {
    let start = out.len();
    put(out)?;
    let length = out.len() - start;
    put_varint(length as u64, out);
    out[start..].rotate_left(length);
    Ok(())
}
