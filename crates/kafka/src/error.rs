//! Errors, grouped by what the caller should do: try again, or stop.

use crate::transport::TOO_LARGE;
use crate::{BatchError, ErrorCode};

/// Why no answer came from a broker that has neither refused nor broken a connection.
pub(crate) const TIMED_OUT: &str = "the request timed out";
pub(crate) const FENCED: &str = "the cluster has fenced this broker";
pub(crate) const NOT_LIVE: &str = "it is not among the cluster's live brokers";

/// The result of anything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// No answer came. A request may or may not have taken effect.
    #[error("no answer from Kafka at {address}: {reason}")]
    Unreachable {
        /// The broker, or the brokers, that were tried.
        address: String,
        /// What happened instead.
        reason: String,
    },
    /// The cluster refused the request.
    #[error("Kafka refused a request for {subject}: {code:?}: {message}")]
    Refused {
        /// The topic or partition that the request was about.
        subject: String,
        /// Kafka's error code.
        code: ErrorCode,
        /// The broker's explanation.
        message: String,
    },
    /// Bytes that are not a valid response or record batch.
    #[error("invalid data from Kafka: {0}")]
    Invalid(String),
    /// A record batch is not as it was written. Another fetch, or another broker, may bring it whole.
    #[error("{0}")]
    Damaged(String),
    /// A record batch may well be valid, but this client cannot read it.
    #[error("{0}")]
    Unsupported(String),
}

impl Error {
    /// Whether the same call may succeed later, with nobody's help.
    pub fn is_retriable(&self) -> bool {
        match self {
            Error::Unreachable { .. } => true,
            // We choose a new topic's brokers from the metadata, so this means that one of them has
            // been fenced since. A retry chooses again.
            Error::Refused { code: ErrorCode::InvalidReplicaAssignment, .. } => true,
            // A broker that is starting or stopping says so.
            Error::Refused { code: ErrorCode::BrokerNotAvailable, .. } => true,
            Error::Refused { code, .. } => code.is_retriable(),
            Error::Invalid(_) | Error::Damaged(_) | Error::Unsupported(_) => false,
        }
    }

    /// The same, or it is what a broker says of any surprise, such as a change of its role. That
    /// needs a person only if it goes on.
    pub fn may_pass(&self) -> bool {
        self.is_retriable() || self.code() == Some(ErrorCode::UnknownServerError)
    }

    /// Kafka's error code, if the cluster refused the request.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Error::Refused { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// Whether the connection broke because the response was larger than this client takes.
    pub fn is_too_large(&self) -> bool {
        matches!(self, Error::Unreachable { reason, .. } if reason == TOO_LARGE)
    }

    /// Whether a broker was silent or fenced, as a busy one can be for a while. A wrong address
    /// seldom looks like that.
    pub fn is_silence(&self) -> bool {
        let reasons = [TIMED_OUT, FENCED, NOT_LIVE];
        matches!(self, Error::Unreachable { reason, .. } if reasons.contains(&reason.as_str()))
    }

    pub(crate) fn refused(subject: impl ToString, code: ErrorCode) -> Self {
        Error::Refused { subject: subject.to_string(), code, message: code.to_string() }
    }

    pub(crate) fn invalid(what: impl ToString) -> Self {
        Error::Invalid(what.to_string())
    }

    pub(crate) fn unanswered(subject: impl std::fmt::Display) -> Self {
        Error::Invalid(format!("a response says nothing about {subject}"))
    }
}

/// A leader that does not know an offset yet may say -1, with no error.
pub(crate) fn known_offset(subject: impl ToString, offset: i64) -> Result<u64> {
    offset.try_into().map_err(|_| Error::refused(subject, ErrorCode::OffsetNotAvailable))
}

/// Turns the error code of a response into a result.
pub(crate) fn check(subject: impl ToString, code: i16, message: Option<&str>) -> Result<()> {
    let Some(code) = ErrorCode::try_from_code(code) else { return Ok(()) };
    let message = message.filter(|text| !text.is_empty()).map_or(code.to_string(), str::to_owned);
    Err(Error::Refused { subject: subject.to_string(), code, message })
}

impl From<BatchError> for Error {
    fn from(error: BatchError) -> Error {
        match error {
            BatchError::Invalid(why) => Error::Invalid(why),
            BatchError::Damaged(why) => Error::Damaged(why),
            BatchError::Unsupported(why) => Error::Unsupported(why),
        }
    }
}
