//! Calls of the file's routines, and of those that set and cancel timers.

use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};

use super::builtins::is_plain;
use super::conversions::Coercion;
use super::routines::Signature;
use super::scope::{Place, Translator, Typed};
use super::streams::TimerUse;
use super::syntax::{present, string_literal, words};
use crate::Kind;
use crate::code::{Expr, Statement, Target};
use crate::diagnostic::{Compiled, mistake, refuse};

/// A call that is run while compiling may take as long as an event.
const FOLDING_WORK: usize = 20_000;

/// The argument of each parameter, by position or by name.
pub(super) fn arguments_by_name<'n>(
    call: &'n pg::FuncCall,
    names: &[&str],
) -> Compiled<Vec<Option<&'n Node>>> {
    if !is_plain(call) || call.agg_star {
        refuse!(Unsupported, "give the call only arguments");
    }
    let mut arguments = vec![None; names.len()];
    let mut has_named = false;
    for (position, argument) in call.args.iter().enumerate() {
        let (position, value) = match &argument.node {
            Some(NodeEnum::NamedArgExpr(named)) => {
                has_named = true;
                let position = names.iter().position(|name| *name == named.name);
                let unknown = || {
                    mistake!(
                        UnknownName,
                        "correct {}: the parameters are {}",
                        named.name,
                        names.join(", ")
                    )
                };
                (position.ok_or_else(unknown)?, &**present(&named.arg)?)
            }
            _ if has_named => refuse!(Syntax, "put positional arguments before named ones"),
            _ => (position, argument),
        };
        match arguments.get_mut(position) {
            Some(slot @ None) => *slot = Some(value),
            _ => refuse!(WrongType, "give one argument for each parameter: {}", names.join(", ")),
        }
    }
    Ok(arguments)
}

pub(super) fn required<'n>(argument: Option<&'n Node>, name: &str) -> Compiled<&'n Node> {
    argument.ok_or_else(|| mistake!(WrongType, "give an argument for {name}"))
}

impl<'c> Translator<'c> {
    fn callee(&mut self, name: &str) -> Compiled<&'c Signature> {
        let Some(callee) = self.catalog.routines.get(name) else {
            if name == self.name {
                refuse!(Unsupported, "use a loop in place of recursion");
            }
            refuse!(UnknownName, "create {name} before this, or correct the name");
        };
        if callee.first_assertion_line.is_some() {
            refuse!(
                Unsupported,
                "do not call {name}, as only a stream's events may meet its ASSERTs"
            );
        }
        self.reach(callee.depth + 2)?;
        self.reads_context |= callee.reads_context;
        self.reads_time |= callee.routine.reads_time;
        for (&table, &writes) in &callee.tables {
            *self.tables.entry(table).or_default() |= writes;
        }
        Ok(callee)
    }

    fn arguments<'n>(
        &mut self,
        callee: &Signature,
        call: &'n pg::FuncCall,
    ) -> Compiled<(Vec<Expr>, Vec<Option<&'n Node>>)> {
        let names: Vec<_> =
            callee.parameters.iter().map(|parameter| &*parameter.column.name).collect();
        let written = arguments_by_name(call, &names)?;
        let arguments = callee.parameters.iter().zip(&written).map(|(parameter, &argument)| {
            let column = &parameter.column;
            match (argument, &column.default) {
                (None, Some(default)) if !parameter.is_output => {
                    if self.catalog.is_new {
                        self.reach(parameter.default_depth)?;
                    }
                    self.catalog.copy(default)
                }
                _ if !parameter.is_input => Ok(Expr::NULL),
                _ => {
                    self.coerced(required(argument, &column.name)?, &column.ty, Coercion::Implicit)
                }
            }
        });
        Ok((arguments.collect::<Compiled<_>>()?, written))
    }

    pub fn own_function(&mut self, name: &str, call: &pg::FuncCall) -> Compiled<Typed> {
        let callee = self.callee(name)?;
        let Some(result) = &callee.result else {
            refuse!(WrongType, "use CALL, as {name} is a procedure")
        };
        let (arguments, _) = self.arguments(callee, call)?;
        let is_constant =
            callee.is_immutable && !callee.reads_context && arguments.iter().all(Expr::is_constant);
        let call = Expr::Call(callee.routine.clone(), arguments);
        if !is_constant {
            return Ok(Typed::new(call, result.clone()));
        }
        self.catalog.spend(FOLDING_WORK)?;
        Ok(Typed::new(self.evaluated(call), result.clone()))
    }

    pub fn procedure_call(&mut self, call: &pg::FuncCall, line: usize) -> Compiled<Statement> {
        if self.place != Place::Procedure {
            refuse!(Unsupported, "move the CALL to a procedure");
        }
        let name = match words(&call.funcname)?[..] {
            ["ledgerline", "set_timer"] => {
                return self.timer(call, &["stream", "name", "due", "arguments"], line);
            }
            ["ledgerline", "cancel_timer"] => return self.timer(call, &["stream", "name"], line),
            [name] => name,
            _ => refuse!(
                Unsupported,
                "call one of the file's procedures, ledgerline.set_timer or ledgerline.cancel_timer"
            ),
        };
        let callee = self.callee(name)?;
        if callee.result.is_some() {
            refuse!(WrongType, "use {name} in an expression, as it is a function");
        }
        let (arguments, written) = self.arguments(callee, call)?;
        let mut outputs = Vec::new();
        for (number, parameter) in
            callee.parameters.iter().enumerate().filter(|(_, parameter)| parameter.is_output)
        {
            let column = &parameter.column;
            let variable = match &required(written[number], &column.name)?.node {
                Some(NodeEnum::ColumnRef(reference))
                    if let [name] = words(&reference.fields)?[..] =>
                {
                    Some(self.target(name, None)?)
                }
                _ => None,
            };
            let Some((Target { variable, .. }, ty)) = variable.filter(|(_, ty)| ty.is(&column.ty))
            else {
                refuse!(
                    WrongType,
                    "give the output {} a variable of type {}",
                    column.name,
                    column.ty
                );
            };
            outputs.push((
                number,
                variable,
                self.conversions(&column.ty, &ty, Coercion::Variable)?,
            ));
        }
        Ok(Statement::Call { procedure: callee.routine.clone(), arguments, outputs })
    }

    fn timer(&mut self, call: &pg::FuncCall, names: &[&str], line: usize) -> Compiled<Statement> {
        let written = arguments_by_name(call, names)?.into_iter().zip(names);
        let written: Vec<_> =
            written.map(|(argument, name)| required(argument, name)).collect::<Compiled<_>>()?;
        let stream = string_literal(written[0])
            .ok_or_else(|| mistake!(Unsupported, "name the stream with a literal"))?;
        let name = self.coerced(written[1], &Kind::Text.into(), Coercion::Implicit)?;
        let mut inputs = None;
        let mut setting = None;
        if let [_, _, due, row] = written[..] {
            let Some(NodeEnum::RowExpr(row)) = &row.node else {
                refuse!(Unsupported, "write the event as ROW(inputs)")
            };
            let due = self.coerced(due, &Kind::Time.into(), Coercion::Implicit)?;
            let values = inputs.insert(self.expressions(&row.args)?);
            setting = Some((due, values.iter().map(|value| value.expr.clone()).collect()));
        }
        self.timers.push(TimerUse { stream: stream.into(), inputs, line });
        Ok(Statement::Timer { stream: stream.into(), name, setting, line })
    }
}
