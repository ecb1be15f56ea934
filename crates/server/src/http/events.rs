//! Posting events. A single event is a batch of one, and a batch travels as one request: its lines
//! are never parsed or waited for separately here.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request, State};
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_runtime::gateway::{Failure, Permit, Submission};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::admission::{Room, Unread};
use super::batches::{lines_to_frames, split_frames, split_lines};
use super::error::{Error, Kind};
use super::idempotency::{Idempotency, fingerprint};
use super::names::find_in_version;
use super::pauses::Connection;
use super::understood::check_content_type;
use super::{Api, JSON, Shared, answer, metadata};

const NDJSON: &str = "application/x-ndjson";
const FRAMES: &str = "application/octet-stream";
/// About what an event costs beside its bytes: its reply and its line of the answer.
const EVENT_BYTES: usize = 256;
/// A client that takes longer to send its body must not keep others waiting.
const PROMPT_BODY: Duration = Duration::from_millis(100);

/// An event's result. The application adds fields of its own to an applied one.
#[derive(ToSchema)]
#[expect(dead_code, reason = "the engine writes results; this only describes them")]
struct EventResult {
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
/// The whole body is the event, which may be any bytes. The answer comes once it is durable.
#[utoipa::path(
    post,
    path = "/v1/streams/{stream}/events",
    params(
        ("stream" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, description = "Makes it safe to send copies"),
        ("Idempotency-Time" = Option<u64>, Header, description = "When it was first sent, in ms"),
        ("Ledgerline-Key" = Option<String>, Header, description = "Each event's record key"),
        ("Ledgerline-Time" = Option<u64>, Header, description = "Each event's record time, in ms"),
        ("Ledgerline-Header" = Option<String>, Header, description = "A record header: NAME=VALUE"),
    ),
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
    request: Request,
) -> Result<Response, Error> {
    post(&api, &path?.0, Route::Event, request).await
}

/// Run a batch of events
///
/// Each line is an event and its own transaction. They run in order, and line *n* of the answer is
/// the result of line *n*. A batch may have 50,000 lines and 8 MiB.
#[utoipa::path(
    post,
    path = "/v1/streams/{stream}/batch",
    params(
        ("stream" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, description = "Makes it safe to send copies"),
        ("Idempotency-Time" = Option<u64>, Header, description = "When it was first sent, in ms"),
        ("Ledgerline-Key" = Option<String>, Header, description = "Each event's record key"),
        ("Ledgerline-Time" = Option<u64>, Header, description = "Each event's record time, in ms"),
        ("Ledgerline-Header" = Option<String>, Header, description = "A record header: NAME=VALUE"),
    ),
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
    request: Request,
) -> Result<Response, Error> {
    post(&api, &path?.0, Route::Batch, request).await
}

/// Run a batch of binary events
///
/// Each event is a frame: its length in 4 big-endian bytes, and then its bytes. The answer has a
/// frame for each event, which holds its result as JSON. Otherwise it is like a batch of lines.
#[utoipa::path(
    post,
    path = "/v1/streams/{stream}/frames",
    params(
        ("stream" = String, Path),
        ("Idempotency-Key" = Option<String>, Header, description = "Makes it safe to send copies"),
        ("Idempotency-Time" = Option<u64>, Header, description = "When it was first sent, in ms"),
        ("Ledgerline-Key" = Option<String>, Header, description = "Each event's record key"),
        ("Ledgerline-Time" = Option<u64>, Header, description = "Each event's record time, in ms"),
        ("Ledgerline-Header" = Option<String>, Header, description = "A record header: NAME=VALUE"),
    ),
    request_body(content = Vec<u8>, content_type = FRAMES),
    responses(
        (status = 200, body = Vec<u8>, content_type = FRAMES, description = "A result per frame"),
        (status = 504, body = Error, description = "Any first part of the batch may take effect"),
        (status = "default", body = Error, description = "None of the events had any effect"),
    ),
)]
pub(super) async fn send_frames(
    State(api): Shared,
    path: Result<Path<String>, PathRejection>,
    request: Request,
) -> Result<Response, Error> {
    post(&api, &path?.0, Route::Frames, request).await
}

/// Its number is part of a request's fingerprint, which checkpoints keep.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Event,
    Batch,
    Frames,
}

async fn post(api: &Api, stream: &str, route: Route, request: Request) -> Result<Response, Error> {
    let (head, body) = request.into_parts();
    let (body, arrived) = (Unread::new(body), Instant::now());
    let bytes = body.likely_room_bytes();
    let mut place =
        api.gateway.window.enter(flow_of(stream, bytes), bytes).await.ok_or_else(|| {
            Kind::Overloaded.because(
                "the ledger is stalled, or is offered more than it can run; wait, and send less",
            )
        })?;
    let waited = arrived.elapsed();
    let (body, mut room) = receive(api, body, &mut place).await?;
    let receipt = |it: &Connection| Some((it.receipt()?, it.unread_for));
    let Some((received_at, unread_for)) = head.extensions.get().and_then(receipt) else {
        let refusal = "the node was paused, and this request may be an old one; send it again";
        return Ok(([(CONNECTION, "close")], Kind::Unavailable.because(refusal)).into_response());
    };
    let stream = find_in_version(api, |application| stream_named(application, stream)).await?;
    let Idempotency { key, sent_ms } = Idempotency::read(&head.headers)?;
    check_content_type(&head.headers, &body)?;
    let (content_type, mut ranges) = match route {
        Route::Event => (JSON, Vec::from_iter(std::iter::once(0..body.len()))),
        Route::Batch => {
            let application = api.gateway.application().await?;
            let schema = application.streams().get(usize::from(stream.0));
            (NDJSON, split_lines(&body, schema.is_some_and(|schema| schema.reads_only_text))?)
        }
        Route::Frames => (FRAMES, split_frames(&body)?),
    };
    if ranges.is_empty() {
        return Ok(answer(content_type, room, Vec::new()));
    }
    // An editor may have put the mark there. A Rust application's codec deals with it itself.
    let is_marked = |event: &Range<usize>| {
        let unmarked = body[event.clone()].strip_prefix("\u{feff}".as_bytes());
        unmarked.is_some_and(|json| json.trim_ascii_start().starts_with(b"{"))
    };
    if ranges.iter().any(is_marked) && api.gateway.application().await?.sql().is_some() {
        let marked = ranges.iter_mut().filter(|event| is_marked(event));
        marked.for_each(|event| event.start += '\u{feff}'.len_utf8());
    }
    let metadata = metadata::read(&head.headers, ranges.len(), body.len())?;
    room.grow(ranges.len() * (EVENT_BYTES + metadata.len()))?;
    let allowance = api.admission.allow(&mut room, ranges.len() * EVENT_BYTES);
    // A request without a key gets a random one, which no other body can share.
    let fingerprint = key.map_or(0, |_| fingerprint(stream, route as u8, &body));
    // `unread_for` may be far too long, so it counts only where nothing else stops a late copy.
    let needs_age = key.is_some() && sent_ms.is_none();
    let received_at = received_at.minus(if needs_age { waited + unread_for } else { waited });
    let events =
        Submission { stream, key, sent_ms, fingerprint, received_at, metadata, body, ranges };
    place.resize(room.bytes());
    // The events run even if their client hangs up, so they keep their place until they have.
    let gateway = api.gateway.clone();
    let run = tokio::spawn(async move {
        let mut results = gateway.post(events, &allowance).await?;
        place.answered();
        if route == Route::Frames {
            lines_to_frames(&mut results);
        }
        Ok(answer(content_type, room, results))
    });
    run.await.unwrap_or_else(|error| Err(Failure::OutcomeUnknown(error.to_string()).into()))
}

/// A flood over HTTP takes many connections, so it shows by its stream and the size of its requests.
fn flow_of(stream: &str, room_bytes: usize) -> u64 {
    let size_class = [8 << 10, 64 << 10].partition_point(|&most| most < room_bytes);
    BuildHasherDefault::<DefaultHasher>::new().hash_one((stream, size_class))
}

/// Reads a body. One that is slow in coming takes no room in the window until it is here.
async fn receive(api: &Api, body: Unread, place: &mut Permit) -> Result<(Bytes, Room), Error> {
    let mut receiving = pin!(api.admission.receive(body));
    if let Ok(received) = timeout(PROMPT_BODY, &mut receiving).await {
        return received;
    }
    place.resize(0);
    receiving.await
}

pub(super) fn stream_named(application: &Application, name: &str) -> Result<StreamId, Error> {
    application.stream_named(name).ok_or_else(|| {
        let names: Vec<&str> = application.streams().iter().map(|it| &*it.name).collect();
        Kind::NotFound.because(format!("there is no stream `{name}`; try {}", names.join(", ")))
    })
}
