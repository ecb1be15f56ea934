//! Posting events. A single event is a batch of one, and a batch travels as one piece: its lines
//! are never parsed, copied one by one or waited for separately here.

use std::ops::Range;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use ledgerline_api::erased::StreamId;
use utoipa::ToSchema;

use super::error::{Error, Kind};
use super::{JSON, Shared, answer};

const NDJSON: &str = "application/x-ndjson";
const MAX_BATCH_EVENTS: usize = 50_000;
/// About what an event costs beside its bytes: its ticket, its reply and its line of the answer.
const EVENT_BYTES: usize = 256;

/// An event's result. The application adds fields of its own to an applied one.
#[derive(ToSchema)]
#[expect(dead_code, reason = "the engine writes results; this only describes them")]
struct EventResult {
    /// The event's offset in its source partition.
    offset: u64,
    /// The epoch, and then the position, give the serial order.
    epoch: u64,
    position: u64,
    /// The event's id, if it has one.
    id: Option<String>,
    /// `applied` or `rejected`.
    status: String,
    /// Why it was rejected.
    reason: Option<String>,
    /// More about the rejection, for people.
    detail: Option<String>,
}

/// Run one event
///
/// The whole body is the event, whatever its content type. The answer comes once it is durable.
#[utoipa::path(
    post,
    path = "/v1/streams/{stream}/events",
    params(("stream" = String, Path)),
    request_body(content = Object),
    responses(
        (status = 200, body = EventResult, description = "Its result, which may be a rejection"),
        (status = 504, body = Error, description = "The event may or may not take effect"),
        (status = "default", body = Error, description = "The event had no effect"),
    ),
)]
pub(super) async fn send_event(
    State(api): Shared,
    path: Result<Path<String>, PathRejection>,
    body: Body,
) -> Result<Response, Error> {
    let Path(stream) = path?;
    let (body, mut room) = api.admission.receive(body).await?;
    let stream = find_stream(&api, &stream).await?;
    let whole = 0..body.len();
    let allowance = api.admission.allow(&mut room, EVENT_BYTES);
    let results = api.desk.send_events(stream, body, vec![whole], &allowance).await?;
    Ok(answer(JSON, room, lines(&results)))
}

/// Run a batch of events
///
/// Each line is an event and its own transaction. They run in order, and line *n* of the answer is
/// the result of line *n*. A batch may have 50,000 lines and 8 MiB.
#[utoipa::path(
    post,
    path = "/v1/streams/{stream}/batch",
    params(("stream" = String, Path)),
    request_body(content = String, content_type = NDJSON),
    responses(
        (status = 200, body = EventResult, content_type = NDJSON, description = "A result per line"),
        (status = 504, body = Error, description = "Any first part of the batch may take effect"),
        (status = "default", body = Error, description = "None of the events had any effect"),
    ),
)]
pub(super) async fn send_batch(
    State(api): Shared,
    path: Result<Path<String>, PathRejection>,
    body: Body,
) -> Result<Response, Error> {
    let Path(stream) = path?;
    let (body, mut room) = api.admission.receive(body).await?;
    let stream = find_stream(&api, &stream).await?;
    let events = split_lines(&body)?;
    if events.is_empty() {
        return Ok(answer(NDJSON, room, Vec::new()));
    }
    room.grow(events.len() * EVENT_BYTES)?;
    let allowance = api.admission.allow(&mut room, events.len() * EVENT_BYTES);
    let results = api.desk.send_events(stream, body, events, &allowance).await?;
    Ok(answer(NDJSON, room, lines(&results)))
}

async fn find_stream(api: &super::Api, name: &str) -> Result<StreamId, Error> {
    let application = api.desk.application().await?;
    application.stream_named(name).ok_or_else(|| {
        let names: Vec<&str> = application.streams().iter().map(|it| &*it.name).collect();
        Kind::NotFound.because(format!("there is no stream `{name}`; try {}", names.join(", ")))
    })
}

/// An empty line is an event too, so that results line up with the lines that were sent.
fn split_lines(body: &[u8]) -> Result<Vec<Range<usize>>, Error> {
    let unfinished = body.last().is_some_and(|&last| last != b'\n').then_some(body.len());
    let ends = memchr::memchr_iter(b'\n', body).chain(unfinished).take(MAX_BATCH_EVENTS + 1);
    let mut start = 0;
    let lines: Vec<_> = ends.map(|end| std::mem::replace(&mut start, end + 1)..end).collect();
    if lines.len() > MAX_BATCH_EVENTS {
        return Err(Kind::TooLarge.because(format!("a batch may have {MAX_BATCH_EVENTS} lines")));
    }
    Ok(lines)
}

fn lines(results: &[bytes::Bytes]) -> Vec<u8> {
    let mut lines = Vec::with_capacity(results.iter().map(|result| result.len() + 1).sum());
    for result in results {
        lines.extend_from_slice(result);
        lines.push(b'\n');
    }
    lines
}
