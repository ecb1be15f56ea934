//! Every way in which a request can fail, grouped by what the client should do.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ledgerline_runtime::gateway::Failure;
use serde::Serialize;
use utoipa::ToSchema;

/// The body of every answer other than 200.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub(crate) struct Error {
    error: Kind,
    /// What happened, for people.
    message: String,
    /// Present and true if the request is too old to be answered. A read that is sent after this
    /// shows all that it will ever do.
    #[serde(skip_serializing_if = "Option::is_none")]
    expired: Option<bool>,
}

/// Only after `outcome_unknown` can this copy of the request have had any effect.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    BadRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    UnknownId,
    Gone,
    Diverged,
    WrongMethod,
    TooLarge,
    UnsupportedBody,
    OtherLedger,
    KeyReused,
    Overloaded,
    Unavailable,
    OutcomeUnknown,
    Internal,
}

impl Error {
    pub fn is_not_found(&self) -> bool {
        matches!(self.error, Kind::NotFound)
    }
}

impl Kind {
    pub fn because(self, message: impl Into<String>) -> Error {
        Error { error: self, message: message.into(), expired: None }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Unavailable(reason) => Kind::Unavailable.because(reason),
            Failure::Busy => Kind::Overloaded.because(
                "the ledger has no room for more waiting requests, remembered keys or events that \
                 Kafka has yet to take; wait, and send fewer and larger batches. `status` says if \
                 the ledger is stalled or cannot reach Kafka",
            ),
            Failure::KeyReused => Kind::KeyReused.because(
                "this Idempotency-Key belongs to a request with another body, stream or route; \
                 give each request a key of its own",
            ),
            Failure::Ahead(error) => Kind::BadRequest.because(format!(
                "the Idempotency-Time is {error} the ledger's clock; write it in milliseconds since \
                 1970, and check the clock that set it"
            )),
            Failure::Expired => {
                let message = "the request is from before the window in which keys are kept, so \
                    the ledger cannot tell whether it has run. No copy that was sent so far will run \
                    from now on. Read the tables to find out. If the request is new, check the clock that set its \
                    Idempotency-Time";
                Error { expired: Some(true), ..Kind::OutcomeUnknown.because(message) }
            }
            Failure::OutcomeUnknown(reason) => Kind::OutcomeUnknown.because(format!(
                "{reason}. The events may still take effect; send them again only with the same \
                 Idempotency-Key, or if the application rejects repeats"
            )),
        }
    }
}

impl From<PathRejection> for Error {
    fn from(rejection: PathRejection) -> Error {
        Kind::BadRequest.because(rejection.body_text())
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self.error {
            Kind::BadRequest => StatusCode::BAD_REQUEST,
            Kind::Unauthenticated => StatusCode::UNAUTHORIZED,
            Kind::Forbidden => StatusCode::FORBIDDEN,
            Kind::NotFound | Kind::UnknownId => StatusCode::NOT_FOUND,
            Kind::Gone => StatusCode::GONE,
            Kind::Diverged => StatusCode::CONFLICT,
            Kind::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Kind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Kind::UnsupportedBody => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Kind::OtherLedger => StatusCode::MISDIRECTED_REQUEST,
            Kind::KeyReused => StatusCode::UNPROCESSABLE_ENTITY,
            Kind::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Kind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Kind::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            Kind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let may_retry = matches!(self.error, Kind::Overloaded | Kind::Unavailable);
        let mut response = (status, Json(self)).into_response();
        if may_retry {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
