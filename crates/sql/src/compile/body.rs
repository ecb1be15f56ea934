//! Parses PL/pgSQL's statements over PostgreSQL's tokens. Each query and expression in them goes to
//! PostgreSQL's parser.

use pg_query::NodeEnum;

use super::conversions::{Coercion, refuses_null};
use super::expressions::record;
use super::scope::{Place, Translator, Typed, Variable};
use super::syntax::{Tokens, parse, present, string_literal};
use super::writes::Targets;
use crate::code::{Check, Expr, List, Loop, Sequence, Statement, Target};
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Kind, Type, Value};

fn whole(variable: usize) -> Target {
    Target { variable, field: None }
}

fn string(tokens: &Tokens) -> Compiled<String> {
    let text = string_literal(&tokens.expression("")?).map(String::from);
    text.ok_or_else(|| mistake!(Unsupported, "write a string literal here"))
}

impl Translator<'_> {
    /// A routine's block. `inputs` are the variables that an `ASSERT` may use.
    pub fn body(&mut self, tokens: &mut Tokens, inputs: Vec<Variable>) -> Compiled<Vec<Statement>> {
        let mut statements = Vec::new();
        let outer = self.variables.len();
        if tokens.take("declare") {
            while !tokens.is_at(&["begin"]) {
                let line = tokens.line();
                statements
                    .extend(self.declaration(tokens, outer).map_err(|mistake| mistake.at(line))?);
            }
        }
        tokens.expect("begin")?;
        while tokens.is_at(&["assert"]) && self.place == Place::Procedure {
            let line = tokens.line();
            self.first_assertion_line.get_or_insert(line);
            self.assertion(tokens, &inputs, outer).map_err(|mistake| mistake.at(line))?;
        }
        statements.extend(self.statements(tokens)?);
        tokens.expect("end")?;
        tokens.take(";");
        if !tokens.rest().is_empty() {
            return Err(mistake!(Syntax, "end the body after its END").at(tokens.line()));
        }
        Ok(statements)
    }

    fn declaration(&mut self, tokens: &mut Tokens, outer: usize) -> Compiled<Option<Statement>> {
        let name = tokens.name()?;
        if self.variables[outer..].iter().any(|variable| variable.name == name) {
            refuse!(Syntax, "declare {name} once");
        }
        let mut written = tokens.take_until(&[":=", "=", "default"]);
        let ty = match written.rest() {
            [word] if word.is("record") => None,
            [_, percent, word] if percent.is("%") && word.is("rowtype") => Some(
                Kind::Row(
                    self.catalog.program.tables[self.catalog.table(&written.name()?)?].row.clone(),
                )
                .into(),
            ),
            words
                if words.iter().any(|word| {
                    ["constant", "alias", "cursor", "not", "%"].iter().any(|option| word.is(option))
                }) =>
            {
                refuse!(Unsupported, "declare a variable as: name type [:= expression]")
            }
            _ => match written.expression("NULL::")?.node {
                Some(NodeEnum::TypeCast(cast))
                    if matches!(present(&cast.arg)?.node, Some(NodeEnum::AConst(_))) =>
                {
                    Some(self.catalog.resolve_type(present(&cast.type_name)?)?)
                }
                _ => refuse!(Syntax, "give {name} a type"),
            },
        };
        let is_initialised = tokens.take(":=") || tokens.take("=") || tokens.take("default");
        let value = match &ty {
            Some(ty) if is_initialised => Some(self.value_until(tokens, &[], ty)?),
            Some(ty) if refuses_null(ty) => {
                Some(self.coerce(Typed::new(Expr::NULL, Kind::Literal), ty, Coercion::Variable)?)
            }
            None if is_initialised => {
                refuse!(Unsupported, "use a record only for a FOR over a query")
            }
            _ => None,
        };
        tokens.expect(";")?;
        // Variables start as NULL, so none may take a slot that an initialiser has used.
        let slot = self.add_variable(&name, ty);
        self.reach(0)?;
        Ok(value.map(|value| Statement::Assign(whole(slot), value)))
    }

    fn assertion(
        &mut self,
        tokens: &mut Tokens,
        inputs: &[Variable],
        outer: usize,
    ) -> Compiled<()> {
        tokens.expect("assert")?;
        let written = tokens.take_until(&[","]);
        let detail = if tokens.take(",") {
            string(&tokens.take_until(&[]))?
        } else {
            format!("{} is not true", written.text()?)
        };
        tokens.expect(";")?;
        let free_slot = self.free_slot;
        let read_context = std::mem::take(&mut self.reads_context);
        let condition =
            self.standalone(&written.expression("")?, &Kind::Boolean.into(), Coercion::Implicit)?;
        self.free_slot = free_slot;
        let is_input = |variable: &Variable| inputs.iter().any(|input| input.slot == variable.slot);
        let mut others = self.variables[..outer]
            .iter()
            .filter(|variable| !is_input(variable))
            .chain(&self.variables[outer..]);
        if others.any(|variable| condition.reads(variable.slot))
            || std::mem::replace(&mut self.reads_context, read_context)
            || condition.any(&|expr| matches!(expr, Expr::Exists(_)))
        {
            refuse!(Unsupported, "use only the procedure's inputs in an ASSERT");
        }
        self.assertions.push(Check {
            name: detail,
            shortcut: None,
            condition,
            frame_size: self.frame_size,
        });
        Ok(())
    }

    /// The expression before a semicolon or one of the words.
    fn value_until(&mut self, tokens: &mut Tokens, words: &[&str], ty: &Type) -> Compiled<Expr> {
        self.standalone(&tokens.take_until(words).expression("")?, ty, Coercion::Variable)
    }

    fn statements(&mut self, tokens: &mut Tokens) -> Compiled<Vec<Statement>> {
        let mut statements = Vec::new();
        while !tokens.rest().is_empty() && !tokens.is_at(&["end", "else", "elsif", "elseif"]) {
            let line = tokens.line();
            let free_slot = self.free_slot;
            self.nested(|this| this.statement(tokens, &mut statements))
                .map_err(|mistake| mistake.at(line))?;
            self.free_slot = free_slot;
        }
        Ok(statements)
    }

    fn statement(&mut self, tokens: &mut Tokens, statements: &mut Vec<Statement>) -> Compiled<()> {
        let line = tokens.line();
        let assigns = tokens
            .rest()
            .get(1)
            .is_some_and(|second| [":=", "=", ".", "["].iter().any(|sign| second.is(sign)));
        let first = tokens.rest()[0].text.to_ascii_lowercase();
        let statement = match &*first {
            _ if assigns => {
                let (target, ty) = self.written_target(tokens)?;
                if !tokens.take(":=") && !tokens.take("=") {
                    refuse!(Unsupported, "assign only to a variable or to one of its fields");
                }
                Statement::Assign(target, self.value_until(tokens, &[], &ty)?)
            }
            "null" => return tokens.expect("null").and_then(|()| tokens.expect(";")),
            "if" => self.branches(tokens)?,
            "for" | "foreach" => return self.repeat(tokens, statements),
            "exit" | "continue" => self.jump(tokens)?,
            "raise" => self.raise(tokens)?,
            "return" => {
                tokens.take_count(1);
                Statement::Return(
                    self.result.clone().map(|ty| self.value_until(tokens, &[], &ty)).transpose()?,
                )
            }
            "call" => match tokens.take_until(&[]).parse("")? {
                NodeEnum::CallStmt(call) => {
                    // PostgreSQL allows no subquery in an argument.
                    self.is_in_query = true;
                    let call = self.procedure_call(present(&call.funccall)?, line)?;
                    self.is_in_query = false;
                    call
                }
                _ => refuse!(Syntax, "write CALL procedure(arguments)"),
            },
            "select" | "insert" | "update" | "delete" => self.query(tokens.take_until(&[]))?,
            "assert" => refuse!(
                Unsupported,
                "put ASSERTs first in a stream's procedure, or use IF and RAISE"
            ),
            "while" | "loop" | "case" | "begin" | "declare" | "exception" | "perform"
            | "execute" | "get" | "open" | "fetch" | "move" | "close" | "commit" | "rollback"
            | "<<" => refuse!(Unsupported, "do without {}", first.to_uppercase()),
            _ => {
                tokens.take_until(&[]).parse("")?;
                refuse!(Unsupported, "do without {:.40}", first.to_uppercase())
            }
        };
        statements.push(self.planned(statement));
        tokens.expect(";")
    }

    /// The statement, or its failure if one of its constants fails.
    fn planned(&mut self, statement: Statement) -> Statement {
        let Some(failure) = self.failure.take() else { return statement };
        Statement::Assign(whole(self.temporary()), failure)
    }

    fn written_target(&mut self, tokens: &mut Tokens) -> Compiled<(Target, Type)> {
        let name = tokens.name()?;
        let field = tokens.take(".").then(|| tokens.name()).transpose()?;
        self.target(&name, field.as_deref())
    }

    fn written_targets(&mut self, tokens: &mut Tokens, strict: bool) -> Compiled<Targets> {
        let mut all = vec![self.written_target(tokens)?];
        while tokens.take(",") {
            all.push(self.written_target(tokens)?);
        }
        Ok(Targets { strict, all })
    }

    fn query(&mut self, mut tokens: Tokens) -> Compiled<Statement> {
        let skipped = if tokens.is_at(&["insert"]) { 2 } else { 0 };
        let into = tokens.rest().iter().skip(skipped).position(|token| token.is("into"));
        tokens.text()?;
        let before = tokens.take_count(into.map_or(0, |position| position + skipped));
        let mut targets = None;
        if tokens.take("into") {
            let strict = tokens.take("strict");
            targets = Some(self.written_targets(&mut tokens, strict)?);
        }
        self.table_statement(&parse(&format!("{} {}", before.text()?, tokens.text()?))?, targets)
    }

    fn choice(&self, condition: Expr, arms: [Vec<Statement>; 2]) -> Statement {
        let assigned = Statement::assigned(arms.iter().flatten(), self.found);
        Statement::If { condition, arms, assigned }
    }

    /// From an `IF` or an `ELSIF` to `END IF`.
    fn branches(&mut self, tokens: &mut Tokens) -> Compiled<Statement> {
        let line = tokens.line();
        tokens.take_count(1);
        let condition = self
            .value_until(tokens, &["then"], &Kind::Boolean.into())
            .map_err(|mistake| mistake.at(line))?;
        tokens.expect("then")?;
        let then = self.statements(tokens)?;
        if tokens.is_at(&["elsif", "elseif"]) {
            let otherwise = self.nested(|this| this.branches(tokens))?;
            return Ok(self.choice(condition, [then, vec![otherwise]]));
        }
        let otherwise = if tokens.take("else") { self.statements(tokens)? } else { Vec::new() };
        tokens.expect("end")?;
        tokens.expect("if")?;
        Ok(self.choice(condition, [then, otherwise]))
    }

    fn jump(&mut self, tokens: &mut Tokens) -> Compiled<Statement> {
        let jump = if tokens.take_count(1).is_at(&["exit"]) {
            Statement::Exit
        } else {
            Statement::Continue
        };
        if self.loops == 0 {
            refuse!(Syntax, "use EXIT and CONTINUE only in a loop");
        }
        if !tokens.take("when") {
            return Ok(jump);
        }
        let condition = self.value_until(tokens, &[], &Kind::Boolean.into())?;
        Ok(self.choice(condition, [vec![jump], Vec::new()]))
    }

    fn raise(&mut self, tokens: &mut Tokens) -> Compiled<Statement> {
        let usage = || {
            mistake!(
                Unsupported,
                "write RAISE EXCEPTION 'reason' [USING DETAIL = text], with a reason of a-z, 0-9 and _"
            )
        };
        tokens.take_count(1);
        if !tokens.take("exception") {
            return Err(usage());
        }
        let is_reason = |reason: &String| {
            !reason.is_empty()
                && reason.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        let written =
            Some(tokens.take_until(&["using"])).filter(|written| written.rest().len() == 1);
        let reason = written
            .and_then(|written| string(&written).ok())
            .filter(is_reason)
            .ok_or_else(usage)?;
        let mut detail = None;
        if tokens.take("using") {
            if !(tokens.take("detail") && (tokens.take("=") || tokens.take(":="))) {
                return Err(usage());
            }
            detail = Some(self.value_until(tokens, &[","], &Kind::Text.into())?);
        }
        if tokens.is_at(&[","]) { Err(usage()) } else { Ok(Statement::Raise { reason, detail }) }
    }

    fn repeat(&mut self, tokens: &mut Tokens, statements: &mut Vec<Statement>) -> Compiled<()> {
        let is_foreach = tokens.take_count(1).is_at(&["foreach"]);
        let mut names = tokens.take_until(&["in"]);
        tokens.expect("in")?;
        let outer = self.variables.len();
        let mut body = Vec::new();
        let mut if_empty = Vec::new();
        let (over, item) = if is_foreach {
            tokens.expect("array")?;
            let (target, ty) = self.written_target(&mut names)?;
            let array = self.expression(&tokens.take_until(&["loop"]).expression("")?)?;
            let Kind::Array(element) = &array.ty.kind else {
                refuse!(WrongType, "give FOREACH an array, not {}", array.ty)
            };
            let item = self.temporary();
            body.push(Statement::Assign(
                target,
                self.coerce(
                    Typed::new(Expr::Variable(item), (**element).clone()),
                    &ty,
                    Coercion::Variable,
                )?,
            ));
            (Sequence::Array(array.expr), item)
        } else if tokens.is_at(&["select"]) {
            self.query_loop(&mut names, &tokens.take_until(&["loop"]), &mut body, &mut if_empty)?
        } else {
            let reverse = tokens.take("reverse");
            let first = self.value_until(tokens, &["..", "loop"], &Kind::Integer.into())?;
            tokens.expect("..")?;
            let last = self.value_until(tokens, &["by", "loop"], &Kind::Integer.into())?;
            (
                Sequence::Range { bounds: [first, last], reverse },
                self.add_variable(&names.name()?, Some(Kind::Integer.into())),
            )
        };
        if !names.rest().is_empty() || tokens.is_at(&["by"]) {
            refuse!(Unsupported, "give the loop one variable, without SLICE or BY");
        }
        let failure = self.failure.take();
        tokens.expect("loop")?;
        self.loops += 1;
        body.extend(self.nested(|this| this.statements(tokens))?);
        self.loops -= 1;
        self.variables.truncate(outer);
        ["end", "loop", ";"].into_iter().try_for_each(|word| tokens.expect(word))?;
        let assigned = Statement::assigned(body.iter(), self.found);
        self.failure = failure;
        statements.push(self.planned(Statement::Loop(Box::new(Loop {
            over,
            item,
            body,
            assigned,
        }))));
        if !if_empty.is_empty() {
            statements.push(self.choice(Expr::Variable(self.found), [Vec::new(), if_empty]));
        }
        Ok(())
    }

    /// Begins the loop's body with the assignment of a row. Without any rows, PostgreSQL assigns NULLs.
    fn query_loop(
        &mut self,
        names: &mut Tokens,
        text: &Tokens,
        body: &mut Vec<Statement>,
        if_empty: &mut Vec<Statement>,
    ) -> Compiled<(Sequence, usize)> {
        let NodeEnum::SelectStmt(select) = text.parse("")? else {
            refuse!(Syntax, "loop over a SELECT")
        };
        let (mut query, shape) = self.select(&select, true)?;
        let name = names.clone().name()?;
        if self.variable(&name).is_some_and(|variable| variable.ty.is_none()) {
            names.take_count(1);
            if self.catalog.is_new {
                shape.check_field_names()?;
            }
            if matches!(query.list, List::Whole) {
                query.list = List::Items(
                    shape.positions.iter().map(|&column| Expr::Member(query.row, column)).collect(),
                );
            }
            let mut fields = shape.columns.fields.clone();
            for field in fields.iter_mut().filter(|field| matches!(field.ty.kind, Kind::Literal)) {
                field.ty = Kind::Text.into();
            }
            return Ok((
                Sequence::Query(Box::new(query)),
                self.add_variable(&name, Some(Kind::Row(record(fields)?).into())),
            ));
        }
        let targets = self.written_targets(names, false)?;
        if targets
            .all
            .iter()
            .any(|(_, ty)| matches!(&ty.kind, Kind::Row(row) if row.name.is_empty()))
        {
            refuse!(Unsupported, "give the inner loop a record of its own");
        }
        let into = self.destination(targets, &shape)?;
        body.extend(
            into.assignments.into_iter().map(|(target, value)| Statement::Assign(target, value)),
        );
        if_empty.push(Statement::Assign(
            whole(into.result),
            Expr::Row(vec![Expr::Constant(Value::Null); into.width]),
        ));
        if_empty.extend(body.iter().cloned());
        Ok((Sequence::Query(Box::new(query)), into.result))
    }
}
