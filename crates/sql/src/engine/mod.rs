//! A program as an application of the engine, which sees only numbered tables and bytes.
//!
//! Ledgers store those numbers, so whatever the previous version had keeps its own. Then come the new
//! tables, in the file's order, the new indexes, and each stream's new outcomes and timers.

mod decoded;
mod logic;
mod packed;
mod reasons;
mod rows;
mod scans;
mod stored;
mod versions;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, PoisonError};

use ledgerline_api::erased::{IdType, SqlSource, StreamSchema, TableId};
use ledgerline_api::{Application, ApplicationBuilder, Timers};

use self::logic::SqlLogic;
use self::stored::StoredTable;
use crate::compile::compile_stored;
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::run::Flat;
use crate::{Column, Diagnostic, Kind, Program, compile};

const MOST_TABLES: usize = 256;
const MOST_PARTITIONS: u32 = 4096;
/// In nodes of trees. Thousands of streams may each call one long procedure.
const INLINING_BUDGET: usize = 100_000;

/// A program, and where the engine keeps what it defines.
struct Linked {
    program: Program,
    /// One for each of the program's tables. An output has none.
    tables: Vec<Option<StoredTable>>,
    /// The table that holds the entries of each index.
    indexes: Vec<TableId>,
    constant_reasons: HashSet<String>,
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

/// What one of the engine's tables holds, by its position in the program.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Holding {
    Rows(usize),
    Entries(usize),
    Outcomes(usize),
    Timers(usize),
}

/// Compiles a file into version 1 of an application with this name.
pub fn application(name: &str, text: &str) -> Result<Application, Diagnostic> {
    build(link(name, SqlSource { text: text.into(), lineage: None }, compile(text)?)?)
}

/// Compiles a file into the version after `running`, unless it could not take over from that.
///
/// # Panics
/// If `running` is not written in SQL.
pub fn next_version(running: &Application, text: &str) -> Result<Application, Diagnostic> {
    let (earlier, source) = running.sql().zip(running.next_sql(text)).expect("it is in SQL");
    let program = compile(text)?;
    versions::check_follows(&program, &compile_stored(&earlier.text)?)?;
    build(link(running.name(), source, program)?.upgrades(running.clone()))
}

/// The inputs that the `later` text adds to streams that remember ids, each as `STREAM.INPUT`.
///
/// The earlier version ignores such a member. If clients send it all the same, a retry has other arguments
/// than its first event had, and can be taken for a reuse of the id.
pub fn inputs_added_to_ids(later: &str, earlier: &str) -> Result<Vec<String>, Diagnostic> {
    let later = compile(later)?;
    let mut added = Vec::new();
    for stream in
        compile_stored(earlier)?.streams.iter().filter(|stream| stream.once_per_id.is_some())
    {
        let Some(kept) = later.stream_named(&stream.name) else { continue };
        let inputs = versions::added_inputs(&later.streams[kept], stream);
        added.extend(inputs.map(|input| format!("{}.{}", stream.name, input.name)));
    }
    Ok(added)
}

/// A version as a ledger has stored it. A process compiles each once.
pub fn stored_version(name: &str, source: &SqlSource) -> Result<&'static Arc<Application>, String> {
    static COMPILED: Mutex<Vec<&Arc<Application>>> = Mutex::new(Vec::new());
    let mut compiled = COMPILED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(found) =
        compiled.iter().find(|held| (held.name(), held.sql()) == (name, Some(source)))
    {
        return Ok(found);
    }
    let built = compile_stored(&source.text)
        .and_then(|program| build(link(name, source.clone(), program)?));
    let built = built.map_err(|mistake| {
        format!("this release refuses the ledger's application `{name}`, at line {mistake}; run the release that stored it")
    })?;
    let version = &*Box::leak(Box::new(Arc::new(built)));
    compiled.push(version);
    Ok(version)
}

fn build(builder: ApplicationBuilder) -> Compiled<Application> {
    builder.build().map_err(|error| mistake!(Unsupported, "{error}").at(1))
}

/// Puts those with `earlier` names first, in that order.
fn numbered<T>(earlier: &[String], named: impl Iterator<Item = (String, T)>) -> Vec<T> {
    let numbers = HashMap::<_, _>::from_iter(earlier.iter().zip(0..));
    let mut named = Vec::from_iter(named);
    named.sort_by_key(|(name, _)| numbers.get(name).copied().unwrap_or(usize::MAX));
    named.into_iter().map(|(_, item)| item).collect()
}

fn holdings(program: &Program) -> impl Iterator<Item = (String, Holding)> {
    let tables =
        program.tables.iter().zip(0..).filter(|(table, _)| table.output_partitions.is_none());
    let tables = tables.map(|(table, at)| (table.row.name.clone(), Holding::Rows(at)));
    let indexes = program.indexes.iter().zip(0..);
    let indexes = indexes.map(|(index, at)| (index.name.clone(), Holding::Entries(at)));
    let of_streams = program.streams.iter().zip(0..).flat_map(|(stream, at)| {
        let outcomes = (format!("{}_outcomes", stream.name), Holding::Outcomes(at));
        let timers = (format!("{}_timers", stream.name), Holding::Timers(at));
        [stream.once_per_id.and(Some(outcomes)), stream.has_timers.then_some(timers)]
    });
    tables.chain(indexes).chain(of_streams.flatten())
}

fn link(name: &str, source: SqlSource, mut program: Program) -> Compiled<ApplicationBuilder> {
    let (version, [tables, streams, outputs]) = match source.lineage.clone() {
        Some(lineage) => (lineage.version, [lineage.tables, lineage.streams, lineage.outputs]),
        None => (1, Default::default()),
    };
    // Timers that an earlier version has set still fire.
    let own = HashSet::<String>::from_iter(holdings(&program).map(|(name, _)| name));
    for stream in &mut program.streams {
        let timers = format!("{}_timers", stream.name);
        stream.has_timers |= !own.contains(&timers) && tables.contains(&timers);
    }
    check_fit(&program)?;
    let holdings = numbered(&tables, holdings(&program));
    let id_of = |wanted| {
        let number = holdings.iter().position(|&holding| holding == wanted)?;
        Some(TableId(u8::try_from(number).expect("the tables have been counted")))
    };
    let tables = program.tables.iter().zip(0..);
    let tables = tables.map(|(table, at)| Some(StoredTable::new(id_of(Holding::Rows(at))?, table)));
    let tables = tables.collect();
    let indexes = (0..program.indexes.len()).filter_map(|at| id_of(Holding::Entries(at))).collect();
    let constant_reasons = reasons::constant_in(&source.text, &program);
    // The engine's names are constants, and a process compiles each version about once.
    let linked: &'static Linked =
        Box::leak(Box::new(Linked { program, tables, indexes, constant_reasons }));
    let program = &linked.program;

    let mut budget = INLINING_BUDGET;
    let mut builder = Application::builder(name, version).compiled_from(source, stored_version);
    for stream in numbered(&streams, program.streams.iter().map(|each| (each.name.clone(), each))) {
        let members = Vec::from_iter(stream.inputs.iter().map(|input| &*input.name));
        let flat = Box::leak(Box::new(Flat::of(program, &stream.procedure, &mut budget)));
        let logic = Arc::new(SqlLogic { linked, stream, flat, shape: Box::leak(Box::default()) });
        let is_text = stream.id.is_none_or(|id| matches!(stream.inputs[id].ty.kind, Kind::Text));
        let inputs = (&members[..], if is_text { IdType::Text } else { IdType::Value });
        let schema = StreamSchema::with_logic(&stream.name, stream.partitions, inputs, logic);
        builder = builder.erased_stream(schema);
        if stream.repeats_are_harmless {
            builder = builder.repeats_are_harmless(&stream.name);
        }
    }
    for table in numbered(&outputs, program.tables.iter().map(|each| (each.row.name.clone(), each)))
    {
        if let Some(partitions) = table.output_partitions {
            builder = builder.output(rows::output(table), partitions);
        }
    }
    Ok(holdings.iter().fold(builder, |builder, holding| match *holding {
        Holding::Rows(at) => builder.erased_table(linked.table(at).definition(&program.tables[at])),
        Holding::Entries(at) => {
            let index = &program.indexes[at];
            let table = linked.table(index.table);
            let columns = index.columns.iter().map(|&column| table.position_of(column)).collect();
            builder.erased_index(&index.name, (table.id, columns), index.unique)
        }
        Holding::Outcomes(at) => {
            let stream = &program.streams[at];
            builder.once_per_id(&stream.name, stream.once_per_id.expect("it has outcomes"))
        }
        Holding::Timers(at) => builder.timers(linked.timers::<()>(at)),
    }))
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
