//! Which files of a starting folder hold which table.
//!
//! A table without a file is empty, so a file that is passed over loses a whole table in silence.
//! Whatever looks like a table is therefore either loaded or refused. Only hidden names are exempt.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use ledgerline_api::Application;
use ledgerline_api::erased::TableSchema;
use percent_encoding::percent_decode_str;

use super::{Encoding, Part, columns};
use crate::snapshot::{NOTICE_FILE, SNAPSHOT_FILE};

const ENDINGS: [(&str, Encoding); 5] = [
    (".csv", Encoding::Csv),
    (".tsv", Encoding::Csv),
    (".csv.gz", Encoding::GzippedCsv),
    (".tsv.gz", Encoding::GzippedCsv),
    (".parquet", Encoding::Parquet),
];
/// A file with one of these among its extensions holds a table, whatever it is called.
const OF_TABLES: &str =
    "arrow avro csv feather ods orc parq parquet pq psv recipe tab tsv xls xlsx";
/// A file with one of these holds a table if its name mentions one.
const OF_DATA: &str =
    "7z bz2 dat db dump gz json jsonl ndjson sql sqlite tar tgz txt xml xz zip zst";
/// With these, a log decides which of a folder's files are current.
const TABLE_LOGS: [&str; 3] = ["_delta_log", "_spark_metadata", ".hoodie"];
const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";
/// How many folders deep tables are looked for. It also ends a loop of links.
const MAX_DEPTH: usize = 4;

pub(crate) struct Listing<'a> {
    pub tables: Vec<Found<'a>>,
    /// The refusal of a table in some other folder within. It matters less than having no table.
    pub nested_stray: Option<Error>,
}

/// A table's file, or its folder of parts.
pub(crate) struct Found<'a> {
    pub table: &'a TableSchema,
    pub path: PathBuf,
    /// At least one.
    pub parts: Vec<Part>,
}

pub(crate) fn recipe_path(folder: &Path, table: &TableSchema) -> PathBuf {
    folder.join(format!("{}.recipe", table.name()))
}

pub(crate) fn list<'a>(application: &'a Application, folder: &Path) -> Result<Listing<'a>> {
    let unreadable = || format!("cannot read the starting tables in {}", folder.display());
    let all = &Vec::from_iter(application.primary_tables())[..];
    let mut listing = Listing { tables: Vec::new(), nested_stray: None };
    for (name, path) in entries(folder).with_context(unreadable)? {
        if is_exempt(&name) || all.iter().any(|table| recipe_path(folder, table) == path) {
            continue;
        }
        let (stem, encoding) = split_ending(&name);
        let table = columns::position(all.iter().map(|it| it.name()), stem).map(|it| all[it]);
        let parts = match (table, encoding) {
            (Some(_), _) if path.is_dir() => parts_in(&path)?,
            (Some(_), Some(encoding)) => vec![part(path.clone(), encoding, &[])?],
            _ => Vec::new(),
        };
        let Some(table) = table.filter(|_| !parts.is_empty()) else {
            if is_named_like_a_table(&name, &path, all) || holds_a_table(&path, all) {
                return Err(stray(&path, all));
            }
            let nested = || table_under(&path, all, MAX_DEPTH).map(|it| stray(&it, all));
            listing.nested_stray = listing.nested_stray.or_else(nested);
            continue;
        };
        let earlier = listing.tables.iter().find(|found| found.table.id() == table.id());
        let recipe = Some(recipe_path(folder, table)).filter(|recipe| recipe.exists());
        if let Some(other) = earlier.map(|found| found.path.clone()).or(recipe) {
            let (first, second) = (other.display(), path.display());
            bail!("{first} and {second} are both the table `{}`; keep one", table.name());
        }
        listing.tables.push(Found { table, path, parts });
    }
    Ok(listing)
}

/// The names directly in a folder that hold tables. One that is only named after a table, such as that
/// of a checksum, is not among them.
pub(crate) fn names_of_tables(application: &Application, folder: &Path) -> Result<Vec<String>> {
    let all = &Vec::from_iter(application.primary_tables())[..];
    let is_table = |name: &str, path: &Path| {
        let last_extension = name.rfind('.').map_or("", |dot| &name[dot..]);
        split_ending(name).1.is_some()
            || has_extension_in(last_extension, OF_TABLES)
            || path.is_dir() && columns::position(all.iter().map(|it| it.name()), name).is_some()
            || holds_a_table(path, all)
    };
    let mut found = entries(folder)?;
    found.retain(|(name, path)| !is_exempt(name) && is_table(name, path));
    Ok(found.into_iter().map(|(name, _)| name).collect())
}

/// A table may be named `export` or `snapshot`.
fn is_exempt(name: &str) -> bool {
    name.starts_with('.') || [NOTICE_FILE, SNAPSHOT_FILE].contains(&name)
}

/// A folder's names and paths, in order.
fn entries(folder: &Path) -> std::io::Result<Vec<(String, PathBuf)>> {
    let named = |it: fs::DirEntry| (it.file_name().to_string_lossy().into_owned(), it.path());
    let mut entries =
        fs::read_dir(folder)?.map(|it| it.map(named)).collect::<Result<Vec<_>, _>>()?;
    entries.sort();
    Ok(entries)
}

fn split_ending(name: &str) -> (&str, Option<Encoding>) {
    let lower = name.to_ascii_lowercase();
    match ENDINGS.iter().find(|(ending, _)| lower.ends_with(ending)) {
        Some((ending, encoding)) => (&name[..name.len() - ending.len()], Some(*encoding)),
        None => (name, None),
    }
}

fn part(path: PathBuf, encoding: Encoding, constants: &[(String, Option<String>)]) -> Result<Part> {
    let bytes = fs::metadata(&path).with_context(|| path.display().to_string())?.len();
    Ok(Part { path, bytes, encoding, constants: constants.to_vec() })
}

/// The files of a folder that Spark, Hive, DuckDB or pyarrow wrote for one table.
fn parts_in(folder: &Path) -> Result<Vec<Part>> {
    let mut parts = Vec::new();
    add_parts(folder, &[], &mut parts)?;
    ensure!(
        !parts.is_empty(),
        "{} holds no CSV or Parquet file; copy its files, or remove it to start that table empty",
        folder.display(),
    );
    Ok(parts)
}

fn add_parts(
    folder: &Path,
    constants: &[(String, Option<String>)],
    parts: &mut Vec<Part>,
) -> Result<()> {
    let shown = folder.display();
    for (name, path) in entries(folder).with_context(|| format!("cannot read {shown}"))? {
        ensure!(
            name != "_temporary",
            "{shown} holds `_temporary`, so the job that wrote it has not finished; run it again"
        );
        ensure!(
            !TABLE_LOGS.contains(&name.as_str()),
            "{shown} holds `{name}`, so some of its files may be out of date; write the table again \
             as plain Parquet"
        );
        // Hadoop keeps a checksum beside each file that it writes.
        if let Some(checked) = name.strip_prefix('.').and_then(|it| it.strip_suffix(".crc")) {
            ensure!(
                checked.starts_with(['_', '.']) || folder.join(checked).exists(),
                "{shown} has `{name}` but not `{checked}`; copy the whole folder"
            );
        }
        if name.starts_with('.') {
            continue;
        }
        let encoding = split_ending(&name).1.or(is_parquet(&path).then_some(Encoding::Parquet));
        match (name.split_once('='), encoding) {
            (Some((column, value)), _) if path.is_dir() => {
                let value = percent_decode_str(value).decode_utf8();
                let value =
                    value.with_context(|| format!("cannot decode the name {}", path.display()))?;
                let constant =
                    (column.to_owned(), (value != NULL_FOLDER).then(|| value.into_owned()));
                add_parts(&path, &[constants, &[constant]].concat(), parts)?;
            }
            // Such as `_SUCCESS`, and `_metadata`, which is a Parquet file without rows.
            _ if name.starts_with('_') && split_ending(&name).1.is_none() && !path.is_dir() => {}
            (_, Some(encoding)) if !path.is_dir() => parts.push(part(path, encoding, constants)?),
            _ => bail!(
                "{} is in a table's folder, but is no .csv, .csv.gz or .parquet file, nor a folder \
                 named COLUMN=VALUE; rename it, or move it away",
                path.display(),
            ),
        }
    }
    Ok(())
}

fn stray(path: &Path, tables: &[&TableSchema]) -> Error {
    anyhow!(
        "{} is not a table file, but looks like one; move it away, or put it directly in the folder \
         as TABLE.csv, TABLE.csv.gz, TABLE.parquet or a folder TABLE of such files, after one of: {}",
        path.display(),
        Vec::from_iter(tables.iter().map(|it| it.name())).join(", "),
    )
}

fn has_extension_in(name: &str, list: &str) -> bool {
    name.split('.').skip(1).any(|it| list.split(' ').any(|known| known.eq_ignore_ascii_case(it)))
}

fn is_named_like_a_table(name: &str, path: &Path, tables: &[&TableSchema]) -> bool {
    let name = name.to_ascii_lowercase();
    let is_data = has_extension_in(&name, OF_DATA) || (!name.contains('.') && !path.is_dir());
    let names_it = |table: &&TableSchema| {
        let table = table.name().to_ascii_lowercase();
        let mut dotted = name.split('.');
        dotted.next() == Some(&table)
            || dotted.next_back() == Some(&table)
            || (is_data && name.contains(&table))
    };
    has_extension_in(&name, OF_TABLES) || tables.iter().any(names_it)
}

fn is_parquet(path: &Path) -> bool {
    let mut magic = [0; 4];
    path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok()
        && magic == *b"PAR1"
}

/// Whether a file is Parquet, or begins with some table's header. Opening a pipe could block.
fn holds_a_table(path: &Path, tables: &[&TableSchema]) -> bool {
    let has_header = |encoding| {
        let file = part(path.into(), encoding, &[]);
        file.is_ok_and(|file| tables.iter().any(|table| file.has_columns_of(table)))
    };
    is_parquet(path)
        || (path.is_file() && [Encoding::Csv, Encoding::GzippedCsv].into_iter().any(has_header))
}

fn table_under(folder: &Path, tables: &[&TableSchema], depth: usize) -> Option<PathBuf> {
    let mut visible = entries(folder).ok()?.into_iter().filter(|(name, _)| !name.starts_with('.'));
    visible.find_map(|(name, path)| {
        if has_extension_in(&name, OF_TABLES) || holds_a_table(&path, tables) {
            return Some(path);
        }
        table_under(&path, tables, depth.checked_sub(1)?)
    })
}
