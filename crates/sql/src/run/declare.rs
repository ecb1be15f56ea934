//! Statements on tables while rows are unknown: each notes what it could touch.

use super::conditions::Truth;
use super::{Frame, Interpreter, World, project};
use crate::code::{Access, Expr, Insert, OnConflict, Query, Routine, Statement};
use crate::outcome::Ran;
use crate::{Arena, Declared, Program, Row, Scope, Value};

pub(crate) struct Declarer<'a, 'd> {
    program: &'a Program,
    declared: &'d mut Declared<'a>,
}

fn is_known(values: &[Value]) -> bool {
    !values.iter().any(Value::is_unknown)
}

impl<'a, 'd> Declarer<'a, 'd> {
    /// Returns whether it reached the end of every path.
    pub fn run(
        program: &'a Program,
        procedure: &'a Routine,
        frame: &mut Frame<'a>,
        is_scheduled: bool,
        arena: &'a Arena,
        declared: &'d mut Declared<'a>,
    ) -> bool {
        let mut interpreter = Interpreter::new(Declarer { program, declared }, arena, is_scheduled);
        // Applying will meet the same error, unless the rows lead it to another first.
        interpreter.enter(procedure, frame).ok();
        !interpreter.is_exhausted()
    }

    /// Notes a whole primary key, or the start of one.
    #[inline]
    fn rows(&mut self, table: usize, key: Row<'a>, writes: bool) {
        let schema = &self.program.tables[table];
        if key.len() == schema.key.len() && is_known(key) {
            return self.declared.add_key(table, key, writes);
        }
        let parent =
            schema.parent_columns.map(|columns| &key[..columns]).filter(|key| is_known(key));
        let scope = parent.map_or(Scope::Table(table), |parent| Scope::Parent(table, parent));
        self.declared.add_scope(scope, writes);
    }

    fn entry(&mut self, index: usize, values: Row<'a>, writes: bool) {
        if !values.iter().any(Value::is_null) {
            let scope =
                if is_known(values) { Scope::Entry(index, values) } else { Scope::Index(index) };
            self.declared.add_scope(scope, writes);
        }
    }

    /// Notes the indexes whose entries a change may move. Only the row knows their old values.
    #[inline]
    fn moved_entries(&mut self, table: usize, assignments: Option<&[(usize, Expr)]>) {
        for index in self.program.moved_indexes(table, assignments) {
            self.declared.add_scope(Scope::Index(index), true);
        }
    }
}

impl<'a> Interpreter<'a, Declarer<'a, '_>> {
    /// Returns whether the query can find anything.
    fn query(&mut self, query: &'a Query, writes: bool, frame: &mut Frame<'a>) -> bool {
        for gate in &query.gates {
            if !matches!(self.truth(gate, frame), Ok(Truth::True | Truth::Unknown)) {
                return false;
            }
        }
        let program = self.world.program;
        let Ok(Some(key)) = self.key(program, query, frame) else { return false };
        if let Access::Index(index) = query.access {
            self.world.entry(index, key, false);
            self.world.declared.add_scope(Scope::Table(query.table), writes);
        } else {
            self.world.rows(query.table, key, writes);
        }
        true
    }

    fn insert(&mut self, insert: &'a Insert, frame: &mut Frame<'a>) -> Ran<'a, ()> {
        let program = self.world.program;
        let schema = &program.tables[insert.table];
        if schema.output_partitions.is_some() {
            self.world.declared.add_scope(Scope::Output(insert.table), true);
            return Ok(());
        }
        let row = self.values(&insert.values, frame)?;
        let key = project(row, &schema.key, self.arena)?;
        if key.iter().any(Value::is_null) {
            return Ok(());
        }
        self.world.rows(insert.table, key, true);
        for &index in &schema.indexes {
            self.world.entry(
                index,
                project(row, &program.indexes[index].columns, self.arena)?,
                true,
            );
        }
        if let OnConflict::Update { assignments, .. } = &insert.on_conflict {
            self.world.moved_entries(insert.table, Some(assignments));
        }
        Ok(())
    }
}

impl<'a> World<'a> for Declarer<'a, '_> {
    const DECLARES: bool = true;

    fn now(&self) -> Value<'a> {
        Value::Unknown
    }

    fn exists(
        this: &mut Interpreter<'a, Self>,
        query: &'a Query,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        this.query(query, false, frame);
        Ok(Value::Unknown)
    }

    fn select_all(
        this: &mut Interpreter<'a, Self>,
        query: &'a Query,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        Self::exists(this, query, frame)
    }

    #[inline]
    fn touch(
        this: &mut Interpreter<'a, Self>,
        statement: &'a Statement,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Option<Value<'a>>> {
        match statement {
            Statement::Select(query, _) => drop(this.query(query, false, frame)),
            Statement::Insert(insert, _) => this.insert(insert, frame)?,
            Statement::Change(query, assignments, _) => {
                if this.query(query, true, frame) {
                    this.world.moved_entries(query.table, assignments.as_deref());
                }
            }
            Statement::Timer { stream, name, .. } => {
                if let Value::Text(name) = this.value(name, frame)? {
                    let stream = this.world.program.stream_named(stream).expect("it was checked");
                    this.world.declared.add_scope(Scope::Timer(stream, name), true);
                }
                return Ok(None);
            }
            _ => unreachable!("it touches no table"),
        }
        for variable in statement.targets() {
            frame[variable] = Value::Unknown;
        }
        Ok(Some(Value::Unknown))
    }
}
