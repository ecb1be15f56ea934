//! Turns a file into a [`Program`], one statement at a time, because PostgreSQL's parser gives
//! its errors no position.

mod body;
mod builtins;
mod calls;
mod conversions;
mod expressions;
mod item_names;
mod known;
mod names;
mod operators;
mod queries;
mod reach;
mod routines;
mod scope;
mod streams;
mod syntax;
mod tables;
mod writes;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use pg_query::NodeEnum;

use self::routines::Signature;
use self::streams::TimerUse;
use self::syntax::Tokens;
use crate::code::Expr;
use crate::diagnostic::{Compiled, mistake, refuse};
use crate::{Diagnostic, Program, Type};

const MAX_FILE_BYTES: usize = 1 << 20;
/// A short statement can cost much: a wide table's columns, a long default, a pattern, or a call
/// that is run while compiling. The unit is about one node of a tree.
const MAX_WORK: usize = 4_000_000;
/// PostgreSQL's parser recurses once for each operator in a chain. This is ample for the longest
/// statement that it is given, and only the pages that are touched take memory.
const STACK_BYTES: usize = 128 << 20;

/// Compiles an application, or says what is wrong with its first bad statement.
pub fn compile(text: &str) -> Result<Program, Diagnostic> {
    compile_as(text, true)
}

/// Compiles a text that a ledger runs already, though a new one like it may be refused by now.
pub(crate) fn compile_stored(text: &str) -> Compiled<Program> {
    compile_as(text, false)
}

fn compile_as(text: &str, is_new: bool) -> Compiled<Program> {
    if text.len() > MAX_FILE_BYTES {
        return Err(mistake!(Unsupported, "shorten the file to 1 MiB").at(1));
    }
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    std::thread::scope(|threads| {
        let compiler = std::thread::Builder::new().stack_size(STACK_BYTES);
        let compiler = compiler
            .spawn_scoped(threads, move || Catalog { is_new, ..Catalog::default() }.load(text));
        let ended = compiler.expect("the system can start a thread").join();
        ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// All that the file has defined so far.
#[derive(Default)]
struct Catalog {
    /// Whether no ledger runs the text yet. That may only refuse more, and never changes the program.
    is_new: bool,
    program: Program,
    types: HashMap<String, Type>,
    tables: HashMap<String, usize>,
    routines: HashMap<String, Signature>,
    /// Of types, tables and indexes.
    names: HashSet<String>,
    constraint_names: HashSet<String>,
    /// How deep the deepest domain's check nests.
    check_depth: usize,
    /// What it has spent of [`MAX_WORK`].
    work: Cell<usize>,
    timers: Vec<TimerUse>,
}

impl Catalog {
    fn load(mut self, text: &str) -> Compiled<Program> {
        let mut tokens = Tokens::scan(text, 1)?;
        while !tokens.rest().is_empty() {
            let line = tokens.line();
            let statement = tokens.take_statement();
            if !statement.rest().is_empty() {
                self.define(&statement).map_err(|mistake| mistake.at(line))?;
                let Program { tables, indexes, streams, types, lines } = &mut self.program;
                lines.tables.resize(tables.len(), line);
                lines.indexes.resize(indexes.len(), line);
                lines.types.resize(types.len(), line);
                lines.streams.resize(streams.len(), line);
            }
        }
        self.finish()
    }

    fn define(&mut self, tokens: &Tokens) -> Compiled<()> {
        match tokens.parse("")? {
            NodeEnum::CreateDomainStmt(domain) => self.define_domain(&domain),
            NodeEnum::CompositeTypeStmt(composite) => self.define_composite(&composite),
            NodeEnum::CreateStmt(table) => self.define_table(&table),
            NodeEnum::IndexStmt(index) => self.define_index(&index),
            NodeEnum::CreateFunctionStmt(routine) => self.define_routine(&routine, tokens),
            NodeEnum::CallStmt(call) => self.declare(syntax::present(&call.funccall)?),
            _ => refuse!(
                Unsupported,
                "use only CREATE DOMAIN, TYPE, TABLE, INDEX, PROCEDURE or FUNCTION, and CALL ledgerline.…"
            ),
        }
    }

    fn spend(&self, work: usize) -> Compiled<()> {
        self.work.set(self.work.get() + work);
        if self.work.get() > MAX_WORK {
            refuse!(
                Unsupported,
                "shorten the file: it has too many patterns, calls on constants, or uses of wide tables and long defaults"
            );
        }
        Ok(())
    }

    fn copy(&self, default: &Expr) -> Compiled<Expr> {
        self.spend(default.weight()).map(|()| default.clone())
    }

    fn table(&self, name: &str) -> Compiled<usize> {
        let table = self.tables.get(name).copied();
        table.ok_or_else(|| {
            mistake!(UnknownName, "create the table {name} before this, or correct the name")
        })
    }
}
