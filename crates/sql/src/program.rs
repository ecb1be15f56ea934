//! A compiled application, and the three steps of an event.

use std::sync::Arc;
use std::time::Duration;

use crate::code::{Check, Expr, Routine};
use crate::run::{self, Applier, Declarer, Flat};
use crate::{
    Arena, Column, Declared, IndexSchema, Refusal, Row, Rows, Scope, TableSchema, Type, Value,
    Verdict, json,
};

/// An application. Everything is listed in the order in which the file defines it.
#[derive(Debug, Default)]
pub struct Program {
    /// The tables and outputs.
    pub tables: Vec<TableSchema>,
    /// The indexes, including `UNIQUE` constraints.
    pub indexes: Vec<IndexSchema>,
    /// The streams.
    pub streams: Vec<Stream>,
    /// The domains and composites, by name.
    pub(crate) types: Vec<(String, Type)>,
    pub(crate) lines: Lines,
}

/// The line that defines each of those.
#[derive(Debug, Default)]
pub(crate) struct Lines {
    pub tables: Vec<usize>,
    pub indexes: Vec<usize>,
    pub streams: Vec<usize>,
    pub types: Vec<usize>,
}

/// A stream, and the procedure that runs its events.
#[derive(Debug)]
pub struct Stream {
    /// Its name, which is the procedure's.
    pub name: String,
    /// Its partitions.
    pub partitions: u32,
    /// For how long an id is remembered.
    pub once_per_id: Option<Duration>,
    /// Whether the file says that a second copy of an event does no harm.
    pub repeats_are_harmless: bool,
    /// Whether any procedure sets or cancels its timers.
    pub has_timers: bool,
    /// The `IN` and `INOUT` parameters, named as in an event.
    pub inputs: Vec<Column>,
    /// The `OUT` and `INOUT` parameters other than the reason, named as in a result.
    pub outputs: Vec<Column>,
    /// The input that is the event's id.
    pub id: Option<usize>,
    /// The tables and outputs that its events may touch, and whether they may write each.
    pub tables: Vec<(usize, bool)>,
    pub(crate) procedure: Arc<Routine>,
    /// The parameter of each input, of each output, and of the reason.
    pub(crate) input_parameters: Vec<usize>,
    pub(crate) output_parameters: Vec<usize>,
    pub(crate) reason_parameter: Option<usize>,
    /// The `ASSERT`s, which see the procedure's frame. Each is named by its detail.
    pub(crate) assertions: Vec<Check>,
}

/// A well-formed event.
#[derive(Clone, Copy, Debug)]
pub struct Arguments<'a> {
    /// A value for each of [`Stream::inputs`].
    pub values: Row<'a>,
    /// What `ledgerline.is_scheduled()` returns. Set it before declaring a timer's event.
    pub is_scheduled: bool,
}

impl Program {
    /// The position of the stream with this name.
    pub fn stream_named(&self, name: &str) -> Option<usize> {
        self.streams.iter().position(|stream| stream.name == name)
    }

    /// The indexes whose entries these assignments may move. Without any, the row is deleted.
    #[inline]
    pub(crate) fn moved_indexes(
        &self,
        table: usize,
        assignments: Option<&[(usize, Expr)]>,
    ) -> impl Iterator<Item = usize> {
        self.tables[table].indexes.iter().copied().filter(move |&index| {
            let columns = &self.indexes[index].columns;
            assignments.is_none_or(|all| all.iter().any(|(column, _)| columns.contains(column)))
        })
    }
}

impl Stream {
    /// Reads an event's JSON, and checks its domains and the procedure's `ASSERT`s.
    pub fn parse<'a>(
        &'a self,
        json: &'a [u8],
        arena: &'a Arena,
    ) -> Result<Arguments<'a>, Refusal<'a>> {
        arena.begin_step();
        self.parse_within_step(json, arena)
    }

    pub(crate) fn parse_within_step<'a>(
        &'a self,
        json: &'a [u8],
        arena: &'a Arena,
    ) -> Result<Arguments<'a>, Refusal<'a>> {
        let values = json::read_event(json, &self.inputs, arena)?;
        if let Some(last) = self.assertions.last() {
            let broken = run::with_frame(last.frame_size, |frame| {
                self.bind(values, frame);
                self.assertions.iter().find(|assertion| {
                    !matches!(
                        run::evaluate(&assertion.condition, frame, arena),
                        Ok(Value::Bool(true))
                    )
                })
            });
            if let Some(assertion) = broken {
                return Err(Refusal::malformed(&*assertion.name));
            }
        }
        Ok(Arguments { values, is_scheduled: false })
    }

    /// Replaces `declared` with all that the event may touch, whatever the rows hold.
    pub fn declare<'a>(
        &'a self,
        program: &'a Program,
        event: Arguments<'a>,
        arena: &'a Arena,
        declared: &mut Declared<'a>,
    ) {
        arena.begin_step();
        declared.clear();
        let is_complete = run::with_frame(self.procedure.frame_size, |frame| {
            self.bind(event.values, frame);
            Declarer::run(program, &self.procedure, frame, event.is_scheduled, arena, declared)
        });
        if is_complete {
            return;
        }
        // It passed a limit, perhaps on a path that the rows will rule out.
        for &(table, writes) in &self.tables {
            let schema = &program.tables[table];
            let is_output = schema.output_partitions.is_some();
            declared.add_scope(
                if is_output { Scope::Output(table) } else { Scope::Table(table) },
                writes,
            );
            for &index in &schema.indexes {
                declared.add_scope(Scope::Index(index), writes);
            }
        }
    }

    /// Runs the event, as one `CALL` alone in a transaction.
    pub fn apply<'a>(
        &'a self,
        program: &'a Program,
        event: Arguments<'a>,
        arena: &'a Arena,
        rows: &mut impl Rows<'a>,
    ) -> Result<Verdict<'a>, Refusal<'a>> {
        self.apply_by((program, None), event, arena, rows)
    }

    /// The same, by the procedure's steps if they are given, which is faster.
    #[inline]
    pub(crate) fn apply_by<'a>(
        &'a self,
        (program, flat): (&'a Program, Option<&'a Flat<'a>>),
        event: Arguments<'a>,
        arena: &'a Arena,
        rows: &mut impl Rows<'a>,
    ) -> Result<Verdict<'a>, Refusal<'a>> {
        arena.begin_step();
        let frame = arena.nulls(flat.map_or(self.procedure.frame_size, |flat| flat.frame_size))?;
        self.bind(event.values, frame);
        Applier::run(program, (&self.procedure, flat), frame, event.is_scheduled, arena, rows)?;
        if let Some(&Value::Text(reason)) = self.reason_parameter.map(|reason| &frame[reason]) {
            return Ok(Verdict::Rejected(reason));
        }
        let outputs = arena.nulls(self.outputs.len())?;
        for (output, &parameter) in outputs.iter_mut().zip(&self.output_parameters) {
            *output = frame[parameter];
        }
        Ok(Verdict::Applied(outputs))
    }

    /// Appends an applied event's outputs as a JSON object.
    pub fn write_outputs(&self, outputs: Row, out: &mut Vec<u8>) {
        json::write_object(&self.outputs, outputs, out);
    }

    #[inline]
    fn bind<'a>(&self, inputs: Row<'a>, frame: &mut [Value<'a>]) {
        for (input, &parameter) in inputs.iter().zip(&self.input_parameters) {
            frame[parameter] = *input;
        }
    }
}

impl TableSchema {
    /// Appends a row as a JSON object, which is the value of an output's record.
    pub fn write_json(&self, row: Row, out: &mut Vec<u8>) {
        json::write_object(&self.row.fields, row, out);
    }
}
