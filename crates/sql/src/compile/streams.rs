//! The `CALL`s that declare streams, ordered tables and outputs, and the checks of a whole file.

use std::time::Duration;

use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};

use super::calls::{arguments_by_name, required};
use super::scope::Typed;
use super::syntax::{
    integer_literal, interval_literal, interval_micros, literal, string_literal, words,
};
use super::{Catalog, known};
use crate::code::{Expr, Width};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Column, Kind, Program, Stream, Type};

const RESULT_FIELDS: [&str; 7] =
    ["offset", "epoch", "position", "id", "status", "repeat", "body_differs"];

/// A call that sets or cancels a timer. Its stream may be declared later in the file.
pub(super) struct TimerUse {
    pub stream: String,
    pub inputs: Option<Vec<Typed>>,
    pub line: usize,
}

fn count(argument: Option<&Node>, name: &str) -> Compiled<u32> {
    let count = argument.map_or(Some(1), integer_literal).filter(|&count| count > 0);
    count
        .map(i32::cast_unsigned)
        .ok_or_else(|| mistake!(WrongType, "make {name} a positive integer"))
}

fn flag(argument: Option<&Node>, name: &str) -> Compiled<bool> {
    match argument.map(literal) {
        None => Ok(false),
        Some(Some(pg::a_const::Val::Boolval(value))) => Ok(value.boolval),
        Some(_) => refuse!(WrongType, "make {name} true or false"),
    }
}

fn window(argument: Option<&Node>) -> Compiled<Option<Duration>> {
    let is_null =
        |node: &&Node| matches!(&node.node, Some(NodeEnum::AConst(constant)) if constant.isnull);
    let Some(node) = argument.filter(|node| !is_null(node)) else { return Ok(None) };
    match string_literal(node).or(interval_literal(node)).map(interval_micros).transpose()? {
        Some(micros @ 1..) => Ok(Some(Duration::from_micros(micros.cast_unsigned()))),
        _ => refuse!(WrongType, "make once_per_id a positive interval, such as '24 hours'"),
    }
}

/// Whether a value, once written as JSON, is of the form that an input reads.
fn fits(value: Option<&Expr>, from: &Type, to: &Type) -> bool {
    match (&from.kind, &to.kind) {
        (Kind::Literal, Kind::Text | Kind::Uuid | Kind::Time | Kind::Numeric(_)) => true,
        (Kind::Literal, _) => value.is_some_and(Expr::is_null),
        (Kind::Array(from), Kind::Array(to)) => fits(None, from, to),
        (Kind::Row(from), Kind::Row(to)) if from.name.is_empty() => {
            let values = value.map_or(Vec::new(), Expr::operands);
            let mut fields = from.fields.iter().zip(&to.fields).enumerate();
            from.fields.len() == to.fields.len()
                && fields.all(|(at, (from, to))| fits(values.get(at).copied(), &from.ty, &to.ty))
        }
        _ => {
            from.has_kind_of(to)
                || (from.width().is_some_and(|width| width != Width::Numeric)
                    && to.width().is_some())
        }
    }
}

impl Catalog {
    pub(super) fn declare(&mut self, call: &pg::FuncCall) -> Compiled<()> {
        let path = words(&call.funcname)?;
        let names: &[_] = match path[..] {
            ["ledgerline", "stream"] => {
                &["name", "partitions", "once_per_id", "repeats_are_harmless"]
            }
            ["ledgerline", "output"] => &["name", "partitions"],
            ["ledgerline", "ordered"] => &["name", "parent_columns"],
            _ => refuse!(
                Unsupported,
                "outside procedures, call only ledgerline.stream, ledgerline.ordered and ledgerline.output"
            ),
        };
        let arguments = arguments_by_name(call, names)?;
        let name = string_literal(required(arguments[0], "name")?)
            .ok_or_else(|| mistake!(WrongType, "write the name as a string"))?;
        let count = count(arguments[1], names[1])?;
        if path[1] == "stream" {
            let repeats_are_harmless = flag(arguments[3], names[3])?;
            return self.declare_stream(name, count, window(arguments[2])?, repeats_are_harmless);
        }
        let table = self.table(name)?;
        let table = &mut self.program.tables[table];
        if table.parent_columns.is_some() || table.output_partitions.is_some() {
            refuse!(Unsupported, "declare {name} once");
        }
        if path[1] == "ordered" {
            if count as usize >= table.key.len() {
                refuse!(NoKey, "give {name} a primary key with more columns than its parent has");
            }
            table.parent_columns = Some(count as usize);
            return Ok(());
        }
        let first = &table.row.fields[0];
        if !table.key.is_empty() || !first.not_null || !first.ty.is_scalar() {
            refuse!(
                Unsupported,
                "give the output {name} no key, and a first column that is a scalar and NOT NULL"
            );
        }
        table.output_partitions = Some(count);
        Ok(())
    }

    fn declare_stream(
        &mut self,
        name: &str,
        partitions: u32,
        once_per_id: Option<Duration>,
        repeats_are_harmless: bool,
    ) -> Compiled<()> {
        let Some(signature) =
            self.routines.get(name).filter(|signature| signature.result.is_none())
        else {
            refuse!(UnknownName, "create the procedure {name} before this, or correct the name");
        };
        if self.program.stream_named(name).is_some() {
            refuse!(Unsupported, "declare the stream {name} once");
        }
        let mut stream = Stream {
            name: name.into(),
            partitions,
            once_per_id,
            repeats_are_harmless,
            has_timers: false,
            inputs: Vec::new(),
            outputs: Vec::new(),
            id: None,
            tables: signature.tables.clone().into_iter().collect(),
            procedure: signature.routine.clone(),
            input_parameters: Vec::new(),
            output_parameters: Vec::new(),
            reason_parameter: None,
            assertions: signature.assertions.clone(),
        };
        for (number, parameter) in signature.parameters.iter().enumerate() {
            let written = &parameter.column.name;
            let member = Column {
                name: written.strip_prefix('_').unwrap_or(written).into(),
                ..parameter.column.clone()
            };
            let is_taken =
                |members: &[Column]| members.iter().any(|other| other.name == member.name);
            if (parameter.is_input && is_taken(&stream.inputs))
                || (parameter.is_output && is_taken(&stream.outputs))
            {
                refuse!(
                    AmbiguousName,
                    "rename {written}: two parameters of {name} are called {} in JSON",
                    member.name
                );
            }
            if parameter.is_input {
                if member.name == "id"
                    && matches!(
                        member.ty.kind,
                        Kind::Text | Kind::Integer | Kind::Bigint | Kind::Uuid
                    )
                {
                    stream.id = Some(stream.inputs.len());
                }
                stream.inputs.push(member.clone());
                stream.input_parameters.push(number);
            }
            match &*member.name {
                _ if !parameter.is_output => {}
                "reason"
                    if matches!(member.ty.kind, Kind::Text)
                        && stream.reason_parameter.is_none() =>
                {
                    stream.reason_parameter = Some(number)
                }
                "reason" => {
                    refuse!(WrongType, "give {name} one output called reason, of type text")
                }
                field if RESULT_FIELDS.contains(&field) => refuse!(
                    Unsupported,
                    "rename the output {written}, as results have a field {field} of their own"
                ),
                _ => {
                    stream.outputs.push(member);
                    stream.output_parameters.push(number);
                }
            }
        }
        if once_per_id.is_some() && stream.id.is_none() {
            refuse!(
                Unsupported,
                "for once_per_id, give {name} an input _id that is text, an integer or a UUID"
            );
        }
        self.program.streams.push(stream);
        Ok(())
    }

    fn check_timer(&mut self, timer: &TimerUse) -> Compiled<()> {
        let name = &timer.stream;
        let Some(stream) = self.program.stream_named(name) else {
            refuse!(UnknownName, "declare the stream {name}, or correct the name");
        };
        let stream = &mut self.program.streams[stream];
        stream.has_timers = true;
        let Some(values) = &timer.inputs else { return Ok(()) };
        let omitted = stream.inputs.get(values.len()..);
        if omitted.is_none_or(|omitted| omitted.iter().any(|input| input.default.is_none())) {
            refuse!(
                WrongType,
                "give the ROW a value for each input of {name} that has no DEFAULT, and no more than it has inputs"
            );
        }
        match values
            .iter()
            .zip(&stream.inputs)
            .find(|(value, input)| !fits(Some(&value.expr), &value.ty, &input.ty))
        {
            Some((value, input)) => refuse!(
                WrongType,
                "give {} a value of type {}, not {}",
                input.name,
                input.ty,
                value.ty
            ),
            None => Ok(()),
        }
    }

    pub(super) fn finish(mut self) -> Compiled<Program> {
        for (table, &line) in self.program.tables.iter().zip(&self.program.lines.tables) {
            if table.key.is_empty() && table.output_partitions.is_none() {
                return Err(mistake!(
                    NoKey,
                    "give {} a PRIMARY KEY, or make it an output",
                    table.row.name
                )
                .at(line));
            }
        }
        let uncalled =
            self.routines.iter().filter(|(name, _)| self.program.stream_named(name).is_none());
        if let Some(line) =
            uncalled.filter_map(|(_, signature)| signature.first_assertion_line).min()
        {
            return Err(mistake!(Unsupported, "use ASSERT only in a stream's procedure").at(line));
        }
        let timers = std::mem::take(&mut self.timers);
        for timer in &timers {
            self.check_timer(timer).map_err(|mistake| mistake.at(timer.line))?;
        }
        if let Some(first) = timers.first() {
            known::check_timer_names(&self.program.streams)
                .map_err(|mistake| mistake.at(first.line))?;
        }
        Ok(self.program)
    }
}
