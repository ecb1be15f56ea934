//! Matching a file's columns to a table's, by name.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::erased::{Cell, ColumnKind, TableSchema};

use super::{Part, cells};

/// Where one of a table's columns comes from.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    /// The file's column with this index.
    File(usize),
    /// The name of one of the file's folders.
    Folder(Cell<'a>),
}

/// The index of `wanted` among `names`. Letter case counts only where it tells two names apart.
pub(super) fn position<'a>(
    names: impl Iterator<Item = &'a str> + Clone,
    wanted: &str,
) -> Option<usize> {
    let mut alike = names.clone().enumerate().filter(|(_, it)| it.eq_ignore_ascii_case(wanted));
    match (alike.next(), alike.next()) {
        (only, None) => only.map(|(index, _)| index),
        _ => names.into_iter().position(|name| name == wanted),
    }
}

/// A source for each of the table's columns. `names` has `None` for a column that holds no data.
pub(super) fn find<'a>(
    part: &'a Part,
    names: &[Option<&str>],
    table: &TableSchema,
) -> Result<Vec<Source<'a>>> {
    let advice = format!("the columns must be `{}`, in any order", crate::csv::header(table));
    let known = |name: &str| {
        position(table.columns().iter().map(|column| column.name), name)
            .with_context(|| format!("field `{name:.80}`: the table has no such column; {advice}"))
    };
    let mut sources = vec![None; table.columns().len()];
    for (place, name) in names.iter().enumerate() {
        let Some(name) = name else { continue };
        let earlier = sources[known(name)?].replace(Source::File(place));
        ensure!(earlier.is_none(), "field `{name}`: it appears twice; {advice}");
    }
    for (name, value) in &part.constants {
        let index = known(name)?;
        let column = &table.columns()[index];
        let cell = match value.as_deref() {
            // Some writers keep the column in the file as well.
            _ if matches!(sources[index], Some(Source::File(_))) => continue,
            _ if sources[index].is_some() => bail!("field `{name}`: two of its folders give it"),
            Some("NULL") if column.nullable && column.kind == ColumnKind::Text => {
                bail!(
                    "field `{name}`: the folder's `NULL` may be text or null; keep the column in the files"
                )
            }
            Some(text) => cells::spelled(column, text),
            None => Cell::Null,
        };
        sources[index] = Some(Source::Folder(cell));
    }
    let found = table.columns().iter().zip(sources).map(|(column, source)| {
        source.with_context(|| format!("field `{}`: it is missing; {advice}", column.name))
    });
    found.collect()
}
