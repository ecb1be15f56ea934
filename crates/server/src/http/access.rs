//! Which role may use which route. By default, any request but a read needs the strongest role.

use std::sync::OnceLock;
use std::time::Duration;

use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, Method, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use ledgerline_config::security::{Grant, Keyring, Role};
use ledgerline_runtime::status::LEDGER_HEADER;
use tokio::time::timeout;

use super::connections::Use;
use super::error::{Error, Kind};

/// How long a refused request's body is read and thrown away, so that its sender sees the answer.
const DISCARD_PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn role_needed(method: &Method, route: &str) -> Option<Role> {
    match route {
        "/healthz" | "/readyz" => None,
        "/metrics" => Some(Role::Metrics),
        "/v1/reads" => Some(Role::Read),
        _ if method == Method::GET || method == Method::HEAD => Some(Role::Read),
        _ if route.starts_with("/v1/streams/") => Some(Role::Write),
        _ => Some(Role::Admin),
    }
}

fn grant_shown<'k>(keys: &'k Keyring, headers: &HeaderMap) -> Option<&'k Grant> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let token = scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().as_bytes())?;
    keys.grant_of(token)
}

/// The name of a stream or an output never needs escaping, so one that is escaped matches none.
fn reaches(grant: &Grant, path: &str) -> bool {
    let rest = path.strip_prefix("/v1/streams/").or(path.strip_prefix("/v1/outputs/"));
    let stream = rest.and_then(|rest| rest.split_once('/'));
    stream.map_or(grant.streams.is_none(), |(stream, _)| grant.covers(stream))
}

/// Runs before any room is reserved for a body, so a stranger takes none from real clients.
pub(super) async fn check<Next: Future<Output = Response>>(
    keys: Keyring,
    route: &MatchedPath,
    request: Request,
    next: impl FnOnce(Request) -> Next,
) -> Response {
    let needed = role_needed(request.method(), route.as_str());
    let grant = grant_shown(&keys, request.headers());
    let refusal = match (needed, grant.map(|grant| grant.role)) {
        (Some(_), None) => {
            Kind::Unauthenticated.because("send a valid token, as `Authorization: Bearer TOKEN`")
        }
        (Some(needed), Some(shown)) if shown < needed => Kind::Forbidden.because(format!(
            "this needs the role `{}`, and the token has `{}`",
            needed.name(),
            shown.name()
        )),
        (Some(_), _) if grant.is_some_and(|it| !reaches(it, request.uri().path())) => {
            Kind::Forbidden.because("this token may use only its own streams, under /v1/streams")
        }
        (Some(needed), Some(shown)) => {
            Use::note(&request, needed, shown);
            return next(request).await;
        }
        (None, _) => return next(request).await,
    };
    ([(header::WWW_AUTHENTICATE, "Bearer")], refuse(request, refusal).await).into_response()
}

/// Whether a command is meant for another ledger. It is turned away before it can do or learn anything.
pub(super) fn is_for_another(ledger: &OnceLock<u64>, headers: &HeaderMap) -> bool {
    let ids = headers.get(LEDGER_HEADER).zip(ledger.get());
    ids.is_some_and(|(meant, own)| *meant != own.to_string())
}

pub(super) async fn turn_away(request: Request) -> Response {
    let advice = "another ledger runs at this address; stop it, or correct the file";
    refuse(request, Kind::OtherLedger.because(advice)).await
}

pub(super) async fn refuse(request: Request, refusal: Error) -> Response {
    let mut body = request.into_body().into_data_stream();
    let _ = timeout(DISCARD_PATIENCE, async { while let Some(Ok(_)) = body.next().await {} }).await;
    ([(header::CONNECTION, "close")], refusal).into_response()
}
