//! A program as an application of the engine, which sees only numbered tables and bytes.
//!
//! The tables come first, in the file's order, then the indexes, and then each stream's outcomes and
//! timers. Ledgers store those numbers.

mod logic;
mod packed;
mod rows;
mod scans;
mod stored;

use std::collections::HashSet;
use std::sync::Arc;

use ledgerline_api::erased::{StreamSchema, TableId};
use ledgerline_api::{Application, Timers};

use self::logic::SqlLogic;
use self::stored::StoredTable;
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Column, Diagnostic, Kind, Program, compile};

const MOST_TABLES: usize = 256;
const MOST_PARTITIONS: u32 = 4096;

/// A program, and where the engine keeps what it defines.
struct Linked {
    program: Program,
    /// One for each of the program's tables. An output has none.
    tables: Vec<Option<StoredTable>>,
    /// The table that holds the entries of each index.
    indexes: Vec<TableId>,
}

impl Linked {
    #[inline]
    fn table(&self, table: usize) -> &StoredTable {
        self.tables[table].as_ref().expect("an output has no rows")
    }

    fn timers<E>(&'static self, stream: usize) -> Timers<E> {
        Timers::of(&self.program.streams[stream].name)
    }
}

/// Compiles a file into version 1 of an application with this name.
pub fn application(name: &str, text: &str) -> Result<Application, Diagnostic> {
    let program = compile(text)?;
    check_fit(&program)?;
    let mut ids = (0..=u8::MAX).map(TableId);
    let mut next_id = || ids.next().expect("the tables have been counted");
    let tables = program
        .tables
        .iter()
        .map(|table| table.output_partitions.is_none().then(|| StoredTable::new(next_id(), table)));
    let tables = tables.collect();
    let indexes = program.indexes.iter().map(|_| next_id()).collect();
    // The engine's names are constants, and a process compiles its application about once.
    let linked: &'static Linked = Box::leak(Box::new(Linked { program, tables, indexes }));

    let mut builder = Application::builder(name, 1).compiled_from(text);
    for (table, stored) in linked.program.tables.iter().zip(&linked.tables) {
        builder = match (stored, table.output_partitions) {
            (Some(stored), _) => builder.erased_table(stored.definition(table)),
            (None, partitions) => builder.output(rows::output(table), partitions.unwrap_or(1)),
        };
    }
    for index in &linked.program.indexes {
        let table = linked.table(index.table);
        let columns = index.columns.iter().map(|&column| table.position_of(column)).collect();
        builder = builder.erased_index(&index.name, (table.id, columns), index.unique);
    }
    for (number, stream) in linked.program.streams.iter().enumerate() {
        let members = Vec::from_iter(stream.inputs.iter().map(|input| &*input.name));
        let logic = Arc::new(SqlLogic { linked, stream });
        let schema = StreamSchema::with_logic(&stream.name, stream.partitions, &members, logic);
        builder = builder.erased_stream(schema);
        if let Some(window) = stream.once_per_id {
            builder = builder.once_per_id(&stream.name, window);
        }
        if stream.has_timers {
            builder = builder.timers(linked.timers::<()>(number));
        }
    }
    builder.build().map_err(|error| mistake!(Unsupported, "{error}").at(1))
}

/// Finds, with its line, what the engine would refuse.
fn check_fit(program: &Program) -> Compiled<()> {
    let mut taken = HashSet::new();
    let mut claim = |name: String| {
        check_name(&name)?;
        if taken.contains(&name) {
            refuse!(AmbiguousName, "rename the table or index {name}, as a stream needs that name");
        }
        if taken.insert(name) && taken.len() > MOST_TABLES {
            refuse!(
                Unsupported,
                "use at most {MOST_TABLES} tables and indexes, counting one for each stream's ids and timers"
            );
        }
        Ok(())
    };
    let mut outputs = 0;
    for (table, &line) in program.tables.iter().zip(&program.lines.tables) {
        let name = &table.row.name;
        outputs += usize::from(table.output_partitions.is_some());
        let checked = match table.output_partitions {
            None => claim(name.clone()).and(table.row.fields.iter().try_for_each(check_column)),
            Some(_) if program.stream_named(name).is_some() => {
                Err(mistake!(AmbiguousName, "rename the output {name}, as a stream has its topic"))
            }
            Some(_) if outputs > MOST_TABLES => {
                Err(mistake!(Unsupported, "use at most {MOST_TABLES} outputs"))
            }
            Some(partitions) => check_topic(name, partitions),
        };
        checked.map_err(|mistake| mistake.at(line))?;
    }
    for (index, &line) in program.indexes.iter().zip(&program.lines.indexes) {
        claim(index.name.clone()).map_err(|mistake| mistake.at(line))?;
    }
    for (stream, &line) in program.streams.iter().zip(&program.lines.streams) {
        let outcomes = stream.once_per_id.map(|_| format!("{}_outcomes", stream.name));
        let timers = stream.has_timers.then(|| format!("{}_timers", stream.name));
        let checked = check_topic(&stream.name, stream.partitions);
        let checked =
            checked.and_then(|()| outcomes.into_iter().chain(timers).try_for_each(&mut claim));
        checked.map_err(|mistake| mistake.at(line))?;
    }
    if program.streams.is_empty() {
        let advice = "make a procedure a stream, with CALL ledgerline.stream('its_name')";
        return Err(mistake!(Unsupported, "{advice}").at(1));
    }
    Ok(())
}

fn check_topic(name: &str, partitions: u32) -> Compiled<()> {
    if partitions > MOST_PARTITIONS {
        refuse!(Unsupported, "give {name} at most {MOST_PARTITIONS} partitions");
    }
    check_name(name)
}

fn check_column(column: &Column) -> Compiled<()> {
    let element = if let Kind::Array(element) = &column.ty.kind { element } else { &column.ty };
    if let Kind::Row(composite) = &element.kind {
        composite.fields.iter().try_for_each(check_column)?;
    }
    check_name(&column.name)
}

fn check_name(name: &str) -> Compiled<()> {
    if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte)) {
        refuse!(Unsupported, "spell {name} with only ASCII letters, digits, _ and -");
    }
    Ok(())
}
