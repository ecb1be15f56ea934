//! Reading an output's records from an offset, for consumers that have no Kafka client.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::Response;
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use ledgerline_api::erased::read_headers;
use ledgerline_protocol::{OutputId, OutputRecord, Results};
use ledgerline_support::{
    Bookmark, HistoryName, OutputPage, PUBLISHER_HEADERS, PageWanted, RecordNumbers,
};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::connections::Use;
use super::error::{Error, Kind};
use super::names::catch_up;
use super::{JSON, Shared, answer};

const USUAL_RECORDS: usize = 1000;
const MAX_RECORDS: usize = 10_000;
const MAX_WAIT_MS: u64 = 10_000;
/// An answer ends with the record that takes it over this size.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Serialize, ToSchema)]
pub(super) struct OutputList {
    outputs: Vec<ListedOutput>,
}

#[derive(Serialize, ToSchema)]
struct ListedOutput {
    name: String,
    partitions: u32,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct RecordsWanted {
    /// The first record's offset. By default, the oldest that is kept.
    offset: Option<u64>,
    /// The `history` of the page that gave that offset. The read is refused if the offset has come to
    /// mean something else.
    #[param(value_type = Option<String>)]
    history: Option<Bookmark>,
    /// The most records to return, up to 10,000. By default 1,000.
    limit: Option<usize>,
    /// How long to wait for a first record, up to 10,000. By default 0. A node that is short of
    /// connections answers sooner.
    wait_ms: Option<u64>,
    /// How keys, values and headers are written. By default `json`.
    #[param(inline)]
    format: Option<Format>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    Json,
    Base64,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "records are written straight to JSON; this only describes that")]
struct RecordsFound {
    /// Each has its `offset`, `key`, `value`, and `headers` as pairs of a name and a value.
    records: Vec<Value>,
    /// The `offset` for the next request.
    next_offset: u64,
    /// The `history` for the next request.
    history: String,
}

enum Found {
    Here(OutputPage),
    Relayed(StatusCode, Bytes),
}

/// How one part of a record goes into the answer.
#[derive(Clone, Copy)]
enum Form {
    Json,
    Text,
    Base64,
}

/// List the outputs and change feeds
#[utoipa::path(
    get,
    path = "/v1/outputs",
    responses((status = 200, body = OutputList), (status = "default", body = Error)),
)]
pub(super) async fn list_outputs(State(api): Shared) -> Result<Json<OutputList>, Error> {
    let outputs = api.gateway.outputs().await?.into_iter();
    let outputs = outputs.map(|it| ListedOutput { name: it.name, partitions: it.partitions });
    Ok(Json(OutputList { outputs: outputs.collect() }))
}

/// Read an output's records from an offset
///
/// The offsets are those that a Kafka consumer of its topic sees.
#[utoipa::path(
    get,
    path = "/v1/outputs/{output}/partitions/{partition}/records",
    params(("output" = String, Path), ("partition" = u32, Path), RecordsWanted),
    responses(
        (status = 200, body = RecordsFound),
        (status = 409, body = Error, description = "The offset is beyond the end, or of another history"),
        (status = 410, body = Error, description = "Retention has deleted the record at that offset"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn read_records(
    State(api): Shared,
    path: Result<Path<(String, u32)>, PathRejection>,
    query: Result<Query<RecordsWanted>, QueryRejection>,
    Extension(usage): Extension<Arc<Use>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Error> {
    let Path((name, index)) = path?;
    let Query(query) = query.map_err(|it| Kind::BadRequest.because(it.body_text()))?;
    let (limit, wait_ms) = (query.limit.unwrap_or(USUAL_RECORDS), query.wait_ms.unwrap_or(0));
    if !(1..=MAX_RECORDS).contains(&limit) || wait_ms > MAX_WAIT_MS || query.offset >= Some(1 << 63)
    {
        return Err(Kind::BadRequest.because(format!(
            "give a `limit` from 1 to {MAX_RECORDS}, a `wait_ms` up to {MAX_WAIT_MS}, and an `offset` under 2^63"
        )));
    }
    let mut room = api.reads.enter()?;
    let id = match find_output(&api.gateway.outputs().await?, &name, index) {
        Ok(id) => id,
        Err(_) => {
            catch_up(&api).await?;
            find_output(&api.gateway.outputs().await?, &name, index)?
        }
    };
    let (partition, wait) = (id.partition(index), Duration::from_millis(wait_ms));
    let allowance = api.reads.allow(&mut room, 0);

    let (offset, bookmark) = (query.offset, query.offset.and(query.history));
    let history = bookmark.map(|bookmark| bookmark.name);
    let next = bookmark.and_then(|bookmark| bookmark.next_at(offset?));
    let wanted = PageWanted { partition, offset, history, next, bytes: PAGE_BYTES, wait };
    let find = async |wanted: PageWanted| match api.gateway.read_output(wanted).await? {
        Some(page) => Ok::<_, Error>(Found::Here(page)),
        None => {
            let holders = api.gateway.holders_of(partition).await?;
            let (status, body) = api.relay.ask(&holders, (&uri, &headers), wanted.wait).await?;
            Ok(Found::Relayed(status, body))
        }
    };
    let waited = match wait.is_zero() {
        true => None,
        false => usage.leaving.run_until_cancelled(find(wanted)).await,
    };
    let found = match waited {
        Some(found) => found,
        None => find(PageWanted { wait: Duration::ZERO, ..wanted }).await,
    };
    let page = match found? {
        Found::Here(page) => page,
        Found::Relayed(status, body) => {
            api.reads.check(&allowance, body.len())?;
            let mut response = answer(JSON, room, body.into());
            *response.status_mut() = status;
            return Ok(response);
        }
    };
    let (pieces, place) = match page {
        OutputPage::Records { offsets, pieces, name, numbers } => {
            (pieces, (offsets, name, numbers))
        }
        OutputPage::Beyond { end } => {
            return Err(Kind::Diverged.because(format!(
                "this partition ends at offset {end}. If a page gave you a later one, the ledger has \
                 been restored or has given up records since. Do not wait for that offset: read again \
                 from the one that `backup positions` names, or without an `offset`"
            )));
        }
        OutputPage::Diverged { shared } => {
            return Err(Kind::Diverged.because(format!(
                "the ledger has left that history, and the records from offset {shared} on may differ. \
                 Undo what you did with those, and read from there without a `history`"
            )));
        }
        OutputPage::OtherTopic => {
            return Err(Kind::Diverged.because(
                "that offset is not known as one of this topic, which has replaced another or is \
                 another ledger's. Read without an `offset`, skip the records that you have had, and \
                 send each page's `history` with its `next_offset`",
            ));
        }
        OutputPage::Moved => {
            return Err(Kind::Diverged.because(
                "Kafka has lost records since that page, and the ledger's now lie at other offsets. \
                 Read without an `offset`, and skip the records that you have had",
            ));
        }
        OutputPage::Gone { start } => {
            return Err(Kind::Gone.because(format!(
                "retention has deleted that record; the oldest in this partition has offset {start}"
            )));
        }
    };
    let has_json_keys = id.table().is_some() || id == OutputId::MARKERS;
    let forms = match query.format.unwrap_or(Format::Json) {
        Format::Json => {
            [if has_json_keys { Form::Json } else { Form::Text }, Form::Json, Form::Text]
        }
        Format::Base64 => [Form::Base64; 3],
    };
    let json = write_page(&pieces, place, limit, forms)?;
    api.reads.check(&allowance, json.len())?;
    Ok(answer(JSON, room, json))
}

fn find_output(
    outputs: &[ledgerline_protocol::OutputTopic],
    name: &str,
    index: u32,
) -> Result<OutputId, Error> {
    match outputs.iter().find(|output| output.name == name) {
        Some(output) if index < output.partitions => Ok(output.id),
        Some(output) => Err(Kind::NotFound
            .because(format!("output `{name}` has the partitions 0 to {}", output.partitions - 1))),
        None => {
            Err(Kind::NotFound.because("the ledger has no such output; GET /v1/outputs lists them"))
        }
    }
}

fn write_page(
    pieces: &[Results],
    (mut offsets, name, numbers): (std::ops::Range<u64>, HistoryName, RecordNumbers),
    limit: usize,
    forms: [Form; 3],
) -> Result<Vec<u8>, Error> {
    let (mut json, from) = (br#"{"records":["#.to_vec(), offsets.start);
    let records = pieces.iter().flat_map(|piece| (piece.first..).zip(piece.whole_records()));
    // Spilled records are checked after their last has been read, so this reads them all.
    for (count, (offset, record)) in records.filter(|(offset, _)| *offset >= from).enumerate() {
        if count >= limit || json.len() > PAGE_BYTES {
            offsets.end = offsets.end.min(offset);
            continue;
        }
        json.extend_from_slice(if count > 0 { b"," } else { b"" });
        write_record(offset, record, forms, &mut json).ok_or_else(|| {
            Kind::BadRequest.because(format!(
                "the record at offset {offset} is not all JSON and text; read it with `format=base64`"
            ))
        })?;
    }
    let bookmark =
        Bookmark { name, next: numbers.next_at(offsets.end).map(|next| (offsets.end, next)) };
    json.extend_from_slice(
        format!(r#"],"next_offset":{},"history":"{bookmark}"}}"#, offsets.end).as_bytes(),
    );
    json.push(b'\n');
    Ok(json)
}

fn write_record(
    offset: u64,
    record: OutputRecord,
    [of_key, of_value, of_headers]: [Form; 3],
    json: &mut Vec<u8>,
) -> Option<()> {
    json.extend_from_slice(format!(r#"{{"offset":{offset},"key":"#).as_bytes());
    of_key.write(record.key, json)?;
    json.extend_from_slice(br#","value":"#);
    of_value.write(record.value, json)?;
    json.extend_from_slice(br#","headers":["#);
    let headers = read_headers(record.raw_headers)
        .filter(|(name, _)| PUBLISHER_HEADERS.iter().all(|own| own.as_bytes() != *name));
    for (index, (name, value)) in headers.enumerate() {
        json.extend_from_slice(if index > 0 { b",[" } else { b"[" });
        Form::Text.write(Some(String::from_utf8_lossy(name).as_bytes()), json)?;
        json.push(b',');
        of_headers.write(value, json)?;
        json.push(b']');
    }
    json.extend_from_slice(b"]}");
    Some(())
}

impl Form {
    /// `None` if the bytes are not of this form.
    fn write(self, bytes: Option<&[u8]>, json: &mut Vec<u8>) -> Option<()> {
        match (self, bytes) {
            (_, None) => json.extend_from_slice(b"null"),
            (Form::Json, Some(bytes)) => {
                serde_json::from_str::<IgnoredAny>(str::from_utf8(bytes).ok()?).ok()?;
                json.extend_from_slice(bytes);
            }
            (Form::Text, Some(bytes)) => {
                serde_json::to_writer(json, str::from_utf8(bytes).ok()?).ok()?
            }
            (Form::Base64, Some(bytes)) => {
                serde_json::to_writer(json, &STANDARD.encode(bytes)).ok()?
            }
        }
        Some(())
    }
}
