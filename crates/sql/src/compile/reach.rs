//! Tells an author which keys and scopes each stream's events may declare.

use std::collections::BTreeMap;
use std::fmt::Write;

use super::known::{is_unknown, trace_reach};
use crate::Program;
use crate::code::{Access, Expr, OnConflict, Query, Sequence, Statement};

const KEYS: &str = "keys";
const PARENTS: &str = "scopes of parents";
const TABLES: &str = "scopes of whole tables";
const VALUES: &str = "scopes of indexed values";
const INDEXES: &str = "scopes of whole indexes";
const TIMERS: &str = "timers";
const OUTPUTS: &str = "outputs";

/// By its kind and its name, whether each thing that a stream may declare may also be written.
pub(super) struct Reach<'p> {
    program: &'p Program,
    declared: BTreeMap<(&'static str, String), bool>,
}

impl Program {
    /// Lists, for people, all that some event of each stream may declare. Most events declare less,
    /// because their values rule out branches.
    pub fn describe_keys(&self) -> String {
        let mut text = String::new();
        for stream in &self.streams {
            writeln!(text, "stream {}", stream.name).expect("a string takes any text");
            let Some(reach) = trace_reach(self, stream) else {
                text += "  too many nested loops and calls to trace\n";
                continue;
            };
            for kind in [KEYS, PARENTS, TABLES, VALUES, INDEXES, TIMERS, OUTPUTS] {
                let of_kind = reach.declared.iter().filter(|((own, _), _)| *own == kind);
                let names = of_kind.map(|((_, name), &writes)| {
                    format!("{name}{}", if writes { "" } else { " (read only)" })
                });
                let names = Vec::from_iter(names).join(", ");
                if !names.is_empty() {
                    writeln!(text, "  {kind}: {names}").expect("a string takes any text");
                }
            }
        }
        text
    }
}

impl<'p> Reach<'p> {
    pub fn new(program: &'p Program) -> Self {
        Reach { program, declared: BTreeMap::new() }
    }

    /// Notes what a statement itself declares, given which variables may be unknown.
    pub fn note(&mut self, statement: &Statement, frame: &mut [bool]) {
        let program = self.program;
        let exprs = match statement {
            Statement::Assign(_, expr)
            | Statement::If { condition: expr, .. }
            | Statement::Return(Some(expr))
            | Statement::Raise { detail: Some(expr), .. } => std::slice::from_ref(expr),
            Statement::Call { arguments, .. } => arguments,
            Statement::Loop(repeat) => match &repeat.over {
                Sequence::Array(array) => std::slice::from_ref(array),
                Sequence::Range { bounds, .. } => bounds,
                Sequence::Query(query) => return self.query(query, false, frame),
            },
            Statement::Select(query, _) => return self.query(query, false, frame),
            Statement::Change(query, assignments, _) => {
                self.query(query, true, frame);
                return self.moved_entries(query.table, assignments.as_deref());
            }
            Statement::Insert(insert, _) => {
                let table = &program.tables[insert.table];
                if table.output_partitions.is_some() {
                    return self.add(OUTPUTS, &table.row.name, true);
                }
                let mut unknown = |columns: &[usize]| {
                    Vec::from_iter(columns.iter().map(|&at| is_unknown(&insert.values[at], frame)))
                };
                self.rows(insert.table, &unknown(&table.key), true);
                for &index in &table.indexes {
                    self.entry(index, &unknown(&program.indexes[index].columns), true);
                }
                if let OnConflict::Update { assignments, .. } = &insert.on_conflict {
                    self.moved_entries(insert.table, Some(assignments));
                }
                return;
            }
            Statement::Timer { stream, setting, .. } => {
                self.add(TIMERS, stream, true);
                let Some((due, inputs)) = setting else { return };
                self.queries_within(due, frame);
                inputs
            }
            _ => return,
        };
        exprs.iter().for_each(|expr| self.queries_within(expr, frame));
    }

    fn queries_within(&mut self, expr: &Expr, frame: &mut [bool]) {
        if let Expr::Exists(query) = expr {
            self.query(query, false, frame);
        }
        expr.operands().into_iter().for_each(|operand| self.queries_within(operand, frame));
    }

    fn query(&mut self, query: &Query, writes: bool, frame: &mut [bool]) {
        let unknown = Vec::from_iter(query.key.iter().map(|part| is_unknown(part, frame)));
        let Access::Index(index) = query.access else {
            return self.rows(query.table, &unknown, writes);
        };
        self.entry(index, &unknown, false);
        self.add(TABLES, &self.program.tables[query.table].row.name, writes);
    }

    /// `unknown` has an item for each column of the key, or for the first ones.
    fn rows(&mut self, table: usize, unknown: &[bool], writes: bool) {
        let table = &self.program.tables[table];
        let known = unknown.iter().take_while(|&&unknown| !unknown).count();
        let kind = match table.parent_columns {
            _ if known == table.key.len() => KEYS,
            Some(parent) if known >= parent => PARENTS,
            _ => TABLES,
        };
        self.add(kind, &table.row.name, writes);
    }

    fn entry(&mut self, index: usize, unknown: &[bool], writes: bool) {
        let kind = if unknown.contains(&true) { INDEXES } else { VALUES };
        self.add(kind, &self.program.indexes[index].name, writes);
    }

    fn moved_entries(&mut self, table: usize, assignments: Option<&[(usize, Expr)]>) {
        for index in self.program.moved_indexes(table, assignments) {
            self.add(INDEXES, &self.program.indexes[index].name, true);
        }
    }

    fn add(&mut self, kind: &'static str, name: &str, writes: bool) {
        *self.declared.entry((kind, name.into())).or_default() |= writes;
    }
}
