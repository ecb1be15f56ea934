//! What a later version may change: its routines, and whatever only adds.

use std::fmt::{self, Debug, Write};

use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Arena, Column, Program, Stream, TableSchema, run};

use super::stored::filler;

/// A function that calls another twice, and so on, has a description far longer than its text.
const MOST_DESCRIBED_BYTES: usize = 16 << 20;

/// Refuses a `later` program that could not take over from an `earlier` one.
pub(super) fn check_follows(later: &Program, earlier: &Program) -> Compiled<()> {
    for (name, kept) in &earlier.types {
        let found = later.types.iter().position(|(other, _)| other == name);
        let found = found.ok_or_else(|| removed("type", name))?;
        if !is_same(&later.types[found].1, kept) {
            let changed =
                mistake!(Incompatible, "leave the type {name} as it was, and add another");
            return Err(changed.at(later.lines.types[found]));
        }
    }
    for table in &earlier.tables {
        let name = &table.row.name;
        let found = later.tables.iter().position(|other| other.row.name == *name);
        let found = found.ok_or_else(|| removed("table", name))?;
        let checked = check_table(&later.tables[found], table);
        checked.map_err(|mistake| mistake.at(later.lines.tables[found]))?;
    }
    for index in &earlier.indexes {
        let name = &index.name;
        let found = later.indexes.iter().position(|other| other.name == *name);
        let found = found.ok_or_else(|| removed("index", name))?;
        let kept = &later.indexes[found];
        let tables = [&later.tables[kept.table], &earlier.tables[index.table]];
        if tables[0].row.name != tables[1].row.name
            || (&kept.columns, kept.unique) != (&index.columns, index.unique)
        {
            let changed =
                mistake!(Incompatible, "leave the index {name} as it was, and add another");
            return Err(changed.at(later.lines.indexes[found]));
        }
    }
    for stream in &earlier.streams {
        let name = &stream.name;
        let found = later.stream_named(name).ok_or_else(|| removed("stream", name))?;
        let kept = &later.streams[found];
        if (kept.partitions, kept.once_per_id) != (stream.partitions, stream.once_per_id) {
            let changed =
                mistake!(Incompatible, "keep the partitions and once_per_id of the stream {name}");
            return Err(changed.at(later.lines.streams[found]));
        }
        let checked = check_retries(kept, stream).and_then(|()| check_timers(kept, stream));
        checked.map_err(|mistake| mistake.at(later.lines.streams[found]))?;
    }
    Ok(())
}

fn removed(kind: &str, name: &str) -> crate::Diagnostic {
    mistake!(Incompatible, "keep the {kind} {name}, as a version cannot remove or rename one").at(1)
}

/// Where a later stream has this input, if it has kept its default.
fn position_of_kept(later: &Stream, input: &Column) -> Option<usize> {
    let is_kept = |kept: &Column| kept.name == input.name && is_same(&kept.default, &input.default);
    later.inputs.iter().position(is_kept)
}

/// An id's digest leaves out the arguments that equal their defaults. An input that was dropped could
/// return with another default, as only the previous version is known.
fn check_retries(later: &Stream, earlier: &Stream) -> Compiled<()> {
    let changed = earlier.inputs.iter().find(|input| position_of_kept(later, input).is_none());
    if let Some(input) = changed.filter(|_| earlier.once_per_id.is_some()) {
        refuse!(
            Incompatible,
            "keep the input {} of {}, and neither add, change nor remove its DEFAULT, as once_per_id compares retries by it",
            input.name,
            earlier.name
        );
    }
    Ok(())
}

/// The earlier version sets timers until the switch, so it is not enough to try those that are pending.
fn check_timers(later: &Stream, earlier: &Stream) -> Compiled<()> {
    if !earlier.has_timers {
        return Ok(());
    }
    let name = &earlier.name;
    // An `ASSERT` refers to an input by its parameter's number.
    let mut has_moved = false;
    for (input, &parameter) in earlier.inputs.iter().zip(&earlier.input_parameters) {
        let kept = position_of_kept(later, input);
        let Some(kept) = kept.filter(|&kept| is_same(&later.inputs[kept].ty, &input.ty)) else {
            refuse!(
                Incompatible,
                "keep the input {} of {name} with its type and DEFAULT, as timers may hold it",
                input.name
            );
        };
        has_moved |= later.input_parameters[kept] != parameter;
    }
    let arena = Arena::default();
    for input in &later.inputs {
        let default = input.default.as_ref();
        if earlier.inputs.iter().all(|other| other.name != input.name)
            && default.is_none_or(|default| run::evaluate(default, &mut [], &arena).is_err())
        {
            refuse!(
                Incompatible,
                "give the new input {} of {name} a valid DEFAULT, as its timers lack it",
                input.name
            );
        }
    }
    for assertion in &later.assertions {
        let mut known = earlier.assertions.iter();
        if has_moved || !known.any(|known| is_same(&known.condition, &assertion.condition)) {
            refuse!(
                Incompatible,
                "use IF and RAISE in place of the ASSERT of {name} that says \"{}\", as timers might break it",
                assertion.name
            );
        }
    }
    Ok(())
}

fn check_table(later: &TableSchema, earlier: &TableSchema) -> Compiled<()> {
    let name = &earlier.row.name;
    for (position, column) in earlier.row.fields.iter().enumerate() {
        if !later.row.fields.get(position).is_some_and(|kept| is_same(kept, column)) {
            refuse!(
                Incompatible,
                "keep the place, type, NOT NULL and DEFAULT of {name}.{}, and add columns only at the end",
                column.name
            );
        }
    }
    for column in &later.row.fields[earlier.row.fields.len()..] {
        if later.output_partitions.is_none() && filler(column, &Arena::default()).is_none() {
            refuse!(
                Incompatible,
                "give the new column {name}.{} a constant DEFAULT for the rows that exist, or allow NULL",
                column.name
            );
        }
    }
    if (&later.key, &later.key_name) != (&earlier.key, &earlier.key_name) {
        refuse!(Incompatible, "keep the primary key of {name}");
    }
    if (later.parent_columns, later.output_partitions)
        != (earlier.parent_columns, earlier.output_partitions)
    {
        refuse!(Incompatible, "keep the call of ledgerline.ordered or output for {name} as it was");
    }
    if !is_same(&later.checks, &earlier.checks) {
        refuse!(
            Incompatible,
            "keep the CHECKs of {name} and the functions that they call, and put a new rule in a procedure"
        );
    }
    Ok(())
}

/// Compiled code has no names or lines, so its description ignores how the text is laid out.
fn is_same<T: Debug>(left: &T, right: &T) -> bool {
    struct Bounded(String);

    impl Write for Bounded {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.push_str(text);
            if self.0.len() > MOST_DESCRIBED_BYTES { Err(fmt::Error) } else { Ok(()) }
        }
    }

    let describe = |value: &T| {
        let mut description = Bounded(String::new());
        write!(description, "{value:?}").ok().map(|()| description.0)
    };
    describe(left).is_some_and(|left| Some(left) == describe(right))
}
