//! PostgreSQL's tokens and parse trees.

use std::rc::Rc;

use pg_query::protobuf::{self as pg, Token as TokenKind, a_const};
use pg_query::{Node, NodeEnum, ParserOptions};

use crate::diagnostic::{Compiled, mistake, refuse};

const MAX_STATEMENT_TOKENS: usize = 10_000;
pub(super) const MAX_NAME_BYTES: usize = 63;
const RESERVED: &str = "all begin by case declare else end execute for foreach from if in into loop \
                        not null or strict then to using when while";

#[derive(Clone, Copy)]
pub(super) struct Token<'s> {
    pub text: &'s str,
    pub line: usize,
    start: usize,
    is_name: bool,
}

impl Token<'_> {
    pub fn is(&self, word: &str) -> bool {
        self.text.eq_ignore_ascii_case(word)
    }
}

/// A run of tokens, which is consumed from the front.
#[derive(Clone)]
pub(super) struct Tokens<'s> {
    source: &'s str,
    all: Rc<[Token<'s>]>,
    at: usize,
    end: usize,
    first_line: usize,
}

impl<'s> Tokens<'s> {
    pub fn scan(source: &'s str, first_line: usize) -> Compiled<Tokens<'s>> {
        let newlines = |text: &str| text.bytes().filter(|&byte| byte == b'\n').count();
        let scanned = pg_query::scan(source).map_err(|error| {
            // The message ends by quoting the text from the mistake on.
            let message = error.to_string();
            let near =
                message.split_once("at or near \"").and_then(|(_, near)| near.strip_suffix('"'));
            let start = source.find('\0').or_else(|| source.rfind(near?)).unwrap_or(0);
            syntax_error(error).at(first_line + newlines(&source[..start]))
        })?;
        let mut all = Vec::new();
        let mut line = first_line;
        let mut counted = 0;
        for token in scanned.tokens {
            let start = token.start as usize;
            let text = source.get(start..token.end as usize).filter(|_| start >= counted);
            line += source.get(counted..start).map_or(0, newlines);
            counted = start;
            let text = match (token.token(), text) {
                (TokenKind::SqlComment | TokenKind::CComment, _) => continue,
                (TokenKind::Uident | TokenKind::Usconst, _) | (_, None) => {
                    return Err(mistake!(
                        Unsupported,
                        "write the characters themselves, without U&"
                    )
                    .at(line));
                }
                (_, Some(text)) => text,
            };
            let is_name = token.token() == TokenKind::Ident || token.keyword_kind != 0;
            all.push(Token { text, line, start, is_name });
        }
        Ok(Tokens { source, at: 0, end: all.len(), all: all.into(), first_line })
    }

    pub fn rest(&self) -> &[Token<'s>] {
        &self.all[self.at..self.end]
    }

    /// Of the next token, or else of the last.
    pub fn line(&self) -> usize {
        self.all.get(self.at).or(self.all.last()).map_or(self.first_line, |token| token.line)
    }

    pub fn is_at(&self, words: &[&str]) -> bool {
        self.rest().first().is_some_and(|token| words.iter().any(|word| token.is(word)))
    }

    pub fn take(&mut self, word: &str) -> bool {
        let is_next = self.is_at(&[word]);
        self.at += usize::from(is_next);
        is_next
    }

    pub fn expect(&mut self, word: &str) -> Compiled<()> {
        if self.take(word) {
            return Ok(());
        }
        let next = self.rest().first().map_or("the end", |token| token.text);
        Err(mistake!(Syntax, "write {} before {next:.40}", word.to_uppercase()).at(self.line()))
    }

    pub fn take_count(&mut self, count: usize) -> Tokens<'s> {
        let taken = Tokens { end: self.at + count, ..self.clone() };
        self.at += count;
        taken
    }

    /// Takes everything up to a semicolon, and drops that.
    pub fn take_statement(&mut self) -> Tokens<'s> {
        let statement =
            self.take_count(self.rest().iter().take_while(|token| !token.is(";")).count());
        self.take(";");
        statement
    }

    /// Takes everything before a semicolon, or before one of the words outside parentheses.
    pub fn take_until(&mut self, words: &[&str]) -> Tokens<'s> {
        let mut depth = 0;
        let before = self.rest().iter().take_while(|token| {
            depth += i32::from(token.is("(") || token.is("["))
                - i32::from(token.is(")") || token.is("]"));
            !token.is(";") && (depth != 0 || !words.iter().any(|word| token.is(word)))
        });
        self.take_count(before.count())
    }

    /// Takes a name that PL/pgSQL allows a variable.
    pub fn name(&mut self) -> Compiled<String> {
        let is_free = |token: &&Token| !RESERVED.split(' ').any(|word| token.is(word));
        let Some(token) = self.rest().first().filter(|token| token.is_name).filter(is_free) else {
            refuse!(Syntax, "write a name that is not a reserved word here");
        };
        let mut name = match token.text.strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => token.text.to_ascii_lowercase(),
        };
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        self.at += 1;
        Ok(name)
    }

    /// As it was written, with any comments within it.
    pub fn text(&self) -> Compiled<&'s str> {
        if self.rest().len() > MAX_STATEMENT_TOKENS {
            refuse!(
                Unsupported,
                "split this statement, which has more than {MAX_STATEMENT_TOKENS} tokens"
            );
        }
        let ends = self.rest().first().zip(self.rest().last());
        Ok(ends.map_or("", |(first, last)| &self.source[first.start..last.start + last.text.len()]))
    }

    pub fn parse(&self, prefix: &str) -> Compiled<NodeEnum> {
        parse(&format!("{prefix}{}", self.text()?))
    }

    /// Parses them, after a prefix, as one expression.
    pub fn expression(&self, prefix: &str) -> Compiled<Node> {
        let NodeEnum::SelectStmt(select) = self.parse(&format!("SELECT {prefix}"))? else {
            refuse!(Syntax, "write an expression here");
        };
        match &nodes!(select.target_list, ResTarget)?[..] {
            [] => refuse!(Syntax, "write an expression here"),
            [item] if item.name.is_empty() && has_only_a_list(&select) => {
                Ok((**present(&item.val)?).clone())
            }
            _ => refuse!(
                Unsupported,
                "write one expression here, without clauses; a semicolon may be missing"
            ),
        }
    }
}

fn has_only_a_list(select: &pg::SelectStmt) -> bool {
    is_plain(select)
        && select.from_clause.len() + select.sort_clause.len() + select.locking_clause.len() == 0
        && select.where_clause.is_none()
        && select.limit_count.is_none()
}

/// Whether it has none of the clauses that are never allowed.
pub(super) fn is_plain(select: &pg::SelectStmt) -> bool {
    select.distinct_clause.len() + select.group_clause.len() + select.window_clause.len() == 0
        && select.into_clause.is_none()
        && select.having_clause.is_none()
        && select.limit_offset.is_none()
        && select.with_clause.is_none()
        && select.larg.is_none()
        && select.limit_option() != pg::LimitOption::WithTies
}

fn syntax_error(error: pg_query::Error) -> crate::Diagnostic {
    match error {
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => {
            mistake!(Syntax, "correct the statement: {:.120}", message.lines().next().unwrap_or(""))
        }
        pg_query::Error::Conversion(_) => mistake!(Syntax, "remove the character U+0000"),
        _ => mistake!(Unsupported, "split this expression, which is nested too deeply"),
    }
}

pub(super) fn parse(statement: &str) -> Compiled<NodeEnum> {
    let parsed = pg_query::parse(statement, ParserOptions::DEFAULT).map_err(syntax_error)?;
    let first = parsed.protobuf.stmts.into_iter().next().and_then(|raw| raw.stmt?.node);
    first.ok_or_else(|| mistake!(Syntax, "write a statement here"))
}

/// A part of a tree that the subset's syntax always has.
pub(super) fn present<T>(part: &Option<T>) -> Compiled<&T> {
    part.as_ref().ok_or_else(|| mistake!(Unsupported, "rewrite this in the supported syntax"))
}

/// The nodes of a list, which must all be of one kind.
macro_rules! nodes {
    ($list:expr, $kind:ident) => {
        $list
            .iter()
            .map(|node| match &node.node {
                Some(pg_query::NodeEnum::$kind(node)) => Ok(node),
                _ => Err($crate::diagnostic::mistake!(
                    Unsupported,
                    "rewrite this list in the supported syntax"
                )),
            })
            .collect::<Result<Vec<_>, _>>()
    };
}
pub(super) use nodes;

pub(super) fn words(list: &[Node]) -> Compiled<Vec<&str>> {
    Ok(nodes!(list, String)?.into_iter().map(|word| &*word.sval).collect())
}

pub(super) fn unqualified(list: &[Node]) -> Compiled<&str> {
    match words(list)?[..] {
        [name] => Ok(name),
        _ => refuse!(Unsupported, "write the name without a schema"),
    }
}

pub(super) fn relation_name(relation: &Option<pg::RangeVar>) -> Compiled<&str> {
    let relation = present(relation)?;
    if !relation.schemaname.is_empty() || relation.relpersistence != "p" {
        refuse!(Unsupported, "write the name without a schema, TEMPORARY or UNLOGGED");
    }
    Ok(&relation.relname)
}

pub(super) fn literal(node: &Node) -> Option<&a_const::Val> {
    if let Some(NodeEnum::AConst(constant)) = &node.node { constant.val.as_ref() } else { None }
}

pub(super) fn string_literal(node: &Node) -> Option<&str> {
    if let a_const::Val::Sval(text) = literal(node)? { Some(&text.sval) } else { None }
}

pub(super) fn integer_literal(node: &Node) -> Option<i32> {
    if let a_const::Val::Ival(integer) = literal(node)? { Some(integer.ival) } else { None }
}

/// The text of `interval '…'`.
pub(super) fn interval_literal(node: &Node) -> Option<&str> {
    let Some(NodeEnum::TypeCast(cast)) = &node.node else { return None };
    let name =
        cast.type_name.as_ref().filter(|name| name.typmods.len() + name.array_bounds.len() == 0)?;
    string_literal(cast.arg.as_ref()?)
        .filter(|_| words(&name.names) == Ok(vec!["pg_catalog", "interval"]))
}

pub(super) fn interval_micros(text: &str) -> Compiled<i64> {
    let micros = || {
        let (count, unit) = text.trim().split_once(' ')?;
        let unit = unit.trim().to_ascii_lowercase();
        let seconds = match unit.strip_suffix('s').unwrap_or(&unit) {
            "second" => 1,
            "minute" => 60,
            "hour" => 3600,
            "day" => 86_400,
            _ => return None,
        };
        i64::from(count.parse::<i32>().ok()?).checked_mul(seconds * 1_000_000)
    };
    micros().ok_or_else(|| {
        mistake!(Unsupported, "write an interval as 'N seconds', or in minutes, hours or days")
    })
}
