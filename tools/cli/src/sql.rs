//! Applications in SQL: `check`, and which application every other command runs.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::{Arg, ArgMatches, Command, value_parser};
use ledgerline::erased::SqlSource;
use ledgerline::{Application, own_sql, sql_of_origin, sql_to_continue};
use ledgerline_config::identity::{OtherSql, SqlFile};
use ledgerline_sql::Diagnostic;

const FILE: &str = "app";
/// More than the compiler takes, so that it can say so.
const MOST_BYTES_READ: u64 = 2 << 20;
const MOST_NAME_BYTES: usize = 100;

#[derive(clap::Args)]
pub struct Check {
    /// The application
    file: PathBuf,
}

impl Check {
    pub fn run(self) -> Result<()> {
        let sql = read(&self.file)?;
        if let Err(mistake) = ledgerline_sql::application(&sql.name, &sql.source.text) {
            exit_with(&self.file, mistake);
        }
        print!("{}", ledgerline_sql::compile(&sql.source.text)?.describe_keys());
        Ok(())
    }
}

pub fn print_prelude() -> Result<()> {
    print!("{}", ledgerline_sql::PRELUDE);
    Ok(())
}

/// Lets the commands that create a ledger name a file. A binary with a Rust application has no use for that.
pub fn with_file_arguments(binary: Command) -> Command {
    let file = Arg::new(FILE).value_name("FILE.sql").value_parser(value_parser!(PathBuf)).help(
        "An application in SQL. A new ledger stores it, so no later command needs the file \
         [default: the ledger's own application, or else Tallyway]",
    );
    // Unlike `mut_subcommand`, this keeps the commands in their order.
    binary.mut_subcommands(|command| match command.get_name() {
        "serve" | "init" => command.arg(file.clone()),
        "local" => command.mut_subcommands(|command| match command.get_name() {
            "up" => command.arg(file.clone().long(FILE)),
            _ => command,
        }),
        _ => command,
    })
}

/// Runs a command on its ledger's application. For a new ledger that is the file which it names, or that
/// of the ledger which it starts from, or else `built_in`.
pub async fn run_on_application<Run: Future<Output = Result<()>>>(
    matches: &ArgMatches,
    built_in: Application,
    run: impl Fn(Arc<Application>) -> Run,
) -> Result<()> {
    if let Some(path) = named_file(matches) {
        let given = read(path)?;
        // The file may have been renamed, and the ledger keeps its name. A new ledger might refuse its text.
        let is_given = |stored: &SqlFile| stored.source.text == given.source.text;
        let compile_anew = || {
            let compiled = ledgerline_sql::application(&given.name, &given.source.text);
            Arc::new(compiled.unwrap_or_else(|mistake| exit_with(path, mistake)))
        };
        return match own_sql(matches).await {
            None => match sql_to_continue(matches, compile_stored).await? {
                Some(old) if is_given(&old) => run(compile_stored(&old)?).await,
                Some(old) => bail!(
                    "the ledger that is to be continued runs SQL that {}, so this is another \
                     application or version than {}. No ledger was created. Name no file, and \
                     `deploy` this one afterwards. Or restore a moment at which it ran",
                    first_difference(&old.source.text, &given.source.text),
                    path.display()
                ),
                None => match sql_of_origin(matches).await.filter(is_given) {
                    // A store's tables are read by the version that wrote them.
                    Some(old) if old.source.lineage.is_some() => run(compile_stored(&old)?).await,
                    Some(_) => run(compile_stored(&given)?).await,
                    None => run(compile_anew()).await,
                },
            },
            Some(Some(stored)) if is_given(&stored) => run(compile_stored(&stored)?).await,
            Some(stored) => {
                // A mistake in the file is told first.
                compile_anew();
                bail!(
                    "{} is not the application that this ledger runs, which {}. Nothing was changed. To \
                 run the ledger as it is, name no file. To change its application, use `deploy`",
                    path.display(),
                    match stored {
                        Some(stored) => first_difference(&stored.source.text, &given.source.text),
                        None => "is written in Rust".into(),
                    }
                )
            }
        };
    }
    let stored = match own_sql(matches).await {
        Some(own) => own,
        None => match sql_of_origin(matches).await {
            // The command itself reports whatever keeps it from finding that moment.
            Some(any) => {
                sql_to_continue(matches, compile_stored).await.ok().flatten().or(Some(any))
            }
            None => None,
        },
    };
    let application = stored.as_ref().map_or_else(|| Ok(built_in.into()), compile_stored)?;
    let outcome = run(application).await;
    // The store was out of reach at first.
    match outcome
        .as_ref()
        .err()
        .and_then(|error| error.chain().find_map(|cause| cause.downcast_ref()))
    {
        Some(OtherSql(found)) if stored.is_none() => run(compile_stored(found)?).await,
        _ => outcome,
    }
}

fn named_file(matches: &ArgMatches) -> Option<&PathBuf> {
    match matches.subcommand() {
        Some((_, inner)) => named_file(inner),
        None => matches.try_get_one(FILE).ok()?,
    }
}

fn first_difference(stored: &str, given: &str) -> String {
    let pairs = stored.split_inclusive('\n').zip(given.split_inclusive('\n'));
    format!(
        "differs from line {} on",
        1 + pairs.take_while(|(stored, given)| stored == given).count()
    )
}

/// The application is named after its file.
pub fn read(path: &Path) -> Result<SqlFile> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MOST_BYTES_READ).read_to_end(&mut bytes));
    let is_cut =
        read.with_context(|| format!("cannot read {}", path.display()))? as u64 == MOST_BYTES_READ;
    let text = match String::from_utf8(bytes) {
        Ok(text) => text,
        Err(error) if is_cut => String::from_utf8_lossy(error.as_bytes()).into(),
        Err(error) => {
            let valid = &error.as_bytes()[..error.utf8_error().valid_up_to()];
            let line = valid.split(|&byte| byte == b'\n').count();
            let code = ledgerline_sql::DiagnosticCode::Syntax;
            exit_with(path, Diagnostic { line, code, message: "save the file as UTF-8".into() })
        }
    };
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let plain =
        |letter: char| if letter.is_ascii_alphanumeric() || letter == '-' { letter } else { '_' };
    let name = stem.chars().map(plain).take(MOST_NAME_BYTES).collect();
    Ok(SqlFile { name, source: SqlSource { text, lineage: None } })
}

/// Editors read this form, so it has no `error:` in front. The command has not begun.
pub fn exit_with(path: &Path, mistake: Diagnostic) -> ! {
    eprintln!("{}:{mistake}", path.display());
    std::process::exit(1)
}

pub fn compile_stored(sql: &SqlFile) -> Result<Arc<Application>> {
    ledgerline_sql::stored_version(&sql.name, &sql.source).cloned().map_err(anyhow::Error::msg)
}
