//! One top-level field of a Parquet file as cells. Lists and structs are put together from the
//! definition and repetition levels of their leaves.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::erased::{Cell, Column, ColumnKind, OwnedCell};
use parquet::basic::{ConvertedType, Repetition};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::Type;

use super::parquet_column::{Batch, Levels};

const DAMAGED: &str = "its lists are damaged in or soon after this row; copy or write it again";

pub(super) struct Field {
    root: Node,
    leaves: Vec<(Batch, Levels)>,
    assembled: Vec<OwnedCell>,
}

struct Node {
    /// Below this definition level it is null.
    definition: i16,
    leaves: Range<usize>,
    shape: Shape,
}

enum Shape {
    Leaf,
    /// Its item, and the repetition level of all items but the first.
    List(Box<Node>, i16),
    Struct(Vec<(&'static str, Node)>),
}

impl Field {
    /// Reads the file's field at `place` for the table's column `wanted`.
    pub fn new(group: &dyn RowGroupReader, place: usize, wanted: &Column) -> Result<Field> {
        let schema = group.metadata().schema_descr();
        let earlier =
            (0..schema.num_columns()).filter(|&it| schema.get_column_root_idx(it) < place);
        let mut tree = Tree { group, first_leaf: earlier.count(), leaves: Vec::new() };
        let root = tree.node(&schema.root_schema().get_fields()[place], wanted, (0, 0))?;
        Ok(Field { root, leaves: tree.leaves, assembled: Vec::new() })
    }

    /// Appends up to `rows` cells. After an error, `out` has some of those before the bad one.
    pub fn read<'a>(&'a mut self, rows: usize, out: &mut Vec<Cell<'a>>) -> Result<()> {
        if let Shape::Leaf = self.root.shape {
            let (batch, levels) = &mut self.leaves[0];
            return batch.read(rows, (out, levels));
        }
        let mut cursors = Vec::new();
        for (batch, levels) in &mut self.leaves {
            let mut cells = Vec::new();
            if let Err(error) = batch.read(rows, (&mut cells, levels)) {
                out.resize(levels.row_of(cells.len()), Cell::Null);
                return Err(error);
            }
            cursors.push(Cursor { cells, levels, next: 0 });
        }
        self.assembled.clear();
        while cursors.iter().any(|it| it.next < it.cells.len()) {
            ensure!(cursors.iter().all(|it| it.repetition() == 0), DAMAGED);
            self.assembled.push(self.root.assemble(&mut cursors).context(DAMAGED)?);
        }
        out.extend(self.assembled.iter().map(OwnedCell::cell));
        Ok(())
    }
}

/// Matches a field's parts to those of a table's column.
struct Tree<'a> {
    group: &'a dyn RowGroupReader,
    first_leaf: usize,
    leaves: Vec<(Batch, Levels)>,
}

impl Tree<'_> {
    /// The levels are those of the field's parent.
    fn node(&mut self, field: &Type, wanted: &Column, levels: (i16, i16)) -> Result<Node> {
        match field.get_basic_info().repetition() {
            Repetition::REQUIRED => self.value(field, wanted, levels),
            Repetition::OPTIONAL => self.value(field, wanted, (levels.0 + 1, levels.1)),
            Repetition::REPEATED => {
                self.list(wanted, levels, |tree, it, at| tree.value(field, it, at))
            }
        }
    }

    /// One value of a field, which is present at these levels.
    fn value(&mut self, field: &Type, wanted: &Column, levels: (i16, i16)) -> Result<Node> {
        let start = self.leaves.len();
        if field.is_primitive() {
            let batch = Batch::new(self.group, self.first_leaf + start, wanted)?;
            self.leaves.push((batch, Levels::default()));
            return Ok(Node { definition: levels.0, leaves: start..start + 1, shape: Shape::Leaf });
        }
        let fields = match (field.get_basic_info().converted_type(), field.get_fields()) {
            (ConvertedType::LIST, [items]) => {
                // Older writers leave out the group around each item.
                let is_bare = items.name() == "array" || items.name().ends_with("_tuple");
                return self.list(wanted, levels, |tree, item, at| match &**items {
                    Type::GroupType { fields, .. } if fields.len() == 1 && !is_bare => {
                        tree.node(&fields[0], item, at)
                    }
                    _ => tree.value(items, item, at),
                });
            }
            (ConvertedType::NONE, fields @ [_, ..]) => fields,
            _ => bail!("it holds maps or empty structs; write lists of structs"),
        };
        let ColumnKind::Struct(known) = wanted.kind else {
            bail!("it holds structs, and the table's column does not");
        };
        let fields = fields.iter().map(|field| {
            let name = field.name();
            let index = super::columns::position(known.iter().map(|it| it.name), name);
            let wanted = &known[index.with_context(|| format!("it has no field `{name:.80}`"))?];
            let node = self.node(field, wanted, levels);
            Ok((wanted.name, node.with_context(|| format!("in `{name}`"))?))
        });
        let shape = Shape::Struct(fields.collect::<Result<_>>()?);
        Ok(Node { definition: levels.0, leaves: start..self.leaves.len(), shape })
    }

    fn list(
        &mut self,
        wanted: &Column,
        (definition, repetition): (i16, i16),
        item: impl FnOnce(&mut Self, &Column, (i16, i16)) -> Result<Node>,
    ) -> Result<Node> {
        let ColumnKind::List(wanted) = wanted.kind else {
            bail!("it holds lists; write one value a row");
        };
        let item = item(self, wanted, (definition + 1, repetition + 1))?;
        let leaves = item.leaves.clone();
        Ok(Node { definition, leaves, shape: Shape::List(item.into(), repetition + 1) })
    }
}

/// A place among one leaf's cells.
struct Cursor<'a> {
    cells: Vec<Cell<'a>>,
    levels: &'a Levels,
    next: usize,
}

impl<'a> Cursor<'a> {
    fn repetition(&self) -> i16 {
        self.levels.repetitions.get(self.next).copied().unwrap_or(0)
    }

    fn take(&mut self) -> Option<Cell<'a>> {
        self.next += 1;
        self.cells.get(self.next - 1).copied()
    }
}

impl Node {
    fn assemble(&self, cursors: &mut [Cursor]) -> Option<OwnedCell> {
        let first = &cursors[self.leaves.start];
        let definition = first.levels.definitions.get(first.next).copied().unwrap_or(0);
        let without_parts = match &self.shape {
            _ if definition < self.definition => Cell::Null,
            Shape::Leaf => return cursors[self.leaves.start].take().map(Into::into),
            Shape::List(..) if definition == self.definition => Cell::List(&[]),
            Shape::List(item, repetition) => {
                let mut items = vec![item.assemble(cursors)?];
                while cursors[self.leaves.start].repetition() == *repetition {
                    items.push(item.assemble(cursors)?);
                }
                return Some(OwnedCell::List(items));
            }
            Shape::Struct(fields) => {
                let fields = fields.iter().map(|(name, it)| Some((*name, it.assemble(cursors)?)));
                return fields.collect::<Option<_>>().map(OwnedCell::Struct);
            }
        };
        cursors[self.leaves.clone()].iter_mut().try_for_each(|leaf| leaf.take().map(drop))?;
        Some(without_parts.into())
    }
}
