//! Why an event was not applied.
//!
//! A rejection is a result like any other: every replica reaches the same one, and the stream goes on.

use std::borrow::Cow;

/// Returned by [`Event::apply`](crate::Event::apply) to abort. Nothing that the transaction wrote
/// remains, unless it asks for [`keeping_writes`](Self::keeping_writes).
///
/// A string literal converts into a rejection, so `row.ok_or("unknown_account")?` works.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection {
    pub(crate) reason: &'static str,
    pub(crate) detail: Option<Cow<'static, str>>,
    pub(crate) keeps_writes: bool,
}

impl Rejection {
    /// The record has no value, or its value is not an event of this stream.
    pub const MALFORMED: &'static str = "malformed";
    /// The transaction read or wrote a key that the event did not declare for that use, or emitted
    /// to an output that the application lacks.
    pub const UNDECLARED_ACCESS: &'static str = "undeclared_access";
    /// The application panicked.
    pub const PANICKED: &'static str = "panicked";
    /// The event, its id, a key, a row, a scan, all of its rows, what it emits or the result is over its limit.
    pub const TOO_LARGE: &'static str = "too_large";
    /// The event declared or used more than [`MAX_KEYS`](crate::erased::MAX_KEYS) distinct keys.
    pub const TOO_MANY_KEYS: &'static str = "too_many_keys";
    /// The transaction made more than [`MAX_LOOK_UPS`](crate::erased::MAX_LOOK_UPS) look-ups.
    pub const TOO_MANY_LOOK_UPS: &'static str = "too_many_look_ups";
    /// The application's types or codec failed to write a value, or to read one back.
    pub const ENCODING_FAILED: &'static str = "encoding_failed";
    /// The event would have left two rows with one value of a [unique](crate::Index::unique) index.
    pub const NOT_UNIQUE: &'static str = "not_unique";
    /// An earlier event with other values has used this id, in a stream that runs each id
    /// [once](crate::ApplicationBuilder::once_per_id). This one has not run.
    pub const ID_REUSED: &'static str = "id_reused";
    /// A timer was moved or cancelled just before its event would have run. The event has not run.
    pub const TIMER_WITHDRAWN: &'static str = "timer_withdrawn";

    /// A rejection whose result has this `reason`.
    pub const fn new(reason: &'static str) -> Self {
        Self { reason, detail: None, keeps_writes: false }
    }

    /// Adds free text for people, as the result's `detail`. Only its first 1,024 bytes are kept.
    pub fn with_detail(mut self, detail: impl Into<Cow<'static, str>>) -> Self {
        self.detail = Some(detail.into());
        self
    }

    /// Commits what the transaction wrote and emitted although the event is rejected, for instance
    /// to record the attempt.
    pub fn keeping_writes(mut self) -> Self {
        self.keeps_writes = true;
        self
    }

    /// The result's `reason`.
    pub fn reason(&self) -> &'static str {
        self.reason
    }

    /// Keeps one of an event's faults: the same one, in whatever order they are met.
    #[cold]
    pub(crate) fn note_in(self, kept: &mut Option<Rejection>) {
        if kept.as_ref().is_none_or(|it| (self.reason, &self.detail) < (it.reason, &it.detail)) {
            *kept = Some(self);
        }
    }

    #[cold]
    pub(crate) fn too_large(what: &str, bytes: u64, limit_bytes: usize) -> Self {
        Self::new(Self::TOO_LARGE)
            .with_detail(format!("{what} has {bytes} bytes, and the limit is {limit_bytes}"))
    }

    #[cold]
    pub(crate) fn encoding_failed(detail: impl Into<Cow<'static, str>>) -> Self {
        Self::new(Self::ENCODING_FAILED).with_detail(detail)
    }
}

impl From<&'static str> for Rejection {
    fn from(reason: &'static str) -> Self {
        Self::new(reason)
    }
}
