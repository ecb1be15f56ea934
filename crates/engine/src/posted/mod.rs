//! Events that come over HTTP.
//!
//! The `gateway` brings a request to its lane, whose intake for it is `posts`. It is `pending` there
//! until it is answered. The lane's
//! `request_keys` make a second copy harmless, and `answers` keeps what the first one was told.

pub(crate) mod answers;
pub(crate) mod gateway;
pub(crate) mod grace;
pub(crate) mod lines;
pub(crate) mod pending;
pub(crate) mod posts;
pub(crate) mod request_keys;
pub(crate) mod seals;
