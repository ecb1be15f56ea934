//! Turns a procedure's trees into [steps](super::flat). It inlines calls, and leaves out the branches that
//! their constant arguments rule out. Whatever can fail is evaluated in the interpreter's order.

use std::collections::HashMap;

use super::conditions::{Truth, compare, null_test};
use super::flat::{Action, Flat, MEMOS, Operand, Step};
use crate::code::{
    Access, Binary, Conversion, Destination, Expr, List, Query, Routine, Statement, Target, Unary,
};
use crate::value::NULLS;
use crate::{Kind, Program, Type, Value};

/// Each event begins by clearing its frame, whichever calls it goes on to make.
const MOST_INLINED_VARIABLES: usize = 128;

/// The steps that jump to a place which is yet to come.
type Label = Vec<usize>;

/// The procedure, or one of the calls that are inlined in it.
struct Activation<'p> {
    base: usize,
    found: usize,
    /// Of its parameters.
    types: &'p [Type],
    /// The parameters that keep a constant argument.
    constants: HashMap<usize, Value<'p>>,
    /// The variables that some statement assigns.
    assigned: Vec<usize>,
    end: Label,
}

struct Flattener<'p, 'b> {
    steps: Vec<Step<'p>>,
    is_reachable: bool,
    /// The last step to which anything jumps.
    last_target: usize,
    routine: Activation<'p>,
    /// Variables from here on have never been used, and so are NULL.
    frame_size: usize,
    /// Those for intermediate values, and how many of them the statement has taken.
    temporaries: Vec<usize>,
    taken: usize,
    budget: &'b mut usize,
    program: &'p Program,
    /// The table and the key's variable of each memo.
    memos: Vec<(usize, usize)>,
}

impl<'p> Flat<'p> {
    /// Each node of a tree takes one from the `budget`. Once that is used up, no call is inlined.
    pub fn of(program: &'p Program, procedure: &'p Routine, budget: &mut usize) -> Flat<'p> {
        let found = procedure.parameters;
        let assigned = Statement::assigned(procedure.body.iter(), found);
        let mut flattener = Flattener {
            steps: Vec::new(),
            is_reachable: true,
            last_target: 0,
            routine: Activation {
                base: 0,
                found,
                types: &procedure.parameter_types,
                constants: HashMap::new(),
                assigned,
                end: Label::new(),
            },
            frame_size: procedure.frame_size,
            temporaries: Vec::new(),
            taken: 0,
            budget,
            program,
            memos: Vec::new(),
        };
        flattener.add(Action::Set { to: found, from: Operand::Constant(Value::Bool(false)) });
        flattener.body(procedure);
        Flat { frame_size: flattener.frame_size, steps: flattener.steps }
    }
}

/// Whether it neither fails nor looks anything up, so that skipping it cannot show.
fn is_harmless(condition: &Expr) -> bool {
    !condition.any(&|expr| {
        !matches!(
            expr,
            Expr::Constant(_)
                | Expr::Text(_)
                | Expr::Variable(_)
                | Expr::Member(..)
                | Expr::Compare(..)
                | Expr::IsNull { .. }
                | Expr::Logic { .. }
                | Expr::Unary(Unary::Not, _)
        )
    })
}

fn is_by_key(query: &Query) -> bool {
    query.access == Access::Key
        && query.limit.is_none()
        && !matches!(query.list, List::Aggregates(_))
}

impl<'p> Flattener<'p, '_> {
    fn add(&mut self, action: Action<'p>) {
        self.add_jumping(action, &mut Label::new());
    }

    fn add_jumping(&mut self, action: Action<'p>, label: &mut Label) {
        if self.is_reachable {
            self.is_reachable =
                !matches!(action, Action::Jump | Action::Conclude { .. } | Action::Fail(_));
            label.push(self.steps.len());
            self.steps.push(Step { action, target: 0 });
        }
    }

    fn place(&mut self, mut label: Label) {
        if let Some(last) = label.last().copied().filter(|&last| last + 1 == self.steps.len())
            && matches!(self.steps[last].action, Action::Jump)
            && self.last_target <= last
        {
            label.pop();
            self.steps.pop();
            self.is_reachable = true;
        }
        for step in label {
            self.last_target = self.steps.len();
            self.steps[step].target = self.last_target;
            self.is_reachable = true;
        }
    }

    fn temporary(&mut self) -> usize {
        if self.taken == self.temporaries.len() {
            self.temporaries.push(self.frame_size);
            self.frame_size += 1;
        }
        self.taken += 1;
        self.temporaries[self.taken - 1]
    }

    fn spend(&mut self) {
        *self.budget = self.budget.saturating_sub(1);
    }

    fn leaf(&self, expr: &'p Expr) -> Option<Operand<'p>> {
        let Activation { base, constants, .. } = &self.routine;
        Some(match expr {
            Expr::Constant(value) => Operand::Constant(*value),
            Expr::Text(text) => Operand::Constant(Value::Text(text)),
            Expr::Variable(variable) => {
                let constant = constants.get(variable).copied();
                constant.map_or(Operand::Variable(base + variable), Operand::Constant)
            }
            Expr::Member(variable, field) => Operand::Member(base + variable, *field),
            _ => return None,
        })
    }

    fn operand(&mut self, expr: &'p Expr) -> Operand<'p> {
        self.spend();
        self.leaf(expr).unwrap_or_else(|| {
            let to = self.temporary();
            self.evaluate(to, expr);
            Operand::Variable(to)
        })
    }

    fn operands(&mut self, exprs: &'p [Expr]) -> Vec<Operand<'p>> {
        exprs.iter().map(|expr| self.operand(expr)).collect()
    }

    /// Only the last step on each path sets `to`, so the expression may read it.
    fn evaluate(&mut self, to: usize, expr: &'p Expr) {
        self.spend();
        let taken = self.taken;
        let mut end = Label::new();
        match expr {
            _ if let Some(from) = self.leaf(expr) => self.add(Action::Set { to, from }),
            Expr::Binary(operator, pair) if !matches!(operator, Binary::Element) => {
                let operands = [self.operand(&pair[0]), self.operand(&pair[1])];
                self.add(Action::Binary { to, operator: *operator, operands });
            }
            Expr::Convert(conversion, operand) => {
                let from = self.operand(operand);
                self.convert(to, std::slice::from_ref(conversion), from);
            }
            Expr::Coalesce(operands) if let Some((last, others)) = operands.split_last() => {
                for operand in others {
                    let from = self.operand(operand);
                    self.add_jumping(Action::Coalesce { to, from }, &mut end);
                }
                self.evaluate(to, last);
            }
            Expr::Case { arms, otherwise, .. } => {
                for [condition, result] in arms {
                    let mut next = Label::new();
                    self.test(condition, (true, false), &mut next);
                    self.evaluate(to, result);
                    self.add_jumping(Action::Jump, &mut end);
                    self.place(next);
                }
                self.evaluate(to, otherwise);
            }
            _ => self.add(Action::Evaluate { to, base: self.routine.base, expr }),
        }
        self.place(end);
        self.taken = taken;
    }

    fn convert(&mut self, to: usize, conversions: &'p [Conversion], from: Operand<'p>) {
        self.add(match conversions {
            [] => Action::Set { to, from },
            _ => Action::Convert { to, conversions, from },
        });
    }

    /// Jumps if `jumps_if` says whether the condition is `wanted`. NULL is never wanted.
    fn test(&mut self, condition: &'p Expr, (wanted, jumps_if): (bool, bool), label: &mut Label) {
        self.spend();
        let taken = self.taken;
        let settled = |truth: Truth| (truth.value() == Value::Bool(wanted)) == jumps_if;
        let action = match condition {
            Expr::Unary(Unary::Not, operand) => {
                return self.test(operand, (!wanted, jumps_if), label);
            }
            // Otherwise the interpreter goes on after a NULL, and may meet an error.
            Expr::Logic { stop_at, operands }
                if *stop_at == wanted || operands.iter().skip(1).all(is_harmless) =>
            {
                // One operand decides: by being wanted if that stops it, and otherwise by not being so.
                let decides_if = *stop_at == wanted;
                let mut decided = Label::new();
                for operand in operands {
                    let label = if decides_if == jumps_if { &mut *label } else { &mut decided };
                    self.test(operand, (wanted, decides_if), label);
                }
                if decides_if != jumps_if {
                    self.add_jumping(Action::Jump, label);
                }
                return self.place(decided);
            }
            Expr::Compare(comparison, pair) => {
                match [self.operand(&pair[0]), self.operand(&pair[1])] {
                    [Operand::Constant(left), Operand::Constant(right)] => {
                        settled(compare(*comparison, &left, &right)).then_some(Action::Jump)
                    }
                    operands => {
                        let comparison = if wanted { *comparison } else { comparison.opposite() };
                        Some(Action::Compare { comparison, operands, jumps_if })
                    }
                }
            }
            &Expr::IsNull { negated, ref operand } => match self.operand(operand) {
                Operand::Constant(value) => {
                    settled(null_test(&value, negated)).then_some(Action::Jump)
                }
                operand => Some(Action::IsNull { negated, operand, jumps_if: jumps_if == wanted }),
            },
            _ => Some(Action::Is { wanted, operand: self.operand(condition), jumps_if }),
        };
        action.into_iter().for_each(|action| self.add_jumping(action, label));
        self.taken = taken;
    }

    fn body(&mut self, routine: &'p Routine) {
        self.block(&routine.body);
        let end = std::mem::take(&mut self.routine.end);
        self.place(end);
    }

    fn block(&mut self, statements: &'p [Statement]) {
        for statement in statements {
            if !self.is_reachable {
                return;
            }
            self.spend();
            self.taken = 0;
            self.statement(statement);
        }
    }

    fn statement(&mut self, statement: &'p Statement) {
        let Activation { base, found, .. } = self.routine;
        // `FOUND` is set after the `INTO`, and a step sets it before.
        let has_plain_targets = match statement {
            Statement::Select(_, into)
            | Statement::Insert(_, Some(into))
            | Statement::Change(_, _, Some(into)) => {
                let is_plain = |target: Target| target.field.is_none() && target.variable != found;
                into.assignments.iter().all(|(target, _)| is_plain(*target))
            }
            _ => true,
        };
        let mut skipped = Label::new();
        match statement {
            Statement::Assign(Target { variable, field: None }, expr) => {
                self.evaluate(base + variable, expr);
            }
            Statement::If { condition, arms: [then, otherwise], .. } => {
                let mut end = Label::new();
                self.test(condition, (true, false), &mut skipped);
                self.block(then);
                self.add_jumping(Action::Jump, &mut end);
                self.place(skipped);
                self.block(otherwise);
                self.place(end);
            }
            Statement::Return(None) => self.add_returning(Action::Jump),
            Statement::Call { procedure, arguments, outputs }
                if *self.budget > 0
                    && self.frame_size + procedure.frame_size <= MOST_INLINED_VARIABLES =>
            {
                let callee = self.inline(procedure, arguments);
                for (parameter, variable, conversions) in outputs {
                    self.convert(
                        base + variable,
                        conversions,
                        Operand::Variable(callee + parameter),
                    );
                }
            }
            Statement::Select(query, into) if has_plain_targets && is_by_key(query) => {
                self.find(query, &mut skipped);
                self.conclude((query.row, &query.list), Some(into), skipped);
            }
            Statement::Change(query, assignments, into)
                if has_plain_targets && is_by_key(query) =>
            {
                self.find(query, &mut skipped);
                let action = assignments.as_ref().map_or(Action::Delete, |assignments| {
                    let values =
                        assignments.iter().map(|(column, expr)| (*column, self.operand(expr)));
                    let (table, row) = (query.table, base + query.row);
                    Action::Update { table, row, assignments: values.collect() }
                });
                self.add(action);
                self.conclude((query.row, &query.list), into.as_ref(), skipped);
            }
            Statement::Insert(insert, into) if has_plain_targets => {
                let values = self.operands(&insert.values);
                self.add_jumping(Action::Insert { base, insert, values }, &mut skipped);
                self.conclude((insert.row, &insert.returning), into.as_ref(), skipped);
            }
            _ => self.add_returning(Action::Run { base, found, statement }),
        }
    }

    fn add_returning(&mut self, action: Action<'p>) {
        let mut end = std::mem::take(&mut self.routine.end);
        self.add_jumping(action, &mut end);
        self.routine.end = end;
    }

    /// Returns the callee's base.
    fn inline(&mut self, procedure: &'p Routine, arguments: &'p [Expr]) -> usize {
        let mut arguments = self.operands(arguments);
        let (base, found) = (self.frame_size, procedure.parameters);
        self.frame_size += procedure.frame_size;
        let assigned = Statement::assigned(procedure.body.iter(), found);
        let constants =
            arguments.iter().zip(0..).filter_map(|(argument, parameter)| match argument {
                Operand::Constant(value) if !assigned.contains(&parameter) => {
                    Some((parameter, *value))
                }
                _ => None,
            });
        let callee = Activation {
            base,
            found,
            types: &procedure.parameter_types,
            constants: constants.collect(),
            assigned,
            end: Label::new(),
        };
        arguments.push(Operand::Constant(Value::Bool(false)));
        self.add(Action::Enter { base, arguments });
        let caller = std::mem::replace(&mut self.routine, callee);
        self.body(procedure);
        self.routine = caller;
        base
    }

    fn find(&mut self, query: &'p Query, absent: &mut Label) {
        query.gates.iter().for_each(|gate| self.test(gate, (true, false), absent));
        let general = Action::Find { base: self.routine.base, query };
        let action = self.find_once(query).unwrap_or(general);
        self.add_jumping(action, absent);
        query.filters.iter().for_each(|filter| self.test(filter, (true, false), absent));
    }

    fn find_once(&mut self, query: &Query) -> Option<Action<'p>> {
        let Activation { base, assigned, types, .. } = &self.routine;
        let (table, [Expr::Variable(variable)]) = (query.table, &query.key[..]) else {
            return None;
        };
        let schema = &self.program.tables[table];
        let needs_no_conversion = matches!(
            (&types.get(*variable)?.kind, &schema.row.fields[schema.key[0]].ty.kind),
            (Kind::Integer | Kind::Bigint, Kind::Bigint) | (Kind::Text, Kind::Text)
        );
        if !needs_no_conversion || assigned.contains(variable) {
            return None;
        }
        let key = base + variable;
        if !self.memos.contains(&(table, key)) && self.memos.len() < MEMOS {
            self.memos.push((table, key));
        }
        let memo = self.memos.iter().position(|&sought| sought == (table, key))?;
        Some(Action::FindOnce { table, key, row: base + query.row, memo })
    }

    /// Ends a statement that has its row in the variable `row`, or has jumped to `absent`.
    fn conclude(
        &mut self,
        (row, list): (usize, &'p List),
        into: Option<&'p Destination>,
        absent: Label,
    ) {
        let base = self.routine.base;
        let found = base + self.routine.found;
        let result = into.map(|into| match list {
            List::Items(items) => {
                let (fields, to) = (self.operands(items), base + into.result);
                self.add(Action::MakeRow { to, fields });
                (to, Operand::Variable(to))
            }
            _ => (base + into.result, Operand::Variable(base + row)),
        });
        let mut end = Label::new();
        self.add_jumping(Action::Conclude { found, is_found: true, result }, &mut end);
        self.place(absent);
        if into.is_some_and(|into| into.strict) {
            self.add(Action::Fail("no_data_found"));
        }
        let nulls = |into: &Destination| Operand::Constant(Value::Row(&NULLS[..into.width]));
        let result = into.map(|into| (base + into.result, nulls(into)));
        self.add_jumping(Action::Conclude { found, is_found: false, result }, &mut end);
        self.place(end);
        for (target, expr) in into.iter().flat_map(|into| &into.assignments) {
            self.evaluate(base + target.variable, expr);
        }
    }
}
