//! Builds a key or row from cells, by acting as a serde format.

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, SeqAccess, Visitor,
};
use serde::forward_to_deserialize_any;

use super::{Cell, Column, RowError, convert};

/// Takes one cell for each of `columns`, which were traced from `T`.
pub(crate) fn read<T: DeserializeOwned>(
    columns: &[Column],
    cells: &mut dyn Iterator<Item = Cell>,
) -> Result<T, RowError> {
    T::deserialize(&mut Reader { columns, cells }).map_err(|error| match columns {
        [only] => error.in_column(only),
        _ => error,
    })
}

struct Reader<'a, 'c> {
    /// The columns still to be read.
    columns: &'a [Column],
    cells: &'a mut dyn Iterator<Item = Cell<'c>>,
}

impl Reader<'_, '_> {
    /// Gives `read` the next cell, converted to its column's kind.
    #[inline]
    fn next<T>(
        &mut self,
        read: impl FnOnce(CellReader) -> Result<T, RowError>,
    ) -> Result<T, RowError> {
        let column = self.columns.split_off_first();
        let (Some(column), Some(cell)) = (column, self.cells.next()) else {
            return Err(RowError::new("the value is missing"));
        };
        match column.kind.is_composite() {
            true => read(CellReader(convert::any(column.kind, cell)?.cell())),
            false => read(CellReader(convert::scalar(column.kind, cell)?)),
        }
    }
}

impl<'de> Deserializer<'de> for &mut Reader<'_, '_> {
    type Error = RowError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        self.next(|cell| cell.deserialize_any(visitor))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        self.next(|cell| cell.deserialize_seq(visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.next(|cell| cell.deserialize_enum(name, variants, visitor))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        // An array of bytes is one column.
        if length == self.columns.len() {
            visitor.visit_seq(self)
        } else {
            self.deserialize_seq(visitor)
        }
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_seq(self)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        unit unit_struct map identifier ignored_any
    }
}

impl<'de> SeqAccess<'de> for Reader<'_, '_> {
    type Error = RowError;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, RowError> {
        let Some(column) = self.columns.first() else { return Ok(None) };
        let value = self.next(|cell| seed.deserialize(cell));
        value.map(Some).map_err(|error| error.in_column(column))
    }
}

/// Offers one cell to the type of its column.
pub(super) struct CellReader<'c>(pub Cell<'c>);

impl<'de> Deserializer<'de> for CellReader<'_> {
    type Error = RowError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        match self.0 {
            Cell::Null => visitor.visit_unit(),
            Cell::Bool(value) => visitor.visit_bool(value),
            Cell::I64(value) => visitor.visit_i64(value),
            Cell::U64(value) => visitor.visit_u64(value),
            Cell::Text(text) => visitor.visit_str(text),
            Cell::I128(value) => visitor.visit_i128(value),
            Cell::U128(value) => visitor.visit_u128(value),
            Cell::Decimal(..) | Cell::Timestamp(_) | Cell::Uuid(_) => {
                visitor.visit_string(self.0.to_string())
            }
            Cell::Bytes(bytes) => visitor.visit_bytes(bytes),
            Cell::List(items) => {
                let items = items.iter().map(|item| CellReader(item.cell()));
                SeqDeserializer::new(items).deserialize_any(visitor)
            }
            Cell::Struct(fields) => {
                let fields = fields.iter().map(|(name, value)| (*name, CellReader(value.cell())));
                MapDeserializer::new(fields).deserialize_any(visitor)
            }
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        match self.0 {
            Cell::Bytes(it) => SeqDeserializer::new(it.iter().copied()).deserialize_any(visitor),
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, it: V) -> Result<V::Value, RowError> {
        self.deserialize_seq(it)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        match self.0 {
            Cell::Null => visitor.visit_none(),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        match self.0 {
            Cell::Text(variant) => visitor.visit_enum(variant.into_deserializer()),
            _ => self.deserialize_any(visitor),
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit
        unit_struct map struct identifier ignored_any
    }
}

impl IntoDeserializer<'_, RowError> for CellReader<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}
