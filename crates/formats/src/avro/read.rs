//! From Avro's bytes to tokens.

use ledgerline_api::erased::{open_branch, open_only_record, write_single};
use ledgerline_api::{Timestamp, Token, Uuid};

use super::{Branch, Field, Schema, Type, TypeId, Unit};
use crate::wire::{Budget, Input, OUT_OF_RANGE};
use crate::{Name, Rules, Unreadable, decimal};

impl Schema {
    pub(crate) fn read(
        &self,
        body: &[u8],
        (budget, rules): (Budget, Rules),
        out: &mut Vec<u8>,
    ) -> Result<(), Unreadable> {
        let mut reader = Reader { types: &self.types, input: Input(body), budget, rules, out };
        reader.value(self.root, None, 0)?;
        if reader.input.0.is_empty() { Ok(()) } else { Err("bytes follow its end") }
    }
}

struct Reader<'a> {
    types: &'a [Type],
    input: Input<'a>,
    budget: Budget,
    rules: Rules,
    out: &'a mut Vec<u8>,
}

impl<'a> Reader<'a> {
    /// Appends a value, after its name if it is a field's. A field that is null is left out.
    #[inline(always)]
    fn value(&mut self, id: TypeId, field: Option<&Name>, depth: usize) -> Result<(), Unreadable> {
        let (mut kind, mut branch) = (self.types.get(id).ok_or(OUT_OF_RANGE)?, &Branch::Plain);
        if let Type::Union(branches) = kind {
            let (id, chosen) =
                branches.get(self.input.size()?).ok_or("a union has no such branch")?;
            (kind, branch) = (self.types.get(*id).ok_or(OUT_OF_RANGE)?, chosen);
        }
        match (field, kind) {
            (Some(_), Type::Null) => return Ok(()),
            (Some(name), _) => name.write(self.out),
            (None, _) => {}
        }
        match (kind, branch) {
            (Type::Int | Type::Long, _) => {
                Token::Integer(self.input.zigzag()?.into()).write(self.out)
            }
            (Type::String | Type::UuidText, _) => Token::Text(self.bytes(None)?).write(self.out),
            (Type::Record(fields), Branch::OnlyRecord(name)) => {
                open_only_record(name, self.out);
                self.budget.spend(fields.len(), depth, self.out)?;
                self.fields(fields, depth)?;
            }
            (_, Branch::Plain | Branch::OnlyRecord(_)) => self.other(kind, depth)?,
            (_, Branch::Record(name, marks)) => {
                open_branch(name, marks, self.out);
                self.other(kind, depth + 1)?;
                Token::End.write(self.out);
            }
            (_, Branch::Variant(name)) => {
                Token::Object.write(self.out);
                Token::Text(name.as_bytes()).write(self.out);
                self.other(kind, depth + 1)?;
                Token::End.write(self.out);
            }
        }
        Ok(())
    }

    /// Appends a value of a type that is not worth inlining.
    fn other(&mut self, kind: &'a Type, depth: usize) -> Result<(), Unreadable> {
        match *kind {
            Type::Null => Token::Null.write(self.out),
            Type::Boolean => match self.input.fixed()? {
                [byte @ (0 | 1)] => Token::Bool(byte == 1).write(self.out),
                _ => return Err(OUT_OF_RANGE),
            },
            Type::Float => {
                write_single(f32::from_le_bytes(self.input.fixed()?), self.rules, self.out)
            }
            Type::Double => Token::Float(f64::from_le_bytes(self.input.fixed()?)).write(self.out),
            Type::Bytes(fixed) => Token::Bytes(self.bytes(fixed)?).write(self.out),
            Type::Uuid => {
                let (uuid, mut text) = (Uuid::from_bytes(self.input.fixed()?), [0; 36]);
                Token::Text(uuid.hyphenated().encode_lower(&mut text).as_bytes()).write(self.out);
            }
            Type::DecimalOfAnyLength { places, fixed_bytes } => {
                decimal::read(self.bytes(fixed_bytes)?, places.into(), self.rules, self.out)?;
            }
            Type::Decimal { places, fixed_bytes, .. } => {
                decimal::read(self.bytes(fixed_bytes)?, places.into(), self.rules, self.out)?;
            }
            Type::Timestamp(unit) => {
                let number = self.input.zigzag()?;
                let micros = match unit {
                    Unit::Millis => number.saturating_mul(1000),
                    Unit::Micros => number,
                    Unit::Nanos => number.div_euclid(1000),
                };
                // A number that is no time is still good for a field that reads it as a number.
                let time = Timestamp::from_unix_micros(micros);
                match time.unix_micros() == micros || self.rules == Rules::First {
                    true => Token::Time(number, time).write(self.out),
                    false => Token::Integer(number.into()).write(self.out),
                }
            }
            Type::Enum(ref symbols) => {
                let symbol = symbols.get(self.input.size()?).ok_or("an enum has no such symbol")?;
                Token::Text(symbol.as_bytes()).write(self.out);
            }
            Type::Array(items) => self.blocks(Token::List, items, depth)?,
            Type::Map(values) => self.blocks(Token::Object, values, depth)?,
            Type::Record(ref fields) => {
                self.budget.spend(fields.len(), depth, self.out)?;
                Token::Object.write(self.out);
                self.fields(fields, depth)?;
            }
            Type::Int | Type::Long | Type::String | Type::UuidText | Type::Union(_) => {
                return Err("a union holds another");
            }
        }
        Ok(())
    }

    /// Appends the fields of a record that has been opened, and its end.
    fn fields(&mut self, fields: &[Field], depth: usize) -> Result<(), Unreadable> {
        for field in fields {
            self.value(field.kind, Some(&field.name), depth + 1)?;
        }
        Token::End.write(self.out);
        Ok(())
    }

    fn blocks(&mut self, opening: Token, items: TypeId, depth: usize) -> Result<(), Unreadable> {
        opening.write(self.out);
        while let count = self.input.zigzag()?
            && count != 0
        {
            if count < 0 {
                let _block_bytes = self.input.size()?;
            }
            for _ in 0..count.unsigned_abs() {
                self.budget.spend(1, depth, self.out)?;
                if opening == Token::Object {
                    Token::Text(self.bytes(None)?).write(self.out);
                }
                self.value(items, None, depth + 1)?;
            }
        }
        Token::End.write(self.out);
        Ok(())
    }

    #[inline(always)]
    fn bytes(&mut self, fixed: Option<usize>) -> Result<&'a [u8], Unreadable> {
        let length = fixed.map_or_else(|| self.input.size(), Ok)?;
        self.input.take(length)
    }
}
