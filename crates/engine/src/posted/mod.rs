//! Events that come over HTTP.
//!
//! The `gateway` brings a request to its lane, where it waits among the `posts`. The lane's
//! `request_keys` make a second copy harmless, and `answers` keeps what the first one was told.

pub(crate) mod answers;
pub(crate) mod gateway;
pub(crate) mod lines;
pub(crate) mod post_queue;
pub(crate) mod posts;
pub(crate) mod request_keys;
pub(crate) mod seals;
