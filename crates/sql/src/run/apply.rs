//! Statements on tables, with PostgreSQL's order of checks: `NOT NULL`, then `CHECK`s by name, then
//! the primary key, then unique indexes, all at each write.

use std::cmp::Ordering;
use std::ops::Bound;

use smallvec::SmallVec;

use super::expressions::extreme;
use super::{Flat, Frame, Interpreter, World, project};
use crate::code::{
    Access, Aggregate, Arithmetic, Binary, Destination, Expr, Insert, List, OnConflict, Query,
    Routine, Statement,
};
use crate::outcome::{Ran, Stop};
use crate::value::NULLS;
use crate::{Arena, Program, Refusal, Row, Rows, Scan, Slot, TableSchema, Value, json};

const MAX_SCANNED_ROWS: usize = 1000;

pub(crate) struct Applier<'a, 'r, R> {
    pub(super) program: &'a Program,
    pub(super) rows: &'r mut R,
}

impl<'a, 'r, R: Rows<'a>> Applier<'a, 'r, R> {
    pub fn run(
        program: &'a Program,
        (procedure, flat): (&'a Routine, Option<&'a Flat<'a>>),
        frame: &mut Frame<'a>,
        is_scheduled: bool,
        arena: &'a Arena,
        rows: &'r mut R,
    ) -> Result<(), Refusal<'a>> {
        let mut interpreter = Interpreter::new(Applier { program, rows }, arena, is_scheduled);
        let ended = match flat {
            Some(flat) => interpreter.run_flat(flat, frame),
            None => interpreter.enter(procedure, frame),
        };
        ended.map_err(|stop| Refusal { reason: stop.0, detail: interpreter.detail.map(Into::into) })
    }

    #[inline]
    pub(super) fn slot(&mut self, table: usize, key: Row<'a>) -> Ran<'a, Slot> {
        self.rows.look_up(table, key).map_err(Stop)
    }
}

impl<'a, R: Rows<'a>> Interpreter<'a, Applier<'a, '_, R>> {
    /// Most lists are empty, and cost no call.
    #[inline(always)]
    fn all_true(&mut self, conditions: &'a [Expr], frame: &mut Frame<'a>) -> Ran<'a, bool> {
        if conditions.is_empty() { Ok(true) } else { self.each_true(conditions, frame) }
    }

    #[inline(never)]
    fn each_true(&mut self, conditions: &'a [Expr], frame: &mut Frame<'a>) -> Ran<'a, bool> {
        for condition in conditions {
            if !self.is_true(condition, frame)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits up to `most` rows of a query, each in the query's variable, and counts them.
    #[inline]
    fn visit(
        &mut self,
        query: &'a Query,
        most: usize,
        frame: &mut Frame<'a>,
        mut visitor: impl FnMut(&mut Self, Row<'a>, Option<Slot>, &mut Frame<'a>) -> Ran<'a, ()>,
    ) -> Ran<'a, usize> {
        if most == 0 || !self.all_true(&query.gates, frame)? {
            return Ok(0);
        }
        let Some(key) = self.key(self.world.program, query, frame)? else { return Ok(0) };
        let mut consider = |this: &mut Self, row, slot, frame: &mut Frame<'a>| {
            frame[query.row] = Value::Row(row);
            let matches = this.all_true(&query.filters, frame)?;
            if matches {
                visitor(this, row, slot, frame)?;
            }
            Ok(usize::from(matches))
        };
        let index = match query.access {
            Access::Key => {
                let slot = self.world.slot(query.table, key)?;
                return self
                    .world
                    .rows
                    .read(slot)
                    .map_or(Ok(0), |row| consider(self, row, Some(slot), frame));
            }
            Access::Parent => None,
            Access::Index(index) => Some(index),
        };
        let mut bounds = [Bound::Unbounded; 2];
        for (side, inward) in [Ordering::Greater, Ordering::Less].into_iter().enumerate() {
            for (expr, is_inclusive) in &query.bounds[side] {
                let value = self.value(expr, frame)?;
                if value.is_null() {
                    return Ok(0);
                }
                let is_tighter = match bounds[side] {
                    Bound::Unbounded => true,
                    Bound::Included(held) => value.compare(&held) != Some(inward.reverse()),
                    Bound::Excluded(held) => value.compare(&held) == Some(inward),
                };
                if is_tighter {
                    bounds[side] =
                        if *is_inclusive { Bound::Included(value) } else { Bound::Excluded(value) };
                }
            }
        }
        let scan =
            Scan { table: query.table, index, prefix: key, bounds, descending: query.descending };
        let mut last = None;
        let mut visited = 0;
        for scanned in 0.. {
            let Some(row) = self.world.rows.next(&scan, last).map_err(Stop)? else { break };
            if scanned == MAX_SCANNED_ROWS {
                return Err(Stop::TOO_LARGE);
            }
            visited += consider(self, row, None, frame)?;
            if visited == most {
                break;
            }
            last = Some(row);
        }
        Ok(visited)
    }

    /// Hands over up to `most` of a query's results, and counts them.
    #[inline]
    fn select(
        &mut self,
        query: &'a Query,
        mut most: usize,
        frame: &mut Frame<'a>,
        mut take: impl FnMut(Row<'a>),
    ) -> Ran<'a, usize> {
        if let Some(limit) = &query.limit
            && let Value::Int(limit) = self.value(limit, frame)?
        {
            let limit =
                usize::try_from(limit).map_err(|_| Stop("invalid_row_count_in_limit_clause"))?;
            most = most.min(limit);
        }
        match &query.list {
            List::Aggregates(aggregates) if most > 0 => {
                take(self.aggregate(query, aggregates, frame)?);
                Ok(1)
            }
            list => self.visit(query, most, frame, |this, row, _, frame| {
                this.list(list, row, frame).map(&mut take)
            }),
        }
    }

    #[inline(never)]
    fn aggregate(
        &mut self,
        query: &'a Query,
        aggregates: &'a [(Aggregate, Expr)],
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Row<'a>> {
        let totals = self.arena.nulls(aggregates.len())?;
        for (total, (aggregate, _)) in totals.iter_mut().zip(aggregates) {
            if matches!(aggregate, Aggregate::Count) {
                *total = Value::Int(0);
            }
        }
        self.visit(query, usize::MAX, frame, |this, _, _, frame| {
            for (total, (aggregate, argument)) in totals.iter_mut().zip(aggregates) {
                *total = match (*aggregate, *total, this.value(argument, frame)?) {
                    (_, total, Value::Null) => total,
                    (Aggregate::Count, Value::Int(count), _) => Value::Int(count + 1),
                    (
                        Aggregate::Sum(width),
                        total @ (Value::Int(_) | Value::Numeric(..) | Value::LongNumeric(..)),
                        value,
                    ) => Binary::Arithmetic(Arithmetic::Add, width)
                        .apply(total, value, this.arena)?,
                    // Of equal numerics, PostgreSQL's aggregates keep the last, with its scale.
                    (Aggregate::Extreme(wanted), total, value) => extreme(wanted, value, total),
                    (.., first) => first,
                };
            }
            Ok(())
        })?;
        Ok(totals)
    }

    #[inline]
    fn list(&mut self, list: &'a List, row: Row<'a>, frame: &mut Frame<'a>) -> Ran<'a, Row<'a>> {
        match list {
            List::Items(items) => Ok(self.values(items, frame)?),
            _ => Ok(row),
        }
    }

    #[inline]
    fn deliver(
        &mut self,
        into: &'a Destination,
        result: Option<Row<'a>>,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, ()> {
        if into.strict && result.is_none() {
            return Err(Stop("no_data_found"));
        }
        frame[into.result] = Value::Row(result.unwrap_or(&NULLS[..into.width]));
        into.assignments.iter().try_for_each(|(target, expr)| self.assign(*target, expr, frame))
    }

    #[inline]
    fn check_row(&mut self, schema: &'a TableSchema, row: Row<'a>) -> Ran<'a, ()> {
        if row
            .iter()
            .zip(&schema.row.fields)
            .any(|(value, column)| value.is_null() && column.not_null)
        {
            return Err(Stop("not_null_violation"));
        }
        if schema.checks.is_empty() { Ok(()) } else { self.check(&schema.checks, Value::Row(row)) }
    }

    /// Writes a row that has passed its own checks, unless it breaks a unique index.
    #[inline]
    fn store(
        &mut self,
        table: usize,
        slot: Slot,
        old: Option<Row<'a>>,
        new: Row<'a>,
    ) -> Ran<'a, ()> {
        let program = self.world.program;
        for &index in &program.tables[table].indexes {
            let schema = &program.indexes[index];
            let is_unchanged =
                |old: Row| schema.columns.iter().all(|&column| old[column] == new[column]);
            if !schema.unique || old.is_some_and(is_unchanged) {
                continue;
            }
            let entry = project(new, &schema.columns, self.arena)?;
            if !entry.iter().any(Value::is_null)
                && self.world.rows.holds_entry(index, entry).map_err(Stop)?
            {
                return Err(Stop(&schema.name));
            }
        }
        self.world.rows.write(slot, Some(new)).map_err(Stop)
    }

    #[inline]
    fn update(
        &mut self,
        table: usize,
        slot: Slot,
        old: Row<'a>,
        assignments: &'a [(usize, Expr)],
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Row<'a>> {
        let new = self.arena.copy(old)?;
        for (column, expr) in assignments {
            new[*column] = self.value(expr, frame)?;
        }
        self.replace(table, slot, old, new)?;
        Ok(new)
    }

    #[inline]
    pub(super) fn replace(
        &mut self,
        table: usize,
        slot: Slot,
        old: Row<'a>,
        new: Row<'a>,
    ) -> Ran<'a, ()> {
        self.check_row(&self.world.program.tables[table], new)?;
        self.store(table, slot, Some(old), new)
    }

    /// Returns the row that it wrote.
    #[inline]
    pub(super) fn insert_row(
        &mut self,
        insert: &'a Insert,
        new: Row<'a>,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Option<Row<'a>>> {
        let schema = &self.world.program.tables[insert.table];
        self.check_row(schema, new)?;
        if schema.output_partitions.is_some() {
            return self.world.rows.emit(insert.table, new).map(|()| Some(new)).map_err(Stop);
        }
        let slot = self.world.slot(insert.table, project(new, &schema.key, self.arena)?)?;
        match (self.world.rows.read(slot), &insert.on_conflict) {
            (None, _) => self.store(insert.table, slot, None, new).map(|()| Some(new)),
            (Some(_), OnConflict::Fail) => Err(Stop(&schema.key_name)),
            (Some(_), OnConflict::Nothing) => Ok(None),
            (Some(old), OnConflict::Update { assignments, condition }) => {
                frame[insert.row] = Value::Row(old);
                frame[insert.excluded] = Value::Row(new);
                if !self.all_true(condition.as_slice(), frame)? {
                    return Ok(None);
                }
                self.update(insert.table, slot, old, assignments, frame).map(Some)
            }
        }
    }

    /// Returns the row as it was updated, or as it was before it was deleted.
    fn change(
        &mut self,
        query: &'a Query,
        assignments: Option<&'a [(usize, Expr)]>,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Option<Row<'a>>> {
        let mut changed = None;
        self.visit(query, 1, frame, |this, old, slot, frame| {
            let key = &this.world.program.tables[query.table].key;
            let slot = match slot {
                Some(slot) => slot,
                None => this.world.slot(query.table, project(old, key, this.arena)?)?,
            };
            changed = Some(match assignments {
                Some(assignments) => this.update(query.table, slot, old, assignments, frame)?,
                None => this.world.rows.write(slot, None).map(|()| old).map_err(Stop)?,
            });
            Ok(())
        })?;
        Ok(changed)
    }

    #[inline(never)]
    fn timer(
        &mut self,
        stream: &str,
        name: &'a Expr,
        setting: Option<&'a (Expr, Vec<Expr>)>,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, ()> {
        let program = self.world.program;
        let position = program.stream_named(stream).expect("it was checked");
        let name = self.value(name, frame)?;
        let Some((due, inputs)) = setting else {
            let Value::Text(name) = name else { return Ok(()) };
            return self.world.rows.set_timer(position, name, None).map_err(Stop);
        };
        let due = self.value(due, frame)?;
        let inputs = self.values(inputs, frame)?;
        let (Value::Text(name), Value::Time(due)) = (name, due) else {
            return Err(Stop("not_null_violation"));
        };
        let stream = &program.streams[position];
        let mut event = Vec::new();
        json::write_object(&stream.inputs, inputs, &mut event);
        let event = self.arena.bytes(&event)?;
        stream.parse_within_step(event, self.arena).map_err(|_| Stop("encoding_failed"))?;
        self.world.rows.set_timer(position, name, Some((due, event))).map_err(Stop)
    }
}

impl<'a, R: Rows<'a>> World<'a> for Applier<'a, '_, R> {
    fn now(&self) -> Value<'a> {
        Value::Time(self.rows.now_millis() * 1000)
    }

    fn exists(
        this: &mut Interpreter<'a, Self>,
        query: &'a Query,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        Ok(Value::Bool(this.select(query, 1, frame, drop)? > 0))
    }

    fn select_all(
        this: &mut Interpreter<'a, Self>,
        query: &'a Query,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Value<'a>> {
        let mut results = SmallVec::<[Value; 32]>::new();
        this.select(query, usize::MAX, frame, |row| results.push(Value::Row(row)))?;
        Ok(Value::Array(this.arena.copy(&results)?))
    }

    fn touch(
        this: &mut Interpreter<'a, Self>,
        statement: &'a Statement,
        frame: &mut Frame<'a>,
    ) -> Ran<'a, Option<Value<'a>>> {
        let (written, variable, returning, into) = match statement {
            Statement::Select(query, into) => {
                let mut result = None;
                if this
                    .select(query, 1 + usize::from(into.strict), frame, |row| result = Some(row))?
                    > 1
                {
                    return Err(Stop("too_many_rows"));
                }
                this.deliver(into, result, frame)?;
                return Ok(Some(Value::Bool(result.is_some())));
            }
            Statement::Insert(insert, into) => {
                let new = this.values(&insert.values, frame)?;
                (this.insert_row(insert, new, frame)?, insert.row, &insert.returning, into)
            }
            Statement::Change(query, assignments, into) => {
                (this.change(query, assignments.as_deref(), frame)?, query.row, &query.list, into)
            }
            Statement::Timer { stream, name, setting, .. } => {
                return this.timer(stream, name, setting.as_ref(), frame).map(|()| None);
            }
            _ => unreachable!("it touches no table"),
        };
        if let Some(into) = into {
            frame[variable] = written.map_or(Value::Null, Value::Row);
            let result = written.map(|row| this.list(returning, row, frame)).transpose()?;
            this.deliver(into, result, frame)?;
        }
        Ok(Some(Value::Bool(written.is_some())))
    }
}
