//! Says which ledger a command's request is for, since another may have taken a node's port.
//!
//! Names prove nothing: all embedded ledgers have the same, and so do most clusters.

use anyhow::{Result, ensure};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use reqwest::{Response, StatusCode};

/// A node or log server that belongs to another ledger than this header names answers 421.
pub const LEDGER_HEADER: HeaderName = HeaderName::from_static("ledgerline-ledger");

/// The headers of a request for this ledger, if its id is known.
pub fn addressed_to(ledger: impl Into<Option<u64>>) -> HeaderMap {
    ledger.into().map(|id| (LEDGER_HEADER, HeaderValue::from(id))).into_iter().collect()
}

/// The answer to such a request, unless it is an error.
pub fn accepted(response: Response) -> Result<Response> {
    ensure!(response.status() != StatusCode::MISDIRECTED_REQUEST, "another ledger answers there");
    Ok(response.error_for_status()?)
}
