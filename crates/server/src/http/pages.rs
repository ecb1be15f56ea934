//! Reading an ordered table a page at a time. Like any read, each page is ordered in the log.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::response::Response;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ledgerline_api::erased::{MAX_KEY_BYTES, TableSchema};
use ledgerline_protocol::{Page, Scan};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::error::{Error, Kind};
use super::names::find_in_version;
use super::rows::{ROW_BYTES, find_table, write_row};
use super::{JSON, Shared, answer};

const DEFAULT_LIMIT: usize = 100;

#[derive(ToSchema)]
#[expect(dead_code, reason = "rows are written straight to JSON; this only describes that")]
struct PageFound {
    /// The page shows every event of the epochs before this one, and no other.
    epoch: u64,
    /// Always 0, as pages come first in their epoch.
    position: u64,
    /// The `cursor` of the next page, or null if no row follows.
    next: Option<String>,
    /// For each row, an object with its columns.
    rows: Vec<Value>,
}

/// Read the rows under a prefix, in key order, at one point of the serial order
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/rows",
    params(
        ("table" = String, Path, description = "An ordered table"),
        ("prefix" = String, Query, description = "The key's first columns, at least the parent's, separated by commas. Write a comma within a column as %2C"),
        ("limit" = Option<u16>, Query, description = "The most rows, from 1 to 1000. The default is 100. Large rows make a page shorter"),
        ("order" = Option<String>, Query, description = "`asc`, the default, or `desc`"),
        ("cursor" = Option<String>, Query, description = "The `next` of the page before"),
        ("min" = Option<String>, Query, description = "The lowest value of the column after the prefix"),
        ("max" = Option<String>, Query, description = "Its highest value"),
    ),
    responses(
        (status = 200, body = PageFound, description = "A page, which may be empty"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn read_page(
    State(api): Shared,
    table: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, Error> {
    let mut room = api.reads.enter()?;
    let Path(table) = table?;
    let query = Query(uri.query().unwrap_or_default());
    let scan = find_in_version(&api, |version| query.scan(find_table(version, &table)?)).await?;
    room.grow(scan.most_rows * ROW_BYTES)?;
    let Page { epoch, rows, has_more } = &api.gateway.scan(&scan).await?;
    // The scan may have run in a later version, whose rows have more columns.
    let application = &api.gateway.application().await?;
    let allowance = api.reads.allow(&mut room, scan.most_rows * ROW_BYTES);
    let next = cursor_after(rows.last().filter(|_| *has_more).map(|(key, _)| key));
    let mut json = format!(r#"{{"epoch":{epoch},"position":0,"next":{next},"rows":["#).into_bytes();
    for (index, (key, row)) in rows.iter().enumerate() {
        json.extend((index > 0).then_some(b','));
        write_row(application, key, row, &mut json)?;
        api.reads.check(&allowance, json.len())?;
    }
    json.extend_from_slice(b"]}\n");
    Ok(answer(JSON, room, json))
}

/// A page's `next`, given its last key if more follow.
pub(super) fn cursor_after(key: Option<impl AsRef<[u8]>>) -> Value {
    json!(key.map(|key| URL_SAFE_NO_PAD.encode(key)))
}

/// A query as the URL spells it. Its parameters are known, and none comes twice.
pub(super) struct Query<'a>(pub &'a str);

impl Query<'_> {
    fn scan(&self, table: &TableSchema) -> Result<Scan, Error> {
        if !table.is_ordered() {
            return Err(Kind::BadRequest.because(format!(
                "table {} is not ordered, so its rows are read by their keys; only a table that is \
                 declared with `ordered_under` has pages",
                table.name()
            )));
        }
        let (columns, prefix) = self.prefix(table)?;
        let mut scan = self.scan_under(&prefix)?;
        let bound = |name| {
            let longer = self.text(name)?.map(|it| [&columns[..], &[it]].concat());
            longer.map(|it| table.prefix_from_text(&it).map_err(|it| bad(name, it))).transpose()
        };
        bound("min")?.inspect(|min| scan.start_at(min));
        bound("max")?.inspect(|max| scan.end_at(max));
        self.continue_scan(&mut scan, &prefix).map(|()| scan)
    }

    /// A scan with the query's `limit` and `order`.
    pub fn scan_under(&self, prefix: &[u8]) -> Result<Scan, Error> {
        let limit = self.text("limit")?.map_or(Some(DEFAULT_LIMIT), |it| it.parse().ok());
        let limit = (limit.filter(|it| (1..=Scan::MAX_ROWS).contains(it)))
            .ok_or_else(|| bad("limit", format!("expected 1 to {}", Scan::MAX_ROWS)))?;
        Ok(match self.text("order")?.as_deref() {
            None | Some("asc") => Scan::under(prefix, false, limit),
            Some("desc") => Scan::under(prefix, true, limit),
            Some(_) => return Err(bad("order", "expected asc or desc")),
        })
    }

    /// Makes it begin at the query's `cursor`, if that has one.
    pub fn continue_scan(&self, scan: &mut Scan, prefix: &[u8]) -> Result<(), Error> {
        if let Some(cursor) = self.text("cursor")? {
            let key = URL_SAFE_NO_PAD.decode(cursor).ok();
            let key = key.filter(|it| it.starts_with(prefix) && it.len() <= MAX_KEY_BYTES);
            let problem = "expected the `next` of a page of this table and prefix";
            scan.continue_after(&key.ok_or_else(|| bad("cursor", problem))?);
        }
        Ok(())
    }

    /// The prefix's columns, and its stored form.
    fn prefix(&self, table: &TableSchema) -> Result<(Vec<String>, Vec<u8>), Error> {
        let missing = "it is missing; only `snapshot export` lists a whole table";
        let escaped = self.escaped("prefix").ok_or_else(|| bad("prefix", missing))?;
        let columns = escaped.split(',').map(|column| decode("prefix", column));
        let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
        // Many HTTP libraries escape the separators too. That is plain if one column cannot be meant.
        if let [whole] = &columns[..]
            && table.prefix_from_text(&columns).is_err()
        {
            columns = whole.split(',').map(Into::into).collect();
        }
        let prefix = table.prefix_from_text(&columns).map_err(|error| bad("prefix", error))?;
        Ok((columns, prefix))
    }

    fn text(&self, name: &str) -> Result<Option<String>, Error> {
        self.escaped(name).map(|value| decode(name, value)).transpose()
    }

    pub fn escaped(&self, name: &str) -> Option<&str> {
        let mut pairs = self.0.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
        pairs.find(|(it, _)| *it == name).map(|(_, value)| value)
    }
}

pub(super) fn decode(name: &str, escaped: &str) -> Result<String, Error> {
    let spaced = escaped.replace('+', " ");
    let text = percent_decode_str(&spaced).decode_utf8();
    text.map(Into::into).map_err(|_| bad(name, "it is not UTF-8"))
}

pub(super) fn bad(name: &str, problem: impl std::fmt::Display) -> Error {
    Kind::BadRequest.because(format!("query parameter `{name}`: {problem}"))
}
