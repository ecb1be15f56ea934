//! An outcome is the application's part of a result: JSON members, without the braces around them.

use serde::Serialize;

use crate::Rejection;
use crate::erased::MAX_RESULT_BYTES;

const MAX_TEXT_BYTES: usize = 1024;
const APPLIED: &[u8] = br#""status":"applied""#;
const RESERVED_NAMES: [&[u8]; 5] = [b"offset", b"epoch", b"position", b"id", b"status"];

/// Replaces `outcome` with that of an applied event.
pub(crate) fn write_applied(
    output: &impl Serialize,
    outcome: &mut Vec<u8>,
) -> Result<(), Rejection> {
    outcome.clear();
    outcome.extend_from_slice(APPLIED);
    serde_json::to_writer(&mut *outcome, output)
        .map_err(|error| Rejection::encoding_failed(format!("the output is not JSON: {error}")))?;
    // A `RawValue` keeps its white space, and results are told apart by their lines. JSON has no
    // line break within a string, so this changes no value.
    for byte in &mut outcome[APPLIED.len()..] {
        *byte = if matches!(*byte, b'\n' | b'\r') { b' ' } else { *byte };
    }
    merge_output(outcome);
    if outcome.len() > MAX_RESULT_BYTES {
        return Err(Rejection::too_large("the result", outcome.len() as u64, MAX_RESULT_BYTES));
    }
    Ok(())
}

/// Turns the JSON value that follows the status into members.
fn merge_output(outcome: &mut Vec<u8>) {
    let start = APPLIED.len();
    match &outcome[start..] {
        b"null" => outcome.truncate(start),
        [b'{', members @ .., b'}'] if members.trim_ascii_start().is_empty() => {
            outcome.truncate(start)
        }
        [b'{', members @ .., b'}'] if !has_reserved_name(members) => {
            outcome[start] = b',';
            outcome.pop();
        }
        _ => drop(outcome.splice(start..start, *br#","output":"#)),
    }
}

/// Scans members that are valid JSON. Those of a `RawValue` may be spaced, or have escaped letters.
fn has_reserved_name(members: &[u8]) -> bool {
    let mut depth = 0_usize;
    let mut bytes = members.iter().enumerate();
    while let Some((start, byte)) = bytes.next() {
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            b'"' => {
                let end = loop {
                    match bytes.next() {
                        Some((_, b'\\')) => _ = bytes.next(),
                        Some((end, b'"')) => break end,
                        Some(_) => {}
                        None => return false,
                    }
                };
                let is_name = depth == 0 && members[end + 1..].trim_ascii_start().starts_with(b":");
                if is_name && is_reserved(&members[start..=end]) {
                    return true;
                }
            }
            _ => {}
        }
    }
    false
}

fn is_reserved(quoted: &[u8]) -> bool {
    if !quoted.contains(&b'\\') {
        return RESERVED_NAMES.contains(&&quoted[1..quoted.len() - 1]);
    }
    serde_json::from_slice(quoted)
        .is_ok_and(|name: String| RESERVED_NAMES.contains(&name.as_bytes()))
}

/// Replaces `outcome` with that of a rejected event.
pub(crate) fn write_rejected(rejection: &Rejection, outcome: &mut Vec<u8>) {
    outcome.clear();
    outcome.extend_from_slice(br#""status":"rejected","reason":"#);
    append_text(rejection.reason, outcome);
    if let Some(detail) = &rejection.detail {
        outcome.extend_from_slice(br#","detail":"#);
        append_text(detail, outcome);
    }
}

fn append_text(text: &str, outcome: &mut Vec<u8>) {
    let text = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)];
    serde_json::to_writer(outcome, text).expect("a string can be written to memory");
}
