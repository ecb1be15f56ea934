//! From tokens to Avro's bytes.

use ledgerline_api::erased::MAX_FIELDS_DEPTH;
use ledgerline_api::{Fields, Token, Uuid};

use super::{Branch, Schema, Type, TypeId, Unit};
use crate::value::{Fit, Members, Value, fit};
use crate::walk::{MOST_GROWTH_BYTES, Walk};
use crate::wire::put_zigzag;
use crate::{Misfit, Rules, decimal};

impl Schema {
    /// `depth` ends a default that holds itself.
    pub(crate) fn write(
        &self,
        (id, depth): (TypeId, usize),
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Result<(), Misfit<'_>> {
        walk.step(out)?;
        match *fit(self.types.get(id).filter(|_| depth <= MAX_FIELDS_DEPTH))? {
            Type::Null => fit(value.is_null().then_some(()))?,
            Type::Boolean => out.push(value.boolean()?.into()),
            Type::Int => put_zigzag(value.integer::<i32>()?.into(), out),
            Type::Long => put_zigzag(value.integer()?, out),
            Type::Float => out.extend(walk.single(value)?.to_le_bytes()),
            Type::Double => out.extend(walk.double(value)?.to_le_bytes()),
            Type::UuidText => {
                let is_hyphenated = value.text()?.len() == 36 && value.parsed::<Uuid>().is_ok();
                put_bytes(fit(is_hyphenated.then_some(value.text()?))?, None, out)?;
            }
            Type::String => put_bytes(value.text()?, None, out)?,
            Type::Bytes(fixed_bytes) | Type::Decimal { fixed_bytes, .. }
                if walk.is_in_default && value.text().is_ok() =>
            {
                let mut bytes = value.code_points()?;
                // No bytes are no number to Java's readers.
                let is_decimal = matches!(self.types[id], Type::Decimal { .. });
                bytes.extend((is_decimal && bytes.is_empty()).then_some(0));
                put_bytes(&bytes, fixed_bytes, out)?;
            }
            Type::Uuid if walk.is_in_default && value.parsed::<Uuid>().is_err() => {
                put_bytes(&value.code_points()?, Some(size_of::<Uuid>()), out)?;
            }
            Type::Bytes(fixed) => put_bytes(&value.bytes()?, fixed, out)?,
            Type::Uuid => out.extend(value.parsed::<Uuid>()?.as_bytes()),
            Type::Decimal { digits, places, fixed_bytes } => {
                let (units, zeros) = fit(units_within(value, digits, places))?;
                let bytes = decimal::shifted_digits(
                    units,
                    zeros,
                    fixed_bytes.unwrap_or(0).min(MOST_GROWTH_BYTES),
                );
                put_bytes(&bytes, fixed_bytes, out)?;
            }
            Type::DecimalOfAnyLength { places, fixed_bytes } => {
                let places = fit((places <= decimal::MOST_PLACES).then_some(places))?;
                let units = value.units(places, walk.rules)?;
                put_bytes(&decimal::digits(units, fixed_bytes.unwrap_or(0)), fixed_bytes, out)?;
            }
            Type::Timestamp(unit) => {
                let number = value.integer().or_else(|_| match unit {
                    Unit::Millis => {
                        let time = value.time(walk.rules)?;
                        walk.round_if(time.unix_micros() % 1000 != 0);
                        Ok(time.unix_millis())
                    }
                    Unit::Micros => Ok(value.time(walk.rules)?.unix_micros()),
                    Unit::Nanos => fit(value.time(walk.rules)?.unix_micros().checked_mul(1000)),
                });
                put_zigzag(number?, out);
                walk.round_if(value.has_nanoseconds(walk.rules));
            }
            Type::Enum(ref symbols) => put_zigzag(value.place_among(symbols.iter())? as i64, out),
            Type::Array(kind) => {
                let items = value.items()?.map(|item| (None, item));
                self.write_block((kind, depth + 1), items, walk, out)?;
            }
            Type::Map(kind) => {
                let entries = value.entries()?.map(|(key, item)| (Some(key), item));
                self.write_block((kind, depth + 1), entries, walk, out)?;
            }
            Type::Union(ref branches) => self.write_union(branches, depth, value, walk, out)?,
            Type::Record(ref fields) => {
                let (members, mut taken) = (value.members()?, 0);
                for field in fields {
                    let default = || field.default.as_deref().map(Fields::of_tokens);
                    let value = members.get(&field.name).inspect(|_| taken += 1);
                    let was_in_default = walk.is_in_default;
                    walk.is_in_default |= value.is_none() && walk.rules != Rules::First;
                    let value = value.or_else(|| default().map(Value::Whole));
                    let value = value.unwrap_or(Value::Bare(Token::Null));
                    let written = self.write((field.kind, depth + 1), value, walk, out);
                    walk.is_in_default = was_in_default;
                    written.map_err(|misfit| misfit.within(&field.name))?;
                    walk.end_field(&field.name);
                }
                walk.end_object((&members, taken), fields.iter().map(|it| &*it.name));
            }
        }
        Ok(())
    }

    fn write_block<'a>(
        &self,
        kind: (TypeId, usize),
        items: impl Iterator<Item = (Option<&'a [u8]>, Value<'a>)> + Clone,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Result<(), Misfit<'_>> {
        if let count @ 1.. = items.clone().count() {
            put_zigzag(count as i64, out);
        }
        for (key, item) in items {
            key.map(|key| put_bytes(key, None, out)).transpose()?;
            self.write(kind, item, walk, out)?;
        }
        out.push(0);
        Ok(())
    }

    /// Takes the first branch that fits. One of several records fits only the variant of its name.
    #[inline]
    fn write_union(
        &self,
        branches: &[(TypeId, Branch)],
        depth: usize,
        value: Value,
        walk: &mut Walk,
        out: &mut Vec<u8>,
    ) -> Result<(), Misfit<'_>> {
        let (start, is_null, mut misfit) = (out.len(), value.is_null(), Misfit::WRONG_TYPE);
        for (index, (id, branch)) in (0..).zip(branches) {
            if matches!(self.types.get(*id), Some(Type::Null)) != is_null {
                continue;
            }
            let name = match branch {
                _ if walk.is_in_default => None,
                Branch::Variant(name) | Branch::Record(name, _) => Some(name),
                Branch::OnlyRecord(name) if !self.has_field(*id, name) => {
                    variant(value, name).and(Some(name))
                }
                Branch::OnlyRecord(_) | Branch::Plain => None,
            };
            let Some(inner) = name.map_or(Some(value), |it| variant(value, it)) else {
                continue;
            };
            out.truncate(start);
            put_zigzag(index, out);
            let losses = walk.losses.clone();
            match if is_null { Ok(()) } else { self.write((*id, depth), inner, walk, out) } {
                Ok(()) => {
                    let beside = name.and_then(|_| value.entries().ok());
                    beside.into_iter().flatten().skip(1).for_each(|(name, _)| walk.lose(name));
                    return Ok(());
                }
                Err(inner) if inner.field.is_some() => misfit = inner,
                Err(_) => {}
            }
            walk.losses = losses;
        }
        Err(misfit)
    }

    fn has_field(&self, record: TypeId, name: &str) -> bool {
        let Some(Type::Record(fields)) = self.types.get(record) else { return false };
        fields.iter().any(|field| *field.name == *name)
    }
}

/// A value's unscaled digits in a decimal of this precision and scale, if that holds it: as many as fit
/// 128 bits, and the number of zeros that follow them.
fn units_within(value: Value, digits: u32, places: u32) -> Option<(i128, u32)> {
    let exact = |kept: u32| Some((value.units(kept as u8, Rules::Second).ok()?, places - kept));
    let (units, zeros) = (0..=places.min(decimal::MOST_PLACES.into())).rev().find_map(exact)?;
    let is_short = |log: u32| log + zeros < digits;
    let fits = places <= decimal::MOST_WIDE_PLACES
        && units.unsigned_abs().checked_ilog10().is_none_or(is_short);
    fits.then_some((units, zeros))
}

/// The data of an enum's variant, if it has this name.
fn variant<'a>(value: Value<'a>, name: &str) -> Option<Value<'a>> {
    static NO_DATA: Members = Members(Vec::new());
    if value.text() == Ok(name.as_bytes()) {
        return Some(Value::Members(&NO_DATA));
    }
    value.entries().ok()?.next().filter(|(own, _)| *own == name.as_bytes()).map(|entry| entry.1)
}

#[inline]
fn put_bytes(bytes: &[u8], fixed: Option<usize>, out: &mut Vec<u8>) -> Fit {
    match fixed {
        Some(length) => fit((bytes.len() == length).then_some(()))?,
        None => put_zigzag(bytes.len() as i64, out),
    }
    out.extend_from_slice(bytes);
    Ok(())
}
