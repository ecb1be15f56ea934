//! What a later version may change: its routines, and whatever only adds.

use std::fmt::{self, Debug, Write};

use crate::code::Check;
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Arena, Column, Kind, Program, Stream, TableSchema, Type, run};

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
        check_inputs(kept, stream).map_err(|mistake| mistake.at(later.lines.streams[found]))?;
    }
    Ok(())
}

fn removed(kind: &str, name: &str) -> crate::Diagnostic {
    mistake!(Incompatible, "keep the {kind} {name}, as a version cannot remove or rename one").at(1)
}

/// Refuses a stream that might read otherwise an event that the earlier one has taken. Such events come
/// again as timers, and as retries that `once_per_id` must recognise. The earlier version takes them until
/// the switch, so it is not enough to try those that are stored.
fn check_inputs(later: &Stream, earlier: &Stream) -> Compiled<()> {
    let events = match (earlier.has_timers, earlier.once_per_id) {
        (true, _) => "timers",
        (false, Some(_)) => "retries",
        (false, None) => return Ok(()),
    };
    let name = &earlier.name;
    // An `ASSERT` refers to an input by its parameter's number.
    let mut has_moved = false;
    for (input, &parameter) in earlier.inputs.iter().zip(&earlier.input_parameters) {
        // An id's digest leaves out the arguments that equal their defaults. An input that was dropped
        // could return with another default, as only the previous version is known.
        let is_kept = |kept: &Column| {
            kept.name == input.name
                && is_same(&kept.default, &input.default)
                && (is_same(&kept.ty, &input.ty)
                    || !earlier.has_timers && widens(&kept.ty, &input.ty))
        };
        let Some(kept) = later.inputs.iter().position(is_kept) else {
            refuse!(
                Incompatible,
                "keep the input {} of {name} with its type and DEFAULT, as {events} may hold it",
                input.name
            );
        };
        has_moved |= later.input_parameters[kept] != parameter;
    }
    let arena = Arena::default();
    for input in added_inputs(later, earlier) {
        let default = input.default.as_ref();
        if default.is_none_or(|default| run::evaluate(default, &mut [], &arena).is_err()) {
            refuse!(
                Incompatible,
                "give the new input {} of {name} a valid DEFAULT, as its {events} lack it",
                input.name
            );
        }
    }
    for assertion in &later.assertions {
        if has_moved || !has_condition(&earlier.assertions, assertion) {
            refuse!(
                Incompatible,
                "use IF and RAISE in place of the ASSERT of {name} that says \"{}\", as {events} might break it",
                assertion.name
            );
        }
    }
    Ok(())
}

fn has_condition(checks: &[Check], wanted: &Check) -> bool {
    checks.iter().any(|check| is_same(&check.condition, &wanted.condition))
}

pub(super) fn added_inputs<'s>(
    later: &'s Stream,
    earlier: &'s Stream,
) -> impl Iterator<Item = &'s Column> {
    later.inputs.iter().filter(|input| earlier.inputs.iter().all(|old| old.name != input.name))
}

/// Whether `later` takes all JSON that `earlier` does, and reads it as an equal value.
fn widens(later: &Type, earlier: &Type) -> bool {
    // How many digits a number may have before the point, and after it.
    let digits = |kind: &Kind| match *kind {
        Kind::Integer => Some((10, 0)),
        Kind::Bigint => Some((19, 0)),
        Kind::Numeric(Some((precision, scale))) => Some((precision.saturating_sub(scale), scale)),
        _ => None,
    };
    let [old_checks, new_checks] =
        [earlier, later].map(|ty| ty.domain.as_ref().map_or(&[][..], |domain| &domain.checks));
    new_checks.iter().all(|check| has_condition(old_checks, check))
        && match (&earlier.kind, &later.kind) {
            (Kind::Array(old), Kind::Array(new)) => widens(new, old),
            (Kind::Integer, Kind::Bigint) => true,
            (old, Kind::Numeric(None)) if digits(old).is_some() => true,
            (old, new @ Kind::Numeric(Some(_))) => (digits(old).zip(digits(new)))
                .is_some_and(|(old, new)| old.0 <= new.0 && old.1 <= new.1),
            (old, new) => is_same(old, new),
        }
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
