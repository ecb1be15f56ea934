//! Runs the same events here and in a real PostgreSQL, and compares every result and table.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use ledgerline_sql::{Arena, PRELUDE, Value, Verdict, compile};
use tempfile::TempDir;

use crate::memory::MemoryLedger;

const NOBODY: u32 = 65534;

/// `try` gives a call's result in the words of the specification. The test sets the clock.
const DRIVER: &str = "
CREATE FUNCTION ledgerline.now() RETURNS timestamptz LANGUAGE sql STABLE
    AS $$ SELECT current_setting('ledgerline.now')::timestamptz $$;
CREATE FUNCTION ledgerline.try(call text, has_outputs boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE outputs record; broken text; detail text;
BEGIN
    IF NOT has_outputs THEN EXECUTE call; RETURN 'applied ()'; END IF;
    EXECUTE call INTO outputs;
    RETURN coalesce(to_jsonb(outputs) ->> '_reason', 'applied ' || outputs::text);
EXCEPTION
    WHEN raise_exception THEN
        GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
        RETURN SQLERRM || ': ' || detail;
    WHEN check_violation OR unique_violation THEN
        GET STACKED DIAGNOSTICS broken = CONSTRAINT_NAME;
        RETURN broken || ': ';
    WHEN not_null_violation THEN RETURN 'not_null_violation: ';
    WHEN numeric_value_out_of_range THEN RETURN 'numeric_value_out_of_range: ';
    WHEN division_by_zero THEN RETURN 'division_by_zero: ';
    WHEN null_value_not_allowed THEN RETURN 'null_value_not_allowed: ';
    WHEN no_data_found THEN RETURN 'no_data_found: ';
    WHEN too_many_rows THEN RETURN 'too_many_rows: ';
    WHEN invalid_row_count_in_limit_clause THEN RETURN 'invalid_row_count_in_limit_clause: ';
    WHEN function_executed_no_return_statement THEN RETURN 'function_executed_no_return_statement: ';
    WHEN OTHERS THEN RETURN SQLSTATE || ' ' || SQLERRM;
END $$;
";

/// A server of its own, which listens only on a socket in its folder.
pub struct Postgres(TempDir);

impl Postgres {
    pub fn start() -> Postgres {
        let postgres = Postgres(TempDir::new().unwrap());
        fs::set_permissions(&postgres.0, Permissions::from_mode(0o777)).unwrap();
        postgres.run("initdb", &["-U", "test", "-A", "trust", "-E", "UTF8", "-N"]);
        // Without an index, PostgreSQL would evaluate a key only if the table had rows.
        let settings = "-c plan_cache_mode=force_generic_plan -c enable_seqscan=off -c jit=off -c statement_timeout=60s -c timezone=UTC";
        let options = format!("-h '' -k {} -F {settings}", postgres.0.path().display());
        postgres.run("pg_ctl", &["start", "-t", "240", "-l", "log", "-o", &options]);
        postgres
    }

    fn command(&self, program: &str) -> Command {
        let installed = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let folder = std::env::var_os("POSTGRES_BIN")
            .map(PathBuf::from)
            .or(installed.map(|version| version.path().join("bin")).max());
        let mut command = Command::new(folder.unwrap_or_default().join(program));
        if self.0.path().metadata().unwrap().uid() == 0 {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(&self.0).env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command
            .env("PGDATA", "data")
            .env("PGHOST", self.0.path())
            .env("LC_ALL", "C")
            .env("PGCLIENTENCODING", "UTF8");
        command
    }

    fn run(&self, program: &str, arguments: &[&str]) -> String {
        let output =
            self.command(program).args(arguments).output().expect("PostgreSQL is installed");
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Whether a script runs without an error. Nothing of it is kept.
    pub fn accepts(&self, script: &str) -> bool {
        fs::write(self.0.path().join("tried.sql"), format!("BEGIN;\n{script}")).unwrap();
        let arguments = ["-U", "test", "-v", "ON_ERROR_STOP=1", "-f", "tried.sql", "postgres"];
        self.command("psql").args(arguments).output().unwrap().status.success()
    }

    /// Each event is a stream's name and its JSON. Counts the results by their first word.
    pub fn compare(&self, text: &str, events: &[(&str, String)]) -> BTreeMap<String, usize> {
        let program = compile(text).unwrap_or_else(|mistake| {
            panic!("{mistake}\n{}\n{text}", text.lines().nth(mistake.line - 1).unwrap())
        });
        let arena = Arena::default();
        let mut ledger = MemoryLedger::new(&program, &arena);
        let application = text.replace("now()", "ledgerline.now()");
        let mut script = format!(
            "DROP SCHEMA IF EXISTS public, ledgerline CASCADE; CREATE SCHEMA public;\n{PRELUDE}{DRIVER}{application}\n"
        );
        // Each line that PostgreSQL must print, after what it is about.
        let mut expected: Vec<(String, String)> = Vec::new();
        let mut counts = BTreeMap::new();
        for (name, json) in events {
            ledger.now_millis += 40_000_001;
            let (number, event) =
                ledger.parse(name, json).unwrap_or_else(|refusal| panic!("{json}: {refusal:?}"));
            let stream = &program.streams[number];
            let has_reason = text.contains("OUT _reason");
            let inputs = stream.inputs.iter().zip(event.values).map(|(input, value)| {
                format!("_{} => {}::{}", input.name, literal(value), input.ty)
            });
            let is_input = |name: &str| stream.inputs.iter().any(|input| input.name == name);
            let outputs = stream
                .outputs
                .iter()
                .map(|output| &*output.name)
                .chain(has_reason.then_some("reason"));
            let arguments: Vec<_> = inputs
                .chain(
                    outputs.filter(|name| !is_input(name)).map(|name| format!("_{name} => NULL")),
                )
                .collect();
            let call = format!("CALL {name}({})", arguments.join(", "));
            writeln!(
                script,
                "SET ledgerline.now = {};",
                literal(&Value::Time(ledger.now_millis * 1000))
            )
            .unwrap();
            writeln!(
                script,
                "SELECT ledgerline.try($call${call}$call$, {});",
                has_reason || !stream.outputs.is_empty()
            )
            .unwrap();
            let result = match ledger.apply(number, event) {
                Ok(Verdict::Applied(outputs)) => {
                    let outputs: Vec<_> =
                        outputs.iter().copied().chain(has_reason.then_some(Value::Null)).collect();
                    format!("applied {}", printed(&Value::Row(&outputs)))
                }
                Ok(Verdict::Rejected(reason)) => reason.into(),
                Err(refusal) => {
                    format!("{}: {}", refusal.reason, refusal.detail.unwrap_or_default())
                }
            };
            *counts.entry(result.split([' ', ':']).next().unwrap().into()).or_default() += 1;
            expected.push((call, result));
        }
        for (table, rows) in program.tables.iter().zip(&ledger.contents.tables) {
            let name = &table.row.name;
            let key: Vec<_> =
                table.key.iter().map(|&column| &*table.row.fields[column].name).collect();
            // Which page an output's row lands on is PostgreSQL's choice, but not its transaction and command.
            let order = if key.is_empty() {
                "xmin::text::bigint, cmin::text::bigint".into()
            } else {
                key.join(", ")
            };
            writeln!(
                script,
                "SELECT whole::text FROM {name} whole ORDER BY {order}; SELECT 'end';"
            )
            .unwrap();
            let lines = rows.iter().map(|row| printed(&Value::Row(row))).chain(["end".into()]);
            expected.extend(lines.map(|line| (format!("table {name}"), line)));
        }
        script +=
            "SELECT ROW(stream, name, due)::text FROM ledgerline.timers ORDER BY stream, name;";
        let mut timers: Vec<_> = ledger
            .contents
            .timers
            .iter()
            .map(|(&(stream, name), (due, _))| (&*program.streams[stream].name, name, *due))
            .collect();
        timers.sort_unstable();
        for (stream, name, due) in timers {
            expected.push((
                "timers".into(),
                printed(&Value::Row(&[Value::Text(stream), Value::Text(name), Value::Time(due)])),
            ));
        }
        fs::write(self.0.path().join("script.sql"), script).unwrap();
        let output = self.run(
            "psql",
            &["-XAtq", "-U", "test", "-v", "ON_ERROR_STOP=1", "-f", "script.sql", "postgres"],
        );
        for (theirs, (subject, ours)) in output.lines().zip(&expected) {
            assert!(theirs == ours, "{text}\n{subject}\nPostgreSQL: {theirs}\nLedgerline: {ours}");
        }
        assert_eq!(output.lines().count(), expected.len(), "{text}");
        counts
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.command("pg_ctl").args(["stop", "-m", "immediate"]).output().ok();
    }
}

fn literal(value: &Value) -> String {
    if value.is_null() {
        "NULL".into()
    } else {
        format!("'{}'", printed(value).replace('\'', "''"))
    }
}

/// In PostgreSQL's text format.
fn printed(value: &Value) -> String {
    let list = |items: &[Value], null: &str, special: &str, quote: &str| {
        let items = items.iter().map(|item| match printed(item) {
            _ if item.is_null() => null.into(),
            text if text.is_empty() || text.contains(|letter| special.contains(letter)) => {
                format!("\"{}\"", text.replace('\\', "\\\\").replace('"', quote))
            }
            text => text,
        });
        items.collect::<Vec<_>>().join(",")
    };
    match value {
        Value::Bool(value) => if *value { "t" } else { "f" }.into(),
        Value::Time(_) => {
            let text = value.to_string().replace('T', " ").replace('Z', "");
            format!("{}+00", if text.contains('.') { text.trim_end_matches('0') } else { &text })
        }
        Value::Row(fields) => format!("({})", list(fields, "", "(), \"\\", "\"\"")),
        Value::Array(elements) => format!("{{{}}}", list(elements, "NULL", "{}, \"\\", "\\\"")),
        _ => value.to_string(),
    }
}
