//! Reading rows. A read is a transaction in the order log, so it sees no part of another, and is
//! never older than a result that anyone had seen when it was sent.

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::response::Response;
use ledgerline_api::Application;
use ledgerline_api::erased::{TableSchema, table_of};
use ledgerline_protocol::{Read, ReadAnswer};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::admission::Unread;
use super::error::{Error, Kind};
use super::names::find_in_version;
use super::{JSON, Shared, answer};

/// The room reserved for each row asked for.
pub(super) const ROW_BYTES: usize = 1 << 10;
/// Parsed JSON can take this many times the room of its text.
const PARSED_JSON_FACTOR: usize = 16;
const MAX_READ_BYTES: usize = 1 << 20;

/// Up to 1,000 rows, of any tables.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RowsWanted {
    rows: Vec<RowWanted>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RowWanted {
    table: String,
    /// The key's value or, if it has several columns, an array or object of them.
    key: Value,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "rows are written straight to JSON; this only describes that")]
struct RowsFound {
    /// The read ran in this epoch.
    epoch: u64,
    /// It saw exactly the events of that epoch with a lower position.
    position: u64,
    /// For each row asked for, an object with its columns, or null if there is none.
    rows: Vec<Value>,
}

/// The route of [`read_row`] if the key is empty, which no parameter matches.
pub(super) const EMPTY_KEY: &str = "/v1/tables/{table}/rows/";

#[derive(Deserialize)]
pub(super) struct RowPath {
    table: String,
    #[serde(default)]
    key: String,
}

/// Read one row
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/rows/{key}",
    params(
        ("table" = String, Path),
        ("key" = String, Path, description = "The key's columns, separated by commas. Write a comma within a column as %2C"),
    ),
    responses(
        (status = 200, body = Object, description = "The row, with a member for each column"),
        (status = 404, body = Error, description = "There is no such row or table"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn read_row(
    State(api): Shared,
    path: Result<Path<RowPath>, PathRejection>,
    uri: Uri,
) -> Result<Response, Error> {
    let Path(RowPath { table, key }) = path?;
    let mut room = api.reads.enter()?;
    let absent = || format!("{table} has no row `{key}`");
    let stored_key = |application: &Application| {
        let table = find_table(application, &table)?;
        let columns = split_key(uri.path().rsplit('/').next().unwrap_or_default(), table)?;
        let key = table.key_from_json(&columns.into());
        key.map_err(|error| Kind::NotFound.because(format!("{}: {error}", absent())))
    };
    let keys = [find_in_version(&api, stored_key).await?];
    let found = api.gateway.read_one(&keys[0]).await?;
    let row = found.rows[0].as_ref().ok_or_else(|| Kind::NotFound.because(absent()))?;
    let mut json = Vec::new();
    // The read may have run in a later version, whose rows have more columns.
    let application = &api.gateway.application().await?;
    write_row(application, &keys[0], row, &mut json)?;
    json.push(b'\n');
    api.reads.check(&api.reads.allow(&mut room, ROW_BYTES), json.len())?;
    Ok(answer(JSON, room, json))
}

/// Read several rows at one point of the serial order
#[utoipa::path(
    post,
    path = "/v1/reads",
    request_body = RowsWanted,
    responses(
        (status = 200, body = RowsFound, description = "The rows, in the order asked for"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn read_rows(State(api): Shared, body: Body) -> Result<Response, Error> {
    let (body, mut room) = api.reads.receive(Unread::new(body).of_at_most(MAX_READ_BYTES)).await?;
    room.grow(body.len() * PARSED_JSON_FACTOR)?;
    let keys = find_in_version(&api, |application| parse_keys(application, &body)).await?;
    room.grow(keys.len() * ROW_BYTES)?;
    let found = api.gateway.read(&keys).await?;
    let application = &api.gateway.application().await?;
    let allowance = api.reads.allow(&mut room, keys.len() * ROW_BYTES);
    let check = |bytes| api.reads.check(&allowance, bytes);
    Ok(answer(JSON, room, write_rows(application, &keys, &found, check)?))
}

pub(super) fn find_table<'a>(
    application: &'a Application,
    name: &str,
) -> Result<&'a TableSchema, Error> {
    application.table_named(name).ok_or_else(|| {
        let names: Vec<_> = application.primary_tables().map(TableSchema::name).collect();
        Kind::NotFound.because(format!("there is no table `{name}`; try {}", names.join(", ")))
    })
}

/// Splits a key as the URL spells it, before its escapes are decoded. Further commas belong to the
/// last column.
fn split_key(escaped: &str, table: &TableSchema) -> Result<Vec<String>, Error> {
    let count = table.key_columns().len();
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let columns: Vec<_> = escaped.splitn(count, ',').map(decode).collect();
    if columns.len() == count || !columns.iter().any(|column| column.contains(',')) {
        return Ok(columns);
    }
    // Many HTTP libraries escape the separators too. That has one meaning if no column has a comma.
    match &columns[..] {
        [whole] if whole.split(',').count() == count => {
            Ok(whole.split(',').map(Into::into).collect())
        }
        _ => Err(Kind::BadRequest.because(format!(
            "this table's key has {count} columns; separate them with plain commas, and write a \
             comma within a column as %2C"
        ))),
    }
}

fn parse_keys(application: &Application, body: &[u8]) -> Result<Vec<Vec<u8>>, Error> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let RowsWanted { rows } = serde_json::from_slice(body).map_err(|error| {
        let example = r#"{"rows":[{"table":"...","key":...}]}"#;
        Kind::BadRequest.because(format!("{error}; the body should be like {example}"))
    })?;
    if rows.len() > Read::MAX_KEYS {
        return Err(Kind::TooLarge.because(format!("a read may have {} rows", Read::MAX_KEYS)));
    }
    let parse = |(index, row): (usize, &RowWanted)| {
        let key = find_table(application, &row.table)?.key_from_json(&row.key);
        key.map_err(|error| Kind::BadRequest.because(format!("the key of rows[{index}]: {error}")))
    };
    rows.iter().enumerate().map(parse).collect()
}

fn write_rows(
    application: &Application,
    keys: &[Vec<u8>],
    ReadAnswer { epoch, position, rows }: &ReadAnswer,
    check_size: impl Fn(usize) -> Result<(), Error>,
) -> Result<Vec<u8>, Error> {
    let mut json = format!(r#"{{"epoch":{epoch},"position":{position},"rows":["#).into_bytes();
    for (index, (key, row)) in keys.iter().zip(rows).enumerate() {
        if index > 0 {
            json.push(b',');
        }
        match row {
            Some(row) => write_row(application, key, row, &mut json)?,
            None => json.extend_from_slice(b"null"),
        }
        check_size(json.len())?;
    }
    json.extend_from_slice(b"]}\n");
    Ok(json)
}

pub(super) fn write_row(
    application: &Application,
    key: &[u8],
    row: &[u8],
    json: &mut Vec<u8>,
) -> Result<(), Error> {
    let table = &application.tables()[usize::from(table_of(key).0)];
    table.row_to_json(key, row, json).map_err(|error| Kind::Internal.because(error.to_string()))
}
