//! Routines as the compiler leaves them: trees in which every name is a number and every
//! conversion is explicit. A routine's variables are numbered within its frame. So is the row that
//! a statement is looking at, so a column is just a field of a variable.

use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::numeric::Rounding;
use crate::pattern::Pattern;
use crate::{Type, Value};

// A tag of its own is quicker to read than one that is packed into a field.
#[derive(Clone, Debug)]
#[repr(u8)]
pub(crate) enum Expr {
    Constant(Value<'static>),
    Text(Box<str>),
    LongNumeric(Box<[u8]>, u16),
    Variable(usize),
    /// A field of a variable.
    Member(usize, usize),
    Now,
    IsScheduled,
    /// NULL if the operand is.
    Unary(Unary, Box<Expr>),
    /// NULL if either operand is.
    Binary(Binary, Box<[Expr; 2]>),
    Compare(Comparison, Box<[Expr; 2]>),
    Convert(Conversion, Box<Expr>),
    /// `AND` stops at false, and `OR` at true.
    Logic {
        stop_at: bool,
        operands: Vec<Expr>,
    },
    IsNull {
        negated: bool,
        operand: Box<Expr>,
    },
    IsDistinct(Box<[Expr; 2]>),
    /// A scalar, and an array that may hold it.
    IsAny(Box<[Expr; 2]>),
    NullIf(Box<[Expr; 2]>),
    Append(Box<[Expr; 2]>),
    /// Evaluates the first into a variable, and then the second.
    Let(usize, Box<[Expr; 2]>),
    Case {
        arms: Vec<[Expr; 2]>,
        otherwise: Box<Expr>,
        has_query: bool,
    },
    Coalesce(Vec<Expr>),
    /// `least` or `greatest`.
    Extreme(std::cmp::Ordering, Vec<Expr>),
    Row(Vec<Expr>),
    Array(Vec<Expr>),
    Call(Arc<Routine>, Vec<Expr>),
    Exists(Box<Query>),
}

impl Expr {
    pub const NULL: Expr = Expr::Constant(Value::Null);

    /// The expressions directly within it, except those of a query.
    pub fn operands(&self) -> Vec<&Expr> {
        match self {
            Expr::Unary(_, operand) | Expr::Convert(_, operand) | Expr::IsNull { operand, .. } => {
                vec![operand]
            }
            Expr::Binary(_, pair)
            | Expr::Compare(_, pair)
            | Expr::IsDistinct(pair)
            | Expr::IsAny(pair)
            | Expr::NullIf(pair)
            | Expr::Append(pair)
            | Expr::Let(_, pair) => pair.iter().collect(),
            Expr::Case { arms, otherwise, .. } => {
                arms.iter().flatten().chain([&**otherwise]).collect()
            }
            Expr::Logic { operands, .. }
            | Expr::Coalesce(operands)
            | Expr::Extreme(_, operands)
            | Expr::Row(operands)
            | Expr::Array(operands)
            | Expr::Call(_, operands) => operands.iter().collect(),
            _ => Vec::new(),
        }
    }

    /// Whether it or any expression within it passes the test.
    pub fn any(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.operands().iter().any(|operand| operand.any(test))
    }

    /// Its size, in nodes.
    pub fn weight(&self) -> usize {
        let own = if let Expr::Text(text) = self { text.len() / 64 } else { 0 };
        1 + own + self.operands().into_iter().map(Expr::weight).sum::<usize>()
    }

    pub fn reads(&self, variable: usize) -> bool {
        self.any(&|expr| matches!(expr, Expr::Variable(read) | Expr::Member(read, _) if *read == variable))
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Unary {
    Not,
    Abs(Width),
    Length,
    Field(usize),
    Matches(Pattern),
    /// To a multiple of so many microseconds.
    TruncateTime(i64),
    TruncateToMonth,
}

/// The type in which arithmetic is done, and so where it overflows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Width {
    Integer,
    Bigint,
    Numeric,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Binary {
    Arithmetic(Arithmetic, Width),
    Concatenate,
    Element,
    Round(Rounding),
    /// Adds a count of steps, each so many microseconds long.
    ShiftTime(i64),
}

/// Its bits say whether it holds if the left operand is greater, equal or less.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Equal = 0b010,
    NotEqual = 0b101,
    Less = 0b001,
    AtMost = 0b011,
    Greater = 0b100,
    AtLeast = 0b110,
}

#[derive(Clone, Debug)]
pub(crate) enum Conversion {
    Integer,
    Bigint,
    Numeric(Option<(u8, u8)>),
    Text,
    /// A domain's checks, which see NULL too.
    Checks(Arc<[Check]>),
    /// These in turn, on each element of an array.
    Elements(Vec<Conversion>),
}

/// A `CHECK`. Variable 0 of its frame is the row, or a domain's `VALUE`.
#[derive(Clone, Debug)]
pub(crate) struct Check {
    pub name: String,
    pub condition: Expr,
    pub frame_size: usize,
    pub shortcut: Option<Shortcut>,
}

impl Check {
    /// Whether it holds, if its shortcut can tell.
    #[inline(always)]
    pub fn by_shortcut(&self, value: &Value) -> Option<bool> {
        match (&self.shortcut, value) {
            (Some(Shortcut::Within(range)), Value::Int(integer)) => Some(range.contains(integer)),
            (Some(Shortcut::Matches(pattern)), Value::Text(text)) => Some(pattern.matches(text)),
            _ => None,
        }
    }
}

/// All that a domain's check asks of a value that is not NULL. Most are so simple, and they run on
/// every member of every event.
#[derive(Clone, Debug)]
pub(crate) enum Shortcut {
    Within(RangeInclusive<i64>),
    Matches(Pattern),
}

impl Shortcut {
    pub fn of(condition: &Expr) -> Option<Shortcut> {
        match condition {
            Expr::Unary(Unary::Matches(pattern), text) if matches!(**text, Expr::Variable(0)) => {
                Some(Shortcut::Matches(pattern.clone()))
            }
            _ => Self::range(condition).map(Shortcut::Within),
        }
    }

    fn range(condition: &Expr) -> Option<RangeInclusive<i64>> {
        match (condition, &condition.operands()[..]) {
            (Expr::Logic { stop_at: false, .. }, parts) => {
                parts.iter().try_fold(i64::MIN..=i64::MAX, |all, part| {
                    let part = Self::range(part)?;
                    Some(*all.start().max(part.start())..=*all.end().min(part.end()))
                })
            }
            (
                Expr::Compare(comparison, _),
                [Expr::Variable(0), Expr::Constant(Value::Int(bound))],
            ) => match comparison {
                Comparison::Less => Some(i64::MIN..=bound.checked_sub(1)?),
                Comparison::AtMost => Some(i64::MIN..=*bound),
                Comparison::Greater => Some(bound.checked_add(1)?..=i64::MAX),
                Comparison::AtLeast => Some(*bound..=i64::MAX),
                _ => None,
            },
            _ => None,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Routine {
    /// The parameters come first in the frame, and then `FOUND`.
    pub parameters: usize,
    pub parameter_types: Vec<Type>,
    pub frame_size: usize,
    pub body: Vec<Statement>,
    pub reads_time: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    pub variable: usize,
    /// A field's number, and how many fields the composite has.
    pub field: Option<(usize, usize)>,
}

#[derive(Clone, Debug)]
#[repr(u8)]
pub(crate) enum Statement {
    Assign(Target, Expr),
    If {
        condition: Expr,
        arms: [Vec<Statement>; 2],
        assigned: Vec<usize>,
    },
    Loop(Box<Loop>),
    Exit,
    Continue,
    Return(Option<Expr>),
    Raise {
        reason: String,
        detail: Option<Expr>,
    },
    /// Each output is a parameter, the variable that receives it, and the conversion between them.
    Call {
        procedure: Arc<Routine>,
        arguments: Vec<Expr>,
        outputs: Vec<(usize, usize, Vec<Conversion>)>,
    },
    Select(Box<Query>, Destination),
    Insert(Box<Insert>, Option<Destination>),
    /// Without any assignments it is a `DELETE`.
    Change(Box<Query>, Option<Vec<(usize, Expr)>>, Option<Destination>),
    /// Without a due time and inputs, it cancels the timer.
    Timer {
        stream: String,
        name: Expr,
        setting: Option<(Expr, Vec<Expr>)>,
        line: usize,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Loop {
    pub over: Sequence,
    /// The variable that takes each item in turn. The body begins by converting and assigning it.
    pub item: usize,
    pub body: Vec<Statement>,
    pub assigned: Vec<usize>,
}

#[derive(Clone, Debug)]
pub(crate) enum Sequence {
    Array(Expr),
    Range { bounds: [Expr; 2], reverse: bool },
    Query(Box<Query>),
}

/// The rows of one table that a `WHERE` selects.
#[derive(Clone, Debug)]
pub(crate) struct Query {
    pub table: usize,
    /// The variable that holds the row in question.
    pub row: usize,
    pub access: Access,
    /// What the columns of the key, parent or index equal.
    pub key: Vec<Expr>,
    /// Conditions without columns, which are evaluated first and once.
    pub gates: Vec<Expr>,
    pub filters: Vec<Expr>,
    /// Lower and upper bounds on the next key column, and whether each is inclusive.
    pub bounds: [Vec<(Expr, bool)>; 2],
    pub descending: bool,
    pub limit: Option<Expr>,
    pub list: List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Key,
    Parent,
    Index(usize),
}

/// What a query or a `RETURNING` makes of each row.
#[derive(Clone, Debug)]
pub(crate) enum List {
    /// The row itself.
    Whole,
    Items(Vec<Expr>),
    Aggregates(Vec<(Aggregate, Expr)>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Aggregate {
    Count,
    Sum(Width),
    Extreme(std::cmp::Ordering),
}

/// An `INTO`.
#[derive(Clone, Debug)]
pub(crate) struct Destination {
    pub strict: bool,
    /// The variable that takes the result, or so many NULLs. The assignments read it.
    pub result: usize,
    pub width: usize,
    pub assignments: Vec<(Target, Expr)>,
}

#[derive(Clone, Debug)]
pub(crate) struct Insert {
    pub table: usize,
    /// One for each column.
    pub values: Vec<Expr>,
    /// The variables that hold the table's row and `excluded`.
    pub row: usize,
    pub excluded: usize,
    pub on_conflict: OnConflict,
    pub returning: List,
}

#[derive(Clone, Debug)]
pub(crate) enum OnConflict {
    Fail,
    Nothing,
    Update { assignments: Vec<(usize, Expr)>, condition: Option<Expr> },
}

impl Statement {
    /// The variables that these statements may assign, given the number of `FOUND`.
    pub fn assigned<'s>(
        statements: impl Iterator<Item = &'s Statement>,
        found: usize,
    ) -> Vec<usize> {
        let mut all = Vec::new();
        for statement in statements {
            match statement {
                Statement::Assign(target, _) => all.push(target.variable),
                Statement::If { assigned, .. } => all.extend(assigned),
                Statement::Loop(repeat) => all.extend(repeat.assigned.iter().chain([&found])),
                Statement::Call { outputs, .. } => {
                    all.extend(outputs.iter().map(|output| output.1))
                }
                Statement::Select(..) | Statement::Insert(..) | Statement::Change(..) => {
                    all.extend(statement.targets().chain([found]));
                }
                _ => {}
            }
        }
        all.sort_unstable();
        all.dedup();
        all
    }

    /// The variables of its `INTO`.
    #[inline]
    pub fn targets(&self) -> impl Iterator<Item = usize> {
        let into = match self {
            Statement::Select(_, into) => Some(into),
            Statement::Insert(_, into) | Statement::Change(_, _, into) => into.as_ref(),
            _ => None,
        };
        into.map_or(&[][..], |into| &into.assignments).iter().map(|(target, _)| target.variable)
    }
}
