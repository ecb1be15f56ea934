//! Takes bytes, a list or a nested struct apart, by acting as a serde format.

use serde::ser::{
    Impossible, Serialize, SerializeSeq, SerializeStruct, SerializeTuple, SerializeTupleStruct,
    Serializer,
};

use super::write::mismatch;
use super::{Cell, Column, ColumnKind, OwnedCell, RowError, convert};

type Built = Result<OwnedCell, RowError>;
type Never = Impossible<OwnedCell, RowError>;

const BYTE: Column = Column {
    name: "byte",
    kind: ColumnKind::U64,
    nullable: false,
    bits: 8,
    variants: &[],
    length: None,
};

/// Makes a cell of this column.
pub(super) struct Builder<'a>(pub &'a Column);

impl Builder<'_> {
    fn cell(self, cell: Cell) -> Built {
        let cell = convert::scalar(self.0.kind, cell)?;
        self.0.holds(cell).then(|| cell.into()).ok_or_else(mismatch)
    }
}

macro_rules! build_cell {
    ($($kind:ident: $($method:ident($type:ty))*;)*) => {$($(
        fn $method(self, value: $type) -> Built {
            self.cell(Cell::$kind(value.into()))
        }
    )*)*};
}

impl Serializer for Builder<'_> {
    type Ok = OwnedCell;
    type Error = RowError;
    type SerializeSeq = Items;
    type SerializeTuple = Items;
    type SerializeTupleStruct = Items;
    type SerializeStruct = Fields;
    type SerializeMap = Never;
    type SerializeTupleVariant = Never;
    type SerializeStructVariant = Never;

    build_cell! {
        Bool: serialize_bool(bool);
        I64: serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64);
        U64: serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64);
        I128: serialize_i128(i128);
        U128: serialize_u128(u128);
        Text: serialize_str(&str);
        Bytes: serialize_bytes(&[u8]);
    }

    refuse! {
        serialize_f32(f32) -> OwnedCell;
        serialize_f64(f64) -> OwnedCell;
        serialize_unit() -> OwnedCell;
        serialize_unit_struct(&str) -> OwnedCell;
        serialize_map(Option<usize>) -> Never;
        serialize_tuple_variant(&str, u32, &str, usize) -> Never;
        serialize_struct_variant(&str, u32, &str, usize) -> Never;
    }

    fn serialize_newtype_variant<T: ?Sized>(self, _: &str, _: u32, _: &str, _: &T) -> Built {
        Err(mismatch())
    }

    fn serialize_char(self, value: char) -> Built {
        self.cell(Cell::Text(value.encode_utf8(&mut [0; 4])))
    }

    fn serialize_unit_variant(self, _: &str, position: u32, name: &str) -> Built {
        // A variant may be written under a name that `Deserialize` does not know.
        let known = self.0.variants.get(position as usize).copied();
        let name = known.filter(|_| !self.0.variants.contains(&name)).unwrap_or(name);
        self.cell(Cell::Text(name))
    }

    fn serialize_none(self) -> Built {
        self.cell(Cell::Null)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Built {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Built {
        value.serialize(self)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Items, RowError> {
        match self.0.kind {
            ColumnKind::Bytes => Ok(Items::Bytes(Vec::new())),
            ColumnKind::List(item) => Ok(Items::List(item, Vec::new())),
            _ => Err(mismatch()),
        }
    }

    fn serialize_tuple(self, _: usize) -> Result<Items, RowError> {
        self.serialize_seq(None)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Items, RowError> {
        self.serialize_seq(None)
    }

    fn serialize_struct(self, _: &str, count: usize) -> Result<Fields, RowError> {
        match self.0.kind {
            ColumnKind::Struct(fields) if fields.len() == count => Ok(Fields(fields, Vec::new())),
            _ => Err(mismatch()),
        }
    }
}

pub(super) enum Items {
    Bytes(Vec<u8>),
    List(&'static Column, Vec<OwnedCell>),
}

impl Items {
    fn push(&mut self, value: &(impl Serialize + ?Sized)) -> Result<(), RowError> {
        match self {
            Self::List(item, items) => items.push(value.serialize(Builder(item))?),
            Self::Bytes(bytes) => match value.serialize(Builder(&BYTE))?.cell() {
                Cell::U64(byte @ ..256) => bytes.push(byte as u8),
                _ => return Err(mismatch()),
            },
        }
        Ok(())
    }
}

macro_rules! collect_items {
    ($($trait:ident::$method:ident),*) => {$(
        impl $trait for Items {
            type Ok = OwnedCell;
            type Error = RowError;

            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), RowError> {
                self.push(value)
            }

            fn end(self) -> Built {
                Ok(match self {
                    Self::Bytes(bytes) => OwnedCell::Bytes(bytes),
                    Self::List(_, items) => OwnedCell::List(items),
                })
            }
        }
    )*};
}

collect_items!(
    SerializeSeq::serialize_element,
    SerializeTuple::serialize_element,
    SerializeTupleStruct::serialize_field
);

pub(super) struct Fields(&'static [Column], Vec<(&'static str, OwnedCell)>);

impl SerializeStruct for Fields {
    type Ok = OwnedCell;
    type Error = RowError;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, _: &str, it: &T) -> Result<(), RowError> {
        let field = self.0.split_off_first().ok_or_else(mismatch)?;
        self.1.push((field.name, it.serialize(Builder(field))?));
        Ok(())
    }

    fn end(self) -> Built {
        self.0.is_empty().then_some(OwnedCell::Struct(self.1)).ok_or_else(mismatch)
    }
}
