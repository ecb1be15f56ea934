//! Finding rows by an index. Each page is at one point of the serial order.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::response::Response;
use ledgerline_api::Application;
use ledgerline_api::erased::{IndexSchema, TableSchema};
use ledgerline_protocol::{Found, Page, ReadAnswer, Scan};
use serde_json::Value;
use utoipa::ToSchema;

use super::error::{Error, Kind};
use super::names::find_in_version;
use super::pages::{Query, bad, cursor_after, decode};
use super::rows::{ROW_BYTES, write_row};
use super::{Api, JSON, Shared, answer};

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
        ("limit" = Option<u16>, Query, description = "The most rows, from 1 to 1000. The default is 100. Large rows make a page shorter"),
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
    let prefix =
        find_in_version(&api, |version| prefix_of(&query, find_index(version, &name)?)).await?;
    let mut scan = query.scan_under(&prefix)?;
    query.continue_scan(&mut scan, &prefix)?;
    room.grow(scan.most_rows * ROW_BYTES)?;
    let Found { epoch, position, rows, last_entry } = look_up(&api, &name, &scan).await?;
    let next = cursor_after(last_entry.as_ref());
    let application = &api.gateway.application().await?;
    let allowance = api.reads.allow(&mut room, scan.most_rows * ROW_BYTES);
    let mut json =
        format!(r#"{{"epoch":{epoch},"position":{position},"next":{next},"rows":["#).into_bytes();
    for (place, (key, row)) in rows.iter().enumerate() {
        json.extend((place > 0).then_some(b','));
        write_row(application, key, row, &mut json)?;
        api.reads.check(&allowance, json.len())?;
    }
    json.extend_from_slice(b"]}\n");
    Ok(answer(JSON, room, json))
}

/// A search makes its epoch run all of its table's writers on one thread. A unique value seldom needs
/// that: any row that has it proves that no other does.
async fn look_up(api: &Api, name: &str, scan: &Scan) -> Result<Found, Error> {
    let application = api.gateway.application().await?;
    if find_index(&application, name)?.0.index().is_some_and(IndexSchema::is_unique) {
        let Page { epoch, rows: entries, .. } = api.gateway.scan(scan).await?;
        let Some((entry, named)) = entries.first() else {
            return Ok(Found { epoch, position: 0, rows: Vec::new(), last_entry: None });
        };
        let key = IndexSchema::key_in(named)
            .ok_or_else(|| Kind::Internal.because(format!("an entry of {name} is malformed")))?;
        let ReadAnswer { epoch, position, rows } = api.gateway.read(&[key.into()]).await?;
        // The read may have run in a later version, whose rows have more columns.
        let application = api.gateway.application().await?;
        let (index, table) = find_index(&application, name)?;
        if let [Some(row)] = &rows[..]
            && index.entry_for(table, (key, row)).ok().flatten().is_some_and(|it| it == *entry)
        {
            let rows = vec![(named.slice_ref(key), row.clone())];
            return Ok(Found { epoch, position, rows, last_entry: None });
        }
    }
    Ok(api.gateway.search(scan).await?)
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
