//! Compiles an application that is written in a subset of PostgreSQL's DDL and PL/pgSQL, and runs
//! its events as PostgreSQL would. [`application`] gives the engine all that it needs.
//! `README.md` has the design.
//!
//! An event takes three steps, each a method of [`Stream`], and all in one [`Arena`]:
//!
//! ```
//! use ledgerline_sql::{Arena, Declared, compile};
//!
//! let program = compile(
//!     "CREATE TABLE counts (name text PRIMARY KEY, total bigint NOT NULL);
//!      CREATE PROCEDURE add(_name text, OUT _total bigint) LANGUAGE plpgsql AS $$
//!      BEGIN
//!          UPDATE counts SET total = total + 1 WHERE name = _name RETURNING total INTO _total;
//!      END $$;
//!      CALL ledgerline.stream('add');",
//! )?;
//! let arena = Arena::default();
//! let stream = &program.streams[0];
//! let event = stream.parse(br#"{"name":"visits"}"#, &arena).unwrap();
//! let mut declared = Declared::default();
//! stream.declare(&program, event, &arena, &mut declared);
//! assert_eq!(declared.keys().len(), 1);
//! // Fetch those rows, and hand them to `stream.apply` through `Rows`.
//! # Ok::<(), ledgerline_sql::Diagnostic>(())
//! ```

mod code;
mod compile;
mod declared;
mod diagnostic;
mod engine;
mod growth;
mod json;
mod numeric;
mod outcome;
mod pattern;
mod program;
mod rows;
mod run;
mod types;
mod value;

pub use compile::compile;
pub use declared::{Declared, DeclaredKey, Scope};
pub use diagnostic::{Diagnostic, DiagnosticCode};
pub use engine::{application, inputs_added_to_ids, next_version, stored_version};
pub use outcome::{Refusal, Verdict};
pub use program::{Arguments, Program, Stream};
pub use rows::{Rows, Scan, Slot};
pub use types::{Column, Composite, Domain, IndexSchema, Kind, TableSchema, Type};
pub use value::{Arena, Row, Value};

/// What PostgreSQL must load before it can load an application.
pub const PRELUDE: &str = include_str!("prelude.sql");
