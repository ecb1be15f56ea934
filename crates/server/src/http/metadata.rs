//! The headers that give posted events what a Kafka record has: a key, a time and headers.

use axum::http::HeaderMap;
use ledgerline_api::erased::{Metadata, write_headers};

use super::admission::MAX_BODY_BYTES;
use super::error::{Error, Kind};
use super::idempotency::only;

const KEY: &str = "Ledgerline-Key";
const TIME: &str = "Ledgerline-Time";
const HEADER: &str = "Ledgerline-Header";
/// Tracing libraries and proxies add these by themselves, so they never get a request refused.
const TRACE_CONTEXT: [&str; 2] = ["traceparent", "tracestate"];

/// The packed metadata that each of a request's events gets, or nothing if it has none.
pub(super) fn read(
    headers: &HeaderMap,
    events: usize,
    body_bytes: usize,
) -> Result<Vec<u8>, Error> {
    let time_ms = only(headers, TIME)?.map(|text| {
        let time_ms = str::from_utf8(text).ok().and_then(|text| text.parse::<i64>().ok());
        time_ms.and_then(|it| it.try_into().ok()).ok_or_else(|| {
            Kind::BadRequest.because(format!("write {TIME} as whole milliseconds since 1970"))
        })
    });
    let (key, time_ms) = (only(headers, KEY)?, time_ms.transpose()?);
    let mut all = Vec::new();
    for text in headers.get_all(HEADER).iter().map(|value| value.as_bytes()) {
        let equals = text.iter().position(|&byte| byte == b'=');
        let equals = equals
            .ok_or_else(|| Kind::BadRequest.because(format!("write {HEADER} as NAME=VALUE")))?;
        all.push((&text[..equals], Some(&text[equals + 1..])));
    }
    let explicit = all.len();
    for name in TRACE_CONTEXT {
        all.extend(headers.get_all(name).iter().map(|it| (name.as_bytes(), Some(it.as_bytes()))));
    }
    if key.is_none() && time_ms.is_none() && all.is_empty() {
        return Ok(Vec::new());
    }
    let pack = |count: usize| {
        let (raw_headers, mut packed) = (&mut Vec::new(), Vec::new());
        write_headers(all[..count].iter().copied(), raw_headers);
        let metadata = Metadata { time_ms, key, raw_headers, is_cut: false };
        if metadata != Metadata::NONE {
            metadata.pack(&mut packed);
        }
        (body_bytes + events * packed.len() <= MAX_BODY_BYTES).then_some(packed)
    };
    pack(all.len()).or_else(|| pack(explicit)).ok_or_else(|| {
        Kind::TooLarge.because(format!(
            "a batch may have {MAX_BODY_BYTES} bytes, counting its {KEY} and {HEADER} once for each event"
        ))
    })
}
