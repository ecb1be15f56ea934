//! Defining an application, and the checks that its definition must pass.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;

use super::{Application, SqlCompiler, SqlSource};
use crate::erased::likeness::ReadMembers;
use crate::erased::timers::TimerTable;
use crate::erased::{Outcomes, OutputSchema, StreamSchema, TableDefinition, TableId, TableSchema};
use crate::event::Json;
use crate::{Codec, Event, Index, Output, Record, Table, Timers, panics};

/// The longest name of an application, table, column or stream.
const MAX_NAME_BYTES: usize = 100;
const MAX_OUTPUT_PARTITIONS: u32 = 4096;

/// An application's definition is unusable. The message says what to change.
#[derive(thiserror::Error)]
#[error("application {application} can't be built: {problem}")]
pub struct BuildError {
    application: String,
    problem: String,
}

/// Shows the message, which is what `unwrap` and a failing `main` print.
impl std::fmt::Debug for BuildError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}

impl Application {
    /// Starts a definition. Raise `version` whenever any event would now have another effect or
    /// result, so that old and new code never run the same events.
    pub fn builder(name: &str, version: u32) -> ApplicationBuilder {
        panics::thin_reports();
        let (tables, streams, outputs) = Default::default();
        let application = Self {
            name: name.to_owned(),
            version,
            tables,
            streams,
            outputs,
            has_timers: false,
            sql: None,
            earlier: None,
            with_partial_entries: None,
            has_partial_entries: false,
        };
        ApplicationBuilder { application, problem: None }
    }

    /// Fails if this build's arithmetic wraps, or if it aborts on a panic. A ledger refuses to run
    /// such a build, though a [`Harness`](crate::Harness) does run it.
    pub fn check_overflow(&self) -> Result<(), UncaughtOverflow> {
        let versions = std::iter::successors(Some(self), |it| it.earlier());
        let uncaught = versions.flat_map(|it| &it.streams).find(|it| !it.catches_overflow);
        uncaught.map_or(Ok(()), |stream| Err(UncaughtOverflow { stream: stream.name.clone() }))
    }
}

/// An overflow in this build would not reject its event.
#[derive(Debug, thiserror::Error)]
#[error(
    "this build is refused, because an overflow in the handler of `{stream}` would {}, and not reject \
     its event. {} under [profile.release] in the Cargo.toml at the root of your workspace, and \
     build again",
    if cfg!(panic = "unwind") { "wrap around to a wrong number" } else { "end the process" },
    if cfg!(panic = "unwind") { "Set `overflow-checks = true`" } else { "Remove `panic = \"abort\"`" }
)]
pub struct UncaughtOverflow {
    stream: String,
}

/// Collects an application's tables and streams. Their order is part of its stored format.
#[must_use]
pub struct ApplicationBuilder {
    application: Application,
    problem: Option<String>,
}

impl ApplicationBuilder {
    /// Adds a table, which every stream may use.
    pub fn table<K: Record, R: Record>(mut self, table: Table<K, R>) -> Self {
        let added = self.add_table(|id| TableSchema::new(id, table));
        self.noting(added.map_err(|problem| format!("table {}: {problem}", table.name)))
    }

    /// Adds an index of a table that has been added. Like a table it keeps its place, so a later
    /// version adds its own after all others.
    pub fn index<K: Record, R: Record, V: Record>(mut self, index: Index<K, R, V>) -> Self {
        let added = self.add_index(index);
        self.noting(added.map_err(|problem| format!("index {}: {problem}", index.name)))
    }

    fn add_index<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
    ) -> Result<(), String> {
        let tables = &self.application.tables;
        self.add_entries(TableSchema::of_index(TableId(tables.len() as u8), index, tables)?)
    }

    fn add_entries(&mut self, schema: TableSchema) -> Result<(), String> {
        let table = schema.index().expect("it is an index").table();
        let id = self.add_table(|_| Ok(schema))?;
        self.application.tables[usize::from(table.0)].indexes.push(id);
        Ok(())
    }

    fn add_table(
        &mut self,
        schema: impl FnOnce(TableId) -> Result<TableSchema, String>,
    ) -> Result<TableId, String> {
        let tables = &mut self.application.tables;
        let id = u8::try_from(tables.len()).map_err(|_| "an application has at most 256 tables")?;
        tables.push(schema(TableId(id))?);
        Ok(TableId(id))
    }

    fn noting<T>(mut self, step: Result<T, String>) -> Self {
        self.problem = self.problem.or(step.err());
        self
    }

    /// Adds a stream of JSON events. On a cluster it is a Kafka topic with that many partitions.
    pub fn stream<E: Event + DeserializeOwned>(self, name: &str, partitions: u32) -> Self {
        let mut builder = self.stream_with::<E>(name, partitions, Json);
        let stream = builder.application.streams.last_mut().expect("it was just added");
        stream.read_members = ReadMembers::of::<E>();
        stream.can_be_probed = true;
        builder
    }

    /// Lets the events of type `E` be parsed while they wait for rows, in the streams that have been
    /// added. This affects speed, never results.
    pub fn parse_ahead<E: Event + Send>(mut self) -> Self {
        let streams = self.application.streams.iter_mut();
        let found = streams.map(StreamSchema::parse_ahead::<E>).filter(|&is_of_type| is_of_type);
        let name = std::any::type_name::<E>();
        let found =
            found.last().ok_or(format!("parse_ahead: no stream of {name} is added before it"));
        self.noting(found)
    }

    /// Adds a table in another language than Rust.
    #[doc(hidden)]
    pub fn erased_table(mut self, table: TableDefinition) -> Self {
        let name = table.name;
        let added = self.add_table(|id| TableSchema::of_definition(id, table));
        self.noting(added.map_err(|problem| format!("table {name}: {problem}")))
    }

    /// Adds an index of such a table, by the positions of its columns.
    #[doc(hidden)]
    pub fn erased_index(
        mut self,
        name: &'static str,
        (table, columns): (TableId, Vec<usize>),
        is_unique: bool,
    ) -> Self {
        let tables = &self.application.tables;
        let entries = (TableId(tables.len() as u8), name);
        let table =
            tables.get(usize::from(table.0)).ok_or("its table is not added before it".into());
        let schema = table.and_then(|table| table.index_of_columns(entries, columns, is_unique));
        let added = schema.and_then(|schema| self.add_entries(schema));
        self.noting(added.map_err(|problem| format!("index {name}: {problem}")))
    }

    /// Records the SQL that the application was compiled from, and what compiles its other versions.
    #[doc(hidden)]
    pub fn compiled_from(mut self, source: SqlSource, compiler: SqlCompiler) -> Self {
        self.application.sql = Some((source.into(), compiler));
        self
    }

    /// Adds a stream in another language than Rust.
    #[doc(hidden)]
    pub fn erased_stream(mut self, stream: StreamSchema) -> Self {
        self.application.streams.push(stream);
        self
    }

    /// Adds a stream whose events are read by `codec`.
    pub fn stream_with<E: Event>(
        mut self,
        name: &str,
        partitions: u32,
        codec: impl Codec<E>,
    ) -> Self {
        self.application.streams.push(StreamSchema::new(name, partitions, codec));
        self
    }

    /// Adds an output, to which every stream may [emit](crate::Transaction::emit). It is a topic
    /// with that many partitions.
    pub fn output<V>(mut self, output: Output<V>, partitions: u32) -> Self {
        self.application.outputs.push(OutputSchema { name: output.name, partitions });
        self
    }

    /// Runs each [`Event::id`] of a stream, which has been added, only once within `window`.
    ///
    /// A later event with that id has no effect, on whichever partition it comes, or over HTTP. It
    /// gets the first one's outcome, applied or rejected, with `"repeat":true`. If it has other values,
    /// it is rejected as [`ID_REUSED`](crate::Rejection::ID_REUSED) instead. An event whose id is `None`
    /// always runs.
    ///
    /// This adds the table `<stream>_outcomes`, whose rows [expire](Table::expires_after). Like any
    /// table it keeps its place, so a later version adds its tables after this call.
    pub fn once_per_id(mut self, stream: &str, window: Duration) -> Self {
        let added = self.add_outcomes(stream, window);
        self.noting(added.map_err(|problem| format!("once_per_id for {stream}: {problem}")))
    }

    fn add_outcomes(&mut self, name: &str, window: Duration) -> Result<(), String> {
        let stream = self.application.stream_named(name);
        let index = usize::from(stream.ok_or(format!("no stream {name} is added before it"))?.0);
        if !self.application.streams[index].can_have_ids {
            return Err("its events have no ids; implement Event::id".into());
        }
        let id_type = self.application.streams[index].id_type;
        let table = self.add_table(|id| Outcomes(id, id_type).table(name, window))?;
        self.application.streams[index].outcomes = Some(Outcomes(table, id_type));
        Ok(())
    }

    /// Says that the rules of a stream, which has been added, make a second copy of an event harmless, as
    /// when they reject an id that they have recorded.
    ///
    /// Native topics then take its events from Kafka producers without idempotence, as they do under
    /// [`once_per_id`](Self::once_per_id). This changes no result, and needs no new version.
    pub fn repeats_are_harmless(mut self, stream: &str) -> Self {
        let found = self.application.streams.iter_mut().find(|added| added.name == stream);
        let marked = found.map(|stream| stream.repeats_are_harmless = true);
        self.noting(
            marked.ok_or(format!("repeats_are_harmless: no stream {stream} is added before it")),
        )
    }

    /// Lets transactions [set timers](crate::Transaction::set_timer) and
    /// [enqueue events](crate::Transaction::enqueue) for a stream, which has been added.
    ///
    /// This adds the table `<stream>_timers`, with a row for each event that has yet to run. Like any
    /// table it keeps its place, so a later version adds its tables after this call.
    pub fn timers<E>(mut self, timers: Timers<E>) -> Self {
        let added = self.add_timers(timers.stream);
        self.noting(added.map_err(|problem| format!("timers of {}: {problem}", timers.stream)))
    }

    fn add_timers(&mut self, stream_name: &'static str) -> Result<TableId, String> {
        let stream = self.application.stream_named(stream_name);
        let stream = stream.ok_or(format!("no stream {stream_name} is added before them"))?;
        let parser = self.application.streams[usize::from(stream.0)].parser();
        self.application.has_timers = true;
        self.add_table(|id| TimerTable { stream, stream_name, parser }.into_schema(id))
    }

    /// Keeps the version before this one in the binary. A ledger of that version then goes on
    /// running it, until `version activate` switches to this one. New ledgers start with this one.
    ///
    /// This version may change any logic, and add tables, streams, outputs and columns after the
    /// existing ones. An added column needs `#[serde(default)]`. A handler that still uses the table with its
    /// earlier row type goes on working, and leaves that column as it is. Existing keys and columns
    /// must keep their types and their placement, though an enum may gain variants at its end.
    pub fn upgrades(mut self, earlier: Application) -> Self {
        self.application.earlier = Some(Arc::new(earlier));
        self
    }

    /// Checks the definition.
    pub fn build(self) -> Result<Application, BuildError> {
        let Self { mut application, problem } = self;
        for stream in &mut application.streams {
            stream.outputs.clone_from(&application.outputs);
            stream.has_indexes = application.tables.iter().any(|table| !table.indexes.is_empty());
        }
        if let Some(problem) = problem.or_else(|| check(&application).err()) {
            return Err(BuildError { application: application.name, problem });
        }
        if !application.indexes_to_rebuild().is_empty() {
            application.with_partial_entries = Some(application.keeping_partial_entries().into());
        }
        Ok(application)
    }
}

fn check(application: &Application) -> Result<(), String> {
    check_names("application", [application.name()])?;
    check_names("table", application.tables.iter().map(|table| table.name()))?;
    for table in &application.tables {
        check_names("column", table.columns().iter().map(|column| column.name))
            .map_err(|problem| format!("table {}: {problem}", table.name()))?;
    }
    check_names("stream", application.streams.iter().map(|stream| stream.name.as_str()))?;
    if !(1..=usize::from(u16::MAX)).contains(&application.streams.len()) {
        return Err(format!("it needs from 1 to {} streams", u16::MAX));
    }
    if let Some(stream) = application.streams.iter().find(|stream| stream.partitions == 0) {
        return Err(format!("stream {} needs at least one partition", stream.name));
    }
    check_outputs(application)?;
    let Some(earlier) = &application.earlier else { return Ok(()) };
    check_follows(application, earlier)
        .map_err(|problem| format!("to upgrade version {}, {problem}", earlier.version))
}

fn check_outputs(application: &Application) -> Result<(), String> {
    check_names("output", application.outputs.iter().map(|output| output.name))?;
    if application.outputs.len() > 256 {
        return Err("an application has at most 256 outputs".into());
    }
    for OutputSchema { name, partitions } in &application.outputs {
        if application.stream_named(name).is_some() {
            return Err(format!(
                "output {name} has the name of a stream, and each needs its own topic"
            ));
        }
        if !(1..=MAX_OUTPUT_PARTITIONS).contains(partitions) {
            return Err(format!(
                "output {name} needs from 1 to {MAX_OUTPUT_PARTITIONS} partitions"
            ));
        }
    }
    Ok(())
}

/// Tables, streams and outputs are stored by their numbers, so each must stay in its place.
fn check_follows(later: &Application, earlier: &Application) -> Result<(), String> {
    if later.name != earlier.name || later.version <= earlier.version {
        return Err("it needs the same name and a higher version".into());
    }
    for (index, table) in earlier.tables.iter().enumerate() {
        let name = table.name();
        let kept = later.tables.get(index).filter(|kept| kept.name() == name);
        let advice = match table.is_system {
            true if table.timers.is_some() => {
                "keep the call of timers that adds it, and add tables only after that"
            }
            true if table.index().is_some() => "keep that index, and add tables only after it",
            true => "keep the call of once_per_id that adds it, and add tables only after that",
            false => "add tables, indexes and calls of once_per_id only at the end",
        };
        kept.ok_or(format!("table {name} must keep its place; {advice}"))?.check_follows(table)?;
    }
    for (index, StreamSchema { name, partitions, .. }) in earlier.streams.iter().enumerate() {
        let kept = later.streams.get(index);
        kept.filter(|kept| kept.name == *name && kept.partitions == *partitions).ok_or(format!(
            "stream {name} must keep its place and its partitions; add streams only at the end"
        ))?;
    }
    if !later.outputs.starts_with(&earlier.outputs) {
        return Err(
            "each output must keep its place and its partitions; add outputs only at the end"
                .into(),
        );
    }
    Ok(())
}

/// Names go unescaped into paths, URLs, topic names, CSV headers and JSON.
fn check_names<'a>(kind: &str, names: impl IntoIterator<Item = &'a str>) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for name in names {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        if !plain || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(format!(
                "{kind} name {name:?} must be 1 to {MAX_NAME_BYTES} letters, digits, '_' or '-'"
            ));
        }
        if !seen.insert(name) {
            return Err(format!("{kind} name {name:?} is used twice"));
        }
    }
    Ok(())
}
