//! Finding rows by an index: a scan of its entries, and then one read of the rows that they name.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::response::Response;
use ledgerline_api::Application;
use ledgerline_api::erased::{IndexSchema, TableSchema};
use ledgerline_protocol::{Page, ReadAnswer, Scan};
use serde_json::Value;
use utoipa::ToSchema;

use super::error::{Error, Kind};
use super::pages::{Query, bad, cursor_after, decode};
use super::rows::{ROW_BYTES, write_row};
use super::{Api, JSON, Shared, answer};

/// How often a look-up starts again because a row has left the value meanwhile.
const TRIES: usize = 4;

#[derive(ToSchema)]
#[expect(dead_code, reason = "rows are written straight to JSON; this only describes that")]
struct RowsOfValue {
    /// The rows were read in this epoch.
    epoch: u64,
    /// They show exactly the events of that epoch with a lower position.
    position: u64,
    /// The `cursor` of the next page, or null if no row follows.
    next: Option<String>,
    /// For each row, an object with its columns.
    rows: Vec<Value>,
}

/// Find the rows that have a value, by an index
#[utoipa::path(
    get,
    path = "/v1/indexes/{index}/rows",
    params(
        ("index" = String, Path),
        ("value" = String, Query, description = "The index's columns. If there are several, separate them by commas, and write a comma within one as %2C"),
        ("limit" = Option<u16>, Query, description = "The most rows, from 1 to 1000. The default is 100"),
        ("order" = Option<String>, Query, description = "`asc`, the default, or `desc`"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before"),
    ),
    responses(
        (status = 200, body = RowsOfValue, description = "A page, which may be empty"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn find_rows(
    State(api): Shared,
    name: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, Error> {
    let (Path(name), mut room) = (name?, api.reads.enter()?);
    let query = Query(uri.query().unwrap_or_default());
    let prefix = prefix_of(&query, find_index(&*api.gateway.application().await?, &name)?)?;
    let mut scan = query.scan_under(&prefix)?;
    query.continue_scan(&mut scan, &prefix)?;
    room.grow(scan.most_rows * ROW_BYTES)?;
    let (entries, keys, found) = look_up(&api, (&name, &prefix), &scan).await?;
    let (ReadAnswer { epoch, position, rows }, next) = (found, cursor_after(&entries));
    let application = &api.gateway.application().await?;
    let allowance = api.reads.allow(&mut room, scan.most_rows * ROW_BYTES);
    let mut json =
        format!(r#"{{"epoch":{epoch},"position":{position},"next":{next},"rows":["#).into_bytes();
    let rows = keys.iter().zip(&rows).filter_map(|(key, row)| Some((key, row.as_ref()?)));
    for (place, (key, row)) in rows.enumerate() {
        json.extend((place > 0).then_some(b','));
        write_row(application, key, row, &mut json)?;
        api.reads.check(&allowance, json.len())?;
    }
    json.extend_from_slice(b"]}\n");
    Ok(answer(JSON, room, json))
}

/// A page of entries, the keys that they name, and those of their rows that still have the value.
async fn look_up(
    api: &Api,
    (name, prefix): (&str, &[u8]),
    scan: &Scan,
) -> Result<(Page, Vec<Vec<u8>>, ReadAnswer), Error> {
    for tries in 1..=TRIES {
        let entries = api.gateway.scan(scan).await?;
        let keys = entries.rows.iter().map(|(_, entry)| IndexSchema::key_in(entry).map(Vec::from));
        let keys = (keys.collect::<Option<Vec<_>>>())
            .ok_or_else(|| Kind::Internal.because(format!("an entry of {name} is malformed")))?;
        let mut found = match keys.is_empty() {
            true => ReadAnswer { epoch: entries.epoch, position: 0, rows: Vec::new() },
            false => api.gateway.read(&keys).await?,
        };
        // The read may have run in a later version, whose rows have more columns.
        let application = api.gateway.application().await?;
        let (index, table) = find_index(&application, name)?;
        for (key, row) in keys.iter().zip(&mut found.rows) {
            row.take_if(|row| {
                let entry = index.entry_for(table, (key, row)).ok().flatten();
                !entry.is_some_and(|entry| entry.starts_with(prefix))
            });
        }
        // A unique value may have gone straight to another row, so that it never had none.
        let may_be_short = tries == TRIES && !index.index().is_some_and(IndexSchema::is_unique);
        if may_be_short || found.rows.iter().all(Option::is_some) {
            return Ok((entries, keys, found));
        }
    }
    Err(Kind::Unavailable.because("this value keeps moving from row to row; try again"))
}

/// An index, and its table.
fn find_index<'a>(
    application: &'a Application,
    name: &str,
) -> Result<(&'a TableSchema, &'a TableSchema), Error> {
    let all = application.tables().iter();
    let all = all.filter_map(|index| Some((index, application.table_of_index(index)?)));
    all.clone().find(|(index, _)| index.name() == name).ok_or_else(|| {
        Kind::NotFound.because(match &Vec::from_iter(all.map(|(index, _)| index.name()))[..] {
            [] => format!("there is no index `{name}`, as the running version has none"),
            names => format!("there is no index `{name}`; try {}", names.join(", ")),
        })
    })
}

/// The bytes with which the entries of the query's value begin.
fn prefix_of(
    query: &Query,
    (index, table): (&TableSchema, &TableSchema),
) -> Result<Vec<u8>, Error> {
    let escaped = query.escaped("value").ok_or_else(|| bad("value", "it is missing"))?;
    let count = index.index().map_or(0, |index| index.columns().len());
    let columns = escaped.splitn(count, ',').map(|column| decode("value", column));
    let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
    // Many HTTP libraries escape the separators too.
    if let ([whole], 2..) = (&columns[..], count) {
        columns = whole.split(',').map(Into::into).collect();
    }
    index.prefix_of_value(table, &columns).map_err(|error| bad("value", error))
}
