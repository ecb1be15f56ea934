//! `CREATE PROCEDURE` and `CREATE FUNCTION`.

use std::collections::BTreeMap;
use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, FunctionParameterMode as Mode};

use super::Catalog;
use super::names::is_built_in_routine;
use super::scope::{Place, Translator};
use super::syntax::{Tokens, nodes, present, unqualified};
use crate::code::{Check, Routine, Statement};
use crate::diagnostic::{Compiled, refuse};
use crate::{Column, Kind, Type};

/// PostgreSQL's limit.
const MAX_PARAMETERS: usize = 100;

pub(super) struct Parameter {
    pub column: Column,
    pub is_input: bool,
    pub is_output: bool,
    /// How deep its default nests, with the checks of its domain.
    pub default_depth: usize,
}

/// A routine, and what its callers need to know.
pub(super) struct Signature {
    pub routine: Arc<Routine>,
    pub parameters: Vec<Parameter>,
    /// A function's type.
    pub result: Option<Type>,
    pub is_immutable: bool,
    pub reads_context: bool,
    pub depth: usize,
    pub tables: BTreeMap<usize, bool>,
    pub assertions: Vec<Check>,
    pub first_assertion_line: Option<usize>,
}

/// The text after `AS`, and whether it is `IMMUTABLE`.
fn source(written: &pg::CreateFunctionStmt) -> Compiled<(&str, bool)> {
    let mut options = Vec::new();
    let mut body = None;
    for option in nodes!(written.options, DefElem)? {
        match (&*option.defname, option.arg.as_ref().and_then(|value| value.node.as_ref())) {
            ("as", Some(NodeEnum::List(parts))) if body.is_none() => {
                body = Some(unqualified(&parts.items)?)
            }
            (name, Some(NodeEnum::String(value))) => options.push((name, &*value.sval)),
            (name, _) => options.push((name, "")),
        }
    }
    options.sort_unstable();
    let is_supported = match options[..] {
        [("language", "plpgsql")] => true,
        [("language", "plpgsql"), ("volatility", "immutable")] => !written.is_procedure,
        _ => false,
    };
    match body {
        Some(body) if is_supported && !written.replace => Ok((body, options.len() == 2)),
        _ => refuse!(
            Unsupported,
            "write LANGUAGE plpgsql AS $$…$$, without OR REPLACE or any option but a function's IMMUTABLE"
        ),
    }
}

impl Catalog {
    fn signature_type(&self, written: &Option<pg::TypeName>) -> Compiled<Type> {
        let written = present(written)?;
        if !written.typmods.is_empty() {
            refuse!(
                Unsupported,
                "use a domain, as PostgreSQL ignores (p,s) in a parameter or a return type"
            );
        }
        self.resolve_type(written)
    }

    fn parameters(&self, written: &pg::CreateFunctionStmt) -> Compiled<Vec<Parameter>> {
        let mut parameters: Vec<Parameter> = Vec::new();
        for parameter in nodes!(written.parameters, FunctionParameter)? {
            let name = &parameter.name;
            let (is_input, is_output) = match parameter.mode() {
                Mode::FuncParamIn | Mode::FuncParamDefault => (true, false),
                Mode::FuncParamOut if written.is_procedure => (false, true),
                Mode::FuncParamInout if written.is_procedure => (true, true),
                _ => refuse!(
                    Unsupported,
                    "make {name} an IN parameter, or in a procedure OUT or INOUT"
                ),
            };
            if name.is_empty()
                || parameters.len() == MAX_PARAMETERS
                || parameters.iter().any(|other| other.column.name == *name)
            {
                refuse!(
                    Unsupported,
                    "define at most {MAX_PARAMETERS} parameters, each with a name of its own"
                );
            }
            let mut column = Column::new(name, self.signature_type(&parameter.arg_type)?);
            let mut default_depth = 0;
            match &parameter.defexpr {
                Some(_) if !is_input => refuse!(Syntax, "give the output {name} no DEFAULT"),
                Some(default) => {
                    let (default, depth) = Translator::constant(self, default, &column.ty, false)?;
                    (column.default, default_depth) = (Some(default), depth);
                }
                None if parameters.iter().any(|other| other.column.default.is_some()) => {
                    refuse!(Syntax, "move {name} before the parameters that have a DEFAULT")
                }
                None => {}
            }
            parameters.push(Parameter { column, is_input, is_output, default_depth });
        }
        Ok(parameters)
    }

    pub(super) fn define_routine(
        &mut self,
        written: &pg::CreateFunctionStmt,
        statement: &Tokens,
    ) -> Compiled<()> {
        let name = unqualified(&written.funcname)?;
        if self.routines.contains_key(name) || is_built_in_routine(name) {
            refuse!(
                Unsupported,
                "choose another name than {name}, which this file or PostgreSQL has given a routine"
            );
        }
        let (body, is_immutable) = source(written)?;
        let parameters = self.parameters(written)?;
        let mut translator = Translator::new(
            self,
            if written.is_procedure { Place::Procedure } else { Place::Function },
        );
        translator.name = name;
        translator.result = (!written.is_procedure)
            .then(|| self.signature_type(&written.return_type))
            .transpose()?;
        for parameter in &parameters {
            translator.add_variable(&parameter.column.name, Some(parameter.column.ty.clone()));
        }
        let inputs = translator
            .variables
            .iter()
            .filter(|variable| parameters[variable.slot].is_input)
            .cloned()
            .collect();
        translator.found = translator.add_variable("found", Some(Kind::Boolean.into()));
        let after_as = statement.rest().windows(2).rfind(|pair| pair[0].is("as"));
        let mut tokens =
            Tokens::scan(body, after_as.map_or(statement.line(), |pair| pair[1].line))?;
        let mut body = translator.body(&mut tokens, inputs)?;
        if !written.is_procedure {
            body.push(Statement::Raise {
                reason: "function_executed_no_return_statement".into(),
                detail: None,
            });
        }
        let Translator {
            frame_size,
            reads_time,
            reads_context,
            result,
            deepest,
            tables,
            assertions,
            first_assertion_line,
            timers,
            ..
        } = translator;
        let parameter_types = parameters.iter().map(|each| each.column.ty.clone()).collect();
        let routine = Arc::new(Routine {
            parameters: parameters.len(),
            parameter_types,
            frame_size,
            body,
            reads_time,
        });
        let signature = Signature {
            routine,
            parameters,
            result,
            is_immutable,
            reads_context,
            depth: deepest,
            tables,
            assertions,
            first_assertion_line,
        };
        self.timers.extend(timers);
        self.routines.insert(name.into(), signature);
        Ok(())
    }
}
