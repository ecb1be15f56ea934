//! The headers `Idempotency-Key` and `Idempotency-Time`.

use aws_lc_rs::digest::{Context, SHA256, digest};
use axum::http::HeaderMap;
use ledgerline_api::erased::StreamId;
use ledgerline_protocol::RequestKey;

use super::error::{Error, Kind};

const KEY: &str = "Idempotency-Key";
const TIME: &str = "Idempotency-Time";
const MAX_KEY_BYTES: usize = 255;

/// What a client has said about a request's copies.
#[derive(Default)]
pub(super) struct Idempotency {
    pub key: Option<RequestKey>,
    pub sent_ms: Option<u64>,
}

impl Idempotency {
    /// Reads the headers. The gateway judges the time.
    pub fn read(headers: &HeaderMap) -> Result<Idempotency, Error> {
        let key = only(headers, KEY)?.map(hash).transpose()?;
        let Some(text) = only(headers, TIME)? else {
            return Ok(Idempotency { key, sent_ms: None });
        };
        if key.is_none() {
            return Err(Kind::BadRequest.because(format!("{TIME} needs an {KEY}; send both")));
        }
        let sent_ms =
            str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
                Kind::BadRequest.because(format!("write {TIME} as whole milliseconds since 1970"))
            })?;
        Ok(Idempotency { key, sent_ms: Some(sent_ms) })
    }
}

pub(super) fn only<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a [u8]>, Error> {
    let mut values = headers.get_all(name).into_iter();
    match (values.next(), values.next()) {
        (first, None) => Ok(first.map(|value| value.as_bytes())),
        _ => Err(Kind::BadRequest.because(format!("a request may have only one {name}"))),
    }
}

/// What tells a copy of a request from another use of its key: the first 128 bits of a SHA-256.
pub(super) fn fingerprint(stream: StreamId, route: u8, body: &[u8]) -> u128 {
    let mut hash = Context::new(&SHA256);
    [&stream.0.to_le_bytes(), &[route][..], body].into_iter().for_each(|part| hash.update(part));
    u128::from_le_bytes(hash.finish().as_ref().as_chunks().0[0])
}

/// Clients choose their keys, so the hash must be one whose collisions nobody can find.
fn hash(key: &[u8]) -> Result<RequestKey, Error> {
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        let advice = format!("an {KEY} has 1 to {MAX_KEY_BYTES} bytes; a random UUID will do");
        return Err(Kind::BadRequest.because(advice));
    }
    let digest = digest(&SHA256, key);
    let (words, _) = digest.as_ref().as_chunks();
    Ok(RequestKey([words[0], words[1]].map(u64::from_le_bytes)))
}
