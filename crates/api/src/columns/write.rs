//! Takes a key or row apart into cells, by acting as a serde format.

use serde::ser::{
    Impossible, Serialize, SerializeStruct, SerializeTuple, SerializeTupleStruct, Serializer,
};

use super::composite::Builder;
use super::skipped::check_fields;
use super::{Cell, Column, ColumnKind, RowError, StoredForm, convert};
use crate::{Record, stored};

/// What the cells are for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    /// They are shown as the type serializes.
    Display,
    /// They are to be read again, so a variant gets the name that `Deserialize` knows. These are the
    /// columns' stored forms.
    File(&'a [StoredForm]),
}

/// Visits one cell for each of `columns`, which were traced from the type of `value`. Returns whether
/// the cells might read back as another value, even if its stored form does not.
pub(crate) fn write(
    value: &impl Serialize,
    (columns, purpose): (&[Column], Purpose),
    visit: &mut dyn FnMut(Cell),
) -> Result<bool, RowError> {
    // A key may be bytes, with no tuple or struct around them.
    if let [only @ Column { kind: ColumnKind::Bytes, .. }] = columns
        && let Ok(bytes) = value.serialize(Builder(only))
    {
        visit(bytes.cell());
        return Ok(true);
    }
    let mut writer = Writer { columns, purpose, is_doubtful: false.into(), visit };
    value.serialize(&mut writer)?;
    match writer.columns.first() {
        Some(missing) => Err(mismatch().in_column(missing)),
        None => Ok(writer.is_doubtful.get()),
    }
}

/// Appends the stored form of a row, unless it could not be read back as it is. After an error,
/// `out` may hold a part of it.
#[inline]
pub(crate) fn append_row<R: Record>(row: &R, out: &mut Vec<u8>) -> Result<(), RowError> {
    check_fields(row)?;
    let start = out.len();
    stored::append(row, out).map_err(RowError::new)?;
    stored::check_appended::<R>(out, start).map_err(RowError::new)
}

struct Writer<'a> {
    /// The columns still to be written.
    columns: &'a [Column],
    purpose: Purpose<'a>,
    is_doubtful: std::cell::Cell<bool>,
    visit: &'a mut dyn FnMut(Cell),
}

impl Writer<'_> {
    #[inline]
    fn cell(&mut self, cell: Cell) -> Result<(), RowError> {
        let column = self.columns.split_off_first().ok_or_else(mismatch)?;
        let cell = match column.kind {
            // Their types write them as text.
            ColumnKind::Decimal(_) | ColumnKind::Timestamp | ColumnKind::Uuid => {
                convert::scalar(column.kind, cell).unwrap_or(cell)
            }
            _ => cell,
        };
        if !column.holds(cell) {
            return Err(mismatch().in_column(column));
        }
        (self.visit)(cell);
        Ok(())
    }

    #[inline]
    fn field(&mut self, value: &(impl Serialize + ?Sized)) -> Result<(), RowError> {
        match self.columns.first() {
            Some(column) if column.kind.is_composite() => {
                self.is_doubtful.set(true);
                self.cell(
                    value.serialize(Builder(column)).map_err(|it| it.in_column(column))?.cell(),
                )
            }
            _ => value.serialize(self),
        }
    }
}

pub(super) fn mismatch() -> RowError {
    RowError::new("the type's Serialize does not write what its Deserialize reads")
}

macro_rules! write_cell {
    ($($kind:ident: $($method:ident($type:ty))*;)*) => {$($(
        fn $method(self, value: $type) -> Result<(), RowError> {
            self.cell(Cell::$kind(value.into()))
        }
    )*)*};
}

type Never = Impossible<(), RowError>;

impl Serializer for &mut Writer<'_> {
    type Ok = ();
    type Error = RowError;
    type SerializeStruct = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeSeq = Never;
    type SerializeMap = Never;
    type SerializeTupleVariant = Never;
    type SerializeStructVariant = Never;

    fn is_human_readable(&self) -> bool {
        // A type that asks has two forms, and only the stored one has been read back.
        self.is_doubtful.set(true);
        true
    }

    write_cell! {
        Bool: serialize_bool(bool);
        I64: serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64);
        U64: serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64);
        I128: serialize_i128(i128);
        U128: serialize_u128(u128);
        Text: serialize_str(&str);
        Bytes: serialize_bytes(&[u8]);
    }

    refuse! {
        serialize_f32(f32) -> ();
        serialize_f64(f64) -> ();
        serialize_unit() -> ();
        serialize_unit_struct(&str) -> ();
        serialize_seq(Option<usize>) -> Never;
        serialize_map(Option<usize>) -> Never;
        serialize_tuple_variant(&str, u32, &str, usize) -> Never;
        serialize_struct_variant(&str, u32, &str, usize) -> Never;
    }

    fn serialize_newtype_variant<T: ?Sized>(
        self,
        _: &str,
        _: u32,
        _: &str,
        _: &T,
    ) -> Result<(), RowError> {
        Err(mismatch())
    }

    fn serialize_char(self, value: char) -> Result<(), RowError> {
        self.cell(Cell::Text(value.encode_utf8(&mut [0; 4])))
    }

    fn serialize_unit_variant(self, _: &str, position: u32, name: &str) -> Result<(), RowError> {
        let (Purpose::File(forms), [column, ..]) = (self.purpose, self.columns) else {
            return self.cell(Cell::Text(name));
        };
        let known = column.variants.get(position as usize).copied();
        let has_aliases = forms[forms.len() - self.columns.len()].aliases > 0;
        if has_aliases || known != Some(name) {
            self.is_doubtful.set(true);
        }
        self.cell(Cell::Text(known.filter(|_| !has_aliases).unwrap_or(name)))
    }

    fn serialize_none(self) -> Result<(), RowError> {
        self.cell(Cell::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), RowError> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: &str,
        value: &T,
    ) -> Result<(), RowError> {
        value.serialize(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, RowError> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self, RowError> {
        Ok(self)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Self, RowError> {
        Ok(self)
    }
}

impl SerializeStruct for &mut Writer<'_> {
    type Ok = ();
    type Error = RowError;

    fn serialize_field<T: Serialize + ?Sized>(
        &mut self,
        _: &str,
        value: &T,
    ) -> Result<(), RowError> {
        self.field(value)
    }

    fn end(self) -> Result<(), RowError> {
        Ok(())
    }
}

impl SerializeTuple for &mut Writer<'_> {
    type Ok = ();
    type Error = RowError;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), RowError> {
        self.field(value)
    }

    fn end(self) -> Result<(), RowError> {
        Ok(())
    }
}

impl SerializeTupleStruct for &mut Writer<'_> {
    type Ok = ();
    type Error = RowError;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), RowError> {
        self.field(value)
    }

    fn end(self) -> Result<(), RowError> {
        Ok(())
    }
}
