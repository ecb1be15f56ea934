//! Looking up what became of an event by its id. This is a read, of its stream's table of outcomes.

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response;
use ledgerline_api::Application;

use super::error::{Error, Kind};
use super::events::stream_named;
use super::names::find_in_version;
use super::{JSON, Shared, answer};

/// The room reserved for an outcome.
const OUTCOME_BYTES: usize = 1 << 10;

/// Look up an event's outcome by its id
///
/// The stream must run each id once. The answer is never older than a result that anyone had seen
/// when it was asked for.
#[utoipa::path(
    get,
    path = "/v1/streams/{stream}/outcomes/{id}",
    params(("stream" = String, Path), ("id" = String, Path, description = "The event's id")),
    responses(
        (status = 200, body = Object, description = "The first event's result, without its offset, epoch and position"),
        (status = 404, body = Error, description = "With `unknown_id`, no event has run under this id within the stream's window"),
        (status = "default", body = Error),
    ),
)]
pub(super) async fn read_outcome(
    State(api): Shared,
    path: Result<Path<(String, String)>, PathRejection>,
) -> Result<Response, Error> {
    let Path((name, id)) = path?;
    let mut room = api.reads.enter()?;
    let find_outcomes = |application: &Application| {
        let stream = stream_named(application, &name)?;
        application.streams()[usize::from(stream.0)].outcomes().ok_or_else(|| {
            Kind::NotFound.because(format!(
                "stream `{name}` keeps no outcomes; the application must call `once_per_id` for it"
            ))
        })
    };
    let outcomes = find_in_version(&api, find_outcomes).await?;
    let unknown = || {
        Kind::UnknownId.because(format!(
            "no event of `{name}` has run under this id, or its outcome has expired. One that is \
             on its way may still run"
        ))
    };
    let (ids, keys): (Vec<_>, Vec<_>) = outcomes.keys_for(&id).into_iter().unzip();
    if keys.is_empty() {
        return Err(unknown());
    }
    let found = api.gateway.read(&keys).await?;
    let first = ids.iter().zip(&found.rows).find_map(|(id, row)| Some((id, row.as_ref()?)));
    let (id, row) = first.ok_or_else(unknown)?;
    let json = outcomes.to_json(id, row);
    let json =
        json.ok_or_else(|| Kind::Internal.because("the stored outcome can't be read"))? + "\n";
    api.reads.check(&api.reads.allow(&mut room, OUTCOME_BYTES), json.len())?;
    Ok(answer(JSON, room, json.into()))
}
